//! When a new node key takes over the link of its seat, in a committee that needs that seat's vote.
//!
//! The other validators of a bare quorum act as one peer. A block names the new key, and its leader may give the receipt and
//! die with the only certificate. A thief who has the operator's key, but not the voting key, can have a block name a key of its
//! own. The log shows that if the block commits. A Byzantine leader can also abandon the block, and then nothing shows it.

use crate::explore::{Move, Rules};

pub const TAKEN_UNSEEN: &str =
    "a node without the voting key has the seat's link, and the log does not name it";
pub const NEVER_NAMED: &str = "a node that the operator has not named has the seat's link";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// Only a committed block lets a key stand in.
    WaitsForTheCommit,
    /// A speculative block is enough, with no proof of the voting key.
    ProposalNeedsNoProof,
    /// A proof of the voting key is enough, with no block.
    ProofNeedsNoProposal,
}

/// How far the peer has got with the block that names a key.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, PartialOrd)]
enum Block {
    #[default]
    Unknown,
    Executed,
    Committed,
}

/// Whose node has the seat's link.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Node {
    Bank,
    ThiefOfTheOperatorKey,
    ThiefOfTheHome,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    banks: Block,
    thiefs: Block,
    /// The bank has its receipt, and has replaced the key in its node's home.
    has_swapped: bool,
    link: Option<Node>,
}

pub struct StandIn(pub Option<Flaw>);

impl StandIn {
    fn takes(&self, block: Block, has_voting_key: bool) -> bool {
        match (block, self.0) {
            (Block::Committed, _) => true,
            (Block::Executed, Some(Flaw::WaitsForTheCommit)) => false,
            (Block::Executed, flaw) => has_voting_key || flaw == Some(Flaw::ProposalNeedsNoProof),
            (Block::Unknown, flaw) => has_voting_key && flaw == Some(Flaw::ProofNeedsNoProposal),
        }
    }
}

impl Rules for StandIn {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut add = |is_possible: bool, fair, who, does, next: State| {
            moves.extend((is_possible && next != *state).then_some(Move { who, does, fair, next }));
        };
        let State { banks, thiefs, has_swapped, link } = *state;
        let can_commit = !has_swapped || link == Some(Node::Bank);
        let (with_banks, with_thiefs) =
            (|banks| State { banks, ..*state }, |thiefs| State { thiefs, ..*state });
        let linked = |node| State { link: Some(node), ..*state };

        add(
            banks == Block::Unknown,
            false,
            "the peer",
            "executes the bank's block",
            with_banks(Block::Executed),
        );
        // A certificate takes the votes of a quorum that has executed the block.
        let swapped = State { has_swapped: true, ..*state };
        add(banks >= Block::Executed, false, "the bank", "has the receipt, and swaps its key", swapped);
        add(
            banks == Block::Executed && can_commit,
            true,
            "the peer",
            "commits it",
            with_banks(Block::Committed),
        );
        add(has_swapped && self.takes(banks, true), true, "the bank's node", "stands in", linked(Node::Bank));

        add(
            thiefs == Block::Unknown,
            false,
            "the peer",
            "executes the thief's block",
            with_thiefs(Block::Executed),
        );
        add(thiefs == Block::Executed, false, "its leader", "abandons that", with_thiefs(Block::Unknown));
        add(
            thiefs == Block::Executed && can_commit,
            false,
            "the peer",
            "commits that",
            with_thiefs(Block::Committed),
        );
        add(
            self.takes(thiefs, false),
            false,
            "the operator key's thief",
            "stands in",
            linked(Node::ThiefOfTheOperatorKey),
        );
        add(
            self.takes(Block::Unknown, true),
            false,
            "the home's thief",
            "stands in",
            linked(Node::ThiefOfTheHome),
        );
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        match state.link? {
            Node::Bank => None,
            Node::ThiefOfTheOperatorKey => (state.thiefs != Block::Committed).then_some(TAKEN_UNSEEN),
            Node::ThiefOfTheHome => Some(NEVER_NAMED),
        }
    }

    /// A seat whose operator key has named a thief on the log counts as Byzantine.
    fn settled(&self, state: &State) -> bool {
        let votes = state.banks == Block::Committed && state.link == Some(Node::Bank);
        !state.has_swapped || votes || state.thiefs == Block::Committed
    }

    fn headway(&self, state: &State) -> Vec<usize> {
        vec![state.banks as usize, usize::from(state.link == Some(Node::Bank))]
    }
}
