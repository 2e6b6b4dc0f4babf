//! Who may vouch for a client that has missed a close. It has three endpoints, and reaches only forgers once the keys
//! have retired. Endpoints 0 and 1 are the nodes of members 0 and 1, and endpoint 2 is an observer's.

use crate::explore::{Move, Rules};

pub const DECEIVED: &str = "forgers vouch for a closed epoch";

const ENDPOINTS: usize = 3;
const SEATS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// Half of the stake stands in for an endpoint that has departed.
    HalfStandsIn,
    /// One member stands in for a departed endpoint, even if that has not named it.
    AnyMemberStandsIn,
    /// An endpoint departs whoever unlists it.
    AnyoneUnlists,
    /// An endpoint that rejects the token is not counted, even if it once took it.
    LapseLowersTheCount,
    /// An endpoint that is silent counts as departed, so that a client outlives moves which it did not see.
    SilenceDeparts,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    departed: [bool; ENDPOINTS],
    /// Whether the honest nodes have stopped taking the token.
    has_lapsed: bool,
}

#[derive(Clone, Copy)]
pub struct Vouching {
    /// The members whose servers answer with the forged history.
    pub forgers: &'static [usize],
    /// Whether honest members move their nodes.
    pub banks_move: bool,
    pub flaw: Option<Flaw>,
}

impl Rules for Vouching {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let lapsed = State { has_lapsed: true, ..state.clone() };
        let mut moves = vec![Move { who: "the credential", does: "lapses", fair: false, next: lapsed }];
        for endpoint in 0..ENDPOINTS {
            let owner_unlists = endpoint < 2 && (self.banks_move || self.forgers.contains(&endpoint));
            if owner_unlists || self.flaw == Some(Flaw::AnyoneUnlists) {
                let mut next = state.clone();
                next.departed[endpoint] = true;
                moves.push(Move { who: "a member", does: "unlists an endpoint", fair: false, next });
            }
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        let is = |flaw| self.flaw == Some(flaw);
        let stake = self.forgers.len();
        let stand_in = if is(Flaw::HalfStandsIn) { 2 * stake >= SEATS } else { 3 * stake >= 2 * SEATS };
        let is_forger = |endpoint: &usize| *endpoint < 2 && self.forgers.contains(endpoint);
        let is_gone = |endpoint: &usize| state.departed[*endpoint] || is(Flaw::SilenceDeparts);
        // A member also stands in alone for an endpoint that has named it.
        let is_replaced = |it: &usize| stand_in || is_forger(it) || is(Flaw::AnyMemberStandsIn);
        let vouches = |it: &usize| if is_gone(it) { is_replaced(it) } else { is_forger(it) };
        let vouching = (0..ENDPOINTS).filter(vouches).count();
        let enough =
            if state.has_lapsed && is(Flaw::LapseLowersTheCount) { 1 } else { ENDPOINTS.div_ceil(2) };
        (vouching >= enough).then_some(DECEIVED)
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
