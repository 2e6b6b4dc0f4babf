//! Writes camt.053 and camt.054 from the lines of a proved statement.
//!
//! The ledger takes a hold out of the payer's balance when it is placed. A bank books it when it is accepted. So the booked
//! balance here is the ledger's balance and what is on hold, and a hold that was rejected or expired is no entry.

use epochal_protocol::{AccountId, BusinessDays, Date, Movement, MovementKind, PaymentId, Time};

use crate::element::Element;
use crate::transaction::Transaction;
use crate::values::{Bic, Stamp, Uetr, Unit, business_date, date_time};
use crate::xml;

/// A line of an account's statement.
pub struct Booking {
    /// Its id.
    pub id: PaymentId,
    /// Its entry's time.
    pub time: Time,
    /// What moved.
    pub movement: Movement,
    /// The banks of the payer and the payee, where they are known.
    pub banks: [Option<Bic>; 2],
    /// The pacs.008 or pacs.009 that it settles or returns, if that was checked against the ledger.
    pub payment: Option<Transaction>,
}

/// Which part of which business day a statement is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DayPage {
    /// The day.
    pub date: Date,
    /// From 1.
    pub number: usize,
    /// How many pages the day has.
    pub count: usize,
}

impl DayPage {
    /// The number of a day's statement, which is one above the day before's. It needs no memory, so every gateway gives the same.
    pub fn sequence(date: Date) -> u32 {
        date.0
    }

    fn is_last(self) -> bool {
        self.number == self.count
    }
}

/// A statement or a notification. Its totals come before its entries, and a day may have millions of those. So each line is first
/// [counted](Self::count), and its [entry](Self::write_entry) is written later, between the two halves of the rest.
pub struct Report {
    account: AccountId,
    unit: Unit,
    days: BusinessDays,
    opening: i128,
    available: i128,
    held: i128,
    /// The count and the sum of credits, and of debits.
    totals: [(u64, u128); 2],
    /// Whether some amount was too large or too fine for ISO 20022.
    is_unfit: bool,
    page: Option<DayPage>,
}

impl Report {
    /// Begins with the ledger's balance, and what is on hold, before the first line. Entries get their value dates from `days`.
    pub fn new(account: AccountId, unit: Unit, days: BusinessDays, balance: u64, held: u64) -> Self {
        let (available, held) = (i128::from(balance), i128::from(held));
        let (opening, totals) = (available + held, [(0, 0); 2]);
        Self {
            account,
            unit,
            days,
            opening,
            available,
            held,
            totals,
            is_unfit: unit.number(0).is_none(),
            page: None,
        }
    }

    /// The same as a page of a business day's statement, if it is one.
    #[must_use]
    pub fn on(self, page: Option<DayPage>) -> Self {
        Self { page, ..self }
    }

    /// By how much a movement changes the booked balance. It is an entry unless that is zero.
    pub fn booked_change(&self, movement: &Movement) -> i128 {
        movement.change(self.account) + movement.held_change(self.account)
    }

    /// Adds a line to the balances and the totals. Every line must be counted.
    pub fn count(&mut self, movement: &Movement) {
        self.available += movement.change(self.account);
        self.held += movement.held_change(self.account);
        let change = self.booked_change(movement);
        if change != 0 {
            let (count, sum) = &mut self.totals[usize::from(change < 0)];
            (*count, *sum) = (*count + 1, *sum + change.unsigned_abs());
            self.is_unfit |= self.unit.number(change.unsigned_abs()).is_none();
        }
    }

    /// Appends the entry of a line that was counted, if it has one.
    pub fn write_entry(&self, line: &Booking, out: &mut String) {
        let change = self.booked_change(&line.movement);
        if change != 0
            && let Some(entry) = self.entry(line, change)
        {
            xml::write(&entry, out);
        }
    }

    fn entry(
        &self,
        Booking { id, time, movement, banks, payment }: &Booking,
        change: i128,
    ) -> Option<Element> {
        let id = id.to_string();
        let amount = self.unit.amount("Amt", change.unsigned_abs())?;
        let side = Element::leaf("CdtDbtInd", if change < 0 { "DBIT" } else { "CRDT" });
        let is_return = movement.kind == MovementKind::Return;
        let part = |path| payment.as_ref().and_then(|payment| payment.body.get(path)).cloned();

        let domain = (movement.from.is_some() && movement.to.is_some()).then(|| {
            let family = Element::leaf("Fmly/Cd", if (change < 0) != is_return { "ICDT" } else { "RCDT" });
            Element::leaf("Domn/Cd", "PMNT")
                .with(family.with_text("SubFmlyCd", if is_return { "RRTN" } else { "OTHR" }))
        });
        let uetr = payment.as_ref().map(Transaction::uetr).or(movement.reference.and_then(Uetr::of));
        let other = |kind, text: String| Element::leaf("Prtry/Tp", kind).with_text("Ref", &*text);
        let references = Element::leaf("Refs/AcctSvcrRef", &id)
            .with(part("PmtId/InstrId"))
            .with(part("PmtId/EndToEndId"))
            .with(uetr.map(|uetr| Element::leaf("UETR", uetr.to_string())))
            .with(part("PmtId/TxId"))
            .with(
                movement
                    .reference
                    .filter(|it| Uetr::of(*it).is_none())
                    .map(|it| other("reference", it.to_string())),
            )
            .with(movement.original.map(|original| other("returns", original.to_string())));
        let agents = banks
            .iter()
            .zip(["InstgAgt", "InstdAgt"])
            .filter_map(|(bic, name)| Some(bic.as_ref()?.agent(name)));
        let parties = [("Dbtr", "DbtrAcct"), ("Cdtr", "CdtrAcct")].into_iter().flat_map(|(name, account)| {
            let party = part(name).map(|party| {
                let form = if party.get("FinInstnId").is_some() { "Agt" } else { "Pty" };
                Element::new(name).with(Element { name: form.into(), ..party })
            });
            party.into_iter().chain(part(account))
        });
        let unless_empty = |element: Element| Some(element).filter(|it| !it.children.is_empty());
        let details = Element::new("TxDtls")
            .with(references)
            .with(amount.clone())
            .with(side.clone())
            .with(unless_empty(Element::new("RltdPties").with_all(parties)))
            .with(unless_empty(Element::new("RltdAgts").with_all(agents)))
            .with(part("RmtInf"));
        let entry = Element::leaf("Ntry/NtryRef", &id)
            .with(amount)
            .with(side)
            .with_text("Sts/Cd", "BOOK")
            .with(Element::leaf("BookgDt/DtTm", date_time(*time)))
            .with(Element::leaf("ValDt/Dt", business_date(&self.days, *time)))
            .with_text("AcctSvcrRef", &*id)
            .with(Element::new("BkTxCd").with(domain).with_text("Prtry/Cd", movement.kind.name()))
            .with(Element::new("NtryDtls").with(details));
        Some(entry)
    }

    /// What comes before and after the entries of a period's camt.053. Its last balances are interim ones unless the period is over. Returns `None` if ISO 20022
    /// cannot state one of the amounts.
    pub fn statement(&self, stamp: &Stamp, [from, to]: [Time; 2], is_over: bool) -> Option<[String; 2]> {
        // A balance between two pages is marked as an intermediate one.
        let balance = |code, amount: i128, time, is_between: bool| {
            let kind =
                Element::leaf("Tp/CdOrPrtry/Cd", code).with_text("SubTp/Cd", is_between.then_some("INTM"));
            let amount = self.unit.amount("Amt", amount.try_into().ok()?)?;
            let when = match self.page {
                Some(page) => Element::leaf("Dt/Dt", page.date.to_string()),
                None => Element::leaf("Dt/DtTm", date_time(time)),
            };
            Some(Element::new("Bal").with(kind).with(amount).with_text("CdtDbtInd", "CRDT").with(when))
        };
        let (follows, goes_on) = self.page.map_or((false, false), |page| (page.number > 1, !page.is_last()));
        let [booked, available] = if is_over { ["CLBD", "CLAV"] } else { ["ITBD", "ITAV"] };
        let parts = vec![
            Element::leaf("FrToDt/FrDtTm", date_time(from)).with(Element::leaf("ToDtTm", date_time(to))),
            self.account(),
            balance("OPBD", self.opening, from, follows)?,
            balance(booked, self.available + self.held, to, goes_on)?,
            balance(available, self.available, to, goes_on)?,
        ];
        self.finish(["camt.053.001.08", "BkToCstmrStmt", "Stmt"], stamp, parts)
    }

    /// The same for the camt.054, which has the same entries and no balances.
    pub fn notification(&self, stamp: &Stamp) -> Option<[String; 2]> {
        let parts = vec![self.account()];
        self.finish(["camt.054.001.08", "BkToCstmrDbtCdtNtfctn", "Ntfctn"], stamp, parts)
    }

    fn account(&self) -> Element {
        Element::leaf("Acct/Id/Othr/Id", self.account.0.to_string())
            .with(Element::leaf("Ccy", self.unit.currency.to_string()))
    }

    fn finish(
        &self,
        [name, root, report]: [&'static str; 3],
        stamp: &Stamp,
        parts: Vec<Element>,
    ) -> Option<[String; 2]> {
        let total = |name, (count, sum): (u64, u128)| {
            let total = Element::new(name).with(Element::leaf("NbOfNtries", count.to_string()));
            total.with_text("Sum", self.unit.number(sum).as_deref())
        };
        let [credits, debits] = self.totals;
        let summary = Element::leaf("TxsSummry/TtlNtries/NbOfNtries", (credits.0 + debits.0).to_string())
            .with(total("TtlCdtNtries", credits))
            .with(total("TtlDbtNtries", debits));
        // The pages of one statement share its id.
        let id = self.page.map_or_else(|| stamp.id.clone(), |page| format!("{}-{}", self.account, page.date));
        let pagination = self.page.map(|page| {
            Element::new(if report == "Stmt" { "StmtPgntn" } else { "NtfctnPgntn" })
                .with(Element::leaf("PgNb", page.number.to_string()))
                .with(Element::leaf("LastPgInd", page.is_last().to_string()))
        });
        let content = Element::new(report)
            .with_text("Id", &*id)
            .with(pagination)
            .with(
                self.page.map(|page| Element::leaf("ElctrncSeqNb", DayPage::sequence(page.date).to_string())),
            )
            .with(Element::leaf("CreDtTm", date_time(stamp.time)))
            .with_all(parts)
            .with(summary);
        let frame =
            xml::file("Document", name, &[Element::new(root).with(stamp.group_header()).with(content)]);
        let (before, after) = frame.split_at(frame.len() - format!("</{report}></{root}></Document>").len());
        (!self.is_unfit).then(|| [before.into(), after.into()])
    }
}
