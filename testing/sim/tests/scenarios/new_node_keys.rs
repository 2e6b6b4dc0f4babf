//! Seated members change their node keys. Both the old and the new node of each keep running.

use epochal_protocol::{Epoch, Position, Qc};
use epochal_replica::{Message, Role, Tuning};
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

/// Each of these members starts a node with its next key, which follows as an observer until the close.
fn prepare_new_nodes(world: &mut World, movers: &[MachineId]) -> Verdict {
    for &id in movers {
        let (successor, request) = world.move_node(id);
        wait(world, "the rotation is saved", |world| world.saved(request).is_some())?;
        world.start(successor)?;
        wait_for_role(world, successor, Role::Observing)?;
    }
    Ok(())
}

fn goes_on_after_the_close(mut world: World, at: MachineId) -> Verdict {
    let next = world.history.epoch().next();
    world.call_close();
    wait_for_epoch(&mut world, next)?;
    let payment = world.pay(Some(at));
    world.run_until("a transfer is saved after the close", seconds(600), |world| {
        world.saved(payment).is_some()
    })
}

#[test]
fn two_of_four_change_their_node_keys_in_one_epoch() -> Verdict {
    let mut world = running(Plan { load: None, rekey_seconds: 1, ..Plan::calm(&[25; 4]) })?;
    prepare_new_nodes(&mut world, &[0, 1])?;
    goes_on_after_the_close(world, 3)
}

/// A leave would wait here, for fear of just this.
#[test]
fn one_of_four_changes_its_node_key_while_another_is_down() -> Verdict {
    let mut world = running(Plan { load: None, rekey_seconds: 1, ..Plan::calm(&[25; 4]) })?;
    prepare_new_nodes(&mut world, &[0])?;
    world.crash(1, Crash::Kill);
    goes_on_after_the_close(world, 3)
}

/// Nobody runs a node with the new keys yet. Each seat stays where it is, and moves once its new node answers.
#[test]
fn a_seat_moves_to_a_new_node_key_only_with_its_answer() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let (successors, requests): (Vec<_>, Vec<_>) = (0..4).map(|id| world.move_node(id)).unzip();
    wait(&mut world, "the rotations are saved", |world| {
        requests.iter().all(|&id| world.saved(id).is_some())
    })?;
    hand_over(&mut world)?;
    (0..4).try_for_each(|id| wait_for_role(&mut world, id, Role::Voting))?;

    for &id in &successors {
        world.start(id)?;
        wait_for_role(&mut world, id, Role::Observing)?;
    }
    let next = world.history.epoch().next();
    world.call_close();
    wait_for_epoch(&mut world, next)?;
    successors.iter().try_for_each(|&id| wait_for_role(&mut world, id, Role::Voting))?;
    (0..4).for_each(|id| world.crash(id, Crash::Kill));
    settle(&mut world, Some(successors[0])).map(drop)
}

/// The old node is gone, so the new one does not wait for the epoch to run its time.
#[test]
fn a_node_with_the_waiting_key_asks_for_a_close_by_itself() -> Verdict {
    let mut world = running(Plan { load: None, rekey_seconds: 1, ..Plan::calm(&[25; 4]) })?;
    let (successor, request) = world.move_node(0);
    wait(&mut world, "the rotation is saved", |world| world.saved(request).is_some())?;
    world.crash(0, Crash::Kill);
    world.start(successor)?;
    wait_for_role(&mut world, successor, Role::Voting)?;
    world.crash(1, Crash::Kill);
    settle(&mut world, Some(successor)).map(drop)
}

/// Every member moves to a new machine at once. The old ones are shut out at the close, and only they have the first entries.
#[test]
fn no_seat_moves_to_a_node_that_lacks_the_history() -> Verdict {
    let mut world = running(Plan { rekey_seconds: 1, ..Plan::calm(&[25; 4]) })?;
    world.run_for(seconds(1))?;
    world.lose_messages(Box::new(|_, _, message| {
        matches!(message, Message::FetchEntries { from: Position(1), .. })
    }));
    prepare_new_nodes(&mut world, &[0, 1, 2, 3])?;
    hand_over(&mut world)?;
    (0..4).try_for_each(|id| wait_for_role(&mut world, id, Role::Voting))?;

    world.heal_network();
    wait(&mut world, "the new nodes are whole", |world| {
        (4..8).all(|id| world.status(id).is_some_and(|status| status.history_gap.is_none()))
    })?;
    world.call_close();
    (4..8).try_for_each(|id| wait_for_role(&mut world, id, Role::Voting))?;
    serves_every_receipt(&mut world, 4)
}

/// Each of these members replaces the node key in its node's home, as after a theft.
fn swap_in_place(world: &mut World, movers: &[MachineId]) -> Verdict<Vec<MachineId>> {
    let (successors, requests): (Vec<_>, Vec<_>) = movers.iter().map(|&id| world.rotate_node_key(id)).unzip();
    wait(world, "the rotations are saved", |world| requests.iter().all(|&id| world.saved(id).is_some()))?;
    world.run_for(seconds(1))?;
    for (&id, &successor) in movers.iter().zip(&successors) {
        world.swap_node_key(id, successor);
        world.start(successor)?;
    }
    Ok(successors)
}

/// Its answer is on its disk, signed with the old node key, which the ledger no longer takes.
#[test]
fn a_validator_that_answered_with_its_old_node_key_answers_again_with_the_new() -> Verdict {
    let mut plan = Plan { load: None, ..Plan::calm(&[25; 4]) };
    plan.tuning.grace_ms = 20_000;
    let mut world = running(plan)?;
    world.lose_messages(Box::new(|from, _, _| from == 0));
    world.call_close();
    wait(&mut world, "all have answered", |world| world.coverage.count("Answered") == 4)?;
    let (successor, request) = world.rotate_node_key(0);
    wait(&mut world, "the rotation is saved", |world| world.saved(request).is_some())?;
    world.run_for(seconds(1))?;
    assert_eq!(world.history.epoch(), Epoch(1));
    world.crash(3, Crash::Kill);
    world.swap_node_key(0, successor);
    world.heal_network();
    world.start(successor)?;
    world.run_until("the epoch closes", seconds(60), |world| world.history.checkpoints().len() > 1)?;
    let [old, new] = [0, 1].map(|epoch| world.history.checkpoints()[epoch].checkpoint.next[0].node_key);
    assert_ne!(old, new, "m0's answer did not count");
    settle(&mut world, Some(successor)).map(drop)
}

/// m0's disk is slow, and a new node key is named while it writes its answer. The others have said all that they will by
/// the time that the answer is written, so nothing changes among the members afterwards. m3 dies before it says `close`.
#[test]
fn an_answer_that_goes_stale_while_it_is_written_does_not_keep_the_epoch_open() -> Verdict {
    let plan = Plan { load: None, ..Plan::calm(&[25; 4]) };
    let tuning = plan.tuning.clone();
    let mut world = running(plan)?;
    world.retune(0, Tuning { grace_ms: 30_000, ..tuning.clone() })?;
    world.retune(3, Tuning { grace_ms: 3_600_000, ..tuning })?;
    world.run_for(seconds(2))?;
    settle(&mut world, Some(0))?;
    world.slow_down(0, 20_000);
    world.call_close();
    wait(&mut world, "all have begun to answer", |world| world.coverage.count("Answered") == 4)?;
    world.slow_down(0, 1);
    let (_, request) = world.rotate_node_key(0);
    wait(&mut world, "the rotation is saved", |world| world.saved(request).is_some())?;
    wait(&mut world, "two say close", |world| world.coverage.count("SaidClose") >= 2)?;
    world.run_for(seconds(1))?;
    world.crash(3, Crash::Kill);
    assert_eq!(world.history.epoch(), Epoch(1));
    world.run_until("the epoch closes", seconds(600), |world| world.history.checkpoints().len() > 1)?;
    settle(&mut world, Some(1)).map(drop)
}

/// The leader of a bare quorum commits its own request, and restarts with the new key before the others hear of the commit.
#[test]
fn a_node_key_that_no_peer_knows_yet_stalls_a_bare_quorum_for_under_ten_seconds() -> Verdict {
    comes_back_with_an_unknown_key_after(|_, _| Ok(()))
}

/// After three seconds without a commit, the others hear the seats out before they take its certificate.
#[test]
fn an_unknown_node_key_after_an_outage_stalls_a_bare_quorum_for_under_ten_seconds() -> Verdict {
    [2, 4, 20].into_iter().try_for_each(|outage| {
        comes_back_with_an_unknown_key_after(|world, _| world.run_for(seconds(outage)))
    })
}

/// They execute nothing until they have heard the seats out, so they do not know the key.
#[test]
fn an_unknown_node_key_among_restarted_peers_stalls_a_bare_quorum_for_under_ten_seconds() -> Verdict {
    comes_back_with_an_unknown_key_after(|world, mover| {
        [2, 3].map(|step| (mover + step) % 4).into_iter().try_for_each(|id| {
            world.crash(id, Crash::PowerLoss);
            world.start(id)
        })
    })
}

/// `meanwhile` happens while the leader is down.
fn comes_back_with_an_unknown_key_after(meanwhile: impl Fn(&mut World, MachineId) -> Verdict) -> Verdict {
    let tuning = Tuning { term_ms: 60_000, ..Tuning::default() };
    let mut world = running(Plan { load: None, tuning, ..Plan::calm(&[25; 4]) })?;
    let mover = leader(&world, 0);
    world.crash((mover + 1) % 4, Crash::Kill);
    world.delay_link(mover, ms(30));
    world.run_for(seconds(1))?;
    world.lose_messages(Box::new(move |_, to, message| to != mover && matches!(message, Message::Vote(_))));
    let before = world.history.position();
    let (successor, _) = world.rotate_node_key(mover);
    wait(&mut world, "the rotation is committed", |world| world.history.position() > before)?;
    world.run_for(ms(10))?;
    world.swap_node_key(mover, successor);
    world.heal_network();
    meanwhile(&mut world, mover)?;
    world.start(successor)?;

    let (began, payment) = (world.elapsed(), world.pay(Some(successor)));
    world.run_until("a transfer is saved", seconds(60), |world| world.saved(payment).is_some())?;
    let stall = world.elapsed() - began;
    assert!(stall < seconds(10), "{stall:?}");
    Ok(())
}

/// The leader gives the receipt for a new node key, and dies before any other node has the certificate. The mover takes the new
/// key, and the other three are a bare quorum.
fn takes_a_key_whose_certificate_died(meanwhile: impl Fn(&mut World, [MachineId; 4]) -> Verdict) -> Verdict {
    let tuning = Tuning { term_ms: 60_000, ..Tuning::default() };
    let mut world = running(Plan { load: None, tuning, ..Plan::calm(&[25; 4]) })?;
    let cast @ [leads, mover, ..] = [0, 1, 2, 3].map(|nth| (leader(&world, 0) + nth) % 4);
    world.delay_link(leads, ms(30));
    world.run_for(seconds(1))?;
    let before = world.history.position();
    world.lose_messages(Box::new(move |from, to, message| match message {
        Message::Vote(_) => to != leads,
        _ => from == leads && qc_in(message).is_some_and(|qc| commits_past(qc, before)),
    }));
    let (successor, _) = world.rotate_node_key(mover);
    wait(&mut world, "the rotation is committed", |world| world.history.position() > before)?;
    world.crash(leads, Crash::Kill);
    world.run_for(ms(100))?;
    assert!(cast[1..].iter().all(|&id| world.status(id).unwrap().position == before));
    world.swap_node_key(mover, successor);
    world.heal_network();
    meanwhile(&mut world, cast)?;
    world.start(successor)?;

    let payment = world.pay(Some(cast[2]));
    world.run_until("a transfer is saved", seconds(30), |world| world.saved(payment).is_some())
}

fn commits_past(qc: &Qc, position: Position) -> bool {
    qc.vote_data.commits.is_some_and(|commit| commit.ledger_head.position > position)
}

#[test]
fn a_new_node_key_whose_certificate_died_with_the_leader_halts_no_quorum() -> Verdict {
    takes_a_key_whose_certificate_died(|_, _| Ok(()))
}

#[test]
fn restarted_peers_take_a_new_node_key_whose_certificate_died_with_the_leader() -> Verdict {
    takes_a_key_whose_certificate_died(|world, [_, _, others @ ..]| {
        others.into_iter().try_for_each(|id| {
            world.crash(id, Crash::PowerLoss);
            world.start(id)
        })
    })
}

/// It is filling in its history, which can take days. The move shuts out no node but the thief's.
#[test]
fn a_validator_that_lacks_the_history_replaces_its_node_key_in_place() -> Verdict {
    let mut world = running(Plan { rekey_seconds: 1, ..Plan::calm(&[25; 4]) })?;
    world.run_for(seconds(1))?;
    world.lose_messages(Box::new(|_, _, message| {
        matches!(message, Message::FetchEntries { from: Position(1), .. })
    }));
    world.crash(0, Crash::Kill);
    world.wipe(0);
    world.start(0)?;
    wait_for_role(&mut world, 0, Role::Rebuilding)?;

    let successor = swap_in_place(&mut world, &[0])?[0];
    wait_for_role(&mut world, successor, Role::Rebuilding)?;
    world.crash(1, Crash::Kill);
    settle(&mut world, Some(successor)).map(drop)
}

/// The other three cannot commit the close that moves the two seats.
#[test]
fn two_of_five_replace_their_node_keys_in_place_at_once() -> Verdict {
    let mut world = running(Plan { load: None, rekey_seconds: 1, ..Plan::calm(&[20; 5]) })?;
    swap_in_place(&mut world, &[3, 4])?;
    let payment = world.pay(Some(0));
    world.run_until("a transfer is saved", seconds(60), |world| world.saved(payment).is_some())
}

fn have_moved(world: &World, successors: &[MachineId]) -> bool {
    successors.iter().all(|&id| {
        world.status(id).is_some_and(|status| {
            status.role == Role::Voting
                && status.members.iter().any(|member| member.node_key == status.node_key)
        })
    })
}

/// No node has a key that the committee names.
#[test]
fn every_bank_replaces_its_node_key_in_place_at_once() -> Verdict {
    let mut world = running(Plan { load: None, rekey_seconds: 1, ..Plan::calm(&[25; 4]) })?;
    let successors = swap_in_place(&mut world, &[0, 1, 2, 3])?;
    wait(&mut world, "the seats move", |world| have_moved(world, &successors))?;
    settle(&mut world, Some(successors[0])).map(drop)
}

/// The roll call ends only if the node with the new key says `close`.
#[test]
fn one_of_a_bare_quorum_replaces_its_node_key_in_place() -> Verdict {
    let mut world = running(Plan { load: None, rekey_seconds: 1, ..Plan::calm(&[25; 4]) })?;
    world.crash(0, Crash::Kill);
    let successors = swap_in_place(&mut world, &[1])?;
    wait(&mut world, "the seat moves", |world| have_moved(world, &successors))?;
    settle(&mut world, Some(successors[0])).map(drop)
}

/// It learns from the log that its key waits, and by then the others need its vote.
#[test]
fn a_node_that_was_off_when_its_new_key_was_named_votes_with_it() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.crash(0, Crash::Kill);
    let successor = swap_in_place(&mut world, &[0])?[0];
    world.crash(1, Crash::Kill);
    let payment = world.pay(Some(2));
    world.run_until("a transfer is saved", seconds(60), |world| world.saved(payment).is_some())?;
    wait_for_role(&mut world, successor, Role::Voting)
}

/// The thieves run nodes with the old keys, and without the voting keys.
#[test]
fn thieves_of_the_old_keys_do_not_keep_the_seats_links() -> Verdict {
    let mut world = running(Plan { load: None, rekey_seconds: 1, ..Plan::calm(&[20; 5]) })?;
    let successors = swap_in_place(&mut world, &[3, 4])?;
    for thief in [3, 4] {
        world.lose_keys(thief);
        world.start(thief)?;
    }
    wait(&mut world, "the seats move", |world| have_moved(world, &successors))?;
    settle(&mut world, Some(successors[0])).map(drop)
}

/// m3 is away while the others replace their keys, and no close may follow for an hour. m2 then dies, so m3 is needed.
fn returns_among_stand_ins(movers: &[MachineId], has_data: bool) -> Verdict {
    let mut world = running(Plan { load: None, rekey_seconds: 3600, ..Plan::calm(&[25; 4]) })?;
    if has_data {
        world.crash(3, Crash::Kill)
    } else {
        world.wipe(3)
    }
    let (successors, requests): (Vec<_>, Vec<_>) = movers.iter().map(|&id| world.rotate_node_key(id)).unzip();
    wait(&mut world, "the rotations are saved", |world| {
        requests.iter().all(|&id| world.saved(id).is_some())
    })?;
    world.run_for(seconds(1))?;
    world.crash(2, Crash::Kill);
    for (&id, &successor) in movers.iter().zip(&successors) {
        world.swap_node_key(id, successor);
        world.start(successor)?;
    }
    if !movers.contains(&3) {
        world.start(3)?;
    }
    let payment = world.pay(Some(successors[0]));
    world.run_until("a transfer is saved", seconds(60), |world| world.saved(payment).is_some())
}

#[test]
fn a_validator_that_has_missed_every_new_node_key_finds_its_peers() -> Verdict {
    returns_among_stand_ins(&[0, 1], true)?;
    returns_among_stand_ins(&[0, 1, 3], true)
}

#[test]
fn a_validator_without_a_ledger_finds_peers_that_all_stand_in() -> Verdict {
    returns_among_stand_ins(&[0, 1], false)?;
    returns_among_stand_ins(&[0, 1, 3], false)
}

/// Its ledger is from before the new key, so it takes up its cosigner's record while it only observes. The checker holds its
/// signatures against those that it made before.
#[test]
fn a_snapshot_that_is_given_a_new_node_key_contradicts_nothing_and_votes_again() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.back_up(0);
    // Without m3, every certificate has m0's signature, and m0 is needed.
    world.crash(3, Crash::Kill);
    let (successor, request) = world.rotate_node_key(0);
    wait(&mut world, "the rotation is saved", |world| world.saved(request).is_some())?;
    world.run_for(seconds(2))?;
    world.restore(0, true);
    world.swap_node_key(0, successor);
    world.start(successor)?;
    settle(&mut world, Some(1))?;

    world.start(3)?;
    wait_for_role(&mut world, successor, Role::Voting)?;
    world.crash(1, Crash::Kill);
    settle(&mut world, Some(successor)).map(drop)
}
