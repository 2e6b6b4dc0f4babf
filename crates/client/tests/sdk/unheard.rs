//! Retired keys against a client whose honest endpoints do not answer its poll for checkpoints.

use std::time::Duration;

use epochal_client::{Client, Error, Options};
use epochal_protocol::AccountId;

use crate::{DEADLINE, Scene};

/// Validator 0 goes on, to position 30, with the keys of an epoch that the others have closed.
fn forged(validators: usize) -> Scene {
    let scene = Scene::new(validators);
    let mut rival = scene.history();
    rival.commit((0..30).map(|_| scene.request()));
    scene.divert(0, rival);
    scene.chain.lock().history.close();
    scene
}

async fn assert_believes_nothing(client: &Client) {
    let reading = client.balance(AccountId(0), Duration::from_secs(5)).await;
    assert!(matches!(reading, Err(Error::Unknown { .. })), "{reading:?}");
}

#[tokio::test]
async fn retired_keys_prove_nothing_while_only_their_holder_answers() {
    let waits = [2, 3, 4].map(async |validators| {
        let mut scene = forged(validators);
        scene.validators[1..].iter_mut().for_each(|honest| honest.kill());
        assert_believes_nothing(&scene.client(0)).await;
    });
    futures_util::future::join_all(waits).await;
}

#[tokio::test]
async fn a_minority_of_forgers_is_not_believed_though_it_is_most_of_some_seven() {
    let scene = forged(2);
    let forgers = (0..15).map(|nth| format!("{}/?{nth}", scene.validators[0].url));
    let dead = (0..16).map(|nth| format!("http://127.0.0.1:1/?{nth}"));
    let client = Client::new(scene.network.clone(), forgers.chain(dead).collect(), Options::default());
    assert_believes_nothing(&client).await;
}

#[tokio::test]
async fn a_poll_of_other_endpoints_does_not_count() {
    let scene = forged(3);
    let captive = Client::new(scene.network.clone(), scene.endpoints(0)[..1].into(), Options::default());
    assert_eq!(captive.balance(AccountId(0), DEADLINE).await.unwrap().position.0, 30);
    assert_eq!(scene.client(0).balance(AccountId(0), DEADLINE).await.unwrap().position.0, 1);
}

#[tokio::test]
async fn half_of_the_endpoints_are_enough_if_they_are_two() {
    let mut scene = forged(4);
    scene.validators[2..].iter_mut().for_each(|honest| honest.kill());
    assert_eq!(scene.client(0).balance(AccountId(0), DEADLINE).await.unwrap().position.0, 1);
}
