//! Turns a run's records into a verdict, figures, tables and a report.

mod changes;
mod lags;
mod leaders;
mod report;
mod summary;
mod tables;
mod time;
mod waits;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use epochal_checker::Log;
use rayon::prelude::*;
use serde_json::{Value, json};

use self::summary::Summary;
use self::waits::Waits;
use crate::plan;
use crate::records::{self, Gathered, History, LoadRecord, Records};
use crate::spool::Spool;

/// Removes what an earlier run left, which would otherwise pass for the results of one that did not finish.
pub fn remove_earlier(out: &Path) {
    let results = [
        "summary.json",
        "report.html",
        "transfers.csv",
        "reads.csv",
        "timeline.csv",
        "validators.csv",
        "time.md",
    ];
    for name in results.into_iter().chain([records::RECORDS, records::LOG, records::OFFERS]) {
        _ = fs::remove_file(out.join(name));
    }
}

/// Returns the figures of one host's transfers, and writes their timeline. It takes when each was due, and when done.
pub fn unchecked(times: &[(i64, Option<i64>)], length_us: i64, now_us: i64, out: &Path) -> Value {
    let waits = Waits::of(times.iter().copied(), now_us.clamp(0, length_us), now_us);
    if let Err(error) = tables::write_timeline(&waits, out) {
        eprintln!("{error:#}");
    }
    let whole = waits.whole();
    json!({
        "seconds": waits.length_us as f64 / 1e6,
        "offered_per_s": whole.offered_per_s,
        "settled_per_s": whole.settled_per_s,
        "p50_ms": whole.waits.p50,
        "p99_ms": whole.waits.p99,
        "worst_window_p99_ms": waits.worst_window_p99(),
        "longest_gap_ms": waits.longest_gap(0..i64::MAX),
        "unresolved": waits.unresolved(),
    })
}

/// Writes the results, prints the summary as the last line, and returns whether the run passed.
pub fn judge(Gathered { mut records, log, offers }: Gathered, out: &Path, brief: bool) -> Result<bool> {
    fs::create_dir_all(out).with_context(|| format!("cannot write to {}", out.display()))?;
    let (history, mut load) = history(&mut records, log, offers);
    eprintln!("checking {} transfers against {} entries", history.transfers.count(), history.log.len());
    let (violations, written) = rayon::join(
        || epochal_checker::check(&history),
        || if brief { Ok(()) } else { tables::write_calls(&history, out) },
    );
    written?;

    let waits = Waits::new(&history, records.length_us);
    let summary = Summary::new(&records, &history, &mut load, &waits, violations)?;
    tables::write_timeline(&waits, out)?;
    tables::write_validators(&records, &history, out)?;
    time::write(&records, &history, &waits, out)?;
    fs::write(out.join("network.json"), serde_json::to_string(&records.population)? + "\n")?;
    fs::write(out.join("report.html"), report::render(&summary, &waits))?;
    let line = serde_json::to_string(&summary)?;
    fs::write(out.join("summary.json"), format!("{line}\n"))?;
    summary.remarks().iter().for_each(|remark| eprintln!("{remark}"));
    eprintln!("Verdict: {}.", summary.verdict());
    println!("{line}");
    Ok(summary.passed)
}

/// Moves what the checker needs out of the records, and returns it with the rest of the load's record.
fn history(records: &mut Records, log: Log, transfers: Spool) -> (History, LoadRecord) {
    use std::mem::take;
    let mut load = LoadRecord::merge(records.hosts.iter_mut().filter_map(|host| host.load.take()).collect());
    load.reads.par_sort_unstable_by_key(|read| (read.sent_us, read.client));
    let mut history = History {
        opening: plan::opening(&records.population, records.rude_clients),
        terms: records.terms.clone(),
        genesis: records.genesis.clone(),
        checkpoints: take(&mut records.checkpoints),
        log,
        exports: records.hosts.iter_mut().flat_map(|host| take(&mut host.exports)).collect(),
        transfers,
        resends: take(&mut load.resends),
        reads: take(&mut load.reads),
        audit: take(&mut records.audit),
        faults: Vec::new(),
        unlisted_faults: records.outside_faults,
        zero: records.zero,
        end_us: load.end_us,
    };
    history.faults =
        records.faults().into_iter().map(|(time, fault)| (history.micros(time), fault)).collect();
    (history, load)
}
