//! The orderer's part in letting a leader [stay](crate::ordering::stay): objections, and all that a short view does when it ends.

use std::time::Duration;

use epochal_consensus::BlockNode;
use epochal_protocol::{Commit, Height, MemberId, PublicKey, View};

use super::{Env, EpochState, Orderer, Outcome};
use crate::context::Context;
use crate::ordering::watch::{Seen, Service};
use crate::{Grievance, Milestone, ObjectionStatus};

/// A calm view is *renewed* each time that its committed blocks pass a multiple of this, which is about a short term across sites.
/// All that counts in views then counts the renewal as one that ended well. It goes by block time so that validators agree on the count.
const SPAN: Duration = Duration::from_millis(500);

impl Orderer {
    pub fn on_objection(&mut self, env: &mut Env, from: PublicKey, view: View, grievance: Grievance) {
        let Some(member) = env.peers.member_of(&from) else { return };
        if env.pacemaker.stay_mut().on_objection(env.cx, from, view, grievance) {
            self.note_objection(env.cx, member, view, grievance);
            self.on_woken();
        }
    }

    /// Objects to the leader if there is reason to, and follows what others have objected.
    pub fn object(&mut self, env: &mut Env, service: Service, own: Option<MemberId>) {
        let (cx, view) = (env.cx, env.safety.view());
        let EpochState { pending, tree, voter, .. } = &self.epoch;
        let certified = env.safety.high_qc().vote_data.block;
        let may_lack = service.has_ledger && certified.height > tree.root().height;
        let seen = Seen {
            is_busy: service.is_executing || pending.is_checking() || env.out.is_log_congested(),
            is_ready: service.is_ready,
            lag: service.lag,
            missing: service.missing,
            with_leader: service.with_leader,
            share: env.peers.share_of_blocks(cx),
            first_listed: service.first_listed,
            has_own_overdue: service.has_own_overdue,
            is_barred: voter.is_barred(env.safety),
            is_quorum_saturated: false,
            dated: tree
                .get(tree.head())
                .map(BlockNode::header)
                .filter(|head| head.view == view)
                .map(|head| head.time),
            certified: certified.height,
            committed: env.safety.committed_height(),
            gap: may_lack.then(|| pending.gap_below(certified, tree)).flatten(),
        };
        let grievance = env.pacemaker.poll_grievance(cx, seen, env.peers, env.out);
        if let Some(grievance) = env.pacemaker.stay_mut().poll(cx, grievance, env.peers, env.out) {
            let leader = cx.committee[cx.committee.leader(view)].member;
            env.out.reached(Milestone::Objected { view, leader, grievance });
            own.into_iter().for_each(|member| self.note_objection(cx, member, view, grievance));
        }
        if !env.pacemaker.stay().earns(cx) && self.budget.is_earning() {
            // The leader may have yet to hear. But whatever it counts on until then was proposed a round ago.
            self.budget.stop_earning_above(self.highest_height());
        }
    }

    /// The highest block that this node has heard of.
    pub fn highest_height(&self) -> Height {
        let pending = self.epoch.pending.headers().last().map(|header| header.height);
        pending.unwrap_or_default().max(self.epoch.tree.head().height)
    }

    fn note_objection(&mut self, cx: &Context, member: MemberId, view: View, grievance: Grievance) {
        // Those who only join others must not hide who began it.
        if grievance != Grievance::Joined {
            let count = self.objections.get(&member).map_or(0, |earlier| earlier.count) + 1;
            let leader = cx.committee[cx.committee.leader(view)].member;
            self.objections
                .insert(member, ObjectionStatus { member, leader, grievance, time: cx.now, count });
        }
    }

    /// Each member's latest objection.
    pub fn objections(&self) -> Vec<ObjectionStatus> {
        self.objections.values().copied().collect()
    }

    /// Brings our own term into line with the objections, and with what we know of our own speed.
    pub(super) fn follow_stay(&mut self, env: &mut Env) {
        let (cx, view) = (env.cx, env.safety.view());
        let EpochState { proposer, tree, solicitation, .. } = &mut self.epoch;
        if env.pacemaker.stay().is_calm(cx)
            && (env.pacemaker.should_give_way(cx) || solicitation.is_for(view))
        {
            env.pacemaker.stay_mut().cut_short(cx.now);
        }
        // Voters learn of this commit from the next block's justify at the latest.
        let committed = env.safety.high_qc().vote_data.commits.and_then(|commit| tree.get(commit.block));
        let bytes = committed.filter(|node| node.header().view == view).map_or(0, |node| node.view_bytes);
        let earned = env.pacemaker.stay().earns(cx).then_some(bytes);
        proposer.follow(cx.now, env.pacemaker.term_ends(cx), earned);
    }

    /// Renews the view if this commit, which a QC of `view` has made, is the first of a span.
    pub(super) fn renew(&mut self, env: &mut Env, view: View, commit: &Commit) {
        let (cx, renewal) = (env.cx, &mut self.epoch.renewal);
        let span = commit.ledger_head.time.0 / SPAN.as_micros() as u64;
        let (last_view, last_span) = std::mem::replace(&mut renewal.committed, (view, span));
        // Block time can leap, and a leader must not undo the back-off of many failed views in a moment.
        let is_due = last_view == view && last_span < span && cx.now - renewal.at >= SPAN / 4;
        if !is_due || view != env.safety.view() || !env.pacemaker.stay().is_calm(cx) {
            return;
        }
        renewal.at = cx.now;
        env.pacemaker.on_renewed(cx);
        self.budget.on_stepped_down();
        let on_their_way = self.epoch.pending.gathering_above(env.safety.high_qc().vote_data.block.height);
        self.report_on_relays(env, View(view.0 + span % 2), on_their_way);
        env.outcomes.push(Outcome::Renewed);
    }
}
