//! A made-up run of blocks, and the entries and ledger heads that a ledger in memory makes of them.

use std::sync::{Arc, LazyLock};

use epochal_ledger::{AccountRun, Founder, Genesis, GenesisClient, Rules, Tip};
use epochal_protocol::log_tree::{Frontier, NewNodes, RangeProof};
use epochal_protocol::*;

pub const BLOCKS: usize = 24;
pub const CLIENTS: u32 = 3;
const ACCOUNTS: u64 = 900;

pub static CHAIN: LazyLock<Chain> = LazyLock::new(|| Chain::new(genesis(), false));
/// Another log of the same network, as retired keys could sign it. Each block has its requests in the opposite order.
pub static RIVAL: LazyLock<Chain> = LazyLock::new(|| Chain::new(genesis(), true));
/// The log of another network.
pub static TRIAL: LazyLock<Chain> =
    LazyLock::new(|| Chain::new(Genesis { name: "trial".into(), ..genesis() }, false));

pub struct Chain {
    pub genesis: Genesis,
    pub checkpoint: Checkpoint,
    /// The block at height `h` is at `h - 1`.
    pub blocks: Vec<Block>,
    /// By height, from 0.
    pub tips: Vec<Tip>,
    pub entries: Vec<Entry>,
    commit_proofs: Vec<CommitProof>,
    tree: NewNodes,
}

pub fn key(n: u32) -> SecretKey {
    SecretKey::from_seed(&[n as u8; 32])
}

pub fn voting_key(n: u8) -> VotingSecret {
    VotingSecret::from_seed(&[n; 64])
}

pub fn genesis() -> Genesis {
    let currency = "EUR".parse().unwrap();
    Genesis {
        name: "storage".into(),
        time: Time(1),
        version: 1,
        directory: Default::default(),
        tags: None,
        predecessor: None,
        term_seconds: None,
        rules: Rules {
            epoch_seconds: 3600,
            trusting_seconds: 7200,
            unbonding_seconds: 14400,
            stake_currency: currency,
            min_stake: Stake(1),
            ..Rules::default()
        },
        governors: vec![key(100).public()],
        governor_threshold: 1,
        currencies: Vec::new(),
        founders: vec![Founder {
            name: "bank".into(),
            operator_key: key(101).public(),
            node_key: key(102).public(),
            voting_key: voting_key(1).public(),
            possession: voting_key(1).prove_possession(NetworkId::ZERO, MemberId(0), Epoch(0)),
            address: "localhost:1".into(),
            stake: Stake(1000),
            ceiling: None,
        }],
        clients: (0..CLIENTS).map(|n| GenesisClient { member: MemberId(0), key: key(n).public() }).collect(),
        accounts: vec![AccountRun {
            count: ACCOUNTS,
            balance: 100,
            currency,
            first_owner: ClientId(0),
            owners: CLIENTS,
        }],
    }
}

/// Some are refused for want of funds.
pub fn transfer(network: NetworkId, n: u64) -> Request {
    let from = n * 37 % ACCOUNTS;
    let client = (from % u64::from(CLIENTS)) as u32;
    let id = RequestId { sender: Sender::Client(ClientId(client)), sequence: Sequence((n / 3) ^ 1) };
    let (from, to) = (AccountId(from), AccountId(n * 101 % ACCOUNTS));
    let transfers = vec![Transfer { from, to, amount: 1 + n * 13 % 120, reference: Reference::ZERO }];
    Request::sign(network, &key(client), id, &Operation::Transfers { all_or_nothing: false, transfers })
        .unwrap()
}

/// Signed by the one founder.
fn qc(committee: &Committee, commit: Commit) -> Qc {
    let block = BlockRef { height: Height(0), id: BlockId::ZERO };
    let vote_data = VoteData { epoch: Epoch(1), view: View(1), block, last: false, commits: Some(commit) };
    let share = voting_key(1).share(&vote_data.message(committee));
    SignatureAggregator::new(vote_data)
        .add(committee, SeatIndex(0), &share, &mut Default::default())
        .unwrap()
        .into_inner()
}

impl Chain {
    fn new(genesis: Genesis, is_reversed: bool) -> Self {
        let (checkpoint, mut ledger) = genesis.in_memory().unwrap();
        let (mut blocks, mut tips, mut entries) = (Vec::new(), vec![ledger.tip().clone()], Vec::new());
        let (committee, mut commit_proofs, mut sent) =
            (checkpoint.next_committee().unwrap(), Vec::new(), 0u64);
        for height in 1..=BLOCKS as u64 {
            // Some blocks are empty, some repeat a request, and one is late enough to open the roll call.
            let fresh = height * 7 % 5 * 6;
            let numbers =
                (sent..sent + fresh).flat_map(|n| [Some(n), (n % 11 == 3).then_some(n / 2)]).flatten();
            let mut requests: Vec<_> = numbers.map(|n| transfer(checkpoint.network, n)).collect();
            if is_reversed {
                requests.reverse();
            }
            sent += fresh;
            let payload = Payload::new(&requests);
            let header = Header {
                epoch: Epoch(1),
                view: View(1),
                height: Height(height),
                parent: BlockId::ZERO,
                time: Time(height * 200_000_000),
                last: false,
                confirm: false,
                justify: Qc::root(&committee).into_inner(),
                payload_hash: payload.hash(),
                payload_len: payload.bytes().len() as u32,
                coding: None,
            };
            entries.extend(ledger.execute(header.epoch, header.time, &requests).unwrap().entries);
            ledger.commit().unwrap();
            tips.push(ledger.tip().clone());
            let commit = Commit { block: header.reference(), ledger_head: ledger.tip().ledger_head };
            commit_proofs.push(CommitProof::Commit(Arc::new(qc(&committee, commit))));
            blocks.push(Block { proposal: Proposal { header, signature: Signature::ZERO }, payload });
        }
        let mut tree = NewNodes::new(Frontier::default());
        entries.iter().for_each(|entry| tree.push(entry.hash()));
        Self { genesis, checkpoint, blocks, tips, entries, commit_proofs, tree }
    }

    pub fn ledger_head(&self, height: usize) -> LedgerHead {
        self.tips[height].ledger_head
    }

    pub fn commit_proof(&self, height: usize) -> CommitProof {
        self.commit_proofs[height - 1].clone()
    }

    /// A checkpoint as far as storage cares, which is only that it has an epoch.
    pub fn checkpoint(&self, epoch: u64) -> Arc<CertifiedCheckpoint> {
        let mut checkpoint = self.checkpoint.clone();
        checkpoint.ledger_head.epoch = Epoch(epoch);
        Arc::new(CertifiedCheckpoint { checkpoint, quorum: QuorumSignature::NONE })
    }

    /// What a peer would send, under a log of length `under`.
    pub fn proved_entries(&self, from: Position, until: Position, under: u64) -> ProvedEntries {
        let leaves = from.0 - 1..until.0 - 1;
        let proof = RangeProof::build(leaves.clone(), under, |subtree| self.tree.get(subtree).ok_or(()));
        ProvedEntries {
            entries: self.entries[leaves.start as usize..leaves.end as usize].to_vec(),
            proof: proof.unwrap(),
        }
    }
}
