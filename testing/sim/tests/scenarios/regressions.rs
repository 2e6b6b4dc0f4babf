//! Bugs that the simulator or the audit found. Journals 018, 020 and 030 tell each one's story.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::ViewCertificate;
use epochal_protocol::{CertifiedCheckpoint, CommitProof, Epoch, Height, Qc, codec};
use epochal_replica::limits::MAX_MESSAGE_BYTES;
use epochal_replica::{Confirm, Message, Role, StateSyncAnswer, StateSyncMessage, Tuning};
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

#[test]
fn leaders_that_have_just_recovered_are_not_skipped() -> Verdict {
    let mut world = World::new(Plan::calm(&[25; 4]))?;
    settle(&mut world, None)?;
    assert!(world.elapsed() < ms(100), "{:?}", world.elapsed());
    assert!(world.status(0).expect("running").view.0 <= 3);
    Ok(())
}

/// Peers skip a leader for as long as its last word was that it cannot lead. Nothing commits here, so it has no other news for them.
#[test]
fn leaders_that_can_vote_before_they_are_whole_are_not_skipped() -> Verdict {
    let mut world = running(Plan { tuning: Tuning::default(), ..Plan::calm(&[25; 4]) })?;
    world.run_for(ms(500))?;
    world.crash_everyone(Crash::Kill);
    // What each had last said to each other when it first sent that one a timeout, and so could vote.
    let (latest, by_then) = (RefCell::new(BTreeMap::new()), Rc::new(RefCell::new(BTreeMap::new())));
    let tap = by_then.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        match message {
            Message::Ping(_, status) | Message::Pong(_, status) => {
                latest.borrow_mut().insert((from, to), (status.can_lead, status.is_whole));
            }
            Message::Timeout { .. } => {
                _ = tap.borrow_mut().entry((from, to)).or_insert(latest.borrow()[&(from, to)])
            }
            _ => {}
        }
        matches!(message, Message::Vote(_))
    }));
    start_everyone(&mut world)?;
    wait(&mut world, "all have timed out", |_| by_then.borrow().len() == 4 * 3)?;
    let said = by_then.take();
    // The leaders of the two views that are sat out rightly say that they cannot lead. The other two must have told everyone.
    let has_told_all =
        |id: &MachineId| said.iter().all(|((from, _), word)| from != id || *word == (true, false));
    assert!(world.machines().filter(has_told_all).count() >= 2, "{said:?}");
    Ok(())
}

/// Requests for checkpoints are spaced out. If a claim that came too soon were dropped, a false one before each true one would keep a validator behind.
#[test]
fn a_claim_to_be_ahead_that_comes_just_after_a_false_one_is_followed_up() -> Verdict {
    const VICTIM: MachineId = 1;
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let claim = Rc::new(RefCell::new(None));
    let tap = claim.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        if let Message::Ping(_, status) = message {
            tap.replace(Some(*status));
        }
        from == VICTIM || to == VICTIM
    }));
    let next = world.history.epoch().next();
    world.call_close();
    wait(&mut world, "the others go on", |_| claim.borrow().is_some_and(|status| status.epoch == next))?;

    world.lose_messages(Box::new(|from, to, message| {
        to == VICTIM && !(from == 2 && matches!(message, Message::Checkpoints(_)))
    }));
    let claim = claim.take().expect("just seen");
    [0, 2].into_iter().for_each(|from| world.slip(from, VICTIM, Message::Pong(None, claim)));
    world
        .run_until("it follows", ms(100), |world| world.status(VICTIM).expect("running").epoch == claim.epoch)
}

#[test]
fn a_receipt_found_while_the_state_is_given_up_still_reports_its_position() -> Verdict {
    let mut plan = Plan { load: Some(ms(2)), ..Plan::calm(&[25; 4]) };
    plan.tuning.copy.far_entries = Some(20);
    let mut world = running(plan)?;
    let payment = settle(&mut world, Some(0))?.request().expect("a transfer").0.id();
    world.run_for(ms(50))?;
    world.partition(&[0], true);
    wait(&mut world, "m0 is far behind", |world| world.history.position().0 > 100)?;
    world.slow_down(0, 500);
    let op = world.look_up(payment, Some(0));
    world.heal_network();
    wait(&mut world, "m0 gives up its state", |world| world.coverage.count("StateSyncBegan") > 0)?;
    assert!(!world.is_finished(op));
    wait(&mut world, "m0 finds the receipt", |world| world.is_finished(op))
}

#[test]
fn a_restarted_node_does_not_deny_a_receipt_whose_certificate_died_with_the_leader() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    wait_for_a_fresh_term_of_m0(&mut world)?;
    let before = world.history.position();
    world.lose_messages(Box::new(move |_, _, message| match message {
        Message::Block(block) => tells_of_commit_past(block, before),
        other => matches!(other, Message::Certificate(_)),
    }));
    let payment = world.pay(Some(0));
    wait(&mut world, "the transfer is saved", |world| world.saved(payment).is_some())?;
    assert!((1..4).all(|id| world.status(id).expect("running").position == before));

    (0..4).for_each(|id| world.crash(id, Crash::Kill));
    world.heal_network();
    never_denied_once_restarted(&mut world, 1..4, payment)
}

#[test]
fn an_observer_repairs_its_log_though_it_never_syncs_for_a_vote() -> Verdict {
    let mut world = World::new(Plan::calm(&[25; 4]))?;
    world.lose_keys(0);
    world.start(0)?;
    wait_for_role(&mut world, 0, Role::Observing)?;
    let entry = settle(&mut world, Some(0))?;
    let (request, _) = entry.request().expect("a transfer");
    world.run_for(ms(50))?;
    world.lose_parity(0);
    world.corrupt_logged(0, request);
    let op = world.look_up(request.id(), Some(0));
    wait(&mut world, "m0 serves the receipt again", |world| world.is_finished(op))
}

/// A full block takes two seconds to check here, which is longer than any leader is waited for at first.
#[test]
fn a_backlog_does_not_stall_validators_that_are_short_of_processors() -> Verdict {
    let checking = Duration::from_micros(4);
    let mut world =
        running(Plan { tuning: Tuning::default(), checking, load: None, ..Plan::calm(&[25; 4]) })?;
    (2..4).for_each(|id| world.pause(id, seconds(3)));
    let all = world.history.position().0 + 8000;
    (0..8000).for_each(|turn| _ = world.pay(Some(turn % 2)));
    world.stop_retrying();
    world.run_for(seconds(3))?;
    while world.history.position().0 < all {
        let before = world.history.position();
        world.run_until("more is committed", seconds(5), |world| world.history.position() > before)?;
    }
    Ok(())
}

/// Too few have signed lately to choose relays among them, and half of the others are gone without a word.
#[test]
fn a_bare_quorum_makes_no_relays_of_the_silent() -> Verdict {
    let mut plan = Plan::calm(&[10, 10, 10, 10, 2, 2, 2]);
    plan.tuning.direct_bytes = 0;
    let mut world = running(plan)?;
    world.partition(&[4, 5, 6], false);
    world.run_for(seconds(5))?;
    world.lose_messages(Box::new(|_, _, message| matches!(message, Message::FetchBlocks { .. })));
    settle(&mut world, Some(0)).map(drop)
}

/// The state sync begins at a commit that only m0 knows of. Then m0 dies, and the others need the syncing node's vote.
#[test]
fn a_syncing_node_tells_its_servers_of_the_commit_that_it_needs_from_them() -> Verdict {
    let mut world = effects_from_a_server_that_dies()?;
    world.heal_network();
    settle(&mut world, Some(1)).map(drop)
}

fn effects_from_a_server_that_dies() -> Verdict<World> {
    let mut world = running(Plan { load: None, ..Plan::calm(&[10; 4]) })?;
    world.crash(3, Crash::Kill);
    world.wipe(3);
    wait_for_a_fresh_term_of_m0(&mut world)?;
    let before = world.history.position();
    world.lose_messages(Box::new(move |from, _, message| match message {
        Message::Block(block) => tells_of_commit_past(block, before),
        Message::Certificate(_) | Message::Timeout { .. } => from == 0,
        _ => false,
    }));
    let payment = world.pay(Some(0));
    wait(&mut world, "the transfer is saved", |world| world.saved(payment).is_some())?;

    world.lose_messages(Box::new(|from, _, message| match message {
        Message::StateSync(StateSyncMessage::Answer { answer, .. }) => {
            from != 0 || !matches!(answer, StateSyncAnswer::Effects { .. })
        }
        _ => from == 0,
    }));
    assert!([1, 2].iter().all(|&id| world.status(id).expect("running").position == before));
    world.start(3)?;
    world.run_for(seconds(4))?;
    world.crash(0, Crash::Kill);
    Ok(world)
}

#[test]
fn a_syncing_node_verifies_no_more_proofs_from_a_server_that_sent_a_false_one() -> Verdict {
    let mut world = four_equals()?;
    world.wipe(3);
    let latest = Rc::new(RefCell::new(None));
    world.lose_messages({
        let latest = latest.clone();
        Box::new(move |_, to, message| {
            if let Message::Certificate(ViewCertificate::Qc(qc)) = message
                && qc.vote_data.commits.is_some()
            {
                latest.replace(Some(Qc::clone(qc)));
            }
            to == 3
        })
    });
    world.start(3)?;
    world.run_for(seconds(2))?;
    let truth = latest.take().expect("the others commit");
    let mut lie = truth.clone();
    lie.vote_data.last ^= true;

    // Only a commit proof that the syncing node verifies can move its view.
    let mut is_moved_by = |from, qc: &Qc| {
        let (commit_proof, frontier) = (CommitProof::Commit(Arc::new(qc.clone())), Default::default());
        let answer = StateSyncAnswer::Effects { effects: None, commit_proof, frontier };
        world.slip(from, 3, Message::StateSync(StateSyncMessage::Answer { id: 0, answer }));
        world.run_for(ms(1)).map(|()| world.status(3).expect("running").view >= truth.vote_data.view)
    };
    assert!(!is_moved_by(0, &lie)?);
    assert!(!is_moved_by(0, &truth)?, "the liar is still heard");
    assert!(is_moved_by(1, &truth)?);
    Ok(())
}

/// The QC of a block that is to be confirmed is the request. Each repeat once counted as the end of a round, and voters wait longer for a leader whose rounds are long.
#[test]
fn a_leader_gains_no_time_by_asking_again_to_have_a_block_confirmed() -> Verdict {
    let mut plan = Plan::calm(&[25; 4]);
    (plan.tuning.confirm, plan.tuning.term_ms) = (Confirm::Always, 1000);
    let mut world = running(plan)?;
    wait_for_a_fresh_term_of_m0(&mut world)?;
    let asking = Rc::new(RefCell::new(None));
    world.lose_messages({
        let asking = asking.clone();
        Box::new(move |from, _, message| {
            let mut asking = asking.borrow_mut();
            if from == 0 && matches!(message, Message::Certificate(ViewCertificate::Qc(qc)) if !qc.vote_data.is_confirmation()) {
                asking.get_or_insert(message.clone());
            }
            from == 0 && asking.is_some()
        })
    });
    wait(&mut world, "m0 asks, and falls silent", |_| asking.borrow().is_some())?;
    let (asking, began) = (asking.borrow().clone().expect("just seen"), world.elapsed());
    while leader(&world, 1) == 0 {
        (1..4).for_each(|id| world.slip(0, id, asking.clone()));
        world.run_for(ms(5))?;
        assert!(world.elapsed() - began < ms(2 * world.plan.tuning.timeout_ms), "m0 is still waited for");
    }
    Ok(())
}

/// Seed 28454: a cut had left most of its links up and dead, and it asked down one of them after another.
#[test]
fn a_replaying_validator_mostly_asks_the_one_peer_that_is_not_silent() -> Verdict {
    let mut world = running(Plan::calm(&[50, 20, 4, 4, 4, 4, 4, 4, 4, 4]))?;
    let is_history = |message: &Message| {
        matches!(message, Message::Block(_) | Message::Shard(_) | Message::Entries { .. })
    };
    world.lose_messages(Box::new(move |_, to, message| to == 1 && is_history(message)));
    wait_for_role(&mut world, 1, Role::Replaying)?;

    let asked = Rc::new(RefCell::new(Vec::new()));
    let noted = asked.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        if from == 1 && matches!(message, Message::FetchEntries { .. }) {
            noted.borrow_mut().push(to);
        }
        (from > 1) != (to > 1) || to == 1 && is_history(message)
    }));
    world.run_until("m1 has asked often", seconds(1000), |_| asked.borrow().len() >= 40)?;
    let asked = asked.take();
    assert!(asked.iter().filter(|&&to| to == 0).count() > asked.len() / 2, "{asked:?}");
    Ok(())
}

/// The soak: whoever measured a hair nearer than the rest served a newcomer nearly all of the history.
#[test]
fn entries_are_asked_of_all_who_are_at_the_same_site_and_not_of_those_far_away() -> Verdict {
    let mut world = World::new(Plan::calm(&[20, 20, 20, 20, 10, 10]))?;
    (1..4).for_each(|id| world.delay_link(id, ms(1)));
    world.delay_link(4, ms(15));
    world.crash(5, Crash::Kill);
    world.start(5)?;
    world.run_for(seconds(1))?;

    let asked = Rc::new(RefCell::new(Vec::new()));
    let noted = asked.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        if from == 5 && matches!(message, Message::FetchEntries { .. }) {
            noted.borrow_mut().push(to);
        }
        to == 5 && matches!(message, Message::Block(_) | Message::Shard(_))
    }));
    world.run_until("m5 has asked often", seconds(1000), |_| asked.borrow().len() >= 60)?;
    let asked = asked.take();
    let times = |id| asked.iter().filter(|&&to| to == id).count();
    assert!(times(0) < asked.len() / 2 && times(4) < asked.len() / 10, "{asked:?}");
    Ok(())
}

/// No digest covers a checkpoint's signatures, and genesis has none.
#[test]
fn a_node_that_fills_in_its_history_keeps_no_signatures_that_a_peer_has_put_on_genesis() -> Verdict {
    let mut world = four_equals()?;
    (0..3).try_for_each(|_| hand_over(&mut world))?;
    let chain = world.history.checkpoints().to_vec();
    let mut genesis = CertifiedCheckpoint::clone(&chain[0]);
    let room = MAX_MESSAGE_BYTES - 100 - codec::encode(&chain[..2].to_vec()).len();
    genesis.quorum.signers = vec![0xff; room];

    // m0 does not wait to be asked, and a node asks only once it has its state.
    world.wipe(3);
    world.start(3)?;
    world.slip(0, 3, Message::Checkpoints(chain[1..].to_vec()));
    world.slip(0, 3, Message::Checkpoints(vec![Arc::new(genesis), chain[1].clone()]));
    wait(&mut world, "m3 has the history", |world| world.coverage.count("HistoryComplete") > 0)?;

    let served = Rc::new(RefCell::new(None));
    world.lose_messages({
        let served = served.clone();
        Box::new(move |from, _, message| {
            if let (3, Message::Checkpoints(page)) = (from, message) {
                served.replace(Some((page[0].is_unsigned(), codec::encode(message).len())));
            }
            false
        })
    });
    world.slip(1, 3, Message::FetchCheckpoints { from: Epoch(0), limit: 3 });
    wait(&mut world, "m3 serves the checkpoints", |_| served.borrow().is_some())?;
    let (is_unsigned, bytes) = served.take().expect("just seen");
    assert!(is_unsigned, "m3 serves a false genesis, in {bytes} bytes; a link takes {MAX_MESSAGE_BYTES}");
    Ok(())
}

/// The tail of effects begins where m1 and m2 stand. One chunk is from a later commit, of which only m0 knows. Then m0
/// dies, and the others need the syncing node's vote.
#[test]
fn a_syncing_node_tells_its_servers_of_the_commit_that_its_newest_chunk_needs() -> Verdict {
    let mut world = a_chunk_from_a_server_that_dies()?;
    world.heal_network();
    let payment = world.pay(Some(1));
    world.run_until("three of four save a transfer", seconds(120), |world| world.saved(payment).is_some())
}

fn a_chunk_from_a_server_that_dies() -> Verdict<World> {
    let mut plan = Plan { load: None, ..Plan::calm(&[10; 4]) };
    plan.tuning.confirm = Confirm::Always;
    let mut world = running(plan)?;
    world.wipe(3);
    wait_for_a_fresh_term_of_m0(&mut world)?;
    let before = world.history.position();
    let is_news =
        move |qc: &Qc| qc.vote_data.commits.is_some_and(|commit| commit.ledger_head.position > before);
    // The transfer's block is the last to get out, and confirmations commit it.
    let last = Cell::new(Height(u64::MAX));
    world.lose_messages(Box::new(move |from, _, message| match message {
        Message::Block(block) if block.payload.requests().is_empty() => block.header().height > last.get(),
        Message::Block(block) => last.replace(block.header().height) < block.header().height,
        Message::Certificate(ViewCertificate::Qc(qc)) => is_news(qc),
        Message::Timeout { .. } => from == 0,
        _ => false,
    }));
    let payment = world.pay(Some(0));
    wait(&mut world, "the transfer is saved", |world| world.saved(payment).is_some())?;

    // All that m0 still gets out is one chunk.
    let has_served = Rc::new(Cell::new(false));
    world.lose_messages({
        let has_served = has_served.clone();
        Box::new(move |from, _, message| match message {
            Message::StateSync(StateSyncMessage::Answer {
                answer: StateSyncAnswer::Chunk { .. }, ..
            }) if from == 0 => has_served.replace(true),
            _ => from == 0,
        })
    });
    assert!([1, 2].iter().all(|&id| world.status(id).expect("running").position == before));
    world.start(3)?;
    wait(&mut world, "m0 serves a chunk", |_| has_served.get())?;
    world.run_for(ms(10))?;
    world.crash(0, Crash::Kill);
    Ok(world)
}

/// The certificate of that commit was only in the node's memory, and nobody can make another without its vote.
#[test]
fn a_syncing_node_that_restarts_does_not_wait_for_a_commit_that_nobody_knows() -> Verdict {
    for prepare in [a_chunk_from_a_server_that_dies, effects_from_a_server_that_dies] {
        let mut world = prepare()?;
        world.lose_messages(Box::new(|from, _, message| {
            from == 3 && matches!(message, Message::Certificate(_))
        }));
        world.run_for(ms(500))?;
        world.crash(3, Crash::Kill);
        world.start(3)?;
        world.heal_network();
        let payment = world.pay(Some(1));
        world.run_until("three of four save a transfer", seconds(120), |world| {
            world.saved(payment).is_some()
        })?;
    }
    Ok(())
}

#[test]
fn a_node_that_fills_in_its_history_gets_each_old_checkpoint_about_once() -> Verdict {
    const EPOCHS: usize = 64;
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    (0..EPOCHS).try_for_each(|_| hand_over(&mut world))?;
    let received = Rc::new(RefCell::new(0));
    world.lose_messages({
        let received = received.clone();
        Box::new(move |_, to, message| {
            if let (3, Message::Checkpoints(page)) = (to, message) {
                *received.borrow_mut() += page.len();
            }
            false
        })
    });
    world.wipe(3);
    world.start(3)?;
    wait(&mut world, "m3 has the history", |world| world.coverage.count("HistoryComplete") > 0)?;
    world.run_for(seconds(2))?;
    let received = received.take();
    assert!(received < 2 * EPOCHS, "it received {received} checkpoints");
    Ok(())
}
