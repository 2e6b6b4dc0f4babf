//! How events lie in the store. One row holds a *run* of them, under the cursor of its last.
//!
//! A run has one owner's events within one *stretch* of places, and a stretch lies within one entry. So a batch's payments share
//! rows, and a feed that is followed later adds its own without touching any other. Runs of one stretch may therefore interleave, and
//! a reader has a stretch's events only once it has read all its rows. Format 3 had a row for each event, which is a run of one.

use epochal_protocol::MovementKind;
use epochal_protocol::codec::Malformed;

use crate::events::cursor::{Cursor, STRETCH};
use crate::events::event::{Event, OpenHold};
use crate::events::references::Posting;
use crate::store::keys::{Table, Value, Writes, join, split};

/// The most events in a run.
pub const MAX_RUN: usize = STRETCH as usize;

/// Adds events and their rows in the indexes. Each owner's must be in order.
pub fn write(events: Vec<&Event>, writes: &mut Writes) {
    let transfers = write_but_transfers(events, writes);
    writes.extend(transfers.into_iter().map(Posting::row));
}

/// The same, but it leaves its caller to index the plain transfers by their references.
pub fn write_but_transfers(mut events: Vec<&Event>, writes: &mut Writes) -> Vec<Posting> {
    events.sort_by_key(|event| event.owner);
    let (mut rows, mut transfers) = (Vec::new(), Vec::new());
    let share_a_run = |a: &&Event, b: &&Event| a.owner == b.owner && a.cursor.stretch() == b.cursor.stretch();
    for run in events.chunk_by(share_a_run) {
        rows.push((Table::Events.at(run[run.len() - 1].cursor.0), Some(join(run))));
        for (posting, is_plain) in Posting::all(run) {
            if is_plain { transfers.push(posting) } else { rows.push(posting.row()) }
        }
    }
    // A map is built far faster from all its rows at once.
    writes.append(&mut Writes::from_iter(rows));
    for event in events {
        let Some(hold) = event.movement.hold else { continue };
        let is_open = event.movement.kind == MovementKind::Hold;
        writes.insert(OpenHold::key(hold, event.account), is_open.then(|| join(&[event])));
        writes.extend(event.placed.map(|terms| (Table::Holds.at(hold.0), Some(join(&[terms])))));
    }
    transfers
}

/// The events of some rows, in order.
pub fn read<'a>(rows: impl IntoIterator<Item = &'a Value>) -> Result<Vec<Event>, Malformed> {
    let mut events: Vec<Event> = split(rows)?;
    events.sort_by_key(|event| event.cursor);
    Ok(events)
}

/// Takes the events of a scan upwards that stopped at its limit. It keeps those among which no unread row has any, and returns the
/// place through which they are whole.
pub fn keep_whole_stretches(events: &mut Vec<Event>) -> Cursor {
    let through = events.last().map_or(Cursor::default(), |last| Cursor(last.cursor.stretch().start.0 - 1));
    events.truncate(events.partition_point(|event| event.cursor <= through));
    through
}
