//! One row of the tables `finished` and `waiting`.

use anyhow::{Context, Result};
use epochal_protocol::{
    AccountId, ClientId, Currency, Date, HoldId, MemberId, PaymentId, Position, Reference, Time,
};
use tokio_postgres::Row;

use crate::copy::{Decimal, Field, Rows, Stored};

/// A BIC in its long form. It is no `String`, since each of 100,000 rows a second has two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Bic([u8; 11]);

impl Bic {
    pub fn new(text: &str) -> Option<Self> {
        text.as_bytes().try_into().ok().map(Self)
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("it was made from a whole text")
    }
}

/// A member, under the BIC that an account of its had at the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Bank {
    pub member: MemberId,
    pub bic: Option<Bic>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Party {
    pub account: Option<AccountId>,
    pub bank: Option<Bank>,
}

/// A currency, and the decimals of its minor unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Unit {
    pub currency: Currency,
    pub decimals: u8,
}

impl Unit {
    /// In major units, as SQL reads a `numeric`.
    pub fn format(self, minor_units: i128) -> String {
        Currency::major_units(minor_units, self.decimals)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    Transfer,
    Hold,
    /// What the payee of a hold pays by accepting it.
    Exchange,
    Queued,
    Return,
    Issue,
    Redeem,
    Bond,
    Withdraw,
    Message,
}

impl Kind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Transfer => "transfer",
            Self::Hold => "hold",
            Self::Exchange => "exchange",
            Self::Queued => "queued",
            Self::Return => "return",
            Self::Issue => "issue",
            Self::Redeem => "redeem",
            Self::Bond => "bond",
            Self::Withdraw => "withdraw",
            Self::Message => "message",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Status {
    Held,
    Queued,
    Settled,
    Delivered,
    Rejected,
    Expired,
    Cancelled,
    Refused,
}

impl Status {
    pub fn name(self) -> &'static str {
        match self {
            Self::Held => "held",
            Self::Queued => "queued",
            Self::Settled => "settled",
            Self::Delivered => "delivered",
            Self::Rejected => "rejected",
            Self::Expired => "expired",
            Self::Cancelled => "cancelled",
            Self::Refused => "refused",
        }
    }
}

/// The entry with which a payment began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Beginning {
    pub position: Position,
    pub time: Time,
    pub sender: Option<ClientId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// Of the entry that ended it, or else of the one with which it began.
    pub id: PaymentId,
    pub date: Date,
    pub kind: Kind,
    pub status: Status,
    pub reason: Option<String>,
    pub reference: Option<Reference>,
    pub minor_units: u64,
    /// A message has none, and nor has a refused payment between accounts that do not exist.
    pub unit: Option<Unit>,
    pub payer: Party,
    pub payee: Party,
    /// It is unknown if it lies in a gap.
    pub began: Option<Beginning>,
    pub ended_at: Option<Time>,
    pub expires_at: Option<Time>,
    /// When a queued payment can no longer settle under any protocol version. No entry marks that.
    pub lapses_at: Option<Time>,
    pub hold: Option<HoldId>,
    pub original: Option<PaymentId>,
}

impl Payment {
    /// The columns of `finished`. Those of `waiting` are one more.
    pub const COLUMNS: u16 = 22;

    /// What [`Self::read_queued`] reads, and in its first four columns what [`Beginning::read`] does.
    pub const QUEUED_COLUMNS: &str = "position, began_at, sender, hold, expires_at, lapses_at, uetr, amount::text, currency, \
        payer_account, payer_member, payer_bic, payee_account, payee_member, payee_bic";

    /// Adds the columns of `finished`, in their order.
    pub fn write(&self, rows: &mut Rows) {
        let (parties, began) = ([&self.payer, &self.payee], self.began);
        rows.put(self.id.position.0).put(self.id.index).put(self.date);
        rows.put(began.map(|it| it.time)).put(self.ended_at).put(self.expires_at);
        rows.put(began.map(|it| it.position.0));
        parties.iter().for_each(|party| _ = rows.put(party.account.map(|it| it.0)));
        rows.put(began.and_then(|it| Some(u64::from(it.sender?.0)))).put(self.hold.map(|it| it.0));
        parties.iter().for_each(|party| _ = rows.put(party.bank.map(|it| it.member.0)));
        rows.put(self.reference);
        rows.put(self.unit.map(|unit| Decimal { units: self.minor_units, decimals: unit.decimals }));
        rows.put(self.unit.map(|unit| unit.currency));
        rows.put(self.kind.name()).put(self.status.name()).put(self.reason.as_deref());
        parties.iter().for_each(|party| _ = rows.put(party.bank.and_then(|it| it.bic)));
        rows.put(self.original.map(|id| id.to_string()).as_deref());
    }

    /// Reads a queued payment back. The entries that cancel one or let it lapse do not repeat its terms.
    pub fn read_queued(row: &Row, date: Date) -> Result<Self> {
        let began = Beginning::read(row)?;
        let amount: &str = row.try_get(7)?;
        let decimals = amount.split_once('.').map_or(0, |(_, fraction)| fraction.len() as u8);
        let currency: Currency = row.try_get::<_, &str>(8)?.parse().map_err(anyhow::Error::msg)?;
        let party = |first: usize| {
            let (account, member): (i64, i32) = (row.try_get(first)?, row.try_get(first + 1)?);
            let bic = row.try_get::<_, Option<&str>>(first + 2)?.and_then(Bic::new);
            let bank = Bank { member: MemberId(member as u32), bic };
            anyhow::Ok(Party { account: Some(AccountId(account as u64)), bank: Some(bank) })
        };
        let time = |column: usize| anyhow::Ok(row.try_get::<_, Option<Stored<Time>>>(column)?.map(|it| it.0));
        Ok(Self {
            id: PaymentId { position: began.position, index: 0 },
            date,
            kind: Kind::Queued,
            status: Status::Queued,
            reason: None,
            reference: Some(row.try_get::<_, Stored<Reference>>(6)?.0),
            minor_units: currency.minor_units(amount, decimals).ok().context("a queued amount is damaged")?,
            unit: Some(Unit { currency, decimals }),
            payer: party(9)?,
            payee: party(12)?,
            began: Some(began),
            ended_at: None,
            expires_at: time(4)?,
            lapses_at: time(5)?,
            hold: None,
            original: None,
        })
    }
}

impl Beginning {
    pub fn read(row: &Row) -> Result<Self> {
        Ok(Self {
            position: Position(row.try_get::<_, i64>(0)? as u64),
            time: row.try_get::<_, Stored<Time>>(1)?.0,
            sender: row.try_get::<_, Option<i64>>(2)?.map(|id| ClientId(id as u32)),
        })
    }
}

impl Field for Bic {
    fn write(self, rows: &mut Rows) {
        rows.put_bytes(&self.0);
    }
}
