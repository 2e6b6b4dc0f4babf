//! Closing a business day, the scheme's rules, and indirect participants.

use std::time::{Duration, Instant, SystemTime};

use epochal_iso20022::samples::*;
use epochal_protocol::Date;
use serde_json::{Value, json};

use super::events::{take_post, webhook};
use super::harness::{Api, Banks, Gateway, column, payment, text, with};
use super::iso20022::{A, B, all, inbox, send, statuses};
use super::limits::made_now;
use crate::command::{self, succeeds, until};

const GOVERNOR: &str = "--as 0 --key localnet/governor.key";
const SMALL: &str = "SMALDEFF";

/// A network in a zone where it is about noon, so that today's cut-off can be moved.
fn at_noon() -> Banks {
    let ahead = 12 - (epochal_client::now().0 / 3_600_000_000 % 24).cast_signed();
    Banks::start_with(&format!("--no-gateway --time-zone={ahead:+03}:00"))
}

fn two_banks(settings: &str) -> (Banks, [Gateway; 2], [Api; 2]) {
    let banks = at_noon();
    succeeds(banks.path(), "member set-settlement-accounts 2 --as 0 --key localnet/operator-0.key");
    let gateways =
        [0, 1].map(|bank| banks.gateway_with(bank, &format!("store = 'store-{bank}'\n{settings}")));
    let apis = gateways.each_ref().map(Gateway::api);
    (banks, gateways, apis)
}

/// Has the governors end the present day in two seconds, and returns its date.
fn end_the_day(banks: &Banks) -> String {
    let scheme = command::json(banks.path(), "scheme");
    let (zone, date) = (&scheme["cutoff"]["zone"], text(&scheme["date"]));
    let offset = zone["offset"].as_i64().unwrap();
    let set = |ahead: i64| {
        let seconds = ((epochal_client::now().0 / 1_000_000).cast_signed() + offset + ahead) % 86_400;
        let zone = &text(&zone["name"])[3..];
        command::run(
            banks.path(),
            &format!("governor set-cutoff {seconds}s --time-zone={zone} --from today {GOVERNOR}"),
        )
        .0
    };
    // The ledger refuses a cut-off that has passed by the time that it gets there.
    assert!([2, 5, 20].into_iter().any(|ahead| set(ahead) == 0));
    date.into()
}

fn xml(api: &Api, path: &str) -> String {
    let (status, body) = api.send(path, &[], None).unwrap();
    assert_eq!(status, 200, "{body}");
    body
}

fn cents(amount: &Value) -> i64 {
    text(amount).replace('.', "").parse().unwrap()
}

#[test]
fn a_day_ends_with_its_closing_balances_and_its_statement_comes_in_pages_that_never_change() {
    let (banks, [mut gateway, _payee], [a, b]) = two_banks("");
    banks.write("many.csv", &format!("from,to,amount\n{}", "2,10,0.01\n".repeat(11_000)));
    succeeds(banks.path(), "transfer --batch many.csv");
    assert_eq!([1, 2].map(|number| send(&a, &made_now(number))), ["ACSP"; 2]);
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    let today = a.get(200, "/v1/days/today");
    assert_eq!((&today["is_over"], &today["balances"]), (&json!(false), &json!([])));
    let path = format!("/v1/accounts/2/statement?day={}", text(&today["date"]));
    assert!(text(&a.get(400, &path)["message"]).contains("does not end before"));

    let date = end_the_day(&banks);
    let day = a.get(200, &format!("/v1/days/{date}?wait=60"));
    let closing = json!({ "account": "EP92-2", "currency": "EUR", "balance": "9888.00", "held": "1.00", "booked": "9889.00" });
    assert_eq!(
        (&day["is_over"], &day["balances"][2], &day["sequence"]),
        (&json!(true), &closing, &today["sequence"])
    );
    assert_eq!(send(&b, &pacs002(&[uetr(2)], None)), "ACSC");
    a.post(200, "/v1/payments", "late", &payment("2", "10", "5.00"));
    let next = a.get(200, "/v1/days/today");
    assert_eq!(
        (&next["begins"], next["sequence"].as_u64()),
        (&day["ends"], day["sequence"].as_u64().map(|it| it + 1))
    );
    assert_eq!(a.get(200, "/treasury/flows")["currencies"]["EUR"]["sent"], "6.00");

    let read = || [1, 2].map(|page| with(a.get(200, &format!("{path}&page={page}")), json!({ "mark": "" })));
    let pages = read();
    assert_eq!(pages[1]["day"], json!({ "date": date, "sequence": day["sequence"], "page": 2, "pages": 2 }));
    assert_eq!(
        [&pages[0]["opening"], &pages[0]["closing"], &pages[1]["closing"]],
        [&json!("10000.00"), &pages[1]["opening"], &closing["balance"]]
    );
    let lines = Vec::from_iter(pages.iter().flat_map(|page| page["lines"].as_array().unwrap()));
    assert_eq!((lines.len(), lines.iter().map(|line| cents(&line["change"])).sum()), (11_003, -11_200));
    a.get(404, &format!("{path}&page=3"));
    for wrong in ["day=2027-02-30", "page=1", &format!("day={date}&since=2027-01-01"), "day=9999-12-31"] {
        a.get(400, &format!("/v1/accounts/2/statement?{wrong}"));
    }
    b.get(403, &path);
    // The end of the day before is proved after this one's, for an account with no line in either.
    for date in [date.parse::<Date>().unwrap().previous().unwrap().to_string(), date.clone()] {
        assert_eq!(a.get(200, &format!("/v1/accounts/7/statement?day={date}"))["closing"], "10000.00");
    }

    let [first, last] =
        [1, 2].map(|page| xml(&a, &format!("/v1/iso20022/accounts/2/camt.053?day={date}&page={page}")));
    for (page, place) in [(&first, "1false"), (&last, "2true")] {
        assert_eq!([all(page, "PgNb"), all(page, "LastPgInd")].concat().concat(), place);
        assert_eq!(all(page, "ElctrncSeqNb"), [day["sequence"].to_string()]);
        assert_eq!(page.matches(&format!("<ValDt><Dt>{date}<")).count(), page.matches("<Ntry>").count());
    }
    assert_eq!([&first, &last].map(|page| page.matches("<Cd>INTM</Cd>").count()), [2, 1]);
    assert!(last.contains(r#"<Cd>CLBD</Cd></CdOrPrtry></Tp><Amt Ccy="EUR">9889.00<"#));

    gateway.kill();
    std::fs::remove_dir_all(banks.path().join("store-0")).unwrap();
    gateway.start();
    assert!(read() == pages);
    assert_eq!(a.get(200, "/v1/days/last"), day);
    assert!(
        succeeds(banks.path(), &format!("statement 2 --day {date} --csv"))
            .contains(",,closing,,,,,,9888.00,EUR")
    );
}

#[test]
fn a_reader_of_events_is_told_of_a_days_end_after_its_last_event_and_before_the_next_days() {
    let (banks, _gateways, [a, b]) = two_banks("");
    let date = a.get(200, "/v1/days/today")["date"].take();
    let page = |after: &Value, options: &str| {
        b.get(200, &format!("/v1/events?after={}&through={}&{options}", text(after), text(&date)))
    };
    a.post(200, "/v1/payments", "before", &payment("2", "10", "1.00"));
    let first = page(&json!("0"), "wait=0");
    assert_eq!(column(first["events"].as_array().unwrap(), "amount"), ["10000.00", "1.00"]);
    let empty = json!({ "events": [], "next": first["next"] });
    assert_eq!((first.get("day_end"), &page(&first["next"], "wait=1")), (None, &empty));

    // A reader that waits is woken by the end itself.
    end_the_day(&banks);
    let last = page(&first["next"], "wait=60");
    let end = b.get(200, &format!("/v1/days/{}", text(&date)));
    assert_eq!(
        (&last, &end["balances"][0]["balance"]),
        (&with(empty, json!({ "day_end": end })), &json!("10001.00"))
    );

    // One that comes later gets the same pages.
    a.post(200, "/v1/payments", "after", &payment("2", "10", "2.00"));
    for options in ["wait=0", "wait=5", "limit=2"] {
        assert_eq!([&page(&json!("0"), options), &page(&first["next"], options)], [&first, &last]);
    }
    let tomorrow = text(&date).parse::<Date>().unwrap().next();
    let next = b.get(200, &format!("/v1/events?after={}&through={tomorrow}", text(&last["next"])));
    assert_eq!(
        (column(next["events"].as_array().unwrap(), "amount"), next.get("day_end")),
        (vec!["2.00"], None)
    );
    b.get(400, "/v1/events?through=2027-02-30");
}

#[test]
fn a_network_that_replaces_another_gives_nothing_for_the_days_before_it_began() {
    let banks = Banks::start_with(&format!("--no-gateway --predecessor {}", "1".repeat(64)));
    let gateway = banks.gateway(0);
    let api = gateway.api();
    let earlier = Date(text(&api.get(200, "/v1/days/today")["date"]).parse::<Date>().unwrap().0 - 2);
    for path in ["days/", "accounts/2/statement?day=", "iso20022/accounts/2/camt.053?day="] {
        let refusal = api.get(404, &format!("/v1/{path}{earlier}"));
        assert!(text(&refusal["message"]).contains("the network that it replaces"), "{refusal}");
    }
}

#[test]
fn a_sign_off_has_a_deadline_so_that_it_cannot_undo_a_later_sign_on() {
    let banks = Banks::start_with("--no-gateway");
    let gateway = banks.gateway(1);
    let position = gateway.api().post(200, "/v1/sign-off", "", &json!({}))["position"].take();
    let entry = command::json(banks.path(), &format!("log --from {position} --limit 1"));
    let deadline = entry["content"]["request"]["request"]["deadline"].as_u64();
    let left = deadline.and_then(|it| it.checked_sub(entry["time"].as_u64()?));
    assert!(left.is_some_and(|micros| micros <= 10_000_000), "{entry}");
}

#[test]
fn a_days_end_is_posted_until_it_is_taken_through_a_restart() {
    let banks = at_noon();
    let (listener, webhook) = webhook(&banks, ", day_ends = true");
    let caller = banks.caller("books", &format!("accounts = [5]\n{webhook}"));
    let mut gateway = banks.gateway_with(0, &format!("store = 'store'\n{caller}"));
    let date = end_the_day(&banks);
    let take_day = |status| {
        let mut posts = std::iter::repeat_with(|| take_post(&banks, &listener, status));
        posts.find(|(_, post)| post["type"] == "day.ended").unwrap()
    };
    let failed = take_day(500);
    gateway.kill();
    while listener.accept().is_ok() {}
    gateway.start();
    let (id, post) = take_day(200);
    assert_eq!((&id, &post), (&format!("day_{date}"), &failed.1));
    assert_eq!(column(post["data"]["balances"].as_array().unwrap(), "booked"), ["10000.00"]);
}

#[test]
fn each_of_the_schemes_rules_has_its_reason_code_and_its_count() {
    let (banks, [payer, payee], [a, b]) = two_banks("floors = [{ account = 2, amount = '9000.50' }]");
    let run = |line: &str| succeeds(banks.path(), &format!("governor {line} {GOVERNOR}"));
    assert!(run("set-largest-amount EUR 100.00").contains("which is 100.00 EUR"));
    let of = |number, amount| made_now(number).replace(">1.00<", amount);
    assert_eq!([of(1, ">100.01<"), of(2, ">100.00<")].map(|it| send(&a, &it)), ["RJCT AM02", "ACSP"]);
    assert_eq!(
        a.post(402, "/v1/payments", "large", &payment("3", B, "100.01"))["refusal"],
        "above_largest_amount"
    );

    assert_eq!(b.post(200, "/v1/sign-off", "", &json!({}))["signed_off"], true);
    assert_eq!(
        column(a.get(200, "/v1/directory")["banks"].as_array().unwrap(), "status")[..2],
        ["signed_on", "signed_off"]
    );
    assert_eq!(send(&a, &made_now(3)), "RJCT AB08");
    assert_eq!(send(&b, &pacs002(&[uetr(2)], Some("AC01"))), "RJCT AC01");
    until("the gauge shows it", || payee.metrics().contains(r#"signed_off{bic="BANKDEFFXXX"} 1"#));
    b.post(200, "/v1/sign-on", "", &json!({}));

    run("set-time-limit 4s");
    let directory = a.get(200, "/v1/directory");
    assert_eq!(
        (&directory["time_limit_seconds"], &directory["largest_amounts"][0]["amount"]),
        (&json!(4), &json!("100.00"))
    );
    let written = |time| humantime::format_rfc3339_micros(time).to_string();
    let stale = super::iso20022::one(4, "1.00")
        .replace("2027-01-08T09:30:00Z", &written(SystemTime::now() - Duration::from_secs(5)));
    assert_eq!([stale, made_now(5)].map(|it| send(&a, &it)), ["RJCT AB03", "ACSP"]);
    until("it has timed out", || {
        column(&inbox(&a), "document").into_iter().any(|it| statuses(it) == "RJCT AB05")
    });
    for (gateway, line) in [
        (&payee, "incoming_timeouts_total 1"),
        (&payee, r#"{direction="incoming",counterparty="BANKFRPPXXX",outcome="timed_out",reason="AB05"} 1"#),
        (&payer, r#"{direction="outgoing",counterparty="BANKDEFFXXX",outcome="rejected",reason="AC01"} 1"#),
        (&payer, r#"refusals_total{counterparty="BANKDEFFXXX",reason="payee_signed_off"} 1"#),
        (&payer, r#"balance{account="EP92-2",currency="EUR"} 10000.0"#),
        (&payer, r#"balance_floor{account="EP92-2",currency="EUR"} 9000.5"#),
    ] {
        until(line, || gateway.metrics().contains(line));
    }
}

#[test]
fn an_indirect_participant_pays_and_is_paid_under_its_own_bic_within_its_limit() {
    let banks = Banks::start_with("--no-gateway");
    let (run, operator) = (|line: &str| succeeds(banks.path(), line), "--as 0 --key localnet/operator-0.key");
    run(&format!("governor add-participant {SMALL} --name <b>Small --sponsor 0 {GOVERNOR}"));
    run(&format!("member set-participant-accounts {SMALL} 5 {operator}"));
    run(&format!("limit cap 5 --per-payment 10.00 --per-day 15.00 {operator}"));
    let small = banks.caller("small", "accounts = [5]");
    let (sponsor, other) = (banks.gateway_with(0, &format!("store = 'store-0'\n{small}")), banks.gateway(1));
    let (s, b) = (sponsor.as_caller("small"), other.api());
    let pays = |number, amount, from, to| pacs008("M", &[transfer(&uetr(number), amount, from, to)]);
    let listed = json!({
        "name": "<b>Small", "bic": "SMALDEFFXXX", "member": 0, "is_indirect": true, "status": "signed_on",
        "accounts": [{ "currency": "EUR", "account": "EP83-5" }],
    });
    let directory = b.get(200, "/v1/directory");
    assert_eq!((&directory["banks"][1], &directory["banks"][2]["name"]), (&listed, &json!("bank-1")));

    let sent = [
        pays(1, "10.01", SMALL, B),
        pays(2, "10.00", SMALL, B),
        pays(3, "5.01", SMALL, B),
        pays(4, "1.00", SMALL, A),
    ];
    assert_eq!(sent.map(|it| send(&s, &it)), ["RJCT AM14", "ACSP", "RJCT AM14", "RJCT RC01"]);
    assert_eq!(send(&s, &pays(5, "1.00", A, B)), "RJCT AG01");
    assert_eq!(
        s.post(402, "/v1/payments", "around", &payment("5", "10", "5.01"))["refusal"],
        "above_daily_cap"
    );
    assert!(text(&inbox(&b)[0]["document"]).contains("<InstgAgt><FinInstnId><BICFI>SMALDEFFXXX<"));
    assert_eq!(send(&b, &pacs002(&[uetr(2)], None)), "ACSC");

    assert_eq!([pays(6, "3.00", B, SMALL), pays(7, "4.00", B, SMALL)].map(|it| send(&b, &it)), ["ACSP"; 2]);
    assert_eq!(send(&s, &pacs002(&[uetr(6)], None)), "ACSC");
    s.post(403, "/v1/sign-off", "", &json!({}));
    s.post(200, "/v1/sign-off", "", &json!({ "participant": SMALL }));
    assert_eq!(
        [pays(8, "1.00", B, SMALL), pays(9, "1.00", B, A)].map(|it| send(&b, &it)),
        ["RJCT AB08", "ACSP"]
    );

    // What was on its way when the participant was dropped is still answered, and can be returned.
    run(&format!("governor drop-participant {SMALL} {GOVERNOR}"));
    assert_eq!(send(&s, &pacs002(&[uetr(7)], None)), "ACSC");
    assert_eq!(send(&s, &pacs004("R-1", &uetr(6), "3.00")), "ACSC");
    assert_eq!(send(&b, &pays(10, "1.00", B, SMALL)), "RJCT CNOR");
    assert!(
        !column(&inbox(&b), "type").contains(&"withheld")
            && !column(&inbox(&s), "type").contains(&"withheld")
    );
    assert_eq!(banks.balance(5), 1_000_000 - 1000 + 400);
}

#[test]
fn the_log_says_where_a_slow_orders_time_went_and_nothing_of_a_quick_one() {
    let banks = Banks::start();
    let gateway = banks.gateway(0);
    let (api, order) = (gateway.api(), payment("2", "10", "1.00"));
    let quick = |nth: u32| {
        let (began, paid) = (Instant::now(), api.post(200, "/v1/payments?wait=60", &nth.to_string(), &order));
        (began.elapsed() < Duration::from_secs(1)).then_some(paid)
    };
    let quick = (0..100).find_map(quick).unwrap();
    let _banks = banks.while_down(|| drop(api.post(202, "/v1/payments?wait=2", "slow", &order)));
    let slow = api.post(200, "/v1/payments?wait=60", "slow", &order);
    let log = gateway.log();
    let line = log.lines().find(|line| line.contains(text(&slow["reference"]))).expect(&log);
    let field = |name: &str| -> i64 {
        line.split(' ').find_map(|word| word.strip_prefix(name)?.strip_prefix('=')).unwrap().parse().unwrap()
    };
    assert!([field("signed_ms").max(2000), field("entry_ms"), field("ended_ms")].is_sorted(), "{line}");
    assert_eq!(slow["position"], field("position"));
    assert!(!log.contains(text(&quick["reference"])));
}
