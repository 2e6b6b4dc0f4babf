//! The layouts of the client's answers that the protocol gives no encoding, and the way to them from the client's types.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_client::{AccountLimits, VerifiedBalance, resolver};
use epochal_protocol::state_tree::Record;
use epochal_protocol::{
    Account, AccountId, AccountStatement, ApprovalRule, Caps, ClientId, Entry, Epoch, Freeze, Line,
    MemberDirectory, Movement, Position, Time,
};

use crate::messages::{Directory, Mark, Settings, Waiting};

/// A proved reading of an account. It has a fixed size.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Balance {
    pub epoch: Epoch,
    pub position: Position,
    pub time: Time,
    /// All zeros if there is no such account. Its freeze is both of those below.
    pub account: Record,
    pub frozen_by_bank: Freeze,
    pub frozen_by_governors: Freeze,
}

/// A list, and a proved point of the log that none of it is older than.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Listing<T> {
    pub epoch: Epoch,
    pub position: Position,
    pub items: Vec<T>,
}

/// Who may pay from an account, and which of its payments need approval.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Limits {
    /// Each with what it has spent in this business day.
    pub allowances: Vec<(ClientId, Caps, u64)>,
    pub approval: Option<ApprovalRule>,
    pub treasury: Option<ClientId>,
    pub epoch: Epoch,
    pub position: Position,
}

/// A page of a feed, which is proved to leave nothing out.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Entries {
    /// Each with those of the client's accounts that it names.
    pub entries: Vec<(Entry, Vec<AccountId>)>,
    /// Where to resume.
    pub next: Position,
    pub epoch: Epoch,
    pub position: Position,
}

/// A line's position, epoch and time, its movement, the change in the balance, and the balance after it.
type EncodedLine = (Position, Epoch, Time, Movement, i128, u64);

/// A page of a statement. That it leaves nothing out is one node's word.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Lines {
    pub lines: Vec<EncodedLine>,
    pub through: Position,
    pub next: Option<Position>,
    pub epoch: Epoch,
}

/// A statement that is proved to be whole.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Statement {
    pub opening: u64,
    pub lines: Vec<EncodedLine>,
    pub closing: u64,
    pub mark: Mark,
    pub time: Time,
    pub start: Mark,
    pub epoch: Epoch,
}

/// What a profile's file says.
#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct ProfileRead {
    pub settings: Settings,
    pub client: Option<ClientId>,
    /// A path, or a `pkcs11:` URI.
    pub key: Option<String>,
}

impl From<VerifiedBalance> for Balance {
    fn from(read: VerifiedBalance) -> Self {
        let VerifiedBalance { epoch, position, time, account, frozen_by_bank, frozen_by_governors } = read;
        let account = account.map(Account::to_record).unwrap_or_default();
        Self { epoch, position, time, account, frozen_by_bank, frozen_by_governors }
    }
}

impl<T> Listing<T> {
    pub(crate) fn of<U>(listing: epochal_client::Listing<U>, convert: impl FnMut(U) -> T) -> Self {
        let epochal_client::Listing { items, epoch, position } = listing;
        Self { epoch, position, items: items.into_iter().map(convert).collect() }
    }
}

impl From<AccountLimits> for Limits {
    fn from(AccountLimits { allowances, approval, treasury, epoch, position }: AccountLimits) -> Self {
        let allowances = allowances.iter().map(|each| (each.client, each.caps, each.spent_today)).collect();
        Self { allowances, approval, treasury, epoch, position }
    }
}

fn encoded(lines: Vec<Line>) -> Vec<EncodedLine> {
    lines.into_iter().map(|it| (it.position, it.epoch, it.time, it.movement, it.change, it.balance)).collect()
}

impl From<epochal_client::Lines> for Lines {
    fn from(epochal_client::Lines { lines, epoch, through, next }: epochal_client::Lines) -> Self {
        Self { lines: encoded(lines), through, next, epoch }
    }
}

impl From<AccountStatement> for Statement {
    fn from(
        AccountStatement { opening, lines, closing, mark, start, time, epoch }: AccountStatement,
    ) -> Self {
        Self { opening, lines: encoded(lines), closing, mark: mark.into(), time, start: start.into(), epoch }
    }
}

impl From<epochal_protocol::Mark> for Mark {
    fn from(epochal_protocol::Mark { position, postings, last_line }: epochal_protocol::Mark) -> Self {
        Self { position, postings, last_line }
    }
}

impl From<Mark> for epochal_protocol::Mark {
    fn from(Mark { position, postings, last_line }: Mark) -> Self {
        Self { position, postings, last_line }
    }
}

impl From<MemberDirectory> for Directory {
    fn from(MemberDirectory { overseer, members, removed, scheme }: MemberDirectory) -> Self {
        Self { overseer, members, removed, scheme }
    }
}

impl From<Directory> for MemberDirectory {
    fn from(Directory { overseer, members, removed, scheme }: Directory) -> Self {
        Self { overseer, members, removed, scheme }
    }
}

impl From<resolver::Waiting> for Waiting {
    fn from(resolver::Waiting { payment, expires, set, copies }: resolver::Waiting) -> Self {
        Self { payment, expires, set, copies: copies as u32 }
    }
}

impl From<Waiting> for resolver::Waiting {
    fn from(Waiting { payment, expires, set, copies }: Waiting) -> Self {
        Self { payment, expires, set, copies: copies as usize }
    }
}
