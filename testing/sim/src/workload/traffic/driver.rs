//! Makes calls fall due, and sends them where each client's policy says.

use std::time::Duration;

use epochal_client::policy::{Action, Validator};
use epochal_protocol::Time;
use epochal_replica::{Call, CallId, Reply};
use epochal_workload::Rudeness;
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_distr::Exp1;

use super::polite::{Endpoint, PoliteClient, Program, Submission};
use super::state::{OpenCall, Purpose, Source, Stream, Timing, Traffic, TrafficEvent, TrafficStats};
use crate::cluster::participants::START_TIME;
use crate::world::SimEvent;
use crate::{MachineId, Verdict, World};

/// As in the lab's built-in load.
const TRANSFERS_PER_READ: f64 = 10.0;

/// A poll opens a connection, with TLS, and makes one call on it.
const POLL_ROUND_TRIPS: u32 = 3;

impl World {
    /// From now on the polite clients offer so many transfers a second, and a tenth as many reads.
    pub fn offer(&mut self, per_second: u32) {
        self.set_rate(Source::Transfers, per_second.into());
        self.set_rate(Source::Reads, f64::from(per_second) / TRANSFERS_PER_READ);
    }

    /// From now on rude clients make so many calls of this kind a second.
    pub fn offer_rudely(&mut self, rudeness: Rudeness, per_second: u32) {
        self.set_rate(Source::Rude(rudeness), per_second.into());
    }

    /// What the open-loop clients have seen so far. The plan must have a population.
    pub fn traffic_stats(&self) -> &TrafficStats {
        &self.traffic.as_ref().expect("the plan has a population").stats
    }

    pub(super) fn traffic(&mut self) -> &mut Traffic {
        self.traffic.as_mut().expect("the plan has a population")
    }

    fn set_rate(&mut self, source: Source, per_second: f64) {
        let sites = self.plan.hardware.as_ref().expect("the plan has hardware").round_trips.sites();
        let (latest, traffic) = (self.elapsed().as_secs_f64(), self.traffic());
        if traffic.clients.is_empty() {
            let population = &traffic.accounts.population;
            traffic.programs.resize_with((sites * population.programs_per_site).max(1), Program::default);
            let dealt = (0..population.clients as u64).zip(traffic.programs.iter().cycle());
            traffic.clients = dealt.map(|(seed, it)| PoliteClient::new(it.progress.clone(), seed)).collect();
        }
        traffic.streams.retain(|_, stream| stream.source != source);
        if per_second > 0.0 {
            traffic.streams_begun += 1;
            let number = traffic.streams_begun;
            traffic.streams.insert(number, Stream { source, per_second, latest });
            self.schedule_arrival(number);
        }
    }

    /// Returns what the stream offers, unless it has been replaced.
    fn schedule_arrival(&mut self, number: u64) -> Option<Source> {
        let traffic = self.traffic();
        let stream = traffic.streams.get_mut(&number)?;
        stream.latest += traffic.rng.sample::<f64, _>(Exp1) / stream.per_second;
        let (source, at) = (stream.source, START_TIME + Duration::from_secs_f64(stream.latest));
        self.event_queue.add(at.max(self.now), SimEvent::Traffic(TrafficEvent::Arrival(number)));
        Some(source)
    }

    pub(crate) fn on_traffic(&mut self, event: TrafficEvent) -> Verdict {
        self.follow_committee();
        self.poll_if_due();
        match event {
            TrafficEvent::Arrival(number) => match self.schedule_arrival(number) {
                Some(Source::Transfers) => self.begin_transfer(),
                Some(Source::Reads) => self.begin_read(),
                Some(Source::Rude(rudeness)) => self.begin_rude_call(rudeness),
                None => {}
            },
            TrafficEvent::Deadline(client) => {
                let now = self.now;
                if self.traffic().clients[client].alarm.take_if(|alarm| *alarm == now).is_some() {
                    self.poll_client(client);
                }
            }
            TrafficEvent::Poll => self.advance_poll(),
            TrafficEvent::Reply(call_id, reply) => return self.end_call(call_id, reply),
            TrafficEvent::Credit { client, validator, credit } => self.hear_credit(client, validator, credit),
        }
        Ok(())
    }

    fn begin_transfer(&mut self) {
        let (now, due, traffic) = (self.now, self.elapsed(), self.traffic());
        let (client, from) = traffic.accounts.payer(&mut traffic.rng);
        let (submission, request) =
            (Submission(traffic.stats.transfers.len()), traffic.sign(client, from, 1));
        traffic.stats.transfers.push(Timing { due, saved: None });
        traffic.latest = Some(request.clone());
        let tag = traffic.clients[client].policy.push(now, request.credit_units());
        traffic.clients[client].submissions.insert(tag, submission);
        traffic.unsaved.insert(submission, request);
        self.poll_client(client);
    }

    fn begin_read(&mut self) {
        let (now, traffic) = (self.now, self.traffic());
        let (client, account) = traffic.accounts.payer(&mut traffic.rng);
        let PoliteClient { policy, seen, .. } = &traffic.clients[client];
        let (validator, min_position) = (policy.preferred(now).expect("someone sits").machine, *seen);
        let call = Call::Balance { account, min_position };
        self.place_call(OpenCall { client, validator, purpose: Purpose::Read(account, min_position) }, call);
    }

    fn begin_rude_call(&mut self, rudeness: Rudeness) {
        let Some((client, call)) = self.draw_rude_call(rudeness) else { return };
        let traffic = self.traffic();
        let validator = traffic.validators[traffic.stats.rude_calls % traffic.validators.len()];
        traffic.stats.rude_calls += 1;
        let request = if let Call::Submit(request) = &call { Some(request.clone()) } else { None };
        self.place_call(OpenCall { client, validator, purpose: Purpose::Rude(request) }, call);
    }

    /// Rude clients pay no heed to it.
    pub(super) fn hear_credit(&mut self, client: usize, validator: MachineId, credit: u32) {
        let (now, traffic) = (self.now, self.traffic());
        if let Some(polite) = traffic.clients.get_mut(client) {
            let program = &traffic.programs[client % traffic.programs.len()];
            polite.policy.on_credit(now, &program.endpoints[&validator], credit);
            self.poll_client(client);
        }
    }

    /// Does all that a client's policy wants done, and sets its alarm.
    pub(super) fn poll_client(&mut self, client: usize) {
        let now = self.now;
        while let Some(action) = self.traffic().clients[client].policy.poll(now) {
            match action {
                Action::Send(endpoint, tag) => {
                    let traffic = self.traffic();
                    let request = traffic.unsaved[&traffic.clients[client].submissions[&tag]].clone();
                    traffic.stats.sends += 1;
                    let (call, purpose) = (Call::Submit(request.clone()), Purpose::Submit(tag, request));
                    self.place_call(OpenCall { client, validator: endpoint.machine, purpose }, call);
                }
                Action::CheckHealth(endpoint) => {
                    let process = self.machines[endpoint.machine].process.as_ref();
                    if process.is_some_and(|process| {
                        process.paused_until <= now && process.replica.status().serving
                    }) {
                        endpoint.health().reinstate();
                    }
                }
                // The policy ignores what comes of a closed lane, and a call that it gives up is left unresolved.
                Action::Close(_) | Action::GiveUp(..) => {}
            }
        }
        let PoliteClient { policy, alarm, .. } = &mut self.traffic().clients[client];
        if let Some(deadline) = policy.deadline().map(|deadline| deadline.max(now.next()))
            && deadline < alarm.unwrap_or(Time::NEVER)
        {
            *alarm = Some(deadline);
            self.event_queue.add(deadline, SimEvent::Traffic(TrafficEvent::Deadline(client)));
        }
    }

    pub(super) fn place_call(&mut self, open: OpenCall, call: Call) -> CallId {
        let (client, validator) = (open.client, open.validator);
        let call_id = self.traffic().open_call(open);
        if self.is_up(validator) {
            self.send_call(client, validator, call_id, call);
        } else {
            self.reply_arrives_after(2 * self.client_delay(client, validator), call_id, None);
        }
        call_id
    }

    /// With no reply, the client learns then that its connection has broken.
    pub(crate) fn reply_arrives_after(
        &mut self,
        delay: Duration,
        call_id: CallId,
        reply: Option<(Reply, u32)>,
    ) {
        let event = TrafficEvent::Reply(call_id, reply.map(|(reply, credit)| (Box::new(reply), credit)));
        self.event_queue.add(self.now + delay, SimEvent::Traffic(event));
    }

    pub(crate) fn credit_arrives_after(
        &mut self,
        delay: Duration,
        client: usize,
        validator: MachineId,
        credit: u32,
    ) {
        self.event_queue
            .add(self.now + delay, SimEvent::Traffic(TrafficEvent::Credit { client, validator, credit }));
    }

    /// Fails every call that is open at a node which has stopped.
    pub(crate) fn break_connections(&mut self, id: MachineId) {
        let Some(traffic) = &self.traffic else { return };
        let broken = traffic.calls.iter().filter(|(_, call)| call.validator == id);
        for (call_id, client) in Vec::from_iter(broken.map(|(&call_id, call)| (call_id, call.client))) {
            self.reply_arrives_after(self.client_delay(client, id), call_id, None);
        }
    }

    /// After a handover, gives each client whose home lost its seat the least used validator of its site, as the
    /// lab does. The clients hear of a checkpoint at once, without fetching it.
    fn follow_committee(&mut self) {
        let traffic = self.traffic.as_mut().expect("the plan has a population");
        let unheard = &self.history.checkpoints()[traffic.committees.len()..];
        if unheard.is_empty() {
            return;
        }
        for certified in unheard {
            let committee = certified.checkpoint.next_committee().expect("it was certified");
            traffic.committees.insert(committee.epoch(), committee);
        }
        let seats = self.history.latest_checkpoint().checkpoint.next.iter();
        let runs = |key| self.machines.iter().position(|machine| machine.node_key == key);
        traffic.validators = seats.filter_map(|seat| runs(seat.node_key)).collect();

        let round_trips = &self.plan.hardware.as_ref().expect("the plan has hardware").round_trips;
        let busy_banks = self.plan.population.as_ref().map_or(0, |population| population.busy_banks);
        let mut guests = vec![0; self.machines.len()];
        for client in &mut traffic.clients {
            client.home.take_if(|home| !traffic.validators.contains(home));
            client.home.into_iter().for_each(|home| guests[home] += 1);
        }
        for (number, client) in traffic.clients.iter_mut().enumerate() {
            let home = *client.home.get_or_insert_with(|| {
                let nearest =
                    |&id: &MachineId| (round_trips.one_way(number, id), id >= busy_banks, guests[id]);
                let home = traffic.validators.iter().copied().min_by_key(nearest).expect("someone sits");
                guests[home] += 1;
                home
            });
            let mut order = traffic.validators.clone();
            order.shuffle(&mut traffic.rng);
            order.sort_by_key(|&id| id != home);
            let program = number % traffic.programs.len();
            let endpoint = |id| {
                let known =
                    traffic.programs[program].endpoints.entry(id).or_insert_with(|| Endpoint::new(id));
                if traffic.accounts.population.programs_per_site > 0 {
                    known.health().on_polled(2 * POLL_ROUND_TRIPS * round_trips.one_way(number, id));
                }
                known.clone()
            };
            client.policy.set_validators(order.into_iter().map(endpoint).collect());
        }
        for client in 0..traffic.clients.len() {
            self.poll_client(client);
        }
    }
}
