//! The latest events in memory, where readers have them before the store does.
//!
//! An event is proved, and its cursor means the same in any store, so it need not be stored to be given out. One that a crash loses
//! is copied again. Memory has every event of the followed feeds from `start` to `end`, and the store has all before `stored`, which
//! is never before `start`.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{Hold, HoldId, Position, Reference, Time};
use foldhash::HashMap;

use crate::events::cursor::Cursor;
use crate::events::event::{Event, Selection};

/// About five seconds of ISO 20022 at full speed. Half of it may be waiting for the store.
const MAX_BYTES: usize = 128 << 20;
/// Most payments are answered, and their events read, within this time.
const KEPT_FOR: Duration = Duration::from_secs(20);
/// References that are known to have no event are forgotten once they may be so many.
const MAX_UNUSED: usize = 1 << 18;

struct Slot {
    event: Arc<Event>,
    /// The number of the event before it on its trail.
    previous: Option<u64>,
    /// The [digest] of its reference, so that a search need not look at the event.
    digest: u64,
}

fn digest(reference: Reference) -> u64 {
    let number = u128::from_le_bytes(reference.0);
    number as u64 ^ (number >> 64) as u64
}

/// The reference on whose trail it is. Plain transfers are on none, since they are most events, and only a search looks for them.
fn trail_of(event: &Event) -> Option<Reference> {
    event.movement.reference.filter(|_| !event.is_plain_transfer())
}

#[derive(Default)]
struct Trail {
    /// The number of the reference's last event.
    last: Option<u64>,
    /// Whether it is known to have no event before `start`.
    is_whole: bool,
}

pub struct Recent {
    start: Cursor,
    stored: Position,
    end: Position,
    slots: VecDeque<Slot>,
    /// Events are numbered as they come. This is the number of the first slot.
    first: u64,
    trails: HashMap<Reference, Trail>,
    unused: usize,
    holds: HashMap<HoldId, Hold>,
    bytes: usize,
    unstored_bytes: usize,
}

fn bytes_of(event: &Event) -> usize {
    size_of::<(Event, Slot, Reference, Trail)>() + event.sealed.as_ref().map_or(0, |it| it.bytes().len())
}

impl Recent {
    /// The store has every event before this position.
    pub fn new(from: Position) -> Self {
        let (slots, trails, holds) = Default::default();
        let (start, stored, end) = (Cursor::before(from), from, from);
        Self { start, stored, end, slots, first: 0, trails, unused: 0, holds, bytes: 0, unstored_bytes: 0 }
    }

    pub fn start(&self) -> Cursor {
        self.start
    }

    pub fn stored(&self) -> Position {
        self.stored
    }

    pub fn end(&self) -> Position {
        self.end
    }

    /// The position after its last event.
    pub fn end_of_events(&self) -> Position {
        self.slots.back().map_or(self.stored, |slot| slot.event.position.next())
    }

    /// Whether no more should be added until the store has caught up.
    pub fn is_full(&self) -> bool {
        self.unstored_bytes > MAX_BYTES / 2
    }

    /// Adds all the events before a position, in order.
    pub fn extend(&mut self, events: Vec<Arc<Event>>, end: Position) {
        for event in events {
            assert!((self.end..end).contains(&event.position), "events come once");
            let number = self.first + self.slots.len() as u64;
            let trail = trail_of(&event).map(|it| self.trails.entry(it).or_default());
            let previous = trail.and_then(|trail| trail.last.replace(number));
            self.holds.extend(event.placed.map(|hold| (hold.id, hold)));
            self.bytes += bytes_of(&event);
            self.unstored_bytes += bytes_of(&event);
            let digest = event.movement.reference.map_or(0, digest);
            self.slots.push_back(Slot { event, previous, digest });
        }
        self.end = self.end.max(end);
    }

    fn index_of(&self, position: Position) -> usize {
        self.slots.partition_point(|slot| slot.event.position < position)
    }

    /// About so many of the first events from a position on. It ends with a whole entry.
    pub fn first_from(&self, position: Position, count: usize) -> Vec<Arc<Event>> {
        let from = self.index_of(position);
        let to = self
            .slots
            .get(from + count)
            .map_or(self.slots.len(), |it| self.index_of(it.event.position.next()));
        self.slots.range(from..to).map(|slot| slot.event.clone()).collect()
    }

    /// The place of the last event before a position.
    pub fn last_before(&self, position: Position) -> Option<Cursor> {
        Some(self.slots[self.index_of(position).checked_sub(1)?].event.cursor)
    }

    pub fn on_stored(&mut self, end: Position) {
        let stored = self.slots.range(self.index_of(self.stored)..self.index_of(end));
        self.unstored_bytes -= stored.map(|slot| bytes_of(&slot.event)).sum::<usize>();
        self.stored = end;
    }

    /// Gives up stored events that are old or too many, and returns them, so that they are freed outside any lock.
    ///
    /// It takes many at a time, since each move of `start` makes the reads that are under way ask the store again.
    pub fn evict(&mut self, now: Time) -> Vec<Arc<Event>> {
        let is_due = |recent: &Self, most, age| {
            let oldest =
                recent.slots.front().map(|slot| &slot.event).filter(|it| it.position < recent.stored);
            oldest.is_some_and(|oldest| recent.bytes > most || oldest.time + age < now)
        };
        let mut evicted = Vec::new();
        if !is_due(self, MAX_BYTES, KEPT_FOR + KEPT_FOR / 32) {
            return evicted;
        }
        while is_due(self, MAX_BYTES - MAX_BYTES / 32, KEPT_FOR) {
            let Slot { event, .. } = self.slots.pop_front().expect("it is due");
            if let Some(Entry::Occupied(mut trail)) = trail_of(&event).map(|it| self.trails.entry(it)) {
                trail.get_mut().is_whole = false;
                if trail.get().last == Some(self.first) {
                    trail.remove();
                }
            }
            event.placed.inspect(|hold| _ = self.holds.remove(&hold.id));
            (self.start, self.first) = (Cursor(event.cursor.0 + 1), self.first + 1);
            self.bytes -= bytes_of(&event);
            evicted.push(event);
        }
        evicted
    }

    /// Takes note that the store has no event on a reference's trail before a place, which was `start`.
    pub fn on_unused_before(&mut self, reference: Reference, start: Cursor) {
        if start == self.start {
            self.trails.entry(reference).or_default().is_whole = true;
            self.unused += 1;
        }
        if self.unused > MAX_UNUSED {
            self.trails.retain(|_, trail| trail.last.is_some());
            self.unused = 0;
        }
    }

    /// The first `limit` such events between two places, unless the store may have some.
    pub fn between(
        &self,
        selection: Selection,
        (after, before): (Cursor, Cursor),
        limit: usize,
    ) -> Option<Vec<Event>> {
        let trail = if let Selection::Dealings(it) = selection { self.trails.get(&it) } else { None };
        if after.0 + 1 < self.start.0 && !trail.is_some_and(|trail| trail.is_whole) {
            return None;
        }
        let is_early = |slot: &&Slot| slot.event.cursor < before;
        let copy = |slot: &Slot| Event::clone(&slot.event);
        let later = || self.slots.range(self.slots.partition_point(|slot| slot.event.cursor <= after)..);
        match selection {
            Selection::All => return Some(later().take_while(is_early).take(limit).map(copy).collect()),
            Selection::Search(reference) => {
                let found =
                    later().filter(|slot| slot.digest == digest(reference) && selection.fits(&slot.event));
                return Some(found.take_while(is_early).take(limit).map(copy).collect());
            }
            Selection::Dealings(_) => {}
        }
        let slot = |number: Option<u64>| self.slots.get(number?.checked_sub(self.first)? as usize);
        let back = std::iter::successors(slot(trail.and_then(|it| it.last)), |later| slot(later.previous));
        let back = Vec::from_iter(back.take_while(|slot| slot.event.cursor > after));
        Some(back.into_iter().rev().take_while(is_early).take(limit).map(copy).collect())
    }

    pub fn hold(&self, id: HoldId) -> Option<Hold> {
        self.holds.get(&id).copied()
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{AccountId, ClientId, Movement, MovementKind};

    use super::*;

    const ALL: (Cursor, Cursor) = (Cursor(0), Cursor(u64::MAX));

    /// Its entry's time is as many seconds as its position.
    fn event(position: u64, reference: u8) -> Arc<Event> {
        let (kind, account, reference) =
            (MovementKind::Message, AccountId(1), Some(Reference([reference; 16])));
        let movement = Movement {
            kind,
            from: Some(account),
            to: None,
            amount: 1,
            reference,
            hold: None,
            original: None,
            index: 0,
        };
        Arc::new(Event {
            cursor: Cursor::of(Position(position), &movement, account),
            account,
            owner: ClientId(0),
            currency: "EUR".parse().unwrap(),
            position: Position(position),
            time: Time(position * 1_000_000),
            movement,
            placed: None,
            reason: None,
            sealed: None,
        })
    }

    fn positions(recent: &Recent, reference: u8, range: (Cursor, Cursor)) -> Option<Vec<u64>> {
        let events = recent.between(Selection::Dealings(Reference([reference; 16])), range, 9)?;
        Some(events.iter().map(|event| event.position.0).collect())
    }

    #[test]
    fn a_reference_is_answered_from_memory_only_while_the_store_is_known_to_have_none_of_its_events() {
        let mut recent = Recent::new(Position(10));
        let start = recent.start();
        recent.on_unused_before(Reference([1; 16]), start);
        assert_eq!([1, 2].map(|it| positions(&recent, it, ALL)), [Some(vec![]), None]);
        recent.extend(vec![event(11, 1), event(12, 2), event(50, 1), event(51, 3)], Position(60));
        assert_eq!(positions(&recent, 1, ALL), Some(vec![11, 50]));
        assert_eq!(positions(&recent, 1, (Cursor(0), Cursor::before(Position(50)))), Some(vec![11]));

        assert!(recent.evict(Time(60_000_000)).is_empty(), "the store lacks them");
        recent.on_stored(Position(51));
        assert_eq!(recent.evict(Time(60_000_000)).len(), 2);
        // This answer of the store's is from before the eviction.
        recent.on_unused_before(Reference([2; 16]), start);
        assert_eq!([1, 2].map(|it| positions(&recent, it, ALL)), [None, None]);
        assert_eq!(positions(&recent, 1, (event(12, 2).cursor, ALL.1)), Some(vec![50]));
        assert_eq!(recent.between(Selection::All, (event(11, 1).cursor, ALL.1), 9), None);
        assert_eq!(recent.first_from(recent.stored(), 9), [event(51, 3)]);
    }

    #[test]
    fn memory_stays_bounded_however_young_the_events_are() {
        let mut recent = Recent::new(Position(0));
        for end in (1..=60).map(|nth| nth * 10_000) {
            recent.extend(
                (end - 10_000..end).map(|position| event(position, position as u8)).collect(),
                Position(end),
            );
            recent.on_stored(Position(end));
            recent.evict(Time(0));
            assert!(recent.bytes <= MAX_BYTES && !recent.is_full());
        }
        assert!(recent.first > 0);
    }
}
