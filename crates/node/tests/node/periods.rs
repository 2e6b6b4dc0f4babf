//! A statement of any period is the same part of the whole one, and reads no more of the past than it must.

use std::time::Duration;

use epochal_client::{Client, Period, StatementError};
use epochal_protocol::*;
use futures_util::future::join_all;

use crate::solo::{Solo, key};

const PATIENCE: Duration = Duration::from_secs(30);
const ACCOUNT: AccountId = AccountId(1);

/// Payments alone and in batches, with a hold on the account in the middle that stays open.
async fn history(solo: &Solo, client: &Client) -> AccountStatement {
    for round in 0..6 {
        let sizes = (0..300).map(|nth| if nth % 30 == 0 { 1000 } else { 1 });
        let requests =
            Vec::from_iter((300 * round..).zip(sizes).map(|(sequence, size)| solo.batch(sequence, 2, size)));
        assert!(
            join_all(requests.iter().map(|it| client.submit(it, PATIENCE))).await.iter().all(Result::is_ok)
        );
        if round == 2 {
            let transfer =
                Transfer { from: ACCOUNT, to: AccountId(0), amount: 77, reference: Reference::ZERO };
            let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(1800) };
            let hold = Operation::Hold { transfer, counter: None, seconds: 3600 };
            client
                .submit(&Request::sign(client.network().id(), &key(4), id, &hold).unwrap(), PATIENCE)
                .await
                .unwrap();
        }
    }
    client.proved_statement(ACCOUNT, Mark::default(), PATIENCE).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_period_is_its_part_of_the_whole_statement_and_comes_in_pages() {
    let mut solo = Solo::keeping_statements();
    solo.start();
    let client = solo.sdk();
    let whole = history(&solo, &client).await;
    assert_eq!(whole.lines.len(), 6 * 10_290 + 1);
    let time = |nth: usize| whole.lines[nth].time;
    let held_at = whole.lines.iter().find(|line| line.movement.kind == MovementKind::Hold).unwrap().time;
    let (early, late, end) = (time(12_000), time(55_000), Time(time(61_740).0 + 1));
    let mark = whole.clone().before(early).unwrap().mark;
    for (after, since, until) in [
        (Mark::default(), None, end),
        (Mark::default(), None, early),
        (Mark::default(), Some(early), late),
        (Mark::default(), Some(late), end),
        (Mark::default(), Some(late), late),
        (Mark::default(), Some(Time(1)), Time(2)),
        (mark, Some(early), end),
        (mark, Some(late), end),
    ] {
        let expected = whole.clone().between(since.unwrap_or(Time(1)), until).unwrap();
        let period = client
            .proved_period(ACCOUNT, Period { after, since, until: Some(until) }, PATIENCE)
            .await
            .unwrap();
        let held = if since > Some(held_at) { 77 } else { 0 };
        assert_eq!(
            (period.lines, period.opening_held, period.is_over),
            (expected.lines.len() as u64, held, true)
        );
        let (mut pages, mut reached) = (period.clone(), (period.start, period.opening));
        while let Some(page) = pages.next_page().await.unwrap() {
            assert!(page.lines.len() <= 21_000 && (page.start, page.opening) == reached);
            reached = (page.mark, page.closing);
        }
        let mut got = period.whole().await.unwrap();
        // A mark may stand anywhere between two lines.
        got.start.position = if after == mark { expected.start.position } else { got.start.position };
        assert!(
            got == expected && reached == (expected.mark, expected.closing),
            "{after} {since:?} {until:?}"
        );
    }
    let too_early = Period { after: mark, since: Some(Time(1)), until: None };
    let refused = client.proved_period(ACCOUNT, too_early, PATIENCE).await.map(drop);
    assert!(matches!(refused, Err(StatementError::NotCovered(NotCovered::LateMark))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recent_period_is_proved_without_the_entries_before_it() {
    let mut solo = Solo::keeping_statements();
    solo.start();
    let client = solo.sdk();
    for sequence in 0..3 {
        client.submit(&solo.batch(sequence, 1, 1000), PATIENCE).await.unwrap();
    }
    solo.halt();
    solo.start();
    client.submit(&solo.transfer(3, 4), PATIENCE).await.unwrap();
    let since = Some(client.submit(&solo.transfer(4, 5), PATIENCE).await.unwrap().entry.time);
    solo.halt();
    let data = std::fs::read_dir(solo.home.data()).unwrap().map(|file| file.unwrap().path());
    let first = data.filter(|file| file.extension() == Some("index".as_ref())).min().unwrap();
    let segment = first.file_name().unwrap().to_str().unwrap().split('.').next().unwrap();
    std::fs::remove_file(solo.home.data().join(segment)).unwrap();
    solo.launch();

    let period =
        client.proved_period(ACCOUNT, Period { since, ..Period::default() }, PATIENCE).await.unwrap();
    assert_eq!((period.lines, period.start.postings, period.closing - period.opening), (1, 3001, 5));
    assert!(client.proved_statement(ACCOUNT, Mark::default(), Duration::from_secs(1)).await.is_err());
}
