//! The first release could carry a log on with too few witnesses. Nodes, clients and auditors still follow such a log.
//!
//! That release wrote the fixture. Bank 0 was the only validator, paid 1 from account 0 to account 1 eight times, and seated bank 1
//! at a close. Bank 1 kept that checkpoint and lost the entries before it. It gave the close up, took its seat from a recovery with
//! accepted loss, and paid 100. `further/` is bank 0's home before that close, and `closed/` is its home two closes later, as is
//! `client.trust`.

use std::fs;
use std::process::Command;

use epochal_node::{Config, History, Home};
use epochal_replica::Role;

use crate::cluster::Cluster;
use crate::command::until;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/accepted-loss.tar.gz");
const RECOVERY: &str = "942e6e4501977450dfe5bc29e11a2440c7642b13fe3c623c35dc9477fa6d89c0";
const GIVEN_UP: &str = "d7cec27f0378ce8b22d30d6ca91758c2c79c77291f16dbf5e9c2d756a5b052c2";
const BALANCE: u64 = 1_000_100;

/// The fixture, with one of bank 0's homes as node 0. No node is running.
fn unpack(lost_home: &str) -> Cluster {
    let mut cluster = Cluster::empty();
    let path = cluster.path().to_owned();
    let tar = Command::new("tar").args(["--no-same-owner", "-xzf", FIXTURE, "-C"]).arg(&path).status();
    assert!(tar.unwrap().success());
    fs::rename(path.join(lost_home), path.join("node-0")).unwrap();
    for node in 0..2 {
        let home = Home::at(path.join(format!("node-{node}")));
        let config = Config {
            peer_listen: cluster.address(node).parse().unwrap(),
            api_listen: cluster.api_address(node).parse().unwrap(),
            routes: (0..2).map(|n| (format!("127.0.0.1:{}", 23000 + n), cluster.address(n))).collect(),
            ..home.config().unwrap()
        };
        home.set_config(&config).unwrap();
        cluster.migrate(node);
    }
    cluster.genesis = RECOVERY.parse().unwrap();
    cluster.use_nodes([1]);
    cluster
}

fn start_the_survivor(cluster: &mut Cluster) {
    cluster.start(1);
    cluster.await_role(1, Role::Voting);
}

#[test]
fn an_audit_replays_a_recovery_that_seated_a_newcomer_and_only_with_its_digest() {
    let cluster = unpack("further");
    cluster.fails("audit genesis.json --log log.bin", 1, "--recovery");
    let audit = cluster.json(&format!("audit genesis.json --log log.bin --recovery {RECOVERY}"));
    assert_eq!(audit["digest"], RECOVERY);
}

#[test]
fn a_client_that_followed_the_closes_that_were_given_up_pays_once_it_has_the_digest() {
    let mut cluster = unpack("further");
    fs::rename(cluster.path().join("client.trust"), cluster.path().join("epochal.trust")).unwrap();
    start_the_survivor(&mut cluster);
    cluster.succeeds(&format!("trust renew {RECOVERY} --forget-position"));
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
    assert_eq!(cluster.json("balance 1")["balance"], BALANCE + 1);
    cluster.succeeds(&format!("audit genesis.json --recovery {RECOVERY}"));
}

#[test]
fn an_archive_that_has_the_close_that_was_given_up_gets_the_recovery_checkpoint_in_its_place() {
    let mut cluster = unpack("further");
    let (home, archive) = (Home::at(cluster.path().join("node-1")), cluster.path().join("node-1/archive"));
    let history = History { archive: Some("archive".into()), ..History::default() };
    home.set_config(&Config { history, ..home.config().unwrap() }).unwrap();
    fs::create_dir(&archive).unwrap();
    fs::write(archive.join("epochal-archive"), "").unwrap();
    let [given_up, recovery] = ["given-up-checkpoint", "node-1/data/checkpoint-0000000001"]
        .map(|name| fs::read(cluster.path().join(name)).unwrap());
    let archived = archive.join("checkpoint-0000000001");
    fs::write(&archived, &given_up).unwrap();

    start_the_survivor(&mut cluster);
    until("it uploads the recovery checkpoint", || fs::read(&archived).is_ok_and(|it| it == recovery));
    assert_eq!(fs::read(archive.join(format!("given-up-{GIVEN_UP}"))).unwrap(), given_up);
    cluster.succeeds(&format!("verify --archive node-1/archive --digest {RECOVERY}"));
}

fn a_lost_validator_obeys_the_recovery(home: &str) {
    let mut cluster = unpack(home);
    start_the_survivor(&mut cluster);
    cluster.succeeds(&format!("trust renew {RECOVERY} --home node-0"));
    cluster.start(0);
    until("it is ready", || cluster.status(0).ready);
    assert_eq!(cluster.json(&format!("balance 1 --peer {}", cluster.endpoint(0)))["balance"], BALANCE);
}

#[test]
fn a_lost_validator_whose_log_goes_further_obeys_the_digest_of_a_recovery() {
    a_lost_validator_obeys_the_recovery("further");
}

#[test]
fn a_lost_validator_that_has_signed_later_closes_obeys_the_digest_of_a_recovery() {
    a_lost_validator_obeys_the_recovery("closed");
}
