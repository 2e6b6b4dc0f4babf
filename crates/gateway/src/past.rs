//! What the ledger knows of the client's gateways, by well-known tags. An export carries those, and no store can lose them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::KeyTag;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::error::Error;
use crate::ledger::TIMEOUT;
use crate::tag::{Tags, default_reference, digest, tag_of_reference};

/// A fact that holds once its tag is used. The tags follow from the order of these variants, so add new ones last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Mark {
    /// Every key from before there were tags has its tag, or was given up. No new key is taken without this, which is made last.
    Imported,
    /// Some keys are known only by their [short tags](crate::tag::Tag::short).
    ShortTags,
    /// Some keys are known only by their [references](tag_of_reference).
    References,
    /// Some orders were imported without their keys, so a key that is not found may yet have been used.
    Keyless,
    /// Some keys came from a former store.
    FormerStores,
    /// No other caller had left when the caller with this id came, so it is not one that was renamed.
    Caller(String),
}

impl Mark {
    /// All but the callers'.
    pub const GENERAL: [Self; 5] =
        [Self::Imported, Self::ShortTags, Self::References, Self::Keyless, Self::FormerStores];

    pub fn tag(&self) -> KeyTag {
        KeyTag(digest(&("epochal gateway mark", self)))
    }
}

/// The marks that the ledger has.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Past(pub BTreeSet<Mark>);

impl Past {
    pub fn has(&self, mark: &Mark) -> bool {
        self.0.contains(mark)
    }

    /// Whether the ledger may have a tag that no store can read from this network's log.
    pub fn is_partly_elsewhere(&self, tags: Tags) -> bool {
        tags.network.predecessor().is_some() || self.has(&Mark::FormerStores)
    }

    /// The other tags under which the import may have put a key. The ledger does not hold an order against those.
    pub fn aliases(&self, tags: Tags, owner: &str, key: &str) -> Vec<KeyTag> {
        let short = self.has(&Mark::ShortTags).then(|| tags.of(owner, key).short());
        let reference =
            self.has(&Mark::References).then(|| tag_of_reference(default_reference(tags.sender, owner, key)));
        short.into_iter().chain(reference).collect()
    }
}

/// How far the import has come.
#[derive(Clone, Default)]
pub enum Stage {
    /// Nothing has needed it. It takes a fence, which would void what another program has signed as this client.
    #[default]
    Idle,
    Running,
    /// It will be tried again.
    Failed(String),
    Done(Arc<Past>),
}

/// Holds keyed calls back until the import is done.
#[derive(Default)]
pub struct Gate {
    pub stage: watch::Sender<Stage>,
    pub wanted: Notify,
    /// Whether an order would still have to wait for what the gateway does at its start.
    pub is_recovering: AtomicBool,
}

const RUNNING: &str = "the gateway is giving the ledger the keys of its earlier orders";

impl Gate {
    pub fn past(&self) -> Option<Arc<Past>> {
        if let Stage::Done(past) = &*self.stage.borrow() { Some(past.clone()) } else { None }
    }

    /// Has the import run, and waits for the end of its next attempt.
    pub async fn pass(&self) -> Result<Arc<Past>, Error> {
        let mut stage = self.stage.subscribe();
        if let Some(past) = self.past() {
            return Ok(past);
        }
        self.wanted.notify_one();
        let attempt = async {
            while stage.changed().await.is_ok() && matches!(*stage.borrow(), Stage::Idle | Stage::Running) {}
        };
        _ = timeout(2 * TIMEOUT, attempt).await;
        let why = || match &*stage.borrow() {
            Stage::Failed(why) => why.clone(),
            _ => RUNNING.into(),
        };
        self.past().ok_or_else(|| Error::Unavailable(why()))
    }

    /// Why no order can be taken.
    pub fn hindrance(&self) -> Option<String> {
        match &*self.stage.borrow() {
            Stage::Idle | Stage::Done(_) => {
                self.is_recovering.load(Relaxed).then(|| "the gateway is starting".into())
            }
            Stage::Running => Some(RUNNING.into()),
            Stage::Failed(why) => Some(why.clone()),
        }
    }
}

/// Ledgers hold these for good.
#[test]
fn a_mark_has_the_tag_that_it_always_had() {
    let marks = Mark::GENERAL.into_iter().chain([Mark::Caller("a".into())]);
    assert_eq!(
        Vec::from_iter(marks.map(|mark| format!("{:.8}", mark.tag().to_string()))),
        ["afd3e61d", "8ad064b7", "021763e4", "d78a660d", "e34cae71", "5f72b50f"]
    );
}
