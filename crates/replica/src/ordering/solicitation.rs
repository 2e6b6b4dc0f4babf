//! The way round a vast committee's collectors, so that progress rests on none of them.
//!
//! A leader whose block has long had no QC *solicits* every seat. For the rest of that view they send it their votes directly. The
//! leader decides this and not the voters, since Byzantine collectors could show a QC to all but the leader.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_consensus::Safety;
use epochal_protocol::{PublicKey, Rank, Time, View, Vote, VoteData};

use crate::Message;
use crate::context::Context;
use crate::outbox::Outbox;

/// Both sides of that, in one epoch.
#[derive(Debug, Default)]
pub(crate) struct Solicitation {
    /// Our own blocks that have no QC, and when each was sent.
    uncertified: VecDeque<(Rank, Time)>,
    /// The latest two views whose leaders have solicited. The next leader's word must not displace the present one's.
    views: [View; 2],
}

impl Solicitation {
    /// Whether the leader of this view, who may be this node, wants votes directly.
    pub fn is_for(&self, view: View) -> bool {
        self.views.contains(&view)
    }

    pub fn on_published(&mut self, rank: Rank, now: Time) {
        self.uncertified.push_back((rank, now));
    }

    /// Returns true once in a view, when one of our blocks has had no QC for as long as our `patience`.
    pub fn is_due(&mut self, safety: &Safety, patience: impl FnOnce() -> Duration, out: &mut Outbox) -> bool {
        let (view, certified) = (safety.view(), safety.high_qc().rank());
        self.uncertified.retain(|(rank, _)| rank.view == view && *rank > certified);
        !self.is_for(view) && self.uncertified.front().is_some_and(|&(_, sent)| out.poll(sent + patience()))
    }

    /// The leader, if it wants this vote directly. It never needs a confirmation.
    pub fn wanted_by(&self, cx: &Context, voted: &VoteData) -> Option<PublicKey> {
        (!voted.is_confirmation() && self.is_for(voted.view)).then(|| cx.leader(voted.view))
    }

    /// A peer solicits votes in a view. Returns what it is owed: our last vote, and any QC of that view that has kept us from a later one.
    pub fn on_solicited(
        &mut self,
        cx: &Context,
        safety: &Safety,
        from: PublicKey,
        view: View,
        last_vote: Option<Vote>,
    ) -> Vec<Message> {
        if cx.leader(view) != from
            || view > safety.view().next()
            || view <= self.views[0]
            || self.is_for(view)
        {
            return Vec::new();
        }
        self.views[0] = view;
        self.views.sort_unstable();
        let (vote, qc) = (last_vote.filter(|vote| vote.vote_data.view == view), safety.high_qc());
        let is_qc_owed =
            qc.vote_data.view == view && vote.as_ref().is_none_or(|vote| vote.vote_data.rank() <= qc.rank());
        vote.map(Message::Vote).into_iter().chain(is_qc_owed.then(|| Message::certificate(qc))).collect()
    }
}
