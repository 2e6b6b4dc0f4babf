//! Old history under load: archived, pruned, backed up, damaged and repaired.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use epochal_node::{Config, History, Home};
use epochal_protocol::{Epoch, Position};
use epochal_replica::Role;
use serde_json::json;

use crate::cluster::Cluster;
use crate::command::{self, until};
use crate::s3;
use crate::traffic::Traffic;

/// Four validators with tiny segments. Node 0 prunes all that it has archived.
pub fn running() -> Cluster {
    let mut cluster = Cluster::found(&[1000; 4], "");
    for node in 0..4 {
        let (archive, keep_segments) = (node == 0).then(|| ("archive".into(), 0)).unzip();
        let history = History { segment_kib: 32, archive, keep_segments, ..History::default() };
        let home = Home::at(cluster.path().join(format!("node-{node}")));
        home.set_config(&Config { history, ..home.config().unwrap() }).unwrap();
        cluster.start(node);
    }
    (0..4).for_each(|node| cluster.await_role(node, Role::Voting));
    cluster
}

/// The sealed segments in a folder, oldest first.
pub fn sealed(cluster: &Cluster, folder: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(cluster.path().join(folder)).unwrap().map(|file| file.unwrap().path());
    let indexes = files.filter(|path| path.extension().is_some_and(|extension| extension == "index"));
    let mut segments: Vec<_> = indexes.map(|index| index.with_extension("").with_extension("")).collect();
    segments.sort();
    segments
}

/// The segments of the log in a folder that have been written to and have no index yet, oldest first.
fn unsealed(cluster: &Cluster, folder: &str) -> Vec<PathBuf> {
    let sealed = sealed(cluster, folder);
    let files = fs::read_dir(cluster.path().join(folder)).unwrap().map(|file| file.unwrap().path());
    let is_log = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with("log-");
    let mut segments: Vec<_> =
        files.filter(|path| is_log(path) && path.extension().is_none() && !sealed.contains(path)).collect();
    segments.retain(|path| fs::metadata(path).is_ok_and(|file| file.len() > 0));
    segments.sort();
    segments
}

/// Whether a node still has on its disk the segment that an object of its archive is a copy of.
pub fn is_local(cluster: &Cluster, node: usize, object: &Path) -> bool {
    let (name, _digest) = object.file_name().unwrap().to_str().unwrap().rsplit_once('-').unwrap();
    cluster.path().join(format!("node-{node}/data/{name}")).exists()
}

/// Damages a file beyond repair. A short one's parity could supply all of it, so that is damaged too.
fn spoil(file: &Path) {
    let parity = file.with_file_name(format!("parity-{}", file.file_name().unwrap().display()));
    for file in std::iter::once(file).chain(parity.exists().then_some(&*parity)) {
        let mut bytes = fs::read(file).unwrap();
        bytes.iter_mut().step_by(1000).for_each(|byte| *byte ^= 1);
        fs::write(file, bytes).unwrap();
    }
}

#[test]
fn pruned_receipts_are_served_across_epochs_and_the_archive_is_verified() {
    let mut cluster = running();
    let traffic = Traffic::start(&cluster, 4);
    until("segments are archived", || sealed(&cluster, "node-0/archive").len() >= 3);
    cluster.close_epoch();
    traffic.flows();
    // A start brings the state file up to date, so that the segments before it can go.
    cluster.kill(0);
    cluster.start(0);
    let oldest = sealed(&cluster, "node-0/archive").remove(0);
    until("it prunes", || !is_local(&cluster, 0, &oldest));
    let saved = traffic.finish(&cluster);
    cluster.assert_serves(0, &saved);

    let digest = cluster.json("trust show")["digest"].take();
    let verify = format!("verify --archive node-0/archive --digest {}", digest.as_str().unwrap());
    until("the checkpoint is archived", || {
        cluster.path().join("node-0/archive/checkpoint-0000000001").exists()
    });
    cluster.fails("verify --home node-0", 1, "in use");
    cluster.kill(0);
    assert_eq!(cluster.json(&verify)["proved"][0][0], 1);
    assert_ne!(cluster.json("verify --home node-0")["pruned"], 0);
    spoil(&oldest);
    cluster.fails(&verify, 1, "is damaged");
}

#[test]
fn a_sector_that_rots_in_every_closed_segment_of_every_node_at_once_loses_no_receipt() {
    let mut cluster = running();
    let traffic = Traffic::start(&cluster, 4);
    until("segments are archived", || sealed(&cluster, "node-0/archive").len() >= 3);
    let saved = traffic.finish(&cluster);
    cluster.close_epoch();
    let folders = ["node-0/archive", "node-1/data", "node-2/data", "node-3/data"];
    let closed = Vec::from_iter(folders.iter().flat_map(|folder| sealed(&cluster, folder)));
    let parity =
        |path: &PathBuf| path.with_file_name(format!("parity-{}", path.file_name().unwrap().display()));
    until("they have parity", || closed.iter().all(|segment| parity(segment).exists()));
    (0..4).for_each(|node| cluster.kill(node));
    for segment in &closed {
        let mut bytes = fs::read(segment).unwrap();
        bytes.iter_mut().skip(2000).take(4096).for_each(|byte| *byte = !*byte);
        fs::write(segment, bytes).unwrap();
    }
    let (status, printed, _) = command::run(cluster.path(), "verify --home node-1");
    assert!(status == 1 && printed.contains("is damaged, but its parity mends it"), "{printed}");
    (0..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.await_role(node, Role::Voting));
    (0..4).for_each(|node| cluster.assert_serves(node, &saved));
}

#[test]
fn a_running_node_whose_archive_expires_fetches_the_history_from_peers_and_archives_it_again() {
    let mut cluster = running();
    let traffic = Traffic::start(&cluster, 4);
    until("segments are archived", || sealed(&cluster, "node-0/archive").len() >= 3);
    let saved = traffic.finish(&cluster);
    // A start brings the state file up to date, so that the segments before it can go.
    cluster.kill(0);
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    let expired = sealed(&cluster, "node-0/archive")[..3].to_vec();
    until("it prunes", || !expired.iter().any(|object| is_local(&cluster, 0, object)));

    // As a bucket's lifecycle rule would. Nobody reads the old entries, so the node must notice by itself.
    for file in fs::read_dir(cluster.path().join("node-0/archive")).unwrap() {
        let path = file.unwrap().path();
        if expired.contains(&path.with_extension("").with_extension("")) {
            fs::remove_file(path).unwrap();
        }
    }
    let digest = cluster.json("trust show")["digest"].take();
    let is_fill = |segment: &PathBuf| segment.file_name().unwrap().to_string_lossy().starts_with("fill-");
    until("entries from peers are archived", || sealed(&cluster, "node-0/archive").iter().any(is_fill));
    cluster.assert_serves(0, &saved);
    until("it is whole", || cluster.status(0).history_gap.is_none());
    let verify = format!("verify --archive node-0/archive --digest {}", digest.as_str().unwrap());
    until("the archive is unbroken again", || command::run(cluster.path(), &verify).0 == 0);
    let proved = cluster.json(&verify)["proved"].take();
    assert!(proved.as_array().unwrap().len() == 1 && proved[0][0] == 1, "{proved}");
}

#[test]
fn an_archive_is_audited_with_no_node_running() {
    let mut cluster = running();
    let traffic = Traffic::start(&cluster, 4);
    until("segments are archived", || sealed(&cluster, "node-0/archive").len() >= 2);
    cluster.close_epoch();
    let audit = "audit genesis.json --archive node-0/archive";
    until("the next epoch is archived", || cluster.json(audit)["checkpoints"] == 1);
    traffic.finish(&cluster);
    let digest = cluster.json("trust show")["digest"].take();
    (0..4).for_each(|node| cluster.kill(node));

    let whole = cluster.json(&format!("{audit} --save state.bin"));
    assert_eq!(whole["digest"], digest);
    let segments = sealed(&cluster, "node-0/archive");
    spoil(&segments[0]);
    cluster.fails(audit, 1, "is missing from the archive, or damaged");
    let resume =
        format!("audit state.bin --archive node-0/archive --checkpoint {}", digest.as_str().unwrap());
    assert_eq!(cluster.json(&resume)["position"], whole["position"]);
}

#[test]
fn a_validator_comes_back_from_a_backup_that_was_taken_under_load() {
    let mut cluster = running();
    let traffic = Traffic::start(&cluster, 4);
    until("segments are sealed", || sealed(&cluster, "node-1/data").len() >= 2);
    let position = cluster.json("backup --home node-1 --to backup")["position"].take();
    cluster.close_epoch();
    cluster.kill(1);
    cluster.fails("restore --home node-1 --from backup", 1, "move it aside");
    fs::remove_dir_all(cluster.path().join("node-1/data")).unwrap();
    assert_eq!(cluster.json("restore --home node-1 --from backup")["position"], position);
    // The keys that certified it have retired since, so the home's own trust proves none of it.
    let verify = format!("verify --home node-1 --digest {}", cluster.genesis);
    assert_eq!(cluster.json(&verify)["proved"], json!([[1, position]]));

    cluster.start(1);
    cluster.await_role(1, Role::Voting);
    let saved = traffic.finish(&cluster);
    cluster.assert_serves(1, &saved);
}

/// Node 0 prunes meanwhile, and node 1 keeps everything.
#[test]
fn a_healthy_node_is_backed_up_whole_while_it_seals_prunes_and_closes_epochs() {
    let mut cluster = running();
    let traffic = Traffic::start(&cluster, 4);
    until("segments are archived", || sealed(&cluster, "node-0/archive").len() >= 3);
    // A start brings the state file up to date, so that the segments before it can go.
    cluster.kill(0);
    cluster.start(0);
    let oldest = sealed(&cluster, "node-0/archive").remove(0);
    until("it prunes", || !is_local(&cluster, 0, &oldest));
    cluster.await_role(0, Role::Voting);
    wait_until(&cluster, 0, "whole");
    let folder = cluster.path().to_owned();
    std::thread::scope(|scope| {
        let closes = scope.spawn(|| (0..3).for_each(|_| cluster.close_epoch()));
        for nth in (0..).take_while(|&nth| nth < 4 || !closes.is_finished()) {
            let outcome = command::run(&folder, &format!("backup --home node-{} --to backup", nth % 2));
            assert_eq!(outcome.0, 0, "{outcome:?}");
            fs::remove_dir_all(folder.join("backup")).unwrap();
        }
    });
    traffic.finish(&cluster);
}

#[test]
fn a_node_that_lacks_a_segment_is_backed_up_only_with_gaps_allowed_or_once_it_is_whole_again() {
    let mut cluster = running();
    let traffic = Traffic::start(&cluster, 4);
    until("segments are sealed", || sealed(&cluster, "node-1/data").len() >= 3);
    let saved = traffic.finish(&cluster);
    // A start brings the state file up to date, so that it needs nothing from the first segment.
    cluster.kill(1);
    cluster.start(1);
    cluster.await_role(1, Role::Voting);
    cluster.kill(1);
    let lost = sealed(&cluster, "node-1/data").remove(0);
    for file in fs::read_dir(cluster.path().join("node-1/data")).unwrap() {
        let path = file.unwrap().path();
        if path.with_extension("").with_extension("") == lost {
            fs::remove_file(path).unwrap();
        }
    }
    cluster.fails("backup --home node-1 --to refused", 1, "the node lacks positions 1 to");
    cluster.succeeds("backup --home node-1 --to partial --allow-gaps");

    fs::remove_dir_all(cluster.path().join("node-1/data")).unwrap();
    cluster.fails("restore --home node-1 --from refused", 1, "backup.list");
    cluster.succeeds("restore --home node-1 --from partial");
    cluster.start(1);
    wait_until(&cluster, 1, "whole");
    cluster.succeeds("backup --home node-1 --to whole");
    cluster.assert_serves(1, &saved);
}

#[test]
fn a_damaged_segment_is_reported_never_served_and_repaired_from_peers() {
    let mut cluster = running();
    let traffic = Traffic::start(&cluster, 4);
    until("segments are sealed", || sealed(&cluster, "node-2/data").len() >= 3);
    cluster.kill(2);
    let damaged = sealed(&cluster, "node-2/data").remove(1);
    spoil(&damaged);
    cluster.fails("verify --home node-2", 1, "is damaged");

    cluster.start(2);
    let saved = traffic.finish(&cluster);
    cluster.assert_serves(2, &saved);
    until("it is whole", || cluster.status(2).history_gap.is_none());
}

fn set_history(cluster: &Cluster, node: usize, history: History) {
    let home = Home::at(cluster.path().join(format!("node-{node}")));
    home.set_config(&Config { history, ..home.config().unwrap() }).unwrap();
}

#[test]
fn verify_refuses_a_location_that_the_home_and_the_environment_put_at_different_providers() {
    let (cluster, roots) = (Cluster::found(&[1000], ""), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let [(_old, old), (_new, new)] = roots.each_ref().map(|root| s3::serve(root.path()));
    let archive = Some("s3://history/bank".into());
    set_history(&cluster, 0, History { archive, s3: s3::settings(new), ..History::default() });
    for (named, is_refused) in [(old, true), (new, false)] {
        let variables = s3::settings(named)
            .into_iter()
            .map(|(name, value)| (format!("AWS_{}", name.to_uppercase()), value));
        let mut verify = command::epochal(cluster.path(), "verify --home node-0 --archive s3://history/bank");
        let said = String::from_utf8(verify.envs(variables).output().unwrap().stderr).unwrap();
        assert_eq!(said.contains("at another by the environment"), is_refused, "{said}");
    }
}

#[test]
fn pruned_receipts_are_served_from_s3() {
    let (mut cluster, root) = (Cluster::found(&[1000; 4], ""), tempfile::tempdir().unwrap());
    let (_server, address) = s3::serve(root.path());
    let (archive, keep_segments) = (Some("s3://history/bank".into()), Some(0));
    set_history(
        &cluster,
        0,
        History { segment_kib: 32, archive, keep_segments, s3: s3::settings(address), ..History::default() },
    );
    (0..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.await_role(node, Role::Voting));
    let traffic = Traffic::start(&cluster, 4);
    until("segments are sealed", || sealed(&cluster, "node-0/data").len() >= 3);
    let (saved, early) = (traffic.finish(&cluster), sealed(&cluster, "node-0/data"));
    // A start brings the state file up to date, so that the segments before it can go.
    cluster.kill(0);
    cluster.start(0);
    until("it prunes", || !early.iter().any(|segment| segment.exists()));
    cluster.await_role(0, Role::Voting);
    cluster.assert_serves(0, &saved);
    assert_eq!(cluster.status(0).history_gap, None);
}

#[test]
fn a_node_that_lost_its_disk_proves_old_entries_from_public_archives_without_copying_them() {
    let (mut cluster, root) = (Cluster::found(&[1000; 4], ""), tempfile::tempdir().unwrap());
    let (_server, address) = s3::serve(root.path());
    let folder = cluster.path().join("public");
    let archives = [folder.to_str().unwrap(), "s3://history/second", "s3://history/third"].map(String::from);
    for node in 0..4 {
        let history = History {
            public_archives: archives.to_vec(),
            publish_to: Vec::from_iter(archives.get(node).cloned()),
            public_s3: archives[1..].iter().map(|name| (name.clone(), s3::settings(address))).collect(),
            volume_level: 4,
            ..History::default()
        };
        set_history(&cluster, node, history);
        cluster.start(node);
    }
    (0..4).for_each(|node| cluster.await_role(node, Role::Voting));
    archives.iter().for_each(|location| _ = cluster.resolve(&format!("add-archive {location}")));
    let traffic = Traffic::start(&cluster, 4);
    until("there are several volumes", || cluster.status(0).position > Position(100));
    let saved = traffic.finish(&cluster);
    cluster.close_epoch();
    until("a quorum vouches for the archives", || cluster.status(0).history.archived > Position(100));

    cluster.kill(3);
    fs::remove_dir_all(cluster.path().join("node-3/data")).unwrap();
    // A file takes its place, or its publisher would restore it.
    fs::remove_dir_all(&folder).unwrap();
    fs::write(folder, "").unwrap();
    cluster.start(3);
    cluster.await_role(3, Role::Voting);
    until("it relies on two archives", || {
        let status = cluster.status(3);
        status.history_gap.is_none()
            && status.history.archives.sound == 2
            && status.history.archives.exempt > Position(0)
    });
    let first = &saved.iter().min_by_key(|saved| saved.entry.position).unwrap().entry;
    let (client, runtime) = (cluster.client([3]), tokio::runtime::Runtime::new().unwrap());
    let read = runtime.block_on(client.log(first.position, 1, Duration::from_secs(20))).unwrap();
    assert_eq!(read.first(), Some(first));
}

/// Four validators whose backfill takes seconds longer than their state sync, under load, with some history. If they
/// prune, each has done so, to an archive of its own.
fn with_slow_backfill(prunes: bool) -> (Cluster, Traffic) {
    let mut cluster = Cluster::found(&[1000; 4], "");
    for node in 0..4 {
        let (archive, keep_segments) = prunes.then(|| ("archive".into(), 0)).unzip();
        let home = Home::at(cluster.path().join(format!("node-{node}")));
        let mut config = home.config().unwrap();
        config.history = History { segment_kib: 32, archive, keep_segments, ..History::default() };
        config.tuning.backfill_bytes_per_s = 2 << 20;
        home.set_config(&config).unwrap();
        cluster.start(node);
    }
    (0..4).for_each(|node| cluster.await_role(node, Role::Voting));
    fs::write(
        cluster.path().join("batch.csv"),
        format!("from,to,amount_minor\n{}", "0,1,1\n1,0,1\n".repeat(512)),
    )
    .unwrap();
    (0..40).for_each(|_| _ = cluster.succeeds("transfer --batch batch.csv"));
    let traffic = Traffic::start(&cluster, 4);
    traffic.flows();
    for node in (0..4).filter(|_| prunes) {
        // A start brings the state file up to date, so that the segments before it can go.
        cluster.kill(node);
        cluster.start(node);
        let archived = || sealed(&cluster, &format!("node-{node}/archive"));
        until("it prunes", || archived().first().is_some_and(|oldest| !is_local(&cluster, node, oldest)));
        wait_until(&cluster, node, "whole");
    }
    (cluster, traffic)
}

pub fn wait_until(cluster: &Cluster, node: usize, condition: &str) {
    let line = format!("status --wait-until {condition} --endpoint {}", cluster.endpoint(node));
    let mut waiting = command::Child(command::epochal(cluster.path(), &line).spawn().unwrap());
    assert!(command::eventually(&line, || waiting.0.try_wait().unwrap()).success());
}

/// Follows "Replace a disk" in `docs/operate/runbooks.md` for each validator. Those that are `restored` come back from an early backup.
fn replace_every_disk(prunes: bool, restored: &[usize]) {
    let (mut cluster, traffic) = with_slow_backfill(prunes);
    for node in restored {
        cluster.succeeds(&format!("backup --home node-{node} --to backup-{node}"));
    }
    for node in 0..4 {
        wait_until(&cluster, node, "spare");
        cluster.kill(node);
        fs::remove_dir_all(cluster.path().join(format!("node-{node}/data"))).unwrap();
        if restored.contains(&node) {
            cluster.succeeds(&format!("restore --home node-{node} --from backup-{node}"));
        }
        cluster.start(node);
        wait_until(&cluster, node, "whole");
        let status = cluster.status(node);
        assert_eq!((status.role, status.history_gap), (Role::Voting, None));
    }
    let saved = traffic.finish(&cluster);
    (0..4).for_each(|node| cluster.assert_serves(node, &saved));
    cluster.succeeds("audit genesis.json");
}

#[test]
fn every_disk_is_replaced_in_turn_and_no_entry_is_lost() {
    replace_every_disk(false, &[1, 3]);
}

#[test]
fn every_disk_is_replaced_in_turn_and_no_entry_is_lost_by_nodes_that_prune() {
    replace_every_disk(true, &[1, 3]);
}

#[test]
fn every_disk_is_emptied_in_turn_and_no_entry_is_lost() {
    replace_every_disk(false, &[]);
}

#[test]
fn every_disk_is_emptied_in_turn_and_no_entry_is_lost_by_nodes_that_prune() {
    replace_every_disk(true, &[]);
}

#[test]
fn every_node_is_restored_in_turn_and_no_entry_is_lost() {
    replace_every_disk(false, &[0, 1, 2, 3]);
}

#[test]
fn every_node_is_restored_in_turn_and_no_entry_is_lost_by_nodes_that_prune() {
    replace_every_disk(true, &[0, 1, 2, 3]);
}

#[test]
fn founders_hand_every_entry_over_to_a_wholly_new_committee() {
    replace_the_committee(false);
}

#[test]
fn founders_that_prune_hand_every_entry_over_to_a_wholly_new_committee() {
    replace_the_committee(true);
}

/// Follows "Join" and "Leave" in `docs/operate/membership.md`. Each founder erases its home as soon as it is told that it may.
fn replace_the_committee(prunes: bool) {
    let (mut cluster, traffic) = with_slow_backfill(prunes);
    let saved = traffic.finish(&cluster);
    for newcomer in 4..7 {
        crate::membership::admit(&cluster, newcomer, 1000);
        cluster.join(newcomer, 0);
        cluster.name_cosigner(newcomer);
    }
    (4..7).for_each(|newcomer| cluster.await_role(newcomer, Role::Observing));
    (0..4).for_each(|founder| assert_eq!(cluster.as_operator(founder, "validator leave"), "done"));
    cluster.close_epoch();
    assert_eq!(cluster.committee(), [(4, 1000), (5, 1000), (6, 1000)]);
    for founder in 0..4 {
        until("the founder may switch off", || cluster.status(founder).members[founder].safe_to_switch_off);
        cluster.kill(founder);
        fs::remove_dir_all(cluster.path().join(format!("node-{founder}"))).unwrap();
    }
    cluster.use_nodes(4..7);
    (4..7).for_each(|newcomer| cluster.assert_serves(newcomer, &saved));
    cluster.succeeds("audit genesis.json");
}

#[test]
fn an_archive_whose_disk_is_not_mounted_is_not_made_anew_and_its_node_is_no_margin_meanwhile() {
    let (mut cluster, traffic) = with_slow_backfill(true);
    let saved = traffic.finish(&cluster);
    let [archive, unmounted] = ["node-0/archive", "unmounted"].map(|folder| cluster.path().join(folder));
    cluster.kill(0);
    fs::rename(&archive, &unmounted).unwrap();
    cluster.start(0);
    until("it serves, and is not ready", || {
        let status = cluster.status(0);
        status.serving && !status.ready && status.role == Role::Rebuilding
    });
    until("it warns", || cluster.warnings(0).iter().any(|warning| warning.contains("mount its disk")));
    until("its peers know", || {
        cluster.status(1).voting_stake() == 4000 && cluster.status(1).spare_stake().is_none()
    });
    assert!(!archive.exists() && cluster.status(0).history_gap.is_none());
    fs::rename(&unmounted, &archive).unwrap();
    wait_until(&cluster, 0, "whole");
    cluster.assert_serves(0, &saved);
}

#[test]
fn an_archive_in_the_data_folder_is_refused_by_any_name() {
    let cluster = Cluster::found(&[1000], "");
    std::os::unix::fs::symlink("data", cluster.path().join("node-0/link")).unwrap();
    for location in ["data", "link", "link/archive", "../node-0/data"] {
        let history = History { archive: Some(location.into()), ..History::default() };
        let opened = Home::at(cluster.path().join("node-0")).archive(&history);
        assert!(opened.is_err_and(|error| error.to_string().contains("choose another disk")), "{location}");
    }
}

#[test]
fn an_archive_of_another_network_is_not_written_to() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("epochal-archive"), "").unwrap();
    let start = || {
        let mut cluster = Cluster::found(&[1000], "");
        let archive = Some(folder.path().to_str().unwrap().into());
        set_history(&cluster, 0, History { archive, ..History::default() });
        cluster.start(0);
        cluster
    };
    let _first = start();
    until("genesis is archived", || folder.path().join("checkpoint-0000000000").exists());
    let second = start();
    until("it refuses", || second.warnings(0).iter().any(|warning| warning.contains("another network")));
}

/// Follows "A gap that nobody can fill" in `docs/operate/history.md`, and then replaces every disk. New clients and nodes can still start.
#[test]
fn a_checkpoint_that_all_have_lost_is_waived_and_no_entry_is_lost() {
    let mut cluster = running();
    let traffic = Traffic::start(&cluster, 4);
    for _ in 0..4 {
        traffic.flows();
        cluster.close_epoch();
    }
    // A start finds a checkpoint again in the segment that logged it, until that is sealed.
    for node in 0..4 {
        let data = format!("node-{node}/data");
        until("it is filed", || cluster.path().join(&data).join("checkpoint-0000000002").exists());
        let logged = command::eventually("a segment is open", || unsealed(&cluster, &data).pop());
        until("its segment is sealed", || unsealed(&cluster, &data).first() > Some(&logged));
    }
    let saved = traffic.finish(&cluster);
    let next = cluster.runtime.block_on(cluster.client([0]).checkpoints(Epoch(3), command::DEADLINE));
    let before = next.unwrap()[0].checkpoint.ledger_head.position;
    cluster.genesis = serde_json::from_value(cluster.json("trust show")["digest"].take()).unwrap();
    for node in 0..4 {
        let file = |epoch| cluster.path().join(format!("node-{node}/data/checkpoint-{epoch:010}"));
        let (lost, latest) = (file(2), file(4));
        until("the checkpoints are filed", || latest.exists());
        cluster.kill(node);
        fs::remove_file(lost).unwrap();
    }
    (0..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.await_role(node, Role::Rebuilding));
    assert_eq!(cluster.resolve(&format!("waive-checkpoints {before}")), "done");
    for node in 0..4 {
        wait_until(&cluster, node, "spare");
        cluster.kill(node);
        fs::remove_dir_all(cluster.path().join(format!("node-{node}/data"))).unwrap();
        cluster.start(node);
        wait_until(&cluster, node, "whole");
    }
    (0..4).for_each(|node| cluster.assert_serves(node, &saved));
    cluster.succeeds(&format!("trust renew {}", cluster.genesis));
    crate::membership::admit(&cluster, 4, 1000);
    cluster.join(4, 0);
    cluster.name_cosigner(4);
    wait_until(&cluster, 4, "whole");
    cluster.assert_serves(4, &saved);
}
