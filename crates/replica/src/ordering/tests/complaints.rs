use std::time::Duration;

use epochal_protocol::View;

use crate::ordering::complaints::Complaints;
use crate::testing::{Fixture, millis, node};
use crate::{Condition, Message};

const VIEW: View = View(5);
const COMPLAINT: Condition = Condition { complains: true, is_saturated: false, step_us: 0 };
const SATURATED: Condition = Condition { complains: false, is_saturated: true, step_us: 0 };

fn equals(seats: usize) -> (Fixture, Complaints) {
    let mut fixture = Fixture::with_stakes(&vec![1; seats]);
    fixture.cx.full_term = Duration::from_secs(60);
    fixture.connect_all();
    (fixture, Complaints::default())
}

#[test]
fn it_takes_a_blocking_sets_standing_complaints_of_this_view_or_a_later_one_to_second_ours() {
    let (mut f, mut complaints) = equals(7);
    let content = Condition::default();
    let said = [
        (1, 5, COMPLAINT),
        (1, 5, COMPLAINT),
        (2, 4, COMPLAINT),
        (3, 6, COMPLAINT),
        (3, 6, content),
        (4, 5, COMPLAINT),
    ];
    let after_each = said.map(|(seat, view, condition)| {
        complaints.on_condition(&f.cx, &node(seat), View(view), condition);
        complaints.is_seconded(&f.cx, VIEW, std::iter::empty())
    });
    assert_eq!(after_each, [false, false, false, true, false, true]);
    f.advance(millis(1200));
    assert!(!complaints.is_seconded(&f.cx, VIEW, std::iter::empty()));
}

#[test]
fn the_quorum_is_saturated_only_while_a_blocking_set_says_so() {
    let (f, mut complaints) = equals(7);
    let after_each =
        [(1, SATURATED), (2, SATURATED), (3, SATURATED), (2, Condition::default())].map(|(seat, said)| {
            complaints.on_condition(&f.cx, &node(seat), VIEW, said);
            complaints.is_quorum_saturated(&f.cx)
        });
    assert_eq!(after_each, [false, false, true, false]);
}

/// After how many milliseconds a node among 30 objects alone, if it takes a step so often, and is failed in those that `is_failed`.
/// It hears a pong in each, after so much queueing, or hears nothing.
fn patience(step_ms: u64, queueing_ms: Option<u64>, is_failed: impl Fn(u64) -> bool) -> Option<u64> {
    let (mut f, mut complaints) = equals(30);
    (1..400).map(|step| step * step_ms).find(|&at| {
        f.advance(millis(step_ms));
        if let Some(queueing) = queueing_ms {
            complaints.on_pong(millis(queueing), f.cx.now);
            f.peers.on_message(&node(1), f.cx.now);
        }
        complaints.poll_patience(&f.cx, VIEW, is_failed(at), &f.peers, &mut f.out)
    })
}

#[test]
fn patience_is_a_budget_for_the_term_which_a_nodes_own_stalls_and_outages_hardly_touch() {
    assert_eq!(patience(25, Some(0), |at| at > 25), Some(1025));
    assert_eq!(patience(25, Some(0), |at| at % 1000 >= 500), Some(2575));
    assert_eq!(patience(25, Some(0), |at| at % 1000 >= 950), None);
    assert_eq!(patience(3000, Some(0), |at| at <= 30_000), None);
    assert_eq!(patience(25, Some(200), |at| at > 500), Some(4500));
    assert_eq!(patience(25, None, |_| true), None);
}

#[test]
fn patience_doubles_once_three_leaders_in_a_row_have_used_it_up_until_one_serves_well() {
    let (mut f, mut complaints) = equals(30);
    let mut views = (1..).map(View);
    let lasted = [true, true, true, true, true, false, true].map(|is_bad| {
        let view = views.next().unwrap();
        (1..=if is_bad { 400 } else { 80 }).find(|_| {
            f.advance(millis(25));
            f.peers.on_message(&node(1), f.cx.now);
            complaints.on_pong(Duration::ZERO, f.cx.now);
            complaints.poll_patience(&f.cx, view, is_bad, &f.peers, &mut f.out)
        })
    });
    assert_eq!(
        lasted.map(|steps| steps.map(|steps| (steps + 1) / 40)),
        [Some(1), Some(1), Some(1), Some(2), Some(4), None, Some(1)]
    );
}

/// Liars and one honest objector can keep every honest leader's term this short.
#[test]
fn a_short_term_of_good_service_ends_the_row_of_bad_leaders() {
    let (mut f, mut complaints) = equals(30);
    for view in (1..20).map(View) {
        let is_bad = view.0 % 2 == 1;
        let is_spent = (0..if is_bad { 42 } else { 12 }).any(|_| {
            f.advance(millis(25));
            f.peers.on_message(&node(1), f.cx.now);
            complaints.on_pong(Duration::ZERO, f.cx.now);
            complaints.poll_patience(&f.cx, view, is_bad, &f.peers, &mut f.out)
        });
        assert_eq!(is_spent, is_bad, "in {view:?}");
    }
}

#[test]
fn a_complaint_goes_out_at_once_and_one_that_flickers_is_told_once_in_a_period() {
    let (mut f, mut complaints) = equals(7);
    let mut told = Vec::new();
    for at in (0..1000).step_by(10) {
        let own = if at < 300 && at % 20 == 0 { COMPLAINT } else { Condition::default() };
        complaints.tell(&f.cx, VIEW, own, false, &f.peers, &mut f.out);
        for (to, message) in f.sent() {
            let Message::Condition { condition, .. } = message else { panic!("{message:?}") };
            told.push((at, to.len(), condition.complains));
        }
        f.advance(millis(10));
    }
    assert_eq!(told, [(0, 6, true), (250, 6, false), (260, 6, true), (510, 6, false)]);
}
