//! Just under a third of the stake lies. The safety checker objects to any honest signature that a lie obtains.

use epochal_protocol::{Epoch, Qc, View};
use epochal_replica::{Message, Tuning};
use epochal_sim::{Filter, Lie, LinkFaults, Plan, Rng, Verdict, World, ms};

use crate::script::*;

/// Every other leader keeps its QCs to itself, and those in between get only their first blocks certified.
/// Nothing commits, and certified branches of all heights pile up.
fn rival_certificates(parity: u64) -> Filter {
    let hides = move |view: View, qc: &Qc| view.0 % 2 == parity && qc.vote_data.view == view;
    Box::new(move |_, _, message| match message {
        Message::Block(block) => hides(block.header().view, &block.header().justify),
        Message::Timeout { timeout, high_qc } => hides(timeout.view, high_qc),
        Message::Vote(vote) => vote.vote_data.commits.is_some(),
        _ => false,
    })
}

/// Terms are short and links come and go, so the liar meets every way into a view and many rival branches.
fn withstands(lie: Lie, seeds: std::ops::Range<u64>) -> Verdict {
    for seed in seeds {
        let mut rng = Rng::new(seed, "liar");
        let calm = Plan::calm(&[33, 23, 22, 22]);
        let (window, term_ms) = (Some(rng.one_of([1, 4])), rng.one_of([10, 40]));
        let tuning = Tuning { timeout_ms: 40, heartbeat_ms: 15, term_ms, window, ..calm.tuning.clone() };
        let link_faults = LinkFaults { reordering: rng.one_of([0, 20]), ..calm.link_faults };
        let mut world = running(Plan { seed, tuning, link_faults, load: Some(ms(50)), ..calm })?;
        world.lie(0, lie);
        for _ in 0..30 {
            world.run_for(rng.up_to(ms(60)))?;
            world.heal_network();
            if seed % 2 == 1 {
                world.lose_messages(rival_certificates(seed / 2 % 2));
            } else if rng.percent(50) {
                world.partition(&[rng.within(1..=3) as usize], rng.percent(30));
            }
        }
        world.heal_network();
        hand_over(&mut world)?;
    }
    Ok(())
}

#[test]
fn a_leader_that_forges_blocks_gets_no_improper_vote() -> Verdict {
    withstands(Lie::ForgeBlocks, 0..2)
}

#[test]
fn forged_requests_shares_and_certificates_count_for_nothing() -> Verdict {
    withstands(Lie::ForgeSignatures, 0..2)
}

#[test]
fn garbled_messages_harm_nobody() -> Verdict {
    withstands(Lie::Garble, 0..1)
}

#[test]
fn a_validator_that_withholds_stops_nobody() -> Verdict {
    withstands(Lie::Withhold, 0..1)
}

#[test]
fn a_timeout_that_boasts_of_a_qc_spoils_no_tc() -> Verdict {
    let mut world = World::new(Plan::calm(&[25; 4]))?;
    world.retune(0, Tuning { timeout_ms: 1, ..world.plan.tuning.clone() })?;
    world.lie(0, Lie::Boast);
    (1..4).for_each(|id| world.slow_down(id, 5));
    world.lose_messages(Box::new(|from, _, message| from == 0 && matches!(message, Message::Certificate(_))));
    settle(&mut world, Some(1))?;
    assert!(world.elapsed() < ms(150), "{:?}", world.elapsed());
    Ok(())
}

/// m0 begins its terms on older QCs, while these messages are lost.
fn withstands_rewinding(filter: impl Fn(&World) -> Filter) -> Verdict {
    let calm = Plan::calm(&[33, 23, 22, 22]);
    let tuning =
        Tuning { timeout_ms: 40, heartbeat_ms: 15, term_ms: 10, window: Some(4), ..calm.tuning.clone() };
    let mut world = running(Plan { tuning, load: None, ..calm })?;
    world.lie(0, Lie::Rewind);
    for _ in 0..8 {
        world.lose_messages(filter(&world));
        world.run_for(ms(600))?;
        world.heal_network();
        settle(&mut world, Some(1))?;
    }
    Ok(())
}

/// The leader before the liar gets one QC and no more, so the `last` block before that is still uncommitted.
#[test]
fn the_end_of_an_older_term_opens_no_view() -> Verdict {
    withstands_rewinding(|world| {
        let committee = world.history.latest_checkpoint().checkpoint.next_committee().expect("genesis");
        Box::new(move |_, _, message| {
            let Message::Vote(vote) = message else { return false };
            vote.vote_data.commits.is_some() && committee.leader(vote.vote_data.view.next()).0 == 0
        })
    })
}

#[test]
fn a_taller_qc_of_an_older_view_opens_no_view() -> Verdict {
    withstands_rewinding(|_| rival_certificates(0))
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn forgers_fail_over_many_seeds() -> Verdict {
    withstands(Lie::ForgeBlocks, 2..150)?;
    withstands(Lie::ForgeSignatures, 2..50)
}

/// Long enough for each machine to lead a few times.
fn lead_in_turn(world: &mut World) -> Verdict {
    world.run_for(ms(1500))
}

#[test]
fn twins_on_two_sides_of_a_partition_cannot_fork_the_log() -> Verdict {
    let mut world = four_equals()?;
    let twin = world.twin(0);
    world.start(twin)?;
    lead_in_turn(&mut world)?;
    for other in 1..4 {
        world.heal_network();
        world.partition(&[twin, other], false);
        lead_in_turn(&mut world)?;
    }
    world.heal_network();
    settle(&mut world, Some(1)).map(drop)
}

#[test]
fn twins_that_both_lead_are_accused_and_lose_their_seat() -> Verdict {
    let mut world = four_equals()?;
    let twin = world.twin(0);
    world.start(twin)?;
    wait(&mut world, "there is evidence on the log", |world| world.history.was_accused(world.member(0)))?;
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [0, 25, 25, 25, 0]);
    Ok(())
}

#[test]
fn a_roll_call_waits_for_an_answer_that_the_validators_have_heard() -> Verdict {
    // m0 leads for long and has not heard m3's answer, and nobody else gets to lead within the grace.
    let calm = Plan::calm(&[25; 4]);
    let mut world =
        running(Plan { tuning: Tuning { term_ms: 1500, grace_ms: 50, ..calm.tuning.clone() }, ..calm })?;
    world.lose_messages(Box::new(|from, to, message| {
        (from, to) == (3, 0) && matches!(message, Message::Answer(_))
    }));
    wait_for_a_fresh_term_of_m0(&mut world)?;
    hand_over(&mut world)?;
    let [old, new] = [1, 2].map(|epoch| world.history.seats(Epoch(epoch))[3].voting_key);
    assert_ne!(old, new);
    Ok(())
}
