//! What an operator is told of the quorum, by `status` and by the log.

use epochal_replica::Role;

use crate::cluster::Cluster;
use crate::command::until;

fn await_warning(cluster: &Cluster, words: &[&str]) {
    until(&format!("node 0 warns of {words:?}"), || {
        cluster.warnings(0).iter().any(|line| words.iter().all(|word| line.contains(word)))
    });
}

#[test]
fn a_validator_without_its_key_is_no_margin_and_a_lost_quorum_is_logged_with_names() {
    let mut cluster = Cluster::running(&[1000; 4], "");
    until("there is a margin", || cluster.succeeds("status").contains("a quorum votes without this node"));

    cluster.kill(1);
    std::fs::remove_dir_all(cluster.path().join("node-1/keys")).unwrap();
    cluster.start(1);
    cluster.await_role(1, Role::Observing);
    until("it is connected", || cluster.status(0).committee[1].connected);
    let status = cluster.succeeds("status");
    let release = format!("{}, wire {}", epochal_node::SOFTWARE, epochal_node::WIRE_VERSION);
    assert_eq!(status.matches(&release).count(), 4, "{status}");
    for words in ["3000 of 4000 voting", "do NOT stop this node", "connected, but not voting"] {
        assert!(status.contains(words), "{status}");
    }

    cluster.kill(2);
    await_warning(&cluster, &["no quorum", "Silent: bank-1, bank-2 (not connected)"]);
    cluster.start(2);
    await_warning(&cluster, &["the quorum is back", "Not voting: bank-1"]);
}

#[test]
fn status_never_answers_for_another_node() {
    let mut cluster = Cluster::running(&[1000; 4], "");
    cluster.kill(0);
    cluster.fails("status --timeout 3s", 1, &format!("{} gave no status", cluster.endpoint(0)));
}

#[test]
fn a_validator_warns_when_its_members_operator_key_is_to_be_replaced() {
    let cluster = Cluster::running(&[1000], "");
    let [recovery, thief] = ["recovery", "thief"].map(|name| cluster.keygen(name));
    cluster.as_operator(0, &format!("member set-recovery-key {recovery}"));
    cluster.succeeds(&format!("member recover-operator-key {thief} --as 0 --key recovery.key"));
    await_warning(&cluster, &["operator key is to be replaced", &thief[..64], "your recovery key is stolen"]);
}
