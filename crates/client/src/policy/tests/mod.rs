//! The policy alone, in simulated time.

use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{Position, Time};

use super::limits::*;
use super::*;

#[derive(Clone, Debug)]
struct Node(usize, Arc<Health>);

impl Validator for Node {
    fn health(&self) -> &Health {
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

/// Clients of one process, which are dealt in turn to four validators as their homes.
fn neighbours<const CLIENTS: usize>() -> [Rig; CLIENTS] {
    let (nodes, progress) = (Rig::new(4, 0).nodes, Arc::<Progress>::default());
    std::array::from_fn(|nth| {
        let mut policy = Policy::new(Kind::Submissions, progress.clone(), 0);
        policy.set_validators(nodes.iter().cycle().skip(nth).take(4).cloned().collect());
        Rig { policy, nodes: nodes.clone(), ..Rig::new(4, 0) }
    })
}

/// Clients that have each used up the little credit that their home grants, and have more to send.
fn overloaded_neighbours() -> [Rig; 4] {
    let mut rigs = neighbours();
    for (home, rig) in rigs.iter_mut().enumerate() {
        rig.push(INITIAL_CREDIT.into());
        rig.grant(home, INITIAL_CREDIT);
    }
    rigs.iter_mut().for_each(|rig| rig.push(1000));
    rigs
}

/// For this long, every validator but the first answers one call in each tick. The first only sends heartbeats.
fn serve_all_but_the_first(rigs: &mut [Rig; 4], span: Duration) {
    for _ in 0..span.as_millis() / TICK.as_millis() {
        for (home, rig) in rigs.iter_mut().enumerate() {
            rig.wait(TICK, 0..4, INITIAL_CREDIT);
            if home > 0 {
                let newest = *rig.sent_to(home).last().unwrap();
                rig.answer(home, newest + 1 - u64::from(INITIAL_CREDIT));
            }
        }
    }
}

#[test]
fn a_backlog_spills_over_only_to_a_validator_that_has_credit_to_spare() {
    let mut rigs = overloaded_neighbours();
    assert_eq!(rigs.each_ref().map(|rig| rig.lanes_opened), [1; 4]);
    for _ in 0..CONGESTION_LIFE.as_millis() / TICK.as_millis() {
        for (home, rig) in rigs.iter_mut().enumerate().rev() {
            rig.wait(TICK, [home], if home == 2 { 10_000 } else { INITIAL_CREDIT });
        }
    }
    assert_eq!(rigs[0].counts(), [64, 0, 64, 0]);
}

#[test]
fn a_validator_cannot_use_an_overload_to_hold_a_client_to_less_than_the_others_grant() {
    let mut rigs = overloaded_neighbours();
    rigs[0].grant(0, 1);
    assert_eq!(rigs[0].counts(), [64, 64, 0, 0]);
}

#[test]
fn late_calls_are_not_resent_into_an_overload_but_a_censor_is_still_left() {
    let mut rigs = overloaded_neighbours();
    serve_all_but_the_first(&mut rigs, QUEUE_TIMEOUTS * MAX_TIMEOUT - TICK);
    assert_eq!(rigs.each_ref().map(|rig| rig.lanes_opened), [1; 4]);
    serve_all_but_the_first(&mut rigs, TICK);
    assert_eq!(rigs[0].sent_to(1), [0]);
    rigs[0].answer(1, 0);
    serve_all_but_the_first(&mut rigs, TICK);
    assert!(rigs[0].sent_to(1).len() > 64, "{:?}", rigs[0].counts());
    assert_eq!(rigs[0].sent_to(0).len(), 64);
}

#[test]
fn late_reads_are_not_resent_into_an_overload() {
    let writers = overloaded_neighbours();
    let mut reader = Rig { policy: Policy::new(Kind::Reads, Arc::default(), 0), ..Rig::new(4, 0) };
    reader.nodes = writers[0].nodes.clone();
    reader.policy.set_validators(reader.nodes.clone());
    reader.push(10);
    reader.wait(CONGESTION_LIFE - TICK, 0..4, 0);
    reader.push(10);
    assert_eq!(reader.counts(), [10, 0, 0, 0]);
}

#[test]
fn one_silent_stream_does_not_eject_a_validator_that_other_clients_hear() {
    let [mut unlucky, mut other] = neighbours();
    other.policy.set_validators(other.nodes.clone());
    for rig in [&mut unlucky, &mut other] {
        rig.push(10);
        rig.grant(0, 1000);
    }
    for _ in 0..MAX_TIMEOUT.as_millis() / TICK.as_millis() + 1 {
        other.wait(TICK, 0..4, 1000);
        unlucky.wait(TICK, 1..4, 1000);
        assert_eq!(unlucky.nodes[0].health().fault(), None);
    }
    unlucky.push(1);
    assert!(!unlucky.sent_to(0).contains(&10), "its own client has left the stream");
}

#[test]
fn calls_that_are_late_at_every_validator_mostly_stay_where_they_are_though_credit_is_ample() {
    let mut rigs: [Rig; 44] = neighbours();
    let (served, late) = rigs.split_at_mut(4);
    late.iter_mut().for_each(|rig| rig.push(10));
    for tag in 0..50 {
        for (home, rig) in served.iter_mut().enumerate() {
            rig.wait(TICK, 0..4, 10_000);
            rig.push(1);
            rig.answer(home, tag);
        }
        late.iter_mut().for_each(|rig| rig.wait(TICK, 0..4, 10_000));
    }
    let moved = late.iter().filter(|rig| rig.lanes_opened > 1).count();
    assert!(moved <= 3, "{moved} of 40 moved");
}
