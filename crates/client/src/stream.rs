//! Many submissions over one gRPC stream.
//!
//! The oldest always leaves first, and when the validator says that it is busy, new requests are held back
//! along with the refused ones. Otherwise new ones would take each place that came free, and the sender's
//! lowest sequence could starve until it blocked the whole window.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use epochal_api::problem::Code;
use epochal_api::{ReceiptResponse, SubmitRequest};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

use crate::bearer::Api;
use crate::setback::{Setback, retry_after};
use crate::window::Window;

pub struct SubmitStream {
    outbox: Arc<Mutex<Outbox>>,
    task: JoinHandle<()>,
}

/// Holds only what some caller is waiting for. A request's age is its tag.
struct Outbox {
    unsent: BTreeMap<u64, (Bytes, Instant, Reply)>,
    unanswered: BTreeMap<u64, Reply>,
    window: Window,
    /// Nothing leaves until then, or until a receipt shows that there is room.
    held_until: Option<Instant>,
    sending: Option<Waker>,
    broken: Option<Setback>,
}

type Reply = oneshot::Sender<ReceiptResponse>;

impl SubmitStream {
    pub fn open(api: Api) -> Self {
        let outbox = Arc::new(Mutex::new(Outbox {
            unsent: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            window: Window::new(),
            held_until: None,
            sending: None,
            broken: None,
        }));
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

    /// Requests leave in order of `age`, the lowest first. Each says how long it has waited `since`.
    pub async fn submit(&self, request: Bytes, age: u64, since: Instant) -> Result<ReceiptResponse, Setback> {
        let (reply, answer) = oneshot::channel();
        self.outbox.lock().push(age, request, since, reply);
        let _withdraw = Withdraw { outbox: &self.outbox, age };
        answer.await.map_err(|_| self.outbox.lock().broken.clone().unwrap_or_else(hung_up))
    }
}

impl Drop for SubmitStream {
    fn drop(&mut self) {
        self.task.abort();
        self.outbox.lock().close(hung_up());
    }
}

/// Takes a request out when its caller stops waiting.
struct Withdraw<'a> {
    outbox: &'a Mutex<Outbox>,
    age: u64,
}

impl Drop for Withdraw<'_> {
    fn drop(&mut self) {
        let mut outbox = self.outbox.lock();
        outbox.unsent.remove(&self.age);
        outbox.unanswered.remove(&self.age);
        outbox.wake();
    }
}

fn hung_up() -> Setback {
    Setback::Broken("it ended the stream".into())
}

async fn exchange(mut api: Api, outbox: &Arc<Mutex<Outbox>>) -> Result<(), tonic::Status> {
    let source = outbox.clone();
    let requests = futures_util::stream::poll_fn(move |context| source.lock().poll_next(context));
    let mut answers = api.submit_stream(requests).await?.into_inner();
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

impl Outbox {
    fn push(&mut self, age: u64, request: Bytes, since: Instant, reply: Reply) {
        if self.broken.is_none() {
            self.unsent.insert(age, (request, since, reply));
            self.wake();
        }
    }

    fn has_room(&self) -> bool {
        self.held_until.is_none() && self.unanswered.len() < self.window.size()
    }

    fn poll_next(&mut self, context: &Context) -> Poll<Option<SubmitRequest>> {
        if self.broken.is_some() {
            return Poll::Ready(None);
        }
        if self.has_room()
            && let Some((tag, (request, since, reply))) = self.unsent.pop_first()
        {
            self.unanswered.insert(tag, reply);
            let waited_ms = since.elapsed().as_millis().try_into().unwrap_or(u32::MAX);
            return Poll::Ready(Some(SubmitRequest { request, tag, waited_ms }));
        }
        self.sending = Some(context.waker().clone());
        Poll::Pending
    }

    fn deliver(&mut self, answer: ReceiptResponse) {
        let Some(reply) = self.unanswered.remove(&answer.tag) else { return };
        match &answer.problem {
            None => {
                self.window.served(Instant::now());
                self.release();
            }
            Some(problem) if problem.code() == Code::Busy => {
                let now = Instant::now();
                self.window.refused(self.unanswered.len(), now);
                self.held_until.get_or_insert(now + retry_after(problem));
            }
            Some(_) => {}
        }
        // The caller may have just stopped waiting.
        let _ = reply.send(answer);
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
        let has_news = self.broken.is_some() || (self.has_room() && !self.unsent.is_empty());
        if let Some(waker) = self.sending.take_if(|_| has_news) {
            waker.wake();
        }
    }
}
