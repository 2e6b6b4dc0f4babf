//! Two gateways of one client, one idempotency key, and stores that are lost, restored or copied from each other.
//!
//! The ledger runs each sequence once, in any order, and a request that was signed may arrive at any later time. A fence's
//! sequence is any that the ledger would take, since the floor that its signer read may be stale.
//!
//! The ledger here keeps no tags, and a gateway signs the key whenever its store calls it free. So one entry shows that a store which
//! has fenced and read the log is right to call a key free, as a look-up and the import need. A real order need not wait for the read.

use crate::explore::{Move, Rules};

pub const TWICE: &str = "the log has two entries for one key";

const STEP: u8 = 2;
const SEQUENCES: u8 = 11;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// The log does not show a request's key.
    Untagged,
    /// A gateway signs without a fence of its own.
    NoFirstFence,
    /// A store goes back under a running gateway, and its incarnation stays the same.
    UnseenRestore,
    /// A gateway goes on above another store's fence.
    AnyFenceWillDo,
    /// A fence counts even if it is less than a step above the floor that it found.
    ShortFence,
    /// A floor counts even if it is above the store's counter.
    AnyFloorWillDo,
    /// A gateway signs while the store has yet to read what is below its fence.
    SignWhileReading,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Order {
    #[default]
    Unknown,
    Pending(u8),
    Logged,
}

/// A set of sequences.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Set(u16);

impl Set {
    fn has(self, sequence: u8) -> bool {
        self.0 >> sequence & 1 == 1
    }

    fn add(&mut self, sequence: u8) {
        self.0 |= 1 << sequence;
    }

    fn each(self) -> impl Iterator<Item = u8> {
        (0..SEQUENCES).filter(move |&sequence| self.has(sequence))
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Store {
    next: u8,
    unread_from: Option<u8>,
    /// The fences that it signed, that were a step above the floor, and that it has yet to pass.
    fences: Set,
    order: Order,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Process {
    /// The last fence that it signed in the store's present incarnation, until it has the receipt.
    awaited: Option<u8>,
    has_fenced: bool,
    floor: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// The sequences that are used or voided.
    used: Set,
    /// Where the log has the key.
    entries: Set,
    /// The requests on their way: those of the key, and those of other keys.
    sent: [Set; 2],
    stores: [Store; 2],
    processes: [Process; 2],
    /// It is empty at first, so restoring it then loses the store.
    backup: Store,
    is_restored: bool,
}

impl State {
    fn floor(&self) -> u8 {
        self.used.0.trailing_ones() as u8
    }
}

pub struct Gateways {
    pub share_a_store: bool,
    pub flaw: Option<Flaw>,
}

impl Gateways {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn store_of(&self, process: usize) -> usize {
        if self.share_a_store { 0 } else { process }
    }

    fn steps(&self, state: &State, own: usize, mut step: impl FnMut(&'static str, &dyn Fn(&mut State))) {
        let (at, floor) = (self.store_of(own), state.floor());
        let (process, store) = (state.processes[own], state.stores[at]);

        let lowest = floor.next_multiple_of(STEP);
        for fence in [lowest, lowest + STEP].into_iter().filter(|&it| it < SEQUENCES && !state.used.has(it)) {
            step("commits a fence", &|next| {
                next.used.0 |= (2 << fence) - 1;
                if floor + STEP <= fence || self.has(Flaw::ShortFence) {
                    next.processes[own].awaited = Some(fence);
                }
                for each in (0..2).filter(|&it| it == at || self.has(Flaw::AnyFenceWillDo)) {
                    if floor + STEP <= fence {
                        next.stores[each].fences.add(fence);
                    }
                }
            });
        }
        for fence in store.fences.each().chain(process.awaited) {
            step("moves the counter past a fence", &|next| {
                let (process, store) = (&mut next.processes[own], &mut next.stores[at]);
                if store.next <= fence {
                    store.unread_from.get_or_insert(store.next);
                    store.next = fence + 1;
                    store.fences.0 &= !((2 << fence) - 1);
                }
                process.floor = process.floor.max(fence + 1);
                process.has_fenced |= process.awaited.take_if(|awaited| *awaited == fence).is_some();
            });
        }
        if let Some(from) = store.unread_from {
            step("reads the log up to the fence", &|next| {
                next.stores[at].unread_from = None;
                if (from..store.next).any(|it| state.entries.has(it)) && !self.has(Flaw::Untagged) {
                    next.stores[at].order = Order::Logged;
                }
            });
        }
        if floor <= store.next || self.has(Flaw::AnyFloorWillDo) {
            step("reads the floor", &|next| next.processes[own].floor = floor);
        }

        if (process.has_fenced || self.has(Flaw::NoFirstFence))
            && (store.unread_from.is_none() || self.has(Flaw::SignWhileReading))
            && store.next < SEQUENCES.min(process.floor + STEP)
        {
            step("signs another key's order", &|next| {
                next.sent[1].add(store.next);
                next.stores[at].next += 1;
            });
            let is_lost = |sequence| state.used.has(sequence) && !state.entries.has(sequence);
            if store.order == Order::Unknown || matches!(store.order, Order::Pending(it) if is_lost(it)) {
                step("signs the key's order", &|next| {
                    next.sent[0].add(store.next);
                    next.stores[at].order = Order::Pending(store.next);
                    next.stores[at].next += 1;
                });
            }
        }

        if !state.is_restored {
            step("has its store backed up", &|next| next.backup = store);
            step("has the backup loaded into its store", &|next| {
                (next.stores[at], next.is_restored) = (std::mem::take(&mut next.backup), true);
                for each in (0..2).filter(|&it| self.store_of(it) == at && !self.has(Flaw::UnseenRestore)) {
                    next.processes[each] =
                        Process { floor: next.processes[each].floor, ..Process::default() };
                }
            });
        }
    }
}

impl Rules for Gateways {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut add = |who, does, change: &dyn Fn(&mut State)| {
            let mut next = *state;
            change(&mut next);
            next.sent = next.sent.map(|sent| Set(sent.0 & !next.used.0));
            moves.push(Move { who, does, fair: false, next });
        };
        for (own, who) in ["the first gateway", "the second gateway"].into_iter().enumerate() {
            self.steps(state, own, |does, change| add(who, does, change));
        }
        for sequence in state.sent[0].each() {
            add("the ledger", "runs the key's request", &|next| {
                next.used.add(sequence);
                next.entries.add(sequence);
            });
        }
        for sequence in state.sent[1].each() {
            add("the ledger", "runs another request", &|next| next.used.add(sequence));
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        (state.entries.0.count_ones() > 1).then_some(TWICE)
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
