//! Holds runs, however they are cut and merged, against a plain model of the log.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochal_ledger::{Posting, regrow_feeds};
use epochal_protocol::*;
use epochal_storage::{Archive, DiskFile, FaultyDisk};
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::archiving::RunArchive;
use super::building::{Movements, finish_with_feeds};
use super::error::{IndexError, Result};
use super::filling::Stuck;
use super::folder::RunFolder;
use super::lines::{self, Found};
use super::lists::{ListReader, Unmade, lists_before};
use super::rows::{Linked, Sum};
use super::run::{Extent, Run, RunWriter, Series};
use super::shelf::Shelf;
use super::table::{Medium, Sink};

const ACCOUNTS: u64 = 40;
const CLIENTS: u32 = 4;

fn owner(account: AccountId) -> ClientId {
    ClientId(account.0.min(u64::from(CLIENTS - 1)) as u32)
}

/// A few accounts and references are far busier than the rest, some entries are batches, and three entries share a time.
fn log(len: u64, rng: &mut SeededRng) -> Vec<Entry> {
    let skewed = |rng: &mut SeededRng| (ACCOUNTS as f64).powf(rng.random()) as u64 - 1;
    let entry = |position| {
        let count = if rng.random_range(0..10) == 0 { 6 } else { 1 };
        let transfer = |_| Transfer {
            from: AccountId(skewed(rng)),
            to: AccountId(skewed(rng)),
            amount: rng.random::<u64>() >> rng.random_range(0..64),
            reference: Reference([skewed(rng) as u8; 16]),
        };
        let operation =
            Operation::Transfers { all_or_nothing: false, transfers: (0..count).map(transfer).collect() };
        let body = Request::body_of(
            RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(position) },
            &operation,
            None,
        );
        let request = Request::assemble(PublicKey([1; 32]), &body, Signature([0; 64])).unwrap();
        let content = Content::Request { request, outcome: Outcome::Done };
        Entry { position: Position(position), epoch: Epoch(1), time: Time(1 + position / 3), content }
    };
    (1..=len).map(entry).collect()
}

fn extent(range: Range<u64>) -> Extent {
    Extent { series: Series::Log, range, roots: [None; 2] }
}

fn postings(entries: &[Entry]) -> Vec<Posting> {
    let of = |entry: &Entry| {
        let (position, accounts) =
            (entry.position, entry.movements().into_iter().flat_map(|it| it.accounts()));
        accounts.map(move |account| Posting { owner: owner(account), position, account })
    };
    let mut postings = Vec::from_iter(entries.iter().flat_map(of));
    postings.sort();
    postings
}

fn run_after(runs: &[Arc<Run>], entries: &[Entry]) -> Arc<Run> {
    let (start, mut movements, postings) = (entries[0].position.0, Movements::default(), postings(entries));
    movements.add(entries);
    let owners = Vec::from_iter(postings.chunk_by(|a, b| a.owner == b.owner).map(|it| it[0].owner));
    let growth = regrow_feeds(postings, &lists_before(runs, start, &owners).unwrap());
    let writer = movements.write(extent(start..start + entries.len() as u64)).unwrap();
    finish_with_feeds(writer, [growth].iter()).unwrap().into()
}

fn filed(folder: &RunFolder, runs: &[Arc<Run>]) -> Arc<Run> {
    let name = folder.file(&Extent::of(runs), |sink| Run::merge(runs, sink, &|| false)).unwrap().source.name;
    folder.run(&name).unwrap().into()
}

fn with_archive(folder: &TempDir) -> RunFolder {
    let location = folder.path().join("archive");
    std::fs::create_dir(&location)
        .and_then(|()| std::fs::write(location.join(epochal_archive::MARKER), ""))
        .unwrap();
    let archive = epochal_archive::Bucket::open(
        location.to_str().unwrap(),
        &BTreeMap::new(),
        epochal_archive::Purpose::Own,
    );
    RunFolder::open(folder.path(), Some(RunArchive::new(Arc::new(archive.unwrap())))).unwrap()
}

/// Runs of uneven lengths, some of which have been merged several times. Every other file is in the archive.
fn runs_of(mut entries: &[Entry], folder: &RunFolder, rng: &mut SeededRng) -> Vec<Arc<Run>> {
    let mut runs = Vec::new();
    while !entries.is_empty() {
        let len = entries.len().min(1 << rng.random_range(0..10));
        runs.push(run_after(&runs, entries.split_off(..len).unwrap()));
        if rng.random_range(0..4) == 0 {
            let parts = runs.split_off(runs.len().saturating_sub(rng.random_range(2..6)));
            runs.push(filed(folder, &parts));
        }
    }
    for run in runs.iter_mut().filter(|run| !run.is_in_memory()).step_by(2) {
        let Medium::File(file) = &run.source.medium else { unreachable!() };
        let object = folder.archive.as_ref().unwrap().upload(&run.source.name, &**file, &|| false).unwrap();
        folder.file(&run.extent, |sink| run.write_stub(object, sink, &|| false)).unwrap();
        *run = folder.run(&run.source.name).unwrap().into();
    }
    assert!(runs.iter().any(|run| run.is_archived()));
    runs
}

#[test]
fn an_accounts_entries_and_balances_are_the_logs_for_any_range_reference_and_time() {
    let (rng, folder) = (&mut SeededRng::seed_from_u64(1), TempDir::new().unwrap());
    let log = log(6000, rng);
    let (runs, moved) =
        (runs_of(&log, &with_archive(&folder), rng), Vec::from_iter(log.iter().map(Entry::movements)));
    for _ in 0..600 {
        let account = AccountId(rng.random_range(0..ACCOUNTS) >> rng.random_range(0..5));
        let reference = rng.random::<bool>().then(|| Reference([rng.random_range(0..20); 16]));
        let (start, time) = (rng.random_range(1..=6001), Time(rng.random_range(0..2100)));
        let (range, limit) = (start..rng.random_range(start..=6001), 1 << rng.random_range(0..12));

        let (mut sum, mut found, mut last) = (Sum::default(), Vec::new(), None);
        for position in range.clone() {
            let (movements, before) = (&moved[position as usize - 1], sum);
            for movement in movements.iter().filter(|it| it.accounts().any(|named| named == account)) {
                sum = sum.plus(Sum { lines: 1, net: movement.change(account) as u64 });
            }
            if sum != before && reference.is_none_or(|_| movements.iter().any(|it| it.reference == reference))
            {
                found.push(Found { position: Position(position), before: before.net, after: sum.net });
            }
            last =
                if sum != before && log[position as usize - 1].time < time { Some(position) } else { last };
        }
        found.truncate(limit);
        assert_eq!(lines::sum(&runs, account, range.clone()).unwrap(), sum);
        assert_eq!(lines::find(&runs, account, reference, range.clone(), limit).unwrap(), found);
        assert_eq!(lines::last_before(&runs, account, range, time).unwrap(), last);
    }
}

/// A client's feed with every link, and the list after each item.
struct Feed {
    items: Vec<Item>,
    links: BTreeMap<(u8, u64), Link>,
    stages: Vec<List>,
}

impl Feed {
    fn of(log: &[Entry], client: ClientId) -> Self {
        let mut postings = postings(log);
        postings.retain(|posting| posting.owner == client);
        postings.dedup();
        let item = |it: &[Posting]| Item {
            key: it[0].position.0,
            accounts: it.iter().map(|it| it.account).collect(),
        };
        let items = Vec::from_iter(postings.chunk_by(|a, b| a.position == b.position).map(item));
        let (mut links, mut stages) = (BTreeMap::new(), vec![List::default()]);
        for item in &items {
            let mut list = stages[stages.len() - 1];
            list.push(item, |level, index, link| _ = links.insert((level, index), link));
            stages.push(list);
        }
        Self { items, links, stages }
    }

    /// Whether the runs give the true page and proof, as of when the feed had `count` items. It is `None` if they give none.
    fn is_given(
        &self,
        runs: &[Arc<Run>],
        client: ClientId,
        count: usize,
        from: u64,
        limit: usize,
    ) -> Result<Option<bool>> {
        let (list, items) = (&self.stages[count], &self.items[..count]);
        let reader = ListReader { runs, id: ListId::Feed(client), list };
        let (page, path) =
            match reader.page(from, limit, usize::MAX).and_then(|it| Ok((reader.path(&it, it.len)?, it))) {
                Ok((path, page)) => (page, path),
                Err(Unmade::Lacking) => return Ok(None),
                Err(Unmade::Failed(error)) => return Err(error),
            };
        let start = items.partition_point(|item| item.key < from);
        let end = count.min(start + limit);
        let previous = start
            .checked_sub(1)
            .map(|nth| Previous { before: self.links[&(0, nth as u64)].before, item: items[nth].clone() });
        let true_path = list.path(end as u64, |level, index| Ok::<_, ()>(self.links[&(level, index)]));
        Ok(Some(
            (&page.items[..page.len], page.previous, Ok(path)) == (&items[start..end], previous, true_path),
        ))
    }
}

#[test]
fn a_page_that_begins_or_ends_anywhere_has_the_true_proof_though_the_runs_are_further_on() {
    let (rng, folder) = (&mut SeededRng::seed_from_u64(2), TempDir::new().unwrap());
    let log = log(12_000, rng);
    let runs = runs_of(&log, &with_archive(&folder), rng);
    for client in (0..=CLIENTS).map(ClientId) {
        let feed = Feed::of(&log, client);
        for _ in 0..300 {
            let count = feed.items.len().saturating_sub(rng.random_range(0..5000) >> rng.random_range(0..14));
            let (from, limit) = (rng.random_range(0..12_010), 1 << rng.random_range(0..9));
            assert_eq!(
                feed.is_given(&runs, client, count, from, limit).unwrap(),
                Some(true),
                "{count} {from} {limit}"
            );
        }
    }
}

#[test]
fn a_feed_is_served_across_a_hole_only_if_that_has_nothing_of_its_page_or_its_proof() {
    let rng = &mut SeededRng::seed_from_u64(3);
    let (log, mut runs) = (log(300, rng), Vec::new());
    log.chunks(2).for_each(|entries| runs.push(run_after(&runs, entries)));
    let (client, mut served) = (ClientId(2), 0);
    let feed = Feed::of(&log, client);
    for lost in 0..runs.len() {
        let mut runs = runs.clone();
        let hole = runs.remove(lost).range();
        let given = feed.is_given(&runs, client, feed.items.len(), 1, 300).unwrap();
        assert_eq!(given, feed.items.iter().all(|item| !hole.contains(&item.key)).then_some(true));
        served += usize::from(given.is_some());
    }
    assert!(0 < served && served < runs.len());
}

#[test]
fn no_bad_bit_or_cut_in_a_file_gives_a_wrong_answer_or_a_panic() {
    let (rng, index) = (&mut SeededRng::seed_from_u64(4), TempDir::new().unwrap());
    let (log, folder) = (log(120, rng), RunFolder::open(index.path(), None).unwrap());
    let whole = [filed(&folder, &[run_after(&[], &log)])];
    let (name, path) = (&whole[0].source.name, index.path().join("runs").join(&whole[0].source.name));
    let (bytes, cuts) = (std::fs::read(&path).unwrap(), 0..whole[0].bytes as usize);
    let flipped = |at: usize| [&bytes[..at], &[bytes[at] ^ 1 << (at % 8)], &bytes[at + 1..]].concat();
    for damaged in cuts.clone().map(flipped).chain(cuts.step_by(7).map(|at| bytes[..at].to_vec())) {
        std::fs::write(&path, damaged).unwrap();
        // A merge reads every block.
        let read = folder.run(name).and_then(|run| Run::merge(&[run.into()], Sink::default(), &|| false));
        assert!(matches!(read, Err(IndexError::Damaged(named)) if named == *name));
        let checked = folder.run(name).and_then(|run| run.check(&mut |_| true));
        assert!(matches!(checked, Err(IndexError::Damaged(named)) if named == *name));
    }
}

#[test]
fn a_table_of_three_levels_of_branches_finds_every_row() {
    const ROWS: u64 = 420_000;
    let (mut writer, link) =
        (RunWriter::new(extent(1..2), Sink::default()), Link { before: Hash::ZERO, input: Hash::ZERO });
    writer.table((0..ROWS).map(|nth| Linked { key: (7, 2 * nth), link })).unwrap();
    let run = writer.finish().unwrap();
    let mut rows = run.cursor::<Linked>();
    for nth in (0..=ROWS).rev().step_by(97).chain([0]) {
        let before = rows.seek((7, 2 * nth)).unwrap().map(|row| row.key.1 / 2);
        assert_eq!(
            (before, rows.peek().unwrap().map(|row| row.key.1 / 2)),
            (nth.checked_sub(1), (nth < ROWS).then_some(nth))
        );
    }
    assert_eq!(std::iter::from_fn(|| rows.next_in(7, u64::MAX).unwrap()).count() as u64, ROWS);
    let mut checked = 0;
    let count = &mut |bytes| {
        checked += u64::from(bytes);
        true
    };
    assert!(run.check(count).is_ok() && run.bytes - checked < 1000, "all but the last block is read");
}

#[test]
fn a_day_of_runs_leaves_few_and_writes_each_byte_a_few_times() {
    let (mut shelf, mut most, mut written, start) = (Shelf::new(Series::Log), 0, 0, Instant::now());
    let (rng, index) = (&mut SeededRng::seed_from_u64(5), TempDir::new().unwrap());
    let file =
        epochal_storage::Disk::create(&epochal_storage::FsDisk::open(index.path()).unwrap(), "all").unwrap();
    // The policy goes by ranges and sizes alone. A position stands for a kilobyte here.
    let run = |range: Range<u64>, is_filed: bool| {
        let mut run = RunWriter::new(extent(range.clone()), Sink::default()).finish().unwrap();
        run.bytes = 1000 * (range.end - range.start);
        if is_filed {
            run.source.medium = Medium::File(file.clone());
        }
        Arc::new(run)
    };
    let mut end = 1;
    for _ in 0..20_000 {
        let range = end..end + (1 << rng.random_range(0..15));
        end = range.end;
        assert!(shelf.add(run(range.clone(), false)) && !shelf.add(run(range.start..end + 1, false)));
        while let Some(merge) = shelf.due_in_memory(start, false).or_else(|| shelf.claim_files(u64::MAX)) {
            let merged = run(Extent::of(&merge.runs).range, merge.is_filed);
            written += merged.bytes;
            shelf.replace(merged);
            shelf.merging.clear();
        }
        most = most.max(shelf.runs().len());
    }
    assert!(
        shelf.holes(end).is_empty() && most < 100 && written < 6000 * end,
        "{most} runs, {written} bytes for {end}"
    );
    shelf.add(run(end..end + 1, false));
    assert!(
        shelf.due_in_memory(Instant::now() + Duration::from_secs(10), false).is_some_and(|it| it.is_filed)
    );
}

/// An archive behind a link on which a read of more than a mebibyte times out.
#[derive(Debug)]
struct Narrow(FaultyDisk);

impl Archive for Narrow {
    fn put(&self, name: &str, file: &dyn DiskFile) -> io::Result<()> {
        self.0.put(name, file)
    }

    fn get(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        if bytes.end - bytes.start > 1 << 20 {
            Err(io::ErrorKind::TimedOut.into())
        } else {
            self.0.get(name, bytes)
        }
    }

    fn size_of(&self, name: &str) -> io::Result<Option<u64>> {
        self.0.size_of(name)
    }

    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.objects()
    }
}

#[test]
fn a_run_is_archived_over_a_narrow_link() {
    let file = epochal_storage::Disk::create(&FaultyDisk::new(0), "run").unwrap();
    file.write_at(0, &vec![7; 3 << 20]).unwrap();
    RunArchive::new(Arc::new(Narrow(FaultyDisk::new(0)))).upload("run", &*file, &|| false).unwrap();
}

/// Four stubs of a hundred entries each, and the objects of those.
fn stubs(index: &TempDir) -> (RunFolder, Vec<Arc<Run>>, Vec<std::path::PathBuf>) {
    let (folder, mut runs) = (with_archive(index), Vec::new());
    for entries in log(400, &mut SeededRng::seed_from_u64(7)).chunks(100) {
        let run = filed(&folder, &[run_after(&runs, entries)]);
        let Medium::File(file) = &run.source.medium else { unreachable!() };
        let object = folder.archive.as_ref().unwrap().upload(&run.source.name, &**file, &|| false).unwrap();
        folder.file(&run.extent, |sink| run.write_stub(object, sink, &|| false)).unwrap();
        runs.push(folder.run(&run.source.name).unwrap().into());
    }
    let objects = std::fs::read_dir(index.path().join("archive")).unwrap().map(|file| file.unwrap().path());
    let objects = Vec::from_iter(objects.filter(|path| !path.ends_with(epochal_archive::MARKER)));
    let of =
        |run: &Arc<Run>| objects.iter().find(|it| it.to_str().unwrap().contains(&run.source.name)).cloned();
    let objects = runs.iter().map(|run| of(run).unwrap()).collect();
    (folder, runs, objects)
}

#[test]
fn a_block_that_the_archive_has_changed_is_damage_although_its_checksum_is_good() {
    let index = TempDir::new().unwrap();
    let (_folder, runs, objects) = stubs(&index);
    let mut bytes = std::fs::read(&objects[0]).unwrap();
    let checksum = |body: &[u8]| xxhash_rust::xxh3::xxh3_64_with_seed(body, 0).to_le_bytes();
    let len = (1..).find(|&len| checksum(&bytes[..len]) == bytes[len..len + 8]).unwrap();
    bytes[len - 1] ^= 1;
    let good = checksum(&bytes[..len]);
    bytes[len..len + 8].copy_from_slice(&good);
    std::fs::write(&objects[0], bytes).unwrap();
    let first_block = |run: &Arc<Run>| {
        let whole = (0..).find_map(|account| run.of_account(account).unwrap()).unwrap();
        whole.source.bytes(super::table::Place { offset: 0, len: len as u32 + 8 }).is_ok()
    };
    assert_eq!([&runs[0], &runs[1]].map(first_block), [false, true]);
}

#[test]
fn all_the_stubs_whose_objects_are_gone_are_found_at_once() {
    let index = TempDir::new().unwrap();
    let (folder, runs, objects) = stubs(&index);
    [0, 2].into_iter().for_each(|nth| std::fs::remove_file(&objects[nth]).unwrap());
    assert_eq!(folder.orphaned_stubs().unwrap(), [0, 2].map(|nth| runs[nth].source.name.clone()));
}

#[test]
fn the_runs_of_another_network_are_set_aside_at_once_and_those_of_an_unknown_one_are_not() {
    let index = TempDir::new().unwrap();
    stubs(&index);
    let runs_under = |network| {
        RunFolder::claim(index.path(), epochal_protocol::NetworkId([network; 32])).unwrap();
        RunFolder::open(index.path(), None).unwrap().names(Series::Log).unwrap().len()
    };
    assert_eq!([1, 1, 2].map(runs_under), [4, 4, 0]);
}

#[test]
fn a_small_file_between_large_ones_goes_to_the_archive_in_its_turn_and_the_newest_does_not() {
    let (mut shelf, file) =
        (Shelf::new(Series::Log), epochal_storage::Disk::create(&FaultyDisk::new(0), "all").unwrap());
    for (start, bytes) in (1..).zip([900, 10, 900, 10]) {
        let mut run = RunWriter::new(extent(start..start + 1), Sink::default()).finish().unwrap();
        (run.bytes, run.source.medium) = (bytes, Medium::File(file.clone()));
        shelf.add(Arc::new(run));
    }
    assert!(std::iter::from_fn(|| shelf.claim_for_archive(500)).map(|run| run.range().start).eq([1, 2, 3]));
}

#[test]
fn a_run_that_the_archive_has_already_is_not_sent_again() {
    let (archive, file) =
        (FaultyDisk::new(0), epochal_storage::Disk::create(&FaultyDisk::new(0), "run").unwrap());
    file.write_at(0, &[7; 1000]).unwrap();
    let upload = || {
        RunArchive::new(Arc::new(archive.clone())).upload("run", &*file, &|| false).unwrap();
        archive.changes()
    };
    let first = upload();
    assert_eq!(upload(), first);
    assert!(archive.corrupt(&archive.objects().unwrap()[0].0, 5) && upload() > first);
}

#[test]
fn a_hole_that_cannot_be_filled_is_tried_ever_more_seldom_and_the_next_at_once() {
    let began = Instant::now();
    let (mut stuck, hour) = (Stuck::at(0, began), Duration::from_secs(3600));
    let ticks = (0..).map(|tick| crate::limits::INDEX_TICK * tick).take_while(|&time| time < hour);
    let tries = ticks.filter(|&time| stuck.may_try(5, began + time)).count();
    assert!((60..120).contains(&tries), "{tries} tries in an hour");
    assert!(stuck.may_try(6, began + hour));
}
