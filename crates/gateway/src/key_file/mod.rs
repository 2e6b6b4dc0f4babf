//! The *key file*: this gateway's copy of every record in its client's [key book](epochal_protocol::KeyBook).
//!
//! The ledger stops only a key that was used after the position which a request names, so **a key that the file misses pays twice.**
//! The file therefore gives a position only once its records match the count and the digest that the ledger proves there. It keeps no
//! position on disk, and every byte that it reads back has a checksum. While it cannot be proved, nothing is signed.
//!
//! | Module | Owns |
//! |---|---|
//! | `chunk` | the records in order, in the folder and in the store |
//! | `run`, `index` | the same records by their tags |
//! | `keeper`, `gaps` | bringing both up to the ledger, from whatever source has the next record |

mod chunk;
mod gaps;
mod index;
mod keeper;
mod run;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use epochal_protocol::{KeyTag, Position};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use self::index::Index;
pub use self::keeper::start;
use crate::error::Error;
use crate::ledger::TIMEOUT;

const UNPROVED: &str = "the gateway is bringing its key file up to the ledger";
/// A file that has been behind for this long fails look-ups, and ever more orders.
const PASSING_FAILURE: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Known {
    index: Index,
    /// The index has every record up to this position. It is `None` until that is proved, and once the index is found damaged.
    through: Option<Position>,
    /// Whether the operator has given some records up.
    has_holes: bool,
}

#[derive(Default)]
pub struct KeyFile {
    /// One lock, so that no look-up is older than the position that comes with it.
    known: RwLock<Known>,
    /// Why the keeper's last attempt failed. Each attempt changes it.
    failure: watch::Sender<Option<String>>,
    /// When the first attempt failed, of those since the last that did not.
    failing_since: Mutex<Option<Instant>>,
    wanted: Notify,
    /// Whether the keeper has slowed down for want of new records.
    is_idle: AtomicBool,
    is_damaged: AtomicBool,
}

/// What the file says of some keys.
pub struct Checked {
    pub through: Position,
    /// For each key, the sequence that used it, as [`Outcome::Repeated`](epochal_protocol::Outcome::Repeated) would give it.
    pub firsts: Vec<Option<u64>>,
}

impl KeyFile {
    /// Why no key can be checked.
    pub fn hindrance(&self) -> Option<String> {
        let is_stuck = self.failing_since.lock().is_some_and(|since| since.elapsed() >= PASSING_FAILURE);
        (is_stuck || self.known.read().through.is_none())
            .then(|| self.failure.borrow().clone().unwrap_or(UNPROVED.into()))
    }

    /// Takes note of how the keeper's attempt has ended.
    fn on_attempt(&self, failure: Option<String>) {
        let mut since = self.failing_since.lock();
        *since = failure.as_ref().map(|_| since.unwrap_or_else(Instant::now));
        self.failure.send_replace(failure);
    }

    pub fn has_holes(&self) -> bool {
        self.known.read().has_holes
    }

    /// Looks keys up, once the file is complete through at least this position.
    pub async fn check(&self, tags: &[KeyTag], at_least: Position) -> Result<Checked, Error> {
        if self.is_idle.load(Relaxed) && self.is_idle.swap(false, Relaxed) {
            self.wanted.notify_one();
        }
        if let Some(checked) = self.try_check(tags, at_least) {
            return Ok(checked);
        }
        let mut attempts = self.failure.subscribe();
        let wait = async {
            loop {
                if let Some(checked) = self.try_check(tags, at_least) {
                    return Ok(checked);
                }
                self.wanted.notify_one();
                _ = attempts.changed().await;
                if let Some(why) = attempts.borrow_and_update().clone() {
                    return Err(why);
                }
            }
        };
        Box::pin(timeout(TIMEOUT, wait)).await.unwrap_or(Err(UNPROVED.into())).map_err(Error::Unavailable)
    }

    fn try_check(&self, tags: &[KeyTag], at_least: Position) -> Option<Checked> {
        let known = self.known.read();
        let through = known.through.filter(|&through| through >= at_least)?;
        let firsts = tags.iter().map(|tag| known.index.get(tag)).collect::<Result<_, _>>();
        drop(known);
        firsts.inspect_err(|error| self.on_damage(error)).ok().map(|firsts| Checked { through, firsts })
    }

    fn on_damage(&self, error: &std::io::Error) {
        tracing::warn!(%error, "the key file's index cannot be read, and is built again");
        self.is_damaged.store(true, Relaxed);
        self.known.write().through = None;
    }
}

/// The model's `LatePosition`.
#[test]
fn a_key_is_never_said_to_be_unused_through_a_position_that_has_its_record() {
    const KEYS: u64 = 20_000;
    let (file, tag) = (KeyFile::default(), |position: u64| KeyTag(u128::from(position).to_be_bytes()));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for position in 0..=KEYS {
                let mut known = file.known.write();
                known.index.add(&tag(position), position);
                known.through = Some(Position(position));
                parking_lot::RwLockWriteGuard::unlock_fair(known);
            }
        });
        let mut next = 0;
        while next <= KEYS {
            let near = Vec::from_iter((next..next + 16).map(tag));
            let Some(Checked { through, firsts }) = file.try_check(&near, Position(0)) else { continue };
            assert!((next..=through.0).zip(firsts).all(|(position, first)| first == Some(position)));
            next = through.0 + 1;
        }
    });
}

#[tokio::test(start_paused = true)]
async fn a_file_that_was_proved_once_is_a_hindrance_while_it_keeps_failing() {
    let (file, full) = (KeyFile::default(), || Some(String::from("the disk is full")));
    file.known.write().through = Some(Position(1));
    for _ in 0..2 {
        file.on_attempt(full());
        assert_eq!(file.hindrance(), None);
        tokio::time::advance(PASSING_FAILURE).await;
        file.on_attempt(full());
        assert_eq!(file.hindrance(), full());
        file.on_attempt(None);
        assert_eq!(file.hindrance(), None);
    }
}
