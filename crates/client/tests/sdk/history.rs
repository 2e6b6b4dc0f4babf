//! A log with real Merkle proofs and commit proofs, kept by a committee of one unless a test seats more.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use epochal_protocol::log_tree::{Frontier, NewNodes, RangeProof};
use epochal_protocol::state_tree::{DEPTH, LEAF_BYTES, LeafProof, RECORDS_PER_LEAF, climb, supply_account};
use epochal_protocol::*;

pub const NETWORK: NetworkId = NetworkId([7; 32]);
/// An epoch is overdue after twice this.
pub const EPOCH_SECONDS: u64 = 600;

/// A clone is a fork, with all the keys.
#[derive(Clone)]
pub struct History {
    pub entries: Vec<Entry>,
    pub checkpoints: Vec<CertifiedCheckpoint>,
    /// The members that the next close seats.
    pub seated: Vec<u32>,
    /// The directory, which the next block proves.
    pub listings: Vec<MemberListing>,
    tree: NewNodes,
    commit_proof: CommitProof,
}

fn voting_key(epoch: Epoch, member: u32) -> VotingSecret {
    VotingSecret::from_seed(&std::array::from_fn(|nth| {
        epoch.0 as u8 ^ if nth < 32 { member as u8 } else { 0 }
    }))
}

pub fn now() -> Time {
    Time(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap()
}

/// Account 0 holds as much as the log has entries. There are eight clients, whose windows are empty, in the second leaf.
/// Its zeros serve as their member's slot too. Returns the proofs of the header, that leaf, the directory's and the account's, and the root.
fn state(position: Position, listings: &[MemberListing]) -> ([LeafProof; 4], Hash) {
    let [mut header, mut windows, mut directory, mut accounts] = [(); 4].map(|()| empty_leaf());
    let account = Account::new(position.0, ClientId(0), "EUR".parse().unwrap());
    accounts.leaf[..32].copy_from_slice(&account.to_record());
    header.leaf[..40]
        .copy_from_slice(&codec::encode(&[8u64, 1].map(|slots| (slots, vec![RECORDS_PER_LEAF]))));
    // An empty table of governors comes before the rules.
    header.leaf[52..60].copy_from_slice(&EPOCH_SECONDS.to_le_bytes());
    // The protocol version follows the third table, which is empty, and the rules.
    header.leaf[168..172].copy_from_slice(&u32::from(epochal_protocol::TAGS_FROM_VERSION).to_le_bytes());
    directory.leaf[LEAF_BYTES - 32..]
        .copy_from_slice(&directory_digest(None, &digests(listings), &[], None).0);
    let top =
        |proof: &LeafProof, levels| climb(Domain::STATE_LEAF.hash(&*proof.leaf), 0, &proof.path[..levels]);
    (header.path[0], windows.path[0]) = (top(&windows, 0), top(&header, 0));
    header.path[2] = climb(
        Domain::STATE_LEAF.hash(&*directory.leaf),
        DIRECTORY_RECORD / RECORDS_PER_LEAF,
        &directory.path[..2],
    );
    (windows.path[2], directory.path[2]) = (header.path[2], top(&header, 2));
    [header.path[3], windows.path[3], directory.path[3]] = [top(&empty_leaf(), 3); 3];
    let (lower, upper) = (top(&header, DEPTH - 1), top(&accounts, DEPTH - 1));
    (header.path[DEPTH - 1], windows.path[DEPTH - 1], accounts.path[DEPTH - 1]) = (upper, upper, lower);
    directory.path[DEPTH - 1] = upper;
    ([header, windows, directory, accounts], Domain::STATE_NODE.join(&lower, &upper))
}

fn empty_leaf() -> LeafProof {
    LeafProof { leaf: Box::new([0; LEAF_BYTES]), path: vec![Hash::ZERO; DEPTH] }
}

fn digests(listings: &[MemberListing]) -> Vec<Hash> {
    listings.iter().map(|listing| Domain::LISTING.digest(listing)).collect()
}

fn ledger_head(epoch: Epoch, log: &Frontier, listings: &[MemberListing]) -> LedgerHead {
    let position = Position(log.leaves());
    let (log_root, state_root) = (log.root(), state(position, listings).1);
    LedgerHead { epoch, position, time: now(), log_root, state_root, effects_hash: Hash::ZERO }
}

/// It has twice the stake of any other member.
pub const LARGE_BANK: u32 = 10;

fn checkpoint(ledger_head: LedgerHead, previous: Hash, seated: &[u32]) -> Checkpoint {
    let seat = |&member: &u32| Seat {
        member: MemberId(member),
        stake: Stake(if member == LARGE_BANK { 2 } else { 1 }),
        voting_key: voting_key(ledger_head.epoch.next(), member).public(),
        node_key: PublicKey([member as u8; 32]),
        address: "bank:1".into(),
    };
    Checkpoint {
        network: NETWORK,
        ledger_head,
        next: seated.iter().map(seat).collect(),
        next_version: 1,
        trusting_seconds: 3600,
        previous,
    }
}

impl History {
    pub fn new() -> Self {
        Self::seating(vec![0])
    }

    pub fn seating(seated: Vec<u32>) -> Self {
        Self::founded_at(now(), seated)
    }

    pub fn founded_at(time: Time, seated: Vec<u32>) -> Self {
        let ledger_head = LedgerHead { time, ..ledger_head(Epoch(0), &Frontier::default(), &[]) };
        let genesis = CertifiedCheckpoint {
            checkpoint: checkpoint(ledger_head, Hash::ZERO, &seated),
            quorum: QuorumSignature::NONE,
        };
        let (tree, commit_proof) =
            (NewNodes::new(Frontier::default()), CommitProof::Checkpoint(Arc::new(ledger_head)));
        Self {
            entries: Vec::new(),
            checkpoints: vec![genesis],
            seated,
            listings: Vec::new(),
            tree,
            commit_proof,
        }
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
        let commits =
            Some(Commit { block, ledger_head: ledger_head(self.epoch(), self.tree.after(), &self.listings) });
        let vote_data = VoteData { epoch: self.epoch(), view: View(1), block, last: false, commits };
        self.commit_proof = CommitProof::Commit(Arc::new(self.certify(vote_data)));
    }

    pub fn close(&mut self) {
        self.push(Content::RollCall);
        let ledger_head = ledger_head(self.epoch(), self.tree.after(), &self.listings);
        self.checkpoints.push(self.certify(checkpoint(ledger_head, self.latest().digest(), &self.seated)));
        self.commit_proof = CommitProof::Checkpoint(Arc::new(ledger_head));
    }

    /// Ends the epoch with a recovery checkpoint.
    pub fn recover(&mut self) {
        self.push(Content::DisasterRecovery);
        let ledger_head = ledger_head(self.epoch(), self.tree.after(), &self.listings);
        let link = Checkpoint::recovery_link(self.latest().digest());
        self.checkpoints
            .push(checkpoint(ledger_head, link, &self.seated).certified_by(QuorumSignature::NONE));
        self.commit_proof = CommitProof::Checkpoint(Arc::new(ledger_head));
    }

    pub fn receipt(&self, position: Position) -> Receipt {
        let LogPage { mut proved, commit_proof } = self.page(position, 1);
        Receipt { entry: proved.entries.remove(0), proof: proved.proof, commit_proof }
    }

    pub fn page(&self, from: Position, limit: u64) -> LogPage {
        let leaves = from.0 - 1..self.position().0.min(from.0 - 1 + limit);
        let entries = self.entries[leaves.start as usize..leaves.end as usize].to_vec();
        let proof = RangeProof::build(leaves, self.position().0, |subtree| self.tree.get(subtree).ok_or(()));
        LogPage {
            proved: ProvedEntries { entries, proof: proof.unwrap() },
            commit_proof: self.commit_proof.clone(),
        }
    }

    /// The leaf of the first accounts, or else the empty one of the currencies, which is the ninth.
    pub fn balance(&self, account: AccountId) -> Balance {
        let [header, .., mut proof] = state(self.position(), &self.listings).0;
        if account == supply_account(0) {
            proof = empty_leaf();
            proof.path[DEPTH - 1] = header.path[DEPTH - 1];
            proof.path[3] = climb(Domain::STATE_LEAF.hash(&*header.leaf), 0, &header.path[..3]);
        }
        Balance { proof, commit_proof: self.commit_proof.clone() }
    }

    /// The first leaf of the state, and that of the windows.
    pub fn freeze_leaves(&self) -> [LeafProof; 2] {
        let [header, windows, ..] = state(self.position(), &self.listings).0;
        [header, windows]
    }

    pub fn window(&self) -> SlotProof {
        let [header, windows, ..] = state(self.position(), &self.listings).0;
        SlotProof { header, leaf: Some(windows), commit_proof: self.commit_proof.clone() }
    }

    pub fn first_leaf(&self) -> Records {
        let [LeafProof { leaf, path }, ..] = state(self.position(), &self.listings).0;
        let (records, commit_proof) = (leaf.as_chunks().0.to_vec(), self.commit_proof.clone());
        Records { records, first_path: path.clone(), last_path: path, commit_proof }
    }

    pub fn directory(&self) -> DirectoryPage {
        let [_, _, leaf, _] = state(self.position(), &self.listings).0;
        let (listings, commit_proof) = (self.listings.clone(), self.commit_proof.clone());
        DirectoryPage {
            annex: Default::default(),
            overseer: None,
            digests: digests(&listings),
            first: MemberId(0),
            listings,
            leaf,
            commit_proof,
        }
    }

    fn push(&mut self, content: Content) {
        let entry = Entry { position: self.position().next(), epoch: self.epoch(), time: now(), content };
        self.tree.push(entry.hash());
        self.entries.push(entry);
    }

    fn certify<T: Certifiable>(&self, subject: T) -> T::Certificate {
        let committee = self.latest().next_committee().unwrap();
        let message = subject.message(&committee);
        let mut aggregator = SignatureAggregator::new(subject);
        let sign = |(seat, index): (&Seat, _)| {
            let share = voting_key(self.epoch(), seat.member.0).share(&message);
            aggregator.add(&committee, SeatIndex(index), &share, &mut BTreeSet::new())
        };
        self.latest().next.iter().zip(0..).find_map(sign).unwrap().into_inner()
    }
}
