//! What the adversary knows of one epoch: its own keys, and all that anyone has sent.

use std::collections::{BTreeMap, BTreeSet};

use epochal_consensus::ViewCertificate;
use epochal_protocol::{
    BlockRef, Certifiable, Committee, Header, Qc, Rank, SeatIndex, SignatureAggregator, Tc, Timeout, View,
    Vote, VoteData, VotingSecret,
};
use epochal_replica::Message;

use super::strategy::{QcChoice, ViewChoice};
use crate::{MachineId, World};

/// How far the adversary looks for a view that it leads.
const HORIZON: u64 = 16;

/// A Byzantine seat.
pub(super) struct OwnSeat {
    pub machine: MachineId,
    pub index: SeatIndex,
    pub key: VotingSecret,
}

pub(super) struct Knowledge {
    pub committee: Committee,
    pub seats: Vec<OwnSeat>,
    /// The highest view that any replica has entered.
    pub view: View,
    /// In the order that they were first seen.
    pub headers: Vec<(BlockRef, Header)>,
    known_blocks: BTreeSet<BlockRef>,
    /// What honest validators have voted for, in the order that it was first seen.
    pub voted: Vec<VoteData>,
    /// By rank, and by whether it is a confirmation, as are the aggregators.
    qcs: BTreeMap<(Rank, bool), Qc>,
    aggregators: BTreeMap<(Rank, bool, BlockRef), SignatureAggregator<VoteData>>,
    timeouts: BTreeMap<View, BTreeMap<SeatIndex, Timeout>>,
    /// The adversary's own last block.
    pub tip: Option<BlockRef>,
}

impl Knowledge {
    pub fn new(committee: Committee, seats: Vec<OwnSeat>) -> Self {
        let root = Qc::root(&committee).into_inner();
        Self {
            committee,
            seats,
            view: View(0),
            headers: Vec::new(),
            known_blocks: BTreeSet::new(),
            voted: Vec::new(),
            qcs: BTreeMap::from([((root.rank(), false), root)]),
            aggregators: BTreeMap::new(),
            timeouts: BTreeMap::new(),
            tip: None,
        }
    }

    /// Learns from a message that a real replica sent in this epoch.
    pub fn learn(&mut self, message: &Message) {
        match message {
            Message::Block(block) => self.learn_header(block.header()),
            Message::Shard(shard) => self.learn_header(&shard.proposal.header),
            Message::Header(proposal) => self.learn_header(&proposal.header),
            Message::Certificate(ViewCertificate::Qc(qc)) => self.learn_qc(qc),
            Message::Timeout { timeout, high_qc } => {
                self.timeouts.entry(timeout.view).or_default().insert(timeout.seat, *timeout);
                self.learn_qc(high_qc);
            }
            _ => {}
        }
    }

    /// Every true justify was already learnt from its votes or from its leader, so none is taken from here.
    pub fn learn_header(&mut self, header: &Header) {
        let block = header.reference();
        if self.known_blocks.insert(block) {
            self.headers.push((block, header.clone()));
        }
    }

    fn learn_qc(&mut self, qc: &Qc) {
        self.qcs.entry((qc.rank(), qc.vote_data.is_confirmation())).or_insert_with(|| qc.clone());
    }

    /// Counts an honest vote, with the adversary's own for the same thing. Returns whether they make a new QC.
    pub fn count(&mut self, world: &mut World, seat: SeatIndex, vote: &Vote) -> bool {
        let (vote_data, committee) = (vote.vote_data, &self.committee);
        let place = (vote_data.rank(), vote_data.is_confirmation());
        if self.qcs.contains_key(&place) {
            return false;
        }
        let aggregator = self.aggregators.entry((place.0, place.1, vote_data.block)).or_insert_with(|| {
            self.voted.push(vote_data);
            let mut aggregator = SignatureAggregator::new(vote_data);
            for own in &self.seats {
                let share = own.key.share(&vote_data.message(committee));
                aggregator.add(committee, own.index, &share, &mut BTreeSet::new());
            }
            aggregator
        });
        let Some(qc) = aggregator.add(committee, seat, &vote.share, &mut BTreeSet::new()) else {
            return false;
        };
        self.seats.iter().for_each(|own| self.declare_vote(world, own, &vote_data));
        self.qcs.insert(place, qc.into_inner());
        true
    }

    /// Tells the safety checker of a vote that no replica signed, since it may open a view or allow a confirmation.
    pub fn declare_vote(&self, world: &mut World, own: &OwnSeat, vote_data: &VoteData) {
        if !vote_data.is_confirmation() {
            world.safety_checker.count_vote(vote_data, self.committee[own.index].node_key, &world.history);
        }
    }

    /// A QC to use in `view`.
    pub fn qc(&self, choice: QcChoice, view: View) -> Qc {
        let mut highest_first = self.qcs.values().rev().filter(|qc| qc.vote_data.view <= view);
        let root = self.qcs.values().next().expect("the root is always held");
        let chosen = match choice {
            QcChoice::Highest(above) => highest_first.nth(above.into()),
            QcChoice::EarlierView => highest_first.find(|qc| qc.vote_data.view < view),
            QcChoice::Forged => highest_first.next(),
        };
        let mut qc = chosen.unwrap_or(root).clone();
        if choice == QcChoice::Forged {
            qc.vote_data.block.height = qc.vote_data.block.height.next();
        }
        qc
    }

    /// A TC of a recent view, made of the timeouts that report the lowest ranks.
    pub fn tc(&self, world: &mut World, age: u8) -> Option<Tc> {
        let (&view, seen) = self.timeouts.iter().nth_back(age.into())?;
        let mut timeouts = seen.clone();
        for own in &self.seats {
            timeouts.insert(own.index, self.timeout(world, own, view, Rank::default()));
        }
        let mut lowest_first: Vec<_> = timeouts.into_values().collect();
        lowest_first.sort_by_key(|timeout| timeout.high);
        let is_quorum = |count: &usize| {
            self.committee.weigh(lowest_first[..*count].iter().map(|timeout| timeout.seat))
                >= self.committee.quorum()
        };
        let count = (1..=lowest_first.len()).find(is_quorum)?;
        let high_qc = self.qcs.range((lowest_first[count - 1].high, false)..).next()?.1.clone();
        Some(Tc::new(view, lowest_first.into_iter().take(count), high_qc))
    }

    /// Signs a timeout, and tells the safety checker of it.
    pub fn timeout(&self, world: &mut World, own: &OwnSeat, view: View, high: Rank) -> Timeout {
        let timeout = Timeout::sign(&self.committee, own.index, &own.key, view, high);
        world.safety_checker.saw_timeout(&timeout);
        timeout
    }

    /// The Byzantine seat that leads a view, if one does.
    pub fn own_leader(&self, view: View) -> Option<&OwnSeat> {
        self.seats.iter().find(|own| view > View(0) && own.index == self.committee.leader(view))
    }

    pub fn own_view(&self, choice: ViewChoice) -> Option<View> {
        let (now, is_ours) = (self.view.0, |view: &View| self.own_leader(*view).is_some());
        match choice {
            ViewChoice::Current => Some(self.view).filter(is_ours),
            ViewChoice::Upcoming => (now + 1..now + HORIZON).map(View).find(is_ours),
            ViewChoice::Past => (now.saturating_sub(HORIZON)..now).rev().map(View).find(is_ours),
        }
    }

    pub fn header(&self, block: BlockRef) -> Option<&Header> {
        self.headers.iter().rev().find(|(at, _)| *at == block).map(|(_, header)| header)
    }
}
