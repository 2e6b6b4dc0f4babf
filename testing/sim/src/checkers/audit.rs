//! The durability audit. At the instant that a signature is released, a power loss must leave its record behind.

use std::sync::Arc;

use epochal_consensus::{Safety, Signed};
use epochal_protocol::{CommitProof, Epoch, Operation, View, Vote, VoteData};
use epochal_replica::{Recovered, RecoveredState};
use epochal_storage::{CosignerFolder, Store};

use crate::{MachineId, Verdict, World};

impl World {
    /// Recovers a second store from disks that hold only what was synced. Its signing record must forbid contradicting
    /// these signatures, and its log must hold the blocks that they vote for.
    pub(crate) fn audit(&mut self, id: MachineId, signed: &Signed) -> Verdict {
        let (data, keys) = (self.machines[id].data.synced_copy(), self.machines[id].keys.synced_copy());
        self.coverage.note("signatures audited");
        let opened = Store::open(Arc::new(data), Arc::new(keys), self.plan.store.clone());
        let (_, Recovered { signing, mut state, .. }) =
            opened.map_err(|error| broken!(RecordFirst, "no recovery: {error}"))?;
        if let (Some(_), Some(state)) = (&self.market, &mut state) {
            let sums = state.ledger.check_supply();
            ensure!(sums == Ok(Ok(())), Ledger, "the money in a recovered state does not add up: {sums:?}");
        }
        let (keyring, record) = signing.ok_or_else(|| broken!(RecordFirst, "no signing record"))?;
        let (certified, mut held) = (keyring.checkpoint().clone(), keyring.public_keys().collect::<Vec<_>>());
        // A retired key may wait while the checkpoint that retired it could yet prove false, and no longer.
        let trust = &self.machines[id].trust;
        // The trust file is written first, so these disks may have yet to follow it.
        let pinned = (trust.latest().checkpoint == certified.checkpoint)
            .then(|| trust.light_client().pinned().epoch());
        // One that it has signed is pinned, whatever the node makes of it.
        let closed = self.cosigner(id).signing_history.last_closed();
        let pinned =
            pinned.max(closed.filter(|&epoch| epoch <= certified.checkpoint.epoch())).unwrap_or(Epoch(0));
        let sat_in = |epoch, key| self.history.seats(epoch).iter().any(|seat| seat.voting_key == key);
        let may_wait = |key| {
            (pinned.0 + 1..=certified.checkpoint.epoch().0).any(|epoch| sat_in(Epoch(epoch), key))
                || (trust.conflict().is_some() && !sat_in(pinned, key))
        };
        held.retain(|&key| !may_wait(key) || keyring.retired_keys().all(|retired| retired != key));
        let committee = Arc::new(certified.checkpoint.next_committee().expect("it was certified"));
        let (epoch, node_key) =
            (committee.epoch(), self.safety_checker.name_of(self.machines[id].node_key, committee.seats()));

        let seated = committee.seat_of(&node_key).map(|seat| committee[seat].voting_key);
        let retired =
            (1..epoch.0).flat_map(|past| self.history.seats(Epoch(past))).map(|seat| seat.voting_key);
        let retired = Vec::from_iter(retired.filter(|&key| Some(key) != seated));
        let spent = retired.iter().any(|key| held.contains(key));
        ensure!(!spent, Signing, "in epoch {epoch} it still holds a key of an earlier one");

        let mut records = vec![("its own", record)];
        let cosigner = self.cosigner(id);
        if !cosigner.has_gone_back && !matches!(signed, Signed::Answer(_)) {
            let (_, saved) = CosignerFolder::open(&cosigner.disk.synced_copy()).expect("a sound disk");
            let (halves, register) = saved.ok_or_else(|| broken!(RecordFirst, "its cosigner has nothing"))?;
            let record = register.record().and_then(|sealed| cosigner.pairing.unseal(sealed));
            let record = record.ok_or_else(|| broken!(RecordFirst, "its cosigner has no record"))?;
            let is_settled =
                closed.is_some_and(|closed| closed.next() == epoch) && trust.conflict().is_none();
            let spent = halves.public_keys().any(|key| retired.contains(&key));
            ensure!(
                !(spent && is_settled && record.epoch() == epoch),
                Signing,
                "its cosigner holds a spent half"
            );
            // A clone may have taken the cosigner into a later epoch since.
            records.extend((record.epoch() <= epoch).then_some(("its cosigner's", record)));
        }
        for (whose, record) in records {
            let saved = Some((keyring.clone(), record.clone()));
            let safety = Safety::resume(certified.clone(), committee.clone(), node_key, saved, None);
            let remembered = match signed {
                Signed::Answer(request) => match request.operation() {
                    Operation::Answer { epoch: answered, key, .. } => epoch > answered || held.contains(&key),
                    _ => false,
                },
                _ => remembers(&safety, epoch, signed),
            };
            ensure!(remembered, RecordFirst, "{whose} synced record does not hold {signed:?}");
        }
        match signed {
            Signed::Vote(Vote { vote_data, .. }) if !vote_data.is_confirmation() => {
                let kept = state.as_ref().is_some_and(|state| holds_block(state, vote_data));
                ensure!(kept, RecordFirst, "a vote left before its block was synced: {vote_data:?}");
            }
            Signed::Checkpoint { epoch: closed, .. } => {
                let synced = state.as_ref().map(|state| state.ledger.tip().ledger_head.position);
                ensure!(
                    synced >= self.history.close_of(*closed),
                    RecordFirst,
                    "a checkpoint left before its close"
                );
            }
            _ => {}
        }
        Ok(())
    }
}

/// Whether safety rules that have resumed in `epoch` would keep their voting key from contradicting this signature.
fn remembers(safety: &Safety, epoch: Epoch, signed: &Signed) -> bool {
    let reached = (epoch, safety.view());
    let in_view = |place: (Epoch, View), holds: bool| reached > place || (reached == place && holds);
    match signed {
        Signed::Vote(Vote { vote_data, .. }) if vote_data.is_confirmation() => {
            (epoch, safety.high_qc().rank()) >= (vote_data.epoch, vote_data.rank())
        }
        Signed::Vote(Vote { vote_data, .. }) => {
            let voted = safety.last_vote().map(|last| last.rank());
            in_view((vote_data.epoch, vote_data.view), voted >= Some(vote_data.rank()))
        }
        Signed::Proposal(proposal) => {
            let place = (proposal.header.epoch, proposal.header.view);
            // A node that finds the close on record gives up the next epoch's first view.
            in_view(place, safety.has_lost_term())
                || (place == (epoch.next(), View(1)) && safety.has_recorded_close())
        }
        Signed::Timeout(timeout) => in_view((timeout.epoch, timeout.view), safety.has_timed_out()),
        Signed::Checkpoint { epoch: closed, digest, .. } => {
            epoch > *closed || (epoch == *closed && safety.signed_checkpoint() == Some(*digest))
        }
        Signed::Answer(_) | Signed::Recorded(_) => true,
    }
}

/// Whether the recovered state holds the block that was voted for, or no longer needs it because a commit at its
/// height, a close or a later epoch has passed it.
fn holds_block(state: &RecoveredState, vote_data: &VoteData) -> bool {
    let passed = match &state.commit_proof {
        Some(CommitProof::Commit(qc)) => qc.vote_data.commits.is_some_and(|commit| {
            (qc.vote_data.epoch, commit.block.height) >= (vote_data.epoch, vote_data.block.height)
        }),
        Some(CommitProof::Checkpoint(ledger_head)) => ledger_head.epoch >= vote_data.epoch,
        None => state.ledger.tip().ledger_head.epoch > vote_data.epoch,
    };
    passed || state.blocks.iter().any(|block| block.header().id() == vote_data.block.id)
}
