//! Takes the logs out of the validators after a run, through the client API: one in full, and the rest
//! as digests made on the host where they run.

use std::time::Duration;

use epochal_api::problem::Code;
use epochal_checker::{Export, Log};
use epochal_protocol::{CertifiedCheckpoint, Epoch, Position};
use tokio::time::{Instant, sleep};

use crate::probe::{Probe, Probes};

/// Entries under one digest. Stretches start at the same positions everywhere, so the checker hashes each once.
const STRETCH: u64 = 4096;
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

/// The log up to `through`, from whichever of `validators` serves each part. If none does, the log is
/// shorter and comes with the reason.
pub async fn full_copy(probes: &Probes, validators: &[u32], through: Position) -> (Log, Option<String>) {
    let (mut log, mut give_up, mut turn) = (Log::default(), Instant::now() + PATIENCE, 0);
    let mut problem = None;
    while log.len() < through.0 && Instant::now() < give_up {
        let probe = probes.of(validators[turn % validators.len()]);
        match probe.entries(Position(log.len() + 1), through.0 - log.len()).await {
            Ok(entries) => {
                entries.iter().for_each(|entry| log.push(entry));
                give_up = Instant::now() + PATIENCE;
            }
            Err(code) => {
                problem = code.or(problem);
                turn += 1;
                sleep(RETRY / validators.len() as u32).await;
            }
        }
    }
    let why = problem.map_or("no answer in time", |code| code.as_str_name());
    let shortfall = (log.len() < through.0).then(|| {
        format!("no validator served entry {} of {through} ({why}), so the rest count as lost", log.len() + 1)
    });
    (log, shortfall)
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
