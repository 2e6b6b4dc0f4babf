//! An index that is not this log's is never served, and one that has failed says so and comes back.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use serde_json::{Value, json};

use crate::solo::{BALANCE, Solo};

fn pay(solo: &Solo, sequences: std::ops::Range<u64>, amount: u64) {
    sequences.for_each(|sequence| assert_eq!(solo.submit(solo.transfer(sequence, amount).bytes()).0, 200));
}

/// The first answer within so many tries.
fn answer(solo: &Solo, method: &str, query: &Value, tries: usize) -> Option<Value> {
    (0..tries).find_map(|_| {
        std::thread::sleep(Duration::from_millis(100));
        let (status, answer) = solo.post(method, &query.to_string());
        (status == 200).then_some(answer)
    })
}

fn statement(solo: &Solo, query: &Value, tries: usize) -> Option<Value> {
    answer(solo, "get_statement", query, tries)
}

fn lines_through(solo: &Solo, position: u64) -> Vec<Value> {
    let query = json!({"account": 1, "from": "1", "min_position": position.to_string()});
    statement(solo, &query, 600).expect("the index catches up")["lines"].as_array().unwrap().clone()
}

/// So it is when `data/` is replaced after a disaster that gave up the end of the log, and `statements/` stays.
#[test]
fn an_index_of_a_longer_log_is_not_served_and_is_built_again() {
    let [mut given_up, mut solo] = [(); 2].map(|()| Solo::keeping_statements());
    given_up.start();
    pay(&given_up, 0..5, 7);
    lines_through(&given_up, 5);
    given_up.halt();
    fs::rename(given_up.home.path().join("statements"), solo.home.path().join("statements")).unwrap();
    // The two nodes are of different networks, which that file would give away at once.
    fs::remove_file(solo.home.path().join("statements/network")).unwrap();

    solo.start();
    pay(&solo, 0..1, 1);
    let early = statement(&solo, &json!({"account": 1, "from": "1", "limit": 1}), 5);
    assert_eq!(early.map(|answer| (answer["position"].clone(), answer["lines"].clone())), None);
    pay(&solo, 1..6, 1);
    let lines = lines_through(&solo, 6);
    assert!(lines.len() == 6 && lines.iter().all(|line| line["credit"] == "1"), "{lines:?}");
}

/// Three runs of the log, each of two payments, and what the node served from them.
fn with_three_runs() -> (Solo, Vec<PathBuf>, [Value; 3]) {
    let mut solo = Solo::keeping_statements();
    for first in [0, 2, 4] {
        if first > 0 {
            solo.halt();
        }
        solo.start();
        pay(&solo, first..first + 2, first + 1);
    }
    let served = all_through(&solo, 6);
    solo.halt();
    let files =
        fs::read_dir(solo.home.path().join("statements/runs")).unwrap().map(|file| file.unwrap().path());
    let mut files = Vec::from_iter(files);
    files.sort();
    assert_eq!(files.len(), 4, "{files:?}");
    (solo, files, served)
}

/// A statement, a feed and a list of accounts, without their proofs, which the node has verified.
fn all_through(solo: &Solo, position: u64) -> [Value; 3] {
    let ask = |method, field: &str, mut query: Value| {
        query["min_position"] = position.to_string().into();
        answer(solo, method, &query, 600).expect("the index catches up")[field].clone()
    };
    let (feed, accounts) = (json!({"client": 0, "items_only": true}), json!({"client": 0}));
    [
        lines_through(solo, position).into(),
        ask("get_feed", "items", feed),
        ask("get_accounts", "accounts", accounts),
    ]
}

#[test]
fn any_run_that_is_lost_cut_or_rotten_is_made_again_and_the_others_are_kept() {
    let (mut solo, files, served) = with_three_runs();
    let damages: [fn(&PathBuf, Vec<u8>); 3] = [
        |file, _| fs::remove_file(file).unwrap(),
        |file, bytes| fs::write(file, &bytes[..bytes.len() / 2]).unwrap(),
        |file, bytes| fs::write(file, [&[!bytes[0]], &bytes[1..]].concat()).unwrap(),
    ];
    for (file, damage) in files.iter().flat_map(|file| damages.map(|damage| (file, damage))) {
        let others = || {
            Vec::from_iter(
                files.iter().filter(|it| *it != file).map(|it| it.metadata().unwrap().modified().unwrap()),
            )
        };
        let (before, bytes) = (others(), fs::read(file).unwrap());
        damage(file, bytes.clone());
        solo.start();
        assert_eq!(all_through(&solo, 6), served, "{file:?}");
        solo.halt();
        // What is made from the log is byte for byte what was made from blocks.
        assert_eq!((others(), fs::read(file).unwrap()), (before, bytes), "{file:?}");
    }
}

#[test]
fn rows_that_disagree_with_the_log_give_no_statement_and_are_built_again() {
    let (mut solo, files, served) = with_three_runs();
    // The first leaf has two rows of each account, and its checksum is made to fit a false amount in the last.
    let mut bytes = fs::read(&files[3]).unwrap();
    let checksum = |body: &[u8]| xxhash_rust::xxh3::xxh3_64_with_seed(body, 0).to_le_bytes();
    let len = (1..bytes.len()).find(|&len| bytes[len..].starts_with(&checksum(&bytes[..len]))).unwrap();
    bytes[len - 1] ^= 2;
    let forged = checksum(&bytes[..len]);
    bytes[len..len + 8].copy_from_slice(&forged);
    fs::write(&files[3], bytes).unwrap();

    solo.start();
    assert_eq!(all_through(&solo, 6), served);
    let is_deleted = (0..100).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        !solo.home.path().join("statements/set-aside-first").exists()
    });
    assert!(is_deleted, "with no waiver the old runs only take room");
}

#[test]
fn a_list_of_accounts_that_was_made_from_a_rotten_page_is_made_again() {
    let (mut solo, files, served) = with_three_runs();
    let pages = solo.home.data().join("accounts.pages");
    let sound = fs::read(&pages).unwrap();
    // This is the owner of account 1.
    let rotten = [&sound[..40], &[!sound[40]], &sound[41..]].concat();
    let list = fs::read(&files[0]).unwrap();
    fs::write(&pages, rotten).and_then(|()| fs::remove_file(&files[0])).unwrap();
    solo.launch();
    let made = (0..600).find_map(|_| {
        std::thread::sleep(Duration::from_millis(100));
        fs::read(&files[0]).ok()
    });
    solo.halt();
    assert!(made.is_some_and(|made| made != list), "the index never read the rotten page");
    fs::write(&pages, sound).unwrap();

    solo.start();
    let answer = answer(&solo, "get_accounts", &json!({}), 60).expect("the list is never served");
    assert_eq!(answer["accounts"], served[2]);
}

/// A file in the folder's place stands for any want of space, descriptors or rights.
#[test]
fn an_index_that_fails_for_a_while_says_so_holds_up_no_payment_and_comes_back_with_all_of_them() {
    let (mut solo, ..) = with_three_runs();
    let (runs, away) = (solo.home.path().join("statements/runs"), solo.home.path().join("away"));
    fs::rename(&runs, &away).and_then(|()| fs::write(&runs, "")).unwrap();

    solo.start();
    let is_troubled = || solo.admin("/status").1.contains("statements_trouble");
    let has_said = (0..300).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        is_troubled()
    });
    pay(&solo, 6..9, 1);
    for method in ["get_statement", "get_feed", "get_accounts"] {
        let (status, answer) = solo.post(method, "{}");
        assert_eq!(answer["problem"]["code"], "NOT_YET", "{status}: {answer}");
    }
    fs::remove_file(&runs).and_then(|()| fs::rename(&away, &runs)).unwrap();
    assert_eq!(lines_through(&solo, 9).len(), 9);
    assert!(has_said && !is_troubled());
}

#[test]
fn a_hole_that_cannot_be_filled_yet_delays_only_what_it_has_a_part_of() {
    let (mut solo, files, _) = with_three_runs();
    let data = fs::read_dir(solo.home.data()).unwrap().map(|file| file.unwrap().path());
    let first = data.filter(|file| file.extension() == Some("index".as_ref())).min().unwrap();
    let segment = first.file_name().unwrap().to_str().unwrap().split('.').next().unwrap();
    fs::remove_file(solo.home.data().join(segment)).and_then(|()| fs::remove_file(&files[1])).unwrap();
    solo.launch();
    std::thread::sleep(Duration::from_millis(100));
    while crate::solo::http(solo.config.admin_listen.unwrap(), "GET /live", "").is_none() {}

    let later =
        statement(&solo, &json!({"account": 1, "from": "3"}), 600).expect("the later runs are served");
    let balances =
        Vec::from_iter(later["lines"].as_array().unwrap().iter().map(|line| line["balance"].clone()));
    assert_eq!(balances, [5, 8, 13, 18].map(|gain| Value::from((BALANCE + gain).to_string())));
    assert!(answer(&solo, "get_feed", &json!({"from": "4"}), 50).is_some());
    assert!(answer(&solo, "get_accounts", &json!({}), 50).is_some());
    for (method, query) in [("get_statement", json!({"account": 1})), ("get_feed", json!({}))] {
        assert_eq!(solo.post(method, &query.to_string()).1["problem"]["code"], "NOT_YET");
    }
}

#[test]
fn runs_in_the_archive_are_served_wait_out_its_outage_and_are_made_again_if_it_loses_them() {
    let (mut solo, files, served) = with_three_runs();
    (solo.config.history.archive, solo.config.history.keep_index_kib) = (Some("archive".into()), Some(0));
    solo.home.set_config(&solo.config).unwrap();
    let (archive, away) = (solo.home.path().join("archive"), solo.home.path().join("away"));
    let objects = || {
        let all = fs::read_dir(&archive).into_iter().flatten().map(|file| file.unwrap().path());
        Vec::from_iter(
            all.filter(|path| path.file_name().unwrap().to_str().unwrap().starts_with("statements-log")),
        )
    };
    let whole = Vec::from_iter(files[1..].iter().map(|file| fs::read(file).unwrap()));
    let await_stubs = || {
        let are_stubs =
            || files[1..].iter().zip(&whole).all(|(file, whole)| fs::read(file).is_ok_and(|it| it != *whole));
        let is_done = (0..600).any(|_| {
            std::thread::sleep(Duration::from_millis(100));
            are_stubs() && objects().len() == 3
        });
        assert!(is_done, "{:?}", objects());
    };
    solo.start();
    await_stubs();
    fs::rename(&archive, &away).unwrap();
    assert_eq!(solo.post("get_statement", r#"{"account": 1}"#).1["problem"]["code"], "NOT_YET");
    assert_eq!(
        solo.post("get_feed", r#"{"client": 7}"#).0,
        200,
        "a client with no rows there needs no archive"
    );
    assert!(!solo.admin("/status").1.contains("statements_trouble"));
    fs::rename(&away, &archive).unwrap();
    assert_eq!(all_through(&solo, 6), served);

    solo.halt();
    let lost = objects();
    fs::remove_file(&lost[0]).and_then(|()| fs::write(&lost[1], "cut")).unwrap();
    solo.start();
    assert_eq!(all_through(&solo, 6), served);
    // Lost runs that are neighbours are made again as one, so the runs are told by their ranges.
    let stubs_reach = || {
        let (mut runs, objects) =
            (fs::read_dir(files[0].parent()?).ok()?.flatten().collect::<Vec<_>>(), objects());
        runs.sort_by_key(|run| run.file_name());
        runs.iter().try_fold(1, |reached, run| {
            let name = run.file_name().into_string().ok()?;
            let Some(range) = name.strip_prefix("log-") else { return Some(reached) };
            let (first, end) = range.split_once('-')?;
            let object = objects.iter().find(|object| object.to_string_lossy().contains(&name))?;
            let (whole, stub) = (fs::read(object).ok()?, fs::read(run.path()).ok()?);
            (first.parse() == Ok(reached) && whole != b"cut" && whole != stub)
                .then(|| end.parse::<u64>().ok())?
        })
    };
    let is_done = (0..600).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        stubs_reach() == Some(7)
    });
    assert!(is_done, "{:?}", objects());
}
