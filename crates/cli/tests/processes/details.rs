//! The directory and sealed details, through the command.

use std::fs;

use sha2::{Digest, Sha512};

use crate::cluster::Cluster;

const PAYEE: &str = "--as 2 --key payee.key";
const TEXT: &str = "\u{feff}<Nm>Zoë Müller</Nm>\r\n";

fn encryption_key(cluster: &Cluster, name: &str) -> String {
    cluster.succeeds(&format!("keygen --encryption {name}.key")).trim().into()
}

fn list_key(cluster: &Cluster, member: usize, name: &str) {
    cluster.as_operator(member, &format!("member set-encryption-key {}", encryption_key(cluster, name)));
}

#[test]
fn the_two_banks_and_the_overseer_read_each_kind_of_details_and_a_third_bank_reads_none() {
    let cluster = Cluster::running(&[1000; 3], "");
    fs::write(cluster.path().join("text"), TEXT).unwrap();
    cluster.as_operator(1, &format!("member register-client {}", cluster.keygen("payee")));
    assert_eq!(cluster.json(&format!("account open EUR {PAYEE}"))["outcome"]["created"], 6);
    let pay = "transfer --from 0 --to 6 --amount 1.00";
    list_key(&cluster, 0, "a");
    cluster.fails(&format!("{pay} --details text"), 1, "member 1 has listed no encryption key");
    list_key(&cluster, 1, "b");
    list_key(&cluster, 2, "c");
    cluster.resolve(&format!(
        "set-overseer --overseer Central --overseer-key {}",
        encryption_key(&cluster, "o")
    ));

    let send = |line: &str| cluster.json(&format!("{line} --details text"));
    let (paid, held) =
        (send(&format!("{pay} --idempotency-key once")), send("hold --from 0 --to 6 --amount 2.00"));
    assert_eq!(send(&format!("{pay} --idempotency-key once"))["position"], paid["position"]);
    let reject = format!("reject {} --reason ac04 {PAYEE}", held["outcome"]["held"]["hold"]);
    cluster.fails(&format!("{reject} --details text"), 1, "--placed-at");
    cluster.fails(
        &format!("{reject} --details text --placed-at {}", paid["position"]),
        1,
        "was not placed at",
    );
    let rejected = send(&format!("{reject} --placed-at {}", held["position"]));
    assert_eq!(rejected["request"]["details"]["reason"], "AC04");
    let recall = send("message --from 0 --to 6 --reason DUPL");
    let returned = send(&format!("return {} --reason FOCR {PAYEE}", paid["position"]));
    for receipt in [paid, held, rejected, recall, returned] {
        let open = |name| format!("details {} --key {name}.key", receipt["position"]);
        assert_eq!(["a", "b", "o"].map(|name| cluster.succeeds(&open(name))), [TEXT; 3]);
        cluster.fails(&open("c"), 1, "not sealed to this key");
    }

    list_key(&cluster, 1, "next");
    let position = send("message --from 0 --to 6")["position"].take();
    assert_eq!(cluster.succeeds(&format!("details {position} --key next.key")), TEXT);
    cluster.fails(&format!("details {position} --key b.key"), 1, "not sealed to this key");
    fs::write(cluster.path().join("long"), [0; 4097]).unwrap();
    cluster.fails(&format!("{pay} --details long"), 1, "over 4,096 bytes");
    cluster.fails(&format!("{pay} --details text --sequence 99"), 2, "cannot be used with");
    cluster.fails(&format!("{pay} --reason CLOSED"), 2, "like AC04");
    assert_eq!(cluster.json("balance 0")["balance"], 1_000_000);
    cluster.succeeds("audit genesis.json");
}

#[test]
fn the_directory_shows_the_overseer_of_genesis_and_what_was_listed_even_after_a_restart() {
    let key = "09".repeat(32);
    let mut cluster = Cluster::running(&[1000], &format!("--overseer Central --overseer-key x25519:{key}"));
    cluster.resolve("set-bic 0 bankdeff");
    cluster.as_operator(0, "member set-settlement-accounts 2");
    cluster.fails(&format!("member set-encryption-key {key}"), 2, "keygen --encryption");
    cluster.kill(0);
    cluster.start(0);
    cluster.await_role(0, epochal_replica::Role::Voting);
    let directory = cluster.json("directory");
    assert_eq!(directory["overseer"]["encryption_key"], key);
    assert_eq!(directory["members"][0]["bic"], "BANKDEFFXXX");
    assert_eq!(directory["members"][0]["accounts"][0]["account"], 2);
}

/// C703.
#[test]
fn no_file_of_an_outbox_confirms_a_guess_of_sealed_details() {
    let cluster = Cluster::running(&[1000], "");
    fs::write(cluster.path().join("text"), TEXT).unwrap();
    list_key(&cluster, 0, "a");
    cluster.succeeds("transfer --from 0 --to 1 --amount 1.00 --details text --idempotency-key once");
    let guess = epochal_protocol::Hash(*Sha512::digest(TEXT).first_chunk().unwrap()).to_string();
    let search = std::process::Command::new("grep")
        .args(["-r", &guess, "outbox"])
        .current_dir(cluster.path())
        .output();
    assert_eq!(search.unwrap().status.code(), Some(1), "the outbox confirms the guess");
}

#[test]
fn after_a_rotation_a_key_with_details_is_unknown_until_the_outbox_is_rekeyed() {
    let cluster = Cluster::running(&[1000], "");
    fs::write(cluster.path().join("text"), "Alice").unwrap();
    fs::write(cluster.path().join("other"), "Carol").unwrap();
    list_key(&cluster, 0, "a");
    let pay = "transfer --from 0 --to 1 --amount 1.00 --idempotency-key once";
    let first = cluster.json(&format!("{pay} --details text"))["position"].take();
    cluster.as_operator(0, &format!("member rotate-client 0 {}", cluster.keygen("new")));
    for text in ["text", "other"] {
        cluster.fails(&format!("{pay} --details {text} --key new.key"), 4, "epochal outbox rekey");
    }
    cluster.fails("outbox rekey --old-key new.key --key new.key", 1, "is the present key");
    assert_eq!(cluster.json("outbox rekey --old-key client-0.key --key new.key")["rekeyed"], 1);
    assert_eq!(cluster.json(&format!("{pay} --details text --key new.key"))["position"], first);
    cluster.fails(&format!("{pay} --details other --key new.key"), 1, "already used for another operation");
    assert_eq!(cluster.json("balance 0")["balance"], 999_900);
}
