//! A renewal of a trust file fences off every client of that file, until its trust matches the renewal.

use std::fs;
use std::path::PathBuf;

use epochal_client::{Client, Error, Network, Options, Outbox, OutboxError, Seen, SeenFile, trust_file};
use epochal_protocol::{AccountId, ClientId, LightClient, Operation, Position, SecretKey, Sender};
use tempfile::TempDir;

use crate::history::{History, NETWORK};
use crate::validator::Conduct;
use crate::{DEADLINE, Scene, until};

/// Validator 0 has the true history, with one close. Validator 1 has a rival, with so many.
struct Fork {
    scene: Scene,
    rival: History,
    folder: TempDir,
}

fn from_latest(history: &History) -> LightClient {
    LightClient::new(history.latest().clone()).unwrap()
}

impl Fork {
    fn new(rival_closes: usize) -> Self {
        let scene = Scene::new(2);
        let mut rival = scene.history();
        rival.commit((0..10).map(|_| scene.request()));
        (0..rival_closes).for_each(|_| rival.close());
        scene.divert(1, rival.clone());
        scene.chain.lock().history.close();
        Self { scene, rival, folder: tempfile::tempdir().unwrap() }
    }

    fn path(&self) -> PathBuf {
        self.folder.path().join("epochal.trust")
    }

    fn file(&self) -> SeenFile {
        SeenFile::beside(&self.path(), NETWORK)
    }

    fn start(&self, trust: LightClient, validator: usize) -> Client {
        let endpoints = self.scene.endpoints(validator)[..1].to_vec();
        let client = Client::new(Network::new(trust), endpoints, Options::default());
        client.keep_position_beside(&self.path());
        client
    }

    /// It has pinned the rival's last checkpoint and dropped the others, as it would after a trusting period.
    async fn misled(&self) -> Client {
        let client = self.start(from_latest(&self.rival), 1);
        assert!(client.balance(AccountId(0), DEADLINE).await.unwrap().position >= Position(10));
        client
    }

    fn renew(&self) {
        self.file().renew(None, &from_latest(&self.scene.history()), true, |_| None).unwrap();
    }

    async fn pay(&self, client: &Client) -> Result<Position, Error> {
        Ok(client.submit(&self.scene.request(), DEADLINE).await?.entry.position)
    }
}

#[tokio::test]
async fn every_call_of_a_misled_client_fails_however_far_it_has_followed_the_rival() {
    for closes in [0, 1, 3] {
        let fork = Fork::new(closes);
        let misled = fork.misled().await;
        fork.renew();
        let (renewed, sender) = (fork.file().read().unwrap(), Sender::Client(ClientId(0)));
        let outbox = Outbox::new(fork.folder.path(), NETWORK, SecretKey::from_seed(&[1; 32]), sender);
        let Err(OutboxError::Call(of_outbox)) =
            outbox.submit(&misled, "a", &Operation::Void, None, DEADLINE).await
        else {
            panic!("the outbox did not fail")
        };
        for error in [
            fork.pay(&misled).await.unwrap_err(),
            misled.balance(AccountId(0), DEADLINE).await.unwrap_err(),
            misled.follow(Position(1)).next().await.unwrap_err(),
            misled.feed(ClientId(0), Position(1)).next().await.unwrap_err(),
            misled.sequences(sender, DEADLINE).await.unwrap_err(),
            misled.refresh(DEADLINE).await.unwrap_err(),
            of_outbox,
        ] {
            assert!(matches!(error, Error::Renewed), "after {closes} closes: {error}");
        }
        assert_eq!((fork.file().read().unwrap(), fork.scene.submissions()), (renewed, vec![0, 0]));
    }
}

/// The folder belongs to the whole process, so the test runs again in a process of its own.
#[tokio::test]
async fn a_client_that_changes_its_folder_as_a_daemon_does_is_still_fenced_off() {
    if std::env::var_os("IS_ALONE").is_none() {
        let name = "renewals::a_client_that_changes_its_folder_as_a_daemon_does_is_still_fenced_off";
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        let output = again.args(["--exact", name]).env("IS_ALONE", "1").output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        assert!(said.contains("1 passed"), "{said}");
        return;
    }
    let (fork, elsewhere) = (Fork::new(3), tempfile::tempdir().unwrap());
    let endpoints = fork.scene.endpoints(1)[..1].to_vec();
    let misled = Client::new(Network::new(from_latest(&fork.rival)), endpoints, Options::default());
    std::env::set_current_dir(&fork.folder).unwrap();
    misled.keep_position_beside("epochal.trust".as_ref());
    std::env::set_current_dir(&elsewhere).unwrap();
    fork.renew();
    let paid = fork.pay(&misled).await;
    assert!(matches!(paid, Err(Error::Renewed)), "{paid:?}");
}

#[tokio::test]
async fn a_client_that_names_the_trust_file_through_a_link_is_fenced_off() {
    let fork = Fork::new(3);
    let (link, trust) = (fork.folder.path().join("link.trust"), from_latest(&fork.rival));
    trust_file::save(&trust, &fork.path()).unwrap();
    std::os::unix::fs::symlink(fork.path(), &link).unwrap();
    let endpoints = fork.scene.endpoints(1)[..1].to_vec();
    let misled = Client::new(Network::new(trust), endpoints, Options::default());
    misled.keep_position_beside(&link);
    fork.renew();
    assert!(matches!(fork.pay(&misled).await, Err(Error::Renewed)), "a forged receipt was returned");
}

#[tokio::test]
async fn a_renewal_through_a_link_fences_off_a_client_that_names_the_file() {
    let fork = Fork::new(3);
    let (link, renewed) = (fork.folder.path().join("link.trust"), from_latest(&fork.scene.history()));
    trust_file::save(&from_latest(&fork.rival), &fork.path()).unwrap();
    std::os::unix::fs::symlink("epochal.trust", &link).unwrap();
    let misled = fork.misled().await;
    SeenFile::beside(&link, NETWORK).renew(None, &renewed, true, |_| None).unwrap();
    assert!(matches!(fork.pay(&misled).await, Err(Error::Renewed)));
    trust_file::save(&renewed, &link).unwrap();
    assert!(link.is_symlink());
}

#[tokio::test]
async fn a_link_that_dangles_or_has_a_position_beside_it_is_refused() {
    let fork = Fork::new(0);
    let (link, trust) = (fork.folder.path().join("link.trust"), from_latest(&fork.rival));
    std::os::unix::fs::symlink(fork.path(), &link).unwrap();
    let refusal = async || {
        let client = Client::new(Network::new(trust.clone()), fork.scene.endpoints(0), Options::default());
        client.keep_position_beside(&link);
        client.balance(AccountId(0), DEADLINE).await.unwrap_err().to_string()
    };
    assert!(refusal().await.contains("cannot follow the link"));
    trust_file::save(&trust, &fork.path()).unwrap();
    for left in ["seen", "seen-0123456789abcdef-1-7"].map(|extension| link.with_extension(extension)) {
        fs::write(&left, "").unwrap();
        assert!(refusal().await.contains(&format!("move {} ", left.display())));
        fs::remove_file(left).unwrap();
    }
}

#[tokio::test]
async fn a_forged_receipt_that_was_on_its_way_is_withheld() {
    let fork = Fork::new(3);
    let misled = fork.misled().await;
    let chain = fork.scene.validators[1].state.chain.lock().clone();
    chain.lock().stalled = true;
    let renew = async {
        until(|| fork.scene.submissions()[1] > 0).await;
        fork.renew();
        chain.lock().stalled = false;
    };
    let (paid, ()) = tokio::join!(fork.pay(&misled), renew);
    assert!(matches!(paid, Err(Error::Renewed)), "{paid:?}");
}

#[tokio::test]
async fn a_forged_page_that_was_on_its_way_is_withheld_though_its_position_is_saved_already() {
    let fork = Fork::new(3);
    let (misled, forger) = (fork.misled().await, &fork.scene.validators[1]);
    let before = forger.readings();
    *forger.state.conduct.lock() = Conduct::HoldsPages;
    let renew = async {
        until(|| forger.readings() > before).await;
        fork.renew();
        *forger.state.conduct.lock() = Conduct::Honest;
    };
    let (page, ()) = tokio::join!(misled.log(Position(1), 0, DEADLINE), renew);
    assert!(matches!(page, Err(Error::Renewed)), "{page:?}");
}

#[tokio::test]
async fn a_misled_client_changes_neither_the_position_nor_the_trust_file() {
    let fork = Fork::new(3);
    let (file, misled) = (fork.file(), from_latest(&fork.rival));
    fork.renew();
    let (renewed, trust) = (file.read().unwrap(), fs::read(fork.path()).unwrap());
    let forged =
        Seen { epoch: fork.rival.latest().epoch(), position: fork.rival.latest().ledger_head.position };
    assert!(file.raise(forged, &misled).is_err() && file.leave_note(forged, &misled).is_err());
    assert!(file.merge_trust(&misled).is_err());
    assert_eq!(trust_file::merge(&misled, &fork.path()).unwrap().latest(), fork.scene.history().latest());
    assert_eq!((file.read().unwrap(), fs::read(fork.path()).unwrap()), (renewed, trust));
}

#[tokio::test]
async fn a_client_that_is_only_behind_catches_up_and_fails_no_call() {
    let fork = Fork::new(0);
    let honest = fork.start(fork.scene.network.light_client(), 0);
    for _ in 0..2 {
        fork.renew();
        fork.pay(&honest).await.unwrap();
        fork.scene.chain.lock().history.close();
    }
}

#[tokio::test]
async fn trust_that_was_loaded_just_before_a_renewal_is_fenced_off_and_a_restart_is_not() {
    let fork = Fork::new(3);
    trust_file::save(&from_latest(&fork.rival), &fork.path()).unwrap();
    let loaded = trust_file::load(&fork.path()).unwrap();
    fork.renew();
    assert!(matches!(fork.pay(&fork.start(loaded, 1)).await, Err(Error::Renewed)));

    // The file moves on, and drops the renewal's checkpoint.
    fork.scene.chain.lock().history.close();
    let restarted = fork.start(trust_file::load(&fork.path()).unwrap(), 0);
    fork.pay(&restarted).await.unwrap();
    trust_file::merge(&restarted.network().light_client(), &fork.path()).unwrap();
    let later = trust_file::load_with(fork.scene.history().latest().digest(), &fork.path()).unwrap();
    fork.pay(&fork.start(later, 0)).await.unwrap();
}

#[tokio::test]
async fn a_second_renewal_to_the_same_checkpoint_fences_off_a_client_that_started_after_the_first() {
    let fork = Fork::new(3);
    fork.renew();
    let misled = fork.misled().await;
    fork.renew();
    assert!(matches!(fork.pay(&misled).await, Err(Error::Renewed)));
}

#[tokio::test]
async fn damaging_or_deleting_the_record_frees_no_client_that_has_found_it() {
    let fork = Fork::new(3);
    let (misled, record) = (fork.misled().await, fork.path().with_added_extension("renewal"));
    fork.renew();
    assert!(matches!(fork.pay(&misled).await, Err(Error::Renewed)));
    fs::write(&record, "").unwrap();
    assert!(fork.pay(&misled).await.unwrap_err().to_string().contains("damaged"));
    fs::remove_file(&record).unwrap();
    assert!(matches!(fork.pay(&misled).await, Err(Error::Renewed)));
}

#[tokio::test]
async fn a_position_file_that_the_first_release_renewed_still_counts() {
    let fork = Fork::new(0);
    let (genesis, path) = (fork.rival.latest(), fork.path().with_extension("seen"));
    fs::write(path, format!(r#"["{NETWORK}",1,7,0,"{}"]"#, genesis.digest())).unwrap();
    assert_eq!(fork.file().read().unwrap().position, Position(7));
}
