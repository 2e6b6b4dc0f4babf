//! Each named attacker, with a quarter of the stake, through a handover at which a newcomer joins.

use std::time::Duration;

use epochal_protocol::{MemberId, View};
use epochal_replica::Tuning;
use epochal_sim::{Attack, LinkFaults, MachineId, Plan, Verdict, World, ms, seconds};

const LIARS: [MachineId; 2] = [1, 6];
const HONEST: MachineId = 0;
/// The lab allows five seconds, and timers here are a fifth of its.
const LONGEST_WAIT: Duration = seconds(1);

/// Enough seats for shards, and enough distance for several blocks in flight.
fn attacked(attacks: &[Attack]) -> Verdict<World> {
    attacked_in(Plan::calm(&[10; 8]), attacks)
}

fn attacked_in(mut plan: Plan, attacks: &[Attack]) -> Verdict<World> {
    if attacks.contains(&Attack::CorruptChunks) {
        // More chunks than peers, so that the liars are asked for some.
        plan.accounts = 400_000;
    }
    (plan.tuning.direct_bytes, plan.tuning.window) = (1500, Some(4));
    if attacks.iter().any(|attack| matches!(attack, Attack::FalseConfirmations | Attack::HideCommits)) {
        plan.tuning.confirm = epochal_replica::Confirm::Always;
    }
    let mut world = World::new(plan)?;
    world.run_for(ms(300))?;
    LIARS.iter().for_each(|&id| world.attack(id, attacks));
    Ok(world)
}

fn pay_for(world: &mut World, span: Duration) -> Verdict {
    let end = world.elapsed() + span;
    while world.elapsed() < end {
        let payment = world.pay(Some(HONEST));
        world.run_until("a transfer is saved", LONGEST_WAIT, |world| world.saved(payment).is_some())?;
    }
    Ok(())
}

fn outlast(attacks: &[Attack]) -> Verdict<World> {
    outlast_in(Plan::calm(&[10; 8]), attacks)
}

fn outlast_in(plan: Plan, attacks: &[Attack]) -> Verdict<World> {
    let mut world = attacked_in(plan, attacks)?;
    let newcomer = world.join(10);
    world.start(newcomer)?;
    world.run_until("the newcomer is ready", seconds(10), |world| {
        world.changes_are_logged() && world.status(newcomer).is_some_and(|status| status.ready)
    })?;
    pay_for(&mut world, seconds(1))?;
    let epoch = world.history.epoch();
    world.call_close();
    world.run_until("the epoch closes", seconds(5), |world| world.history.epoch() > epoch)?;
    pay_for(&mut world, seconds(2))?;

    assert!(world.stake(newcomer) > 0, "the newcomer was shut out");
    assert!(LIARS.iter().any(|&id| world.lies_told(id) > 0), "nobody lied");
    let mut honest = world.machines().filter(|id| !LIARS.contains(id));
    assert!(honest.all(|id| !world.history.was_accused(world.member(id))), "an honest validator was framed");
    Ok(world)
}

macro_rules! outlasts {
    ($($name:ident: $($attack:ident)&+,)*) => {$(
        #[test]
        fn $name() -> Verdict {
            outlast(&[$(Attack::$attack),+]).map(drop)
        }
    )*};
}

outlasts! {
    withheld_blocks_and_votes: Withhold,
    censors: Censor,
    forged_reads: ForgeReads,
    corrupt_chunks: CorruptChunks,
    stale_keys: StaleKeys,
    slow_leaders: Slow,
    slow_censors: Slow & Censor,
    bad_stripes: BadStripes,
    forged_client_signatures: BadRequests,
    wrong_statements: WrongStatements,
    wrong_times: WrongTimes,
    silent_relays: SilentRelay,
    spoiled_sums: SpoilVotes,
    rogue_keys: RogueKeys,
    answering_and_vanishing: AnswerAndVanish,
    floods: Flood,
    dropped_requests: DropRequests,
    late_qcs: LateQc,
    false_confirmations: FalseConfirmations,
    hidden_commits: HideCommits,
    false_ages: FalseAge,
    stuffed_queues: Stuff,
    crowded_servers: Crowd,
    long_chains: LongChain,
    amplified_shards: Amplify,
    whispered_answers: Whisper,
}

#[test]
fn those_who_sign_twice_lose_their_seats() -> Verdict {
    let world = outlast(&[Attack::Equivocate])?;
    let seated: Vec<_> = world.history.seats(world.history.epoch()).iter().map(|seat| seat.member).collect();
    assert!(LIARS.iter().all(|&id| !seated.contains(&MemberId(id as u32))), "{seated:?}");
    Ok(())
}

#[test]
fn signing_two_checkpoints_is_put_on_the_log_in_the_next_epoch() -> Verdict {
    let mut world = attacked(&[])?;
    world.call_close();
    world
        .run_until("the close is proposed", seconds(5), |world| world.coverage.count("CloseCommitted") > 0)?;
    let liar = world.machines().find(|&id| world.status(id).is_some_and(|status| status.roll_call.is_some()));
    let liar = liar.expect("one has yet to hear of the close");
    world.attack(liar, &[Attack::Equivocate]);
    world.run_until("the liar has signed twice", seconds(1), |world| {
        world.coverage.count("FoundEvidence") > 0
    })?;
    world.attack(liar, &[]);
    world.run_until("it is accused", seconds(2), |world| world.history.was_accused(world.member(liar)))
}

/// The liars may waste their own terms, but not another's.
fn spare_honest_leaders(mut world: World, liars: &[MachineId]) -> Verdict {
    let is_honest = |world: &World| {
        world.status(HONEST).is_some_and(|status| !liars.contains(&(status.leader.0 as usize)))
    };
    let mut timeouts_under_honest_leaders = 0;
    while world.status(HONEST).is_some_and(|status| status.view < View(24)) {
        assert!(world.elapsed() < seconds(60), "the views stand still");
        let (before, honest) = (world.coverage.count("TimedOut"), is_honest(&world));
        world.run_for(ms(1))?;
        timeouts_under_honest_leaders += if honest { world.coverage.count("TimedOut") - before } else { 0 };
    }
    assert_eq!(timeouts_under_honest_leaders, 0);
    assert!(liars.iter().all(|&id| world.lies_told(id) > 0));
    Ok(())
}

#[test]
fn early_blocks_cost_the_present_leader_nothing() -> Verdict {
    spare_honest_leaders(attacked(&[Attack::EarlyBlocks])?, &LIARS)
}

fn spring_late_qcs(liars: &[MachineId]) -> Verdict {
    // Far enough apart that several blocks leave before the first is certified.
    let mut world =
        attacked_in(Plan { link_faults: LinkFaults::delay_only(ms(40)), ..Plan::calm(&[10; 8]) }, &[])?;
    world.run_until("a block has committed", seconds(5), |world| world.coverage.count("Committed") > 0)?;
    liars.iter().for_each(|&id| world.attack(id, &[Attack::LateQc]));
    spare_honest_leaders(world, liars)
}

#[test]
fn a_late_qc_does_not_trip_the_next_leader() -> Verdict {
    // The first liar is mostly followed by the second, so it must also be tried alone.
    spring_late_qcs(&LIARS[..1])?;
    spring_late_qcs(&LIARS)
}

/// How long a leader lasts whose first nap is this long, and each next one so much longer.
fn turn_of_a_napping_leader(mut nap: Duration, growth: Duration) -> Verdict<Duration> {
    let (liar, tuning) = (LIARS[0], Tuning::default());
    let endless = Tuning { term_ms: 60_000, timeout_ms: 60_000, ..tuning.clone() };
    let mut world =
        World::new(Plan { tuning, link_faults: LinkFaults::delay_only(ms(10)), ..Plan::calm(&[10; 4]) })?;
    world.retune(liar, endless)?;
    let leads = |world: &World| world.status(HONEST).is_some_and(|status| status.leader.0 as usize == liar);
    world.run_for(seconds(2))?;
    world.run_until("another leads", seconds(30), |world| !leads(world))?;
    world.run_until("the liar leads", seconds(30), leads)?;

    let (began, view) = (world.elapsed(), world.status(HONEST).map(|status| status.view));
    world.run_for(ms(100))?;
    while world.status(HONEST).map(|status| status.view) == view {
        world.pause(liar, nap);
        let wakes = world.elapsed() + nap + ms(10);
        while world.elapsed() < wakes && world.status(HONEST).map(|status| status.view) == view {
            world.run_for(ms(1))?;
        }
        nap = (nap + growth).min(ms(900));
    }
    Ok(world.elapsed() - began)
}

/// Voters allow for the rounds that they measure, and a leader decides how long its own rounds take. A sudden nap leaves
/// a ping unanswered. Naps that grow gently outgrow that timeout, but do not lengthen the leader's turn.
#[test]
fn a_leader_that_grows_ever_slower_is_ousted_in_time() -> Verdict {
    let sudden = turn_of_a_napping_leader(ms(300), ms(100))?;
    assert!(sudden < ms(500), "it lasted {sudden:?}");

    let turn = turn_of_a_napping_leader(ms(120), ms(10))?;
    let Tuning { term_ms, timeout_ms, .. } = Tuning::default();
    assert!(turn > ms(term_ms + timeout_ms), "it was ousted for a nap, and lasted {turn:?}");
    assert!(turn < ms(term_ms + timeout_ms + 200), "it lasted {turn:?}");
    Ok(())
}
