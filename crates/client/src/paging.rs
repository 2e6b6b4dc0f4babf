//! Reads of page after page, which a liar may make as short or as slow as it likes.
//!
//! So a reader regularly puts a call to another endpoint as well, in the background. If that *trial* gives over twice as
//! many items a second as the reader has been getting, its endpoint *leads*: it is asked first, and alone, for as long as
//! it gives full pages in time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{AccountId, ListId};
use futures_util::future::select_ok;
use futures_util::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::policy::Validator;
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::transport::endpoint::Endpoint;
use crate::transport::pool::Pool;
use crate::transport::{clock, unary};
use crate::{Error, limits};

/// Whether a page that has more after it is shorter than an honest node would usually make it.
pub fn is_scant(items: usize, limit: u32, bytes: usize) -> bool {
    items < limits::PAGE_ENTRIES && (limit == 0 || items < limit as usize) && bytes < limits::SCANT_PAGE_BYTES
}

/// One endpoint's verified answer.
pub struct Page<T> {
    pub content: T,
    pub items: usize,
    /// Where its reader will go on.
    pub next: u64,
    pub has_more: bool,
    pub is_scant: bool,
    /// For a page of the log, the position of the ledger head that proves it. Otherwise 0.
    pub head: u64,
}

impl<T> Page<T> {
    /// It proves that there is something to read before this.
    fn end(&self) -> u64 {
        self.next.saturating_add(self.has_more.into()).max(self.head.saturating_add(1))
    }
}

/// What is read.
#[derive(Clone, Copy, PartialEq)]
pub enum Subject {
    Log,
    List(ListId),
    /// A statement whose lines will be proved to be all.
    Statement(AccountId),
    /// Lines with no such proof. They get no trials, which an endpoint could win and then leave lines out.
    Selection,
}

#[derive(Default)]
struct Reader {
    /// Who gave the latest page.
    source: Option<Arc<Endpoint>>,
    /// With the time for which it is asked alone.
    leader: Option<(Arc<Connection>, Duration)>,
    /// The furthest [end](Page::end) of its pages and its trials.
    end: u64,
    /// Whether it had a backlog at every call between the last two trials, so that its rate is not that of a quiet log.
    was_behind: bool,
    /// Items a second, in that time. The rest is counted since the last trial.
    rate: f64,
    has_caught_up: bool,
    pages: usize,
    items: usize,
    waited: Duration,
}

impl Reader {
    fn claim_trial(&mut self) -> bool {
        let is_due = self.pages >= limits::TRIAL_PAGES && self.waited >= limits::TRIAL_GAP;
        if is_due {
            self.rate = self.items as f64 / self.waited.as_secs_f64();
            self.was_behind = !self.has_caught_up;
            (self.has_caught_up, self.pages, self.items, self.waited) = Default::default();
        }
        is_due
    }
}

/// A reader is known by what it reads, and by where its next page begins.
type Place = (Subject, u64);

/// A client's readers. The one that read last is last.
#[derive(Default)]
pub struct Readers(Mutex<VecDeque<(Place, Arc<Mutex<Reader>>)>>);

impl Readers {
    pub async fn read<T, F>(
        &self,
        pool: &Pool,
        place @ (subject, from): Place,
        deadline: Duration,
        attempt: impl Fn(Arc<Connection>) -> F,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        F: Future<Output = Result<Page<T>, AttemptError>> + Send + 'static,
    {
        if subject == Subject::Selection {
            return Ok(call(pool, subject, deadline, attempt).await?.0.content);
        }
        let began = Instant::now();
        let left = || deadline.saturating_sub(began.elapsed());
        let known = self.0.lock().iter().rfind(|(at, _)| *at == place).map(|(_, reader)| reader.clone());
        let reader = known.unwrap_or_default();
        let is_due = reader.lock().claim_trial();
        {
            let mut reader = reader.lock();
            reader.has_caught_up |= from >= reader.end;
        }
        if is_due && let Some(trial) = trial(pool, &reader, 1, &attempt) {
            tokio::spawn(trial);
        }
        let (leader, mut led) = (reader.lock().leader.clone(), None);
        if let Some((leader, head_start)) = leader
            && pool.endpoints().iter().any(|listed| listed.is(&leader.endpoint))
        {
            // A failure that matters, such as a conflict, is met again by the usual call.
            let page = timeout(head_start.min(deadline / 2), ask_alone(&leader, &attempt)).await;
            led = page.ok().and_then(Result::ok).map(|page| (page, leader.endpoint.clone()));
            if !led.as_ref().is_some_and(|(page, _)| page.has_more && !page.is_scant) {
                reader.lock().leader.take_if(|(now, _)| Arc::ptr_eq(now, &leader));
            }
        }
        let (mut page, source) = match led {
            Some(led) => led,
            None => call(pool, subject, left(), &attempt).await?,
        };
        let is_new = reader.lock().source.replace(source).is_none();
        // It may read no second page, so it waits for a trial of its first.
        if is_new
            && page.is_scant
            && let Some(trial) = trial(pool, &reader, limits::FIRST_TRIAL_WIDTH, &attempt)
            && let Ok(Some(other)) = timeout(left() / 2, trial).await
            && other.items > page.items
        {
            page = other;
        }
        {
            let mut reader = reader.lock();
            reader.pages += 1;
            reader.items += page.items;
            reader.end = page.end().max(reader.end);
            reader.waited += began.elapsed();
        }
        let mut all = self.0.lock();
        all.retain(|(at, _)| *at != place);
        if all.len() == limits::MAX_READERS {
            all.pop_front();
        }
        all.push_back(((subject, page.next), reader));
        Ok(page.content)
    }
}

/// Asks once more if a close has retired the page's proof on its way.
fn ask_alone<T, F>(
    connection: &Arc<Connection>,
    attempt: &dyn Fn(Arc<Connection>) -> F,
) -> impl Future<Output = Result<Page<T>, AttemptError>> + use<T, F>
where
    F: Future<Output = Result<Page<T>, AttemptError>>,
{
    let [first, second] = [(); 2].map(|()| attempt(connection.clone()));
    let in_time = |attempt| timeout(limits::TRIAL_TIMEOUT, attempt).map_err(|_| AttemptError::not_yet());
    async move {
        match in_time(first).await? {
            Err(AttemptError::OutOfStep) => in_time(second).await?,
            answer => answer,
        }
    }
}

/// Asks each of so many other endpoints than the reader's last, if there are any. The first page ends it.
fn trial<T, F>(
    pool: &Pool,
    reader: &Arc<Mutex<Reader>>,
    width: usize,
    attempt: &dyn Fn(Arc<Connection>) -> F,
) -> Option<impl Future<Output = Option<Page<T>>> + use<T, F>>
where
    F: Future<Output = Result<Page<T>, AttemptError>>,
{
    let (mut others, source, reader) = (pool.endpoints(), reader.lock().source.clone()?, reader.clone());
    others.retain(|endpoint| !endpoint.is(&source));
    let first = (clock::seed() as usize).checked_rem(others.len())?;
    others.rotate_left(first);
    let began = Instant::now();
    let ask = |connection: Arc<Connection>| ask_alone(&connection, attempt).map_ok(|page| (page, connection));
    let attempts = others.iter().take(width).map(|endpoint| Box::pin(ask(pool.connection(endpoint))));
    Some(select_ok(attempts).map(move |answer| {
        let ((page, connection), took, mut reader) = (answer.ok()?.0, began.elapsed(), reader.lock());
        reader.end = page.end().max(reader.end);
        if page.items as f64 > 2.0 * reader.rate * took.as_secs_f64() {
            // A liar could hold a page back to stall the next. So one that is short, or only beats a quiet log, earns no time.
            let earns = page.items >= limits::PAGE_ENTRIES && reader.was_behind;
            reader.leader =
                Some((connection, limits::HEAD_START + if earns { 2 * took } else { Duration::ZERO }));
        }
        Some(page)
    }))
}

/// As [`unary::call`], but a scant page is returned only if no better one comes in time. It would otherwise win every race
/// against an honest endpoint's. The log is the exception, since an honest page is scant where one of its files ends.
async fn call<T, F>(
    pool: &Pool,
    subject: Subject,
    deadline: Duration,
    attempt: impl Fn(Arc<Connection>) -> F,
) -> Result<(Page<T>, Arc<Endpoint>), Error>
where
    F: Future<Output = Result<Page<T>, AttemptError>>,
{
    let (scant, can_do_better) = (&Mutex::new(None), subject != Subject::Log && pool.endpoints().len() > 1);
    let ample = unary::call(pool, deadline, |connection| {
        let source = connection.endpoint.clone();
        attempt(connection).map(move |answer| match answer? {
            page if page.is_scant && can_do_better => {
                *scant.lock() = Some((page, source));
                Err(AttemptError::not_yet())
            }
            page => Ok((page, source)),
        })
    });
    match ample.await {
        Err(error @ (Error::Unknown { .. } | Error::Declined { .. })) => scant.lock().take().ok_or(error),
        ample => Ok(ample?.0),
    }
}
