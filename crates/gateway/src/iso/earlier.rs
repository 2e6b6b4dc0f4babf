//! What an earlier network or release may have done with a transaction that has no UETR. Its key here shows neither.
//!
//! - A payment's UETR follows from its bank's number, and a network that is founded from an export numbers the banks anew. So before
//!   a gateway derives a UETR, it marks that number with a tag of its client's. An export carries the tags, and a payment is then
//!   first looked up under each former number.
//! - Release 0.3.0 refused every such transaction, and had no key to end. So one that was made before the upgrade is refused still.

use std::sync::Arc;
use std::time::Duration;

use epochal_iso20022::{Transaction, Uetr};
use epochal_protocol::{KeyTag, MemberId, Operation, Outcome, RequestId, Sequence, Time};
use futures_util::future::try_join_all;
use tokio::sync::OnceCell;

use crate::error::Error;
use crate::first;
use crate::gateway::Gateway;
use crate::iso::rejections::payment_key;
use crate::past;
use crate::signed::Draft;
use crate::tag::{FAR, Trailer, digest};

/// The ledger can only be asked about one tag at a time. So numbers are marked in rows of so many, and the rows show where to stop.
const ROW: u32 = 16;

/// A fact that holds once its tag is used. The tags follow from the order of these variants, so add new ones last.
#[derive(Clone, Copy, borsh::BorshSerialize)]
enum Mark {
    /// The client's bank has had this number.
    Number(u32),
    /// It has had a number in this row, or in a later one.
    Row(u32),
    /// It may have had a number that is not marked.
    Unnumbered,
    /// The client has had a gateway that needed a UETR.
    NeededUetrs,
}

impl Mark {
    fn tag(self) -> KeyTag {
        KeyTag(digest(&("epochal iso20022 mark", self)))
    }

    async fn make(self, gateway: &Gateway) -> Result<(), Error> {
        let trailer = Trailer { deadline: Time(FAR), tag: self.tag() };
        gateway.outbox().run_errand(&Draft::plain(Operation::Void, Some(trailer))).await.map(drop)
    }

    async fn is_inherited(self, gateway: &Gateway) -> Result<bool, Error> {
        Ok(gateway.outbox().ask(self.tag()).await?.is_some_and(|first| first >= Outcome::INHERITED))
    }
}

/// The numbers that the bank had in earlier networks.
#[derive(Default)]
struct Numbers {
    /// Those that are marked, but for its present one.
    former: Vec<MemberId>,
    /// Whether it may have had others, as it may if the gateways there were of release 0.4.0.
    may_lack_some: bool,
}

impl Numbers {
    /// Marks the present number, and reads the others.
    async fn read(gateway: &Gateway) -> Result<Self, Error> {
        gateway.outbox().gate.pass().await?;
        let own = gateway.bank().await?;
        let marks = (0..=own.0 / ROW).map(Mark::Row).chain([Mark::Number(own.0)]);
        try_join_all(marks.map(|mark| mark.make(gateway))).await?;
        if gateway.network().predecessor().is_none() {
            return Ok(Self::default());
        }
        let (mut former, mut row) = (Vec::new(), 0);
        while Mark::Row(row).is_inherited(gateway).await? {
            let numbers = row * ROW..(row + 1) * ROW;
            let marked =
                try_join_all(numbers.clone().map(|it| Mark::Number(it).is_inherited(gateway))).await?;
            former
                .extend(numbers.zip(marked).filter_map(|(it, is_marked)| is_marked.then_some(MemberId(it))));
            row += 1;
        }
        if former.is_empty() {
            Mark::Unnumbered.make(gateway).await?;
        }
        let may_lack_some = former.is_empty() || Mark::Unnumbered.is_inherited(gateway).await?;
        former.retain(|&number| number != own);
        Ok(Self { former, may_lack_some })
    }
}

/// When the last gateway that needed a UETR had been stopped, if the client had one and the log still shows it.
async fn upgrade_time(gateway: &Gateway) -> Result<Option<Time>, Error> {
    let outbox = gateway.outbox();
    if outbox.gate.pass().await?.has_old_orders {
        // Only the store knows this so far.
        Mark::NeededUetrs.make(gateway).await?;
    } else if outbox.ask(Mark::NeededUetrs.tag()).await?.is_none() {
        return Ok(None);
    }
    let Some(sequence) = outbox.ask(past::Mark::Imported.tag()).await? else { return Ok(None) };
    let id = RequestId { sender: outbox.sender(), sequence: Sequence(sequence) };
    match first::read(gateway.ledger().client(), id).await {
        Err(Error::InDoubt(_)) => Ok(None),
        receipt => Ok(Some(receipt?.entry.time)),
    }
}

/// Both are read for the first transaction that needs them, and never change.
#[derive(Clone, Default)]
pub struct Earlier {
    numbers: Arc<OnceCell<Numbers>>,
    upgrade: Arc<OnceCell<Option<Time>>>,
}

impl Earlier {
    /// Fails [in doubt](Error::InDoubt) if an earlier network may have paid the payment with this `TxId` under another UETR. A payment
    /// that cannot be read has no `message`.
    pub async fn check_unpaid(
        &self,
        gateway: &Gateway,
        id: &str,
        message: Option<&Transaction>,
        wait: Duration,
    ) -> Result<(), Error> {
        let numbers = self.numbers.get_or_try_init(|| Numbers::read(gateway)).await?;
        for &number in &numbers.former {
            let key = payment_key(Uetr::derived(number, id));
            // A key that an earlier network has used is in doubt. One that this network has used is another payment's.
            match gateway.peek(gateway.whole_bank(), &key, wait).await {
                Ok(_) | Err(Error::Ended(_)) => {}
                Err(error) => return Err(error),
            }
        }
        if numbers.may_lack_some
            && let Some(beginning) = gateway.ledger().beginning().await?
            && message.is_none_or(|it| it.may_be_older_than(beginning))
        {
            return Err(Error::InDoubt(
                "it has no UETR and may be older than this network, so an earlier one may have paid it. If that log shows no such \
                 payment, send it as a new one, with a new TxId and times that have a zone"
                    .into(),
            ));
        }
        Ok(())
    }

    /// Whether a gateway of release 0.3.0 may have rejected this very payment or return.
    pub async fn may_have_refused(&self, gateway: &Gateway, message: &Transaction) -> Result<bool, Error> {
        if !message.was_named() {
            return Ok(false);
        }
        let upgrade = self.upgrade.get_or_try_init(|| Box::pin(upgrade_time(gateway))).await?;
        Ok(upgrade.is_some_and(|upgrade| message.may_be_older_than(upgrade)))
    }
}

/// Ledgers hold these for good.
#[test]
fn a_mark_has_the_tag_that_it_always_had() {
    let marks = [Mark::Number(1), Mark::Row(0), Mark::Unnumbered, Mark::NeededUetrs];
    assert_eq!(
        marks.map(|mark| format!("{:.8}", mark.tag().to_string())),
        ["a2b835fa", "77954f6f", "c44f6a75", "8dcf23ee"]
    );
}
