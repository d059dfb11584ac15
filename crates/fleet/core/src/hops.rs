//! Decides how many accounts hop between which cells.

use serde::Serialize;

/// A number of accounts that go from one cell to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Transfer {
    /// The index of the cell that they leave.
    pub source_index: usize,
    /// The index of their new home.
    pub destination_index: usize,
    /// Their number.
    pub account_count: u64,
}

/// Returns the transfers after which the `account_counts` of the cells differ by at most one. There
/// are none while each is within 5% of the mean, because a hop costs about 30 ms of CPU time.
pub fn plan_transfers(account_counts: &[u64]) -> Vec<Transfer> {
    let (total, cell_count) = (account_counts.iter().sum::<u64>(), account_counts.len() as u64);
    let Some(mean) = total.checked_div(cell_count) else { return Vec::new() };
    if account_counts.iter().all(|count| count.abs_diff(mean) <= mean / 20) {
        return Vec::new();
    }
    // The largest cells keep the remainder.
    let mut cells = Vec::from_iter(account_counts.iter().copied().enumerate());
    cells.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    let (mut surpluses, mut deficits) = (Vec::new(), Vec::new());
    for (rank, (index, count)) in (0..).zip(cells) {
        let target = mean + u64::from(rank < total % cell_count);
        surpluses.extend((count > target).then(|| (index, count - target)));
        deficits.extend((count < target).then(|| (index, target - count)));
    }
    let mut transfers = Vec::new();
    for (source_index, mut surplus) in surpluses {
        for (destination_index, deficit) in &mut deficits {
            let account_count = surplus.min(*deficit);
            (surplus, *deficit) = (surplus - account_count, *deficit - account_count);
            let transfer =
                Transfer { source_index, destination_index: *destination_index, account_count };
            transfers.extend((account_count > 0).then_some(transfer));
        }
    }
    transfers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfers_equalize_the_cells_with_the_fewest_hops() {
        for (counts, expected, hop_count) in [
            (vec![10, 0, 0], vec![4, 3, 3], 6),
            (vec![100, 101, 99, 0], vec![75; 4], 75),
            (vec![104, 100, 96], vec![104, 100, 96], 0),
            (vec![1, 0, 0], vec![1, 0, 0], 0),
            (vec![], vec![], 0),
        ] {
            let (transfers, mut actual) = (plan_transfers(&counts), counts);
            for transfer in &transfers {
                actual[transfer.source_index] -= transfer.account_count;
                actual[transfer.destination_index] += transfer.account_count;
            }
            assert_eq!(actual, expected);
            assert_eq!(
                transfers.iter().map(|transfer| transfer.account_count).sum::<u64>(),
                hop_count
            );
        }
    }
}
