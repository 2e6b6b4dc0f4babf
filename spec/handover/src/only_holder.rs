//! A close in a bare quorum, where one node may be the only one with every share, and is then restored.
//!
//! Its backup is from after the roll call, so it has the node's halves of both keys. The other two resend their shares for ever.

use crate::explore::{Move, Rules};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// The save that erases the old half leaves the checkpoint's signature out of the record.
    ErasureOmitsSignature,
    /// So does a save that signs in the next epoch.
    NextEpochOmitsSignature,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    has_checkpoint: bool,
    /// The cosigner has erased the old half or signed in the next epoch, so the node cannot make its share again.
    is_share_lost: bool,
    /// Whether the cosigner's record holds the checkpoint's signature.
    is_recorded: bool,
    have_others_checkpoint: bool,
}

pub struct OnlyHolder(pub Option<Flaw>);

impl Rules for OnlyHolder {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut step = |does, fair, next| moves.push(Move { who: "the node", does, fair, next });
        let saved = |flaw| State { is_share_lost: true, is_recorded: self.0 != Some(flaw), ..*state };
        if state.has_checkpoint {
            step("passes the checkpoint on", true, State { have_others_checkpoint: true, ..*state });
            step("has the old half erased", false, saved(Flaw::ErasureOmitsSignature));
            step("times out in the next epoch", false, saved(Flaw::NextEpochOmitsSignature));
            step("is restored", false, State { has_checkpoint: false, ..*state });
        } else if state.is_recorded || !state.is_share_lost {
            step("certifies the close", true, State { has_checkpoint: true, ..*state });
        }
        moves
    }

    fn broken(&self, _: &State) -> Option<&'static str> {
        None
    }

    fn settled(&self, state: &State) -> bool {
        state.have_others_checkpoint
    }

    fn headway(&self, state: &State) -> Vec<usize> {
        vec![state.have_others_checkpoint.into(), state.has_checkpoint.into()]
    }
}
