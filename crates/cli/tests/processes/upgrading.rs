//! A whole network that the first release wrote, and that was killed with blocks in flight, goes on under this one.
//!
//! `fixtures/first_release.py` made it. No change of format may break these tests, or replace the fixture.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use epochal_client::Error;
use epochal_node::Config;
use epochal_protocol::Request;
use epochal_replica::Role;
use epochal_storage::{FsDisk, Store};

use crate::cluster::Cluster;
use crate::command::{DEADLINE, until};
use crate::gateway::harness::{Gateway, payment, token_of};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/first-release.tar.xz");
const NODES: usize = 4;
const OPENING: u64 = 1_000_000;

/// The fixture, on this test's addresses. No node is running, and there are no cosigners.
pub fn unpack() -> Cluster {
    let mut cluster = Cluster::empty();
    let tar =
        Command::new("tar").args(["--no-same-owner", "-xJf", FIXTURE, "-C"]).arg(cluster.path()).status();
    assert!(tar.unwrap().success());
    for (node, name) in
        (0..NODES).map(|node| (node, format!("node-{node}"))).chain([(0, "uninstalled".into())])
    {
        let home = epochal_node::Home::at(cluster.path().join(name));
        let config = Config {
            peer_listen: cluster.address(node).parse().unwrap(),
            api_listen: cluster.api_address(node).parse().unwrap(),
            routes: (0..NODES).map(|n| (format!("127.0.0.1:{}", 28100 + n), cluster.address(n))).collect(),
            ..home.config().unwrap()
        };
        home.set_config(&config).unwrap();
    }
    cluster.genesis =
        serde_json::from_value(cluster.json("genesis digest genesis.json")["digest"].take()).unwrap();
    cluster.use_nodes(0..NODES);
    cluster
}

fn start_all(cluster: &mut Cluster) {
    (0..NODES).for_each(|node| cluster.start(node));
    (0..NODES).for_each(|node| cluster.await_role(node, Role::Voting));
}

/// How many of a node's keys are whole, and how many are split.
fn keys(cluster: &Cluster, node: usize) -> (usize, usize) {
    let keyring = Store::read_keyring(&FsDisk::open(cluster.home(node).keys()).unwrap()).unwrap().unwrap();
    let whole = keyring.secrets().filter(|secret| secret.other_half().is_none()).count();
    (whole, keyring.secrets().count() - whole)
}

/// Moves to protocol version 3 and imports the outbox. It then repeats every command that paid 1 under an idempotency key, and
/// demands that each has paid once. Returns their number.
fn pay_again(cluster: &mut Cluster) -> u64 {
    cluster.fails("transfer --from 0 --to 1 --amount 0.01 --idempotency-key new", 4, "allow-version");
    cluster.resolve("allow-version 3");
    cluster.close_epoch();
    cluster.succeeds("outbox import");
    let payments: BTreeMap<String, Option<u64>> =
        serde_json::from_slice(&fs::read(cluster.path().join("payments.json")).unwrap()).unwrap();
    assert!(payments.values().any(Option::is_none) && payments.values().any(Option::is_some));
    for (key, position) in &payments {
        let receipt =
            cluster.json(&format!("transfer --from 0 --to 1 --amount 0.01 --idempotency-key {key}"));
        assert!(position.is_none_or(|position| receipt["position"] == position), "{key}: {receipt}");
    }
    payments.len() as u64
}

/// Sends the outbox's requests as the first release would, since a return needs the lowest unused sequence.
fn send_what_waits(cluster: &Cluster) {
    let client = cluster.client(0..NODES);
    let folder = cluster.path().join(format!("outbox/{:.16}-client-0", client.network().id()));
    for file in fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()) {
        if file.extension().is_some_and(|extension| extension == "request") {
            let request = Request::parse(fs::read(file).unwrap().into()).unwrap();
            let sent = cluster.runtime.block_on(client.submit(&request, DEADLINE));
            assert!(matches!(sent, Ok(_) | Err(Error::SequenceTaken(_))), "{sent:?}");
        }
    }
}

fn assert_balances(cluster: &Cluster, paid: u64, options: &str) {
    let balances =
        [0, 1, 2].map(|account| cluster.json(&format!("balance {account} {options}"))["balance"].take());
    assert_eq!(balances, [OPENING - paid, OPENING + paid, OPENING]);
}

#[test]
fn a_network_of_the_first_release_is_migrated_and_loses_nothing() {
    let mut cluster = unpack();
    cluster.succeeds("verify --home node-0");
    for node in 0..NODES {
        cluster.fails(&format!("node --home node-{node}"), 1, "epochal migrate");
        cluster.fails(&format!("migrate --moved --home node-{node}"), 1, "epochal cosigner init");
        let cosigner = cluster.new_cosigner(node);
        let migrate = format!("migrate --moved --home node-{node} {cosigner}");
        cluster.fails(&migrate, 1, "cosigner_shares_machine");
        cluster.fails(&format!("node --home node-{node}"), 1, "epochal migrate");
        for is_first in [true, false] {
            assert_eq!(cluster.json(&format!("{migrate} --cosigner-shares-machine"))["migrated"], is_first);
        }
        assert_eq!(keys(&cluster, node), (1, 0));
    }
    start_all(&mut cluster);
    // The nodes ask for this close by themselves.
    (0..NODES).for_each(|node| until("no key is whole", || keys(&cluster, node) == (0, 1)));

    for epoch in 1..=3 {
        assert_eq!(cluster.json(&format!("receipt verify receipts/{epoch}.json"))["epoch"], epoch);
    }
    let paid = pay_again(&mut cluster) + 5;
    cluster.succeeds("transfer --from 0 --to 1 --amount 5");
    assert_balances(&cluster, paid, "");

    cluster.close_epoch();
    cluster.succeeds("transfer --from 0 --to 1 --amount 2");
    assert_balances(&cluster, paid + 2, "--trust-file epoch-1.trust");
    assert_eq!(cluster.json("audit genesis.json")["digest"], cluster.json("trust show")["digest"]);
    cluster.succeeds("audit genesis.json --archive archive");
    cluster.succeeds("verify --home node-0 --archive");
    until("the index has caught up", || cluster.succeeds("statement 1").contains("0.02"));

    // The old backup, under the new keys.
    cluster.kill(1);
    fs::remove_dir_all(cluster.home(1).data()).unwrap();
    cluster.succeeds("restore --home node-1 --from backup");
    cluster.start(1);
    cluster.await_role(1, Role::Voting);
    assert_balances(&cluster, paid + 2, &format!("--endpoint {}", cluster.endpoint(1)));
}

#[test]
fn a_network_of_the_first_release_gains_protocol_2_when_its_governors_allow_it() {
    let mut cluster = unpack();
    (0..NODES).for_each(|node| cluster.migrate(node));
    start_all(&mut cluster);
    (0..NODES).for_each(|node| until("no key is whole", || keys(&cluster, node) == (0, 1)));
    send_what_waits(&cluster);
    let message = "message --from 0 --to 1 --reason DUPL";
    cluster.fails(message, 4, "a later protocol version");
    let pay = |cluster: &Cluster| cluster.json("transfer --from 0 --to 1 --amount 0.05")["position"].take();
    cluster.succeeds(&format!("return {}", pay(&cluster)));
    fs::write(cluster.path().join("token"), token_of("bank")).unwrap();
    let settings = "store = 'store'\n[[callers]]\nname = 'bank'\ntoken_file = 'token'\nclients = [0]";
    let gateway = Gateway::new(cluster.path(), "epochal.toml", settings);
    let order = |status| gateway.api().post(status, "/v1/payments", "key", &payment("0", "1", "0.01"));
    assert!(order(503).to_string().contains("allow-version"));

    cluster.resolve("allow-version 2");
    cluster.close_epoch();
    assert!(order(503).to_string().contains("allow-version") && !gateway.is_healthy());
    cluster.succeeds(message);
    cluster.succeeds(&format!("return {} --reason DUPL", pay(&cluster)));
    assert_eq!(cluster.json("receipt verify receipts/1.json")["epoch"], 1);
    assert_eq!(cluster.json("audit genesis.json")["digest"], cluster.json("trust show")["digest"]);

    pay_again(&mut cluster);
    order(200);
}

#[test]
fn the_first_releases_public_archive_is_sound_and_is_carried_on() {
    let mut cluster = unpack();
    let volumes = |cluster: &Cluster| fs::read_dir(cluster.path().join("public")).unwrap().count();
    let before = volumes(&cluster);
    // Nothing rests on one archive alone.
    cluster.copy_folder("public", "second");
    for node in 0..NODES {
        let mut config = cluster.home(node).config().unwrap();
        config.history.public_archives.push("../second".into());
        config.history.publish_to.extend((node == 1).then(|| "../second".into()));
        cluster.home(node).set_config(&config).unwrap();
        cluster.migrate(node);
    }
    start_all(&mut cluster);
    ["public", "second"].into_iter().for_each(|name| _ = cluster.resolve(&format!("add-archive ../{name}")));
    pay_again(&mut cluster);
    cluster.close_epoch();
    until("a quorum has compared every volume", || cluster.status(1).history.archived.0 > 100);
    assert!(volumes(&cluster) > before);
}

#[test]
fn a_migration_that_was_cut_short_is_repeated_and_an_old_copy_cannot_be_migrated_later() {
    let mut cluster = unpack();
    cluster.copy_folder("node-0/keys", "old-keys");
    cluster.migrate(0);
    // The cosigner has enrolled the key, and the node has written nothing, or only its keyring.
    for unwritten in [&["keyring", "record"][..], &["record"]] {
        for file in unwritten {
            fs::copy(cluster.path().join("old-keys").join(file), cluster.home(0).keys().join(file)).unwrap();
        }
        cluster.fails("node --home node-0", 1, "epochal migrate");
        assert_eq!(cluster.json("migrate --moved --home node-0")["migrated"], true);
    }
    (1..NODES).for_each(|node| cluster.migrate(node));
    start_all(&mut cluster);

    cluster.kill(0);
    cluster.copy_folder("old-keys", "node-0/keys");
    cluster.fails("migrate --moved --home node-0", 1, "has been used already");
    cluster.fails("node --home node-0", 1, "epochal migrate");

    // A new cosigner would take these keys, and knows nothing of what they have signed since.
    cluster.fails("node --home node-0", 1, "If it is a backup or a copy, delete its keys/");
    fs::remove_dir_all(cluster.home(0).keys()).unwrap();
    cluster.start(0);
    until("it is ready", || cluster.status(0).ready);
}

#[test]
fn a_founder_that_the_first_release_made_can_still_install_its_genesis() {
    let mut cluster = unpack();
    fs::remove_dir_all(cluster.home(0).path()).unwrap();
    fs::rename(cluster.path().join("uninstalled"), cluster.home(0).path()).unwrap();
    let install = format!("genesis install genesis.json --home node-0 --digest {}", cluster.genesis);
    cluster.fails(&install, 1, "epochal cosigner pair");
    cluster.migrate(0);
    cluster.succeeds(&install);
    assert_eq!(keys(&cluster, 0), (1, 0));
    cluster.start(0);
    until("its cosigner is ready", || cluster.succeeds("status").contains("cosigner    ready"));
}

#[test]
fn localnet_migrates_its_own_folder() {
    let cluster = unpack();
    for node in 0..NODES {
        fs::rename(cluster.home(node).path(), cluster.path().join(format!("validator-{node}"))).unwrap();
    }
    // A migration that was cut short has left half a cosigner.
    fs::create_dir(cluster.cosigner(0).path()).unwrap();
    fs::write(cluster.cosigner(0).path().join("cosigner.key"), "").unwrap();
    for is_first in [true, false] {
        let (status, out, err) = crate::command::run(cluster.path(), "localnet --once --dir .");
        assert!(status == 0 && out.contains("Verified receipt"), "{out}{err}");
        assert_eq!(err.contains("migrated"), is_first, "{err}");
    }
}
