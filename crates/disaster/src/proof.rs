//! Finds the reported entries and blocks that lead from a ledger to a certified head.
//!
//! They need no signature of their own, since they count only if they give the very log root that was certified.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use epochal_ledger::Ledger;
use epochal_protocol::{BlockRef, Commit, Committee, Entry, Hash, LedgerHead, Position, PublicKey};

use crate::{Error, Report, branch};

/// A commit whose certificate is in a node's report.
#[derive(Clone, Copy)]
pub struct HeldCommit {
    /// The node.
    pub node: PublicKey,
    /// What the certificate commits.
    pub commit: Commit,
    /// Whether it is only the justify of a block. A report's own entries end, and its blocks begin, at one that is not.
    is_justify: bool,
}

impl HeldCommit {
    /// The error for a commit that other reports contradict.
    pub fn refusal(&self) -> Error {
        let LedgerHead { epoch, position, .. } = self.commit.ledger_head;
        Error::RivalCommit { node: self.node, epoch, position }
    }
}

/// The commits that this committee has certified, from a position on.
pub fn commits(reports: &[&Report], committee: &Committee, from: Position) -> Vec<HeldCommit> {
    let mut commits = Vec::new();
    for report in reports {
        let justifies = report.blocks.iter().map(|block| (true, &block.header().justify));
        for (is_justify, qc) in report.certificates.iter().map(|qc| (false, qc)).chain(justifies) {
            if let Some(commit) = qc.vote_data.commits
                && qc.vote_data.epoch == committee.epoch()
                && commit.ledger_head.position >= from
                && qc.clone().verify(committee).is_ok()
            {
                commits.push(HeldCommit { node: report.node_key, commit, is_justify });
            }
        }
    }
    commits
}

/// The ways in which the reports say that a ledger's log goes on.
pub struct Runs<'a> {
    runs: Vec<Cow<'a, [Entry]>>,
    /// For each log root that a run gives at a position of interest, that run and how many of its entries it takes.
    roots: BTreeMap<(Position, Hash), (usize, usize)>,
}

impl<'a> Runs<'a> {
    /// Tries each report's entries and each branch of blocks, alone and followed by another report's entries, as far as these
    /// heads. The ledger is left as it was.
    pub fn find(
        ledger: &mut Ledger,
        committed: Option<BlockRef>,
        reports: &[&'a Report],
        heads: &[LedgerHead],
    ) -> Result<Self, Error> {
        let tip = ledger.tip().clone();
        let start = tip.ledger_head.position;
        let mut runs = vec![Cow::Borrowed(&[][..])];
        runs.extend(reports.iter().filter_map(|report| entries_after(report, start)).map(Cow::Borrowed));
        if let Some((committed, &until)) = committed.zip(heads.iter().max_by_key(|head| head.time)) {
            for blocks in branch::all(reports, committed, tip.ledger_head.time, until) {
                let mut entries = Vec::new();
                for block in &blocks {
                    let execution =
                        ledger.execute(until.epoch, block.header().time, block.payload.requests())?;
                    entries.extend(execution.entries.iter().cloned());
                }
                blocks.iter().for_each(|_| ledger.roll_back());
                runs.push(entries.into());
            }
        }
        let unjoined = runs.len();
        for entries in reports.iter().map(|report| &report.entries[..]) {
            let gap = entries.first().and_then(|first| first.position.0.checked_sub(start.next().0));
            let Some(gap @ 1..) = gap else { continue };
            let mut bridges =
                Vec::from_iter(runs[..unjoined].iter().filter_map(|run| run.get(..gap as usize)));
            bridges.dedup();
            let joined = Vec::from_iter(bridges.into_iter().map(|bridge| [bridge, entries].concat().into()));
            runs.extend(joined);
        }

        let wanted = BTreeSet::from_iter(heads.iter().map(|head| head.position));
        let mut roots = BTreeMap::from([((start, tip.ledger_head.log_root), (0, 0))]);
        for (nth, run) in runs.iter().enumerate() {
            let mut tree = tip.frontier.clone();
            for (entry, length) in run.iter().zip(1..) {
                tree.push(entry.hash(), |_, _| ());
                let position = Position(start.0 + length as u64);
                if wanted.contains(&position) {
                    roots.insert((position, tree.root()), (nth, length));
                }
            }
        }
        Ok(Self { runs, roots })
    }

    /// The entries that lead to one of those heads.
    pub fn leading_to(&self, head: LedgerHead) -> Option<&[Entry]> {
        self.roots.get(&(head.position, head.log_root)).map(|&(nth, length)| &self.runs[nth][..length])
    }

    /// The commit to go to next, and its entries. It fails if those that can be reached are not all of one log.
    ///
    /// It passes no commit at which a report's entries end or its blocks begin. More may be reached from there, and a forgery
    /// that leaves the true log later must be compared with that.
    pub fn next_commit(&self, commits: &[&HeldCommit]) -> Result<Option<(HeldCommit, &[Entry])>, Error> {
        let reached =
            commits.iter().filter_map(|&&held| Some((held, self.leading_to(held.commit.ledger_head)?)));
        let mut reached = Vec::from_iter(reached);
        reached.sort_by_key(|(held, entries)| (entries.len(), held.commit.block.height));
        if let Some(pair) = reached.windows(2).find(|pair| !pair[1].1.starts_with(pair[0].1)) {
            return Err(pair[0].0.refusal());
        }
        Ok(reached.iter().find(|(held, _)| !held.is_justify).or(reached.last()).copied())
    }
}

/// A report's entries after that position, unless it lacks the first of them.
fn entries_after(report: &Report, position: Position) -> Option<&[Entry]> {
    report.entries.get(position.next().0.checked_sub(report.entries.first()?.position.0)? as usize..)
}
