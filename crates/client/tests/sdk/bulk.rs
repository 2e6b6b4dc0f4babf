//! Many requests in one call.

use std::time::Duration;

use epochal_client::{Client, Error, Options, Signer, Stage};
use epochal_protocol::{ClientId, Operation, Request, SecretKey, Sender, Sequence, Time};
use futures_util::FutureExt;

use crate::history::NETWORK;
use crate::validator::Conduct;
use crate::{DEADLINE, Scene, until};

fn requests(scene: &Scene, count: usize) -> Vec<Request> {
    (0..count).map(|_| scene.request()).collect()
}

#[tokio::test]
async fn each_request_gets_its_own_receipt_in_order_though_the_home_dies_or_forges() {
    for is_killed in [true, false] {
        let mut scene = Scene::new(2);
        scene.validators[0].behave(if is_killed { Conduct::Drops } else { Conduct::Forges });
        let sent = requests(&scene, 500);
        let all = tokio::spawn(scene.client(0).submit_all(sent.clone(), DEADLINE).all());
        until(|| scene.submissions()[0] > 0).await;
        if is_killed {
            scene.validators[0].kill();
        }
        let saved = Vec::from_iter(all.await.unwrap().into_iter().map(Result::unwrap));
        assert!(saved.iter().map(|saved| saved.request()).eq(&sent));
        let log = scene.history().entries;
        assert!(saved.iter().all(|saved| log[saved.entry.position.0 as usize - 1] == saved.entry));
        assert!(saved[0].retries > 0);
    }
}

#[tokio::test]
async fn signers_share_a_call_and_each_request_has_the_outcome_that_it_would_have_alone() {
    let scene = Scene::new(1);
    let (client, earlier) = (scene.client(0), scene.request());
    client.submit(&earlier, DEADLINE).await.unwrap();
    let rival = scene.signer.sign_under(Sequence(0), &Operation::Void, Some(Time(1))).unwrap();
    let other =
        Signer::new(NETWORK, SecretKey::from_seed(&[2; 32]), Sender::Client(ClientId(1)), Sequence(0));
    let (fresh, others) = (scene.request(), other.sign(&Operation::Void).unwrap());

    let sent = vec![fresh.clone(), rival, others.clone(), fresh.clone(), earlier.clone()];
    let outcomes = client.submit_all(sent, DEADLINE).all().await;
    assert!(matches!(&outcomes[1], Err(Error::SequenceTaken(saved)) if *saved.request() == earlier));
    let settled = outcomes.iter().flatten().map(|saved| saved.request());
    assert!(settled.eq([&fresh, &others, &fresh, &earlier]));
    assert_eq!(scene.submissions(), [5], "the same bytes are sent once");
}

#[tokio::test]
async fn at_the_deadline_each_request_says_how_far_it_got_and_is_forgotten() {
    let scene = Scene::new(1);
    scene.validators[0].behave(Conduct::Holds(100));
    scene.chain.lock().stalled = true;
    let client = scene.client(0);
    let outcomes = client.submit_all(requests(&scene, 150), Duration::from_secs(3)).all().await;
    let stages = outcomes.iter().map(|outcome| match outcome {
        Err(Error::Unknown { stage, .. }) => *stage,
        other => panic!("{other:?}"),
    });
    assert!(stages.eq([[Stage::Pending; 50], [Stage::Pending; 50], [Stage::NotSent; 50]].concat()));
    assert_eq!(client.submission_gauges().open, 0);
}

#[tokio::test]
async fn a_cancelled_request_has_no_outcome_and_another_caller_of_the_same_bytes_still_gets_one() {
    let scene = Scene::new(1);
    scene.chain.lock().stalled = true;
    let (client, sent) = (scene.client(0), requests(&scene, 4));
    let (mut first, mut second) =
        (client.submit_all(sent.clone(), DEADLINE), client.submit_all(sent[1..3].to_vec(), DEADLINE));
    first.cancel(0);
    for submitted in [&mut first, &mut second] {
        tokio::time::timeout(Duration::from_millis(20), submitted.next()).await.unwrap_err();
    }
    first.cancel(1);
    first.cancel(3);
    assert_eq!(client.submission_gauges().open, 2);
    scene.chain.lock().stalled = false;

    let indexes = first.next().await.unwrap().into_iter().map(|(index, _)| index);
    assert!(indexes.eq([2]) && first.next().await.is_none());
    assert!(second.all().await.iter().flatten().map(|saved| saved.request()).eq(&sent[1..3]));
    assert!(scene.history().entries.iter().all(|entry| !entry.uses(sent[0].id())), "it was never sent");
}

#[tokio::test]
async fn a_call_that_cannot_begin_fails_each_request_once_and_an_empty_one_ends_at_once() {
    let scene = Scene::new(1);
    let nowhere = Client::new(scene.network.clone(), Vec::new(), Options::default());
    let outcomes = nowhere.submit_all(requests(&scene, 2), DEADLINE).all().await;
    assert!(matches!(outcomes[..], [Err(Error::Usage(_)), Err(Error::Usage(_))]));
    assert!(scene.client(0).submit_all(Vec::new(), DEADLINE).next().await.is_none());
}

/// Q902. Its caller was busy with other work.
#[tokio::test]
async fn a_receipt_that_came_in_time_is_given_though_its_caller_asks_after_the_deadline() {
    let (scene, folder, deadline) = (Scene::new(1), tempfile::tempdir().unwrap(), Duration::from_secs(3));
    let client = scene.client(0);
    client.keep_position_beside(&folder.path().join("epochal.trust"));
    let mut submitted = client.submit_all(requests(&scene, 10), deadline);
    assert!(submitted.next().now_or_never().is_none() && client.submission_gauges().open == 10);
    until(|| client.submission_gauges().open == 0).await;
    tokio::time::sleep(deadline).await;
    let outcomes = submitted.all().await;
    assert!(outcomes.len() == 10 && outcomes.iter().all(Result::is_ok), "{:?}", outcomes[0]);
}

/// Q903. An outcome is ready when this caller asks, so it never has to wait.
#[tokio::test]
async fn nothing_is_sent_after_its_deadline_though_its_caller_is_slower_than_its_receipts() {
    let (scene, deadline) = (Scene::new(1), Duration::from_secs(3));
    let (client, sent) = (scene.client(0), requests(&scene, 150));
    scene.validators[0].behave(Conduct::Holds(100));
    client.submit(&sent[0], DEADLINE).await.unwrap();
    scene.chain.lock().stalled = true;
    let mut submitted = client.submit_all(sent.clone(), deadline);
    assert!(submitted.next().now_or_never().is_none());
    until(|| client.submission_gauges().open == 149).await;
    tokio::time::sleep(deadline + Duration::from_millis(500)).await;
    scene.validators[0].behave(Conduct::Honest);
    scene.chain.lock().stalled = false;
    client.submit(&scene.request(), DEADLINE).await.unwrap();

    assert!(scene.history().entries.iter().all(|entry| !entry.uses(sent[149].id())), "it was sent late");
    let outcomes = submitted.all().await;
    assert!(outcomes.len() == 150 && outcomes[0].is_ok());
    assert!(matches!(outcomes[149], Err(Error::Unknown { stage: Stage::NotSent, .. })));
}
