//! The random generator that the workload format prescribes, and its distributions.
//!
//! The distributions are defined here because a schedule must not change with a library version.

use sha2::{Digest, Sha256};

/// A SplitMix64 generator.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Generator(u64);

impl Generator {
    /// Creates the generator of entry `entry_index` of `table`.
    pub fn for_table(seed: u64, table: &str, entry_index: usize) -> Self {
        let digest = Sha256::digest(format!("{seed}/{table}/{entry_index}"));
        Self(u64::from_le_bytes(std::array::from_fn(|index| digest[index])))
    }

    /// Derives an independent generator for `item` without advancing this one, so that any shard
    /// can compute the values of one account or message in any order.
    pub fn derive_for(&self, item: u64) -> Self {
        Self(self.0 ^ Self(item).next_u64())
    }

    /// Returns the next 64 bits.
    pub fn next_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let value = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ (value >> 31)
    }

    /// Fills `bytes` with random data.
    pub fn fill_bytes(&mut self, bytes: &mut [u8]) {
        let (words, remainder) = bytes.as_chunks_mut::<8>();
        words.fill_with(|| self.next_u64().to_le_bytes());
        remainder.copy_from_slice(&self.next_u64().to_le_bytes()[..remainder.len()]);
    }

    /// Samples uniformly from [0, 1).
    pub fn sample_unit(&mut self) -> f64 {
        (self.next_u64() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns true with `probability`.
    pub fn sample_bool(&mut self, probability: f64) -> bool {
        self.sample_unit() < probability
    }

    /// Samples uniformly from `0..count`.
    pub fn sample_index(&mut self, count: usize) -> usize {
        ((u128::from(self.next_u64()) * count as u128) >> 64) as usize
    }

    /// Samples uniformly from an inclusive range.
    pub fn sample_range(&mut self, [low, high]: [f64; 2]) -> f64 {
        low + (high - low) * self.sample_unit()
    }

    /// Samples an exponential distribution.
    pub fn sample_exponential(&mut self, mean: f64) -> f64 {
        -mean * (1.0 - self.sample_unit()).ln()
    }

    /// Samples a log-normal distribution with median 1 (Box-Muller transform).
    pub fn sample_log_normal(&mut self, sigma: f64) -> f64 {
        let radius = self.sample_exponential(2.0).sqrt();
        (sigma * radius * (std::f64::consts::TAU * self.sample_unit()).cos()).exp()
    }

    /// Samples one of the non-empty `items` in proportion to `get_weight`.
    pub fn sample_weighted<'a, T>(&mut self, items: &'a [T], get_weight: fn(&T) -> f64) -> &'a T {
        let mut remaining = self.sample_unit() * items.iter().map(get_weight).sum::<f64>();
        let item = items.iter().find(|item| {
            remaining -= get_weight(item);
            remaining < 0.0
        });
        item.unwrap_or(&items[items.len() - 1])
    }

    /// Samples one of `items` uniformly.
    pub fn sample_item<T: Copy>(&mut self, items: &[T]) -> Option<T> {
        items.get(self.sample_index(items.len())).copied()
    }

    /// Samples `count` of `items` without replacement and returns them sorted.
    pub fn sample_subset<T: Ord>(&mut self, mut items: Vec<T>, count: usize) -> Vec<T> {
        for index in 0..count.min(items.len()) {
            let other = index + self.sample_index(items.len() - index);
            items.swap(index, other);
        }
        items.truncate(count);
        items.sort_unstable();
        items
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_splitmix64_reference_values() {
        let mut generator = Generator(1_234_567);
        assert_eq!(generator.next_u64(), 6_457_827_717_110_365_317);
        assert_eq!(generator.next_u64(), 3_203_168_211_198_807_973);
    }

    #[test]
    fn seeds_table_from_sha256_prefix() {
        assert_eq!(Generator::for_table(1, "streams", 0).0, 13_653_748_288_621_809_719);
    }
}
