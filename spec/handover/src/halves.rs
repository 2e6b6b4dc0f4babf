//! The halves of voting keys across a close: which key may sign under which record, and when the cosigner erases a half.
//!
//! There are two epochs, and an honest validator votes once in each. It offers a second key at the roll call, which the
//! checkpoint may or may not seat. `stamps.rs` covers messages in flight, so here the cosigner takes a request at once or never.

use crate::explore::{Move, Rules};
use crate::stamps::{GoesBack, Stamp};

pub const SIGNED_TWICE: &str = "the validator votes twice in one epoch";
pub const KEY_LOST: &str = "a seated key counts as lost although both halves are there";
pub const DISCARDED: &str = "the cosigner erases the half of a seated key";
pub const SHUT_OUT: &str = "the cosigner refuses every start";
pub const LINGERS: &str = "the half of a retired key outlasts a start and an erasure";

const OLD: usize = 0;
const NEW: usize = 1;
const LAST_LIFE: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A node that reaches the epoch of its record begins that with a blank one.
    CloseBlanksRecord,
    /// A key that the cosigner has not seen in this epoch gets a blank record, although the chosen one is of that key.
    BlankBeforeAdopting,
    /// A node whose key counts as lost saves a blank record locally.
    KeylessBlanksRecord,
    /// The blank record of a new epoch names the seated key although that counts as lost.
    LostKeyIsNamed,
    /// A key may sign under a blank record in an epoch in which the cosigner has seen it.
    SignedInIsIgnored,
    /// A node signs although the chosen record is of a later epoch.
    SignsBehindRecord,
    /// The cosigner takes a start only if it has the half that the record names.
    StartNeedsHalf,
    /// The node has only those halves erased whose keys are still in its keyring.
    EraseFromKeyring,
    /// The node has every half erased whose key it does not hold.
    EraseAllOthers,
    /// The cosigner signs for an epoch before the latest that the half was used in. The node's own rule makes this harmless.
    EarlierEpochIsSigned,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Record {
    key: Option<usize>,
    epoch: u8,
    has_voted: bool,
}

/// What the cosigner holds, or what a running node knows of that.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Register {
    stamp: Stamp,
    record: Record,
    /// For each key whose half is there, the latest epoch that it was used in.
    signed_in: [Option<u8>; 2],
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    // On its disk.
    life: u8,
    stamp: Stamp,
    record: Record,
    epoch: u8,
    keys: [bool; 2],
    memory: Option<Register>,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    /// Sorted, since the copies are interchangeable.
    nodes: Vec<Node>,
    cosigner: Register,
    /// The last two copies of the cosigner's disk.
    backups: [Register; 2],
    is_offered: bool,
    is_discarded: bool,
    votes: [u8; 2],
}

pub struct Halves {
    pub goes_back: GoesBack,
    /// Whether the checkpoint seats the offered key. If not, the first key serves both epochs.
    pub seats_offer: bool,
    /// Whether an operator's digest may let a node sign although the chosen record is of a later epoch.
    pub overrules: bool,
    pub flaw: Option<Flaw>,
}

impl Halves {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn seated(&self, epoch: u8) -> usize {
        if epoch == 2 && self.seats_offer { NEW } else { OLD }
    }

    fn retired(&self) -> usize {
        1 - self.seated(2)
    }

    /// The record under which the node's seated key may sign, unless that key counts as lost.
    fn usable(&self, node: Node, known: Register) -> Option<Record> {
        let key = self.seated(node.epoch);
        let signed_in = known.signed_in[key].filter(|_| node.keys[key])?;
        let blank = Record { key: Some(key), epoch: node.epoch, has_voted: false };
        let is_unused = signed_in < node.epoch || self.has(Flaw::SignedInIsIgnored);
        let is_adopted = (known.record.key, known.record.epoch) == (blank.key, blank.epoch);
        if known.record.epoch > node.epoch && !self.overrules && !self.has(Flaw::SignsBehindRecord) {
            None
        } else if is_adopted && !(is_unused && self.has(Flaw::BlankBeforeAdopting)) {
            Some(known.record)
        } else {
            is_unused.then_some(blank)
        }
    }

    /// The node and the cosigner after a start, unless the cosigner refuses it.
    fn started(&self, node: Node, cosigner: Register) -> Option<(Node, Register)> {
        let record = if node.stamp > cosigner.stamp { node.record } else { cosigner.record };
        if self.has(Flaw::StartNeedsHalf) && record.key.is_some_and(|key| cosigner.signed_in[key].is_none()) {
            return None;
        }
        let life = 1 + node.life.max(cosigner.stamp.0);
        let cosigner = Register { stamp: (life, 0), record, ..cosigner };
        Some((Node { life, memory: Some(cosigner), ..node }, cosigner))
    }

    /// Whether the node asks the cosigner to erase the half of `key`.
    fn erases(&self, node: Node, key: usize) -> bool {
        let is_listed = node.memory.is_some_and(|known| known.signed_in[key].is_some());
        let is_retired = node.epoch == 2 && key == self.retired();
        match self.flaw {
            Some(Flaw::EraseFromKeyring) => is_retired && node.keys[key],
            Some(Flaw::EraseAllOthers) => is_listed && !node.keys[key],
            _ => is_listed && is_retired,
        }
    }

    /// The node after it has saved the checkpoint that begins the second epoch.
    fn closed(&self, node: Node, known: Register) -> Node {
        let node = Node { epoch: 2, ..node };
        let blank = Record { key: Some(self.seated(2)), epoch: 2, has_voted: false };
        let record = match self.usable(node, known) {
            Some(_) if self.has(Flaw::CloseBlanksRecord) => blank,
            Some(record) => record,
            None if known.record.epoch == 2 => known.record,
            None if self.has(Flaw::LostKeyIsNamed) => blank,
            None => Record { key: None, ..blank },
        };
        Node { record, memory: Some(Register { record, ..known }), ..node }
    }

    /// All that a running node can do next, what it becomes, and what becomes of the rest.
    fn steps(
        &self,
        state: &State,
        node: Node,
        known: Register,
        mut step: impl FnMut(&'static str, Node, State),
    ) {
        let usable = self.usable(node, known);
        if let Some(record) = usable.filter(|record| !record.has_voted) {
            let key = self.seated(node.epoch);
            let (stamp, record) = ((known.stamp.0, known.stamp.1 + 1), Record { has_voted: true, ..record });
            let saved = |mut register: Register| {
                register.signed_in[key] = Some(node.epoch);
                Register { stamp, record, ..register }
            };
            let written = Node { stamp, record, memory: None, ..node };
            step("loses power when only its disk has a vote", written, state.clone());
            let is_in_time = |signed_in| signed_in <= node.epoch || self.has(Flaw::EarlierEpochIsSigned);
            if state.cosigner.stamp <= known.stamp && state.cosigner.signed_in[key].is_some_and(is_in_time) {
                let mut next = State { cosigner: saved(state.cosigner), ..state.clone() };
                step(
                    "loses power when only its cosigner has a vote",
                    Node { memory: None, ..node },
                    next.clone(),
                );
                next.votes[usize::from(node.epoch) - 1] += 1;
                step("votes", Node { memory: Some(saved(known)), ..written }, next);
            }
        }

        let is_blanked = usable.is_none() && self.has(Flaw::KeylessBlanksRecord);
        let blank = Record { key: None, epoch: node.epoch, has_voted: false };
        step(
            "saves locally",
            Node { record: if is_blanked { blank } else { known.record }, ..node },
            state.clone(),
        );

        if node.epoch == 1 && !state.is_offered {
            let (mut after, mut known, mut next) = (node, known, state.clone());
            (after.keys[NEW], next.is_offered) = (true, true);
            (known.signed_in[NEW], next.cosigner.signed_in[NEW]) = (Some(0), Some(0));
            step("makes a key", Node { memory: Some(known), ..after }, next);
        } else if node.epoch == 1 {
            step("saves the checkpoint", self.closed(node, known), state.clone());
        } else {
            let mut after = node;
            after.keys[self.retired()] = false;
            step("erases its retired half", after, state.clone());
        }
        for key in [OLD, NEW].into_iter().filter(|&key| self.erases(node, key)) {
            let mut next = state.clone();
            next.cosigner.signed_in[key] = None;
            next.is_discarded |= key == self.seated(2);
            step("has a half erased", node, next);
        }
        step("loses power", Node { memory: None, ..node }, state.clone());
    }

    /// The promise that would be broken if faults stopped, and this node started once more.
    fn broken_after_start(&self, node: Node, cosigner: Register) -> Option<&'static str> {
        let Some((node, cosigner)) = self.started(node, cosigner) else { return Some(SHUT_OUT) };
        let has_both_halves = |key: usize| node.keys[key] && cosigner.signed_in[key].is_some();
        if node.epoch == 1 {
            None
        } else if cosigner.signed_in[self.retired()].is_some() && !self.erases(node, self.retired()) {
            Some(LINGERS)
        } else {
            let is_lost = has_both_halves(self.seated(2)) && self.usable(node, cosigner).is_none();
            (is_lost && !self.overrules).then_some(KEY_LOST)
        }
    }
}

impl Rules for Halves {
    type State = State;

    fn start(&self) -> State {
        let (stamp, record) = ((1, 0), Record { key: Some(OLD), epoch: 1, has_voted: false });
        let cosigner = Register { stamp, record, signed_in: [Some(0), None] };
        let nodes =
            vec![Node { life: 1, stamp, record, epoch: 1, keys: [true, false], memory: Some(cosigner) }];
        State {
            nodes,
            cosigner,
            backups: [cosigner; 2],
            is_offered: false,
            is_discarded: false,
            votes: [0; 2],
        }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut add = |who, does, mut next: State| {
            next.nodes.sort_unstable();
            if next != *state && next.cosigner.stamp.0 <= LAST_LIFE {
                moves.push(Move { who, does, fair: false, next });
            }
        };
        if self.goes_back != GoesBack::Node {
            let backups = [state.backups[1], state.cosigner];
            add("the cosigner", "is backed up", State { backups, ..state.clone() });
            for cosigner in state.backups {
                add("the cosigner", "is restored", State { cosigner, ..state.clone() });
            }
        }
        for (index, &node) in state.nodes.iter().enumerate() {
            if self.goes_back != GoesBack::Cosigner {
                add("a node", "is copied", State { nodes: vec![node; 2], ..state.clone() });
            }
            let mut step = |does, after, mut next: State| {
                next.nodes[index] = after;
                add("a node", does, next);
            };
            if let Some(known) = node.memory {
                self.steps(state, node, known, step);
            } else if let Some((after, cosigner)) = self.started(node, state.cosigner) {
                step("starts", after, State { cosigner, ..state.clone() });
            }
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        if state.votes.iter().any(|&votes| votes > 1) {
            Some(SIGNED_TWICE)
        } else if state.is_discarded {
            Some(DISCARDED)
        } else {
            state.nodes.iter().find_map(|&node| self.broken_after_start(node, state.cosigner))
        }
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
