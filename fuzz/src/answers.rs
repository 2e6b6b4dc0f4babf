//! What a client is told: receipts, pages of the log, balances, windows and lists.

use std::sync::{Arc, LazyLock};

use epochal_protocol::log_tree::RangeProof;
use epochal_protocol::*;

use crate::decode;
use crate::network::{NETWORK, NOW};

static LIGHT_CLIENT: LazyLock<LightClient> =
    LazyLock::new(|| LightClient::new(NETWORK.checkpoint.clone()).unwrap());

const OWNED: ListId = ListId::Accounts(ClientId(0));
static OWNED_ITEMS: LazyLock<Vec<Item>> = LazyLock::new(|| {
    let mut ledger = NETWORK.ledger();
    let all = (0..ledger.accounts()).map(AccountId);
    all.filter(|id| ledger.account(*id).unwrap().unwrap().owner == ClientId(0)).map(Item::account).collect()
});

pub fn feed(bytes: &[u8]) {
    let (truth, genesis) = (&NETWORK.first_block, &NETWORK.checkpoint.ledger_head);
    // Each proof is also tried under the statement that its sender claims, which may be anything.
    if let Some(receipt) = decode::<Receipt>(bytes) {
        assert!(receipt.verify(&truth.ledger_head).is_err() || truth.entries.contains(&receipt.entry));
        let _ = receipt.commit_proof.ledger_head().map(|claimed| receipt.verify(claimed));
        let _ = serde_json::to_string(&receipt.entry);
    }
    if let Some(LogPage { proved, commit_proof }) = decode(bytes) {
        let is_true = || truth.entries.windows(proved.entries.len()).any(|entries| entries == proved.entries);
        assert!(proved.verify(&truth.ledger_head).is_err() || is_true());
        let _ = commit_proof.ledger_head().map(|claimed| proved.verify(claimed));
    }
    if let Some(Balance { proof, .. }) = decode(bytes)
        && let Ok(account) = proof.account(AccountId(1), &genesis.state_root)
    {
        assert_eq!(account.map(|account| account.balance), Some(100));
    }
    if let Some(proof) = decode::<SlotProof>(bytes) {
        let used = proof.sequences(Sender::Client(ClientId(0)), &genesis.state_root);
        assert!(used.is_err() || used == Ok(Some(Sequences { floor: Sequence(0), next: Sequence(0) })));
        // A quorum of stolen keys could certify any header.
        let header = &proof.header;
        let _ =
            proof.list(OWNED, &state_tree::climb(Domain::STATE_LEAF.hash(&*header.leaf), 0, &header.path));
    }
    if let Some((items, proof)) = decode::<(Vec<Item>, ListProof)>(bytes)
        && proof.verify(OWNED, 0, &items, &genesis.state_root).is_ok()
    {
        assert!(!items.is_empty() && OWNED_ITEMS.starts_with(&items));
    }
    if let Some(ledger_head) =
        decode::<CommitProof>(bytes).and_then(|commit_proof| LIGHT_CLIENT.verify(&commit_proof, NOW).ok())
    {
        assert!(ledger_head == truth.ledger_head || ledger_head == *genesis);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (truth, commit_proof) =
        (&NETWORK.first_block, CommitProof::Commit(Arc::new(NETWORK.certify(&NETWORK.vote_data()))));
    let prove =
        |leaves| RangeProof::build(leaves, 5, |subtree| truth.new_nodes.get(subtree).ok_or(())).unwrap();
    let proved = ProvedEntries { entries: truth.entries[1..3].to_vec(), proof: prove(1..3) };
    let proof = NETWORK.ledger().prove(&[AccountId(1)]).unwrap().remove(0).unwrap();
    let slot = |slot| NETWORK.ledger().prove_slot(slot, commit_proof.clone()).unwrap();
    vec![
        codec::encode(&slot(Slot::Window(Sender::Client(ClientId(0))))),
        codec::encode(&(
            &*OWNED_ITEMS,
            ListProof { slot: slot(Slot::List(OWNED)), previous: None, path: Vec::new() },
        )),
        codec::encode(&Receipt {
            entry: truth.entries[2].clone(),
            proof: prove(2..3),
            commit_proof: commit_proof.clone(),
        }),
        codec::encode(&LogPage { proved, commit_proof: commit_proof.clone() }),
        codec::encode(&Balance {
            proof,
            commit_proof: CommitProof::Checkpoint(Arc::new(NETWORK.checkpoint.ledger_head)),
        }),
        codec::encode(&commit_proof),
    ]
}
