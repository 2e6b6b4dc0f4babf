//! What the clients of one process share: whom they trust, the certificates that they have verified, and what they
//! have learned of each validator.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{SystemTime, UNIX_EPOCH};

use epochal_api::Problem;
use epochal_api::problem::Code;
use epochal_protocol::limits::MAX_SEATS;
use epochal_protocol::{
    CertifiedCheckpoint, CommitProof, Epoch, Hash, LedgerHead, LightClient, NetworkId, Time, TrustError,
};
use futures_util::{StreamExt, stream};
use parking_lot::{Mutex, MutexGuard, RwLock};
use tokio::sync::{Notify, SetOnce};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::discovery;
use crate::policy::Progress;
use crate::transport::access::{Access, Options, Routes};
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::transport::endpoint::Endpoint;
use crate::transport::pool::Pool;
use crate::trust::address_book::AddressBook;
use crate::trust::polls::CheckpointPoller;
use crate::vouching::enough_of;
use crate::{Error, Stage, limits};

/// The trust and the knowledge of validators that clients have in common.
///
/// It is cheap to clone. Any number of [`Client`](crate::Client)s may share one.
#[derive(Clone)]
pub struct Network(Arc<Shared>, Arc<Vantage>);

/// How validators look from one place.
#[derive(Default)]
struct Vantage {
    routes: Routes,
    endpoints: Mutex<BTreeMap<String, Arc<Endpoint>>>,
    progress: Arc<Progress>,
}

struct Shared {
    state: RwLock<TrustState>,
    /// When trust fails unless it moves on. Every call on every thread looks, so it is kept outside the lock.
    sound_until: AtomicU64,
    /// Held while checkpoints are verified, so that `state` is locked only to take the result.
    updating: Mutex<()>,
    /// While it is set, no commit proof is accepted, and nobody is told why yet.
    is_saving_conflict: AtomicBool,
    moved: Notify,
    listener: OnceLock<Listener>,
    ancestors: Mutex<BTreeMap<Epoch, Ancestor>>,
    polls: Mutex<Vec<Weak<CheckpointPoller>>>,
}

struct TrustState {
    light_client: Arc<LightClient>,
    /// The commit proofs that have been verified under it, or are being; the newest first.
    commit_proofs: VecDeque<(CommitProof, Verdict)>,
}

/// A checkpoint from before the pinned one, whose digests have been followed there.
#[derive(Clone, Copy)]
pub(crate) struct Ancestor {
    pub digest: Hash,
    pub precedes_recovery: bool,
}

/// It saves the trust, and says whether it could.
type Listener = Box<dyn Fn(&LightClient) -> bool + Send + Sync>;
type Verdict = Arc<SetOnce<Result<LedgerHead, TrustError>>>;

impl Network {
    /// Starts from a light client that is already trusted, such as one [loaded](crate::trust_file::load) from a file.
    pub fn new(light_client: LightClient) -> Self {
        let shared = Shared {
            sound_until: light_client.sound_until().0.into(),
            state: RwLock::new(TrustState {
                light_client: Arc::new(light_client),
                commit_proofs: VecDeque::new(),
            }),
            updating: Mutex::default(),
            is_saving_conflict: false.into(),
            moved: Notify::new(),
            listener: OnceLock::new(),
            ancestors: Mutex::default(),
            polls: Mutex::default(),
        };
        Self(Arc::new(shared), Arc::default())
    }

    /// The same trust, for clients that reach validators by another way, such as a tunnel. For an endpoint whose URL is a key of
    /// `routes` they dial that address instead. Tokens and certificates are still those of the URL.
    ///
    /// They learn for themselves how quick and how sound each validator is, since that depends on the way.
    pub fn routed(&self, routes: BTreeMap<String, SocketAddr>) -> Self {
        Self(self.0.clone(), Arc::new(Vantage { routes: routes.into(), ..Vantage::default() }))
    }

    pub(crate) fn routes(&self) -> Routes {
        self.1.routes.clone()
    }

    /// Starts from the digest of a checkpoint, which must come from a source that you trust. The checkpoint
    /// itself may come from any of the endpoints.
    pub async fn discover(digest: Hash, endpoints: &[String]) -> Result<Self, Error> {
        Self::discover_with(digest, endpoints, &Options::default()).await
    }

    /// Like [`Self::discover`], for endpoints that need a token or a certificate.
    pub async fn discover_with(digest: Hash, endpoints: &[String], options: &Options) -> Result<Self, Error> {
        let light_client = Self::find_checkpoint(digest, endpoints, options).await?;
        light_client.check(now())?;
        Ok(Self::new(light_client))
    }

    /// Fetches the checkpoint with this digest, and returns trust that starts from it, even if that has expired.
    ///
    /// The error is [`Error::UnknownDigest`] only if enough endpoints that have caught up lack it. In an outage it is
    /// [`Error::Unknown`], and the call may be repeated.
    pub async fn find_checkpoint(
        digest: Hash,
        endpoints: &[String],
        options: &Options,
    ) -> Result<LightClient, Error> {
        let access = &Access::new(options.clone());
        access.bind(endpoints.first());
        let search = |url: String| async move {
            let connection = Connection::new(Arc::new(Endpoint::new(url)), access);
            let found = timeout(limits::DISCOVERY_TIMEOUT, find(digest, &connection)).await;
            (
                found.unwrap_or_else(|_| Err(AttemptError::Broken("it does not answer".into()))),
                connection.endpoint,
            )
        };
        let mut searches =
            stream::iter(endpoints.to_vec()).map(search).buffer_unordered(limits::DISCOVERY_WIDTH);
        let mut reason = "no endpoints were given".to_owned();
        let (mut rejections, mut rejected, mut lacking) = (0, None, Vec::new());
        while let Some((found, endpoint)) = searches.next().await {
            let url = &endpoint.url;
            match found {
                Ok(Some(light_client)) => return Ok(light_client),
                Ok(None) => lacking.push(format!("{url} has no such checkpoint")),
                Err(error) => {
                    reason = format!("{url} {error}");
                    if let AttemptError::Rejected(why, message) = error {
                        rejections += 1;
                        rejected = Some(Error::Rejected { why, endpoint: url.clone(), message });
                    }
                }
            }
        }
        match rejected {
            Some(rejected) if rejections == endpoints.len() => Err(rejected),
            _ if lacking.len() >= enough_of(endpoints.len() - rejections) => {
                Err(Error::UnknownDigest { digest, reason: lacking.swap_remove(0) })
            }
            _ => {
                let said = Vec::from_iter(lacking.into_iter().take(1).chain([reason])).join(", and ");
                let reason = format!("too few endpoints could be searched for the digest {digest}: {said}");
                Err(Error::Unknown { code: None, stage: Stage::NotSent, reason })
            }
        }
    }

    /// The trust as it now stands, to [save](crate::trust_file::merge) or to verify with.
    pub fn light_client(&self) -> LightClient {
        LightClient::clone(&self.current())
    }

    /// The protocol version of the latest epoch that it knows of.
    pub fn version(&self) -> u32 {
        self.current().latest().next_version
    }

    /// What requests are signed for.
    pub fn id(&self) -> NetworkId {
        self.0.state.read().light_client.latest().network
    }

    /// Has the trust shown to `listener` after each page of checkpoints, on a thread that may block. There can be only one.
    pub(crate) fn on_checkpoints(&self, listener: impl Fn(&LightClient) -> bool + Send + Sync + 'static) {
        assert!(self.0.listener.set(Box::new(listener)).is_ok(), "a network has one listener");
    }

    /// It blocks for as long as the listener does, and returns false if that has failed.
    pub(crate) fn tell_listener(&self) -> bool {
        self.0.listener.get().is_none_or(|listener| listener(&self.current()))
    }

    pub(crate) fn current(&self) -> Arc<LightClient> {
        self.0.state.read().light_client.clone()
    }

    pub(crate) fn check_trust(&self) -> Result<(), TrustError> {
        let now = now();
        if now.0 < self.0.sound_until.load(Relaxed) { Ok(()) } else { self.current().check(now) }
    }

    pub(crate) fn progress(&self) -> Arc<Progress> {
        self.1.progress.clone()
    }

    pub(crate) fn ancestors(&self) -> MutexGuard<'_, BTreeMap<Epoch, Ancestor>> {
        self.0.ancestors.lock()
    }

    /// The poller that all the clients with this pool's endpoints and token share. Those that read the directory must also
    /// have the same certificates. A client that is held to one endpoint has no use for it.
    pub(crate) fn polls_of(&self, pool: &Pool, follows: bool) -> Arc<CheckpointPoller> {
        let (given, options, network) = (pool.given(), &pool.access().options, self.id());
        let (mut endpoints, token) = (given.clone(), &options.token);
        let is_own =
            |book: &Arc<AddressBook>| book.follows == follows && book.options.ca_pem == options.ca_pem;
        let has_book = follows || given.len() > 1;
        endpoints.sort_by_key(Arc::as_ptr);
        let mut all = self.0.polls.lock();
        all.retain(|polls| polls.strong_count() > 0);
        let is_same = |polls: &Arc<CheckpointPoller>| {
            polls.token == *token
                && polls.book.is_some() == has_book
                && polls.book.as_ref().is_none_or(is_own)
                && polls.endpoints.iter().map(Arc::as_ptr).eq(endpoints.iter().map(Arc::as_ptr))
        };
        all.iter().filter_map(Weak::upgrade).find(is_same).unwrap_or_else(|| {
            let book = has_book.then(|| AddressBook::new(network, given.clone(), options.clone(), follows));
            let polls = Arc::new(CheckpointPoller::new(endpoints, options, book));
            all.push(Arc::downgrade(&polls));
            polls
        })
    }

    pub(crate) fn endpoint(&self, url: String) -> Arc<Endpoint> {
        let mut endpoints = self.1.endpoints.lock();
        endpoints.entry(url).or_insert_with_key(|url| Arc::new(Endpoint::new(url.clone()))).clone()
    }

    /// The ledger head that a commit proof makes final. Whoever sent one of a later epoch has the checkpoints up to it.
    pub(crate) async fn verify(
        &self,
        commit_proof: &CommitProof,
        sender: &Connection,
    ) -> Result<LedgerHead, AttemptError> {
        // A proof is remembered whole, whether or not it verifies.
        if matches!(commit_proof, CommitProof::Commit(qc) if qc.quorum.signers.len() > MAX_SEATS.div_ceil(8))
        {
            return Err(AttemptError::Invalid("no committee has so many seats".into()));
        }
        match self.check(commit_proof).await {
            Err(TrustError::Behind { needs }) => {
                Box::pin(self.reach(needs, sender)).await?;
                Ok(self.check(commit_proof).await?)
            }
            verdict => Ok(verdict?),
        }
    }

    /// Each commit proof is verified once, on a thread where a millisecond of pairings holds up no other task.
    async fn check(&self, commit_proof: &CommitProof) -> Result<LedgerHead, TrustError> {
        while self.0.is_saving_conflict.load(SeqCst) {
            let moved = Box::pin(self.0.moved.notified());
            if self.0.is_saving_conflict.load(SeqCst) {
                moved.await;
            }
        }
        let now = now();
        let known = {
            let state = self.0.state.read();
            state.light_client.check(now)?;
            state.verdict(commit_proof)
        };
        let verdict = known.unwrap_or_else(|| self.start_check(commit_proof, now));
        verdict.wait().await.clone()
    }

    fn start_check(&self, commit_proof: &CommitProof, now: Time) -> Verdict {
        let mut state = self.0.state.write();
        if let Some(verdict) = state.verdict(commit_proof) {
            return verdict;
        }
        let verdict = Verdict::default();
        state.commit_proofs.truncate(limits::COMMIT_PROOFS - 1);
        state.commit_proofs.push_front((commit_proof.clone(), verdict.clone()));
        let (light_client, commit_proof, shared) =
            (state.light_client.clone(), commit_proof.clone(), verdict.clone());
        drop(state);
        spawn_blocking(move || shared.set(light_client.verify(&commit_proof, now)).is_ok());
        verdict
    }

    /// Returns as soon as trust holds that checkpoint, whoever fetched it.
    async fn reach(&self, epoch: Epoch, sender: &Connection) -> Result<(), AttemptError> {
        let reached = async {
            loop {
                let moved = self.0.moved.notified();
                if self.current().latest().epoch() >= epoch {
                    break;
                }
                moved.await;
            }
        };
        let fetched = async {
            let _alone = sender.endpoint.fetching.lock().await;
            loop {
                let latest = self.current().latest().epoch();
                if latest >= epoch {
                    return Ok(());
                }
                let (page, _) = sender.checkpoints(latest.next()).await?;
                if page.is_empty() {
                    return Err(AttemptError::OutOfStep);
                }
                self.update_or_find_fork(page, sender).await?;
            }
        };
        tokio::select! {
            biased;
            () = reached => Ok(()),
            result = fetched => result,
        }
    }

    /// Checkpoints that follow some other history lead back to the fork, where trust either overrules them
    /// or stops with the evidence.
    pub(crate) async fn update_or_find_fork(
        &self,
        page: Vec<CertifiedCheckpoint>,
        sender: &Connection,
    ) -> Result<(), AttemptError> {
        let mut from = match self.update(page).await {
            Err(TrustError::Diverges { from }) => from,
            heard => return Ok(heard?),
        };
        let turn = timeout(limits::BACKGROUND_TIMEOUT, sender.endpoint.walking.lock()).await;
        let _alone = turn.map_err(|_| AttemptError::OutOfStep)?;
        while from <= self.current().latest().epoch() {
            let (page, _) = sender.checkpoints(from).await?;
            let Some(last) = page.last() else { break };
            from = last.checkpoint.epoch().next();
            self.update(page).await?;
        }
        Err(AttemptError::Invalid("its checkpoints do not follow one another".into()))
    }

    async fn update(&self, page: Vec<CertifiedCheckpoint>) -> Result<(), TrustError> {
        let network = self.clone();
        // It is cancelled only when the runtime shuts down, and then nothing was heard.
        spawn_blocking(move || network.hear(page, now()).map(drop)).await.unwrap_or(Ok(()))
    }

    /// Takes in checkpoints that came by other means than its clients' polls, and returns whether trust has moved on. It blocks.
    ///
    /// A program may end as soon as a call reports a conflict, so that is saved first. A close is used before it is saved, since
    /// a stalled disk would otherwise keep a retired committee believed.
    pub fn hear(&self, page: Vec<CertifiedCheckpoint>, now: Time) -> Result<bool, TrustError> {
        let alone = self.0.updating.lock();
        let (mut light_client, mut moved) = (self.light_client(), false);
        let had_conflict = light_client.check(Time(0)).is_err();
        let heard = page.into_iter().try_for_each(|certified| {
            moved |= light_client.update(certified, now)?;
            Ok(())
        });
        let is_new_conflict = !had_conflict && matches!(heard, Err(TrustError::Conflict(_)));
        let mut is_unsaved = false;
        if is_new_conflict && let Some(save) = self.0.listener.get() {
            self.0.is_saving_conflict.store(true, SeqCst);
            is_unsaved = !save(&light_client);
        }
        if moved || is_new_conflict {
            self.0.sound_until.store(light_client.sound_until().0, Relaxed);
            *self.0.state.write() =
                TrustState { light_client: Arc::new(light_client), commit_proofs: VecDeque::new() };
            self.0.is_saving_conflict.store(false, SeqCst);
            self.0.polls.lock().iter().filter_map(Weak::upgrade).for_each(|polls| polls.schedule.make_due());
            self.0.moved.notify_waiters();
        }
        drop(alone);
        if is_unsaved {
            self.keep_saving();
        } else {
            self.tell_listener();
        }
        heard.map(|()| moved)
    }

    /// After a conflict there are no more polls, which would otherwise try a failed save again.
    fn keep_saving(&self) {
        let network = Arc::downgrade(&self.0);
        _ = std::thread::Builder::new().spawn(move || {
            while network.upgrade().is_some_and(|shared| !Self(shared, Arc::default()).tell_listener()) {
                std::thread::sleep(limits::SAVE_RETRY);
            }
        });
    }
}

impl TrustState {
    fn verdict(&self, commit_proof: &CommitProof) -> Option<Verdict> {
        self.commit_proofs.iter().find(|(known, _)| known == commit_proof).map(|(_, verdict)| verdict.clone())
    }
}

/// Looks through a validator's checkpoints for the one with this digest.
async fn find(digest: Hash, connection: &Connection) -> Result<Option<LightClient>, AttemptError> {
    let fetch =
        |from| async move { connection.checkpoints(Epoch(from)).await.map(|(page, epoch)| (page, epoch.0)) };
    let is_missing = |error: &AttemptError| error.code() == Some(Code::HistoryMissing);
    let is_sought = |certified: &CertifiedCheckpoint| certified.checkpoint.digest() == digest;
    let found = discovery::search(fetch, is_missing, is_sought).await?;
    if found.is_none() && !connection.latest_checkpoints(Epoch(discovery::NEVER)).await?.2 {
        return Err(AttemptError::Refused(Problem {
            code: Code::CatchingUp.into(),
            message: "it has no such checkpoint, but has not caught up".into(),
            ..Problem::default()
        }));
    }
    Ok(found.map(|found| LightClient::new(found.checkpoint)).transpose()?)
}

/// The time by the system's clock, against which trust expires.
pub fn now() -> Time {
    Time(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
