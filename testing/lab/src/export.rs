//! Takes the logs out of the validators after a run, through the client API: one in full, and the rest
//! as digests made on the host where they run.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use epochal_api::problem::Code;
use epochal_checker::{Export, Log};
use epochal_protocol::{CertifiedCheckpoint, Entry, Epoch, Position};
use futures_util::{StreamExt, stream};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use crate::probe::{Probe, Probes};

/// Entries under one digest. Stretches start at the same positions everywhere, so the checker hashes each once.
const STRETCH: u64 = 4096;
/// Stretches of the full copy that are fetched at once.
const FETCHES: usize = 4;
const RETRY: Duration = Duration::from_millis(100);
/// How long to go on asking while no entry comes.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// Whatever the validator serves up to `through`. A newcomer may lack the start, and a leaver the end.
pub async fn digests(validator: u32, probe: &Probe, through: Position, patience: Duration) -> Export {
    let (mut stretches, mut give_up) = (Vec::new(), Instant::now() + patience);
    for first in (1..=through.0).step_by(STRETCH as usize) {
        let (mut log, wanted) = (Log::default(), STRETCH.min(through.0 + 1 - first));
        while log.len() < wanted && Instant::now() < give_up {
            match probe.entries(Position(first + log.len()), wanted - log.len()).await {
                Ok(entries) => {
                    entries.iter().for_each(|entry| log.push(entry));
                    give_up = Instant::now() + patience;
                }
                Err(Some(Code::HistoryMissing)) => break,
                Err(_) => sleep(RETRY).await,
            }
        }
        stretches.extend((!log.is_empty()).then(|| log.stretch(Position(first))));
    }
    let status = probe.status().await;
    let began = status.and_then(|status| Some((Epoch(status.epoch), status.checkpoint.parse().ok()?)));
    Export { validator, began, stretches }
}

/// Copies the log up to `through`, from whichever of `validators` serves each part. If none does, the log is
/// shorter, and the reason is returned.
pub async fn full_copy(
    probes: &Arc<Probes>,
    validators: &[u32],
    through: Position,
    log: &mut Log,
    threads: &Handle,
) -> Result<Option<String>> {
    let sources = Arc::new(Sources { probes: probes.clone(), validators: validators.into(), turn: 0.into() });
    let fetch = |first| threads.spawn(sources.clone().fetch(first, STRETCH.min(through.0 + 1 - first)));
    let mut stretches = stream::iter((1..=through.0).step_by(STRETCH as usize)).map(fetch).buffered(FETCHES);
    while let Some(fetched) = stretches.next().await {
        let (entries, shortfall) = fetched?;
        entries.iter().for_each(|entry| log.push(entry));
        log.flush().context("cannot write the copy of the log")?;
        if let Some(why) = shortfall {
            let next = log.len() + 1;
            return Ok(Some(format!(
                "no validator served entry {next} of {through} ({why}), so the rest count as lost"
            )));
        }
    }
    Ok(None)
}

/// The validators to copy from. All fetches stay with one for as long as it serves them.
struct Sources {
    probes: Arc<Probes>,
    validators: Vec<u32>,
    turn: AtomicUsize,
}

impl Sources {
    /// So many entries from `first` on, or fewer and the reason.
    async fn fetch(self: Arc<Self>, first: u64, count: u64) -> (Vec<Entry>, Option<&'static str>) {
        let (mut entries, mut give_up, mut problem) = (Vec::new(), Instant::now() + PATIENCE, None);
        let mut turn = self.turn.load(Relaxed);
        while let wanted @ 1.. = count - entries.len() as u64 {
            if Instant::now() >= give_up {
                return (entries, Some(problem.map_or("no answer in time", |code: Code| code.as_str_name())));
            }
            let probe = self.probes.of(self.validators[turn % self.validators.len()]);
            match probe.entries(Position(first + count - wanted), wanted).await {
                Ok(more) => {
                    entries.extend(more);
                    give_up = Instant::now() + PATIENCE;
                    self.turn.store(turn, Relaxed);
                }
                Err(code) => {
                    problem = code.or(problem);
                    turn += 1;
                    sleep(RETRY / self.validators.len() as u32).await;
                }
            }
        }
        (entries, None)
    }
}

/// The checkpoints after genesis, unverified, asking one validator after another until `epoch` has begun.
pub async fn checkpoints(probes: &Probes, validators: &[u32], epoch: Epoch) -> Vec<CertifiedCheckpoint> {
    let mut chain = Vec::new();
    let next = |chain: &Vec<_>| Epoch(chain.len() as u64 + 1);
    for &validator in validators {
        while let Some(page) =
            probes.of(validator).checkpoints(next(&chain)).await.filter(|page| !page.is_empty())
        {
            chain.extend(page);
        }
        if next(&chain) >= epoch {
            break;
        }
    }
    chain
}
