//! Public archives: what is published, what is believed, and what a node may then forget.

use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};

use epochal_ledger::{HistoryPolicy, NamedArchive};
use epochal_protocol::Position;
use epochal_storage::{
    Archive, ArchiveReport, Disk, DiskFile, FaultyDisk, Lane, Options, PublicArchive, Store, Task, TaskResult,
};

use crate::archive::{archived, pruning};
use crate::archive_loss::Flaky;
use crate::chain::{BLOCKS, CHAIN};
use crate::node::{Node, finished};

const VOLUME_ENTRIES: u64 = 16;

pub fn with_public(archives: &[FaultyDisk], is_published_to: bool, options: Options) -> Options {
    let public = |(nth, disk): (usize, &FaultyDisk)| PublicArchive {
        name: nth.to_string(),
        archive: Arc::new(disk.clone()),
        is_published_to,
    };
    let public_archives = archives.iter().enumerate().map(public).collect();
    Options { public_archives, volume_level: VOLUME_ENTRIES.ilog2(), forget_pruned: true, ..options }
}

/// The ledger names every archive of these tests, and a quorum has checked them all this far.
pub fn checked_through(checked: Position) -> Task<u64> {
    let archives =
        ["0", "1", "third", "stuck"].map(|name| NamedArchive { checked, ..NamedArchive::at(name) });
    Task::Policy(HistoryPolicy { archives: archives.into(), ..HistoryPolicy::default() })
}

/// Does one round for each archive, and says whether any has more to do.
fn tend_each(store: &Store) -> bool {
    (0..store.public_archives()).filter(|&nth| store.tend_public_archive(nth).unwrap()).count() > 0
}

/// Lets the node look at the archives for so many seconds' worth of rounds, and returns its last report.
pub fn tend(node: &mut Node, archived: Position, rounds: usize) -> Option<ArchiveReport> {
    let mut last = None;
    for _ in 0..rounds {
        for result in node.run(Lane::Background, vec![checked_through(archived)]).unwrap() {
            if let TaskResult::Archives(report) = result {
                last = Some(report);
            }
        }
        while tend_each(&node.store) {}
    }
    last
}

pub fn volumes(archive: &FaultyDisk) -> Vec<String> {
    archive.list().unwrap().into_iter().filter(|name| name.starts_with("volume-")).collect()
}

fn count(disk: &FaultyDisk, part: &str) -> usize {
    disk.list().unwrap().iter().filter(|name| name.contains(part)).count()
}

/// A node that has published the whole chain to two archives and forgotten its pruned segments, with its options.
pub fn forgetful(archives: &[FaultyDisk; 2]) -> (FaultyDisk, Options, Position) {
    let (disk, own, end) = (finished(), FaultyDisk::new(0), CHAIN.ledger_head(BLOCKS - 3).position);
    archived(&disk, pruning(&own)).unwrap();
    let manifests = count(&disk, ".manifest");
    let mut node = Node::open_with(&disk, with_public(archives, true, pruning(&own))).unwrap();
    assert!(tend(&mut node, Position(0), 3).unwrap().checked >= Some(end));
    assert_eq!(count(&disk, ".manifest"), manifests, "nothing is forgotten on this node's word alone");
    assert_eq!(tend(&mut node, end, 3).unwrap().exempt.0, end.0 - end.0 % VOLUME_ENTRIES);
    assert!(count(&disk, ".manifest") < manifests / 2);
    (disk, with_public(archives, false, pruning(&own)), end)
}

/// How many entries are served. All that are must be true.
pub fn served(node: &mut Node) -> u64 {
    let head = CHAIN.ledger_head(BLOCKS);
    let pages = (1..=head.position.0).filter_map(|from| Some((from, node.read(from, head.position, 21)?)));
    let verify = |(from, page): &(u64, epochal_protocol::ProvedEntries)| {
        page.verify(&head).unwrap();
        assert_eq!(page.entries[0].position, Position(*from));
    };
    pages.inspect(verify).count() as u64
}

#[test]
fn a_node_that_has_forgotten_old_segments_proves_every_entry_from_either_archive() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, options, end) = forgetful(&archives);
    for kept in &options.public_archives {
        let mut node =
            Node::open_with(&disk, Options { public_archives: vec![kept.clone()], ..options.clone() })
                .unwrap();
        assert_eq!(served(&mut node), CHAIN.ledger_head(BLOCKS).position.0);
        assert_eq!(tend(&mut node, end, 3).unwrap().checked, None);
        assert_eq!(node.gap.map(|gap| gap.start), Some(Position(1)), "one archive is not enough to rely on");
    }
}

#[test]
fn a_member_vouches_for_no_volume_that_lacks_its_parity_or_its_bridge() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (.., end) = forgetful(&archives);
    let second = &volumes(&archives[0])[1];
    for name in [format!("parity-{second}"), second.replace("volume", "bridge")] {
        archives[0].rename(&name, "aside").unwrap();
        let mut member =
            Node::open_with(&finished(), with_public(&archives, false, crate::node::options())).unwrap();
        let checked = tend(&mut member, Position(0), 3).unwrap().checked;
        assert_eq!(checked, Some(Position(2 * VOLUME_ENTRIES - 1)), "{name} is missing");
        archives[0].rename("aside", &name).unwrap();
        assert!(tend(&mut member, Position(0), 3).unwrap().checked >= Some(end));
    }
}

#[test]
fn no_corrupt_byte_of_a_volume_is_ever_served() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, options, _) = forgetful(&archives);
    let name = &volumes(&archives[0])[1];
    let (head, size) = (CHAIN.ledger_head(BLOCKS), archives[0].open(name).unwrap().unwrap().size().unwrap());
    for offset in (0..16 + 220).chain((16 + 2200..size).step_by(37)) {
        let spoilt = archives[0].copy(0);
        assert!(spoilt.corrupt(name, offset));
        let mut node = Node::open_with(
            &disk.copy(0),
            with_public(&[spoilt, archives[1].clone()], false, options.clone()),
        )
        .unwrap();
        for from in [1, VOLUME_ENTRIES + 1, VOLUME_ENTRIES + 7] {
            node.read(from, head.position, 21).expect("the other archive has it").verify(&head).unwrap();
        }
    }
}

#[test]
fn a_lost_volume_or_an_outage_opens_the_gap_until_two_archives_are_sound_again() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, mut options, end) = forgetful(&archives);
    let flaky = Flaky::new(&archives[1]);
    options.public_archives[1].archive = flaky.clone();
    let mut node = Node::open_with(&disk, options).unwrap();
    assert_eq!((tend(&mut node, end, 3).unwrap().sound, node.gap.clone()), (2, None));

    let name = &volumes(&archives[0])[0];
    archives[0].rename(name, "aside").unwrap();
    let report = tend(&mut node, end, 400).unwrap();
    assert_eq!((report.sound, report.damaged, report.checked), (1, 1, None));
    assert_eq!(node.gap.clone().map(|gap| gap.start), Some(Position(1)));

    archives[0].rename("aside", name).unwrap();
    assert_eq!((tend(&mut node, end, 5).unwrap().sound, node.gap.clone()), (2, None));

    flaky.is_down.store(true, Relaxed);
    let report = tend(&mut node, end, 3).unwrap();
    assert_eq!((report.checked, report.damaged), (None, 0));
    assert_eq!(
        node.gap.clone().map(|gap| gap.start),
        Some(Position(1)),
        "leavers would wait for the archive"
    );
    flaky.is_down.store(false, Relaxed);
    assert_eq!((tend(&mut node, end, 3).unwrap().sound, node.gap), (2, None));
}

/// The replica may take a turn between any two results. If it then knew of no gap and of nothing that is left to the
/// archives, it would vouch for a history that it does not hold, just as the archives are found to have lost some.
#[test]
fn a_node_that_lacks_old_entries_never_seems_to_hold_them_all() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, options, end) = forgetful(&archives);
    let node = Node::open_with(&disk, options).unwrap();
    let (name, mut has_gap, mut exempt) = (&volumes(&archives[0])[0], node.gap.is_some(), Position(0));
    let mut has_found_loss = false;
    for round in 0..400 {
        if round == 3 {
            archives[0].rename(name, "aside").unwrap();
        }
        let mut results = Vec::new();
        node.store
            .run::<u64>(Lane::Background, vec![checked_through(end)], |result| results.push(result))
            .unwrap();
        for result in results {
            match result {
                TaskResult::Archives(report) => {
                    exempt = report.exempt;
                    has_found_loss |= report.damaged > 0;
                }
                TaskResult::Gaps(gaps) => has_gap = !gaps.is_empty(),
                _ => {}
            }
            assert!(has_gap || exempt > Position(0), "in round {round}");
        }
        while tend_each(&node.store) {}
    }
    assert!(has_found_loss);
}

/// An archive that never admits a loss. Asked for an object that it lacks, it fails as if it could not be reached.
#[derive(Debug)]
struct Evasive(Arc<dyn Archive>);

impl Archive for Evasive {
    fn put(&self, name: &str, file: &dyn DiskFile) -> io::Result<()> {
        self.0.put(name, file)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.size_of(name)?;
        self.0.get(name, range)
    }

    fn size_of(&self, name: &str) -> io::Result<Option<u64>> {
        self.0.size_of(name)?.map(Some).ok_or_else(|| io::Error::other("403 Forbidden"))
    }

    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.objects()
    }
}

#[test]
fn an_archive_cannot_pass_by_answering_only_the_samples_that_it_holds() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, mut options, end) = forgetful(&archives);
    options.public_archives[1].archive = Arc::new(Evasive(Arc::new(archives[1].clone())));
    let names =
        Vec::from_iter((0..end.0 / VOLUME_ENTRIES).step_by(2).map(|nth| format!("volume-4-{nth:012}")));
    names.iter().for_each(|name| archives[1].rename(name, &format!("aside-{name}")).unwrap());

    let mut node = Node::open_with(&disk, options).unwrap();
    for round in 0..400 {
        let checked = tend(&mut node, end, 1).and_then(|report| report.checked);
        assert_eq!(checked, None, "in round {round} it passed with half of its volumes gone");
    }

    names.iter().for_each(|name| archives[1].rename(&format!("aside-{name}"), name).unwrap());
    assert!(tend(&mut node, end, 3).unwrap().checked >= Some(end));
}

/// An archive can lose volumes while its publisher is down. Samples would take as long to find them as the log took to grow.
#[test]
fn a_publisher_uploads_the_volumes_that_the_archived_position_passed_without_it() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, mut options, end) = forgetful(&archives);
    let third = archives[0].copy(0);
    let missed = format!("volume-4-{:012}", end.0 / VOLUME_ENTRIES - 2);
    third.remove(&missed).unwrap();
    options.public_archives.push(PublicArchive {
        name: "third".into(),
        archive: Arc::new(third.clone()),
        is_published_to: true,
    });

    // One round draws one sample, which seldom falls in the missed volume.
    for salt in 0..8 {
        let mut node = Node::open_with(&disk.copy(0), Options { salt, ..options.clone() }).unwrap();
        node.run(Lane::Background, vec![checked_through(end)]).unwrap();
        (0..2).for_each(|_| _ = tend_each(&node.store));
        assert!(volumes(&third).contains(&missed), "with salt {salt}");
        third.remove(&missed).unwrap();
    }
}

#[test]
fn a_lost_volume_is_remembered_through_a_power_loss_until_it_is_back() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, options, end) = forgetful(&archives);
    let name = &volumes(&archives[0])[0];
    archives[0].rename(name, "aside").unwrap();
    assert_eq!(tend(&mut Node::open_with(&disk, options.clone()).unwrap(), end, 400).unwrap().damaged, 1);

    disk.lose_power();
    let mut node = Node::open_with(&disk, options.clone()).unwrap();
    node.run(Lane::Background, vec![checked_through(end)]).unwrap();
    assert_eq!(
        node.gap.clone().map(|gap| gap.start),
        Some(Position(1)),
        "it relies on the archive before any sample"
    );

    archives[0].rename("aside", name).unwrap();
    assert_eq!(tend(&mut node, end, 3).unwrap().sound, 2);
    let mut node = Node::open_with(&disk, options).unwrap();
    node.run(Lane::Background, vec![checked_through(end)]).unwrap();
    assert_eq!(node.gap, None);
}

/// A node that has forgotten old segments proves a sample with the headers of later volumes. If it blamed the sampled
/// volume, it would find that one sound a second later, and forget the loss.
#[test]
fn a_false_header_is_blamed_on_its_own_volume_and_not_on_the_samples_that_it_spoils() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, options, end) = forgetful(&archives);
    // This is in the root of the last group, from which the proof of every earlier entry takes a node.
    assert!(archives[0].corrupt("volume-4-000000000007", 16 + 4 + 3 * 32 + 4 + 3 * 40));
    for salt in 0..8 {
        let disk = disk.copy(0);
        let mut node = Node::open_with(&disk, Options { salt, ..options.clone() }).unwrap();
        node.run(Lane::Background, vec![checked_through(end)]).unwrap();
        let loss = (0..400).find_map(|_| {
            tend_each(&node.store);
            disk.list().unwrap().into_iter().find(|name| name.starts_with("lost-volume-"))
        });
        assert_eq!(loss.as_deref().and_then(|name| name.rsplit('-').next()), Some("7"), "with salt {salt}");
    }
}

/// An archive that announces each call, and answers none until the sender of `release` is dropped.
#[derive(Debug)]
struct Stuck {
    called: mpsc::Sender<()>,
    release: std::sync::Mutex<mpsc::Receiver<()>>,
    calls: AtomicUsize,
}

impl Stuck {
    fn wait<T>(&self) -> io::Result<T> {
        _ = self.called.send(());
        // Only the first call waits, so that a test which makes a second fails and does not hang.
        if self.calls.fetch_add(1, Relaxed) == 0 {
            _ = self.release.lock().unwrap().recv();
        }
        Err(io::ErrorKind::TimedOut.into())
    }
}

impl Archive for Stuck {
    fn put(&self, _: &str, _: &dyn DiskFile) -> io::Result<()> {
        self.wait()
    }

    fn get(&self, _: &str, _: Range<u64>) -> io::Result<Vec<u8>> {
        self.wait()
    }

    fn size_of(&self, _: &str) -> io::Result<Option<u64>> {
        self.wait()
    }

    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        self.wait()
    }
}

#[test]
fn an_archive_that_does_not_answer_delays_neither_the_comparison_of_the_others_nor_reads() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, mut options, end) = forgetful(&archives);
    let ((called, calls), (release, released)) = (mpsc::channel(), mpsc::channel());
    let stuck = Arc::new(Stuck { called, release: released.into(), calls: AtomicUsize::new(0) });
    let first = PublicArchive { name: "stuck".into(), archive: stuck.clone(), is_published_to: false };
    options.public_archives.insert(0, first);
    let store = Node::open_with(&disk, options).unwrap().store;
    store.run::<u64>(Lane::Background, vec![checked_through(end)], drop).unwrap();

    let mut results = Vec::new();
    std::thread::scope(|scope| {
        let _release = release;
        scope.spawn(|| store.tend_public_archive(0).unwrap());
        calls.recv().unwrap();
        for nth in [1, 2] {
            while store.tend_public_archive(nth).unwrap() {}
        }
        store.run::<u64>(Lane::Background, Vec::new(), |result| results.push(result)).unwrap();
        let read = Task::ReadEntries { requester: 0, from: Position(1), under: end, limit: 1, max_bytes: 0 };
        store.run::<u64>(Lane::Read, vec![read], |result| results.push(result)).unwrap();
    });
    assert!(matches!(
        &results[..],
        [TaskResult::Archives(report), TaskResult::Entries { proved: Some(_), .. }] if report.checked >= Some(end)
    ));
    assert_eq!(stuck.calls.load(Relaxed), 1);
}

fn finds_every_receipt(node: &mut Node) -> bool {
    let head = CHAIN.ledger_head(BLOCKS);
    let requests = CHAIN.entries.iter().filter_map(|entry| Some((entry, entry.request()?.0.id())));
    requests.filter(|(_, id)| !matches!(id.sender, epochal_protocol::Sender::Node(_))).all(|(entry, id)| {
        let receipt = node.receipt(id, BLOCKS).inspect(|receipt| receipt.verify(&head).unwrap());
        receipt.inspect(|receipt| assert_eq!(receipt.entry, *entry)).is_some()
    })
}

#[test]
fn a_forgotten_receipt_is_found_by_its_request_though_one_archives_indexes_are_lost_or_false() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, options, end) = forgetful(&archives);
    let indexes =
        Vec::from_iter(archives[0].list().unwrap().into_iter().filter(|name| name.ends_with(".requests")));
    assert!(indexes.iter().any(|name| name.starts_with("volumes-4-1-")), "no run is long enough");
    let mut node = Node::open_with(&disk, options.clone()).unwrap();
    node.run(Lane::Background, vec![checked_through(end)]).unwrap();
    assert!(finds_every_receipt(&mut node));

    // Each takes the place of the one before, and the last is gone.
    indexes.windows(2).for_each(|pair| archives[0].rename(&pair[1], &pair[0]).unwrap());
    assert!(archives[0].corrupt(&indexes[1], 40));
    assert!(finds_every_receipt(&mut node));
    indexes.iter().for_each(|name| archives[1].remove(name).unwrap());
    assert!(!finds_every_receipt(&mut node));

    // Its publisher restores them.
    let mut publisher = Node::open_with(&disk.copy(0), with_public(&archives, true, options)).unwrap();
    tend(&mut publisher, end, 5);
    assert!(finds_every_receipt(&mut node));
}

/// An index begins with a frame of 40 bytes, whose last eight are the offset of its head. A checksum keeps out no liar.
#[test]
fn an_index_that_points_far_beyond_its_end_stops_no_node() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, options, end) = forgetful(&archives);
    let mut node = Node::open_with(&disk, options).unwrap();
    node.run(Lane::Background, vec![checked_through(end)]).unwrap();
    for offset in [1 << 40, u64::MAX - 32, u64::MAX] {
        for name in archives[0].list().unwrap().iter().filter(|name| name.ends_with(".requests")) {
            let mut frame = archives[0].get(name, 0..40).unwrap();
            frame[32..].copy_from_slice(&offset.to_le_bytes());
            let marker = u64::from_le_bytes(*frame.first_chunk().unwrap());
            let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&frame[16..], marker);
            frame[8..16].copy_from_slice(&checksum.to_le_bytes());
            archives[0].open(name).unwrap().unwrap().write_at(0, &frame).unwrap();
        }
        assert!(finds_every_receipt(&mut node));
    }
}

#[test]
fn a_publisher_replaces_an_index_that_has_rotted() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, options, end) = forgetful(&archives);
    for archive in &archives {
        let names = archive.list().unwrap();
        names
            .iter()
            .filter(|name| name.ends_with(".requests"))
            .for_each(|it| assert!(archive.corrupt(it, 40)));
    }
    let mut publisher = Node::open_with(&disk, with_public(&archives, true, options)).unwrap();
    tend(&mut publisher, end, 400);
    assert!(finds_every_receipt(&mut publisher));
}

/// An archive whose every index is large, and is one frame from end to end. It counts what it sends of them.
#[derive(Debug)]
struct Bloated(FaultyDisk, AtomicUsize);

impl Bloated {
    const BYTES: u64 = 32 << 20;
}

impl Archive for Bloated {
    fn put(&self, name: &str, file: &dyn DiskFile) -> io::Result<()> {
        self.0.put(name, file)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        if !name.ends_with(".requests") {
            return self.0.get(name, range);
        }
        let mut bytes = vec![0; (range.end - range.start) as usize];
        if range.start == 0 {
            bytes[..32].copy_from_slice(&self.0.get(name, 0..32)?);
            bytes[24..28].copy_from_slice(&(Self::BYTES as u32 - 32).to_le_bytes());
        }
        self.1.fetch_add(bytes.len(), Relaxed);
        Ok(bytes)
    }

    fn size_of(&self, name: &str) -> io::Result<Option<u64>> {
        Ok(self.0.size_of(name)?.map(|size| if name.ends_with(".requests") { Self::BYTES } else { size }))
    }

    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.objects()
    }
}

#[test]
fn a_lying_archive_costs_a_search_no_more_than_the_largest_index() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, mut options, end) = forgetful(&archives);
    let liar = Arc::new(Bloated(archives[0].clone(), AtomicUsize::new(0)));
    options.public_archives[0].archive = liar.clone();
    let mut node = Node::open_with(&disk, options).unwrap();
    node.run(Lane::Background, vec![checked_through(end)]).unwrap();
    let mut ids = CHAIN.entries.iter().filter_map(|entry| Some(entry.request()?.0.id()));
    let oldest = ids.find(|id| !matches!(id.sender, epochal_protocol::Sender::Node(_))).unwrap();
    assert!(node.receipt(oldest, BLOCKS).is_some());
    assert!(liar.1.load(Relaxed) <= 256 << 20, "it sent {} MiB", liar.1.load(Relaxed) >> 20);
}

/// An archive that says that every index is missing, so that each run is searched part by part. It counts the questions.
#[derive(Debug)]
struct Indexless(FaultyDisk, AtomicUsize);

impl Archive for Indexless {
    fn put(&self, name: &str, file: &dyn DiskFile) -> io::Result<()> {
        self.0.put(name, file)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.0.get(name, range)
    }

    fn size_of(&self, name: &str) -> io::Result<Option<u64>> {
        let is_index = name.ends_with(".requests");
        self.1.fetch_add(usize::from(is_index), Relaxed);
        Ok(self.0.size_of(name)?.filter(|_| !is_index))
    }

    fn objects(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.objects()
    }
}

/// A liar may take five seconds over each question.
#[test]
fn a_lying_archive_that_is_asked_first_has_one_turn_before_a_true_one() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, mut options, _) = forgetful(&archives);
    let end = CHAIN.ledger_head(BLOCKS).position;
    assert!(end.0 > 17 * VOLUME_ENTRIES, "one turn would take in every index");
    let liar = Arc::new(Indexless(archives[0].clone(), AtomicUsize::new(0)));
    options.public_archives[0].archive = liar.clone();
    let mut node = Node::open_with(&disk, options).unwrap();
    node.run(Lane::Background, vec![checked_through(end)]).unwrap();
    let id = CHAIN.entries[5 * VOLUME_ENTRIES as usize].request().unwrap().0.id();
    assert!(node.receipt(id, BLOCKS).is_some());
    assert_eq!(liar.1.load(Relaxed), 16);
}
