//! A validator that has seen two conflicting checkpoints follows no forger, and goes on voting.

use super::*;

/// A forged end of the first epoch, and two ends of the epoch that would follow it.
fn branch_that_contradicts_itself(world: &World, retired: &Committee) -> Message {
    let first =
        Checkpoint { next: retired.seats().to_vec(), ..world.history.latest_checkpoint().checkpoint.clone() };
    let [second, rival] = two_ends_after(world, &first);
    Message::Checkpoints(vec![forge(world, retired, first), second, rival])
}

/// The stayer starts while it is cut off, and a stranger with the retired voting keys puts it in conflict.
fn in_conflict_of_a_later_epoch() -> Verdict<(World, Committee)> {
    let (mut world, retired) = after_a_missed_close()?;
    let page = branch_that_contradicts_itself(&world, &retired);
    world.partition(&[STAYER], true);
    world.start(STAYER)?;
    world.run_for(seconds(1))?;
    (0..2).for_each(|_| world.slip_from_stranger(PublicKey([9; 32]), STAYER, page.clone()));
    world.run_for(ms(100))?;
    assert!(
        world.status(STAYER).expect("running").trouble.is_some_and(|why| why.contains("two checkpoints"))
    );
    Ok((world, retired))
}

/// All of its old committee is there to name the true checkpoint.
#[test]
fn a_stranger_whose_branch_contradicts_itself_does_not_keep_a_validator_from_voting() -> Verdict {
    let (mut world, _) = in_conflict_of_a_later_epoch()?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

/// While wary it hears no strangers, so three seconds without a rival prove nothing.
#[test]
fn a_wary_validator_does_not_follow_a_forger_with_one_old_node_key() -> Verdict {
    let (mut world, retired) = in_conflict_of_a_later_epoch()?;
    world.slip(0, STAYER, Message::Checkpoints(vec![rival_without_the_stayer(&world, &retired)]));
    world.run_for(seconds(10))?;
    assert_eq!(world.status(STAYER).map(|status| status.epoch), Some(Epoch(1)), "it follows the forgers");
    world.heal_network();
    votes_with_the_others(&mut world)
}

#[test]
fn a_wary_validator_does_not_follow_a_forger_that_carries_the_old_epoch_on() -> Verdict {
    let (mut world, _) = in_conflict_of_a_later_epoch()?;
    world.run_for(seconds(5))?;
    carry_on_with_the_old_epoch(&mut world)?;
    world.run_for(seconds(10))?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

/// It waits for a quorum to vouch for its epoch without limit, so a bare one must be enough.
#[test]
fn a_validator_in_conflict_goes_on_in_a_bare_quorum_across_stalls_restarts_and_closes() -> Verdict {
    let (mut world, _) = in_conflict_of_a_later_epoch()?;
    world.heal_network();
    votes_with_the_others(&mut world)?;
    for _ in 0..2 {
        world.pause(2, seconds(5));
        world.run_for(seconds(5))?;
        settle(&mut world, Some(1))?;
        world.crash(STAYER, Crash::PowerLoss);
        world.start(STAYER)?;
        settle(&mut world, Some(1))?;
        hand_over(&mut world)?;
    }
    Ok(())
}

/// m0 is a forger for a moment, as the stayer returns from a missed close. The stayer follows the truth, and signs the next close.
fn long_in_conflict(plan: Plan) -> Verdict<World> {
    let mut world = newly_in_conflict(plan)?;
    hand_over(&mut world)?;
    Ok(world)
}

fn newly_in_conflict(plan: Plan) -> Verdict<World> {
    in_conflict_after(plan, |_| ())
}

/// `first` comes just before the forger.
fn in_conflict_after(plan: Plan, first: impl FnOnce(&mut World)) -> Verdict<World> {
    let mut world = running(Plan { load: None, ..plan })?;
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    world.crash(STAYER, Crash::PowerLoss);
    hand_over(&mut world)?;
    world.start(STAYER)?;
    wait_for_role(&mut world, STAYER, Role::Voting)?;
    first(&mut world);
    world.slip(0, STAYER, Message::Checkpoints(vec![rival_without_the_stayer(&world, &retired)]));
    world.run_for(seconds(1))?;
    assert!(
        world.status(STAYER).expect("running").trouble.is_some_and(|why| why.contains("two checkpoints"))
    );
    Ok(world)
}

/// At such stakes a member may leave while the stayer is away.
const SMALL_STAYER: [u64; 4] = [30, 30, 30, 10];

/// While the stayer is down, a newcomer takes the place of m0, which shuts down.
fn misses_a_replacement(mut world: World) -> Verdict<World> {
    newcomers(&mut world, &[30])?;
    world.leave(0);
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    world.run_for(seconds(1))?;
    world.crash(STAYER, Crash::Kill);
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [0, 30, 30, 10, 30]);
    world.crash(0, Crash::Kill);
    Ok(world)
}

/// While the stayer is down, m0 replaces its node key within the epoch.
fn misses_a_new_node_key_in_conflict() -> Verdict<World> {
    let mut world = long_in_conflict(Plan { rekey_seconds: 3600, ..Plan::calm(&[25; 4]) })?;
    world.crash(STAYER, Crash::Kill);
    let (successor, request) = world.rotate_node_key(0);
    wait(&mut world, "the rotation is saved", |world| world.saved(request).is_some())?;
    world.run_for(seconds(1))?;
    world.swap_node_key(0, successor);
    world.start(successor)?;
    Ok(world)
}

/// m1 dies, so the stayer is needed. Of the peers that it knows, only m2 is left.
fn returns_to_a_bare_quorum(world: &mut World, rival: Option<Arc<CertifiedCheckpoint>>) -> Verdict {
    world.crash(1, Crash::Kill);
    world.start(STAYER)?;
    rival.into_iter().for_each(|rival| world.slip(0, STAYER, Message::Checkpoints(vec![rival])));
    let payment = world.pay(Some(2));
    world.run_until("a transfer is saved", seconds(120), |world| world.saved(payment).is_some())
}

#[test]
fn an_old_conflict_does_not_halt_a_bare_quorum_after_a_member_is_replaced() -> Verdict {
    returns_to_a_bare_quorum(&mut misses_a_replacement(long_in_conflict(Plan::calm(&SMALL_STAYER))?)?, None)
}

#[test]
fn an_old_conflict_does_not_halt_a_bare_quorum_after_a_node_key_is_replaced() -> Verdict {
    returns_to_a_bare_quorum(&mut misses_a_new_node_key_in_conflict()?, None)
}

/// It goes down in the very epoch in which it met the forger.
#[test]
fn a_conflict_since_the_last_signed_close_does_not_halt_a_bare_quorum() -> Verdict {
    returns_to_a_bare_quorum(&mut misses_a_replacement(newly_in_conflict(Plan::calm(&SMALL_STAYER))?)?, None)
}

/// The forgers have keys that still sit, so the disputed close lies ahead of the stayer, and only the quorum's word ends its wariness.
#[test]
fn a_conflict_that_lies_ahead_does_not_halt_a_bare_quorum_once_a_quorum_has_been_heard() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&SMALL_STAYER) })?;
    let genesis = world.history.latest_checkpoint().checkpoint.clone();
    let [first, _] = two_ends_after(&world, &genesis);
    let [second, rival] = two_ends_after(&world, &first.checkpoint);
    let page = Message::Checkpoints(vec![first, second, rival]);
    world.crash(STAYER, Crash::Kill);
    world.partition(&[STAYER], true);
    world.start(STAYER)?;
    world.run_for(seconds(1))?;
    (0..2).for_each(|_| world.slip_from_stranger(PublicKey([9; 32]), STAYER, page.clone()));
    world.run_for(ms(100))?;
    assert!(world.status(STAYER).expect("running").trouble.is_some());
    world.heal_network();
    world.run_for(seconds(5))?;
    returns_to_a_bare_quorum(&mut misses_a_replacement(world)?, None)
}

/// From the moment when it meets the forger until it goes down, it hears nobody.
fn goes_down_in_conflict() -> Verdict<World> {
    let mut world = in_conflict_after(Plan::calm(&SMALL_STAYER), |world| world.partition(&[STAYER], false))?;
    world.crash(STAYER, Crash::Kill);
    world.heal_network();
    misses_a_replacement(world)
}

#[test]
fn a_conflict_after_which_no_quorum_was_heard_does_not_halt_a_bare_quorum() -> Verdict {
    returns_to_a_bare_quorum(&mut goes_down_in_conflict()?, None)
}

/// Each showing would otherwise begin its hearing anew.
#[test]
fn a_forger_that_keeps_showing_its_old_rival_does_not_keep_a_validator_out() -> Verdict {
    let mut world = goes_down_in_conflict()?;
    let [genesis, first] = [0, 1].map(|nth| world.history.checkpoints()[nth].checkpoint.clone());
    let rival = forge(
        &world,
        &genesis.next_committee().expect("it sits"),
        Checkpoint { next: genesis.next, ..first },
    );
    world.crash(1, Crash::Kill);
    world.start(STAYER)?;
    let payment = world.pay(Some(2));
    for _ in 0..30 {
        world.slip(0, STAYER, Message::Checkpoints(vec![rival.clone()]));
        world.run_for(ms(1100))?;
    }
    assert!(world.saved(payment).is_some());
    Ok(())
}

/// Its first conflict lies behind it, and the forgers have the keys of the close that it has missed too.
#[test]
fn a_validator_that_went_down_in_conflict_hears_an_honest_stranger_against_a_second_forgery() -> Verdict {
    let mut world = in_conflict_after(Plan::calm(&[25; 4]), |world| world.partition(&[STAYER], false))?;
    let (missed, forge) = (world.history.epoch(), steal_voting_keys(&world));
    world.crash(STAYER, Crash::Kill);
    world.heal_network();
    hand_over(&mut world)?;
    let truth = Arc::new(world.history.latest_checkpoint().clone());
    let founders = world.history.checkpoints()[0].checkpoint.next.clone();
    let rival = forge(Checkpoint { next: founders, ..truth.checkpoint.clone() });
    world.partition(&[STAYER], true);
    world.start(STAYER)?;
    world.slip(0, STAYER, Message::Checkpoints(vec![rival]));
    world.run_for(seconds(1))?;
    let page = Message::Checkpoints(vec![truth]);
    (0..2).for_each(|_| world.slip_from_stranger(PublicKey([1; 32]), STAYER, page.clone()));
    world.run_for(seconds(10))?;
    assert_eq!(world.status(STAYER).map(|status| status.epoch), Some(missed), "it follows the forgers");
    world.heal_network();
    votes_with_the_others(&mut world)
}

#[test]
fn a_digest_ends_the_halt_of_a_bare_quorum_whose_validator_went_down_wary() -> Verdict {
    for mut world in
        [goes_down_in_conflict()?, misses_a_replacement(newly_in_conflict(Plan::calm(&SMALL_STAYER))?)?]
    {
        world.renew_trust(STAYER);
        returns_to_a_bare_quorum(&mut world, None)?;
    }
    Ok(())
}

/// m2 has missed the close too, and keeps naming the stayer's old checkpoint.
#[test]
fn less_than_a_quorum_ends_no_wariness() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25, 50, 15, 10]) })?;
    world.judge_outcomes_only();
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    [2, STAYER].into_iter().for_each(|id| world.crash(id, Crash::PowerLoss));
    hand_over(&mut world)?;
    let page = branch_that_contradicts_itself(&world, &retired);
    world.partition(&[2, STAYER], true);
    [2, STAYER].into_iter().try_for_each(|id| world.start(id))?;
    world.run_for(seconds(1))?;
    (0..2).for_each(|_| world.slip_from_stranger(PublicKey([9; 32]), STAYER, page.clone()));
    world.run_for(seconds(5))?;
    world.slip(0, STAYER, Message::Checkpoints(vec![rival_without_the_stayer(&world, &retired)]));
    world.run_for(seconds(10))?;
    assert_eq!(world.status(STAYER).map(|status| status.epoch), Some(Epoch(1)), "it follows the forgers");
    Ok(())
}

#[test]
fn a_conflict_shuts_reads_and_is_shown_to_the_operator_after_wariness_has_lapsed() -> Verdict {
    let mut world = misses_a_replacement(long_in_conflict(Plan::calm(&SMALL_STAYER))?)?;
    returns_to_a_bare_quorum(&mut world, None)?;
    let status = world.status(STAYER).expect("running");
    assert!(!status.ready && status.trouble.is_some_and(|why| why.contains("two checkpoints")));
    Ok(())
}

/// Its wariness has lapsed, and it misses another close. It starts while it is cut off, and m0 shows it a rival to that close.
/// `strangers` makes the pages that it is shown meanwhile, from the true checkpoint and the rival.
fn meets_a_second_conflict(
    strangers: impl Fn(&World, [Arc<CertifiedCheckpoint>; 2]) -> Vec<Vec<Arc<CertifiedCheckpoint>>>,
) -> Verdict {
    for (restarts, has_signed) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut world = if has_signed { long_in_conflict } else { newly_in_conflict }(Plan::calm(&[25; 4]))?;
        world.run_for(seconds(1))?;
        let (missed, forge) = (world.history.epoch(), steal_voting_keys(&world));
        world.crash(STAYER, Crash::PowerLoss);
        hand_over(&mut world)?;
        let truth = Arc::new(world.history.latest_checkpoint().clone());
        let founders = world.history.checkpoints()[0].checkpoint.next.clone();
        let rival = forge(Checkpoint { next: founders, ..truth.checkpoint.clone() });
        world.partition(&[STAYER], true);
        world.start(STAYER)?;
        world.slip(0, STAYER, Message::Checkpoints(vec![rival.clone()]));
        world.run_for(seconds(1))?;
        for (nth, page) in strangers(&world, [truth, rival.clone()]).into_iter().enumerate() {
            let (from, page) = (PublicKey([nth as u8; 32]), Message::Checkpoints(page));
            (0..2).for_each(|_| world.slip_from_stranger(from, STAYER, page.clone()));
            world.run_for(ms(100))?;
        }
        world.run_for(seconds(5))?;
        if restarts {
            world.crash(STAYER, Crash::PowerLoss);
            world.start(STAYER)?;
        }
        world.slip(0, STAYER, Message::Checkpoints(vec![rival]));
        world.run_for(seconds(10))?;
        assert_eq!(world.status(STAYER).map(|status| status.epoch), Some(missed), "it follows the forgers");
        world.heal_network();
        votes_with_the_others(&mut world)?;
    }
    Ok(())
}

#[test]
fn after_wariness_lapses_an_honest_stranger_keeps_a_validator_from_a_forgery() -> Verdict {
    meets_a_second_conflict(|_, [truth, _]| vec![vec![truth]])
}

#[test]
fn after_wariness_lapses_two_strangers_that_disagree_keep_a_validator_from_a_forgery() -> Verdict {
    meets_a_second_conflict(|_, [truth, rival]| vec![vec![truth], vec![rival]])
}

/// That ends the strangers' hearing, and says nothing of the stayer's epoch.
#[test]
fn after_wariness_lapses_a_forger_that_contradicts_itself_again_is_not_followed() -> Verdict {
    meets_a_second_conflict(|world, [_, first]| {
        let [second, rival] = two_ends_after(world, &first.checkpoint);
        vec![vec![first, second, rival]]
    })
}

fn misses_a_replacement_and_meets_a_rival() -> Verdict<(World, Arc<CertifiedCheckpoint>)> {
    let world = running(Plan { load: None, ..Plan::calm(&SMALL_STAYER) })?;
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    let world = misses_a_replacement(world)?;
    let rival = rival_without_the_stayer(&world, &retired);
    Ok((world, rival))
}

/// The leaver shows the rival, and m2 the truth. Each has 30% of the old committee.
#[test]
#[epochal_known_bug::known_bug("T51", fails_with = "waited 120s in vain until a transfer is saved")]
fn a_rival_to_a_missed_close_does_not_halt_a_bare_quorum() -> Verdict {
    let (mut world, rival) = misses_a_replacement_and_meets_a_rival()?;
    returns_to_a_bare_quorum(&mut world, Some(rival))
}

#[test]
fn a_digest_ends_each_halt_that_a_conflict_has_caused() -> Verdict {
    let (contested, rival) = misses_a_replacement_and_meets_a_rival()?;
    let replaced = misses_a_replacement(long_in_conflict(Plan::calm(&SMALL_STAYER))?)?;
    for (mut world, rival) in
        [(replaced, None), (misses_a_new_node_key_in_conflict()?, None), (contested, Some(rival))]
    {
        world.crash(1, Crash::Kill);
        world.start(STAYER)?;
        rival.into_iter().for_each(|rival| world.slip(0, STAYER, Message::Checkpoints(vec![rival])));
        world.run_for(seconds(20))?;
        world.crash(STAYER, Crash::Kill);
        world.renew_trust(STAYER);
        returns_to_a_bare_quorum(&mut world, None)?;
    }
    Ok(())
}

/// The observer has executed the true close, and all four seats have named its checkpoint. Then m0 shows it a rival.
#[test]
#[epochal_known_bug::known_bug("T73", fails_with = "m4 met two certified checkpoints")]
fn a_rival_within_the_trusting_period_does_not_stop_an_observer() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    let observer = world.add_observer(0);
    settle(&mut world, None)?;
    world.start(observer)?;
    wait_for_role(&mut world, observer, Role::Observing)?;
    hand_over(&mut world)?;
    let serves = |world: &World| world.status(observer).is_some_and(|it| it.ready && it.epoch == Epoch(2));
    wait(&mut world, "the observer has followed the close", serves)?;
    world.slip(0, observer, Message::Checkpoints(vec![rival_without_the_stayer(&world, &retired)]));
    world.run_for(seconds(10))?;
    assert!(serves(&world));
    Ok(())
}
