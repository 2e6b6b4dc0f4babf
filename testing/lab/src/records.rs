//! What the hosts record, and hand to the one that gathers.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_checker::{Export, Fault, Log, Read, Reading, Resend, Terms};
use epochal_protocol::{CertifiedCheckpoint, Checkpoint, Position, PublicKey, Sequence, Time};
use serde::Serialize;

use crate::spool::{Contents, Run, Spool};
use crate::trace::HostTrace;
use crate::workload::{Part, Population};

pub const RECORDS: &str = "records.bin";
pub const LOG: &str = "log.bin";
pub const OFFERS: &str = "offers.bin";
/// The sequence of an offer that no bundler has signed.
pub const UNSIGNED: Sequence = Sequence(u64::MAX);

/// Everything that a run is judged on.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Records {
    /// The flags, the commit and the command, as a JSON object.
    pub conditions: String,
    pub outside_faults: bool,
    pub population: Population,
    pub terms: Terms,
    /// For each two-phase payment, when it was due and when its acceptance was certified.
    pub two_phase: Option<Vec<(i64, Option<i64>)>>,
    pub rude_clients: u32,
    /// Each validator's node key, by its index.
    pub node_keys: Vec<PublicKey>,
    pub zero: Time,
    pub length_us: i64,
    pub marks: Vec<Mark>,
    /// How much of each log was asked for.
    pub through: Position,
    pub genesis: Checkpoint,
    pub checkpoints: Vec<CertifiedCheckpoint>,
    pub audit: Vec<Reading>,
    pub hosts: Vec<HostRecord>,
    /// Hosts that handed in nothing, by name.
    pub silent_hosts: Vec<String>,
    /// Why the run cannot pass, whatever the checker says.
    pub failures: Vec<String>,
    /// Where the transfers are in their own file.
    pub offers: Contents,
}

/// The records, with the two files that are too large for memory.
pub struct Gathered {
    pub records: Records,
    pub log: Log,
    pub offers: Spool,
}

/// What the checker is given.
pub type History = epochal_checker::History<Spool>;

/// A process was started or resumed, or else it ended or was paused.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Presence {
    pub at: Time,
    pub validator: u32,
    pub part: Part,
    pub is_running: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct HostRecord {
    pub cores: u32,
    pub processor: String,
    pub node_threads: u32,
    pub load: Option<LoadRecord>,
    pub rude: Option<RudeRecord>,
    pub faults: Vec<(Time, Fault)>,
    pub presence: Vec<Presence>,
    pub usage: Vec<Usage>,
    /// The lab's own CPU time in the measured window, the proxy's included.
    pub lab_cpu_us: u64,
    pub joins: Vec<Join>,
    pub exports: Vec<Export>,
    pub failures: Vec<String>,
    pub trace: Option<HostTrace>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct LoadRecord {
    /// The host that gathers moves them to a file as soon as they come.
    pub transfers: Vec<Run>,
    pub resends: Vec<Resend>,
    pub reads: Vec<Read>,
    pub failed_reads: u64,
    pub failed_resends: u64,
    /// For each measured transfer, how long after it was due the generator handed it to its client.
    pub lags_us: Vec<u32>,
    pub end_us: i64,
}

impl LoadRecord {
    pub fn merge(parts: Vec<Self>) -> Self {
        let mut all = Self::default();
        for part in parts {
            all.transfers.extend(part.transfers);
            all.resends.extend(part.resends);
            all.reads.extend(part.reads);
            all.failed_reads += part.failed_reads;
            all.failed_resends += part.failed_resends;
            all.lags_us.extend(part.lags_us);
            all.end_us = all.end_us.max(part.end_us);
        }
        all
    }
}

/// What came of the rude clients' calls. Nothing that they are told is verified.
#[derive(Clone, Copy, Serialize, BorshSerialize, BorshDeserialize)]
pub struct RudeRecord {
    pub served_per_s: u64,
    pub refused_per_s: u64,
    /// Whether they sent all that had been signed for them before their time was up.
    pub ran_out: bool,
}

/// What one validator used in the measured window, node and cosigner together.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    pub validator: u32,
    /// The share of the window for which its node ran.
    pub presence: f64,
    pub cpu_us: u64,
    /// The most anonymous memory that each process held at any time in the run, summed.
    pub peak_anonymous_kib: u64,
    /// The cosigner's share of those two.
    pub cosigner_cpu_us: u64,
    pub cosigner_peak_anonymous_kib: u64,
    /// The entries that its index of statements had yet to reach when the window ended, if it keeps one.
    pub statements_lag: Option<u64>,
    /// What its metrics said, every second or so.
    pub samples: Vec<Sample>,
    /// Its traffic with peers, or `None` unless one process ran from the window's start to its end.
    pub traffic: Option<Traffic>,
    /// For how many microseconds each limit held requests back there.
    pub limited_us: BTreeMap<String, u64>,
}

/// One reading of one node's metrics.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    pub at_us: i64,
    /// How often the node had been started. Its counters begin anew each time.
    pub starts: u32,
    pub position: u64,
    /// The entries that its index of statements has yet to reach, if it keeps one.
    pub index_lag: Option<u64>,
    /// The entries of closed segments that wait for its archive, if it has one.
    pub archive_lag: Option<u64>,
    pub views: u64,
    pub timeouts: u64,
    pub declined_turns: u64,
    pub epoch: u64,
}

/// Traffic between validators, counted before encryption.
#[derive(Clone, Copy, Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Traffic {
    pub sent_bytes: u64,
    pub sent_messages: u64,
    pub received_bytes: u64,
    pub received_messages: u64,
}

/// A newcomer's state sync.
#[derive(Clone, Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Join {
    pub validator: u32,
    pub bytes: u64,
    pub seconds: f64,
    /// The time from the start of its process until it answered clients.
    pub ready_seconds: f64,
}

/// An event as it was carried out, with `leader` resolved.
#[derive(Clone, Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub at_ms: i64,
    pub action: String,
    pub validators: Vec<u32>,
    /// What a `join`, `leave` or `stake` asks for. To leave is to ask for none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stake: Option<u64>,
}

impl Records {
    /// What each validator used, in their order. Its cosigner's figures may come from another host than its node's.
    pub fn usage(&self) -> Vec<Usage> {
        let mut all = Vec::from_iter(self.hosts.iter().flat_map(|host| host.usage.iter().cloned()));
        all.sort_by_key(|used| {
            (used.validator, used.cpu_us == used.cosigner_cpu_us && used.samples.is_empty())
        });
        all.dedup_by(|cosigner, node| {
            let is_same = cosigner.validator == node.validator;
            if is_same {
                node.cpu_us += cosigner.cpu_us;
                node.peak_anonymous_kib += cosigner.peak_anonymous_kib;
                node.cosigner_cpu_us += cosigner.cosigner_cpu_us;
                node.cosigner_peak_anonymous_kib += cosigner.cosigner_peak_anonymous_kib;
            }
            is_same
        });
        all
    }

    /// Every fault, in order. A validator counts towards a quorum only while both of its processes run.
    pub fn faults(&self) -> Vec<(Time, Fault)> {
        let mut changes = Vec::from_iter(self.hosts.iter().flat_map(|host| &host.presence));
        changes.sort_by_key(|change| change.at);
        let mut stopped = BTreeSet::new();
        let fault = |&Presence { at, validator, part, is_running }| {
            _ = if is_running {
                stopped.remove(&(validator, part))
            } else {
                stopped.insert((validator, part))
            };
            let is_down = Part::BOTH.into_iter().any(|part| stopped.contains(&(validator, part)));
            let node = self.node_keys[validator as usize];
            (at, if is_down { Fault::Down(node) } else { Fault::Up(node) })
        };
        let mut faults = Vec::from_iter(changes.into_iter().map(fault));
        faults.extend(self.hosts.iter().flat_map(|host| host.faults.iter().cloned()));
        faults.sort_by_key(|(at, _)| *at);
        faults
    }
}

/// An empty file of the folder, for the log or the offers.
pub fn create(folder: &Path, name: &'static str) -> Result<File> {
    File::options().read(true).write(true).create(true).truncate(true).open(folder.join(name)).context(name)
}

impl Gathered {
    /// Saves all but the log and the offers, which are in the folder already.
    pub fn save(&self, folder: &Path) -> Result<()> {
        let mut file = BufWriter::new(File::create(folder.join(RECORDS))?);
        BorshSerialize::serialize(&self.records, &mut file)?;
        Ok(file.flush()?)
    }

    pub fn load(folder: &Path) -> Result<Self> {
        let file = File::open(folder.join(RECORDS)).with_context(|| {
            format!("{} has no records; they are on the first host that offers load", folder.display())
        })?;
        let records: Records = borsh::from_reader(&mut BufReader::new(file)).context(RECORDS)?;
        let log = File::open(folder.join(LOG)).and_then(Log::in_file).context(LOG)?;
        let offers = File::open(folder.join(OFFERS)).context(OFFERS)?;
        let offers = Spool::saved(offers, records.offers.clone()).context(OFFERS)?;
        Ok(Self { records, log, offers })
    }
}
