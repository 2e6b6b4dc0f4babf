//! The promises, through crashes and epochs.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_client::{Code, Error};
use epochal_protocol::{AccountId, Epoch, Position};
use epochal_replica::Role;

use crate::cluster::Cluster;
use crate::command::{DEADLINE, eventually, succeeds, until};
use crate::traffic::{Traffic, transfer};

const EVEN: [u64; 4] = [1000; 4];

#[test]
fn transfers_settle_while_one_leader_after_another_is_killed() {
    let mut cluster = Cluster::running(&EVEN, "");
    let traffic = Traffic::start(&cluster, 4);
    for _ in 0..3 {
        traffic.flows();
        let leader = cluster.status(0).leader.0 as usize;
        cluster.kill(leader);
        traffic.flows();
        cluster.start(leader);
        cluster.await_role(leader, Role::Voting);
    }
    traffic.finish(&cluster);
    cluster.succeeds("audit genesis.json");
}

#[test]
fn three_epochs_change_by_the_clock_under_load_each_with_fresh_keys() {
    let cluster = Cluster::running(&EVEN, "--epoch-length 2s");
    let traffic = Traffic::start(&cluster, 4);
    for _ in 0..3 {
        traffic.flows();
        let epoch = cluster.status(0).epoch;
        until("the epoch closes", || cluster.status(0).epoch > epoch);
    }
    traffic.flows();
    let saved = traffic.finish(&cluster);
    assert!(saved.iter().map(|saved| saved.entry.epoch).collect::<BTreeSet<_>>().len() >= 4);

    let checkpoints = cluster.runtime.block_on(cluster.client(0..4).checkpoints(Epoch(0), DEADLINE)).unwrap();
    for pair in checkpoints[..4].windows(2) {
        let seats = pair[0].checkpoint.next.iter().zip(&pair[1].checkpoint.next);
        assert!(seats.filter(|(old, new)| old.voting_key != new.voting_key).count() >= 3);
    }
    cluster.succeeds("audit genesis.json");
}

#[test]
fn every_receipt_keeps_its_position_when_everyone_is_killed_at_once() {
    let mut cluster = Cluster::running(&EVEN, "");
    let traffic = Traffic::start(&cluster, 4);
    traffic.flows();
    cluster.close_epoch();
    traffic.flows();
    (0..4).for_each(|n| cluster.kill(n));
    (0..4).for_each(|n| cluster.start(n));
    traffic.flows();
    let saved = traffic.finish(&cluster);
    let last = saved.iter().map(|saved| saved.entry.position).max().unwrap();
    for n in 0..4 {
        until("it catches up", || cluster.status(n).position >= last);
        cluster.assert_serves(n, &saved);
    }
}

#[test]
fn a_resend_in_a_later_epoch_returns_the_first_receipt() {
    let mut cluster = Cluster::running(&EVEN, "");
    cluster.succeeds("transfer --from 0 --to 1 --amount 7 --sign-to payment.json");
    let first = cluster.json("submit payment.json");
    cluster.close_epoch();
    cluster.close_epoch();
    for n in 0..4 {
        let again = cluster.json(&format!("submit payment.json --endpoint {}", cluster.endpoint(n)));
        assert_eq!((&again["epoch"], &again["position"]), (&1.into(), &first["position"]));
    }
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_007);
}

#[test]
fn a_majority_of_heads_without_a_quorum_of_stake_commits_nothing() {
    let mut cluster = Cluster::running(&[1000, 1000, 1000, 1000, 2000], "");
    let client = cluster.client(0..4);
    let request = transfer(&cluster.signer(&client));
    cluster.kill(4);
    eventually("clients are told why", || {
        match cluster.runtime.block_on(client.submit(&request, DEADLINE / 15)) {
            Err(Error::Unknown { code, .. }) => (code == Some(Code::NoQuorum)).then_some(()),
            other => panic!("two thirds of the stake, exactly, gave {other:?}"),
        }
    });
    assert!((0..4).all(|n| cluster.status(n).position == Position(0)));

    cluster.start(4);
    let saved = cluster.runtime.block_on(client.submit(&request, DEADLINE)).unwrap();
    let payee = cluster.runtime.block_on(client.balance(AccountId(5), DEADLINE)).unwrap();
    assert_eq!((saved.entry.position, payee.account.unwrap().balance), (Position(1), 1_000_001));
}

#[test]
fn a_command_that_times_out_leaves_its_request_to_be_sent_again() {
    let mut cluster = Cluster::running(&[1000, 1000], "");
    cluster.succeeds("trust show");
    cluster.kill(1);
    cluster.fails("transfer --from 0 --to 1 --amount 7 --sequence 0 --timeout 1s", 4, "epochal submit");
    let names = std::fs::read_dir(cluster.path())
        .unwrap()
        .map(|file| file.unwrap().file_name().into_string().unwrap());
    let kept: Vec<_> = names.filter(|name| name.starts_with("unsettled")).collect();
    cluster.start(1);
    cluster.succeeds(&format!("submit {}", kept[0]));
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_007);
}

#[test]
fn commands_that_need_the_latest_checkpoint_wait_through_an_outage() {
    let mut cluster = Cluster::running(&[1000], "");
    cluster.succeeds("trust show");
    cluster.kill(0);
    let folder = cluster.path().to_owned();
    std::thread::scope(|scope| {
        for line in ["trust show --timeout 1min", "governor close --as 0 --key governor-0.key --timeout 1min"]
        {
            let folder = &folder;
            scope.spawn(move || succeeds(folder, line));
        }
        // One poll gives up after three seconds.
        std::thread::sleep(Duration::from_secs(4));
        cluster.start(0);
    });
}

#[test]
fn a_node_that_restarts_without_a_quorum_serves_only_what_cannot_change() {
    let mut cluster = Cluster::running(&[1000, 1000], "");
    let client = cluster.client([0]);
    let signer = cluster.signer(&client);
    let request = transfer(&signer);
    let saved = cluster.runtime.block_on(client.submit(&request, DEADLINE)).unwrap();
    // A stop, unlike a kill, lets the log reach the disk.
    (0..2).for_each(|n| _ = cluster.terminate(n));
    cluster.start(0);

    cluster.runtime.block_on(async {
        let served = client.receipt(request.id(), DEADLINE / 6).await.unwrap().unwrap();
        assert_eq!(served.entry, saved.entry);
        assert_eq!(client.submit(&request, DEADLINE).await.unwrap().entry, saved.entry);
        assert_eq!(client.log(saved.entry.position, 1, DEADLINE).await.unwrap(), [saved.entry]);

        let (unused, briefly) = (transfer(&signer).id(), DEADLINE / 30);
        let (absent, balance, sequences) = tokio::join!(
            client.receipt(unused, briefly),
            client.balance(AccountId(5), briefly),
            client.sequences(unused.sender, briefly),
        );
        for error in [absent.unwrap_err(), balance.unwrap_err(), sequences.unwrap_err()] {
            assert!(matches!(error, Error::Unknown { code: Some(Code::NoQuorum), .. }), "{error}");
        }
    });
}
