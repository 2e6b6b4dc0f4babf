//! Gathers votes into QCs, and decides which of a leader's QCs are sent on their own.
//!
//! A vote can overtake its block, so votes are counted by what they sign, whether or not we have seen the block. Only
//! those near the high QC are taken, which bounds what Byzantine voters can make us keep.

use std::collections::BTreeSet;

use epochal_consensus::{BlockTree, Counted, Safety, Votes};
use epochal_protocol::{PublicKey, Qc, QuorumSignature, Rank, SeatIndex, Verified, View, Vote, VoteData};

use super::routes;
use super::sums::Sums;
use super::voter::commits_entries;
use crate::context::Context;
use crate::limits;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// The votes that this node is counting.
#[derive(Debug, Default)]
pub(crate) struct Collector {
    votes: Votes,
    sums: Sums,
    /// The latest view of which we, as its leader, have sent a QC alone. A heartbeat would then bring no news, and voters
    /// would take us for stalled, so every later QC of that view is sent too.
    announced: View,
}

/// Where a new QC came from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Source {
    /// We made it.
    Own,
    /// A peer that does not lead its view sent it alone.
    Collector,
    /// The leader of its view sent it alone.
    Leader,
    /// It came inside another message.
    Carried,
}

impl Source {
    /// The source of a QC that a peer has sent alone, or that came inside another message.
    pub fn of(cx: &Context, sent_alone_by: Option<PublicKey>, qc: &Qc) -> Self {
        match sent_alone_by {
            Some(peer) if peer == cx.leader(qc.vote_data.view) => Self::Leader,
            Some(_) => Self::Collector,
            None => Self::Carried,
        }
    }
}

/// Whether a QC of such votes could still be news.
fn is_open(safety: &Safety, rank: Rank, is_confirmation: bool) -> bool {
    let (high, view) = (safety.high_qc().rank(), safety.view());
    let is_near = rank.height.0.abs_diff(high.height.0) <= 2 * limits::WINDOW;
    if is_confirmation {
        is_near && rank.height > safety.committed_height() && rank.view.0.abs_diff(high.view.0) <= 1
    } else {
        is_near && rank > high && (rank.view == view || rank.view == view.next())
    }
}

impl Collector {
    /// Counts a vote or a confirmation that came from `seat` over an authenticated link.
    pub fn count(
        &mut self,
        cx: &Context,
        safety: &Safety,
        seat: SeatIndex,
        vote: Vote,
        forgers: &mut BTreeSet<SeatIndex>,
    ) -> Counted {
        if !is_open(safety, vote.vote_data.rank(), vote.vote_data.is_confirmation()) {
            return Counted::Nothing;
        }
        self.votes.count(&cx.committee, seat, vote, forgers)
    }

    /// A vote has been counted, and belongs in this node's next sum if it makes any.
    pub fn on_counted(&mut self, cx: &Context, safety: &Safety, peers: &Peers, voted: &VoteData) {
        if routes::sums_votes(cx, peers)
            && is_open(safety, voted.rank(), voted.is_confirmation())
            && routes::collects(cx, peers, &cx.me, voted.rank())
        {
            self.sums.on_vote(voted, cx.now);
        }
    }

    /// The next of this node's sums that is due.
    pub fn poll_sum(
        &mut self,
        cx: &Context,
        peers: &Peers,
        forgers: &mut BTreeSet<SeatIndex>,
        out: &mut Outbox,
    ) -> Option<(VoteData, QuorumSignature)> {
        self.sums.poll(cx, peers, &mut self.votes, forgers, out)
    }

    /// Counts a sum, if it is a collector's. Those are drawn by stake, so many small seats cannot spoil every QC. One that was drawn from
    /// little stake may speak only for its own site.
    pub fn count_sum(
        &mut self,
        cx: &Context,
        safety: &Safety,
        peers: &Peers,
        from: PublicKey,
        sum: (VoteData, QuorumSignature),
        forgers: &mut BTreeSet<SeatIndex>,
    ) -> Option<Verified<Qc>> {
        let (voted, sites) = (sum.0, peers.sites());
        let site = sites.of(&from);
        let is_at_site = |seat| sites.seats_in(site).binary_search(&seat).is_ok();
        let counts = routes::sums_votes(cx, peers)
            && is_open(safety, voted.rank(), voted.is_confirmation())
            && routes::collects(cx, peers, &from, voted.rank())
            && (sites.is_weighty(site) || sum.1.signers().all(is_at_site));
        let seat = cx.committee.seat_of(&from)?;
        if counts { self.sums.count(cx, peers, seat, sum, forgers) } else { None }
    }

    /// Forgets the votes that a new certificate has made useless.
    pub fn prune(&mut self, safety: &Safety) {
        self.votes.retain(|rank, is_confirmation| is_open(safety, rank, is_confirmation));
        self.sums.retain(|rank, is_confirmation| is_open(safety, rank, is_confirmation));
    }

    /// Whether to send everyone a new QC, whoever made it, because we led its view. The next block will carry it too, but
    /// receipts, confirmations and the next leader should not wait for that.
    pub fn is_for_everyone(&mut self, cx: &Context, safety: &Safety, tree: &BlockTree, qc: &Qc) -> bool {
        let certified = &qc.vote_data;
        if !cx.leads(certified.view) {
            return false;
        }
        // In a lull the next block is seconds away.
        let is_awaited = certified.last
            || cx.is_large()
            || certified.is_confirmation()
            || commits_entries(cx, safety, qc)
            || tree.get(certified.block).is_some_and(|node| node.header().confirm);
        if is_awaited {
            self.announced = self.announced.max(certified.view);
        }
        is_awaited || self.announced == certified.view
    }
}
