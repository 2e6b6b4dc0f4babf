//! Old history keeps its roots: today's ledger must compute what the first release did.
//!
//! `histories.lz4` holds random histories of every operation, accepted and refused, with blocks that were rolled back, and
//! the roots that 1b93e7e4 gave for each block. The log's root covers every entry, and so every receipt. **Never write it
//! again with newer code.** It was made in a checkout of 1b93e7e4, with `THIS` as the path of this folder:
//!
//! ```text
//! cp THIS/recording.rs THIS/large_blocks.rs crates/ledger/tests/rules && git apply THIS/recorder.patch
//! OUT=THIS/histories.lz4 cargo test -p epochal-ledger --test rules record_histories
//! ```

mod large_blocks;
mod recording;
mod signed_log;
mod version_2;
mod version_3;
mod version_4;

use std::collections::{BTreeMap, BTreeSet};

use epochal_ledger::{Genesis, share_hashing_within_pool};
use epochal_protocol::{Content, Entry, Outcome, codec};
use recording::{History, Roots, Step};

/// How many operations the first release had.
const OPERATIONS: usize = 32;

/// The histories, and the roots of the large blocks.
fn recorded() -> (Vec<History>, Vec<Roots>) {
    codec::decode(&lz4_flex::decompress_size_prepended(include_bytes!("histories.lz4")).unwrap()).unwrap()
}

fn genesis_of(history: &History) -> Genesis {
    serde_json::from_str(&history.genesis).unwrap()
}

/// Checks that the histories of a release whose newest protocol version was this give their roots, and returns their entries.
fn replay(histories: &[History], newest: u32) -> Vec<Entry> {
    let mut entries = Vec::new();
    for (nth, history) in histories.iter().enumerate() {
        let mut ledger = genesis_of(history).in_memory().unwrap().1;
        let mut versions = BTreeMap::new();
        for (at, step) in history.steps.iter().enumerate() {
            let (execution, roots) = match step {
                // That release's ledger went on under a version that it did not know. Its nodes stopped there.
                Step::Execute(epoch, ..) | Step::Recover(epoch, ..)
                    if versions.get(epoch) > Some(&newest) =>
                {
                    break;
                }
                Step::Execute(epoch, time, requests, roots) => {
                    (ledger.execute(*epoch, *time, requests), roots)
                }
                Step::Recover(epoch, time, keys, roots) => (ledger.recover(*epoch, *time, keys), roots),
                Step::Commit => {
                    ledger.commit().unwrap();
                    continue;
                }
                Step::RollBack => {
                    ledger.roll_back();
                    continue;
                }
            };
            let execution = execution.unwrap();
            assert_eq!(
                Roots::of(execution.ledger_head),
                *roots,
                "history {nth}, step {at}: {:?}",
                execution.entries
            );
            if let Some(Entry { epoch, content: Content::Close { next_version, .. }, .. }) =
                execution.entries.last()
            {
                versions.insert(epoch.next(), *next_version);
            }
            entries.extend(execution.entries);
        }
    }
    entries
}

#[test]
fn every_operation_gives_the_roots_of_the_first_release() {
    let entries = replay(&recorded().0, 1);
    let requests = || entries.iter().filter_map(Entry::request);
    let tags = BTreeSet::from_iter(requests().map(|(request, _)| codec::encode(&request.operation())[0]));
    assert_eq!(tags.len(), OPERATIONS);
    assert!(requests().any(|(_, outcome)| matches!(outcome, Outcome::BatchRefused(1.., _))));
}

#[test]
fn large_blocks_give_the_roots_of_the_first_release_with_any_threads_and_cache() {
    let (histories, roots) = recorded();
    let genesis = genesis_of(&histories[0]);
    for (threads, cache_bytes) in [(1, 64 << 20), (4, 64 << 20), (1, 1 << 20), (3, 1 << 20)] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads);
        let pool = pool.start_handler(|_| share_hashing_within_pool()).build().unwrap();
        let found = pool.install(|| large_blocks::run(&genesis, cache_bytes));
        assert_eq!(found, roots, "{threads} threads and a cache of {cache_bytes}");
    }
}
