//! What the hosts record, and hand to the one that gathers.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_checker::{Export, Fault, Log, Offer, Read, Reading, Resend, Terms};
use epochal_protocol::{CertifiedCheckpoint, Checkpoint, Position, PublicKey, Sequence, Time};
use serde::Serialize;

use crate::workload::Population;

pub const RECORDS: &str = "records.bin";
pub const LOG: &str = "log.bin";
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
    #[borsh(skip)]
    pub log: Log,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct HostRecord {
    pub cores: u32,
    pub processor: String,
    pub node_threads: u32,
    pub load: Option<LoadRecord>,
    pub rude: Option<RudeRecord>,
    pub faults: Vec<(Time, Fault)>,
    pub usage: Vec<Usage>,
    /// The lab's own CPU time in the measured window, the proxy's included.
    pub lab_cpu_us: u64,
    pub joins: Vec<Join>,
    pub exports: Vec<Export>,
    pub failures: Vec<String>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct LoadRecord {
    pub transfers: Vec<Offer>,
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
        let transfers = Vec::with_capacity(parts.iter().map(|part| part.transfers.len()).sum());
        let mut all = Self { transfers, ..Self::default() };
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
#[derive(Clone, Debug, Serialize, BorshSerialize, BorshDeserialize)]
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
    /// Its traffic with peers, or `None` unless one process ran from the window's start to its end.
    pub traffic: Option<Traffic>,
    /// For how many microseconds each limit held requests back there.
    pub limited_us: BTreeMap<String, u64>,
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
    /// An empty log, which is written to the folder as it grows.
    pub fn create_log(folder: &Path) -> Result<Log> {
        let file = File::options().read(true).write(true).create(true).truncate(true).open(folder.join(LOG));
        file.and_then(Log::in_file).context(LOG)
    }

    /// Saves all but the log, which is in the folder already.
    pub fn save(&self, folder: &Path) -> Result<()> {
        let mut file = BufWriter::new(File::create(folder.join(RECORDS))?);
        BorshSerialize::serialize(self, &mut file)?;
        Ok(file.flush()?)
    }

    pub fn load(folder: &Path) -> Result<Self> {
        let file = File::open(folder.join(RECORDS)).with_context(|| {
            format!("{} has no records; they are on the first host that offers load", folder.display())
        })?;
        let records: Self = borsh::from_reader(&mut BufReader::new(file)).context(RECORDS)?;
        Ok(Self { log: File::open(folder.join(LOG)).and_then(Log::in_file).context(LOG)?, ..records })
    }
}
