//! A credential that a node's config lists ends when the ledger says so, however it came to be listed.

use std::fs;

use epochal_node::{Credential, Grant, bank_credential_name};
use epochal_protocol::MemberId;

use crate::access::{secure, secured, urls};
use crate::cluster::Cluster;
use crate::command::{self, until};

/// Makes `TOKEN.token`, and lists it in node 0's config under this name.
fn list(cluster: &Cluster, token: &str, name: &str, member: Option<u32>) {
    cluster.succeeds(&format!("credential {token} --out {token}.token"));
    let digest =
        Credential::digest(&fs::read_to_string(cluster.path().join(format!("{token}.token"))).unwrap());
    let grant = Grant { member: member.map(MemberId), ..digest.into() };
    cluster.home(0).set_credential(name, Some(grant)).unwrap();
}

fn status(cluster: &Cluster, token: &str) -> Result<(), String> {
    let line = format!("status --endpoint {} --token-file {token}.token", urls(cluster)[0]);
    let (code, _, said) = command::run(cluster.path(), &line);
    if code == 0 { Ok(()) } else { Err(said) }
}

/// Restarts node 0, and demands that it refuses these with those words, and never lets them in before it can say so.
fn stay_out_after_a_restart(cluster: &mut Cluster, tokens: &[&str], words: &str) {
    cluster.kill(0);
    cluster.start(0);
    for token in tokens {
        until("it says why", || status(cluster, token).expect_err(token).contains(words));
    }
}

#[test]
fn a_revocation_on_the_ledger_ends_an_invitation_and_a_credential_that_was_listed_by_hand() {
    let mut cluster = secured();
    let name = |member| bank_credential_name("Bank", cluster.home(member).node_key().unwrap().public());
    let tokens = ["invited", "by-hand", "unseen"];
    list(&cluster, "invited", &name(3), Some(3));
    list(&cluster, "by-hand", "by-hand", Some(3));
    list(&cluster, "unseen", &name(2), Some(2));
    cluster.succeeds("credential marker --out marker.token");
    for token in ["invited", "by-hand", "marker"] {
        cluster.as_operator(3, &format!("member add-credential {token}.token --read-all"));
    }
    until("all are let in", || ["marker"].iter().chain(&tokens).all(|token| status(&cluster, token).is_ok()));

    for token in ["invited", "by-hand"] {
        cluster.as_operator(3, &format!("member revoke-credential {token}.token"));
        until("it is refused", || status(&cluster, token).is_err());
    }
    cluster.kill(0);
    for step in ["add-credential unseen", "add-credential marker"] {
        cluster.as_operator(2, &format!("member {step}.token --read-all"));
    }
    cluster.as_operator(2, "member revoke-credential unseen.token");
    cluster.start(0);
    stay_out_after_a_restart(&mut cluster, &tokens, "has revoked");

    cluster.as_operator(3, "member add-credential invited.token --read-all");
    until("it is let in again", || status(&cluster, "invited").is_ok());
}

#[test]
fn an_invitation_gets_no_more_than_the_ledger_gives_it_and_a_line_of_the_first_release_outlasts_other_listings()
 {
    let cluster = secured();
    let name = |bank| bank_credential_name(bank, cluster.home(3).node_key().unwrap().public());
    list(&cluster, "invited", &name("Invited"), Some(3));
    list(&cluster, "founder", &name("Founder"), None);
    let read = |token| format!("balance 0 --endpoint {} --token-file {token}.token", urls(&cluster)[0]);
    until("both read", || {
        ["invited", "founder"].iter().all(|token| command::run(cluster.path(), &read(*token)).0 == 0)
    });

    cluster.as_operator(3, &format!("member register-client {}", cluster.keygen("service")));
    for (role, words) in [("--client 2", "may only pay"), ("--read-all --expires 1s", "expired at")] {
        cluster.as_operator(3, &format!("member add-credential invited.token {role}"));
        until(words, || command::run(cluster.path(), &read("invited")).2.contains(words));
    }
    cluster.succeeds(&read("founder"));
}

#[test]
fn an_invitation_whose_node_key_is_no_members_is_refused() {
    let mut cluster = secured();
    let operator = cluster.keygen("operator-4");
    let node = cluster.keygen_for("node-4", &format!("applicant:{operator}"));
    let name = format!("Bank E ({})", &node[..16]);
    list(&cluster, "invited", &name, None);
    stay_out_after_a_restart(&mut cluster, &["invited"], "no member has");

    cluster.resolve(&format!(
        "admit --name E --address e.example:1 --operator-key {operator} --node-key {node}"
    ));
    until("it is let in", || status(&cluster, "invited").is_ok());
    cluster.resolve("remove 4");
    cluster.as_operator(4, &format!("validator rotate-node-key {}", cluster.keygen_for("next", "node:4")));
    stay_out_after_a_restart(&mut cluster, &["invited"], "no member has");
}

#[test]
fn a_credential_from_elsewhere_is_listed_only_with_its_owner_and_a_bank_is_invited_only_once_admitted() {
    let cluster = secured();
    let (digest, key) = (Credential::digest("secret"), cluster.keygen("bank"));
    cluster.fails(
        &format!("credential bank --read-all --digest {digest} --home node-0"),
        1,
        "--member NUMBER",
    );
    let application = serde_json::json!({
        "name": "Bank E", "address": "e.example:1", "operator_key": key, "node_key": key, "token_digest": digest,
    });
    fs::write(cluster.path().join("bank.json"), application.to_string()).unwrap();
    cluster.fails(
        "invite bank.json --home node-0 --out invitation.json --profile epochal.toml",
        1,
        "not admitted",
    );
    assert!(cluster.home(0).config().unwrap().credentials.values().all(|grant| grant.digest != digest));
}

#[test]
fn a_revocation_ends_a_credential_at_a_node_that_was_down_for_as_long_as_it_was_listed() {
    let mut cluster = secured();
    list(&cluster, "by-hand", "by-hand", Some(3));
    cluster.kill(0);
    cluster.succeeds("credential marker --out marker.token");
    cluster.as_operator(3, "member add-credential by-hand.token --read-all");
    cluster.as_operator(3, "member revoke-credential by-hand.token");
    cluster.as_operator(3, "member add-credential marker.token --read-all");
    // With no data, it takes the state as it is now, and passes through none that has the credential.
    fs::remove_dir_all(cluster.home(0).data()).unwrap();
    cluster.start(0);
    until("it has read the ledger", || status(&cluster, "marker").is_ok());
    assert!(status(&cluster, "by-hand").is_err(), "it never saw the credential listed");
}

#[test]
fn a_line_for_a_member_of_protocol_version_1_outlasts_other_listings_although_it_names_that_member() {
    let mut cluster = secure(Cluster::found_with(&[1000; 4], "", |text| {
        let mut genesis: serde_json::Value = serde_json::from_str(&text).unwrap();
        genesis.as_object_mut().unwrap().remove("directory");
        genesis["version"] = 1.into();
        genesis.to_string()
    }));
    let name = bank_credential_name("Founder", cluster.home(3).node_key().unwrap().public());
    list(&cluster, "founder", &name, Some(3));
    for motion in ["allow-version 2", "close 1"] {
        cluster.resolve(motion);
    }
    until("it has moved", || cluster.json("status")["version"] == 2);
    let operator = cluster.keygen("operator-4");
    let node = cluster.keygen_for("node-4", &format!("applicant:{operator}"));
    cluster.resolve(&format!(
        "admit --name E --address e.example:1 --operator-key {operator} --node-key {node}"
    ));
    list(&cluster, "invited", &format!("Bank E ({})", &node[..16]), Some(4));

    cluster.succeeds("credential service --out service.token");
    for member in [3, 4] {
        cluster.as_operator(member, "member add-credential service.token --read-all");
    }
    until("the invitation has ended", || {
        status(&cluster, "invited").is_err_and(|said| said.contains("has revoked"))
    });
    assert_eq!(status(&cluster, "founder"), Ok(()));
    stay_out_after_a_restart(&mut cluster, &["invited"], "has revoked");
}
