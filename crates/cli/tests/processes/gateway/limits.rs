//! Time limits, business days, and payees that are silent or removed.

use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use epochal_iso20022::samples::*;
use serde_json::{Value, json};

use super::harness::{Api, Banks, Gateway, column, payment, text, with};
use super::iso20022::{B, all, inbox, one, post, report, send, statuses};
use crate::command::{self, succeeds, until};

const DATED: &str = "<IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt>";
const DAY: Duration = Duration::from_secs(86_400);
const GOVERNOR: &str = "--as 0 --key localnet/governor.key";

/// Bank 0 pays from account 2, and bank 1 is paid at account 10.
fn two_banks_with(options: &str) -> (Banks, [Gateway; 2], [Api; 2]) {
    let banks = Banks::start_with(options);
    succeeds(banks.path(), "member set-settlement-accounts 2 --as 0 --key localnet/operator-0.key");
    let gateways = [0, 1].map(|bank| banks.gateway(bank));
    let apis = gateways.each_ref().map(Gateway::api);
    (banks, gateways, apis)
}

fn written(time: SystemTime) -> String {
    humantime::format_rfc3339_micros(time).to_string()
}

fn sleep_until(time: SystemTime) {
    thread::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
}

/// An instant payment of 1.00 whose message is made now.
pub fn made_now(number: u64) -> String {
    one(number, "1.00").replace("2027-01-08T09:30:00Z", &written(SystemTime::now()))
}

/// The same with these elements in place of its date.
fn timed(number: u64, times: &str) -> String {
    made_now(number).replace(DATED, times)
}

fn dated(time: SystemTime) -> String {
    format!("<IntrBkSttlmDt>{}</IntrBkSttlmDt>", &written(time)[..10])
}

fn asking(name: &str, time: SystemTime) -> String {
    format!("{}<SttlmTmReq><{name}>{}</{name}></SttlmTmReq>", dated(time), &written(time)[11..])
}

fn hold_until(end: SystemTime) -> Value {
    with(payment("3", "10", "1.00"), json!({ "expires": written(end) }))
}

fn nothing_settles_after_its_limit(options: &str) {
    let (banks, [mut payer, _payee], [a, b]) = two_banks_with(options);
    let (far, limit) = (SystemTime::now() + DAY, SystemTime::now() + Duration::from_secs(8));
    let open = a.post(200, "/v1/holds", "far", &hold_until(far));
    let end = humantime::parse_rfc3339(text(&open["expires"])).unwrap();
    assert!(end <= far && far < end + Duration::from_secs(32), "{open}");
    let accepted = format!("<AccptncDtTm>{}</AccptncDtTm>", written(limit - Duration::from_secs(10)));
    let [before, during @ ..] = [
        ("wait=0", timed(1, &asking("RjctTm", limit))),
        ("wait=0", timed(2, &asking("TillTm", limit))),
        ("wait=0", timed(3, &accepted)),
        ("wait=0&expires_in=5", made_now(4)),
    ];
    assert_eq!(send(&a, &before.1), "ACSP");

    let banks = banks.while_down(|| {
        thread::scope(|scope| {
            for (options, message) in &during {
                scope.spawn(|| assert_eq!(statuses(&post(&a, options, message)), "PDNG NARR"));
            }
            scope.spawn(|| {
                assert_ne!(a.try_post("/v1/holds?wait=0", "near", &hold_until(limit)).unwrap().0, 200)
            });
        });
        sleep_until(limit);
    });
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "RJCT AB05");
    for is_store_lost in [false, true] {
        if is_store_lost {
            payer.kill();
            std::fs::remove_dir_all(banks.path().join("store-0")).unwrap();
            payer.start();
        }
        for (options, message) in &during {
            assert_eq!(statuses(&post(&a, &options.replace("wait=0", "wait=60"), message)), "RJCT AB03");
        }
        assert_eq!(a.post(402, "/v1/holds?wait=60", "near", &hold_until(limit))["refusal"], "late");
        assert_eq!(a.post(200, "/v1/holds", "far", &hold_until(far)), open);
        a.post(422, "/v1/holds", "far", &hold_until(far + Duration::from_secs(1)));
    }
    assert_eq!(Vec::from_iter(column(&inbox(&a), "document").into_iter().map(statuses)), ["RJCT AB05"]);
    assert_eq!([2, 10].map(|account| banks.balance(account)), [1_000_000; 2]);
}

#[test]
fn no_payment_settles_after_its_time_limit_through_a_halt() {
    nothing_settles_after_its_limit("");
}

#[test]
fn time_limits_are_kept_under_protocol_version_3_too() {
    nothing_settles_after_its_limit("--protocol-version 3");
}

#[test]
fn a_hold_ends_at_the_very_time_that_its_payer_gives_and_has_one_kind_of_end() {
    let (banks, _gateways, [a, _]) = two_banks_with("");
    let end = SystemTime::now() + DAY;
    assert_eq!(a.post(200, "/v1/holds", "exact", &hold_until(end))["expires"], written(end));
    let line = format!("hold --from 3 --to 10 --amount 1.00 --expires-at {}", written(end));
    let held = command::json(banks.path(), &line)["outcome"]["held"].take();
    assert_eq!(held["expires"], end.duration_since(UNIX_EPOCH).unwrap().as_micros() as u64);

    assert_eq!(a.post(402, "/v1/holds", "long", &hold_until(end + 7 * DAY))["refusal"], "hold_too_long");
    for fields in [
        json!({}),
        json!({ "seconds": 0, "deadline": written(end) }),
        json!({ "seconds": 5, "expires": written(end) }),
        json!({ "deadline": written(end), "expires": written(end) }),
    ] {
        a.post(400, "/v1/holds", "unclear", &with(payment("3", "10", "1.00"), fields));
    }
}

#[test]
fn dates_follow_the_business_day_and_nothing_is_paid_before_its_date() {
    // The cut-off was a minute ago, so unless that was just at midnight, the next is tomorrow.
    let last = SystemTime::now() - Duration::from_secs(60);
    let cutoff = last.duration_since(UNIX_EPOCH).unwrap().as_secs();
    let (_banks, _gateways, [a, b]) = two_banks_with(&format!("--cutoff {}s", cutoff % 86_400));
    let today = last + DAY - Duration::from_secs(1);

    assert_eq!(send(&a, &timed(1, &dated(today))), "ACSP");
    assert_eq!(send(&a, &timed(2, &dated(today + DAY))), "RJCT DT01");
    assert_eq!(send(&a, &timed(3, &asking("FrTm", last + DAY / 2))), "RJCT DT01");
    assert_eq!(send(&a, &timed(4, &asking("FrTm", SystemTime::now()))), "ACSP");
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    let amount = "</RtrdIntrBkSttlmAmt>";
    let early = pacs004("R-1", &uetr(1), "0.10").replace(amount, &format!("{amount}{}", dated(today + DAY)));
    assert_eq!(send(&b, &early), "RJCT DT01");

    let paid = b.events().pop().unwrap();
    b.post(200, &format!("/v1/payments/{}/return", text(&paid["id"])), "back", &json!({}));
    let date = &written(today)[..10];
    assert_eq!(all(text(&inbox(&a).pop().unwrap()["document"]), "IntrBkSttlmDt"), [date]);
    assert_eq!(all(&report(&a, 2, "camt.054"), "Dt"), [date; 2]);
    assert_eq!(a.get(200, "/treasury/flows")["since"], cutoff);
}

#[test]
fn a_silent_payee_stops_no_other_payment_and_a_removed_one_is_not_paid() {
    let (banks, _gateways, [a, b]) = two_banks_with("");
    let run = |line: &str| succeeds(banks.path(), line);
    run(&format!("governor set-quota 0 --clients 9 --accounts 9 --windows 9 --holds 4 {GOVERNOR}"));
    assert_eq!([1, 2, 3].map(|number| send(&a, &made_now(number))), ["ACSP", "ACSP", "RJCT AB08"]);
    a.post(200, "/v1/holds", "other", &with(payment("3", "4", "1.00"), json!({ "seconds": 600 })));
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");

    run("validator leave --as 1 --key localnet/operator-1.key");
    run(&format!("governor close {GOVERNOR}"));
    until("it has left", || run("status").contains("left after epoch"));
    run(&format!("governor remove 1 {GOVERNOR}"));
    assert_eq!(send(&a, &made_now(4)), "RJCT CNOR");
    for to in [B, "10"] {
        assert_eq!(a.post(402, "/v1/payments", to, &payment("3", to, "1.00"))["refusal"], "payee_removed");
    }
    assert_eq!(command::json(banks.path(), "directory")["removed"], json!([1]));
    assert_eq!(banks.balance(10), 1_000_100);
}
