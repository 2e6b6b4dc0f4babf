//! Retired keys against a client whose honest endpoints do not answer its poll for checkpoints.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use epochal_client::{Client, Error, Options};
use epochal_protocol::AccountId;

use crate::validator::{Conduct, Validator};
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

#[tokio::test]
async fn forgers_that_reject_the_token_in_a_poll_do_not_vouch_for_a_receipt() {
    let waits = [(1, 1), (2, 3)].map(async |(forgers, honest)| {
        let mut scene = forged(1 + honest);
        scene.validators[1..].iter_mut().for_each(|honest| honest.kill());
        let rival = scene.validators[0].state.chain.lock().clone();
        scene.validators.splice(1..1, (1..forgers).map(|_| Validator::start(&rival)));
        scene.validators[..forgers].iter().for_each(|forger| forger.behave(Conduct::RejectsPolls));
        let receipt = scene.client(0).submit(&scene.request(), Duration::from_secs(5)).await;
        assert!(matches!(receipt, Err(Error::Unknown { .. })), "{forgers} against {honest}: {receipt:?}");
    });
    futures_util::future::join_all(waits).await;
}

/// The last validator takes 80 s to lead a client through its checkpoints, however many of them the client has.
fn with_a_dawdler(validators: usize) -> Scene {
    let scene = Scene::new(validators);
    (0..40).for_each(|_| scene.chain.lock().history.close());
    scene.validators[validators - 1].behave(Conduct::Dawdles);
    scene
}

#[tokio::test]
async fn one_endpoint_cannot_hold_up_the_polls_in_a_halt() {
    let scene = with_a_dawdler(3);
    scene.validators[..2].iter().for_each(|honest| honest.behave(Conduct::Halted));
    let client = scene.client(0);
    for _ in 0..2 {
        assert!(!client.refresh(DEADLINE).await.unwrap());
    }
    client.submit(&scene.request(), DEADLINE).await.unwrap();
}

#[tokio::test]
async fn one_endpoint_cannot_hold_up_the_polls_while_another_of_four_is_down() {
    let mut scene = with_a_dawdler(4);
    scene.validators[2].kill();
    scene.client(0).balance(AccountId(0), DEADLINE).await.unwrap();
}

/// Each walk holds a socket, so they would otherwise add up until the process had no descriptor left.
#[tokio::test]
async fn an_endpoint_is_led_through_its_checkpoints_by_one_poll_at_a_time() {
    const POLLS: u64 = 10;
    let scene = with_a_dawdler(3);
    let honest = Client::new(scene.network.clone(), scene.endpoints(0)[..2].into(), Options::default());
    honest.refresh(DEADLINE).await.unwrap();
    let (client, began) = (scene.client(0), Instant::now());
    for _ in 0..POLLS {
        client.refresh(DEADLINE).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(8)).await;
    let pages = scene.validators[2].state.checkpoint_pages.load(Relaxed) as u64;
    assert!(pages <= POLLS + began.elapsed().as_secs() / 2, "{pages} pages");
}
