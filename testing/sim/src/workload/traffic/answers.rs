//! Verifies what the open-loop clients are told, and holds it against the true history.

use epochal_client::policy::Fault;
use epochal_protocol::{CommitProof, LedgerHead};
use epochal_replica::{CallId, Reply, Response};

use super::polite::Outcome;
use super::state::{OpenCall, Purpose};
use crate::{Verdict, World};

/// How many verified commit proofs are remembered.
const KNOWN_COMMIT_PROOFS: usize = 64;

impl World {
    /// Ends a call, unless it has ended: a reply can cross the news that its connection broke.
    pub(super) fn end_call(&mut self, call_id: CallId, reply: Option<(Box<Reply>, u32)>) -> Verdict {
        let Some(call) = self.traffic().calls.remove(&call_id) else { return Ok(()) };
        if let Purpose::Poll(began) = call.purpose {
            self.on_polled(began, call.validator, reply.map(|(reply, _)| *reply));
            return Ok(());
        }
        // A forgery that is read late gets the receipt of the true request that has used its sequence meanwhile.
        let logged = match reply.as_ref().map(|(reply, _)| &reply.answer) {
            Some(Ok(Response::Receipt(receipt))) => {
                receipt.entry.request().map(|(request, _)| request.clone())
            }
            _ => None,
        };
        let credit = reply.as_ref().map(|&(_, credit)| credit);
        let outcome = match reply.map(|(reply, _)| reply.answer) {
            None => Outcome::Failed(Fault::Down),
            Some(Err(problem)) => Outcome::Refused(problem),
            Some(Ok(_)) if !matches!(call.purpose, Purpose::Rude(_)) && !self.is_vouched_for() => {
                Outcome::Unconfirmed
            }
            Some(Ok(answer)) => self.judge(&call, &answer).map_err(|wrong| wrong.at(call.validator))?,
        };
        let (now, elapsed, traffic) = (self.now, self.elapsed(), self.traffic());
        let is_served = matches!(outcome, Outcome::Proved(_));
        match call.purpose {
            Purpose::Submit(tag, _) => {
                let from = &traffic.programs[call.client % traffic.programs.len()].endpoints[&call.validator];
                if let Some(submission) = traffic.clients[call.client].on_outcome(now, from, tag, outcome) {
                    traffic.unsaved.remove(&submission);
                    traffic.stats.transfers[submission.0].saved = Some(elapsed);
                    traffic.stats.saved += 1;
                }
                match credit {
                    Some(credit) => self.hear_credit(call.client, call.validator, credit),
                    None => self.poll_client(call.client),
                }
            }
            Purpose::Read(..) if is_served => traffic.stats.reads_served += 1,
            Purpose::Read(..) => traffic.stats.reads_failed += 1,
            Purpose::Rude(sent) => traffic.stats.rude_served += usize::from(is_served && sent == logged),
            Purpose::Poll(_) => unreachable!("a poll's call has ended above"),
        }
        Ok(())
    }

    /// Only a Byzantine validator may give an answer that does not verify. One that verifies must be true.
    fn judge(&mut self, call: &OpenCall, answer: &Response) -> Verdict<Outcome> {
        let Some(ledger_head) = self.verify(&call.purpose, answer)? else {
            let is_byzantine = self.machines[call.validator].has_attacked;
            ensure!(is_byzantine, Saved, "a client cannot verify {answer:?}");
            self.coverage.note("client refused a forgery");
            return Ok(Outcome::Failed(Fault::Byzantine));
        };
        if let Response::Receipt(receipt) = answer {
            let entry = &receipt.entry;
            ensure!(self.history.entry(entry.position) == Some(entry), Saved, "the log lacks {entry:?}");
        }
        if let Some(client) = self.traffic().clients.get_mut(call.client) {
            client.seen = client.seen.max(ledger_head.position);
        }
        Ok(Outcome::Proved(ledger_head.position))
    }

    /// The ledger head under which the answer is proved, if it is, and if it answers the call.
    fn verify(&mut self, purpose: &Purpose, answer: &Response) -> Verdict<Option<LedgerHead>> {
        let Some(commit_proof) = answer.commit_proof() else { return Ok(None) };
        let Some(&ledger_head) = commit_proof.ledger_head() else { return Ok(None) };
        let is_proved = match (purpose, answer) {
            (Purpose::Submit(_, sent), Response::Receipt(receipt)) => {
                receipt.entry.request().is_some_and(|(request, _)| request == sent)
                    && receipt.verify(&ledger_head).is_ok()
            }
            (&Purpose::Read(account, min_position), Response::Balance(balance, _)) => {
                ledger_head.position >= min_position
                    && balance.proof.account(account, &ledger_head.state_root).is_ok()
            }
            (Purpose::Rude(Some(sent)), Response::Receipt(receipt)) => {
                receipt.entry.request().is_some_and(|(request, _)| request.id() == sent.id())
                    && receipt.verify(&ledger_head).is_ok()
            }
            (Purpose::Rude(None), Response::Balance(..)) => true,
            _ => false,
        };
        Ok((is_proved && self.is_final(commit_proof, &ledger_head)?).then_some(ledger_head))
    }

    fn is_final(&mut self, commit_proof: &CommitProof, ledger_head: &LedgerHead) -> Verdict<bool> {
        let traffic = self.traffic.as_mut().expect("the plan has a population");
        if traffic.verified.contains(commit_proof) {
            return Ok(true);
        }
        let is_final = match commit_proof {
            CommitProof::Commit(qc) => {
                let committee = traffic.committees.get(&ledger_head.epoch);
                committee.is_some_and(|committee| qc.as_ref().clone().verify(committee).is_ok())
            }
            CommitProof::Checkpoint(_) => self
                .history
                .checkpoints()
                .iter()
                .any(|certified| certified.checkpoint.ledger_head == *ledger_head),
        };
        if is_final {
            self.history.proven(commit_proof)?;
            traffic.verified.push_front(commit_proof.clone());
            traffic.verified.truncate(KNOWN_COMMIT_PROOFS);
        }
        Ok(is_final)
    }
}
