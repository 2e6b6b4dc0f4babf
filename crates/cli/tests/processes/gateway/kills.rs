//! Callers that repeat every call until it is answered, while gateways and their database are killed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use super::harness::{Api, Banks, column, payment};
use super::postgres::Postgres;
use crate::command::{self, eventually, succeeds, until};

/// Each list of keys is sent by two threads at once, which begin at different gateways.
const LISTS: u64 = 6;

#[derive(Default)]
struct Load {
    /// Each key's first answer.
    answers: Mutex<BTreeMap<u64, Value>>,
    is_over: AtomicBool,
}

/// Ends the load even if the test has failed.
struct End<'a>(&'a AtomicBool);

impl Drop for End<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn cents(key: u64) -> u64 {
    1 + key % 9
}

impl Load {
    fn during(apis: &[Api], faults: impl FnOnce(&Self)) -> Self {
        let load = Self::default();
        thread::scope(|scope| {
            let (_end, load) = (End(&load.is_over), &load);
            for nth in 0..2 * LISTS {
                scope.spawn(move || load.pay(apis, nth % LISTS, (nth / LISTS) as usize));
            }
            faults(load);
        });
        load
    }

    fn pay(&self, apis: &[Api], list: u64, first: usize) {
        for key in (list..).step_by(LISTS as usize).take_while(|_| !self.is_over.load(Relaxed)) {
            let (body, mut apis) =
                (payment("2", "10", &format!("0.0{}", cents(key))), apis.iter().cycle().skip(first));
            let answer = eventually("an outcome", || {
                let api = Api { timeout: Duration::from_secs(1), ..apis.next()?.clone() };
                let (status, answer) = api.try_post("/v1/payments", &key.to_string(), &body).ok()?;
                assert!([200, 202, 503].contains(&status), "{answer}");
                (status == 200).then_some(answer)
            });
            assert_eq!(*self.answers.lock().unwrap().entry(key).or_insert(answer.clone()), answer);
        }
    }

    fn await_payments(&self, count: usize) {
        let paid = || self.answers.lock().unwrap().len();
        let goal = paid() + count;
        until("payments go on", || paid() >= goal);
    }

    /// The ledger has each key once and nothing else, and each gateway's stream is the statement.
    fn reconcile(self, banks: &Banks, apis: &[Api]) {
        let answers = self.answers.into_inner().unwrap();
        let statement = apis[0].get(200, "/v1/accounts/2/statement");
        let logged = column(statement["lines"].as_array().unwrap(), "id");
        assert_eq!(logged.len(), answers.len());
        assert_eq!(BTreeSet::from_iter(logged.clone()), BTreeSet::from_iter(column(answers.values(), "id")));
        assert_eq!(banks.balance(10), 1_000_000 + answers.keys().copied().map(cents).sum::<u64>());
        for api in apis {
            let events = api.events();
            assert_eq!(
                column(events.iter().filter(|event| event["account"] == statement["account"]), "id"),
                logged
            );
            let cursors = column(&events, "cursor").into_iter().map(|cursor| cursor.parse::<u64>().unwrap());
            assert!(cursors.is_sorted_by(|earlier, later| earlier < later));
            let postings =
                |account| command::json(banks.path(), &format!("balance {account}"))["postings"].as_u64();
            assert_eq!(Some(events.len() as u64), (0..10).map(postings).sum());
        }
    }
}

#[test]
fn a_gateway_that_is_killed_under_load_pays_each_key_once() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(0);
    let apis = [gateway.api()];
    let load = Load::during(&apis, |load| {
        for _ in 0..6 {
            load.await_payments(40);
            gateway.kill();
            gateway.start();
        }
    });
    // A gateway with no sibling leaves no gap. The command signs under the lowest unused sequence.
    let sequence = |answer: &Value| answer["sequence"].as_u64().unwrap();
    let last = sequence(&apis[0].post(200, "/v1/payments", "last", &payment("4", "5", "1.00")));
    succeeds(banks.path(), "transfer --from 4 --to 5 --amount 1.00 --sign-to next.json");
    let next: Value =
        serde_json::from_slice(&std::fs::read(banks.path().join("next.json")).unwrap()).unwrap();
    let floor = sequence(&next["says"]);
    assert!(
        load.answers.lock().unwrap().values().map(sequence).chain([last]).all(|it| it < floor),
        "{floor} is a gap"
    );
    load.reconcile(&banks, &apis);
}

#[test]
fn two_gateways_on_one_database_pay_each_key_once_whichever_is_killed_or_frozen() {
    let (banks, mut postgres) = (Banks::start(), Postgres::new());
    let mut gateways = [0, 1].map(|_| banks.gateway_with(0, &postgres.setting()));
    let apis = gateways.each_ref().map(|gateway| gateway.api());
    let load = Load::during(&apis, |load| {
        for victim in [0, 1, 0, 1] {
            load.await_payments(40);
            gateways[victim].kill();
            load.await_payments(20);
            gateways[victim].start();
        }
        load.await_payments(40);
        gateways[0].signal(Signal::STOP);
        load.await_payments(40);
        gateways[0].signal(Signal::CONT);
        for _ in 0..2 {
            load.await_payments(40);
            postgres.crash();
            postgres.start();
        }
        load.await_payments(40);
    });
    load.reconcile(&banks, &apis);
}

#[test]
fn what_a_dead_gateway_had_stored_and_not_sent_is_sent_by_the_other() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let mut doomed = banks.gateway_with(0, &postgres.setting());
    doomed.api().post(200, "/v1/payments", "first", &payment("2", "3", "1.00"));
    let banks = banks.while_down(|| {
        doomed.api().post(202, "/v1/payments?wait=0", "stored", &payment("2", "10", "7.00"));
        doomed.kill();
    });
    assert_eq!(banks.balance(10), 1_000_000);
    let other = banks.gateway_with(0, &postgres.setting());
    until("it is paid, though nobody asks", || banks.balance(10) == 1_000_700);
    assert_eq!(other.api().get(200, "/v1/orders/stored")["amount"], "7.00");
}
