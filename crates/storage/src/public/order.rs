//! The order in which a read tries the public archives: sound and quick ones first.
//!
//! The store has no clock, so it ranks archives by when their keeper's last finished round *began*. By the time a slow
//! archive has finished a round, the quick ones have finished later ones.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use parking_lot::Mutex;

/// Numbers the keepers' rounds, and remembers the last that each archive has passed.
#[derive(Default)]
pub struct ArchiveOrder(Mutex<Rounds>);

#[derive(Default)]
struct Rounds {
    begun: u64,
    /// By the archive's place among the options.
    passed: BTreeMap<usize, Option<u64>>,
}

impl ArchiveOrder {
    /// Gives the number of a round that is about to begin.
    pub fn begin_round(&self) -> u64 {
        let mut rounds = self.0.lock();
        rounds.begun += 1;
        rounds.begun
    }

    /// Notes the round that an archive has finished, or `None` if the archive is not sound.
    pub fn end_round(&self, archive: usize, round: Option<u64>) {
        self.0.lock().passed.insert(archive, round);
    }

    /// The places of so many archives, best first.
    pub fn ranked(&self, archives: usize) -> Vec<usize> {
        let (rounds, mut ranked) = (self.0.lock(), Vec::from_iter(0..archives));
        ranked.sort_by_key(|archive| Reverse(rounds.passed.get(archive).copied().flatten()));
        ranked
    }
}
