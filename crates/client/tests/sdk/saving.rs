//! A client that saves its trust by itself, on a disk that stalls or fails.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use epochal_client::{Client, Error, Options, Profile, trust_file};
use epochal_protocol::{Epoch, Time, TrustError};
use parking_lot::Mutex;
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::{DEADLINE, Scene, until};

/// It follows validator 0, whose history is a rival to that of validator 1.
struct Saver {
    scene: Scene,
    client: Client,
    folder: tempfile::TempDir,
    reports: Arc<Mutex<Vec<String>>>,
}

impl Saver {
    async fn new() -> Self {
        let (scene, folder) = (Scene::new(2), tempfile::tempdir().unwrap());
        let profile = Profile {
            endpoints: scene.endpoints(0)[..1].to_vec(),
            digest: Some(scene.history().latest().digest()),
            trust_file: Some(folder.path().join("trust")),
            follow_committee: Some(false),
            ..Profile::default()
        };
        let reports = Arc::<Mutex<Vec<String>>>::default();
        let told = reports.clone();
        let report = move |error: &_| told.lock().push(format!("{error}"));
        let client = Client::open_with(&profile, Options::default(), DEADLINE, report).await.unwrap();
        let mut rival = scene.history();
        rival.commit([scene.request()]);
        rival.close();
        scene.divert(0, rival);
        scene.chain.lock().history.close();
        Self { scene, client, folder, reports }
    }

    /// The name of the trust file's lock, at which there is then nothing.
    fn lock(&self) -> PathBuf {
        let lock = self.folder.path().join("trust.lock");
        fs::remove_file(&lock).unwrap();
        lock
    }

    fn saved(&self) -> epochal_protocol::LightClient {
        trust_file::load(&self.folder.path().join("trust")).unwrap()
    }

    fn turn_to_the_truth(&self) {
        self.client.set_endpoints(self.scene.endpoints(1)[..1].to_vec());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_call_reports_a_conflict_before_it_is_saved() {
    let saver = Saver::new().await;
    saver.client.refresh(DEADLINE).await.unwrap();
    // Opening a pipe to write stalls until somebody reads it.
    let lock = saver.lock();
    mkfifoat(CWD, &lock, Mode::RWXU).unwrap();
    saver.turn_to_the_truth();
    let (request, mut told) = (saver.scene.request(), Vec::new());
    for _ in 0..5 {
        told.push(saver.client.submit(&request, Duration::from_millis(300)).await);
    }
    let _reader = File::options().read(true).write(true).open(&lock).unwrap();
    assert!(told.iter().all(|each| matches!(each, Err(Error::Unknown { .. }))), "{told:?}");

    let told = saver.client.submit(&request, DEADLINE).await;
    assert!(matches!(told, Err(Error::Trust(TrustError::Conflict(_)))), "{told:?}");
    assert!(saver.saved().check(Time(0)).is_err());
}

#[tokio::test]
async fn a_save_that_fails_is_reported_once_and_tried_again_even_after_a_conflict() {
    let saver = Saver::new().await;
    let lock = saver.lock();
    fs::create_dir(&lock).unwrap();
    for _ in 0..2 {
        saver.client.refresh(DEADLINE).await.unwrap();
    }
    let reports = saver.reports.lock().clone();
    assert!(matches!(&reports[..], [report] if report.starts_with("cannot write")), "{reports:?}");

    saver.turn_to_the_truth();
    assert!(matches!(saver.client.refresh(DEADLINE).await, Err(Error::Trust(TrustError::Conflict(_)))));
    assert_eq!(saver.saved().latest().epoch(), Epoch(0));
    fs::remove_dir(&lock).unwrap();
    until(|| saver.saved().check(Time(0)).is_err()).await;
}
