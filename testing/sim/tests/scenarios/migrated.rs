//! A network of the first release starts with whole voting keys, which one rekeying close must replace and erase.

use epochal_protocol::Epoch;
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, ms, seconds};
use epochal_storage::Store;

use crate::script::*;

const LATE: MachineId = 3;
/// The first rekeying opens this long after genesis, and the ledger then allows no other for as long.
const REKEY_SECONDS: u64 = 12;

/// A migrated network, a second before it may rekey.
fn migrated(seed: u64) -> Verdict<World> {
    let plan = Plan { seed, is_migrated: true, rekey_seconds: REKEY_SECONDS, ..Plan::calm(&[25; 4]) };
    let mut world = running(Plan { load: Some(ms(200)), ..plan })?;
    world.run_for(seconds(REKEY_SECONDS - 1) - world.elapsed())?;
    Ok(world)
}

/// How many whole keys and how many split ones each machine's disk holds.
fn keys(world: &World) -> Vec<(usize, usize)> {
    let count = |id| {
        let keyring =
            Store::read_keyring(&world.disks(id)[1].copy(0)).expect("its disk works").expect("it has keys");
        let whole = keyring.secrets().filter(|secret| secret.other_half().is_none()).count();
        (whole, keyring.secrets().count() - whole)
    };
    world.machines().map(count).collect()
}

#[test]
fn a_bank_that_starts_some_seconds_after_the_others_gets_a_split_key_at_the_same_close() -> Verdict {
    let mut world = migrated(0)?;
    world.crash(LATE, Crash::Kill);
    world.run_for(seconds(4))?;
    settle(&mut world, Some(0))?;
    world.start(LATE)?;
    world.run_for(seconds(3))?;
    assert_eq!((world.history.epoch(), keys(&world)), (Epoch(2), vec![(0, 1); 4]));
    Ok(())
}

/// A roll call waits for a tenth of an epoch at most.
#[test]
fn a_bank_that_never_starts_does_not_keep_the_others_keys_whole() -> Verdict {
    let plan = Plan { is_migrated: true, rekey_seconds: 1, epoch_seconds: 30, ..Plan::calm(&[25; 4]) };
    let mut world = World::new(plan)?;
    world.crash(LATE, Crash::Kill);
    world.run_for(seconds(6))?;
    assert_eq!(keys(&world), [(0, 1), (0, 1), (0, 1), (1, 0)]);
    Ok(())
}

/// Its answer is the last, and so closes the epoch. The others have certified the checkpoint before it has checked that block.
#[test]
fn a_validator_that_is_slow_to_commit_the_close_still_erases_its_old_key() -> Verdict {
    for seed in 0..4 {
        let mut world = migrated(seed)?;
        world.delay_checking(LATE, std::time::Duration::from_micros(100));
        wait_for_epoch(&mut world, Epoch(2))?;
        world.run_for(seconds(3))?;
        assert_eq!(keys(&world), [(0, 1); 4]);
    }
    Ok(())
}
