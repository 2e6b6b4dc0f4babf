use std::time::Duration;

use epochal_protocol::{ClientId, Height, RequestId, Sender, Sequence, Time, View};

use crate::Grievance::{self, *};
use crate::mempool::Placed;
use crate::ordering::stay::{Stay, TENURE};
use crate::ordering::watch::{Allowed, Seen, Watch};
use crate::testing::{Fixture, millis, node};

const TERM: Duration = Duration::from_secs(60);

fn seven_equals() -> Fixture {
    let mut fixture = Fixture::with_stakes(&[1; 7]);
    fixture.cx.full_term = TERM;
    fixture.connect_all();
    fixture
}

#[test]
fn a_leader_hurries_for_a_blocking_set_and_a_voter_only_for_a_quorum() {
    let Fixture { cx, .. } = seven_equals();
    let (mut stay, grace) = (Stay::new(View(1), cx.now), millis(600));
    assert_eq!(
        (stay.ends(&cx), stay.deadline(&cx, grace, millis(100), Time(0))),
        (cx.now + TERM, Time::NEVER)
    );
    let after_each = [1, 1, 2, 3, 4, 5].map(|seat| {
        stay.on_objection(&cx, node(seat), View(1), LateRequests);
        [stay.ends(&cx), stay.deadline(&cx, grace, millis(100), Time(0))].map(|at| (at - cx.now).as_millis())
    });
    assert_eq!(after_each, [[2000, 2600], [2000, 2600], [2000, 2600], [0, 2600], [0, 2600], [0, 100]]);
}

#[test]
fn an_objection_to_the_next_view_is_kept_for_it_and_no_other_is() {
    let Fixture { cx, .. } = seven_equals();
    for (view, ends) in [(0, TERM), (2, TENURE), (3, TERM)] {
        let mut stay = Stay::new(View(1), cx.now);
        stay.on_objection(&cx, node(1), View(view), LateRequests);
        assert!(stay.is_calm(&cx));
        stay.enter(&cx, View(2));
        assert_eq!(stay.ends(&cx), cx.now + ends);
    }
}

#[test]
fn an_objection_stops_the_earning_once_a_lone_node_could_have_objected_and_at_the_leader_first() {
    let mut f = Fixture::with_stakes(&[1; 30]);
    f.cx.full_term = TERM;
    let view_where = |leads| (1..).map(View).find(|&view| f.cx.leads(view) == leads).unwrap();
    let mut stays = [false, true, false].map(|leads| Stay::new(view_where(leads), f.cx.now));
    for (stay, leads) in stays[1..].iter_mut().zip([true, false]) {
        stay.on_objection(&f.cx, node(1), view_where(leads), WithheldBlocks);
        stay.on_block(f.cx.now);
    }
    let after_each = [990, 20, 250].map(|step| {
        f.advance(millis(step));
        stays.each_ref().map(|stay| stay.earns(&f.cx))
    });
    assert_eq!(after_each, [[true, true, true], [true, false, true], [true, false, false]]);
}

#[test]
fn a_voter_lets_a_leader_earn_for_as_long_as_that_does_however_late_it_entered_the_view() {
    let mut f = Fixture::with_stakes(&[1; 30]);
    f.cx.full_term = TERM;
    let views = [false, true].map(|leads| (1..).map(View).find(|&view| f.cx.leads(view) == leads).unwrap());
    let [mut voter, mut leader] = views.map(|view| {
        f.advance(millis(600));
        let mut stay = Stay::new(view, f.cx.now);
        stay.on_objection(&f.cx, node(1), view, WithheldBlocks);
        stay
    });
    let after_each = [990, 20, 250].map(|step| {
        [&mut voter, &mut leader].into_iter().for_each(|stay| stay.on_block(f.cx.now));
        f.advance(millis(step));
        [voter.earns(&f.cx), leader.earns(&f.cx)]
    });
    assert_eq!(after_each, [[true, true], [true, false], [false, false]]);
}

#[test]
fn nobody_objects_where_leaders_rotate() {
    let mut f = Fixture::new();
    let mut stay = Stay::new(View(1), f.cx.now);
    f.connect_all();
    assert!(!stay.on_objection(&f.cx, node(1), View(1), LateRequests));
    assert_eq!(stay.poll(&f.cx, Some(LateRequests), &f.peers, &mut f.out), None);
    assert!(f.sent().is_empty() && !stay.is_calm(&f.cx) && stay.ends(&f.cx) == f.cx.now);
    assert!(!stay.earns(&f.cx));
}

/// A node whose oldest request has always waited for half a second, under leaders that are allowed a quarter.
struct Queue(Fixture, Watch);

impl Queue {
    fn new() -> Self {
        let mut fixture = seven_equals();
        let watch = Watch::new(fixture.cx.now);
        fixture.advance(millis(1000));
        Self(fixture, watch)
    }

    /// The first grievance against a leader that keeps the node so busy for five seconds.
    fn lead(&mut self, busy_percent: u64, change: impl Fn(&mut Seen, &mut Watch)) -> Option<Grievance> {
        let (Self(f, watch), quarter) = (self, millis(250));
        let (opened, idling) = (f.cx.now, Duration::from_secs(3600));
        let allowed = Allowed { opened, placing: quarter, committing: quarter, idling, backdating: idling };
        watch.on_view(Height(0));
        (0..5000).find_map(|step| {
            f.advance(millis(1));
            let mut seen = Seen {
                is_busy: step % 100 < busy_percent,
                is_ready: true,
                lag: Duration::ZERO,
                missing: None,
                with_leader: Some(Time(f.cx.now.0 - 500_000)),
                first_listed: None,
                share: 0.1,
                has_own_overdue: false,
                is_barred: false,
                is_quorum_saturated: false,
                dated: None,
                certified: Height(0),
                committed: Height(0),
                gap: None,
            };
            change(&mut seen, watch);
            watch.poll(&f.cx, seen, allowed, &mut f.out)
        })
    }

    fn objects(&mut self, busy_percent: u64) -> bool {
        self.lead(busy_percent, |_, _| ()).is_some()
    }
}

#[test]
fn a_queue_counts_against_the_leader_only_if_the_node_has_time_to_spare() {
    assert_eq!([80, 50, 0].map(|busy| Queue::new().objects(busy)), [false, true, true]);
}

#[test]
fn a_node_settles_for_what_every_leader_achieves() {
    let mut queue = Queue::new();
    assert_eq!([10; 5].map(|busy| queue.objects(busy)), [true, true, true, false, false]);
}

#[test]
fn liars_in_a_row_cannot_lower_the_demand_far_below_what_a_leader_has_achieved() {
    let mut queue = Queue::new();
    assert!(!queue.objects(90));
    assert!((0..10).all(|_| queue.objects(40)));
}

#[test]
fn a_leader_that_keeps_the_node_busy_must_still_give_it_its_share_and_place_what_it_has_listed() {
    let placing = |own| {
        Queue::new().lead(100, move |seen, watch| {
            seen.with_leader = Some(Time(0));
            watch.on_placed(Placed { own, total: 100 })
        })
    };
    assert_eq!([10, 2].map(placing), [None, Some(PassedOver)]);
    let listed = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(0) };
    assert_eq!(Queue::new().lead(100, |seen, _| seen.first_listed = Some(listed)), Some(PassedOver));
}

#[test]
fn a_node_that_is_left_out_remembers_that_through_a_replay() {
    let steps = std::cell::Cell::new(0);
    let grievance = Queue::new().lead(100, |seen, watch| {
        (seen.is_ready, seen.with_leader) = (steps.replace(steps.get() + 1) % 1500 < 500, Some(Time(0)));
        watch.on_placed(Placed { own: 0, total: 100 })
    });
    assert_eq!((grievance, steps.get()), (Some(PassedOver), 1501));
}

#[test]
fn a_node_that_starts_behind_blames_nobody() {
    let lacking = |is_ready| {
        Queue::new().lead(0, move |seen, _| {
            *seen = Seen { is_ready, with_leader: None, certified: Height(9), gap: Some(Height(5)), ..*seen }
        })
    };
    assert_eq!([false, true].map(lacking), [None, Some(WithheldBlocks)]);
}
