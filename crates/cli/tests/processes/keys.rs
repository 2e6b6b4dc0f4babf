//! Keys in a hardware module, for which SoftHSM stands in, and in encrypted files.

use std::fs;
use std::path::Path;

use serde_json::Value;

use crate::cluster::Cluster;
use crate::manual::blocks;
use crate::shell::{shell, succeeds};

pub const MODULES: [&str; 3] = [
    "/usr/lib/softhsm/libsofthsm2.so",
    "/usr/lib64/pkcs11/libsofthsm2.so",
    "/usr/local/lib/softhsm/libsofthsm2.so",
];

/// A running network, and a shell with an empty SoftHSM and a file for the PIN or passphrase.
struct Desk {
    cluster: Cluster,
    module: &'static str,
}

impl Desk {
    fn new() -> Self {
        let cluster = Cluster::running(&[1000], "");
        let module = MODULES.into_iter().find(|path| Path::new(path).exists());
        let tokens = cluster.path().join("tokens");
        fs::create_dir(&tokens).unwrap();
        fs::write(
            cluster.path().join("softhsm.conf"),
            format!("directories.tokendir = {}", tokens.display()),
        )
        .unwrap();
        fs::write(cluster.path().join("secret"), "246810\n").unwrap();
        Self { cluster, module: module.expect("SoftHSM is not installed; `.ci/tools` installs it") }
    }

    fn run(&self, script: &str) -> String {
        let mut shell = shell(self.cluster.path(), script);
        shell.env("SOFTHSM2_CONF", "softhsm.conf").env("EPOCHAL_PASSPHRASE_FILE", "secret");
        succeeds(shell).trim().into()
    }

    fn json(&self, script: &str) -> Value {
        serde_json::from_str(self.run(&format!("{script} --json 2>&1")).lines().next().unwrap()).unwrap()
    }

    fn with_token() -> Self {
        let desk = Self::new();
        desk.run("softhsm2-util --init-token --free --label bank --so-pin 135790 --pin 246810");
        desk
    }

    fn uri(&self, object: &str) -> String {
        format!("'pkcs11:token=bank;object={object}?module-path={}'", self.module)
    }
}

#[test]
fn an_operator_a_governor_and_a_client_sign_with_keys_that_never_leave_the_module() {
    let desk = Desk::with_token();
    let [operator, governor, client] = ["operator", "governor", "client"].map(|name| desk.uri(name));
    let made = desk.run(&format!("epochal keygen {operator} {governor} {client}"));
    let [operator_key, governor_key, client_key] = made.lines().collect::<Vec<_>>()[..] else {
        panic!("{made}")
    };
    assert_eq!(desk.run(&format!("epochal keygen --show {client}")), client_key);
    desk.run(&format!("! epochal keygen {client}"));

    desk.cluster.as_operator(0, &format!("member rotate-operator-key {operator_key}"));
    desk.run(&format!("epochal member rotate-client 0 {client_key} --as 0 --key {operator}"));
    desk.cluster.resolve(&format!("replace 0 {governor_key}"));
    assert_eq!(
        desk.json(&format!("epochal governor close --as 0 --key {governor}"))["outcome"]["approvals"],
        1
    );

    desk.run(&format!("sed -i '/^key/d' epochal.toml && echo \"key = {client}\" >> epochal.toml"));
    let pay = "epochal transfer --from 0 --to 1 --amount 5minor";
    let paid = [pay, &format!("{pay} --idempotency-key once"), &format!("{pay} --idempotency-key once")];
    let positions = paid.map(|line| desk.json(line)["position"].take());
    assert!(positions[0] != positions[1] && positions[1] == positions[2], "{positions:?}");
    assert_eq!(desk.cluster.json("balance 1")["balance"], 1_000_010);

    assert_eq!(
        desk.json(&format!("! epochal keygen --show {}", desk.uri("missing")))["reason"],
        "key_unavailable"
    );
    desk.run("echo 000000 > secret");
    assert_eq!(desk.json(&format!("! {pay}"))["reason"], "wrong_passphrase");
}

/// If they were the same, a node that suggested a used sequence could pass off the earlier receipt as the new one's.
#[test]
fn two_like_requests_under_one_sequence_differ_though_the_module_is_deterministic() {
    let desk = Desk::with_token();
    let client = desk.uri("client");
    desk.run(&format!("epochal keygen {client}"));
    let sign = format!(
        "rm -rf outbox; epochal account open EUR --key {client} --sign-to r.json >/dev/null; cat r.json"
    );
    let [first, second] = [(); 2].map(|()| serde_json::from_str::<Value>(&desk.run(&sign)).unwrap());
    assert_eq!(first["says"]["sequence"], second["says"]["sequence"]);
    assert_ne!(first["request"], second["request"]);
}

#[test]
fn an_encrypted_key_signs_and_openssl_reads_and_writes_the_same_format() {
    let desk = Desk::new();
    let public = desk.run("epochal keygen --encrypt --from client-0.key locked.key");
    let seed = fs::read_to_string(desk.cluster.path().join("client-0.key")).unwrap();
    assert!(!desk.run("openssl asn1parse -in locked.key").to_lowercase().contains(seed.trim()));
    desk.run("rm client-0.key && epochal transfer --from 0 --to 1 --amount 5minor --key locked.key");

    let public_of = |file| {
        let der = format!("openssl pkey -in {file} -passin file:secret -pubout -outform DER");
        desk.run(&format!("{der} | tail -c 32 | od -An -v -tx1 | tr -d ' \\n'"))
    };
    assert_eq!(public_of("locked.key"), public[..64]);
    desk.run("openssl genpkey -algorithm ed25519 -aes-256-cbc -pass file:secret -out theirs.key");
    assert_eq!(desk.run("epochal keygen --show theirs.key")[..64], public_of("theirs.key"));

    desk.run("echo other > secret");
    assert_eq!(desk.json("! epochal keygen --show locked.key")["reason"], "wrong_passphrase");
    desk.cluster.fails("keygen --show locked.key", 1, "no terminal");
}

#[test]
fn the_guide_to_keys_works() {
    let desk = Desk::new();
    desk.run(&blocks("docs/operate/keys.md", "sh").replace(MODULES[0], desk.module));
}

#[test]
fn commands_that_share_a_module_and_race_for_sequences_each_pay_once() {
    let desk = Desk::with_token();
    let client = desk.uri("client");
    desk.cluster
        .as_operator(0, &format!("member rotate-client 0 {}", desk.run(&format!("epochal keygen {client}"))));
    // With one reference, only the deadline tells these requests apart.
    let pay = format!(
        "epochal transfer --from 0 --to 1 --amount 1minor --reference {} --key {client}",
        "ab".repeat(16)
    );
    desk.run(&format!(
        "for n in $(seq 8); do {pay} & pids+=($!); done; for pid in ${{pids[@]}}; do wait $pid; done"
    ));
    assert_eq!(desk.cluster.json("balance 1")["balance"], 1_000_008);
    // With a deadline, a nonce does.
    desk.run(&format!("{pay} --deadline 2999-01-01"));
    assert_eq!(desk.cluster.json("balance 1")["balance"], 1_000_009);
}

#[test]
fn an_operator_approves_a_recovery_with_a_key_that_never_leaves_the_module() {
    let mut desk = Desk::with_token();
    let operator = desk.uri("operator");
    let operator_key = desk.run(&format!("epochal keygen {operator}"));
    desk.cluster.as_operator(0, &format!("member rotate-operator-key {operator_key}"));
    desk.cluster.kill(0);

    desk.run("epochal disaster report --home node-0 --erase-voting-keys --out report");
    let digest = desk.cluster.json("disaster plan report --home node-0 --out plan")["digest"].take();
    let plan = format!("plan --digest {}", digest.as_str().unwrap());
    assert!(desk.run("epochal disaster check plan --home node-0").contains(&operator_key[..64]));
    let signed = desk.run(&format!("epochal disaster sign {plan} --key operator-0.key --out retired"));
    assert!(!signed.contains("Approved"), "{signed}");
    desk.cluster.fails(
        &format!("disaster adopt {plan} retired --home node-0"),
        1,
        "no member's present operator key",
    );
    desk.cluster.fails(&format!("disaster adopt {plan} retired --home node-0"), 1, "operators with 0 of");
    desk.run(&format!("epochal disaster sign {plan} --key {operator} --out approval"));
    desk.run(&format!("epochal disaster adopt {plan} approval --home node-0"));
}
