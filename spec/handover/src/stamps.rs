//! The two copies of the signing record, on the node and at its cosigner, and the stamps that say which is newer.
//!
//! A record is the list of all that was signed. Every released vote must lie on one such list, so that the validator looks like
//! one process whose disk never goes back. Every request and answer stays in the network, and may arrive again at any time.
//!
//! A copy of the node is a second machine. If it then runs beside the first it is a clone, if the first never moves again it is
//! a resumed snapshot, and if it loses power at once it is a restored disk. A refused node does what one that lost power does.

use crate::explore::{Move, Rules};

pub const FORK: &str = "two released votes lie on different records";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// The cosigner takes a request whatever stamp it follows.
    NoCompare,
    /// The node releases a vote as soon as its own disk has it.
    AskedOnlyAtStart,
    /// The node releases a vote as soon as the cosigner has it.
    OwnDiskIsNotAwaited,
    /// The node begins a batch before the last one has been answered.
    TwoInFlight,
    /// The cosigner takes any request with the stamp that it holds for a retry.
    RetryByStamp,
    /// An answer names the request's stamp, and not its hash.
    AnswerByStamp,
    /// The cosigner shows a starting node a record that a power cut can still take from it.
    ReadBeforeSync,
    StartFromOwnDisk,
    StartFromCosigner,
    TieToOwnDisk,
    /// A start follows the higher of the two stamps, and not the one that it read.
    FollowsOwnStamp,
    LifeNotSynced,
    /// A local save uses the start's stamp before the cosigner has taken that.
    LocalSaveUnderNewLife,
}

/// Whose state may be put back to an earlier one, any number of times.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum GoesBack {
    Node,
    Cosigner,
    Both,
}

/// A life, and the number of batches in it.
pub type Stamp = (u8, u8);

/// A leading one, and then a bit for each vote, oldest first, which says which of two rival blocks it was for.
type Record = u8;

fn extends(record: Record, earlier: Record) -> bool {
    record >= earlier && record >> (record.ilog2() - earlier.ilog2()) == earlier
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Save {
    follows: Stamp,
    stamp: Stamp,
    record: Record,
}

impl Save {
    fn is_start(&self) -> bool {
        self.stamp.1 == 0
    }
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Memory {
    Down,
    Idle(Stamp, Record),
    Awaiting(Save),
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    // On its disk.
    life: u8,
    stamp: Stamp,
    record: Record,
    memory: Memory,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    /// Sorted, since the copies are interchangeable.
    nodes: Vec<Node>,
    held: Save,
    /// Each request that was ever sent, and whether it was ever answered.
    sent: Vec<(Save, bool)>,
    /// The longest record under which a vote was released.
    released: Record,
    is_forked: bool,
}

impl State {
    /// All that the cosigner has held. A stale reply to a read shows one of these, and so does a restored disk.
    fn answered(&self) -> impl Iterator<Item = Save> {
        self.sent.iter().filter(|(_, is_answered)| *is_answered).map(|(save, _)| *save)
    }

    fn release(&mut self, record: Record) {
        self.is_forked |= !extends(record, self.released) && !extends(self.released, record);
        self.released = self.released.max(record);
    }
}

pub struct Stamps {
    pub goes_back: GoesBack,
    /// How many different requests may be sent.
    pub requests: usize,
    pub flaw: Option<Flaw>,
}

impl Stamps {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn started(&self, node: Node, read: Save) -> Node {
        let prefers_own = match self.flaw {
            Some(Flaw::StartFromOwnDisk) => true,
            Some(Flaw::StartFromCosigner) => false,
            Some(Flaw::TieToOwnDisk) => node.stamp >= read.stamp,
            _ => node.stamp > read.stamp,
        };
        let life = 1 + node.life.max(node.stamp.0).max(read.stamp.0);
        let follows = if self.has(Flaw::FollowsOwnStamp) { read.stamp.max(node.stamp) } else { read.stamp };
        let record = if prefers_own { node.record } else { read.record };
        let memory = Memory::Awaiting(Save { follows, stamp: (life, 0), record });
        Node { life: if self.has(Flaw::LifeNotSynced) { node.life } else { life }, memory, ..node }
    }

    /// All that `node` can do next, what it becomes, and the record of the vote that it releases.
    fn steps(&self, state: &State, node: Node, mut step: impl FnMut(&'static str, Node, Option<Record>)) {
        let batches = |follows: Stamp, record: Record| {
            [0, 1].map(|block| {
                let save = Save { follows, stamp: (follows.0, follows.1 + 1), record: 2 * record + block };
                Node { memory: Memory::Awaiting(save), ..node }
            })
        };
        match node.memory {
            Memory::Down => {
                state.answered().for_each(|read| step("starts", self.started(node, read), None));
                for &(read, _) in &state.sent {
                    if self.has(Flaw::ReadBeforeSync) && state.held.stamp <= read.follows {
                        step("starts from a record that the cosigner loses", self.started(node, read), None);
                    }
                }
                return;
            }
            Memory::Idle(stamp, record) => {
                batches(stamp, record).into_iter().for_each(|after| step("begins a batch", after, None));
                step("saves locally", Node { record, ..node }, None);
            }
            Memory::Awaiting(save) => {
                let keeps_stamp = save.is_start() && !self.has(Flaw::LocalSaveUnderNewLife);
                let stamp = if keeps_stamp { node.stamp } else { save.stamp };
                let written = Node { stamp, record: save.record, ..node };
                step("writes its own disk", written, None);

                let answers =
                    |other: Save| other == save || self.has(Flaw::AnswerByStamp) && other.stamp == save.stamp;
                let is_answered = state.answered().any(answers);
                let idle = Node { memory: Memory::Idle(save.stamp, save.record), ..node };
                if save.is_start() {
                    if is_answered {
                        step("has its start answered", idle, None);
                    }
                } else if (is_answered || self.has(Flaw::AskedOnlyAtStart))
                    && (node == written || self.has(Flaw::OwnDiskIsNotAwaited))
                {
                    step("releases a vote", idle, Some(save.record));
                }
                if self.has(Flaw::TwoInFlight) && !save.is_start() {
                    for after in batches(save.stamp, save.record) {
                        step("begins another batch", after, None);
                    }
                }
            }
        }
        step("loses power", Node { memory: Memory::Down, ..node }, None);
    }
}

impl Rules for Stamps {
    type State = State;

    fn start(&self) -> State {
        let held = Save { follows: (0, 0), stamp: (1, 0), record: 1 };
        let node = Node { life: 1, stamp: held.stamp, record: 1, memory: Memory::Idle(held.stamp, 1) };
        State { nodes: vec![node], held, sent: vec![(held, true)], released: 1, is_forked: false }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut add = |who, does, mut next: State| {
            next.nodes.sort_unstable();
            if next != *state && next.sent.len() <= 1 + self.requests {
                moves.push(Move { who, does, fair: false, next });
            }
        };
        for (index, &(save, was_answered)) in state.sent.iter().enumerate() {
            let mut next = state.clone();
            next.sent[index].1 = true;
            if state.held.stamp <= save.follows || self.has(Flaw::NoCompare) {
                add("the cosigner", "takes a request", State { held: save, ..next });
            } else if self.has(Flaw::RetryByStamp) && save.stamp == state.held.stamp && !was_answered {
                add("the cosigner", "answers a retry", next);
            } else if was_answered && self.goes_back != GoesBack::Node {
                add("the cosigner", "is restored", State { held: save, ..next });
            }
        }
        for (index, &node) in state.nodes.iter().enumerate() {
            if self.goes_back != GoesBack::Cosigner {
                add("a node", "is copied", State { nodes: vec![node; 2], ..state.clone() });
            }
            self.steps(state, node, |does, after, released| {
                let mut next = state.clone();
                next.nodes[index] = after;
                if let Memory::Awaiting(save) = after.memory
                    && let Err(at) = next.sent.binary_search_by_key(&save, |(sent, _)| *sent)
                {
                    next.sent.insert(at, (save, false));
                }
                released.into_iter().for_each(|record| next.release(record));
                add("a node", does, next);
            });
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        state.is_forked.then_some(FORK)
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
