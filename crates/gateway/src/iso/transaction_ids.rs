//! An index, by `TxId`, of the payments that came with a UETR of their own.
//!
//! A message that gives only an `OrgnlTxId` is taken for the payment whose UETR follows from that. Its sender may have meant one of
//! these instead, and nothing but their sealed details shows that they have the id.
//!
//! The index is brought up to date from the stream when such a message comes, so other banks pay nothing for it. Its rows are stored
//! before the cursor that they reach, so a store that goes back only has them made again.
//!
//! An account that the gateway gains brings earlier events. So each set of accounts and clients has a cursor of its own.

use epochal_iso20022::Uetr;
use epochal_protocol::{Reference, codec};
use futures_util::future::try_join_all;
use tokio::time::Instant;

use crate::error::Error;
use crate::events::{Cursor, Event, Selection};
use crate::iso::desk::Desk;
use crate::iso::history::offer_in;
use crate::store::keys::count;
use crate::store::records::Records;
use crate::tag::digest;

const PAGE: usize = 1000;

impl Desk {
    /// The references of all such payments with this id, as far as the stream has come.
    pub async fn references_with_id(&self, id: &str) -> Result<Vec<Reference>, Error> {
        // The store must not show the ids, so it has their pseudonyms. Each key has an index of its own.
        let (Some(space), Some(name)) = (self.gateway.pseudonym(""), self.gateway.pseudonym(id)) else {
            return Ok(Vec::new());
        };
        let (records, asked) =
            (self.gateway.records(&format!("transaction ids {space:.16}")), Some(Instant::now()));
        {
            let mut last = self.ids_indexed.lock().await;
            if *last < asked {
                let began = Instant::now();
                update(self, &records).await?;
                *last = Some(began);
            }
        }
        let rows = records.list(&name.0[..16], None, usize::MAX).await?;
        Ok(rows.iter().filter_map(|(key, _)| key.last_chunk().copied().map(Reference)).collect())
    }
}

async fn update(desk: &Desk, records: &Records) -> Result<(), Error> {
    let bank = desk.gateway.whole_bank();
    // It is shorter than the name with which a row begins, so no search finds it.
    let cursor_key = digest::<15>(&(bank.accounts(), bank.clients()));
    let mut after = Cursor(count(records.get(&cursor_key).await?)?);
    loop {
        let page = desk.gateway.stream().page(bank, Selection::All, after, PAGE).await?;
        let mut rows = Vec::new();
        for event in &page.events {
            rows.extend(row_of(desk, event).await?);
            tokio::task::consume_budget().await;
        }
        try_join_all(rows.iter().map(|row| records.put(row, Vec::new()))).await?;
        if page.next > after {
            after = page.next;
            records.put(&cursor_key, codec::encode(&after)).await?;
        }
        if page.events.len() < PAGE {
            return Ok(());
        }
    }
}

async fn row_of(desk: &Desk, event: &Event) -> Result<Option<Vec<u8>>, Error> {
    let Some(hold) = offer_in(event).filter(|_| event.is_incoming()) else { return Ok(None) };
    if !desk.gateway.keeps(event.account).await? {
        return Ok(None);
    }
    let Some(Ok(message)) = desk.left_in(event)? else { return Ok(None) };
    let (payer, reference) =
        (desk.gateway.ledger().bank_of(hold.transfer.from).await?, hold.transfer.reference);
    let id = message.text("PmtId/TxId").filter(|id| Uetr::derived(payer, id).reference() != reference);
    Ok(id.and_then(|id| desk.gateway.pseudonym(id)).map(|name| [&name.0[..16], &reference.0].concat()))
}
