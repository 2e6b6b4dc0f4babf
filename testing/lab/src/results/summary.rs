//! `summary.json`. A figure that is infinite, or has nothing to measure, is `null`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use epochal_checker::{Offers, Violation};
use epochal_protocol::{Checkpoint, Content, Epoch};
use serde::Serialize;
use serde_json::{Value, json};

use super::changes::{self, Unmet};
use super::lags::Lag;
use super::leaders::LeaderChanges;
use super::waits::{Percentiles, Waits};
use crate::clock::SECOND;
use crate::records::{History, Join, LoadRecord, Mark, Records, RudeRecord, Traffic, UNSIGNED, Usage};

/// With the slowest 1% of its sends later than this, the generator is part of what was measured.
const LATE_MS: f64 = 20.0;
/// How long after a new epoch's first receipt a gap is still put down to the handover.
const AFTERMATH_US: i64 = SECOND;

#[derive(Serialize)]
pub struct Summary {
    pub passed: bool,
    pub offered_per_s: f64,
    pub settled_per_s: f64,
    /// It is 1 unless transfers share requests.
    pub transfers_per_signature: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub worst_window_p99_ms: f64,
    pub longest_gap_ms: f64,
    pub unresolved: usize,
    pub violations: Vec<Violation>,
    pub failures: Vec<String>,
    pub unmet_changes: Vec<Unmet>,
    pub handovers: Vec<Handover>,
    pub joins: Vec<Join>,
    /// The operating system's figure for node and cosigner together, over the validators that were running.
    pub cpu_us_per_transfer_per_validator: f64,
    /// The anonymous memory of the largest validator, node and cosigner together.
    pub max_rss_mib: f64,
    /// Mean cores, and the traffic between validators.
    pub per_validator: PerValidator,
    /// The part of the time for which each limit held requests back, at the mean validator or at whichever led.
    pub limited: BTreeMap<String, f64>,
    /// The cosigners' share of the processors and the memory.
    pub cosigner: CosignerShare,
    /// The most entries by which a node's index of statements was behind when the load ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub statements_lag: Option<u64>,
    /// How far the worst node's index of statements, and its archive, were behind when the load ended. Each is the time in
    /// which the log had grown by the entries that still waited. A run in which either keeps growing fails.
    pub index_lag_ms: Option<f64>,
    pub archive_lag_ms: Option<f64>,
    pub leader_changes: Option<LeaderChanges>,
    pub generator: Generator,
    /// Their latency runs from when the hold was due until its acceptance was certified. The payee learns of the hold
    /// from the payer's receipt, and not from a feed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub two_phase: Option<TwoPhase>,
    pub retries: u64,
    pub failed_reads: u64,
    pub failed_resends: u64,
    pub rude: Option<RudeRecord>,
    /// How much the verdict rests on.
    pub checked: Checked,
    /// The events, as they were carried out.
    pub events: Vec<Mark>,
    /// The cores, the state's size, the commit and the command.
    pub conditions: Value,
}

/// The two-phase payments. Each waits from when its hold was due until its acceptance was certified.
#[derive(Serialize)]
pub struct TwoPhase {
    pub offered_per_s: f64,
    pub settled_per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub worst_window_p99_ms: f64,
    /// How many movements of each kind the checker has judged, and how many ends of a day.
    pub judged: BTreeMap<&'static str, u64>,
}

impl TwoPhase {
    fn new(payments: &[(i64, Option<i64>)], length_us: i64, history: &History) -> Self {
        let mut judged = BTreeMap::new();
        for entry in history.log.entries() {
            let day_end = matches!(entry.content, Content::DayEnd { .. }).then_some("day_end");
            for kind in entry.movements().iter().map(|movement| movement.kind.name()).chain(day_end) {
                *judged.entry(kind).or_default() += 1;
            }
        }
        let waits = Waits::of(payments.iter().copied(), length_us, history.end_us);
        let whole = waits.whole();
        Self {
            offered_per_s: whole.offered_per_s,
            settled_per_s: whole.settled_per_s,
            p50_ms: whole.waits.p50,
            p99_ms: whole.waits.p99,
            worst_window_p99_ms: waits.worst_window_p99(),
            judged,
        }
    }
}

#[derive(Serialize)]
pub struct Handover {
    /// The epoch that began.
    pub epoch: Epoch,
    pub joined: usize,
    pub left: usize,
    /// The longest gap between receipts, from the roll call until a second after the first receipt of the new epoch.
    pub pause_ms: f64,
    pub roll_call_at_ms: i64,
    pub closed_at_ms: i64,
}

/// Means over the validators.
#[derive(Serialize)]
pub struct PerValidator {
    pub cores: f64,
    pub sent_bytes_per_s: f64,
    pub sent_messages_per_s: f64,
    pub received_bytes_per_s: f64,
    pub received_messages_per_s: f64,
}

/// The cosigners' share of the validators' figures.
#[derive(Serialize)]
pub struct CosignerShare {
    /// The mean over the validators.
    pub cores: f64,
    pub cpu_us_per_transfer: f64,
    pub max_rss_mib: f64,
}

#[derive(Serialize)]
pub struct Generator {
    /// Whether 1% of the sends were over 20 ms late.
    pub fell_behind: bool,
    pub lag_p99_ms: f64,
    pub lag_max_ms: f64,
    /// The cores that the lab itself used, on all hosts together.
    pub cores: f64,
}

/// How much the verdict rests on.
#[derive(Serialize)]
pub struct Checked {
    pub entries: u64,
    pub transfers: usize,
    pub reads: usize,
    pub resends: usize,
    pub audited_accounts: usize,
    /// Validators that served every entry asked of them, and those that served fewer.
    pub whole_logs: usize,
    pub partial_logs: Vec<u32>,
    pub silent_hosts: Vec<String>,
}

impl Summary {
    pub fn new(
        records: &Records,
        history: &History,
        load: &mut LoadRecord,
        waits: &Waits,
        violations: Vec<Violation>,
    ) -> Result<Self> {
        let (whole, hosts, length) = (waits.whole(), &records.hosts, records.length_us as f64);
        let (usage, tally) = (records.usage(), Tally::of(history));
        let per_validator = PerValidator::new(&usage, length);
        let cosigner_cores = mean_cores(&usage, length, |used| used.cosigner_cpu_us);
        let lag = Percentiles::of(load.lags_us.drain(..).map(i64::from).collect());
        let mut failures: Vec<_> =
            records.failures.iter().chain(hosts.iter().flat_map(|host| &host.failures)).cloned().collect();
        let index = Lag::of(&usage, records.length_us, |sample| sample.index_lag);
        let archive = Lag::of(&usage, records.length_us, |sample| sample.archive_lag);
        for (name, lag) in [("index of statements", &index), ("archive", &archive)] {
            if let Some(Lag { growing, .. }) = lag.as_ref().filter(|lag| !lag.growing.is_empty()) {
                failures
                    .push(format!("the {name} kept falling behind the log, at the validators {growing:?}"));
            }
        }
        let mut joins: Vec<_> = hosts.iter().flat_map(|host| host.joins.clone()).collect();
        joins.sort_by_key(|join| join.validator);
        let unmet_changes = changes::unmet(&records.marks, &records.node_keys, history);
        let has_its_newcomers = !unmet_changes.iter().any(Unmet::is_join);
        Ok(Self {
            passed: violations.is_empty()
                && failures.is_empty()
                && waits.unresolved() == 0
                && has_its_newcomers,
            offered_per_s: whole.offered_per_s,
            settled_per_s: whole.settled_per_s,
            p50_ms: whole.waits.p50,
            p99_ms: whole.waits.p99,
            transfers_per_signature: round(tally.signed as f64 / tally.signatures as f64, 2),
            max_ms: whole.waits.max,
            worst_window_p99_ms: waits.worst_window_p99(),
            longest_gap_ms: waits.longest_gap(0..i64::MAX),
            unresolved: waits.unresolved(),
            violations,
            failures,
            unmet_changes,
            handovers: handovers(history, &tally.first_receipts, waits),
            joins,
            cpu_us_per_transfer_per_validator: round(per_validator.cores * 1e6 / whole.settled_per_s, 2),
            max_rss_mib: most_mib(&usage, |used| used.peak_anonymous_kib),
            per_validator,
            limited: limited(&usage, length),
            cosigner: CosignerShare {
                cores: cosigner_cores,
                cpu_us_per_transfer: round(cosigner_cores * 1e6 / whole.settled_per_s, 2),
                max_rss_mib: most_mib(&usage, |used| used.cosigner_peak_anonymous_kib),
            },
            statements_lag: usage.iter().filter_map(|used| used.statements_lag).max(),
            index_lag_ms: index.map(|lag| lag.ms),
            archive_lag_ms: archive.map(|lag| lag.ms),
            leader_changes: LeaderChanges::of(&usage, records.length_us),
            generator: Generator {
                fell_behind: lag.p99 > LATE_MS,
                lag_p99_ms: lag.p99,
                lag_max_ms: lag.max,
                cores: round(hosts.iter().map(|host| host.lab_cpu_us).sum::<u64>() as f64 / length, 2),
            },
            two_phase: records
                .two_phase
                .as_ref()
                .map(|payments| TwoPhase::new(payments, records.length_us, history)),
            retries: tally.retries,
            failed_reads: load.failed_reads,
            failed_resends: load.failed_resends,
            rude: hosts.iter().find_map(|host| host.rude),
            checked: Checked::new(records, history),
            events: records.marks.clone(),
            conditions: conditions(records)?,
        })
    }

    pub fn verdict(&self) -> String {
        match (self.passed, self.unmet_changes.len()) {
            (false, _) => "failed".into(),
            (true, 0) => "every promise kept".into(),
            (true, unmet) => {
                format!("no promise broken, but {unmet} of the changes asked for never took effect")
            }
        }
    }

    /// What a reader should not miss.
    pub fn remarks(&self) -> Vec<String> {
        let broken = self.violations.iter().map(|Violation { kind, promise, count, examples }| {
            format!("Promise {promise} is broken, {count} times ({kind:?}): {}", examples.join("; "))
        });
        let (lag, silent) = (self.generator.lag_p99_ms, &self.checked.silent_hosts);
        let notes = [
            (self.unresolved > 0, format!("{} transfers never got a certificate.", self.unresolved)),
            (self.failed_reads > 0, format!("{} reads got no answer.", self.failed_reads)),
            (self.failed_resends > 0, format!("{} resends got no answer.", self.failed_resends)),
            (!silent.is_empty(), format!("These hosts handed in no record: {}.", silent.join(", "))),
            (
                self.generator.fell_behind,
                format!(
                    "The load generator itself fell behind: 1% of its sends were {lag:.0} ms late or more."
                ),
            ),
        ];
        let notes = notes.into_iter().filter_map(|(applies, note)| applies.then_some(note));
        let unmet = self.unmet_changes.iter().map(Unmet::to_string);
        broken.chain(self.failures.iter().cloned()).chain(unmet).chain(notes).collect()
    }
}

impl PerValidator {
    fn new(usage: &[Usage], length_us: f64) -> Self {
        let traffic: Vec<_> = usage.iter().filter_map(|used| used.traffic).collect();
        let rate = |count: fn(&Traffic) -> u64| {
            (traffic.iter().map(count).sum::<u64>() as f64 * 1e6 / length_us / traffic.len() as f64).round()
        };
        Self {
            cores: mean_cores(usage, length_us, |used| used.cpu_us),
            sent_bytes_per_s: rate(|traffic| traffic.sent_bytes),
            sent_messages_per_s: rate(|traffic| traffic.sent_messages),
            received_bytes_per_s: rate(|traffic| traffic.received_bytes),
            received_messages_per_s: rate(|traffic| traffic.received_messages),
        }
    }
}

/// What one pass over the transfers finds.
#[derive(Default)]
struct Tally {
    /// The transfers that were signed, and the requests that they were in.
    signed: u64,
    signatures: u64,
    retries: u64,
    /// When the first receipt of each epoch came.
    first_receipts: BTreeMap<Epoch, i64>,
}

impl Tally {
    fn of(history: &History) -> Self {
        let mut tally = Self::default();
        for offer in history.transfers.each() {
            if offer.sequence != UNSIGNED {
                tally.signed += 1;
                tally.signatures += u64::from(offer.index == 0);
            }
            tally.retries += u64::from(offer.retries);
            if let Some(receipt) = offer.receipt() {
                let first = tally.first_receipts.entry(receipt.epoch).or_insert(receipt.done_us);
                *first = receipt.done_us.min(*first);
            }
        }
        tally
    }
}

/// The mean over the validators that were running.
fn mean_cores(usage: &[Usage], length_us: f64, cpu_us: fn(&Usage) -> u64) -> f64 {
    let running: f64 = usage.iter().map(|used| used.presence).sum();
    round(usage.iter().map(cpu_us).sum::<u64>() as f64 / length_us / running, 4)
}

/// The part of the time for which each limit held requests back, at the mean validator. There is one leader at a time, so
/// its limits are summed over the validators.
fn limited(usage: &[Usage], length_us: f64) -> BTreeMap<String, f64> {
    let mut parts = BTreeMap::<_, f64>::new();
    for (name, &micros) in usage.iter().flat_map(|used| &used.limited_us) {
        let among = if name.starts_with("leader_") { 1 } else { usage.len() };
        *parts.entry(name).or_default() += micros as f64 / length_us / among as f64;
    }
    parts.into_iter().map(|(name, part)| (name.clone(), round(part, 2))).collect()
}

fn most_mib(usage: &[Usage], kib: fn(&Usage) -> u64) -> f64 {
    round(usage.iter().map(kib).max().unwrap_or(0) as f64 / 1024.0, 1)
}

impl Checked {
    fn new(records: &Records, history: &History) -> Self {
        let partial = history.exports.iter().filter(|export| export.entries() < records.through.0);
        let partial_logs: Vec<_> = partial.map(|export| export.validator).collect();
        Self {
            entries: history.log.len(),
            transfers: history.transfers.count(),
            reads: history.reads.len(),
            resends: history.resends.len(),
            audited_accounts: history.audit.len(),
            whole_logs: history.exports.len() - partial_logs.len(),
            partial_logs,
            silent_hosts: records.silent_hosts.clone(),
        }
    }
}

/// A handover's pause is the longest gap from its roll call until the next epoch is under way.
fn handovers(history: &History, first_receipts: &BTreeMap<Epoch, i64>, waits: &Waits) -> Vec<Handover> {
    let members = |seating: &Checkpoint| seating.next.iter().map(|seat| seat.member).collect::<BTreeSet<_>>();
    let handover = |(before, closed): (&Checkpoint, &Checkpoint)| {
        let (old, new, epoch) = (members(before), members(closed), closed.epoch().next());
        let closed_us = history.micros(closed.ledger_head.time);
        let entries = history.log.entries_back_from(closed.ledger_head.position.0);
        let roll_call = entries
            .take_while(|entry| entry.epoch == closed.epoch())
            .find(|entry| entry.content == Content::RollCall);
        let opened_us = roll_call.map_or(closed_us, |entry| history.micros(entry.time));
        let resumed_us = first_receipts.range(epoch..).next().map_or(closed_us, |(_, &at)| at.max(closed_us));
        Handover {
            epoch,
            joined: new.difference(&old).count(),
            left: old.difference(&new).count(),
            pause_ms: waits.longest_gap(opened_us..resumed_us + AFTERMATH_US),
            roll_call_at_ms: opened_us / 1000,
            closed_at_ms: closed_us / 1000,
        }
    };
    history.chain().zip(history.chain().skip(1)).map(handover).collect()
}

fn conditions(records: &Records) -> Result<Value> {
    let (mut conditions, hosts) = (serde_json::from_str::<Value>(&records.conditions)?, &records.hosts);
    conditions["cores"] = json!(hosts.iter().map(|host| host.cores).sum::<u32>());
    conditions["processors"] = json!(hosts.iter().map(|host| &host.processor).collect::<BTreeSet<_>>());
    let serving = hosts.iter().filter(|host| !host.usage.is_empty());
    conditions["node_threads"] = json!(serving.map(|host| host.node_threads).collect::<BTreeSet<_>>());
    conditions["clients_share_certificate_checks"] = json!(true);
    Ok(conditions)
}

fn round(value: f64, places: i32) -> f64 {
    (value * 10f64.powi(places)).round() / 10f64.powi(places)
}
