//! What the ledger knows of the client's gateways, by well-known tags. An export carries those, and no store can lose them.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::KeyTag;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::error::Error;
use crate::ledger::TIMEOUT;
use crate::owners::Roster;
use crate::signed::Keyed;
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
    /// Some caller may have ended a key of its own, which stops its orders under a shared key.
    OwnEndings,
    /// This place in the roll of callers is taken.
    Caller(u32),
    /// This place has this id.
    Named(u32, String),
    /// The id at this place has the bit with this number set.
    Bit(u32, u16),
}

impl Mark {
    /// Those that an import makes.
    pub const GENERAL: [Self; 5] =
        [Self::Imported, Self::ShortTags, Self::References, Self::Keyless, Self::FormerStores];

    pub fn tag(&self) -> KeyTag {
        KeyTag(digest(&("epochal gateway mark", self)))
    }
}

pub type Marks = BTreeSet<Mark>;

/// What an order must be held against besides its own tag.
pub struct Past {
    /// The marks that the ledger has.
    pub marks: Marks,
    /// The ids of the callers that have left the configuration, and may have been renamed.
    pub departed: Vec<String>,
    /// Whether the store has orders of an earlier release.
    pub has_old_orders: bool,
    /// The callers for which all this holds.
    pub roster: Roster,
}

impl Past {
    pub fn has(&self, mark: &Mark) -> bool {
        self.marks.contains(mark)
    }

    /// Whether some orders have aliases or suspects.
    pub fn needs_questions(&self) -> bool {
        self.has(&Mark::ShortTags) || self.has(&Mark::References) || !self.departed.is_empty()
    }

    /// The other tags under which the import may have put a key. The ledger does not hold an order against those.
    pub fn aliases(&self, tags: Tags, key: &Keyed) -> Vec<KeyTag> {
        let (short, (owner, name)) = (self.has(&Mark::ShortTags).then(|| key.tag.short()), key.parts());
        let reference = self
            .has(&Mark::References)
            .then(|| tag_of_reference(default_reference(tags.sender, owner, name)));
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
    /// The callers of the latest configuration.
    pub roster: watch::Sender<Roster>,
}

const RUNNING: &str =
    "the gateway is finding out what the ledger knows of its earlier orders, and giving it their keys";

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
            Stage::Idle | Stage::Done(_) => None,
            Stage::Running => Some(RUNNING.into()),
            Stage::Failed(why) => Some(why.clone()),
        }
    }
}

/// Ledgers hold these for good.
#[test]
fn a_mark_has_the_tag_that_it_always_had() {
    let marks = Mark::GENERAL.into_iter().chain([Mark::OwnEndings, Mark::Caller(1)]);
    assert_eq!(
        Vec::from_iter(marks.map(|mark| format!("{:.8}", mark.tag().to_string()))),
        ["afd3e61d", "8ad064b7", "021763e4", "d78a660d", "e34cae71", "6c29785b", "400cf6aa"]
    );
}
