//! `time.md`: where the time went in a run with `--trace`, over the whole load and in its worst ten seconds.

mod blocks;
mod machines;
mod table;
mod transfers;

use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};

use self::blocks::Blocks;
use super::waits::Waits;
use crate::clock::SECOND;
use crate::records::{History, Records};
use crate::trace::Node;

/// Writes nothing for a run without `--trace`.
pub fn write(records: &Records, history: &History, waits: &Waits, out: &Path) -> Result<()> {
    let hosts = Vec::from_iter(records.hosts.iter().filter_map(|host| host.trace.as_ref()));
    let nodes =
        Vec::from_iter(hosts.iter().flat_map(|&host| {
            host.nodes.iter().map(move |(&validator, trace)| Node { validator, trace, host })
        }));
    if nodes.is_empty() {
        return Ok(());
    }
    let blocks = Blocks::new(&nodes);
    let journeys = transfers::journeys(&nodes, &blocks, history);
    let section = |title: &str, span: Range<i64>| {
        let seconds = (span.start / SECOND) as usize..(span.end / SECOND) as usize;
        let within = blocks.within(&span);
        let tables = [
            transfers::stages(&journeys, &span),
            blocks::progress(&within),
            blocks::steps(&within),
            machines::threads(&nodes, &within, &seconds),
            machines::leaders(&nodes, &within),
            machines::last(&nodes, &within, &seconds),
            machines::hosts(&hosts, &seconds),
        ];
        format!("## {title}: seconds {} to {}\n\n{}", seconds.start, seconds.end, tables.join("\n"))
    };
    let whole = section("The whole load", 0..waits.length_us);
    let worst = section("The worst window", waits.worst_window().0);
    fs::write(out.join("time.md"), format!("# Where the time went\n\n{whole}\n{worst}")).context("time.md")
}
