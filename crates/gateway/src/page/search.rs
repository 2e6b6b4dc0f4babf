//! The one search box. A reference or an id is found in all history, by an index. Any text is also looked for in the latest events.

use std::collections::HashMap;

use axum::Json;
use axum::extract::State;
use epochal_input::parse_reference;
use epochal_protocol::{MovementKind, PaymentId, Reference};
use serde::{Deserialize, Serialize};

use crate::caller::Caller;
use crate::error::Error;
use crate::events::Cursor;
use crate::gateway::Gateway;
use crate::json::input::Options;
use crate::ledger::TIMEOUT;
use crate::page::rows::Row;

/// Each may have details to open, so these take up to a second.
const MAX_SCANNED: usize = 5000;
const MAX_ROWS: usize = 100;

#[derive(Deserialize)]
pub struct Question {
    text: String,
}

#[derive(Serialize)]
pub struct Found {
    /// The newest is first.
    rows: Vec<Row>,
    /// Whether nothing else can match.
    is_complete: bool,
}

pub async fn search(
    State(gateway): State<Gateway>,
    caller: Caller,
    Options(question): Options<Question>,
) -> Result<Json<Found>, Error> {
    let text = question.text.trim().to_lowercase();
    gateway.catch_up_for(&caller).await?;
    let id = gateway.ids().line(&text).ok().and_then(|(id, flaw)| flaw.is_none().then_some(id));
    let reference = match id {
        Some(id) => reference_of(&gateway, id).await?,
        None => parse_reference(&text).ok(),
    };
    let mut events = match reference {
        Some(reference) => gateway.search_so_far(&caller, reference).await?,
        None => Vec::new(),
    };
    let reference = reference.filter(|_| id.is_none_or(|id| events.iter().any(|event| event.id() == id)));
    // A payment's own ids may look like a reference too.
    let (latest, mut is_complete) = gateway.latest_events(&caller, MAX_SCANNED).await?;
    is_complete &= gateway.stream().gaps(&caller).await?.after(Cursor(0)).next().is_none();
    events.extend(latest);
    events.sort_by_key(|event| event.cursor);
    events.dedup_by_key(|event| event.cursor);
    // Each of a netted payment's two steps names both accounts, and changes one.
    events.retain(|event| {
        event.change() != 0
            || !matches!(event.movement.kind, MovementKind::NetCredit | MovementKind::NetDebit)
    });
    let (mut rows, mut endings) = (Vec::new(), HashMap::new());
    for event in events.iter().rev() {
        // A hold has one row, which says how it ended. Only its first step has a name to be found by.
        let hold = (event.movement.hold, event.account);
        if matches!(event.movement.kind, MovementKind::Accept | MovementKind::Reject | MovementKind::Expire) {
            endings.insert(hold, event);
            continue;
        }
        let mut row = Row::of(&gateway, event).await?;
        if let Some(ending) = event.placed.and_then(|_| endings.get(&hold)) {
            row = Row { note: row.note, ..Row::of(&gateway, ending).await? };
        }
        let is_named = reference.is_some() && event.movement.reference == reference;
        if is_named || text.split_whitespace().all(|word| mentions(&row, word)) {
            if rows.len() == MAX_ROWS {
                is_complete = false;
                break;
            }
            rows.push(row);
        }
    }
    Ok(Json(Found { rows, is_complete }))
}

async fn reference_of(gateway: &Gateway, id: PaymentId) -> Result<Option<Reference>, Error> {
    let client = gateway.ledger().client();
    if !(1..=client.seen().0).contains(&id.position.0) {
        return Ok(None);
    }
    let entries = client.log(id.position, 1, TIMEOUT).await?;
    let mut movements = entries.iter().take(1).flat_map(|entry| entry.movements());
    Ok(movements.find(|movement| movement.index == id.index).and_then(|movement| movement.reference))
}

/// An amount may be written as the page shows it, with commas. An account must be named whole.
fn mentions(row: &Row, word: &str) -> bool {
    let texts = [Some(&row.note), row.bic.as_ref(), row.reason.as_ref()];
    let names = [Some(&row.id), Some(&row.account), row.other.as_ref(), Some(&row.currency)];
    let number = word.replace(',', "");
    texts.into_iter().flatten().any(|text| text.to_lowercase().contains(word))
        || names.into_iter().flatten().any(|name| name.eq_ignore_ascii_case(word))
        || (word.len() >= 8 && row.reference.as_ref().is_some_and(|reference| reference.starts_with(word)))
        || row.amount == number
        || row.amount.split('.').next() == Some(&number)
}
