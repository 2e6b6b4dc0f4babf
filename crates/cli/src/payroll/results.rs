//! What came of each row of a payroll, and the file that says so.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use epochal_client::VerifiedReceipt;
use epochal_node::outcome_name;
use epochal_protocol::limits::MAX_TRANSFERS;
use epochal_protocol::{Outcome, PaymentId, Refusal, Transfer};

use super::register::Record;
use crate::batch::{Batch, Payers, Totals};
use crate::files::{self, Draft};
use crate::output::reference_cell;

/// It also marks the file as one that a later run may replace.
const HEADER: &[u8] = b"line,from,to,amount,currency,reference,result,id\n";

#[derive(Clone, Copy)]
enum Fate {
    /// This run has no receipt for it.
    Unknown,
    Paid(PaymentId),
    Refused(Refusal),
    /// Another row of an all-or-nothing batch was refused.
    BatchRefused,
    CalledOff,
}

impl Fate {
    fn name(self) -> String {
        match self {
            Self::Unknown => "unknown".into(),
            Self::Paid(_) => "paid".into(),
            Self::Refused(refusal) => outcome_name(&Outcome::Refused(refusal)),
            Self::BatchRefused => "batch_refused".into(),
            Self::CalledOff => "called_off".into(),
        }
    }
}

pub struct Results<'a> {
    path: &'a Path,
    batch: &'a Batch,
    transfers: &'a [Transfer],
    payers: &'a Payers,
    fates: Vec<Fate>,
}

impl<'a> Results<'a> {
    /// Fails if the file could not be written, so that this shows before anything is paid.
    pub fn new(
        path: &'a Path,
        batch: &'a Batch,
        transfers: &'a [Transfer],
        payers: &'a Payers,
    ) -> Result<Self> {
        Draft::new(path, HEADER)?;
        Ok(Self { path, batch, transfers, payers, fates: vec![Fate::Unknown; transfers.len()] })
    }

    pub fn settle(&mut self, part: usize, saved: &VerifiedReceipt) {
        let (fates, position) = (self.part(part), saved.entry.position);
        match *saved.outcome() {
            Outcome::Refused(refusal) => fates.fill(Fate::Refused(refusal)),
            Outcome::BatchRefused(index, refusal) => {
                fates.fill(Fate::BatchRefused);
                fates[index as usize] = Fate::Refused(refusal);
            }
            Outcome::PartlyRefused(ref refused) => {
                refused.iter().for_each(|&(index, refusal)| fates[index as usize] = Fate::Refused(refusal));
            }
            _ => {}
        }
        for index in saved.entry.movements().iter().map(|movement| movement.index) {
            fates[index as usize] = Fate::Paid(PaymentId { position, index });
        }
    }

    pub fn call_off(&mut self, part: usize) {
        self.part(part).fill(Fate::CalledOff);
    }

    fn part(&mut self, nth: usize) -> &mut [Fate] {
        self.fates.chunks_mut(MAX_TRANSFERS).nth(nth).expect("each part has rows")
    }

    pub fn rows(&self) -> usize {
        self.fates.len()
    }

    pub fn paid(&self) -> Totals {
        Totals::of(self.transfers, self.payers, |nth| matches!(self.fates[nth], Fate::Paid(_)))
    }

    /// Why the first row that was refused for a reason of its own was refused.
    pub fn first_refusal(&self) -> String {
        self.fates.iter().find(|fate| matches!(fate, Fate::Refused(_))).unwrap_or(&Fate::CalledOff).name()
    }

    /// Writes the file, and enters it in the record. No result that another run has written there gives way to `unknown`.
    pub fn write(&self, record: &mut Record) -> Result<()> {
        let has_unknown = self.fates.iter().any(|fate| matches!(fate, Fate::Unknown));
        let mut earlier =
            if has_unknown && self.path.is_file() { files::read(self.path)? } else { Vec::new() };
        if !record.results.contains(&blake3::hash(&earlier).to_string()) {
            if has_unknown && record.is_finished {
                return Ok(());
            }
            earlier.clear();
        }
        let mut earlier = str::from_utf8(&earlier)?.split_inclusive('\n').skip(1);
        let (mut file, mut hasher) = (Draft::new(self.path, HEADER)?, blake3::Hasher::new());
        hasher.update(HEADER);
        for (nth, fate) in self.fates.iter().enumerate() {
            let line = match (fate, earlier.next()) {
                (Fate::Unknown, Some(line)) => line.into(),
                _ => self.line(nth),
            };
            hasher.update(line.as_bytes());
            file.write_all(line.as_bytes())
                .with_context(|| format!("cannot write {}", self.path.display()))?;
        }
        record.results.insert(hasher.finalize().to_string());
        file.finish()
    }

    /// No cell can hold a comma or a quote, or begin a formula.
    fn line(&self, nth: usize) -> String {
        let (transfer, fate) = (self.transfers[nth], self.fates[nth]);
        let (line, currency, result) =
            (self.batch.rows[nth].line, self.payers[&transfer.from].1, fate.name());
        let (from, to, code) = (transfer.from.printed(), transfer.to.printed(), currency.currency);
        let (amount, reference) =
            (currency.format(transfer.amount.into()), reference_cell(transfer.reference));
        let id = if let Fate::Paid(id) = fate { id.to_string() } else { String::new() };
        format!("{line},{from},{to},{amount},{code},{reference},{result},{id}\n")
    }
}
