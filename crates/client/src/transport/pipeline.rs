//! A client's calls of one kind, from when they begin until they end.
//!
//! There is no task in the way of a call. Whoever has an input for the policy, be it a caller, a stream or the timer,
//! takes the lock and carries out the actions that follow.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochal_protocol::Time;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SetOnce};
use tokio::task::JoinHandle;
use tokio::time::timeout_at;

use super::attempt::AttemptError;
use super::clock;
use super::diagnosis::{Delay, Diagnosis, Failure};
use super::endpoint::Endpoint;
use super::method::{Key, Method, Replies, Reply};
use super::pool::Pool;
use super::rejections::Rejections;
use super::stream::{LaneStream, Report};
use crate::Error;
use crate::policy::limits::MAX_CALLS;
use crate::policy::{Action, Gauges, Policy, Tag, Validator};
use crate::trust::verifier::Verifier;

/// Where a call goes first.
#[derive(Clone, Copy, PartialEq)]
pub enum Route {
    Usual,
    Elsewhere,
}

/// Owns the calls, their policy, and a stream for each of its lanes.
pub struct Pipeline<M: Method> {
    verifier: Arc<Verifier>,
    pool: Arc<Pool>,
    /// The bound on the queue. Callers wait for a place in the order in which they came.
    places: Semaphore,
    state: Mutex<State<M>>,
}

struct State<M: Method> {
    policy: Policy<Arc<Endpoint>>,
    has_endpoints: bool,
    calls: BTreeMap<Tag, Call<M>>,
    by_key: HashMap<Key, Tag>,
    lanes: Vec<Lane<M>>,
    lanes_opened: u64,
    /// The latest reason that any validator gave, and the latest stream to fail. They explain calls that have queued here.
    refusal: Delay,
    breakage: Delay,
    rejections: Rejections,
    timer: Option<Timer>,
}

type Outcome<M> = Arc<SetOnce<Result<<M as Method>::Answer, Error>>>;

struct Call<M: Method> {
    call: M,
    outcome: Outcome<M>,
    callers: usize,
    was_sent: bool,
    /// Whether it has had to wait in the queue, at first or to be sent again.
    was_held_back: bool,
    diagnosis: Diagnosis,
}

struct Lane<M> {
    /// Tells its reports from the last ones of an earlier stream to the same validator.
    id: u64,
    endpoint: Arc<Endpoint>,
    stream: LaneStream<M>,
    /// What the validator last said of all the calls on this stream, whether it holds them or has yet to read them.
    delay: Delay,
}

/// The task that polls the policy at its deadlines. It runs only while there are calls.
struct Timer {
    due: Time,
    earlier: Arc<Notify>,
    task: JoinHandle<()>,
}

/// One caller's interest in a call. The call is cancelled when the last is dropped.
struct Interest<'a, M: Method> {
    pipeline: &'a Arc<Pipeline<M>>,
    tag: Tag,
    outcome: Outcome<M>,
}

impl<M: Method> Drop for Interest<'_, M> {
    fn drop(&mut self) {
        if self.outcome.initialized() {
            return;
        }
        let mut state = self.pipeline.state.lock();
        if let Some(call) = state.calls.get_mut(&self.tag) {
            call.callers -= 1;
            if call.callers == 0 {
                state.remove(self.tag);
            }
        }
    }
}

impl<M: Method> Pipeline<M> {
    pub fn new(verifier: Arc<Verifier>, pool: Arc<Pool>) -> Arc<Self> {
        let state = State {
            policy: Policy::new(M::KIND, verifier.network.progress(), clock::seed()),
            has_endpoints: false,
            calls: BTreeMap::new(),
            by_key: HashMap::new(),
            lanes: Vec::new(),
            lanes_opened: 0,
            refusal: Delay::default(),
            breakage: Delay::default(),
            rejections: Rejections::default(),
            timer: None,
        };
        Arc::new(Self {
            verifier,
            pool,
            places: Semaphore::new(MAX_CALLS as usize),
            state: Mutex::new(state),
        })
    }

    /// Takes over the pool's endpoints. It may be called outside a runtime, so what that allows waits for the timer.
    pub fn follow_pool(&self) {
        let (mut state, endpoints) = (self.state.lock(), self.pool.endpoints());
        state.has_endpoints = !endpoints.is_empty();
        state.policy.set_validators(endpoints);
    }

    /// The policy's gauges, with each validator named by its endpoint.
    pub fn gauges(&self) -> Gauges<String> {
        self.state.lock().policy.gauges(clock::now(), |endpoint| endpoint.url.clone())
    }

    /// Makes a call, and waits for its verified answer.
    pub async fn call(
        self: &Arc<Self>,
        call: M,
        route: Route,
        deadline: Duration,
    ) -> Result<M::Answer, Error> {
        let began = clock::now();
        let expiry = clock::expiry(began, deadline);
        let mut place = self.places.try_acquire().ok();
        let was_held_back = place.is_none();
        let joined = if was_held_back { self.join(&mut self.state.lock(), &call) } else { None };
        let interest = match joined {
            Some(interest) => interest,
            None => {
                if place.is_none() {
                    let acquired = Box::pin(timeout_at(expiry, self.places.acquire())).await;
                    place = acquired.map_err(|_| self.state.lock().expire_unqueued(began))?.ok();
                }
                self.begin(call, route, was_held_back)?
            }
        };
        let outcome = match timeout_at(expiry, interest.outcome.wait()).await {
            Ok(outcome) => outcome.clone(),
            Err(_) => self.state.lock().expire(interest.tag, began, &interest.outcome),
        };
        drop((interest, place));
        outcome
    }

    /// Shares the same call, if it is already under way.
    fn join<'a>(self: &'a Arc<Self>, state: &mut State<M>, call: &M) -> Option<Interest<'a, M>> {
        let tag = *state.by_key.get(&call.key()?)?;
        let known = state.calls.get_mut(&tag).expect("a key leads to a call");
        known.callers += 1;
        Some(Interest { pipeline: self, tag, outcome: known.outcome.clone() })
    }

    fn begin(self: &Arc<Self>, call: M, route: Route, was_held_back: bool) -> Result<Interest<'_, M>, Error> {
        let (mut state, now) = (self.state.lock(), clock::now());
        if !state.has_endpoints {
            return Err(Error::Usage("no endpoints were given".into()));
        }
        let interest = self.join(&mut state, &call).unwrap_or_else(|| {
            let (tag, outcome) = (state.policy.push(now, call.cost()), Outcome::<M>::default());
            state.by_key.extend(call.key().map(|key| (key, tag)));
            let diagnosis = Diagnosis::default();
            let call = Call {
                call,
                outcome: outcome.clone(),
                callers: 1,
                was_sent: false,
                was_held_back,
                diagnosis,
            };
            state.calls.insert(tag, call);
            Interest { pipeline: self, tag, outcome }
        });
        if route == Route::Elsewhere {
            state.policy.divert(now, interest.tag);
        }
        self.drive(&mut state, now);
        if let Some(call) = state.calls.get_mut(&interest.tag) {
            call.was_held_back |= !call.was_sent;
        }
        Ok(interest)
    }

    /// Carries out all that the policy wants done, and sets the timer.
    fn drive(self: &Arc<Self>, state: &mut State<M>, now: Time) {
        while let Some(action) = state.policy.poll(now) {
            match action {
                Action::Send(endpoint, tag) => self.send(state, now, endpoint, tag),
                Action::Close(endpoint) => state.lanes.retain(|lane| !lane.endpoint.is(&endpoint)),
                Action::CheckHealth(endpoint) => self.pool.check_health(endpoint),
                Action::GiveUp(tag, validators) => {
                    let error = state.calls[&tag].diagnosis.declined(validators);
                    state.finish(tag, Err(error));
                }
            }
        }
        let Some(due) = state.policy.deadline() else { return };
        match &mut state.timer {
            // The task ends early only if its runtime has been shut down.
            Some(timer) if !timer.task.is_finished() => {
                if due < timer.due {
                    timer.due = due;
                    timer.earlier.notify_one();
                }
            }
            timer => {
                let earlier = Arc::new(Notify::new());
                let task = tokio::spawn(Self::keep_time(Arc::downgrade(self), due, earlier.clone()));
                *timer = Some(Timer { due, earlier, task });
            }
        }
    }

    async fn keep_time(pipeline: Weak<Self>, mut due: Time, earlier: Arc<Notify>) {
        loop {
            _ = timeout_at(clock::instant_of(due), earlier.notified()).await;
            let Some(pipeline) = pipeline.upgrade() else { return };
            let state = &mut *pipeline.state.lock();
            pipeline.drive(state, clock::now());
            match (state.policy.deadline(), &mut state.timer) {
                (Some(next), Some(timer)) => (due, timer.due) = (next, next),
                (_, timer) => return *timer = None,
            }
        }
    }

    fn send(self: &Arc<Self>, state: &mut State<M>, now: Time, endpoint: Arc<Endpoint>, tag: Tag) {
        if !state.lanes.iter().any(|lane| lane.endpoint.is(&endpoint)) {
            let connection = self.pool.connection(&endpoint);
            // Only the caller's own mistake ends the call. A member's is reported by the stream, as any breakage is.
            if let Err(AttemptError::Final(error)) = connection.api() {
                state.finish(tag, Err(error));
                return state.policy.on_failure(now, &endpoint, None);
            }
            state.lanes_opened += 1;
            let (pipeline, id) = (Arc::downgrade(self), state.lanes_opened);
            let report = move |report| {
                if let Some(pipeline) = pipeline.upgrade() {
                    pipeline.on_report(id, report);
                }
            };
            let stream = LaneStream::open(connection, self.verifier.clone(), report);
            state.lanes.push(Lane { id, endpoint: endpoint.clone(), stream, delay: Delay::default() });
        }
        let lane = state.lanes.iter().find(|lane| lane.endpoint.is(&endpoint)).expect("it is open");
        let call = state.calls.get_mut(&tag).expect("the policy sends only calls that have not ended");
        call.was_held_back |= std::mem::replace(&mut call.was_sent, true);
        lane.stream.send(tag, call.call.clone());
    }

    fn on_report(self: &Arc<Self>, lane: u64, report: Report<M::Evidence>) {
        let state = &mut *self.state.lock();
        let Some(lane) = state.lanes.iter().find(|open| open.id == lane) else { return };
        let endpoint = lane.endpoint.clone();
        let verified = match report {
            Report::Arrived => return state.policy.on_message(&endpoint),
            Report::Verified(replies) => Ok(replies),
            Report::Failed(error) => Err(error),
        };
        let now = clock::now();
        if let Err(error) =
            verified.and_then(|replies| state.on_replies(now, &endpoint, replies, &self.verifier))
        {
            state.on_failure(now, endpoint, error);
        }
        self.drive(state, now);
    }
}

impl<M: Method> State<M> {
    /// It fails at the first answer that is false.
    fn on_replies(
        &mut self,
        now: Time,
        endpoint: &Arc<Endpoint>,
        Replies { credit, replies }: Replies<M::Evidence>,
        verifier: &Verifier,
    ) -> Result<(), AttemptError> {
        for (tag, reply) in replies {
            match (reply, self.calls.get_mut(&tag)) {
                (Reply::Proved(evidence), Some(call)) => {
                    let (answer, head) = call.call.accept(evidence)?;
                    if let Some(sends) = self.policy.on_answer(now, endpoint, tag, head) {
                        verifier.has_verified(head);
                        self.finish(tag, Ok(M::with_retries(answer, sends - 1)));
                    }
                }
                (Reply::Proved(_), None) => _ = self.policy.on_answer(now, endpoint, tag, verifier.seen()),
                (Reply::Failed(error, position), call) => {
                    let error =
                        error.excused_if(call.as_ref().is_some_and(|call| position < call.call.seen()));
                    self.policy.on_refusal(
                        now,
                        endpoint,
                        tag,
                        error.refusal().expect("others end the stream"),
                    );
                    let failure = Arc::new(Failure { endpoint: endpoint.clone(), error });
                    if let Some(call) = call {
                        call.diagnosis.record(failure.clone());
                    }
                    self.refusal.record(now, failure);
                }
            }
        }
        if let Some(problem) = credit.delay {
            let failure =
                Arc::new(Failure { endpoint: endpoint.clone(), error: AttemptError::Refused(problem) });
            if let Some(lane) = self.lanes.iter_mut().find(|lane| lane.endpoint.is(endpoint)) {
                lane.delay.record(now, failure.clone());
            }
            self.refusal.record(now, failure);
        }
        self.rejections.clear(endpoint);
        self.policy.on_credit(now, endpoint, credit.units);
        Ok(())
    }

    fn on_failure(&mut self, now: Time, endpoint: Arc<Endpoint>, error: AttemptError) {
        self.lanes.retain(|lane| !lane.endpoint.is(&endpoint));
        let in_flight = self.policy.in_flight_at(&endpoint);
        self.policy.on_failure(now, &endpoint, error.fault());
        let fatal = match &error {
            AttemptError::Final(error) => Some(error.clone()),
            _ => self.rejections.record(&endpoint, &error, self.policy.validators()),
        };
        if let Some(error) = fatal {
            // Trust has failed, or no endpoint lets this client in, so no call can be answered.
            while let Some((&tag, _)) = self.calls.first_key_value() {
                self.finish(tag, Err(error.clone()));
            }
            return;
        }
        let failure = Arc::new(Failure { endpoint, error });
        for tag in in_flight {
            if let Some(call) = self.calls.get_mut(&tag) {
                call.diagnosis.record(failure.clone());
            }
        }
        self.breakage.record(now, failure);
    }

    fn finish(&mut self, tag: Tag, outcome: Result<M::Answer, Error>) {
        if let Some(call) = self.remove(tag) {
            _ = call.outcome.set(outcome);
        }
    }

    fn remove(&mut self, tag: Tag) -> Option<Call<M>> {
        self.policy.cancel(tag);
        let call = self.calls.remove(&tag)?;
        if let Some(key) = call.call.key() {
            self.by_key.remove(&key);
        }
        Some(call)
    }

    /// What a caller is told at its deadline, unless the call has just ended.
    ///
    /// A call that went straight out, and still depends on that stream, is explained only by what was said of the stream.
    /// Otherwise the refusal of some other call would hide that this one was dropped.
    fn expire(&self, tag: Tag, began: Time, outcome: &Outcome<M>) -> Result<M::Answer, Error> {
        let Some(call) = self.calls.get(&tag) else {
            return outcome.get().expect("only its outcome ends a call that has a caller").clone();
        };
        let delay = match self.policy.awaited_from(tag) {
            Some(endpoint) if !call.was_held_back => {
                let lane = self.lanes.iter().find(|lane| lane.endpoint.is(endpoint));
                lane.and_then(|lane| lane.delay.of_call(began))
            }
            _ => self.delay_of_queue(began),
        };
        Err(call.diagnosis.expired(call.was_sent, self.policy.is_in_flight(tag), delay))
    }

    /// The error of a call that found no place in the queue before its deadline.
    fn expire_unqueued(&self, began: Time) -> Error {
        Diagnosis::default().expired(false, false, self.delay_of_queue(began))
    }

    /// A validator's reason says more than a dead one's silence.
    fn delay_of_queue(&self, began: Time) -> Option<&Failure> {
        self.refusal.of_call(began).or_else(|| self.breakage.of_call(began))
    }
}
