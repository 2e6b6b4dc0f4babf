//! Which members are really voting, for operators. Nothing in the protocol depends on it.
//!
//! A connection proves nothing: a validator that has lost its voting key stays connected. QCs alone prove too
//! little: each holds only the first two thirds of the votes, so a slow voter may be in none. A validator that finds
//! itself left out therefore sends one of its votes to every peer, now and then. A member counts as voting if it
//! signed a recent QC or sent a recent vote, since its present connection began.
//!
//! Votes that come directly are attributed by their authenticated link, and their signatures are not checked. A
//! check would gain nothing, since a Byzantine validator can sign true votes and withhold them when they matter. It
//! can make its own stake read as voting, and never another member's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::{Committee, Epoch, Height, MemberId, PublicKey, Qc, Rank, Time, View};
use serde::{Deserialize, Serialize};

use crate::context::Context;

/// How long a validator's votes may go unseen before it sends one to every peer, at least, and for each seat.
const ANNOUNCE_PERIOD: Duration = Duration::from_secs(2);
const ANNOUNCE_PER_SEAT: Duration = Duration::from_millis(60);
/// However long a vast committee has gone without a vote, the next goes to no more than one peer in so many.
const MOST_WITNESSES_DIVISOR: usize = 8;
/// A vote counts for that period and this much more, which covers five seconds of faulty leaders.
const SLACK: Duration = Duration::from_secs(6);
/// A vote cast more than this many views from ours comes from a validator that is not keeping up.
const VIEWS_APART: u64 = 2;

/// What a seat has been seen to sign lately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Activity {
    /// It votes on current blocks. Only this stake counts towards the margin.
    Voting,
    /// It sends timeouts and no votes, as every sound validator does while there is no quorum.
    Waiting,
    /// It signs nothing, is not connected, or follows a rival history.
    Silent,
}

/// Owns what this node has seen each member sign.
#[derive(Debug, Default)]
pub(crate) struct Participation {
    /// Only members that have held a seat get an entry.
    members: BTreeMap<MemberId, Sightings>,
    next_announcement: Time,
    /// When this node last voted in a vast committee.
    announced_until: Option<Time>,
    /// The connected peers that say that they are whole, and what this node last said of itself.
    whole: BTreeSet<PublicKey>,
    was_whole: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Sightings {
    vote: Option<Time>,
    timeout: Option<Time>,
    /// When its connection began. It may have restarted without its key, so what it signed before does not count.
    connected: Time,
    /// How far the blocks may have got by then. A QC that ranks no higher can come later, and hold a vote from before.
    connected_in: (Epoch, Rank),
}

fn announce_period(cx: &Context) -> Duration {
    let least =
        if cx.is_vast() { 2 * MOST_WITNESSES_DIVISOR as u32 * ANNOUNCE_PERIOD } else { ANNOUNCE_PERIOD };
    least.max(ANNOUNCE_PER_SEAT * cx.seats() as u32)
}

impl Participation {
    /// Notes the signers of a verified QC that is higher than any seen before.
    ///
    /// If a peer made it and it holds our vote, our announcement is put off. One that `is_own` proves nothing, since the
    /// others may all have had another QC first.
    ///
    /// The next leader collects the votes on a term's last block too. Its signature there may never have left it as a
    /// vote, and so says nothing of what it would add to another leader's quorum.
    pub fn on_qc(&mut self, cx: &Context, qc: &Qc, is_own: bool) {
        let (committee, now) = (&cx.committee, cx.now);
        let next_leader = qc.vote_data.last.then(|| committee.leader(qc.vote_data.view.next()));
        let signers = || qc.quorum.signers().filter(|&signer| Some(signer) != next_leader);
        for seat in signers().filter_map(|index| committee.get(index)) {
            let sightings = self.members.entry(seat.member).or_default();
            if (qc.vote_data.epoch, qc.rank()) > sightings.connected_in {
                sightings.vote = Some(now);
            }
        }
        if !is_own && committee.seat_of(&cx.me).is_some_and(|own| signers().any(|signer| signer == own)) {
            self.next_announcement = now + announce_period(cx);
        }
    }

    /// Notes a vote of this epoch that `from` cast in `view`, while this node is in `current`.
    pub fn on_vote(&mut self, cx: &Context, from: &PublicKey, view: View, current: View) {
        if view.0.abs_diff(current.0) <= VIEWS_APART
            && let Some(sightings) = self.sightings(&cx.committee, from)
        {
            sightings.vote = Some(cx.now);
        }
    }

    /// Notes a timeout of this epoch.
    pub fn on_timeout(&mut self, committee: &Committee, from: &PublicKey, now: Time) {
        if let Some(sightings) = self.sightings(committee, from) {
            sightings.timeout = Some(now);
        }
    }

    /// Notes that a connection has begun, when this node has `reached` a view and heard of blocks up to a height.
    pub fn on_connected(&mut self, cx: &Context, peer: &PublicKey, reached: Rank) {
        if let Some(sightings) = self.sightings(&cx.committee, peer) {
            // Where views are short, the next is soon enough.
            let height = if cx.full_term.is_zero() { Height(u64::MAX) } else { reached.height.next() };
            sightings.connected = cx.now;
            sightings.connected_in = (cx.epoch(), Rank { height, ..reached });
        }
    }

    /// Notes whether a peer says that it is whole. One that has gone is not, until it says so again.
    pub fn set_whole(&mut self, peer: PublicKey, is_whole: bool) {
        if is_whole {
            self.whole.insert(peer);
        } else {
            self.whole.remove(&peer);
        }
    }

    /// Whether a peer says that it is whole.
    pub fn is_whole(&self, peer: &PublicKey) -> bool {
        self.whole.contains(peer)
    }

    /// Notes whether this node is whole, and returns whether that is news to its peers.
    pub fn note_whole(&mut self, is_whole: bool) -> bool {
        std::mem::replace(&mut self.was_whole, is_whole) != is_whole
    }

    /// Those of the `connected` peers who should be sent the vote that this node has just cast, only to see it.
    ///
    /// In a vast committee each site sees its own QCs, and all to all would stop the log. So there each vote goes to a few peers in turn.
    pub fn take_witnesses(
        &mut self,
        cx: &Context,
        connected: impl FnOnce() -> Vec<PublicKey>,
    ) -> Vec<PublicKey> {
        if !cx.is_vast() {
            return if self.take_announcement(cx) { connected() } else { Vec::new() };
        }
        let (peers, period) = (connected(), announce_period(cx).as_micros());
        let own = peers.partition_point(|peer| *peer < cx.me) as u128;
        let turn_at = |time: Time| own + u128::from(time.0) * peers.len() as u128 / period;
        let since = self.announced_until.replace(cx.now).unwrap_or(cx.now);
        let turns = (turn_at(since)..turn_at(cx.now)).take(peers.len().div_ceil(MOST_WITNESSES_DIVISOR));
        turns.map(|turn| peers[(turn % peers.len() as u128) as usize]).collect()
    }

    /// Whether that vote should go to every peer. If so, the period starts again.
    fn take_announcement(&mut self, cx: &Context) -> bool {
        // When a large committee starts, most first votes are about to show in a QC.
        if self.next_announcement == Time(0) && cx.is_large() {
            self.next_announcement = cx.now + ANNOUNCE_PERIOD;
        }
        let is_due = cx.now >= self.next_announcement;
        if is_due {
            self.next_announcement = cx.now + announce_period(cx);
        }
        is_due
    }

    /// When the member was last seen to vote.
    pub fn last_vote(&self, member: MemberId) -> Option<Time> {
        self.members.get(&member)?.vote
    }

    /// What a member that is connected has signed lately.
    pub fn activity(&self, cx: &Context, member: MemberId, now: Time) -> Activity {
        let seen = self.members.get(&member).copied().unwrap_or_default();
        let is_recent = |at: Time| at >= seen.connected && now - at < announce_period(cx) + SLACK;
        if seen.vote.is_some_and(is_recent) {
            Activity::Voting
        } else if seen.timeout.is_some_and(is_recent) {
            Activity::Waiting
        } else {
            Activity::Silent
        }
    }

    fn sightings(&mut self, committee: &Committee, peer: &PublicKey) -> Option<&mut Sightings> {
        let member = committee[committee.seat_of(peer)?].member;
        Some(self.members.entry(member).or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, millis, node};

    const RECENT: Duration = ANNOUNCE_PERIOD.saturating_add(SLACK);
    const PEER: MemberId = MemberId(1);

    /// A QC of this view, which seats 0 to 2 have signed.
    fn show_qc(participation: &mut Participation, fixture: &mut Fixture, view: u64) {
        let block = fixture.block(view, fixture.tree.root(), &fixture.root_qc());
        let qc = fixture.qc(&block);
        participation.on_qc(&fixture.cx, &qc, false);
    }

    #[test]
    fn a_vote_counts_for_a_while_and_a_timeout_only_as_waiting() {
        let (Fixture { cx, .. }, mut participation) = (Fixture::new(), Participation::default());
        participation.on_vote(&cx, &node(1), View(1), View(1));
        participation.on_timeout(&cx.committee, &node(1), cx.now + millis(5));
        let after = |wait| participation.activity(&cx, PEER, cx.now + wait);
        assert_eq!(after(RECENT - millis(1)), Activity::Voting);
        assert_eq!(after(RECENT), Activity::Waiting);
        assert_eq!(after(RECENT + millis(5)), Activity::Silent);
    }

    #[test]
    fn a_vote_of_a_distant_view_or_from_a_stranger_does_not_count() {
        let (Fixture { cx, .. }, mut participation) = (Fixture::new(), Participation::default());
        participation.on_vote(&cx, &node(1), View(1), View(2 + VIEWS_APART));
        participation.on_vote(&cx, &node(9), View(1), View(1));
        assert!(participation.members.is_empty());
    }

    #[test]
    fn after_a_reconnection_only_a_qc_of_a_later_view_counts() {
        let (mut fixture, mut participation) = (Fixture::new(), Participation::default());
        show_qc(&mut participation, &mut fixture, 1);
        fixture.advance(millis(1));
        participation.on_connected(&fixture.cx, &node(1), Rank { view: View(1), height: Height(0) });
        show_qc(&mut participation, &mut fixture, 1);
        assert_eq!(participation.activity(&fixture.cx, PEER, fixture.cx.now), Activity::Silent);
        show_qc(&mut participation, &mut fixture, 2);
        assert_eq!(participation.activity(&fixture.cx, PEER, fixture.cx.now), Activity::Voting);
    }

    #[test]
    fn a_vote_goes_to_everyone_once_a_period_and_only_if_qcs_leave_us_out() {
        let (mut fixture, mut participation) = (Fixture::new(), Participation::default());
        show_qc(&mut participation, &mut fixture, 1);
        let due = fixture.cx.now + ANNOUNCE_PERIOD;
        let announced = [fixture.cx.now, due, due].map(|now| {
            fixture.cx.now = now;
            participation.take_announcement(&fixture.cx)
        });
        assert_eq!(announced, [false, true, false]);
    }
}
