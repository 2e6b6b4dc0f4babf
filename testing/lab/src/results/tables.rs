//! The CSV files that a run leaves. A cell with no value is empty.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use epochal_checker::{Certified, Offer, Offers, Read, Reading};
use epochal_protocol::Outcome;

use super::waits::{Percentiles, Tick, Waits};
use crate::clock::SECOND;
use crate::records::{History, Records, Traffic, UNSIGNED, Usage};

fn table<T>(
    path: &Path,
    header: &str,
    rows: impl IntoIterator<Item = T>,
    write_row: impl Fn(&mut BufWriter<File>, T) -> io::Result<()>,
) -> Result<()> {
    let write = || {
        let mut file = BufWriter::with_capacity(1 << 20, File::create(path)?);
        writeln!(file, "{header}")?;
        rows.into_iter().try_for_each(|row| write_row(&mut file, row))?;
        file.flush()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn cell(value: Option<impl Display>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

pub fn write_calls(history: &History, out: &Path) -> Result<()> {
    let header = "client,sequence,from,to,amount,due_us,done_us,epoch,position,outcome,retries,index";
    table(&out.join("transfers.csv"), header, history.transfers.each(), |file, offer| {
        let Offer { client, sequence, index, from, to, amount, due_us, retries, .. } = &offer;
        let sequence = cell((*sequence != UNSIGNED).then_some(sequence));
        write!(file, "{client},{sequence},{from},{to},{amount},{due_us},")?;
        let Some(Certified { done_us, epoch, position, outcome }) = offer.receipt() else {
            return writeln!(file, ",,,unresolved,{retries},{index}");
        };
        let refusal =
            if let Outcome::Refused(refusal) = outcome { serde_json::to_value(refusal)? } else { ().into() };
        writeln!(
            file,
            "{done_us},{epoch},{position},{},{retries},{index}",
            refusal.as_str().unwrap_or("settled")
        )
    })?;
    let header = "client,account,sent_us,done_us,epoch,position,balance";
    table(&out.join("reads.csv"), header, &history.reads, |file, read| {
        let Read { client, sent_us, done_us, reading: Reading { account, epoch, position, balance } } = read;
        writeln!(file, "{client},{account},{sent_us},{done_us},{epoch},{position},{}", cell(*balance))
    })
}

pub fn write_timeline(waits: &Waits, out: &Path) -> Result<()> {
    let header = "second,offered,settled,p50_ms,p99_ms,max_ms";
    table(&out.join("timeline.csv"), header, waits.timeline(SECOND), |file, tick| {
        let Tick { at_us, offered_per_s, settled_per_s, waits: Percentiles { p50, p99, max } } = tick;
        let [p50, p99, max] = [p50, p99, max].map(|wait| cell((!wait.is_nan()).then_some(wait)));
        writeln!(file, "{},{offered_per_s},{settled_per_s},{p50},{p99},{max}", at_us / SECOND)
    })
}

pub fn write_validators(records: &Records, history: &History, out: &Path) -> Result<()> {
    let header = "validator,presence,cpu_us,rss_kib,entries_compared,\
                  sent_bytes,sent_messages,received_bytes,received_messages,cosigner_cpu_us,cosigner_rss_kib";
    table(&out.join("validators.csv"), header, &records.usage(), |file, used| {
        let Usage { validator, presence, cpu_us, peak_anonymous_kib, traffic, .. } = used;
        let export = history.exports.iter().find(|export| export.validator == *validator);
        let entries = export.map_or(0, |export| export.entries());
        write!(file, "{validator},{presence:.2},{cpu_us},{peak_anonymous_kib},{entries},")?;
        match traffic {
            Some(Traffic { sent_bytes, sent_messages, received_bytes, received_messages }) => {
                write!(file, "{sent_bytes},{sent_messages},{received_bytes},{received_messages}")?
            }
            None => write!(file, ",,,")?,
        }
        writeln!(file, ",{},{}", used.cosigner_cpu_us, used.cosigner_peak_anonymous_kib)
    })
}
