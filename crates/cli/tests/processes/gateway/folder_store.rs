//! A store in a folder, on a disk that fails.

use std::fs;

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use super::harness::{Banks, payment};
use crate::command::{Child, eventually, fails, until};
use crate::shell::shell;

#[test]
fn a_journal_with_a_bad_sector_is_refused_and_its_later_orders_are_kept() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(0);
    let (api, store) = (gateway.api(), banks.path().join("store-0"));
    let pay = |nth| {
        let (key, body) = (format!("invoice-{nth}"), payment("2", "3", "1.00"));
        // Only an order that outlasts its wait is stored.
        api.try_post("/v1/payments?wait=0", &key, &body).unwrap();
        api.post(200, "/v1/payments", &key, &body)
    };
    let last = Vec::from_iter((0..20).map(pay)).pop().unwrap();
    gateway.stop();

    let mut journal = fs::read(store.join("orders/0.jnl")).unwrap();
    let middle = journal.iter().rposition(|&byte| byte != 0).unwrap() / 2;
    journal[middle..middle + 2048].fill(0);
    fs::write(store.join("orders/0.jnl"), &journal).unwrap();
    for _ in 0..2 {
        fails(banks.path(), &gateway.line, 1, "orders/ ends after");
    }
    assert!(fs::read(store.join("orders.journals/0.jnl")).unwrap() == journal);

    // This is what the refusal advises.
    fs::remove_file(store.join("orders.count")).unwrap();
    gateway.start();
    assert_eq!((pay(19), banks.balance(2)), (last, 998_000));
}

#[test]
fn damaged_events_are_read_from_the_ledger_again() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(0);
    let events = gateway.api().events();
    gateway.stop();
    fs::write(banks.path().join("store-0/events/version"), "rot").unwrap();
    gateway.start();
    assert!(!events.is_empty() && gateway.api().events() == events);
}

#[test]
fn a_gateway_exits_when_a_write_fails_and_takes_the_order_after_a_restart() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(0);
    gateway.stop();
    // With that signal ignored, a limit on the size of files fails a write as a full disk does.
    let line = gateway.line.replace("--stop-with-stdin", "");
    let script = format!("trap '' XFSZ; exec {} {line} > /dev/null 2>&1", env!("CARGO_BIN_EXE_epochal"));
    let (mut process, api) = (Child(shell(banks.path(), &script).spawn().unwrap()), gateway.api());
    let pay = |key| api.try_post("/v1/payments", key, &payment("2", "3", "1.00")).ok().map(|it| it.0);
    until("the gateway pays", || pay("before") == Some(200));

    let no_room = Rlimit { current: Some(1), maximum: Some(1) };
    prlimit(Some(Pid::from_child(&process.0)), Resource::Fsize, no_room).unwrap();
    // It may settle, since that takes no write, but it cannot be stored.
    let answer = api.try_post("/v1/payments?wait=0", "invoice", &payment("2", "3", "1.00"));
    let status = answer.ok().map(|it| it.0);
    assert!(matches!(status, None | Some(200 | 503)), "{status:?}");
    assert_eq!(eventually("the gateway exits", || process.0.try_wait().unwrap()).code(), Some(1));
    gateway.start();
    assert_eq!((pay("before"), pay("invoice"), banks.balance(2)), (Some(200), Some(200), 999_800));
}
