//! What the SDK believes, and what it does not.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochal_client::{Client, Code, Error, Network, Options, trust_file};
use epochal_protocol::{
    AccountId, Epoch, Hash, LightClient, Operation, Position, QuorumSignature, Sequence, Time, TrustError,
};

use crate::validator::{Conduct, Validator};
use crate::{DEADLINE, Scene};

#[tokio::test]
async fn a_forged_receipt_is_passed_over_for_a_true_one() {
    let scene = Scene::new(2);
    scene.validators[0].behave(Conduct::Forges);
    let saved = scene.client(0).submit(&scene.request(), DEADLINE).await.unwrap();
    assert_eq!(saved.entry, scene.history().entries[0]);
    assert_eq!(scene.submissions(), [1, 1]);
}

#[tokio::test]
async fn a_sequence_that_went_to_another_request_is_not_saved() {
    let scene = Scene::new(1);
    let client = scene.client(0);
    let opening = scene.signer.sign(&Operation::OpenAccount { currency: "EUR".parse().unwrap() }).unwrap();
    let void = client.submit(&scene.signer.void(Sequence(0)).unwrap(), DEADLINE).await.unwrap();
    let error = client.submit(&opening, DEADLINE).await.unwrap_err();
    assert!(matches!(error, Error::CalledOff(other) if other.entry == void.entry));
}

#[tokio::test]
async fn one_refusal_is_not_reported_and_several_are_not_final() {
    let scene = Scene::new(4);
    scene.validators[0].behave(Conduct::Says(Code::BadSignature));
    scene.client(0).submit(&scene.request(), DEADLINE).await.unwrap();

    scene.validators.iter().for_each(|validator| validator.behave(Conduct::Says(Code::WrongKey)));
    let error = scene.client(0).submit(&scene.request(), DEADLINE).await.unwrap_err();
    assert!(matches!(error, Error::Declined { code: Code::WrongKey, validators: 3, .. }), "{error}");
    assert!(error.to_string().contains("only a receipt is final"));
}

#[tokio::test]
async fn one_validator_that_declines_while_the_others_are_stalled_leaves_the_outcome_unknown() {
    let scene = Scene::new(4);
    scene.validators[0].behave(Conduct::Says(Code::WrongKey));
    scene.chain.lock().stalled = true;
    let error = scene.client(0).submit(&scene.request(), DEADLINE / 30).await.unwrap_err();
    assert!(matches!(error, Error::Unknown { .. }), "{error}");
}

#[tokio::test]
async fn a_signer_that_starts_at_a_used_sequence_never_takes_the_old_receipt_for_its_own() {
    let (scene, earlier) = (Scene::new(1), Scene::new(0));
    let opening = Operation::OpenAccount { currency: "EUR".parse().unwrap() };
    let old = scene.client(0).submit(&earlier.signer.sign(&opening).unwrap(), DEADLINE).await.unwrap();
    let error = scene.client(0).submit(&scene.signer.sign(&opening).unwrap(), DEADLINE).await.unwrap_err();
    assert!(matches!(error, Error::SequenceTaken(other) if other.entry == old.entry));
}

#[tokio::test]
async fn trust_follows_the_checkpoints_and_a_resend_finds_the_first_entry() {
    let scene = Scene::new(2);
    let (client, request) = (scene.client(0), scene.request());
    let first = client.submit(&request, DEADLINE).await.unwrap();
    (0..5).for_each(|_| scene.chain.lock().history.close());
    let again = client.resend_elsewhere(&request, DEADLINE).await.unwrap();
    assert_eq!(again.entry, first.entry);
    assert_eq!(scene.submissions(), [1, 1]);
    assert_eq!(scene.network.light_client().latest().epoch(), Epoch(5));
}

#[tokio::test]
async fn retired_keys_cannot_make_a_receipt_while_one_validator_knows_of_the_close() {
    let scene = Scene::new(2);
    scene.divert(0, scene.history());
    scene.chain.lock().history.close();
    let client = scene.client(0);
    client.refresh(DEADLINE).await.unwrap();
    crate::until(|| scene.network.light_client().latest().epoch() == Epoch(1)).await;
    let saved = client.submit(&scene.request(), DEADLINE).await.unwrap();
    assert_eq!((saved.entry.epoch, saved.entry.position), (Epoch(2), Position(2)));
}

#[tokio::test]
async fn a_read_is_never_older_than_a_receipt() {
    let scene = Scene::new(2);
    scene.divert(1, scene.history());
    let client = scene.client(0);
    client.submit(&scene.request(), DEADLINE).await.unwrap();
    client.set_endpoints(scene.endpoints(1));
    let reading = client.balance(AccountId(0), DEADLINE).await.unwrap();
    assert_eq!((reading.position, reading.account.unwrap().balance), (Position(1), 1));
}

#[tokio::test]
async fn a_follower_sees_no_gap_though_a_validator_skips_entries() {
    let scene = Scene::new(2);
    scene.chain.lock().history.commit((0..10).map(|_| scene.request()));
    scene.validators[0].behave(Conduct::Forges);
    let (mut follower, mut entries) = (scene.client(0).follow(Position(1)), Vec::new());
    while follower.position() <= Position(10) {
        entries.extend(follower.next().await.unwrap());
    }
    assert_eq!(entries, scene.history().entries);
}

/// Validator 0 serves a rival history of that many epochs, and validator 1 the true one, of two.
fn forked(rival_epochs: usize) -> Scene {
    let scene = Scene::new(2);
    let mut rival = scene.history();
    rival.commit([scene.request()]);
    (0..rival_epochs).for_each(|_| rival.close());
    scene.divert(0, rival);
    (0..2).for_each(|_| scene.chain.lock().history.close());
    scene
}

#[tokio::test]
async fn a_digest_is_held_against_the_trust_file() {
    let (scene, folder) = (forked(2), tempfile::tempdir().unwrap());
    let (path, truth) = (folder.path().join("trust"), scene.history().checkpoints);
    let digest = |epoch: usize| truth[epoch].checkpoint.digest();
    let pinned_with = |epoch| trust_file::load_with(digest(epoch), &path).map(|it| it.pinned().digest());
    let client = Client::new(scene.network.clone(), scene.endpoints(0)[..1].to_vec(), Options::default());
    client.refresh(DEADLINE).await.unwrap();
    trust_file::merge(&scene.network.light_client(), &path).unwrap();
    assert_eq!(pinned_with(1).unwrap_err().kind(), std::io::ErrorKind::InvalidInput);

    let mut renewed = LightClient::new(truth[1].checkpoint.clone()).unwrap();
    trust_file::save(&renewed, &path).unwrap();
    renewed.update(truth[2].clone(), epochal_client::now()).unwrap();
    trust_file::merge(&renewed, &path).unwrap();
    assert_eq!(pinned_with(0).unwrap(), digest(1));
    for epoch in [2, 1, 0] {
        assert_eq!(pinned_with(epoch).unwrap(), digest(2));
    }
}

#[tokio::test]
async fn a_fork_stops_the_client_with_evidence_that_outlives_a_restart() {
    for rival_epochs in [1, 2, 5] {
        let scene = forked(rival_epochs);
        let client = Client::new(scene.network.clone(), scene.endpoints(0)[..1].to_vec(), Options::default());
        client.refresh(DEADLINE).await.unwrap();
        client.set_endpoints(scene.endpoints(1)[..1].to_vec());
        let Err(Error::Trust(TrustError::Conflict(conflict))) = client.refresh(DEADLINE).await else {
            panic!("a rival of {rival_epochs} epochs went unnoticed");
        };
        assert_eq!(conflict.rival, scene.history().checkpoints[1]);
        assert!(matches!(client.submit(&scene.request(), DEADLINE).await, Err(Error::Trust(_))));

        let file = tempfile::NamedTempFile::new().unwrap();
        trust_file::save(&scene.network.light_client(), file.path()).unwrap();
        assert_eq!(
            trust_file::load(file.path()).unwrap().check(Time(0)),
            Err(TrustError::Conflict(conflict))
        );
    }
}

#[tokio::test]
async fn a_recent_digest_overrules_a_rival_history() {
    let mut scene = forked(5);
    scene.validators.push(Validator::start(&scene.chain));
    let network = Network::discover(scene.history().latest().digest(), &scene.endpoints(0)).await.unwrap();
    let client = Client::new(network, scene.endpoints(0), Options::default());
    let saved = client.submit(&scene.request(), DEADLINE).await.unwrap();
    assert_eq!(Some(&saved.entry), scene.history().entries.last());
    assert_eq!(client.checkpoints(Epoch(0), DEADLINE).await.unwrap(), scene.history().checkpoints[..2]);

    let unknown = Network::discover(Hash([9; 32]), &scene.endpoints(0)).await;
    assert!(matches!(unknown, Err(Error::UnknownDigest { .. })));
}

#[tokio::test]
async fn expired_trust_sends_nothing_and_says_how_to_renew() {
    let mut scene = Scene::new(1);
    let mut old = scene.history().latest().clone();
    old.ledger_head.time = Time(0);
    scene.network = Network::new(LightClient::new(old).unwrap());
    let error = scene.client(0).submit(&scene.request(), DEADLINE).await.unwrap_err();
    assert!(error.to_string().contains("get the digest of a recent one"), "{error}");
    assert_eq!(scene.submissions(), [0]);
}

#[tokio::test]
async fn a_recovery_needs_its_digest_and_excuses_only_the_signatures_just_before_it() {
    let scene = Scene::new(1);
    let mut history = scene.history();
    (0..2).for_each(|_| history.close());
    history.recover();
    history.checkpoints[2].quorum = QuorumSignature::NONE;
    scene.divert(0, history.clone());
    let briefly = Duration::from_millis(500);
    assert!(scene.client(0).submit(&scene.request(), briefly).await.is_err());
    assert_eq!(scene.network.light_client().latest().epoch(), Epoch(1));

    let network = Network::discover(history.latest().digest(), &scene.endpoints(0)).await.unwrap();
    let client = Client::new(network, scene.endpoints(0), Options::default());
    client.submit(&scene.request(), DEADLINE).await.unwrap();
    for from in [1, 2] {
        let page = client.checkpoints(Epoch(from as u64), DEADLINE).await.unwrap();
        assert_eq!(page, history.checkpoints[from..from + 2]);
    }

    history.checkpoints[1].quorum = QuorumSignature::NONE;
    scene.divert(0, history);
    assert!(client.checkpoints(Epoch(1), briefly).await.is_err());
}

#[tokio::test]
async fn old_checkpoints_are_followed_to_the_pinned_one_only_once() {
    const EPOCHS: usize = 140;
    let scene = Scene::new(1);
    let (mut rival, mut history) = (scene.history(), scene.history());
    (0..EPOCHS).for_each(|_| history.close());
    scene.divert(0, history.clone());
    let network = Network::new(LightClient::new(history.latest().clone()).unwrap());
    let (client, mut fetched) = (Client::new(network, scene.endpoints(0), Options::default()), Vec::new());
    while fetched.len() <= EPOCHS {
        fetched.extend(client.checkpoints(Epoch(fetched.len() as u64), DEADLINE).await.unwrap());
    }
    assert_eq!(fetched, history.checkpoints);
    let pages = scene.validators[0].state.checkpoint_pages.load(Relaxed);
    assert!(pages < 3 * EPOCHS, "{pages} pages");

    // What has been followed still rules out a rival that the same keys signed.
    rival.commit([scene.request()]);
    (0..3).for_each(|_| rival.close());
    scene.divert(0, rival);
    assert!(client.checkpoints(Epoch(1), Duration::from_secs(1)).await.is_err());
}
