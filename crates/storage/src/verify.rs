//! Checks a data folder or an archive against a trusted checkpoint, and changes nothing.
//!
//! Trust spreads from that checkpoint backward by digests and forward by signatures. Each checkpoint, and
//! each later commit certificate, then vouches for the unbroken run of entries that hashes to its log root.
//!
//! A damaged file is read again as its parity would mend it. It is still a problem, but what it holds can be proved.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use epochal_ledger::HistoryPolicy;
use epochal_protocol::{CertifiedCheckpoint, Checkpoint, CommitProof, Epoch, Hash, LedgerHead, Position};

use crate::archive::{Mending, Remote};
use crate::backup::LIST;
use crate::completeness::merge;
use crate::data_dir::SegmentFile;
use crate::disk::frame;
use crate::disk::parity::{self, Growing, Parity};
use crate::error::Result;
use crate::file_names::{INDEX, Kind, MANIFEST, SegmentName, SenderRanges};
use crate::log::bridge_file;
use crate::log::record::Head;
use crate::log::scan::scan_segment;
use crate::log::tail::Tail;
use crate::state::effects::LogSegment;
use crate::state::file as state_file;
use crate::state::pages::Pages;
use crate::state::redone_root::{MAX_EFFECTS_BYTES, redone_root};
use crate::{Archive, Disk, DiskFile, StoreError, checkpoints, disk};

/// The checkpoint that verification starts from, obtained out of band.
#[derive(Clone)]
pub enum Trusted {
    /// The checkpoint itself.
    Checkpoint(Box<Checkpoint>),
    /// The digest of one of the checkpoints that are held.
    Digest(Hash),
    /// The checkpoint that a node trusts, and its folder. A copy may end long before that checkpoint, and the folder has those between.
    Node(Box<Checkpoint>, Arc<dyn Disk>),
}

impl From<&Checkpoint> for Trusted {
    fn from(checkpoint: &Checkpoint) -> Self {
        Self::Checkpoint(Box::new(checkpoint.clone()))
    }
}

impl Trusted {
    /// The checkpoint, and the folder that may hold its ancestors.
    fn find(
        self,
        open: Opener,
        mend: Opener,
        names: &[String],
    ) -> Result<(Checkpoint, Option<Arc<dyn Disk>>)> {
        let digest = match self {
            Self::Checkpoint(checkpoint) => return Ok((*checkpoint, None)),
            Self::Node(checkpoint, data) => return Ok((*checkpoint, Some(data))),
            Self::Digest(digest) => digest,
        };
        let find = |open| checkpoints::newest_where(open, names, |checkpoint| checkpoint.digest() == digest);
        Ok((find(open)?.map_or_else(|| find(mend)?.ok_or(StoreError::NoCheckpoint), Ok)?, None))
    }
}

/// What verification found. Its ranges include their start and exclude their end.
#[derive(Debug, Default)]
pub struct Verdict {
    /// Damage, and anything that contradicts the trusted checkpoint. Empty if all is well.
    pub problems: Vec<String>,
    /// The first and last epoch whose checkpoints follow from the trusted one.
    pub checkpoints: (Epoch, Epoch),
    /// The entries that a trusted checkpoint or certificate vouches for.
    pub proved: Vec<Range<Position>>,
    /// The entries that are intact, but for no copy of which a checkpoint or certificate here vouches.
    pub unproved: Vec<Range<Position>>,
    /// How many segments are only in the archive.
    pub pruned: usize,
    /// The position at which the pages give the certified state root.
    pub state: Option<Position>,
}

/// Checks the history and the state of a node that is not running.
pub fn verify_data(data: &dyn Disk, trusted: impl Into<Trusted>) -> Result<Verdict, StoreError> {
    let open = |name: &str| disk::existing(data, name);
    let mend = |name: &str| -> Result<Arc<dyn DiskFile>> {
        Parity::open(data, name)?
            .map_or_else(|| open(name), |(file, parity)| Ok(Arc::new(parity.mended(file))))
    };
    let names = data.list()?;
    let (trusted, ancestors) = trusted.into().find(&open, &mend, &names)?;
    let mut audit = Audit::new(&open, &mend, &trusted);
    audit.history(&names, ancestors.as_deref())?;
    match crate::backup::check_list(data) {
        Err(error @ (StoreError::Incomplete(_) | StoreError::Damaged(_))) => {
            audit.verdict.problems.push(error.to_string())
        }
        other => other?,
    }
    for name in &names {
        let Some((segment, _)) = SegmentName::parse_beside(name, MANIFEST) else { continue };
        audit.verdict.pruned += usize::from(names.binary_search(&segment.to_string()).is_err());
        if !frame::is_whole(&*open(name)?)? {
            audit.verdict.problems.push(format!("{name} is damaged"));
        }
    }
    let tail = Tail::of(data, &names)?;
    for (name, segment) in names.iter().filter_map(|name| Some((name, SegmentName::parse(name)?))) {
        let problem = damaged(name, false);
        if !audit.verdict.problems.iter().any(|known| known.starts_with(&problem))
            && (Growing::shows_damage(data, name)?
                || (tail.segments.contains(&segment) && Growing::shows_cut(data, name)?))
        {
            audit.verdict.problems.push(problem);
        }
    }
    audit.verdict.problems.extend(damaged_aids(data, &names)?);
    let held = merge(audit.runs.iter().map(|run| run.leaves.clone()));
    for (segment, leaves) in names.iter().filter_map(|name| SegmentName::parse_beside(name, INDEX)) {
        let has = |name| names.binary_search(&name).is_ok();
        // A power loss can leave the index of a segment that others have replaced.
        let is_replaced = held.iter().any(|held| held.start.0 <= leaves.start + 1 && leaves.end < held.end.0);
        if !has(segment.to_string()) && !has(segment.beside(&leaves, MANIFEST)) && !is_replaced {
            audit.verdict.problems.push(format!("{segment} is missing"));
        }
    }
    let lost = tail.lost.map(|segment| format!("{segment} is missing"));
    if let Some(problem) = lost.filter(|problem| !audit.verdict.problems.contains(problem)) {
        audit.verdict.problems.push(problem);
    }
    match state_file::read_redo_from(data)?.zip(audit.head.take()) {
        Some((redo_from, head)) => audit.state(data, redo_from, &head)?,
        None => audit.verdict.problems.push(StoreError::NoState.to_string()),
    }
    Ok(audit.verdict)
}

/// The damage in the files that help to find and to prove entries, which a node works out from its segments.
fn damaged_aids(data: &dyn Disk, names: &[String]) -> Result<Vec<String>> {
    let mut problems = Vec::new();
    for name in names.iter().filter(|name| SenderRanges::parse(name).is_some()) {
        if !frame::is_whole(&*disk::existing(data, name)?)? {
            problems.push(format!("{name} is damaged; a node makes it again once it is deleted"));
        }
    }
    // A segment gets its bridge before its parity.
    let bridged = names.iter().filter_map(|name| {
        let has_parity = |(segment, _): &(SegmentName, _)| {
            names.binary_search(&parity::name_for(&segment.to_string())).is_ok()
        };
        SegmentName::parse_beside(name, INDEX)
            .filter(has_parity)
            .or(SegmentName::parse_beside(name, MANIFEST))
    });
    if bridge_file::has_lost_any(data, bridged.map(|(_, leaves)| leaves))? {
        problems.push(format!("{} is damaged; a node mends it after its next start", bridge_file::FILE));
    }
    Ok(problems)
}

/// Checks a backup as [`verify_data`] does, and that it has the list without which it cannot be restored.
pub fn verify_backup(backup: &dyn Disk, trusted: impl Into<Trusted>) -> Result<Verdict, StoreError> {
    let mut verdict = verify_data(backup, trusted)?;
    if backup.open(LIST)?.is_none() {
        verdict.problems.push(StoreError::Incomplete(LIST.into()).to_string());
    }
    Ok(verdict)
}

/// Checks the checkpoints and segments in an archive. It needs no node and no manifest, and so cannot tell where the
/// archive should end.
pub fn verify_archive(archive: Arc<dyn Archive>, trusted: impl Into<Trusted>) -> Result<Verdict, StoreError> {
    verify_archive_under(archive, trusted, HistoryPolicy::default)
}

/// The same, but it may lack what the `policy` waives. That is called only if it lacks something.
pub fn verify_archive_under(
    archive: Arc<dyn Archive>,
    trusted: impl Into<Trusted>,
    policy: impl Fn() -> HistoryPolicy,
) -> Result<Verdict, StoreError> {
    let sizes: BTreeMap<_, _> = archive.objects().map_err(StoreError::Archive)?.into_iter().collect();
    let open = |name: &str| -> Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(Remote::unchecked(archive.clone(), name.to_owned(), sizes[name])))
    };
    let mend = |name: &str| -> Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(Remote::unchecked(Arc::new(Mending(archive.clone())), name.to_owned(), sizes[name])))
    };
    let names: Vec<_> = sizes.keys().cloned().collect();
    let (trusted, ancestors) = trusted.into().find(&open, &mend, &names)?;
    let mut audit = Audit::new(&open, &mend, &trusted);
    audit.history(&names, ancestors.as_deref())?;
    let earliest = *audit.ledger_heads.values().next().expect("the trusted one is among them");
    let Verdict { proved, unproved, problems, .. } = &mut audit.verdict;
    let mut held = Vec::from_iter(proved.iter().chain(unproved.iter()));
    held.sort_by_key(|range| range.start);
    let mut next = Position(1);
    for range in held {
        if next < range.start && !policy().waives(&(next..range.start)) {
            problems.push(format!("the archive lacks positions {next} to {}", range.start.0 - 1));
        }
        next = next.max(range.end);
    }
    let indexes = names.iter().filter_map(|name| SegmentName::parse_beside(name, INDEX));
    if let Some(last) = indexes.map(|(_, leaves)| leaves.end).max().filter(|&last| last >= next.0)
        && !policy().waives(&(next..Position(last).next()))
    {
        problems.push(format!("the archive lacks positions {next} to {last}"));
    }
    if names.iter().any(|name| name == LIST || state_file::is_state_file(name)) {
        problems.push("this is no archive, since it holds a state; check it with --backup".into());
    }
    let mut next = Epoch(0);
    for epoch in BTreeSet::from_iter(names.iter().filter_map(|name| checkpoints::epoch_of(name))) {
        if next < epoch && !(epoch <= earliest.epoch && policy().waives_checkpoints_before(earliest.position))
        {
            problems.push(format!("the archive lacks the checkpoints of epochs {next} to {}", epoch.0 - 1));
        }
        next = Epoch(epoch.0.saturating_add(1));
    }
    if next == Epoch(0) {
        problems.push("it holds no checkpoint, so it is no node's archive; check the location, and that its disk is mounted".into());
    }
    Ok(audit.verdict)
}

type Opener<'a> = &'a dyn Fn(&str) -> Result<Arc<dyn DiskFile>>;

struct Audit<'a> {
    open: Opener<'a>,
    /// Opens a file as its parity would mend it.
    mend: Opener<'a>,
    trusted: &'a Checkpoint,
    /// The ledger heads of all the verified checkpoints.
    ledger_heads: BTreeMap<Position, LedgerHead>,
    /// The checkpoints from the trusted one on. Only their committees' signatures count.
    later: BTreeMap<Epoch, Checkpoint>,
    runs: Vec<Run>,
    logs: Vec<LogSegment>,
    head: Option<Head>,
    verdict: Verdict,
}

/// Consecutive entries of one segment, and the log root at each end.
struct Run {
    leaves: Range<u64>,
    roots: (Hash, Hash),
    proved_until: u64,
}

impl<'a> Audit<'a> {
    fn new(open: Opener<'a>, mend: Opener<'a>, trusted: &'a Checkpoint) -> Self {
        Self {
            open,
            mend,
            trusted,
            ledger_heads: [(trusted.ledger_head.position, trusted.ledger_head)].into(),
            later: [(trusted.epoch(), trusted.clone())].into(),
            runs: Vec::new(),
            logs: Vec::new(),
            head: None,
            verdict: Verdict { checkpoints: (trusted.epoch(), trusted.epoch()), ..Verdict::default() },
        }
    }

    fn history(&mut self, names: &[String], ancestors: Option<&dyn Disk>) -> Result<()> {
        self.checkpoints(names.iter().filter_map(|name| checkpoints::epoch_of(name)).collect(), ancestors)?;
        let newest = checkpoints::newest_where(self.open, names, |_| true)?;
        if self.verdict.problems.is_empty()
            && newest.as_ref().is_some_and(|it| it.network != self.trusted.network)
        {
            self.verdict.problems.push("it holds the log of another network".into());
        }
        let mut expected = BTreeMap::new();
        for name in names {
            let Some((segment, leaves)) = SegmentName::parse_beside(name, INDEX) else { continue };
            expected.insert(segment, leaves);
            if !frame::is_whole(&*(self.open)(name)?)? {
                self.verdict.problems.push(damaged(name, frame::is_whole(&*(self.mend)(name)?)?));
            }
        }
        for name in names {
            let of_it = parity::name_for(name);
            if names.binary_search(&of_it).is_ok()
                && !Parity::new((self.open)(&of_it)?, name, (self.open)(name)?.size()?).is_intact()?
            {
                self.verdict.problems.push(format!("{of_it} is damaged"));
            }
        }
        let segments: BTreeSet<_> = names.iter().filter_map(|name| SegmentName::parse(name)).collect();
        for name in segments {
            match self.segment_or_mended(name, expected.get(&name)) {
                Err(error @ StoreError::Foreign(_)) => self.verdict.problems.push(error.to_string()),
                other => other?,
            }
        }
        self.link_runs();
        if let Some(newest) = newest.filter(|_| self.verdict.problems.is_empty()) {
            self.check_reach(newest.epoch());
        }
        Ok(())
    }

    /// Checksums show only that a copy is as it was written. So one that the trusted chain does not reach must not pass, even if
    /// the break in that chain is waived.
    fn check_reach(&mut self, newest: Epoch) {
        let Verdict { checkpoints: (first, last), problems, .. } = &mut self.verdict;
        if !(*first..=*last).contains(&newest) {
            problems.push(format!(
                "the trusted checkpoint, of epoch {}, does not vouch for this copy, whose newest is of epoch {newest}; give \
                 --digest of that one, from a source that you trust",
                self.trusted.epoch()
            ));
        }
    }

    fn checkpoints(&mut self, held: BTreeSet<Epoch>, ancestors: Option<&dyn Disk>) -> Result<()> {
        let from_ancestors = |epoch| -> Result<Option<CertifiedCheckpoint>> {
            let Some(data) = ancestors.filter(|_| Some(&epoch) > held.last()) else { return Ok(None) };
            data.open(&checkpoints::file_name(epoch))?.map_or(Ok(None), |file| frame::load(&*file, 0))
        };
        let read = |epoch, problems: &mut Vec<String>| -> Result<Option<CertifiedCheckpoint>> {
            let name = checkpoints::file_name(epoch);
            let read = held.contains(&epoch).then(|| frame::load(&*(self.open)(&name)?, 0)).transpose()?;
            let Some(None) = read else { return Ok(read.flatten()) };
            let mended = frame::load(&*(self.mend)(&name)?, 0)?;
            problems.push(damaged(&name, mended.is_some()));
            Ok(mended)
        };
        let problems = &mut self.verdict.problems;
        let foreign = |epoch| format!("the checkpoint of epoch {epoch} is not of the trusted chain");
        let mut child = None::<Checkpoint>;
        for epoch in (0..=self.trusted.epoch().0).rev().map(Epoch) {
            let checkpoint = match read(epoch, problems)? {
                Some(CertifiedCheckpoint { checkpoint, .. }) => checkpoint,
                None if epoch == self.trusted.epoch() => self.trusted.clone(),
                None => match from_ancestors(epoch)? {
                    Some(CertifiedCheckpoint { checkpoint, .. }) => checkpoint,
                    None => break,
                },
            };
            let digest = checkpoint.digest();
            if !child.map_or(digest == self.trusted.digest(), |child| child.descends_from(digest)) {
                problems.push(foreign(epoch));
                break;
            }
            self.ledger_heads.insert(checkpoint.ledger_head.position, checkpoint.ledger_head);
            (child, self.verdict.checkpoints.0) = (Some(checkpoint), epoch);
        }
        let mut latest = self.trusted.clone();
        while let Some(certified) = read(latest.epoch().next(), problems)? {
            let Ok(verified) = latest.next_committee().and_then(|committee| certified.verify(&committee))
            else {
                problems.push(foreign(latest.epoch().next()));
                break;
            };
            latest = verified.into_inner().checkpoint;
            self.ledger_heads.insert(latest.ledger_head.position, latest.ledger_head);
            self.later.insert(latest.epoch(), latest.clone());
            self.verdict.checkpoints.1 = latest.epoch();
        }
        // Each walk has read one file beyond its end. Those past a hole cannot be verified, but must be intact.
        let (first, last) = self.verdict.checkpoints;
        for &epoch in held.iter().filter(|epoch| epoch.0 < first.0.saturating_sub(1) || **epoch > last.next())
        {
            read(epoch, problems)?;
        }
        Ok(())
    }

    fn segment_or_mended(&mut self, name: SegmentName, expected: Option<&Range<u64>>) -> Result<()> {
        let (runs, logs, problems) = (self.runs.len(), self.logs.len(), self.verdict.problems.len());
        if !self.segment(self.open, name, expected)? {
            self.runs.truncate(runs);
            self.logs.truncate(logs);
            self.verdict.problems.truncate(problems);
            let is_mended = self.segment(self.mend, name, expected)?;
            self.verdict.problems.push(damaged(&name.to_string(), is_mended));
        }
        Ok(())
    }

    /// Reads a segment, and says whether it is intact.
    fn segment(&mut self, open: Opener, name: SegmentName, expected: Option<&Range<u64>>) -> Result<bool> {
        let mut runs = Vec::<Run>::new();
        let found =
            scan_segment(&SegmentFile { name, file: open(&name.to_string())? }, |_, entries, new_nodes| {
                let (start, root) = (new_nodes.before().leaves(), new_nodes.before().root());
                let fresh = Run { leaves: start..start, roots: (root, root), proved_until: start };
                let mut run = runs.pop_if(|run| run.roots.1 == root).unwrap_or(fresh);
                let end = new_nodes.after().leaves();
                // A checkpoint may fall in the middle of a record that was fetched from a peer.
                for (position, ledger_head) in
                    self.ledger_heads.range(Position(start + 1)..).take_while(|(at, _)| at.0 <= end)
                {
                    let mut tree = new_nodes.before().clone();
                    entries[..(position.0 - start) as usize]
                        .iter()
                        .for_each(|entry| tree.push(entry.hash(), |_, _| ()));
                    if tree.root() == ledger_head.log_root {
                        run.proved_until = position.0;
                    } else {
                        self.verdict.problems.push(format!(
                            "{name} contradicts the checkpoint of epoch {}",
                            ledger_head.epoch
                        ));
                    }
                }
                (run.leaves.end, run.roots.1) = (end, new_nodes.after().root());
                runs.push(run);
                Ok(())
            })?;
        let is_intact = !found.damaged
            && expected.is_none_or(|leaves| matches!(&runs[..], [run] if run.leaves == *leaves));
        if let Some(head) = found.head.filter(|_| name.kind == Kind::Log) {
            if let Some(run) = runs.last_mut()
                && run.roots.1 == head.tip.ledger_head.log_root
                && self.is_certified(&head)
            {
                run.proved_until = run.leaves.end;
            }
            let index = expected.map(|leaves| name.beside(leaves, INDEX));
            self.logs.push(LogSegment { name, until: head.position(), index });
            self.head = Some(head);
        }
        self.runs.extend(runs);
        Ok(is_intact)
    }

    fn is_certified(&self, head: &Head) -> bool {
        let ledger_head = &head.tip.ledger_head;
        let Some(CommitProof::Commit(qc)) = &head.commit_proof else {
            return self.ledger_heads.get(&ledger_head.position) == Some(ledger_head);
        };
        qc.vote_data.commits.is_some_and(|commit| commit.ledger_head == *ledger_head)
            && self.is_signed(head) == Some(true)
    }

    /// Whether the committee signed a head's certificate, if that can be told. One from before the trusted checkpoint proves nothing.
    fn is_signed(&self, head: &Head) -> Option<bool> {
        let Some(CommitProof::Commit(qc)) = &head.commit_proof else { return None };
        let seated_by = self.later.get(&Epoch(qc.vote_data.epoch.0.checked_sub(1)?))?;
        Some((**qc).clone().verify(&seated_by.next_committee().ok()?).is_ok())
    }

    /// A proved entry proves the log root before it, and so the run that ends in that root.
    fn link_runs(&mut self) {
        self.runs.sort_by_key(|run| run.leaves.start);
        let mut roots = BTreeMap::new();
        for run in self.runs.iter_mut().rev() {
            match roots.get(&run.leaves.end) {
                Some(root) if *root == run.roots.1 => run.proved_until = run.leaves.end,
                Some(_) => self.verdict.problems.push(format!(
                    "the entries up to position {} do not lead to those after it",
                    run.leaves.end
                )),
                None => {}
            }
            if run.proved_until > run.leaves.start {
                roots.insert(run.leaves.start, run.roots.0);
            }
        }
        self.verdict.proved = merge(self.runs.iter().map(|run| run.leaves.start..run.proved_until));
        // An archive may hold several copies of a segment, of which only the longest is proved.
        let ends = self.verdict.proved.iter().map(|proved| proved.end.0 - 1);
        let starts = self.verdict.proved.iter().map(|proved| proved.start.0 - 1);
        let between = Vec::from_iter([0].into_iter().chain(ends).zip(starts.chain([u64::MAX])));
        self.verdict.unproved = merge(self.runs.iter().flat_map(|run| {
            between.iter().map(|&(start, end)| start.max(run.proved_until)..end.min(run.leaves.end))
        }));
    }

    /// Hashes every page as recovery would leave it.
    fn state(&mut self, data: &dyn Disk, redo_from: Position, head: &Head) -> Result<()> {
        let (pages, span) = (Pages::open(self.open)?, redo_from..head.position());
        if redone_root(data, &pages, &self.logs, span, MAX_EFFECTS_BYTES)?
            != Some(head.tip.ledger_head.state_root)
        {
            self.verdict.problems.push("the state's pages do not give the logged state root".into());
        } else if self.is_certified(head) {
            self.verdict.state = Some(head.position());
        } else if self.is_signed(head) == Some(false) {
            self.verdict.problems.push("the last commit's certificate is not signed by its committee".into());
        }
        Ok(())
    }
}

fn damaged(name: &str, is_mended: bool) -> String {
    format!("{name} is damaged{}", if is_mended { ", but its parity mends it" } else { "" })
}
