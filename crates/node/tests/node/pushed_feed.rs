//! A feed's call waits at the node, and is answered when the client has an entry.

use std::time::{Duration, Instant};

use epochal_protocol::{ClientId, Position};
use futures_util::future::join_all;

use crate::solo::Solo;

const PATIENCE: Duration = Duration::from_secs(15);
const WAIT: Duration = Duration::from_secs(4);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_waiting_call_ends_with_its_own_clients_next_entry_and_otherwise_with_a_fresh_empty_page() {
    let mut solo = Solo::keeping_statements();
    solo.start();
    let client = solo.sdk();
    let [mut own, mut other] = [0, 7].map(|owner| client.feed(ClientId(owner), Position(1)));
    assert_eq!(own.next_entries(Duration::ZERO, PATIENCE).await.unwrap(), []);

    let (began, request) = (Instant::now(), solo.transfer(0, 5));
    let pay = async {
        tokio::time::sleep(WAIT / 8).await;
        client.submit(&request, PATIENCE).await.unwrap().entry.clone()
    };
    let (paid, own, other) = tokio::join!(
        pay,
        async { (own.next_entries(WAIT, PATIENCE).await.unwrap(), began.elapsed()) },
        async { (other.next_entries(WAIT, PATIENCE).await.unwrap(), began.elapsed(), other.through()) },
    );
    assert!(
        own.0.len() == 1 && own.0[0].entry == paid && own.0[0].items().len() == 2 && own.1 < WAIT,
        "{own:?}"
    );
    assert!(other.0.is_empty() && other.1 >= WAIT && other.2 == paid.position, "{other:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_is_cancelled_at_any_moment_gets_each_entry_once() {
    const ENTRIES: u64 = 3000;
    let mut solo = Solo::keeping_statements();
    solo.start();
    let client = solo.sdk();
    let requests = Vec::from_iter((0..ENTRIES).map(|sequence| solo.transfer(sequence, 1)));
    let pay = async {
        for some in requests.chunks(150) {
            join_all(some.iter().map(|request| client.submit(request, PATIENCE))).await;
        }
    };
    let follow = async {
        let (mut feed, mut got) = (client.feed(ClientId(0), Position(1)), Vec::new());
        for micros in (0..20).map(|bits| 1 << bits).cycle().take(2000) {
            let page =
                tokio::time::timeout(Duration::from_micros(micros), feed.next_entries(WAIT, PATIENCE)).await;
            got.extend(page.into_iter().flat_map(Result::unwrap).map(|it| it.entry.position.0));
            if got.len() as u64 >= ENTRIES {
                break;
            }
        }
        got
    };
    assert_eq!(tokio::join!(pay, follow).1, Vec::from_iter(1..=ENTRIES));
}
