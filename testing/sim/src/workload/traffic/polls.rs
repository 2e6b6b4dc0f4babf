//! The Rust SDK's polls for checkpoints, with the simulator in place of their transport.
//!
//! The polite clients share one profile, as those of one process do, and believe no receipt unless a recent poll found enough.
//! Every member lists its validator. The clients do not fall back on asking who holds a log, so they get no receipt in a halt.

use epochal_client::policy::{Fault, Validator};
use epochal_client::vouching::limits::CALL_TIMEOUT;
use epochal_client::vouching::{Answer, Round, Step, VouchedCommittee, Witnesses, overdue_at};
use epochal_protocol::Time;
use epochal_replica::{Call, Reply, Response};

use super::polite::Endpoint;
use super::population::RUDE_CLIENTS;
use super::state::{OpenCall, Purpose, TrafficEvent};
use crate::world::SimEvent;
use crate::{MachineId, World, seconds};

impl World {
    /// Whether the polite clients may believe an answer now.
    pub(super) fn is_vouched_for(&mut self) -> bool {
        let (now, traffic) = (self.now, self.traffic());
        traffic.accounts.population.profile == 0 || traffic.poller.schedule.is_fresh(now)
    }

    /// Begins a poll if one is due, as each of the SDK's calls does.
    pub(super) fn poll_if_due(&mut self) {
        let (now, traffic) = (self.now, self.traffic());
        let (wanted, poller) = (traffic.accounts.population.profile, &mut traffic.poller);
        if wanted == 0 || poller.round.is_some() || now < poller.paused_until {
            return;
        }
        if poller.profile.is_empty() {
            let (seated, size) = (&traffic.validators, wanted.min(traffic.validators.len()));
            let spaced = (0..size)
                .map(|nth| traffic.programs[0].endpoints[&seated[nth * seated.len() / size]].clone());
            poller.profile = spaced.collect();
        }
        if let Some(asked) = poller.schedule.claim(now, &poller.profile) {
            let witnesses =
                Witnesses { profile: poller.profile.clone(), committee: poller.committee.clone(), now };
            poller.round = Some((now, Round::new(now, witnesses, asked)));
            self.advance_poll();
        }
    }

    /// Takes the end of a call of the poll that began then.
    pub(super) fn on_polled(&mut self, began: Time, validator: MachineId, reply: Option<Reply>) {
        if reply.is_none() {
            let (now, traffic) = (self.now, self.traffic());
            traffic.programs[0].endpoints[&validator].health().eject(now, Fault::Down);
        }
        let answer = match reply.map(|reply| reply.answer) {
            Some(Ok(Response::Checkpoints { is_caught_up: true, .. })) => Answer::Vouches,
            Some(Ok(_)) => Answer::Unsure,
            Some(Err(_)) | None => Answer::Fails,
        };
        if answer == Answer::Vouches && self.status(validator).is_some_and(|status| !status.serving) {
            self.coverage.note("validator vouched while it served no reads");
        }
        let (now, traffic) = (self.now, self.traffic());
        if let Some((_, round)) = traffic.poller.round.as_mut().filter(|(since, _)| *since == began) {
            round.on_answer(now, traffic.programs[0].endpoints[&validator].clone(), answer);
            self.advance_poll();
        }
    }

    /// Does all that the poll in progress wants done.
    pub(super) fn advance_poll(&mut self) {
        let now = self.now;
        while let Some((began, round)) = &mut self.traffic().poller.round {
            let began = *began;
            match round.poll(now) {
                Step::Ask(endpoints) => {
                    endpoints.iter().for_each(|each| self.ask_checkpoints(began, each.machine))
                }
                Step::Wait(Time::NEVER) => return,
                Step::Wait(until) => {
                    self.event_queue.add(until, SimEvent::Traffic(TrafficEvent::Poll));
                    return;
                }
                Step::End(outcome) => {
                    if let Some(Ok(way)) = outcome.verdict {
                        self.coverage.note(&format!("poll vouched for by the {way:?}"));
                        self.learn_committee();
                    }
                    let poller = &mut self.traffic().poller;
                    (poller.round, poller.paused_until) = (None, now + outcome.pause);
                    if let Some(verdict) = outcome.verdict {
                        poller.schedule.on_ended(began, now, verdict.is_ok());
                    }
                }
            }
        }
    }

    fn ask_checkpoints(&mut self, began: Time, validator: MachineId) {
        // A poll has connections of its own.
        let client = self.traffic().accounts.population.clients + RUDE_CLIENTS;
        let call = Call::Checkpoints { from: self.history.latest_checkpoint().checkpoint.epoch() };
        let call_id = self.place_call(OpenCall { client, validator, purpose: Purpose::Poll(began) }, call);
        self.reply_arrives_after(CALL_TIMEOUT, call_id, None);
    }

    /// The clients read the directory and the length of the epoch at once.
    fn learn_committee(&mut self) {
        let traffic = self.traffic.as_mut().expect("the plan has a population");
        let latest = &self.history.latest_checkpoint().checkpoint;
        let runs = |key| self.machines.iter().position(|machine| machine.node_key == key);
        let listed =
            |key| Vec::from_iter(runs(key).and_then(|id| traffic.programs[0].endpoints.get(&id)).cloned());
        let is_other =
            |each: &&Endpoint| traffic.poller.profile.iter().all(|own| own.machine != each.machine);
        traffic.poller.committee = VouchedCommittee {
            seats: latest.next.iter().map(|seat| (seat.stake, listed(seat.node_key))).collect(),
            overdue_at: Some(overdue_at(latest.ledger_head.time, seconds(self.plan.epoch_seconds))),
            departed: Vec::new(),
            others: traffic.programs[0].endpoints.values().filter(is_other).cloned().collect(),
        };
    }
}
