//! Bounds the memory of the answers that callers have yet to take.
//!
//! A long answer is charged to its caller until its last byte has been sent, or its connection has ended. A read that would pass the
//! caller's share, or the sum for all callers, is refused at once. Short answers cost nothing, so balances and look-ups go on.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::response::Response;
use futures_util::StreamExt;
use parking_lot::Mutex;

use crate::error::Error;

const MAX_PER_CALLER: u64 = 256 << 20;
const MAX_IN_ALL: u64 = 2 * MAX_PER_CALLER;
const SHORT: u64 = 16 << 10;
/// About what an answer keeps that is written in parts: a page of a statement's lines, or of the event stream.
const LIST: u64 = 4 << 20;
const EVENT_STREAM: u64 = 512 << 10;

/// The bytes that are charged, by the callers' ids.
#[derive(Clone, Default)]
pub struct Reading(Arc<Mutex<BTreeMap<String, u64>>>);

struct Charge {
    reading: Reading,
    caller: String,
    bytes: u64,
}

impl Drop for Charge {
    fn drop(&mut self) {
        *self.reading.0.lock().get_mut(&self.caller).expect("it was charged") -= self.bytes;
    }
}

/// A whole answer, which the server keeps until it has sent it.
struct Charged {
    bytes: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// What a read takes even before it has an answer.
fn cost_of(path: &str) -> Option<u64> {
    match path.rsplit('/').next()? {
        _ if path.starts_with("/v1/orders/") => None,
        "statement" | "camt.053" | "camt.054" => Some(LIST),
        "stream" => Some(EVENT_STREAM),
        _ => None,
    }
}

impl Reading {
    fn charge(&self, caller: &str, bytes: u64) -> Result<Charge, Error> {
        let mut charged = self.0.lock();
        let (all, own) = (charged.values().sum::<u64>(), charged.entry(caller.into()).or_default());
        if *own + bytes > MAX_PER_CALLER || all + bytes > MAX_IN_ALL {
            let why = "overloaded: too many long answers have yet to be read to their ends";
            return Err(Error::Unavailable(why.into()));
        }
        *own += bytes;
        Ok(Charge { reading: self.clone(), caller: caller.into(), bytes })
    }

    /// The answer of a read of this path, unless there is no room for it.
    pub async fn pass(
        &self,
        caller: &str,
        path: &str,
        read: impl Future<Output = Response>,
    ) -> Result<Response, Error> {
        let ahead = cost_of(path).map(|bytes| self.charge(caller, bytes)).transpose()?;
        let (head, body) = read.await.into_parts();
        let body = match body.size_hint().exact() {
            Some(..=SHORT) => body,
            Some(length) => {
                drop(ahead);
                let _charge = self.charge(caller, length)?;
                let bytes =
                    to_bytes(body, usize::MAX).await.map_err(|why| Error::Unavailable(why.to_string()))?;
                Bytes::from_owner(Charged { bytes, _charge }).into()
            }
            None => {
                let charge = ahead.map_or_else(|| self.charge(caller, LIST), Ok)?;
                Body::from_stream(body.into_data_stream().inspect(move |_| _ = &charge))
            }
        };
        Ok(Response::from_parts(head, body))
    }
}

#[tokio::test]
async fn answers_that_are_not_taken_use_up_their_callers_share_and_no_more() {
    const STATEMENT: &str = "/v1/accounts/0/statement";
    let reading = Reading::default();
    let endless = || Body::from_stream(futures_util::stream::pending::<Result<Bytes, Error>>());
    let read = async |caller, path, body| reading.pass(caller, path, async { Response::new(body) }).await;
    let mut unread = Vec::new();
    for caller in ["first", "second"] {
        for _ in 0..MAX_PER_CALLER / LIST {
            unread.push(read(caller, STATEMENT, endless()).await.unwrap());
        }
        assert!(reading.pass(caller, STATEMENT, async { unreachable!("it was begun") }).await.is_err());
        assert!(read(caller, "/v1/holds", endless()).await.is_err());
        assert!(read(caller, "/v1/accounts/0", "short".into()).await.is_ok());
    }
    assert!(read("third", "/v1/events/stream", endless()).await.is_err());

    unread.pop();
    let page = || Body::from(vec![0; LIST as usize]);
    let being_sent =
        read("third", "/v1/events", page()).await.unwrap().into_body().into_data_stream().next().await;
    assert!(read("third", "/v1/events", page()).await.is_err());
    drop(being_sent);
    assert!(read("third", "/v1/events", page()).await.is_ok());
}
