//! Getting the state from peers: newcomers, lost and damaged disks, and nodes that are far behind.

use std::collections::BTreeSet;

use epochal_protocol::{Entry, Operation, Outcome, Position};
use epochal_replica::{Message, Role, StateSyncProgress, StateSyncTuning, Tuning};
use epochal_sim::{Crash, Lie, MachineId, PROGRESS_LIMIT, Plan, Verdict, World, ms, seconds};
use epochal_storage::Options;

const STATE_BYTES: u64 = 6 << 20;

/// A state of several chunks, and more pages than a cache holds, that takes seconds to copy.
fn plan() -> Plan {
    let calm = Plan::calm(&[10, 10, 10, 10]);
    let copy = StateSyncTuning {
        serve_mib_per_second: 1,
        gathered_effects_bytes: Some(500),
        ..StateSyncTuning::default()
    };
    Plan { accounts: STATE_BYTES / 32, tuning: Tuning { copy, ..calm.tuning.clone() }, audit: 0, ..calm }
}

fn progress(world: &World, id: MachineId) -> StateSyncProgress {
    world.status(id).and_then(|status| status.copy).unwrap_or_default()
}

fn run_until_fetched(world: &mut World, id: MachineId, bytes: u64) -> Verdict {
    world.run_until("part is copied", PROGRESS_LIMIT, |world| progress(world, id).received_bytes >= bytes)
}

/// It votes, and proves the first entry of all under today's certificate.
fn run_until_whole(world: &mut World, id: MachineId) -> Verdict {
    world.run_until("it votes and has the history", PROGRESS_LIMIT, |world| {
        world.status(id).is_some_and(|status| status.role == Role::Voting && status.history_gap.is_none())
    })?;
    let first = world.history.entries().iter().find_map(|entry| entry.request()).expect("there is load");
    let lookup = world.look_up(first.0.id(), Some(id));
    world.run_until("it serves the first receipt", PROGRESS_LIMIT, |world| world.is_finished(lookup))
}

/// Beyond so many bytes, it fetched the pages that transfers have changed since this position, and little else.
fn assert_fetched_only_changes(world: &World, id: MachineId, since: Position, beyond: u64) {
    let mut pages = BTreeSet::new();
    for (request, outcome) in world.history.entries()[since.0 as usize..].iter().filter_map(Entry::request) {
        if let Operation::Transfers { transfers, .. } = request.operation()
            && !matches!(outcome, Outcome::Refused(_) | Outcome::BatchRefused(..))
        {
            pages.extend(transfers.iter().flat_map(|transfer| [transfer.from.0 / 128, transfer.to.0 / 128]));
        }
    }
    let (changed, progress) = (pages.len() as u64 * 4096, progress(world, id));
    assert!(changed < STATE_BYTES * 3 / 4, "too much has changed to tell");
    assert!(
        progress.received_bytes < beyond + changed + STATE_BYTES / 50,
        "{progress:?}; {changed} bytes changed"
    );
}

fn running(plan: Plan) -> Verdict<World> {
    let mut world = World::new(plan)?;
    world.run_for(seconds(1))?;
    Ok(world)
}

#[test]
fn a_newcomer_copies_under_load_across_epochs_and_takes_its_seat() -> Verdict {
    let mut world = running(Plan { epoch_seconds: 1, ..plan() })?;
    let newcomer = world.join(10);
    world.start(newcomer)?;
    run_until_fetched(&mut world, newcomer, 1)?;
    let began = world.history.epoch();
    world.partition(&[newcomer], true);
    world.run_for(seconds(2))?;
    world.heal_network();
    run_until_whole(&mut world, newcomer)?;
    assert!(world.history.epoch() > began.next());
    assert_eq!(progress(&world, newcomer).passes, 1);
    Ok(())
}

#[test]
fn a_copy_cut_short_by_a_kill_fetches_only_the_rest() -> Verdict {
    let mut world = running(plan())?;
    world.wipe(3);
    world.start(3)?;
    run_until_fetched(&mut world, 3, STATE_BYTES * 2 / 3)?;
    world.run_for(ms(20))?;
    world.crash(3, Crash::Kill);
    world.start(3)?;
    run_until_whole(&mut world, 3)?;
    assert!(progress(&world, 3).received_bytes < STATE_BYTES / 2, "{}", progress(&world, 3));
    Ok(())
}

#[test]
fn a_copy_survives_power_losses_and_a_server_that_garbles() -> Verdict {
    let mut world = running(plan())?;
    world.lie(0, Lie::Garble);
    world.wipe(3);
    for _ in 0..3 {
        world.start(3)?;
        run_until_fetched(&mut world, 3, 1 << 20)?;
        world.run_for(ms(5))?;
        world.crash(3, Crash::PowerLoss);
    }
    world.start(3)?;
    run_until_whole(&mut world, 3)
}

#[test]
fn a_node_a_little_behind_replays_and_one_far_behind_copies_what_differs() -> Verdict {
    let mut plan = plan();
    plan.tuning.copy.far_entries = Some(100);
    let mut world = running(plan)?;
    for (entries, copies) in [(30, 0), (150, 1)] {
        world.crash(3, Crash::Kill);
        let goal = world.history.position().0 + entries;
        world
            .run_until("the others are ahead", PROGRESS_LIMIT, |world| world.history.position().0 >= goal)?;
        world.start(3)?;
        run_until_whole(&mut world, 3)?;
        assert_eq!(world.coverage.count("StateSyncEnded"), copies);
    }
    Ok(())
}

#[test]
fn a_node_whose_peers_lack_the_entries_copies_instead() -> Verdict {
    let mut world = running(plan())?;
    let left = world.status(3).expect("running").position;
    world.crash(3, Crash::Kill);
    world.run_for(seconds(2))?;
    // The others lose their disks one at a time, and are kept from filling their history in.
    world.lose_messages(Box::new(
        |_, _, message| matches!(message, Message::Entries { from, proved: Some(_), .. } if from.0 == 1),
    ));
    let spare = world.join(1);
    world.start(spare)?;
    for id in 0..3 {
        world.run_until("all have a state", PROGRESS_LIMIT, |world| progress(world, spare).finished)?;
        world.wipe(id);
        world.start(id)?;
        world.run_until("it has copied", PROGRESS_LIMIT, |world| progress(world, id).finished)?;
    }
    world.start(3)?;
    world.run_until("it has copied", PROGRESS_LIMIT, |world| progress(world, 3).finished)?;
    assert_fetched_only_changes(&world, 3, left, 0);
    Ok(())
}

/// A node has no effects for the history that it backfilled, so servers that have synced the state themselves lack them.
#[test]
fn a_newcomer_whose_servers_have_all_lost_the_effects_makes_another_pass_but_not_another_copy() -> Verdict {
    // The load is light, so that most pages stay as they were.
    let mut world = running(Plan { load: Some(ms(100)), ..plan() })?;
    let newcomer = world.join(10);
    world.start(newcomer)?;
    let since = world.history.position();
    run_until_fetched(&mut world, newcomer, STATE_BYTES / 2)?;
    world.partition(&[newcomer], true);
    for id in 0..4 {
        world.wipe(id);
        world.start(id)?;
        run_until_whole(&mut world, id)?;
    }
    assert!(!progress(&world, newcomer).finished && world.history.position() > since);
    world.heal_network();
    world.run_until("it has copied", PROGRESS_LIMIT, |world| progress(world, newcomer).finished)?;
    assert_eq!(progress(&world, newcomer).passes, 2);
    assert_fetched_only_changes(&world, newcomer, since, STATE_BYTES);
    Ok(())
}

#[test]
fn a_corrupt_page_is_found_when_it_is_read_and_repaired_from_peers() -> Verdict {
    let mut world = running(plan())?;
    for page in (0..STATE_BYTES).step_by(64 << 10) {
        world.corrupt_at(3, "accounts.pages", page);
    }
    world.run_until("it has repaired itself", PROGRESS_LIMIT, |world| progress(world, 3).finished)?;
    run_until_whole(&mut world, 3)?;
    assert!(progress(&world, 3).received_bytes < STATE_BYTES / 4, "{}", progress(&world, 3));
    assert_eq!(world.coverage.count("stopped on corruption"), 0);
    Ok(())
}

#[test]
fn one_corrupt_page_is_repaired_without_hashing_the_rest_of_the_state() -> Verdict {
    let mut world = running(plan())?;
    // Only pages that are read from the disk are checked, so these are in one chunk that the cache does not hold.
    for page in (STATE_BYTES - (1 << 20)..STATE_BYTES).step_by(64 << 10) {
        world.corrupt_at(3, "accounts.pages", page);
    }
    world.run_until("it has repaired itself", PROGRESS_LIMIT, |world| progress(world, 3).finished)?;
    let repair = progress(&world, 3);
    assert!(repair.hashed_bytes <= 1 << 20 && repair.passes == 1, "{repair:?}");
    run_until_whole(&mut world, 3)
}

/// The ratios are those of 400 GB at 30,000 transfers a second, as `docs/operate/sizing.md` sets out.
#[test]
#[ignore = "takes a minute unless the signatures are toys"]
fn a_join_under_uniform_writes_survives_pauses_kills_handovers_and_liars_and_fetches_the_state_once()
-> Verdict {
    const LARGE_STATE_BYTES: u64 = 48 << 20;
    let calm = Plan::calm(&[10; 8]);
    let copy = StateSyncTuning {
        fetch_mib_per_second: 1,
        served_effects_bytes: 1 << 10,
        gathered_effects_bytes: Some(LARGE_STATE_BYTES as usize / 640),
        ..StateSyncTuning::default()
    };
    let mut world = running(Plan {
        accounts: LARGE_STATE_BYTES / 32,
        epoch_seconds: 5,
        tuning: Tuning { copy, ..calm.tuning.clone() },
        store: Options { cache_bytes: LARGE_STATE_BYTES as usize * 3 / 100, ..calm.store.clone() },
        load: Some(ms(2)),
        audit: 0,
        ..calm
    })?;
    world.attack(0, &["corrupt-chunks".parse().unwrap()]);
    world.attack(1, &["crowd".parse().unwrap()]);
    let (newcomer, began) = (world.join(10), (world.history.epoch(), world.history.position()));
    let (mut fetched, mut hashed) = (0, 0);
    for (fifths, interruption) in [(1, Some(Crash::Kill)), (2, None), (3, Some(Crash::PowerLoss)), (4, None)]
    {
        world.start(newcomer)?;
        let is_due = |world: &World| progress(world, newcomer).done_bytes >= LARGE_STATE_BYTES * fifths / 5;
        world.run_until("another fifth is in", seconds(60), is_due)?;
        let StateSyncProgress { received_bytes, hashed_bytes, passes, .. } = progress(&world, newcomer);
        assert_eq!(passes, 1);
        match interruption {
            Some(crash) => {
                (fetched, hashed) = (fetched + received_bytes, hashed + hashed_bytes);
                world.crash(newcomer, crash);
            }
            None => world.pause(newcomer, seconds(8)),
        }
    }
    world.run_until("the state is in", seconds(60), |world| progress(world, newcomer).finished)?;
    let last = progress(&world, newcomer);
    let (fetched, hashed) = (fetched + last.received_bytes, hashed + last.hashed_bytes);
    let (epochs, entries) = (world.history.epoch().0 - began.0.0, world.history.position().0 - began.1.0);
    println!("fetched {fetched} and hashed {hashed} bytes, over {epochs} epochs and {entries} entries");
    assert!(last.passes == 1 && epochs >= 10, "{last:?}");
    assert!(entries > LARGE_STATE_BYTES / 4096, "too few pages changed for the test to mean much");
    assert!(fetched < LARGE_STATE_BYTES * 13 / 10 && hashed < LARGE_STATE_BYTES / 10);
    run_until_whole(&mut world, newcomer)
}

#[test]
fn a_node_fills_its_cache_before_it_votes_unless_the_network_is_waiting_for_it() -> Verdict {
    let is_voting = |world: &World, id| world.status(id).is_some_and(|status| status.role == Role::Voting);
    // Without load no block needs a page, so only the filling of the cache is slow.
    let mut world = running(Plan { load: None, ..plan() })?;
    (0..4).for_each(|id| world.delay_page_reads(id, seconds(3)));
    world.crash(3, Crash::Kill);
    world.start(3)?;
    world.run_for(seconds(2))?;
    assert!(!is_voting(&world, 3));

    (0..4).for_each(|id| world.crash(id, Crash::Kill));
    (0..4).try_for_each(|id| world.start(id))?;
    world.run_until("a quorum votes", seconds(1), |world| {
        (0..4).filter(|&id| is_voting(world, id)).count() >= 3
    })
}

/// The network commits more than `far_entries` while a sync ends, so the node is always that far behind when it has.
#[test]
fn a_replay_that_follows_a_sync_is_not_given_up_for_another() -> Verdict {
    // Whether anything commits in that moment depends on who leads.
    (plan().seed..).take(6).try_for_each(syncs_only_once)
}

fn syncs_only_once(seed: u64) -> Verdict {
    let mut plan = Plan { seed, ..plan() };
    plan.tuning.copy.far_entries = Some(1);
    let mut world = running(plan)?;
    world.delay_link(3, ms(50));
    world.plan.disk = ms(100);
    world.wipe(3);
    world.start(3)?;
    run_until_whole(&mut world, 3)?;
    assert_eq!(world.coverage.count("StateSyncEnded"), 1);
    Ok(())
}
