//! Lets small reads of a distant database share a statement, and so a round trip.
//!
//! A read joins the next statement and never one that has begun. So it sees all that was committed before it was asked for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::store::keys::{Key, Value};

/// The most statements at once, and the most reads in one.
const READERS: usize = 3;
const MAX_GROUP: usize = 2048;

pub type Rows = Vec<(Key, Value)>;
/// The first so many rows of a range.
pub type Scan = (Range<Key>, usize);

/// What one statement reads, at one moment.
#[derive(Default)]
pub struct Group {
    pub scans: Vec<Scan>,
    pub keys: BTreeSet<Key>,
}

/// The rows of each scan in order, and those of the keys that have any.
pub type Found = (Vec<Rows>, BTreeMap<Key, Value>);

struct Read {
    scan: Option<Scan>,
    keys: Vec<Key>,
    reply: oneshot::Sender<Result<(Rows, Vec<Option<Value>>)>>,
}

#[derive(Default)]
struct Queue {
    reads: Vec<Read>,
    readers: usize,
}

#[derive(Clone, Default)]
pub struct Grouping(Arc<Mutex<Queue>>);

impl Grouping {
    /// The rows of a scan, and the value of each key. If a reader is to be started, it runs its groups by `run`.
    pub async fn read<F: Future<Output = Result<Found>> + Send + 'static>(
        &self,
        scan: Option<Scan>,
        keys: Vec<Key>,
        run: impl Fn(Group) -> F + Send + 'static,
    ) -> Result<(Rows, Vec<Option<Value>>)> {
        let (reply, answer) = oneshot::channel();
        {
            let mut queue = self.0.lock();
            queue.reads.push(Read { scan, keys, reply });
            if queue.readers < READERS {
                queue.readers += 1;
                tokio::spawn(self.clone().serve(run));
            }
        }
        answer.await?
    }

    /// The reads of the next statement. If there are none, its reader has ended.
    fn next_reads(&self) -> Vec<Read> {
        let mut queue = self.0.lock();
        queue.reads.retain(|read| !read.reply.is_closed());
        queue.readers -= usize::from(queue.reads.is_empty());
        let count = queue.reads.len().min(MAX_GROUP);
        queue.reads.drain(..count).collect()
    }

    async fn serve<F: Future<Output = Result<Found>>>(self, run: impl Fn(Group) -> F) {
        loop {
            let (reads, mut group) = (self.next_reads(), Group::default());
            if reads.is_empty() {
                return;
            }
            for read in &reads {
                group.scans.extend(read.scan.clone());
                group.keys.extend(read.keys.iter().cloned());
            }
            let mut found = run(group).await.map(|(scanned, values)| (scanned.into_iter(), values));
            for Read { scan, keys, reply } in reads {
                _ = reply.send(match &mut found {
                    Ok((scanned, values)) => Ok((
                        scan.and_then(|_| scanned.next()).unwrap_or_default(),
                        keys.iter().map(|key| values.get(key).cloned()).collect(),
                    )),
                    Err(why) => Err(anyhow!("{why:#}")),
                });
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn many_reads_share_few_statements_and_each_gets_its_own_rows_as_of_after_it_began() {
    use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
    static STATEMENTS: AtomicU8 = AtomicU8::new(0);
    // Each row's value is the number of the statement that read it.
    let run = |Group { scans, keys }| async move {
        let value = vec![STATEMENTS.fetch_add(1, Relaxed) + 1];
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        let scanned = scans.into_iter().map(|(range, _)| vec![(range.start, value.clone())]).collect();
        Ok((
            scanned,
            keys.into_iter().filter(|key| key[0] % 2 == 0).map(|key| (key, value.clone())).collect(),
        ))
    };
    let grouping = Grouping::default();
    let read = async |nth: u8| {
        tokio::time::sleep(std::time::Duration::from_millis(u64::from(nth / 10))).await;
        let (begun, scan) =
            (STATEMENTS.load(Relaxed), nth.is_multiple_of(3).then(|| (vec![nth]..vec![255], 1)));
        let (rows, values) = grouping.read(scan.clone(), vec![vec![nth]], run).await.unwrap();
        assert_eq!(rows.first().map(|(key, _)| key), scan.as_ref().map(|(range, _)| &range.start));
        assert_eq!(values[0].as_ref().map(|value| value[0] > begun), nth.is_multiple_of(2).then_some(true));
    };
    futures_util::future::join_all((0..250).map(read)).await;
    assert!(STATEMENTS.load(Relaxed) < 20);
}
