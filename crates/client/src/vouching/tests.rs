//! The rule and the polls, in simulated time.

use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{Stake, Time};

use super::limits::*;
use super::*;
use crate::policy::{Health, Validator};

const START: Time = Time(1_000_000_000_000);
const DAY: Duration = Duration::from_secs(86_400);
/// The first four have a quorum.
const STAKES: [u64; 9] = [2300, 2200, 2100, 1900, 300, 300, 300, 300, 300];

#[derive(Clone, Debug)]
struct Node(usize, Arc<Health>);

impl Validator for Node {
    fn health(&self) -> &Health {
        &self.1
    }
}

/// One node for each seat, and two observers after those.
struct Scene {
    nodes: Vec<Node>,
    witnesses: Witnesses<Node>,
}

impl Scene {
    fn with_profile(profile: &[usize]) -> Self {
        let nodes = Vec::from_iter((0..STAKES.len() + 2).map(|nth| Node(nth, Arc::default())));
        let committee = VouchedCommittee {
            seats: STAKES
                .iter()
                .zip(&nodes)
                .map(|(&stake, node)| (Stake(stake), vec![node.clone()]))
                .collect(),
            overdue_at: Some(overdue_at(START, DAY)),
            departed: Vec::new(),
            others: nodes[..STAKES.len()].iter().filter(|node| !profile.contains(&node.0)).cloned().collect(),
        };
        let profile = profile.iter().map(|&nth| nodes[nth].clone()).collect();
        Self { witnesses: Witnesses { profile, committee, now: START }, nodes }
    }

    fn judge(&self, vouching: &[usize]) -> Result<Way, NoQuorum> {
        let vouching = Vec::from_iter(vouching.iter().map(|&nth| self.nodes[nth].clone()));
        self.witnesses.judge(&vouching).map_err(|shortfall| shortfall.no_quorum)
    }

    /// Polls nodes that each give an answer after so many milliseconds. Returns how long it took, and how many were asked.
    fn poll(&self, conduct: impl Fn(usize) -> (u64, Answer)) -> (Outcome<Node>, Duration, usize) {
        let mut round = Round::new(START, self.witnesses.clone(), self.witnesses.profile.clone());
        let (mut now, mut coming, mut asked) = (START, Vec::new(), 0);
        loop {
            match round.poll(now) {
                Step::Ask(nodes) => {
                    asked += nodes.len();
                    let answer = |node: Node| (now + Duration::from_millis(conduct(node.0).0), node);
                    coming.extend(nodes.into_iter().map(answer));
                }
                Step::Wait(until) => {
                    now = coming.iter().map(|(at, _)| *at).fold(until, Time::min);
                    for (_, node) in coming.extract_if(.., |(at, _)| *at <= now) {
                        round.on_answer(now, node.clone(), conduct(node.0).1);
                    }
                }
                Step::End(outcome) => return (outcome, now - START, asked),
            }
        }
    }
}

const PROMPT: (u64, Answer) = (10, Answer::Vouches);
const DEAD: (u64, Answer) = (1, Answer::Fails);
const FROZEN: (u64, Answer) = (CALL_TIMEOUT.as_millis() as u64, Answer::Fails);

#[test]
fn half_of_the_profile_is_enough_and_so_is_one_of_it_with_a_quorum() {
    let scene = Scene::with_profile(&[0, 4, 5, 9]);
    assert_eq!(scene.judge(&[4, 9]), Ok(Way::Profile));
    assert_eq!(scene.judge(&[0, 1, 2, 3]), Ok(Way::Quorum));
    assert_eq!(scene.judge(&[9, 1, 2, 3, 6, 7]), Ok(Way::Quorum), "an observer may be the one");
    assert_eq!(scene.judge(&[0, 1, 2]), Err(NoQuorum::Stake(66)));
    assert_eq!(scene.judge(&[0, 0, 1, 1, 2, 2]), Err(NoQuorum::Stake(66)));
    assert_eq!(scene.judge(&[1, 2, 3, 6, 7, 8]), Err(NoQuorum::NoneOfTheProfile));
}

#[test]
fn a_client_that_may_ask_only_its_profile_does_not_blame_the_committee() {
    let mut scene = Scene::with_profile(&[0, 1]);
    scene.witnesses.committee.others.clear();
    scene.witnesses.committee.seats[2..].iter_mut().for_each(|(_, listed)| listed.clear());
    assert_eq!(scene.judge(&[0]), Err(NoQuorum::OnlyTheProfile(23)));
}

#[test]
fn a_quorum_vouches_only_until_its_epoch_is_overdue() {
    let mut scene = Scene::with_profile(&[0, 4]);
    scene.witnesses.now = START + DAY + (OVERRUN[1] - Duration::from_secs(1));
    assert_eq!(scene.judge(&[0, 1, 2, 3]), Ok(Way::Quorum));
    scene.witnesses.now = START + DAY + OVERRUN[1];
    assert_eq!(
        (scene.judge(&[0, 1, 2, 3]), scene.judge(&[0, 4])),
        (Err(NoQuorum::Overdue), Ok(Way::Profile))
    );
    scene.witnesses.committee.overdue_at = None;
    assert_eq!(scene.judge(&[0, 1, 2, 3]), Err(NoQuorum::Unknown));
    assert_eq!(overdue_at(START, Duration::MAX), Time(u64::MAX));
}

#[test]
fn the_committee_is_not_asked_while_the_profile_is_enough() {
    let (outcome, took, asked) =
        Scene::with_profile(&[0, 4, 5, 6]).poll(|n| if n == 4 { FROZEN } else { PROMPT });
    assert_eq!((outcome.verdict, asked), (Some(Ok(Way::Profile)), 4));
    assert!(took < 2 * POLL_GRACE, "{took:?}");
}

#[test]
fn a_quorum_is_believed_only_once_every_other_endpoint_has_had_its_time() {
    let scene = Scene::with_profile(&[0, 4]);
    for (slow, expected) in [(4, CALL_TIMEOUT), (8, CALL_TIMEOUT), (10, Duration::ZERO)] {
        let conduct = |n| {
            if n == slow {
                FROZEN
            } else if n < 4 {
                PROMPT
            } else {
                DEAD
            }
        };
        let (outcome, took, _) = scene.poll(conduct);
        assert_eq!(outcome.verdict, Some(Ok(Way::Quorum)));
        assert!((expected..expected + POLL_GRACE).contains(&took), "{slow}: {took:?}");
    }
}

#[test]
fn most_of_the_endpoints_cannot_hold_up_a_poll_for_which_a_quorum_vouches() {
    let dawdles = (3_600_000, Answer::Fails);
    let (outcome, took, _) = Scene::with_profile(&[0, 4]).poll(|n| if n < 4 { PROMPT } else { dawdles });
    assert_eq!(outcome.verdict, Some(Ok(Way::Quorum)));
    assert!(POLL_STALE / 2 + POLL_GAP + took < POLL_STALE, "answers would be refused meanwhile: {took:?}");
}

#[test]
fn endpoints_that_reject_the_token_still_count_and_are_named() {
    let rejects = (1, Answer::Rejects);
    let (outcome, ..) = Scene::with_profile(&[0, 4]).poll(|n| if n == 0 { PROMPT } else { rejects });
    let shortfall = Shortfall { vouching: 1, endpoints: 2, no_quorum: NoQuorum::Stake(23) };
    assert_eq!(outcome.verdict, Some(Err(shortfall)));
    assert_eq!(Vec::from_iter(outcome.rejecting.iter().map(|node| node.0)), [4]);
    assert_eq!(outcome.pause, 2 * POLL_GRACE, "nine were asked");
}

#[test]
fn the_first_poll_asks_all_and_so_does_one_before_the_last_grows_stale() {
    let (schedule, profile) = (Schedule::vouched_at(START), [(); 20]);
    let width = |now| schedule.claim(now, &profile).map(|asked| asked.len());
    let widths = [0, 0, 1, 2, 3].map(|gaps| width(START + gaps * POLL_GAP));
    assert_eq!(widths, [Some(20), None, Some(POLL_WIDTH), Some(POLL_WIDTH), Some(20)]);
    assert_eq!(width(Time(START.0 / 2)), Some(20), "the clock was set back");
}
