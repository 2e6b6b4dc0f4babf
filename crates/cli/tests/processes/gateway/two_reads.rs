//! A store in PostgreSQL that is restored between two reads of one call. Each copy of it is sound, and a mixture of two would not be.

use std::thread;

use serde_json::json;

use super::batches::{keyed, pay_all};
use super::harness::{Banks, payment, with};
use super::postgres::Postgres;
use crate::command::until;

const CALLS: usize = 100;

/// Lets the flipping end even if the test has failed.
struct Stop<'a>(&'a Postgres);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.sql("INSERT INTO steps VALUES ('stop')");
    }
}

/// While `calls` runs, the store's rows of events are replaced by those of the table `other` and put back, every few milliseconds.
pub fn while_flipping(postgres: &Postgres, calls: impl FnOnce()) {
    const ROWS: &str = "chr(get_byte(key, 0)) IN ('E', 'F', 'G', 'P', 'x')";
    let load = |copy: &str, seconds: f32| {
        format!(
            "DELETE FROM epochal_gateway WHERE {ROWS}; INSERT INTO epochal_gateway SELECT * FROM {copy} WHERE {ROWS}; \
             COMMIT; PERFORM pg_sleep({seconds}); COMMIT;"
        )
    };
    // It holds the lock of the events, so that the gateway mends neither copy.
    let flipping = format!(
        "DO $$ BEGIN PERFORM pg_advisory_lock({}, 2); COMMIT; CREATE TABLE own AS TABLE epochal_gateway; \
         INSERT INTO steps VALUES ('begun'); WHILE NOT EXISTS (SELECT FROM steps WHERE step = 'stop') LOOP {} {} END LOOP; END $$",
        i32::from_be_bytes(*b"Epoc"),
        load("other", 0.001),
        load("own", 0.004),
    );
    postgres.sql("CREATE TABLE steps (step text)");
    thread::scope(|scope| {
        let _stop = Stop(postgres);
        scope.spawn(|| postgres.sql(&flipping));
        until("the flipping has begun", || !postgres.sql("TABLE steps").is_empty());
        calls();
    });
}

#[test]
fn a_search_finds_a_transfer_whose_place_in_the_index_differs_between_the_copies() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let mut gateway = banks.gateway_with(0, &format!("{}\nkey_file = 'keys'", postgres.setting()));
    let (api, reference) = (gateway.api(), "7".repeat(32));
    let sought = with(payment("2", "10", "0.01"), json!({ "reference": reference }));
    // Memory has the events, and they share a row of the tree, only once the stream is live.
    api.events();
    pay_all(&api, "wait=60", &Vec::from_iter((0..100).map(|key| keyed(key, sought.clone()))));
    let in_root = "FROM epochal_gateway WHERE key > '\\x7800' AND key < '\\x7801'";
    until("the tree has them", || postgres.sql(&format!("SELECT count(*) {in_root}")) == "1");
    gateway.restart_with("");

    // A later copy has emptied the root. This reference's path begins with that byte.
    postgres.sql(&format!(
        "CREATE TABLE other AS TABLE epochal_gateway; \
         INSERT INTO epochal_gateway SELECT '\\x780109'::bytea || substr(key, 3), value {in_root}; DELETE {in_root}"
    ));
    let found =
        || api.get(200, &format!("/v1/search?reference={reference}"))["events"].as_array().unwrap().len();
    assert_eq!(found(), 100);
    while_flipping(&postgres, || (0..CALLS).for_each(|_| assert_eq!(found(), 100)));
}

#[test]
fn a_page_has_the_events_that_one_copy_has_pruned_and_the_other_has_not() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let mut gateway = banks.gateway_with(1, &postgres.setting());
    let api = gateway.api();
    let events = "FROM epochal_gateway WHERE key >= 'E' AND key < 'F'";
    let has_stored = |count| postgres.sql(&format!("SELECT count(*) {events}")) == count;
    until("the store has the first event", || has_stored("1"));
    postgres.sql(&format!("CREATE TABLE other AS SELECT * {events}"));
    gateway.restart_with("keep_events_for = '1s'");
    until("it is pruned", || has_stored("0"));
    gateway.edit("keep_events_for = '1s'", "");
    gateway.restart_with("");
    api.post(200, "/v1/payments", "key", &payment("10", "2", "1.00"));
    until("the store has the second", || has_stored("1"));
    postgres.sql("INSERT INTO other SELECT * FROM epochal_gateway WHERE key <> 'P'");

    let count = || api.get(200, "/v1/events?wait=1")["events"].as_array().unwrap().len();
    while_flipping(&postgres, || (0..CALLS).for_each(|_| assert_eq!(count(), 2)));
}
