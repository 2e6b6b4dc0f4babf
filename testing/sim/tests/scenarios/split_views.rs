//! A view can have both a `last` QC and a TC. Two validators of seven, m2 and m5, choose who sees which. They vote as the script
//! says, place no client's requests, and are quicker than the links between the others. No honest validator's message is lost.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::ViewCertificate;
use epochal_protocol::{
    BlockRef, Certifiable, Committee, Qc, RequestId, SeatIndex, SignatureAggregator, Tc, Timeout, View, Vote,
    VotingSecret,
};
use epochal_replica::{Message, Tuning};
use epochal_sim::{Crash, LinkFaults, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

const ATTACKERS: [MachineId; 2] = [2, 5];
const HONEST: [MachineId; 5] = [0, 1, 3, 4, 6];

/// What the attackers have been sent, of each view.
#[derive(Default)]
struct Heard {
    votes: BTreeMap<BlockRef, BTreeMap<MachineId, Vote>>,
    first_block: Option<BlockRef>,
    timeouts: BTreeMap<MachineId, (Timeout, Qc)>,
}

struct Attack {
    world: World,
    committee: Rc<Committee>,
    keys: Vec<VotingSecret>,
    heard: Rc<RefCell<BTreeMap<View, Heard>>>,
    /// The view that they are waiting to end.
    view: View,
}

fn leads(committee: &Committee, view: View) -> MachineId {
    committee.leader(view).0.into()
}

impl Attack {
    /// The attackers' replicas lead their own views, and never learn of a `last` QC in the views that they `split`.
    fn new(splits: fn(&Committee, View) -> bool) -> Verdict<Self> {
        let mut world =
            running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 7]) })?;
        world.judge_outcomes_only();
        world.link_faults = LinkFaults::delay_only(ms(10));
        let committee =
            Rc::new(world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits"));
        let heard = Rc::new(RefCell::new(BTreeMap::<View, Heard>::new()));
        let (tap, seats) = (heard.clone(), committee.clone());
        world.lose_messages(Box::new(move |from, to, message| {
            let (heard, is_attackers) = (&mut *tap.borrow_mut(), ATTACKERS.contains(&from));
            if !is_attackers && !ATTACKERS.contains(&to) {
                return false;
            }
            match message {
                Message::Vote(vote @ Vote { vote_data, .. }) => {
                    if !is_attackers && !vote_data.is_confirmation() {
                        let votes = &mut heard.entry(vote_data.view).or_default().votes;
                        votes.entry(vote_data.block).or_default().insert(from, vote.clone());
                    }
                    !ATTACKERS.contains(&leads(&seats, vote_data.view))
                        || (vote_data.last && splits(&seats, vote_data.view))
                }
                Message::Block(block) => {
                    let first = &mut heard.entry(block.header().view).or_default().first_block;
                    first.get_or_insert(block.header().reference());
                    false
                }
                Message::Timeout { timeout, high_qc } if !is_attackers => {
                    heard.entry(timeout.view).or_default().timeouts.insert(from, (*timeout, high_qc.clone()));
                    false
                }
                Message::Timeout { .. } => !ATTACKERS.contains(&to),
                Message::Certificate(ViewCertificate::Qc(qc)) => {
                    qc.vote_data.last && splits(&seats, qc.vote_data.view)
                }
                Message::Forward { .. } | Message::Overdue(_) => true,
                _ => false,
            }
        }));
        let keys = world.founders_keys().into_iter().map(|(_, key)| key).collect();
        Ok(Self { world, committee, keys, heard, view: View(0) })
    }

    fn current_view(&self) -> View {
        self.world.status(1).expect("running").view
    }

    /// Waits for the next view.
    fn await_view(&mut self) -> Verdict {
        let limit = self.world.elapsed() + seconds(3600);
        while self.current_view() <= self.view {
            assert!(self.world.elapsed() < limit, "view {} does not end", self.view);
            self.world.run_for(ms(5))?;
        }
        self.view = self.current_view();
        self.heard.borrow_mut().retain(|view, _| *view >= self.view);
        Ok(())
    }

    /// Returns whether an honest validator has timed out in this view, once one has, the view has ended, or the time is up.
    fn await_timeout(&mut self, limit: Duration) -> Verdict<bool> {
        let limit = self.world.elapsed() + limit;
        while self.timeouts().is_empty() && self.current_view() == self.view && self.world.elapsed() < limit {
            self.world.run_for(ms(2))?;
        }
        Ok(!self.timeouts().is_empty())
    }

    fn timeouts(&self) -> BTreeMap<MachineId, (Timeout, Qc)> {
        self.heard.borrow_mut().entry(self.view).or_default().timeouts.clone()
    }

    /// The votes of the attackers, beside the honest ones that they have heard.
    fn votes(&self, is_wanted: impl Fn(&Heard, &Vote) -> bool) -> Vec<(MachineId, Vote)> {
        let mut heard = self.heard.borrow_mut();
        let heard = &*heard.entry(self.view).or_default();
        let all = heard.votes.values().flatten().filter(|(_, vote)| is_wanted(heard, vote));
        let mut votes = Vec::from_iter(all.map(|(from, vote)| (*from, vote.clone())));
        if let Some(&(_, Vote { vote_data, .. })) = votes.first() {
            let message = vote_data.message(&self.committee);
            votes.extend(ATTACKERS.map(|id| (id, Vote { vote_data, share: self.keys[id].share(&message) })));
        }
        votes
    }

    /// The QC on this view's `last` block, which only the attackers can make.
    fn last_qc(&self) -> Option<Message> {
        let votes = self.votes(|_, vote| vote.vote_data.last);
        let mut tally = SignatureAggregator::new(votes.first()?.1.vote_data);
        let qc = votes.iter().find_map(|(from, vote)| {
            tally.add(&self.committee, SeatIndex(*from as u16), &vote.share, &mut BTreeSet::new())
        })?;
        Some(Message::Certificate(ViewCertificate::Qc(Arc::new(qc.into_inner()))))
    }

    fn own_timeout(&self, id: MachineId) -> (Timeout, Qc) {
        let root = Qc::root(&self.committee).into_inner();
        (Timeout::sign(&self.committee, SeatIndex(id as u16), &self.keys[id], self.view, root.rank()), root)
    }

    fn time_out(&mut self) {
        for from in ATTACKERS {
            let (timeout, high_qc) = self.own_timeout(from);
            let message = Message::Timeout { timeout, high_qc };
            HONEST.into_iter().for_each(|to| self.world.slip(from, to, message.clone()));
        }
    }

    /// This view's TC, as soon as enough honest timeouts are on their way.
    fn await_tc(&mut self) -> Verdict<Message> {
        let (heard, view) = (&self.heard, self.view);
        self.world.run_until("three time out", seconds(1), |_| heard.borrow()[&view].timeouts.len() >= 3)?;
        let mut all = self.timeouts();
        all.extend(ATTACKERS.map(|id| (id, self.own_timeout(id))));
        let timeouts = Vec::from_iter(all.values().map(|(timeout, _)| *timeout));
        let high_qc = all.into_values().map(|(_, qc)| qc).max_by_key(Qc::rank).expect("there are some");
        Ok(Message::Certificate(ViewCertificate::Tc(Arc::new(Tc::new(self.view, timeouts, high_qc)))))
    }

    fn awaits(&self, payments: &[RequestId], limit: Duration) -> bool {
        assert!(self.world.elapsed() < limit, "no receipt in {} views", self.view);
        payments.iter().any(|&payment| self.world.saved(payment).is_none())
    }
}

/// The quorum needs m0, whose round trip is a minute. The attackers let the leader before each of them make a `last` QC and no other on its
/// requests. They show it to one validator that has yet to time out, and build on the TC instead.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_step_down_that_is_then_abandoned_does_not_keep_timeouts_short() -> Verdict {
    let precedes_them = |committee: &Committee, view: View| {
        [view, view.next()].map(|view| ATTACKERS.contains(&leads(committee, view))) == [false, true]
    };
    let mut attack = Attack::new(precedes_them)?;
    attack.world.delay_link(0, seconds(30));
    let mut dupes = [3, 6];
    dupes.into_iter().for_each(|id| attack.world.delay_link(id, ms(20)));
    attack.world.run_for(seconds(1))?;
    let payment = attack.world.pay(Some(1));
    while attack.awaits(&[payment], seconds(3600)) {
        attack.await_view()?;
        let leader = leads(&attack.committee, attack.view);
        // Once the term is over, the first block's QC is followed by the `last` block.
        if precedes_them(&attack.committee, attack.view) && !attack.await_timeout(ms(400))? {
            let votes = attack.votes(|heard, vote| heard.first_block == Some(vote.vote_data.block));
            for (from, vote) in votes.into_iter().filter(|(from, _)| ATTACKERS.contains(from)) {
                attack.world.slip(from, leader, Message::Vote(vote));
            }
        }
        if attack.await_timeout(seconds(3600))? {
            if let Some(qc) = attack.last_qc() {
                let timeouts = attack.timeouts();
                let dupe = dupes.into_iter().find(|id| !timeouts.contains_key(id));
                dupe.into_iter().for_each(|to| attack.world.slip(ATTACKERS[0], to, qc.clone()));
                dupes.sort_by_key(|&id| dupe == Some(id));
            }
            attack.time_out();
        }
    }
    Ok(())
}

/// An outage leaves the least budget to all but m0. In the attackers' views m1 is then shown a TC, and the others the `last` QC, so its
/// budget stays lower than theirs. Its vote is needed, and far more requests are waiting than that budget holds.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn large_requests_are_placed_although_attackers_drive_the_budgets_apart() -> Verdict {
    let is_theirs = |committee: &Committee, view: View| ATTACKERS.contains(&leads(committee, view));
    let mut attack = Attack::new(is_theirs)?;
    attack.world.crash(0, Crash::Kill);
    while attack.view < View(16) {
        attack.await_view()?;
        attack.await_timeout(seconds(60))?;
        attack.time_out();
    }
    attack.world.start(0)?;
    let payments = Vec::from_iter((0..200).map(|nth| attack.world.pay_in_bulk(HONEST[nth % HONEST.len()])));
    let (limit, mut splits) = (attack.world.elapsed() + seconds(60), 0);
    while attack.awaits(&payments, limit) || splits < 2 {
        attack.await_view()?;
        if attack.await_timeout(seconds(60))? {
            attack.time_out();
            if let Some(qc) = attack.last_qc().filter(|_| is_theirs(&attack.committee, attack.view)) {
                let tc = attack.await_tc()?;
                for to in HONEST {
                    attack.world.slip(ATTACKERS[0], to, if to == 1 { tc.clone() } else { qc.clone() });
                }
                splits += 1;
            }
        }
    }
    Ok(())
}
