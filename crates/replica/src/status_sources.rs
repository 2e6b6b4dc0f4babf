//! Gathers a [`Status`] from the parts of a replica. It only reads them.

use epochal_consensus::Safety;

use crate::context::Context;
use crate::epoch::{EpochState, check_version};
use crate::execution::ExecutorHandle;
use crate::mode::Mode;
use crate::ordering::Timing;
use crate::peers::{Participation, Peers};
use crate::sync::{Backfill, Readiness};
use crate::{CosignerState, HistoryStatus, Role, SeatStatus, StateSyncProgress, Status};

/// What the replica lends in order to have its status made.
pub(crate) struct StatusSources<'a> {
    pub cx: &'a Context,
    pub mode: &'a Mode,
    pub safety: &'a Safety,
    pub epoch: &'a EpochState,
    pub timing: &'a Timing,
    pub peers: &'a Peers,
    pub participation: &'a Participation,
    pub backfill: &'a Backfill,
    pub last_state_sync: Option<&'a StateSyncProgress>,
    pub readiness: Readiness,
    pub cosigner: CosignerState,
    pub is_whole: bool,
    pub doubt: Option<epochal_protocol::TrustError>,
    /// The read gate is open, and something has committed lately.
    pub is_serving: bool,
    pub held_requests: usize,
}

impl StatusSources<'_> {
    pub fn status(&self) -> Status {
        let (cx, view) = (self.cx, self.safety.view());
        let committee = cx.committee.seats().iter().map(|seat| {
            let connected = seat.node_key == cx.me || self.peers.is_connected(&seat.node_key);
            let whole = if seat.node_key == cx.me {
                self.is_whole
            } else {
                self.participation.is_whole(&seat.node_key)
            };
            SeatStatus::new(seat, connected, whole, self.participation, cx.now)
        });
        let ledger = self.mode.executor().map(ExecutorHandle::committed);
        let mut members = ledger.map(|ledger| ledger.members()).unwrap_or_default();
        // A release can be taken back, so an old ledger's is not repeated.
        members.iter_mut().for_each(|member| member.safe_to_switch_off &= self.is_serving);
        Status {
            network: cx.committee.network(),
            epoch: cx.epoch(),
            checkpoint: cx.committee.checkpoint(),
            version: cx.checkpoint.checkpoint.next_version,
            allowed_version: ledger.map(|ledger| ledger.allowed_version()),
            view,
            leader: cx.committee[cx.committee.leader(view)].member,
            height: self.epoch.tree.root().height,
            position: self.mode.position(),
            time: self.mode.executor().map(|executor| executor.head().time).unwrap_or_default(),
            node_key: cx.node_key.public(),
            member: self.epoch.governance.own_requests.member(),
            role: self.role(),
            whole: self.is_whole,
            ready: self.is_serving,
            trouble: check_version(cx)
                .err()
                .or(self.epoch.checkpoints.trouble().map(String::from))
                .or(self.doubt.as_ref().map(ToString::to_string)),
            cosigner: self.cosigner,
            committee: committee.collect(),
            quorum: cx.committee.quorum(),
            rivals: self.participation.rivals().iter().copied().collect(),
            round_trip_us: cx.round_trip.as_micros() as u64,
            term_us: self.epoch.view_timer.timeouts(cx, self.timing).term.as_micros() as u64,
            roll_call: self.epoch.governance.roll_call.open().cloned(),
            members,
            governance: ledger.map(|ledger| ledger.governance()),
            copy: self.state_sync(),
            history_gap: self.backfill.gap(),
            history: HistoryStatus {
                least_held: ledger.and_then(|ledger| ledger.least_held()),
                archived: ledger.map(|ledger| ledger.archived()).unwrap_or_default(),
                policy: ledger.map(|ledger| ledger.history_policy().clone()).unwrap_or_default(),
                archives: self.backfill.archives(),
            },
            held_requests: self.held_requests,
        }
    }

    fn role(&self) -> Role {
        match self.mode {
            _ if check_version(self.cx).is_err() => Role::Outdated,
            Mode::StateSync(_) => Role::StateSync,
            Mode::Replaying(_, Some(_)) => Role::Replaying,
            _ if self.readiness < Readiness::Writable => Role::Recovering,
            _ if self.cosigner != CosignerState::Ready => Role::Observing,
            _ if self.safety.seat().is_some() && !self.is_whole => Role::Rebuilding,
            _ if self.safety.seat().is_some() => Role::Voting,
            _ => Role::Observing,
        }
    }

    /// The state sync that is under way, or else the last one.
    fn state_sync(&self) -> Option<StateSyncProgress> {
        match self.mode {
            Mode::StateSync(Some(client)) => Some(client.progress(self.cx.now)),
            Mode::StateSync(None) => Some(StateSyncProgress::default()),
            _ => self.last_state_sync.cloned(),
        }
    }
}
