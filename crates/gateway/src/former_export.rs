//! What the gateway reads in the folder that `epochal disaster export` wrote for an earlier network.

use std::path::Path;

use anyhow::{Context, Result};
use epochal_protocol::{ClientId, NetworkId};
use serde::Deserialize;

use crate::config::read_text;

/// One client's part of an export.
pub struct FormerExport {
    /// The network that was exported.
    pub network: NetworkId,
    /// One above the highest sequence that the client had used there.
    pub next: u64,
}

#[derive(Deserialize)]
struct Opening {
    network: NetworkId,
}

impl FormerExport {
    pub fn read(folder: &Path, client: ClientId) -> Result<Self> {
        let read = || {
            let Opening { network } = serde_json::from_str(&read_text(&folder.join("opening.json"))?)?;
            let next = next_in(&read_text(&folder.join("sequences.csv"))?, client);
            anyhow::Ok(Self { network, next: next.context("sequences.csv is damaged, or lacks the client")? })
        };
        read().with_context(|| format!("cannot use {} of the `former_exports`", folder.display()))
    }
}

/// A row has the client, its lowest unused sequence, and the used ones above that. One with no line end may be cut short.
fn next_in(table: &str, client: ClientId) -> Option<u64> {
    let start = format!("{client},");
    let row = table.split_inclusive('\n').find_map(|row| row.strip_prefix(&start))?;
    let (floor, above) = row.strip_suffix('\n')?.split_once(',')?;
    above.split_whitespace().try_fold(floor.parse().ok()?, |next: u64, used| {
        Some(next.max(used.parse::<u64>().ok()?.checked_add(1)?))
    })
}

#[test]
fn the_next_sequence_is_above_every_used_one_and_a_row_that_is_cut_short_gives_none() {
    let table = "client,first_unused,used_above\n0,7,\n1,3,5 9\r\n10,4,x\n11,2,1";
    assert_eq!(
        [0, 1, 10, 11, 12].map(|id| next_in(table, ClientId(id))),
        [Some(7), Some(10), None, None, None]
    );
}
