//! A growing array whose memory is in huge pages, where the system has them.
//!
//! The state is read at random, so with pages of 4 KiB nearly every access would also miss the TLB, and those misses
//! hardly overlap. The allocator is kept from using huge pages (journal 043), so the state's large arrays bypass it.

use std::marker::PhantomData;
use std::ops::{Index, IndexMut, Range};

use bytemuck::Pod;
use memmap2::MmapMut;

const SMALL_PAGE_BYTES: usize = 4 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Memory is asked for, and given back, so much at a time. Only what has been written is resident.
const SEGMENT_BYTES: usize = 4 * HUGE_PAGE_BYTES;
/// The most segments that are [touched](Segment::touched) ahead of their use.
const MOST_RESERVED: usize = 16;

/// Items never move as it grows.
pub(super) struct Arena<T> {
    segments: Vec<Segment>,
    len: usize,
    item: PhantomData<T>,
}

pub(super) struct Segment {
    map: MmapMut,
    /// The first offset at which a huge page can begin.
    start: usize,
}

impl Segment {
    /// The first segment has small pages, so that a small state takes little memory.
    fn new(is_first: bool) -> Self {
        let map = MmapMut::map_anon(SEGMENT_BYTES + HUGE_PAGE_BYTES).expect("out of memory");
        if !is_first {
            // Advice that is refused costs only time.
            #[cfg(target_os = "linux")]
            let _ = map.advise(memmap2::Advice::HugePage);
        }
        Self { start: map.as_ptr().align_offset(HUGE_PAGE_BYTES), map }
    }

    /// One that is resident already. The first touch of memory costs more than all else in caching a page, and in a virtual machine
    /// up to three seconds for each GiB. So it is better done by other threads than the state's.
    pub fn touched() -> Self {
        let mut segment = Self::new(false);
        segment.map[segment.start..][..SEGMENT_BYTES]
            .chunks_mut(SMALL_PAGE_BYTES)
            .for_each(|page| page[0] = 1);
        segment
    }
}

/// Segments that other threads have touched, or have been asked to, for arenas that are about to grow.
#[derive(Default)]
pub(super) struct Reserve {
    ready: Vec<Segment>,
    awaited: usize,
}

impl Reserve {
    /// Whether another segment should be touched, if the arenas will grow by so many bytes. It is then awaited.
    pub fn order(&mut self, growth: usize) -> bool {
        let is_wanted = self.ready.len() + self.awaited < MOST_RESERVED.min(growth / SEGMENT_BYTES);
        self.awaited += usize::from(is_wanted);
        is_wanted
    }

    /// Touches segments on this thread, until it holds as many as so many bytes would fill.
    pub fn fill(&mut self, bytes: usize) {
        self.ready.extend((self.ready.len()..bytes / SEGMENT_BYTES).map(|_| Segment::touched()));
    }

    /// Takes the segments of another, which awaits none.
    pub fn absorb(&mut self, other: Self) {
        self.ready.extend(other.ready);
    }

    /// Takes a segment that was ordered.
    pub fn deliver(&mut self, segment: Segment) {
        self.awaited -= 1;
        self.ready.push(segment);
    }
}

impl<T> Default for Arena<T> {
    fn default() -> Self {
        Self { segments: Vec::new(), len: 0, item: PhantomData }
    }
}

impl<T: Pod> Arena<T> {
    const PER_SEGMENT: usize = SEGMENT_BYTES / size_of::<T>();

    pub fn len(&self) -> usize {
        self.len
    }

    /// Adds an item, and returns its place.
    pub fn push(&mut self, item: &T) -> u32 {
        let place = self.grow(1).start;
        self[place] = *item;
        place
    }

    /// Adds items of any value, and returns their places. It touches no memory, so threads can share that cost.
    pub fn grow(&mut self, count: usize) -> Range<u32> {
        self.len += count;
        while self.len > self.segments.len() * Self::PER_SEGMENT {
            self.segments.push(Segment::new(self.segments.is_empty()));
        }
        let end = u32::try_from(self.len).expect("an arena has fewer than 2^32 items");
        end - count as u32..end
    }

    /// Adds one item of any value, in a segment of the `reserve` if it needs another.
    pub fn grow_from(&mut self, reserve: &mut Reserve) {
        if self.len == self.segments.len() * Self::PER_SEGMENT {
            self.segments.extend(reserve.ready.pop());
        }
        self.grow(1);
    }

    /// Puts the last item in the place of this one.
    pub fn swap_remove(&mut self, place: u32) {
        self[place] = self[self.len as u32 - 1];
        self.len -= 1;
        // Half a segment is kept in reserve, so that a length which wavers does not map one again and again.
        self.segments.truncate((self.len + Self::PER_SEGMENT / 2).div_ceil(Self::PER_SEGMENT));
    }

    #[inline]
    pub fn get(&self, place: u32) -> Option<&T> {
        ((place as usize) < self.len).then(|| &self[place])
    }

    /// Borrows the items at these places all at once, so that threads can change them side by side.
    ///
    /// # Panics
    /// If a place is out of range, or is given twice.
    pub fn borrow_each(&mut self, places: impl Iterator<Item = u32>) -> Vec<&mut T> {
        let mut ascending =
            Vec::from_iter(places.zip(0..).map(|(place, nth): (_, u64)| u64::from(place) << 32 | nth));
        ascending.sort_unstable();
        let mut borrowed = Vec::from_iter(ascending.iter().map(|_| None));
        // `rest` is what is left of a segment, and begins at the place `next`.
        let (mut segments, mut rest, mut next) = (self.segments.iter_mut(), [].iter_mut(), 0);
        for key in ascending {
            let (place, nth) = ((key >> 32) as usize, key as u32 as usize);
            assert!((next..self.len).contains(&place), "each place is in range, and is given once");
            if let Some(beyond) = place.checked_sub(next + rest.len()) {
                let Segment { map, start } =
                    segments.nth(beyond / Self::PER_SEGMENT).expect("it is in range");
                let bytes = &mut map[*start..][..Self::PER_SEGMENT * size_of::<T>()];
                (rest, next) =
                    (bytemuck::cast_slice_mut(bytes).iter_mut(), place - place % Self::PER_SEGMENT);
            }
            borrowed[nth] = rest.nth(place - next);
            next = place + 1;
        }
        borrowed.into_iter().map(|item| item.expect("each was borrowed")).collect()
    }

    /// An item's segment, and its offset from that segment's start.
    #[inline]
    fn locate(&self, place: u32) -> (usize, usize) {
        let place = place as usize;
        debug_assert!(place < self.len);
        (place / Self::PER_SEGMENT, place % Self::PER_SEGMENT * size_of::<T>())
    }
}

impl<T: Pod> Index<u32> for Arena<T> {
    type Output = T;

    #[inline]
    fn index(&self, place: u32) -> &T {
        let (segment, offset) = self.locate(place);
        let Segment { map, start } = &self.segments[segment];
        bytemuck::from_bytes(&map[start + offset..][..size_of::<T>()])
    }
}

impl<T: Pod> IndexMut<u32> for Arena<T> {
    #[inline]
    fn index_mut(&mut self, place: u32) -> &mut T {
        let (segment, offset) = self.locate(place);
        let Segment { map, start } = &mut self.segments[segment];
        bytemuck::from_bytes_mut(&mut map[*start + offset..][..size_of::<T>()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A segment has room for 83, and some bytes to spare.
    type Item = [u8; 100_000];

    fn numbered(len: u8) -> Arena<Item> {
        let mut arena = Arena::default();
        (0..len).for_each(|nth| assert_eq!(arena.push(&[nth; _]), u32::from(nth)));
        arena
    }

    #[test]
    fn items_of_any_segments_are_borrowed_in_the_order_asked_for() {
        let mut arena = numbered(255);
        for places in [vec![], vec![254, 0, 82, 83, 1], vec![249, 166, 248], vec![165]] {
            let borrowed = arena.borrow_each(places.iter().copied());
            assert_eq!(Vec::from_iter(borrowed.iter().map(|item| u32::from(item[99_999]))), places);
        }
    }

    #[test]
    #[should_panic(expected = "is given once")]
    fn an_item_is_not_borrowed_twice() {
        numbered(2).borrow_each([1, 1].into_iter());
    }

    #[test]
    fn a_reserve_holds_no_more_than_will_be_used_and_an_arena_takes_a_segment_only_when_it_is_full() {
        let (mut arena, mut reserve) = (numbered(82), Reserve::default());
        assert_eq!([(); 2].map(|()| reserve.order(2 * SEGMENT_BYTES - 1)), [true, false]);
        reserve.deliver(Segment::touched());
        let left = [(); 2].map(|()| {
            arena.grow_from(&mut reserve);
            reserve.ready.len()
        });
        arena[83] = [83; _];
        assert_eq!((left, arena.segments.len(), arena[81][0], arena[83][99_999]), ([1, 0], 2, 81, 83));
        assert_eq!((0..100).filter(|_| reserve.order(usize::MAX)).count(), MOST_RESERVED);
    }

    #[test]
    fn a_reserve_that_was_filled_ahead_orders_only_what_it_still_lacks() {
        let (mut ahead, mut reserve) = (Reserve::default(), Reserve::default());
        [SEGMENT_BYTES, 3 * SEGMENT_BYTES - 1, 0].into_iter().for_each(|bytes| ahead.fill(bytes));
        reserve.absorb(ahead);
        assert_eq!([(); 2].map(|()| reserve.order(3 * SEGMENT_BYTES)), [true, false]);
    }

    #[test]
    fn an_arena_that_shrinks_gives_its_memory_back() {
        let mut arena = numbered(255);
        (0..250).for_each(|_| arena.swap_remove(1));
        assert_eq!((arena.segments.len(), arena[1][0], arena[4][0], arena.get(5)), (1, 5, 4, None));
    }
}
