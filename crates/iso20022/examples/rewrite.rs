//! Serves `check`: for each line of hexadecimal digits, reads the message and prints all that a gateway could write for it.

use epochal_iso20022::*;
use epochal_protocol::{AccountId, MemberId, Movement, MovementKind, PaymentId, Position, Reference, Time};
use serde_json::json;

const DAYS: epochal_protocol::BusinessDays = epochal_protocol::BusinessDays::in_utc(0);

fn main() {
    let stamp = Stamp { id: "P1-0".into(), time: Time(1_800_000_000_000_000) };
    for line in std::io::stdin().lines() {
        let (mut flaws, mut written, mut sealed) = (Vec::new(), Vec::new(), Vec::new());
        match Message::read(&hex::decode(line.unwrap()).unwrap()) {
            Err(Unreadable { id, name, flaw }) => {
                written.push(refusal(&stamp, id.as_deref(), name.as_deref(), &flaw));
                flaws.push(flaw.to_string());
            }
            Ok(message) => {
                for transaction in message.transactions {
                    match transaction {
                        Ok(mut transaction) => {
                            if transaction.lacks_uetr() {
                                transaction.name(Uetr::derived(MemberId(1), "TX"));
                            }
                            sealed.push(transaction.pack().map_or(0, |bytes| bytes.len()));
                            written.push(transaction.to_xml());
                            if transaction.kind() == Kind::Status {
                                written.push(passed_on(&stamp, &transaction));
                            }
                            if transaction.kind().is_payment() {
                                written.extend(consequences(&stamp, &transaction));
                            }
                        }
                        Err(refused) => {
                            written
                                .push(status_report(&stamp, &[Status::refused(refused.ids, &refused.flaw)]));
                            flaws.push(refused.flaw.to_string());
                        }
                    }
                }
            }
        }
        println!("{}", json!({ "flaws": flaws, "written": written, "sealed": sealed }));
    }
}

/// What the payer's bank is told of a status.
fn passed_on(stamp: &Stamp, answer: &Transaction) -> String {
    let own = [Reason::quoting(answer.status_code()), Reason::note("a note")];
    let (state, reasons) = (State::Reported(Posting::Unposted), [&own[..], &answer.reasons()].concat());
    answer_report(
        stamp,
        &Status { ids: answer.ids(), state, reasons, line: Some(stamp.clone()) },
        Some(answer),
    )
}

/// The messages that are written once a payment has settled and been returned.
fn consequences(stamp: &Stamp, payment: &Transaction) -> [String; 5] {
    let (unit, bank) = (Unit { currency: "EUR".parse().unwrap(), decimals: 2 }, Bic::new("BANKDEFF"));
    let (id, time) = (PaymentId { position: Position(1), index: 0 }, stamp.time);
    let (report, entries) = {
        let (mut report, mut entries) = (Report::new(AccountId(1), unit, DAYS, 0, 0), String::new());
        for (kind, original) in [(MovementKind::Accept, None), (MovementKind::Return, Some(id))] {
            let (from, to, reference) = (Some(AccountId(0)), Some(AccountId(1)), Some(Reference([7; 16])));
            let movement = Movement { kind, from, to, amount: 5, reference, hold: None, original, index: 0 };
            let banks = [Some(bank.clone()), Some(bank.clone())];
            let payment = original.is_none().then(|| payment.clone());
            report.count(&movement);
            report.write_entry(&Booking { id, time, movement, banks, payment }, &mut entries);
        }
        (report, entries)
    };
    let (ids, reason) = (payment.ids(), Reason::new("AC04", "closed"));
    let returned = Transaction::plain_return(stamp, &DAYS, &ids, unit, 5, &reason).unwrap();
    let status = Status { ids, state: State::Settled, reasons: vec![reason], line: Some(stamp.clone()) };
    [
        stamp.business_header(payment.kind().name(), &bank, &bank),
        status_report(stamp, &[status]),
        returned.to_xml(),
        report.statement(stamp, [time, time], true).unwrap().join(&entries),
        report.notification(stamp).unwrap().join(&entries),
    ]
}
