//! Retired keys hide a close from a validator, and carry its epoch on with false blocks.

use super::*;

/// The stayer starts while it is cut off. The forgers wait, and are then `alone` with it for so long.
fn old_epoch_is_carried_on(forgers_wait: Duration, alone: Duration) -> Verdict {
    let (mut world, _) = after_a_missed_close()?;
    world.partition(&[STAYER], true);
    world.start(STAYER)?;
    world.run_for(forgers_wait)?;
    carry_on_with_the_old_epoch(&mut world)?;
    world.run_for(alone)?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

#[test]
fn a_validator_that_missed_a_close_executes_no_false_blocks_of_the_old_epoch_that_come_first() -> Verdict {
    old_epoch_is_carried_on(Duration::ZERO, ms(500))
}

#[test]
fn a_validator_that_has_heard_nobody_since_it_started_executes_no_false_blocks() -> Verdict {
    [ms(2800), seconds(4), seconds(20)]
        .into_iter()
        .try_for_each(|wait| old_epoch_is_carried_on(wait, ms(500)))
}

/// It never stops, and its links stay open.
#[test]
fn a_validator_that_was_cut_off_or_paused_at_a_close_executes_no_false_blocks() -> Verdict {
    for is_paused in [false, true] {
        let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
        world.partition(&[STAYER], false);
        if is_paused {
            world.pause(STAYER, seconds(600));
        }
        hand_over(&mut world)?;
        world.run_for(seconds(3))?;
        world.resume(STAYER);
        carry_on_with_the_old_epoch(&mut world)?;
        world.run_for(ms(500))?;
        world.heal_network();
        votes_with_the_others(&mut world)?;
    }
    Ok(())
}

/// m2 is honest, and has missed the close too. With the forger it is a blocking stake that names the old checkpoint.
#[test]
fn a_validator_that_reaches_another_that_missed_the_close_executes_no_false_blocks() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25, 50, 15, 10]) })?;
    [2, STAYER].into_iter().for_each(|id| world.crash(id, Crash::PowerLoss));
    hand_over(&mut world)?;
    world.partition(&[2, STAYER], true);
    [2, STAYER].into_iter().try_for_each(|id| world.start(id))?;
    world.run_for(ms(500))?;
    carry_on_with_the_old_epoch(&mut world)?;
    world.run_for(ms(500))?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

/// The forgers are the only peers that it can reach, but a stranger has shown it the true checkpoint.
#[test]
fn a_validator_that_an_honest_stranger_reaches_executes_no_false_blocks() -> Verdict {
    let (mut world, _) = after_a_missed_close()?;
    let truth = Message::Checkpoints(vec![Arc::new(world.history.latest_checkpoint().clone())]);
    world.partition(&[STAYER], true);
    world.start(STAYER)?;
    carry_on_with_the_old_epoch(&mut world)?;
    world.run_for(seconds(2))?;
    (0..2).for_each(|_| world.slip_from_stranger(PublicKey([9; 32]), STAYER, truth.clone()));
    world.run_for(seconds(10))?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

/// The limit. To the stayer this is just like a true close at which it could reach only one peer.
#[test]
#[epochal_known_bug::known_bug("T1", fails_with = "one log: m3: two entries at")]
fn a_validator_executes_no_false_blocks_however_long_it_hears_only_from_the_forgers() -> Verdict {
    old_epoch_is_carried_on(Duration::ZERO, seconds(20))
}

/// The stayer is cut off as the epoch closes, and the forgers' commits follow the last true one with no stall between.
#[test]
#[epochal_known_bug::known_bug("T1", fails_with = "one log: m3: two entries at")]
fn a_validator_is_not_led_away_by_forgers_who_have_the_keys_as_soon_as_they_retire() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.partition(&[STAYER], false);
    hand_over(&mut world)?;
    carry_on_with_the_old_epoch(&mut world)?;
    world.run_for(ms(500))?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

/// The stayer signs the first close, and loses power or is cut off before it has the others' shares.
fn after_a_close_that_it_only_signed(restarts: bool) -> Verdict<World> {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.lose_messages(Box::new(|_, to, message| {
        to == STAYER && matches!(message, Message::CheckpointShare { .. } | Message::Checkpoints(_))
    }));
    world.call_close();
    wait(&mut world, "all four sign", |world| world.coverage.count("SignedCheckpoint") == 4)?;
    world.run_for(ms(10))?;
    world.heal_network();
    match restarts {
        true => world.crash(STAYER, Crash::PowerLoss),
        false => world.partition(&[STAYER], true),
    }
    wait_for_epoch(&mut world, Epoch(2))?;
    Ok(world)
}

/// It misses the second close altogether. The forgers show it the checkpoint that it signed, and carry the second epoch on.
fn next_epoch_is_carried_on(restarts: bool, is_in_conflict: bool) -> Verdict {
    let [mut world, mut false_world] =
        [after_a_close_that_it_only_signed(restarts)?, after_a_close_that_it_only_signed(true)?];
    let signed = Arc::new(world.history.latest_checkpoint().clone());
    let (forged, record) = std::sync::mpsc::channel();
    false_world.lose_messages(Box::new(move |_, _, message| {
        if matches!(message, Message::Block(_) | Message::Certificate(_)) {
            forged.send(message.clone()).expect("it is recorded");
        }
        false
    }));
    for _ in 0..3 {
        settle(&mut false_world, Some(0))?;
    }
    settle(&mut world, Some(1))?;
    let forge = steal_voting_keys(&world);
    hand_over(&mut world)?;

    world.partition(&[STAYER], true);
    match restarts {
        true => world.start(STAYER)?,
        false => world.run_for(seconds(5))?,
    }
    if is_in_conflict {
        let founders = world.history.checkpoints()[0].checkpoint.next.clone();
        let first =
            forge(Checkpoint { next: founders, ..world.history.latest_checkpoint().checkpoint.clone() });
        let [second, rival] = two_ends_after(&world, &first.checkpoint);
        let page = Message::Checkpoints(vec![signed.clone(), first, second, rival]);
        world.run_for(seconds(3))?;
        (0..2).for_each(|_| world.slip_from_stranger(PublicKey([9; 32]), STAYER, page.clone()));
    }
    world.run_for(ms(100))?;
    assert_eq!(world.status(STAYER).expect("running").trouble.is_some(), is_in_conflict);
    world.slip(0, STAYER, Message::Checkpoints(vec![signed]));
    for message in record.try_iter() {
        world.run_for(ms(1))?;
        world.slip(0, STAYER, message);
    }
    world.run_for(ms(500))?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

#[test]
fn a_close_signed_before_a_start_does_not_vouch_for_the_next_epoch() -> Verdict {
    next_epoch_is_carried_on(true, false)
}

#[test]
fn a_close_signed_before_a_partition_does_not_vouch_for_the_next_epoch() -> Verdict {
    next_epoch_is_carried_on(false, false)
}

#[test]
fn a_signed_close_that_ends_wariness_does_not_vouch_for_the_next_epoch() -> Verdict {
    next_epoch_is_carried_on(true, true)
}

/// The stayer misses two closes. The others' word of the first has lain in its buffers, and m0 then carries the second epoch on.
#[test]
fn a_checkpoint_that_a_quorum_named_long_ago_does_not_vouch_for_the_next_epoch() -> Verdict {
    let (sender, record) = std::sync::mpsc::channel();
    let after_one_close = |forged: Option<std::sync::mpsc::Sender<Message>>| {
        let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
        world.lose_messages(Box::new(move |from, to, message| {
            let is_sequel = matches!(message, Message::Block(_) | Message::Certificate(_));
            if let Some(forged) = forged.as_ref().filter(|_| is_sequel && message.epoch() == Some(Epoch(2))) {
                forged.send(message.clone()).expect("it is recorded");
            }
            let is_history = matches!(message, Message::FetchEntries { .. } | Message::Entries { .. });
            from.max(to) == STAYER && !is_history
        }));
        hand_over(&mut world).map(|()| world)
    };
    let (mut world, mut false_world) = (after_one_close(None)?, after_one_close(Some(sender))?);
    let first = Message::Checkpoints(vec![Arc::new(world.history.latest_checkpoint().clone())]);
    for _ in 0..3 {
        settle(&mut false_world, Some(0))?;
    }
    settle(&mut world, Some(1))?;
    hand_over(&mut world)?;
    world.run_for(seconds(5))?;

    (0..3).for_each(|id| world.slip(id, STAYER, first.clone()));
    world.run_for(ms(200))?;
    assert_eq!(world.status(STAYER).map(|status| status.epoch), Some(Epoch(2)));
    for message in record.try_iter() {
        world.run_for(ms(1))?;
        world.slip(0, STAYER, message);
    }
    world.run_for(ms(500))?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

/// The stayer ends a stall, and asks the seats. It is paused again before it has read their answers, if there are any.
#[test]
fn a_hearing_that_began_before_a_long_pause_does_not_vouch_for_the_epoch() -> Verdict {
    for is_answered in [true, false] {
        let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
        let mut false_world = running(world.plan.clone())?;
        let (forged, record) = std::sync::mpsc::channel();
        for (world, forged) in [(&mut world, None), (&mut false_world, Some(forged))] {
            world.lose_messages(Box::new(move |from, to, message| {
                let is_sequel = matches!(message, Message::Block(_) | Message::Certificate(_));
                if let Some(forged) = forged.as_ref().filter(|_| is_sequel) {
                    forged.send(message.clone()).expect("it is recorded");
                }
                !is_answered && to == STAYER && from != 0 && matches!(message, Message::Pong(..))
            }));
            world.pause(STAYER, seconds(4));
            world.run_for(seconds(4))?;
            world.run_for(if is_answered { Duration::from_micros(200) } else { ms(2900) })?;
            world.pause(STAYER, seconds(600));
            world.run_for(ms(50))?;
        }
        for _ in 0..3 {
            settle(&mut false_world, Some(0))?;
        }
        world.lose_messages(Box::new(|from, to, _| from.max(to) == STAYER));
        settle(&mut world, Some(1))?;
        hand_over(&mut world)?;
        world.run_for(seconds(5))?;
        world.resume(STAYER);
        world.run_for(ms(200))?;
        for message in record.try_iter() {
            world.slip(0, STAYER, message);
        }
        world.run_for(ms(500))?;
        world.heal_network();
        votes_with_the_others(&mut world)?;
    }
    Ok(())
}
