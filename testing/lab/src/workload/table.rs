//! Reads the workload's comma-separated files.

use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use csv::{ReaderBuilder, StringRecord};

/// Hands each row under `header` to `row`, and puts the line's number on any error.
/// Blank lines and those that begin with `#` are skipped, and missing last columns are empty.
pub fn rows<const N: usize>(
    text: &str,
    header: [&str; N],
    mut row: impl FnMut([&str; N]) -> Result<()>,
) -> Result<()> {
    let mut reader = ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .comment(Some(b'#'))
        .from_reader(text.as_bytes());
    let (mut record, mut is_header) = (StringRecord::new(), true);
    while reader.read_record(&mut record)? {
        let cells: [&str; N] = std::array::from_fn(|nth| record.get(nth).unwrap_or_default().trim());
        if cells == [""; N] {
            continue;
        }
        let mut read = || {
            ensure!(record.len() <= N, "there are more than {N} columns");
            ensure!(!is_header || cells == header, "the header must be `{}`", header.join(","));
            if std::mem::take(&mut is_header) { Ok(()) } else { row(cells) }
        };
        // The line is counted from the record's end, since the position of its start precedes any blank lines.
        let line = || text[..reader.position().byte() as usize].trim_end().lines().count();
        read().with_context(|| format!("line {}", line()))?;
    }
    Ok(())
}

pub fn number<T: FromStr>(column: &str, cell: &str) -> Result<T> {
    cell.parse().map_err(|_| anyhow!("`{column}` must be a whole number in range, not `{cell}`"))
}
