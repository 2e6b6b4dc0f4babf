//! The policy alone, in simulated time.

mod overload;
mod stragglers;

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{Position, Time};

use super::limits::*;
use super::*;

#[derive(Clone, Debug)]
struct Node(usize, Arc<Health>);

thread_local! {
    /// How often the policy has looked at any validator, which is a measure of its work.
    static LOOKS: Cell<usize> = const { Cell::new(0) };
}

impl Validator for Node {
    fn health(&self) -> &Health {
        LOOKS.set(LOOKS.get() + 1);
        &self.1
    }
}

struct Rig {
    policy: Policy<Node>,
    nodes: Vec<Node>,
    now: Time,
    /// Every send so far, as validator and tag.
    sent: Vec<(usize, Tag)>,
    lanes_opened: usize,
    is_open: Vec<bool>,
}

impl Rig {
    fn new(validators: usize, seed: u64) -> Self {
        let nodes: Vec<_> = (0..validators).map(|number| Node(number, Arc::default())).collect();
        let mut policy = Policy::new(Kind::Submissions, Arc::default(), seed);
        policy.set_validators(nodes.clone());
        let (now, is_open) = (Time(1_000_000_000), vec![false; validators]);
        Self { policy, nodes, now, sent: Vec::new(), lanes_opened: 0, is_open }
    }

    fn poll(&mut self) {
        while let Some(action) = self.policy.poll(self.now) {
            match action {
                Action::Send(Node(to, _), tag) => {
                    self.lanes_opened += usize::from(!std::mem::replace(&mut self.is_open[to], true));
                    self.sent.push((to, tag));
                }
                Action::Close(Node(to, _)) => self.is_open[to] = false,
                Action::CheckHealth(_) | Action::GiveUp(..) => {}
            }
        }
    }

    fn push(&mut self, calls: u64) {
        for _ in 0..calls {
            self.policy.push(self.now, 1);
        }
        self.poll();
    }

    fn grant(&mut self, node: usize, credit: u32) {
        self.policy.on_credit(self.now, &self.nodes[node], credit);
        self.poll();
    }

    fn answer(&mut self, node: usize, tag: Tag) {
        self.policy.on_answer(self.now, &self.nodes[node], tag, Position(self.now.0));
        self.poll();
    }

    /// Lets time pass, while these validators send heartbeats with this credit.
    fn wait(&mut self, span: Duration, alive: impl IntoIterator<Item = usize> + Clone, credit: u32) {
        for _ in 0..span.as_millis() / TICK.as_millis() {
            self.now = self.now + TICK;
            for node in alive.clone() {
                self.grant(node, credit);
            }
            self.poll();
        }
    }

    fn sent_to(&self, node: usize) -> Vec<Tag> {
        self.sent.iter().filter(|(to, _)| *to == node).map(|&(_, tag)| tag).collect()
    }

    fn counts(&self) -> Vec<usize> {
        (0..self.nodes.len()).map(|node| self.sent_to(node).len()).collect()
    }
}

#[test]
fn a_backlog_spills_over_to_a_few_validators_in_order_and_only_once_home_has_stated_its_credit() {
    let mut rig = Rig::new(6, 0);
    rig.push(10_000);
    assert_eq!(rig.counts(), [INITIAL_CREDIT as usize, 0, 0, 0, 0, 0]);
    rig.wait(TICK, 0..6, 1000);
    assert_eq!(rig.counts(), [1000, 1000, 1000, 1000, 0, 0]);
    assert!(rig.sent.iter().map(|&(_, tag)| tag).eq(0..4000));
}

#[test]
fn a_large_backlog_joins_the_shortest_of_a_few_queues_however_much_home_grants() {
    let mut rig = Rig::new(6, 0);
    for _ in 0..40 {
        rig.push(1000);
        (0..6).for_each(|node| rig.grant(node, 50_000));
    }
    assert_eq!(rig.counts(), [10_000, 10_000, 10_000, 10_000, 0, 0]);
}

#[test]
fn a_lane_left_by_a_failover_is_closed_once_idle_unless_a_call_waits_on_it() {
    let mut rig = Rig::new(2, 0);
    rig.push(1);
    rig.policy.on_refusal(rig.now, &rig.nodes[0], 0, Refusal::Unsupported);
    rig.poll();
    assert_eq!(rig.sent, [(0, 0), (1, 0)]);
    rig.wait(IDLE_LANE - TICK, 0..2, 100);
    assert_eq!(rig.is_open, [true, true]);
    rig.now = rig.now + TICK;
    let action = rig.policy.poll(rig.now);
    assert!(matches!(action, Some(Action::Close(Node(0, _)))), "{action:?}");
    rig.wait(2 * IDLE_LANE, [1], 100);
    assert!(rig.is_open[1]);
}

#[test]
fn a_validator_that_grants_without_end_gets_only_the_cap() {
    let mut rig = Rig::new(1, 0);
    rig.push(100_000);
    rig.grant(0, u32::MAX);
    assert_eq!(rig.counts(), [MAX_CREDIT as usize]);
}

#[test]
fn a_frozen_validator_is_left_within_a_second_and_what_it_had_goes_before_the_queue() {
    let mut rig = Rig::new(2, 0);
    rig.push(100);
    rig.grant(0, 100);
    rig.wait(Duration::from_millis(700), [1], 10_000);
    rig.push(500);
    assert!(rig.sent_to(1).into_iter().eq(0..600), "{:?}", rig.counts());
    assert_eq!((rig.counts()[0], rig.nodes[0].health().fault()), (100, Some(Fault::Down)));
}

#[test]
fn the_calls_of_a_broken_stream_go_again_before_those_that_were_queued_behind_them() {
    let mut rig = Rig::new(1, 0);
    rig.push(1000);
    rig.policy.on_failure(rig.now, &rig.nodes[0], None);
    rig.sent.clear();
    rig.wait(2 * TICK, [0], 1000);
    assert!(rig.sent_to(0).into_iter().eq(0..1000), "{:?}", rig.sent.first());
}

#[test]
fn a_client_that_was_itself_paused_blames_nobody() {
    let mut rig = Rig::new(2, 0);
    rig.push(100);
    rig.grant(0, 100);
    rig.now = rig.now + Duration::from_secs(10);
    rig.poll();
    assert!(rig.nodes[0].health().fault().is_none() && rig.counts()[1] <= 1, "{:?}", rig.counts());
}

#[test]
fn a_request_that_is_passed_over_goes_elsewhere_though_its_validator_serves_the_rest() {
    let mut rig = Rig::new(2, 0);
    rig.push(1);
    for tag in 1..=7 {
        rig.wait(TICK, 0..2, 100);
        rig.push(1);
        let (to, _) = *rig.sent.iter().find(|&&(_, sent)| sent == tag).unwrap();
        rig.answer(to, tag);
    }
    assert_eq!(rig.sent_to(1).first(), Some(&0));
}

#[test]
fn a_long_queue_is_borne_with_while_it_moves_and_left_if_it_only_drips() {
    for (each_tick, is_left) in [(20, false), (1, true)] {
        let mut rig = Rig::new(2, 0);
        rig.push(1);
        rig.grant(0, 1000);
        rig.push(999);
        for tick in 0..45 {
            rig.wait(TICK, 0..2, 1000);
            (0..each_tick).for_each(|nth| rig.answer(0, tick * each_tick + nth));
        }
        assert_eq!(rig.counts()[1] > 0, is_left, "{each_tick}: {:?}", rig.counts());
    }
}

#[test]
fn no_call_is_overtaken_by_more_than_the_limit() {
    let mut rig = Rig::new(1, 0);
    rig.push(1);
    for tag in 1..MAX_CALLS + 10 {
        rig.push(1);
        rig.answer(0, tag);
    }
    assert_eq!(rig.sent.len() as u64, MAX_CALLS);
    rig.answer(0, 0);
    assert_eq!(rig.sent.len() as u64, MAX_CALLS + 10);
}

#[test]
fn a_call_gets_past_more_censors_than_there_are_lanes_but_opens_new_ones_only_slowly() {
    let mut rig = Rig::new(50, 0);
    rig.push(1000);
    rig.wait(Duration::from_secs(30), 0..50, 1000);
    let slowly = (30 / IDLE_LANE.as_secs()) as usize;
    assert!((MAX_LANES + 2..=MAX_LANES + slowly).contains(&rig.lanes_opened), "{}", rig.lanes_opened);
}

#[test]
fn clients_that_are_refused_together_do_not_come_back_together() {
    let comes_back = |seed| {
        let mut rig = Rig::new(1, seed);
        rig.push(1);
        rig.policy.on_refusal(rig.now, &rig.nodes[0], 0, Refusal::Busy(Duration::from_millis(200)));
        let refused = rig.now;
        while rig.sent.len() == 1 {
            rig.now = rig.policy.deadline().unwrap();
            rig.poll();
        }
        (rig.now - refused).as_millis()
    };
    let delays: std::collections::BTreeSet<_> = (0..100).map(comes_back).collect();
    assert!(delays.len() > 40 && delays.iter().all(|delay| (200..=300).contains(delay)), "{delays:?}");
}

#[test]
fn a_validator_that_puts_off_every_call_while_another_serves_them_is_left() {
    let mut rig = Rig::new(2, 0);
    for tag in 0..4 {
        rig.push(1);
        while rig.sent.last() == Some(&(0, tag)) {
            rig.policy.on_refusal(rig.now, &rig.nodes[0], tag, Refusal::Later(MAX_TIMEOUT));
            let sends = rig.sent.len();
            while rig.sent.len() == sends {
                rig.wait(TICK, 0..2, 100);
            }
        }
        rig.answer(1, tag);
    }
    assert_eq!(rig.sent_to(0), [0; REFUSALS]);
}

#[test]
fn a_backlog_costs_no_more_work_as_it_grows() {
    let looks_in_a_stall = |calls| {
        let mut rig = Rig::new(4, 0);
        rig.push(calls);
        rig.wait(TICK, 0..4, 1000);
        let before = LOOKS.get();
        rig.wait(Duration::from_secs(5), 0..4, 1000);
        assert_eq!(rig.policy.deadline(), Some(rig.now + TICK));
        LOOKS.get() - before
    };
    assert_eq!(looks_in_a_stall(10_000), looks_in_a_stall(MAX_CALLS));
}

#[test]
fn the_oldest_go_first_and_one_that_is_cancelled_in_the_queue_takes_no_credit() {
    let mut rig = Rig::new(1, 0);
    rig.push(1);
    rig.grant(0, 1);
    rig.push(4);
    rig.policy.cancel(1);
    rig.grant(0, 3);
    assert_eq!(rig.sent_to(0), [0, 2, 3]);
}

#[test]
fn a_receipt_frees_credit_though_its_call_has_had_one_from_elsewhere() {
    let mut rig = Rig::new(2, 0);
    rig.push(1);
    rig.policy.divert(rig.now, 0);
    rig.poll();
    (0..2).for_each(|node| rig.grant(node, 1));
    rig.answer(1, 0);
    rig.push(2);
    assert_eq!(rig.sent, [(0, 0), (1, 0), (1, 1)]);
    rig.answer(0, 0);
    assert_eq!(rig.sent[3..], [(0, 2)]);
}

#[test]
fn a_lane_creeps_up_from_what_its_validator_took_when_that_refuses_within_its_credit() {
    let mut rig = Rig::new(1, 0);
    rig.push(1000);
    rig.grant(0, 1000);
    (100..1000).for_each(|tag| rig.policy.on_refusal(rig.now, &rig.nodes[0], tag, Refusal::Busy(TICK)));
    rig.wait(MIN_TIMEOUT, [0], 1000);
    assert_eq!(rig.sent.len(), 1000);
    (0..80).for_each(|tag| rig.answer(0, tag));
    assert_eq!(rig.sent.len() as u64, 1000 + 80 + 80 / REPLIES_PER_INCREASE);
}

#[test]
fn a_client_whose_home_has_failed_turns_to_its_own_site_before_any_other() {
    let mut rig = Rig::new(4, 0);
    for (node, ms) in [(1, 250), (2, 250), (3, 900), (3, 5), (3, 300)] {
        rig.nodes[node].1.on_polled(Duration::from_millis(ms));
    }
    rig.push(1);
    for node in [0, 3] {
        rig.policy.on_failure(rig.now, &rig.nodes[node], Some(Fault::Down));
        rig.poll();
    }
    assert_eq!(rig.sent, [(0, 0), (3, 0), (1, 0)]);
}
