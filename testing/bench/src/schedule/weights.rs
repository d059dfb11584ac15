//! Sampling of an index in proportion to its weight.

use crate::random::Generator;

const ITEMS_PER_BUCKET: usize = 4;
/// A node of a [`WeightTree`] fills one cache line.
const CHILD_COUNT: usize = 8;

/// The prefix sums of a list of weights.
pub struct CumulativeWeights {
    /// Sum of the weights before each item, followed by the total.
    sums: Vec<f64>,
    /// For each of the equally wide buckets of the total, the number of `sums` in earlier buckets.
    /// A binary search of 30 million sums would miss the cache a dozen times.
    bucket_starts: Vec<u32>,
    buckets_per_weight: f64,
}

impl CumulativeWeights {
    /// Sums the non-negative `weights`.
    pub fn new(weights: impl Iterator<Item = f32>) -> Self {
        let sums = weights.scan(0.0, |sum, weight| {
            *sum += f64::from(weight);
            Some(*sum)
        });
        let sums: Vec<f64> = std::iter::once(0.0).chain(sums).collect();
        let total = sums[sums.len() - 1].max(1.0);
        let buckets_per_weight = (sums.len() / ITEMS_PER_BUCKET) as f64 / total;
        let mut bucket_starts = Vec::new();
        for (index, sum) in sums.iter().enumerate() {
            bucket_starts.resize((sum * buckets_per_weight) as usize + 1, index as u32);
        }
        bucket_starts.push(sums.len() as u32);
        Self { sums, bucket_starts, buckets_per_weight }
    }

    /// Samples an index of the non-empty range from `start` to before `end`.
    pub fn sample_index(&self, generator: &mut Generator, [start, end]: [usize; 2]) -> usize {
        let target = generator.sample_range([self.sums[start], self.sums[end]]);
        let bucket =
            ((target * self.buckets_per_weight) as usize).min(self.bucket_starts.len() - 2);
        let [first, last] = [bucket, bucket + 1].map(|bucket| self.bucket_starts[bucket] as usize);
        let count = first + self.sums[first..last].partition_point(|&sum| sum <= target);
        (count - 1).clamp(start, end - 1)
    }
}

/// Integer weights that change, in a tree of sums.
pub struct WeightTree {
    /// From the root to the leaves. Each node has the running sums of its children's weights.
    levels: Vec<Vec<[u64; CHILD_COUNT]>>,
}

impl WeightTree {
    /// Creates `item_count` weights of 0.
    pub fn new(item_count: usize) -> Self {
        let count_nodes = |child_count: usize| child_count.div_ceil(CHILD_COUNT).max(1);
        let node_counts = std::iter::successors(Some(count_nodes(item_count)), |&count| {
            (count > 1).then(|| count_nodes(count))
        });
        let mut levels: Vec<_> = node_counts.map(|count| vec![[0; CHILD_COUNT]; count]).collect();
        levels.reverse();
        Self { levels }
    }

    /// Adds `delta` to a weight, modulo 2^64.
    pub fn add_weight(&mut self, mut index: usize, delta: u64) {
        for level in self.levels.iter_mut().rev() {
            for sum in &mut level[index / CHILD_COUNT][index % CHILD_COUNT..] {
                *sum = sum.wrapping_add(delta);
            }
            index /= CHILD_COUNT;
        }
    }

    /// Samples an index, unless all weights are 0.
    pub fn sample_index(&self, generator: &mut Generator) -> Option<usize> {
        let total = self.levels[0][0][CHILD_COUNT - 1];
        let mut remaining = generator.sample_index(total as usize) as u64;
        let descend = |index: usize, level: &Vec<[u64; CHILD_COUNT]>| {
            let child = level[index].iter().filter(|&&sum| sum <= remaining).count();
            remaining -= level[index][child.saturating_sub(1)] * u64::from(child > 0);
            index * CHILD_COUNT + child
        };
        (total > 0).then(|| self.levels.iter().fold(0, descend))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sample_equals_a_search_of_all_sums() {
        let mut generator = Generator::for_table(1, "weights", 0);
        for item_count in [1, 2, 7, 1000] {
            let weights = (0..item_count).map(|_| generator.sample_log_normal(3.0) as f32);
            let weights = CumulativeWeights::new(weights);
            for _ in 0..1000 {
                let start = generator.sample_index(item_count);
                let end = start + 1 + generator.sample_index(item_count - start);
                let sums = &weights.sums;
                let target = generator.clone().sample_range([sums[start], sums[end]]);
                let expected = start + sums[start + 1..end].partition_point(|&sum| sum <= target);
                assert_eq!(weights.sample_index(&mut generator, [start, end]), expected);
            }
        }
    }

    #[test]
    fn tree_sample_equals_a_scan_of_all_weights() {
        let mut generator = Generator::for_table(1, "weights", 0);
        for item_count in [1, 8, 9, 600] {
            let (mut tree, mut weights) = (WeightTree::new(item_count), vec![0; item_count]);
            for _ in 0..1000 {
                let [index, weight] = [item_count, 3].map(|count| generator.sample_index(count));
                tree.add_weight(index, weight.wrapping_sub(weights[index]) as u64);
                weights[index] = weight;
                let target = generator.clone().sample_index(weights.iter().sum());
                let mut sum = 0;
                let expected = weights.iter().position(|weight| {
                    sum += weight;
                    sum > target
                });
                assert_eq!(tree.sample_index(&mut generator), expected);
            }
        }
    }
}
