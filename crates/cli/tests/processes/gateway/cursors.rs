//! A caller's cursor, through changes of the callers, restores and an upgrade.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, thread};

use serde_json::{Value, json};

use super::batches::{keyed, pay_all};
use super::events::{receive, receiver};
use super::harness::{Api, Banks, column, payment, text, with};
use super::postgres::Postgres;
use crate::command::{fails, succeeds, until};

/// Every event after a cursor, read two at a time, and the cursor to store.
pub fn read_on(api: &Api, after: &str) -> (Vec<Value>, String) {
    let (mut all, mut after) = (Vec::new(), after.to_owned());
    loop {
        let page = api.get(200, &format!("/v1/events?after={after}&limit=2"));
        after = text(&page["next"]).into();
        match page["events"].as_array().unwrap() {
            events if events.is_empty() => return (all, after),
            events => all.extend_from_slice(events),
        }
    }
}

fn transfer(banks: &Banks, to: u64, amounts: &[&str]) {
    for amount in amounts {
        succeeds(banks.path(), &format!("transfer --from 2 --to {to} --amount {amount}"));
    }
}

#[test]
fn a_cursor_means_the_same_in_a_new_store_whether_another_caller_has_come_or_gone() {
    let banks = Banks::start();
    let alone = format!("store = 'store'\n{}", banks.caller("payroll", "accounts = [5]"));
    let with_cards = format!("{alone}{}", banks.caller("cards", "accounts = [10]"));
    let mut cursor = String::from("0");
    for (settings, amounts) in
        [(&with_cards, ["1.00", "2.00"]), (&alone, ["3.00", "4.00"]), (&with_cards, ["5.00", "6.00"])]
    {
        transfer(&banks, 5, &amounts);
        transfer(&banks, 10, &["9.00"; 3]);
        let gateway = banks.gateway_with(0, settings);
        let events;
        (events, cursor) = read_on(&gateway.as_caller("payroll"), &cursor);
        assert_eq!(column(&events, "amount"), amounts);
        drop(gateway);
        fs::remove_dir_all(banks.path().join("store")).unwrap();
    }
}

#[test]
fn a_caller_whose_account_is_opened_later_gets_all_its_events() {
    let banks = Banks::start();
    let settings = format!("store = 'store'\n{}", banks.caller("cards", "accounts = [5, 11]"));
    let gateway = banks.gateway_with(0, &settings);
    transfer(&banks, 5, &["1.00"]);
    let (first, cursor) = read_on(&gateway.as_caller("cards"), "0");
    succeeds(banks.path(), "account open EUR --as 1 --key client-1.key");
    transfer(&banks, 11, &["2.00"]);
    transfer(&banks, 5, &["3.00"]);
    let (rest, _) = read_on(&gateway.as_caller("cards"), &cursor);
    assert_eq!(column(first.iter().chain(&rest), "amount"), ["1.00", "2.00", "3.00"]);
}

#[test]
fn the_events_of_large_entries_come_from_the_store_as_from_memory_though_one_feed_was_followed_later() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let both = banks.caller("both", "clients = [0, 1]");
    let mut gateway = banks.gateway_with(0, &format!("{}\nkey_file = 'keys'", postgres.setting()));
    let reference = "7".repeat(32);
    let order = |nth: usize| {
        let order = payment("2", ["3", "10", "10"][nth % 3], "0.01");
        keyed(nth, if nth % 5 < 2 { with(order, json!({ "reference": reference })) } else { order })
    };
    pay_all(&gateway.api(), "wait=60&mixed=true", &Vec::from_iter((0..700).map(order)));
    transfer(&banks, 10, &["1.00"]);
    gateway.api().events();
    gateway.stop();

    let read = |api: &Api, path: &str, limit: usize| {
        let (mut all, mut after) = (Vec::new(), String::from("0"));
        loop {
            let page = api.get(200, &format!("{path}after={after}&limit={limit}"));
            let events = page["events"].as_array().unwrap();
            all.extend_from_slice(events);
            if events.len() < limit {
                return all;
            }
            after = text(&page["next"]).into();
        }
    };
    let paths = ["/v1/events?".into(), format!("/v1/search?reference={reference}&")];
    let fresh =
        banks.gateway_with(0, &format!("store = 'empty'\nshares_client = true\nkey_file = 'own'\n{both}"));
    let expected = paths.each_ref().map(|path| read(&fresh.as_caller("both"), path, 1000));
    assert!(expected[0].len() > 1400 && expected[1].len() == 560);
    let stored = banks.gateway_with(0, &format!("{}\nkey_file = 'keys'\n{both}", postgres.setting()));
    for limit in [1000, 257, 37] {
        assert!(
            paths.each_ref().map(|path| read(&stored.as_caller("both"), path, limit)) == expected,
            "{limit}"
        );
    }
    let rows = postgres.sql("SELECT count(*) FROM epochal_gateway WHERE key LIKE 'E%'");
    assert!(rows.parse::<u32>().unwrap() < 100, "{rows}");
    assert_eq!(postgres.sql("SELECT bool_or(key LIKE 'x%') FROM epochal_gateway"), "t");
}

#[test]
fn references_move_down_their_tree_while_the_server_allows_only_one_connection() {
    let (banks, postgres) = (Banks::start_with("--no-gateway"), Postgres::new());
    postgres.sql("CREATE ROLE clerk LOGIN; GRANT ALL ON SCHEMA public TO clerk");
    let settings = format!("{}\nkey_file = 'keys'", postgres.setting().replace("bank@", "clerk@"));
    let mut gateway = banks.gateway_with(0, &settings);
    let reference = |nth: usize| format!("{nth:032x}");
    let pay = |keys: std::ops::Range<usize>| {
        let order =
            |nth| keyed(nth, with(payment("2", "10", "0.01"), json!({ "reference": reference(nth) })));
        pay_all(&gateway.api(), "wait=60", &Vec::from_iter(keys.map(order)));
    };
    pay(0..1);
    until("the gateway has one connection", || {
        let end_others = "ALTER ROLE clerk CONNECTION LIMIT 1; SELECT count(pg_terminate_backend(pid)) FROM \
                          (SELECT pid FROM pg_stat_activity WHERE usename = 'clerk' OFFSET 1) AS others";
        postgres.sql(end_others).ends_with('0')
    });
    let mut paid = 1;
    let has_children = r"SELECT count(*) > 200 FROM epochal_gateway WHERE key LIKE 'x\001%'::bytea";
    until("the root is emptied", || {
        pay(paid..paid + 1000);
        paid += 1000;
        postgres.sql(has_children) == "t"
    });
    gateway.stop();
    postgres.sql("ALTER ROLE clerk CONNECTION LIMIT -1");
    gateway.start();
    for nth in (0..paid).step_by(701) {
        let found = gateway.api().get(200, &format!("/v1/search?reference={}", reference(nth)));
        assert_eq!(found["events"].as_array().unwrap().len(), 1, "{nth}");
    }
}

/// All the events, once the store has them. They may come from memory, but the list of holds waits for the store.
fn stored_events(api: &Api) -> Vec<Value> {
    let events = api.events();
    api.get(200, "/v1/holds");
    events
}

/// Lays the events out as format 1 did in a store that came to follow client 1 last. An event begins with its cursor, account and owner.
///
/// It first parts the rows that have both sides of a transfer.
const TO_FORMAT_1: &str = r"
    CREATE VIEW pairs AS SELECT * FROM epochal_gateway
        WHERE CASE WHEN key LIKE 'E%' OR key LIKE 'r%' THEN get_byte(value, 0) <> get_byte(key, length(key) - 1) END;
    INSERT INTO epochal_gateway SELECT set_byte(key, length(key) - 1, get_byte(value, 0)), substr(value, 1, length(value) / 2) FROM pairs;
    UPDATE pairs SET value = substr(value, length(value) / 2 + 1);
    CREATE FUNCTION borsh(n bigint) RETURNS bytea RETURN set_byte(int8send(0), 0, n::int);
    CREATE TABLE old AS SELECT row_number() OVER (ORDER BY get_byte(value, 16), key) AS n, substr(key, 2) AS place, value AS event
        FROM epochal_gateway WHERE key LIKE 'E%';
    DELETE FROM epochal_gateway WHERE key LIKE 'E%';
    INSERT INTO epochal_gateway SELECT 'e' || int8send(n), borsh(n) || substr(event, 9) FROM old;
    INSERT INTO epochal_gateway SELECT 'c', borsh(max(n)) FROM old;
    UPDATE epochal_gateway SET key = substr(key, 1, 17) || int8send(n), value = borsh(n) FROM old
        WHERE key LIKE 'r%' AND substr(key, 18) = place;
    UPDATE epochal_gateway SET value = borsh(n) || substr(event, 9) FROM old WHERE key LIKE 'o%' AND value = event;
    UPDATE epochal_gateway SET key = 'f' || substr(key, 2) WHERE key LIKE 'F%'";

#[test]
fn each_number_that_format_1_gave_leads_to_the_events_after_it_and_any_other_is_refused() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let settings = format!("{}\n{}", postgres.setting(), banks.caller("both", "accounts = [0, 1, 2, 10]"));
    let mut gateway = banks.gateway_with(0, &settings);
    let api = gateway.as_caller("both");
    transfer(&banks, 10, &["1.00", "2.00"]);
    succeeds(banks.path(), "hold --from 2 --to 10 --amount 3.00");
    let (before, holds) = (api.events(), api.get(200, "/v1/holds"));
    gateway.stop();
    postgres.sql(TO_FORMAT_1);
    transfer(&banks, 10, &["4.00"]);
    gateway.start();

    let mut all = api.events();
    assert_eq!((&all[..all.len() - 2], api.get(200, "/v1/holds")), (&before[..], holds));
    let search = format!("/v1/search?reference={}", text(&before.last().unwrap()["reference"]));
    assert_eq!(api.get(200, &search)["events"].as_array().unwrap()[..], before[before.len() - 2..]);

    all[..before.len()].sort_by_key(|event| text(&event["account"]).ends_with("-10"));
    for number in 1..=before.len() {
        let (rest, _) = read_on(&api, &number.to_string());
        assert!(["id", "account"].iter().all(|field| column(&rest, field) == column(&all[number..], field)));
    }
    let refusal = api.get(400, &format!("/v1/events?after={}", before.len() + 1));
    assert!(text(&refusal["message"]).contains("earlier release"));
}

#[test]
fn a_number_is_refused_if_format_1_had_left_one_of_its_callers_feeds_behind() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let with_both = format!("{}\n{}", postgres.setting(), banks.caller("both", "clients = [0, 1]"));
    let number = stored_events(&banks.gateway_with(0, &with_both).as_caller("both")).len();
    transfer(&banks, 10, &["1.00"]);
    stored_events(&banks.gateway_with(0, &postgres.setting()).api());
    postgres.sql(TO_FORMAT_1);
    let refusal =
        banks.gateway_with(0, &with_both).as_caller("both").get(400, &format!("/v1/events?after={number}"));
    assert!(text(&refusal["message"]).contains("events of client 1"));
}

#[test]
fn a_gateway_does_not_start_with_a_webhook_after_a_number_that_its_store_lacks() {
    let banks = Banks::start();
    banks.write("secret", &"A".repeat(32));
    let webhook =
        "clients = [0]\nwebhook = { url = 'http://127.0.0.1:1', secret_file = 'secret', after = 2 }";
    banks.write(
        "gateway.toml",
        &format!("listen = '127.0.0.1:0'\nstore = 'store'\n{}", banks.caller("a", webhook)),
    );
    fails(banks.path(), "gateway --profile bank-0.toml", 1, "its `after` is a cursor of an earlier release");
}

#[test]
fn a_webhook_goes_on_from_its_number_though_the_upgrade_gives_it_an_account_or_a_new_after() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    transfer(&banks, 5, &["1.00", "2.00", "3.00"]);
    transfer(&banks, 10, &["8.00", "9.00"]);
    let events = stored_events(&banks.gateway_with(0, &postgres.setting()).api());
    postgres.sql(TO_FORMAT_1);
    let (first, second) = (text(&events[events.len() - 7]["cursor"]), events.len() - 4);
    postgres.sql(&format!(
        r"INSERT INTO epochal_gateway VALUES ('uwebhooks\000cards', borsh({second}) || borsh(1))"
    ));
    transfer(&banks, 5, &["4.00"]);
    let (listener, settings) = receiver(&banks, &postgres);
    let settings =
        settings.replace("[5]", "[5, 10]").replace("'secret'", &format!("'secret', after = {first}"));
    let _gateway = banks.gateway_with(0, &settings);
    assert_eq!([(); 2].map(|()| receive(&banks, &listener, 200).1), ["3.00", "8.00"]);
    // So many failures end its turn.
    assert_eq!(
        [429, 429, 429, 429, 429, 200].map(|status| receive(&banks, &listener, status).1),
        ["9.00"; 6]
    );
    assert_eq!(receive(&banks, &listener, 200).1, "4.00");
}

#[test]
fn a_search_under_which_the_store_goes_back_does_not_say_that_there_is_nothing() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let gateway = banks.gateway_with(0, &postgres.setting());
    let api = gateway.api();
    let paid = api.post(200, "/v1/payments", "invoice", &payment("2", "10", "1.00"));
    let search = format!("/v1/search?reference={}", text(&paid["reference"]));
    let has_ended = AtomicBool::new(false);
    thread::scope(|scope| {
        for search in [search.as_str(), "/treasury/search?text=1.00"].repeat(8) {
            let (api, paid, has_ended) = (&api, &paid, &has_ended);
            scope.spawn(move || {
                while !has_ended.load(Relaxed) {
                    let (status, page) = api.send(search, &[], None).unwrap();
                    assert!(status == 503 || page.contains(text(&paid["id"])), "{page}");
                }
            });
        }
        for _ in 0..10 {
            // The reads that wait for the lock have caught up already.
            postgres.sql("LOCK epochal_gateway; SELECT pg_sleep(0.1); DELETE FROM epochal_gateway WHERE substr(key, 1, 1) IN ('E', 'F', 'r')");
            api.send(&search, &[], None).unwrap();
        }
        has_ended.store(true, Relaxed);
    });
    until("it is found again", || api.send(&search, &[], None).unwrap().1.contains(text(&paid["id"])));
}

#[test]
fn flows_that_were_counted_up_to_a_lost_number_are_counted_again() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let gateway = banks.gateway_with(0, &postgres.setting());
    transfer(&banks, 10, &["1.00"]);
    let flows = || gateway.api().get(200, "/treasury/flows")["currencies"].take();
    let before = flows();
    postgres.sql(r"UPDATE epochal_gateway SET value = overlay(value PLACING '\x0700000000000000' FROM 1) WHERE key LIKE 'uflows%'");
    assert!(before.is_object() && flows() == before, "{before}");
}
