//! Changing the committee, with the commands that banks and governors use.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use epochal_protocol::Epoch;
use epochal_replica::Role;

use crate::cluster::Cluster;
use crate::command::{self, until};
use crate::traffic::Traffic;

/// Admits the next member, and has it ask for a seat with money that client 0 sends it.
pub fn admit(cluster: &Cluster, member: usize, stake: u64) {
    let [operator, treasury] =
        ["operator", "treasury"].map(|role| cluster.keygen(&format!("{role}-{member}")));
    let node = cluster.keygen_for(&format!("node-{member}"), &format!("applicant:{operator}"));
    let address = cluster.address(member);
    let motion =
        format!("admit --name bank-{member} --operator-key {operator} --node-key {node} --address {address}");
    assert_eq!(cluster.resolve(&motion)["created"], member);
    let client = cluster.as_operator(member, &format!("member register-client {treasury}"))["created"].take();
    let opened = cluster.json(&format!("account open EUR --as {client} --key treasury-{member}.key"));
    let account = &opened["outcome"]["created"];
    cluster.succeeds(&format!("transfer --from 0 --to {account} --amount {stake}"));
    assert_eq!(
        cluster.as_operator(member, &format!("validator stake {stake} --from {account}"))["moved"],
        stake
    );
}

#[test]
fn a_newcomer_is_postponed_until_it_runs_and_then_takes_its_seat_as_others_leave_and_restake() {
    let mut cluster = Cluster::running(&[1000; 4], "");
    let traffic = Traffic::start(&cluster, 4);
    admit(&cluster, 4, 900);
    cluster.close_epoch();
    assert_eq!(cluster.committee().len(), 4);
    let status = cluster.succeeds("status");
    assert!(
        status.contains("asks to join with stake 900, and waits for its validator to answer"),
        "{status}"
    );

    cluster.join(4, 2);
    cluster.name_cosigner(4);
    cluster.await_role(4, Role::Observing);
    cluster.fails(
        "validator stake 1500 --from 0 --as 0 --key operator-0.key",
        3,
        "above the member's ceiling",
    );
    // N1102. It does not wait for the money first.
    cluster.keygen("enrolling");
    cluster.fails(
        "validator enrol 1500 --as 0 --key operator-0.key --client-key enrolling.key",
        1,
        "ceiling of 1000, so nothing was sent",
    );
    assert_eq!(cluster.resolve("set-ceiling 0 1500"), "done");
    cluster.as_operator(0, "validator stake 1500 --from 0");
    cluster.as_operator(3, "validator leave");
    cluster.close_epoch();
    assert_eq!(cluster.committee(), [(0, 1500), (1, 1000), (2, 1000), (4, 900)]);

    // No quorum is left without the newcomer.
    cluster.await_role(4, Role::Voting);
    cluster.kill(1);
    traffic.flows();
    traffic.finish(&cluster);
    cluster.succeeds("audit genesis.json");
}

#[test]
fn first_epoch_receipts_outlive_every_founder_and_their_disks() {
    let mut cluster = Cluster::running(&[1000; 3], "");
    let traffic = Traffic::start(&cluster, 3);
    (0..5).for_each(|_| traffic.flows());
    let saved = traffic.finish(&cluster);
    assert!(saved.iter().all(|saved| saved.entry.epoch == Epoch(1)));
    cluster.close_epoch();

    for newcomer in 3..6 {
        admit(&cluster, newcomer, 1000);
        cluster.join(newcomer, 0);
        cluster.name_cosigner(newcomer);
    }
    (3..6).for_each(|newcomer| cluster.await_role(newcomer, Role::Observing));
    (0..3).for_each(|founder| assert_eq!(cluster.as_operator(founder, "validator leave"), "done"));
    cluster.close_epoch();
    assert_eq!(cluster.committee(), [(3, 1000), (4, 1000), (5, 1000)]);

    for founder in 0..3 {
        until("the founder may switch off", || cluster.status(founder).members[founder].safe_to_switch_off);
        cluster.kill(founder);
        fs::remove_dir_all(cluster.path().join(format!("node-{founder}"))).unwrap();
    }
    cluster.use_nodes(3..6);
    cluster.close_epoch();
    (3..6).for_each(|newcomer| cluster.assert_serves(newcomer, &saved));
    cluster.succeeds("audit genesis.json");
}

#[test]
fn a_validator_is_back_at_once_without_its_data_and_in_the_next_epoch_without_its_keys() {
    let mut cluster = Cluster::running(&[1000; 4], "");
    let traffic = Traffic::start(&cluster, 4);
    for (lost, role) in [("data", Role::Voting), ("keys", Role::Observing)] {
        traffic.flows();
        cluster.kill(3);
        fs::remove_dir_all(cluster.path().join("node-3").join(lost)).unwrap();
        cluster.start(3);
        cluster.await_role(3, role);
    }
    cluster.close_epoch();
    cluster.await_role(3, Role::Voting);
    cluster.kill(0);
    traffic.flows();
    traffic.finish(&cluster);
}

#[test]
fn only_a_long_absent_member_can_be_removed() {
    let mut cluster = Cluster::running(&[1000; 4], "--absences-to-remove 1");
    cluster.fails("governor remove 3 --as 1 --key governor-1.key", 3, "has not been absent for long enough");
    cluster.kill(3);
    cluster.close_epoch();
    assert_eq!(cluster.resolve("remove 3"), "done");
    cluster.close_epoch();
    assert_eq!(cluster.committee(), [(0, 1000), (1, 1000), (2, 1000)]);
}

#[test]
fn genesis_sets_ceilings_and_quotas_and_the_governors_raise_a_quota() {
    let cluster = Cluster::running(&[1000], "--ceiling 0:1200 --quota-accounts 1");
    assert_eq!(cluster.as_operator(0, "validator stake 1200 --from 0")["moved"], 200);
    cluster.succeeds("account open EUR");
    cluster.fails("account open USD", 3, "used up its quota");
    assert!(cluster.succeeds("status").contains("has used 1 of its quota of 1 accounts"));
    // A motion replaces the whole quota, so a figure that is left out must not fall back to some default.
    cluster.fails("governor set-quota 0 --clients 10 --accounts 2 --windows 10", 2, "--holds");
    assert_eq!(cluster.resolve("set-quota 0 --clients 10 --accounts 2 --windows 10 --holds 10"), "done");
    cluster.succeeds("account open USD");
}

#[test]
fn a_validator_moves_to_a_new_address_and_node_key_at_the_close() {
    let mut cluster = Cluster::running(&[1000; 4], "");
    let (key, address) = (cluster.keygen_for("next", "node:3"), cluster.address(9));
    cluster.as_operator(3, &format!("validator rotate-node-key {key}"));
    cluster.as_operator(3, &format!("validator set-address {address}"));
    cluster.close_epoch();
    cluster.await_role(3, Role::Voting);
    cluster.kill(3);
    let (home, config) = (cluster.path().join("node-3"), cluster.path().join("node-3/config.toml"));
    fs::rename(cluster.path().join("next.key"), home.join("node.key")).unwrap();
    fs::write(&config, fs::read_to_string(&config).unwrap().replace(&cluster.address(3), &address)).unwrap();
    cluster.start(3);
    cluster.await_role(3, Role::Voting);
    cluster.close_epoch();
    until("the seat has moved", || {
        let member = cluster.status(0).members.swap_remove(3);
        member.node_key == cluster.status(3).node_key && member.address == address
    });
    cluster.await_role(3, Role::Voting);
    cluster.kill(0);
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
}

#[test]
fn a_validator_that_was_down_finds_peers_that_have_all_replaced_their_node_keys() {
    let mut cluster = Cluster::running(&[1000; 4], "");
    cluster.kill(3);
    let key = cluster.keygen_for("next-0", "node:0");
    cluster.as_operator(0, &format!("validator rotate-node-key {key}"));
    let key = cluster.keygen_for("next-1", "node:1");
    cluster.as_operator(1, &format!("validator rotate-node-key {key}"));
    until("both have the keys on their ledgers", || {
        (0..2).all(|node| cluster.status(node).members[1].next_node_key.is_some())
    });
    (0..3).for_each(|node| cluster.kill(node));
    for node in 0..2 {
        let (new, old) = (format!("next-{node}.key"), format!("node-{node}/node.key"));
        fs::rename(cluster.path().join(new), cluster.path().join(old)).unwrap();
    }
    [0, 1, 3].into_iter().for_each(|node| cluster.start(node));
    [0, 1, 3].into_iter().for_each(|node| cluster.await_role(node, Role::Voting));
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
}

/// The newcomer is given the digest of genesis, and learns of a later seat only from its sponsor.
#[test]
fn a_node_that_has_joined_lets_in_no_key_that_has_since_been_replaced() {
    let mut cluster = Cluster::running(&[1000; 4], "");
    let genesis = cluster.status(0).checkpoint;
    let stolen = cluster.status(3).node_key;
    cluster.as_operator(3, &format!("validator set-address {}", cluster.address(3).replace(':', ":0")));
    cluster.close_epoch();
    cluster.as_operator(0, &format!("validator add-observer {}", cluster.keygen_for("node-4", "observer:0")));
    let (peer, listen, admin) = (cluster.endpoint(0), cluster.listen(4), cluster.address(204));
    let join = format!(
        "join --peer {peer} --digest {genesis} --node-key node-4.key {listen} --admin-listen {admin}"
    );
    cluster.spawn(4, &join);
    cluster.await_role(4, Role::Observing);
    let is_linked = || {
        let (mut stream, mut answer) = (TcpStream::connect(&admin).unwrap(), String::new());
        stream.write_all(b"GET /status HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut answer).unwrap();
        let overview: serde_json::Value =
            serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
        overview["links"].to_string().contains(&stolen.to_string())
    };
    until("it has a link to every seat", is_linked);

    // Its seat ends, so that the new key takes effect. The old node runs on, as a thief's would.
    cluster.as_operator(3, "validator leave");
    cluster.close_epoch();
    cluster.as_operator(3, &format!("validator rotate-node-key {}", cluster.keygen_for("next", "node:3")));
    until("the old key is shut out", || !is_linked());
}

#[test]
fn stake_that_was_cut_can_be_withdrawn_only_after_unbonding() {
    let cluster = Cluster::running(&[1000], "--epoch-length 1s --trusting-period 10s --unbonding-period 11s");
    let withdraw = "validator withdraw --to 0 --as 0 --key operator-0.key";
    cluster.as_operator(0, "validator stake 400 --from 0");
    until("the stake is cut", || cluster.committee() == [(0, 400)]);
    cluster.fails(withdraw, 3, "no stake has finished unbonding");
    let free_at = cluster.status(0).members[0].unbonding[0].until;
    // Asking for the committee also keeps trust from expiring.
    until("it has unbonded", || cluster.committee() == [(0, 400)] && cluster.status(0).time >= free_at);
    cluster.succeeds(withdraw);
    assert_eq!(cluster.json("balance 0")["balance"], 1_000_600);
}

#[test]
fn an_offline_operator_key_signs_to_a_file_and_old_keys_stop_working() {
    let cluster = Cluster::running(&[1000], "");
    let (network, vault) = (cluster.status(0).network, tempfile::TempDir::new().unwrap());
    let operator = command::succeeds(vault.path(), "keygen operator.key");
    cluster.as_operator(0, &format!("member rotate-operator-key {operator}"));
    cluster.fails("member revoke-client 0 --as 0 --key operator-0.key", 4, "current key");

    let mut sequence = 0;
    let mut from_vault = |line: &str| {
        sequence += 1;
        let signing = format!(
            "--as 0 --key operator.key --network {network} --sequence {sequence} --sign-to signed.json"
        );
        command::succeeds(vault.path(), &format!("{line} {signing}"));
        cluster.succeeds(&format!("submit {}", vault.path().join("signed.json").display()));
    };
    from_vault("member revoke-client 0");
    cluster.fails("transfer --from 0 --to 1 --amount 1", 4, "revoked");
    from_vault(&format!("member rotate-client 0 {}", cluster.keygen("next")));
    cluster.succeeds("transfer --from 0 --to 1 --amount 1 --key next.key");
}

#[test]
fn an_observer_is_let_in_once_a_member_adds_it_and_serves_clients() {
    let mut cluster = Cluster::running(&[1000, 1000], "");
    let key = cluster.keygen_for("node-2", "observer:1");
    cluster.join(2, 0);
    assert!(!cluster.status(2).ready);
    cluster.as_operator(1, &format!("validator add-observer {key}"));
    cluster.await_role(2, Role::Observing);
    cluster.use_nodes([2]);
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_001);
}

#[test]
fn a_validator_that_lost_its_voting_key_gets_a_new_one_by_itself_while_payments_go_on() {
    let mut cluster = Cluster::running(&[1000; 4], "--rekey-interval 1s");
    cluster.as_operator(3, "validator leave");
    cluster.kill(1);
    std::fs::remove_dir_all(cluster.path().join("node-1/keys")).unwrap();
    cluster.start(1);
    crate::command::until("it votes again", || {
        cluster.succeeds("transfer --from 0 --to 1 --amount 1");
        cluster.status(1).role == Role::Voting
    });

    // The leave is still to come, and the quorum now needs the new key.
    let status = cluster.status(1);
    assert_eq!((status.epoch.0, status.committee.len()), (2, 4));
    cluster.kill(2);
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
    cluster.succeeds("audit genesis.json");
}

/// The newcomer has the checkpoint that seats it, and not the entries before that, when the only other validator is lost.
#[test]
fn newcomers_that_lack_the_end_of_the_last_epoch_cannot_carry_the_log_on() {
    let mut cluster = Cluster::running(&[1000], "");
    admit(&cluster, 1, 1000);
    cluster.as_operator(0, "validator leave");
    cluster.join(1, 0);
    cluster.name_cosigner(1);
    cluster.await_role(1, Role::Observing);
    cluster.succeeds("backup --home node-1 --to early --allow-gaps");
    cluster.succeeds("transfer --from 0 --to 1 --amount 7");
    cluster.close_epoch();
    cluster.await_role(1, Role::Voting);
    (0..2).for_each(|node| cluster.kill(node));
    // Opening the store gives the checkpoint a file of its own.
    let report = "disaster report --home node-1 --erase-voting-keys --out report";
    cluster.succeeds(report);
    let (data, late) = (cluster.path().join("node-1/data"), cluster.path().join("late"));
    fs::rename(&data, &late).unwrap();
    cluster.succeeds("restore --home node-1 --from early");
    fs::copy(late.join("checkpoint-0000000001"), data.join("checkpoint-0000000001")).unwrap();

    cluster.succeeds(report);
    cluster.fails(
        "disaster plan report --home node-1 --out plan",
        1,
        "no survivor here has its last entries",
    );
    let export = cluster.json("disaster export report --home node-1 --founders 1 --custodian 1 --out export");
    assert!(export["claimed_position"].as_u64() > export["position"].as_u64(), "{export}");
    assert_eq!(export["founders"], serde_json::json!([{ "was": 1, "name": "bank-1", "stake": 1000 }]));
}
