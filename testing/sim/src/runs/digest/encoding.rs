//! Actions as bytes.
//!
//! What has a Borsh encoding is written in it. The other variants are numbered here, and a new one takes the next
//! free number. Text that is meant for people is left out, so that rewording it changes no digest.

use borsh::BorshSerialize;
use epochal_protocol::{Hash, Time};
use epochal_replica::{Action, Reply, Requester, Response, StateSyncTask, Task};

use crate::MachineId;

/// Hashes actions as they are taken.
#[derive(Default)]
pub(super) struct Encoder {
    hasher: blake3::Hasher,
    /// The action that is being encoded. BLAKE3 is much faster on one long input than on many short ones.
    bytes: Vec<u8>,
    actions: u64,
}

impl Encoder {
    pub fn record(&mut self, now: Time, machine: MachineId, action: &Action) {
        self.bytes.clear();
        self.put((now, machine));
        self.action(action);
        self.hasher.update(&self.bytes);
        self.actions += 1;
    }

    /// The hash of the actions so far, and their number.
    pub fn finish(&self) -> (Hash, u64) {
        (Hash(self.hasher.finalize().into()), self.actions)
    }

    fn put(&mut self, value: impl BorshSerialize) {
        value.serialize(&mut self.bytes).expect("encoding into memory cannot fail");
    }

    fn action(&mut self, action: &Action) {
        match action {
            Action::Send { to, message } => self.put((0u8, to, message)),
            Action::Peers(peers) => {
                self.put((1u8, Vec::from_iter(peers.iter().map(|peer| (peer.key, &peer.address)))));
            }
            Action::Reply { call_id, reply } => {
                self.put((2u8, call_id.0));
                self.reply(reply);
            }
            Action::Receipts(_) => unreachable!("a turn's receipts are taken one by one"),
            // A job's inputs are private. Its result shows in the actions that follow.
            Action::Work(job) => self.put((3u8, job.is_urgent(), job.signed_bytes())),
            Action::Store(task) => {
                self.put(4u8);
                self.task(task);
            }
            Action::Reached(milestone) => self.put((5u8, milestone)),
            Action::Credit(credit) => self.put((8u8, credit.units, credit.window, credit.is_stalled)),
            Action::Halt(_) => self.put(6u8),
            Action::Conflict(conflict) => self.put((7u8, conflict)),
            Action::Trust(trust) => self.put((9u8, trust.encode())),
            Action::HearStrangers(hears) => self.put((10u8, hears)),
            Action::Cosign(request) => self.put((11u8, request)),
            // The messages that carry it follow.
            Action::Released(_) => self.put(12u8),
            // What a command brings about shows in the actions that follow.
            Action::Execute(_) => self.put(8u8),
        }
    }

    fn reply(&mut self, reply: &Reply) {
        self.put((reply.epoch, reply.position));
        match &reply.answer {
            Err(problem) => self.put((0u8, problem)),
            Ok(Response::Receipt(receipt)) => self.put((1u8, receipt)),
            Ok(Response::Balance(balance, _)) => self.put((2u8, balance)),
            Ok(Response::Log(page)) => self.put((3u8, page)),
            Ok(Response::Checkpoints { page, is_caught_up }) => self.put((4u8, page, is_caught_up)),
            Ok(Response::Floor(floor)) => self.put((7u8, floor)),
            Ok(Response::Snapshot(_) | Response::Receipts(_)) => {
                unreachable!("only a node's shell asks for it")
            }
            Ok(Response::Records(records)) => self.put((9u8, records)),
            Ok(Response::Slot(proof)) => self.put((5u8, proof)),
            Ok(Response::Directory(page)) => self.put((8u8, page)),
            Ok(Response::Status(status)) => self.put((6u8, status.view, status.height, status.serving)),
        }
    }

    fn task(&mut self, task: &Task) {
        match task {
            Task::Append(id, block) => self.put((0u8, id, block)),
            Task::Commit(committed) => {
                self.put((1u8, &committed.commit_proof, committed.executions.len()));
                for (block, execution) in &committed.executions {
                    self.put((block, &execution.ledger_head, &execution.entries, &execution.effects));
                }
            }
            // The signature is locked in the pledge, and is hashed when it is sent.
            Task::Pledge(pledge) => self.put((2u8, pledge.record(), pledge.vouches_for_log())),
            Task::ProveEach { .. } => unreachable!("only a node's shell asks for it"),
            Task::Sync => self.put(3u8),
            Task::KeepEvidence(evidence) => self.put((30u8, evidence)),
            Task::DiscardEvidence(key) => self.put((31u8, key)),
            Task::Keep(checkpoint) => self.put((4u8, checkpoint)),
            Task::FindReceipt { requester: call_id, id, commit_proof } => {
                self.put((5u8, call_id.0, id, commit_proof))
            }
            Task::ReadEntries { requester, from, under, limit, max_bytes } => {
                self.put((6u8, from, under, limit, max_bytes));
                self.requester(requester);
            }
            Task::ReadCheckpoints { requester, from, limit } => {
                self.put((7u8, from, limit));
                self.requester(requester);
            }
            Task::Flush(flush) => {
                let pages = Vec::from_iter(flush.pages.iter().map(|(index, _, hash)| (index, hash)));
                self.put((8u8, pages, flush.as_of, flush.redo_from));
            }
            Task::RestorePages(copies) => self.put((13u8, copies)),
            Task::Backfill(proved) => self.put((9u8, proved)),
            Task::ReadRemains { requester, around, time } => {
                self.put((14u8, around, time));
                self.requester(requester);
            }
            Task::Mend { from, offer } => self.put((15u8, from, offer)),
            Task::KeepBridge(proved, under) => self.put((16u8, proved, under)),
            Task::Policy(policy) => self.put((11u8, policy)),
            Task::Reread(through) => self.put((12u8, through)),
            Task::StateSync(task) => {
                self.put(10u8);
                self.state_sync_task(task);
            }
        }
    }

    fn requester(&mut self, requester: &Requester) {
        match requester {
            Requester::Client { call_id, commit_proof } => self.put((0u8, call_id.0, commit_proof)),
            Requester::Peer(key) => self.put((1u8, key)),
        }
    }

    fn state_sync_task(&mut self, task: &StateSyncTask) {
        match task {
            StateSyncTask::Begin(start) => self.put((0u8, start)),
            StateSyncTask::Hash(index) => self.put((1u8, index)),
            StateSyncTask::Write(chunk, position) => {
                self.put((
                    2u8,
                    position,
                    Vec::from_iter(chunk.pages().map(|(index, _, hash)| (index, hash))),
                ));
            }
            StateSyncTask::KeepEffects(effects) => self.put((3u8, effects)),
            StateSyncTask::Finish { tip, commit_proof } => self.put((4u8, tip, commit_proof)),
            StateSyncTask::Advance { progress, budget } => self.put((6u8, progress, budget)),
            StateSyncTask::ReadEffects { after, until, .. } => self.put((7u8, after, until)),
            StateSyncTask::Salvage(step) => self.put((8u8, step)),
            StateSyncTask::Offer(want, _) => self.put((9u8, want)),
            // The chunk and its recipient are hashed when it is sent.
            StateSyncTask::Serve(..) => self.put(5u8),
        }
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{Position, View};
    use epochal_replica::Milestone;

    use super::*;

    #[test]
    fn the_hash_depends_on_what_was_done_when_by_whom_and_in_what_order() {
        let hash = |actions: &[(u64, MachineId, Milestone)]| {
            let mut encoder = Encoder::default();
            for &(time, machine, milestone) in actions {
                encoder.record(Time(time), machine, &Action::Reached(milestone));
            }
            encoder.finish().0
        };
        let (entered, committed) = (Milestone::EnteredView(View(1)), Milestone::Committed(Position(1)));
        let original = hash(&[(1, 0, entered), (1, 0, committed)]);
        assert_eq!(hash(&[(1, 0, entered), (1, 0, committed)]), original);
        for changed in [
            [(1, 0, entered), (2, 0, committed)],
            [(1, 0, entered), (1, 1, committed)],
            [(1, 0, committed), (1, 0, entered)],
            [(1, 0, Milestone::EnteredView(View(2))), (1, 0, committed)],
        ] {
            assert_ne!(hash(&changed), original, "{changed:?}");
        }
    }
}
