//! Old disks, empty disks and lost keys.

use epochal_consensus::ViewCertificate;
use epochal_protocol::Qc;
use epochal_replica::{Message, Role};
use epochal_sim::{Crash, Plan, Verdict, World, ms, seconds};

use crate::script::*;

/// Checks that a machine votes, by leaving the rest short of a quorum without it.
fn is_needed(world: &mut World, id: usize) -> Verdict {
    wait_for_role(world, id, Role::Voting)?;
    world.crash((id + 1) % 4, Crash::Kill);
    settle(world, Some(id))?;
    serves_every_receipt(world, id)
}

#[test]
fn a_validator_that_slept_through_two_epochs_replays_them() -> Verdict {
    let mut world = four_equals()?;
    world.crash(0, Crash::PowerLoss);
    hand_over(&mut world)?;
    hand_over(&mut world)?;
    world.start(0)?;
    is_needed(&mut world, 0)?;
    assert!(world.coverage.count("ReplayBegan") > 0 && world.coverage.count("StateSyncBegan") == 0);
    Ok(())
}

#[test]
fn a_validator_with_an_empty_disk_copies_the_state_and_votes_again() -> Verdict {
    let mut world = four_equals()?;
    hand_over(&mut world)?;
    world.wipe(0);
    world.start(0)?;
    is_needed(&mut world, 0)
}

#[test]
fn a_validator_with_an_old_disk_catches_up_and_votes_again() -> Verdict {
    let mut world = four_equals()?;
    world.back_up(0);
    hand_over(&mut world)?;
    world.restore(0, false);
    world.start(0)?;
    is_needed(&mut world, 0)
}

#[test]
fn a_validator_that_lost_its_key_observes_and_is_back_in_the_next_epoch() -> Verdict {
    let mut world = four_equals()?;
    world.lose_keys(0);
    world.start(0)?;
    wait_for_role(&mut world, 0, Role::Observing)?;
    hand_over(&mut world)?;
    is_needed(&mut world, 0)
}

#[test]
fn a_validator_that_lost_its_key_asks_for_a_close_but_only_once_in_an_epochs_length() -> Verdict {
    let mut world = running(Plan { rekey_seconds: 1, ..Plan::calm(&[25; 4]) })?;
    world.leave(3);
    wait(&mut world, "the leave is on the log", World::changes_are_logged)?;
    world.lose_keys(0);
    world.start(0)?;
    wait_for_role(&mut world, 0, Role::Voting)?;
    assert_eq!((world.history.epoch().0, stakes(&world)), (2, vec![25; 4]));

    world.lose_keys(0);
    world.start(0)?;
    world.run_for(seconds(3))?;
    assert_eq!(world.history.epoch().0, 2);
    hand_over(&mut world)?;
    wait_for_role(&mut world, 0, Role::Voting)?;
    assert_eq!(stakes(&world), [25, 25, 25, 0]);
    Ok(())
}

#[test]
fn a_restarted_validator_answers_nobody_until_a_quorum_has_reported() -> Verdict {
    let mut world = four_equals()?;
    world.crash(0, Crash::Kill);
    world.lose_messages(Box::new(|from, _, message| from != 1 && matches!(message, Message::Report { .. })));
    world.start(0)?;
    let payment = world.pay(Some(0));
    world.run_for(seconds(1))?;
    assert!(world.saved(payment).is_none());
    world.heal_network();
    wait(&mut world, "the transfer is saved", |world| world.saved(payment).is_some())
}

/// The leader of a view is put back to before it led, while the others are still in that view.
#[test]
fn a_whole_machine_restored_does_not_sign_again_in_the_view_where_it_finds_the_rest() -> Verdict {
    let mut world = four_equals()?;
    wait(&mut world, "m1 leads", |world| leader(world, 1) == 1)?;
    world.back_up(0);
    wait(&mut world, "m0 leads", |world| leader(world, 1) == 0)?;
    world.lose_messages(Box::new(|from, _, message| match message {
        Message::Timeout { .. } => from != 0,
        other => matches!(other, Message::Vote(_)),
    }));
    world.run_for(ms(50))?;
    world.restore(0, true);
    let timeouts = world.coverage.count("TimedOut");
    wait(&mut world, "the others give up on m0", |world| world.coverage.count("TimedOut") == timeouts + 3)?;
    world.start(0)?;
    world.run_for(ms(100))?;
    world.heal_network();
    is_needed(&mut world, 0)?;
    assert!(!world.has_rival_blocks());
    Ok(())
}

#[test]
fn an_answer_outlives_the_data_that_held_its_roll_call() -> Verdict {
    let mut world = four_equals()?;
    world.crash(3, Crash::Kill);
    world.lose_messages(Box::new(|from, _, message| from == 0 && matches!(message, Message::Answer(_))));
    wait(&mut world, "m1 leads", |world| leader(world, 1) == 1)?;
    world.call_close();
    wait(&mut world, "three have answered", |world| world.coverage.count("Answered") == 3)?;
    world.run_for(ms(10))?;
    world.crash(0, Crash::Kill);
    world.restore_genesis(0);
    world.heal_network();
    world.start(0)?;
    wait_for_epoch(&mut world, epochal_protocol::Epoch(2))?;
    settle(&mut world, Some(0)).map(drop)
}

#[test]
fn a_restarted_validator_does_not_vote_until_it_has_all_that_the_reports_prove() -> Verdict {
    let mut world = four_equals()?;
    world.crash(0, Crash::Kill);
    for _ in 0..3 {
        settle(&mut world, Some(1))?;
    }
    // The others must be some views ahead.
    world.run_for(seconds(1))?;
    world.lose_messages(Box::new(|_, to, message| to == 0 && !matches!(message, Message::Report { .. })));
    let (recovered, view) = (world.coverage.count("Recovered"), world.status(1).expect("running").view);
    world.start(0)?;
    wait(&mut world, "a quorum has reported", |world| world.coverage.count("Recovered") > recovered)?;
    assert!(world.status(0).expect("running").view >= view, "it has not taken in their certificates");
    // It hears no status, so it executes nothing for the first three seconds in any case.
    for _ in 0..5 {
        world.run_for(seconds(1))?;
        assert_ne!(world.status(0).expect("running").role, Role::Voting);
    }
    Ok(())
}

/// Only m0 hears of a commit, and it has none of the blocks. Its peers have them, and do not know that they are final.
#[test]
fn a_request_for_entries_brings_the_certificate_that_commits_them() -> Verdict {
    let mut plan = Plan { load: None, ..Plan::calm(&[25; 4]) };
    (plan.tuning.far_blocks, plan.tuning.term_ms) = (0, 2000);
    let mut world = running(plan)?;
    wait(&mut world, "m0 does not lead", |world| leader(world, 0) != 0)?;
    world.run_for(ms(100))?;
    let (leading, before) = (leader(&world, 0), world.history.position());
    let is_news =
        move |qc: &Qc| qc.vote_data.commits.is_some_and(|commit| commit.ledger_head.position > before);
    world.lose_messages(Box::new(move |from, to, message| match message {
        Message::Block(block) => to == 0 || tells_of_commit_past(block, before),
        Message::Certificate(ViewCertificate::Qc(qc)) => from != 0 && to != 0 && is_news(qc),
        Message::Entries { .. } => from == leading,
        Message::Timeout { .. } => true,
        _ => false,
    }));
    world.pay(Some(leading));
    // After five timeouts without a commit, m0 would tell everyone of its last.
    world.run_until("m0 has the entry", ms(500), |world| {
        world.status(0).is_some_and(|status| status.position > before)
    })
}

/// Nobody is Byzantine. m0 is the first to see the TC that opens its view, and proposes there. Its whole machine is then put
/// back, and the only validator that saw the block cannot be heard until m0 has led that view again.
#[test]
fn a_whole_machine_restored_is_not_slashed_for_the_view_after_that_where_it_finds_the_rest() -> Verdict {
    const WITNESS: usize = 1;
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let view = |world: &World, id| world.status(id).expect("running").view;
    world.back_up(0);
    wait(&mut world, "m1 leads", |world| leader(world, 2) == 1)?;
    wait(&mut world, "m0 leads next", |world| {
        (0..4).all(|id| view(world, id) == view(world, 0)) && world.next_leaders(0).next() == Some(0)
    })?;
    let its_own = view(&world, 0).next();
    world.lose_messages(Box::new(|from, to, message| match message {
        Message::Timeout { .. } => to != 0,
        _ => (from, to) != (0, WITNESS),
    }));
    wait(&mut world, "the witness is in m0's view", |world| view(world, WITNESS) == its_own)?;
    world.run_for(ms(20))?;

    world.restore(0, true);
    world.lose_messages(Box::new(|from, _, _| from == WITNESS));
    world.start(0)?;
    wait(&mut world, "the others have been through that view", |world| view(world, 2) > its_own)?;
    world.heal_network();
    world.run_for(seconds(3))?;
    assert!(
        !world.history.was_accused(world.member(0)),
        "an honest validator has lost its seat and its stake"
    );
    assert!(!world.has_rival_blocks());
    Ok(())
}

/// m3 keeps its seat, its key and its disk. It is only down while the other founders are replaced.
#[test]
fn a_validator_that_was_down_while_all_its_peers_were_replaced_votes_again() -> Verdict {
    let mut world = running(Plan::calm(&[30, 30, 30, 10]))?;
    world.crash(3, Crash::PowerLoss);
    let new = newcomers(&mut world, &[40, 30, 30])?;
    (0..3).for_each(|founder| world.leave(founder));
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [0, 0, 0, 10, 40, 30, 30]);
    // The leavers serve for a while, and are then switched off.
    world.run_for(epochal_sim::seconds(3))?;
    (0..3).for_each(|founder| world.crash(founder, Crash::PowerLoss));
    world.start(3)?;
    world.run_for(epochal_sim::seconds(3))?;
    // 80 of 110 are up, and nothing is cut.
    world.crash(new[1], Crash::PowerLoss);
    settle(&mut world, Some(new[0])).map(drop)
}

/// As above, but the leavers stay up and lie. They answer m3's challenge as if its epoch went on, and say nothing else.
#[test]
fn a_validator_whose_retired_peers_hide_the_close_learns_of_it_from_strangers() -> Verdict {
    retired_peers_hide_the_close(false)
}

/// They also name its checkpoint, so its hearing ends before any stranger is heard.
#[test]
fn a_validator_whose_retired_peers_vouch_for_the_old_epoch_learns_of_the_close_from_strangers() -> Verdict {
    retired_peers_hide_the_close(true)
}

fn retired_peers_hide_the_close(they_vouch: bool) -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[30, 30, 30, 10]) })?;
    world.crash(3, Crash::PowerLoss);
    newcomers(&mut world, &[40, 30, 30])?;
    (0..3).for_each(|founder| world.leave(founder));
    hand_over(&mut world)?;
    let challenge = std::rc::Rc::new(std::cell::Cell::new(None));
    let status = std::rc::Rc::new(std::cell::Cell::new(None));
    let (overheard, pinged) = (challenge.clone(), status.clone());
    world.lose_messages(Box::new(move |from, to, message| {
        if let (3, Message::Ping(_, status)) = (from, message) {
            pinged.set(Some(*status));
        }
        if let (3, Message::Challenge { epoch, nonce }) = (from, message) {
            overheard.set(Some((*epoch, *nonce)));
        }
        from < 3 && to == 3
    }));
    world.start(3)?;
    wait(&mut world, "it sends its challenge", |_| challenge.get().is_some())?;
    let (epoch, nonce) = challenge.get().expect("just seen");
    (0..3).for_each(|liar| world.slip(liar, 3, Message::Report { epoch, nonce, certificates: Vec::new() }));
    if they_vouch {
        (0..3)
            .for_each(|liar| world.slip(liar, 3, Message::Pong(None, status.get().expect("it has pinged"))));
    }
    let has_moved_on = |world: &World| world.status(3).is_some_and(|status| status.epoch > epoch);
    world.run_until("it learns of the close", seconds(30), has_moved_on)
}
