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

/// Returns the transfers after which the `closing` cells are empty, and the `open` ones differ by at
/// most one account. Each is given as its index and its number of accounts.
///
/// There are none while each open cell is within 5% of the mean and no account must leave, because
/// a hop costs about 30 ms of CPU time.
pub fn plan_transfers(open: &[(usize, u64)], closing: &[(usize, u64)]) -> Vec<Transfer> {
    let total: u64 = open.iter().chain(closing).map(|(_, count)| count).sum();
    let cell_count = open.len() as u64;
    let Some(mean) = total.checked_div(cell_count) else { return Vec::new() };
    let (mut surpluses, mut deficits) = (closing.to_vec(), Vec::new());
    surpluses.retain(|&(_, count)| count > 0);
    if surpluses.is_empty() && open.iter().all(|(_, count)| count.abs_diff(mean) <= mean / 20) {
        return Vec::new();
    }
    // The largest cells keep the remainder.
    let mut cells = open.to_vec();
    cells.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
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
        for (counts, open_count, expected, hop_count) in [
            (vec![10, 0, 0], 3, vec![4, 3, 3], 6),
            (vec![100, 101, 99, 0], 4, vec![75; 4], 75),
            (vec![104, 100, 96, 0], 3, vec![104, 100, 96, 0], 0),
            (vec![100, 100, 2], 2, vec![101, 101, 0], 2),
            (vec![1, 0, 0], 3, vec![1, 0, 0], 0),
            (vec![], 0, vec![], 0),
        ] {
            let cells = Vec::from_iter(counts.iter().copied().enumerate());
            let (transfers, mut actual) =
                (plan_transfers(&cells[..open_count], &cells[open_count..]), counts);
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
