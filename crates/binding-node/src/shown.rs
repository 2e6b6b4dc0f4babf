//! The core's answers and failures, in the shapes that `sdk/node/src/answers.ts` declares.

use epochal_binding::{self as binding, Failure, Kind};
use epochal_client::{FeedEntry, FeedItem};
use epochal_protocol::codec::encode;
use epochal_protocol::{
    Account, AccountStatement, ApprovalRule, Caps, ClientId, Epoch, Freeze, Hold, Line, Movement, Position,
    Time,
};
use serde::Serialize;

use crate::json::{self, Hex};

/// An entry, with what only the protocol's code should work out from it.
#[derive(Serialize)]
pub struct Entry {
    #[serde(flatten)]
    entry: epochal_protocol::Entry,
    ok: bool,
    movements: Vec<Movement>,
    hold_placed: Option<Hold>,
}

impl From<epochal_protocol::Entry> for Entry {
    fn from(entry: epochal_protocol::Entry) -> Self {
        let ok = entry.request().is_none_or(|(_, outcome)| outcome.is_done());
        Self { ok, movements: entry.movements(), hold_placed: entry.hold_placed(), entry }
    }
}

#[derive(Serialize)]
pub struct Balance {
    account: Option<Account>,
    frozen_by_bank: Freeze,
    frozen_by_governors: Freeze,
    epoch: Epoch,
    position: Position,
    time: Time,
}

impl From<binding::Balance> for Balance {
    fn from(read: binding::Balance) -> Self {
        let binding::Balance { epoch, position, time, account, frozen_by_bank, frozen_by_governors } = read;
        let account = Account::from_record(&account);
        Self { account, frozen_by_bank, frozen_by_governors, epoch, position, time }
    }
}

#[derive(Serialize)]
pub struct Listing<T> {
    items: Vec<T>,
    epoch: Epoch,
    position: Position,
}

impl<T> Listing<T> {
    pub fn of<U>(listing: binding::Listing<U>, show: impl FnMut(U) -> Option<T>) -> Self {
        let binding::Listing { epoch, position, items } = listing;
        Self { items: items.into_iter().filter_map(show).collect(), epoch, position }
    }
}

/// Declares and fills a struct in one, for a shape that only one answer has. `json!` would forget how wide a number is.
macro_rules! object {
    ($($name:ident: $value:expr),* $(,)?) => {{
        #[allow(non_camel_case_types)]
        mod shape {
            #[derive(serde::Serialize)]
            pub struct Object<$($name),*> { $(pub $name: $name),* }
        }
        shape::Object { $($name: $value),* }
    }};
}
pub(crate) use object;

#[derive(Serialize)]
pub struct Limits {
    allowances: Vec<Allowance>,
    approval: Option<ApprovalRule>,
    treasury: Option<ClientId>,
    epoch: Epoch,
    position: Position,
}

#[derive(Serialize)]
struct Allowance {
    client: ClientId,
    caps: Caps,
    spent_today: u64,
}

impl From<binding::Limits> for Limits {
    fn from(binding::Limits { allowances, approval, treasury, epoch, position }: binding::Limits) -> Self {
        let show = |(client, caps, spent_today)| Allowance { client, caps, spent_today };
        Self { allowances: allowances.into_iter().map(show).collect(), approval, treasury, epoch, position }
    }
}

pub fn feed_page(binding::Entries { entries, next, epoch, position }: binding::Entries) -> impl Serialize {
    let items: Vec<FeedItem> =
        entries.into_iter().flat_map(|(entry, accounts)| FeedEntry { entry, accounts }.items()).collect();
    object! { items: items, next: next, epoch: epoch, position: position }
}

fn line(
    (position, epoch, time, movement, change, balance): (Position, Epoch, Time, Movement, i128, u64),
) -> Line {
    Line { position, epoch, time, movement, change, balance }
}

pub fn lines(binding::Lines { lines, through, next, epoch }: binding::Lines) -> impl Serialize {
    object! { lines: Vec::from_iter(lines.into_iter().map(line)), through: through, next: next, epoch: epoch }
}

pub fn statement(read: binding::Statement) -> AccountStatement {
    let binding::Statement { opening, lines, closing, mark, time, start, epoch } = read;
    let lines = lines.into_iter().map(line).collect();
    AccountStatement { opening, lines, closing, mark: mark.into(), start: start.into(), time, epoch }
}

/// Its `name` is that of the error's class.
pub fn failure(Failure { message, kind }: Failure) -> String {
    let (mut code, mut errno, mut receipt, mut request) = (None, None, None, None);
    let show = |it: Box<epochal_protocol::Receipt>| object! { bytes: Hex(encode(&it)), entry: Entry::from(it.entry) };
    let name = match kind {
        Kind::Unknown => "OutcomeUnknown",
        Kind::Declined(why) => {
            code = Some(why);
            "Declined"
        }
        Kind::SequenceTaken(other) => {
            receipt = Some(show(other));
            "SequenceTaken"
        }
        Kind::CalledOff(void) => {
            receipt = Some(show(void));
            "CalledOff"
        }
        Kind::KeyReused(other) => {
            request = Some(Hex(other.bytes().to_vec()));
            "KeyReused"
        }
        Kind::Disk(number) => {
            errno = Some(number);
            "DiskError"
        }
        Kind::Malformed => "Malformed",
        Kind::KeyUnusable => "KeyUnusable",
        Kind::Seal => "SealError",
        Kind::NoAccount => "NotFound",
        Kind::Invalid => "Invalid",
        Kind::Expired => "Expired",
        Kind::Conflict(_) => "Conflict",
        Kind::Renewed => "Renewed",
        Kind::Behind(_) | Kind::Retired | Kind::Overruled | Kind::Diverges | Kind::OtherHistory => {
            "TrustError"
        }
    };
    json::write(
        &object! { name: name, message: message, code: code, errno: errno, receipt: receipt, request: request },
    )
}
