//! Finds the UETR of a transaction that came with none, as SEPA's do.
//!
//! Such a payment gets a UETR that follows from its bank and its `TxId`. So each later message can be given the same one, from
//! the same two facts or from the delivery that it names.

use epochal_iso20022::{Bic, Ids, Kind, Transaction, Uetr};
use epochal_protocol::{MemberId, PaymentId};

use crate::error::Error;
use crate::events::{Cursor, Selection};
use crate::iso::desk::{ORIGINAL_MESSAGE, Stop};
use crate::iso::history::Side;
use crate::iso::sender::Sender;

/// The part that a transaction's sender has in the payment, unless it names a delivery.
pub fn side_of(message: &Transaction) -> Side {
    let kind = match message.kind() {
        Kind::Enquiry => message.about().unwrap_or(Kind::CustomerTransfer),
        kind => kind,
    };
    if kind.is_payment() || kind == Kind::Recall { Side::Payer } else { Side::Payee }
}

impl Sender {
    /// The UETR of the bank's own payment with this `TxId`.
    pub async fn own_uetr(&self, id: &str) -> Result<Uetr, Error> {
        Ok(Uetr::derived(self.desk.gateway.bank().await?, id))
    }

    /// Gives a transaction its UETR, if it lacks one.
    pub async fn name(&self, message: &mut Transaction) -> Result<(), Stop> {
        if message.lacks_uetr() {
            let uetr = Box::pin(self.uetr_of(message)).await?;
            message.name(uetr);
        }
        Ok(())
    }

    async fn uetr_of(&self, message: &Transaction) -> Result<Uetr, Stop> {
        if let Some(line) = self.named_delivery(message)
            && let Some(uetr) = self.uetr_at(line).await?
        {
            return Ok(uetr);
        }
        let path = if message.kind().is_payment() { "PmtId/TxId" } else { "OrgnlTxId" };
        match (message.given_id(path), side_of(message)) {
            (Some(id), Side::Payer) => Ok(self.own_uetr(id).await?),
            (Some(id), Side::Payee) => self.received_uetr(message, id).await,
            (None, _) => {
                let problem = "it is none of this caller's deliveries, so give an OrgnlUETR or an OrgnlTxId";
                Err(self.unnamed(message, ORIGINAL_MESSAGE, problem))
            }
        }
    }

    /// A return may be rejected only under a key that its UETR makes, and an enquiry never.
    fn unnamed(&self, message: &Transaction, path: &str, problem: &str) -> Stop {
        let flaw = message.flaw("NOOR", path, problem);
        if matches!(message.kind(), Kind::Return | Kind::Enquiry) {
            Stop::Ambiguous(flaw)
        } else {
            self.unknown(flaw)
        }
    }

    /// The UETR of a line of the caller's accounts.
    async fn uetr_at(&self, line: PaymentId) -> Result<Option<Uetr>, Error> {
        let (gateway, caller) = (&self.desk.gateway, &self.desk.caller);
        if gateway.horizon(caller).await?.position() <= line.position {
            gateway.catch_up().await?;
        }
        if gateway.ledger().client().seen() < line.position {
            return Ok(None);
        }
        let page = gateway.stream().page(caller, Selection::All, Cursor::before_line(line), 1).await?;
        let event = page.events.into_iter().find(|event| event.id() == line);
        Ok(event.and_then(|event| Uetr::of(event.movement.reference?)))
    }

    /// The UETR under which some bank has paid the caller with this `TxId`. Each bank counts its own, so several may have.
    async fn received_uetr(&self, message: &Transaction, id: &str) -> Result<Uetr, Stop> {
        let (desk, ledger) = (&self.desk, self.desk.gateway.ledger());
        desk.gateway.refresh_directory().await?;
        let (directory, addressee) =
            (ledger.directory_through(ledger.client().seen()).await?, message.addressee());
        let banks = match &addressee {
            Some(bic) => ledger.banks_with(bic.as_str()).await?,
            None => (0..directory.members.len() as u32).map(MemberId).collect(),
        };
        let possible = Vec::from_iter(banks.into_iter().map(|bank| (bank, Uetr::derived(bank, id))));
        if let (Some(_), [(_, only)]) = (&addressee, &possible[..]) {
            return Ok(*only);
        }
        // SEPA's banks tell such payments apart by the debtor's bank.
        let debtors_bank = |it: &Transaction, path| it.text(path).map(Bic::new);
        let (named, mut found) = (debtors_bank(message, "OrgnlTxRef/DbtrAgt/FinInstnId/BICFI"), Vec::new());
        for (bank, uetr) in possible {
            for payment in desk.payments(uetr.reference(), Side::Payee).await? {
                if payment.payer == bank
                    && desk.reaches(&payment)
                    && let Some(Ok(sent)) = desk.sealed_in(&payment.placed)?
                    && (named.is_none() || named == debtors_bank(&sent, "DbtrAgt/FinInstnId/BICFI"))
                {
                    found.push(uetr);
                }
            }
        }
        match found[..] {
            [only] if !self.has_come_with_a_uetr(id, named.as_ref()).await? => Ok(only),
            [] => {
                let problem =
                    "no payment that came without a UETR has it, so name the delivery in OrgnlMsgId";
                Err(self.unnamed(message, "OrgnlTxId", problem))
            }
            _ => {
                let problem =
                    "several banks have sent a payment with it, so name one by InstdAgt or OrgnlMsgId";
                Err(Stop::Ambiguous(message.flaw("RC01", "OrgnlTxId", problem)))
            }
        }
    }

    /// Whether the caller was also given a payment with this `TxId` and a UETR of its own, from that debtor's bank if one is named.
    async fn has_come_with_a_uetr(&self, id: &str, debtors_bank: Option<&Bic>) -> Result<bool, Error> {
        let desk = &self.desk;
        for reference in desk.references_with_id(id).await? {
            for payment in desk.payments(reference, Side::Payee).await? {
                if desk.reaches(&payment)
                    && let Some((Ids { transaction, customers_banks: [bank, _], .. }, None)) =
                        desk.ids(&payment).await?
                    && transaction.is_none_or(|own| own == id)
                    && debtors_bank.zip(bank).is_none_or(|(named, bank)| bank.may_mean(named))
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
