//! A submission or a reading, from its beginning to its turn on some validator's stream.
//!
//! An overload leaves millions waiting here. So a call holds little, and all that its turn needs is made when that comes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use epochal_api::problem::Code;
use epochal_protocol::Position;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::asking::{Asking, Kind};
use crate::connection::Connection;
use crate::routes::Routes;
use crate::stream::Stream;
use crate::streamed::Streamed;
use crate::{Error, limits};

pub struct Call {
    pub kind: Kind,
    /// The client's older calls have lower numbers, and go first.
    pub age: u64,
    pub since: Instant,
    /// The highest position that the client had verified when it began.
    pub seen: Position,
    /// Whether it has had to wait because a validator was busy.
    pub was_held_back: AtomicBool,
}

/// What a call has learned in turns that came to nothing. Few calls have any.
pub type Earlier<'a> = Option<Box<Asking<'a>>>;

impl Call {
    /// Waits until the validator of choice has room.
    pub async fn take_turn<Q: Streamed>(
        &self,
        routes: &Mutex<Routes>,
        earlier: &Earlier<'_>,
        stream_of: impl Fn(&Connection) -> Option<Arc<Stream<Q>>>,
    ) -> Option<Arc<Connection>> {
        let mut choice = self.choose(routes, earlier, &stream_of)?;
        while let Some(place) = stream_of(&choice).and_then(|to| to.line_up(self.age, &self.was_held_back)) {
            place.await;
            let caller = std::mem::replace(&mut choice, self.choose(routes, earlier, &stream_of)?);
            if Arc::ptr_eq(&caller, &choice) {
                break;
            }
        }
        Some(choice)
    }

    /// A validator could keep a line waiting for ever by serving it one at a time. So a call that has waited long goes to
    /// another, unless the next few are busy too.
    fn choose<Q: Streamed>(
        &self,
        routes: &Mutex<Routes>,
        earlier: &Earlier,
        stream_of: impl Fn(&Connection) -> Option<Arc<Stream<Q>>>,
    ) -> Option<Arc<Connection>> {
        let (mut routes, now) = (routes.lock(), Instant::now());
        let mut except = earlier.as_ref().map(|asking| asking.refusers().to_vec()).unwrap_or_default();
        let mut choice = routes.choose(&except, now)?;
        if self.kind == Kind::Resend {
            except.push(choice.endpoint.clone());
            choice = routes.choose(&except, now).unwrap_or(choice);
        }
        let waited = now - self.since;
        let is_hasty = || self.kind == Kind::Read && !choice.endpoint.is_queueing(now);
        let is_overdue = waited >= limits::MAX_PATIENCE || waited >= limits::MIN_PATIENCE && is_hasty();
        let is_crowded =
            || choice.endpoint.was_busy(now) || stream_of(&choice).is_some_and(|to| to.has_line());
        if !is_overdue || !is_crowded() {
            return Some(choice);
        }
        except.push(choice.endpoint.clone());
        Some(routes.choose_idle(&except, now).unwrap_or(choice))
    }

    /// For a call that has only waited for others: if those were told "busy", that is why.
    pub fn has_waited(&self, routes: &Mutex<Routes>) {
        self.was_held_back.fetch_or(routes.lock().lately_told(Instant::now()) == Some(Code::Busy), Relaxed);
    }

    /// The deadline has passed before its turn.
    pub fn expire(&self, routes: &Mutex<Routes>) -> Error {
        let code = routes.lock().lately_told(Instant::now());
        self.explain(Error::Unknown { code, reason: "it was waiting for the calls ahead of it".into() })
    }

    /// Keeps what was learned if there must be another turn.
    pub fn after_turn<'a, T>(
        &self,
        answer: Result<Option<T>, Error>,
        asking: Asking<'a>,
        earlier: &mut Earlier<'a>,
    ) -> Result<Option<(T, u32)>, Error> {
        let answer = answer.map_err(|error| self.explain(error))?.map(|answer| (answer, asking.retries()));
        if answer.is_none() {
            self.was_held_back.store(true, Relaxed);
            *earlier = Some(Box::new(asking));
        }
        Ok(answer)
    }

    /// A call that was held back may never have been refused itself, but the cause is the same.
    fn explain(&self, error: Error) -> Error {
        match error {
            Error::Unknown { code: None, .. } if self.was_held_back.load(Relaxed) => {
                Error::Unknown { code: Some(Code::Busy), reason: "the validator is busy".into() }
            }
            error => error,
        }
    }
}
