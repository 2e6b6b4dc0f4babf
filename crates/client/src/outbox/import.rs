//! Telling the ledger, once, of the keys whose requests have no tag. Those were signed before protocol version 3.
//!
//! Each such request first gets a final fate. If it still waits, a void that only asks takes its sequence, so that its bytes can
//! never settle unguarded. A key whose request has an entry is then tied to that by [one that does nothing](import_by).
//! Keys that were called off come last, since another folder may have paid one. The log is then read once for the
//! [halves](super::halves) of keys that no folder had, and for [payments](super::lookalikes) that may have had one. Only then is the import declared complete.
//!
//! No request in the old folders changes, and every step may be repeated. So after a kill, the import is simply run again.

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use epochal_protocol::{
    Hash, KeyTag, Operation, Outcome, Request, RequestId, Sender, Sequence, TagsKept, Time,
};
use futures_util::future::{join_all, try_join_all};

use super::first::{is_order_of, long_ago};
use super::halves::{half_of, tag_of_half};
use super::lookalikes::tag_of_order;
use super::lost::check_are_lost;
use super::past::Past;
use super::readiness::{Kept, check_has_no_book};
use super::{
    BARRIER, Outbox, OutboxError, Races, is_absent, key_of, lines, reference_of, reserved_in, reserved_text,
    tag_of,
};
use crate::durable::{read_if_any, replace_privately};
use crate::imported::{UNREAD, import_by};
use crate::signer::{NO_DEADLINE, sign_tagged};
use crate::{Client, Code, Error, VerifiedReceipt};

/// How many keys are in flight together.
const AT_ONCE: usize = 256;
/// The most orders that an import enters for payments that may have had a key. Each takes a tag for good, of a quota of 2^22.
const MAX_LOOKALIKES: u64 = 1 << 16;
/// The file that lists what an unfinished import has done. It only saves work, so it is never synced.
const PROGRESS: &str = "importing";

/// One sender's folders in some outboxes.
#[derive(Debug, Default)]
pub struct OldFolders {
    /// Those for this network.
    pub own: Vec<PathBuf>,
    /// Those for a network from whose export this one descends.
    pub earlier: Vec<PathBuf>,
    /// Those with old keys for a network that may be earlier, or unrelated. They are imported only if you move them to `earlier`.
    pub doubtful: Vec<PathBuf>,
    /// How many sequences may stay unread because their history is waived. **A key of theirs that no folder has can pay twice.**
    pub give_up: u64,
    /// Whether you vouch that no folder of release 0.2.0 is left out. Payments that no folder has are then taken to have had no key.
    pub has_all_outboxes: bool,
}

/// What an import has found among the requests that have no tag.
#[derive(Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Imported {
    /// How many have their receipt, which their key now gives in any folder.
    pub settled: u64,
    /// How many were voided, so that their key is called off.
    pub called_off: u64,
    /// How many will never settle. Their key is signed again at its next call.
    pub unsettled: u64,
    /// How many are of an earlier network, or have a receipt that cannot be read. Their key is unknown for good.
    pub unknown: u64,
    /// How many an interrupted import had dealt with.
    pub done_before: u64,
    /// How many the log showed by half of their tag, although no folder had them. Their key gives its receipt too.
    pub left_out: u64,
    /// How many different payments no folder had, which may have had a key. A key with the very same order is unknown.
    pub lookalikes: u64,
    /// How many sequences could not be searched for those, since their history is missing.
    pub unread: u64,
    /// The keys that had been used twice before the import.
    pub used_twice: Vec<UsedTwice>,
}

/// A key under which two requests have settled. One folder cannot have known of the other's.
#[derive(Debug, PartialEq, Eq, serde::Serialize)]
pub struct UsedTwice {
    /// The key.
    pub idempotency_key: String,
    /// The sequence whose receipt the ledger gives for the key, and then the other.
    pub sequences: [Sequence; 2],
}

/// A stored request that has no tag.
struct Old {
    key: String,
    request: Request,
    is_of_this_network: bool,
}

enum Fate {
    Settled,
    /// Its sequence went to a twin with the tag, so the ledger has the key.
    Tagged,
    CalledOff,
    Unsettled,
    Unknown,
}

/// How far an import has read the log. It is a line in the file of progress.
#[derive(Clone, Copy)]
struct Reading {
    /// The sequences from `end` up to `top` have been dealt with.
    top: u64,
    end: u64,
    left_out: u64,
    /// It is absent if they were not looked for.
    lookalikes: Option<u64>,
}

impl Reading {
    fn parse(line: &str) -> Option<Self> {
        let mut numbers = line.strip_prefix("log ")?.split(' ');
        let mut next = || numbers.next()?.parse().ok();
        let (top, end, left_out, unread) = (next()?, next()?, next()?, next()?);
        // History may have come back since, so a reading with gaps saves no work.
        (unread == 0).then_some(Self { top, end, left_out, lookalikes: next() })
    }

    fn line(self) -> String {
        let Self { top, end, left_out, lookalikes } = self;
        let lookalikes = lookalikes.map_or(String::new(), |count| format!(" {count}"));
        lines::checked(&format!("log {top} {end} {left_out} 0{lookalikes}"))
    }
}

/// What tells a request with no tag from any other: its sequence, and its nonce or else the end of its signature.
type Mark = (Sequence, [u8; 8]);

fn mark_of(request: &Request) -> Mark {
    (request.id().sequence, request.nonce().unwrap_or(*request.bytes().last_chunk().expect("it is signed")))
}

/// Something of the caller's, the tag to enter for it, and the operation and deadline to do that with.
type Entering<T> = (T, KeyTag, (Operation, Option<Time>));

impl Old {
    fn tag(&self) -> KeyTag {
        tag_of(&self.key)
    }

    /// What stands for it in the file of progress: its tag, and the end of its signature.
    fn name(&self) -> String {
        format!(
            "{} {}",
            reference_of(&self.key),
            Hash(*self.request.bytes().last_chunk().expect("it is signed"))
        )
    }
}

impl Outbox {
    /// Adds the sender's folders in that outbox. Returns whether any of them has a request.
    pub fn find_old_folders(&self, outbox: &Path, found: &mut OldFolders) -> Result<bool, OutboxError> {
        let (predecessor, mut has_request) = (self.network.predecessor().map(|it| it.to_string()), false);
        for folder in self.folders_in(outbox)? {
            has_request |= keys_in(&folder)?.next().is_some();
            let name = folder.file_name().unwrap_or_default();
            if Some(name) == self.folder.file_name() {
                found.own.push(folder);
            } else if !matches!(self.sender, Sender::Client(_)) {
                // An export numbers members and governors anew, so this folder is another's.
            } else if predecessor.as_ref().is_some_and(|it| name.to_string_lossy().starts_with(it)) {
                found.earlier.push(folder);
            } else if self.old_requests(&folder, false)?.next().is_some() {
                found.doubtful.push(folder);
            }
        }
        Ok(has_request)
    }

    /// Enters the old keys of these folders in the ledger, and declares that the sender has no others. Every host may then use keys.
    ///
    /// So stop each program that signs keys with no tag, and give every folder at once. A key of release 0.3.0 that is left
    /// out is found in this network's log. One of 0.2.0 is not, so an order that looks like its payment is unknown.
    /// After any failure it is safe to call again.
    pub async fn import(
        &self,
        client: &Client,
        folders: &OldFolders,
        timeout: Duration,
    ) -> Result<Imported, OutboxError> {
        let (used, tags) = self.sequences_with_tags(client, timeout).await?;
        self.create()?;
        folders.own.iter().try_for_each(|folder| self.bar_old_releases(folder, timeout))?;
        let path = self.folder.join(PROGRESS);
        let done = read_if_any(&path)?.unwrap_or_default();
        let read_before = lines::sound(&done).filter_map(Reading::parse).last();
        let done = HashSet::<&str>::from_iter(lines::sound(&done));
        let mut run = Run {
            outbox: self,
            client,
            timeout,
            // This fills the gaps that a killed run has left.
            next: used.floor.max(Sequence(used.next.0.saturating_sub(AT_ONCE as u64))),
            reserved: BTreeSet::new(),
            progress: File::options().append(true).create(true).open(&path)?,
            called_off: Vec::new(),
            voided: Vec::new(),
            found: Imported::default(),
        };
        for folder in folders.own.iter().chain([&self.folder]) {
            run.reserved.append(&mut reserved_in(folder)?);
        }
        let (own, earlier) = (folders.own.iter(), folders.earlier.iter());
        let (mut batch, mut given) = (Vec::new(), HashSet::new());
        for (folder, is_of_this_network) in own.map(|it| (it, true)).chain(earlier.map(|it| (it, false))) {
            for old in self.old_requests(folder, is_of_this_network)? {
                let old = old?;
                if is_of_this_network {
                    given.insert(mark_of(&old.request));
                }
                match old {
                    old if done.contains(old.name().as_str()) => run.found.done_before += 1,
                    old => batch.push(old),
                }
                if batch.len() == AT_ONCE {
                    run.import(std::mem::take(&mut batch)).await?;
                }
            }
        }
        run.import(batch).await?;
        for batch in std::mem::take(&mut run.called_off).chunks(AT_ONCE) {
            run.enter(batch.iter().map(|old| (old, old.tag(), (Operation::Void, None))).collect()).await?;
        }
        // An import that has ended had other folders, and perhaps history that a waiver or an export has taken since. So its word stands.
        let declared = match self.check_is_ready() {
            Ok(kept) => Some(kept),
            Err(_) => self.declared(client, timeout).await?,
        };
        let kept = match declared {
            // No folder asks about a half any more.
            Some(kept) if !kept.halves => {
                run.found.used_twice.append(&mut run.voided);
                kept
            }
            Some(kept) => kept,
            None => {
                if tags != TagsKept::Always {
                    let top = used.next.max(used.floor).0;
                    run.enter_left_out(top, &given, read_before, folders.has_all_outboxes).await?;
                }
                Kept {
                    halves: run.found.left_out > 0 || !run.voided.is_empty(),
                    lookalikes: run.found.lookalikes > 0,
                }
            }
        };
        if run.found.unread > folders.give_up {
            return Err(OutboxError::NeedsUpgrade(format!(
                "the history of {0} sequences is waived, so a key of theirs could pay again unless one of these outboxes has \
                 it; look for any other outbox, and then give up the rest with `--give-up {0}`",
                run.found.unread
            )));
        }
        check_has_no_book(&self.declare_all_imported(client, kept, timeout).await?)?;
        self.write_ready(kept, timeout)?;
        // Another import may have removed it.
        let _ = fs::remove_file(path);
        Ok(run.found)
    }

    /// Release 02233261 could otherwise add a key with no tag, during the import or after it.
    ///
    /// The barrier would stop 486dc0ef too, which signs tags. So a folder that has that release's file `began` gets none.
    fn bar_old_releases(&self, folder: &Path, timeout: Duration) -> Result<(), OutboxError> {
        let old = Self::of_folder(folder.into(), self.network, self.key.clone(), self.sender);
        old.locked(timeout, || {
            let text = reserved_text(folder)?;
            if !text.starts_with(BARRIER) && is_absent(&folder.join("began")) {
                replace_privately(&folder.join("reserved"), format!("{BARRIER}{text}").as_bytes())?;
            }
            Ok(())
        })
    }

    /// The name of another network's folder has too little of its id to check a signature with.
    fn old_requests(
        &self,
        folder: &Path,
        is_of_this_network: bool,
    ) -> io::Result<impl Iterator<Item = Result<Old, OutboxError>>> {
        let read = move |file: io::Result<(String, PathBuf)>| {
            let (key, path) = file?;
            let request = if is_of_this_network {
                self.read_sound(&path)?
            } else {
                let parsed = read_if_any(&path)?.map(|bytes| Request::parse(bytes.into()));
                parsed.transpose().map_err(|_| OutboxError::damaged(&path))?
            };
            Ok(request.filter(|it| it.tag().is_none()).map(|request| Old {
                key,
                request,
                is_of_this_network,
            }))
        };
        Ok(keys_in(folder)?.map(read).filter_map(Result::transpose))
    }
}

/// Each key that the folder has, with the file of its request.
fn keys_in(folder: &Path) -> io::Result<impl Iterator<Item = io::Result<(String, PathBuf)>> + use<>> {
    let with_key = |entry: fs::DirEntry| key_of(&entry.path()).map(|key| (key, entry.path()));
    Ok(fs::read_dir(folder)?.filter_map(move |entry| entry.map(with_key).transpose()))
}

/// One import under way.
struct Run<'a> {
    outbox: &'a Outbox,
    client: &'a Client,
    timeout: Duration,
    /// The lowest sequence that it has not tried.
    next: Sequence,
    /// The sequences for which the folders' requests wait.
    reserved: BTreeSet<Sequence>,
    progress: File,
    called_off: Vec<Old>,
    /// The keys that had settled, and whose tags a void has taken since. Only their halves could be entered.
    voided: Vec<UsedTwice>,
    found: Imported,
}

impl Run<'_> {
    async fn import(&mut self, batch: Vec<Old>) -> Result<(), OutboxError> {
        let fates = try_join_all(batch.iter().map(|old| self.fate_of(old))).await?;
        let (mut settled, mut unknown, mut done) = (Vec::new(), Vec::new(), Vec::new());
        for (old, fate) in batch.into_iter().zip(fates) {
            let (count, list) = match fate {
                Fate::Settled => (&mut self.found.settled, &mut settled),
                Fate::Tagged => (&mut self.found.settled, &mut done),
                Fate::CalledOff => (&mut self.found.called_off, &mut self.called_off),
                Fate::Unsettled => (&mut self.found.unsettled, &mut done),
                Fate::Unknown => (&mut self.found.unknown, &mut unknown),
            };
            *count += 1;
            list.push(old);
        }
        let naming = |offset: u64| {
            move |old: &Old| {
                let id = old.request.id();
                import_by(id.sender, Sequence(id.sequence.0.saturating_add(offset)))
            }
        };
        let receipts =
            self.enter(settled.iter().map(|old| (old, old.tag(), naming(0)(old))).collect()).await?;
        self.enter(unknown.iter().map(|old| (old, old.tag(), naming(UNREAD)(old))).collect()).await?;

        let mut names = Vec::from_iter(done.iter().chain(&unknown).map(Old::name));
        let mut voided = Vec::new();
        for (old, rival) in join_all(receipts.into_iter().map(|(old, saved)| self.rival_of(old, saved))).await
        {
            // A key with a rival stays out of the file, so that a rerun deals with it too.
            let Some(first) = rival else {
                names.push(old.name());
                continue;
            };
            let sequences = [first.id().sequence, old.request.id().sequence];
            let clash = UsedTwice { idempotency_key: old.key.clone(), sequences };
            if first.operation() == Operation::Void {
                voided.push(old);
                self.voided.push(clash);
            } else {
                self.found.used_twice.push(clash);
            }
        }
        // An earlier release has called these off, unaware that they had paid. A folder asks about a half before it believes a void.
        let by_half = |old: &Old| ((), tag_of_half(half_of(&old.key)), naming(0)(old));
        self.enter(voided.into_iter().map(by_half).collect()).await?;
        let text = String::from_iter(names.iter().map(|name| lines::checked(name)));
        Ok(self.progress.write_all(text.as_bytes())?)
    }

    async fn fate_of(&self, Old { key, request, is_of_this_network }: &Old) -> Result<Fate, OutboxError> {
        if !is_of_this_network {
            return Ok(Fate::Unknown);
        }
        let taker = match self.client.receipt(request.id(), self.timeout).await {
            Ok(Some(taker)) => taker,
            Ok(None) => {
                let question = self.outbox.sign(
                    Some(key),
                    request.id().sequence,
                    &Operation::Void,
                    Some(long_ago()),
                    self.timeout,
                )?;
                match self.client.submit(&question, self.timeout).await {
                    Err(Error::SequenceTaken(taker)) => *taker,
                    answer => answer?,
                }
            }
            // A credential that only pays may read neither proofs nor netted sets.
            Err(Error::Declined { code: Code::Forbidden, .. }) => return Ok(Fate::Unknown),
            Err(
                Error::Unknown { code: Some(Code::HistoryMissing), .. }
                | Error::Declined { code: Code::HistoryMissing, .. },
            ) => {
                let RequestId { sender, sequence } = request.id();
                check_are_lost(self.client, sender, &[sequence.0], self.timeout).await?;
                return Ok(Fate::Unknown);
            }
            Err(error) => return Err(error.into()),
        };
        let (taker, time) = (taker.request(), taker.entry.time);
        // A twin with no tag was signed after a change of the signing key.
        Ok(if taker == request || is_order_of(key, taker) {
            if taker.tag().is_some() { Fate::Tagged } else { Fate::Settled }
        } else if taker.calls_off(request, time) {
            Fate::CalledOff
        } else {
            Fate::Unsettled
        })
    }

    /// Enters what the log shows of each request below `top` that no folder has `given`: its half, or else its order.
    async fn enter_left_out(
        &mut self,
        top: u64,
        given: &HashSet<Mark>,
        mut before: Option<Reading>,
        has_all_outboxes: bool,
    ) -> Result<(), OutboxError> {
        let Self { outbox: &Outbox { sender, .. }, client, timeout, .. } = *self;
        let mut past = Past { client, sender, timeout, end: top, unread: 0, fenced: None, waived: None };
        let mut orders = HashSet::new();
        before = before.filter(|read| read.lookalikes.is_some() != has_all_outboxes);
        while past.end > 0 {
            let mut entries = Vec::new();
            for saved in past.read_on().await? {
                let (request, old) = (saved.request(), saved.request().id().sequence);
                if given.contains(&mark_of(request)) || before.is_some_and(|read| old.0 < read.top) {
                    continue;
                }
                let is_refused = matches!(saved.outcome(), Outcome::Refused(_) | Outcome::BatchRefused(..));
                let (tag, count) = match request.nonce() {
                    // A gateway has nonces too, and nearly always a later deadline. It imports its own keys.
                    Some(_) if request.deadline() > Some(NO_DEADLINE) => continue,
                    Some(half) => (Some(tag_of_half(half)), &mut self.found.left_out),
                    None if has_all_outboxes || is_refused => continue,
                    None => {
                        let new = tag_of_order(&request.operation()).filter(|tag| orders.insert(*tag));
                        (new, &mut self.found.lookalikes)
                    }
                };
                *count += u64::from(tag.is_some());
                entries.extend(tag.map(|tag| ((), tag, import_by(sender, old))));
            }
            if self.found.lookalikes > MAX_LOOKALIKES {
                return Err(OutboxError::NeedsUpgrade(format!(
                    "the log has over {MAX_LOOKALIKES} payments that are in none of these outboxes, and release 0.2.0 may have \
                     made them under keys; check that no outbox of that release is left out, and then give `--all-outboxes`"
                )));
            }
            self.enter(entries).await?;
            if let Some(read) = before.take_if(|read| past.end <= read.top) {
                (past.end, past.fenced) = (read.end, None);
                self.found.left_out += read.left_out;
                self.found.lookalikes += read.lookalikes.unwrap_or(0);
            }
            if before.is_none() && past.unread == 0 {
                let Imported { left_out, lookalikes, .. } = self.found;
                let lookalikes = (!has_all_outboxes).then_some(lookalikes);
                self.progress
                    .write_all(Reading { top, end: past.end, left_out, lookalikes }.line().as_bytes())?;
            }
        }
        self.found.unread = past.unread;
        Ok(())
    }

    /// Sends each operation with its deadline and its tag, and returns the receipts in any order.
    async fn enter<T>(
        &mut self,
        mut waiting: Vec<Entering<T>>,
    ) -> Result<Vec<(T, VerifiedReceipt)>, OutboxError> {
        let (Self { outbox, client, timeout, .. }, mut entered) = (&*self, Vec::new());
        let (outbox, client, timeout) = (*outbox, *client, *timeout);
        let key = outbox.hurried(&outbox.key, timeout);
        let mut races = Races::within(timeout);
        loop {
            let mut requests = Vec::new();
            for (_, tag, (operation, until)) in &waiting {
                let id = RequestId { sender: outbox.sender, sequence: self.take_sequence() };
                requests.push(sign_tagged(&key, outbox.network, id, operation, *until, *tag)?);
            }
            let answers = join_all(requests.iter().map(|request| client.submit(request, timeout))).await;
            for (each, answer) in std::mem::take(&mut waiting).into_iter().zip(answers) {
                match answer {
                    Err(Error::SequenceTaken(_) | Error::CalledOff(_)) => waiting.push(each),
                    answer => {
                        let saved = answer?;
                        check_has_no_book(&saved)?;
                        entered.push((each.0, saved));
                    }
                }
            }
            if waiting.is_empty() {
                return Ok(entered);
            }
            races.lose()?;
            self.next = self.next.max(client.sequences(outbox.sender, timeout).await?.next);
        }
    }

    fn take_sequence(&mut self) -> Sequence {
        while self.reserved.contains(&self.next) {
            self.next = self.next.next();
        }
        let taken = self.next;
        self.next = taken.next();
        taken
    }

    /// Another request that the ledger has under the key, as far as that can be read.
    async fn rival_of<'a>(&self, old: &'a Old, saved: VerifiedReceipt) -> (&'a Old, Option<Request>) {
        if !matches!(saved.outcome(), Outcome::Repeated { .. }) {
            return (old, None);
        }
        let first = self.client.first_receipt(saved, self.timeout).await.ok();
        (old, first.map(|first| first.request().clone()).filter(|first| first.id() != old.request.id()))
    }
}
