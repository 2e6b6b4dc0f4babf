//! A validator that missed a close hears the truth only from strangers, and the forgers come first.

use super::*;

/// The stayer's replica, as it starts after a close that it has missed.
fn returning_stayer(world: &World) -> Stayer {
    let [data, keys] = world.disks(STAYER).map(|disk| Arc::new(disk.copy(0)));
    let (_, recovered) = Store::open(data, keys, world.plan.store.clone()).expect("its disks work");
    let genesis = recovered.signing.as_ref().expect("it has a keyring").0.checkpoint().clone();
    Stayer::start(world, Trust::new(genesis).expect("it sits"), recovered).expect("it starts")
}

/// None of the peers that it knew is left, so the honest validators are strangers. One shows it the true checkpoint, 2.5 s
/// after the forgers have found it. They claim a seat with a retired voting key, and show their rival as soon as they are let in.
fn forgers_come_before_an_honest_stranger(
    has_an_old_node_key: bool,
    alone: Duration,
    leap: Duration,
) -> Verdict {
    let (world, retired) = after_a_missed_close()?;
    let truth = Arc::new(world.history.latest_checkpoint().clone());
    let rival = Message::Checkpoints(vec![rival_without_the_stayer(&world, &retired)]);
    let mut stayer = returning_stayer(&world);
    stayer.run_for(alone);

    let (old_node_key, voting_key) = world.founders_keys().swap_remove(0);
    let from = if has_an_old_node_key { old_node_key.public() } else { PublicKey([9; 32]) };
    let claim = Message::StandIn(StandIn::sign(&retired, SeatIndex(0), &voting_key, from));
    for tenth in 0..100 {
        let event = match stayer.peers.contains(&from) {
            true => Event::Message { from, message: rival.clone() },
            false => Event::Stranger { from, message: claim.clone() },
        };
        stayer.replica.handle(stayer.now, event);
        if tenth == 2 {
            stayer.now = stayer.now + leap;
        }
        if tenth >= if leap.is_zero() { 25 } else { 20 } {
            stayer.hear_stranger(1, &truth);
        }
        stayer.run_for(ms(100));
        let held = stayer.replica.status().checkpoint;
        assert!([truth.checkpoint.digest(), retired.checkpoint()].contains(&held), "it follows the forgers");
    }
    let status = stayer.replica.status();
    let is_in_conflict = status.trouble.is_some_and(|why| why.contains("two checkpoints"));
    assert!(status.checkpoint == truth.checkpoint.digest() || is_in_conflict, "it has heard nothing");
    assert!(has_an_old_node_key || !is_in_conflict, "the forgers were let in");
    Ok(())
}

#[test]
fn a_retired_voting_key_does_not_make_a_forger_a_peer_ahead_of_honest_strangers() -> Verdict {
    forgers_come_before_an_honest_stranger(false, seconds(5), Duration::ZERO)
}

#[test]
fn a_leap_of_the_clock_does_not_end_the_wait_of_a_forgers_claim_to_a_seat() -> Verdict {
    forgers_come_before_an_honest_stranger(false, seconds(5), seconds(60))
}

#[test]
fn a_forger_with_one_old_node_key_is_not_followed_ahead_of_honest_strangers() -> Verdict {
    let attack = |alone| forgers_come_before_an_honest_stranger(true, alone, Duration::ZERO);
    [seconds(5), Duration::ZERO].into_iter().try_for_each(attack)
}

/// It has missed two closes, and the forgers have the keys that the second retired. Their page begins with the true checkpoint.
/// An honest validator, which only that checkpoint seats, keeps offering the true page.
#[test]
fn a_page_whose_second_checkpoint_is_forged_is_not_followed_ahead_of_honest_strangers() -> Verdict {
    let (world, retired) = after_a_missed_close()?;
    let (forger, honest) = (retired.seats()[0].node_key, PublicKey([1; 32]));
    let mut first = world.history.latest_checkpoint().checkpoint.clone();
    first.next = retired.seats().to_vec();
    first.next[1].node_key = honest;
    let [truth, rival] = [1, 2].map(|entries| {
        let mut second = Checkpoint { previous: first.digest(), ..first.clone() };
        second.ledger_head.epoch = Epoch(2);
        second.ledger_head.position.0 += entries;
        second.ledger_head.time = second.ledger_head.time + ms(1);
        let second = forge(&world, &first.next_committee().expect("it sits"), second);
        vec![forge(&world, &retired, first.clone()), second]
    });
    let mut stayer = returning_stayer(&world);
    stayer
        .replica
        .handle(stayer.now, Event::Message { from: forger, message: Message::Checkpoints(rival.clone()) });
    for _ in 0..100 {
        let (from, message) = (honest, Message::Checkpoints(truth.clone()));
        let is_peer = stayer.peers.contains(&honest);
        let event =
            if is_peer { Event::Message { from, message } } else { Event::Stranger { from, message } };
        stayer.replica.handle(stayer.now, event);
        stayer.run_for(ms(100));
        assert_ne!(
            stayer.replica.status().checkpoint,
            rival[1].checkpoint.digest(),
            "it follows the forgers"
        );
    }
    assert!(stayer.replica.status().trouble.is_some_and(|why| why.contains("two checkpoints")));
    Ok(())
}

/// Two of the four peers that it knew show it the rival. An honest stranger shows it the truth from the first second on.
#[test]
#[epochal_known_bug::known_bug("T1", fails_with = "it follows the forgers")]
fn a_validator_is_not_led_away_by_forgers_with_the_node_keys_of_a_third() -> Verdict {
    let (world, retired) = after_a_missed_close()?;
    let truth = Arc::new(world.history.latest_checkpoint().clone());
    let rival = rival_without_the_stayer(&world, &retired);
    let mut stayer = returning_stayer(&world);
    for seat in &retired.seats()[..2] {
        let message = Message::Checkpoints(vec![rival.clone()]);
        stayer.replica.handle(stayer.now, Event::Message { from: seat.node_key, message });
    }
    for _ in 0..100 {
        stayer.hear_stranger(1, &truth);
        stayer.run_for(ms(100));
        assert_ne!(stayer.replica.status().checkpoint, rival.checkpoint.digest(), "it follows the forgers");
    }
    Ok(())
}

/// A stranger shows it a true checkpoint. It is paused late in that hearing, and the stranger then adds a forged end of the next epoch.
#[test]
fn the_rest_of_a_hearing_of_strangers_does_not_do_for_a_later_checkpoint() -> Verdict {
    let (world, retired) = after_a_missed_close()?;
    let first =
        Checkpoint { next: retired.seats().to_vec(), ..world.history.latest_checkpoint().checkpoint.clone() };
    let [truth, rival] = two_ends_after(&world, &first);
    let mut stayer = returning_stayer(&world);
    stayer.run_for(seconds(5));
    stayer.hear_stranger(9, &forge(&world, &retired, first));
    stayer.run_for(ms(2500));
    stayer.now = stayer.now + seconds(60);
    stayer.hear_stranger(9, &rival);
    stayer.run_for(seconds(1));
    stayer.hear_stranger(1, &truth);
    stayer.run_for(seconds(5));
    assert_ne!(stayer.replica.status().checkpoint, rival.checkpoint.digest(), "it follows the forgers");
    Ok(())
}
