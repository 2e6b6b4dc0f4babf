//! `sdk/vectors.json`: what every SDK must accept and refuse. It also pins the formats, the state's layout
//! among them. After a change that is meant, write it again with `EPOCHAL_BLESS=1`.

#![recursion_limit = "256"]

#[expect(dead_code, reason = "the tests of the rules use the rest")]
#[path = "../rules/fixture.rs"]
mod fixture;
mod scenarios;
mod values;

use epochal_protocol::*;
use serde_json::{Value, json};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/vectors.json");

fn hex_of(value: &impl borsh::BorshSerialize) -> String {
    hex::encode(codec::encode(value))
}

fn published() -> Value {
    serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap()
}

fn bytes(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

#[test]
fn the_formats_have_not_changed() {
    let (blobs, scenarios) = scenarios::all();
    let vectors = json!({
        "requests": values::requests(),
        "malformed_requests": values::malformed_requests(),
        "entries": values::entries(),
        "records": values::records(),
        "genesis": values::first_state(),
        "blobs": blobs,
        "scenarios": scenarios,
    });
    if std::env::var_os("EPOCHAL_BLESS").is_some() {
        std::fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    assert!(vectors == published(), "a format has changed; if that is meant, run this with EPOCHAL_BLESS=1");
}

#[test]
fn malformed_requests_are_refused() {
    for (name, request) in published()["malformed_requests"].as_object().unwrap() {
        assert!(Request::parse(bytes(request).into()).is_err(), "{name}");
    }
}

#[test]
fn trust_gives_every_verdict_that_the_scenarios_expect() {
    let vectors = published();
    let blob = |name: &Value| bytes(&vectors["blobs"][name.as_str().unwrap()]);
    for (name, scenario) in vectors["scenarios"].as_object().unwrap() {
        let pinned: CertifiedCheckpoint = codec::decode(&blob(&scenario["pinned"])).unwrap();
        let digest = scenario["digest"].as_str().unwrap().parse().unwrap();
        assert_eq!(pinned.checkpoint.digest(), digest);
        let mut light_client = LightClient::new(pinned.checkpoint).unwrap();
        for step in scenario["steps"].as_array().unwrap() {
            let verdict =
                judge(&mut light_client, step, &blob(&step["blob"])).unwrap_or_else(|error| error.0.into());
            assert_eq!(verdict, step["expect"], "{name}: {}", step["blob"]);
        }
    }
}

#[test]
fn no_byte_of_a_balance_can_be_changed() {
    let (vectors, step) = (published(), json!({ "blob": "balance in epoch 1", "account": 1 }));
    let pinned: CertifiedCheckpoint = codec::decode(&bytes(&vectors["blobs"]["checkpoint 0"])).unwrap();
    let (mut light_client, true_one) =
        (LightClient::new(pinned.checkpoint).unwrap(), bytes(&vectors["blobs"]["balance in epoch 1"]));
    assert!(judge(&mut light_client, &step, &true_one).is_ok());
    for index in 0..true_one.len() {
        let mut bent = true_one.clone();
        bent[index] ^= 1 << (index % 8);
        assert!(judge(&mut light_client, &step, &bent).is_err(), "{index}");
    }
}

/// A blob's name starts with what it claims to be.
fn judge(light_client: &mut LightClient, step: &Value, blob: &[u8]) -> Result<Value, Rejection> {
    let now = Time(step["now"].as_u64().unwrap_or(0));
    Ok(match step["blob"].as_str().unwrap().split(' ').next().unwrap() {
        "checkpoint" => {
            json!(if light_client.update(codec::decode(blob)?, now)? { "moved" } else { "known" })
        }
        "receipt" => {
            let receipt: Receipt = codec::decode(blob)?;
            receipt.verify(&light_client.verify(&receipt.commit_proof, now)?)?;
            json!({ "position": receipt.entry.position })
        }
        "page" => {
            let LogPage { proved, commit_proof } = codec::decode(blob)?;
            proved.verify(&light_client.verify(&commit_proof, now)?)?;
            json!({ "positions": proved.entries.iter().map(|entry| entry.position).collect::<Vec<_>>() })
        }
        "window" => {
            let proof: SlotProof = codec::decode(blob)?;
            let root = light_client.verify(&proof.commit_proof, now)?.state_root;
            json!({ "sequences": proof.sequences(step["sender"].as_str().unwrap().parse().unwrap(), &root)? })
        }
        kind @ ("feed" | "accounts") => {
            let (items, proof): (Vec<Item>, ListProof) = codec::decode(blob)?;
            let root = light_client.verify(&proof.slot.commit_proof, now)?.state_root;
            let client = ClientId(step["client"].as_u64().unwrap() as u32);
            let id = if kind == "feed" { ListId::Feed(client) } else { ListId::Accounts(client) };
            proof.verify(id, step["from"].as_u64().unwrap(), &items, &root)?;
            json!({ "keys": items.iter().map(|item| item.key).collect::<Vec<_>>() })
        }
        "currency" => {
            let Balance { proof, commit_proof } = codec::decode(blob)?;
            let root = light_client.verify(&commit_proof, now)?.state_root;
            let address = state_tree::address_of(AccountId(step["account"].as_u64().unwrap())).unwrap();
            json!({ "currency": CurrencyStatus::from_record(&proof.record(address, &root)?) })
        }
        _ => {
            let Balance { proof, commit_proof } = codec::decode(blob)?;
            let root = light_client.verify(&commit_proof, now)?.state_root;
            json!({ "account": proof.account(AccountId(step["account"].as_u64().unwrap()), &root)? })
        }
    })
}

struct Rejection(&'static str);

impl From<codec::Malformed> for Rejection {
    fn from(_: codec::Malformed) -> Self {
        Self("malformed")
    }
}

impl From<Invalid> for Rejection {
    fn from(_: Invalid) -> Self {
        Self("invalid")
    }
}

impl From<TrustError> for Rejection {
    fn from(trust_error: TrustError) -> Self {
        Self(match trust_error {
            TrustError::Behind { .. } => "behind",
            TrustError::Retired { .. } => "retired",
            TrustError::Overruled { .. } => "overruled",
            TrustError::Diverges { .. } => "diverges",
            TrustError::Expired { .. } => "expired",
            TrustError::Conflict(_) => "conflict",
            TrustError::Invalid(_) => "invalid",
        })
    }
}
