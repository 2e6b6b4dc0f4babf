//! Shows the adversary and the monitor all that crosses the boundary of any replica.

use std::time::Duration;

use epochal_consensus::Signed;
use epochal_protocol::meter::Usage;
use epochal_protocol::{BlockRef, CommitProof, Epoch, Header, Height, PublicKey};
use epochal_replica::{Action, Committed, Event, Message, Milestone, Task, TaskResult};

use crate::MachineId;

/// About what a signature takes to verify. Only the ratio matters, since this guides the search and bounds nothing.
const BLS_VERIFY: Duration = Duration::from_micros(1000);
const ED25519_VERIFY: Duration = Duration::from_micros(40);

/// Something that one replica did, or was given.
#[allow(clippy::large_enum_variant, reason = "most sightings are of messages")]
pub(super) enum Sighting {
    Sent {
        to: Vec<PublicKey>,
        message: Message,
    },
    AskedForBlock {
        by: PublicKey,
        block: BlockRef,
    },
    Appended(Header),
    Committed(Epoch, Height),
    Reached(Milestone),
    /// The node keys that it now lets in.
    Admitted(Vec<PublicKey>),
    /// It spent this long verifying signatures on its own thread.
    Verified(Duration),
}

/// The sightings that have yet to be looked at.
pub(crate) struct Tap {
    pub(super) sightings: Vec<(MachineId, Sighting)>,
    /// The machines whose replicas never learn of their own answers to a roll call.
    pub(super) never_answer: Vec<MachineId>,
}

impl Tap {
    /// Sees an event on its way to a replica.
    pub(crate) fn on_event(&mut self, id: MachineId, event: &mut Event) {
        match event {
            Event::Message { from, message: Message::FetchBlocks { newest, .. } } => {
                self.sightings.push((id, Sighting::AskedForBlock { by: *from, block: *newest }));
            }
            Event::TaskDone(TaskResult::Signed(all)) if self.never_answer.contains(&id) => {
                for signed in all.iter_mut().filter(|signed| matches!(signed, Signed::Answer(_))) {
                    *signed = Signed::Recorded(Default::default());
                }
            }
            _ => {}
        }
    }

    /// Sees what a replica did in one turn.
    pub(crate) fn on_turn(&mut self, id: MachineId, actions: &[Action], usage: &[Usage]) {
        let verified: Duration = usage.iter().map(time_to_verify).sum();
        if !verified.is_zero() {
            self.sightings.push((id, Sighting::Verified(verified)));
        }
        self.sightings.extend(actions.iter().filter_map(sighting).map(|sighting| (id, sighting)));
    }
}

fn time_to_verify(usage: &Usage) -> Duration {
    match usage {
        Usage::BlsVerify => BLS_VERIFY,
        Usage::Ed25519Verify(count) => ED25519_VERIFY * *count as u32,
        _ => Duration::ZERO,
    }
}

fn sighting(action: &Action) -> Option<Sighting> {
    Some(match action {
        Action::Send { to, message } => Sighting::Sent { to: to.clone(), message: message.clone() },
        Action::Store(Task::Append(_, block)) => Sighting::Appended(block.header().clone()),
        Action::Store(Task::Commit(Committed { commit_proof: Some(CommitProof::Commit(qc)), .. })) => {
            Sighting::Committed(qc.vote_data.epoch, qc.vote_data.commits?.block.height)
        }
        Action::Reached(milestone) => Sighting::Reached(*milestone),
        Action::Peers(peers) => Sighting::Admitted(peers.iter().map(|peer| peer.key).collect()),
        _ => return None,
    })
}

/// The length of a message on the wire.
pub(super) fn size(message: &Message) -> usize {
    borsh::object_length(message).expect("counting bytes cannot fail")
}
