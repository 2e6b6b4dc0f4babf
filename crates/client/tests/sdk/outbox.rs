//! What an outbox does with a request that an earlier run stored.

use std::fs;
use std::mem::MaybeUninit;
use std::path::Path;
use std::time::Duration;

use epochal_client::{Client, Error, Outbox, OutboxError};
use epochal_protocol::{ClientId, Operation, Request, SecretKey, Sender, Time};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

use crate::history::NETWORK;
use crate::validator::Conduct;
use crate::{DEADLINE, Scene};

fn opening() -> Operation {
    Operation::OpenAccount { currency: "EUR".parse().unwrap() }
}

/// An outbox with a request under the key `a`, which has not been sent.
async fn stored(scene: &Scene, folder: &Path, until: Option<Time>) -> (Outbox, Request) {
    let outbox = Outbox::new(folder, NETWORK, SecretKey::from_seed(&[1; 32]), Sender::Client(ClientId(0)));
    let request = outbox.request(&scene.client(0), "a", &opening(), until, None, DEADLINE).await.unwrap();
    (outbox, request)
}

#[tokio::test]
async fn a_request_that_was_called_off_is_never_signed_again() {
    let (scene, folder) = (Scene::new(1), tempfile::tempdir().unwrap());
    let ((outbox, request), client) = (stored(&scene, folder.path(), None).await, scene.client(0));
    client.submit(&scene.signer.void(request.id().sequence).unwrap(), DEADLINE).await.unwrap();
    for _ in 0..2 {
        let result = outbox.submit(&client, "a", &opening(), None, DEADLINE).await;
        assert!(matches!(result, Err(OutboxError::Call(Error::CalledOff(_)))), "{result:?}");
    }
    assert!(scene.history().entries.iter().all(|it| it.request().unwrap().0.operation() == Operation::Void));
}

/// S404.
#[tokio::test]
async fn the_receipt_of_a_void_does_not_say_that_a_transfer_was_made() {
    let scene = Scene::new(1);
    let void = scene.client(0).submit(&scene.signer.sign(&Operation::Void).unwrap(), DEADLINE).await.unwrap();
    assert!(void.refusal_of(0).is_some());
}

#[tokio::test]
async fn a_request_that_is_signed_again_keeps_its_deadline() {
    let (scene, folder) = (Scene::new(1), tempfile::tempdir().unwrap());
    let ((outbox, lost), client) = (stored(&scene, folder.path(), Some(Time(5))).await, scene.client(0));
    let again = outbox.request(&client, "a", &opening(), None, Some(&lost), DEADLINE).await.unwrap();
    assert!(again != lost && again.deadline() == Some(Time(5)), "{again:?}");
}

/// A sync cannot be watched, but the opening of the folder can, and nothing else opens it.
#[tokio::test]
async fn the_folder_is_synced_before_a_stored_request_is_given_out() {
    let (scene, folder) = (Scene::new(1), tempfile::tempdir().unwrap());
    let (outbox, _) = stored(&scene, folder.path(), None).await;
    let senders = fs::read_dir(folder.path()).unwrap().next().unwrap().unwrap().path();
    let watcher = inotify::init(CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&watcher, senders, WatchFlags::OPEN).unwrap();
    outbox.request(&scene.client(0), "a", &opening(), None, None, DEADLINE).await.unwrap();

    let mut buffer = [MaybeUninit::uninit(); 4096];
    let mut events = inotify::Reader::new(watcher, &mut buffer);
    while events.next().expect("the folder was never opened").file_name().is_some() {}
}

/// An outbox whose key `a` must lose twenty races before it can win one.
async fn overtaken(scene: &Scene, folder: &Path) -> (Outbox, Client) {
    let ((outbox, _), client) = (stored(scene, folder, None).await, scene.client(0));
    let other = Operation::OpenAccount { currency: "USD".parse().unwrap() };
    for _ in 0..20 {
        client.submit(&scene.signer.sign(&other).unwrap(), DEADLINE).await.unwrap();
    }
    (outbox, client)
}

/// Another caller with the same key may go on to pay, so nobody may be told to sign again.
#[tokio::test]
async fn a_key_that_loses_every_race_is_not_said_to_have_failed() {
    let (scene, folder) = (Scene::new(1), tempfile::tempdir().unwrap());
    let (outbox, client) = overtaken(&scene, folder.path()).await;
    // Sixteen races then outlast the timeout.
    scene.validators[0].behave(Conduct::GivesSequencesAfter(150));
    let first = outbox.submit(&client, "a", &opening(), None, Duration::from_secs(2)).await;
    outbox.submit(&client, "a", &opening(), None, DEADLINE).await.unwrap();
    assert!(matches!(first, Err(OutboxError::Call(Error::Unknown { .. }))), "{first:?}");
}

/// S905.
#[tokio::test]
async fn a_key_goes_on_racing_until_its_timeout() {
    let (scene, folder) = (Scene::new(1), tempfile::tempdir().unwrap());
    let (outbox, client) = overtaken(&scene, folder.path()).await;
    let paid = outbox.submit(&client, "a", &opening(), None, DEADLINE).await.unwrap();
    assert_eq!(paid.request().id().sequence.0, 20);
}

#[tokio::test]
async fn a_payment_can_run_as_a_task_of_its_own() {
    let (scene, folder) = (Scene::new(1), tempfile::tempdir().unwrap());
    let ((outbox, request), client) = (stored(&scene, folder.path(), None).await, scene.client(0));
    let task = tokio::spawn(async move { outbox.submit(&client, "a", &opening(), None, DEADLINE).await });
    assert_eq!(*task.await.unwrap().unwrap().entry.request().unwrap().0, request);
}
