//! A bundler signs each transfer once, and sends nothing that is not stored.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use epochal_client::{Bundle, BundleError, Bundled, Bundler, Error, Signer, StoreError};
use epochal_protocol::{
    AccountId, ClientId, Operation, Reference, SecretKey, Sender, Sequence, Time, Transfer,
};
use futures_util::future::join_all;
use tokio::sync::Semaphore;

use crate::history::NETWORK;
use crate::validator::Conduct;
use crate::{DEADLINE, Scene, until};

const BRIEF: Duration = Duration::from_millis(200);

fn bundler<F>(
    scene: &Scene,
    interval: Duration,
    store: impl FnMut(Bundle<u64>) -> F + Send + 'static,
) -> Bundler<u64>
where
    F: Future<Output = Result<(), StoreError>> + Send + 'static,
{
    let signer =
        Signer::new(NETWORK, SecretKey::from_seed(&[1; 32]), Sender::Client(ClientId(0)), Sequence(0));
    Bundler::new(scene.client(0), signer, interval, store)
}

/// A transfer's name is its amount.
async fn add(bundler: &Bundler<u64>, amount: u64, until: Option<Time>) -> Bundled {
    let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount, reference: Reference::ZERO };
    bundler.add(amount, transfer, until).await
}

/// The deadline and the amounts of each bundle in the log, in the order of their sequences.
fn logged(scene: &Scene) -> Vec<(Option<Time>, Vec<u64>)> {
    let history = scene.history();
    let mut requests: Vec<_> = history.entries.iter().map(|entry| entry.request().unwrap().0).collect();
    requests.sort_by_key(|request| request.id().sequence);
    let bundles = requests.into_iter().filter_map(|request| {
        let Operation::Transfers { transfers, all_or_nothing: false } = request.operation() else {
            return None;
        };
        Some((request.deadline(), transfers.iter().map(|transfer| transfer.amount).collect()))
    });
    bundles.collect()
}

async fn assert_unknown(bundled: &Bundled) {
    let outcome = bundled.outcome(BRIEF).await;
    assert!(matches!(outcome, Err(BundleError::Call(Error::Unknown { .. }))), "{outcome:?}");
}

#[tokio::test]
async fn a_first_transfer_and_a_full_bundle_leave_at_once_and_others_wait_for_the_interval() {
    let scene = Scene::new(1);
    let bundler = bundler(&scene, Duration::MAX, |_| ready(Ok(())));
    add(&bundler, 0, None).await.outcome(DEADLINE).await.unwrap();
    let mut added = Vec::new();
    for amount in 1..=65 {
        added.push(add(&bundler, amount, None).await);
    }
    assert_eq!(added[63].outcome(DEADLINE).await.unwrap().index, 63);
    assert_unknown(&added[64]).await;
    assert_eq!(logged(&scene), [(None, vec![0]), (None, (1..=64).collect())]);
}

#[tokio::test]
async fn only_transfers_with_equal_deadlines_share_a_bundle() {
    let (scene, soon, late) = (Scene::new(1), Some(Time(5)), Some(Time(6)));
    let bundler = bundler(&scene, BRIEF, |_| ready(Ok(())));
    let deadlines = [soon, None, late, soon, None].into_iter().zip(0..);
    for bundled in join_all(deadlines.map(|(until, amount)| add(&bundler, amount, until))).await {
        bundled.outcome(Duration::MAX).await.unwrap();
    }
    assert_eq!(logged(&scene), [(soon, vec![0, 3]), (None, vec![1, 4]), (late, vec![2])]);
}

#[tokio::test]
async fn a_transfer_whose_caller_times_out_before_and_after_the_store_is_sent_only_after_it_and_paid_once() {
    let (scene, disk) = (Scene::new(1), Arc::new(Semaphore::new(0)));
    let slow = disk.clone();
    let bundler = bundler(&scene, BRIEF, move |_| {
        let disk = slow.clone();
        async move { Ok(disk.acquire().await.map(drop)?) }
    });
    scene.chain.lock().stalled = true;
    let bundled = add(&bundler, 7, None).await;
    assert_unknown(&bundled).await;
    assert_eq!(scene.submissions(), [0]);

    disk.add_permits(1);
    until(|| scene.submissions() != [0]).await;
    assert_unknown(&bundled).await;
    scene.chain.lock().stalled = false;
    for _ in 0..2 {
        assert_eq!(bundled.outcome(DEADLINE).await.unwrap().refusal, None);
    }
    assert_eq!(logged(&scene), [(None, vec![7])]);
}

#[tokio::test]
async fn a_transfer_is_sent_although_its_caller_and_its_bundler_have_gone() {
    let scene = Scene::new(1);
    drop(add(&bundler(&scene, BRIEF, |_| ready(Ok(()))), 7, None).await);
    until(|| logged(&scene) == [(None, vec![7])]).await;
}

#[tokio::test]
async fn after_its_store_has_failed_or_panicked_once_a_bundler_sends_nothing() {
    for panics in [false, true] {
        let scene = Scene::new(1);
        let bundler = bundler(&scene, Duration::ZERO, move |bundle| {
            assert!(!panics, "the store panics");
            ready(if bundle.names == [1] { Err("the disk is full".into()) } else { Ok(()) })
        });
        for amount in [1, 2] {
            let outcome = add(&bundler, amount, None).await.outcome(DEADLINE).await;
            let Err(BundleError::Stopped(why)) = outcome else { panic!("{outcome:?}") };
            assert!(panics || why.contains("the disk is full"), "{why}");
        }
        tokio::time::sleep(BRIEF).await;
        assert_eq!(scene.submissions(), [0]);
    }
}

#[tokio::test]
async fn a_bundle_that_loses_its_sequence_is_not_signed_again() {
    let scene = Scene::new(1);
    let other = Operation::OpenAccount { currency: "EUR".parse().unwrap() };
    for operation in [other, Operation::Void] {
        scene.client(0).submit(&scene.signer.sign(&operation).unwrap(), DEADLINE).await.unwrap();
    }
    let bundler = bundler(&scene, Duration::ZERO, |_| ready(Ok(())));
    let taken = add(&bundler, 1, None).await.outcome(DEADLINE).await;
    assert!(matches!(taken, Err(BundleError::Call(Error::SequenceTaken(_)))), "{taken:?}");
    let voided = add(&bundler, 2, None).await.outcome(DEADLINE).await;
    assert!(matches!(voided, Err(BundleError::Call(Error::CalledOff(_)))), "{voided:?}");
    add(&bundler, 3, None).await.outcome(DEADLINE).await.unwrap();
    assert_eq!(logged(&scene), [(None, vec![3])]);
}

#[tokio::test]
async fn a_bundle_that_was_declined_is_sent_again_when_its_outcome_is_asked_for_again() {
    let scene = Scene::new(1);
    scene.validators[0].behave(Conduct::Says(epochal_client::Code::WrongKey));
    let bundled = add(&bundler(&scene, BRIEF, |_| ready(Ok(()))), 7, None).await;
    let declined = bundled.outcome(DEADLINE).await;
    assert!(matches!(declined, Err(BundleError::Call(Error::Declined { .. }))), "{declined:?}");
    scene.validators[0].behave(Conduct::Honest);
    let saved = bundled.outcome(DEADLINE).await.unwrap();
    assert_eq!(saved.bundle.entry.request().unwrap().0.id().sequence, Sequence(0));
}

#[tokio::test]
async fn a_bundle_that_was_declined_is_sent_again_though_its_callers_have_gone() {
    let scene = Scene::new(1);
    scene.validators[0].behave(Conduct::Says(epochal_client::Code::Forbidden));
    let bundler = bundler(&scene, BRIEF, |_| ready(Ok(())));
    assert!(add(&bundler, 7, None).await.outcome(DEADLINE).await.is_err());
    scene.validators[0].behave(Conduct::Honest);
    until(|| logged(&scene) == [(None, vec![7])]).await;
}
