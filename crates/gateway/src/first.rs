//! Finds the request that decided a key, from one that only points to it.
//!
//! A repeat or the key file names the first request with the key's tag. That may be an import, which names a request from before there were tags.

use epochal_client::{Client, VerifiedReceipt, import_operation, imported_sequence};
use epochal_protocol::{KeyTag, Operation, Outcome, RequestId, Sequence, Time};

use crate::error::Error;
use crate::ledger::receipt_unless_missing;
use crate::signed::{Draft, Signed, request_of};
use crate::signer::unsigned;
use crate::tag::{FAR, Trailer};

/// What an import says of the sequence that it names. Its deadline has this number, above [`FAR`].
#[derive(Clone, Copy)]
pub enum Origin {
    /// The key's request has it in this log.
    Here = 0,
    /// It is a sequence of an earlier network.
    Former = 1,
    /// The key's request had it, and nothing shows what came of the order.
    Unsure = 2,
}

impl Origin {
    /// The request that uses up an old key's tag.
    pub fn import(self, tag: KeyTag, old: u64) -> Draft {
        Draft::plain(import_operation(Sequence(old)), Some(Trailer { deadline: self.deadline(), tag }))
    }

    fn deadline(self) -> Time {
        Time(FAR + self as u64)
    }
}

/// The key's first request, given the sequence that used its tag. It is [in doubt](Error::InDoubt) if that cannot be read.
pub async fn follow(client: &Client, first: RequestId, tag: KeyTag) -> Result<Signed, Error> {
    follow_from(client, &read(client, first).await?, tag).await
}

/// The same, given that sequence's receipt.
pub async fn follow_from(client: &Client, receipt: &VerifiedReceipt, tag: KeyTag) -> Result<Signed, Error> {
    let (request, id) = (request_of(receipt), request_of(receipt).id());
    let Some(index) = request.tags().position(|it| it == tag) else {
        return Err(Error::Unavailable(format!(
            "sequence {} does not have the key that it is said to have used",
            id.sequence
        )));
    };
    if let Some((_, mut transfers)) = request.plain_transfers().filter(|_| request.transfer_count() > 1) {
        let alone =
            Operation::Transfers { all_or_nothing: false, transfers: Vec::from_iter(transfers.nth(index)) };
        let trailer = request.deadline().map(|deadline| Trailer { deadline, tag });
        return Ok(Signed::of_item(None, unsigned(id, &alone, trailer)?, receipt, index as u32));
    }
    match (imported_sequence(&request.operation()), request.deadline()) {
        (None, _) => Ok(Signed::read_from(receipt)),
        (Some(sequence), Some(it)) if it == Origin::Here.deadline() => {
            Ok(Signed::read_from(&read(client, RequestId { sequence, ..id }).await?))
        }
        (Some(old), Some(it)) if it == Origin::Former.deadline() => Err(in_an_earlier_network(old.0)),
        (Some(old), _) => Err(Error::InDoubt(format!(
            "an earlier release signed this key's order as sequence {old}, and nothing shows what came of it. Nothing more is \
             paid under this key; if the account's statement lacks the order, give it under a new key"
        ))),
    }
}

/// The receipt of a request that had the key.
pub async fn read(client: &Client, id: RequestId) -> Result<VerifiedReceipt, Error> {
    if let Some(old) = id.sequence.0.checked_sub(Outcome::INHERITED) {
        return Err(in_an_earlier_network(old));
    }
    receipt_unless_missing(client, id).await?.ok_or_else(|| {
        Error::InDoubt(format!(
            "this key is used, and no endpoint has the entry of its sequence {}. Nothing more is paid under this key; ask again, \
             and if that entry is waived and the bank's books lack the order, give it under a new key",
            id.sequence
        ))
    })
}

fn in_an_earlier_network(sequence: u64) -> Error {
    Error::InDoubt(format!(
        "sequence {sequence} of an earlier network used this key, so nothing is paid under it here. A refused rejection of hold \
         2^62 + N there is an import, and stands for sequence N. If that log shows no payment before the export, or the export's \
         holds.csv shows a hold that went back to its payer, give the order under a new key"
    ))
}
