//! A leader stays until somebody objects. `variants/fast staying` also runs many of the other scripts that way.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use epochal_protocol::{DEFAULT_TERM_SECONDS, Header, Motion, Proposal};
use epochal_replica::{Activity, Condition, Grievance, Message, Status, Tuning};
use epochal_sim::{Attack, Crash, LinkFaults, Load, MachineId, Plan, Report, Verdict, World, ms, seconds};

use crate::script::*;

/// Equal seats that are 40 ms apart, with production's timers, under a leader that has settled in.
fn calm(seats: usize, change: impl FnOnce(&mut Plan)) -> Verdict<World> {
    let mut plan = Plan {
        term_seconds: DEFAULT_TERM_SECONDS,
        tuning: Tuning::default(),
        link_faults: LinkFaults::delay_only(ms(20)),
        load: Some(ms(100)),
        ..Plan::calm(&vec![10; seats])
    };
    change(&mut plan);
    let mut world = running(plan)?;
    world.run_for(seconds(3))?;
    Ok(world)
}

fn status(world: &World, id: MachineId) -> Status {
    world.status(id).expect("running")
}

/// The leader, and two machines that do not lead.
fn cast(world: &World) -> [MachineId; 3] {
    [0, 1, 2].map(|nth| (leader(world, 0) + nth) % world.plan.stakes.len())
}

/// How many views begin in this span, and how many timeouts are signed.
fn changes(world: &mut World, span: Duration) -> Verdict<[u64; 2]> {
    let counts = |world: &World| [status(world, 0).view.0, world.coverage.count("TimedOut")];
    let before = counts(world);
    world.run_for(span)?;
    Ok([0, 1].map(|nth| counts(world)[nth] - before[nth]))
}

fn time_to_settle(world: &mut World, at: MachineId) -> Verdict<Duration> {
    let began = world.elapsed();
    settle(world, Some(at))?;
    Ok(world.elapsed() - began)
}

#[test]
fn a_leader_stays_for_its_term_and_then_steps_down() -> Verdict {
    let mut world = calm(4, |plan| plan.term_seconds = 10)?;
    assert_eq!(changes(&mut world, seconds(6))?, [0, 0]);
    assert_eq!(changes(&mut world, seconds(3))?, [1, 0]);
    assert_eq!(world.coverage.count("Objected"), 0);
    Ok(())
}

#[test]
fn the_governors_can_have_leaders_rotate_and_stay_again() -> Verdict {
    let mut world = calm(4, |_| ())?;
    for (term, views) in [(0, 6..20), (30, 0..1)] {
        carry(&mut world, Motion::SetTerm { seconds: term })?;
        world.run_for(seconds(1))?;
        let [entered, timeouts] = changes(&mut world, seconds(4))?;
        assert!(views.contains(&entered) && timeouts == 0, "{entered} views and {timeouts} timeouts");
    }
    Ok(())
}

#[test]
fn one_that_objects_to_every_leader_leaves_each_two_seconds_fails_no_view_and_is_named() -> Verdict {
    for attack in [Attack::Object, Attack::HideObjection] {
        let mut world = calm(7, |plan| plan.stakes[6] = 1)?;
        let began = status(&world, 0).time;
        world.attack(6, &[attack]);
        assert_eq!(changes(&mut world, seconds(10))?, [5, 0], "{attack}");
        let heard = status(&world, 0).objections;
        let accusers = heard
            .iter()
            .filter(|it| it.time > began && it.grievance != Grievance::Hearsay)
            .map(|it| Some(it.member));
        assert_eq!(Vec::from_iter(accusers), [world.member(6)]);
    }
    Ok(())
}

/// With one honest objector they are a blocking set, but only to the validators that they have told.
#[test]
fn liars_that_second_an_objection_behind_the_leaders_back_fail_no_view() -> Verdict {
    let mut world = calm(7, |_| ())?;
    let timeouts = world.coverage.count("TimedOut");
    for _ in 0..4 {
        let (Status { epoch, view, .. }, [leads, honest, liar]) = (status(&world, 0), cast(&world));
        let (other_liar, dupe) = ((liar + 1) % 7, (liar + 2) % 7);
        let objection = Message::Objection { epoch, view, grievance: Grievance::LateRequests };
        world.machines().for_each(|to| world.slip(honest, to, objection.clone()));
        [liar, other_liar].into_iter().for_each(|from| world.slip(from, dupe, objection.clone()));
        wait(&mut world, "the leader steps down", |world| leader(world, 0) != leads)?;
        world.run_for(ms(50))?;
    }
    assert_eq!(world.coverage.count("TimedOut"), timeouts);
    Ok(())
}

#[test]
fn a_leader_that_serves_badly_and_will_not_step_down_holds_a_transfer_only_briefly() -> Verdict {
    oust_leaders_that_serve_badly(epochal_protocol::VERSION)
}

#[test]
fn under_protocol_version_4_too_a_leader_that_serves_badly_holds_a_transfer_only_briefly() -> Verdict {
    oust_leaders_that_serve_badly(4)
}

fn oust_leaders_that_serve_badly(version: u32) -> Verdict {
    for attacks in [&[Attack::Censor, Attack::Object][..], &[Attack::SlowCommit], &[Attack::Slow]] {
        let mut world = calm(7, |plan| plan.protocol_version = version)?;
        let [liar, victim, _] = cast(&world);
        world.attack(liar, attacks);
        let waited = time_to_settle(&mut world, victim)?;
        world.run_until("it is ousted", ms(1500).saturating_sub(waited), |world| {
            leader(world, victim) != liar
        })?;
        assert!(waited < ms(1300), "{attacks:?} held a transfer for {waited:?}");
    }
    Ok(())
}

#[test]
fn a_leader_that_leaves_out_one_node_or_its_observer_loses_its_term() -> Verdict {
    for is_observer in [false, true] {
        let mut world = calm(4, |plan| (plan.observers, plan.load) = (1, None))?;
        let [censor, seat, _] = cast(&world);
        let victim = if is_observer { 4 } else { seat };
        world.lose_messages(Box::new(move |from, to, message| {
            (from, to) == (victim, censor) && (message.forwarded().is_some() || message.kind() == "Objection")
        }));
        let waited = time_to_settle(&mut world, victim)?;
        assert!(waited < ms(800), "{waited:?}");
    }
    Ok(())
}

#[test]
fn a_leader_that_backdates_its_blocks_holds_block_time_back_for_under_four_seconds() -> Verdict {
    for load in [Some(ms(100)), None] {
        let mut world = calm(4, |plan| plan.load = load)?;
        let [liar, witness, _] = cast(&world);
        world.attack(liar, &[Attack::Backdate]);
        world.run_for(seconds(2))?;
        let held_at = status(&world, witness).time;
        world.run_for(ms(500))?;
        assert!(status(&world, witness).time - held_at < ms(1), "nothing was backdated");
        world.run_until("block time goes on", seconds(2), |world| {
            status(world, witness).time - held_at > seconds(2)
        })?;
        assert!(world.coverage.count("objected: OldBlockTime") > 0);
    }
    Ok(())
}

/// The header is at a height below the view's first block, so it has no rival, and is no evidence.
#[test]
fn a_header_that_is_dated_far_ahead_hides_no_backdating() -> Verdict {
    let mut world = calm(4, |plan| (plan.load, plan.term_seconds) = (None, 10))?;
    let [_, liar, witness] = cast(&world);
    let latest = Rc::new(RefCell::new(None));
    let tap = latest.clone();
    world.lose_messages(Box::new(move |from, _, message| {
        if let (true, Message::Block(block)) = (from != liar, message) {
            tap.replace(Some(block.header().clone()));
        }
        false
    }));
    world.attack(liar, &[Attack::Backdate]);
    let (network, key) =
        (world.history.latest_checkpoint().checkpoint.network, world.founders_keys().swap_remove(liar).1);
    let mut dupes = Vec::from_iter(world.machines().filter(|&id| id != liar));
    while !dupes.is_empty() {
        assert!(world.elapsed() < seconds(120), "it never leads");
        world.run_for(ms(1))?;
        for dupe in Vec::from_iter(dupes.extract_if(.., |id| leader(&world, *id) == liar)) {
            let last = latest.borrow().clone().expect("it has proposed");
            let decoy =
                Header { view: last.view.next(), time: last.time + seconds(3600), last: false, ..last };
            world.slip(liar, dupe, Message::Header(Box::new(Proposal::sign(network, decoy, &key))));
        }
    }
    world.run_until("it is ousted", seconds(5), |world| leader(world, witness) != liar)?;
    assert!(world.coverage.count("objected: OldBlockTime") > 0, "{}", world.coverage);
    Ok(())
}

#[test]
fn a_clock_that_is_far_ahead_does_not_keep_unseating_leaders() -> Verdict {
    let mut world = calm(4, |_| ())?;
    world.skew_clock(cast(&world)[1], 10_000_000);
    world.run_for(seconds(6))?;
    assert_eq!(changes(&mut world, seconds(10))?, [0, 0]);
    Ok(())
}

#[test]
fn a_leader_that_keeps_its_blocks_from_one_validator_loses_its_term() -> Verdict {
    let mut world = calm(4, |plan| plan.load = None)?;
    let [liar, victim, _] = cast(&world);
    world.lose_messages(Box::new(move |_, to, message| {
        to == victim && matches!(message, Message::Block(_) | Message::Entries { .. })
    }));
    settle(&mut world, Some(liar))?;
    world.run_until("it steps down", seconds(2), |world| leader(world, liar) != liar)?;
    assert!(world.coverage.count("objected: WithheldBlocks") > 0, "{}", world.coverage);
    Ok(())
}

#[test]
fn a_validator_that_has_timed_out_alone_soon_votes_again() -> Verdict {
    let mut world = calm(4, |plan| plan.load = None)?;
    let [leads, hasty, liar] = cast(&world);
    world.cut(leads, hasty);
    let (Status { epoch, view, .. }, before) = (status(&world, hasty), world.coverage.count("TimedOut"));
    // It takes a liar's second.
    let condition = Condition { complains: true, ..Condition::default() };
    world.slip(liar, hasty, Message::Condition { epoch, view, condition });
    wait(&mut world, "it times out", |world| world.coverage.count("TimedOut") > before)?;
    world.heal_network();
    world.run_until("the leader steps down", seconds(1), |world| leader(world, hasty) != leads)?;
    assert_eq!(world.coverage.count("objected: TimedOut"), 1);
    Ok(())
}

/// Each misses blocks, finds its own requests late and its pings unanswered, and may need a replay.
#[test]
fn validators_that_stall_or_are_cut_off_one_after_another_unseat_nobody_and_vote_again() -> Verdict {
    let mut world = calm(19, |plan| plan.load = Some(ms(20)))?;
    // Some may have timed out as they started, on the first leader's word that it was not ready.
    let Status { epoch, view, .. } = status(&world, 0);
    let [first, objector, _] = cast(&world);
    world.slip(objector, first, Message::Objection { epoch, view, grievance: Grievance::LateRequests });
    world.run_for(seconds(3))?;
    let (leads, before) = (leader(&world, 0), (status(&world, 0).view, world.coverage.count("TimedOut")));
    let others = Vec::from_iter((1..19).map(|nth| (leads + nth) % 19));
    for (nth, (&id, length)) in others.iter().zip([300, 300, 700, 700, 3000, 3000]).enumerate() {
        world.pay(Some(id));
        match nth % 2 {
            0 => world.pause(id, ms(length)),
            _ => world.lose_messages(Box::new(move |from, to, _| from == id || to == id)),
        }
        world.run_for(ms(length))?;
        world.lose_messages(Box::new(|_, _, _| false));
        world.run_for(ms(500))?;
    }
    // The quorum now needs all six.
    others[12..].iter().for_each(|&id| world.crash(id, Crash::Kill));
    settle(&mut world, Some(leads))?;
    assert_eq!((status(&world, leads).view, world.coverage.count("TimedOut")), before, "{}", world.coverage);
    Ok(())
}

/// Each spell is too short to use up its victim's patience.
#[test]
fn a_leader_that_leaves_a_small_bank_out_now_and_then_loses_its_term() -> Verdict {
    let mut world = calm(19, |plan| plan.load = None)?;
    let [censor, victim, _] = cast(&world);
    for _ in 0..3 {
        world.lose_messages(Box::new(move |from, to, message| {
            (from, to) == (victim, censor) && message.forwarded().is_some()
        }));
        world.pay(Some(victim));
        world.run_for(ms(600))?;
        world.lose_messages(Box::new(|_, _, _| false));
        world.run_for(seconds(1))?;
    }
    assert_ne!(leader(&world, victim), censor);
    Ok(())
}

/// It can keep one slow seat saturated with requests that get no entries. With the liars, that is a blocking set.
#[test]
fn a_censor_that_places_nothing_cannot_hide_behind_a_saturated_seat() -> Verdict {
    let mut world = calm(7, |plan| plan.load = None)?;
    let (Status { epoch, view, .. }, [censor, liar, slow]) = (status(&world, 0), cast(&world));
    let victim = (slow + 1) % 7;
    world.attack(censor, &[Attack::Censor]);
    let payment = world.pay(Some(victim));
    let condition = Condition { is_saturated: true, ..Condition::default() };
    for _ in 0..40 {
        for from in [censor, liar, slow] {
            world.slip(from, victim, Message::Condition { epoch, view, condition });
        }
        world.run_for(ms(50))?;
    }
    assert!(world.saved(payment).is_some(), "it has waited for two seconds");
    Ok(())
}

/// With this added to each turn of its executor, a validator slowly falls behind the blocks, and now and then replays the log.
const SWAMPING: Duration = ms(30);
/// With this, it soon goes from one replay to the next.
const DROWNING: Duration = ms(80);

/// A network in which one validator's executor has this `delay`, and is a second behind. Also returns the leader and that validator.
fn with_a_laggard(delay: Duration) -> Verdict<(World, [MachineId; 2])> {
    let mut world = calm(7, |plan| plan.load = Some(ms(20)))?;
    let [leads, slow, _] = cast(&world);
    world.delay_execution(slow, delay);
    wait(&mut world, "it is behind", |world| {
        status(world, leads).time - status(world, slow).time >= seconds(1)
    })?;
    Ok((world, [leads, slow]))
}

fn leave_out_a_laggard(delay: Duration) -> Verdict {
    let (mut world, [censor, victim]) = with_a_laggard(delay)?;
    world.lose_messages(Box::new(move |from, to, message| {
        (from, to) == (victim, censor) && message.forwarded().is_some()
    }));
    world.pay(Some(victim));
    world.run_until("the censor steps down", seconds(20), |world| leader(world, censor) != censor)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_leader_that_leaves_out_a_validator_which_cannot_keep_up_loses_its_term() -> Verdict {
    leave_out_a_laggard(SWAMPING)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_leader_that_leaves_out_what_a_replaying_validator_still_holds_loses_its_term() -> Verdict {
    leave_out_a_laggard(DROWNING)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_validator_that_cannot_keep_up_unseats_no_leader_that_serves_it() -> Verdict {
    for delay in [SWAMPING, DROWNING] {
        let (mut world, [leads, slow]) = with_a_laggard(delay)?;
        for _ in 0..40 {
            world.pay(Some(slow));
            world.run_for(ms(500))?;
        }
        assert_eq!(leader(&world, leads), leads, "{}", world.coverage);
    }
    Ok(())
}

/// By the rate of the few that are placed, it would seem to be waiting its turn for many seconds.
#[test]
fn a_large_request_that_is_lost_beside_a_trickle_is_sent_again_to_the_same_leader() -> Verdict {
    let mut world = calm(19, |plan| plan.load = None)?;
    let [leads, victim, _] = cast(&world);
    world.lose_messages(Box::new(move |from, _, message| from == victim && message.forwarded().is_some()));
    let lost = [(); 3].map(|()| {
        let request = world.sign_ballast();
        world.submit_ballast(request.clone(), victim);
        request.id()
    });
    world.run_for(ms(100))?;
    world.lose_messages(Box::new(|_, _, _| false));
    for _ in 0..20 {
        world.pay(Some(victim));
        world.run_for(ms(100))?;
    }
    assert!(lost.into_iter().all(|id| world.saved(id).is_some()));
    assert_eq!(leader(&world, victim), leads, "{}", world.coverage);
    Ok(())
}

/// Its record has a timeout of the view that still goes on, and a quorum reports before its cosigner's session is open.
#[test]
fn a_validator_that_timed_out_and_restarted_gets_a_view_in_which_it_can_vote() -> Verdict {
    let mut world = calm(4, |_| ())?;
    let [_, restarted, witness] = cast(&world);
    world.partition(&[restarted], true);
    wait(&mut world, "it times out", |world| world.coverage.count("TimedOut") > 0)?;
    world.run_for(ms(200))?;
    world.crash(restarted, Crash::Kill);
    world.heal_network();
    let view = status(&world, witness).view;
    world.pause_cosigner(restarted, seconds(2));
    world.start(restarted)?;
    world.run_until("the view ends", seconds(10), |world| status(world, witness).view > view)
}

#[test]
fn a_validator_that_restarts_is_seen_to_vote_and_unseats_nobody() -> Verdict {
    let mut world = calm(4, |_| ())?;
    let [leads, restarted, witness] = cast(&world);
    world.crash(restarted, Crash::Kill);
    world.run_for(seconds(2))?;
    // With another seat slow it is in every QC, and so announces no vote after its first.
    world.delay_link((witness + 1) % 4, ms(15));
    world.start(restarted)?;
    world.run_for(seconds(12))?;
    assert_eq!(status(&world, witness).committee[restarted].activity, Activity::Voting);
    assert_eq!(leader(&world, witness), leads);
    Ok(())
}

/// Kills a validator that neither leads nor is `needed`, so that the quorum needs that one. No view may then fail.
fn assert_is_voting(world: &mut World, needed: MachineId) -> Verdict {
    let spare = cast(world)[1..].iter().copied().find(|&id| id != needed).expect("there are two");
    let (view, timeouts) = (status(world, needed).view, world.coverage.count("TimedOut"));
    world.crash(spare, Crash::Kill);
    world.run_for(seconds(3))?;
    settle(world, Some(needed))?;
    assert_eq!((status(world, needed).view, world.coverage.count("TimedOut")), (view, timeouts));
    Ok(())
}

/// It replays, and cannot show that today's blocks descend from the last that it voted for. Their justifies outrank that.
#[test]
fn a_validator_that_was_down_for_a_while_votes_again_within_a_second() -> Verdict {
    let mut world = calm(4, |_| ())?;
    let [_, _, restarted] = cast(&world);
    let timeouts = world.coverage.count("TimedOut");
    world.crash(restarted, Crash::Kill);
    world.run_for(seconds(5))?;
    world.start(restarted)?;
    world.run_for(seconds(1))?;
    assert_eq!(world.coverage.count("TimedOut"), timeouts);
    assert_is_voting(&mut world, restarted)
}

/// No justify lets it leave the branch of its last vote, so it asks for another view.
#[test]
fn under_protocol_version_4_a_validator_that_has_missed_blocks_gets_a_view_in_which_it_can_vote() -> Verdict {
    let mut world = calm(4, |plan| plan.protocol_version = 4)?;
    let [leads, _, restarted] = cast(&world);
    let (view, timeouts) = (status(&world, leads).view, world.coverage.count("TimedOut"));
    world.crash(restarted, Crash::Kill);
    world.run_for(seconds(5))?;
    world.start(restarted)?;
    world.run_for(seconds(1))?;
    assert_eq!((status(&world, leads).view, world.coverage.count("TimedOut")), (view.next(), timeouts));
    assert_is_voting(&mut world, restarted)
}

/// The tree has dropped the block of its last vote, and it remembers that this block was committed.
#[test]
fn under_protocol_version_4_a_validator_that_has_followed_every_block_needs_no_other_view() -> Verdict {
    let mut world = calm(4, |plan| (plan.protocol_version, plan.load) = (4, Some(ms(20))))?;
    let [leads, _, mute] = cast(&world);
    let view = status(&world, leads).view;
    world.stop_cosigner(mute, Crash::Kill);
    world.run_for(seconds(5))?;
    world.start_cosigner(mute);
    world.run_for(seconds(2))?;
    assert_eq!(status(&world, leads).view, view);
    assert_is_voting(&mut world, mute)
}

/// It has followed every block meanwhile, although its tree has long since dropped the one that it last voted for.
#[test]
fn a_validator_that_could_not_sign_for_a_while_votes_again_under_the_same_leader() -> Verdict {
    let mut world = calm(4, |plan| plan.load = Some(ms(20)))?;
    let [leads, _, mute] = cast(&world);
    let before = status(&world, leads);
    world.stop_cosigner(mute, Crash::Kill);
    world.run_for(seconds(5))?;
    assert!(status(&world, leads).height.0 > before.height.0 + 100);
    world.start_cosigner(mute);
    world.run_for(seconds(2))?;
    assert_eq!(status(&world, leads).view, before.view);
    assert_is_voting(&mut world, mute)
}

#[test]
fn a_validator_that_has_just_restarted_vouches_for_no_reader_who_lacks_its_log() -> Verdict {
    let mut world = calm(4, |_| ())?;
    let [_, restarted, _] = cast(&world);
    let position = status(&world, restarted).position;
    world.run_for(seconds(2))?;
    world.crash(restarted, Crash::Kill);
    let floors = Rc::new(RefCell::new(Vec::new()));
    let tap = floors.clone();
    world.lose_messages(Box::new(move |from, _, message| {
        if let (true, Message::Pong(Some(_), status)) = (from == restarted, message) {
            tap.borrow_mut().push(status.floor);
        }
        false
    }));
    world.start(restarted)?;
    world.run_for(seconds(2))?;
    assert!(floors.borrow().iter().min() >= Some(&position), "{floors:?} against {position:?}");
    Ok(())
}

/// Everyone's pongs name the reader's own view, so only their floors show that it is behind.
#[test]
fn a_node_that_is_fed_old_commits_of_the_present_view_stops_serving_reads() -> Verdict {
    let mut world = calm(4, |plan| plan.load = None)?;
    let [leads, reader, other] = cast(&world);
    let kept = Rc::new(RefCell::new(VecDeque::new()));
    let keep = kept.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        let is_ping = matches!(message, Message::Ping(..) | Message::Pong(..));
        if (from, to) == (leads, reader) && matches!(message, Message::Block(_)) {
            keep.borrow_mut().push_back(message.clone());
        }
        !is_ping && (from == reader || to == reader)
    }));
    // An idle leader's heartbeats each bring a commit, and there are enough of them to last.
    let drip = |world: &mut World, seconds_of_it: u64| {
        (0..seconds_of_it).try_for_each(|_| {
            let next = kept.borrow_mut().pop_front();
            next.into_iter().for_each(|message| world.slip(leads, reader, message));
            world.run_for(seconds(1))
        })
    };
    drip(&mut world, 6)?;
    assert!(status(&world, reader).serving, "it has missed nothing yet");
    let (payment, height) = (world.pay(Some(other)), status(&world, reader).height);
    drip(&mut world, 8)?;
    assert!(world.saved(payment).is_some() && status(&world, reader).height > height);
    world.look_up(payment, Some(reader));
    drip(&mut world, 1)?;
    assert_eq!(world.coverage.count("client told NotFound"), 0, "it denied a saved transfer");
    Ok(())
}

#[test]
fn a_large_committee_rests_all_through_a_term_and_again_soon_after_a_payment() -> Verdict {
    let mut world = calm(34, |plan| plan.load = None)?;
    let view = status(&world, 0).view;
    for payer in [1, 2] {
        let before = status(&world, 0).height;
        world.run_for(seconds(12))?;
        let blocks = status(&world, 0).height.0 - before.0;
        assert!(blocks <= 10, "{blocks} blocks");
        let waited = time_to_settle(&mut world, payer)?;
        assert!(waited < ms(250), "{waited:?}");
    }
    assert_eq!(status(&world, 0).view, view);
    Ok(())
}

/// Nine validators at three sites, which settle about 25,000 a second if their processors take 15 times as long as the table says.
fn surge(flags: &str) -> Verdict<Report> {
    let network =
        "--term 60 --validators 9 --round-trip-ms 80 --clients 400 --accounts 20000 --cache-mib 1024";
    Load::from_flags(&format!("{network} --tune pace_us=14000 --rate 5000 --warm-up 3 --seconds 8 {flags}"))
        .run()
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn an_overload_is_no_reason_to_object() -> Verdict {
    let report = surge("--burst 0:8:40000 --cpu-percent 1500 --drain 1")?;
    assert!(report.unresolved() > 50_000, "that was no overload: {report}");
    assert!(report.coverage.count("Objected") == 0 && report.whole.settled_per_s > 20_000.0, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_leader_that_cannot_keep_up_gives_way_and_the_network_stays_with_one_that_can() -> Verdict {
    let report = surge("--burst 0:8:20000 --cpu-percent 1000 --event 0,starve,leader,3")?;
    assert!(report.coverage.count("Objected") > 0 && report.views() <= 3, "{report}");
    assert!(report.timeline[3..].iter().all(|second| second.p99_ms < 750.0), "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn machines_that_are_faster_than_the_quorum_do_not_blame_the_leader_for_an_overload() -> Verdict {
    let report = surge("--burst 0:8:40000 --stakes 10 --cpu-percent 2000,900 --drain 1")?;
    assert!(report.unresolved() > 50_000, "that was no overload: {report}");
    assert_eq!(report.coverage.count("Objected"), 0, "{report}");
    Ok(())
}

/// The hosts differ in speed, and withhold from 2 to 44% of their processors' time. Messages cost as much as among 150.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn on_noisy_hosts_the_network_finds_a_good_leader_and_stays_with_it() -> Verdict {
    let network = "--term 60 --validators 24 --round-trip-ms 80 --clients 200 --accounts 3000 --rate 1000";
    let hosts = "--hosts 12 --threads 2 --message-us 120 --cpu-percent 100,150,200,120,170";
    let noise = "--steal-percent 6,2,25,8,4,12,44,3,6,20,5";
    let report = Load::from_flags(&format!("{network} {hosts} {noise} --warm-up 2 --seconds 30")).run()?;
    assert_eq!(report.unresolved(), 0, "{report}");
    assert!(report.views() <= 4, "the leader did not stay: {report}");
    Ok(())
}

/// The beat is that of 150 seats.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_frozen_leader_keeps_the_worst_window_under_half_a_second() -> Verdict {
    let network = "--term 60 --validators 36 --stakes 100 --round-trip-ms 80 --tune pace_us=36000";
    let load = "--clients 500 --accounts 5000 --rate 1000 --warm-up 2 --seconds 10";
    let report = Load::from_flags(&format!("{network} {load} --event 1000,pause,leader")).run()?;
    assert!(report.timeouts > 0 && report.worst_window_p99_ms < 500.0, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_fifth_of_the_stake_that_censors_and_objects_holds_no_transfer_for_three_seconds() -> Verdict {
    let run = |term: u32| {
        let network =
            "--validators 15 --stakes 100 --round-trip-ms 80 --clients 200 --accounts 5000 --rate 500";
        let lies = [2, 7, 10].map(|liar| format!("--event 0,lie,{liar},censor --event 0,lie,{liar},object"));
        Load::from_flags(&format!("{network} --term {term} --warm-up 2 --seconds 30 {}", lies.join(" ")))
            .run()
    };
    let (staying, rotating) = (run(60)?, run(0)?);
    let bad_seconds = |report: &Report| report.timeline.iter().filter(|second| second.p99_ms > 500.0).count();
    assert!(staying.unresolved() == 0 && staying.whole.max_ms < 3000.0, "{staying}");
    assert!((1..bad_seconds(&rotating)).contains(&bad_seconds(&staying)), "{staying}\n{rotating}");
    Ok(())
}
