//! The audit trail: one line of JSON for each call, which says who did what.
//!
//! A line has only what the gateway itself knows to be harmless. It has no body, query or header, an idempotency key only as its
//! hash, and of a path that was refused only the words of the API. A call adds its line to a buffer, which a thread of its own
//! writes out, so no disk delays a payment. Lines that do not fit are counted, and the trail says so.

use std::collections::HashSet;
use std::io::Write;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use axum::extract::Request;
use axum::http::{Method, StatusCode, Uri};
use epochal_iso20022::{Kind, Status, Uetr};
use epochal_protocol::AccountId;
use epochal_serving::trail;
use parking_lot::{Condvar, Mutex};
use prometheus_client::metrics::counter::Counter;
use sha2::{Digest, Sha256};
use tokio::sync::SetOnce;

use crate::config::Config;
use crate::credentials::Pass;

const WRITE_GAP: Duration = Duration::from_millis(100);
/// What may wait for a disk that has failed or hangs.
const MAX_WAITING_BYTES: usize = 64 << 20;
/// Calls with no credential get so many lines at once, and one more with each write. A flood of them must not push the callers'
/// lines out of the files that are kept.
const STRANGERS_BURST: u32 = 1000;
/// The most orders that one line names, since log shippers cut longer lines. The rest of a call's follow in further lines.
const MAX_NAMED: usize = 1000;
/// A longer number in a path that was refused may be a card's or a customer's account's.
const MAX_REFUSED_NUMBER: u64 = 9_999_999;

pub struct Audit {
    /// The fixed parts of the API's paths.
    words: HashSet<String>,
    waiting: Mutex<Waiting>,
    closing: Condvar,
    closed: SetOnce<()>,
    lost: Counter,
}

#[derive(Default)]
struct Waiting {
    lines: Vec<u8>,
    /// The calls since the last write that have no line, because the buffer was full or they showed no credential.
    lost: u64,
    unlisted_strangers: u64,
    strangers_allowed: u32,
    is_stuck: bool,
    is_closing: bool,
}

enum Sink {
    File { path: PathBuf, kept: u32 },
    StandardOutput,
}

impl Sink {
    fn write(&self, lines: &mut Vec<u8>) -> Result<()> {
        match self {
            Self::File { path, kept } => trail::append(path, *kept, lines).with_context(|| {
                format!("cannot write the audit trail to {}; check `audit.file`", path.display())
            }),
            Self::StandardOutput => {
                trail::write_lines(std::io::stdout().lock(), lines).context("cannot write the audit trail")
            }
        }
    }
}

/// The orders of a call that may have many. Its route finds this among the request's extensions, and names them before it sends any,
/// so that they are in the trail even if the caller hangs up.
#[derive(Clone, Default)]
pub struct Subject(Arc<Mutex<Orders>>);

#[derive(Default)]
enum Orders {
    #[default]
    Unread,
    Batch(Vec<[u8; 16]>),
    /// Each transaction's UETR and status.
    Message(Kind, Vec<(Option<Uetr>, Option<&'static str>)>),
}

impl Subject {
    pub fn set_batch<'a>(&self, keys: impl Iterator<Item = &'a str>) {
        *self.0.lock() = Orders::Batch(keys.map(|key| hash_of(key.as_bytes())).collect());
    }

    pub fn set_message(&self, kind: Kind, uetrs: impl Iterator<Item = Option<Uetr>>) {
        *self.0.lock() = Orders::Message(kind, uetrs.map(|uetr| (uetr, None)).collect());
    }

    pub fn set_answered(&self, kind: Kind, statuses: &[Status]) {
        let named = statuses.iter().map(|status| (status.ids.uetr, Some(status.state.code())));
        *self.0.lock() = Orders::Message(kind, named.collect());
    }
}

impl Orders {
    fn count(&self) -> usize {
        match self {
            Self::Unread => 0,
            Self::Batch(keys) => keys.len(),
            Self::Message(_, named) => named.len(),
        }
    }

    /// The fields of the line that names them from the `first` on.
    fn write(&self, first: usize, line: &mut Vec<u8>) -> std::io::Result<()> {
        let (count, shown) = (self.count(), first..self.count().min(first + MAX_NAMED));
        match self {
            Self::Unread => return Ok(()),
            Self::Batch(keys) => {
                write!(line, r#","count":{count},"keys":["#)?;
                for key in &keys[shown] {
                    write!(line, r#""{:032x}","#, u128::from_be_bytes(*key))?;
                }
            }
            Self::Message(kind, named) => {
                write!(line, r#","message":"{}","count":{count},"transactions":["#, kind.name())?;
                for (uetr, state) in &named[shown] {
                    serde_json::to_writer(&mut *line, &(uetr.map(|uetr| uetr.to_string()), state))?;
                    line.push(b',');
                }
            }
        }
        line.pop_if(|last| *last == b',');
        line.push(b']');
        if first > 0 { write!(line, r#","continued":{first}"#) } else { Ok(()) }
    }
}

/// A call in progress. Its line is written when this is dropped, so a call whose caller hangs up has one too.
pub struct Record<'a> {
    audit: &'a Audit,
    pass: Option<&'a Pass>,
    from: IpAddr,
    began: Instant,
    method: Method,
    uri: Uri,
    key: Option<[u8; 16]>,
    status: Option<StatusCode>,
    subject: Option<Subject>,
}

impl Audit {
    fn new(paths: &[String], lost: Counter) -> Self {
        let words = paths.iter().flat_map(|path| path.split('/')).filter(|word| !word.starts_with('{'));
        let words = words.chain(["treasury", "overview", "flows"]).map(String::from).collect();
        let waiting = Waiting { strangers_allowed: STRANGERS_BURST, ..Waiting::default() }.into();
        Self { words, waiting, closing: Condvar::new(), closed: SetOnce::new(), lost }
    }

    /// It fails if a file that the configuration names cannot be written. The default one may be in a folder that is only read.
    pub fn start(config: &Config, paths: &[String], lost: Counter) -> Result<Arc<Self>> {
        let sink = match config.audit.file.clone().unwrap_or_else(|| config.file.with_extension("audit.log"))
        {
            path if path.as_os_str() == "-" => Sink::StandardOutput,
            path => Sink::File { path, kept: config.audit.keep.get() },
        };
        if config.audit.file.is_some() {
            sink.write(&mut Vec::new())?;
        }
        let audit = Arc::new(Self::new(paths, lost));
        let writer = audit.clone();
        std::thread::Builder::new().name("audit".into()).spawn(move || writer.write_all(&sink))?;
        Ok(audit)
    }

    /// Returns once the last lines are written.
    pub async fn close(&self) {
        self.waiting.lock().is_closing = true;
        self.closing.notify_one();
        self.closed.wait().await;
    }

    /// Whether lines are waiting for a disk that does not take them.
    pub fn is_stuck(&self) -> bool {
        self.waiting.lock().is_stuck
    }

    pub fn begin<'a>(&'a self, request: &mut Request, pass: Option<&'a Pass>, from: IpAddr) -> Record<'a> {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let key = match uri.path().strip_prefix("/v1/orders/") {
            Some(key) => Some(hash_of(&Vec::from_iter(percent_encoding::percent_decode_str(key)))),
            None => request.headers().get("idempotency-key").map(|key| {
                let key = key.as_bytes();
                hash_of(key.strip_prefix(b"\"").and_then(|key| key.strip_suffix(b"\"")).unwrap_or(key))
            }),
        };
        let has_many =
            method == Method::POST && matches!(uri.path(), "/v1/batches" | "/v1/iso20022/messages");
        let subject = has_many.then(|| request.extensions_mut().get_or_insert_default::<Subject>().clone());
        Record { audit: self, pass, from, began: Instant::now(), method, uri, key, status: None, subject }
    }

    fn add(&self, line: &[u8], is_strangers: bool) {
        let mut waiting = self.waiting.lock();
        if is_strangers && waiting.strangers_allowed == 0 {
            waiting.unlisted_strangers += 1;
        } else if waiting.lines.len() + line.len() > MAX_WAITING_BYTES {
            waiting.lost += 1;
            self.lost.inc();
        } else {
            waiting.strangers_allowed -= u32::from(is_strangers);
            waiting.lines.extend_from_slice(line);
        }
    }

    fn write_all(&self, sink: &Sink) {
        let (mut lines, mut is_last) = (Vec::new(), false);
        while !is_last {
            let mut waiting = self.waiting.lock();
            if !waiting.is_closing {
                self.closing.wait_for(&mut waiting, WRITE_GAP);
            }
            is_last = waiting.is_closing;
            waiting.strangers_allowed = STRANGERS_BURST.min(waiting.strangers_allowed + 1);
            // Lines that could not be written are tried again, and the others wait behind them.
            if lines.is_empty() {
                waiting.take(&mut lines);
            }
            drop(waiting);
            if !lines.is_empty() {
                let written = sink.write(&mut lines);
                let was_stuck = std::mem::replace(&mut self.waiting.lock().is_stuck, written.is_err());
                is_last &= !(was_stuck && written.is_ok());
                if let (Err(error), false) = (written, was_stuck) {
                    tracing::error!("{error:#}");
                }
            }
        }
        _ = self.closed.set(());
    }
}

impl Waiting {
    /// Exchanges the lines for an empty buffer, and says in one more which calls have none.
    fn take(&mut self, lines: &mut Vec<u8>) {
        std::mem::swap(&mut self.lines, lines);
        let (lost, strangers) =
            (std::mem::take(&mut self.lost), std::mem::take(&mut self.unlisted_strangers));
        if lost + strangers > 0 {
            let time = humantime::format_rfc3339_millis(SystemTime::now());
            _ = writeln!(lines, r#"{{"time":"{time}","lost":{lost},"unlisted_strangers":{strangers}}}"#);
        }
    }
}

impl Record<'_> {
    pub fn end(mut self, status: StatusCode) {
        self.status = Some(status);
    }

    /// Each piece is either the gateway's own or has been checked, so none needs escaping.
    fn write(&self, line: &mut Vec<u8>) -> std::io::Result<()> {
        let time = humantime::format_rfc3339_millis(SystemTime::now());
        let who = self.pass.map_or(r#""caller":null"#, |pass| &pass.label);
        let is_usual =
            ["GET", "POST", "DELETE", "HEAD", "PUT", "PATCH", "OPTIONS"].contains(&self.method.as_str());
        let method = if is_usual { self.method.as_str() } else { "*" };
        write!(line, r#"{{"time":"{time}",{who},"from":"{}","method":"{method}","path":""#, self.from)?;
        self.write_path(line);
        line.push(b'"');
        if let Some(key) = self.key {
            write!(line, r#","key":"{:032x}""#, u128::from_be_bytes(key))?;
        }
        match self.status {
            Some(status) => write!(line, r#","status":{}"#, status.as_str())?,
            None => line.extend(br#","status":null"#),
        }
        write!(line, r#","ms":{}"#, self.began.elapsed().as_millis() as u64)?;
        if let Some(subject) = &self.subject {
            let (orders, common) = (subject.0.lock(), ..line.len());
            orders.write(0, line)?;
            for first in (MAX_NAMED..orders.count()).step_by(MAX_NAMED) {
                line.extend(b"}\n");
                line.extend_from_within(common);
                orders.write(first, line)?;
            }
        }
        line.write_all(b"}\n")
    }

    fn write_path(&self, line: &mut Vec<u8>) {
        let path = self.uri.path();
        if path.starts_with("/v1/orders/") {
            return line.extend(b"/v1/orders/*");
        }
        // A call succeeds only if each part of its path is one of the API's words or the ledger's ids.
        let has_succeeded = self.status.is_some_and(|status| status.as_u16() < 400);
        for (nth, part) in path.split('/').take(8).enumerate() {
            let is_plain = part.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it));
            let is_harmless = has_succeeded
                || self.audit.words.contains(part)
                || AccountId::parse(part).is_ok_and(|id| id.0 <= MAX_REFUSED_NUMBER);
            line.extend((nth > 0).then_some(b'/'));
            line.extend(if is_plain && is_harmless && part.len() <= 64 { part.as_bytes() } else { b"*" });
        }
    }
}

impl Drop for Record<'_> {
    fn drop(&mut self) {
        let mut line = Vec::with_capacity(256);
        self.write(&mut line).expect("a vector takes any bytes");
        self.audit.add(&line, self.pass.is_none());
    }
}

/// How the trail and the log name an idempotency key.
pub fn hash_of(key: &[u8]) -> [u8; 16] {
    *Sha256::digest(key).first_chunk().expect("it has 32")
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn unwritten() -> Audit {
        Audit::new(&crate::description::paths(), Counter::default())
    }

    fn call(audit: &Audit, path: &str, status: u16) {
        let mut request = Request::get(path).body(Default::default()).unwrap();
        audit.begin(&mut request, None, [127, 0, 0, 1].into()).end(StatusCode::from_u16(status).unwrap());
    }

    fn lines(audit: &Audit) -> Vec<Value> {
        let mut bytes = Vec::new();
        audit.waiting.lock().take(&mut bytes);
        String::from_utf8(bytes).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[test]
    fn a_line_has_nothing_that_a_caller_made_up() {
        let audit = unwritten();
        for (path, status, shown) in [
            ("/treasury/search?text=Jane", 200, "/treasury/search"),
            ("/v1/accounts/123456789012/statement", 200, "/v1/accounts/123456789012/statement"),
            ("/v1/accounts/EP95-1/statement", 403, "/v1/accounts/EP95-1/statement"),
            ("/v1/accounts/4111111111111111", 403, "/v1/accounts/*"),
            ("/v1/accounts/DE89370400440532013000", 400, "/v1/accounts/*"),
            ("/v1/orders/jane-doe", 200, "/v1/orders/*"),
            ("/a-secret-token/\"\\", 404, "/*/*"),
        ] {
            call(&audit, path, status);
            assert_eq!(lines(&audit)[0]["path"], shown);
        }
    }

    #[test]
    fn calls_that_get_no_line_are_counted_in_the_trail() {
        let audit = unwritten();
        (0..STRANGERS_BURST + 7).for_each(|_| call(&audit, "/v1/accounts", 401));
        audit.add(&vec![b' '; MAX_WAITING_BYTES], false);
        audit.add(b"{}\n", false);
        let lines = lines(&audit);
        assert_eq!(lines.len() as u32, STRANGERS_BURST + 2);
        let last = lines.last().unwrap();
        assert_eq!(json!([last["lost"], last["unlisted_strangers"], audit.lost.get()]), json!([1, 7, 1]));
    }
}
