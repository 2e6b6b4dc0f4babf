//! The ids by which a receiver drops repeated webhooks and messages.
//!
//! A network that is founded from an export counts its lines anew, so there each id ends with a part of the network's own.

use epochal_protocol::{NetworkId, PaymentId};

use crate::error::Error;
use crate::store::keys::{Table, under};
use crate::store::records::Records;
use crate::store::transactions::Store;

pub struct DeliveryIds {
    suffix: String,
}

impl DeliveryIds {
    /// A store keeps the form with which it took its first event, or a repetition would come under a new id.
    pub async fn open(
        store: &Store,
        records: &Records,
        network: NetworkId,
        follows_export: bool,
    ) -> Result<Self, Error> {
        let record = records.space("suffixed ids");
        if follows_export && store.scan(under(Table::Events.key(&[]), None), 1).await?.is_empty() {
            record.put(&[], vec![1]).await?;
        }
        let suffix = record.get(&[]).await?.map(|_| format!("-{network:.8}"));
        Ok(Self { suffix: suffix.unwrap_or_default() })
    }

    pub fn of(&self, line: PaymentId) -> String {
        format!("{line}{}", self.suffix)
    }

    /// The line that an id names, with or without its suffix.
    pub fn line_in(&self, id: &str) -> Option<PaymentId> {
        id.strip_suffix(&self.suffix).unwrap_or(id).parse().ok()
    }
}
