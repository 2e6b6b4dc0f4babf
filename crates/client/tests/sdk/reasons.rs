//! A call that expires says what validators said of it, and how far it had got.

use std::time::Duration;

use epochal_client::{Code, Error, Stage};

use crate::validator::Conduct;
use crate::{Scene, until};

fn assert_busy_and_pending<T: std::fmt::Debug>(end: Result<T, Error>) {
    assert!(
        matches!(end, Err(Error::Unknown { code: Some(Code::Busy), stage: Stage::Pending, .. })),
        "{end:?}"
    );
}

#[tokio::test]
async fn a_call_that_went_straight_out_and_was_left_unread_ends_as_busy() {
    let scene = Scene::new(1);
    scene.validators[0].behave(Conduct::LeavesUnread);
    assert_busy_and_pending(scene.client(0).submit(&scene.request(), Duration::from_secs(1)).await);
}

#[tokio::test]
async fn what_a_validator_said_of_a_call_is_reported_though_it_has_since_fallen_silent() {
    let scene = Scene::new(1);
    scene.validators[0].behave(Conduct::LeavesUnread);
    let (client, request) = (scene.client(0), scene.request());
    let freeze = async {
        until(|| scene.submissions()[0] == 1).await;
        tokio::time::sleep(Duration::from_millis(600)).await;
        scene.validators[0].behave(Conduct::Frozen);
    };
    assert_busy_and_pending(tokio::join!(client.submit(&request, Duration::from_secs(8)), freeze).0);
}

/// The validator that died may have passed the request on, so it is wrong to say that it was not admitted.
#[tokio::test]
async fn a_call_whose_validator_died_and_that_waits_for_credit_elsewhere_ends_as_busy_and_pending() {
    let mut scene = Scene::new(2);
    scene.validators[0].behave(Conduct::Drops);
    scene.validators[1].behave(Conduct::Holds(1));
    scene.chain.lock().stalled = true;
    let client = scene.client(0);
    let submit = |_| {
        let (client, request) = (client.clone(), scene.request());
        tokio::spawn(async move { client.submit(&request, Duration::from_secs(3)).await })
    };
    let mut calls: Vec<_> = (0..1).map(submit).collect();
    // By then the first has stated its credit, so the rest go straight out.
    tokio::time::sleep(Duration::from_millis(300)).await;
    calls.extend((1..200).map(submit));
    until(|| scene.submissions()[0] == 200).await;
    scene.validators[0].kill();
    for call in calls {
        assert_busy_and_pending(call.await.unwrap());
    }
}
