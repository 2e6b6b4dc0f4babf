//! Paying under your own idempotency key, so that a rerun after a crash pays once.
//!
//! The ledger runs each sequence once. An outbox ties your key to a sequence: it stores the signed request before
//! sending it, and sends those same bytes whenever the key is used again. `docs/reference/client-files.md` gives the files, which
//! the command and the other SDKs share.
//!
//! Each request also carries a tag of its key, and the ledger executes only the first with each. So a folder that has forgotten a
//! key, or never had it, gets that key's first outcome. Keys from before the ledger kept tags are [imported](import) once, and
//! no new key is taken [until they are](readiness).

mod digests;
mod first;
mod halves;
mod import;
mod likeness;
mod lines;
mod lookalikes;
mod lost;
mod past;
mod patience;
mod races;
mod readiness;
mod reference;
mod secret;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use epochal_protocol::codec::Malformed;
use epochal_protocol::{KeyTag, NetworkId, Operation, Request, RequestId, Sender, Sequence, Time};
use parking_lot::Mutex;

pub use self::import::{Imported, OldFolders, UsedTwice};
use self::likeness::Likeness;
pub use self::lost::lost_among;
use self::races::Races;
pub use self::reference::reference_of;
use crate::durable::{folder_of, read_if_any, replace_privately};
use crate::record_lock::{Turn, lock_exclusively, lock_timeout};
use crate::signer::sign_tagged;
use crate::{Client, Code, Error, Sequences, SignError, Signer, SigningKey, Stage, VerifiedReceipt};

/// The longest idempotency key, which must fit a file's name in hexadecimal.
const MAX_KEY_BYTES: usize = 100;
/// The line that an import puts first in `reserved`. Releases that sign keys with no tag cannot read it, and so sign nothing more.
const BARRIER: &str = "imported\n";

/// Why an outbox has no receipt. After any of these, it is safe to call again with the same key.
///
/// Another process or host may have paid the key, so only an error that [is final](Self::is_final) says that the order is not paid.
#[derive(Debug, thiserror::Error)]
pub enum OutboxError {
    /// A call failed. If the request had been sent, it may yet settle.
    #[error(transparent)]
    Call(#[from] Error),
    /// The key was used before, for this other request. This one was not carried out.
    #[error(
        "the idempotency key was already used for another operation, as {0:?}; this one was not carried out, but that one may \
         have settled or may yet, so use a new key only for another payment, or once this key has been called off"
    )]
    KeyReused(Request),
    /// The outbox cannot tell what became of the key, for this reason. Nothing was signed, and a new key could pay twice.
    #[error("the idempotency key may have paid, so do not use a new one: {0}")]
    InDoubt(String),
    /// The ledger may lack some of the sender's keys, until someone takes this step. Nothing was signed under the key.
    #[error("no idempotency key can be used yet, and this one may have paid before: {0}")]
    NeedsUpgrade(String),
    /// The idempotency key cannot be used.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// The operation is malformed, or the signing key failed. Another host's may work, so the key may have paid all the same.
    #[error(transparent)]
    Sign(#[from] SignError),
    /// The folder cannot be read, written or locked. Another call may have paid the key, or be paying it, so do not use a new one.
    #[error("cannot use the outbox: {0}")]
    Disk(#[from] io::Error),
}

impl OutboxError {
    /// Whether no host has carried this order out under this key, and none ever will. After any other error, use no new key.
    pub fn is_final(&self) -> bool {
        matches!(
            self,
            Self::Call(Error::CalledOff(_))
                | Self::KeyReused(_)
                | Self::Malformed(_)
                | Self::Sign(SignError::Malformed(_))
        )
    }

    fn elsewhere(file: &Path) -> Self {
        Self::InDoubt(format!(
            "{} shows that it was used on another network, whose payments an export may have brought here; only if that \
             one was not, move that file away, or its whole folder if the networks are unrelated",
            file.display()
        ))
    }

    fn damaged(file: &Path) -> Self {
        Self::InDoubt(format!("{} is damaged; put it back from a backup", file.display()))
    }

    fn unsure_of(request: &Request) -> Self {
        Self::InDoubt(format!(
            "it was used for this operation as {request:?}, but the outbox cannot compare the sealed details; if the signing \
             key has been replaced since, run `epochal outbox rekey`, and otherwise read that receipt or, if there is none, call \
             the key off with `epochal void --idempotency-key`"
        ))
    }
}

/// Which sequence a new request gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pick {
    /// One that is unused, and that no request of this outbox waits for.
    FirstFree,
    /// The lowest unused one, whatever waits for it. Of all requests that are signed so, at most one can settle without
    /// its signer having been able to see the others in the log.
    Floor,
}

/// What one process remembers of its questions.
#[derive(Debug, Default)]
struct Questions {
    /// The sequences that its voids have taken. No folder stores a void, so nothing else keeps its calls from racing for one.
    sequences: BTreeSet<Sequence>,
    /// The keys that have no outcome yet, and whose halves the ledger does not have. Only an import enters one, so that stays so.
    free_keys: HashSet<String>,
    /// The same for those whose order, with this tag, [looks like](lookalikes) no old payment.
    free_orders: HashMap<String, KeyTag>,
}

impl Questions {
    fn forget(&mut self, idempotency_key: &str) {
        self.free_keys.remove(idempotency_key);
        self.free_orders.remove(idempotency_key);
    }
}

fn tag_of(idempotency_key: &str) -> KeyTag {
    KeyTag(reference_of(idempotency_key).0)
}

/// One sender's stored requests. Any number of tasks and processes may share the folder.
///
/// Only the folder knows the requests that have no entry yet, so it should be as durable as your own records. A request's
/// files may be deleted once its key will never be used again.
#[derive(Debug)]
pub struct Outbox {
    folder: PathBuf,
    network: NetworkId,
    key: SigningKey,
    sender: Sender,
    /// Held while the ledger is asked whether it has all keys, so that concurrent calls ask only once.
    asking: tokio::sync::Mutex<()>,
    /// It is derived when it is first needed, since an external key may be slow.
    secret: OnceLock<secret::Secret>,
    /// The files that have yet to be searched for plain digests.
    sweep: Mutex<Option<fs::ReadDir>>,
    questions: Mutex<Questions>,
    /// Counts the signatures that an external key has yet to give.
    owed: Arc<()>,
}

impl Outbox {
    /// The sender's outbox under `folder`, which is created when it is first written.
    pub fn new(folder: &Path, network: NetworkId, key: impl Into<SigningKey>, sender: Sender) -> Self {
        Self::of_folder(folder_in(folder, network, sender), network, key.into(), sender)
    }

    /// The same, given the sender's own folder.
    fn of_folder(folder: PathBuf, network: NetworkId, key: SigningKey, sender: Sender) -> Self {
        Self {
            folder,
            network,
            key,
            sender,
            asking: Default::default(),
            secret: Default::default(),
            sweep: Default::default(),
            questions: Default::default(),
            owed: Default::default(),
        }
    }

    /// Whether some sender's outbox under `folder` has a request under the key, or cannot be read. If not, that folder
    /// has sent nothing under the key.
    pub fn may_have_used(folder: &Path, idempotency_key: &str) -> bool {
        let Ok(name) = file_name(idempotency_key) else { return false };
        match fs::read_dir(folder) {
            Ok(mut senders) => senders.any(|sender| {
                !sender.is_ok_and(|sender| sender.path().exists() && is_absent(&sender.path().join(&name)))
            }),
            Err(_) => !is_absent(folder),
        }
    }

    /// Has the operation executed once, however often this is called with the same key, and returns its receipt.
    ///
    /// A refusal by the ledger is as final as a payment, and so is [`Error::CalledOff`]: to try again, use a new key.
    /// `until` is the request's [deadline](Signer::sign_until), of which the first call's counts. `timeout` applies to
    /// each call that this makes, to each wait for an external key, and to its races with the sender's other hosts for a sequence.
    pub async fn submit(
        &self,
        client: &Client,
        idempotency_key: &str,
        operation: &Operation,
        until: Option<Time>,
        timeout: Duration,
    ) -> Result<VerifiedReceipt, OutboxError> {
        let (mut lost, mut races) = (None, Races::within(timeout));
        loop {
            let request =
                self.request(client, idempotency_key, operation, until, lost.as_ref(), timeout).await?;
            match self.send(client, idempotency_key, &request, timeout).await {
                Err(Error::SequenceTaken(_)) => races.lose()?,
                result => return Ok(result?),
            }
            lost = Some(request);
        }
    }

    /// Submits the key's request, as [`Client::submit`] does.
    ///
    /// After [`Error::SequenceTaken`], ask for the key's [request](Self::request) again. That is also the error if another request has
    /// used the key first, and the folder then holds that one.
    ///
    /// If the sender's key has been replaced since it was signed, a twin under the present key is given its sequence. Only one
    /// of the two can settle.
    pub async fn send(
        &self,
        client: &Client,
        idempotency_key: &str,
        request: &Request,
        timeout: Duration,
    ) -> Result<VerifiedReceipt, Error> {
        let mut result = client.submit(request, timeout).await;
        if matches!(result, Err(Error::Declined { code: Code::WrongKey, .. }))
            && request.key() != self.key.public()
        {
            let twin = self.twin(idempotency_key, request, timeout).map_err(unknown)?;
            result = match client.submit(&twin, timeout).await {
                Ok(_) | Err(Error::SequenceTaken(_)) => client.submit(request, timeout).await,
                failed => failed,
            };
        }
        let ended = async {
            if !self.is_overtaken_unseen(client, request, &result, timeout).await {
                return self.conclude(client, idempotency_key, request, result, timeout).await;
            }
            let operation = operation_of(request);
            let again =
                self.request(client, idempotency_key, &operation, None, Some(request), timeout).await?;
            self.conclude(client, idempotency_key, &again, client.submit(&again, timeout).await, timeout)
                .await
        };
        Box::pin(ended).await.map_err(|error| match error {
            OutboxError::Call(error) => error,
            error => unknown(error),
        })
    }

    /// Whether the request's sequence went to a proof or a netted set, whose receipt a credential that only pays may not read. Its
    /// tag makes it safe to sign again. But a liar could hide a void so, and enough endpoints must therefore say the same.
    async fn is_overtaken_unseen(
        &self,
        client: &Client,
        request: &Request,
        answer: &Result<VerifiedReceipt, Error>,
        timeout: Duration,
    ) -> bool {
        let id = request.id();
        request.tag().is_some()
            && is_forbidden(answer)
            && client
                .sequences(id.sender, timeout)
                .await
                .is_ok_and(|used| id.sequence < used.next.max(used.floor))
            && client.is_withheld(id, timeout).await
    }

    /// The request that the folder has under the key. If there is none, it is signed and stored first.
    ///
    /// So it is if the stored one is `lost`, whose deadline then stays. Pass a request there only after
    /// [`Error::SequenceTaken`].
    pub async fn request(
        &self,
        client: &Client,
        idempotency_key: &str,
        operation: &Operation,
        until: Option<Time>,
        lost: Option<&Request>,
        timeout: Duration,
    ) -> Result<Request, OutboxError> {
        if let Some(request) = self.find(client, idempotency_key, operation, lost, timeout).await? {
            return Ok(request);
        }
        let used = self.catch_up(client, timeout).await?;
        self.request_within(idempotency_key, operation, until, lost, (used, Pick::FirstFree), timeout)
    }

    /// As [`Self::request`], except that it signs no order.
    pub async fn find(
        &self,
        client: &Client,
        idempotency_key: &str,
        operation: &Operation,
        lost: Option<&Request>,
        timeout: Duration,
    ) -> Result<Option<Request>, OutboxError> {
        let path = self.path_of(idempotency_key)?;
        let live = || {
            self.locked(timeout, || {
                Ok(self.read_request(&path, operation, timeout)?.filter(|it| Some(it) != lost))
            })
        };
        let stored = match live() {
            // Another folder may have used the key first, for this very operation.
            Err(OutboxError::KeyReused(other)) if !self.is_first(client, &other, timeout).await? => {
                match self.ask_ledger(client, idempotency_key, timeout).await? {
                    Some(void) if void.request().operation() == Operation::Void => {
                        return Err(Error::CalledOff(void.into()).into());
                    }
                    _ => live()?,
                }
            }
            stored => stored?,
        };
        // The ledger guards a request only if that has a tag, and once it has all keys whole. Any other may only fetch its
        // receipt, until the ledger has been asked about the rest.
        if let Some(stored) = &stored
            && (stored.tag().is_some() && self.is_guarded(idempotency_key, operation).is_ok_and(|it| it)
                || match client.receipt(stored.id(), timeout).await {
                    withheld if is_forbidden(&withheld) => false,
                    taker => taker?.is_some(),
                })
        {
            return Ok(Some(stored.clone()));
        }
        self.recall(client, idempotency_key, timeout).await?;
        if !self.is_free_of_halves(idempotency_key)?
            || !self.is_unlike_old_payments(client, idempotency_key, operation, timeout).await?
        {
            return live();
        }
        let guarded =
            |it: Request| if it.tag().is_some() { Ok(it) } else { self.twin(idempotency_key, &it, timeout) };
        Ok(stored.map(guarded).transpose()?)
    }

    /// Whether the key's tag is all that this order needs so as to pay once.
    fn is_guarded(&self, idempotency_key: &str, operation: &Operation) -> Result<bool, OutboxError> {
        Ok(self.is_free_of_halves(idempotency_key)?
            && self.unasked_tag_of(idempotency_key, operation)?.is_none())
    }

    /// The same with the key's tag, under the present signing key. Only one of the two can settle.
    fn twin(
        &self,
        idempotency_key: &str,
        request: &Request,
        timeout: Duration,
    ) -> Result<Request, SignError> {
        self.sign(
            Some(idempotency_key),
            request.id().sequence,
            &operation_of(request),
            request.deadline(),
            timeout,
        )
    }

    /// As [`Self::request`], for a caller that has read the sender's sequences itself. It asks the ledger nothing, so call
    /// [`Self::find`] and then [`Self::catch_up`] first.
    pub fn request_given(
        &self,
        idempotency_key: &str,
        operation: &Operation,
        until: Option<Time>,
        lost: Option<&Request>,
        used: Sequences,
        pick: Pick,
    ) -> Result<Request, OutboxError> {
        self.request_within(idempotency_key, operation, until, lost, (used, pick), lock_timeout())
    }

    fn request_within(
        &self,
        idempotency_key: &str,
        operation: &Operation,
        until: Option<Time>,
        lost: Option<&Request>,
        (used, pick): (Sequences, Pick),
        timeout: Duration,
    ) -> Result<Request, OutboxError> {
        let (path, until) = (self.path_of(idempotency_key)?, lost.map_or(until, Request::deadline));
        let keep = |request: &Request| {
            likeness::details_of(operation)
                .sealed
                .iter()
                .try_for_each(|it| self.keep_digest(it, &path, timeout))?;
            Ok(replace_privately(&path, request.bytes())?)
        };
        let sign = |sequence| self.sign(Some(idempotency_key), sequence, operation, until, timeout);
        self.locked(timeout, || {
            match self.read_request(&path, operation, timeout)?.filter(|it| Some(it) != lost) {
                Some(request) => Ok(request),
                None => {
                    if !self.is_guarded(idempotency_key, operation)? {
                        return Err(OutboxError::InDoubt(
                            "the ledger has yet to be asked about it; call `find`".into(),
                        ));
                    }
                    self.check_other_networks(idempotency_key)?;
                    self.sign_and_reserve(used, pick, sign, keep)
                }
            }
        })
    }

    /// As [`Self::request`], after [`OutboxError::NeedsUpgrade`]. A new request gets no tag, so only this folder remembers its key.
    ///
    /// **Another folder would have it executed again,** so it is only for an operation that does no harm if it is.
    pub async fn request_without_tag(
        &self,
        client: &Client,
        idempotency_key: &str,
        operation: &Operation,
        lost: Option<&Request>,
        timeout: Duration,
    ) -> Result<Request, OutboxError> {
        let (path, used) = (self.path_of(idempotency_key)?, client.sequences(self.sender, timeout).await?);
        let keep = |request: &Request| Ok(replace_privately(&path, request.bytes())?);
        let sign = |sequence| self.sign(None, sequence, operation, None, timeout);
        self.locked(timeout, || {
            match self.read_request(&path, operation, timeout)?.filter(|it| Some(it) != lost) {
                Some(request) => Ok(request),
                None => self.sign_and_reserve(used, Pick::FirstFree, sign, keep),
            }
        })
    }

    /// The request that is stored under the key, if any. It fails if that is for another operation.
    pub fn stored(
        &self,
        idempotency_key: &str,
        operation: &Operation,
    ) -> Result<Option<Request>, OutboxError> {
        let path = self.path_of(idempotency_key)?;
        self.locked(lock_timeout(), || self.read_request(&path, operation, lock_timeout()))
    }

    fn read_request(
        &self,
        path: &Path,
        operation: &Operation,
        timeout: Duration,
    ) -> Result<Option<Request>, OutboxError> {
        let Some(request) = self.read_sound(path)? else { return Ok(None) };
        match Likeness::of(&request, operation, |sealed| self.kept_digest(sealed, path, timeout))? {
            Likeness::Other => return Err(OutboxError::KeyReused(request)),
            Likeness::Unsure => return Err(OutboxError::unsure_of(&request)),
            Likeness::Same => {}
        }
        // Its writer may have been killed before it synced the folder, and a power loss would then forget the key.
        File::open(&self.folder)?.sync_all()?;
        Ok(Some(request))
    }

    /// The request in that file, which must be the sender's, for this network.
    fn read_sound(&self, path: &Path) -> Result<Option<Request>, OutboxError> {
        let Some(bytes) = read_if_any(path)? else { return Ok(None) };
        let is_sound =
            |request: &Request| request.id().sender == self.sender && request.is_signed(self.network);
        Request::parse(bytes.into()).ok().filter(is_sound).map(Some).ok_or_else(|| OutboxError::damaged(path))
    }

    /// An export can lack the old network's last payments, and its members may have settled those by hand.
    fn check_other_networks(&self, idempotency_key: &str) -> Result<(), OutboxError> {
        let name = file_name(idempotency_key)?;
        if !is_absent(&self.folder.join(&name)) {
            return Ok(());
        }
        let files = self.folders_in(folder_of(&self.folder))?.into_iter().map(|folder| folder.join(&name));
        let other = files.filter(|file| !file.starts_with(&self.folder)).find(|file| file.exists());
        other.map_or(Ok(()), |file| Err(OutboxError::elsewhere(&file)))
    }

    /// The sender's folders in that outbox, one for each network.
    fn folders_in(&self, outbox: &Path) -> io::Result<Vec<PathBuf>> {
        let (ending, mut folders) = (ending_of(self.sender), Vec::new());
        for entry in fs::read_dir(outbox)? {
            folders.extend(Some(entry?.path()).filter(|path| path.to_string_lossy().ends_with(&ending)));
        }
        Ok(folders)
    }

    /// Signs a request that will be sent later, under a sequence that this outbox then gives to no other.
    pub fn sign_for_later(
        &self,
        operation: &Operation,
        until: Option<Time>,
        used: Sequences,
    ) -> Result<Request, OutboxError> {
        self.reserve(operation, until, used, Pick::FirstFree)
    }

    /// As [`Self::sign_for_later`], with a choice of the sequence.
    pub fn reserve(
        &self,
        operation: &Operation,
        until: Option<Time>,
        used: Sequences,
        pick: Pick,
    ) -> Result<Request, OutboxError> {
        let sign = |sequence| self.sign(None, sequence, operation, until, lock_timeout());
        self.locked(lock_timeout(), || self.sign_and_reserve(used, pick, sign, |_| Ok(())))
    }

    /// A sequence that is not used, as far as `used` tells, and that no request of this outbox waits for.
    pub fn free_sequence(&self, used: Sequences) -> io::Result<Sequence> {
        Ok(first_free(&reserved_in(&self.folder)?, &self.questions.lock().sequences, used))
    }

    /// The request is kept before its sequence is reserved. After a crash between the two, another request may take the
    /// sequence, and this one is signed again. The other order would leave a gap that nothing fills.
    fn sign_and_reserve(
        &self,
        used: Sequences,
        pick: Pick,
        sign: impl FnOnce(Sequence) -> Result<Request, SignError>,
        keep: impl FnOnce(&Request) -> Result<(), OutboxError>,
    ) -> Result<Request, OutboxError> {
        let mut reserved = reserved_in(&self.folder)?.split_off(&used.floor);
        let sequence = match pick {
            Pick::FirstFree => first_free(&reserved, &self.questions.lock().sequences, used),
            Pick::Floor => used.floor,
        };
        let request = sign(sequence)?;
        keep(&request)?;
        reserved.insert(sequence);
        self.write_reserved(reserved.iter())?;
        Ok(request)
    }

    fn sign(
        &self,
        idempotency_key: Option<&str>,
        sequence: Sequence,
        operation: &Operation,
        until: Option<Time>,
        timeout: Duration,
    ) -> Result<Request, SignError> {
        let (id, signing_key) =
            (RequestId { sender: self.sender, sequence }, self.hurried(&self.key, timeout));
        match idempotency_key {
            Some(key) => sign_tagged(&signing_key, self.network, id, operation, until, tag_of(key)),
            None => {
                Signer::new(self.network, signing_key, self.sender, sequence).sign_until(operation, until)
            }
        }
    }

    /// Leaves the sequence of a request that is given up to the next one, since it would otherwise stay a gap.
    fn release(&self, sequence: Sequence) -> io::Result<()> {
        self.write_reserved(reserved_in(&self.folder)?.iter().filter(|reserved| **reserved != sequence))
    }

    fn write_reserved<'a>(&self, reserved: impl Iterator<Item = &'a Sequence>) -> io::Result<()> {
        let mut lines: String = reserved.map(|sequence| format!("{sequence}\n")).collect();
        if reserved_text(&self.folder)?.starts_with(BARRIER) {
            lines.insert_str(0, BARRIER);
        }
        replace_privately(&self.folder.join("reserved"), lines.as_bytes())
    }

    fn path_of(&self, idempotency_key: &str) -> Result<PathBuf, Malformed> {
        Ok(self.folder.join(file_name(idempotency_key)?))
    }

    fn create(&self) -> io::Result<()> {
        if !self.folder.join("lock").exists() {
            fs::create_dir_all(&self.folder)?;
            // The folder and its parent may both be new, and must outlive a power loss as the requests do.
            for above in fs::canonicalize(&self.folder)?.ancestors().skip(1).take(2) {
                File::open(above)?.sync_all()?;
            }
        }
        Ok(())
    }

    fn locked<T>(
        &self,
        timeout: Duration,
        work: impl FnOnce() -> Result<T, OutboxError>,
    ) -> Result<T, OutboxError> {
        self.create()?;
        let began = Instant::now();
        // One folder may have several names, so its turn goes by its inode. A slow key or disk then holds up few other folders.
        static TURNS: [Turn; 251] = [const { Turn::new() }; _];
        let _turn = TURNS[fs::metadata(&self.folder)?.ino() as usize % TURNS.len()].take(timeout)?;
        let lock = File::create(self.folder.join("lock"))?;
        lock_exclusively(&lock, timeout.saturating_sub(began.elapsed()))?;
        work()
    }
}

/// With its details.
fn operation_of(request: &Request) -> Operation {
    request.details().into_iter().fold(request.operation(), |bare, it| bare.with(*it))
}

fn is_forbidden<T>(answer: &Result<T, Error>) -> bool {
    matches!(answer, Err(Error::Declined { code: Code::Forbidden, .. }))
}

fn unknown(reason: impl ToString) -> Error {
    Error::Unknown { code: None, stage: Stage::Pending, reason: reason.to_string() }
}

fn file_name(idempotency_key: &str) -> Result<String, Malformed> {
    if !(1..=MAX_KEY_BYTES).contains(&idempotency_key.len()) {
        return Err(Malformed(format!("an idempotency key takes 1 to {MAX_KEY_BYTES} bytes")));
    }
    Ok(idempotency_key.bytes().map(|byte| format!("{byte:02x}")).collect::<String>() + ".request")
}

/// The inverse of [`file_name`].
fn key_of(path: &Path) -> Option<String> {
    let digits = path.file_name()?.to_str()?.strip_suffix(".request")?;
    let byte = |at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok();
    String::from_utf8((0..digits.len()).step_by(2).map(byte).collect::<Option<_>>()?).ok()
}

/// The floor, so that gaps are filled, unless it is reserved or asked under. Of the sequences above it, only those from `next` on are
/// known to be unused.
fn first_free(reserved: &BTreeSet<Sequence>, asked: &BTreeSet<Sequence>, used: Sequences) -> Sequence {
    let above = (used.next.max(used.floor).0..=u64::MAX).map(Sequence);
    std::iter::once(used.floor)
        .chain(above)
        .find(|sequence| !reserved.contains(sequence) && !asked.contains(sequence))
        .unwrap_or(used.floor)
}

fn reserved_in(folder: &Path) -> io::Result<BTreeSet<Sequence>> {
    let text = reserved_text(folder)?;
    text.trim_start_matches(BARRIER).lines().map(|line| line.parse().map_err(io::Error::other)).collect()
}

fn reserved_text(folder: &Path) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&read_if_any(&folder.join("reserved"))?.unwrap_or_default()).into())
}

fn folder_in(outbox: &Path, network: NetworkId, sender: Sender) -> PathBuf {
    outbox.join(format!("{network:.16}{}", ending_of(sender)))
}

/// What follows the network in the name of a sender's folder.
fn ending_of(sender: Sender) -> String {
    format!("-{sender}").replace(':', "-")
}

/// A link to a volume that is not mounted is not absent.
fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}
