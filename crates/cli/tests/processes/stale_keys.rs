//! Retired keys: that they are erased, and what a whole quorum can do that kept them.
//!
//! The rival history is a real one. Every founder's home and cosigner are copied at genesis, keys and all, and the copies
//! run a network of their own, which settles other transfers and closes other epochs.

use std::fs;
use std::path::Path;

use epochal_consensus::Keyring;
use epochal_consensus::cosigning::Halves;
use epochal_node::{Config, Home, read_key};
use epochal_protocol::{CertifiedCheckpoint, Epoch, VotingSecret};
use epochal_replica::{Activity, CosignerState, Role};
use epochal_storage::{CosignerFolder, FsDisk, Store};

use crate::cluster::Cluster;
use crate::command::{self, DEADLINE, until};

const FOUNDERS: usize = 4;
const NEWCOMER: usize = 4;
const TRUE_EPOCHS: u64 = 2;

/// The true network, which has paid 7, and its rival, which has paid 900 with the same sequence.
fn two_histories(rival_epochs: u64) -> (Cluster, Cluster) {
    let mut truth = Cluster::found(&[1000; FOUNDERS], "");
    let observer = truth.keygen_for(&format!("node-{NEWCOMER}"), "observer:0");
    let mut rival = truth.copy(FOUNDERS);
    for (cluster, amount, epochs) in [(&mut truth, 7, TRUE_EPOCHS), (&mut rival, 900, rival_epochs)] {
        (0..FOUNDERS).for_each(|n| cluster.start(n));
        (0..FOUNDERS).for_each(|n| cluster.await_role(n, Role::Voting));
        cluster.as_operator(0, &format!("validator add-observer {observer}"));
        cluster.succeeds(&format!("transfer --from 0 --to 1 --amount {amount}"));
        cluster.succeeds("receipt get client:0 0 --out first.json");
        (0..epochs).for_each(|_| cluster.close_epoch());
    }
    (truth, rival)
}

fn checkpoint(cluster: &Cluster, epoch: u64) -> CertifiedCheckpoint {
    cluster.runtime.block_on(cluster.client([1]).checkpoints(Epoch(epoch), DEADLINE)).unwrap().remove(0)
}

fn home(cluster: &Cluster, node: usize) -> Home {
    Home::at(cluster.path().join(format!("node-{node}")))
}

fn make_newcomer(truth: &Cluster, trusted: &CertifiedCheckpoint) {
    let mut config =
        Config::new(truth.address(NEWCOMER).parse().unwrap(), truth.api_address(NEWCOMER).parse().unwrap());
    config.localnet = true;
    let key = read_key(truth.path().join(format!("node-{NEWCOMER}.key"))).unwrap();
    home(truth, NEWCOMER).create(&config, &key).unwrap();
    home(truth, NEWCOMER).trust(trusted).unwrap();
}

/// Has the newcomer reach the first `misled` founders' copies in their place.
fn mislead(truth: &Cluster, rival: &Cluster, misled: usize) {
    let routes = (0..misled).map(|n| (truth.address(n), rival.address(n))).collect();
    let home = home(truth, NEWCOMER);
    home.set_config(&Config { routes, ..home.config().unwrap() }).unwrap();
}

fn assert_follows_truth(truth: &Cluster, node: usize) {
    truth.await_role(node, if node == NEWCOMER { Role::Observing } else { Role::Voting });
    assert_eq!(truth.status(node).checkpoint, checkpoint(truth, TRUE_EPOCHS).checkpoint.digest());
    assert_eq!(truth.json(&format!("balance 1 --peer {}", truth.endpoint(node)))["balance"], 1_000_007);
}

fn those_with_a_later_checkpoint_reject(rival_epochs: u64) {
    let (mut truth, mut rival) = two_histories(rival_epochs);
    let recent = checkpoint(&truth, TRUE_EPOCHS);

    let client = |peers: &str| {
        format!("balance 1 --digest {} --trust-file given.trust {peers}", recent.checkpoint.digest())
    };
    let liar = format!("--peer {}", rival.endpoint(0));
    let honest = format!("--peer {},{}", truth.endpoint(1), truth.endpoint(2));
    assert_eq!(truth.json(&client(&format!("{liar} {honest}")))["balance"], 1_000_007);
    assert_ne!(command::run(truth.path(), &client(&format!("{liar} --timeout 2s"))).0, 0);

    truth.succeeds("receipt verify first.json");
    let forged = rival.path().join("first.json");
    truth.fails(&format!("receipt verify {}", forged.display()), 1, "it is forged");

    // Peers that are reached by the rival's addresses alone, and one honest one.
    make_newcomer(&truth, &recent);
    mislead(&truth, &rival, FOUNDERS - 1);
    truth.start(NEWCOMER);
    until("the newcomer has met every peer", || {
        truth.status(NEWCOMER).committee.iter().all(|seat| seat.connected)
    });
    truth.kill(NEWCOMER);
    mislead(&truth, &rival, 1);
    truth.start(NEWCOMER);
    assert_follows_truth(&truth, NEWCOMER);

    // The copy of founder 0 takes its place among the validators, one of which has restarted since the close.
    truth.kill(0);
    truth.kill(1);
    truth.start(1);
    (0..FOUNDERS).for_each(|n| rival.kill(n));
    let impostor = home(&rival, 0);
    impostor.set_config(&Config { routes: Default::default(), ..impostor.config().unwrap() }).unwrap();
    rival.start(0);
    for node in 1..FOUNDERS {
        until("the impostor is connected", || truth.status(node).committee[0].connected);
        until("the impostor is named", || {
            truth.warnings(node).iter().any(|line| line.contains("bank-0 follows a rival history"))
        });
        assert_eq!(truth.status(node).committee[0].activity, Activity::Silent);
    }
    truth.use_nodes(1..FOUNDERS);
    (1..FOUNDERS).for_each(|node| assert_follows_truth(&truth, node));
    truth.close_epoch();
}

fn those_with_an_older_checkpoint_stop_and_go_on_with_a_recent_one(rival_epochs: u64) {
    let (mut truth, rival) = two_histories(rival_epochs);
    let (genesis, recent) = (checkpoint(&truth, 0), checkpoint(&truth, TRUE_EPOCHS).checkpoint.digest());
    let verify = |evidence: &Path| {
        format!("evidence verify {} --network {}", evidence.display(), genesis.checkpoint.network)
    };

    // While it hears only the rival, a client cannot know better.
    let client = |cluster: &Cluster| format!("--trust-file old.trust --peer {}", cluster.endpoint(1));
    assert_eq!(truth.json(&format!("balance 1 {}", client(&rival)))["balance"], 1_000_900);
    truth.fails(&format!("balance 1 {}", client(&truth)), 1, "stopped, with evidence");
    truth.fails(&format!("balance 1 {}", client(&rival)), 1, "stopped, with evidence");
    let mut files = fs::read_dir(truth.path()).unwrap().map(|file| file.unwrap().path());
    truth.succeeds(&verify(
        &files.find(|path| path.extension().is_some_and(|end| end == "evidence")).unwrap(),
    ));
    let forget = if rival_epochs >= TRUE_EPOCHS { "--forget-position" } else { "" };
    truth.succeeds(&format!("trust renew {recent} {} {forget}", client(&truth)));
    assert_eq!(truth.json(&format!("balance 1 {}", client(&truth)))["balance"], 1_000_007);

    // Nor can a newcomer, and a restart does not make it any surer.
    make_newcomer(&truth, &genesis);
    mislead(&truth, &rival, FOUNDERS);
    truth.start(NEWCOMER);
    truth.await_role(NEWCOMER, Role::Observing);
    assert_eq!(truth.status(NEWCOMER).checkpoint, rival.status(0).checkpoint);
    truth.kill(NEWCOMER);
    let (node, evidence) =
        (format!("node --home node-{NEWCOMER}"), home(&truth, NEWCOMER).path().join("conflict.evidence"));
    for misled in [FOUNDERS - 1, FOUNDERS] {
        mislead(&truth, &rival, misled);
        truth.fails(&node, 1, "epochal trust renew");
    }
    truth.succeeds(&verify(&evidence));
    let renew = |digest| format!("trust renew {digest} --home node-{NEWCOMER}");
    truth.fails(&renew(truth.genesis), 1, "cannot choose between them");
    truth.succeeds(&renew(recent));
    mislead(&truth, &rival, 1);
    truth.start(NEWCOMER);
    assert_follows_truth(&truth, NEWCOMER);
}

#[test]
fn a_shorter_rival_is_rejected_by_those_with_a_later_checkpoint() {
    those_with_a_later_checkpoint_reject(TRUE_EPOCHS - 1);
}

#[test]
fn a_longer_rival_is_rejected_by_those_with_a_later_checkpoint() {
    those_with_a_later_checkpoint_reject(TRUE_EPOCHS + 2);
}

#[test]
fn a_shorter_rival_stops_those_with_an_older_checkpoint_until_they_are_given_a_recent_one() {
    those_with_an_older_checkpoint_stop_and_go_on_with_a_recent_one(TRUE_EPOCHS - 1);
}

#[test]
fn a_longer_rival_stops_those_with_an_older_checkpoint_until_they_are_given_a_recent_one() {
    those_with_an_older_checkpoint_stop_and_go_on_with_a_recent_one(TRUE_EPOCHS + 2);
}

#[test]
fn an_expired_checkpoint_gets_an_error_that_says_how_to_renew_it() {
    let rules = "--epoch-length 1s --trusting-period 20s --unbonding-period 1h";
    let mut truth = Cluster::found(&[1000], rules);
    let observer = truth.keygen_for(&format!("node-{NEWCOMER}"), "observer:0");
    truth.start(0);
    let genesis = home(&truth, 0).trusted().unwrap();
    let recent = |truth: &Cluster| truth.status(0).checkpoint;
    truth.await_role(0, Role::Voting);
    truth.as_operator(0, &format!("validator add-observer {observer} --digest {}", recent(&truth)));

    let stale = format!("balance 1 --digest {} --trust-file unused.trust", truth.genesis);
    until("genesis has expired", || {
        epochal_client::now() - genesis.checkpoint.ledger_head.time > std::time::Duration::from_secs(20)
    });
    truth.fails(&stale, 1, "get the digest of a recent one");

    make_newcomer(&truth, &genesis);
    truth.start(NEWCOMER);
    let trouble = command::eventually("the newcomer complains", || truth.status(NEWCOMER).trouble);
    assert!(trouble.contains("get the digest of a recent one") && !truth.status(NEWCOMER).ready, "{trouble}");
    truth.kill(NEWCOMER);
    truth.succeeds(&format!("trust renew {} --home node-{NEWCOMER}", recent(&truth)));
    truth.start(NEWCOMER);
    truth.await_role(NEWCOMER, Role::Observing);
}

/// The rival is an epoch further on, and the validator has signed each of its checkpoints.
#[test]
fn a_validator_that_has_voted_in_a_rival_history_obeys_a_digest() {
    const MISLED: usize = 3;
    let (mut truth, mut rival) = two_histories(TRUE_EPOCHS + 1);
    let recent = checkpoint(&truth, TRUE_EPOCHS);
    (0..FOUNDERS).for_each(|n| rival.kill(n));
    truth.kill(MISLED);
    let (ours, theirs) = (home(&truth, MISLED), home(&rival, MISLED));
    for name in ["data", "keys"] {
        fs::remove_dir_all(ours.path().join(name)).unwrap();
        fs::rename(theirs.path().join(name), ours.path().join(name)).unwrap();
    }
    truth.kill_cosigner(MISLED);
    fs::remove_dir_all(truth.cosigner(MISLED).keys()).unwrap();
    fs::rename(rival.cosigner(MISLED).keys(), truth.cosigner(MISLED).keys()).unwrap();
    truth.start_cosigner(MISLED);
    truth.fails(&format!("node --home node-{MISLED}"), 1, "rules out");

    fs::rename(theirs.path().join("trusted.checkpoint"), ours.path().join("trusted.checkpoint")).unwrap();
    truth.succeeds(&format!("trust renew {} --home node-{MISLED}", recent.checkpoint.digest()));
    truth.start(MISLED);
    until("it is ready", || truth.status(MISLED).ready);
    assert_eq!(truth.json(&format!("balance 1 --peer {}", truth.endpoint(MISLED)))["balance"], 1_000_007);
}

/// It was down at the close, so it has only heard the checkpoint that seats it. The quorum needs its vote.
#[test]
fn a_validator_in_conflict_votes_on_and_a_digest_costs_it_neither_its_key_nor_its_data() {
    const VICTIM: usize = 3;
    let mut truth = Cluster::found(&[1000; FOUNDERS], "");
    let mut rival = truth.copy(FOUNDERS);
    for cluster in [&mut rival, &mut truth] {
        (0..VICTIM).for_each(|n| cluster.start(n));
        (0..VICTIM).for_each(|n| cluster.await_role(n, Role::Voting));
        cluster.close_epoch();
    }
    (0..VICTIM).for_each(|n| rival.kill(n));
    truth.start(VICTIM);
    let recent = checkpoint(&truth, 1).checkpoint.digest();
    until("it votes", || truth.status(VICTIM).checkpoint == recent && truth.status(VICTIM).ready);

    truth.kill(0);
    truth.use_nodes(1..VICTIM);
    let impostor = home(&rival, 0);
    impostor.set_config(&Config { routes: Default::default(), ..impostor.config().unwrap() }).unwrap();
    rival.start(0);
    until("it is in conflict", || truth.status(VICTIM).trouble.is_some());
    rival.kill(0);
    for _ in 0..2 {
        truth.succeeds("transfer --from 0 --to 1 --amount 1");
        assert!(!truth.status(VICTIM).ready && truth.status(VICTIM).trouble.is_some());
        truth.kill(VICTIM);
        truth.start(VICTIM);
    }

    truth.kill(VICTIM);
    assert!(!truth.succeeds(&format!("trust renew {recent} --home node-{VICTIM}")).contains("data"));
    assert!(home(&truth, VICTIM).data().exists());
    truth.start(VICTIM);
    truth.succeeds("transfer --from 0 --to 1 --amount 1");
    until("it is ready", || truth.status(VICTIM).ready);
}

/// Three validators of four were down at a close, and have since been shown its rival. All four vote.
fn most_are_in_conflict() -> Cluster {
    let mut truth = Cluster::found(&[10_000, 1000, 1000, 1000], "");
    let mut rival = truth.copy(FOUNDERS);
    for cluster in [&mut rival, &mut truth] {
        cluster.use_nodes([0]);
        cluster.start(0);
        cluster.await_role(0, Role::Voting);
        cluster.close_epoch();
    }
    rival.kill(0);
    let recent = truth.status(0).checkpoint;
    for node in 1..FOUNDERS {
        truth.start(node);
        until("it votes", || truth.status(node).checkpoint == recent && truth.status(node).ready);
    }
    truth.kill(0);
    let impostor = home(&rival, 0);
    impostor.set_config(&Config { routes: Default::default(), ..impostor.config().unwrap() }).unwrap();
    rival.start(0);
    (1..FOUNDERS).for_each(|node| until("it is in conflict", || truth.status(node).trouble.is_some()));
    rival.kill(0);
    truth.start(0);
    truth.use_nodes(0..FOUNDERS);
    truth.succeeds("transfer --from 0 --to 1 --amount 1 --sequence 0");
    truth
}

#[test]
#[epochal_known_bug::known_bug("V74", fails_with = "rule out retired keys")]
fn a_payment_under_a_key_settles_while_most_endpoints_are_in_conflict() {
    most_are_in_conflict().succeeds("transfer --from 0 --to 1 --amount 1 --idempotency-key rent");
}

/// V74. A folder that has ever taken a key has this file, and then needs nothing of the state.
#[test]
fn a_used_outbox_pays_under_a_key_while_most_endpoints_are_in_conflict() {
    let truth = most_are_in_conflict();
    let folder = truth.path().join(format!("outbox/{:.16}-client-0", truth.client([0]).network().id()));
    std::fs::create_dir_all(&folder).unwrap();
    std::fs::write(folder.join("ready"), "whole\n").unwrap();
    let [first, again] =
        [(); 2].map(|()| truth.json("transfer --from 0 --to 1 --amount 1 --idempotency-key rent"));
    assert_eq!((&first["outcome"], &first["position"]), (&"done".into(), &again["position"]));
}

#[test]
#[epochal_known_bug::known_bug("V74", fails_with = "rule out retired keys")]
fn a_payment_in_major_units_settles_while_most_endpoints_are_in_conflict() {
    most_are_in_conflict().succeeds("transfer --from 0 --to 1 --amount 0.01");
}

#[test]
fn a_payment_finds_its_sequence_while_most_endpoints_are_in_conflict() {
    most_are_in_conflict().succeeds("transfer --from 0 --to 1 --amount 1");
}

#[test]
fn a_payment_finds_its_sequence_while_half_of_the_endpoints_are_in_conflict() {
    let mut truth = most_are_in_conflict();
    let recent = truth.status(0).checkpoint;
    truth.kill(1);
    truth.succeeds(&format!("trust renew {recent} --home node-1 --endpoint {}", truth.endpoint(0)));
    truth.start(1);
    until("it is ready", || truth.status(1).ready);
    truth.succeeds("transfer --from 0 --to 1 --amount 1");
}

/// The thief runs every home, node keys included. Cosigners of his own, and the banks' own after the close, are no help.
#[test]
fn homes_that_were_stolen_from_every_validator_certify_nothing_after_the_close() {
    let mut truth = Cluster::found(&[1000; FOUNDERS], "");
    let mut rival = truth.copy(FOUNDERS);
    (0..FOUNDERS).for_each(|n| truth.start(n));
    (0..FOUNDERS).for_each(|n| truth.await_role(n, Role::Voting));
    truth.close_epoch();
    for n in 0..FOUNDERS {
        let founding = keyring(&rival, n).unwrap().public_keys().next().unwrap();
        until("the retired half is erased", || {
            halves(&truth, n).is_some_and(|it| it.secret(founding).is_none())
        });
    }

    for has_the_banks_cosigners in [true, false] {
        for n in 0..FOUNDERS {
            if has_the_banks_cosigners {
                truth.kill(n);
                truth.kill_cosigner(n);
                rival.kill_cosigner(n);
                rival.copy_folder(truth.cosigner(n).keys().to_str().unwrap(), &format!("cosigner-{n}/keys"));
                rival.start_cosigner(n);
            } else {
                let cosigner = rival.new_cosigner(n);
                rival.succeeds(&format!("cosigner pair --home node-{n} {cosigner} --replace"));
            }
            rival.start(n);
        }
        until("all have met, and have cosigners", || {
            let mut all = (0..FOUNDERS).map(|n| rival.status(n));
            all.all(|it| {
                it.cosigner == CosignerState::Ready && it.committee.iter().all(|seat| seat.connected)
            })
        });
        let (status, out, err) =
            command::run(rival.path(), "transfer --from 0 --to 1 --amount 900 --sequence 0 --timeout 5s");
        assert_eq!(status, 4, "{out}{err}");
        assert!(
            (0..FOUNDERS)
                .map(|n| rival.status(n))
                .all(|it| !it.ready && !it.role.votes() && it.position.0 == 0)
        );
        (0..FOUNDERS).for_each(|n| rival.kill(n));
    }
}

fn keyring(cluster: &Cluster, node: usize) -> Option<Keyring> {
    Store::read_keyring(&FsDisk::open(home(cluster, node).keys()).unwrap()).unwrap()
}

fn halves(cluster: &Cluster, node: usize) -> Option<Halves> {
    CosignerFolder::read_halves(&FsDisk::open(cluster.cosigner(node).keys()).unwrap()).unwrap()
}

/// Both secrets of a node's key for the present epoch: its own, and its cosigner's.
fn both_halves(cluster: &Cluster, node: usize) -> [VotingSecret; 2] {
    let seated = cluster.status(0).checkpoint;
    command::eventually("the checkpoint is recorded", || {
        let keyring = keyring(cluster, node)?;
        let checkpoint = Some(&keyring.checkpoint().checkpoint).filter(|it| it.digest() == seated)?;
        let own = keyring
            .secrets()
            .find(|secret| checkpoint.next.iter().any(|seat| seat.voting_key == secret.public()))?;
        let other = halves(cluster, node)?.secret(own.public())?.clone();
        Some([own.with_mask(&other.mask()).expect("it is this key's"), other])
    })
}

/// Each 16 bytes of a secret's seed, with its mask and without.
fn pieces_of(secret: &VotingSecret) -> Vec<Vec<u8>> {
    [secret.clone(), secret.masked()].iter().flat_map(|form| form.seed().chunks(16)).map(Vec::from).collect()
}

/// The files under `folder` that hold any 16 bytes of the secret, raw or in hexadecimal.
fn traces(folder: &Path, secret: &VotingSecret) -> Vec<String> {
    let pieces: Vec<_> =
        pieces_of(secret).into_iter().flat_map(|piece| [hex::encode(&piece).into(), piece]).collect();
    let search = |path: std::path::PathBuf| {
        if path.is_dir() {
            return traces(&path, secret);
        }
        let bytes = fs::read(&path).unwrap();
        let found = pieces.iter().any(|piece| memchr::memmem::find(&bytes, piece).is_some());
        found.then(|| path.display().to_string()).into_iter().collect()
    };
    fs::read_dir(folder).unwrap().flat_map(|file| search(file.unwrap().path())).collect()
}

#[test]
fn a_retired_validator_leaves_nothing_behind_that_could_sign_for_any_epoch() {
    const LEAVER: usize = 3;
    let mut cluster = Cluster::running(&[1000; FOUNDERS], "");
    let mut secrets = Vec::new();
    for epoch in 1..=3 {
        secrets.extend(both_halves(&cluster, LEAVER));
        if epoch == 1 {
            let folders =
                [home(&cluster, LEAVER).path().to_owned(), cluster.cosigner(LEAVER).path().to_owned()];
            let found = folders.map(|folder| [0, 1].map(|half| !traces(&folder, &secrets[half]).is_empty()));
            assert_eq!(
                found,
                [[true, false], [false, true]],
                "the search finds each live half, on its own machine"
            );
        }
        if epoch == 3 {
            cluster.as_operator(LEAVER, "validator leave");
        }
        cluster.close_epoch();
    }
    // Whether or not the erasing had finished, the next start sees to it.
    cluster.kill(LEAVER);
    cluster.start(LEAVER);
    cluster.await_role(LEAVER, Role::Observing);
    until("the cosigner has erased", || {
        halves(&cluster, LEAVER).is_some_and(|it| it.public_keys().count() == 0)
    });
    (0..FOUNDERS).for_each(|n| cluster.kill(n));
    // It finishes a write that is under way.
    assert_eq!(cluster.terminate_cosigner(LEAVER), Some(0));

    assert_eq!(keyring(&cluster, LEAVER).unwrap().public_keys().count(), 0);
    assert_eq!(secrets.len(), 6);
    for secret in &secrets {
        assert_eq!(traces(cluster.path(), secret), [""; 0]);
    }
}

#[test]
fn a_running_validator_and_its_cosigner_have_nothing_of_their_erased_halves_in_memory() {
    let mut cluster = Cluster::running(&[1000], "");
    let mut keys = Vec::new();
    for epoch in 1..=6 {
        if epoch > 1 {
            cluster.close_epoch();
        }
        cluster.succeeds("transfer --from 0 --to 1 --amount 1");
        keys.push(both_halves(&cluster, 0));
    }
    for (own, memory) in [cluster.memory(0), cluster.cosigner_memory(0)].into_iter().enumerate() {
        let copies = |piece: &[u8]| {
            memory.iter().map(|part| memchr::memmem::find_iter(part, piece).count()).sum::<usize>()
        };
        let found = |half: usize| {
            Vec::from_iter(
                keys.iter().map(|key| pieces_of(&key[half]).iter().map(|piece| copies(piece)).sum::<usize>()),
            )
        };
        assert!(found(own)[5] > 0, "the search finds the half that is in use");
        assert_eq!((&found(own)[..5], &found(1 - own)[..]), (&[0; 5][..], &[0; 6][..]), "on machine {own}");
    }
}
