//! The way of a signature from the safety rules to the peers: through the node's own disk, and its cosigner.

use epochal_consensus::cosigning::Answer;
use epochal_consensus::{Progress, Signed};
use epochal_protocol::Qc;

use super::Replica;
use crate::ordering::{Orderer, Recorder};
use crate::record_checks::Question;
use crate::{Action, Message, Milestone};

impl Replica {
    /// Pledges are on the node's own disk.
    pub(super) fn on_persisted(&mut self, all: Vec<Signed>) {
        let began = self.out.on_pledges_saved(all.len());
        self.pacemaker.on_recorded(Recorder::Disk, began, self.cx.now);
        for signed in all {
            match signed {
                Signed::Recorded(recorded) => {
                    let progress = self.safety.on_recorded(recorded);
                    self.on_progress(progress);
                }
                signed => self.release(signed),
            }
        }
    }

    pub(super) fn on_cosigned(&mut self, answer: Answer) {
        let (progress, asked_at) = self.cosigner.on_answer(self.cx.now, answer, &mut self.safety);
        if let Some(asked_at) = asked_at {
            self.pacemaker.on_recorded(Recorder::Cosigner, asked_at, self.cx.now);
        }
        if self.peers.set_displaced(self.cosigner.is_displaced()) {
            self.choose_peers();
        }
        self.on_progress(progress);
    }

    /// Tells the pacemaker of a sync that is under way, since one that hangs reports nothing.
    pub(super) fn time_recorders(&mut self) {
        let pending = [self.out.pledged_since(), self.cosigner.awaited_since(&self.safety)];
        self.pacemaker.on_recording(pending.into_iter().flatten().min());
    }

    fn on_progress(&mut self, Progress { released, has_opened, is_checked }: Progress) {
        if has_opened {
            // The record may be the cosigner's, and know of more than this node's own did.
            self.catch_up.on_record_taken_up(&self.safety);
            self.order(Orderer::on_record_taken_up);
            // Only a refusal ends a session, and it shows that another copy of this node may have run.
            if self.cosigner.note_opened() {
                self.startup.ask_again(self.cx.now, &mut self.out.rng);
            }
            // A stand-in's key may have been masked until now.
            self.claim_seat(self.peers.connected());
            self.out.reached(Milestone::CosignerOpened);
        }
        if is_checked {
            for (peer, question, nonce) in self.record_checks.take_checked() {
                match question {
                    Question::Report => self.serving.on_challenge(self.peers.flow(&peer), peer, nonce),
                    Question::HighQc => self.tell_high_qc(peer, nonce),
                }
            }
        }
        released.into_iter().for_each(|signed| self.release(signed));
    }

    /// Sends a signature, unless its epoch has passed meanwhile.
    fn release(&mut self, signed: Signed) {
        self.out.push(Action::Released(signed.clone()));
        let epoch = self.cx.epoch();
        match signed {
            Signed::Vote(vote) if vote.vote_data.epoch == epoch => self.send_vote(vote),
            Signed::Proposal(proposal) if proposal.header.epoch == epoch => {
                self.order(|ordering, env| ordering.publish(env, proposal))
            }
            Signed::Timeout(timeout) if timeout.epoch == epoch => {
                self.order(|ordering, env| ordering.send_timeout(env, timeout));
                self.deliver_to_self(Message::Timeout { timeout, high_qc: Qc::clone(self.safety.high_qc()) });
            }
            Signed::Checkpoint { epoch: closed, digest, share } if closed == epoch => {
                self.out.reached(Milestone::SignedCheckpoint);
                self.epoch.handover().on_signed(&self.cx, digest, share);
            }
            Signed::Answer(answer) => {
                self.on_answer(self.cx.node_key.public(), answer.clone()).expect("it is an answer");
                self.epoch.on_answer_signed(answer, self.cx.now, &mut self.out);
            }
            _ => {}
        }
    }
}
