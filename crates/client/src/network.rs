//! What the clients of one process share: whom they trust, the seals that they have checked, and what they
//! have learned of each validator.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{SystemTime, UNIX_EPOCH};

use epochal_protocol::{CertifiedCheckpoint, Distrust, Epoch, Hash, NetworkId, Seal, Statement, Time, Trust};
use futures_util::{StreamExt, stream};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, SetOnce};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use crate::connection::{Connection, Options};
use crate::endpoint::Endpoint;
use crate::patience::Patience;
use crate::polls::Polls;
use crate::setback::Setback;
use crate::{Error, limits};

/// Cheap to clone. Any number of [`Client`](crate::Client)s may share one.
#[derive(Clone)]
pub struct Network(Arc<Shared>);

struct Shared {
    belief: RwLock<Belief>,
    /// When trust fails unless it moves on. Every call on every thread looks, so it is kept outside the lock.
    sound_until: AtomicU64,
    /// Held while checkpoints are verified, so that `belief` is locked only to take the result.
    hearing: Mutex<()>,
    moved: Notify,
    endpoints: Mutex<BTreeMap<String, Arc<Endpoint>>>,
    patience: Patience,
    polls: Polls,
}

struct Belief {
    trust: Arc<Trust>,
    /// The seals checked under this trust, or being checked; the newest first.
    seals: VecDeque<(Seal, Verdict)>,
}

type Verdict = Arc<SetOnce<Result<Statement, Distrust>>>;

impl Network {
    pub fn new(trust: Trust) -> Self {
        Self(Arc::new(Shared {
            sound_until: trust.sound_until().0.into(),
            belief: RwLock::new(Belief { trust: Arc::new(trust), seals: VecDeque::new() }),
            hearing: Mutex::default(),
            moved: Notify::new(),
            endpoints: Mutex::default(),
            patience: Patience::default(),
            polls: Polls::new(),
        }))
    }

    /// Starts from the digest of a checkpoint, which must come from a source that you trust. The checkpoint
    /// itself may come from any of the endpoints.
    pub async fn discover(digest: Hash, endpoints: &[String]) -> Result<Self, Error> {
        Self::discover_with(digest, endpoints, &Options::default()).await
    }

    pub async fn discover_with(digest: Hash, endpoints: &[String], options: &Options) -> Result<Self, Error> {
        let search = |url: String| async move {
            let connection = Connection::new(Arc::new(Endpoint::new(url)), options);
            let found = timeout(limits::DISCOVERY_TIMEOUT, find(digest, &connection)).await;
            found
                .unwrap_or_else(|_| Err(Setback::Broken("it does not answer".into())))
                .map_err(|setback| format!("{} {setback}", connection.endpoint.url))?
                .ok_or_else(|| format!("{} has no such checkpoint", connection.endpoint.url))
        };
        let mut searches =
            stream::iter(endpoints.to_vec()).map(search).buffer_unordered(limits::DISCOVERY_WIDTH);
        let mut reason = "no endpoints were given".to_owned();
        while let Some(found) = searches.next().await {
            match found {
                Ok(trust) => {
                    trust.check(now())?;
                    return Ok(Self::new(trust));
                }
                Err(why) => reason = why,
            }
        }
        Err(Error::UnknownDigest { digest, reason })
    }

    /// The trust as it now stands, to [save](crate::trust_file::save) or to verify with.
    pub fn trust(&self) -> Trust {
        Trust::clone(&self.current())
    }

    /// What requests are signed for.
    pub fn id(&self) -> NetworkId {
        self.0.belief.read().trust.latest().network
    }

    pub(crate) fn current(&self) -> Arc<Trust> {
        self.0.belief.read().trust.clone()
    }

    pub(crate) fn check_trust(&self) -> Result<(), Distrust> {
        let now = now();
        if now.0 < self.0.sound_until.load(Relaxed) { Ok(()) } else { self.current().check(now) }
    }

    pub(crate) fn patience(&self) -> &Patience {
        &self.0.patience
    }

    pub(crate) fn polls(&self) -> &Polls {
        &self.0.polls
    }

    pub(crate) fn endpoint(&self, url: String) -> Arc<Endpoint> {
        let mut endpoints = self.0.endpoints.lock();
        endpoints.entry(url).or_insert_with_key(|url| Arc::new(Endpoint::new(url.clone()))).clone()
    }

    /// The statement that a seal makes final. Whoever sent a seal of a later epoch has the checkpoints up to it.
    pub(crate) async fn open(&self, seal: &Seal, sender: &Connection) -> Result<Statement, Setback> {
        match self.check(seal).await {
            Err(Distrust::Behind { needs }) => {
                Box::pin(self.reach(needs, sender)).await?;
                Ok(self.check(seal).await?)
            }
            verdict => Ok(verdict?),
        }
    }

    /// Each seal is checked once, on a thread where a millisecond of pairings holds up no other task.
    async fn check(&self, seal: &Seal) -> Result<Statement, Distrust> {
        let now = now();
        let known = {
            let belief = self.0.belief.read();
            belief.trust.check(now)?;
            belief.verdict(seal)
        };
        let verdict = known.unwrap_or_else(|| self.start_check(seal, now));
        verdict.wait().await.clone()
    }

    fn start_check(&self, seal: &Seal, now: Time) -> Verdict {
        let mut belief = self.0.belief.write();
        if let Some(verdict) = belief.verdict(seal) {
            return verdict;
        }
        let verdict = Verdict::default();
        belief.seals.truncate(limits::SEALS - 1);
        belief.seals.push_front((seal.clone(), verdict.clone()));
        let (network, trust, seal, shared) =
            (self.clone(), belief.trust.clone(), seal.clone(), verdict.clone());
        drop(belief);
        spawn_blocking(move || {
            let opened = trust.open(&seal, now);
            if let Ok(statement) = &opened {
                network.patience().verified(statement.time, Instant::now());
            }
            shared.set(opened).is_ok()
        });
        verdict
    }

    /// Returns as soon as trust holds that checkpoint, whoever fetched it.
    async fn reach(&self, epoch: Epoch, sender: &Connection) -> Result<(), Setback> {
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
                    return Err(Setback::OutOfStep);
                }
                self.hear_or_find_fork(page, sender).await?;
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
    pub(crate) async fn hear_or_find_fork(
        &self,
        page: Vec<CertifiedCheckpoint>,
        sender: &Connection,
    ) -> Result<(), Setback> {
        let mut from = match self.hear(page).await {
            Err(Distrust::Diverges { from }) => from,
            heard => return Ok(heard?),
        };
        while from <= self.current().latest().epoch() {
            let (page, _) = sender.checkpoints(from).await?;
            let Some(last) = page.last() else { break };
            from = last.checkpoint.epoch().next();
            self.hear(page).await?;
        }
        Err(Setback::False("its checkpoints do not follow one another".into()))
    }

    async fn hear(&self, page: Vec<CertifiedCheckpoint>) -> Result<(), Distrust> {
        let network = self.clone();
        let hear = move || {
            let _alone = network.0.hearing.lock();
            let (mut trust, mut moved) = (network.trust(), false);
            let heard = page.into_iter().try_for_each(|certified| {
                moved |= trust.hear(certified, now())?;
                Ok(())
            });
            if moved || matches!(heard, Err(Distrust::Conflict(_))) {
                network.0.sound_until.store(trust.sound_until().0, Relaxed);
                *network.0.belief.write() = Belief { trust: Arc::new(trust), seals: VecDeque::new() };
                network.0.polls.make_due();
                network.0.moved.notify_waiters();
            }
            heard
        };
        // It is cancelled only when the runtime shuts down, and then nothing was heard.
        spawn_blocking(hear).await.unwrap_or(Ok(()))
    }
}

impl Belief {
    fn verdict(&self, seal: &Seal) -> Option<Verdict> {
        self.seals.iter().find(|(known, _)| known == seal).map(|(_, verdict)| verdict.clone())
    }
}

/// Looks through a validator's checkpoints for the one with this digest.
async fn find(digest: Hash, connection: &Connection) -> Result<Option<Trust>, Setback> {
    let mut from = Epoch(0);
    loop {
        let (page, _) = connection.checkpoints(from).await?;
        let Some(last) = page.last() else { return Ok(None) };
        from = last.checkpoint.epoch().next();
        if let Some(found) = page.into_iter().find(|certified| certified.checkpoint.digest() == digest) {
            return Ok(Some(Trust::new(found.checkpoint)?));
        }
    }
}

/// The time by the system's clock, against which trust expires.
pub fn now() -> Time {
    Time(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
