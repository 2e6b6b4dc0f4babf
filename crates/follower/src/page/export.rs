//! A report as CSV, in which no bank's text is anything but text to a spreadsheet.

use std::borrow::Cow;

/// Without it, Excel reads UTF-8 as another encoding.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";

/// One line. Each cell comes with whether it is a text that a bank may have written.
pub fn line<'a>(cells: impl Iterator<Item = (&'a str, bool)>) -> Vec<u8> {
    let mut writer = csv::WriterBuilder::new()
        .buffer_capacity(256)
        .terminator(csv::Terminator::CRLF)
        .from_writer(Vec::new());
    let cells = Vec::from_iter(
        cells.map(|(cell, is_text)| if is_text { as_text(cell).into() } else { Cow::from(cell) }),
    );
    writer.write_record(cells.iter().map(|cell| cell.as_bytes())).expect("memory takes every write");
    writer.into_inner().expect("memory takes every write")
}

/// Puts an apostrophe before whatever a spreadsheet would work out, or round as a number. One that splits lines at semicolons or tabs
/// ignores our quotes, so a cell may also begin after one of those.
fn as_text(text: &str) -> String {
    let is_number = text.starts_with(|it: char| it.is_ascii_digit())
        && text.chars().all(|it| it.is_ascii_digit() || " .,:/-+%eE".contains(it));
    let mut guarded = String::from(if is_number { "'" } else { "" });
    for part in text.split_inclusive([';', ',', '\t', '\r', '\n']) {
        let start = part.trim_start_matches(|it: char| it.is_whitespace() || it.is_control() || it == '"');
        if !is_number && start.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']) {
            guarded.push('\'');
        }
        guarded.push_str(part);
    }
    guarded
}

#[test]
fn a_formula_or_a_number_in_a_text_is_marked_and_nothing_else_is() {
    for (text, expected) in [
        ("=1+1", "'=1+1"),
        (" \"@SUM(A1)", "' \"@SUM(A1)"),
        ("Rent;=cmd|'/c calc'!A1;", "Rent;'=cmd|'/c calc'!A1;"),
        ("a\n+b\t-c", "a\n'+b\t'-c"),
        ("007", "'007"),
        ("1E5", "'1E5"),
        ("Müller-Lüdenscheidt, 3 Main St", "Müller-Lüdenscheidt, 3 Main St"),
    ] {
        assert_eq!(as_text(text), expected);
    }
    let cells = [("-2.50", false), ("-2.50", true), ("a \"b\"", true)];
    assert_eq!(line(cells.into_iter()), b"-2.50,'-2.50,\"a \"\"b\"\"\"\r\n");
}
