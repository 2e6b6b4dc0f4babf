//! A client's records by their tags: the latest in memory, and the rest in [runs](super::run) that are merged four at a time.
//!
//! The runs' names mean nothing. Each says which records it has, and a start uses those that follow each other from the first record.

use std::cmp::Reverse;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use epochal_protocol::{KeyTag, NetworkId};
use foldhash::HashMap;

use super::chunk::Tip;
use super::run::{Entry, Run, Span, number_of};

/// So many neighbouring runs of one size are merged.
const FAN_IN: usize = 4;

#[derive(Default)]
pub struct Index {
    recent: HashMap<u128, u64>,
    /// The oldest is first.
    runs: Vec<Arc<Run>>,
}

impl Index {
    /// Opens as many of a network's runs as follow each other, and deletes every other file.
    pub fn open(folder: &Path, network: NetworkId) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let paths = fs::read_dir(folder)?.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?;
        let is_run = |path: &&std::path::PathBuf| path.extension().is_some_and(|it| it == Run::EXTENSION);
        let open = |path| {
            Run::open(path).inspect_err(|error| tracing::warn!(%error, "a part of the index is lost")).ok()
        };
        let mut found = Vec::from_iter(paths.iter().filter(is_run).cloned().filter_map(open));
        found.sort_by_key(|run| (run.span().before.chain.count, Reverse(run.span().records())));
        let (mut index, mut tip) = (Self::default(), Tip::EMPTY);
        for run in found {
            if run.span().network == network && run.span().before == tip {
                tip = run.span().after;
                index.runs.push(run.into());
            }
        }
        let is_unused = |path: &&std::path::PathBuf| index.runs.iter().all(|run| run.path() != *path);
        paths.iter().filter(is_unused).try_for_each(fs::remove_file)?;
        Ok(index)
    }

    /// The last run's span.
    pub fn last_span(&self) -> Option<Span> {
        self.runs.last().map(|run| *run.span())
    }

    pub fn get(&self, tag: &KeyTag) -> io::Result<Option<u64>> {
        let tag = number_of(tag);
        match self.recent.get(&tag) {
            Some(&sequence) => Ok(Some(sequence)),
            None => self.runs.iter().find_map(|run| run.get(tag).transpose()).transpose(),
        }
    }

    pub fn add(&mut self, tag: &KeyTag, sequence: u64) {
        self.recent.entry(number_of(tag)).or_insert(sequence);
    }

    /// The entries that no run has.
    pub fn recent(&self) -> Vec<Entry> {
        self.recent.iter().map(|(&tag, &sequence)| (tag, sequence)).collect()
    }

    /// Takes a run that has just those.
    pub fn on_written(&mut self, run: Run) {
        self.runs.push(run.into());
        self.recent.clear();
    }

    /// The runs that should be merged next.
    pub fn due_for_merging(&self) -> Option<Vec<Arc<Run>>> {
        let is_even =
            |runs: &&[Arc<Run>]| runs.iter().all(|run| run.span().records() == runs[0].span().records());
        self.runs.windows(FAN_IN).find(is_even).map(Vec::from)
    }

    /// Puts a merged run in place of its parts, and returns the runs that are now of no use.
    pub fn on_merged(&mut self, merged: Run) -> Vec<Arc<Run>> {
        let Span { before, after, .. } = *merged.span();
        let is_made_of =
            |runs: &[Arc<Run>]| runs[0].span().before == before && runs[FAN_IN - 1].span().after == after;
        match self.runs.windows(FAN_IN).position(is_made_of) {
            Some(first) => self.runs.splice(first..first + FAN_IN, [merged.into()]).collect(),
            None => vec![merged.into()],
        }
    }

    pub fn into_runs(self) -> Vec<Arc<Run>> {
        self.runs
    }
}

/// Writes one run with all the entries of these neighbours.
pub fn merge(folder: &Path, runs: &[Arc<Run>]) -> io::Result<Run> {
    let span = Span { before: runs[0].span().before, ..*runs[runs.len() - 1].span() };
    let mut sources = Vec::from_iter(runs.iter().map(|run| run.entries().peekable()));
    let lowest = || {
        // An error comes first.
        let heads = sources
            .iter_mut()
            .enumerate()
            .filter_map(|(nth, it)| Some((it.peek()?.as_ref().ok().copied(), nth)));
        let (_, nth) = heads.min()?;
        sources[nth].next()
    };
    Run::write(folder, span, std::iter::from_fn(lowest))
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{Hash, KeyChain};
    use tempfile::TempDir;

    use super::*;
    use crate::tag::digest;

    const PER_RUN: u64 = 500;

    fn tag(number: u64) -> KeyTag {
        KeyTag(digest(&number))
    }

    fn tip(count: u64) -> Tip {
        if count == 0 {
            Tip::EMPTY
        } else {
            Tip { chain: KeyChain { count, digest: Hash(digest(&count)) }, ..Tip::EMPTY }
        }
    }

    /// An index of so many runs' worth of keys, each of which was used by the sequence with its number.
    fn filled(folder: &Path, runs: u64) -> Index {
        let mut index = Index::open(folder, NetworkId::ZERO).unwrap();
        for first in (0..runs).map(|nth| nth * PER_RUN) {
            (first..first + PER_RUN).for_each(|number| index.add(&tag(number), number));
            let (mut entries, [before, after]) = (index.recent(), [first, first + PER_RUN].map(tip));
            entries.sort_unstable();
            let span = Span { network: NetworkId::ZERO, before, after, last: [0; _] };
            index.on_written(Run::write(folder, span, entries.into_iter().map(Ok)).unwrap());
            while let Some(parts) = index.due_for_merging() {
                index.on_merged(merge(folder, &parts).unwrap());
            }
        }
        index
    }

    fn count(index: &Index) -> u64 {
        index.last_span().map_or(0, |span| span.after.chain.count)
    }

    #[test]
    fn every_key_is_found_through_merges_and_a_start_and_no_other_is() {
        let folder = TempDir::new().unwrap();
        // The parts of each merge are left behind, as a crash would leave them.
        for index in [filled(folder.path(), 21), Index::open(folder.path(), NetworkId::ZERO).unwrap()] {
            assert_eq!((index.runs.len(), count(&index)), (3, 21 * PER_RUN));
            for number in 0..30 * PER_RUN {
                assert_eq!(index.get(&tag(number)).unwrap(), (number < 21 * PER_RUN).then_some(number));
            }
        }
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 3);
        assert_eq!(
            count(&Index::open(folder.path(), NetworkId([1; 32])).unwrap()),
            0,
            "another network's runs count"
        );
    }

    #[test]
    fn no_damage_makes_a_key_that_the_index_claims_to_have_seem_unused() {
        let folder = TempDir::new().unwrap();
        let paths = Vec::from_iter(filled(folder.path(), 2).runs.iter().map(|run| run.path().to_owned()));
        let sound = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
        let (first, length) = (&sound[0], sound[0].len());
        let flipped = (0..length)
            .step_by(211)
            .chain(length - 41..length)
            .map(|at| [&first[..at], &[first[at] ^ 4], &first[at + 1..]].concat());
        let moved =
            [[&first[4096..8192], &first[4096..]].concat(), [&sound[1][..4096], &first[4096..]].concat()];
        for damaged in flipped.chain(moved).chain([first[..length / 2].to_vec(), Vec::new()]) {
            fs::write(&paths[0], damaged).unwrap();
            fs::write(&paths[1], &sound[1]).unwrap();
            let index = Index::open(folder.path(), NetworkId::ZERO).unwrap();
            let answers = Vec::from_iter((0..count(&index)).map(|number| (number, index.get(&tag(number)))));
            assert!(
                answers
                    .iter()
                    .all(|(number, it)| it.as_ref().is_err() || *it.as_ref().unwrap() == Some(*number))
            );
            assert!(answers.is_empty() || answers.iter().any(|(_, answer)| answer.is_err()));
            assert!(index.runs.is_empty() || merge(folder.path(), &index.runs).is_err());
        }
    }
}
