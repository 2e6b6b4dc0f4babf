//! A movement, as a row of one of the page's tables.

use epochal_iso20022::Message;
use epochal_protocol::AccountId;
use serde::Serialize;

use crate::error::Error;
use crate::events::Event;
use crate::gateway::Gateway;
use crate::json::views;

const MAX_NOTE_CHARACTERS: usize = 500;

#[derive(Serialize)]
pub struct Row {
    pub id: String,
    pub kind: &'static str,
    pub time: Option<String>,
    pub expires: Option<String>,
    pub account: String,
    pub is_incoming: bool,
    /// The other account, and its bank.
    pub other: Option<String>,
    pub bic: Option<String>,
    pub amount: String,
    pub currency: String,
    pub reference: Option<String>,
    pub reason: Option<String>,
    /// What its sender says of it, which nothing proves.
    pub note: String,
}

impl Row {
    pub async fn of(gateway: &Gateway, event: &Event) -> Result<Self, Error> {
        let movement = event.movement;
        let other = if event.is_incoming() { movement.from } else { movement.to };
        // Opening many details takes long enough to hold payments up.
        tokio::task::consume_budget().await;
        Ok(Self {
            id: gateway.ids().show(event.id()),
            kind: movement.kind.name(),
            time: Some(views::time(event.time)),
            expires: event.placed.map(|hold| views::time(hold.expires)),
            account: event.account.printed(),
            is_incoming: event.is_incoming(),
            other: other.map(AccountId::printed),
            bic: bic(gateway, other).await?,
            amount: gateway.ledger().currency(event.currency).await?.format(movement.amount.into()),
            currency: event.currency.to_string(),
            reference: movement.reference.map(views::reference),
            reason: event.reason.clone(),
            note: gateway.details(event).and_then(Result::ok).map(note).unwrap_or_default(),
        })
    }
}

pub async fn bic(gateway: &Gateway, account: Option<AccountId>) -> Result<Option<String>, Error> {
    let Some(account) = account else { return Ok(None) };
    gateway.ledger().recent_bic_of(account).await
}

fn note(details: Vec<u8>) -> String {
    let text = match Message::unpack(&details) {
        Some(Ok(message)) => {
            let parties = message
                .text("Dbtr/Nm")
                .zip(message.text("Cdtr/Nm"))
                .map(|(from, to)| format!("{from} → {to}"));
            let parts = [
                Some(message.kind().family()),
                parties.as_deref(),
                message.text("RmtInf/Ustrd"),
                message.text("PmtId/EndToEndId"),
            ];
            Vec::from_iter(parts.into_iter().flatten()).join(" · ")
        }
        _ => String::from_utf8(details).unwrap_or_default(),
    };
    text.chars().take(MAX_NOTE_CHARACTERS).collect()
}
