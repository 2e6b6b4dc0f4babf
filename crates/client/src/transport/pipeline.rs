//! A client's calls of one kind, from when they begin until they end.
//!
//! There is no task in the way of a call. Whoever has an input for the policy, be it a caller, a stream or the timer,
//! takes the lock and carries out the actions that follow. Calls that begin together share one turn at that lock, one
//! deadline and one inbox, so a single call is only the smallest case.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochal_protocol::{Position, Time};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use super::attempt::AttemptError;
use super::callers::{Caller, Callers, Inbox, Outcomes};
use super::clock;
use super::diagnosis::{Delay, Diagnosis, Failure};
use super::endpoint::Endpoint;
use super::method::{Method, Replies, Reply};
use super::pool::Pool;
use super::rejections::Rejections;
use super::stream::{LaneStream, Report};
use super::twins::Twins;
use crate::Error;
use crate::policy::{Action, ByTag, Gauges, Health, Policy, Tag, Validator};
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
    state: Mutex<State<M>>,
}

struct State<M: Method> {
    policy: Policy<Arc<Target>>,
    has_endpoints: bool,
    calls: ByTag<Call<M>>,
    twins: Twins,
    /// The groups of several calls, by their expiry. The caller of one may be busy with an outcome when its deadline passes.
    lists: BTreeMap<(Instant, usize), Group<M::Answer>>,
    lanes: Vec<Lane<M>>,
    lanes_opened: u64,
    /// The latest reason that any validator gave, and the latest stream to fail. They explain calls that have queued here.
    refusal: Delay,
    breakage: Delay,
    rejections: Rejections,
    timer: Option<Timer>,
}

/// This pipeline's own handle on an endpoint. The policy clones one for each call, and all the threads of a process would
/// contend for the count of the shared one.
struct Target(Arc<Endpoint>);

impl Validator for Arc<Target> {
    fn health(&self) -> &Health {
        self.0.health()
    }

    fn is_listed(&self) -> bool {
        self.0.is_listed()
    }
}

struct Call<M: Method> {
    call: M,
    callers: Callers<M::Answer>,
    was_sent: bool,
    /// Whether it has had to wait in the queue, at first or to be sent again.
    was_held_back: bool,
    diagnosis: Diagnosis,
}

struct Lane<M> {
    /// Tells its reports from the last ones of an earlier stream to the same validator.
    id: u64,
    target: Arc<Target>,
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

/// Calls that began together. Dropping it cancels those that no other caller wants.
pub struct Calls<M: Method> {
    pipeline: Arc<Pipeline<M>>,
    /// A call leaves it once its outcome has been taken.
    group: Group<M::Answer>,
    open: usize,
    expiry: Instant,
}

/// The tags of calls that began together, and where their outcomes go.
#[derive(Clone)]
struct Group<A> {
    inbox: Arc<Inbox<A>>,
    tags: Vec<Option<Tag>>,
    began: Time,
}

impl<A> Group<A> {
    fn calls(&self) -> impl Iterator<Item = (Tag, Caller<A>)> {
        let open = self.tags.iter().enumerate().filter_map(|(index, tag)| Some(((*tag)?, index)));
        open.map(|(tag, index)| (tag, Caller { inbox: self.inbox.clone(), index }))
    }
}

impl<M: Method> Calls<M> {
    /// Waits for some outcomes, and takes all that are ready. It is cancel safe.
    pub async fn next(&mut self) -> Option<Outcomes<M::Answer>> {
        while self.open > 0 {
            let ready = timeout_at(self.expiry, poll_fn(|context| self.group.inbox.poll_take(context))).await;
            let Ok(mut outcomes) = ready else {
                self.pipeline.state.lock().expire(&self.group);
                continue;
            };
            outcomes.retain(|(index, _)| self.group.tags[*index].take().is_some());
            self.open -= outcomes.len();
            if !outcomes.is_empty() {
                return Some(outcomes);
            }
        }
        None
    }

    /// Gives up the call at this index, which then has no outcome.
    pub fn cancel(&mut self, index: usize) {
        if let Some(tag) = self.group.tags.get_mut(index).and_then(Option::take) {
            self.open -= 1;
            self.pipeline.state.lock().leave(tag, &Caller { inbox: self.group.inbox.clone(), index });
        }
    }

    /// Its key among the pipeline's lists, unless it is a single call.
    fn list_key(&self) -> Option<(Instant, usize)> {
        (self.group.tags.len() > 1).then(|| (self.expiry, Arc::as_ptr(&self.group.inbox).addr()))
    }
}

impl<M: Method> Drop for Calls<M> {
    fn drop(&mut self) {
        if let Some(key) = self.list_key() {
            self.pipeline.state.lock().lists.remove(&key);
        }
        if self.open > 0 {
            let mut state = self.pipeline.state.lock();
            self.group.calls().for_each(|(tag, caller)| state.leave(tag, &caller));
        }
    }
}

impl<M: Method> Pipeline<M> {
    pub fn new(verifier: Arc<Verifier>, pool: Arc<Pool>) -> Arc<Self> {
        let state = State {
            policy: Policy::new(M::KIND, verifier.network.progress(), clock::seed()),
            has_endpoints: false,
            calls: ByTag::default(),
            twins: Twins::default(),
            lists: BTreeMap::new(),
            lanes: Vec::new(),
            lanes_opened: 0,
            refusal: Delay::default(),
            breakage: Delay::default(),
            rejections: Rejections::default(),
            timer: None,
        };
        Arc::new(Self { verifier, pool, state: Mutex::new(state) })
    }

    /// Takes over the pool's endpoints. It may be called outside a runtime, so what that allows waits for the timer.
    pub fn follow_pool(&self) {
        let (mut state, endpoints) = (self.state.lock(), self.pool.endpoints());
        state.has_endpoints = !endpoints.is_empty();
        state.policy.set_validators(endpoints.into_iter().map(Target).map(Arc::new).collect());
    }

    /// The policy's gauges, with each validator named by its endpoint.
    pub fn gauges(&self) -> Gauges<String> {
        self.state.lock().policy.gauges(clock::now(), |target| target.0.url.clone())
    }

    /// Makes a call, and waits for its verified answer.
    pub async fn call(self: &Arc<Self>, call: M, deadline: Duration) -> Result<M::Answer, Error> {
        let outcomes = self.begin([Some(call)], Route::Usual, deadline)?.next().await;
        outcomes.into_iter().flatten().next().expect("a call has an outcome").1
    }

    /// Queues all these calls before any is sent. Each that is already under way is shared. `None` only takes up an index.
    pub fn begin(
        self: &Arc<Self>,
        calls: impl IntoIterator<Item = Option<M>>,
        route: Route,
        deadline: Duration,
    ) -> Result<Calls<M>, Error> {
        let inbox = Arc::<Inbox<_>>::default();
        let (mut state, now) = (self.state.lock(), clock::now());
        if !state.has_endpoints {
            return Err(Error::Usage("no endpoints were given".into()));
        }
        let queue = |(index, call): (usize, Option<M>)| {
            let tag = state.queue(now, call?, Caller { inbox: inbox.clone(), index });
            if route == Route::Elsewhere {
                state.policy.divert(now, tag);
            }
            Some(tag)
        };
        let tags = Vec::from_iter(calls.into_iter().enumerate().map(queue));
        self.drive(&mut state, now);
        for &tag in tags.iter().flatten() {
            if let Some(call) = state.calls.get_mut(tag) {
                call.was_held_back |= !call.was_sent;
            }
        }
        let (open, expiry) = (tags.iter().flatten().count(), clock::expiry(now, deadline));
        let calls = Calls { pipeline: self.clone(), group: Group { inbox, tags, began: now }, open, expiry };
        state.lists.extend(calls.list_key().map(|key| (key, calls.group.clone())));
        Ok(calls)
    }

    /// Carries out all that the policy wants done, and sets the timer.
    fn drive(self: &Arc<Self>, state: &mut State<M>, now: Time) {
        while let Some(list) = state.lists.first_entry().filter(|it| it.key().0 <= clock::instant_of(now)) {
            let group = list.remove();
            state.expire(&group);
        }
        while let Some(action) = state.policy.poll(now) {
            match action {
                Action::Send(target, tag) => self.send(state, now, target, tag),
                Action::Close(target) => state.lanes.retain(|lane| !lane.target.is(&target)),
                Action::CheckHealth(target) => self.pool.check_health(target.0.clone()),
                Action::GiveUp(tag, validators) => {
                    let error = state.calls[tag].diagnosis.declined(validators);
                    state.finish(tag, Err(error));
                }
            }
        }
        state.lanes.iter_mut().for_each(|lane| lane.stream.flush());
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

    fn send(self: &Arc<Self>, state: &mut State<M>, now: Time, target: Arc<Target>, tag: Tag) {
        if !state.lanes.iter().any(|lane| lane.target.is(&target)) {
            let connection = self.pool.connection(&target.0);
            // Only the caller's own mistake ends the call. A member's is reported by the stream, as any breakage is.
            if let Err(AttemptError::Final(error)) = connection.api() {
                state.finish(tag, Err(error));
                return state.policy.on_failure(now, &target, None);
            }
            state.lanes_opened += 1;
            let (pipeline, id) = (Arc::downgrade(self), state.lanes_opened);
            let report = move |report| {
                if let Some(pipeline) = pipeline.upgrade() {
                    pipeline.on_report(id, report);
                }
            };
            let stream = LaneStream::open(connection, self.verifier.clone(), report);
            state.lanes.push(Lane { id, target: target.clone(), stream, delay: Delay::default() });
        }
        let lane = state.lanes.iter_mut().find(|lane| lane.target.is(&target)).expect("it is open");
        let call = state.calls.get_mut(tag).expect("the policy sends only calls that have not ended");
        call.was_held_back |= std::mem::replace(&mut call.was_sent, true);
        lane.stream.send(tag, call.call.clone());
    }

    fn on_report(self: &Arc<Self>, lane: u64, report: Report<M::Evidence>) {
        let state = &mut *self.state.lock();
        let Some(lane) = state.lanes.iter().find(|open| open.id == lane) else { return };
        let target = lane.target.clone();
        let verified = match report {
            Report::Arrived => return state.policy.on_message(&target),
            Report::Verified(replies) => Ok(replies),
            Report::Failed(error) => Err(error),
        };
        let now = clock::now();
        if let Err(error) =
            verified.and_then(|replies| state.on_replies(now, &target, replies, &self.verifier))
        {
            state.on_failure(now, &target, error);
        }
        self.drive(state, now);
    }
}

impl<M: Method> State<M> {
    fn queue(&mut self, now: Time, call: M, caller: Caller<M::Answer>) -> Tag {
        if let Some(twin) =
            call.request().and_then(|it| self.twins.find(it, |tag| self.calls[tag].call.request()))
        {
            self.calls.get_mut(twin).expect("it was just found").callers.join(caller);
            return twin;
        }
        let tag = self.policy.push(now, call.cost());
        if let Some(request) = call.request() {
            self.twins.insert(request.id(), tag);
        }
        let (callers, diagnosis) = (Callers::new(caller), Diagnosis::default());
        self.calls.push(tag, Call { call, callers, was_sent: false, was_held_back: false, diagnosis });
        tag
    }

    /// The call is cancelled when its last caller leaves.
    fn leave(&mut self, tag: Tag, caller: &Caller<M::Answer>) {
        if self.calls.get_mut(tag).is_some_and(|call| !call.callers.leave(caller)) {
            self.remove(tag);
        }
    }

    /// Afterwards the group's inbox has had an outcome for each of its calls.
    fn expire(&mut self, group: &Group<M::Answer>) {
        for (tag, caller) in group.calls() {
            if let Some(error) = self.why_expired(tag, group.began) {
                self.leave(tag, &caller);
                caller.tell(Err(error));
            }
        }
    }

    /// It fails at the first answer that is false.
    fn on_replies(
        &mut self,
        now: Time,
        target: &Arc<Target>,
        Replies { credit, replies }: Replies<M::Evidence>,
        verifier: &Verifier,
    ) -> Result<(), AttemptError> {
        let (endpoint, mut noted) = (&target.0, Position(0));
        for (tag, reply) in replies {
            match (reply, self.calls.get_mut(tag)) {
                (Reply::Proved(evidence), Some(call)) => {
                    let (answer, head) = call.call.accept(evidence)?;
                    if let Some(sends) = self.policy.on_answer(now, target, tag, head) {
                        if head > noted {
                            verifier.has_verified(head);
                            noted = head;
                        }
                        self.finish(tag, Ok(M::with_retries(answer, sends - 1)));
                    }
                }
                (Reply::Proved(_), None) => _ = self.policy.on_answer(now, target, tag, verifier.seen()),
                (Reply::Failed(error, position), call) => {
                    let error =
                        error.excused_if(call.as_ref().is_some_and(|call| position < call.call.seen()));
                    self.policy.on_refusal(now, target, tag, error.refusal().expect("others end the stream"));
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
            if let Some(lane) = self.lanes.iter_mut().find(|lane| lane.target.is(target)) {
                lane.delay.record(now, failure.clone());
            }
            self.refusal.record(now, failure);
        }
        self.rejections.clear(endpoint);
        self.policy.on_credit(now, target, credit.units);
        Ok(())
    }

    fn on_failure(&mut self, now: Time, target: &Arc<Target>, error: AttemptError) {
        self.lanes.retain(|lane| !lane.target.is(target));
        let (endpoint, in_flight) = (target.0.clone(), self.policy.in_flight_at(target));
        self.policy.on_failure(now, target, error.fault());
        let all = Vec::from_iter(self.policy.validators().iter().map(|target| target.0.clone()));
        let fatal = match &error {
            AttemptError::Final(error) => Some(error.clone()),
            _ => self.rejections.record(&endpoint, &error, &all),
        };
        if let Some(error) = fatal {
            // Trust has failed, or no endpoint lets this client in, so no call can be answered.
            while let Some(tag) = self.calls.oldest() {
                self.finish(tag, Err(error.clone()));
            }
            return;
        }
        let failure = Arc::new(Failure { endpoint, error });
        for tag in in_flight {
            if let Some(call) = self.calls.get_mut(tag) {
                call.diagnosis.record(failure.clone());
            }
        }
        self.breakage.record(now, failure);
    }

    fn finish(&mut self, tag: Tag, outcome: Result<M::Answer, Error>) {
        if let Some(call) = self.remove(tag) {
            call.callers.tell(outcome);
        }
    }

    fn remove(&mut self, tag: Tag) -> Option<Call<M>> {
        self.policy.cancel(tag);
        let call = self.calls.remove(tag)?;
        if let Some(request) = call.call.request() {
            self.twins.remove(request.id(), tag);
        }
        Some(call)
    }

    /// What a caller is told at its deadline, unless the call has just ended.
    ///
    /// A call that went straight out, and still depends on that stream, is explained only by what was said of the stream.
    /// Otherwise the refusal of some other call would hide that this one was dropped.
    fn why_expired(&self, tag: Tag, began: Time) -> Option<Error> {
        let call = self.calls.get(tag)?;
        let delay = match self.policy.awaited_from(tag) {
            Some(target) if !call.was_held_back => {
                let lane = self.lanes.iter().find(|lane| lane.target.is(target));
                lane.and_then(|lane| lane.delay.of_call(began))
            }
            _ => self.delay_of_queue(began),
        };
        Some(call.diagnosis.expired(call.was_sent, self.policy.is_in_flight(tag), delay))
    }

    /// A validator's reason says more than a dead one's silence.
    fn delay_of_queue(&self, began: Time) -> Option<&Failure> {
        self.refusal.of_call(began).or_else(|| self.breakage.of_call(began))
    }
}
