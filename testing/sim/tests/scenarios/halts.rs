//! Ways in which less than a third of the stake, or a passing fault, could once halt the network or escape blame.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use epochal_protocol::limits::{MAX_RELAY_BYTES, WINDOW};
use epochal_protocol::{Hash, Qc, SignatureShare, codec};
use epochal_replica::{Message, Tuning};
use epochal_sim::{Attack, Crash, LinkFaults, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

/// Production timers, and no load but the script's own.
fn quiet(stakes: &[u64], hop_ms: u64) -> Plan {
    let link_faults = LinkFaults::delay_only(ms(hop_ms));
    Plan { tuning: Tuning::default(), link_faults, load: None, audit: 0, ..Plan::calm(stakes) }
}

/// The attacker is killed after one term, so a quorum needs validators that were never shown its chain.
fn commits_after_a_long_chain(plan: Plan) -> Verdict {
    let mut world = running(plan)?;
    world.attack(0, &[Attack::LongChain]);
    world.run_until("the attacker leads", seconds(600), |world| world.lies_told(0) > 0)?;
    world.run_for(seconds(4))?;
    world.crash(0, Crash::Kill);
    settle(&mut world, Some(1)).map(drop)
}

#[test]
fn a_long_chain_that_commits_nothing_does_not_halt_four_equals() -> Verdict {
    commits_after_a_long_chain(quiet(&[25; 4], 2))
}

#[test]
fn a_long_chain_that_commits_nothing_from_a_leader_with_one_percent_of_the_stake_halts_nobody() -> Verdict {
    commits_after_a_long_chain(quiet(&[1, 11, 11, 11, 11, 11, 11, 11, 11, 11], 40))
}

/// Those blocks could each be as large as a block may be, and all must be held until one commits.
#[test]
fn no_leader_gets_more_than_a_window_certified_without_a_commit() -> Verdict {
    let mut world = running(quiet(&[25; 4], 2))?;
    let voted = Rc::new(RefCell::new(BTreeSet::new()));
    let heights = voted.clone();
    world.lose_messages(Box::new(move |_, to, message| {
        if let (0, Message::Vote(vote)) = (to, message)
            && vote.vote_data.commits.is_none()
        {
            heights.borrow_mut().insert(vote.vote_data.block.height);
        }
        false
    }));
    wait(&mut world, "m1 leads", |world| leader(world, 1) == 1)?;
    world.attack(0, &[Attack::LongChain]);
    wait(&mut world, "the attacker leads", |world| leader(world, 1) == 0)?;
    wait(&mut world, "its view ends", |world| leader(world, 1) != 0)?;
    assert!((WINDOW - 1..=WINDOW).contains(&(voted.borrow().len() as u64)), "{voted:?}");
    Ok(())
}

/// Each view certifies its first block and then fails, so the chain grows by one block a view with nobody at fault.
#[test]
fn a_certified_chain_of_any_length_is_fetched_when_the_quorum_needs_it() -> Verdict {
    const LAGGARD: MachineId = 3;
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    let certified = Rc::new(Cell::new(0));
    let highest = certified.clone();
    world.lose_messages(Box::new(move |_, to, message| match message {
        Message::Vote(vote) => vote.vote_data.commits.is_some(),
        Message::Block(block) => {
            highest.set(highest.get().max(block.header().justify.vote_data.block.height.0));
            to == LAGGARD
        }
        _ => false,
    }));
    world.run_until("200 blocks are certified and not committed", seconds(2000), |world| {
        certified.get() >= 200 + world.status(0).expect("running").height.0
    })?;

    world.crash(0, Crash::Kill);
    world.heal_network();
    settle(&mut world, Some(1)).map(drop)
}

#[test]
fn a_leader_cannot_make_a_relay_send_more_than_the_limit_for_a_block() -> Verdict {
    let mut world = running(quiet(&[10; 16], 2))?;
    let relayed = Rc::new(Cell::new(0));
    let counter = relayed.clone();
    world.lose_messages(Box::new(move |from, _, message| {
        if let (1, Message::Shard(shard)) = (from, message) {
            counter.set(counter.get() + shard.bytes.len());
        }
        false
    }));
    world.attack(0, &[Attack::Amplify]);
    let mut most = 0;
    for _term in 0..2 {
        world.run_until("the attacker leads", seconds(60), |world| leader(world, 1) == 0)?;
        world.run_until("its view ends", seconds(10), |world| leader(world, 1) != 0)?;
        most = most.max(relayed.take());
    }
    assert!(most > MAX_RELAY_BYTES, "the attack had only {most} bytes relayed");
    assert!(most <= WINDOW as usize * MAX_RELAY_BYTES, "{most} bytes were relayed in one view");
    Ok(())
}

/// The slow validator never leads, and the two attackers never say `close`, so a quorum needs the slow one's.
#[test]
fn an_answer_that_only_a_validator_which_never_leads_has_heard_does_not_hold_up_the_close() -> Verdict {
    with_and_without_lists(|loses_lists| {
        const SLOW: MachineId = 0;
        let mut world = World::new(Plan { tuning: Tuning::default(), audit: 0, ..Plan::calm(&[10; 7]) })?;
        world.lose_overdue_lists(loses_lists);
        [2, 5].into_iter().for_each(|id| world.attack(id, &[Attack::Whisper]));
        world.delay_link(SLOW, ms(20));
        world.run_for(seconds(20))?;
        assert!(world.coverage.count("turn declined") > 0, "the load is too light for anyone to sit out");

        // One idle term would bring it back as a leader, and it would then log the answers itself.
        world.lose_messages(Box::new(|from, _, message| {
            from == SLOW && matches!(message, Message::Block(_) | Message::Header(_) | Message::Shard(_))
        }));
        let epoch = world.history.epoch();
        world.call_close();
        world.run_until("the epoch closes", seconds(5), |world| world.history.epoch() > epoch)?;
        assert_eq!(stakes(&world), [10; 7], "an answer that an honest validator heard was left out");
        Ok(())
    })
}

#[test]
fn false_evidence_against_itself_does_not_make_a_validator_immune() -> Verdict {
    const ATTACKER: MachineId = 1;
    let mut world = running(Plan::calm(&[10; 8]))?;
    let committee = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    let share: SignatureShare =
        codec::decode(&[0; size_of::<SignatureShare>()]).expect("any bytes are a share");
    for to in world.machines() {
        for digest in [Hash([1; 32]), Hash([2; 32])] {
            let commit_proof = Qc::root(&committee).into_inner();
            world.slip(ATTACKER, to, Message::CheckpointShare { digest, share, commit_proof });
        }
    }
    world.run_for(ms(10))?;
    world.attack(ATTACKER, &[Attack::Equivocate]);
    wait(&mut world, "it is accused", |world| world.history.was_accused(world.member(ATTACKER)))
}

/// Setting a clock restarts its node.
fn set_all_clocks(world: &mut World, ahead: std::time::Duration) -> Verdict {
    world.machines().for_each(|id| world.skew_clock(id, ahead.as_micros() as i64));
    start_everyone(world)
}

#[test]
fn the_network_goes_on_once_clocks_that_were_all_an_hour_ahead_are_corrected() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    set_all_clocks(&mut world, seconds(3600))?;
    let ahead = settle(&mut world, Some(1))?;
    set_all_clocks(&mut world, seconds(0))?;

    let corrected = settle(&mut world, Some(1))?;
    assert!(corrected.time > ahead.time, "block time went back");
    hand_over(&mut world)?;
    let later = settle(&mut world, Some(1))?;
    assert!(later.time - corrected.time < ms(1), "block time should stand almost still for the hour");
    Ok(())
}

/// Nobody is at fault, and every message arrives, after eight seconds.
#[test]
fn a_quorum_whose_links_have_all_turned_very_slow_still_commits() -> Verdict {
    let mut world = running(quiet(&[25; 4], 2))?;
    world.machines().for_each(|id| world.delay_link(id, seconds(4)));
    world.run_for(seconds(10))?;
    let payment = world.pay(Some(1));
    world.run_until("a transfer is saved", seconds(3600), |world| world.saved(payment).is_some())
}
