//! Checks a data folder or an archive against a trusted checkpoint, and changes nothing.
//!
//! Trust spreads from that checkpoint backward by digests and forward by signatures. Each checkpoint, and
//! each later commit certificate, then vouches for the unbroken run of entries that hashes to its log root.
//!
//! A damaged file is read again as its parity would mend it. It is still a problem, but what it holds can be proved.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use epochal_ledger::HistoryPolicy;
use epochal_protocol::{CertifiedCheckpoint, Checkpoint, CommitProof, Epoch, Hash, LedgerHead, Position};

use crate::archive::{Digesting, Manifest, Mending, Remote};
use crate::backup::LIST;
use crate::completeness::{self, merge};
use crate::data_dir::SegmentFile;
use crate::disk::frame;
use crate::disk::parity::{self, Growing, Parity};
use crate::error::Result;
use crate::file_names::{INDEX, Kind, MANIFEST, SegmentName, SenderRanges};
use crate::log::bridge_file;
use crate::log::hashing::{self, Dispute, Hashed, Run, Runs};
use crate::log::record::Head;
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
    /// The latest checkpoint that a node has pinned, and what else its home holds.
    Node(Box<Checkpoint>, Home),
}

/// What a node knows beside its pinned checkpoint.
#[derive(Clone, Default)]
pub struct Home {
    /// The later checkpoints that it has followed. A copy must not hold a rival to any.
    pub heard: Vec<Checkpoint>,
    /// Its folder, if it still has that. A copy may end long before the pinned checkpoint, and the folder has what lies between.
    pub data: Option<Arc<dyn Disk>>,
}

impl From<&Checkpoint> for Trusted {
    fn from(checkpoint: &Checkpoint) -> Self {
        Self::Checkpoint(Box::new(checkpoint.clone()))
    }
}

impl Trusted {
    /// The checkpoint, and what else is known.
    fn find(self, open: Opener, mend: Opener, names: &[String]) -> Result<(Checkpoint, Home)> {
        let digest = match self {
            Self::Checkpoint(checkpoint) => return Ok((*checkpoint, Home::default())),
            Self::Node(checkpoint, home) => return Ok((*checkpoint, home)),
            Self::Digest(digest) => digest,
        };
        let find = |open| checkpoints::newest_where(open, names, |checkpoint| checkpoint.digest() == digest);
        Ok((find(open)?.map_or_else(|| find(mend)?.ok_or(StoreError::NoCheckpoint), Ok)?, Home::default()))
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
    let (trusted, home) = trusted.into().find(&open, &mend, &names)?;
    let mut audit = Audit::new(&open, &mend, &trusted);
    audit.history(&names, &home)?;
    match crate::backup::check_list(data) {
        Err(error @ (StoreError::Incomplete(_) | StoreError::Unlisted(_) | StoreError::Damaged(_))) => {
            audit.verdict.problems.push(error.to_string())
        }
        other => other?,
    }
    for name in &names {
        let Some((segment, _)) = SegmentName::parse_beside(name, MANIFEST) else { continue };
        audit.verdict.pruned += usize::from(names.binary_search(&segment.to_string()).is_err());
        if !frame::is_whole(&*open(name)?)? || Manifest::load(data, name)?.is_none() {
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
    let held = merge(audit.runs.iter().map(|(_, run)| run.leaves.clone()));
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

/// Checks a node's archive, and that it has all that the node's `data` or a backup of that records as sent there, but for what is
/// waived. The node may be running.
pub fn verify_archive_of(
    data: Arc<dyn Disk>,
    archive: Arc<dyn Archive>,
    trusted: impl Into<Trusted>,
) -> Result<Verdict, StoreError> {
    let read = OnceCell::new();
    let policy = || {
        read.get_or_init(|| completeness::history_policy(data.clone())).as_ref().cloned().unwrap_or_default()
    };
    // The node goes on uploading, so it is asked first.
    let (mut entries, checkpoint) = completeness::uploaded(&*data)?;
    let mut verdict = verify_archive_under(archive.clone(), trusted, policy)?;
    let pruned = completeness::pruned_and_missing(&*data, Some(&*archive))?;
    for gap in pruned.iter().filter(|gap| !policy().waives(gap)) {
        let (first, last) = (gap.start, gap.end.0 - 1);
        verdict.problems.push(format!(
            "the node has pruned positions {first} to {last}, and this archive lacks their files"
        ));
    }
    // A hole is named already. Only the node knows where the archive should end.
    let end = verdict
        .proved
        .iter()
        .chain(&verdict.unproved)
        .chain(&pruned)
        .map(|it| it.end)
        .max()
        .unwrap_or(Position(1));
    entries.iter_mut().for_each(|sent| sent.start = sent.start.max(end));
    for lack in entries.iter().filter(|lack| !lack.is_empty() && !policy().waives(lack)) {
        let (first, last) = (lack.start, lack.end.0 - 1);
        verdict
            .problems
            .push(format!("the node has uploaded positions {first} to {last}, and this archive lacks them"));
    }
    if let Some(last) = checkpoint
        && archive.size_of(&checkpoints::file_name(last)).map_err(StoreError::Archive)?.is_none()
    {
        verdict.problems.push(format!(
            "the node has uploaded the checkpoints up to epoch {last}, and this archive lacks that one"
        ));
    }
    if let (Some(Err(error)), Some(last)) = (read.get(), verdict.problems.last_mut()) {
        *last += &format!("; that may be waived, but the node's state cannot be read: {error}");
    }
    Ok(verdict)
}

/// Like [`verify_archive`], but it may lack what the `policy` waives. That is called only if it lacks something.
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
    // Every reader finds a segment by its index, which is uploaded after it. So one that has none is not there yet, or is lost.
    let indexed = sizes.keys().filter_map(|name| SegmentName::parse_beside(name, INDEX));
    let indexed = BTreeSet::from_iter(indexed.map(|(segment, _)| segment));
    let is_usable = |name: &&String| SegmentName::parse(name).is_none_or(|it| indexed.contains(&it));
    let names: Vec<_> = sizes.keys().filter(is_usable).cloned().collect();
    let (trusted, home) = trusted.into().find(&open, &mend, &names)?;
    let mut audit = Audit::new(&open, &mend, &trusted);
    audit.history(&names, &home)?;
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
    /// Those checkpoints. Only the signatures of the committees from the trusted one on prove anything.
    chain: BTreeMap<Epoch, Checkpoint>,
    /// By length, the roots that the log is known to have had.
    true_roots: BTreeMap<u64, Hash>,
    runs: Runs<Source>,
    /// The intact summaries of senders.
    summaries: Vec<SenderRanges>,
    logs: Vec<LogSegment>,
    head: Option<Head>,
    verdict: Verdict,
}

/// A segment, and whether it is read as its parity would mend it.
type Source = (SegmentName, bool);

impl<'a> Audit<'a> {
    fn new(open: Opener<'a>, mend: Opener<'a>, trusted: &'a Checkpoint) -> Self {
        Self {
            open,
            mend,
            trusted,
            ledger_heads: [(trusted.ledger_head.position, trusted.ledger_head)].into(),
            chain: [(trusted.epoch(), trusted.clone())].into(),
            true_roots: BTreeMap::new(),
            runs: Vec::new(),
            summaries: Vec::new(),
            logs: Vec::new(),
            head: None,
            verdict: Verdict { checkpoints: (trusted.epoch(), trusted.epoch()), ..Verdict::default() },
        }
    }

    fn history(&mut self, names: &[String], home: &Home) -> Result<()> {
        self.checkpoints(names.iter().filter_map(|name| checkpoints::epoch_of(name)).collect(), home)?;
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
        for (name, summary) in names.iter().filter_map(|name| Some((name, SenderRanges::parse(name)?))) {
            if frame::is_whole(&*(self.open)(name)?)? {
                self.summaries.push(summary);
            } else {
                self.verdict.problems.push(damaged_summary(name));
            }
        }
        let segments: BTreeSet<_> = names.iter().filter_map(|name| SegmentName::parse(name)).collect();
        for name in segments {
            match self.segment_or_mended(name, expected.get(&name)) {
                Err(error @ StoreError::Foreign(_)) => self.verdict.problems.push(error.to_string()),
                other => other?,
            }
        }
        self.link_runs(home.data.as_ref())?;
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

    fn checkpoints(&mut self, held: BTreeSet<Epoch>, home: &Home) -> Result<()> {
        let from_ancestors = |epoch| -> Result<Option<CertifiedCheckpoint>> {
            let Some(data) = home.data.as_ref().filter(|_| Some(&epoch) > held.last()) else {
                return Ok(None);
            };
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
        // The last that was linked, with its signatures if the copy holds it, and whether a recovery follows it.
        let (mut child, mut signed) = (None::<Checkpoint>, None::<(CertifiedCheckpoint, bool)>);
        for epoch in (0..=self.trusted.epoch().0).rev().map(Epoch) {
            let own = read(epoch, problems)?;
            let checkpoint = match &own {
                Some(CertifiedCheckpoint { checkpoint, .. }) => checkpoint.clone(),
                None if epoch == self.trusted.epoch() => self.trusted.clone(),
                None => match from_ancestors(epoch)? {
                    Some(CertifiedCheckpoint { checkpoint, .. }) => checkpoint,
                    None => break,
                },
            };
            let digest = checkpoint.digest();
            if !child.as_ref().map_or(digest == self.trusted.digest(), |child| child.descends_from(digest)) {
                problems.push(foreign(epoch));
                break;
            }
            // No digest covers the signatures, and a client that is behind needs them.
            if let Some((signed, precedes_recovery)) = signed.take()
                && signed.verify_as_ancestor(&checkpoint, precedes_recovery).is_err()
            {
                problems
                    .push(format!("the checkpoint of epoch {} is not signed by its committee", epoch.next()));
            }
            signed = own.map(|own| (own, child.is_some_and(|child| child.recovers_from(digest))));
            self.chain.insert(epoch, checkpoint.clone());
            self.ledger_heads.insert(checkpoint.ledger_head.position, checkpoint.ledger_head);
            (child, self.verdict.checkpoints.0) = (Some(checkpoint), epoch);
        }
        let mut latest = self.trusted.clone();
        while let Some(certified) = read(latest.epoch().next(), problems)? {
            let verified = latest.next_committee().and_then(|committee| certified.verify(&committee)).ok();
            let is_heard =
                |it: &Checkpoint| home.heard.iter().all(|heard| heard.epoch() != it.epoch() || heard == it);
            let Some(verified) = verified.filter(|it| is_heard(&it.checkpoint)) else {
                problems.push(foreign(latest.epoch().next()));
                break;
            };
            latest = verified.into_inner().checkpoint;
            self.ledger_heads.insert(latest.ledger_head.position, latest.ledger_head);
            self.chain.insert(latest.epoch(), latest.clone());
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
        if !self.segment(false, name, expected)? {
            self.runs.truncate(runs);
            self.logs.truncate(logs);
            self.verdict.problems.truncate(problems);
            let is_mended = self.segment(true, name, expected)?;
            self.verdict.problems.push(damaged(&name.to_string(), is_mended));
        }
        Ok(())
    }

    /// Reads a segment, and says whether it is intact.
    fn segment(&mut self, is_mended: bool, name: SegmentName, expected: Option<&Range<u64>>) -> Result<bool> {
        let marks = self.ledger_heads.keys().map(|position| position.0).collect();
        let open = if is_mended { self.mend } else { self.open };
        let file = open(&name.to_string())?;
        let object = name.digest.map(|_| Digesting::new(file.clone()).map(Arc::new)).transpose()?;
        let hashed = Hashed::of(&SegmentFile { name, file: object.clone().map_or(file, |it| it) }, &marks)?;
        let mut is_intact = expected.map_or(!hashed.scan.damaged, |leaves| hashed.whole(leaves).is_some());
        if let Some((leaves, (_, rebuilt))) = expected.and_then(|it| Some((it, hashed.whole(it)?))) {
            let index = name.beside(leaves, INDEX);
            let file = (self.open)(&index)?;
            if rebuilt.is_written_in(&*file)? {
                // A node takes an object only if every byte is as it was uploaded.
                is_intact = object.map(|object| object.finish(&*file)).transpose()? == name.digest;
            } else if frame::is_whole(&*file)? {
                self.verdict.problems.push(format!("{index} does not follow from its segment"));
            }
        }
        if let Some((run, rebuilt)) = hashed.runs.first().zip(hashed.index.as_ref()) {
            let is_over =
                |it: &&SenderRanges| it.leaves.start < run.leaves.end && run.leaves.start < it.leaves.end;
            for summary in self.summaries.iter().filter(is_over) {
                let problem = damaged_summary(&summary.name());
                if !self.verdict.problems.contains(&problem)
                    && summary.hides_any(&*(self.open)(&summary.name())?, rebuilt)?
                {
                    self.verdict.problems.push(problem);
                }
            }
        }
        for (len, root) in hashed.runs.iter().flat_map(|run| &run.roots) {
            if let Some(head) = self.ledger_heads.get(&Position(*len)).filter(|head| head.log_root != *root) {
                self.verdict
                    .problems
                    .push(format!("{name} contradicts the checkpoint of epoch {}", head.epoch));
            }
        }
        if let Some(head) = hashed.scan.head.filter(|_| name.kind == Kind::Log) {
            if self.is_certified(&head) {
                self.true_roots.insert(head.position().0, head.tip.ledger_head.log_root);
            }
            let index = expected.map(|leaves| name.beside(leaves, INDEX));
            self.logs.push(LogSegment { name, until: head.position(), index });
            self.head = Some(head);
        }
        self.runs.extend(hashed.runs.into_iter().map(|run| ((name, is_mended), run)));
        Ok(is_intact)
    }

    fn hash(&self, (name, is_mended): Source, marks: &BTreeSet<u64>) -> Result<Hashed> {
        let open = if is_mended { self.mend } else { self.open };
        Hashed::of(&SegmentFile { name, file: open(&name.to_string())? }, marks)
    }

    fn is_certified(&self, head: &Head) -> bool {
        let ledger_head = &head.tip.ledger_head;
        let roots = |head: &LedgerHead| (head.log_root, head.state_root);
        if self.ledger_heads.get(&ledger_head.position).map(roots) == Some(roots(ledger_head)) {
            return true;
        }
        let Some(CommitProof::Commit(qc)) = &head.commit_proof else { return false };
        qc.vote_data.commits.is_some_and(|commit| commit.ledger_head == *ledger_head)
            && qc.vote_data.epoch > self.trusted.epoch()
            && self.is_signed(head) == Some(true)
    }

    /// Whether its committee signed a head's certificate, if that can be told. One from before the trusted checkpoint proves nothing.
    fn is_signed(&self, head: &Head) -> Option<bool> {
        let Some(CommitProof::Commit(qc)) = &head.commit_proof else { return None };
        let seated_by = self.chain.get(&Epoch(qc.vote_data.epoch.0.checked_sub(1)?))?;
        Some((**qc).clone().verify(&seated_by.next_committee().ok()?).is_ok())
    }

    /// Holds the runs against each other. Then each true root proves the run that reaches it, and so the earlier roots of that run.
    fn link_runs(&mut self, home: Option<&Arc<dyn Disk>>) -> Result<()> {
        let mut runs = std::mem::take(&mut self.runs);
        for Dispute { len, between: [(one, _), (other, _)] } in
            hashing::disputes(&mut runs, |source, marks| self.hash(source, marks))?
        {
            self.verdict.problems.push(format!(
                "the entries up to position {len} do not lead to those after it: {one} and {other} are of different logs"
            ));
        }
        self.runs = runs;
        self.true_roots.extend(self.ledger_heads.values().map(|head| (head.position.0, head.log_root)));
        if let Some(home) = home {
            self.ask_home(home)?;
        }
        let mut proved = vec![0..0; self.runs.len()];
        self.runs.sort_by_key(|(_, run)| std::cmp::Reverse(run.leaves.end));
        let mut has_grown = true;
        while std::mem::take(&mut has_grown) {
            for ((_, run), proved) in self.runs.iter().zip(&mut proved) {
                let reached = run.roots.iter().rfind(|(len, root)| self.true_roots.get(len) == Some(root));
                if let Some((&len, _)) = reached.filter(|(len, _)| **len > proved.end.max(run.leaves.start)) {
                    self.true_roots.extend(run.roots.range(..len));
                    (*proved, has_grown) = (run.leaves.start..len, true);
                }
            }
        }
        self.verdict.proved = merge(proved.into_iter());
        let ends = self.verdict.proved.iter().map(|proved| proved.end.0 - 1);
        let starts = self.verdict.proved.iter().map(|proved| proved.start.0 - 1);
        let between = Vec::from_iter([0].into_iter().chain(ends).zip(starts.chain([u64::MAX])));
        self.verdict.unproved = merge(self.runs.iter().flat_map(|(_, Run { leaves, .. })| {
            between.iter().map(|&(start, end)| start.max(leaves.start)..end.min(leaves.end))
        }));
        Ok(())
    }

    /// A copy that ends before the trusted checkpoint ends under retired keys. The home's log may lead from there to a checkpoint.
    fn ask_home(&mut self, home: &Arc<dyn Disk>) -> Result<()> {
        let Some(((name, _), last)) = self.runs.iter().max_by_key(|(_, run)| run.leaves.end) else {
            return Ok(());
        };
        let len = last.leaves.end;
        let Some((_, close)) = self.ledger_heads.range(Position(len)..).next().filter(|(at, _)| at.0 > len)
        else {
            return Ok(());
        };
        if let Some(root) = completeness::root_leading_to(home, len, close)? {
            if root != last.roots[&len] {
                self.verdict.problems.push(format!("{name} contradicts the home's certified log"));
            }
            self.true_roots.insert(len, root);
        }
        Ok(())
    }

    /// Hashes every page as recovery would leave it.
    fn state(&mut self, data: &dyn Disk, redo_from: Position, head: &Head) -> Result<()> {
        let (pages, span) = (Pages::open(self.open)?, redo_from..head.position());
        let own = &head.tip.ledger_head;
        let is_past_close = |close: &LedgerHead| {
            close.position == own.position || (close.epoch > own.epoch && close.position < own.position)
        };
        if !head.is_consistent() {
            self.verdict.problems.push(StoreError::Uncertified.to_string());
        } else if redone_root(data, &pages, &self.logs, span, MAX_EFFECTS_BYTES)? != Some(own.state_root) {
            self.verdict.problems.push("the state's pages do not give the logged state root".into());
        } else if self.is_certified(head) {
            self.verdict.state = Some(head.position());
        } else if self.is_signed(head) == Some(false) {
            self.verdict.problems.push("the last commit's certificate is not signed by its committee".into());
        } else if let Some(close) = self.ledger_heads.values().find(|close| is_past_close(close)) {
            self.verdict
                .problems
                .push(format!("the state contradicts the checkpoint of epoch {}", close.epoch));
        }
        Ok(())
    }
}

fn damaged_summary(name: &str) -> String {
    format!("{name} is damaged; a node makes it again once it is deleted")
}

fn damaged(name: &str, is_mended: bool) -> String {
    format!("{name} is damaged{}", if is_mended { ", but its parity mends it" } else { "" })
}
