//! Many clients of one process, while every validator has more than it can take.

use super::*;

/// Clients of one process, which are dealt in turn to four validators as their homes.
pub(super) fn neighbours<const CLIENTS: usize>() -> [Rig; CLIENTS] {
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
fn a_validator_cannot_hold_a_client_back_by_refusing_what_it_has_granted() {
    let mut rigs = overloaded_neighbours();
    let rig = &mut rigs[0];
    (1..64).for_each(|tag| rig.policy.on_refusal(rig.now, &rig.nodes[0], tag, Refusal::Busy(TICK)));
    rig.now = rig.now + 2 * TICK;
    rig.grant(0, INITIAL_CREDIT);
    assert_eq!(rig.counts(), [64, 64, 0, 0]);
}

#[test]
fn late_calls_are_not_resent_into_an_overload_but_a_censor_is_still_left() {
    for serves_other_clients in [false, true] {
        let mut rigs = overloaded_neighbours();
        let pass = |rigs: &mut [Rig; 4], span: Duration| {
            for _ in 0..span.as_millis() / TICK.as_millis() {
                if serves_other_clients {
                    rigs[0].nodes[0].health().on_served(rigs[0].now);
                }
                serve_all_but_the_first(rigs, TICK);
            }
        };
        pass(&mut rigs, MAX_TIMEOUT - TICK);
        assert_eq!(rigs.each_ref().map(|rig| rig.lanes_opened), [1; 4]);
        pass(&mut rigs, TICK);
        assert_eq!(rigs[0].sent_to(1), [0]);
        rigs[0].answer(1, 0);
        pass(&mut rigs, TICK);
        assert!(rigs[0].sent_to(1).len() > 64, "{:?}", rigs[0].counts());
        assert_eq!(rigs[0].sent_to(0).len(), 64);
    }
}

/// Fair queues answer some calls at once even in an overload, which keeps the usual timeout short.
#[test]
fn late_calls_are_not_resent_into_an_overload_though_the_usual_timeout_is_short() {
    let mut rigs = overloaded_neighbours();
    for _ in 1..MAX_TIMEOUT.as_millis() / TICK.as_millis() {
        for (home, rig) in rigs.iter_mut().enumerate() {
            rig.wait(TICK, 0..4, INITIAL_CREDIT);
            if home > 0 {
                rig.answer(home, *rig.sent_to(home).last().unwrap());
            }
        }
    }
    assert_eq!(rigs[0].policy.gauges(rigs[0].now, |_| ()).timeout, MIN_TIMEOUT);
    assert_eq!(rigs.each_ref().map(|rig| rig.lanes_opened), [1; 4]);
}

/// The other validators are as slow as the first, so its probes get no answer.
#[test]
fn late_calls_at_a_validator_that_serves_other_clients_go_into_an_overload_only_as_rare_probes() {
    let mut rigs = overloaded_neighbours();
    for _ in 1..(QUEUE_TIMEOUTS * MAX_TIMEOUT).as_millis() / TICK.as_millis() {
        rigs[0].nodes[0].health().on_served(rigs[0].now);
        serve_all_but_the_first(&mut rigs, TICK);
    }
    let elsewhere: usize = rigs[0].counts()[1..].iter().sum();
    assert!(elsewhere < QUEUE_TIMEOUTS as usize, "{:?}", rigs[0].counts());
}

#[test]
fn calls_in_a_queue_that_moves_stay_there_for_as_long_as_any_may() {
    let mut rigs = overloaded_neighbours();
    serve_all_but_the_first(&mut rigs, QUEUE_TIMEOUTS * MAX_TIMEOUT - TICK);
    assert_eq!(rigs.each_ref().map(|rig| rig.lanes_opened)[1..], [1; 3]);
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
fn a_validator_that_no_client_hears_is_ejected_after_a_second_even_in_an_overload() {
    let mut rigs = overloaded_neighbours();
    rigs[0].wait(2 * MIN_TIMEOUT + 2 * TICK, 1..4, INITIAL_CREDIT);
    assert_eq!(rigs[0].nodes[0].health().fault(), Some(Fault::Down));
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
