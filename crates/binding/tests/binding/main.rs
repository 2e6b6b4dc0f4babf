//! The binding as a host sees it. Calls that need validators are tested through the hosts, in `sdk/`.

mod queue;
mod vectors;

use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use epochal_protocol::codec::decode;

fn in_sdk(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../sdk").join(name)
}

/// One of the blobs that every SDK's tests read.
fn blob<T: BorshDeserialize>(name: &str) -> T {
    let all: serde_json::Value =
        serde_json::from_slice(&std::fs::read(in_sdk("vectors.json")).unwrap()).unwrap();
    decode(&hex::decode(all["blobs"][name].as_str().unwrap()).unwrap()).unwrap()
}
