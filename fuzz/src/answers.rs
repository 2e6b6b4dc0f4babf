//! What a client is told: receipts, pages of the log and balances.

use std::sync::{Arc, LazyLock};

use epochal_protocol::log_tree::RangeProof;
use epochal_protocol::*;

use crate::decode;
use crate::network::{NETWORK, NOW};

static TRUST: LazyLock<Trust> = LazyLock::new(|| Trust::new(NETWORK.checkpoint.clone()).unwrap());

pub fn feed(bytes: &[u8]) {
    let (truth, genesis) = (&NETWORK.first_block, &NETWORK.checkpoint.statement);
    // Each proof is also tried under the statement that its sender claims, which may be anything.
    if let Some(receipt) = decode::<Receipt>(bytes) {
        assert!(receipt.verify(&truth.statement).is_err() || truth.entries.contains(&receipt.entry));
        let _ = receipt.seal.statement().map(|claimed| receipt.verify(claimed));
        let _ = serde_json::to_string(&receipt.entry);
    }
    if let Some(LogPage { excerpt, seal }) = decode(bytes) {
        let is_true =
            || truth.entries.windows(excerpt.entries.len()).any(|entries| entries == excerpt.entries);
        assert!(excerpt.verify(&truth.statement).is_err() || is_true());
        let _ = seal.statement().map(|claimed| excerpt.verify(claimed));
    }
    if let Some(Balance { proof, .. }) = decode(bytes)
        && let Ok(account) = proof.account(AccountId(1), &genesis.state_root)
    {
        assert_eq!(account.map(|account| account.balance), Some(100));
    }
    if let Some(statement) = decode::<Seal>(bytes).and_then(|seal| TRUST.open(&seal, NOW).ok()) {
        assert!(statement == truth.statement || statement == *genesis);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (truth, seal) = (&NETWORK.first_block, Seal::Commit(Arc::new(NETWORK.certify(&NETWORK.ballot()))));
    let prove = |leaves| RangeProof::build(leaves, 5, |subtree| truth.growth.get(subtree).ok_or(())).unwrap();
    let excerpt = Excerpt { entries: truth.entries[1..3].to_vec(), proof: prove(1..3) };
    let proof = NETWORK.ledger().prove(&[AccountId(1)]).unwrap().remove(0).unwrap();
    vec![
        codec::encode(&Receipt { entry: truth.entries[2].clone(), proof: prove(2..3), seal: seal.clone() }),
        codec::encode(&LogPage { excerpt, seal: seal.clone() }),
        codec::encode(&Balance { proof, seal: Seal::Checkpoint(Arc::new(NETWORK.checkpoint.statement)) }),
        codec::encode(&seal),
    ]
}
