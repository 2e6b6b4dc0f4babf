//! A validator that grants more than it takes, and refuses the rest, must still get less from a client and not more.

use std::time::Duration;

use epochal_client::{Client, Error, Options, VerifiedReceipt};
use futures_util::future::join_all;
use tokio::task::JoinHandle;

use crate::overload::is_put_off;
use crate::validator::Conduct;
use crate::{DEADLINE, Scene, until};

#[tokio::test]
async fn a_validator_that_refuses_within_its_credit_refuses_few_requests_for_each_that_it_settles() {
    let scene = Scene::new(1);
    scene.validators[0].behave(Conduct::Refuses(16));
    let (client, mut submissions) = (scene.client(0), Vec::new());
    scene.chain.lock().stalled = true;
    for sent in 1..=1000 {
        let (client, request) = (client.clone(), scene.request());
        submissions.push(tokio::spawn(async move { client.submit(&request, DEADLINE).await.unwrap() }));
        until(|| sent > 17 || scene.submissions()[0] >= sent).await;
    }
    // Its refusal has been heard once a new call is put off.
    assert!(is_put_off(&client.submit(&scene.request(), Duration::from_millis(300)).await));
    let before = scene.submissions()[0];
    scene.chain.lock().stalled = false;
    join_all(submissions).await;
    assert!(scene.submissions()[0] - before < 1200, "{} after {before}", scene.submissions()[0]);
}

/// A backlog behind a validator that has said that it is busy, and that holds four of its requests. The client has no
/// other endpoint yet, since a backlog would spill over to that at once.
async fn lined_up(scene: &Scene) -> (Client, Vec<JoinHandle<Result<VerifiedReceipt, Error>>>) {
    scene.validators[0].behave(Conduct::Refuses(4));
    scene.chain.lock().stalled = true;
    let client = Client::new(scene.network.clone(), scene.endpoints(0)[..1].to_vec(), Options::default());
    let submit = || {
        let (client, request) = (client.clone(), scene.request());
        tokio::spawn(async move { client.submit(&request, DEADLINE).await })
    };
    let mut calls: Vec<_> = (0..4).map(|_| submit()).collect();
    until(|| scene.submissions()[0] == 4).await;
    assert!(is_put_off(&client.submit(&scene.request(), Duration::from_millis(300)).await));
    calls.extend((0..500).map(|_| submit()));
    // Calls run in turn, so the others are in line by the time that this one has given up.
    assert!(is_put_off(&client.submit(&scene.request(), Duration::from_millis(50)).await));
    (client, calls)
}

#[tokio::test]
async fn requests_behind_a_refusal_go_elsewhere_when_their_validator_dies() {
    let mut scene = Scene::new(3);
    let (client, calls) = lined_up(&scene).await;
    scene.validators[0].kill();
    client.set_endpoints(scene.endpoints(0));
    scene.chain.lock().stalled = false;
    assert!(join_all(calls).await.into_iter().all(|call| call.unwrap().is_ok()));
}

#[tokio::test]
async fn requests_behind_a_refusal_go_elsewhere_when_their_validator_falls_silent() {
    let scene = Scene::new(2);
    let (client, calls) = lined_up(&scene).await;
    scene.validators[0].behave(Conduct::Drops);
    client.set_endpoints(scene.endpoints(0));
    scene.chain.lock().stalled = false;
    assert!(join_all(calls).await.into_iter().all(|call| call.unwrap().is_ok()));
    assert!(scene.submissions()[0] < 100, "{:?}", scene.submissions());
}

#[tokio::test]
async fn calls_that_are_given_up_behind_a_refusal_make_way_for_the_rest() {
    let scene = Scene::new(1);
    let (_client, mut calls) = lined_up(&scene).await;
    calls.drain(..400).for_each(|call| call.abort());
    scene.chain.lock().stalled = false;
    assert!(join_all(calls).await.into_iter().all(|call| call.unwrap().is_ok()));
}
