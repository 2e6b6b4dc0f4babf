//! The replica's thread. Each turn takes all the node's own events and a [fair part](super::shares) of its peers', advances
//! the replica, carries out its actions, and sleeps until its deadline or the next event.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use epochal_flow::Flow;
use epochal_protocol::{PublicKey, Time};
use epochal_replica::streams::{TrafficClass, Unpaid};
use epochal_replica::{Action, Event, Lane, Milestone, Replica, Task};
use tokio::sync::mpsc::UnboundedSender;

use crate::cosigner::link::Link;
use crate::p2p::{Credit, Peers, WireVersion};
use crate::runtime::clock::Clock;
use crate::runtime::credit::Class;
use crate::runtime::dispatcher::Dispatcher;
use crate::runtime::inbox::{Inbox, Input};
use crate::runtime::shares::Shares;
use crate::runtime::threads::Threads;
use crate::runtime::trust_saver::TrustSaver;
use crate::runtime::waiters::{Replies, thread_of};
use crate::telemetry::metrics::Metrics;
use crate::{Error, Result};

/// The state machine that the node drives: a [`Replica`], or a wrapper that the lab or a test puts round one.
pub trait Machine {
    /// Takes note of an event.
    fn handle(&mut self, now: Time, event: Event);
    /// Does all that can now be done, and returns the actions that follow.
    fn advance(&mut self, now: Time) -> Vec<Action>;
    /// When to advance again if no event comes first.
    fn deadline(&self) -> Time;
    /// To whom the time is charged that a peer's messages take. By default all are served in the order of their arrival.
    fn flow_of(&self, _peer: &PublicKey) -> Flow<u64> {
        Flow { key: 0, weight: 1 }
    }
    /// Charges a peer for a message of this length, or else says when to try again. By default everything is free.
    fn pay(
        &mut self,
        _now: Time,
        _peer: &PublicKey,
        _class: TrafficClass,
        _length: usize,
    ) -> Result<(), Time> {
        Ok(())
    }
}

impl Machine for Replica {
    fn handle(&mut self, now: Time, event: Event) {
        self.handle(now, event);
    }

    fn advance(&mut self, now: Time) -> Vec<Action> {
        self.advance(now)
    }

    fn deadline(&self) -> Time {
        self.deadline()
    }

    fn flow_of(&self, peer: &PublicKey) -> Flow<u64> {
        self.flow_of(peer)
    }

    fn pay(&mut self, now: Time, peer: &PublicKey, class: TrafficClass, length: usize) -> Result<(), Time> {
        self.pay(now, peer, class, length)
    }
}

/// Owns the replica's inputs, and the handles through which its actions are carried out.
pub struct Driver {
    /// Where the node's trust is saved.
    pub trust_file: Arc<TrustSaver>,
    /// The replica's time.
    pub clock: Clock,
    /// Events for the replica.
    pub inbox: Inbox,
    /// Where messages go.
    pub peers: Arc<Peers>,
    /// Where requests to the cosigner go.
    pub cosigner: Arc<Link>,
    /// Where jobs and storage tasks go.
    pub threads: Threads,
    /// Where milestones are counted.
    pub metrics: Arc<Metrics>,
    /// Where credit is granted.
    pub dispatcher: Arc<Dispatcher>,
    /// Where replies to calls go, for each client thread.
    pub replies: Vec<UnboundedSender<Replies>>,
}

impl Driver {
    /// Drives the machine until it halts, or the node is told to stop.
    pub fn run(mut self, mut machine: impl Machine) -> Result<()> {
        let (mut inputs, mut shares, mut unpaid) = (Vec::new(), Shares::default(), Unpaid::default());
        loop {
            let (began, now) = (Instant::now(), self.clock.now());
            // A node that has been told to stop must not start again.
            if self.clock.is_lost() && !self.metrics.stopping.load(Relaxed) {
                self.threads.store(vec![Task::Sync]);
                return Err(Error::ClockSetBack);
            }
            for input in inputs {
                match input {
                    Input::Message { from, message, credit } => {
                        let (class, event) = (credit.class, Event::Message { from, message });
                        shares.push(from, machine.flow_of(&from), class, (event, Some(credit)));
                    }
                    Input::Stranger { from, message, credit } => {
                        let (class, event) = (credit.class, Event::Stranger { from, message });
                        shares.push(from, machine.flow_of(&from), class, (event, Some(credit)));
                    }
                    Input::Event(event @ (Event::Connected(peer) | Event::Disconnected(peer))) => {
                        shares.push_in_order(peer, machine.flow_of(&peer), (event, None));
                    }
                    Input::Event(event) => machine.handle(now, event),
                    Input::Calls(calls, submissions) => {
                        submissions
                            .into_iter()
                            .for_each(|batch| machine.handle(now, Event::Submissions(batch)));
                        for (call_id, connection, call) in calls {
                            machine.handle(now, Event::Call { call_id, connection, call });
                        }
                    }
                    Input::Stop(outcome) => {
                        return outcome.inspect(|()| self.threads.store(vec![Task::Sync]));
                    }
                }
            }
            let mut since = Instant::now();
            shares.serve(|(event, credit): (Event, Option<Credit>)| {
                if let (Event::Message { from, .. }, Some(credit)) = (&event, credit) {
                    unpaid.push((*from, credit.class), credit);
                }
                machine.handle(now, event);
                let before = std::mem::replace(&mut since, Instant::now());
                since - before
            });
            let actions = machine.advance(now);
            self.dispatch(now, actions)?;
            // Backpressure: a stream gets its credit back only once the work is done, and the sender's budget has paid for it.
            let (_, retry) =
                unpaid.settle(|(peer, class), credit| machine.pay(now, peer, *class, credit.length));
            let due = machine.deadline().min(retry);
            self.metrics.record_turn(began.elapsed());
            if began.elapsed().as_micros() > 300 { epochal_replica::probe::line(format_args!("J turn 0 0 {} 0", began.elapsed().as_micros())); }
            let deadline = if shares.is_empty() { self.clock.instant_of(due) } else { Some(began) };
            inputs = self.inbox.take_all(deadline);
        }
    }

    /// Carries out actions in order of urgency: messages and jobs, then storage and execution, then replies to clients.
    fn dispatch(&mut self, now: Time, actions: Vec<Action>) -> Result<()> {
        let (mut commands, mut tasks, mut halt) = (Vec::new(), Vec::new(), None);
        let mut replies =
            vec![Replies { time: now, each: Vec::new(), receipts: Vec::new() }; self.replies.len()];
        let mut trust = None;
        for action in actions {
            match action {
                Action::Send { to, message } => {
                    self.metrics.sent(message.kind(), to.len());
                    self.peers
                        .send(&to, message.class(), |wire| (WireVersion::numbered(wire).encode)(&message));
                }
                Action::Peers(peers) => self.peers.admit(peers),
                Action::HearStrangers(hears) => self.peers.hear_strangers(hears),
                Action::Cosign(request) => self.cosigner.send(&request),
                Action::Released(_) => {}
                Action::Work(job) => self.threads.work(job),
                Action::Execute(command) => commands.push(command),
                Action::Store(task) => {
                    if let Task::Commit(committed) = &task {
                        self.metrics.committed(now, committed);
                    }
                    tasks.push(task);
                }
                Action::Reply { call_id, reply } => replies[thread_of(call_id)].each.push((call_id, reply)),
                Action::Receipts(receipts) => {
                    let (receipts, mut is_awaited) = (Arc::new(receipts), vec![false; replies.len()]);
                    receipts.calls().iter().for_each(|&call_id| is_awaited[thread_of(call_id)] = true);
                    for (thread, _) in
                        replies.iter_mut().zip(is_awaited).filter(|(_, is_awaited)| *is_awaited)
                    {
                        thread.receipts.push(receipts.clone());
                    }
                }
                Action::Credit(credit) => {
                    self.dispatcher.credit.of(Class::Writes).set_capacity(credit.capacity());
                    self.metrics.on_credit(credit);
                }
                Action::Reached(milestone) => {
                    log(milestone);
                    self.metrics.reached(milestone);
                }
                Action::Trust(latest) => trust = Some(latest),
                Action::Halt(reason) => halt = Some(Error::Halted(reason)),
                Action::Conflict(conflict) => halt = Some(Error::Conflict(conflict)),
            }
        }
        let is_for_log_lane = trust.as_ref().is_none_or(|trust| {
            trust.conflict().is_none() && tasks.iter().any(|task| task.lane() == Lane::Log)
        });
        trust.into_iter().for_each(|trust| self.trust_file.set(trust));
        if !is_for_log_lane || self.trust_file.is_retry_due() {
            self.trust_file.save();
        }
        self.threads.store(tasks);
        self.threads.execute(commands);
        for (thread, replies) in self.replies.iter().zip(replies).filter(|(_, replies)| !replies.is_empty()) {
            _ = thread.send(replies);
        }
        halt.map_or(Ok(()), Err)
    }
}

fn log(milestone: Milestone) {
    use tracing::{debug, info, trace, warn};
    match milestone {
        Milestone::Recovered => {
            info!("a quorum has said how far the log has got; the node serves once it is level")
        }
        Milestone::TimedOut { view, leader, declined: false } => {
            info!(view = view.0, leader = leader.0, "timed out")
        }
        Milestone::Objected { view, leader, grievance } => {
            info!(view = view.0, leader = leader.0, "objected to the leader, because {grievance}")
        }
        Milestone::ReplayBegan => info!("far behind; replaying the log"),
        Milestone::ReplayEnded => info!("finished replaying"),
        Milestone::RollCallOpened => info!("the roll call is open"),
        Milestone::Answered => info!("answered the roll call with a fresh voting key"),
        Milestone::EnteredEpoch(epoch) => info!(epoch = epoch.0, "entered an epoch"),
        Milestone::FoundEvidence => warn!("found evidence that a validator signed twice"),
        Milestone::CosignerOpened => info!("the cosigner has confirmed the signing record"),
        Milestone::HistoryComplete => info!("holds the whole history"),
        Milestone::Committed(position) => trace!(position = position.0, "committed"),
        _ => debug!(?milestone),
    }
}
