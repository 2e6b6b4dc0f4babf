//! Two clients of one process with different homes, of which the first answers every call, but ever later.

use super::overload::neighbours;
use super::*;

const STEP: Duration = Duration::from_millis(20);
const USUAL: Duration = Duration::from_millis(200);

/// Each client makes a call in every step, for six seconds. From the second second on, the first validator answers only
/// `speed` percent as fast as calls come. The first client does not know the second's home. Returns that client, and its longest wait.
fn run(clients: usize, speed: u32, poll_ms: Option<u64>) -> (Rig, Duration) {
    let mut rigs: [Rig; 2] = neighbours();
    let nodes = rigs[0].nodes.clone();
    rigs[0].policy.set_validators(vec![nodes[0].clone(), nodes[2].clone()]);
    poll_ms.into_iter().for_each(|ms| nodes[2].health().on_polled(Duration::from_millis(ms)));
    let lag = |time: Duration| time.saturating_sub(Duration::from_secs(1)) * (100 - speed) / speed;
    drive(rigs, clients, |node, time| if node == 0 { USUAL + lag(time) } else { USUAL })
}

/// The same for any `latency` of a call that is sent to a validator at some time.
fn drive(
    mut rigs: [Rig; 2],
    clients: usize,
    latency: impl Fn(usize, Duration) -> Duration,
) -> (Rig, Duration) {
    let (start, nodes) = (rigs[0].now, rigs[0].nodes.clone());
    let (mut in_flight, mut longest) = (Vec::new(), Duration::ZERO);
    for step in 0..450 {
        let now = start + STEP * step;
        for (client, rig) in rigs.iter_mut().enumerate().take(clients) {
            rig.now = now;
            let before = rig.sent.len();
            rig.push((step < 300).into());
            for (_, node, tag, _) in
                in_flight.extract_if(.., |&mut (own, _, _, due)| own == client && due <= now)
            {
                if rig.policy.on_answer(now, &nodes[node], tag, Position(now.0)).is_some() && client == 0 {
                    longest = longest.max(STEP * (step - tag as u32));
                }
            }
            (0..nodes.len()).for_each(|node| rig.grant(node, 10_000));
            let latency = |node| latency(node, STEP * step);
            in_flight.extend(
                rig.sent[before..].iter().map(|&(node, tag)| (client, node, tag, now + latency(node))),
            );
        }
    }
    let [first, _] = rigs;
    (first, longest)
}

#[test]
fn a_home_that_falls_behind_is_left_for_one_that_is_nearer_than_its_lag_though_nobody_uses_that() {
    for (speed, poll_ms) in [(70, 5), (70, 250), (30, 5), (30, 250)] {
        let (rig, longest) = run(2, speed, Some(poll_ms));
        assert!(
            longest < Duration::from_millis(1200) && rig.sent_to(2).len() > 150,
            "{speed}%, {poll_ms} ms: {longest:?}, {:?}",
            rig.counts()
        );
    }
}

#[test]
fn a_process_that_has_nothing_to_compare_its_home_with_stays_there() {
    assert_eq!(run(1, 70, Some(5)).0.counts(), [300, 0, 0, 0]);
}

#[test]
fn while_every_validator_is_slow_one_that_nobody_uses_is_no_detour() {
    let is_left = |others: Duration| {
        let ([home, unused], mut now) = (<[Health; 2]>::default(), Time(1_000_000_000));
        unused.on_polled(Duration::from_millis(5));
        for _ in 0..100 {
            now = now + STEP;
            home.on_latency(now, 2 * others, others, Some(others));
            home.on_served(now);
        }
        assert!(home.straggles(now));
        unused.outdoes(&home, now)
    };
    assert_eq!([USUAL, 4 * USUAL].map(is_left), [true, false]);
}

#[test]
fn a_validator_of_unknown_distance_is_no_detour() {
    assert_eq!(run(2, 70, None).0.counts(), [300, 0, 0, 0]);
}

/// S1052.
#[test]
fn while_every_validator_falls_behind_no_call_is_copied_from_the_slowest() {
    let lag = |node, time: Duration| match node {
        0 => time / 10 + time.saturating_sub(Duration::from_secs(4)) / 2,
        _ => time / 10,
    };
    let (rig, _) = drive(neighbours(), 2, |node, time| USUAL + lag(node, time));
    assert_eq!(rig.sent.len(), 300, "{:?}", rig.counts());
}

/// S1052.
#[test]
fn clients_go_back_to_a_straggler_once_their_detour_is_as_slow() {
    let latency = |node, time| match node {
        0 => 2 * USUAL,
        _ if time < Duration::from_secs(3) => USUAL,
        _ => 2 * USUAL,
    };
    let (rig, _) = drive(neighbours(), 2, latency);
    assert!(rig.sent_to(1).contains(&140) && rig.sent_to(0).contains(&200), "{:?}", rig.counts());
}
