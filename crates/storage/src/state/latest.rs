//! Gathers a long stream of scattered writes, and keeps the latest value of each address.

use rustc_hash::FxHashMap;

/// A bucket that is full grows by at least so many writes.
const MIN_GROWTH: usize = 32;

/// Writes, in buckets of `WIDTH` neighbouring addresses. A bucket is sorted only when it is full, and then doubles, so
/// the work for a write is constant, and the memory follows the number of addresses.
pub struct Latest<V, const WIDTH: u64>(FxHashMap<u64, Vec<(u32, V)>>);

/// The writes to some neighbouring addresses.
pub struct Bucket<V> {
    first: u64,
    writes: Vec<(u32, V)>,
}

impl<V, const WIDTH: u64> Default for Latest<V, WIDTH> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<V: Copy, const WIDTH: u64> Latest<V, WIDTH> {
    /// Notes a write that is later than all before it.
    pub fn set(&mut self, address: u64, value: V) {
        push_latest(self.0.entry(address / WIDTH).or_default(), ((address % WIDTH) as u32, value));
    }

    /// The buckets, by ascending address.
    pub fn into_buckets(self) -> Vec<Bucket<V>> {
        let mut buckets =
            Vec::from_iter(self.0.into_iter().map(|(nth, writes)| Bucket { first: nth * WIDTH, writes }));
        buckets.sort_unstable_by_key(|bucket| bucket.first);
        buckets
    }
}

impl<V: Copy> Bucket<V> {
    /// Each address, ascending, with its latest value.
    pub fn into_latest(mut self) -> impl Iterator<Item = (u64, V)> {
        keep_latest(&mut self.writes);
        self.writes.into_iter().map(move |(offset, value)| (self.first + u64::from(offset), value))
    }
}

/// Adds a write that is later than all before it. If that needs more memory, it first drops those that have been overwritten.
pub fn push_latest<A: Ord + Copy, V: Copy>(writes: &mut Vec<(A, V)>, write: (A, V)) {
    if writes.len() == writes.capacity() {
        keep_latest(writes);
        writes.reserve_exact(writes.len().max(MIN_GROWTH));
    }
    writes.push(write);
}

/// Sorts writes, which are oldest first, by their address, and keeps only the last to each.
pub fn keep_latest<A: Ord + Copy, V: Copy>(writes: &mut Vec<(A, V)>) {
    writes.sort_by_key(|&(address, _)| address);
    writes.dedup_by(|later, kept| (later.0 == kept.0).then(|| *kept = *later).is_some());
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn many_writes_to_few_addresses_leave_the_latest_and_take_little_memory() {
        let (mut latest, mut model) = (Latest::<u64, 256>::default(), BTreeMap::new());
        for nth in 0..100_000 {
            latest.set(nth * nth % 1009, nth);
            model.insert(nth * nth % 1009, nth);
        }
        let buckets = latest.into_buckets();
        assert!(buckets.iter().map(|bucket| bucket.writes.capacity()).sum::<usize>() <= 2 * model.len());
        assert!(buckets.into_iter().flat_map(Bucket::into_latest).eq(model));
    }
}
