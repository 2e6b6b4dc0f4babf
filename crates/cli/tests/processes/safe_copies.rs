//! If `backup` or `verify` exits with 0, that copy restores, with all its history.

use std::fs;
use std::path::{Path, PathBuf};

use crate::cluster::Cluster;
use crate::command::{self, until};
use crate::history::{is_local, running, sealed};
use crate::traffic::Traffic;

/// Four stopped validators with a few segments each, of which node 0 has pruned at least three.
fn stopped() -> Cluster {
    let mut cluster = running();
    let traffic = Traffic::start(&cluster, 4);
    until("segments are archived", || sealed(&cluster, "node-0/archive").len() >= 4);
    traffic.finish(&cluster);
    cluster.close_epoch();
    // A start brings the state file up to date, so that it needs no old segment.
    for node in 0..2 {
        cluster.kill(node);
        cluster.start(node);
        cluster.await_role(node, epochal_replica::Role::Voting);
    }
    until("it prunes", || !is_local(&cluster, 0, &sealed(&cluster, "node-0/archive")[2]));
    (0..4).for_each(|node| cluster.kill(node));
    cluster
}

fn files(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()).collect()
}

/// Removes a segment, with its index and their parity.
fn remove(segment: &Path) {
    let name = segment.file_name().unwrap().to_str().unwrap();
    let own =
        files(segment.parent().unwrap()).into_iter().filter(|file| file.to_str().unwrap().contains(name));
    own.for_each(|file| fs::remove_file(file).unwrap());
}

#[test]
fn an_archive_that_ends_before_what_its_node_has_pruned_passes_no_check() {
    let cluster = stopped();
    let checks = [
        "verify --home node-0",
        "verify --home node-0 --archive",
        "verify --home node-0 --archive node-0/archive",
    ];
    checks.iter().for_each(|check| _ = cluster.succeeds(check));
    sealed(&cluster, "node-0/archive")[2..].iter().for_each(|segment| remove(segment));
    checks.iter().for_each(|check| cluster.fails(check, 1, "lacks"));
}

#[test]
fn a_node_whose_archive_is_gone_gives_no_backup_and_its_last_one_no_longer_passes() {
    let cluster = stopped();
    cluster.succeeds("backup --home node-0 --to earlier");
    fs::rename(cluster.path().join("node-0/archive"), cluster.path().join("unmounted")).unwrap();
    cluster.fails("backup --home node-0 --to later", 1, "the node lacks positions 1 to");
    cluster.fails("verify --home node-0 --backup earlier", 1, "it lacks positions 1 to");
    cluster.succeeds("verify --home node-0 --backup earlier --archive unmounted");
}

#[test]
fn a_node_is_not_whole_until_it_has_replaced_what_rotted_in_its_archive() {
    let mut cluster = stopped();
    let segment = &sealed(&cluster, "node-0/archive")[1];
    let name = segment.file_name().unwrap().to_str().unwrap();
    for object in [segment.clone(), segment.with_file_name(format!("parity-{name}"))] {
        fs::write(&object, vec![7; fs::read(&object).unwrap().len()]).unwrap();
    }
    let is_relied_on = |cluster: &Cluster| {
        let (name, _digest) = name.rsplit_once('-').unwrap();
        let is_manifest = |file: &PathBuf| file.extension().is_some_and(|it| it == "manifest");
        files(&cluster.home(0).data())
            .iter()
            .any(|file| is_manifest(file) && file.to_str().unwrap().contains(name))
    };
    assert!(is_relied_on(&cluster));
    (0..4).for_each(|node| cluster.start(node));
    cluster.succeeds(&format!("status --wait-until whole --endpoint {}", cluster.endpoint(0)));
    assert!(!is_relied_on(&cluster));
}

#[test]
fn a_backup_does_not_pass_together_with_an_archive_of_zeros() {
    let cluster = stopped();
    cluster.succeeds("backup --home node-0 --to backup");
    let verify = format!("verify --backup backup --archive node-0/archive --digest {}", cluster.genesis);
    cluster.succeeds(&verify);
    let segment = &sealed(&cluster, "node-0/archive")[1];
    fs::write(segment, vec![0; fs::read(segment).unwrap().len()]).unwrap();
    cluster.fails(&verify, 1, "is damaged");
}

#[test]
fn a_home_that_lacks_a_segment_and_its_index_does_not_pass() {
    let cluster = stopped();
    remove(&sealed(&cluster, "node-1/data")[1]);
    cluster.fails("verify --home node-1", 1, "it lacks positions");
}

/// A stopped validator with one payment, and its backup.
fn backed_up() -> Cluster {
    let mut cluster = Cluster::running(&[1000], "");
    cluster.close_epoch();
    cluster.succeeds("transfer --from 0 --to 1 --amount 5");
    cluster.kill(0);
    cluster.succeeds("backup --home node-0 --to backup");
    cluster
}

#[test]
fn whichever_file_of_a_backup_rots_or_goes_it_passes_only_if_it_restores() {
    let cluster = backed_up();
    let verify = format!("verify --archive copy --digest {}", cluster.genesis);
    cluster.copy_folder("backup", "copy");
    cluster.succeeds(&verify);
    for file in files(&cluster.path().join("copy")) {
        let sound = fs::read(&file).unwrap();
        let mut rotten = sound.clone();
        rotten.iter_mut().skip(40).take(1).for_each(|byte| *byte ^= 1);
        for content in [Some(rotten), None] {
            content.map_or_else(|| fs::remove_file(&file), |bytes| fs::write(&file, bytes)).unwrap();
            if command::run(cluster.path(), &verify).0 == 0 {
                fs::remove_dir_all(cluster.home(0).data()).unwrap();
                cluster.succeeds("restore --home node-0 --from copy");
            }
        }
        fs::write(&file, sound).unwrap();
    }
}

#[test]
fn a_missing_checkpoint_hides_no_damage_beyond_it() {
    let mut cluster = Cluster::running(&[1000], "");
    (0..4).for_each(|_| cluster.close_epoch());
    cluster.terminate(0);
    let verify = format!("verify --home node-0 --digest {}", cluster.genesis);
    let second = cluster.home(0).data().join("checkpoint-0000000002");
    remove(&cluster.home(0).data().join("checkpoint-0000000001"));
    remove(&second);
    fs::write(second, "rotten").unwrap();
    cluster.fails(&verify, 1, "checkpoint-0000000002 is damaged");
}

#[test]
fn a_home_without_a_checkpoint_and_an_archive_with_nothing_do_not_pass() {
    let cluster = backed_up();
    fs::create_dir(cluster.path().join("unmounted")).unwrap();
    cluster.fails("verify --home node-0 --archive unmounted", 1, "holds no checkpoint");
    remove(&cluster.home(0).data().join("checkpoint-0000000000"));
    cluster.fails("verify --home node-0", 1, "it lacks checkpoint 0");
}

#[test]
fn verify_fails_on_damage_although_nobody_reads_its_output() {
    let cluster = backed_up();
    fs::write(cluster.home(0).data().join("accounts.pages"), [1; 4096]).unwrap();
    let (_, closed) = std::io::pipe().unwrap();
    let status = command::epochal(cluster.path(), "verify --home node-0").stdout(closed).status();
    assert_eq!(status.unwrap().code(), Some(1));
}

#[test]
fn a_backup_refuses_a_folder_that_another_has_taken_and_not_yet_written_to() {
    let cluster = backed_up();
    fs::create_dir(cluster.path().join("taken")).unwrap();
    let other = fs::File::open(cluster.path().join("taken")).unwrap();
    other.lock().unwrap();
    cluster.fails("backup --home node-0 --to taken", 1, "already in use");
    other.unlock().unwrap();
    cluster.succeeds("backup --home node-0 --to taken");
}

/// A stopped validator that leaves its first segment to the public archives `first` and `second`.
fn relying_on_public_archives() -> Cluster {
    let mut cluster = Cluster::found(&[1000], "");
    let mut config = cluster.home(0).config().unwrap();
    let archives = vec!["../first".to_owned(), "../second".to_owned()];
    (config.history.segment_kib, config.history.volume_level) = (32, 4);
    (config.history.public_archives, config.history.publish_to) = (archives.clone(), archives.clone());
    cluster.home(0).set_config(&config).unwrap();
    cluster.start(0);
    until("it has started", || cluster.status(0).serving);
    archives.iter().for_each(|archive| _ = cluster.resolve(&format!("add-archive {archive}")));
    let traffic = Traffic::start(&cluster, 1);
    until("segments are sealed", || sealed(&cluster, "node-0/data").len() >= 2);
    let beyond = cluster.status(0).position.0 + 16;
    until("their last volume is full", || cluster.status(0).position.0 > beyond + 16);
    traffic.finish(&cluster);
    until("the archived position has passed them", || {
        cluster.close_epoch();
        cluster.status(0).history.archived.0 >= beyond
    });
    cluster.kill(0);
    cluster.start(0);
    until("it has started", || cluster.status(0).serving);
    cluster.kill(0);

    remove(&sealed(&cluster, "node-0/data")[0]);
    cluster.succeeds("backup --home node-0 --to relying");
    cluster
}

#[test]
fn a_node_forgets_what_it_has_pruned_once_the_public_archives_hold_it_and_still_serves_it() {
    let mut cluster = Cluster::found(&[1000], "");
    let mut config = cluster.home(0).config().unwrap();
    let (history, archives) = (&mut config.history, vec!["../first".to_owned(), "../second".to_owned()]);
    (history.segment_kib, history.volume_level, history.forget_pruned) = (32, 4, true);
    (history.archive, history.keep_segments) = (Some("archive".into()), Some(0));
    (history.public_archives, history.publish_to) = (archives.clone(), archives.clone());
    cluster.home(0).set_config(&config).unwrap();
    cluster.start(0);
    until("it has started", || cluster.status(0).serving);
    archives.iter().for_each(|archive| _ = cluster.resolve(&format!("add-archive {archive}")));
    let traffic = Traffic::start(&cluster, 1);
    until("segments are archived", || {
        cluster.path().join("node-0/archive").exists() && sealed(&cluster, "node-0/archive").len() >= 2
    });
    let beyond = cluster.status(0).position.0 + 16;
    until("their last volume is full", || cluster.status(0).position.0 > beyond + 16);
    let saved = traffic.finish(&cluster);
    until("the archived position has passed them", || {
        cluster.close_epoch();
        cluster.status(0).history.archived.0 >= beyond
    });
    // A start brings the state file up to date, so that the segments before it can go.
    cluster.kill(0);
    cluster.start(0);
    let is_of_the_first = |file: &PathBuf| file.to_str().unwrap().contains("log-0000000001-");
    until("it forgets", || !files(&cluster.home(0).data()).iter().any(is_of_the_first));
    until("it has started", || cluster.status(0).serving);
    cluster.assert_serves(0, &saved);
    assert_eq!(cluster.status(0).history_gap, None);
}

/// Rots a volume of both public archives at this offset, beyond its parity.
fn rot_volume(cluster: &Cluster, nth: u64, offset: usize) {
    for archive in ["first", "second"].map(|name| cluster.path().join(name)) {
        remove(&archive.join(format!("parity-volume-4-{nth:012}")));
        let volume = archive.join(format!("volume-4-{nth:012}"));
        let mut bytes = fs::read(&volume).unwrap();
        bytes[offset..][..32].fill(7);
        fs::write(volume, bytes).unwrap();
    }
}

/// The first entry follows a header of this size.
const FIRST_ENTRY: usize = 2216;

#[test]
fn verify_finds_rot_in_the_middle_of_a_public_volume() {
    let cluster = relying_on_public_archives();
    let checks = ["verify --home node-0", "verify --home node-0 --backup relying"];
    checks.iter().for_each(|check| _ = cluster.succeeds(check));
    rot_volume(&cluster, 0, FIRST_ENTRY);
    checks.iter().for_each(|check| cluster.fails(check, 1, "it lacks positions 1 to"));
}

#[test]
fn verify_finds_rot_in_the_hash_with_which_a_public_volume_begins() {
    let cluster = relying_on_public_archives();
    remove(&sealed(&cluster, "node-0/data")[0]);
    cluster.succeeds("verify --home node-0");
    // It follows the stamp and a count.
    rot_volume(&cluster, 1, 20);
    cluster.fails("verify --home node-0", 1, "it lacks positions 1 to");
}

#[test]
fn a_public_volume_whose_middle_has_rotted_in_every_archive_gives_no_backup() {
    let cluster = relying_on_public_archives();
    rot_volume(&cluster, 0, FIRST_ENTRY);
    let (status, ..) = crate::command::run(cluster.path(), "backup --home node-0 --to rotten");
    assert_eq!(status, 1, "it passes with entries that no archive gives");
    assert!(!cluster.path().join("rotten/backup.list").exists());
}

#[test]
fn a_gap_below_the_archived_position_is_excused_only_while_the_node_can_reach_two_public_archives() {
    let mut cluster = relying_on_public_archives();
    let mut config = cluster.home(0).config().unwrap();
    let archives = config.history.public_archives.clone();
    fs::rename(cluster.path().join("second"), cluster.path().join("away")).unwrap();
    cluster.fails("backup --home node-0 --to one-away", 1, "the node lacks positions 1 to");
    fs::rename(cluster.path().join("away"), cluster.path().join("second")).unwrap();
    (config.history.public_archives, config.history.publish_to) = (Vec::new(), Vec::new());
    cluster.home(0).set_config(&config).unwrap();
    cluster.fails("backup --home node-0 --to none-listed", 1, "the node lacks positions 1 to");

    config.history.public_archives = archives;
    cluster.home(0).set_config(&config).unwrap();
    let folder = cluster.path().to_owned();
    let volume = |archive: &str, nth: u64| folder.join(format!("{archive}/volume-4-{nth:012}"));
    remove(&sealed(&cluster, "node-0/data")[0]);
    fs::rename(volume("second", 1), cluster.path().join("away")).unwrap();
    cluster.fails("backup --home node-0 --to holed", 1, "the node lacks positions 1 to");
    let whole = fs::read(cluster.path().join("away")).unwrap();
    for length in [0, whole.len() - 1] {
        fs::write(volume("second", 1), &whole[..length]).unwrap();
        cluster.fails(&format!("backup --home node-0 --to cut-{length}"), 1, "the node lacks positions 1 to");
    }
    let parity = volume("second", 1).with_file_name("parity-volume-4-000000000001");
    fs::rename(&parity, cluster.path().join("parity")).unwrap();
    fs::write(volume("second", 1), [&whole[..whole.len() - 100], &[0; 100]].concat()).unwrap();
    cluster.fails("backup --home node-0 --to broken-off", 1, "the node lacks positions 1 to");
    fs::rename(cluster.path().join("parity"), parity).unwrap();
    let mut mendable = whole;
    mendable[2] ^= 1;
    fs::write(volume("second", 1), mendable).unwrap();
    cluster.succeeds("backup --home node-0 --to mendable");
    fs::rename(cluster.path().join("away"), volume("second", 1)).unwrap();

    cluster.start(0);
    assert_eq!(cluster.resolve("waive-history 1 16"), "done");
    cluster.terminate(0);
    ["first", "second"].iter().for_each(|archive| remove(&volume(archive, 0)));
    cluster.succeeds("backup --home node-0 --to waived");
}

#[test]
fn an_archive_that_lacks_only_waived_history_passes() {
    let mut cluster = stopped();
    let last = files(&cluster.path().join("node-0/archive"))
        .into_iter()
        .find_map(|file| file.to_str()?.strip_suffix(".index")?.rsplit_once(".1-")?.1.parse::<u64>().ok());
    (1..4).for_each(|node| cluster.start(node));
    assert_eq!(cluster.resolve(&format!("waive-history 1 {}", last.unwrap())), "done");
    cluster.start(0);
    cluster.await_role(0, epochal_replica::Role::Voting);
    cluster.terminate(0);
    remove(&sealed(&cluster, "node-0/archive")[0]);
    let (status, said, _) = command::run(cluster.path(), "verify --home node-0 --archive");
    assert_eq!(status, 0, "{said}");
    remove(&sealed(&cluster, "node-0/archive")[0]);
    let (status, said, _) = command::run(cluster.path(), "verify --home node-0 --archive");
    assert!(status == 1 && said.contains("the archive lacks positions"), "{said}");
}
