//! A validator that missed a close has signed nothing, so it hears its peers out before it follows a checkpoint.

use super::*;

/// It was down at the close, so it has signed nothing to hold a rival against. The forgery comes a moment before the truth.
#[test]
fn a_validator_that_missed_a_close_is_not_led_away_by_a_rival_that_comes_first() -> Verdict {
    let (mut world, retired) = after_a_missed_close()?;
    let rival = rival_without_the_stayer(&world, &retired);
    world.start(STAYER)?;
    world.slip(0, STAYER, Message::Checkpoints(vec![rival]));
    votes_with_the_others(&mut world)
}

/// Its clock is put right just after the forgery has come, and a moment before the truth.
#[test]
fn a_clock_that_leaps_forward_does_not_end_the_hearing() -> Verdict {
    hearing_outlasts(&[60_000_000])
}

/// None is long enough to begin the hearing anew.
#[test]
fn a_clock_that_leaps_a_little_at_a_time_does_not_end_the_hearing() -> Verdict {
    hearing_outlasts(&[2_000_000, 4_000_000])
}

/// The clocks are set so many microseconds ahead, one skew after another.
fn hearing_outlasts(skews: &[i64]) -> Verdict {
    let (mut world, retired) = after_a_missed_close()?;
    let rival = rival_without_the_stayer(&world, &retired);
    world.partition(&[STAYER], true);
    world.start(STAYER)?;
    world.slip(0, STAYER, Message::Checkpoints(vec![rival]));
    world.run_for(ms(100))?;
    for &skew in skews {
        world.machines().for_each(|id| world.skew_clock(id, skew));
        world.run_for(ms(100))?;
    }
    world.heal_network();
    votes_with_the_others(&mut world)
}

/// Both checkpoints seat it. It votes with those of its committee that it can reach, but that proves nothing to a reader.
#[test]
fn a_validator_is_not_led_away_by_a_rival_that_seats_it_and_then_serves_no_reads() -> Verdict {
    let (mut world, retired) = after_a_missed_close()?;
    let rival =
        Checkpoint { next: retired.seats().to_vec(), ..world.history.latest_checkpoint().checkpoint.clone() };
    let rival = forge(&world, &retired, rival);
    world.partition(&[STAYER], true);
    world.start(STAYER)?;
    world.slip(0, STAYER, Message::Checkpoints(vec![rival]));
    world.run_for(seconds(1))?;
    world.heal_network();
    votes_with_the_others(&mut world)?;
    assert!(
        world.status(STAYER).expect("running").trouble.is_some_and(|why| why.contains("two checkpoints"))
    );
    Ok(())
}

/// It reaches one forger and one honest validator, and neither is a blocking stake.
#[test]
fn a_validator_that_is_shown_two_checkpoints_follows_neither_without_a_blocking_stake() -> Verdict {
    for (forger, honest) in [(0, 1), (1, 0)] {
        let (mut world, retired) = after_a_missed_close()?;
        let rival = rival_without_the_stayer(&world, &retired);
        world.lose_messages(Box::new(move |from, to, _| from.max(to) == STAYER && from.min(to) != honest));
        world.start(STAYER)?;
        world.slip(forger, STAYER, Message::Checkpoints(vec![rival.clone()]));
        world.run_for(seconds(10))?;
        // Nor does a restart make it forget.
        world.crash(STAYER, Crash::PowerLoss);
        world.partition(&[STAYER], true);
        world.start(STAYER)?;
        carry_on_with_the_old_epoch(&mut world)?;
        world.run_for(seconds(10))?;
        world.slip(forger, STAYER, Message::Checkpoints(vec![rival]));
        world.run_for(seconds(10))?;
        world.heal_network();
        wait_for_role(&mut world, STAYER, Role::Voting)?;
        world.crash(forger, Crash::Kill);
        settle(&mut world, Some(honest))?;
    }
    Ok(())
}

/// m0 keeps showing everyone the next checkpoint: before the close without its signatures, and afterwards with them.
#[test]
fn a_minority_cannot_keep_a_hearing_from_ending() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let mut unsigned = Signer::new()?.truth;
    Arc::make_mut(&mut unsigned).checkpoint.trusting_seconds += 1;
    let settles_in = |world: &mut World, limit: Duration, shown: &Arc<CertifiedCheckpoint>| {
        let (payment, ends) = (world.pay(Some(STAYER)), world.elapsed() + limit);
        while world.saved(payment).is_none() {
            assert!(world.elapsed() < ends, "it is held up");
            (1..4).for_each(|id| world.slip(0, id, Message::Checkpoints(vec![shown.clone()])));
            world.run_for(ms(5))?;
        }
        Verdict::Ok(())
    };
    world.lose_messages(Box::new(|from, _, _| from == 0));
    settles_in(&mut world, ms(2500), &unsigned)?;

    world.heal_network();
    world.crash(STAYER, Crash::PowerLoss);
    hand_over(&mut world)?;
    let truth = Arc::new(world.history.latest_checkpoint().clone());
    world.lose_messages(Box::new(|from, to, _| (from, to) == (0, STAYER)));
    world.start(STAYER)?;
    settles_in(&mut world, ms(2500), &truth)
}

/// The other half of that limit: one peer passes on the true blocks, and one honest server must be enough to catch up.
#[test]
fn a_validator_that_can_reach_only_one_peer_catches_up_from_it() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.crash(STAYER, Crash::PowerLoss);
    let missed = settle(&mut world, Some(0))?;
    world.lose_messages(Box::new(|from, to, _| from.max(to) == STAYER && from.min(to) != 0));
    world.start(STAYER)?;
    wait(&mut world, "it has the transfer", |world| {
        world.status(STAYER).is_some_and(|status| status.position >= missed.position)
    })
}

/// It has a seat, and will be given a new key, so it is no mere observer.
#[test]
fn a_rival_does_not_stop_a_seated_validator_that_has_lost_its_keys() -> Verdict {
    let (mut world, retired) = after_a_missed_close()?;
    let rival = rival_without_the_stayer(&world, &retired);
    world.lose_keys(STAYER);
    world.start(STAYER)?;
    wait(&mut world, "it follows the close", |world| {
        world.status(STAYER).is_some_and(|it| it.epoch == Epoch(2))
    })?;
    world.slip(0, STAYER, Message::Checkpoints(vec![rival]));
    world.run_for(seconds(1))?;
    hand_over(&mut world)?;
    votes_with_the_others(&mut world)
}

/// The stayer is one of seven, and is down while the first epoch closes. It starts, and hears nothing from `away`.
fn returns_as_one_of_seven(away: &'static [MachineId]) -> Verdict<(World, Message)> {
    let mut world = running(Plan { load: None, ..Plan::calm(&[10; 7]) })?;
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    world.crash(STAYER, Crash::PowerLoss);
    hand_over(&mut world)?;
    let rival = Message::Checkpoints(vec![rival_without_the_stayer(&world, &retired)]);
    world.lose_messages(Box::new(move |from, to, _| to == STAYER && away.contains(&from)));
    world.start(STAYER)?;
    Ok((world, rival))
}

/// Three of the seven show it the rival before the other three can show it the truth, and again after a restart.
#[test]
fn the_node_keys_of_a_third_do_not_lead_a_validator_away_from_another_third() -> Verdict {
    let (mut world, rival) = returns_as_one_of_seven(&[0, 1, 2])?;
    for _ in 0..2 {
        (0..3).for_each(|id| world.slip(id, STAYER, rival.clone()));
        world.run_for(seconds(10))?;
        let status = world.status(STAYER).expect("running");
        assert_eq!(status.epoch, Epoch(1), "it follows the forgers");
        assert!(status.trouble.is_some_and(|why| why.contains("two checkpoints")));
        world.crash(STAYER, Crash::PowerLoss);
        world.start(STAYER)?;
    }
    world.crash(STAYER, Crash::Kill);
    world.renew_trust(STAYER);
    world.heal_network();
    world.start(STAYER)?;
    world.crash(2, Crash::Kill);
    votes_with_the_others(&mut world)
}

/// Three name the truth, which is no quorum with the stayer. Two show it the rival, or nothing.
#[test]
fn a_third_that_no_other_third_contradicts_is_followed_after_the_hearing() -> Verdict {
    for forgers in [0, 2] {
        let (mut world, rival) = returns_as_one_of_seven(&[0, 1, 2])?;
        (0..forgers).for_each(|id| world.slip(id, STAYER, rival.clone()));
        world.run_for(seconds(4))?;
        let truth = world.history.latest_checkpoint().checkpoint.digest();
        assert_eq!(world.status(STAYER).map(|status| status.checkpoint), Some(truth));
    }
    Ok(())
}

#[test]
fn a_bare_quorum_is_followed_at_once() -> Verdict {
    let (mut world, _) = returns_as_one_of_seven(&[0, 1])?;
    world.run_for(seconds(1))?;
    assert_eq!(world.status(STAYER).map(|status| status.epoch), Some(Epoch(2)));
    Ok(())
}

/// m0 and m1 help to close the epoch, and tell the stayer and m2 nothing. Those two are short of blocks, and the next epoch needs them.
#[test]
fn a_validator_that_is_only_a_moment_behind_at_a_close_does_not_wait_for_a_quorum() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[10; 7]) })?;
    world.lose_messages(Box::new(|from, to, message| {
        let has_content = matches!(message, Message::Block(_) | Message::Shard(_) | Message::Entries { .. });
        [2, STAYER].contains(&to) && (from < 2 || has_content)
    }));
    world.call_close();
    wait_for_epoch(&mut world, Epoch(2))?;
    world.run_for(seconds(1))?;
    assert_eq!(world.status(STAYER).map(|status| status.epoch), Some(Epoch(2)));
    Ok(())
}
