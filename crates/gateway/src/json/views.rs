//! What several answers have in common.

use std::time::{Duration, UNIX_EPOCH};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use epochal_protocol::{AccountId, CurrencyStatus, PaymentId, Position, Reference, Time, codec};
use serde::Serialize;
use utoipa::ToSchema;

use crate::json::ids::Ids;

/// What stands for the payer of new money, and for the payee of redeemed money.
pub const ISSUER: &str = "issuer";

pub fn party(account: AccountId) -> String {
    if account == AccountId::REDEEMED { ISSUER.into() } else { account.printed() }
}

pub fn time(time: Time) -> String {
    humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(time.0)).to_string()
}

/// With the hyphens of a UUID.
pub fn reference(reference: Reference) -> String {
    uuid::Uuid::from_bytes(reference.0).hyphenated().encode_lower(&mut uuid::Uuid::encode_buffer()).to_owned()
}

pub fn receipt(receipt: &epochal_protocol::Receipt) -> String {
    BASE64_STANDARD.encode(codec::encode(receipt))
}

/// One movement, as one account saw it.
#[derive(Serialize, ToSchema)]
pub struct Movement {
    /// Its place in the log. That of a payment is what a return names. Both of its accounts see the same id. After an export, it ends with a part of the network's id.
    #[schema(example = "P12-0")]
    id: String,
    /// One of `transfer`, `return`, `hold`, `accept`, `reject`, `expire`, `message`, `net_credit`, `net_debit`, `issue`, `redeem`, `bond` and `withdraw`.
    kind: &'static str,
    direction: Direction,
    /// The payer's account. For each step of a hold, it is the hold's payer.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    from: Option<String>,
    /// The payee's account.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    to: Option<String>,
    /// In major units.
    amount: String,
    currency: String,
    /// What it added to the account's balance, which leaves out held money. So a hold debits its payer when it is placed, and credits its payee when it is accepted.
    #[schema(example = "-2.50")]
    change: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    reference: Option<String>,
    /// The hold that it is a step of.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    hold: Option<String>,
    /// The id of the payment that it returns.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    original: Option<String>,
    #[schema(format = DateTime)]
    time: String,
}

/// Whether the account is the payee or the payer.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Direction {
    Incoming,
    Outgoing,
}

impl Movement {
    pub fn new(
        movement: &epochal_protocol::Movement,
        (position, at): (Position, Time),
        account: AccountId,
        currency: &CurrencyStatus,
        ids: Ids,
    ) -> Self {
        Self {
            id: ids.show(PaymentId { position, index: movement.index }),
            kind: movement.kind.name(),
            direction: if movement.to == Some(account) { Direction::Incoming } else { Direction::Outgoing },
            from: movement.from.map(AccountId::printed),
            to: movement.to.map(AccountId::printed),
            amount: currency.format(movement.amount.into()),
            currency: currency.currency.to_string(),
            change: currency.format(movement.change(account)),
            reference: movement.reference.map(reference),
            hold: movement.hold.map(|hold| ids.show(hold)),
            original: movement.original.map(|id| ids.show(id)),
            time: time(at),
        }
    }
}
