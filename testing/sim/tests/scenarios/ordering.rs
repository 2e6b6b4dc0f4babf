//! Within one epoch.

use std::time::Duration;

use epochal_replica::{Message, Tuning};
use epochal_sim::{Crash, LinkFaults, Plan, Verdict, World, ms, seconds};

use crate::script::*;

const HOP: Duration = ms(50);

/// Nothing takes time but the network, and terms are so long that no script sees one end.
fn only_hops() -> Plan {
    let calm = Plan::calm(&[25; 4]);
    Plan {
        link_faults: LinkFaults { jitter: Duration::ZERO, ..LinkFaults::delay_only(HOP) },
        tuning: Tuning { timeout_ms: 1000, term_ms: 60_000, heartbeat_ms: 500, ..calm.tuning.clone() },
        sites: 4,
        disk: Duration::ZERO,
        job: Duration::ZERO,
        load: None,
        ..calm
    }
}

/// How long a transfer takes at a validator that does not lead.
fn time_to_settle(world: &mut World, leader: usize) -> Verdict<Duration> {
    let began = world.elapsed();
    settle(world, Some((leader + 1) % 4))?;
    Ok(world.elapsed() - began)
}

/// Client, validator, leader; block, votes, confirmations; receipt. No validator is near another, so each collects
/// votes for itself, and four of these hops are between validators.
#[test]
fn a_transfer_is_saved_after_six_hops() -> Verdict {
    let mut world = running(only_hops())?;
    for _ in 0..5 {
        let leader = leader(&world, 0);
        let took = time_to_settle(&mut world, leader)?;
        assert!((6 * HOP..6 * HOP + HOP / 2).contains(&took), "{took:?}");
    }
    Ok(())
}

/// No validator declares a site, so only the leader makes QCs, and each takes one more hop to reach the others.
#[test]
fn without_collectors_a_transfer_is_saved_after_eight_hops() -> Verdict {
    let mut world = World::new(Plan { sites: 0, ..only_hops() })?;
    settle(&mut world, None)?;
    for _ in 0..5 {
        let leader = leader(&world, 0);
        let took = time_to_settle(&mut world, leader)?;
        assert!((8 * HOP..8 * HOP + HOP / 2).contains(&took), "{took:?}");
    }
    Ok(())
}

#[test]
fn a_killed_leader_costs_a_few_hops_and_no_timeout() -> Verdict {
    let mut world = running(only_hops())?;
    let leader = leader(&world, 0);
    world.crash(leader, Crash::Kill);
    let took = time_to_settle(&mut world, leader)?;
    assert!(took < 18 * HOP, "{took:?}");
    Ok(())
}

#[test]
fn a_leader_that_falls_silent_costs_half_a_timeout() -> Verdict {
    let mut world = running(only_hops())?;
    let leader = leader(&world, 0);
    world.partition(&[leader], false);
    let took = time_to_settle(&mut world, leader)?;
    assert!((ms(500)..ms(500) + 16 * HOP).contains(&took), "{took:?}");
    Ok(())
}

#[test]
fn a_leader_that_answers_pings_and_does_nothing_else_costs_one_timeout() -> Verdict {
    let mut world = running(only_hops())?;
    let leader = leader(&world, 0);
    world.lose_messages(Box::new(move |from, _, message| {
        from == leader && !matches!(message, Message::Pong(..))
    }));
    let took = time_to_settle(&mut world, leader)?;
    assert!((seconds(1)..seconds(1) + 16 * HOP).contains(&took), "{took:?}");
    Ok(())
}

#[test]
fn a_leader_that_censors_and_never_ends_its_term_is_timed_out() -> Verdict {
    let mut world = World::new(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.retune(0, Tuning { term_ms: 1 << 30, ..world.plan.tuning.clone() })?;
    world.lose_messages(Box::new(|_, to, message| to == 0 && message.forwarded().is_some()));
    settle(&mut world, Some(1))?;
    wait(&mut world, "the censor leads", |world| leader(world, 1) == 0)?;
    settle(&mut world, Some(1)).map(drop)
}

#[test]
fn a_validator_joins_a_blocking_set_that_has_timed_out() -> Verdict {
    let mut world = World::new(Plan::calm(&[25; 4]))?;
    world.retune(0, Tuning { timeout_ms: 1 << 30, ..world.plan.tuning.clone() })?;
    settle(&mut world, Some(1))?;
    wait(&mut world, "m3 leads", |world| leader(world, 0) == 3)?;
    world.partition(&[3], false);
    settle(&mut world, Some(1)).map(drop)
}

#[test]
fn a_leader_that_can_speak_but_not_hear_is_replaced() -> Verdict {
    let mut world = four_equals()?;
    let deaf = leader(&world, 0);
    world.machines().for_each(|id| world.cut(id, deaf));
    settle(&mut world, Some((deaf + 1) % 4)).map(drop)
}

/// Checks that nothing commits while `down` are, that clients are told so, and that all commits after.
fn stalls_without(stakes: &[u64], down: usize) -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(stakes) })?;
    world.crash(down, Crash::Kill);
    let (position, payment) = (world.history.position(), world.pay(Some(0)));
    world.run_for(seconds(5))?;
    assert_eq!(world.history.position(), position);
    assert!(world.coverage.count("client told NoQuorum") > 0);
    world.start(down)?;
    wait(&mut world, "the transfer is saved", |world| world.saved(payment).is_some())
}

#[test]
fn a_majority_of_heads_without_a_quorum_of_stake_commits_nothing() -> Verdict {
    stalls_without(&[10, 10, 10, 10, 21], 4)
}

#[test]
fn exactly_two_thirds_of_the_stake_commits_nothing() -> Verdict {
    stalls_without(&[10, 10, 10], 2)
}

#[test]
fn without_a_quorum_a_patient_client_is_told_to_retry() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    (2..4).for_each(|id| world.crash(id, Crash::Kill));
    world.pay(Some(0));
    world.stop_retrying();
    let answered = world.calls_so_far();
    wait(&mut world, "the call is answered", answered)
}

#[test]
fn a_minority_of_heads_with_a_quorum_of_stake_commits() -> Verdict {
    let mut world = running(Plan::calm(&[31, 30, 10, 10, 10]))?;
    (2..5).for_each(|id| world.crash(id, Crash::Kill));
    settle(&mut world, None).map(drop)
}

#[test]
fn a_power_loss_of_everyone_leaves_every_receipt_at_its_position() -> Verdict {
    let mut world = four_equals()?;
    for id in world.machines() {
        world.run_for(ms(200))?;
        settle(&mut world, None)?;
        world.crash_everyone(Crash::PowerLoss);
        start_everyone(&mut world)?;
        serves_every_receipt(&mut world, id)?;
    }
    Ok(())
}

#[test]
fn no_signature_leaves_before_its_record_and_its_blocks_are_synced() -> Verdict {
    let mut world = running(Plan { audit: 100, ..Plan::calm(&[25; 4]) })?;
    world.crash(leader(&world, 0), Crash::Kill);
    hand_over(&mut world)?;
    assert!(world.coverage.count("signatures audited") > 50);
    Ok(())
}

#[test]
fn blocks_spread_by_shards_past_a_dead_relay() -> Verdict {
    let calm = Plan::calm(&[10; 8]);
    let mut world = running(Plan { tuning: Tuning { direct_bytes: 0, ..calm.tuning.clone() }, ..calm })?;
    let dead = (leader(&world, 0) + 1) % 8;
    world.partition(&[dead], false);
    let rebuilt = world.coverage.count("RebuiltFromShards");
    settle(&mut world, Some((dead + 1) % 8))?;
    assert!(world.coverage.count("RebuiltFromShards") > rebuilt);
    Ok(())
}

#[test]
fn a_clock_far_ahead_does_not_carry_the_log_with_it() -> Verdict {
    let mut world = four_equals()?;
    let began = settle(&mut world, None)?.time;
    world.skew_clock(0, 3_600_000_000);
    world.run_for(seconds(2))?;
    assert!(settle(&mut world, Some(1))?.time - began < seconds(10));
    Ok(())
}
