//! The index of statements of a node that has lost it, after the governors have waived some history.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::time::Duration;

use epochal_client::FeedPage;
use epochal_ledger::Genesis;
use epochal_node::{Config, Statements};
use epochal_protocol::{AccountId, ClientId, Position};
use epochal_replica::Role;

use crate::cluster::Cluster;
use crate::command::{Child, epochal, eventually, run, until};

/// The run that has the first segment's one entry.
const FIRST_RUN: &str = "log-0000000000000001-0000000000000002";

/// A lone validator whose first segment is lost and waived, and whose index has been moved to `kept/`.
fn without_its_index() -> Cluster {
    after_losing(1, None)
}

/// The same after the loss of so many segments, with the index of the folder `taken` in its place, if there is one. `index-0` is as
/// the first segment left it.
fn after_losing(segments: usize, taken: Option<&str>) -> Cluster {
    after_losing_some_of(["transfer --from 0 --to 1 --amount 5"; 3], segments, taken)
}

/// The same, where each of these commands has a segment.
pub fn after_losing_some_of(lines: [&str; 3], segments: usize, taken: Option<&str>) -> Cluster {
    after_losing_work(|cluster, nth| _ = cluster.succeeds(lines[nth]), 0..segments, taken)
}

/// The same, where `work` is given the number of each of the three segments that it fills, and those in `lost` are lost.
pub fn after_losing_work(work: impl Fn(&Cluster, usize), lost: Range<usize>, taken: Option<&str>) -> Cluster {
    let mut cluster = lacking_work(work, lost, taken);
    let gap = eventually("it shows its gap", || cluster.status(0).history_gap);
    cluster.close_epoch();
    assert_eq!(cluster.resolve(&format!("waive-history {} {}", gap.start.0.max(1), gap.end.0 - 1)), "done");
    cluster.await_role(0, Role::Voting);
    cluster
}

/// The same before the waiver.
pub fn lacking_work(work: impl Fn(&Cluster, usize), lost: Range<usize>, taken: Option<&str>) -> Cluster {
    let mut cluster = Cluster::found(&[1000], "");
    let statements = Some(Statements { genesis: "../genesis.json".into(), accounts_csv: None });
    let home = cluster.home(0);
    home.set_config(&Config { statements, ..home.config().unwrap() }).unwrap();
    for nth in 0..3 {
        cluster.start(0);
        cluster.await_role(0, Role::Voting);
        work(&cluster, nth);
        cluster.succeeds("statement 1");
        cluster.terminate(0);
        cluster.copy_folder("node-0/statements", &format!("index-{nth}"));
    }
    let files = fs::read_dir(home.path().join("data"))
        .unwrap()
        .map(|file| file.unwrap().file_name().into_string().unwrap());
    let indexes =
        BTreeSet::from_iter(files.filter(|name| name.starts_with("log-") && name.ends_with(".index")));
    for index in indexes.iter().take(lost.end).skip(lost.start) {
        fs::remove_file(home.data().join(index.split('.').next().unwrap())).unwrap();
    }
    fs::rename(home.path().join("statements"), home.path().join("kept")).unwrap();
    taken.inspect(|taken| cluster.copy_folder(taken, "node-0/statements"));
    cluster.start(0);
    cluster.await_role(0, Role::Rebuilding);
    cluster
}

#[test]
fn an_index_refuses_only_what_needs_a_waived_entry_and_a_copy_of_another_serves() {
    let mut cluster = without_its_index();
    cluster.succeeds("statement 2");
    cluster.succeeds("transfer --from 0 --to 1 --amount 5");
    let lines = |cluster: &Cluster| {
        let text = cluster.succeeds("statement 1 --from 2 --csv");
        Vec::from_iter(text.lines().filter(|line| line.contains("transfer")).map(str::to_owned))
    };
    let rebuilt = lines(&cluster);
    assert_eq!(rebuilt.len(), 3, "{rebuilt:?}");
    for needy in
        ["statement 1", "statement 1 --from 1", "statement 1 --reference 07070707070707070707070707070707"]
    {
        let (status, _, why) = run(cluster.path(), &format!("{needy} --timeout 2s"));
        assert!(status != 0 && why.contains("does not hold that part"), "{needy}: {why}");
    }
    cluster.terminate(0);
    let home = cluster.home(0);
    fs::remove_dir_all(home.path().join("statements")).unwrap();
    fs::rename(home.path().join("kept"), home.path().join("statements")).unwrap();
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    cluster.succeeds("statement 2");
    assert_eq!(lines(&cluster), rebuilt);
    assert!(!cluster.succeeds("status").contains("TROUBLE"));
}

#[test]
fn an_index_is_built_again_for_the_accounts_that_no_waived_entry_names() {
    let (status, _, why) = run(without_its_index().path(), "statement 2 --timeout 3s");
    assert_eq!(status, 0, "no statement after the waiver: {why}");
}

#[test]
fn an_index_that_ends_among_waived_entries_is_built_again() {
    let cluster = after_losing(2, Some("index-0"));
    cluster.succeeds("statement 2 --timeout 20s");
    until("it is set aside", || {
        cluster.path().join("node-0/statements/set-aside-runs").join(FIRST_RUN).exists()
    });
}

/// While the file `fault` exists, reads of the index fail. If the link `bad` exists, only those of the file that it names do.
const READ_ERRORS: &str = r#"
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int fails(int file) {
    char link[40], path[512] = {0};
    struct stat bad, own;
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, 511) < 0 || !strstr(path, "/statements/") || access("fault", F_OK)) return 0;
    if (!stat("bad", &bad) && !fstat(file, &own) && own.st_ino != bad.st_ino) return 0;
    return errno = EIO;
}
ssize_t read(int file, void *into, size_t count) { return fails(file) ? -1 : syscall(SYS_read, file, into, count); }
ssize_t pread64(int file, void *into, size_t count, off64_t at) {
    return fails(file) ? -1 : syscall(SYS_pread64, file, into, count, at);
}
"#;

/// A node after a waiver, whose index has the waived entries and has just failed with [`READ_ERRORS`] in one file or in all.
fn with_read_errors(only_in: Option<&str>) -> (Child, Cluster) {
    let mut cluster = after_losing(1, Some("index-2"));
    cluster.succeeds("feed --from 2");
    cluster.terminate(0);
    let path = |name: &str| cluster.path().join(name);
    fs::write(path("fault"), "").unwrap();
    only_in.inspect(|file| fs::hard_link(path("node-0/statements").join(file), path("bad")).unwrap());
    let mut node = epochal(cluster.path(), "node --home node-0");
    node.env("LD_PRELOAD", cluster.compile(READ_ERRORS))
        .stderr(fs::File::create(path("faulty.log")).unwrap());
    let node = Child(node.spawn().unwrap());
    let failures =
        || fs::read_to_string(path("faulty.log")).unwrap().matches("the index starts again").count();
    until("the index fails", || failures() > usize::from(only_in.is_none()));
    (node, cluster)
}

#[test]
fn read_errors_that_pass_leave_the_index_with_its_waived_entries() {
    let (_node, cluster) = with_read_errors(None);
    fs::remove_file(cluster.path().join("fault")).unwrap();
    cluster.succeeds("feed --from 2");
}

#[test]
fn an_index_with_a_lasting_bad_sector_is_built_again_and_the_old_one_is_kept() {
    let (_node, cluster) = with_read_errors(Some(&format!("runs/{FIRST_RUN}")));
    cluster.succeeds("statement 2");
    assert!(cluster.path().join("node-0/statements/set-aside-runs").join(FIRST_RUN).exists());
}

#[test]
fn the_receipt_of_a_waived_entry_is_said_to_be_waived() {
    let cluster = without_its_index();
    cluster.fails("receipt get client:0 0 --timeout 2s", 1, "the governors have waived");
    cluster.succeeds("receipt get client:0 1");
}

#[test]
fn a_feed_that_waived_entries_name_is_served_from_after_them_by_an_index_that_was_built_again() {
    let cluster = without_its_index();
    cluster.succeeds("statement 2");
    let (status, _, why) = run(cluster.path(), "feed --from 2 --timeout 2s");
    assert!(!why.contains("does not hold that part"), "no feed from after the waived entries: {why}");
    assert_eq!(status, 0, "{why}");

    // The last of these is the first whose page the node can prove.
    (0..2).for_each(|_| _ = cluster.succeeds("transfer --from 0 --to 1 --amount 5"));
    assert_eq!(cluster.succeeds("feed --from 2 --json").lines().count(), 2 * 4);
    let (client, patience) = (cluster.client([0]), Duration::from_secs(4));
    cluster.runtime.block_on(async {
        let (mut feed, mut got) = (client.feed(ClientId(0), Position(1)), Vec::new());
        assert!(feed.next_page(patience).await.is_err(), "it passed a lost entry unasked");
        let passed = feed.next_page_past_waivers(patience).await.unwrap();
        assert!(matches!(&passed, FeedPage::Waived(lost) if *lost == [Position(1)]), "{passed:?}");
        while let notices @ [_, ..] = &feed.next_page(patience).await.unwrap()[..] {
            got.extend(notices.iter().map(|notice| (notice.receipt.entry.position, notice.accounts.len())));
        }
        assert!(
            got.len() == 4 && got.is_sorted() && got.iter().all(|(_, accounts)| *accounts == 2),
            "{got:?}"
        );
        let mut latest = client.feed(ClientId(0), got[3].0);
        assert_eq!(latest.next_page(Duration::from_secs(4)).await.unwrap().len(), 1);
    });
}

#[test]
fn an_index_that_is_built_again_gives_the_lines_before_a_gap_with_their_balances() {
    let cluster = after_losing_work(
        |cluster, _| _ = cluster.succeeds("transfer --from 0 --to 1 --amount 5"),
        1..2,
        None,
    );
    let (client, patience) = (cluster.client([0]), Duration::from_secs(20));
    let page = |from| {
        cluster.runtime.block_on(client.statement(AccountId(1), None, Position(from), 0, patience)).unwrap()
    };
    let (before, after) = (page(1), page(3));
    assert_eq!((before.lines.len(), before.next), (1, Some(Position(2))));
    assert_eq!(i128::from(after.lines[0].balance - before.lines[0].balance), 2 * before.lines[0].change);
}

#[test]
fn the_wrong_genesis_gives_no_balance_from_before_a_gap() {
    let mut cluster = after_losing_work(
        |cluster, _| _ = cluster.succeeds("transfer --from 0 --to 1 --amount 5"),
        1..2,
        None,
    );
    cluster.terminate(0);
    let path = cluster.path().join("genesis.json");
    let mut genesis: Genesis = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    genesis.accounts.iter_mut().for_each(|run| run.balance /= 2);
    fs::write(path, serde_json::to_vec(&genesis).unwrap()).unwrap();
    cluster.start(0);
    let log = cluster.path().join("node-0.log");
    until("it says why", || {
        fs::read_to_string(&log).unwrap().contains("not those that this network was founded")
    });
    let (status, _, why) = run(cluster.path(), "statement 1 --from 1 --timeout 2s");
    assert!(status != 0 && why.contains("does not hold that part"), "{why}");
    cluster.succeeds("statement 1 --from 3");
}
