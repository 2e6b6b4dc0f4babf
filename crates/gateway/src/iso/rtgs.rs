//! A pacs.009 that needs no acceptance: it settles at once if its payer can afford it, and otherwise waits in the queue.
//!
//! It is always queued, under the same key as a hold would have, so its UETR pays once in either way. The gateway then asks the ledger
//! to settle it alone. That request needs no key, since a queued payment can settle only once, and a resolver may ask as well.

use epochal_iso20022::{Ids, Message, Reason, State, Status, Transaction};
use epochal_protocol::{MovementKind, Operation, Outcome, QueuedPayment, Refusal, Transfer};

use crate::error::Error;
use crate::iso::desk::Stop;
use crate::iso::sender::{Sender, line};
use crate::iso::sending::check_no_recurrence;
use crate::ledger::TIMEOUT;
use crate::order::Logged;
use crate::outbox::Ran;
use crate::signed::Draft;

impl Sender {
    /// Whether the message is the one that was queued there, in whatever envelope.
    pub async fn was_queued(&self, message: &Transaction, queued: Logged) -> Result<bool, Stop> {
        let gateway = &self.desk.gateway;
        let entry = gateway.ledger().entry_unless_waived(queued.position).await?;
        let opened = entry.as_ref().and_then(|entry| gateway.open(entry.request()?.0).ok());
        let unread = || Stop::InDoubt(format!("{} has its UETR, and can no longer be read", line(queued).id));
        match Message::unpack(&opened.ok_or_else(unread)?) {
            Some(Ok(sent)) if message.repeats(&sent) => check_no_recurrence(message, &sent).map(|()| true),
            _ => Ok(false),
        }
    }

    /// Asks the ledger to settle a queued payment, and gives its status afterwards.
    pub async fn settle_queued(&self, ids: Ids, transfer: Transfer, queued: Logged) -> Result<Status, Stop> {
        let (gateway, payment) = (&self.desk.gateway, QueuedPayment { position: queued.position, transfer });
        if !self.desk.caller.is_read_only() {
            let draft = Draft::plain(Operation::SettleNet { payments: vec![payment] }, None);
            if let Ran::Now(receipt) = gateway.outbox().run_errand(&draft).await? {
                match *receipt.outcome() {
                    Outcome::Done | Outcome::BatchRefused(_, Refusal::NotQueued) => {}
                    Outcome::Refused(why) | Outcome::BatchRefused(_, why) => {
                        return Ok(waiting(ids, queued, Some(why)));
                    }
                    _ => {}
                }
                if receipt.is_done() {
                    let settled =
                        Logged { position: receipt.entry.position, time: receipt.entry.time, hold: None };
                    return Ok(Status {
                        ids,
                        state: State::Settled,
                        reasons: Vec::new(),
                        line: Some(line(settled)),
                    });
                }
            }
        }
        self.queued_status(ids, transfer, queued).await
    }

    /// How a queued payment stands. No entry marks its expiry, so it is rejected once it has left the queue and has no event.
    pub async fn queued_status(&self, ids: Ids, transfer: Transfer, queued: Logged) -> Result<Status, Stop> {
        let (gateway, ledger) = (&self.desk.gateway, self.desk.gateway.ledger());
        let (owner, _) = ledger.own_account(&self.desk.caller, transfer.from).await?;
        ledger.see_all_that_is_final().await?;
        let queue = ledger.client().queued(transfer.from, TIMEOUT).await.map_err(Error::from)?;
        if queue.items.iter().any(|it| it.payment.position == queued.position) {
            return Ok(waiting(ids, queued, None));
        }
        // The events are read second, so they have whatever took it out of the queue.
        self.renew().await?;
        for event in gateway.search_so_far(gateway.whole_bank(), transfer.reference).await? {
            if (event.movement.kind, event.account) == (MovementKind::NetCredit, transfer.from) {
                let set = ledger.entry_unless_waived(event.position).await?;
                if set.is_none_or(|set| set.queued_at(event.movement.index) == Some(queued.position)) {
                    let line = Some(crate::iso::desk::stamp(&event));
                    return Ok(Status { ids, state: State::Settled, reasons: Vec::new(), line });
                }
            }
        }
        if !gateway.stream().gaps(gateway.whole_bank()).await?.is_whole_from(owner, queued.position) {
            return Err(Stop::InDoubt(
                "it has left the queue, and may have settled in waived history".into(),
            ));
        }
        let reason = Reason::new("AM04", "it expired or was cancelled in the queue, and did not settle");
        Ok(Status { ids, state: State::Rejected, reasons: vec![reason], line: Some(line(queued)) })
    }
}

fn waiting(ids: Ids, queued: Logged, why: Option<Refusal>) -> Status {
    let (line, why) = (line(queued), why.map(|why| format!(", since {why}")).unwrap_or_default());
    let reason = Reason::new("NARR", &format!("it is queued as {}{why}", line.id));
    Status { ids, state: State::Pending, reasons: vec![reason], line: Some(line) }
}
