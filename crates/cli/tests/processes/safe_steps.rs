//! A runbook's step keeps the quorum and the bank's stake, or its command refuses.

use std::fs;

use epochal_ledger::{Change, MemberStatus, RollCall};
use epochal_protocol::{MemberId, PublicKey, Stake};
use epochal_replica::Role;
use rustix::process::Signal;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::task::AbortHandle;

use crate::cluster::Cluster;
use crate::command::{self, Child, eventually, until};
use crate::cut_off::relay;
use crate::upgrading;

/// Four validators, of which node 0 is spare. The links from node 1 to nodes 2 and 3 pass through these relays, on this runtime.
fn relayed(runtime: &Runtime) -> (Cluster, Vec<AbortHandle>) {
    let mut cluster = Cluster::found(&[1000; 4], "");
    let mut relays = Vec::new();
    for (node, other) in [(1, 2), (1, 3), (2, 1), (3, 1)] {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let mut config = cluster.home(node).config().unwrap();
        config.routes.insert(cluster.address(other), listener.local_addr().unwrap().to_string());
        cluster.home(node).set_config(&config).unwrap();
        relays.push(runtime.spawn(relay(listener, cluster.address(other))).abort_handle());
    }
    (0..4).for_each(|node| cluster.start(node));
    until("node 0 is spare", || cluster.status(0).spare_stake().is_some());
    (cluster, relays)
}

fn wait_for_spare(cluster: &Cluster, node: usize) -> Child {
    let wait = format!("status --wait-until spare --endpoint {}", cluster.endpoint(node));
    Child(command::epochal(cluster.path(), &wait).stdout(std::process::Stdio::null()).spawn().unwrap())
}

#[test]
fn the_wait_for_spare_outlasts_the_news_of_links_that_went_silent_just_before() {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let ((cluster, _), (_resume, stall)) = (relayed(&runtime), std::sync::mpsc::channel::<()>());
    runtime.spawn(async move { stall.recv() });
    let mut waiting = wait_for_spare(&cluster, 0);
    until("node 0 is needed", || cluster.status(0).spare_stake().is_none());
    assert_eq!(waiting.0.try_wait().unwrap(), None, "the wait ended before the news came");
}

#[test]
fn of_two_banks_that_wait_at_once_only_one_is_told_that_it_is_spare() {
    let cluster = Cluster::running(&[1000; 4], "");
    let mut waits = [0, 1].map(|node| wait_for_spare(&cluster, node));
    let mut released =
        || waits.iter_mut().filter_map(|wait| wait.0.try_wait().unwrap()).filter(|it| it.success()).count();
    until("one is released", || released() > 0);
    for _ in 0..600 {
        assert!(released() < 2, "two of four were told that they are spare");
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}

#[test]
fn a_turn_passes_on_when_its_node_has_restarted_or_has_given_it_back() {
    let mut cluster = Cluster::running(&[1000; 4], "");
    let take = |cluster: &Cluster, node| {
        let mut wait = wait_for_spare(cluster, node);
        assert!(eventually("the wait ends", || wait.0.try_wait().unwrap()).success());
        assert_eq!(Vec::from_iter((0..4).filter(|&it| cluster.status(it).turn.is_some())), [node]);
    };
    take(&cluster, 0);
    cluster.succeeds(&format!("status --end-turn --endpoint {}", cluster.endpoint(0)));
    take(&cluster, 1);
    cluster.terminate(1);
    cluster.start(1);
    take(&cluster, 2);
}

/// The first bank's operator does not know of the crash, and stops its node as it was told that it may.
#[test]
fn a_turn_outlives_a_crash_that_comes_before_the_planned_stop() {
    let mut cluster = Cluster::running(&[1000; 4], "");
    let mut first = wait_for_spare(&cluster, 0);
    assert!(eventually("the wait ends", || first.0.try_wait().unwrap()).success());
    cluster.kill(0);
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    let mut second = wait_for_spare(&cluster, 1);
    for _ in 0..1200 {
        assert!(!second.0.try_wait().unwrap().is_some_and(|it| it.success()), "a second bank has a turn");
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    cluster.succeeds(&format!("status --end-turn --endpoint {}", cluster.endpoint(0)));
    assert!(eventually("the second wait ends", || second.0.try_wait().unwrap()).success());
    cluster.succeeds("backup --home node-1 --to in-its-turn");
    assert!(!cluster.path().join("in-its-turn/turn").exists());
    cluster.kill(0);
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    assert_eq!(cluster.status(0).turn, None);
}

#[test]
fn a_seat_that_was_evicted_makes_no_other_spare() {
    let cluster = Cluster::running(&[1000; 4], "");
    let mut status =
        eventually("node 0 is spare", || Some(cluster.status(0)).filter(|it| it.spare_stake().is_some()));
    status.members[3].evicted = true;
    assert_eq!(status.spare_stake(), None);
}

#[test]
fn a_seat_that_may_shrink_or_go_at_the_next_close_makes_another_spare_only_if_it_is_not_needed_then() {
    let cluster = Cluster::running(&[1000; 5], "");
    let mut status =
        eventually("all five count", || Some(cluster.status(0)).filter(|it| it.spare_stake().is_some()));
    status.members[4].asked = Some(Change::Leave);
    assert_eq!(status.spare_stake(), Some(333));
    for (asked, being_removed) in [(Some(Change::Leave), false), (None, true)] {
        (status.members[3].asked, status.members[3].being_removed) = (asked, being_removed);
        assert_eq!(status.spare_stake(), None);
    }
    (status.members[3].asked, status.members[3].being_removed) = (Some(Change::Restake(Stake(3))), false);
    assert_eq!(status.spare_stake(), Some(0));
}

#[test]
fn a_newcomer_that_the_open_roll_call_may_seat_counts_as_failed() {
    let cluster = Cluster::running(&[1000; 4], "");
    let mut status =
        eventually("all four count", || Some(cluster.status(0)).filter(|it| it.spare_stake().is_some()));
    let (id, asked) = (MemberId(4), Some(Change::Join(Stake(1000))));
    status.members.push(MemberStatus { id, asked, stake: None, ..status.members[3].clone() });
    assert_eq!(status.spare_stake(), Some(333));
    let (called, answered) = ((0..5).map(MemberId).collect(), [id].into());
    status.roll_call =
        Some(RollCall { epoch: status.epoch, called, answered, said_close: [].into(), rekeys_only: false });
    assert_eq!(status.spare_stake(), None);
}

#[test]
fn a_seat_that_the_open_roll_call_may_move_to_a_standby_counts_as_failed() {
    let cluster = Cluster::running(&[1000; 4], "");
    let mut status =
        eventually("all four count", || Some(cluster.status(0)).filter(|it| it.spare_stake().is_some()));
    status.members[1].next_node_key = Some(PublicKey::ZERO);
    assert_eq!(status.spare_stake(), Some(333));
    let (called, answered) = ((0..4).map(MemberId).collect(), [MemberId(1)].into());
    status.roll_call =
        Some(RollCall { epoch: status.epoch, called, answered, said_close: [].into(), rekeys_only: false });
    assert_eq!(status.spare_stake(), None);
}

#[test]
fn a_wait_with_a_homes_profile_does_not_end_on_another_nodes_word() {
    let cluster = Cluster::running(&[1000; 2], "");
    let profile = cluster.home(1).path().join("epochal.toml");
    fs::write(&profile, format!("endpoints = ['{}']", cluster.endpoint(0))).unwrap();
    let wait = format!("status --wait-until whole --profile {}", profile.display());
    cluster.fails(&wait, 1, "is not the node of this profile's home");
    cluster.succeeds(&format!("{wait} --endpoint {}", cluster.endpoint(0)));
}

#[test]
fn a_key_that_could_not_be_written_does_not_stop_the_next_attempt() {
    let folder = tempfile::tempdir().unwrap();
    let script = "! (trap '' XFSZ; ulimit -f 0; epochal keygen new.key) && epochal keygen new.key";
    crate::shell::succeeds(crate::shell::shell(folder.path(), script));
}

#[test]
fn a_node_is_not_spare_while_it_alone_links_the_others() {
    let runtime = Runtime::new().unwrap();
    let (cluster, relays) = relayed(&runtime);
    relays.iter().for_each(|relay| relay.abort());
    until("node 0 sees all four vote, and is needed even so", || {
        let status = cluster.status(0);
        status.serving && status.whole_stake() == 4000 && status.spare_stake().is_none()
    });
}

#[test]
fn the_wait_for_spare_counts_no_vote_from_before_it_began() {
    let mut cluster = Cluster::running(&[1000; 4], "");
    let wait = format!("status --wait-until spare --endpoint {}", cluster.endpoint(0));
    cluster.succeeds(&wait);
    cluster.signal_cosigner(1, Signal::STOP);
    let mut waiting =
        Child(command::epochal(cluster.path(), &wait).stdout(std::process::Stdio::null()).spawn().unwrap());
    until("its last vote is old", || cluster.status(0).voting_stake() == 3000);
    assert_eq!(waiting.0.try_wait().unwrap(), None, "the wait ended while a validator could not vote");

    cluster.signal_cosigner(1, Signal::CONT);
    assert!(eventually("the wait ends", || waiting.0.try_wait().unwrap()).success());
    cluster.kill(0);
    cluster.succeeds("transfer --from 0 --to 1 --amount 5");
}

#[test]
fn a_bank_with_a_third_of_the_stake_retires_stolen_keys_and_keeps_the_quorum() {
    let mut cluster = Cluster::running(&[1000; 3], "");
    let seated_key = |cluster: &Cluster| cluster.json("trust show")["committee"][2]["voting_key"].take();
    let (stolen, scratch) = (seated_key(&cluster), cluster.new_cosigner(9));
    cluster.close_epoch();
    assert_ne!(seated_key(&cluster), stolen);

    cluster.kill(2);
    cluster.fails(&format!("cosigner pair --home node-2 {scratch} --replace"), 1, "every quorum needs");
    for (setting, from, to) in [
        ("node_link_key", "cosigner-9/cosigner.toml", "cosigner-2/cosigner.toml"),
        ("link_secret", "cosigner-9.pairing", "node-2/cosigner.pairing"),
    ] {
        let [new, old] = [from, to].map(|file| fs::read_to_string(cluster.path().join(file)).unwrap());
        let [new_line, old_line] =
            [&new, &old].map(|text| text.lines().find(|line| line.starts_with(setting)).unwrap());
        fs::write(cluster.path().join(to), old.replace(old_line, new_line)).unwrap();
    }
    cluster.kill_cosigner(2);
    cluster.start_cosigner(2);
    cluster.start(2);
    cluster.await_role(2, Role::Voting);
    cluster.succeeds("transfer --from 0 --to 1 --amount 5");
}

#[test]
fn a_home_of_the_first_release_that_was_restored_from_a_backup_is_not_migrated() {
    let mut cluster = upgrading::unpack();
    let cosigner = cluster.founders_cosigner(0);
    cluster.fails(&format!("migrate --home node-0 {cosigner}"), 1, "copied or restored");
    cluster.fails("node --home node-0", 1, "epochal migrate");
}

/// `--moved` stands in for a snapshot of a whole disk, which keeps the age of its files.
#[test]
#[epochal_known_bug::known_bug("K208", fails_with = "two homes can sign with one key")]
fn only_one_of_two_identical_homes_of_the_first_release_is_migrated() {
    let mut cluster = upgrading::unpack();
    cluster.copy_folder("node-0", "twin");
    cluster.migrate(0);
    let migrate = format!("migrate --moved --home twin {}", cluster.founders_cosigner(0));
    assert_ne!(command::run(cluster.path(), &migrate).0, 0, "two homes can sign with one key");
}

#[test]
fn a_validator_without_its_keys_says_what_to_do_and_so_does_the_wait_for_it() {
    let mut cluster = Cluster::running(&[1000, 100], "");
    cluster.kill(1);
    fs::remove_dir_all(cluster.home(1).keys()).unwrap();
    cluster.start(1);
    let (status, said) = (format!("status --endpoint {}", cluster.endpoint(1)), cluster.path().join("said"));
    let mut wait = command::epochal(cluster.path(), &format!("{status} --wait-until whole"));
    let mut waiting = Child(
        wait.stdout(std::process::Stdio::null()).stderr(fs::File::create(&said).unwrap()).spawn().unwrap(),
    );
    until("the wait says why", || fs::read_to_string(&said).unwrap().contains("ask the governors"));
    assert!(cluster.succeeds(&status).contains("TROUBLE     this node lacks its seat's voting key"));
    cluster.close_epoch();
    assert!(eventually("it votes", || waiting.0.try_wait().unwrap()).success());
}

#[test]
fn a_rebuilt_home_takes_its_url_from_its_seat_and_any_other_must_be_given_one() {
    let mut cluster = Cluster::running(&[1000, 100], "");
    cluster.kill(1);
    fs::rename(cluster.home(1).path(), cluster.path().join("saved")).unwrap();
    let tls = rcgen::generate_simple_self_signed(["bank.example".to_owned()]).unwrap();
    fs::write(cluster.path().join("api.pem"), tls.cert.pem()).unwrap();
    let join = format!(
        "join --peer {} --digest {} --tls-certificate api.pem --tls-key api.key {}",
        cluster.endpoint(0),
        cluster.genesis,
        cluster.listen(1).replace("--localnet", "")
    );
    cluster.fails(&format!("{join} --home stranger"), 1, "give --api-url");
    cluster.spawn(1, &format!("{join} --node-key saved/node.key"));
    until("it has a home", || cluster.home(1).trusted().is_ok());
    let own = format!("https://{}", cluster.api_address(1));
    assert!(fs::read_to_string(cluster.home(1).path().join("epochal.toml")).unwrap().contains(&own));
    assert_eq!(cluster.home(1).config().unwrap().api_url, Some(own));
}

#[test]
fn a_home_that_joined_with_a_given_token_uses_its_own_for_a_turn() {
    let cluster = crate::access::secured();
    cluster.succeeds("credential own --out own.token --read-all --home node-0");
    fs::copy(cluster.path().join("first.token"), cluster.path().join("joining.token")).unwrap();
    cluster.fails("status --end-turn --token-file first.token", 1, "`own`");
    until("the node lists it", || command::run(cluster.path(), "status --token-file own.token").0 == 0);
    cluster.succeeds("status --end-turn --token-file joining.token");
}
