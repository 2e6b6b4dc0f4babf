//! What backups, archives, audits and statements make of a log that has come through a disaster.

use std::fs;

use epochal_client::trust_file;
use epochal_disaster::{Plan, Report, SignedReport};
use epochal_node::{Config, History, Home, Statements};
use epochal_protocol::{Checkpoint, Epoch, Hash, VERSION, codec};
use epochal_replica::Role;

use crate::cluster::Cluster;
use crate::command::until;
use crate::traffic::Traffic;

/// Bank 1 is lost in epoch 1, and bank 0 carries on alone, with an archive. `before.bin` is the log up to the disaster.
/// Returns the digest of the recovery checkpoint.
fn recovered() -> (Cluster, String) {
    let mut cluster = Cluster::found(&[100; 2], "");
    let home = Home::at(cluster.path().join("node-0"));
    let history = History { segment_kib: 32, archive: Some("archive".into()), ..History::default() };
    let statements = Some(Statements { genesis: "../genesis.json".into(), accounts_csv: None });
    home.set_config(&Config { history, statements, ..home.config().unwrap() }).unwrap();
    (0..2).for_each(|node| cluster.start(node));
    (0..2).for_each(|node| cluster.await_role(node, Role::Voting));
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
    cluster.succeeds("log --export before.bin");
    (0..2).for_each(|node| cluster.kill(node));

    cluster.succeeds("disaster report --home node-0 --erase-voting-keys --out report");
    let digest = cluster.json("disaster plan report --home node-0 --out plan")["digest"].take();
    let digest = digest.as_str().unwrap().to_owned();
    for bank in 0..2 {
        cluster.succeeds(&format!(
            "disaster sign plan --digest {digest} --key operator-{bank}.key --out ok-{bank}"
        ));
    }
    cluster.succeeds(&format!("disaster adopt plan ok-0 ok-1 --digest {digest} --home node-0"));
    cluster.genesis = digest.parse().unwrap();
    cluster.use_nodes([0]);
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    cluster.succeeds(&format!("trust renew {digest}"));
    (cluster, digest)
}

/// Puts a backup of node 0 in the place of node 1's data.
fn restore_later_backup(cluster: &Cluster) {
    cluster.succeeds("backup --home node-0 --to backup");
    fs::remove_dir_all(cluster.path().join("node-1/data")).unwrap();
    cluster.succeeds("restore --home node-1 --from backup");
}

/// Runs transfers until the archive reaches into that epoch.
fn archive_into(cluster: &Cluster, digest: &str, epoch: u64) {
    let traffic = Traffic::start(cluster, 1);
    let audit = format!("audit genesis.json --archive node-0/archive --recovery {digest} --json");
    until("the epoch is archived", || {
        let (_, printed, _) = crate::command::run(cluster.path(), &audit);
        serde_json::from_str::<serde_json::Value>(&printed).is_ok_and(|found| found["epoch"] == epoch)
    });
    traffic.finish(cluster);
}

#[test]
fn an_archive_is_audited_across_a_recovery_only_with_its_digest() {
    let (mut cluster, digest) = recovered();
    archive_into(&cluster, &digest, 2);
    cluster.kill(0);
    cluster.fails("audit genesis.json --archive node-0/archive", 1, "give it as --recovery");
    assert_eq!(
        cluster.json(&format!("verify --archive node-0/archive --digest {digest}"))["proved"][0][0],
        1
    );
}

/// The old committee's keys can certify such a log, and the digest is all that tells it from the true one.
#[test]
fn an_audit_fails_a_log_that_never_reaches_the_recovery_that_it_was_given() {
    let (cluster, digest) = recovered();
    cluster.fails(&format!("audit genesis.json --log before.bin --recovery {digest}"), 1, "does not lead to");
    cluster.succeeds(&format!("audit genesis.json --recovery {digest} --save state.bin"));
    cluster.succeeds(&format!("audit state.bin --checkpoint {digest} --recovery {digest}"));
}

#[test]
fn a_backup_that_was_refused_leaves_no_trust_behind() {
    let (mut cluster, _) = recovered();
    restore_later_backup(&cluster);
    cluster.fails("node --home node-1", 1, "no committee signed");
    fs::remove_dir_all(cluster.path().join("node-1/data")).unwrap();
    cluster.start(1);
    assert_eq!(cluster.status(1).epoch, Epoch(1));
}

#[test]
fn a_backup_that_lacks_the_recovery_checkpoint_carries_no_node_across_it() {
    let (mut cluster, digest) = recovered();
    cluster.close_epoch();
    archive_into(&cluster, &digest, 3);
    restore_later_backup(&cluster);
    fs::remove_file(cluster.path().join("node-1/data/checkpoint-0000000001")).unwrap();
    let report = "disaster report --home node-1 --erase-voting-keys --out report";
    for command in [report, "node --home node-1"] {
        cluster.fails(command, 1, "a checkpoint is missing");
    }

    cluster.succeeds(&format!("trust renew {digest} --home node-1"));
    cluster.start(1);
    cluster.await_role(1, Role::Observing);
}

#[test]
fn account_statements_go_on_across_a_recovery() {
    let (cluster, _) = recovered();
    cluster.succeeds("transfer --from 0 --to 1 --amount 2");
    let statement = cluster.succeeds("statement 1 --json");
    let lines = statement.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    assert_eq!(Vec::from_iter(lines.filter_map(|line| line["change"].as_i64())), [1, 2]);
}

/// It must not ask for a new report, which would erase the keys that the node now votes with.
#[test]
fn adopting_again_after_the_network_has_gone_on_changes_nothing() {
    let (mut cluster, digest) = recovered();
    cluster.close_epoch();
    cluster.kill(0);
    cluster.succeeds(&format!("disaster adopt plan ok-0 ok-1 --digest {digest} --home node-0"));
    cluster.start(0);
    cluster.succeeds("transfer --from 0 --to 1 --amount 2");
}

#[test]
fn a_report_that_is_repeated_after_the_plan_was_adopted_does_not_erase_the_new_seats_key() {
    let mut cluster = Cluster::running(&[1000], "");
    cluster.kill(0);
    let report = "disaster report --home node-0 --erase-voting-keys --out report";
    cluster.succeeds(report);
    let digest = cluster.json("disaster plan report --home node-0 --out plan")["digest"].take();
    let digest = digest.as_str().unwrap();
    cluster.succeeds(&format!("disaster sign plan --digest {digest} --key operator-0.key --out ok"));
    let adopt = format!("disaster adopt plan ok --digest {digest} --home node-0");
    cluster.succeeds(&adopt);
    cluster.fails(report, 1, "--recover-again");
    cluster.succeeds(&adopt);
    cluster.succeeds(&format!("{report} --recover-again"));
    cluster.fails(&adopt, 1, "no longer has the voting key");
}

const PLAN_MAGIC: &[u8] = b"epochal plan 2\n";

/// Writes a plan that closes epoch 1, as one would if witnesses lied that they had seen no close. Returns its digest.
fn plan_of_false_witnesses(cluster: &Cluster) -> Hash {
    let mut checkpoint = trust_file::load(&cluster.path().join("stale.trust")).unwrap().latest().clone();
    checkpoint.previous = Checkpoint::recovery_link(checkpoint.digest());
    checkpoint.ledger_head.epoch = Epoch(1);
    let report = fs::read(cluster.path().join("report")).unwrap();
    let report = codec::decode(report.strip_prefix(b"epochal report 2\n").unwrap()).unwrap();
    let plan = Plan { checkpoint, reports: vec![report] };
    fs::write(cluster.path().join("plan"), [PLAN_MAGIC, &codec::encode(&plan)].concat()).unwrap();
    plan.checkpoint.digest()
}

/// Bank 3 goes down before bank 4 is even admitted. The founders leave and erase their homes, and bank 4 goes on alone.
#[test]
fn an_operator_that_has_seen_its_successors_seated_or_can_reach_them_signs_no_plan_that_overlooks_them() {
    let mut cluster = Cluster::running(&[1000; 4], "");
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
    cluster.kill(3);
    fs::copy(cluster.path().join("epochal.trust"), cluster.path().join("stale.trust")).unwrap();
    crate::membership::admit(&cluster, 4, 1000);
    cluster.join(4, 0);
    cluster.name_cosigner(4);
    cluster.await_role(4, Role::Observing);
    (0..4).for_each(|founder| assert_eq!(cluster.as_operator(founder, "validator leave"), "done"));
    cluster.close_epoch();
    assert_eq!(cluster.committee(), [(4, 1000)]);
    let seated = cluster.json("trust show")["digest"].take();
    (0..3).for_each(|founder| cluster.kill(founder));

    cluster.succeeds("disaster report --home node-3 --erase-voting-keys --out report");
    cluster.fails("disaster plan report --home node-3 --out plan", 1, "disaster export");
    let digest = plan_of_false_witnesses(&cluster);
    let seated = seated.as_str().unwrap();
    let sign = format!("disaster sign plan --digest {digest} --key operator-0.key --out ok");
    let by_endpoint = format!("--endpoint {} --timeout 60s", cluster.endpoint(4));
    let dead_endpoints = [0, 1, 2, 3].map(|node| format!("--endpoint {}", cluster.endpoint(node))).join(" ");
    for options in [
        String::new(),
        format!("--trust-file stale.trust {by_endpoint}"),
        format!("--trust-file missing.trust {by_endpoint}"),
        format!("--trust-file stale.trust {dead_endpoints} {by_endpoint}"),
        format!("--trust-file missing.trust {dead_endpoints} {by_endpoint}"),
    ] {
        cluster.fails(&format!("{sign} {options}"), 1, seated);
    }
    // Whoever carries the plan can change its reports, which the digest does not cover.
    let bytes = fs::read(cluster.path().join("plan")).unwrap();
    let (magic, plan) = bytes.split_at(PLAN_MAGIC.len());
    let mut plan: Plan = codec::decode(plan).unwrap();
    let trust = trust_file::load(&cluster.path().join("epochal.trust")).unwrap();
    plan.reports[0].report.checkpoint.checkpoint = trust.latest().clone();
    fs::write(cluster.path().join("padded"), [magic, &codec::encode(&plan)].concat()).unwrap();
    cluster.fails(&sign.replace("sign plan", "sign padded"), 1, seated);

    assert!(!cluster.path().join("ok").exists());
}

/// Its data comes from a backup, and its keys and its trust are two closes further on.
#[test]
fn a_log_cannot_go_on_from_a_state_that_is_two_closes_behind_its_checkpoint() {
    let mut cluster = Cluster::running(&[1000], "");
    cluster.succeeds("transfer --from 0 --to 1 --amount 7");
    cluster.kill(0);
    cluster.succeeds("backup --home node-0 --to early");
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    (0..2).for_each(|_| cluster.close_epoch());
    cluster.succeeds("transfer --from 0 --to 1 --amount 100");
    cluster.kill(0);
    fs::remove_dir_all(cluster.path().join("node-0/data")).unwrap();
    cluster.succeeds("restore --home node-0 --from early");

    assert_eq!(cluster.json("disaster report --home node-0 --erase-voting-keys --out report")["epoch"], 3);
    cluster.fails("disaster plan report --home node-0 --out plan", 1, "disaster export");
    let export = "disaster export report --home node-0 --founders 0 --out export";
    cluster.fails(export, 1, "nothing shows that its balances are true");
    let printed = cluster.succeeds(&format!("{export} --accept-unvouched"));
    assert!(printed.contains("a report says that the log reached"), "{printed}");
    assert!(printed.contains("only RETIRED KEYS certify"), "{printed}");
    let accounts = fs::read_to_string(cluster.path().join("export/accounts.csv")).unwrap();
    assert!(accounts.contains("\n1,0,EUR,10000.07,"), "{accounts}");
}

/// Node 0 has the log and no state. Node 2 has no seat, and a state that lags.
#[test]
fn a_node_without_a_seat_drafts_the_plan_and_gives_the_only_witness_its_state() {
    let mut cluster = Cluster::running(&[400, 600], "");
    crate::membership::admit(&cluster, 2, 100);
    cluster.join(2, 0);
    cluster.name_cosigner(2);
    cluster.await_role(2, Role::Observing);
    cluster.kill(2);
    cluster.use_nodes([0, 1]);
    cluster.succeeds("transfer --from 0 --to 1 --amount 7");
    let position = cluster.status(1).position;
    until("node 0 has it too", || cluster.status(0).position >= position);
    assert_eq!(cluster.terminate(0), Some(0));
    cluster.kill(1);
    fs::remove_file(cluster.path().join("node-0/data/ledger.pages")).unwrap();

    let [_, drafter] = [0, 2].map(|node| {
        let report = format!("disaster report --home node-{node} --erase-voting-keys --out report-{node}");
        cluster.json(&report)["node_key"].as_str().unwrap().to_owned()
    });
    let digest = cluster.json("disaster plan report-0 report-2 --home node-2 --out plan")["digest"].take();
    let digest = digest.as_str().unwrap();
    for bank in 0..2 {
        cluster.succeeds(&format!(
            "disaster sign plan --digest {digest} --key operator-{bank}.key --out ok-{bank}"
        ));
    }
    cluster.succeeds(&format!("disaster adopt plan ok-0 ok-1 --digest {digest} --home node-2"));

    cluster.genesis = digest.parse().unwrap();
    cluster.use_nodes([2]);
    cluster.start(2);
    cluster.status(2);
    cluster.succeeds(&format!("trust renew {digest} --home node-0 --endpoint {}", cluster.endpoint(2)));
    let runbook = include_str!("../../../../docs/operate/disaster.md");
    let seed = runbook.split("```toml").nth(1).and_then(|rest| rest.split("```").next()).unwrap_or_default();
    let seed = seed.replace("NODE_KEY", &drafter).replace("HOST:PORT", &cluster.address(2));
    let config = cluster.path().join("node-0/config.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap() + &seed).unwrap();
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    cluster.use_nodes([0, 2]);
    cluster.succeeds(&format!("trust renew {digest}"));
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_008);
}

/// Bank 1 has lost its cosigner, so its report is just what a thief of its home could make.
#[test]
fn a_report_with_a_new_cosigner_keeps_its_seat_only_once_its_operator_vouches() {
    let mut cluster = Cluster::running(&[100; 2], "");
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
    (0..2).for_each(|node| cluster.kill(node));
    fs::remove_file(cluster.home(1).pairing_file()).unwrap();
    let pair = format!("cosigner pair --home node-1 {}", cluster.new_cosigner(1));
    cluster.succeeds(&pair);
    for node in 0..2 {
        cluster
            .succeeds(&format!("disaster report --home node-{node} --erase-voting-keys --out report-{node}"));
    }
    let plan = "disaster plan report-0 report-1 --home node-0 --out plan";
    assert!(cluster.succeeds(plan).contains("unvouched   member 1,"));
    for (operator, unseated) in [(0, vec![1]), (1, vec![])] {
        cluster.succeeds(&format!("disaster vouch report-1 --key operator-{operator}.key --out report-1"));
        assert_eq!(cluster.json(plan)["unseated"], serde_json::json!(unseated));
    }
}

/// Q901. Reports are public, and a thief of bank 1's home has its node key. He hides its certificates, and keeps the rest.
#[test]
fn the_word_of_a_cosigner_or_an_operator_holds_for_no_other_report() {
    const MAGIC: &[u8] = b"epochal report 2\n";
    let mut cluster = Cluster::running(&[100; 2], "");
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
    (0..2).for_each(|node| cluster.kill(node));
    // The second time, the offered key is read masked from the disk.
    for node in [0, 1, 1] {
        cluster
            .succeeds(&format!("disaster report --home node-{node} --erase-voting-keys --out report-{node}"));
    }
    cluster.succeeds("disaster vouch report-1 --key operator-1.key --out vouched");
    let plan = |report| format!("disaster plan report-0 {report} --home node-0 --out plan");
    for name in ["report-1", "vouched"] {
        assert_eq!(cluster.json(&plan(name))["unseated"], serde_json::json!([]));
        let honest: SignedReport =
            codec::decode(&fs::read(cluster.path().join(name)).unwrap()[MAGIC.len()..]).unwrap();
        let report = Report { certificates: Vec::new(), blocks: Vec::new(), ..honest.report };
        let forged =
            SignedReport { voucher: honest.voucher, ..report.sign(&cluster.home(1).node_key().unwrap()) };
        fs::write(cluster.path().join("forged"), [MAGIC, &codec::encode(&forged)].concat()).unwrap();
        cluster.fails(&plan("forged"), 1, "not the report that was vouched for");
    }
}

/// M1105. Once the key is seated, a backup has it whole. With a cosigner's word for it, a thief could report in a later disaster.
#[test]
fn no_cosigner_vouches_for_a_report_from_before_version_4() {
    let version = |version| format!("\"version\": {version}");
    let mut cluster =
        Cluster::found_with(&[100], "", |genesis| genesis.replace(&version(VERSION), &version(3)));
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    cluster.kill(0);
    // The second time, the offered key is read masked from the disk.
    for _ in 0..2 {
        cluster.succeeds("disaster report --home node-0 --erase-voting-keys --out report");
    }
    let report = fs::read(cluster.path().join("report")).unwrap();
    assert_eq!(codec::decode::<SignedReport>(&report[b"epochal report 2\n".len()..]).unwrap().voucher, None);

    let digest = cluster.json("disaster plan report --home node-0 --out plan")["digest"].take();
    let digest = digest.as_str().unwrap();
    cluster.succeeds(&format!("disaster sign plan --digest {digest} --key operator-0.key --out ok"));
    cluster.succeeds(&format!("disaster adopt plan ok --digest {digest} --home node-0"));
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
}

#[test]
fn a_report_and_a_plan_of_format_1_still_open() {
    let mut cluster = Cluster::running(&[100; 2], "");
    (0..2).for_each(|node| cluster.kill(node));
    let read =
        |name: &str, magic: &[u8]| fs::read(cluster.path().join(name)).unwrap()[magic.len()..].to_vec();
    cluster.succeeds("disaster report --home node-0 --erase-voting-keys --out report");
    let SignedReport { report, signature, .. } =
        codec::decode(&read("report", b"epochal report 2\n")).unwrap();
    let old = (report, signature);
    fs::write(cluster.path().join("old"), [b"epochal report 1\n", &codec::encode(&old)[..]].concat())
        .unwrap();
    cluster.succeeds("disaster vouch old --key operator-0.key --out old");
    let digest = cluster.json("disaster plan old --home node-0 --out plan")["digest"].take();

    let Plan { checkpoint, .. } = codec::decode(&read("plan", PLAN_MAGIC)).unwrap();
    let plan = [b"epochal plan 1\n", &codec::encode(&(checkpoint, vec![old]))[..]].concat();
    fs::write(cluster.path().join("old"), plan).unwrap();
    let digest = digest.as_str().unwrap();
    cluster.succeeds(&format!("disaster sign old --digest {digest} --key operator-0.key --out ok"));
}
