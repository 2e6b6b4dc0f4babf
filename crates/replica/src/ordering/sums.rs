//! Adds up a vast committee's votes in two steps, so that nobody reads a message from every seat.
//!
//! A collector aggregates the votes of its own site, verifies that *sum*, and sends it to the other collectors and the leader, again
//! and again while it grows. Sums without a signer in common add up to a QC, which is verified like any other. So a false sum can
//! cost time, and never agreement. If the sums make no QC, the leader [asks for the votes](super::solicitation).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_consensus::Votes;
use epochal_protocol::{Certifiable, Qc, QuorumSignature, Rank, SeatIndex, Time, Verified, View, VoteData};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// How long a vote waits for others to share its sum, once most of the site has voted. Each sum costs a pairing, so this doubles with each.
const SHORTEST_WAIT: Duration = Duration::from_millis(6);
/// It waits no longer than this, however few have voted.
const LONGEST_WAIT: Duration = SHORTEST_WAIT.saturating_mul(8);

/// A block's rank, and whether the votes are confirmations.
type Place = (Rank, bool);

/// The sums of the votes that are being counted.
#[derive(Debug, Default)]
pub(crate) struct Sums {
    polls: BTreeMap<Place, Poll>,
    /// The seats of our site that another site's sum has named in this view. A seat that voted in two sites would keep their sums from
    /// adding up, whatever its stake, so both leave it out.
    contested: (View, BTreeSet<SeatIndex>),
}

#[derive(Debug, Default)]
struct Poll {
    /// Each collector's latest. None has been verified.
    sums: BTreeMap<SeatIndex, Sum>,
    /// Since when our own last sum has been out of date, and how many we have made.
    stale_since: Option<Time>,
    made: u32,
}

#[derive(Debug)]
struct Sum {
    vote_data: VoteData,
    signature: QuorumSignature,
    stake: u128,
}

fn place_of(vote_data: &VoteData) -> Place {
    (vote_data.rank(), vote_data.is_confirmation())
}

fn own_site<'a>(cx: &Context, peers: &'a Peers) -> &'a [SeatIndex] {
    peers.sites().seats_in(peers.sites().of(&cx.me))
}

impl Sums {
    pub fn retain(&mut self, is_wanted: impl Fn(Rank, bool) -> bool) {
        self.polls.retain(|&(rank, is_confirmation), _| is_wanted(rank, is_confirmation));
    }

    /// This node has counted a vote, as its site's collector.
    pub fn on_vote(&mut self, vote_data: &VoteData, now: Time) {
        self.polls.entry(place_of(vote_data)).or_default().stale_since.get_or_insert(now);
    }

    /// Makes one of our own sums, if any is due. The highest goes first, since its QC may make the others needless.
    pub fn poll(
        &mut self,
        cx: &Context,
        peers: &Peers,
        votes: &mut Votes,
        forgers: &mut BTreeSet<SeatIndex>,
        out: &mut Outbox,
    ) -> Option<(VoteData, QuorumSignature)> {
        for (&place, poll) in self.polls.iter_mut().rev() {
            let (Some(since), Some(votes)) = (poll.stale_since, votes.heaviest(place)) else { continue };
            let site = own_site(cx, peers);
            let is_most = 3 * votes.stake() >= 2 * cx.committee.weigh(site.iter().copied());
            let wait = if is_most { SHORTEST_WAIT * 2u32.saturating_pow(poll.made) } else { LONGEST_WAIT };
            if !out.poll(since + wait.min(LONGEST_WAIT)) {
                continue;
            }
            (poll.stale_since, poll.made) = (None, poll.made + u32::from(is_most));
            let (view, contested) = &self.contested;
            let is_ours = |seat: &SeatIndex| {
                site.binary_search(seat).is_ok() && !(*view == place.0.view && contested.contains(seat))
            };
            if let Some(signature) = votes.sum(&cx.committee, is_ours, 0, forgers) {
                return Some((*votes.subject(), signature));
            }
        }
        None
    }

    /// Takes a collector's sum, which may be our own, and returns the QC if there now is one. The caller must bound the ranks. A
    /// collector verifies what it sends, so one whose sum is false joins the `forgers`.
    pub fn count(
        &mut self,
        cx: &Context,
        peers: &Peers,
        collector: SeatIndex,
        (vote_data, signature): (VoteData, QuorumSignature),
        forgers: &mut BTreeSet<SeatIndex>,
    ) -> Option<Verified<Qc>> {
        if forgers.contains(&collector) {
            return None;
        }
        let site = own_site(cx, peers);
        if site.binary_search(&collector).is_err() {
            let ours = signature.signers().filter(|seat| site.binary_search(seat).is_ok());
            self.contest(vote_data.view, ours, cx.now);
        }
        let sums = &mut self.polls.entry(place_of(&vote_data)).or_default().sums;
        sums.insert(collector, Sum { vote_data, stake: cx.committee.weigh(signature.signers()), signature });
        loop {
            sums.retain(|collector, _| !forgers.contains(collector));
            let chosen = disjoint(sums.iter().filter(|(_, sum)| sum.vote_data == vote_data).collect());
            if chosen.iter().map(|(_, sum)| sum.stake).sum::<u128>() < cx.committee.quorum() {
                return None;
            }
            let joined = QuorumSignature::join(&Vec::from_iter(chosen.iter().map(|(_, sum)| &sum.signature)));
            if let Some(Ok(qc)) = joined.map(|quorum| vote_data.certified_by(quorum).verify(&cx.committee)) {
                return Some(qc);
            }
            let message = vote_data.message(&cx.committee);
            let is_false = |sum: &Sum| cx.committee.verify_stake(&message, &sum.signature, 0).is_err();
            forgers.insert(*chosen.iter().find(|(_, sum)| is_false(sum))?.0);
        }
    }

    fn contest(&mut self, view: View, seats: impl Iterator<Item = SeatIndex>, now: Time) {
        for seat in seats {
            if view > self.contested.0 {
                self.contested = (view, BTreeSet::new());
            }
            if view == self.contested.0 && self.contested.1.insert(seat) {
                for poll in self.polls.values_mut().filter(|poll| poll.made > 0) {
                    poll.stale_since.get_or_insert(now);
                }
            }
        }
    }
}

/// The heaviest sum, the heaviest that has no signer in common with it, and so on.
fn disjoint<'a>(mut sums: Vec<(&'a SeatIndex, &'a Sum)>) -> Vec<(&'a SeatIndex, &'a Sum)> {
    sums.sort_by_key(|(_, sum)| Reverse(sum.stake));
    let mut chosen: Vec<(_, &Sum)> = Vec::new();
    for (collector, sum) in sums {
        if chosen.iter().all(|(_, other)| !other.signature.overlaps(&sum.signature)) {
            chosen.push((collector, sum));
        }
    }
    chosen
}
