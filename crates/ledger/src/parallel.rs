//! Fork-join parallelism for the hashing of a block.
//!
//! The ledger starts no threads. On a thread that has asked for it, work is offered to the idle threads of its Rayon pool,
//! and the caller does whatever none of them has taken. Anywhere else the same parts run one after another. The results
//! are the same either way.

use std::cell::Cell;

use rayon::prelude::*;

/// The fewest hashes in a part. They take about as long as waking a thread does.
pub(crate) const MIN_PART: usize = 512;

thread_local! {
    static SHARES: Cell<bool> = const { Cell::new(false) };
}

/// Lets ledgers on this thread share their hashing with the other threads of its Rayon pool. The pool should have no other
/// use, since a thread that waits for a part takes up any job of its pool meanwhile.
pub fn share_hashing_within_pool() {
    SHARES.set(rayon::current_thread_index().is_some() && rayon::current_num_threads() > 1);
}

fn is_shared() -> bool {
    SHARES.get()
}

/// The result for each part, in order.
pub(crate) fn map<T: Send, R: Send>(parts: Vec<T>, work: impl Fn(T) -> R + Send + Sync) -> Vec<R> {
    if parts.len() > 1 && is_shared() {
        parts.into_par_iter().map(work).collect()
    } else {
        parts.into_iter().map(work).collect()
    }
}

/// Runs `own` on this thread, and `other`, which computes so many `hashes`, beside it if that is worthwhile.
pub(crate) fn join<A, B: Send>(
    own: impl FnOnce() -> A,
    hashes: usize,
    other: impl FnOnce() -> B + Send,
) -> (A, B) {
    if hashes < MIN_PART || !is_shared() {
        return (own(), other());
    }
    let mut second = None;
    let first = rayon::in_place_scope(|scope| {
        scope.spawn(|_| second = Some(other()));
        own()
    });
    (first, second.expect("a scope waits for what it spawned"))
}

/// A stable sort. It sorts integers that each hold a key and its item's place, which is several times as fast as moving
/// the items about.
pub(crate) fn sort_by_key<T: Copy>(items: &mut Vec<T>, key: impl Fn(&T) -> u64) {
    let (place_bits, mut all_keys) = (items.len().next_power_of_two().ilog2(), 0_u64);
    let keys = items.iter().map(&key).inspect(|key| all_keys |= key);
    let mut packed = Vec::from_iter(keys.enumerate().map(|(place, key)| key << place_bits | place as u64));
    if all_keys.leading_zeros() < place_bits {
        return items.sort_by_key(key);
    }
    packed.sort_unstable();
    *items = packed.into_iter().map(|packed| items[packed as usize & ((1 << place_bits) - 1)]).collect();
}

/// Groups consecutive items into parts that each weigh at least `least`, except perhaps the last.
pub(crate) fn parts<T>(
    items: impl Iterator<Item = T>,
    least: usize,
    weight: impl Fn(&T) -> usize,
) -> Vec<Vec<T>> {
    let (mut parts, mut room) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        if room == 0 {
            parts.push(Vec::with_capacity(parts.last().map_or(0, Vec::capacity)));
            room = least;
        }
        room = room.saturating_sub(weight(&item));
        parts.last_mut().expect("one was begun").push(item);
    }
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sort_is_stable_however_wide_the_keys_are() {
        for (len, shift) in [(0, 0), (1, 61), (64, 0), (64, 55), (64, 56), (65, 55), (100, 61)] {
            let mut items = Vec::from_iter((0..len).map(|nth: u64| ((nth * 5 % 8) << shift, nth)));
            let mut expected = items.clone();
            expected.sort_unstable();
            sort_by_key(&mut items, |item| item.0);
            assert_eq!(items, expected);
        }
    }

    #[test]
    fn a_part_ends_once_it_is_heavy_enough() {
        assert_eq!(parts([1, 2, 5, 1].into_iter(), 3, |&item| item), [vec![1, 2], vec![5], vec![1]]);
    }
}
