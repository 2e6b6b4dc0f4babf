//! Every call of a deep backlog gets its receipt, whatever befalls the client's home validator.

use std::time::Duration;

use epochal_client::policy::limits::{MAX_CALLS, MAX_CREDIT, SPREAD_FROM};
use epochal_client::{Client, Code, Error, Stage};
use futures_util::future::join_all;

use crate::validator::Conduct;
use crate::{DEADLINE, Scene, until};

/// It is more than two lanes take before the shortest queue is chosen.
const BACKLOG: usize = 3 * SPREAD_FROM as usize;

/// Builds a backlog in a stall, at two validators that grant without end. The fault then strikes the first.
async fn clear_backlog(conduct: Conduct, fault: impl FnOnce(&mut Scene)) {
    let mut scene = Scene::new(2);
    scene.validators[0].behave(conduct);
    scene.chain.lock().stalled = true;
    let client = scene.client(0);
    let submit = |_| {
        let (client, request) = (client.clone(), scene.request());
        tokio::spawn(async move { client.submit(&request, 4 * DEADLINE).await })
    };
    let calls: Vec<_> = (0..BACKLOG).map(submit).collect();
    until(|| scene.submissions()[0] >= SPREAD_FROM as usize).await;
    fault(&mut scene);
    scene.chain.lock().stalled = false;

    let mut positions =
        Vec::from_iter(join_all(calls).await.into_iter().map(|end| end.unwrap().unwrap().entry.position.0));
    positions.sort_unstable();
    assert!(positions.into_iter().eq(1..=BACKLOG as u64), "each request has one entry");
    let gauges = client.submission_gauges();
    assert!(gauges.open == 0 && gauges.resends <= BACKLOG as u64, "{gauges:?}");
}

#[tokio::test]
async fn a_deep_backlog_clears_when_its_home_is_killed() {
    clear_backlog(Conduct::Drops, |scene| scene.validators[0].kill()).await;
}

#[tokio::test]
async fn a_deep_backlog_clears_when_its_home_freezes() {
    clear_backlog(Conduct::Drops, |scene| scene.validators[0].behave(Conduct::Frozen)).await;
}

#[tokio::test]
async fn a_deep_backlog_clears_when_its_home_grants_without_end_and_censors_it() {
    clear_backlog(Conduct::Drops, |_| ()).await;
}

#[tokio::test]
async fn a_deep_backlog_clears_when_its_home_censors_it_and_yet_passes_on_its_receipts() {
    clear_backlog(Conduct::Shadows, |_| ()).await;
}

#[tokio::test]
async fn calls_behind_the_longest_backlog_that_can_be_in_flight_wait_and_say_why_if_their_turn_never_comes() {
    let scene = Scene::new(1);
    scene.validators[0].behave(Conduct::Holds(4));
    scene.chain.lock().stalled = true;
    let client = scene.client(0);
    let submit = |_| {
        let (client, request) = (client.clone(), scene.request());
        tokio::spawn(async move { client.submit(&request, 4 * DEADLINE).await })
    };
    let queued: Vec<_> = (0..MAX_CALLS).map(submit).collect();
    until(|| client.submission_gauges().open as u64 == MAX_CALLS && scene.submissions()[0] > 0).await;
    let waiting: Vec<_> = (0..100).map(submit).collect();

    let end = client.submit(&scene.request(), Duration::from_secs(2)).await;
    assert!(
        matches!(end, Err(Error::Unknown { code: Some(Code::Busy), stage: Stage::NotSent, .. })),
        "{end:?}"
    );
    assert_eq!(client.submission_gauges().open as u64, MAX_CALLS + 100);

    queued.iter().for_each(|call| call.abort());
    scene.chain.lock().stalled = false;
    assert!(join_all(waiting).await.into_iter().all(|call| call.unwrap().is_ok()));
}

#[tokio::test]
async fn the_gauges_show_the_backlog_and_the_credit_that_holds_it_back() {
    let lane_of = |client: &Client| {
        let lane = client.submission_gauges().lanes.pop()?;
        Some((lane.validator, lane.credit, lane.used))
    };
    for (conduct, credit) in [(Conduct::Holds(100), 100), (Conduct::Honest, MAX_CREDIT.into())] {
        let scene = Scene::new(1);
        scene.validators[0].behave(conduct);
        scene.chain.lock().stalled = true;
        let (client, requests) = (scene.client(0), Vec::from_iter((0..300).map(|_| scene.request())));
        let watch = async {
            until(|| lane_of(&client) == Some((scene.validators[0].url.clone(), credit, credit.min(300))))
                .await;
            assert_eq!(client.submission_gauges().open, 300);
            scene.chain.lock().stalled = false;
        };
        tokio::join!(join_all(requests.iter().map(|request| client.submit(request, DEADLINE))), watch);
        assert_eq!((client.submission_gauges().open, client.read_gauges().open), (0, 0));
    }
}
