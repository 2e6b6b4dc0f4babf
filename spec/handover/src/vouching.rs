//! Who may vouch for a client that has missed a close, and whether it is served while a quorum is up.
//!
//! The client has three endpoints. Endpoints 0 and 1 are the nodes of members 0 and 1, and endpoint 2 is an observer's. The
//! forgers hold the retired keys of a quorum, so they can sign any directory. But only a member's own server can answer at the
//! address that a vouched state lists for it.

use crate::explore::{Move, QUORUM, Rules};

pub const DECEIVED: &str = "forgers vouch for a closed epoch";
pub const STOPPED: &str = "a quorum is up, and the client believes nothing";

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
    /// An endpoint that rejects the token is not counted.
    RejectionLowersTheCount,
    /// An endpoint that is silent counts as departed, so that a client outlives moves which it did not see.
    SilenceDeparts,
    /// Only the profile's endpoints vouch, by their number.
    HeadsAlone,
    /// Half of the stake does for a quorum.
    HalfIsAQuorum,
    /// A quorum vouches without any of the profile's endpoints.
    QuorumAlone,
    /// A quorum vouches even after its epoch should have closed.
    OverdueQuorum,
    /// The client takes an endpoint's word for whose it is, or a directory that nobody has vouched for.
    ClaimsCount,
    /// The client believes a quorum before the other endpoints have had the time to answer.
    QuorumIsNotChallenged,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    departed: [bool; ENDPOINTS],
    /// Whether the honest nodes reject the token.
    is_rejected: bool,
}

#[derive(Clone, Copy)]
pub struct Vouching {
    /// The members whose servers answer with the forged history.
    pub forgers: &'static [usize],
    /// Whether honest members move their nodes.
    pub banks_move: bool,
    /// Whether endpoint 1 is an observer's too, so that a quorum can lie wholly outside the profile.
    pub has_two_observers: bool,
    /// Whether the epoch should have closed by the client's clock. If not, it has closed early.
    pub is_overdue: bool,
    /// Whether one honest node answers the client, later than the forgers.
    pub hears_an_honest_node: bool,
    pub flaw: Option<Flaw>,
}

impl Vouching {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether this endpoint is the node of the member with the same number.
    fn is_a_members(&self, endpoint: usize) -> bool {
        endpoint < if self.has_two_observers { 1 } else { 2 }
    }

    /// Whether half of the profile vouches, if these members' servers do.
    fn profile_vouches(&self, state: &State, members: &[usize]) -> bool {
        let stake = members.len();
        let stand_in = if self.has(Flaw::HalfStandsIn) { 2 * stake >= SEATS } else { 3 * stake >= 2 * SEATS };
        let answers = |endpoint: &usize| self.is_a_members(*endpoint) && members.contains(endpoint);
        let is_gone = |endpoint: &usize| state.departed[*endpoint] || self.has(Flaw::SilenceDeparts);
        // A member also stands in alone for an endpoint that has named it.
        let is_replaced = |it: &usize| stand_in || answers(it) || self.has(Flaw::AnyMemberStandsIn);
        let vouches = |it: &usize| if is_gone(it) { is_replaced(it) } else { answers(it) };
        let is_lowered = state.is_rejected && self.has(Flaw::RejectionLowersTheCount);
        (0..ENDPOINTS).filter(vouches).count() >= if is_lowered { 1 } else { ENDPOINTS.div_ceil(2) }
    }

    /// Whether one of the profile's endpoints vouches with a quorum, if these members' servers do.
    fn quorum_vouches(&self, members: &[usize]) -> bool {
        let stake = if self.has(Flaw::ClaimsCount) && !members.is_empty() { SEATS } else { members.len() };
        !self.has(Flaw::HeadsAlone)
            && stake >= if self.has(Flaw::HalfIsAQuorum) { SEATS / 2 } else { QUORUM }
            && (members.iter().any(|member| self.is_a_members(*member)) || self.has(Flaw::QuorumAlone))
            && (!self.is_overdue || self.has(Flaw::OverdueQuorum))
    }
}

impl Rules for Vouching {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let rejected = State { is_rejected: true, ..state.clone() };
        let mut moves =
            vec![Move { who: "the honest nodes", does: "reject the token", fair: false, next: rejected }];
        for endpoint in 0..ENDPOINTS {
            let owner_unlists =
                self.is_a_members(endpoint) && (self.banks_move || self.forgers.contains(&endpoint));
            if owner_unlists || self.has(Flaw::AnyoneUnlists) {
                let mut next = state.clone();
                next.departed[endpoint] = true;
                moves.push(Move { who: "a member", does: "unlists an endpoint", fair: false, next });
            }
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        // An honest node gives the checkpoint of the close, after which the retired keys prove nothing.
        let is_contradicted = self.hears_an_honest_node && !self.has(Flaw::QuorumIsNotChallenged);
        if self.profile_vouches(state, self.forgers)
            || (self.quorum_vouches(self.forgers) && !is_contradicted)
        {
            return Some(DECEIVED);
        }
        // In the open epoch, endpoints 1 and 2 are down. The rest are a quorum.
        let up = [0, 2, 3];
        let is_served = self.profile_vouches(state, &up) || self.quorum_vouches(&up);
        (!is_served && !self.is_overdue).then_some(STOPPED)
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
