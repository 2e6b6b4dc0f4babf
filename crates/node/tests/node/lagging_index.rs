//! S1001: an index that stays behind a busy account delays its statement and its feed, and does not stop them.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use epochal_protocol::*;
use serde_json::Value;

use crate::solo::{Solo, key};

/// Far longer than a call waits for the index.
const LAG: Duration = Duration::from_millis(1500);
const PATIENCE: Duration = Duration::from_secs(30);
const BEFORE: u64 = 5;

/// Asks while transfers go on, after a first few.
fn while_busy<T: Send>(ask: impl FnOnce(&Solo) -> T + Send) -> T {
    let (mut solo, is_done) = (Solo::keeping_statements(), AtomicBool::new(false));
    solo.log_lag = LAG;
    solo.start();
    let pay = |sequence| while solo.submit(solo.transfer(sequence, 1).bytes()).0 != 200 {};
    (0..BEFORE).for_each(pay);
    let given_up = Instant::now() + 2 * PATIENCE;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for sequence in (BEFORE..).take_while(|_| !is_done.load(Relaxed) && Instant::now() < given_up) {
                pay(sequence);
                std::thread::sleep(LAG / 10);
            }
        });
        let answer = ask(&solo);
        is_done.store(true, Relaxed);
        answer
    })
}

/// The first answer that is no refusal, and how many were.
fn retry(solo: &Solo, method: &str, call: &str) -> (Value, usize) {
    let (began, mut refusals) = (Instant::now(), 0);
    loop {
        match solo.post(method, call) {
            (200, answer) => return (answer, refusals),
            (_, refusal) => assert!(began.elapsed() < PATIENCE, "{refusal}"),
        }
        refusals += 1;
    }
}

fn position_of(answer: &Value) -> u64 {
    answer["position"].as_str().unwrap().parse().unwrap()
}

#[test]
fn a_feed_is_served_though_the_index_never_reaches_the_ledger() {
    let (feed, refusals) =
        while_busy(|solo| retry(solo, "get_feed", r#"{"client": 0, "from": "1", "min_position": "10"}"#));
    assert!(refusals > 0 && position_of(&feed) >= 10, "{refusals} refusals, and then {feed}");
}

#[test]
fn a_statement_lacks_nothing_from_before_it_was_first_asked_for_though_the_index_never_reaches_the_ledger() {
    let ((page, refusals), proved) = while_busy(|solo| {
        let verified = async { solo.sdk().statement(AccountId(1), None, Position(1), 0, PATIENCE).await };
        let page = retry(solo, "get_statement", r#"{"account": 1, "from": "1"}"#);
        (page, tokio::runtime::Runtime::new().unwrap().block_on(verified).map(drop))
    });
    let lines = page["lines"].as_array().unwrap();
    assert!(refusals > 0 && lines.len() as u64 >= BEFORE, "{refusals} refusals, and then {page}");
    assert!(lines.iter().all(|line| position_of(line) <= position_of(&page)));
    proved.unwrap();
}

#[test]
fn a_list_that_has_not_changed_is_served_however_far_behind_the_index_is() {
    let mut solo = Solo::keeping_statements();
    solo.log_lag = 10 * PATIENCE;
    solo.start();
    assert_eq!(solo.submit(solo.transfer(0, 1).bytes()).0, 200);
    let call = r#"{"client": 0, "min_position": "1"}"#;
    // The index may still be reading genesis.
    assert_eq!(retry(&solo, "get_accounts", call).0["accounts"].as_array().unwrap().len(), 2);
    assert_eq!(solo.post("get_feed", call).1["problem"]["code"], "NOT_YET");
}

/// Each round leaves proofs held, which are too old for the next. A close comes before the third.
#[test]
fn no_held_proof_serves_a_reader_that_has_seen_more_before_a_close_or_after_it() {
    let (account, governor) = (AccountId(1), Sender::Governor(GovernorId(0)));
    let read = async |solo: &Solo| {
        let client = solo.sdk();
        for epoch in [1, 1, 2].map(Epoch) {
            if epoch == Epoch(2) {
                let id = RequestId { sender: governor, sequence: Sequence(0) };
                let close = Operation::Approve(Motion::EarlyClose { call: 1 });
                let close = Request::sign(client.network().id(), &key(3), id, &close).unwrap();
                client.submit(&close, PATIENCE).await.unwrap();
            }
            let began = Instant::now();
            let seen = loop {
                match client.balance(account, PATIENCE).await.unwrap() {
                    seen if seen.epoch == epoch => break seen,
                    _ => assert!(began.elapsed() < PATIENCE, "the epoch never closed"),
                }
            };
            // The SDK would refuse an older page itself, so the node is also asked without it.
            let call = format!(r#"{{"account": 1, "from": "1", "min_position": "{}"}}"#, seen.position.0);
            let (status, page) = solo.post("get_statement", &call);
            assert!(status != 200 || position_of(&page) >= seen.position.0, "{page}");

            let (mut feed, mut entries) = (client.feed(ClientId(0), Position(1)), Vec::new());
            let read_feed = async {
                while feed.through() < seen.position {
                    entries.extend(feed.next_entries(Duration::ZERO, PATIENCE).await.unwrap());
                }
            };
            let (mut next, mut lines) = (Some(Position(1)), Vec::new());
            let read_statement = async {
                while let Some(from) = next.filter(|&from| from <= seen.position) {
                    let page = client.statement(account, None, from, u32::MAX, PATIENCE).await.unwrap();
                    assert!(page.through >= seen.position);
                    lines.extend(page.lines);
                    next = page.next;
                }
            };
            tokio::join!(read_feed, read_statement);
            lines.retain(|line| line.position <= seen.position);
            entries.retain(|it| it.entry.position <= seen.position);
            assert_eq!([lines.len() as u64, entries.len() as u64], [seen.account.unwrap().postings; 2]);
        }
    };
    while_busy(|solo| tokio::runtime::Runtime::new().unwrap().block_on(read(solo)));
}
