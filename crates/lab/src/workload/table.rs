//! Reads comma-separated files in which nothing is quoted.

use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};

/// Hands each row under `header` to `row`, and puts the line's number on any error.
/// Blank lines and those that begin with `#` are skipped, and missing last columns are empty.
pub fn rows<const N: usize>(
    text: &str,
    header: [&str; N],
    mut row: impl FnMut([&str; N]) -> Result<()>,
) -> Result<()> {
    let lines = text.lines().map(str::trim).zip(1..);
    for (nth, (line, number)) in
        lines.filter(|(line, _)| !line.is_empty() && !line.starts_with('#')).enumerate()
    {
        let mut cells = line.split(',').map(str::trim);
        let fields: [&str; N] = std::array::from_fn(|_| cells.next().unwrap_or_default());
        let mut read = || {
            ensure!(cells.next().is_none(), "there are more than {N} columns");
            ensure!(nth > 0 || fields == header, "the header must be `{}`", header.join(","));
            if nth > 0 { row(fields) } else { Ok(()) }
        };
        read().with_context(|| format!("line {number}"))?;
    }
    Ok(())
}

pub fn number<T: FromStr>(column: &str, cell: &str) -> Result<T> {
    cell.parse().map_err(|_| anyhow!("`{column}` must be a whole number in range, not `{cell}`"))
}
