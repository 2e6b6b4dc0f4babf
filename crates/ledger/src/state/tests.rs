use std::collections::BTreeMap;
use std::time::Duration;

use epochal_protocol::codec;
use proptest::prelude::*;

use super::effects::EffectsWriter;
use super::*;

const TICK: Duration = Duration::from_millis(250);

fn record(value: u64) -> Record {
    let mut record = [0; 32];
    record[value as usize % 4 * 8..][..8].copy_from_slice(&value.to_le_bytes());
    record
}

fn empty_state(cache_pages: usize) -> (State, Arc<MemoryPages>) {
    let file = Arc::new(MemoryPages::new());
    (State::open(file.clone(), [], cache_pages * Cache::BYTES_PER_PAGE, Position(0)), file)
}

fn root_of(records: &BTreeMap<u64, Record>) -> Hash {
    let mut pages = BTreeMap::<PageIndex, Page>::new();
    for (&address, record) in records {
        let page = pages.entry(PageIndex::of(address)).or_insert([0; PAGE_BYTES]);
        page.as_chunks_mut().0[(address % RECORDS_PER_PAGE) as usize] = *record;
    }
    state_root(pages.iter().map(|(&index, page)| (index, page_hash(page))))
}

#[derive(Clone, Debug)]
enum Step {
    Execute(Vec<(u64, u64)>),
    Abandon(Vec<(u64, u64)>),
    RollBack,
    Commit,
    Prove(Vec<u64>),
    Serve(u64),
    Flush(u64),
    /// The flush in flight has reached the file in those words that these bits pick.
    Tear(u64),
    Flushed,
    /// As after a crash. The effects that the file may lack are applied to it first.
    Reopen,
}

fn address() -> impl Strategy<Value = u64> {
    let bases = [0, FIRST_ACCOUNT, FIRST_ACCOUNT + (5 << 32), 2 * FIRST_ACCOUNT - 400];
    (prop::sample::select(bases.to_vec()), 0..20u64).prop_map(|(base, at)| base + at * at + at % 2 * 38)
}

fn step() -> impl Strategy<Value = Step> {
    let writes = || prop::collection::vec((address(), 0..6u64), 0..12);
    prop_oneof![
        8 => writes().prop_map(Step::Execute),
        2 => writes().prop_map(Step::Abandon),
        2 => Just(Step::RollBack),
        6 => Just(Step::Commit),
        4 => prop::collection::vec(address(), 1..8).prop_map(Step::Prove),
        2 => address().prop_map(Step::Serve),
        4 => (0..350u64).prop_map(Step::Flush),
        2 => any::<u64>().prop_map(Step::Tear),
        4 => Just(Step::Flushed),
        1 => Just(Step::Reopen),
    ]
}

fn filed(file: &MemoryPages, index: PageIndex) -> Page {
    let mut page = [0; PAGE_BYTES];
    file.read(index, &mut page).unwrap();
    page
}

fn tear(file: &MemoryPages, flush: &Flush, bits: u64) {
    let read = |pages: &[_]| Ok::<_, Damage>(pages.iter().map(|&index| filed(file, index)).collect());
    for (index, new, _) in flush.whole_pages(read).unwrap() {
        let mut page = filed(file, index);
        let words = page.as_chunks_mut::<8>().0.iter_mut().zip(new.as_chunks().0).enumerate();
        words.filter(|(nth, _)| bits >> (nth % 64) & 1 == 1).for_each(|(_, (word, new))| *word = *new);
        file.insert(index, &page);
    }
}

/// The pages that the effects change, with those applied.
fn recovered_pages(file: &MemoryPages, effects: &[Effects]) -> BTreeMap<PageIndex, Page> {
    let mut pages = BTreeMap::new();
    for (index, offset, word) in effects.iter().flat_map(Effects::words) {
        pages.entry(index).or_insert_with(|| filed(file, index))[offset..][..8].copy_from_slice(&word);
    }
    pages
}

proptest! {
    #[test]
    fn agrees_with_a_map_and_recovers_from_the_file_and_the_effects(
        steps in prop::collection::vec(step(), 0..120),
        cache_pages in 1..16usize,
    ) {
        let (mut state, file) = empty_state(cache_pages);
        let mut versions = VecDeque::from([BTreeMap::new()]);
        let (mut log, mut committed, mut redo_from) = (Vec::new(), 0, 0);
        let (mut now, mut in_flight) = (Time(0), None);
        for step in steps {
            match step {
                Step::Execute(writes) => {
                    let mut version = versions.back().unwrap().clone();
                    state.prefetch(writes.iter().map(|write| write.0))?;
                    for (address, value) in writes {
                        let old = version.insert(address, record(value)).unwrap_or_default();
                        prop_assert_eq!(state.get(address)?, old);
                        state.put(address, record(value))?;
                    }
                    let (effects, root) = state.end_block();
                    prop_assert_eq!(root, root_of(&version));
                    versions.push_back(version);
                    log.push(effects);
                }
                Step::Abandon(writes) => {
                    for (address, value) in writes {
                        state.put(address, record(value))?;
                        let expected = versions[0].get(&address).copied().unwrap_or_default();
                        prop_assert_eq!(state.committed(address)?, expected);
                    }
                    state.abandon_block();
                }
                Step::RollBack if versions.len() > 1 => {
                    state.roll_back();
                    versions.pop_back();
                    log.pop();
                }
                Step::Commit if versions.len() > 1 => {
                    committed += 1;
                    state.commit(Position(committed as u64));
                    versions.pop_front();
                }
                Step::Prove(addresses) => {
                    let root = root_of(&versions[0]);
                    for (address, proof) in addresses.iter().zip(state.prove(&addresses)?) {
                        let expected = versions[0].get(address).copied().unwrap_or_default();
                        prop_assert_eq!(proof.record(*address, &root)?, expected);
                    }
                }
                Step::Serve(address) => {
                    let index = u32::try_from(PageIndex::of(address).0 / PAGES_PER_CHUNK as u64)?;
                    let (index, held) = (codec::decode(&codec::encode(&index))?, Held::default());
                    state.draft_chunk(index, &held).finish()?.verify(index, &held, &root_of(&versions[0]))?;
                }
                Step::Tear(bits) => in_flight.iter().for_each(|flush| tear(&file, flush, bits)),
                Step::Reopen => {
                    versions.truncate(1);
                    log.truncate(committed);
                    in_flight = None;
                    let (at, cache_bytes) = (Position(committed as u64), cache_pages * Cache::BYTES_PER_PAGE);
                    recovered_pages(&file, &log[redo_from..]).iter().for_each(|(&index, page)| file.insert(index, page));
                    redo_from = committed;
                    state = State::open(file.clone(), file.hashes(), cache_bytes, at);
                }
                Step::Flush(seconds) => {
                    now = now + Duration::from_secs(seconds);
                    in_flight = state.flush(now).or(in_flight);
                }
                Step::Flushed => {
                    if let Some(flush) = in_flight.take() {
                        file.write(&flush);
                        let filed = file.hashes();
                        prop_assert!(flush.pages.iter().all(|(page, _, hash)| filed.contains(&(*page, *hash))));
                        redo_from = flush.redo_from.map_or(redo_from, |from| from.0 as usize);
                        state.flushed(flush.done());
                    }
                }
                Step::RollBack | Step::Commit => {}
            }
            prop_assert_eq!(state.committed_root(), root_of(&versions[0]));
        }

        recovered_pages(&file, &log[redo_from..committed]).iter().for_each(|(&index, page)| file.insert(index, page));
        prop_assert_eq!(state_root(file.hashes()), root_of(&versions[0]));
    }
}

#[test]
fn a_write_that_changes_nothing_has_no_effect() {
    let (mut state, _) = empty_state(4);
    state.put(7, record(1)).unwrap();
    state.put(7, record(0)).unwrap();
    let (effects, root) = state.end_block();
    assert_eq!((effects.extend_hash(Position(0), &Hash::ZERO), root), (Hash::ZERO, state_root([])));
}

#[test]
fn a_page_that_differs_from_its_hash_is_damage() {
    let file = Arc::new(MemoryPages::new());
    file.insert(PageIndex(3), &[1; PAGE_BYTES]);
    let mut state = State::open(file.clone(), file.hashes(), 1 << 20, Position(0));
    file.insert(PageIndex(3), &[2; PAGE_BYTES]);
    assert!(state.get(3 * RECORDS_PER_PAGE).is_err());
    assert!(state.prove(&[3 * RECORDS_PER_PAGE]).is_err());
}

#[test]
fn a_page_that_was_changed_while_it_was_shed_is_damage() {
    let (mut state, file) = empty_state(1);
    state.put(0, record(1)).unwrap();
    state.end_block();
    file.insert(PageIndex(0), &[2; PAGE_BYTES]);
    assert!(state.get(0).is_err());
}

/// Commits a block each tick for five cycles. Gives the pages written, and the most ticks left to redo.
fn churn(state: &mut State, file: &MemoryPages, pages: u64, mut each: impl FnMut(&State)) -> (usize, u64) {
    let (mut written, mut redo_from, mut longest_redo) = (0, 0, 0);
    for tick in 1..=6000 {
        for write in tick * 8..tick * 8 + 8 {
            state.put(FIRST_ACCOUNT + write * 7919 % pages * RECORDS_PER_PAGE, record(write)).unwrap();
        }
        state.end_block();
        state.commit(Position(tick));
        while let Some(flush) = state.flush(Time(0) + TICK * tick as u32) {
            file.write(&flush);
            written += flush.pages.len();
            redo_from = flush.redo_from.map_or(redo_from, |from| from.0);
            state.flushed(flush.done());
        }
        longest_redo = longest_redo.max(tick - redo_from);
        each(state);
    }
    (written, longest_redo)
}

#[test]
fn a_hot_page_is_written_once_a_lap_and_redo_is_about_a_lap() {
    let (mut state, file) = empty_state(4000);
    let (written, longest_redo) = churn(&mut state, &file, 2000, |_| {});
    assert!(written <= 5 * 2000, "{written} pages");
    assert!(TICK * (longest_redo as u32) < Duration::from_secs(375), "{longest_redo} ticks");
}

#[test]
fn a_small_cache_stays_small_by_flushing_sooner() {
    let (mut state, file) = empty_state(200);
    churn(&mut state, &file, 2000, |state| assert!(state.cached_and_dirty_pages().0 <= 200));
}

#[test]
fn a_disk_that_falls_behind_congests_the_state_until_it_catches_up() {
    let (mut state, file) = empty_state(200);
    (0..30_000).for_each(|page| state.put(page * RECORDS_PER_PAGE, record(1)).unwrap());
    state.end_block();
    assert!(!state.is_congested(), "no flush could relieve speculative pages");
    state.commit(Position(1));
    assert!(state.is_congested());
    while let Some(flush) = state.flush(Time(0)) {
        file.write(&flush);
        state.flushed(flush.done());
    }
    assert!(!state.is_congested());
    assert!(state.cached_and_dirty_pages().0 <= 200);
}

#[test]
fn blocks_that_keep_to_their_room_cannot_fill_memory_and_get_it_back() {
    let pages = Arc::new(MemoryPages::new());
    let mut state = State::open(pages.clone(), [], 1 << 20, Position(0));
    let (at_first, mut next, mut blocks) = (state.room_for_block(), 0, 0);
    while state.room_for_block() > 0 {
        for _ in 0..state.room_for_block() {
            state.put(FIRST_ACCOUNT + next * RECORDS_PER_PAGE, [1; 32]).unwrap();
            next += 1;
        }
        state.end_block();
        blocks += 1;
        assert!(state.cached_and_dirty_pages().0 * PAGE_BYTES <= 1 << 20);
        assert!(next < 30_000, "shed pages have a bound too");
    }
    assert!(next > 20_000, "only {next} pages may be in flight");

    (1..=blocks).for_each(|at| state.commit(Position(at)));
    assert!(state.is_congested());
    while let Some(flush) = state.flush(Time(0)) {
        pages.write(&flush);
        state.flushed(flush.done());
    }
    assert_eq!(state.room_for_block(), at_first);
}

#[test]
fn a_few_shed_pages_that_changed_throughout_are_flushed_to_make_room() {
    let (mut state, file) = empty_state(1400);
    let at_first = state.room_for_block();
    (0..1200 * RECORDS_PER_PAGE).for_each(|address| state.put(address, record(1)).unwrap());
    state.end_block();
    state.commit(Position(1));
    // A block that is abandoned pushes the dirty pages out.
    (0..1400).for_each(|page| state.put(FIRST_ACCOUNT + page * RECORDS_PER_PAGE, record(1)).unwrap());
    state.end_block();
    state.roll_back();
    assert!(state.room_for_block() < at_first);

    while let Some(flush) = state.flush(Time(0)) {
        file.write(&flush);
        state.flushed(flush.done());
    }
    assert_eq!(state.room_for_block(), at_first);
}

/// Large blocks, of which one is rolled back. Returns the effects and root of each.
fn large_blocks() -> Vec<(Effects, Hash)> {
    let ((mut state, _), mut records, mut results) = (empty_state(1 << 16), BTreeMap::new(), Vec::new());
    for block in 1..=3_u64 {
        let before = records.clone();
        for nth in 0..6000 {
            let address = FIRST_ACCOUNT + (nth * nth + block).wrapping_mul(2_654_435_761) % 400_000;
            state.put(address, record(nth % 50)).unwrap();
            records.insert(address, record(nth % 50));
        }
        let (effects, root) = state.end_block();
        let mut expected = EffectsWriter::with_room_for(0);
        for (&address, new) in &records {
            expected.note(address, &before.get(&address).copied().unwrap_or_default(), new);
        }
        assert_eq!((&effects, root), (&expected.finish(), root_of(&records)));
        results.push((effects, root));
        if block == 2 {
            state.roll_back();
            records = before;
        }
        assert_eq!(state.size.pages, state.merkle.lock().tree.occupied(PageIndex(0)).count() as u64);
    }
    results
}

#[test]
fn a_block_that_is_hashed_by_several_threads_has_the_same_effects_and_root() {
    let pool =
        rayon::ThreadPoolBuilder::new().num_threads(3).start_handler(|_| crate::share_hashing_within_pool());
    assert_eq!(pool.build().unwrap().install(large_blocks), large_blocks());
}

#[test]
fn a_run_of_records_is_read_whole_across_pages_that_were_evicted() {
    let mut state = State::open(Arc::new(MemoryPages::new()), [], 0, Position(0));
    (0..400).for_each(|address| state.put(address, record(address)).unwrap());
    state.end_block();
    for (first, len) in [(0, 0), (120, 8), (125, 8), (100, 300)] {
        let mut run = vec![Record::default(); len];
        state.get_run(first, &mut run).unwrap();
        assert_eq!(run, Vec::from_iter((first..).take(len).map(record)));
    }
}
