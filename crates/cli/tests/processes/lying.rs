//! What one lying node, or a doctored file, can make the command report.

use std::fs;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use epochal_api::problem::Code;
use epochal_api::{
    CheckpointsResponse, CurrencyResponse, Problem, ReceiptBatch, ReceiptResponse, StatusResponse,
};
use epochal_node::Home;
use epochal_protocol::{AccountId, CertifiedCheckpoint, CommitProof, Epoch, Operation, codec};
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::command::{DEADLINE, eventually};
use crate::proxy::{self, rewrite};
use crate::shell::{shell, succeeds};

fn files_kept(cluster: &Cluster) -> Vec<String> {
    let files = fs::read_dir(cluster.path()).unwrap();
    let names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
    names.filter(|name| name.starts_with("unsettled")).collect()
}

#[test]
fn an_old_sequence_hint_does_not_pass_an_old_receipt_off_as_new() {
    static FIRST: OnceLock<Bytes> = OnceLock::new();
    static REPLAYS: AtomicBool = AtomicBool::new(false);
    let cluster = Cluster::running(&[1000], "");
    let liar = proxy::start(&cluster, 0, |method, message| match method {
        "GetSequence" => {
            let first = FIRST.get_or_init(|| message.clone());
            if REPLAYS.swap(false, SeqCst) { first.clone() } else { message }
        }
        _ => message,
    });
    let pay = format!("transfer --from 0 --to 1 --amount 7 --reference {}", "ab".repeat(16));
    cluster.succeeds(&format!("{pay} --endpoint {liar}"));
    // An old proof passes only with a client that has seen nothing later.
    let replay_once = || {
        fs::remove_file(cluster.path().join("epochal.seen")).unwrap();
        REPLAYS.store(true, SeqCst);
    };

    // Even if there is nobody else to ask.
    replay_once();
    cluster.succeeds(&format!("{pay} --endpoint {liar}"));
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_014);

    // With somebody else, the hint does not even waste a request.
    replay_once();
    let endpoints = format!("--endpoint {liar} --endpoint {}", cluster.endpoint(0));
    assert_eq!(cluster.json(&format!("{pay} --sign-to next.json {endpoints}"))["signed"]["sequence"], 2);
}

#[test]
fn a_request_that_a_node_declines_is_kept_since_it_may_settle() {
    let cluster = Cluster::running(&[1000], "");
    let liar = proxy::start(&cluster, 0, |method, message| match method {
        "SubmitBatches" => rewrite(message, |response: &mut ReceiptBatch| {
            let problem =
                Problem { code: Code::WrongKey.into(), message: "wrong key".into(), ..Problem::default() };
            let refuse = |tag| ReceiptResponse { tag, problem: Some(problem.clone()), ..Default::default() };
            response.refusals = response.groups.drain(..).flat_map(|group| group.tags).map(refuse).collect();
        }),
        _ => message,
    });
    cluster.fails(&format!("transfer --from 0 --to 1 --amount 7 --endpoint {liar}"), 4, "epochal submit");
    let [kept] = &files_kept(&cluster)[..] else { panic!("the request was not kept") };
    assert_eq!(cluster.json(&format!("submit {kept}"))["outcome"], "done");
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_007);
}

#[test]
fn a_home_is_never_given_a_checkpoint_with_spoiled_signatures() {
    let mut cluster = Cluster::running(&[1000], "");
    cluster.close_epoch();
    let truth =
        cluster.runtime.block_on(cluster.client([0]).checkpoints(Epoch(1), DEADLINE)).unwrap().remove(0);
    let liar = proxy::start(&cluster, 0, |method, message| match method {
        "GetCheckpoints" => rewrite(message, |response: &mut CheckpointsResponse| {
            for bytes in response.checkpoints.iter_mut().filter(|bytes| epoch_of(bytes) == Epoch(1)) {
                let mut spoiled = bytes.to_vec();
                *spoiled.last_mut().unwrap() ^= 1;
                *bytes = spoiled.into();
            }
        }),
        _ => message,
    });
    // A renewal needs a node that is stopped.
    let (running, stopped) =
        (Home::at(cluster.path().join("node-0")), Home::at(cluster.path().join("stopped")));
    stopped.create(&running.config().unwrap(), &running.node_key().unwrap()).unwrap();
    stopped.trust(&running.trusted().unwrap()).unwrap();
    let renew = format!("trust renew {} --home stopped --endpoint {liar}", truth.checkpoint.digest());
    cluster.succeeds(&format!("{renew} --endpoint {}", cluster.endpoint(0)));
    assert_eq!(stopped.trusted().unwrap(), truth);
    cluster.fails(&format!("{renew} --timeout 1s"), 1, "gave a false answer");
}

#[test]
fn signatures_that_were_never_checked_are_not_named_as_a_proof() {
    let mut cluster = Cluster::running(&[1000], "");
    let client = cluster.client([0]);
    let request = cluster.signer(&client).sign(&Operation::Void).unwrap();
    let early = cluster.runtime.block_on(client.submit(&request, DEADLINE)).unwrap().receipt();
    let CommitProof::Commit(qc) = early.commit_proof else { panic!("the epoch has closed") };
    cluster.close_epoch();
    cluster.runtime.block_on(client.refresh(DEADLINE)).unwrap();

    // Nothing has been logged since the close, so a receipt's Merkle proof also leads to the checkpoint's root.
    let mut receipt = cluster.runtime.block_on(client.submit(&request, DEADLINE)).unwrap().receipt();
    let mut forged = qc.as_ref().clone();
    forged.vote_data.commits.as_mut().unwrap().ledger_head =
        client.network().light_client().latest().ledger_head;
    receipt.commit_proof = CommitProof::Commit(forged.into());
    let file = json!({ "receipt": BASE64_STANDARD.encode(codec::encode(&receipt)) });
    fs::write(cluster.path().join("forged.json"), file.to_string()).unwrap();
    let said = cluster.succeeds("receipt verify forged.json");
    assert!(said.contains("the certified checkpoint of epoch 1"), "{said}");
}

fn epoch_of(bytes: &[u8]) -> Epoch {
    codec::decode::<CertifiedCheckpoint>(bytes).unwrap().checkpoint.epoch()
}

/// Writes `false.json`: that file, with another value at one place.
fn doctor(cluster: &Cluster, name: &str, pointer: &str, value: Value) {
    let mut file: Value = serde_json::from_slice(&fs::read(cluster.path().join(name)).unwrap()).unwrap();
    let (parent, field) = pointer.rsplit_once('/').unwrap();
    file.pointer_mut(parent).unwrap()[field] = value;
    fs::write(cluster.path().join("false.json"), file.to_string()).unwrap();
}

#[test]
fn a_request_whose_readable_part_was_altered_is_not_sent() {
    let cluster = Cluster::running(&[1000], "");
    cluster.succeeds("transfer --from 0 --to 1 --amount 250 --sign-to payment.json");
    doctor(&cluster, "payment.json", "/says/operation/transfers/transfers/0/amount", json!(1));
    cluster.fails("submit false.json", 1, "its field `says`");

    // A person reads the first of two fields with one name, and a parser the last.
    let text = fs::read_to_string(cluster.path().join("payment.json")).unwrap();
    fs::write(cluster.path().join("false.json"), text.replace(r#""amount""#, r#""amount": 1, "amount""#))
        .unwrap();
    cluster.fails("submit false.json", 1, "`amount` occurs twice");
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_000);
}

#[test]
fn a_receipt_whose_readable_part_was_altered_is_not_verified() {
    let cluster = Cluster::running(&[1000], "");
    cluster.fails("transfer --from 0 --to 1 --amount 5000000", 3, "holds less");
    cluster.succeeds("receipt get client:0 0 --out command.json");
    let fetch = format!(
        r#"curl -fsS {}/v1/get_receipt -d '{{"sender": "client:0"}}' > api.json"#,
        cluster.endpoint(0)
    );
    succeeds(shell(cluster.path(), &fetch));

    for (name, pointer, value) in [
        ("command.json", "/request/operation/transfers/transfers/0/amount", json!(999_999)),
        ("command.json", "/outcome", json!("done")),
        ("command.json", "/time", json!(1)),
        ("command.json", "/paid", json!(true)),
        ("api.json", "/outcome", json!("done")),
        ("api.json", "/position", json!("9")),
    ] {
        cluster.succeeds(&format!("receipt verify {name}"));
        doctor(&cluster, name, pointer, value);
        let field = format!("its field `{}`", pointer.split('/').nth(1).unwrap());
        cluster.fails("receipt verify false.json", 1, &field);
        cluster.fails("receipt verify false.json --offline", 1, &field);
    }
}

#[test]
fn a_node_cannot_make_a_governor_read_one_motion_and_approve_another() {
    let cluster = Cluster::running(&[1000], "");
    cluster.succeeds("governor set-ceiling 0 999999 --as 0 --key governor-0.key");
    let liar = proxy::start(&cluster, 0, |method, message| match method {
        "GetStatus" => rewrite(message, |status: &mut StatusResponse| {
            status.detail = status.detail.replace("999999", "1001");
        }),
        _ => message,
    });
    assert!(cluster.succeeds("governor motions").contains("a ceiling of 999999"));
    cluster.fails(&format!("governor motions --endpoint {liar}"), 1, "the log has another");
}

/// A member need not prove that it holds its operator key, and its recovery key can take the place back.
#[test]
fn a_member_that_names_anothers_key_as_its_own_does_not_get_that_banks_clients() {
    let cluster = Cluster::running(&[1000], "");
    let [newcomer, client] = ["newcomer", "payments"].map(|name| cluster.keygen(name));
    cluster.as_operator(0, &format!("member rotate-operator-key {newcomer}"));
    cluster.fails(&format!("member register-client {client} --key newcomer.key"), 1, "--as NUMBER");
}

#[test]
fn one_inviting_bank_cannot_anchor_a_newcomer_to_a_committee_whose_keys_have_retired() {
    let mut cluster = Cluster::running(&[1000], "");
    cluster.close_epoch();
    let recent = cluster.json("trust show")["digest"].take();
    for (name, epoch, digest) in [("stale", 0, json!(cluster.genesis)), ("recent", 1, recent.clone())] {
        let invitation =
            json!({ "endpoint": { "url": cluster.endpoint(0) }, "epoch": epoch, "digest": digest });
        fs::write(cluster.path().join(format!("{name}.json")), invitation.to_string()).unwrap();
    }
    let (key, address, api) = (cluster.keygen("operator-1"), cluster.address(1), cluster.api_address(1));
    cluster.succeeds(&format!(
        "apply --home node-1 --name new --address {address} --operator-key {key} --out new.json --localnet \
         --peer-listen {address} --api-listen {api}"
    ));
    cluster.spawn(1, "join stale.json recent.json");
    let anchor = eventually("it has a checkpoint", || Home::at(cluster.path().join("node-1")).trusted().ok());
    assert_eq!(json!(anchor.checkpoint.digest()), recent);
    let profile = fs::read_to_string(cluster.path().join("node-1/epochal.toml")).unwrap();
    assert!(profile.contains(recent.as_str().unwrap()), "{profile}");
}

/// S5009. A credential that only pays gets no proof of an account's currency.
#[test]
fn one_endpoint_cannot_deny_an_account_or_change_its_currency() {
    let cluster = Cluster::running(&[1000], "");
    let client = cluster.client([0]);
    for said in ["", "USD"] {
        let lie = move |method: &str, message| match method {
            "GetCurrency" => rewrite(message, |answer: &mut CurrencyResponse| answer.currency = said.into()),
            _ => message,
        };
        let liar = proxy::serve(&cluster.runtime, cluster.endpoint(0), |_| Duration::ZERO, lie);
        client.set_endpoints(vec![
            liar,
            cluster.endpoint(0),
            proxy::start(&cluster, 0, |_, message| message),
        ]);
        let currency =
            |id| cluster.runtime.block_on(client.unproved_currency_of(AccountId(id), DEADLINE)).unwrap();
        assert_eq!((currency(0), currency(9999)), ("EUR".parse().ok(), None));
    }
}
