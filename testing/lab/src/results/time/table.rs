//! What the tables of `time.md` share.

use itertools::Itertools;

/// A table in Markdown, under a sentence that says what it shows. Cells are separated by ` | ` already.
pub fn table(caption: &str, header: &str, rows: impl IntoIterator<Item = String>) -> String {
    let rule = "|---".repeat(header.split(" | ").count());
    let rows = rows.into_iter().map(|row| format!("| {row} |\n")).join("");
    format!("{caption}\n\n| {header} |\n{rule}|\n{rows}")
}

/// The mean of spans in microseconds, in milliseconds.
pub fn mean_ms(spans: impl IntoIterator<Item = i64>) -> f64 {
    let (count, sum) = spans.into_iter().fold((0, 0), |(count, sum), span| (count + 1, sum + span));
    sum as f64 / f64::from(count) / 1e3
}
