//! A log with real proofs and seals, kept by a committee of one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use epochal_protocol::log_tree::{Frontier, Growth, RangeProof};
use epochal_protocol::state_tree::{DEPTH, FIRST_ACCOUNT, LEAF_BYTES, LeafProof, RECORDS_PER_LEAF, climb};
use epochal_protocol::*;

pub const NETWORK: NetworkId = NetworkId([7; 32]);

/// A clone is a fork, with all the keys.
#[derive(Clone)]
pub struct History {
    pub entries: Vec<Entry>,
    pub checkpoints: Vec<CertifiedCheckpoint>,
    tree: Growth,
    seal: Seal,
}

fn voting_key(epoch: Epoch) -> VotingSecret {
    VotingSecret::from_seed(&[epoch.0 as u8; 64])
}

pub fn now() -> Time {
    Time(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap()
}

/// Account 0 holds as much as the log has entries.
fn state(position: Position) -> (LeafProof, Hash) {
    let account = Account { balance: position.0, owner: ClientId(0), currency: "EUR".parse().unwrap() };
    let mut proof = LeafProof { leaf: Box::new([0; LEAF_BYTES]), path: vec![Hash::ZERO; DEPTH] };
    proof.leaf[..32].copy_from_slice(&account.to_record());
    let root = climb(Domain::STATE_LEAF.hash(&*proof.leaf), FIRST_ACCOUNT / RECORDS_PER_LEAF, &proof.path);
    (proof, root)
}

fn statement(epoch: Epoch, log: &Frontier) -> Statement {
    let position = Position(log.leaves());
    let (log_root, state_root) = (log.root(), state(position).1);
    Statement { epoch, position, time: now(), log_root, state_root, effects_hash: Hash::ZERO }
}

fn checkpoint(statement: Statement, previous: Hash) -> Checkpoint {
    let seat = Seat {
        member: MemberId(0),
        stake: Stake(1),
        voting_key: voting_key(statement.epoch.next()).public(),
        node_key: PublicKey::ZERO,
        address: "bank:1".into(),
    };
    Checkpoint {
        network: NETWORK,
        statement,
        next: vec![seat],
        next_version: 1,
        trusting_seconds: 3600,
        previous,
    }
}

impl History {
    pub fn new() -> Self {
        let statement = statement(Epoch(0), &Frontier::default());
        let genesis = CertifiedCheckpoint {
            checkpoint: checkpoint(statement, Hash::ZERO),
            quorum: QuorumSignature::NONE,
        };
        let (tree, seal) = (Growth::new(Frontier::default()), Seal::Checkpoint(Arc::new(statement)));
        Self { entries: Vec::new(), checkpoints: vec![genesis], tree, seal }
    }

    pub fn latest(&self) -> &Checkpoint {
        &self.checkpoints.last().unwrap().checkpoint
    }

    pub fn epoch(&self) -> Epoch {
        self.latest().epoch().next()
    }

    pub fn position(&self) -> Position {
        Position(self.entries.len() as u64)
    }

    /// One block.
    pub fn commit(&mut self, requests: impl IntoIterator<Item = Request>) {
        requests
            .into_iter()
            .for_each(|request| self.push(Content::Request { request, outcome: Outcome::Done }));
        let block = BlockRef { height: Height(1), id: BlockId::ZERO };
        let commits = Some(Commit { block, statement: statement(self.epoch(), self.tree.after()) });
        let ballot = Ballot { epoch: self.epoch(), view: View(1), block, last: false, commits };
        self.seal = Seal::Commit(Arc::new(self.certify(ballot)));
    }

    pub fn close(&mut self) {
        self.push(Content::RollCall);
        let statement = statement(self.epoch(), self.tree.after());
        self.checkpoints.push(self.certify(checkpoint(statement, self.latest().digest())));
        self.seal = Seal::Checkpoint(Arc::new(statement));
    }

    pub fn receipt(&self, position: Position) -> Receipt {
        let LogPage { mut excerpt, seal } = self.page(position, 1);
        Receipt { entry: excerpt.entries.remove(0), proof: excerpt.proof, seal }
    }

    pub fn page(&self, from: Position, limit: u64) -> LogPage {
        let leaves = from.0 - 1..self.position().0.min(from.0 - 1 + limit);
        let entries = self.entries[leaves.start as usize..leaves.end as usize].to_vec();
        let proof = RangeProof::build(leaves, self.position().0, |subtree| self.tree.get(subtree).ok_or(()));
        LogPage { excerpt: Excerpt { entries, proof: proof.unwrap() }, seal: self.seal.clone() }
    }

    pub fn balance(&self) -> Balance {
        Balance { proof: state(self.position()).0, seal: self.seal.clone() }
    }

    fn push(&mut self, content: Content) {
        let entry = Entry { position: self.position().next(), epoch: self.epoch(), time: now(), content };
        self.tree.push(entry.hash());
        self.entries.push(entry);
    }

    fn certify<T: Certifiable>(&self, subject: T) -> T::Certificate {
        let committee = self.latest().next_committee().unwrap();
        let share = voting_key(self.epoch()).share(&subject.message(&committee));
        Tally::new(subject).add(&committee, SeatIndex(0), &share, &mut BTreeSet::new()).unwrap().into_inner()
    }
}
