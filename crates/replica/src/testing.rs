//! The fixture for tests of single parts: all that a replica lends to a part, and a committee that signs anything.
//!
//! The node under test is seat 0, and seat `n` is member `n`. Time moves only by [`Fixture::advance`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::cosigning::InMemory;
use epochal_consensus::{BlockTree, Keyring, Safety, Signed};
use epochal_ledger::{Founder, Genesis, GenesisDirectory, GenesisListing, Ledger, Rules};
use epochal_protocol::{
    Block, BlockRef, Certifiable, CertifiedCheckpoint, Checkpoint, Commit, Committee, Endorsement, Epoch,
    Hash, Header, KeyOffer, LedgerHead, MemberId, NetworkId, Operation, Payload, Position, Proposal,
    PublicKey, Qc, QuorumSignature, Request, RequestId, SeatIndex, SecretKey, SeededRng, Sender, Sequence,
    SignatureAggregator, Stake, Tc, Time, Timeout, VERSION, Verified, View, VoteData, VotingSecret,
};
use rand::SeedableRng;

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Action, Message, PeerStatus, SiteName, Tuning};

/// The time of genesis. It is far from zero, so that a timer's default value lies in the past.
const START: Time = Time(1_000_000_000);

pub(crate) fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Distinct for each number.
fn seed<const BYTES: usize>(number: u16) -> [u8; BYTES] {
    let [low, high] = number.to_le_bytes();
    std::array::from_fn(|index| if index == 0 { low ^ high } else { low })
}

pub(crate) fn node_key(seat: u16) -> SecretKey {
    SecretKey::from_seed(&seed(seat))
}

/// The name by which peers know a seat's node. A number beyond the committee gives a stranger.
pub(crate) fn node(seat: u16) -> PublicKey {
    node_key(seat).public()
}

pub(crate) fn operator_key(seat: u16) -> SecretKey {
    SecretKey::from_seed(&seed(seat | 1 << 15))
}

pub(crate) fn voting_key(seat: u16) -> VotingSecret {
    VotingSecret::from_seed(&seed(seat))
}

/// The surroundings of a part. The fields are public so that a test can lend several of them at once.
pub(crate) struct Fixture {
    pub cx: Context,
    pub out: Outbox,
    pub safety: Safety,
    pub tree: BlockTree,
    /// Every other seat is wanted, and none is connected until [`Self::connect_all`].
    pub peers: Peers,
    pub ledger: Ledger,
    pub cosigner: InMemory,
    block_time: Time,
}

/// The node's surroundings, and what it has emitted.
impl Fixture {
    /// Four equal seats, in view 1 of epoch 1.
    pub fn new() -> Self {
        Self::with_stakes(&[1; 4])
    }

    pub fn with_stakes(stakes: &[u64]) -> Self {
        let (genesis, ledger) = genesis(stakes).in_memory().unwrap();
        let committee = Arc::new(genesis.next_committee().unwrap());
        let signing = Keyring::founding(genesis.clone(), voting_key(0));
        let tree = BlockTree::new(genesis.root(), genesis.ledger_head);
        let checkpoint = genesis.certified_by(QuorumSignature::NONE);
        let (mut cosigner, pairing) = (InMemory::enrolling(&signing), Some(InMemory::pairing()));
        let mut safety =
            Safety::resume(checkpoint.clone(), committee.clone(), node(0), Some(signing), pairing);
        cosigner.serve(&mut safety);
        let mut out = Outbox::new(committee.network(), SeededRng::seed_from_u64(0), Position(0), START);
        let cx = Context {
            now: START,
            node_key: node_key(0),
            me: node(0),
            site: None,
            tuning: Tuning::default(),
            checkpoint: Arc::new(checkpoint),
            committee,
            distance: Duration::ZERO,
            round_trip: Duration::ZERO,
            usual_pace: Duration::ZERO,
            epoch_length: Duration::MAX,
            full_term: Duration::ZERO,
        };
        let mut peers = Peers::new(Vec::new());
        peers.choose(&cx, ledger.committed().contacts(), &mut out);
        out.take_actions();
        out.begin_step(START);
        Self { cx, out, safety, tree, peers, ledger, cosigner, block_time: START }
    }

    /// Lets the disk and the cosigner do their part, and returns the signatures that are released.
    pub fn cosign(&mut self) -> Vec<Signed> {
        self.cosigner.serve(&mut self.safety)
    }

    /// Starts the safety rules again from the founder's first disk. They have yet to hear from the cosigner.
    pub fn restart_safety(&mut self) {
        let checkpoint = CertifiedCheckpoint::clone(&self.cx.checkpoint);
        let signing = Some(Keyring::founding(checkpoint.checkpoint.clone(), voting_key(0)));
        self.safety = Safety::resume(
            checkpoint,
            self.cx.committee.clone(),
            node(0),
            signing,
            Some(InMemory::pairing()),
        );
    }

    /// Moves the clock, and begins a step.
    pub fn advance(&mut self, by: Duration) {
        self.cx.now = self.cx.now + by;
        self.out.begin_step(self.cx.now);
    }

    pub fn connect_all(&mut self) {
        for seat in self.cx.committee.seats().iter().filter(|seat| seat.node_key != self.cx.me) {
            self.peers.on_connected(seat.node_key);
        }
    }

    /// Each seat, from this node's on, declares the site with its number in this list.
    pub fn declare_sites(&mut self, numbers: &[usize]) {
        self.cx.site = Some(SiteName::numbered(numbers[0]));
        self.peers.choose(&self.cx, self.ledger.committed().contacts(), &mut self.out);
        for (seat, &number) in (0..).zip(numbers).skip(1) {
            let status = PeerStatus { site: Some(SiteName::numbered(number)), ..self.peer_status() };
            self.peers.on_status(&node(seat), status, self.cx.now);
        }
    }

    /// The messages sent since the last look, each with its recipients. Other actions are discarded.
    pub fn sent(&mut self) -> Vec<(BTreeSet<PublicKey>, Message)> {
        let send = |action| match action {
            Action::Send { to, message } => Some((BTreeSet::from_iter(to), message)),
            _ => None,
        };
        self.out.take_actions().into_iter().filter_map(send).collect()
    }

    /// The status of a peer that is where this node is.
    pub fn peer_status(&self) -> PeerStatus {
        let (epoch, checkpoint) = (self.cx.epoch(), self.cx.committee.checkpoint());
        PeerStatus {
            floor: Default::default(),
            epoch,
            checkpoint,
            view: self.safety.view(),
            can_lead: true,
            is_whole: true,
            sync_ms: 0,
            is_short_of_shards: false,
            can_vote: true,
            delay_ms: 0,
            clock: self.cx.now,
            site: None,
        }
    }
}

/// Blocks and certificates. The node has seen none of them, unless the method says so.
impl Fixture {
    /// An empty block, signed by its view's leader. Each has a later time, so no two are the same.
    pub fn block(&mut self, view: u64, parent: BlockRef, justify: &Qc) -> Block {
        self.block_with(view, parent, justify, Payload::default())
    }

    pub fn block_with(&mut self, view: u64, parent: BlockRef, justify: &Qc, payload: Payload) -> Block {
        self.block_time = self.block_time.next();
        let header = Header {
            epoch: self.cx.epoch(),
            view: View(view),
            height: parent.height.next(),
            parent: parent.id,
            time: self.block_time,
            last: false,
            confirm: false,
            justify: justify.clone(),
            payload_hash: payload.hash(),
            payload_len: payload.bytes().len() as u32,
            coding: None,
        };
        Block { proposal: self.propose(header), payload }
    }

    /// Signs a header as its view's leader.
    pub fn propose(&self, header: Header) -> Proposal {
        let leader = self.cx.committee.leader(header.view);
        Proposal::sign(self.cx.committee.network(), header, &voting_key(leader.0))
    }

    /// The QC on the epoch's checkpoint, which justifies its first block.
    pub fn root_qc(&self) -> Verified<Qc> {
        Qc::root(&self.cx.committee)
    }

    /// The same as if its view had failed, so that the next view's first block is awaited. It would not verify.
    pub fn root_qc_after_timeout(&self) -> Qc {
        let root = self.root_qc().into_inner();
        Qc { vote_data: VoteData { last: false, ..root.vote_data }, ..root }
    }

    /// A QC on the block that commits nothing.
    pub fn qc(&self, block: &Block) -> Verified<Qc> {
        certify(&self.cx.committee, vote_data(block.header()))
    }

    /// A QC of confirmations, which commits the block and leaves the ledger as the epoch found it.
    pub fn commit_qc(&self, block: &Block) -> Verified<Qc> {
        let commit = Commit { block: block.header().reference(), ledger_head: self.cx.initial_head() };
        certify(&self.cx.committee, VoteData { commits: Some(commit), ..vote_data(block.header()) })
    }

    /// Shows the node a TC that takes it to the next view.
    pub fn fail_view(&mut self) {
        let (committee, view, high_qc) = (&self.cx.committee, self.safety.view(), self.safety.high_qc());
        let time_out =
            |seat: SeatIndex| Timeout::sign(committee, seat, &voting_key(seat.0), view, high_qc.rank());
        let tc = Tc::new(view, committee.indices().map(time_out), Qc::clone(high_qc));
        self.safety.observe_tc(tc.verify(committee).unwrap());
    }
}

/// The ledger, and epochs.
impl Fixture {
    /// Executes and commits one block of requests.
    pub fn commit(&mut self, requests: &[Request]) {
        self.block_time = self.block_time.next().max(self.cx.now);
        self.ledger.execute(self.cx.epoch(), self.block_time, requests).unwrap();
        self.ledger.commit().unwrap();
    }

    /// Waits until the epoch's time is up, and commits the block that opens the roll call.
    pub fn open_roll_call(&mut self) {
        self.advance(self.ledger.rules().epoch());
        self.commit(&[]);
    }

    /// A request in the name of a seat's node.
    pub fn node_request(&self, seat: u16, operation: &Operation) -> Request {
        let id = RequestId { sender: Sender::Node(MemberId(seat.into())), sequence: Sequence(0) };
        Request::sign(self.cx.committee.network(), &node_key(seat), id, operation).unwrap()
    }

    /// A seat's valid answer to this epoch's roll call.
    pub fn answer(&self, seat: u16) -> Request {
        let (epoch, fresh) = (self.cx.epoch(), voting_key(seat + 128));
        let possession = fresh.prove_possession(self.cx.committee.network(), MemberId(seat.into()), epoch);
        let answer = Operation::Answer { epoch, key: fresh.public(), possession, newest_version: VERSION };
        let offer = KeyOffer::RollCall(self.cx.committee.network(), MemberId(seat.into()), epoch);
        self.node_request(
            seat,
            &answer.endorsed(Some(Endorsement::sign(&InMemory::key(), fresh.public(), offer))),
        )
    }

    /// Moves the node into the next epoch, with the same seats and keys. The ledger stays as it is.
    pub fn enter_next_epoch(&mut self) {
        let next = next_checkpoint(&self.cx.checkpoint.checkpoint, 0);
        self.cx.committee = Arc::new(next.checkpoint.next_committee().unwrap());
        self.tree = BlockTree::new(next.checkpoint.root(), next.checkpoint.ledger_head);
        self.cx.checkpoint = Arc::new(next.clone());
        self.safety.begin_epoch(next, self.cx.committee.clone());
    }
}

/// A certified child of `parent` that seats the same committee. Children of different `branch` are rivals.
pub(crate) fn next_checkpoint(parent: &Checkpoint, branch: u8) -> CertifiedCheckpoint {
    next_checkpoint_at(parent, branch, parent.ledger_head.time)
}

/// The same, for a close at this time.
pub(crate) fn next_checkpoint_at(parent: &Checkpoint, branch: u8, time: Time) -> CertifiedCheckpoint {
    let ledger_head =
        LedgerHead { epoch: parent.epoch().next(), time, log_root: Hash([branch; 32]), ..parent.ledger_head };
    let child = Checkpoint { ledger_head, previous: parent.digest(), ..parent.clone() };
    certify(&parent.next_committee().unwrap(), child).into_inner()
}

/// Has the seats sign in turn, until they are a quorum.
fn certify<T: Certifiable>(committee: &Committee, subject: T) -> Verified<T::Certificate> {
    let message = subject.message(committee);
    let mut aggregator = SignatureAggregator::new(subject);
    let sign = |seat: SeatIndex| {
        aggregator.add(committee, seat, &voting_key(seat.0).share(&message), &mut BTreeSet::new())
    };
    committee.indices().find_map(sign).unwrap()
}

fn vote_data(header: &Header) -> VoteData {
    let (epoch, view, last) = (header.epoch, header.view, header.last);
    VoteData { epoch, view, block: header.reference(), last, commits: None }
}

pub(crate) fn genesis(stakes: &[u64]) -> Genesis {
    let founder = |(seat, &stake): (u16, &u64)| Founder {
        name: format!("Bank {seat}"),
        operator_key: operator_key(seat).public(),
        node_key: node(seat),
        voting_key: voting_key(seat).public(),
        possession: voting_key(seat).prove_possession(NetworkId::ZERO, MemberId(0), Epoch(0)),
        address: format!("bank-{seat}:7100"),
        stake: Stake(stake),
        ceiling: None,
    };
    let cosigner = Some(InMemory::key().public());
    let listing = |seat| GenesisListing { member: MemberId(seat), cosigner, ..Default::default() };
    Genesis {
        name: "Test".into(),
        time: START,
        version: epochal_protocol::VERSION,
        directory: GenesisDirectory {
            members: (0..stakes.len() as u32).map(listing).collect(),
            ..Default::default()
        },
        tags: None,
        predecessor: None,
        term_seconds: None,
        rules: Rules::default(),
        governors: vec![operator_key(127).public()],
        governor_threshold: 1,
        currencies: Vec::new(),
        founders: (0..).zip(stakes).map(founder).collect(),
        clients: Vec::new(),
        accounts: Vec::new(),
    }
}
