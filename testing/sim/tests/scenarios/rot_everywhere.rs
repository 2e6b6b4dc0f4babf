//! Disk faults at every validator at once. While they hold a sound copy of everything between them, they heal with nobody's help.

use epochal_disaster::Error;
use epochal_ledger::ChunkIndex;
use epochal_replica::{Message, Role, StateSyncMessage, Want};
use epochal_sim::{Crash, Family, MachineId, Plan, RotStorm, Verdict, World, ms, seconds};

use crate::disaster::stand_down;
use crate::script::*;

const ALL: [MachineId; 4] = [0, 1, 2, 3];
/// An offset in a page of accounts that no scenario uses.
const DORMANT: u64 = 600 * 4096;

/// A network with a dozen transfers, each in a block of its own, and none in the state's files yet.
fn with_history(seed: u64, stakes: &[u64]) -> Verdict<World> {
    let mut world = running(Plan { seed, load: None, audit: 0, ..Plan::calm(stakes) })?;
    (0..12).try_for_each(|_| settle(&mut world, None).map(drop))?;
    world.run_for(ms(500))?;
    Ok(world)
}

fn stop_everyone(world: &mut World) {
    world.machines().for_each(|id| world.crash(id, Crash::Kill));
}

fn lose_every_word(world: &mut World, id: MachineId, file: &str) {
    (0..64 * 4096).step_by(8).for_each(|offset| world.corrupt_at(id, file, offset));
}

fn heals(world: &mut World, ids: &[MachineId]) -> Verdict {
    ids.iter().try_for_each(|&id| world.start(id))?;
    world.run_until("all are whole", seconds(60), |world| {
        ids.iter().all(|&id| world.status(id).is_some_and(|status| status.role == Role::Voting))
    })?;
    let payment = world.pay(Some(ids[0]));
    world.run_until("a transfer is saved", seconds(60), |world| world.saved(payment).is_some())?;
    ids.iter().try_for_each(|&id| serves_every_receipt(world, id))
}

#[test]
fn a_network_heals_after_a_restart_with_other_pages_rotten_at_each_validator() -> Verdict {
    for (seed, ids) in (0..8).zip([&ALL[..], &ALL[1..]].into_iter().cycle()) {
        let mut world = with_history(seed, &[25; 4])?;
        stop_everyone(&mut world);
        world.rot_pages(ids);
        heals(&mut world, ids)?;
    }
    Ok(())
}

#[test]
fn a_network_heals_after_a_restart_with_another_commit_rotten_at_each_validator() -> Verdict {
    for (step, ids) in [(1, &ALL[..]), (3, &ALL[..]), (1, &ALL[1..]), (2, &ALL[1..])] {
        let mut world = with_history(step as u64, &[25; 4])?;
        stop_everyone(&mut world);
        ids.iter().for_each(|&id| world.rot_commit(id, 2 + step * id));
        heals(&mut world, ids)?;
    }
    Ok(())
}

/// The logs end at different positions, and the files are of different ages.
#[test]
fn a_network_heals_after_a_power_cut_under_load_with_pages_and_commits_rotten_everywhere() -> Verdict {
    for seed in 0..16 {
        let mut world = with_history(seed, &[25; 4])?;
        world.crash(3, Crash::Kill);
        world.start(3)?;
        for _ in 0..100 + seed {
            world.pay(None);
            world.run_for(ms(3))?;
        }
        ALL.into_iter().for_each(|id| world.crash(id, Crash::PowerLoss));
        world.rot_pages(&ALL);
        ALL.into_iter().for_each(|id| world.rot_commit(id, 2 + 2 * id));
        heals(&mut world, &ALL)?;
    }
    Ok(())
}

#[test]
fn read_errors_at_every_validator_cost_only_time_even_across_restarts() -> Verdict {
    for stakes in [&[25; 4][..], &[100]] {
        let mut world = with_history(0, stakes)?;
        world.fail_reads_of_every_state(true);
        for _ in 0..2 {
            stop_everyone(&mut world);
            start_everyone(&mut world)?;
            world.run_for(seconds(3))?;
            wait_for_role(&mut world, 0, Role::StateSync)?;
        }
        world.fail_reads_of_every_state(false);
        heals(&mut world, &ALL[..stakes.len()])?;
    }
    Ok(())
}

#[test]
fn validators_without_a_state_do_not_race_through_views() -> Verdict {
    let mut world = with_history(0, &[25; 4])?;
    stop_everyone(&mut world);
    world.fail_reads_of_every_state(true);
    start_everyone(&mut world)?;
    let view = |world: &World| world.status(0).expect("running").view.0;
    let before = view(&world);
    world.run_for(seconds(10))?;
    assert!(view(&world) - before < 30, "{} views in ten seconds", view(&world) - before);
    Ok(())
}

/// A lone validator has no peer, so the page can only have come from its cache.
#[test]
fn pages_that_rot_while_they_are_cached_are_mended_before_a_restart_needs_them() -> Verdict {
    let mut world = with_history(0, &[100])?;
    stop_everyone(&mut world);
    start_everyone(&mut world)?;
    world.run_for(seconds(1))?;
    world.rot_pages(&[0]);
    world.run_for(seconds(20))?;
    stop_everyone(&mut world);
    heals(&mut world, &[0])
}

/// m0 signs nothing meanwhile, so only its log has the certificate.
#[test]
fn a_node_without_a_state_tells_a_bare_quorum_of_the_commit_that_it_alone_has_logged() -> Verdict {
    let mut world = with_history(0, &[25; 4])?;
    let position = |world: &World, id| world.status(id).expect("running").position;
    world.stop_cosigner(0, Crash::Kill);
    wait(&mut world, "m2 leads", |world| leader(world, 3) == 2)?;
    wait(&mut world, "m3 leads", |world| leader(world, 3) == 3)?;
    let before = position(&world, 3);
    world.lose_messages(Box::new(move |_, to, message: &Message| {
        let commit = qc_in(message).and_then(|qc| qc.vote_data.commits);
        matches!(to, 1 | 2) && commit.is_some_and(|commit| commit.ledger_head.position > before)
    }));
    world.pay(Some(3));
    wait(&mut world, "m0 commits", |world| position(world, 0) > before)?;
    world.run_for(ms(20))?;
    assert_eq!([1, 2].map(|id| position(&world, id)), [before; 2]);
    [0, 3].into_iter().for_each(|id| world.crash(id, Crash::Kill));
    world.rot_pages(&[0]);
    // Peers of the last release offer nothing for a salvage.
    world.lose_messages(Box::new(|_, _, message| {
        matches!(message, Message::StateSync(StateSyncMessage::Ask { want: Want::Salvage(_), .. }))
    }));
    world.start_cosigner(0);
    heals(&mut world, &ALL[..3])
}

/// Lets m0 lead, and keeps m1 from hearing of any further commit.
fn keep_commits_from_m1(world: &mut World) -> Verdict {
    wait_for_a_fresh_term_of_m0(world)?;
    let before = world.status(0).expect("running").position;
    world.lose_messages(Box::new(move |_, to, message: &Message| {
        let commit = qc_in(message).and_then(|qc| qc.vote_data.commits);
        to == 1 && commit.is_some_and(|commit| commit.ledger_head.position > before)
    }));
    Ok(())
}

/// Two stopped validators. A transfer has its receipt, but m0's record of its commit has rotted, and m1 has only its block.
fn with_a_commit_left_only_as_a_block(mut world: World) -> Verdict<World> {
    let position = |world: &World, id| world.status(id).expect("running").position;
    keep_commits_from_m1(&mut world)?;
    let before = position(&world, 0);
    settle(&mut world, Some(0))?;
    assert_eq!(position(&world, 1), before);
    world.crash(1, Crash::Kill);
    world.run_for(ms(500))?;
    // A restart begins a new segment, so that the rot cannot pass for a torn tail.
    world.crash(0, Crash::Kill);
    world.start(0)?;
    world.run_for(ms(500))?;
    world.crash(0, Crash::Kill);
    world.rot_commit(0, world.count_commits(0) - 1);
    world.lose_parity(0);
    world.heal_network();
    Ok(world)
}

#[test]
fn a_rotten_commit_is_redone_from_the_blocks_of_a_peer() -> Verdict {
    heals(&mut with_a_commit_left_only_as_a_block(with_history(0, &[50; 2])?)?, &ALL[..2])
}

#[test]
fn a_rotten_commit_is_redone_from_the_blocks_of_a_peer_whose_pages_have_rotted() -> Verdict {
    let mut world = with_a_commit_left_only_as_a_block(with_history(0, &[50; 2])?)?;
    world.rot_pages(&[1]);
    heals(&mut world, &ALL[..2])
}

/// m0 lacks the effects that would bring m1's pages forward, and m0's pages are too new for m1.
#[test]
fn two_validators_without_a_state_redo_a_rotten_commit_from_the_blocks_of_one() -> Verdict {
    for files in [["ledger.pages", "accounts.pages"], ["accounts.pages", "ledger.pages"]] {
        let mut world = with_a_commit_left_only_as_a_block(with_history(0, &[50; 2])?)?;
        for (id, file) in files.into_iter().enumerate() {
            (0..256).for_each(|page| world.corrupt_at(id, file, page * 4096 + 4000));
        }
        // A wrong saved hash has a start read every page.
        world.corrupt_at(0, "ledger.hashes", 0);
        heals(&mut world, &ALL[..2])?;
    }
    Ok(())
}

/// m2 has the state before that commit, but neither its block nor the empty ones before that.
#[test]
fn a_rotten_commit_is_redone_by_a_peer_that_has_synced_the_state_before_it() -> Verdict {
    let mut world = with_history(0, &[45, 45, 10])?;
    world.crash(2, Crash::Kill);
    let mut world = with_a_commit_left_only_as_a_block(world)?;
    world.rot_pages(&[1]);
    world.lose_messages(Box::new(|from, _, message| match message {
        Message::StateSync(StateSyncMessage::Ask { want, .. }) => matches!(want, Want::Salvage(_)),
        Message::StateSync(_) => from == 0,
        _ => false,
    }));
    heals(&mut world, &ALL[..3])
}

/// Only m0 has the accounts, and only m1's damaged segment has the effects that m0's has lost.
#[test]
fn a_sync_that_loses_its_only_server_keeps_the_effects_that_a_salvage_needs() -> Verdict {
    let mut world = with_history(0, &[50; 2])?;
    world.lose_messages(Box::new(|_, _, message| match message {
        Message::StateSync(StateSyncMessage::Ask { want: Want::Chunk(chunk, _), .. }) => {
            *chunk != ChunkIndex::FIRST
        }
        Message::StateSync(StateSyncMessage::Ask { want, .. }) => matches!(want, Want::Salvage(_)),
        _ => false,
    }));
    for (id, commit) in [(1, 8), (0, 2)] {
        world.crash(id, Crash::Kill);
        world.rot_commit(id, commit);
        world.lose_parity(id);
        if id == 1 {
            lose_every_word(&mut world, id, "accounts.pages");
        }
        world.start(id)?;
        world.run_for(seconds(2))?;
        assert_eq!(world.status(id).expect("running").role, Role::StateSync);
    }
    world.heal_network();
    heals(&mut world, &ALL[..2])
}

#[test]
fn a_repair_does_not_wait_for_entries_that_its_blocks_could_not_give() -> Verdict {
    let mut world = with_history(0, &[25; 4])?;
    let logged = world.status(3).expect("running").position;
    world.crash(3, Crash::Kill);
    (0..50).try_for_each(|_| settle(&mut world, Some(0)).map(drop))?;
    world.rot_pages(&[3]);
    world.corrupt_at(3, "ledger.hashes", 0);
    world.lose_messages(Box::new(move |_, to, message| match message {
        Message::Entries { proved: Some(page), .. } => {
            to == 3 && page.entries.iter().any(|entry| entry.position.0 > logged.0 + 10)
        }
        _ => false,
    }));
    world.start(3)?;
    assert_eq!(world.status(3).expect("running").role, Role::StateSync);
    world.run_until("m3 has the newest state", ms(900), |world| {
        world.status(3).is_some_and(|it| it.position.0 >= logged.0 + 50)
    })
}

/// Few seeds draw two seats, which leave the least to heal from. Each of these has halted with some earlier build.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn two_validators_heal_from_storms_of_rot_and_read_errors() -> Verdict {
    [108, 126, 177, 395, 493, 497, 531, 710, 758].into_iter().try_for_each(|seed| {
        let mut plan = Family::Rot.plan(seed);
        plan.stakes.truncate(2);
        RotStorm::run(&mut World::new(plan)?)
    })
}

/// Fetched entries bring no effects, so until the state's files have those of the rotten commit, they are only in memory.
#[test]
fn a_node_that_has_found_a_commit_rotten_keeps_its_state_through_a_power_cut() -> Verdict {
    for has_restarted in [false, true] {
        let mut plan = Plan { load: None, audit: 0, ..Plan::calm(&[50; 2]) };
        // A start then leaves what it has redone in memory.
        plan.store.rewritten_pages = 0;
        let mut world = running(plan)?;
        (0..12).try_for_each(|_| settle(&mut world, None).map(drop))?;
        world.run_for(ms(500))?;
        if has_restarted {
            stop_everyone(&mut world);
            heals(&mut world, &ALL[..2])?;
        }
        world.rot_commit(0, 4);
        world.lose_parity(0);
        serves_every_receipt(&mut world, 0)?;
        world.run_for(seconds(1))?;
        world.machines().for_each(|id| world.crash(id, Crash::PowerLoss));
        world.start(0)?;
        assert_ne!(world.status(0).expect("running").role, Role::StateSync, "it has lost its state");
        heals(&mut world, &ALL[..2])?;
    }
    Ok(())
}

/// Two validators that have just started. m1 has the only block of a commit, and has lost every word of the pages that it changes.
fn with_the_page_before_that_commit_lost() -> Verdict<World> {
    let mut world = with_a_commit_left_only_as_a_block(with_history(0, &[50; 2])?)?;
    ["ledger.pages", "accounts.pages"].into_iter().for_each(|file| lose_every_word(&mut world, 1, file));
    start_everyone(&mut world)?;
    Ok(world)
}

#[test]
fn a_rotten_commit_is_redone_though_a_whole_page_before_it_is_lost() -> Verdict {
    heals(&mut with_the_page_before_that_commit_lost()?, &ALL[..2])
}

#[test]
fn the_log_goes_on_if_the_state_before_a_rotten_commit_cannot_be_salvaged() -> Verdict {
    let mut world = with_the_page_before_that_commit_lost()?;
    let payment = world.pay(Some(0));
    world.run_until("a transfer is saved", seconds(20), |world| world.saved(payment).is_some())
}

/// The rot passes for a torn tail, but the signing records still have the certificates.
#[test]
fn a_disaster_loses_no_receipt_unawares_if_the_end_of_every_log_has_rotted() -> Verdict {
    let mut shortened = 0;
    for bytes in (8..20).map(|power| 1 << power) {
        let mut world = with_history(0, &[25; 4])?;
        let saved = settle(&mut world, None)?.position;
        stop_everyone(&mut world);
        [0, 1].into_iter().for_each(|id| world.rot_end_of_log(id, bytes));
        let reports = stand_down(&mut world, &[0, 1]);
        for id in [0, 1] {
            match world.draft_plan(id, &reports) {
                Ok(plan) => {
                    world.adopt_plan(id, &plan, &world.approvals(&plan, ALL))?.expect("it drafted the plan")
                }
                Err(Error::MissingBlock(..) | Error::Behind(_)) => {
                    let export = world.export(id, &reports).expect("it has a certified state");
                    let is_short = export.ledger.tip().ledger_head.position < saved;
                    assert!(!(is_short && export.is_whole_log));
                    shortened += usize::from(is_short);
                }
                Err(error) => assert!(matches!(error, Error::NoState), "{error}"),
            }
        }
    }
    assert!(shortened > 0, "the rot never reached a receipt");
    Ok(())
}

/// A network whose state is far larger than its caches, some passes of the scrub after the same dormant page rotted at `ids`.
fn after_a_dormant_page_rots(stakes: &[u64], ids: &[MachineId]) -> Verdict<World> {
    let mut plan = Plan { load: None, audit: 0, accounts: 100_000, ..Plan::calm(stakes) };
    plan.store.cache_bytes = 128 << 10;
    let mut world = running(plan)?;
    ids.iter().for_each(|&id| world.corrupt_at(id, "accounts.pages", DORMANT));
    for _ in 0..200 {
        world.run_for(ms(100))?;
        assert!(world.machines().all(|id| world.status(id).is_some_and(|it| it.role == Role::Voting)));
    }
    settle(&mut world, None)?;
    Ok(world)
}

#[test]
fn rot_in_a_page_that_nobody_needs_stops_no_node_even_if_none_can_mend_it() -> Verdict {
    after_a_dormant_page_rots(&[100], &[0])?;
    after_a_dormant_page_rots(&[25; 4], &ALL).map(drop)
}

#[test]
fn a_peer_that_asks_for_a_rotten_page_does_not_cost_the_only_holder_its_ledger() -> Verdict {
    let mut world = after_a_dormant_page_rots(&[50; 2], &[0, 1])?;
    world.crash(1, Crash::Kill);
    world.wipe(1);
    world.start(1)?;
    for _ in 0..100 {
        world.run_for(ms(100))?;
        assert_ne!(world.status(0).unwrap().role, Role::StateSync);
    }
    serves_every_receipt(&mut world, 0)
}

/// A wrong saved hash has a start read every page.
#[test]
fn a_dormant_page_is_mended_from_a_peer_before_that_copy_rots_too() -> Verdict {
    let mut world = after_a_dormant_page_rots(&[50; 2], &[0])?;
    stop_everyone(&mut world);
    world.corrupt_at(1, "accounts.pages", DORMANT);
    world.machines().for_each(|id| world.corrupt_at(id, "accounts.hashes", 300 * 32));
    heals(&mut world, &ALL[..2])
}
