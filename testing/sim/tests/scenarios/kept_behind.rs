//! Just under a third of the stake keeps one honest validator short of blocks, and gives honest leaders no votes. Only its own
//! blocks are then certified. The honest validators are a quorum throughout, and every link between them is quick.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::{Counted, ViewCertificate, Votes};
use epochal_protocol::limits::{MAX_PAYLOAD_BYTES, WINDOW};
use epochal_protocol::{
    Block, BlockRef, Certifiable, ClientId, Committee, Header, Payload, Proposal, Qc, Request, RequestId,
    SeatIndex, SecretKey, Sender, Sequence, Time, Timeout, View, Vote, VotingSecret,
};
use epochal_replica::{Message, Tuning};
use epochal_sim::{Hardware, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

/// The validator that is kept behind is m0.
const WITNESS: MachineId = 1;
/// How often each Byzantine seat asks each honest validator for a block.
const ASKING_PERIOD: Duration = ms(500);

/// What the attackers have been sent.
#[derive(Default)]
struct Heard {
    votes: Vec<(MachineId, Vote)>,
    high_qc: Option<Qc>,
    latest_time: Time,
}

struct Attack {
    world: World,
    committee: Committee,
    keys: Vec<VotingSecret>,
    honest: Vec<MachineId>,
    byzantine: Vec<MachineId>,
    heard: Rc<RefCell<Heard>>,
    /// The payload of every large block. Its requests are truly signed, and get no entry.
    ballast: Payload,
    /// The latest large block, which the attackers keep asking for.
    large: Option<BlockRef>,
    /// If they ask for each large block in turn instead, as the victim does: the latest window of those.
    rotation: Option<VecDeque<BlockRef>>,
    next_asking: Duration,
    /// The attackers that sign their own QCs.
    signers: Vec<MachineId>,
    /// While they make a surge, its first view. They propose nothing before it, and show its blocks to the victim too.
    surge: Option<View>,
    /// Whether they act in their first turn alone, and so never commit its blocks.
    has_one_turn: bool,
    /// The view that they last acted in.
    view: View,
}

impl Attack {
    /// The machines from `honest` on are Byzantine. Their replicas only answer pings, and the script does the rest.
    fn new(stakes: &[u64], honest: usize) -> Verdict<Self> {
        Self::against(stakes, Vec::from_iter(0..honest))
    }

    fn against(stakes: &[u64], honest: Vec<MachineId>) -> Verdict<Self> {
        let hardware = Some(Hardware::default());
        let plan = Plan { hardware, tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(stakes) };
        let mut world = running(plan)?;
        world.judge_outcomes_only();
        let committee = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
        let byzantine = Vec::from_iter((0..stakes.len()).filter(|id| !honest.contains(id)));
        assert!(committee.weigh(honest.iter().map(|&id| SeatIndex(id as u16))) >= committee.quorum());

        let heard = Rc::new(RefCell::new(Heard::default()));
        let (tap, attackers) = (heard.clone(), byzantine.clone());
        world.lose_messages(Box::new(move |from, to, message| {
            if !attackers.contains(&from) && !attackers.contains(&to) {
                return false;
            }
            let heard = &mut *tap.borrow_mut();
            let qc = match message {
                Message::Ping(..) | Message::Pong(..) => return false,
                _ if attackers.contains(&from) => return true,
                Message::Vote(vote) => {
                    heard.votes.push((from, vote.clone()));
                    return true;
                }
                Message::Block(block) => {
                    heard.latest_time = heard.latest_time.max(block.header().time);
                    &block.header().justify
                }
                Message::Timeout { high_qc, .. } => high_qc,
                Message::Certificate(ViewCertificate::Qc(qc)) => qc,
                Message::Certificate(ViewCertificate::Tc(tc)) => &tc.high_qc,
                _ => return true,
            };
            if heard.high_qc.as_ref().is_none_or(|high| high.rank() < qc.rank()) {
                heard.high_qc = Some(qc.clone());
            }
            true
        }));

        let mut sign = || {
            let id = RequestId { sender: Sender::Client(ClientId(9999)), sequence: Sequence(0) };
            let (key, operation) = (SecretKey::from_seed(&[9; 32]), world.sign_ballast().operation());
            Request::sign(committee.network(), &key, id, &operation).expect("a client may pay")
        };
        let count = MAX_PAYLOAD_BYTES / sign().weight();
        let requests = Vec::from_iter((0..count).map(|_| sign()));
        let keys = world.founders_keys().into_iter().map(|(_, key)| key).collect();
        let (ballast, next_asking) = (Payload::new(&requests), world.elapsed());
        Ok(Self {
            world,
            committee,
            keys,
            signers: byzantine.clone(),
            surge: None,
            honest,
            byzantine,
            heard,
            ballast,
            large: None,
            rotation: None,
            next_asking,
            has_one_turn: false,
            view: View(0),
        })
    }

    /// The honest validators that are shown the attackers' blocks.
    fn others(&self) -> impl Iterator<Item = MachineId> + use<> {
        self.honest.clone().into_iter().skip(usize::from(self.surge.is_none()))
    }

    /// Lets time pass, while the attackers keep every honest block server busy.
    fn pass(&mut self, span: Duration) -> Verdict {
        if let Some(newest) = self.large.filter(|_| self.world.elapsed() >= self.next_asking) {
            self.next_asking = self.world.elapsed() + ASKING_PERIOD;
            self.rotation.iter_mut().for_each(|blocks| blocks.rotate_left(1));
            let newest = self.rotation.as_ref().map_or(newest, |blocks| blocks[0]);
            let request = Message::FetchBlocks { epoch: self.committee.epoch(), newest, count: 1 };
            for from in self.byzantine.clone() {
                self.others().for_each(|to| self.world.slip(from, to, request.clone()));
            }
        }
        self.world.run_for(span)
    }

    /// Sends the others a block, and returns the QC of their votes and the attackers', if that forms.
    fn certify(&mut self, parent: BlockRef, justify: &Qc, payload: Payload) -> Verdict<Option<Qc>> {
        let leader = usize::from(self.committee.leader(self.view).0);
        let time = self.heard.borrow().latest_time.next();
        self.heard.borrow_mut().latest_time = time;
        let header = Header {
            epoch: self.committee.epoch(),
            view: self.view,
            height: parent.height.next(),
            parent: parent.id,
            time,
            last: false,
            confirm: false,
            justify: justify.clone(),
            payload_hash: payload.hash(),
            payload_len: payload.bytes().len() as u32,
            coding: None,
        };
        let at = header.reference();
        let proposal = Proposal::sign(self.committee.network(), header, &self.keys[leader]);
        let block = Message::Block(Block { proposal, payload });
        self.others().for_each(|to| self.world.slip(leader, to, block.clone()));

        let (mut votes, mut forgers) = (Votes::default(), BTreeSet::new());
        for _ in 0..200 {
            self.pass(ms(2))?;
            let heard = std::mem::take(&mut self.heard.borrow_mut().votes);
            for (from, vote) in heard.into_iter().filter(|(_, vote)| vote.vote_data.block == at) {
                let (vote_data, message) = (vote.vote_data, vote.vote_data.message(&self.committee));
                let own = |id: MachineId| (id, Vote { vote_data, share: self.keys[id].share(&message) });
                let own = self.signers.iter().copied().filter(|_| from == WITNESS).map(own);
                for (id, vote) in own.chain([(from, vote)]) {
                    let counted = votes.count(&self.committee, SeatIndex(id as u16), vote, &mut forgers);
                    if let Counted::Certified(qc) = counted {
                        return Ok(Some(qc.into_inner()));
                    }
                }
            }
        }
        Ok(None)
    }

    /// One empty block, and then a window of full ones. All are valid, and nothing is signed twice. The victim sees only a QC.
    fn lead(&mut self) -> Verdict {
        let Some(base) = self.heard.borrow().high_qc.clone() else { return Ok(()) };
        let Some(first) = self.certify(base.vote_data.block, &base, Payload::default())? else {
            return Ok(());
        };
        let leader = usize::from(self.committee.leader(self.view).0);
        let mut highest = first.clone();
        for _ in 0..WINDOW {
            let Some(qc) = self.certify(highest.vote_data.block, &first, self.ballast.clone())? else {
                break;
            };
            let certificate = Message::Certificate(ViewCertificate::Qc(Arc::new(qc.clone())));
            self.honest.iter().for_each(|&to| self.world.slip(leader, to, certificate.clone()));
            if let Some(blocks) = &mut self.rotation {
                blocks.push_front(qc.vote_data.block);
                blocks.truncate(WINDOW as usize);
            }
            (self.large, highest) = (self.surge.is_none().then_some(qc.vote_data.block), qc);
        }
        self.heard.borrow_mut().high_qc = Some(highest);
        Ok(())
    }

    /// The attackers time out in every view: at once under an honest leader, and after their blocks under their own.
    fn step(&mut self) -> Verdict {
        let view = self.world.status(WITNESS).expect("running").view;
        self.pass(ms(10))?;
        if std::mem::replace(&mut self.view, view) == view {
            return Ok(());
        }
        let is_idle = (self.has_one_turn && self.large.is_some()) || self.surge > Some(view);
        if self.byzantine.contains(&usize::from(self.committee.leader(view).0)) && !is_idle {
            self.lead()?;
        }
        let high_qc = Qc::root(&self.committee).into_inner();
        for from in self.byzantine.clone() {
            let timeout = Timeout::sign(
                &self.committee,
                SeatIndex(from as u16),
                &self.keys[from],
                view,
                high_qc.rank(),
            );
            let message = Message::Timeout { timeout, high_qc: high_qc.clone() };
            self.honest.iter().for_each(|&to| self.world.slip(from, to, message.clone()));
        }
        Ok(())
    }

    /// The attackers show their blocks to all, until they have had three turns in a row. Returns during the
    /// honest turn that follows, two views before their next.
    fn after_a_surge(mut self) -> Verdict<Self> {
        let leads = |view| self.byzantine.contains(&usize::from(self.committee.leader(View(view)).0));
        let begins = |&view: &u64| [0, 1, 2, 5].into_iter().all(|ahead| leads(view + ahead));
        let first = (4..200).find(begins).expect("their seats are placed for it");
        self.surge = Some(View(first));
        while self.view < View(first + 3) {
            self.step()?;
        }
        self.surge = None;
        Ok(self)
    }

    /// Once the attackers have had a turn, submits a transfer at a validator that is up to date, and waits for its receipt.
    fn saves_a_transfer_within(mut self, limit: Duration) -> Verdict {
        self.world.run_for(ms(300))?;
        while self.large.is_none() {
            self.step()?;
        }
        let (began, first_view, payment) = (self.world.elapsed(), self.view, self.world.pay(Some(WITNESS)));
        while self.world.saved(payment).is_none() {
            assert!(
                self.world.elapsed() - began < limit,
                "no receipt in {limit:?} and {} views, while the attackers' blocks were committed up to height {}",
                self.view.0 - first_view.0,
                self.world.status(WITNESS).expect("running").height,
            );
            self.step()?;
        }
        eprintln!("the transfer took {:?}", self.world.elapsed() - began);
        Ok(())
    }
}

/// Ten Byzantine seats of thirteen, with 33% of the stake. The validator that they keep behind has little.
#[test]
fn a_validator_that_is_kept_short_of_blocks_does_not_stop_every_honest_leader_for_good() -> Verdict {
    let stakes = [vec![1], vec![1000; 2], vec![100; 10]].concat();
    Attack::new(&stakes, 3)?.saves_a_transfer_within(seconds(300))
}

/// Each of the attackers' requests is then the first for its block, and counts for as much as the victim's.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_validator_kept_short_of_blocks_does_not_stop_the_log_if_the_attackers_ask_for_the_same_blocks() -> Verdict
{
    let stakes = [vec![1], vec![1000; 2], vec![100; 10]].concat();
    Attack { rotation: Some(VecDeque::new()), ..Attack::new(&stakes, 3)? }
        .saves_a_transfer_within(seconds(300))
}

/// The same third of the stake, in 125 seats. The limit is over twice what ten seats can cause.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_validator_kept_short_of_blocks_does_not_stop_the_log_for_long_if_the_attackers_have_most_seats()
-> Verdict {
    let stakes = [vec![1], vec![1000; 2], vec![8; 125]].concat();
    Attack::new(&stakes, 3)?.saves_a_transfer_within(seconds(30))
}

/// One seat's votes stand in for the victim's. A server cannot tell the other 124 from it.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn the_log_goes_on_if_many_attackers_sign_nothing_and_ask_for_the_same_blocks_as_their_victim() -> Verdict {
    let stakes = [vec![1], vec![1000; 2], vec![8; 125]].concat();
    Attack { signers: vec![3], rotation: Some(VecDeque::new()), ..Attack::new(&stakes, 3)? }
        .saves_a_transfer_within(seconds(30))
}

/// The victim can then replay nothing, and must fetch the whole turn from servers that send it to 124 others as well.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn the_log_goes_on_if_many_attackers_ask_for_their_victims_blocks_and_never_commit_their_own() -> Verdict {
    let stakes = [vec![1], vec![1000; 2], vec![8; 125]].concat();
    Attack {
        signers: vec![3],
        rotation: Some(VecDeque::new()),
        has_one_turn: true,
        ..Attack::new(&stakes, 3)?
    }
    .saves_a_transfer_within(seconds(30))
}

/// The honest quorum is up and connected, so a transfer should not outlast the five seconds for which a node holds a call.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
#[epochal_known_bug::known_bug("K227", fails_with = "no receipt in 5s")]
fn attackers_that_keep_a_needed_validator_short_hold_no_transfer_for_five_seconds() -> Verdict {
    let attack = Attack::new(&[vec![1], vec![1000; 2], vec![20; 50]].concat(), 3)?;
    Attack { signers: vec![3], rotation: Some(VecDeque::new()), ..attack }.saves_a_transfer_within(seconds(5))
}

/// With fifty seats a view may hold 19 MiB at first, and the victim cannot fetch that much between two of their turns.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn the_attackers_later_turns_do_not_outrun_a_validator_that_is_kept_short_of_blocks() -> Verdict {
    let stakes = [vec![1], vec![1000; 2], vec![20; 50]].concat();
    Attack { signers: vec![3], rotation: Some(VecDeque::new()), ..Attack::new(&stakes, 3)? }
        .saves_a_transfer_within(seconds(30))
}

/// Leaders step round the stake by the golden angle, so seats on three arcs can have three turns in a row. If such a surge raised
/// the view's budget, the victim would have to fetch 32 MiB and not 8.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn the_log_goes_on_if_many_attackers_have_three_large_turns_before_they_keep_a_validator_short() -> Verdict {
    let arc = |seats| vec![8; seats];
    let stakes = [vec![1, 812], arc(42), vec![376], arc(41), vec![812], arc(42)].concat();
    let attack = Attack::against(&stakes, vec![0, 1, 44, 86])?;
    Attack { signers: vec![3], rotation: Some(VecDeque::new()), has_one_turn: true, ..attack }
        .after_a_surge()?
        .saves_a_transfer_within(seconds(30))
}
