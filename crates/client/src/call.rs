//! A submission or a reading, from its beginning to its turn on some validator's stream.
//!
//! An overload leaves millions waiting here. So a call holds little, and all that its turn needs is made when that comes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use epochal_api::problem::Code;
use epochal_protocol::Position;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Error;
use crate::asking::Kind;
use crate::connection::Connection;
use crate::routes::Routes;
use crate::stream::Stream;
use crate::streamed::Streamed;

pub struct Call {
    pub kind: Kind,
    /// The client's older calls have lower numbers, and go first.
    pub age: u64,
    pub since: Instant,
    /// The highest position that the client had verified when it began.
    pub seen: Position,
    pub was_held_back: AtomicBool,
}

impl Call {
    /// Waits until the validator of choice has room.
    pub async fn take_turn<Q: Streamed>(
        &self,
        routes: &Mutex<Routes>,
        stream_of: impl Fn(&Connection) -> Option<Arc<Stream<Q>>>,
    ) -> Option<Arc<Connection>> {
        let mut choice = self.choose(routes)?;
        while let Some(place) = stream_of(&choice).and_then(|stream| stream.line_up(self.age)) {
            self.was_held_back.store(true, Relaxed);
            place.await;
            let caller = std::mem::replace(&mut choice, self.choose(routes)?);
            if Arc::ptr_eq(&caller, &choice) {
                break;
            }
        }
        Some(choice)
    }

    fn choose(&self, routes: &Mutex<Routes>) -> Option<Arc<Connection>> {
        let (mut routes, now) = (routes.lock(), Instant::now());
        let usual = routes.choose(&[], now)?;
        let other =
            (self.kind == Kind::Resend).then(|| routes.choose(std::slice::from_ref(&usual.endpoint), now));
        Some(other.flatten().unwrap_or(usual))
    }

    /// A call that was held back may never have been refused itself, but the cause is the same.
    pub fn after_turn<T>(&self, answer: Result<Option<T>, Error>) -> Result<Option<T>, Error> {
        self.was_held_back.fetch_or(matches!(answer, Ok(None)), Relaxed);
        answer.map_err(|error| match error {
            Error::Unknown { code: None, .. } if self.was_held_back.load(Relaxed) => held_back(),
            error => error,
        })
    }
}

pub fn held_back() -> Error {
    Error::Unknown { code: Some(Code::Busy), reason: "the validator is busy".into() }
}
