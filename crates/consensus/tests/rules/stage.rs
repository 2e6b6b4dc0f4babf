//! One honest validator, and a committee around it that will certify anything.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use epochal_consensus::cosigning::InMemory;
use epochal_consensus::{BlockTree, Keyring, Pledge, Safety, SafetyError, Signed, SigningRecord};
use epochal_protocol::*;
use rand::SeedableRng;

pub struct Stage {
    pub genesis: CertifiedCheckpoint,
    pub committee: Arc<Committee>,
    pub block_tree: BlockTree,
    /// Seat 0's.
    pub safety: Safety,
    pub disk: (Keyring, SigningRecord),
    pub cosigner: InMemory,
    clock: Time,
}

pub fn secret(seat: u16) -> VotingSecret {
    VotingSecret::from_seed(&[seat as u8 + 1; 64])
}

pub fn node_key(seat: u16) -> SecretKey {
    SecretKey::from_seed(&[seat as u8 + 100; 32])
}

/// Four equal seats, of which the first has this key.
pub fn checkpoint(epoch: u64, first: VotingKey) -> CertifiedCheckpoint {
    let (position, time, root) = (Position(0), Time(0), Hash::ZERO);
    let ledger_head = LedgerHead {
        epoch: Epoch(epoch),
        position,
        time,
        log_root: root,
        state_root: root,
        effects_hash: root,
    };
    let next = (0..4).map(|seat| Seat {
        member: MemberId(seat.into()),
        stake: Stake(1),
        voting_key: if seat == 0 { first } else { secret(seat).public() },
        node_key: node_key(seat).public(),
        address: "bank:1".into(),
    });
    let (network, next) = (NetworkId::ZERO, next.collect());
    Checkpoint { network, ledger_head, next, next_version: 1, trusting_seconds: 1, previous: root }
        .certified_by(QuorumSignature::NONE)
}

pub fn resume(checkpoint: &CertifiedCheckpoint, (keyring, record): &(Keyring, SigningRecord)) -> Safety {
    let saved = (Keyring::decode(&keyring.encode()).unwrap(), codec::decode(&codec::encode(record)).unwrap());
    let committee = Arc::new(checkpoint.checkpoint.next_committee().unwrap());
    Safety::resume(
        checkpoint.clone(),
        committee,
        node_key(0).public(),
        Some(saved),
        Some(InMemory::pairing()),
    )
}

pub fn persist(disk: &mut (Keyring, SigningRecord), pledge: Pledge) -> Result<Vec<Signed>, Infallible> {
    Pledge::persist(vec![pledge], |keyring, record| {
        *disk = (keyring.unwrap_or(&disk.0).clone(), record.clone());
        Ok(())
    })
}

impl Stage {
    pub fn new() -> Self {
        Self::under_version(1)
    }

    pub fn under_version(version: u32) -> Self {
        let mut genesis = checkpoint(0, secret(0).public());
        genesis.checkpoint.next_version = version;
        let disk = Keyring::founding(genesis.checkpoint.clone(), secret(0));
        let mut stage = Self {
            cosigner: InMemory::enrolling(&disk),
            committee: Arc::new(genesis.checkpoint.next_committee().unwrap()),
            block_tree: BlockTree::new(genesis.checkpoint.root(), genesis.checkpoint.ledger_head),
            safety: resume(&genesis, &disk),
            genesis,
            disk,
            clock: Time(0),
        };
        stage.settle();
        stage
    }

    pub fn root(&self) -> Verified<Qc> {
        Qc::root(&self.committee)
    }

    pub fn header(&mut self, view: u64, parent: BlockRef, justify: &Qc) -> Header {
        self.clock = self.clock.next();
        Header {
            epoch: self.committee.epoch(),
            view: View(view),
            height: parent.height.next(),
            parent: parent.id,
            time: self.clock,
            last: false,
            confirm: false,
            justify: justify.clone(),
            payload_hash: Hash::ZERO,
            payload_len: 0,
            coding: None,
        }
    }

    /// Links a block, without executing it.
    pub fn insert(&mut self, header: Header) -> BlockRef {
        let at = header.reference();
        let proposal = Proposal { header, signature: Signature::ZERO };
        assert!(self.block_tree.insert(at, Block { proposal, payload: Payload::default() }));
        at
    }

    pub fn block(&mut self, view: u64, parent: BlockRef, justify: &Qc) -> BlockRef {
        let header = self.header(view, parent, justify);
        self.execute(header)
    }

    /// Links a block, and gives it a ledger head whose position is its height.
    pub fn execute(&mut self, header: Header) -> BlockRef {
        let at = self.insert(header);
        self.block_tree.executed(
            at,
            LedgerHead { position: Position(at.height.0), ..self.genesis.checkpoint.ledger_head },
        );
        at
    }

    /// A first block of the view, on the checkpoint.
    pub fn first_block(&mut self, view: u64) -> BlockRef {
        self.block(view, self.block_tree.root(), &self.root())
    }

    pub fn vote_data(&self, block: BlockRef) -> VoteData {
        let header = self.block_tree.get(block).unwrap().header();
        VoteData { epoch: header.epoch, view: header.view, block, last: header.last, commits: None }
    }

    /// A QC of the other three seats, which the validator has not seen.
    pub fn qc(&self, block: BlockRef) -> Verified<Qc> {
        self.certify(self.vote_data(block))
    }

    pub fn certify(&self, vote_data: VoteData) -> Verified<Qc> {
        let (mut aggregator, message) =
            (SignatureAggregator::new(vote_data), vote_data.message(&self.committee));
        let add = |seat| {
            aggregator.add(
                &self.committee,
                SeatIndex(seat),
                &secret(seat).share(&message),
                &mut BTreeSet::new(),
            )
        };
        (1..4).find_map(add).unwrap()
    }

    pub fn seen_qc(&mut self, block: BlockRef) -> Verified<Qc> {
        let qc = self.qc(block);
        self.safety.observe_qc(&qc);
        qc
    }

    pub fn timeout(&self, seat: u16, view: u64, high: Rank) -> Verified<Timeout> {
        Timeout::sign(&self.committee, SeatIndex(seat), &secret(seat), View(view), high)
            .verify(&self.committee)
            .unwrap()
    }

    pub fn see_tc(&mut self, view: u64, reported: Rank, high_qc: &Verified<Qc>) {
        let timeouts = [1, 2, 3].map(|seat| *self.timeout(seat, view, reported));
        self.safety
            .observe_tc(Tc::new(View(view), timeouts, Qc::clone(high_qc)).verify(&self.committee).unwrap());
    }

    pub fn persist(&mut self, pledge: Pledge) -> Signed {
        let Ok(mut signed) = persist(&mut self.disk, pledge);
        signed.remove(0)
    }

    /// Lets the disk and the cosigner do their part, and returns the signatures that are released.
    pub fn settle(&mut self) -> Vec<Signed> {
        let exchange = |request: &_| self.cosigner.exchange(request);
        self.safety.settle(exchange, |pledge| persist(&mut self.disk, pledge)).unwrap()
    }

    pub fn vote(&mut self, block: BlockRef) -> Result<VoteData, SafetyError> {
        self.safety.vote(&self.block_tree, self.block_tree.get(block).unwrap())?;
        let [Signed::Vote(vote)] = &self.settle()[..] else { panic!("not a vote") };
        Ok(vote.vote_data)
    }

    pub fn confirm(&mut self) -> Result<VoteData, SafetyError> {
        self.safety.confirm(&self.block_tree)?;
        let [Signed::Vote(vote)] = &self.settle()[..] else { panic!("not a vote") };
        Ok(vote.vote_data)
    }

    pub fn time_out(&mut self) -> Timeout {
        self.safety.time_out().unwrap();
        let [Signed::Timeout(timeout)] = self.settle()[..] else { panic!("not a timeout") };
        timeout
    }

    /// Answers the roll call, and returns the key that is offered.
    pub fn answer(&mut self, seed: u64, entropy: Entropy) -> VotingKey {
        self.safety.answer(MemberId(0), false);
        let mut poll = || {
            self.settle();
            self.safety.poll_answer(&node_key(0), &mut SeededRng::seed_from_u64(seed), entropy)
        };
        let pledge = poll().or_else(poll).expect("the cosigner has made its half");
        let Signed::Answer(answer) = self.persist(pledge) else { panic!("not an answer") };
        let Operation::Answer { key, possession, epoch, .. } = answer.operation() else {
            panic!("not an answer")
        };
        assert!(key.is_possessed(&possession, NetworkId::ZERO, MemberId(0), epoch));
        key
    }

    /// Enters the epoch after `epoch`, in which the validator has `key`, and erases the keys that this retires.
    pub fn close(&mut self, epoch: u64, key: VotingKey) {
        self.close_into_version(epoch, key, 1);
    }

    pub fn close_into_version(&mut self, epoch: u64, key: VotingKey, version: u32) {
        let mut certified = checkpoint(epoch, key);
        certified.checkpoint.next_version = version;
        self.committee = Arc::new(certified.checkpoint.next_committee().unwrap());
        self.block_tree = BlockTree::new(certified.checkpoint.root(), certified.checkpoint.ledger_head);
        self.safety.begin_epoch(certified.clone(), self.committee.clone());
        self.safety.erase_retired_keys(.., &certified.checkpoint);
        let pledge = self.safety.save();
        self.persist(pledge);
        self.settle();
    }

    pub fn restart(&mut self) {
        self.restart_under(&self.disk.0.checkpoint().clone());
    }

    pub fn restart_under(&mut self, checkpoint: &CertifiedCheckpoint) {
        self.safety = resume(checkpoint, &self.disk);
        self.settle();
    }
}
