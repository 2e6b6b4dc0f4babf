//! Bad input gets a clear error, and loses nothing.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;

use base64::prelude::{BASE64_STANDARD, Engine};
use epochal_node::{ApiTls, Config, Home};
use epochal_protocol::{AccountId, ClientId, Operation, Reference, Sender, Transfer, codec};
use serde_json::{Value, json};

use crate::cluster::Cluster;

const PAY: &str = "transfer --from 0 --to 1 --amount 1";

fn balances(cluster: &Cluster) -> Vec<Value> {
    (0..6).map(|account| cluster.json(&format!("balance {account}"))["balance"].take()).collect()
}

#[test]
fn the_ledger_certifies_why_it_refuses_a_transfer_and_moves_nothing() {
    let cluster = Cluster::running(&[1000], "");
    let before = balances(&cluster);
    for (from, to, amount, why) in [
        (0, 99, 1, "there is no such account"),
        (4, 0, 1, "belongs to someone else"),
        (0, 2, 1, "the currencies differ"),
        (0, 3, 1, "would not fit in 64 bits"),
        (0, 1, 1_000_001, "holds less than the amount"),
    ] {
        cluster.fails(&format!("transfer --from {from} --to {to} --amount {amount}"), 3, why);
    }
    fs::write(cluster.path().join("batch.csv"), "from,to,amount_minor\n0,1,5\n0,2,5\n").unwrap();
    cluster.fails(
        "transfer --batch batch.csv --all-or-nothing",
        3,
        "all refused, for transfer 2 (0.05 EUR from account 0 to account 2)",
    );
    fs::write(cluster.path().join("hopeless.csv"), "from,to,amount_minor\n0,2,5\n0,2,5\n").unwrap();
    cluster.fails("transfer --batch hopeless.csv", 3, "nothing was done");
    cluster.fails("balance 99", 1, "there is no account 99");
    assert_eq!(balances(&cluster), before);

    cluster.fails("transfer --batch batch.csv", 5, "PARTLY paid: 1 of its 2 transfers");
    assert_eq!(balances(&cluster)[1], 1_000_005);
}

#[test]
fn a_request_that_is_not_rightly_signed_uses_no_sequence() {
    let cluster = Cluster::running(&[1000; 4], "");
    cluster.fails(&format!("{PAY} --key client-1.key"), 4, "not signed with the sender's current key");
    cluster.fails(&format!("{PAY} --as 7"), 1, "no such sender");

    cluster.succeeds(&format!("{PAY} --sequence 0 --sign-to elsewhere.json --network {}", "ab".repeat(32)));
    cluster.fails("submit elsewhere.json", 4, "signed for this network");

    cluster.succeeds(&format!("{PAY} --sign-to true.json"));
    let signed: Value = serde_json::from_slice(&fs::read(cluster.path().join("true.json")).unwrap()).unwrap();
    let mut bytes = BASE64_STANDARD.decode(signed["request"].as_str().unwrap()).unwrap();
    *bytes.iter_mut().nth_back(20).unwrap() ^= 1;
    fs::write(
        cluster.path().join("false.json"),
        json!({ "request": BASE64_STANDARD.encode(bytes) }).to_string(),
    )
    .unwrap();
    cluster.fails("submit false.json", 4, "the signature does not verify");

    assert_eq!(cluster.json("submit true.json")["position"], 1);
    cluster.fails(
        "void client:0 0 --key client-0.key",
        1,
        "the sequence went to another request, at position 1",
    );
}

/// The status line, headers and body, or as much as came before the node hung up.
fn post(address: &str, body: &str) -> String {
    let mut socket = TcpStream::connect(address).unwrap();
    let head =
        "POST /v1/submit HTTP/1.1\r\nhost: node\r\nconnection: close\r\ncontent-type: application/json";
    let _ = socket.write_all(format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).as_bytes());
    let mut answer = Vec::new();
    let _ = socket.read_to_end(&mut answer);
    String::from_utf8_lossy(&answer).into()
}

#[test]
fn malformed_and_oversized_messages_are_named_and_the_node_carries_on() {
    let cluster = Cluster::running(&[1000], "");
    let api = cluster.api_address(0);
    let request = |len: usize| json!({ "request": BASE64_STANDARD.encode(vec![0xff; len]) }).to_string();
    let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount: 1, reference: Reference::ZERO };
    let too_many = Operation::Transfers { all_or_nothing: false, transfers: vec![transfer; 1025] };
    let too_many = codec::encode(&([0u8; 32], Sender::Client(ClientId(0)), 0u64, too_many, [0u8; 64]));
    for (body, expected) in [
        ("{".into(), "HTTP/1.1 400"),
        (json!({ "request": BASE64_STANDARD.encode(too_many) }).to_string(), "from 1 to 1024 transfers"),
        (request(200), "MALFORMED"),
        (request(49 << 10), "from 96 to 49152 bytes"),
        (request(8 << 20), "longer than 98304 bytes"),
    ] {
        let answer = post(&api, &body);
        assert!(answer.starts_with("HTTP/1.1 400") && answer.contains("MALFORMED"), "{answer}");
        assert!(answer.contains(expected), "expected {expected}: {answer}");
    }
    for address in [api, cluster.address(0)] {
        let _ = TcpStream::connect(address).unwrap().write_all(&[0xff; 100_000]);
    }
    fs::write(cluster.path().join("batch.csv"), format!("from,to,amount_minor\n{}", "0,1,1\n".repeat(1025)))
        .unwrap();
    cluster.fails("transfer --batch batch.csv --all-or-nothing", 1, "up to 1024 rows");
    assert_eq!(cluster.json(PAY)["position"], 1);
}

#[test]
fn a_node_that_cannot_start_says_why_and_starts_once_that_is_mended() {
    let mut cluster = Cluster::found(&[1000], "");
    cluster.fails("node --home nowhere", 1, "is not a node's home");

    let squatter = TcpListener::bind(cluster.api_address(0)).unwrap();
    cluster.fails("node --home node-0", 1, "change `api_listen`");
    drop(squatter);

    let file = cluster.path().join("node-0/config.toml");
    let config = fs::read_to_string(&file).unwrap();
    fs::write(&file, format!("cache_gib = 1\n{config}")).unwrap();
    cluster.fails("node --home node-0", 1, "unknown field `cache_gib`");
    fs::write(&file, config).unwrap();

    cluster.start(0);
    cluster.status(0);
    cluster.fails("node --home node-0", 1, "in use by another process");
    assert_eq!(cluster.json(PAY)["position"], 1);
}

#[test]
fn a_bad_genesis_is_named_and_an_altered_one_is_not_installed() {
    let cluster = Cluster::found(&[1000, 1000], "");
    let genesis = fs::read_to_string(cluster.path().join("genesis.json")).unwrap();
    let install = format!("genesis install bad.json --home node-0 --digest {}", cluster.genesis);
    for (old, new, why) in [
        ("\"governors\"", "\"guvnors\"", "unknown field `guvnors`"),
        ("\"governor_threshold\": 2", "\"governor_threshold\": 4", "governor_threshold must be from 1 to 3"),
        ("\"balance\": 1000000", "\"balance\": 1000001", "not the agreed one"),
    ] {
        fs::write(cluster.path().join("bad.json"), genesis.replacen(old, new, 1)).unwrap();
        cluster.fails(&install, 1, why);
    }
    let governor = cluster.keygen("another");
    cluster.fails(
        &format!("genesis assemble bank-0.json bank-0.json --name twice --governor {governor}"),
        1,
        "share a node key",
    );
    assert!(
        !cluster.path().join("node-0/founding.key").exists(),
        "a voting key lives only beside its record"
    );
}

#[test]
fn a_long_import_shows_its_progress_and_names_a_bad_row_near_its_end() {
    let cluster = Cluster::found(&[1000], "");
    let rows = format!("owner,currency,balance\n{}0,EUR,x\n", "0,EUR,1\n".repeat(1_050_000));
    fs::write(cluster.path().join("accounts.csv"), rows).unwrap();
    let (status, _, said) =
        crate::command::run(cluster.path(), "genesis digest genesis.json --accounts-csv accounts.csv");
    assert!(said.starts_with("1000000 accounts read, 95% of the file\n") && said.contains("99%"), "{said}");
    assert!(
        status == 1 && said.contains("line 1050002: in the column `balance`") && said.lines().count() < 10,
        "{said}"
    );
}

#[test]
fn expired_trust_says_how_to_renew_and_a_recent_digest_renews_it() {
    let cluster = Cluster::running(&[1000], "--epoch-length 1s --trusting-period 10s");
    let old = cluster.json("trust show")["expires"].as_u64().unwrap();
    crate::command::until("trust expires", || epochal_client::now().0 > old);
    cluster.fails(PAY, 1, "epochal trust renew");
    cluster.succeeds(&format!("trust renew {}", cluster.status(0).checkpoint));
    cluster.succeeds(PAY);
}

#[test]
fn outside_a_localnet_a_caller_needs_the_certificate_and_a_credential() {
    let mut cluster = Cluster::found(&[1000], "");
    let address = cluster.api_address(0);
    let tls = rcgen::generate_simple_self_signed([address.split_once(':').unwrap().0.to_owned()]).unwrap();
    let (certificate, key) = (cluster.path().join("api.pem"), cluster.path().join("api.key"));
    fs::write(&certificate, tls.cert.pem()).unwrap();
    fs::write(&key, tls.signing_key.serialize_pem()).unwrap();
    fs::set_permissions(&key, fs::Permissions::from_mode(0o600)).unwrap();
    let home = Home::at(cluster.path().join("node-0"));
    home.set_config(&Config {
        localnet: false,
        api_tls: Some(ApiTls { certificate, key }),
        ..home.config().unwrap()
    })
    .unwrap();
    let config = fs::read_to_string(home.config_file()).unwrap()
        + &cluster.succeeds("credential payroll --read-all --out api.token");
    fs::write(home.config_file(), config).unwrap();
    cluster.start(0);

    let secure = format!("--endpoint https://{address} --ca-file api.pem");
    cluster.succeeds(&format!("status {secure} --token-file api.token"));
    cluster.fails(&format!("{PAY} {secure}"), 1, "only callers with a credential");
    cluster.fails(&format!("{PAY} --token-file api.token"), 1, "needs TLS");
    cluster.succeeds(&format!("{PAY} {secure} --token-file api.token"));
}

#[test]
fn a_key_that_is_mistyped_secret_or_zeros_is_refused_before_anything_is_signed_or_founded() {
    let cluster = Cluster::found(&[1000], "");
    let (key, zeros) = (cluster.keygen("new"), "0".repeat(64));
    let mistyped = format!("{}{}", if key.starts_with('0') { '1' } else { '0' }, &key[1..]);
    let secret = fs::read_to_string(cluster.path().join("new.key")).unwrap().trim().to_owned();
    let signing = format!("--as 0 --key operator-0.key --network {zeros} --sequence 0 --sign-to out.json");
    let bank = "--home new --name new --address a:1 --out out.json";
    for line in [
        format!("member rotate-operator-key KEY {signing}"),
        format!("member set-recovery-key KEY {signing}"),
        format!("member recover-operator-key KEY {signing}"),
        format!("governor replace 1 KEY {signing}"),
        format!("validator rotate-node-key KEY {signing}"),
        format!("validator add-observer KEY {signing}"),
        format!("apply {bank} --operator-key KEY"),
        format!("genesis founder {bank} --cosigner cosigner-0.pairing --stake 1 --operator-key KEY"),
        "genesis assemble bank-0.json --name new --governor KEY --out out.json".into(),
    ] {
        let weak = format!("{zeros}.{zeros}{zeros}");
        for (given, why) in [(&mistyped, "does not hold"), (&secret, "no proof"), (&weak, "small order")] {
            let (status, _, said) = crate::command::run(cluster.path(), &line.replace("KEY", given));
            assert!(status != 0 && said.contains(why), "{line}: {said}");
        }
    }
    let (status, _, said) =
        crate::command::run(cluster.path(), &format!("member rotate-client 0 {zeros} {signing}"));
    assert!(status != 0 && said.contains("small order"), "{said}");
    assert!(!cluster.path().join("out.json").exists() && !cluster.path().join("new").exists());
}
