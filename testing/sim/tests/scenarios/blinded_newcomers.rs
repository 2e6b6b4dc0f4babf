//! A fifth of the stake tries to keep healthy newcomers from the roll call, so that the members whom they were to replace
//! go without them. It would then have two fifths, with which it could halt the network or fork the log.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use epochal_protocol::{Motion, Operation, Payload, Request, View};
use epochal_replica::{Message, Role, StateSyncMessage, Tuning, Want};
use epochal_sim::{Attack, Crash, Hardware, Load, MachineId, Plan, Verdict, World, ms, seconds};
use epochal_storage::Options;

use crate::script::*;

const STAKES: [u64; 6] = [10, 15, 25, 10, 15, 25];
const ATTACKERS: [MachineId; 2] = [0, 3];
const LEAVERS: [MachineId; 2] = [2, 5];
const WITNESS: MachineId = 1;

/// How the attackers go about a roll call, whose time is public.
#[derive(Clone, Copy)]
struct Siege {
    /// How long before it they begin.
    lead: Duration,
    /// Makes a sixtieth of a turn's requests.
    fill: fn(&mut World) -> Vec<Request>,
    /// Whether they ask for a rekeying close at the last moment, so that the roll call opens with the next epoch.
    rekeys: bool,
    /// Whether they send again what did not fit an earlier turn. Otherwise the gap in their sequences soon ends the siege.
    resends: bool,
}

/// Up to 14 MB in each turn.
const SHORT_SIEGE: Siege = Siege {
    lead: seconds(2),
    fill: |world| (0..6).map(|_| world.sign_ballast()).collect(),
    rekeys: false,
    resends: false,
};

/// Runs until the goal holds. In each of their turns the attackers order valid requests of their own client.
fn with_full_turns(world: &mut World, siege: Siege, mut goal: impl FnMut(&World) -> bool) -> Verdict {
    let (mut filled, limit) = (View(0), world.elapsed() + seconds(120));
    let (mut earlier, mut latest) = (Vec::<Vec<Request>>::new(), Vec::new());
    while !goal(world) {
        assert!(world.elapsed() < limit, "the epoch does not close");
        let (view, leader) = (world.status(WITNESS).expect("running").view, leader(world, WITNESS));
        if ATTACKERS.contains(&leader) && std::mem::replace(&mut filled, view) != view {
            let accomplice = ATTACKERS[usize::from(leader == ATTACKERS[0])];
            earlier.retain(|batch| batch.iter().any(|request| !world.history.has(request.id())));
            let mut unplaced = std::mem::replace(&mut earlier, std::mem::take(&mut latest)).into_iter();
            for _ in 0..60 {
                let batch = unplaced.next().unwrap_or_else(|| (siege.fill)(world));
                latest.extend(siege.resends.then(|| batch.clone()));
                world.slip(accomplice, leader, Message::Forward { requests: Payload::new(&batch), light: 0 });
            }
        }
        world.run_for(ms(5))?;
    }
    Ok(())
}

fn blind_the_newcomers(closes: usize) -> Verdict<World> {
    besiege(closes, SHORT_SIEGE)
}

/// Every honest machine is up throughout, and no message between two of them is lost or late.
fn prepare_siege(asked: &[u64]) -> Verdict<(World, Vec<MachineId>)> {
    prepare_siege_with_epochs_of(86_400, asked)
}

fn prepare_siege_with_epochs_of(epoch_seconds: u64, asked: &[u64]) -> Verdict<(World, Vec<MachineId>)> {
    let mut world = running(Plan {
        epoch_seconds,
        rekey_seconds: 1,
        tuning: Tuning::default(),
        hardware: Some(Hardware::default()),
        store: Options { cache_bytes: 256 << 20, ..Options::default() },
        load: None,
        audit: 0,
        ..Plan::calm(&STAKES)
    })?;
    let joiners = newcomers(&mut world, asked)?;
    LEAVERS.into_iter().for_each(|id| world.leave(id));
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;

    // The attackers use all of a turn, send their blocks without relays, and say `close` at once.
    for id in ATTACKERS {
        let tuning = Tuning { term_ms: 550, direct_bytes: usize::MAX, grace_ms: 0, ..Tuning::default() };
        world.retune(id, tuning)?;
        wait_for_role(&mut world, id, Role::Voting)?;
    }
    // They answer the newcomers' pings, and have nothing else to do with them.
    let victims = joiners.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        let is_between = |a, b| ATTACKERS.contains(&a) && victims.contains(&b);
        let is_ping = matches!(message, Message::Ping(..) | Message::Pong(..));
        (is_between(from, to) || is_between(to, from)) && !is_ping
    }));
    Ok((world, joiners))
}

fn besiege(closes: usize, siege: Siege) -> Verdict<World> {
    let (mut world, joiners) = prepare_siege(&[25, 25])?;
    for _day in 0..closes {
        world.run_for(seconds(2))?;
        let head = world.history.position();
        let follows = |world: &World, id| world.status(id).is_some_and(|it| it.ready && it.position >= head);
        world.run_until("the newcomers follow the head", seconds(120), |world| {
            joiners.iter().all(|&id| follows(world, id))
        })?;

        let (due, mut epoch) = (world.elapsed() + siege.lead, world.history.epoch());
        ATTACKERS.into_iter().for_each(|id| world.attack(id, &[Attack::Crowd]));
        with_full_turns(&mut world, siege, |world| {
            let slowest = joiners.iter().map(|&id| world.status(id).expect("running").position).min();
            let behind = world.history.position().0.saturating_sub(slowest.expect("there are two").0);
            assert!(behind <= 500_000, "a newcomer is {behind} entries behind, and would answer no summons");
            world.elapsed() >= due
        })?;
        if siege.rekeys {
            world.say_as(ATTACKERS[0], &Operation::RequestRekey { epoch });
            with_full_turns(&mut world, siege, |world| {
                world.status(WITNESS).is_some_and(|it| it.roll_call.is_some() || it.epoch > epoch)
            })?;
            epoch = epoch.next();
        }
        world.call_close();
        with_full_turns(&mut world, siege, |world| world.history.epoch() > epoch)?;
        ATTACKERS.into_iter().for_each(|id| world.attack(id, &[]));
        wait_for_epoch(&mut world, epoch.next())?;
    }
    world.heal_network();
    Ok(world)
}

#[test]
fn a_fifth_of_the_stake_cannot_keep_a_healthy_bank_out() -> Verdict {
    assert_eq!(stakes(&blind_the_newcomers(1)?), [10, 15, 0, 10, 15, 0, 25, 25]);
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_rekeying_close_just_before_the_roll_call_keeps_no_bank_out() -> Verdict {
    let world = besiege(1, Siege { rekeys: true, ..SHORT_SIEGE })?;
    assert_eq!(stakes(&world), [10, 15, 0, 10, 15, 0, 25, 25]);
    Ok(())
}

/// The attackers order over a million entries.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_long_siege_of_small_requests_keeps_no_bank_out() -> Verdict {
    let fill = |world: &mut World| (0..1400).map(|_| world.sign_payment()).collect();
    let world = besiege(1, Siege { lead: seconds(20), fill, rekeys: false, resends: false })?;
    assert_eq!(stakes(&world), [10, 15, 0, 10, 15, 0, 25, 25]);
    Ok(())
}

/// They fill each turn to the limit.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_long_siege_with_the_largest_turns_keeps_no_bank_out() -> Verdict {
    let fill = |world: &mut World| (0..2900).map(|_| world.sign_payment()).collect();
    let world = besiege(1, Siege { lead: seconds(20), fill, rekeys: false, resends: true })?;
    assert_eq!(stakes(&world), [10, 15, 0, 10, 15, 0, 25, 25]);
    Ok(())
}

/// A newcomer that asks for a hundredth of the stake is paused until it is too far behind to answer a summons, and resumes
/// as the governors call a close. It replays from any distance, as it would if the state were large.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_roll_call_waits_for_a_small_newcomer_that_has_been_outrun() -> Verdict {
    let fill = |world: &mut World| (0..2900).map(|_| world.sign_payment()).collect();
    let siege = Siege { lead: Duration::ZERO, fill, rekeys: false, resends: true };
    let (mut world, joiners) = prepare_siege(&[49, 1])?;
    let (small, mut tuning) = (joiners[1], Tuning::default());
    tuning.copy.far_entries = Some(u64::MAX);
    world.retune(small, tuning)?;
    wait_for_role(&mut world, small, Role::Observing)?;
    world.run_for(seconds(2))?;
    let position = world.history.position().0;
    world.pause(small, seconds(120));
    ATTACKERS.into_iter().for_each(|id| world.attack(id, &[Attack::Crowd]));
    with_full_turns(&mut world, siege, |world| world.history.position().0 > position + 700_000)?;
    world.resume(small);
    let epoch = world.history.epoch();
    world.call_close();
    with_full_turns(&mut world, siege, |world| world.history.epoch() > epoch)?;
    wait_for_epoch(&mut world, epoch.next())?;
    assert_eq!(stakes(&world), [10, 15, 0, 10, 15, 0, 49, 1]);
    Ok(())
}

/// Such a newcomer is under siege for a whole epoch, whose roll call waits for a second and a half at most.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_small_newcomer_answers_a_scheduled_roll_call_however_short_the_epochs() -> Verdict {
    let fill = |world: &mut World| (0..2900).map(|_| world.sign_payment()).collect();
    let siege = Siege { lead: Duration::ZERO, fill, rekeys: false, resends: true };
    let (mut world, joiners) = prepare_siege_with_epochs_of(15, &[49, 1])?;
    let (small, mut tuning) = (joiners[1], Tuning::default());
    tuning.copy.far_entries = Some(u64::MAX);
    world.retune(small, tuning)?;
    world.crash(small, Crash::Kill);
    world.run_for(seconds(70))?;
    let epoch = world.history.epoch();
    world.run_until("the epoch closes", seconds(60), |world| world.history.epoch() > epoch)?;
    world.start(small)?;
    wait_for_role(&mut world, small, Role::Observing)?;
    ATTACKERS.into_iter().for_each(|id| world.attack(id, &[Attack::Crowd]));
    let epoch = world.history.epoch();
    with_full_turns(&mut world, siege, |world| world.history.epoch() > epoch)?;
    wait_for_epoch(&mut world, epoch.next())?;
    let behind = world.history.position().0 - world.status(small).expect("running").position.0;
    assert_eq!(world.stake(small), 1, "it is {behind} entries behind");
    Ok(())
}

/// The newcomer has an empty disk and gets no chunks, so it misses a roll call. It does not say that it lags while it
/// follows the effects. Then it gets none of those either, and the log outruns it.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_newcomer_that_is_outrun_in_its_first_state_sync_is_waited_for() -> Verdict {
    let fill = |world: &mut World| (0..2900).map(|_| world.sign_payment()).collect();
    let siege = Siege { lead: Duration::ZERO, fill, rekeys: false, resends: true };
    let (mut world, joiners) = prepare_siege(&[50])?;
    let (newcomer, lags) = (joiners[0], Rc::new(Cell::new(false)));
    let withhold = |world: &mut World, is_withheld: fn(&Want) -> bool| {
        let lags = lags.clone();
        world.lose_messages(Box::new(move |from, to, message| {
            lags.set(lags.get() || (from == newcomer && matches!(message, Message::Lagging)));
            match message {
                Message::StateSync(StateSyncMessage::Ask { want, .. }) if is_withheld(want) => {
                    from == newcomer
                }
                _ => to == newcomer && ATTACKERS.contains(&from),
            }
        }));
    };
    withhold(&mut world, |want| matches!(want, Want::Chunk(..)));
    world.wipe(newcomer);
    world.start(newcomer)?;
    hand_over(&mut world)?;
    with_full_turns(&mut world, siege, |world| world.history.position().0 > 200_000)?;
    assert!(!lags.get());

    withhold(&mut world, |_| true);
    with_full_turns(&mut world, siege, |world| world.history.position().0 > 1_000_000 || lags.get())?;
    assert!(lags.get());

    withhold(&mut world, |_| false);
    let epoch = world.history.epoch();
    world.call_close();
    with_full_turns(&mut world, siege, |world| world.history.epoch() > epoch)?;
    wait_for_epoch(&mut world, epoch.next())?;
    assert_eq!(world.stake(newcomer), 50);
    Ok(())
}

#[test]
fn a_fifth_of_the_stake_cannot_make_itself_two_fifths() -> Verdict {
    let stakes = stakes(&blind_the_newcomers(2)?);
    let (byzantine, total) =
        (ATTACKERS.iter().map(|&id| stakes[id]).sum::<u64>(), stakes.iter().sum::<u64>());
    assert!(3 * byzantine < total, "the attackers had 20 of 100, and now have {byzantine} of {total}");
    Ok(())
}

#[test]
fn a_fifth_of_the_stake_cannot_halt_the_network() -> Verdict {
    let mut world = blind_the_newcomers(2)?;
    ATTACKERS.into_iter().for_each(|id| world.crash(id, Crash::Kill));
    let payment = world.pay(Some(WITNESS));
    world.run_until("a transfer is saved", seconds(300), |world| world.saved(payment).is_some())
}

/// Each attacker runs two copies of its node, and one honest validator is cut off for a while with the second copies.
#[test]
fn a_fifth_of_the_stake_cannot_fork_the_log() -> Verdict {
    let mut world = blind_the_newcomers(2)?;
    world.judge_outcomes_only();
    let [first, second] = ATTACKERS.map(|id| world.twin(id));
    world.partition(&[first, second, 4], true);
    [first, second].into_iter().try_for_each(|id| world.start(id))?;
    for _ in 0..5 {
        world.pay(Some(WITNESS));
        world.pay(Some(4));
        world.run_for(seconds(4))?;
    }
    Ok(())
}

/// The newcomer's ledger never shows the roll call, and only the summonses tell it.
#[test]
fn a_newcomer_that_gets_no_block_answers_a_summons() -> Verdict {
    let mut world = four_equals()?;
    let joiner = newcomers(&mut world, &[25])?[0];
    hide_the_log_from(&mut world, joiner)?;
    hand_over(&mut world)?;
    assert_eq!(world.stake(joiner), 25);
    world.heal_network();
    wait_for_role(&mut world, joiner, Role::Voting)
}

/// A seat on a node that cannot vote for hours would be a dead one.
#[test]
fn a_newcomer_that_is_far_behind_answers_no_summons() -> Verdict {
    let mut plan = Plan::calm(&[25; 4]);
    plan.tuning.copy.far_entries = Some(10);
    let mut world = running(plan)?;
    let joiner = newcomers(&mut world, &[25])?[0];
    hide_the_log_from(&mut world, joiner)?;
    (0..11).try_for_each(|_| settle(&mut world, Some(0)).map(drop))?;
    hand_over(&mut world)?;
    assert_eq!(world.stake(joiner), 0);
    Ok(())
}

/// It might have died by the time that the roll call opened, and be seated all the same.
#[test]
fn a_newcomer_does_not_answer_the_summons_of_a_minority() -> Verdict {
    let mut world = four_equals()?;
    let joiner = newcomers(&mut world, &[25])?[0];
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    world.run_for(seconds(1))?;
    let (epoch, position) = (world.history.epoch(), world.history.position());
    world.slip(0, joiner, Message::RollCall { epoch, position });
    world.run_for(seconds(1))?;
    assert_eq!(world.coverage.count("Answered"), 0);
    Ok(())
}

fn hide_the_log_from(world: &mut World, victim: MachineId) -> Verdict {
    wait(world, "every wish is on the log", World::changes_are_logged)?;
    let head = world.history.position();
    wait(world, "it follows", |world| {
        world.status(victim).is_some_and(|it| it.ready && it.position >= head)
    })?;
    world.lose_messages(Box::new(move |_, to, message| {
        to == victim && !matches!(message, Message::RollCall { .. } | Message::Ping(..) | Message::Pong(..))
    }));
    Ok(())
}

/// Here the attackers, with 33 of 100, also own the network. They keep the newcomer from every roll call, and each
/// leaver from some.
#[test]
fn whoever_is_absent_from_any_number_of_closes_the_attackers_stay_under_a_third() -> Verdict {
    let founders = [33, 59, 2, 2, 2, 2];
    let mut world = running(Plan::calm(&founders))?;
    let joiner = newcomers(&mut world, &[8])?[0];
    (2..6).for_each(|id| world.leave(id));
    for close in 0..8 {
        world.lose_messages(Box::new(move |from, _, message| {
            matches!(message, Message::Answer(_)) && (from == joiner || from == 2 + close)
        }));
        world.crash(joiner, Crash::Kill);
        hand_over(&mut world)?;
        assert_eq!(stakes(&world)[..6], founders);
    }
    world.heal_network();
    world.start(joiner)?;
    wait_for_role(&mut world, joiner, Role::Observing)?;
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [33, 59, 0, 0, 0, 0, 8]);
    Ok(())
}

#[test]
fn a_newcomer_that_never_answers_holds_a_leaver_only_until_the_governors_cancel_it() -> Verdict {
    let mut world = running(Plan::calm(&[25; 5]))?;
    let absentee = world.join(25);
    world.leave(4);
    hand_over(&mut world)?;
    assert_eq!(world.stake(4), 25);
    let motion = world.approve(Motion::CancelJoin { member: world.member(absentee).expect("admitted") });
    wait(&mut world, "the motion is carried", |world| world.saved(motion).is_some())?;
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [25, 25, 25, 25, 0, 0]);
    Ok(())
}

#[test]
#[epochal_known_bug::known_bug("K502", fails_with = "the leaver still sits")]
fn a_leave_takes_effect_with_no_word_from_the_governors_although_a_newcomer_never_answers() -> Verdict {
    let mut world = running(Plan::calm(&[25; 5]))?;
    world.join(25);
    world.leave(4);
    (0..8).try_for_each(|_| hand_over(&mut world))?;
    assert_eq!(world.stake(4), 0, "the leaver still sits");
    Ok(())
}

/// The attacker asks for a rekeying close, and the roll call opens with the next epoch.
#[test]
fn a_newcomer_that_gets_no_block_answers_a_summons_of_the_next_epoch() -> Verdict {
    let mut world = running(Plan { rekey_seconds: 1, ..Plan::calm(&[25; 4]) })?;
    let joiner = newcomers(&mut world, &[25])?[0];
    world.run_for(seconds(1))?;
    hide_the_log_from(&mut world, joiner)?;
    world.lose_messages(Box::new(move |_, to, message| {
        to == joiner
            && !matches!(
                message,
                Message::RollCall { .. } | Message::Checkpoints(_) | Message::Ping(..) | Message::Pong(..)
            )
    }));
    let epoch = world.history.epoch();
    world.say_as(0, &Operation::RequestRekey { epoch });
    wait_for_epoch(&mut world, epoch.next())?;
    hand_over(&mut world)?;
    assert_eq!(world.stake(joiner), 25);
    world.heal_network();
    wait_for_role(&mut world, joiner, Role::Voting)
}

/// The attackers have 30 of 100 and own the network. The governors have let them bring in 15 more, counting on an honest
/// newcomer's 50.
#[test]
fn an_attackers_join_is_not_taken_while_an_honest_one_is_kept_out() -> Verdict {
    let mut world = running(Plan::calm(&[30, 70]))?;
    let joiners = newcomers(&mut world, &[15, 50])?;
    let victim = joiners[1];
    world.lose_messages(Box::new(move |from, _, _| from == victim));
    hand_over(&mut world)?;
    let (byzantine, total) = (world.stake(0) + world.stake(joiners[0]), stakes(&world).iter().sum::<u64>());
    assert!(3 * byzantine < total, "the attackers have {byzantine} of {total}");
    Ok(())
}

/// Just under a third of the equal seats crowd every server, and send nothing to a newcomer that asks for the least stake.
/// It is paused for five seconds of the load. Returns how long it then takes to come within a second of the head.
fn time_to_catch_up(seats: usize, rate: u32) -> Verdict<Duration> {
    let flags = "--round-trip-ms 80 --clients 200 --stakes 1000 --cache-mib 256";
    let mut world = running(Load::from_flags(&format!("{flags} --validators {seats}")).plan())?;
    let (newcomer, attackers) = (newcomers(&mut world, &[1])?[0], 0..(seats - 1) / 3);
    world.run_for(seconds(2))?;
    attackers.clone().for_each(|id| world.attack(id, &[Attack::Crowd]));
    world.lose_messages(Box::new(move |from, to, message| {
        to == newcomer
            && attackers.contains(&from)
            && !matches!(message, Message::Ping(..) | Message::Pong(..))
    }));
    world.offer(rate);
    world.pause(newcomer, seconds(5));
    world.run_for(seconds(5))?;
    let (resumed, behind) = (world.elapsed(), world.history.position().0);
    assert!(behind > 4 * u64::from(rate), "the log took only {behind} entries");
    world.run_until("the newcomer catches up", seconds(20), |world| {
        world.status(newcomer).is_some_and(|it| it.position.0 + u64::from(rate) > world.history.position().0)
    })?;
    Ok(world.elapsed() - resumed)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn the_smallest_newcomer_outruns_a_busy_log_from_crowded_and_distant_servers() -> Verdict {
    let took = time_to_catch_up(16, 30_000)?;
    assert!(took < seconds(8), "it took {took:?}");
    Ok(())
}
