//! The client API's protobuf and JSON, a genesis file, a signing folder, and values typed as text.

use epochal_api as api;
use epochal_consensus::cosigning::{self, Halves, InMemory};
use epochal_consensus::{Keyring, SigningRecord};
use epochal_ledger::Genesis;
use epochal_protocol::*;
use prost::Message;

use crate::decode;
use crate::network::{NETWORK, payment};

fn call<T: Message + Default + serde::Serialize + serde::de::DeserializeOwned>(bytes: &[u8]) {
    for value in [T::decode(bytes).ok(), serde_json::from_slice(bytes).ok()].into_iter().flatten() {
        let _ = (value.encode_to_vec(), serde_json::to_string(&value));
    }
}

pub fn feed(bytes: &[u8]) {
    let calls = [
        call::<api::SubmitRequest>,
        call::<api::GetReceiptRequest>,
        call::<api::GetBalanceRequest>,
        call::<api::GetLogRequest>,
        call::<api::GetCheckpointsRequest>,
        call::<api::GetSequenceRequest>,
        call::<api::GetDirectoryRequest>,
        call::<api::ReceiptResponse>,
        call::<api::BalanceResponse>,
        call::<api::LogResponse>,
        call::<api::CheckpointsResponse>,
        call::<api::SequenceResponse>,
        call::<api::StatusResponse>,
    ];
    calls.iter().for_each(|call| call(bytes));

    let is_small = |genesis: &Genesis| genesis.accounts.iter().all(|run| run.count < 1000);
    let _ = serde_json::from_slice(bytes).ok().filter(is_small).map(|genesis| genesis.in_memory());
    let _ = (Keyring::decode(bytes), Keyring::decode_format_2(bytes), decode::<SigningRecord>(bytes));
    let _ = (Halves::decode(bytes), decode::<cosigning::Answer>(bytes));
    let _ = decode(bytes).map(|request| InMemory::new(Default::default()).exchange(&request));
    if let Ok(text) = str::from_utf8(bytes) {
        let _ = (
            text.parse::<Sender>(),
            text.parse::<Currency>(),
            text.parse::<Hash>(),
            text.parse::<Evidence>(),
        );
        let _ = serde_json::from_str::<Operation>(text);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let request = payment(NETWORK.id(), 0);
    let submit = api::SubmitRequest { request: request.bytes().clone(), ..Default::default() };
    let refused = api::ReceiptResponse { problem: Some(api::Problem::default()), ..Default::default() };
    let (keyring, record) = Keyring::founding(NETWORK.checkpoint.clone(), NETWORK.voting_keys[0].clone());
    vec![
        submit.encode_to_vec(),
        refused.encode_to_vec(),
        serde_json::to_vec(&submit).unwrap(),
        serde_json::to_vec(&request.operation()).unwrap(),
        serde_json::to_vec(&NETWORK.genesis).unwrap(),
        keyring.encode().to_vec(),
        codec::encode(&record),
        NETWORK.evidence().to_string().into(),
        "operator:2".into(),
        "EUR".into(),
    ]
}
