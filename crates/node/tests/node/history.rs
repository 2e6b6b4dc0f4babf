//! A running node archives, prunes and is backed up, and still answers for every old request.

use std::time::{Duration, Instant};

use epochal_known_bug::known_bug;
use epochal_node::{Error, History, Statements};
use epochal_protocol::Position;
use epochal_storage::{Trusted, verify_archive};
use serde_json::json;

use crate::solo::Solo;

const TRANSFERS: u64 = 30;

fn settle(solo: &Solo, sequence: u64) {
    let (status, receipt) = solo.submit(solo.transfer(sequence, 1).bytes());
    assert_eq!((status, &receipt["position"]), (200, &json!((sequence + 1).to_string())), "{receipt}");
}

fn count(solo: &Solo, extension: &str) -> usize {
    let files = solo.home.data().read_dir().unwrap();
    files.filter(|file| file.as_ref().unwrap().file_name().to_string_lossy().ends_with(extension)).count()
}

fn genesis(solo: &Solo) -> Trusted {
    Trusted::from(&solo.home.trusted().unwrap().checkpoint)
}

#[test]
fn a_resend_is_answered_from_the_archive_once_its_segment_is_pruned() {
    let history = History {
        segment_kib: 8,
        archive: Some("archive".into()),
        keep_segments: Some(0),
        ..History::default()
    };
    let mut solo = Solo::founded(|config| config.history = history.clone());
    solo.start();
    (0..TRANSFERS).for_each(|sequence| settle(&solo, sequence));
    // A start brings the state file up to date, after which no segment's effects are needed.
    solo.halt();
    solo.start();
    let deadline = Instant::now() + Duration::from_secs(60);
    while count(&solo, ".index") > 0 {
        assert!(Instant::now() < deadline, "it never pruned");
        std::thread::sleep(Duration::from_millis(50));
    }
    (0..TRANSFERS).for_each(|sequence| settle(&solo, sequence));

    assert!(matches!(solo.home.verify(genesis(&solo)), Err(Error::HomeInUse(_))));
    solo.halt();
    let verdict = solo.home.verify(genesis(&solo)).unwrap();
    assert!(verdict.problems.is_empty() && verdict.pruned > 1, "{verdict:?}");
    assert_eq!(verdict.state, Some(Position(TRANSFERS)));
    let verdict = verify_archive(solo.home.archive(&history).unwrap().unwrap(), genesis(&solo)).unwrap();
    assert!(verdict.problems.is_empty(), "{verdict:?}");
    assert_eq!(verdict.proved[..], [Position(1)..Position(TRANSFERS + 1)][..]);
}

#[known_bug("S1003", fails_with = "the newer entries were never indexed")]
#[test]
fn an_index_that_cannot_read_old_entries_still_reads_newer_ones() {
    let history = History {
        segment_kib: 8,
        archive: Some("archive".into()),
        keep_segments: Some(0),
        ..History::default()
    };
    let mut solo = Solo::founded(|config| {
        config.history = history;
        config.statements = Some(Statements { genesis: "genesis.json".into(), accounts_csv: None });
    });
    let home = solo.home.path().to_owned();
    std::fs::write(home.join("genesis.json"), serde_json::to_vec(&solo.genesis).unwrap()).unwrap();
    solo.start();
    (0..TRANSFERS).for_each(|sequence| settle(&solo, sequence));
    solo.halt();
    solo.start();
    let deadline = Instant::now() + Duration::from_secs(60);
    while count(&solo, ".index") > 0 {
        assert!(Instant::now() < deadline, "it never pruned");
        std::thread::sleep(Duration::from_millis(50));
    }
    settle(&solo, TRANSFERS);
    solo.halt();
    std::fs::remove_dir_all(home.join("statements")).unwrap();
    std::fs::remove_dir_all(home.join("archive")).unwrap();
    std::fs::create_dir(home.join("archive")).unwrap();
    std::fs::write(home.join("archive").join(epochal_archive::MARKER), "").unwrap();
    solo.start();

    let (_, entry) = solo.post("get_log", &json!({"from": (TRANSFERS + 1).to_string()}).to_string());
    assert!(entry["problem"].is_null(), "{entry}");
    let (call, deadline) = (
        json!({"account": 1, "from": (TRANSFERS + 1).to_string()}).to_string(),
        Instant::now() + Duration::from_secs(3),
    );
    while solo.post("get_statement", &call).0 != 200 {
        assert!(Instant::now() < deadline, "the newer entries were never indexed");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_backup_of_a_running_node_holds_no_key_and_restores_only_into_its_own_empty_home() {
    let mut solo = Solo::ready();
    (0..TRANSFERS).for_each(|sequence| settle(&solo, sequence));
    // Its receipt comes after a vote, whose sync took all the earlier commits with it.
    settle(&solo, TRANSFERS);
    let backup = solo.home.path().join("backup");
    let ledger_head = solo.home.backup(&backup, false, |_| ()).unwrap();
    assert!(ledger_head.position >= Position(TRANSFERS));
    let secret = *crate::solo::voting_key().seed();
    for file in backup.read_dir().unwrap() {
        let bytes = std::fs::read(file.unwrap().path()).unwrap();
        assert!(!bytes.windows(32).any(|window| window == &secret[..32]));
    }

    assert!(matches!(solo.home.restore(&backup, |_| ()), Err(Error::HomeInUse(_))));
    assert!(matches!(Solo::founded(|_| {}).home.restore(&backup, |_| ()), Err(Error::OtherNetwork)));
    solo.halt();
    assert!(solo.home.restore(&backup, |_| ()).unwrap_err().to_string().contains("move it aside"));
    std::fs::remove_dir_all(solo.home.data()).unwrap();
    assert_eq!(solo.home.restore(&backup, |_| ()).unwrap(), ledger_head);
    let verdict = solo.home.verify(genesis(&solo)).unwrap();
    assert_eq!((verdict.problems, verdict.state), (vec![], Some(ledger_head.position)));
}

#[test]
fn a_public_archive_whose_disk_is_not_mounted_at_a_start_is_not_made_anew() {
    let root = tempfile::tempdir().unwrap();
    let (folder, aside) = (root.path().join("public"), root.path().join("aside"));
    let location = vec![folder.to_str().unwrap().to_owned()];
    let start = |name: &str, publish_to: &[String]| {
        std::fs::create_dir_all(root.path().join(name)).unwrap();
        let history = epochal_node::History {
            public_archives: location.clone(),
            publish_to: publish_to.to_vec(),
            ..Default::default()
        };
        epochal_node::Home::at(root.path().join(name)).public_archives(&history).remove(0).archive
    };
    let reach =
        || [start("publisher", &location), start("reader", &[])].map(|it| it.size_of("volume").is_ok());
    assert_eq!(reach(), [true; 2]);
    assert_eq!(reach(), [true; 2], "it needs no volume to be found again");

    std::fs::rename(&folder, &aside).unwrap();
    assert_eq!((reach(), folder.exists()), ([false; 2], false));
    std::fs::create_dir(&folder).unwrap();
    assert_eq!(reach(), [false; 2], "an empty mount point");

    let waiting = start("publisher", &location);
    std::fs::rename(&aside, &folder).unwrap();
    assert!(waiting.size_of("volume").is_ok());
}

/// A mount point is a folder like any other while its disk is not mounted, and so is one that has yet to be made on it.
#[test]
fn a_folder_is_no_archive_until_it_is_marked_as_one_even_at_a_first_start() {
    let root = tempfile::tempdir().unwrap();
    let [home, empty, littered] = ["home", "mnt/empty", "mnt/littered"].map(|name| root.path().join(name));
    [&home, &empty, &littered].into_iter().for_each(|folder| std::fs::create_dir_all(folder).unwrap());
    std::fs::write(littered.join(".keep"), "").unwrap();
    let home = epochal_node::Home::at(home);
    for folder in [empty.join("within"), empty, littered] {
        let location = vec![folder.to_str().unwrap().to_owned()];
        let own = History { archive: location.first().cloned(), ..History::default() };
        let public =
            History { public_archives: location.clone(), publish_to: location, ..History::default() };
        let archives =
            [home.archive(&own).unwrap().unwrap(), home.public_archives(&public).remove(0).archive];
        let reach = || archives.each_ref().map(|archive| archive.objects().is_ok());
        assert_eq!(reach(), [false; 2], "{folder:?}");

        std::fs::create_dir_all(&folder).unwrap();
        std::fs::write(folder.join("epochal-archive"), "").unwrap();
        assert_eq!(reach(), [true; 2], "{folder:?}");
        std::fs::remove_dir_all(folder).unwrap();
    }
}
