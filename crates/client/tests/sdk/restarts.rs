//! A position on disk outlives its client, and binds every other that has the same trust file.

use std::path::Path;

use epochal_client::{Client, Error, Network, Options, Seen, SeenFile};
use epochal_protocol::{AccountId, Epoch, LightClient, Position};
use futures_util::future::try_join_all;

use crate::{DEADLINE, Scene};

/// Validator 1 stays where the log now ends.
fn with_a_laggard() -> Scene {
    let scene = Scene::new(2);
    scene.divert(1, scene.history());
    scene
}

fn start(scene: &Scene, first: usize, folder: &Path) -> Client {
    let client = scene.client(first);
    client.keep_position_beside(&folder.join("epochal.trust"));
    client
}

fn file(scene: &Scene, folder: &Path) -> SeenFile {
    SeenFile::beside(&folder.join("epochal.trust"), scene.network.id())
}

async fn read(client: &Client) -> Position {
    client.balance(AccountId(0), DEADLINE).await.unwrap().position
}

#[tokio::test]
async fn no_read_is_older_than_a_receipt_from_before_a_restart_or_of_another_client() {
    let (scene, folder) = (with_a_laggard(), tempfile::tempdir().unwrap());
    let running = start(&scene, 1, folder.path());
    assert_eq!(read(&running).await, Position(0));
    start(&scene, 0, folder.path()).submit(&scene.request(), DEADLINE).await.unwrap();
    assert_eq!(read(&scene.client(1)).await, Position(0), "a client with no file believes the laggard");
    assert_eq!(read(&start(&scene, 1, folder.path())).await, Position(1));
    assert_eq!(read(&running).await, Position(1));
}

#[tokio::test]
async fn a_page_of_the_log_counts_as_a_receipt_does() {
    let (scene, folder) = (with_a_laggard(), tempfile::tempdir().unwrap());
    scene.chain.lock().history.commit([scene.request()]);
    start(&scene, 0, folder.path()).log(Position(1), 0, DEADLINE).await.unwrap();
    assert_eq!(read(&start(&scene, 1, folder.path())).await, Position(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_of_many_receipts_is_on_disk_before_it_is_returned() {
    let (scene, folder) = (Scene::new(1), tempfile::tempdir().unwrap());
    let clients = [(); 2].map(|()| start(&scene, 0, folder.path()));
    let pay = async |nth: usize| {
        let saved = clients[nth % 2].submit(&scene.request(), DEADLINE).await?;
        assert!(file(&scene, folder.path()).read().unwrap().position >= saved.entry.position);
        Ok::<_, Error>(())
    };
    try_join_all((0..200).map(pay)).await.unwrap();
}

#[tokio::test]
async fn a_receipt_is_withheld_until_its_position_can_be_saved() {
    let (scene, folder) = (Scene::new(1), tempfile::tempdir().unwrap());
    let (client, request) = (start(&scene, 0, folder.path()), scene.request());
    // It stands for a folder that cannot be written, and works for root too.
    let obstacle = folder.path().join("epochal.seen.lock");
    std::fs::create_dir(&obstacle).unwrap();
    let error = client.submit(&request, DEADLINE).await.unwrap_err();
    assert!(matches!(&error, Error::Unknown { reason, .. } if reason.contains("cannot write")), "{error}");
    std::fs::remove_dir(obstacle).unwrap();
    assert_eq!(client.submit(&request, DEADLINE).await.unwrap().entry.position, Position(1));
}

#[tokio::test]
async fn a_position_beyond_the_close_of_its_epoch_stops_no_read() {
    let (scene, folder) = (Scene::new(1), tempfile::tempdir().unwrap());
    file(&scene, folder.path())
        .raise(Seen { epoch: Epoch(1), position: Position(1000) }, &scene.network.light_client())
        .unwrap();
    scene.chain.lock().history.close();
    let client = start(&scene, 0, folder.path());
    client.refresh(DEADLINE).await.unwrap();
    assert_eq!(read(&client).await, Position(1));
}

#[tokio::test]
async fn a_program_that_still_follows_a_rival_history_does_not_undo_a_renewal() {
    let (scene, folder) = (Scene::new(2), tempfile::tempdir().unwrap());
    let mut rival = scene.history();
    rival.commit((0..10).map(|_| scene.request()));
    (0..3).for_each(|_| rival.close());
    scene.divert(1, rival);
    scene.chain.lock().history.close();
    let alone = |network: &Network, node: usize| {
        let client = Client::new(network.clone(), scene.endpoints(node)[..1].to_vec(), Options::default());
        client.keep_position_beside(&folder.path().join("epochal.trust"));
        client
    };
    let misled = alone(&scene.network, 1);
    assert!(read(&misled).await > Position(10));

    let (file, renewed) =
        (file(&scene, folder.path()), LightClient::new(scene.history().latest().clone()).unwrap());
    file.renew(Some(&scene.network.light_client()), &renewed, true, |_| None).unwrap();
    let informed = alone(&Network::new(renewed), 0);
    let paid = informed.submit(&scene.request(), DEADLINE).await.unwrap().entry.position;
    let forged = misled.submit(&scene.request(), DEADLINE).await;
    let noted = file.leave_note(misled.verified(), &scene.network.light_client());
    assert_eq!(file.read().unwrap().position, paid);
    assert!(forged.unwrap_err().to_string().contains("renewed") && noted.is_err());
    assert_eq!(read(&informed).await, paid);
}

/// The trust file was moved aside and started again from a true digest, so it already has the renewal's checkpoint.
#[tokio::test]
async fn a_renewal_lifts_the_fence_of_a_history_that_was_given_up() {
    let (scene, folder) = (Scene::new(1), tempfile::tempdir().unwrap());
    let (file, mut given_up) = (file(&scene, folder.path()), scene.history());
    given_up.commit([scene.request()]);
    given_up.close();
    file.renew(None, &LightClient::new(given_up.latest().clone()).unwrap(), false, |_| None).unwrap();

    scene.chain.lock().history.close();
    let client = start(&scene, 0, folder.path());
    assert!(matches!(client.refresh(DEADLINE).await, Err(Error::Renewed)));
    let trust = scene.network.light_client();
    assert!(file.raise(Seen::default(), &trust).is_err());
    file.renew(Some(&trust), &LightClient::new(trust.latest().clone()).unwrap(), false, |_| None).unwrap();
    file.raise(Seen::default(), &trust).unwrap();
    client.submit(&scene.request(), DEADLINE).await.unwrap();
}

/// The trust in use began after the fence, which only a renewal from an earlier digest can see.
#[tokio::test]
async fn lifting_a_fence_keeps_a_position_that_the_true_log_has() {
    let (scene, folder) = (Scene::new(1), tempfile::tempdir().unwrap());
    let (file, mut given_up) = (file(&scene, folder.path()), scene.history());
    given_up.commit([scene.request()]);
    given_up.close();
    file.renew(None, &LightClient::new(given_up.latest().clone()).unwrap(), false, |_| None).unwrap();

    (0..2).for_each(|_| scene.chain.lock().history.close());
    let trust = LightClient::new(scene.history().latest().clone()).unwrap();
    let client = Client::new(Network::new(trust.clone()), scene.endpoints(0), Options::default());
    client.keep_position_beside(&folder.path().join("epochal.trust"));
    let paid = client.submit(&scene.request(), DEADLINE).await.unwrap().entry.position;

    scene.client(0).refresh(DEADLINE).await.unwrap();
    let find = |position| Some(scene.history().receipt(position).entry.epoch);
    file.renew(Some(&trust), &scene.network.light_client(), false, find).unwrap();
    assert_eq!(file.read().unwrap().position, paid);
}

#[tokio::test]
async fn an_unproved_position_is_forgotten_only_on_request_or_if_a_close_rules_it_out() {
    let scene = Scene::new(1);
    let mut history = scene.history();
    history.close();
    let trust = LightClient::new(history.latest().clone()).unwrap();
    let close = Seen { epoch: trust.latest().epoch(), position: trust.latest().ledger_head.position };
    for (epochs_later, may_forget) in [0, 1, 5].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let folder = tempfile::tempdir().unwrap();
        let (file, mut seen) = (file(&scene, folder.path()), Seen { position: Position(1000), ..close });
        seen.epoch.0 += epochs_later;
        file.raise(seen, &trust).unwrap();
        let before = std::fs::read(folder.path().join("epochal.seen")).unwrap();
        if file.renew(None, &trust, may_forget, |_| None).is_ok() {
            assert_eq!((file.read().unwrap(), may_forget || epochs_later == 0), (close, true));
        } else {
            assert!(!may_forget && epochs_later > 0);
            assert_eq!(std::fs::read(folder.path().join("epochal.seen")).unwrap(), before);
        }
    }
}
