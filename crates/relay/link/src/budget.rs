//! Division of the relay-wide receive budget among the peers' windows.

/// Returns a window for each [`Link::take_demand`](crate::Link::take_demand) in `demands`.
///
/// Three quarters of the budget follow demand, so that every window holds the same duration of its
/// link's traffic and a busy, distant peer fills its round trip. The rest is divided equally among
/// the active peers, which makes the windows converge when all of them are saturated.
pub fn compute_windows(demands: &[u64], core_count: usize) -> impl Iterator<Item = u64> {
    let budget_bytes = scale_to_relay(RECEIVE_BUDGET_BYTES, core_count);
    let total_demand = demands.iter().sum::<u64>().max(1);
    let active_count = demands.iter().filter(|&&demand| demand > 0).count().max(1) as u64;
    demands.iter().map(move |&demand| {
        let equal_bytes = budget_bytes / 4 * u64::from(demand > 0) / active_count;
        let proportional_bytes = budget_bytes / 4 * 3 * demand / total_demand;
        (equal_bytes + proportional_bytes).clamp(get_min_window_bytes(core_count), MAX_WINDOW_BYTES)
    })
}

/// Returns the window of an idle peer.
pub fn get_min_window_bytes(core_count: usize) -> u64 {
    scale_to_relay(MIN_WINDOW_BYTES, core_count)
}

/// A small relay completes deliveries more slowly, so a full-size limit would only fill its memory.
fn scale_to_relay(full_size_bytes: u64, core_count: usize) -> u64 {
    full_size_bytes * FULL_SIZE_CORE_COUNT.min(core_count as u64) / FULL_SIZE_CORE_COUNT
}

const FULL_SIZE_CORE_COUNT: u64 = 4;
const MIN_WINDOW_BYTES: u64 = 48 << 10;
/// Carries 50,000 messages of 1 KiB per second at a round trip of 300 ms.
pub(crate) const MAX_WINDOW_BYTES: u64 = 16 << 20;
/// The deliveries that all peers together may have outstanding, above their minimum windows.
const RECEIVE_BUDGET_BYTES: u64 = 16 << 20;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_peer_among_many_gets_its_share_of_the_traffic() {
        let mut demands = vec![1_000; 400];
        (demands[0], demands[1]) = (2_000 + 398_000 / 5, 0);
        let windows: Vec<_> = compute_windows(&demands, 8).collect();
        assert!(windows[0] > RECEIVE_BUDGET_BYTES / 8, "{}", windows[0]);
        assert_eq!(windows[1..], [MIN_WINDOW_BYTES; 399]);
    }

    #[test]
    fn saturated_peers_converge_to_equal_windows_within_the_budget() {
        let mut windows = vec![MAX_WINDOW_BYTES, 4 << 20, 4 << 20, MIN_WINDOW_BYTES];
        for _ in 0..16 {
            windows = compute_windows(&windows, 8).collect();
            assert!(windows.iter().sum::<u64>() <= RECEIVE_BUDGET_BYTES, "{windows:?}");
        }
        assert!(windows[0] < windows[3] * 21 / 20, "{windows:?}");
    }

    #[test]
    fn relay_with_one_core_grants_a_quarter_of_the_credit() {
        for demands in [&[1_000; 4][..], &[1_000; 400]] {
            let sum_windows = |core_count| compute_windows(demands, core_count).sum::<u64>();
            assert_eq!(4 * sum_windows(1), sum_windows(8));
        }
    }
}
