//! Many calls of one kind over one gRPC stream.
//!
//! The oldest always leaves first, and when the validator says that it is busy, new requests are held back
//! along with the refused ones. Otherwise new ones would take each place that came free, and the sender's
//! lowest sequence could starve until it blocked the whole window.
//!
//! A fresh stream takes a whole backlog, and its window may then shrink to a few. The youngest are then turned back,
//! to stand in line. Left here they would crawl, while later calls were served elsewhere.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

use epochal_api::problem::Code;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

use crate::bearer::Api;
use crate::limits;
use crate::line::Line;
use crate::setback::{Setback, retry_after};
use crate::streamed::Streamed;
use crate::window::Window;

pub struct Stream<Q: Streamed> {
    outbox: Arc<Mutex<Outbox<Q>>>,
    task: JoinHandle<()>,
}

/// Holds only what some caller is waiting for. A request's age is its tag.
struct Outbox<Q: Streamed> {
    unsent: BTreeMap<u64, (Q, Instant, Reply<Q>)>,
    /// Each with the count of refusals when it left.
    unanswered: BTreeMap<u64, (Reply<Q>, u64)>,
    window: Window,
    line: Line,
    /// Nothing leaves until then, or until a receipt shows that there is room.
    held_until: Option<Instant>,
    /// How often the validator has said that it is busy.
    refusals: u64,
    sending: Option<Waker>,
    broken: Option<Setback>,
}

type Reply<Q> = oneshot::Sender<<Q as Streamed>::Answer>;

impl<Q: Streamed> Stream<Q> {
    pub fn open(api: Api) -> Self {
        let outbox = Arc::new(Mutex::new(Outbox::new()));
        let shared = outbox.clone();
        let task = tokio::spawn(async move {
            let setback = exchange(api, &shared).await.err().map_or_else(hung_up, Setback::from);
            shared.lock().close(setback);
        });
        Self { outbox, task }
    }

    pub fn is_open(&self) -> bool {
        self.outbox.lock().broken.is_none()
    }

    /// Whether a request handed in now would wait here, because the validator has said that it is busy.
    pub fn is_holding_back(&self) -> bool {
        let outbox = self.outbox.lock();
        outbox.held_until.is_some() || outbox.unsent.len() + outbox.unanswered.len() >= outbox.window.size()
    }

    pub fn has_line(&self) -> bool {
        !self.outbox.lock().line.is_empty()
    }

    /// A place in line, unless a request may be handed in at once. `was_busy` is set if refusals are the reason.
    pub fn line_up(&self, age: u64, was_busy: &AtomicBool) -> Option<Place<Q>> {
        let mut outbox = self.outbox.lock();
        let must_wait = outbox.vacancies() == 0 || !outbox.line.is_empty();
        must_wait.then(|| {
            was_busy.fetch_or(outbox.refusals > 0, Relaxed);
            outbox.line.join(age);
            outbox.wake();
            Place { outbox: self.outbox.clone(), age }
        })
    }

    /// Requests leave in order of `age`, the lowest first. Each says how long it has waited `since`.
    /// `was_busy` is set if the caller stops waiting, and the validator refused others while this one was unsent.
    pub async fn ask(
        &self,
        request: Q,
        age: u64,
        since: Instant,
        was_busy: &AtomicBool,
    ) -> Result<Q::Answer, Setback> {
        let (reply, answer) = oneshot::channel();
        let refusals = {
            let mut outbox = self.outbox.lock();
            outbox.push(age, request, since, reply);
            outbox.refusals
        };
        let _withdraw = Withdraw { outbox: &self.outbox, age, refusals, was_busy };
        answer.await.map_err(|_| self.outbox.lock().broken.clone().unwrap_or(Setback::TurnedBack))
    }
}

impl<Q: Streamed> Drop for Stream<Q> {
    fn drop(&mut self) {
        self.task.abort();
        self.outbox.lock().close(hung_up());
    }
}

/// It is ready once it is called. Dropping it makes way for the next in line.
pub struct Place<Q: Streamed> {
    outbox: Arc<Mutex<Outbox<Q>>>,
    age: u64,
}

impl<Q: Streamed> Future for Place<Q> {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        self.outbox.lock().line.poll_called(self.age, context)
    }
}

impl<Q: Streamed> Drop for Place<Q> {
    fn drop(&mut self) {
        let mut outbox = self.outbox.lock();
        outbox.line.leave(self.age);
        outbox.wake();
    }
}

/// Takes a request out when its caller stops waiting.
struct Withdraw<'a, Q: Streamed> {
    outbox: &'a Mutex<Outbox<Q>>,
    age: u64,
    /// As many as there had been when it was handed in.
    refusals: u64,
    was_busy: &'a AtomicBool,
}

impl<Q: Streamed> Drop for Withdraw<'_, Q> {
    fn drop(&mut self) {
        let mut outbox = self.outbox.lock();
        let while_unsent = match outbox.unsent.remove(&self.age) {
            Some(_) => Some(outbox.refusals),
            None => outbox.unanswered.remove(&self.age).map(|(_, refusals)| refusals),
        };
        self.was_busy.fetch_or(while_unsent > Some(self.refusals), Relaxed);
        outbox.wake();
    }
}

fn hung_up() -> Setback {
    Setback::Broken("it ended the stream".into())
}

async fn exchange<Q: Streamed>(api: Api, outbox: &Arc<Mutex<Outbox<Q>>>) -> Result<(), tonic::Status> {
    let source = outbox.clone();
    let requests = futures_util::stream::poll_fn(move |context| source.lock().poll_next(context));
    let mut answers = Q::open(api, requests).await?.into_inner();
    loop {
        let held_until = outbox.lock().held_until;
        let hold = async {
            match held_until {
                Some(until) => sleep_until(until).await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            answer = answers.message() => match answer? {
                Some(answer) => outbox.lock().deliver(answer),
                None => return Ok(()),
            },
            () = hold => outbox.lock().release(),
        }
    }
}

impl<Q: Streamed> Outbox<Q> {
    fn new() -> Self {
        Self {
            unsent: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            window: Window::new(Q::WINDOW, Q::FEWEST_PER_TRY),
            line: Line::default(),
            held_until: None,
            refusals: 0,
            sending: None,
            broken: None,
        }
    }

    fn push(&mut self, age: u64, request: Q, since: Instant, reply: Reply<Q>) {
        if self.broken.is_none() {
            self.unsent.insert(age, (request, since, reply));
            self.wake();
        }
    }

    fn has_room(&self) -> bool {
        self.held_until.is_none() && self.unanswered.len() < self.window.size()
    }

    /// Those in the window, and a few that are ready to go.
    fn places(&self) -> usize {
        self.window.size() + self.window.size().min(limits::BEYOND_WINDOW)
    }

    /// How many more may be handed in.
    fn vacancies(&self) -> usize {
        self.places().saturating_sub(self.unsent.len() + self.unanswered.len())
    }

    fn poll_next(&mut self, context: &Context) -> Poll<Option<Q>> {
        if self.broken.is_some() {
            return Poll::Ready(None);
        }
        if self.has_room()
            && let Some((tag, (request, since, reply))) = self.unsent.pop_first()
        {
            self.unanswered.insert(tag, (reply, self.refusals));
            return Poll::Ready(Some(request.stamped(tag, since.elapsed())));
        }
        self.sending = Some(context.waker().clone());
        Poll::Pending
    }

    fn deliver(&mut self, answer: Q::Answer) {
        let (tag, problem) = Q::heading(&answer);
        let (waiting, now) = (self.unanswered.remove(&tag), Instant::now());
        match problem {
            // Even if nobody is waiting. A stream of resends that the first calls overtake would never widen.
            None => {
                self.window.served(now);
                self.release();
            }
            Some(problem) if problem.code() == Code::Busy && waiting.is_some() => {
                self.refusals += 1;
                self.window.refused(self.unanswered.len(), now);
                self.held_until.get_or_insert(now + retry_after(problem));
            }
            Some(_) => {}
        }
        while self.unsent.len() > self.places() {
            self.unsent.pop_last();
        }
        // The caller may have just stopped waiting.
        let _ = waiting.map(|(reply, _)| reply.send(answer));
    }

    fn release(&mut self) {
        self.held_until = None;
        self.wake();
    }

    /// Dropping the replies wakes every caller, and each goes to another validator.
    fn close(&mut self, why: Setback) {
        self.broken.get_or_insert(why);
        self.unsent.clear();
        self.unanswered.clear();
        self.wake();
    }

    fn wake(&mut self) {
        self.line.call(self.vacancies());
        let has_news = self.broken.is_some() || (self.has_room() && !self.unsent.is_empty());
        if let Some(waker) = self.sending.take_if(|_| has_news) {
            waker.wake();
        }
    }
}

#[test]
fn a_receipt_widens_the_window_though_its_call_has_had_one_from_elsewhere() {
    let mut outbox = Outbox::<epochal_api::SubmitRequest>::new();
    outbox.window.refused(1, Instant::now());
    outbox.deliver(epochal_api::ReceiptResponse::default());
    assert_eq!(outbox.window.size(), 2);
}
