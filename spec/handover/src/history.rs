//! One range of the log through any turnover of the committee: who holds it, the public archives,
//! and when leavers may erase it.
//!
//! Three seats are honest, and the Byzantine fourth claims anything and holds nothing. Samples are
//! taken to be blind: they always pass, as they nearly would if this range alone were missing.
//!
//! An operator replaces a disk when the others are whole. While a leaver has the range, disks may
//! also fail unasked, each after the last has had its claim withdrawn. Two archives may be lost.

use crate::explore::{Move, QUORUM, Rules};

pub const ERASED: &str = "the range is held by nobody";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A member vouches by samples for a range that no quorum has compared in full.
    SampleAnyRange,
    /// A member vouches for the archives on samples alone.
    VouchOnSamples,
    /// One archive is enough.
    OneArchive,
    /// Two of the named archives are enough.
    TwoArchives,
    /// A disk is replaced as soon as the others vote.
    VotersAreMargin,
    /// A claim stands though its disk has gone.
    NoWithdrawal,
    /// One member's word makes a range archived.
    OneVoucher,
    /// One member's word releases a leaver.
    OneClaim,
    /// A member that may do without the range does not vouch for it either.
    OnlyHoldersClaim,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Member {
    holds: bool,
    /// Its `VouchArchives` of this epoch, and its `HoldHistory` for the latest leaver.
    vouched: bool,
    claimed: bool,
    /// It has lost its disk since it claimed, and has yet to say so.
    is_stale: bool,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    members: [Member; 3],
    /// Whether leavers are waiting to be released, and whether any of them holds the range.
    leavers: Option<bool>,
    archives: [bool; 3],
    lost_archives: u8,
    /// The ledger's archived position has passed the range.
    archived: bool,
}

pub struct History(pub Option<Flaw>);

impl State {
    fn count(&self, test: impl Fn(&Member) -> bool) -> usize {
        self.members.iter().filter(|member| test(member)).count()
    }

    fn copies(&self) -> usize {
        self.archives.iter().filter(|&&has| has).count()
    }

    fn exists(&self) -> bool {
        self.count(|member| member.holds) + self.copies() > 0 || self.leavers == Some(true)
    }
}

impl Rules for History {
    type State = State;

    fn start(&self) -> State {
        State {
            members: [Member { holds: true, ..Member::default() }; 3],
            leavers: None,
            archives: [false; 3],
            lost_archives: 0,
            archived: false,
        }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let is = |flaw| self.0 == Some(flaw);
        let mut moves = Vec::new();
        let mut add = |who, does, fair, change: &dyn Fn(&mut State)| {
            let mut next = state.clone();
            change(&mut next);
            moves.push(Move { who, does, fair, next });
        };
        for (seat, member) in state.members.iter().enumerate() {
            add("a member", "leaves, and a newcomer takes its seat", false, &|next| {
                next.leavers = Some(member.holds || state.leavers == Some(true));
                next.members[seat].holds = false;
                next.members.iter_mut().for_each(|it| (it.vouched, it.claimed) = (false, false));
            });
            if !member.holds && !state.archived && state.exists() {
                add("a member", "backfills", true, &|next| next.members[seat].holds = true);
            }
            let has_margin = state.count(|it| it.holds) == 3 || state.archived || is(Flaw::VotersAreMargin);
            let may_fail = state.leavers == Some(true) && state.count(|it| it.is_stale) == 0;
            if member.holds && (has_margin || may_fail) {
                add("a member", "loses its disk", false, &|next| {
                    next.members[seat].holds = false;
                    next.members[seat].is_stale = member.claimed && !is(Flaw::NoWithdrawal);
                });
            }
            if member.is_stale {
                add("a member", "withdraws its claim", false, &|next| {
                    (next.members[seat].claimed, next.members[seat].is_stale) = (false, false);
                });
            }
            let needed = match self.0 {
                Some(Flaw::OneArchive) => 1,
                Some(Flaw::TwoArchives) => 2,
                _ => state.archives.len(),
            };
            if !member.vouched && (state.copies() >= needed || is(Flaw::VouchOnSamples)) {
                add("a member", "vouches for the archives", false, &|next| {
                    next.members[seat].vouched = true;
                });
            }
            let may_sample = (state.archived || is(Flaw::SampleAnyRange)) && !is(Flaw::OnlyHoldersClaim);
            if !member.claimed && state.leavers.is_some() && (member.holds || may_sample) {
                add("a member", "claims the history", true, &|next| next.members[seat].claimed = true);
            }
        }
        for (nth, &has) in state.archives.iter().enumerate() {
            if !has && state.exists() {
                add("an archive", "is published to", false, &|next| next.archives[nth] = true);
            }
            if has && state.lost_archives < 2 {
                add("an archive", "is lost", false, &|next| {
                    (next.archives[nth], next.lost_archives) = (false, state.lost_archives + 1);
                });
            }
        }
        // The Byzantine member adds its word to each count, but need not.
        let (vouched, claimed) = (state.count(|it| it.vouched), state.count(|it| it.claimed));
        if !state.archived && (vouched + 1 >= QUORUM || is(Flaw::OneVoucher)) {
            add("the ledger", "marks the range archived", false, &|next| next.archived = true);
        }
        if state.leavers.is_some() && (claimed + 1 >= QUORUM || is(Flaw::OneClaim)) {
            let fair = claimed >= QUORUM;
            add("the leavers", "are released, and erase it", fair, &|next| next.leavers = None);
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        (!state.exists()).then_some(ERASED)
    }

    fn settled(&self, state: &State) -> bool {
        state.leavers.is_none()
    }

    fn headway(&self, state: &State) -> Vec<usize> {
        let (claimed, holds) = (state.count(|it| it.claimed), state.count(|it| it.holds));
        vec![state.leavers.is_none().into(), claimed, holds]
    }
}
