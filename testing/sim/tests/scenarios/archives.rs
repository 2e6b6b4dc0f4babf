//! Turnover of the committee when old history is left to the public archives.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::{Motion, Position};
use epochal_replica::{Role, Tuning};
use epochal_sim::{MachineId, Plan, Verdict, World, seconds};
use epochal_storage::{Archive, Disk, DiskFile, FaultyDisk, Options, PublicArchive};

use crate::script::*;

const SEATS: usize = 5;
/// A simulated day, in which the log grows by about 25 KB.
const DAY: std::time::Duration = seconds(2);
const GROWTH_BYTES_PER_S: u64 = 12_500;

/// Five equal founders, whose newcomers can fill in ten days of history in a day.
fn with(archives: impl Iterator<Item = Arc<dyn Archive>>) -> Verdict<World> {
    let calm = Plan::calm(&[20; SEATS]);
    let public =
        |(nth, archive): (usize, _)| PublicArchive { name: nth.to_string(), archive, is_published_to: true };
    let store = Options {
        public_archives: archives.enumerate().map(public).collect(),
        volume_level: 5,
        ..calm.store.clone()
    };
    let tuning = Tuning { backfill_bytes_per_s: 10 * GROWTH_BYTES_PER_S, ..calm.tuning.clone() };
    let names = Vec::from_iter(store.public_archives.iter().map(|public| public.name.clone()));
    let mut world = running(Plan { store, tuning, audit: 0, ..calm })?;
    names.into_iter().try_for_each(|location| carry(&mut world, Motion::AddArchive { location }))?;
    Ok(world)
}

fn with_archives(archives: &[FaultyDisk]) -> Verdict<World> {
    with(archives.iter().map(|disk| Arc::new(disk.clone()) as Arc<dyn Archive>))
}

fn three_archives() -> [FaultyDisk; 3] {
    [0, 1, 2].map(FaultyDisk::new)
}

fn empty(archive: &FaultyDisk) {
    archive.list().unwrap().iter().for_each(|name| archive.remove(name).unwrap());
}

fn is_released(world: &World, leaver: MachineId) -> bool {
    let member = world.member(leaver).expect("it sat").0 as usize;
    let mut statuses = world.machines().filter_map(|id| world.status(id));
    statuses.any(|status| status.members.get(member).is_some_and(|member| member.safe_to_switch_off))
}

/// One day, at whose end a newcomer takes the seat of the member who has sat longest.
fn replace(world: &mut World, leaver: MachineId) -> Verdict {
    let end = world.elapsed() + DAY;
    newcomers(world, &[20])?;
    world.leave(leaver);
    world.run_for(end.saturating_sub(world.elapsed()))?;
    hand_over(world)
}

/// Replaces a fifth of the seats daily, and wipes each leaver as soon as it is released. Returns the most epochs that
/// any of them waited.
fn turn_over(world: &mut World, days: usize, mut each_day: impl FnMut(usize)) -> Verdict<usize> {
    let (mut waiting, mut longest) = (Vec::new(), 0);
    for day in 0..days {
        each_day(day);
        replace(world, day)?;
        for leaver in waiting.extract_if(.., |leaver| is_released(world, *leaver)).collect::<Vec<_>>() {
            world.wipe(leaver);
        }
        // Whoever still waits has done so for this many whole epochs, and needs at least one more.
        longest = waiting.iter().map(|leaver| day - leaver + 1).fold(longest.max(1), usize::max);
        waiting.push(day);
    }
    Ok(longest)
}

fn proves_the_first_entries(world: &mut World, id: MachineId) -> Verdict {
    wait_for_role(world, id, Role::Voting)?;
    let read = world.read_log(Position(1), id);
    wait(world, "the first entries are proved", |world| world.is_finished(read))
}

fn outlives_its_founders(days: usize) -> Verdict {
    let archives = three_archives();
    let mut world = with_archives(&archives)?;
    let longest = turn_over(&mut world, days, |_| ())?;
    assert!(longest <= 2, "a leaver waited for {longest} epochs");
    assert!((0..SEATS).all(|founder| !world.is_up(founder)));
    let newest = world.machines().end - 1;
    assert!(world.status(newest).expect("running").history.archives.exempt > Position(0));
    for lost in &archives {
        // The others must do without it before anyone has had time to restore it.
        let names = lost.list().unwrap();
        names.iter().for_each(|name| lost.rename(name, &format!("hidden-{name}")).unwrap());
        proves_the_first_entries(&mut world, newest)?;
        names.iter().for_each(|name| lost.rename(&format!("hidden-{name}"), name).unwrap());
    }
    Ok(())
}

#[test]
fn after_a_fortnight_of_turnover_the_first_entries_outlive_every_founder_and_any_one_archive() -> Verdict {
    outlives_its_founders(14)
}

#[test]
#[ignore = "takes minutes unless the signatures are toys"]
fn in_a_year_of_daily_turnover_every_leaver_is_released_within_two_epochs() -> Verdict {
    outlives_its_founders(365)
}

/// This shows that the scale of the year above is one at which copying everything cannot keep up.
#[test]
#[ignore = "takes minutes unless the signatures are toys"]
fn without_archives_leavers_wait_ever_longer() -> Verdict {
    let longest = turn_over(&mut with_archives(&[])?, 80, |_| ())?;
    assert!(longest > 2, "no leaver waited for more than {longest} epochs");
    Ok(())
}

#[test]
fn an_archive_that_is_emptied_is_restored_from_the_others_and_leavers_are_released_meanwhile() -> Verdict {
    let archives = three_archives();
    let mut world = with_archives(&archives)?;
    let lose_one = |day| archives[..usize::from(day == 8)].iter().for_each(empty);
    assert!(turn_over(&mut world, 16, lose_one)? <= 2);
    let newest = world.machines().end - 1;
    wait(&mut world, "all are sound", |world| {
        world.status(newest).is_some_and(|it| it.history.archives.sound == 3)
    })
}

/// An honest archive that nobody can reach for a while.
#[derive(Debug)]
struct Unreachable(FaultyDisk, std::sync::atomic::AtomicBool);

impl Unreachable {
    fn reach(&self) -> io::Result<&FaultyDisk> {
        let is_down = self.1.load(std::sync::atomic::Ordering::Relaxed);
        if is_down { Err(io::ErrorKind::TimedOut.into()) } else { Ok(&self.0) }
    }
}

impl Archive for Unreachable {
    fn put(&self, name: &str, file: &dyn DiskFile) -> io::Result<()> {
        self.reach()?.put(name, file)
    }
    fn get(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        self.reach()?.get(name, bytes)
    }
    fn size_of(&self, name: &str) -> io::Result<Option<u64>> {
        self.reach()?.size_of(name)
    }
    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        self.reach()?.objects()
    }
}

/// Every member is honest, and each leaver keeps its disk until it is released. Three of the five archives never lose anything.
#[test]
fn saved_entries_outlive_two_faulty_archives_of_five() -> Verdict {
    let faulty = [0, 1].map(FaultyDisk::new);
    let honest = [2, 3, 4].map(|seed| Arc::new(Unreachable(FaultyDisk::new(seed), true.into())));
    let listed = faulty.iter().map(|disk| Arc::new(disk.clone()) as Arc<dyn Archive>);
    let mut world = with(listed.chain(honest.iter().map(|archive| archive.clone() as Arc<dyn Archive>)))?;
    turn_over(&mut world, 8, |_| ())?;
    world.stop_retrying();
    faulty.iter().for_each(empty);
    honest.iter().for_each(|archive| archive.1.store(false, std::sync::atomic::Ordering::Relaxed));
    world.run_for(seconds(10))?;

    let running = Vec::from_iter(world.machines().filter(|&id| world.is_up(id)));
    let reads = Vec::from_iter(running.into_iter().map(|id| world.read_log(Position(1), id)));
    wait(&mut world, "any node proves the first entries", |world| {
        reads.iter().any(|&read| world.is_finished(read))
    })
}

/// All three archives held the old history, and then two are out of reach for good.
#[test]
fn leavers_do_not_wait_for_archives_that_are_out_of_reach() -> Verdict {
    let archives = [0, 1, 2].map(|seed| Arc::new(Unreachable(FaultyDisk::new(seed), false.into())));
    let mut world = with(archives.iter().map(|archive| archive.clone() as Arc<dyn Archive>))?;
    turn_over(&mut world, 8, |_| ())?;
    archives[1..].iter().for_each(|archive| archive.1.store(true, std::sync::atomic::Ordering::Relaxed));
    replace(&mut world, 8)?;
    wait(&mut world, "the leaver is released", |world| is_released(world, 8))?;
    world.wipe(8);
    empty(&archives[0].0);
    let newest = world.machines().end - 1;
    proves_the_first_entries(&mut world, newest)
}

#[test]
fn the_archived_position_waits_for_every_named_archive_until_the_governors_drop_it() -> Verdict {
    let archives =
        [false, false, true].map(|is_down| Arc::new(Unreachable(FaultyDisk::new(0), is_down.into())));
    let mut world = with(archives.into_iter().map(|archive| archive as Arc<dyn Archive>))?;
    let archived = |world: &World| world.status(0).expect("running").history.archived;
    wait(&mut world, "a volume is full", |world| world.history.position() > Position(32))?;
    hand_over(&mut world)?;
    world.run_for(DAY)?;
    assert_eq!(archived(&world), Position(0));
    carry(&mut world, Motion::DropArchive { location: "2".into() })?;
    wait(&mut world, "the close is archived", |world| archived(world) > Position(0))
}

/// An archive that silently drops one volume.
#[derive(Debug)]
struct Leaky(FaultyDisk);

impl Archive for Leaky {
    fn put(&self, name: &str, file: &dyn DiskFile) -> io::Result<()> {
        if name.ends_with("000003") { Ok(()) } else { self.0.put(name, file) }
    }
    fn get(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        self.0.get(name, bytes)
    }
    fn size_of(&self, name: &str) -> io::Result<Option<u64>> {
        self.0.size_of(name)
    }
    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.objects()
    }
}

#[test]
fn a_volume_that_only_one_archive_has_is_kept_by_the_members_through_any_turnover() -> Verdict {
    let [whole, leaky @ ..] = three_archives();
    let leaky = leaky.map(|disk| Arc::new(Leaky(disk)) as Arc<dyn Archive>);
    let mut world = with([Arc::new(whole.clone()) as Arc<dyn Archive>].into_iter().chain(leaky))?;
    turn_over(&mut world, 12, |_| ())?;
    assert!((0..SEATS).all(|founder| !world.is_up(founder)));
    empty(&whole);
    let newest = world.machines().end - 1;
    let read = world.read_log(Position(3 * 32 + 1), newest);
    wait(&mut world, "that volume's entries are proved", |world| world.is_finished(read))
}

/// One archive goes on beyond the missing volume, and all three are sound below it.
#[test]
fn the_archived_position_stops_at_a_volume_that_only_one_archive_has() -> Verdict {
    const END_OF_THE_VOLUME: Position = Position(4 * 32);
    let [whole, leaky @ ..] = three_archives();
    let leaky = leaky.map(|disk| Arc::new(Leaky(disk)) as Arc<dyn Archive>);
    let mut world = with([Arc::new(whole) as Arc<dyn Archive>].into_iter().chain(leaky))?;
    let archived = |world: &World| world.status(0).expect("running").history.archived;
    hand_over(&mut world)?;
    wait(&mut world, "the first close is archived", |world| archived(world) > Position(0))?;

    wait(&mut world, "the volume is full", |world| world.history.position() > END_OF_THE_VOLUME)?;
    for _ in 0..3 {
        hand_over(&mut world)?;
        world.run_for(DAY)?;
    }
    assert!(archived(&world) < END_OF_THE_VOLUME, "{}", archived(&world));
    Ok(())
}

#[test]
fn no_leaver_is_released_on_the_strength_of_archives_that_have_lost_the_old_history() -> Verdict {
    let archives = three_archives();
    let mut world = with_archives(&archives)?;
    turn_over(&mut world, 8, |_| ())?;
    // Nobody who is left holds the first entries, so they cannot be published again.
    world.stop_retrying();
    for archive in &archives {
        let volumes = archive.list().unwrap().into_iter().filter(|name| name.starts_with("volume-"));
        volumes.take(4).for_each(|name| archive.remove(&name).unwrap());
    }
    world.run_for(seconds(30))?;
    replace(&mut world, 8)?;
    world.run_for(seconds(5))?;
    assert!(!is_released(&world, 8));
    let least_held = world.status(9).expect("running").history.least_held.expect("a leaver waits");
    assert_eq!(least_held.stake, 0);

    // Nothing can bring those volumes back, so the governors give them up.
    carry(&mut world, Motion::WaiveHistory { first: Position(1), last: Position(4 * 32) })?;
    wait(&mut world, "the leaver is released", |world| is_released(world, 8))
}

/// No archive loses anything. The client has kept the sender and the sequence, as `docs/pay/connecting.md` tells it to.
#[test]
fn a_receipt_is_still_found_by_its_request_once_its_entry_is_left_to_the_archives() -> Verdict {
    let mut world = with_archives(&three_archives())?;
    let payment = settle(&mut world, None)?.request().expect("a transfer").0.id();
    turn_over(&mut world, 8, |_| ())?;
    world.stop_retrying();
    let running = Vec::from_iter(world.machines().filter(|&id| world.is_up(id)));
    proves_the_first_entries(&mut world, *running.last().expect("a newcomer"))?;
    let ops = Vec::from_iter(running.into_iter().map(|id| world.look_up(payment, Some(id))));
    wait(&mut world, "any node finds the receipt", |world| ops.iter().any(|&op| world.is_finished(op)))
}
