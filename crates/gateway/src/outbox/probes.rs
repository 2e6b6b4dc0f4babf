//! Paces the probes of one key in a key book.
//!
//! A probe stops the key's request even if a call at another gateway still waits for it. That gateway signs again, and needs a round
//! of consensus in which no probe comes. So the look-ups of one key share their probes, and leave a gap after each.

use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::KeyTag;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::error::Error;

/// A gap is so many times as long as the probe before it, which took about one round.
const ROUNDS_BETWEEN: u32 = 8;
/// A probe may have waited out a halt, or been given up before its end.
const MAX_GAP: Duration = Duration::from_secs(2);

/// What it means that a key is not found.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Certainty {
    /// It was not used or pending when the look-up began. A request of a gateway that has died may still use it.
    SoFar,
    /// No call that had ended by then will ever use it.
    Final,
}
const MIN_KEPT: usize = 1024;

struct Pace {
    /// When the last probe began that found the key free, and whether that was for a final answer.
    was_free: Option<(Instant, Certainty)>,
    /// When the last one ended that failed, and why. Those who waited for it fail with it, or in a halt each would wait for all before.
    failure: Option<(Instant, Error)>,
    due: Instant,
}

type Turns = Arc<tokio::sync::Mutex<Pace>>;

#[derive(Default)]
pub struct Probes(Mutex<Table>);

#[derive(Default)]
struct Table {
    by_tag: HashMap<KeyTag, Turns>,
    /// How many keys it kept when it last forgot those that need no pace.
    kept: usize,
}

impl Probes {
    /// What `probe` finds, or `None` if one that began after this call has found the key free.
    pub async fn run<T>(
        &self,
        tag: KeyTag,
        certainty: Certainty,
        probe: impl Future<Output = Result<Option<T>, Error>>,
    ) -> Result<Option<T>, Error> {
        let asked = Instant::now();
        let mut pace = self.turns(tag, asked).lock_owned().await;
        if pace.was_free.is_some_and(|(began, its)| began > asked && its >= certainty) {
            return Ok(None);
        }
        if let Some((_, why)) = pace.failure.as_ref().filter(|(ended, _)| *ended > asked) {
            return Err(why.clone());
        }
        if asked < pace.due {
            sleep_until(pace.due).await;
        }
        let began = Instant::now();
        pace.due = began + MAX_GAP;
        let found = probe.await;
        pace.due = Instant::now();
        pace.failure = found.as_ref().err().map(|why| (pace.due, why.clone()));
        if let Ok(None) = found {
            pace.was_free = Some((began, certainty));
            pace.due += MAX_GAP.min(ROUNDS_BETWEEN * began.elapsed());
        }
        found
    }

    fn turns(&self, tag: KeyTag, now: Instant) -> Turns {
        let Table { by_tag, kept } = &mut *self.0.lock();
        if by_tag.len() >= MIN_KEPT.max(2 * *kept) {
            by_tag.retain(|_, it| Arc::strong_count(it) > 1 || it.try_lock().is_ok_and(|it| now < it.due));
            *kept = by_tag.len();
        }
        by_tag
            .entry(tag)
            .or_insert_with(|| Arc::new(Pace { was_free: None, failure: None, due: now }.into()))
            .clone()
    }
}

#[tokio::test(start_paused = true)]
async fn callers_that_poll_one_key_leave_it_alone_most_of_the_time_and_each_gets_a_probe_of_after_its_call() {
    const ROUND: Duration = Duration::from_millis(30);
    let (probes, began, start) = (Probes::default(), Mutex::new(Vec::new()), Instant::now());
    let probe = async || {
        began.lock().push(Instant::now());
        tokio::time::sleep(ROUND).await;
        Ok(None::<()>)
    };
    let poll = async |nth: u32| {
        while start.elapsed() < 100 * ROUND {
            tokio::time::sleep(ROUND * nth / 7).await;
            let asked = Instant::now();
            assert_eq!(probes.run(KeyTag::ZERO, Certainty::Final, probe()).await, Ok(None));
            assert!(began.lock().iter().any(|&it| asked <= it && it + ROUND <= Instant::now()));
            assert!(asked.elapsed() <= (ROUNDS_BETWEEN + 3) * ROUND);
        }
    };
    futures_util::future::join_all((1..=8).map(poll)).await;
    assert!(began.lock().windows(2).all(|pair| pair[1] - pair[0] >= (ROUNDS_BETWEEN + 1) * ROUND));
    let asked = Instant::now();
    assert_eq!(
        (probes.run(KeyTag([1; _]), Certainty::Final, probe()).await, asked.elapsed()),
        (Ok(None), ROUND)
    );
}
