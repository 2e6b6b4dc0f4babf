//! What a node tells its operator of the stake that is voting.

use epochal_protocol::MemberId;
use epochal_replica::{Activity, Message, Role, Tuning};
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

const ODD_ONE: MachineId = 3;

fn four_with_default_timers() -> Verdict<World> {
    let mut world = running(Plan { tuning: Tuning::default(), ..Plan::calm(&[25; 4]) })?;
    world.run_for(seconds(3))?;
    Ok(world)
}

fn activities(world: &World, observer: MachineId) -> Vec<Activity> {
    world.status(observer).expect("running").committee.iter().map(|seat| seat.activity).collect()
}

fn voting_stake(world: &World, observer: MachineId) -> u128 {
    world.status(observer).expect("running").voting_stake()
}

#[test]
fn a_validator_that_returns_without_its_key_never_reads_as_voting() -> Verdict {
    let mut world = four_with_default_timers()?;
    let all = voting_stake(&world, 0);
    world.stop(ODD_ONE);
    wait(&mut world, "it has stopped", |world| !world.is_up(ODD_ONE))?;
    world.lose_keys(ODD_ONE);
    world.start(ODD_ONE)?;
    wait_for_role(&mut world, ODD_ONE, Role::Observing)?;
    for _ in 0..20 {
        let status = world.status(0).expect("running");
        assert!(status.committee[ODD_ONE].connected);
        assert_eq!(4 * status.voting_stake(), 3 * all);
        world.run_for(ms(500))?;
    }
    assert!(world.status(0).expect("running").committee[ODD_ONE].voted_ms_ago > Some(10_000));

    // With one more gone there is no quorum, and those that remain are told from those that are missed.
    world.crash(2, Crash::Kill);
    world.run_for(seconds(10))?;
    assert_eq!(
        activities(&world, 0),
        [Activity::Waiting, Activity::Waiting, Activity::Silent, Activity::Silent]
    );
    Ok(())
}

#[test]
fn a_voter_too_slow_for_any_qc_always_reads_as_voting() -> Verdict {
    [Tuning::default().term_ms, 400, 1000].into_iter().try_for_each(slow_voter_reads_as_voting)
}

fn slow_voter_reads_as_voting(term_ms: u64) -> Verdict {
    let mut world =
        running(Plan { tuning: Tuning { term_ms, ..Tuning::default() }, ..Plan::calm(&[25; 4]) })?;
    world.run_for(seconds(3))?;
    let observer = newcomers(&mut world, &[10])?[0];
    world.delay_link(ODD_ONE, ms(60));
    world.run_for(seconds(3))?;
    for _ in 0..60 {
        world.run_for(ms(500))?;
        for id in [0, 1, 2, ODD_ONE, observer] {
            assert_eq!(activities(&world, id), [Activity::Voting; 4], "at m{id}, with terms of {term_ms} ms");
        }
    }
    Ok(())
}

#[test]
fn a_validator_that_only_times_out_does_not_read_as_voting() -> Verdict {
    // If it hears votes, then as the next leader it can make a QC with its own in it.
    [false, true].into_iter().try_for_each(timeouts_do_not_read_as_votes)
}

fn timeouts_do_not_read_as_votes(hears_votes: bool) -> Verdict {
    let mut world = four_with_default_timers()?;
    world.lose_messages(Box::new(move |from, to, message| match message {
        Message::Vote(_) => from == ODD_ONE || (to == ODD_ONE && !hears_votes),
        Message::Block(_) | Message::Shard(_) => from == ODD_ONE,
        _ => false,
    }));
    world.run_for(seconds(10))?;
    let status = world.status(0).expect("running");
    let idle = status.committee.iter().filter(|seat| seat.activity != Activity::Voting);
    assert_eq!(idle.map(|seat| seat.member).collect::<Vec<_>>(), [MemberId(ODD_ONE as _)]);
    Ok(())
}

/// On an idle network a QC is carried only by the next heartbeat, which a quick restart can overtake.
#[test]
fn a_vote_from_before_a_restart_does_not_count_after_it() -> Verdict {
    for phase_ms in (0..1000).step_by(125) {
        let mut world = running(Plan { tuning: Tuning::default(), load: None, ..Plan::calm(&[25; 4]) })?;
        world.delay_link(2, ms(20));
        world.run_for(seconds(3) + ms(phase_ms))?;
        world.crash(ODD_ONE, Crash::Kill);
        world.lose_keys(ODD_ONE);
        world.start(ODD_ONE)?;
        world.run_for(seconds(1))?;
        for id in 0..ODD_ONE {
            assert_ne!(activities(&world, id)[ODD_ONE], Activity::Voting, "at m{id}, in phase {phase_ms}");
        }
    }
    Ok(())
}
