//! A leader's later proposals, which reach neither disk, and are fenced in the cosigner's memory.
//!
//! Two copies of a node share one cosigner, which may restart at any time. `stamps.rs` covers the choice of record, so here a
//! start takes the cosigner's. A copy that lags repeats the other's requests, which is all that a retry or a replay can do. A
//! leader goes on after a refused fence, as one does that has several in flight.
//!
//! The last view is the first of the next epoch. Its leader may open that term ahead, with the save that signs the checkpoint. The
//! record then names no proposal, and the signed checkpoint stands for one. A newcomer signs no checkpoint, and opens the term
//! with a save that only records the close. Only proposals are released here, so the two saves are the same move.

use crate::explore::{Move, Rules};

pub const EQUIVOCATION: &str = "a leader releases two blocks for one view and height";

const VIEWS: usize = 2;
const HEIGHTS: usize = 3;
const LAST_STAMP: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A later proposal is released without a fence.
    Unfenced,
    /// A later proposal may go in a save, in place of a fence.
    LaterProposalIsSaved,
    /// A retry of the save that opened a term opens it again.
    RetryOpensTerm,
    /// A cosigner that has no open term, as after its restart, answers any fence.
    FenceOpensTerm,
    /// A fence is answered whichever view's term is open.
    AnyTermWillDo,
    /// A fence for the last height is answered whichever block it names.
    RetryByHeight,
    /// A new life may begin the view in which its record has a proposal.
    NewLifeProposesAgain,
    /// A new life may begin the next epoch's first view, although its record has signed the checkpoint.
    NewLifeIgnoresClose,
    /// The next epoch's record says nothing of a term that was opened ahead.
    NextEpochForgetsTerm,
    /// A start leaves the term open. That is harmless, since the new life proposes nothing in that view.
    NewLifeKeepsTerm,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Proposal {
    view: usize,
    /// Counted from the view's first block.
    height: usize,
    /// Which of two rival blocks it is.
    block: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    stamp: u8,
    /// The last view in which its record has a proposal.
    proposed_in: usize,
    /// Its last proposal, if it leads.
    term: Option<Proposal>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// Sorted, since the copies are interchangeable.
    nodes: [Node; 2],
    // On the cosigner's disk: the last save, and the proposal that it carried.
    stamp: u8,
    proposed_in: usize,
    carried: Option<Proposal>,
    has_signed_close: bool,
    /// In the cosigner's memory: the last proposal of the open term.
    term: Option<Proposal>,
    released: [[Option<bool>; HEIGHTS]; VIEWS],
    has_equivocated: bool,
}

impl State {
    fn releasing(mut self, proposal: Proposal) -> Self {
        let earlier = self.released[proposal.view - 1][proposal.height].replace(proposal.block);
        self.has_equivocated |= earlier == Some(!proposal.block);
        self
    }
}

pub struct Fences(pub Option<Flaw>);

impl Fences {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    /// The node and the rest after a save, which carries a proposal or only votes, unless the cosigner refuses it.
    fn saved(&self, state: State, node: Node, carried: Option<Proposal>) -> Option<(Node, State)> {
        let stamp = node.stamp + 1;
        let proposed_in = carried.map_or(node.proposed_in, |proposal| proposal.view);
        let next = State { stamp, proposed_in, carried, has_signed_close: false, ..state };
        let is_retry = next == state;
        if state.stamp > node.stamp && !is_retry {
            return None;
        }
        let opened =
            carried.filter(|first| first.height == 0 && (!is_retry || self.has(Flaw::RetryOpensTerm)));
        let next = State { term: opened.or(state.term), ..next };
        let after = Node { stamp, proposed_in, term: carried.or(node.term) };
        Some((after, carried.map_or(next, |proposal| next.releasing(proposal))))
    }

    /// The same for the save that records the close, and opens the last view's term on a block that is never released.
    fn closed(&self, state: State, node: Node) -> Option<(Node, State)> {
        let root = Proposal { view: VIEWS, height: 0, block: false };
        let (stamp, proposed_in) = (node.stamp + 1, node.proposed_in);
        let next = State { stamp, proposed_in, carried: Some(root), has_signed_close: true, ..state };
        let is_retry = next == state;
        let term = if is_retry { state.term } else { Some(root) };
        let proposed_in = if self.has(Flaw::NextEpochForgetsTerm) { proposed_in } else { VIEWS };
        (state.stamp <= node.stamp || is_retry)
            .then_some((Node { stamp, proposed_in, term: Some(root) }, State { term, ..next }))
    }

    fn passes(&self, term: Option<Proposal>, fence: Proposal) -> bool {
        let Some(last) = term else { return self.has(Flaw::FenceOpensTerm) };
        let is_retry =
            fence.height == last.height && (fence.block == last.block || self.has(Flaw::RetryByHeight));
        (fence.view == last.view || self.has(Flaw::AnyTermWillDo)) && (fence.height > last.height || is_retry)
    }

    /// All that `node` can do next, and what it and the rest become if the cosigner lets it.
    fn steps(&self, state: State, node: Node, mut step: impl FnMut(&'static str, Option<(Node, State)>)) {
        let stamp = state.stamp + 1;
        let proposed_in = state.proposed_in.saturating_sub(usize::from(self.has(Flaw::NewLifeProposesAgain)));
        let may_have_opened = state.has_signed_close && !self.has(Flaw::NewLifeIgnoresClose);
        let proposed_in = if may_have_opened { VIEWS } else { proposed_in };
        let term = state.term.filter(|_| self.has(Flaw::NewLifeKeepsTerm));
        // The start's stamp is of a new life, so no batch can pass for a retry of it.
        let carried = Some(Proposal { view: 0, height: 0, block: false });
        step(
            "starts",
            Some((Node { stamp, proposed_in, term: None }, State { stamp, carried, term, ..state })),
        );
        step("saves a vote", self.saved(state, node, None));
        if node.proposed_in < VIEWS {
            step("signs the checkpoint", self.closed(state, node));
        }
        for block in [false, true] {
            for view in node.proposed_in + 1..=VIEWS {
                step(
                    "proposes a first block",
                    self.saved(state, node, Some(Proposal { view, height: 0, block })),
                );
            }
            let Some(last) = node.term.filter(|last| last.height + 1 < HEIGHTS) else { continue };
            let later = Proposal { height: last.height + 1, block, ..last };
            let after = Node { term: Some(later), ..node };
            step("has a fence refused or lost", Some((after, state)));
            if self.passes(state.term, later) || self.has(Flaw::Unfenced) {
                step(
                    "proposes a later block",
                    Some((after, State { term: Some(later), ..state.releasing(later) })),
                );
            }
            if self.has(Flaw::LaterProposalIsSaved) {
                step("saves a later block", self.saved(state, node, Some(later)));
            }
        }
    }
}

impl Rules for Fences {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut add = |who, does, mut next: State| {
            next.nodes.sort_unstable();
            if next.stamp <= LAST_STAMP {
                moves.push(Move { who, does, fair: false, next });
            }
        };
        add("the cosigner", "restarts", State { term: None, ..*state });
        for (index, &node) in state.nodes.iter().enumerate() {
            add("a node", "is copied", State { nodes: [node; 2], ..*state });
            self.steps(*state, node, |does, outcome| {
                if let Some((after, mut next)) = outcome {
                    next.nodes[index] = after;
                    add("a node", does, next);
                }
            });
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        state.has_equivocated.then_some(EQUIVOCATION)
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
