//! What takes several subsystems to know, and what the node tells its peers and its operator. Nothing here changes anything.

use std::time::Duration;

use epochal_protocol::{Checkpoint, LedgerHead, TrustError};

use super::Replica;
use crate::context::Context;
use crate::epoch::Endorser;
use crate::execution::ExecutorHandle;
use crate::mempool::{Leader, Route};
use crate::ordering;
use crate::peers::{Peers, Reach};
use crate::queries::{Gate, GateInputs};
use crate::sync::Readiness;
use crate::trust::{self, OwnClose};
use crate::{HistoryStatus, PeerStatus, Role, SeatStatus, Status, status};

impl Replica {
    pub(super) fn has_halted(&self) -> bool {
        self.has_failed || self.trust.has_halted()
    }

    pub(super) fn own_close(&self) -> OwnClose {
        let signed = self.safety.signed_checkpoint();
        let digest = signed.or_else(|| self.epoch.checkpoint().map(Checkpoint::digest));
        OwnClose { has_key: self.safety.has_key(), signed, digest }
    }

    /// The highest ledger head that is known to be committed, if this validator has the blocks for it, and could sign its checkpoint.
    pub(super) fn head_in_hand(&self) -> Option<LedgerHead> {
        if !self.can_sign() || !self.catch_up.is_live() || self.epoch.is_closing() {
            return None;
        }
        let (commit, blocks) = (self.safety.commit_qc()?.vote_data.commits?, self.ordering.blocks());
        let is_in_hand = commit.block.height > blocks.tree.root().height
            && blocks.pending.gap_below(commit.block, blocks.tree).is_none();
        is_in_hand.then_some(commit.ledger_head)
    }

    pub(super) fn may_follow_epoch(&self) -> bool {
        self.trust.may_follow_epoch(&self.cx, self.own_close())
    }

    pub(super) fn is_outdated(&self) -> bool {
        trust::check_version(&self.cx).is_err()
    }

    pub(super) fn readiness(&self) -> Readiness {
        if self.is_outdated() {
            return Readiness::CatchingUp;
        }
        let readiness = self.startup.readiness(self.catch_up.is_live() && !self.trust.is_pending());
        if self.on_conflict().is_some() { readiness.min(Readiness::Writable) } else { readiness }
    }

    pub(super) fn gate(&self) -> Gate {
        self.gate_keeper.gate(self.gate_inputs())
    }

    /// Whether the node's committee has been at work since it started, and it has no doubt of its checkpoint, however far behind its ledger is.
    pub(super) fn follows_consensus(&self) -> bool {
        self.startup.knows_that_epoch_went_on(self.safety.committed_height())
            && !self.is_outdated()
            && !self.trust.is_pending()
            && self.on_conflict().is_none()
    }

    pub(super) fn short_term(&self) -> Duration {
        self.pacemaker.term(&self.cx).max(Duration::from_millis(self.cx.tuning.term_ms))
    }

    /// The gate counts in short terms, however long leaders stay.
    pub(super) fn gate_inputs(&self) -> GateInputs {
        let term = self.short_term();
        GateInputs {
            now: self.cx.now,
            readiness: self.readiness(),
            position: self.catch_up.position(),
            committed_at: self.catch_up.executor().map(ExecutorHandle::committed_at).unwrap_or_default(),
            known_position: ordering::committed_position(&self.cx, &self.safety),
            turn: term.saturating_add(self.pacemaker.peer_timeout(&self.cx).saturating_mul(2)),
            least_turn: Duration::from_millis(self.cx.tuning.term_ms)
                + 2 * Duration::from_millis(self.cx.tuning.timeout_ms),
            ping_turn: if self.cx.is_vast() { self.cx.distance + term } else { self.cx.distance },
            may_doze: self.cx.is_large(),
            is_vast: self.cx.is_vast(),
        }
    }

    pub(super) fn is_ready(&self) -> bool {
        self.readiness() >= Readiness::Writable
    }

    pub(super) fn on_conflict(&self) -> Option<TrustError> {
        self.trust.why_in_conflict(self.cx.now, self.safety.seat().is_some())
    }

    pub(super) fn can_vote(&self) -> bool {
        self.is_ready() && self.can_sign()
    }

    pub(super) fn can_sign(&self) -> bool {
        self.cosigner.can_sign(self.cx.now, &self.safety)
    }

    /// Whether the node has made up for whatever its disk may have lost, so that another's can be risked. It votes
    /// sooner, since the log must go on even if a gap can never be filled.
    pub(super) fn is_whole(&self) -> bool {
        self.is_ready()
            && self.catch_up.has_made_up_for_losses(&self.cx, &self.safety, self.ordering.committed_height())
    }

    pub(super) fn can_lead(&self) -> bool {
        self.can_vote() && self.ordering.is_willing_to_lead(&self.pacemaker) && !self.safety.has_lost_term()
    }

    /// Whether the epoch has closed on the branch that has been executed.
    pub(super) fn is_closed(&self) -> bool {
        self.epoch.is_closing() || self.catch_up.executor().is_some_and(ExecutorHandle::expects_close)
    }

    /// Whether nothing has committed for longer than one failed leader would explain.
    pub(super) fn is_stalled(&self) -> bool {
        let rest = if self.cx.is_large() { ordering::REST } else { Duration::ZERO };
        let limit = rest + 5 * self.pacemaker.stall_timeout(&self.cx);
        self.catch_up.executor().is_none_or(|executor| self.cx.now - executor.committed_at() > limit)
    }

    pub(super) fn next_leader(&self) -> Leader {
        let Self { cx, safety, pacemaker, peers, .. } = self;
        let executed = self.catch_up.executor().and_then(ExecutorHandle::tip);
        self.ordering.next_leader(cx, safety, pacemaker, peers, executed, self.epoch.checkpoint())
    }

    /// Whether the present term is so near its end that a later leader should be sent a copy of each request.
    pub(super) fn is_term_ending(&self) -> bool {
        self.pacemaker.is_term_ending(&self.cx) && !self.is_closed()
    }

    pub(super) fn route(&self) -> Route {
        let successor =
            self.is_term_ending().then(|| self.pacemaker.leader_on_arrival(&self.cx, self.safety.view()));
        Route { leader: self.next_leader(), successor }
    }

    pub(super) fn peer_status(&self) -> PeerStatus {
        let (epoch, checkpoint) = (self.cx.epoch(), self.cx.committee.checkpoint());
        PeerStatus {
            epoch,
            checkpoint,
            view: self.safety.view(),
            can_lead: self.can_lead(),
            can_vote: self.can_vote(),
            delay_ms: self.pacemaker.timing().own_delay().as_millis().try_into().unwrap_or(u32::MAX),
            clock: self.cx.now,
            is_whole: self.is_whole(),
            sync_ms: self.pacemaker.timing().own_sync().as_millis().try_into().unwrap_or(u16::MAX),
            site: self.cx.site,
            floor: self.ordering.rested_at().max(self.trail.floor()),
            is_short_of_shards: self.ordering.is_short_of_shards(self.cx.now),
        }
    }

    /// What this node knows of itself and the others, as [`Call::OwnStatus`](crate::Call::OwnStatus) gives it.
    pub fn status(&self) -> Status {
        self.status_if(!self.gate().is_shut())
    }

    /// The status of a node whose ledger `is_fresh`, or may not be.
    pub(super) fn status_if(&self, is_fresh: bool) -> Status {
        let (cx, view, is_whole) = (&self.cx, self.safety.view(), self.is_whole());
        let is_serving = is_fresh && !self.is_stalled();
        let mut committee = Vec::from_iter(cx.committee.seats().iter().map(|seat| {
            let connected = seat.node_key == cx.me || self.peers.is_connected(&seat.node_key);
            let whole =
                if seat.node_key == cx.me { is_whole } else { self.participation.is_whole(&seat.node_key) };
            let is_rival = self.trust.rivals().contains(&seat.node_key);
            SeatStatus::new(seat, connected, whole, is_rival, &self.participation, cx)
        }));
        mark_unreliable(&mut committee, cx, &self.peers, &self.reach);
        let is_refilling = self.catch_up.lacks_history()
            && (cx.committee.seats().iter())
                .any(|seat| seat.node_key == cx.me && status::may_others_be_whole(&committee, seat.member));
        let ledger = self.catch_up.executor().map(ExecutorHandle::committed);
        let mut members = ledger.map(|ledger| ledger.members()).unwrap_or_default();
        // A release can be taken back, so an old ledger's is not repeated.
        members.iter_mut().for_each(|member| member.safe_to_switch_off &= is_serving);
        let node_key = cx.node_key.public();
        let answers = ledger.and_then(|ledger| ledger.answered_for_by(node_key));
        let owner = answers
            .or(members.iter().find(|member| member.observers.contains(&node_key)).map(|member| member.id));
        // An old ledger may know only of the cosigner before this one.
        let unnamed_cosigner = match (ledger, owner) {
            (Some(ledger), Some(owner)) if is_serving => {
                Endorser::of(cx, &self.safety, ledger, owner).unnamed()
            }
            _ => None,
        };
        let must_name = answers.and(unnamed_cosigner).map(|cosigner| {
            format!(
                "the ledger does not know this node's cosigner, so the node can answer no roll call. If this is your \
                 node, run `epochal validator name-cosigner {node_key} {cosigner}` with the operator key"
            )
        });
        Status {
            network: cx.committee.network(),
            epoch: cx.epoch(),
            checkpoint: cx.committee.checkpoint(),
            version: cx.checkpoint.checkpoint.next_version,
            allowed_version: ledger.map(|ledger| ledger.allowed_version()),
            spare_stake: ledger.map(|ledger| ledger.spare_stake()),
            view,
            leader: cx.committee[cx.committee.leader(view)].member,
            height: self.ordering.committed_height(),
            position: self.catch_up.position(),
            time: self.catch_up.executor().map(|executor| executor.head().time).unwrap_or_default(),
            node_key,
            member: self.epoch.member(),
            role: self.role(),
            whole: is_whole,
            serving: is_serving,
            ready: is_serving && !is_refilling,
            trouble: trust::check_version(cx)
                .err()
                .or(self.trust.trouble().map(String::from))
                .or(self.on_conflict().as_ref().map(ToString::to_string))
                .or(must_name),
            unnamed_cosigner,
            cosigner: self.cosigner.state(cx.now, &self.safety),
            committee,
            quorum: cx.committee.quorum(),
            rivals: self.trust.rivals().iter().copied().collect(),
            round_trip_us: cx.round_trip.as_micros() as u64,
            term_us: self.pacemaker.term(cx).as_micros() as u64,
            objections: self.ordering.objections(),
            demanded_percent: (100.0 * self.pacemaker.demanded()) as u8,
            roll_call: self.epoch.open_roll_call().cloned(),
            members,
            governance: ledger.map(|ledger| ledger.governance()),
            copy: self.catch_up.state_sync(cx.now),
            history_gap: self.catch_up.history_gap(),
            history: HistoryStatus {
                least_held: ledger.and_then(|ledger| ledger.least_held()),
                archived: ledger.map(|ledger| ledger.archived()).unwrap_or_default(),
                policy: ledger.map(|ledger| ledger.history_policy().clone()).unwrap_or_default(),
                archives: self.catch_up.archives(),
            },
            turn: self.turn.taken(),
            key_quota: None,
            held_requests: self.requests.held(),
            limited_us: self.limited.by_name(),
        }
    }

    fn role(&self) -> Role {
        match self.catch_up.role() {
            _ if self.is_outdated() => Role::Outdated,
            Some(role) => role,
            _ if !self.is_ready() => Role::Recovering,
            _ if !self.can_sign() => Role::Observing,
            _ if self.is_whole() => Role::Voting,
            _ => Role::Rebuilding,
        }
    }
}

/// Marks the other seats of the margin on which the network could not count if this node stopped.
fn mark_unreliable(committee: &mut [SeatStatus], cx: &Context, peers: &Peers, reach: &Reach) {
    let seats = committee.iter_mut().zip(cx.committee.seats());
    let others = Vec::from_iter(seats.filter(|(status, seat)| status.is_margin() && seat.node_key != cx.me));
    let linked = reach
        .linked(others.iter().map(|(_, seat)| *seat).filter(|seat| peers.is_present(cx, &seat.node_key)));
    for (status, seat) in others {
        status.unreliable = !linked.contains(&seat.member);
    }
}
