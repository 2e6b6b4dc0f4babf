//! Gateways whose keys go to a key book: no key pays twice, whatever happens to a key file.

use std::fs;
use std::path::Path;
use std::thread;

use epochal_protocol::KeyBook;
use serde_json::Value;
use tempfile::TempDir;

use super::batches::{keyed, pay_all};
use super::harness::{Banks, Gateway, payment};
use super::lone_endpoint::gateway_with;
use super::outside::Outsider;
use super::postgres::Postgres;
use super::siblings::{self, in_use, look_up};
use crate::command::{eventually, fails, until};
use crate::new_network::{refounded, refounded_from};
use crate::shell::{shell, succeeds};

const PAY: &str = "/v1/payments?wait=60";
const OWN: &str = "store = 'store'\nkey_file = 'keys'";

fn run(folder: &Path, script: &str) {
    succeeds(shell(folder, script));
}

fn key_file(nth: usize) -> String {
    format!("key_file = 'keys-{nth}'")
}

/// The first answer that is final.
fn pay(gateway: &Gateway, key: &str, amount: &str) -> (u16, Value) {
    let answer = || gateway.api().try_post(PAY, key, &payment("2", "10", amount)).ok();
    eventually("an answer that is final", || answer().filter(|(status, _)| ![202, 503].contains(status)))
}

#[test]
fn a_key_keeps_its_outcome_though_its_key_file_and_store_are_lost() {
    let banks = Banks::start();
    let mut gateway = banks.gateway_with(0, OWN);
    let answers = |gateway: &Gateway| [pay(gateway, "paid", "1.00"), pay(gateway, "refused", "99999.00")];
    let first = answers(&gateway);
    assert_eq!([first[0].0, first[1].0, gateway.api().delete("ended")], [200, 402, 204]);
    gateway.kill();
    run(banks.path(), "rm -r keys store");
    gateway.start();
    assert_eq!(answers(&gateway), first);
    assert_eq!(["paid", "refused"].map(|key| pay(&gateway, key, "2.00").0), [422; 2]);
    assert_eq!(pay(&gateway, "ended", "2.00").0, 402);
    assert_eq!(
        ["paid", "refused", "ended", "new"].map(|key| look_up(&gateway.api(), key)),
        [200, 402, 410, 404]
    );
    assert_eq!(banks.balance(10), 1_000_100);
}

/// Inverts one byte in each thousand of a file, or of every file in a folder.
fn damage(path: &Path) {
    if let Ok(files) = fs::read_dir(path) {
        return files.for_each(|file| damage(&file.unwrap().path()));
    }
    let mut bytes = fs::read(path).unwrap();
    bytes.iter_mut().skip(500).step_by(1000).for_each(|byte| *byte = !*byte);
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_key_that_has_left_the_ring_is_found_in_the_folder_the_store_or_the_log() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let mut gateway = banks.gateway_with(0, &format!("{}\nkey_file = 'keys'", postgres.setting()));
    let (folder, outsider) = (banks.path().join("keys"), Outsider::new(&banks));
    let oldest = pay(&gateway, "oldest", "1.00");
    outsider.use_keys(KeyBook::RING);
    let old = pay(&gateway, "old", "1.00");
    run(banks.path(), "cp -r keys backup");
    let count = outsider.use_keys(KeyBook::RING + 10_000);
    until("it has them all", || gateway.metric("keys") == count);
    let copies = "FROM epochal_gateway WHERE key LIKE 'q%'";
    let is_copied = || postgres.sql(&format!("SELECT count(*) {copies}")).parse::<u64>().unwrap() > 0;
    let has_read_the_log = |gateway: &Gateway| gateway.log().matches("only the log has").count();

    let mut paid = 2;
    let mut check = |what: &str, reads_the_log: bool, harm: &dyn Fn()| {
        until("the store has copies", is_copied);
        thread::sleep(std::time::Duration::from_secs(2));
        gateway.kill();
        let before = has_read_the_log(&gateway);
        harm();
        gateway.start();
        assert_eq!(
            [&pay(&gateway, "oldest", "1.00"), &pay(&gateway, "old", "1.00")],
            [&oldest, &old],
            "{what}"
        );
        assert_eq!(pay(&gateway, what, "1.00").0, 200);
        paid += 1;
        assert_eq!(banks.balance(10), 1_000_000 + 100 * paid, "{what}");
        assert!(!reads_the_log || has_read_the_log(&gateway) > before, "{what}");
    };
    check("a damaged index", false, &|| damage(&folder.join("index")));
    check("a damaged folder", false, &|| {
        ["index", "records"].into_iter().for_each(|it| damage(&folder.join(it)))
    });
    check("an old folder", false, &|| run(banks.path(), "rm -r keys && cp -r backup keys"));
    check("no folder", false, &|| fs::remove_dir_all(&folder).unwrap());
    check("neither the folder nor the copies", true, &|| {
        fs::remove_dir_all(&folder).unwrap();
        postgres.sql(&format!("DELETE {copies}"));
    });
}

#[test]
fn a_key_file_of_another_client_is_refused_and_is_not_believed_without_its_identity() {
    let banks = Banks::start();
    let first = pay(&banks.gateway_with(0, OWN), "key", "1.00");
    let other = banks.gateway_with(1, "store = 'other'\nkey_file = 'theirs'");
    let payments = Vec::from_iter((0..50).map(|nth| keyed(nth, payment("10", "3", "0.01"))));
    pay_all(&other.api(), "wait=60", &payments);
    until("it has its keys", || other.metric("keys") >= 50);
    let line = other.line.replace("bank-1", "bank-0");
    drop(other);
    run(banks.path(), "rm -r other");
    fails(banks.path(), &line.replace("--stop-with-stdin", ""), 1, "belongs to client 1");
    Outsider::new(&banks).use_keys(100);
    run(banks.path(), "rm theirs/identity");
    assert_eq!(pay(&banks.gateway_with(0, "store = 'empty'\nkey_file = 'theirs'"), "key", "1.00"), first);
}

#[test]
fn a_gateway_with_no_key_file_takes_no_order_once_a_sibling_has_moved_the_client() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let mut left = banks.gateway_with(0, &postgres.setting());
    let permanent = pay(&left, "permanent", "1.00");
    let moved = banks.gateway_with(0, &format!("{}\nkey_file = 'keys'", postgres.setting()));
    assert_eq!(pay(&moved, "permanent", "1.00"), permanent);
    let booked = pay(&moved, "booked", "1.00");

    let (status, answer) = left.api().try_post(PAY, "booked", &payment("2", "10", "1.00")).unwrap();
    assert!([202, 503].contains(&status) && answer.to_string().contains("key_file"), "{answer}");
    left.api().get(503, "/v1/orders/unused");
    assert!(!left.is_healthy());
    left.restart_with("key_file = 'own'");
    assert_eq!([pay(&left, "permanent", "1.00"), pay(&left, "booked", "1.00")], [permanent, booked]);
    assert_eq!(banks.balance(10), 1_000_200);
}

#[test]
fn gateways_that_share_nothing_pay_each_key_once_alone_and_in_batches() {
    let banks = Banks::start();
    let gateways: [_; 4] = in_use(&banks, |nth| format!("store = 'store-{nth}'\n{}", key_file(nth)));
    let payments = Vec::from_iter((0..600).map(|nth| keyed(nth, payment("2", "10", "0.01"))));
    let ids = |nth: usize| {
        let api = gateways[nth].api();
        let mut ids = Vec::new();
        for (round, some) in payments.chunks(100).enumerate() {
            if nth == 0 {
                api.post(200, PAY, &(round * 100 + 7).to_string(), &some[7]["payment"]);
            }
            // The last is given twice.
            let answers = pay_all(&api, "wait=60", &[some, &some[99..]].concat());
            assert!(answers.iter().all(|answer| answer["status"] == 200), "{answers:?}");
            ids.extend(answers.iter().map(|answer| answer["order"]["id"].clone()));
        }
        ids
    };
    let all = thread::scope(|scope| {
        [0, 1, 2, 3].map(|nth| scope.spawn(move || ids(nth))).map(|it| it.join().unwrap())
    });
    assert!(all.iter().all(|ids| *ids == all[0] && ids[0].is_string()));
    assert_eq!(banks.balance(10), 1_000_600);
}

#[test]
fn a_probe_stops_the_request_of_a_gateway_that_has_died() {
    siblings::a_404_stops_what_a_dead_gateway_signed(key_file);
}

#[test]
fn a_404_holds_after_a_restore_with_key_files() {
    super::siblings::a_404_holds_though_a_sibling_remembers_a_row_that_the_store_has_lost(key_file);
}

#[test]
fn a_rejection_for_one_caller_holds_at_a_sibling_with_a_key_file() {
    siblings::a_callers_own_rejection_holds_at_a_sibling(key_file);
}

#[test]
fn a_404_takes_no_fence_beside_a_sibling() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let [gateway, _sibling] = in_use(&banks, |nth| format!("{}\n{}", postgres.setting(), key_file(nth)));
    let fences = gateway.metric("fences_total");
    gateway.api().get(404, "/v1/orders/key");
    assert_eq!((gateway.metric("fences_total"), pay(&gateway, "key", "1.00").0), (fences, 200));
}

#[test]
fn callers_that_poll_a_gateway_with_another_store_seldom_stop_the_order() {
    let banks = Banks::start();
    let [payer, polled] = in_use(&banks, |nth| format!("store = 'store-{nth}'\n{}", key_file(nth)));
    for key in ["a", "b", "c", "d", "e"] {
        let questions = polled.metric("questions_total");
        thread::scope(|scope| {
            (0..8).for_each(|_| _ = scope.spawn(|| while look_up(&polled.api(), key) == 404 {}));
            until("they are polling", || polled.metric("questions_total") > questions);
            assert_eq!(pay(&payer, key, "1.00").0, 200);
        });
    }
    let behind = payer.metric("behind_total");
    assert!(behind <= 12, "the orders were sent back {behind} times");
    assert_eq!(banks.balance(10), 1_000_500);
}

fn rent(gateway: &Gateway, key: &str) -> u16 {
    gateway.api().try_post(PAY, key, &payment("0", "1", "5.00")).unwrap().0
}

#[test]
#[epochal_known_bug::known_bug("G841", fails_with = "the key file lacks")]
fn a_gateway_goes_on_after_an_export_though_no_copy_has_its_keys() {
    let new = refounded(|old| assert_eq!(rent(&gateway_with(old, 0, "key_file = 'keys'"), "old"), 200));
    gateway_with(&new, 0, "key_file = 'keys'").api().post(200, PAY, "new", &payment("0", "1", "5.00"));
}

#[test]
fn no_key_pays_again_after_two_exports_until_the_operator_gives_up_just_those_that_are_lost() {
    let kept = TempDir::new().unwrap();
    let folder = format!("key_file = {:?}", kept.path().join("keys"));
    let second = refounded(|old| {
        let gateway = gateway_with(old, 0, &folder);
        assert_eq!(rent(&gateway, "first"), 200);
        // A look-up brings its folder up to date.
        gateway.api().get(404, "/v1/orders/unused");
    });
    let from_the_export = gateway_with(&second, 0, "key_file = 'keys'\nformer_exports = ['export']");
    assert_eq!(["first", "second"].map(|key| rent(&from_the_export, key)), [409, 200]);
    drop(from_the_export);
    run(second.path(), "rm -r store");
    let from_its_folder = gateway_with(&second, 0, &folder);
    assert_eq!(["first", "second"].map(|key| rent(&from_its_folder, key)), [409, 200]);
    drop(from_its_folder);

    run(second.path(), "rm -r export governor.key");
    let third = refounded_from(second, 2);
    let mut without = gateway_with(&third, 0, "key_file = 'keys'\nformer_exports = ['export']");
    assert_eq!(["first", "new"].map(|key| rent(&without, key)), [503; 2]);
    assert!(!without.is_healthy());
    assert!(without.give_up_keys().contains("earlier network"));
    // The tag that ended the import was one of them.
    assert!(without.give_up_keys().contains("descends from an export"));
    assert_eq!(["second", "new"].map(|key| rent(&without, key)), [409, 200]);
    drop(without);
    run(third.path(), "rm -r store");
    let with = gateway_with(&third, 0, &folder);
    assert_eq!(["first", "second", "new"].map(|key| rent(&with, key)), [409, 409, 200]);
    assert_eq!(third.json("balance 1")["balance"], 1_001_500);
}

#[test]
fn look_ups_of_one_key_in_a_halt_do_not_wait_one_after_another() {
    let banks = Banks::start_with("--no-gateway");
    let gateway = banks.gateway_with(0, "store = 'store'\nkey_file = 'keys'");
    gateway.api().get(404, "/v1/orders/unused");
    banks.while_down(|| {
        let began = std::time::Instant::now();
        let look_up = || {
            gateway.api().get(503, "/v1/orders/polled");
            began.elapsed()
        };
        let took =
            std::thread::scope(|scope| [(); 4].map(|()| scope.spawn(look_up)).map(|it| it.join().unwrap()));
        assert!(took.iter().all(|&one| took.iter().all(|&other| one < 2 * other)), "{took:?}");
    });
}
