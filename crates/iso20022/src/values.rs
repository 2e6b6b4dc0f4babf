//! The values that messages share with the ledger: references, banks, amounts and times.

use std::fmt;

use chrono::{DateTime, SecondsFormat};
use compact_str::CompactString;
use epochal_protocol::{BusinessDays, Currency, MemberId, Reference, Time};
use uuid::{Builder, Uuid, Variant};

use crate::components::value_of;
use crate::element::Element;
use crate::xml;

/// A payment's unique end-to-end reference, which is a UUID of version 4. Its bytes are its reference on the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Uetr(Uuid);

impl Uetr {
    /// The reference as a UETR, if it has the form of one.
    pub fn of(reference: Reference) -> Option<Self> {
        let uuid = Uuid::from_bytes(reference.0);
        (uuid.get_version_num() == 4 && uuid.get_variant() == Variant::RFC4122).then_some(Self(uuid))
    }

    /// The UETR of a payment that came with none, from the bank that sends it and its `TxId`.
    ///
    /// It goes by the bank's number and not its BIC, so that a repeat is still known after the BIC has changed.
    pub fn derived(bank: MemberId, transaction: &str) -> Self {
        let material = [&bank.0.to_be_bytes(), transaction.as_bytes()].concat();
        let hash = blake3::derive_key("epochal iso20022 uetr of a transaction id", &material);
        Self(Builder::from_random_bytes(*hash.first_chunk().expect("a hash has 32 bytes")).into_uuid())
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        Self::of(Reference(Uuid::try_parse(text).ok()?.into_bytes()))
    }

    /// Its bytes.
    pub fn reference(self) -> Reference {
        Reference(self.0.into_bytes())
    }
}

impl fmt::Display for Uetr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A bank's identifier, in its long form, so that `BANKDEFF` equals `BANKDEFFXXX`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bic(CompactString);

impl Bic {
    /// From either form.
    pub fn new(text: &str) -> Self {
        Self(CompactString::new(text) + if text.len() == 8 { "XXX" } else { "" })
    }

    /// The same bank, without any branch.
    pub fn head_office(&self) -> Self {
        Self::new(self.0.get(..8).unwrap_or(&self.0))
    }

    /// Whether the two are the same, or one is the other's head office.
    pub fn may_mean(&self, other: &Self) -> bool {
        self == other || *self == other.head_office() || self.head_office() == *other
    }

    /// Its 11 characters.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub(crate) fn agent(&self, name: &'static str) -> Element {
        Element::new(name).with_text("FinInstnId/BICFI", self.as_str())
    }
}

impl fmt::Display for Bic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// A currency, with the decimals that the ledger gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unit {
    /// Its code.
    pub currency: Currency,
    /// The digits after its point.
    pub decimals: u8,
}

impl Unit {
    /// The minor units of an amount that has been checked.
    pub(crate) fn read(self, amount: &Element) -> Result<u64, String> {
        let number = value_of(amount);
        let number = if number.starts_with('.') { &format!("0{number}") } else { number };
        self.currency.minor_units(number, self.decimals)
    }

    /// Writes minor units as major ones, or returns `None` if ISO 20022 cannot state the amount. It allows 18 digits, of
    /// which 5 may be decimals, and codes of three letters.
    pub(crate) fn number(self, minor_units: u128) -> Option<String> {
        let mut text = Currency::major_units(minor_units.try_into().ok()?, self.decimals);
        for _ in 5..self.decimals {
            text.pop().filter(|digit| *digit == '0')?;
        }
        let digits = text.bytes().filter(u8::is_ascii_digit).count();
        let is_iso = matches!(self.currency.code(), [b'A'..=b'Z', b'A'..=b'Z', b'A'..=b'Z', 0]);
        (is_iso && digits <= 18).then_some(text)
    }

    pub(crate) fn amount(self, name: &'static str, minor_units: u128) -> Option<Element> {
        Some(Element {
            currency: Some(self.currency.to_string().into()),
            ..Element::leaf(name, self.number(minor_units)?)
        })
    }
}

/// The id and the time of a message that is written here.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// Up to 35 characters.
    pub id: String,
    /// When it was made.
    pub time: Time,
}

impl Stamp {
    pub(crate) fn group_header(&self) -> Element {
        Element::new("GrpHdr")
            .with_text("MsgId", &*self.id)
            .with(Element::leaf("CreDtTm", date_time(self.time)))
    }

    /// The business header, a head.001.001.02, of the message with this stamp and name.
    pub fn business_header(&self, name: &str, from: &Bic, to: &Bic) -> String {
        let children = [
            Element::new("Fr").with(from.agent("FIId")),
            Element::new("To").with(to.agent("FIId")),
            Element::leaf("BizMsgIdr", &self.id),
            Element::leaf("MsgDefIdr", name),
            Element::leaf("CreDt", date_time(self.time)),
        ];
        xml::file("AppHdr", "head.001.001.02", &children)
    }
}

pub fn date_time(time: Time) -> String {
    let time = i64::try_from(time.0).ok().and_then(DateTime::from_timestamp_micros).unwrap_or_default();
    time.to_rfc3339_opts(SecondsFormat::Micros, false)
}

/// The date of the business day that a time is in.
pub fn business_date(days: &BusinessDays, time: Time) -> String {
    days.day_of(time).date.to_string()
}
