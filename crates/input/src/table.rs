//! A table with named columns, as a spreadsheet saves it. It is read a row at a time, since there may be billions.

use std::borrow::Cow;
use std::fmt::{self, Display};
use std::io::{self, Chain, Cursor, Read};

use csv::ByteRecord;
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

const DELIMITERS: [u8; 3] = *b",;\t";
/// How much of a file's beginning is searched for the header that shows its delimiter.
const SAMPLE_BYTES: u64 = 16 << 10;

/// A column that a table may have.
#[derive(Clone, Copy, Debug)]
pub struct Column {
    name: &'static str,
    /// What may follow the name in its heading.
    suffixes: &'static [&'static str],
    is_required: bool,
}

impl Column {
    /// One that every file must have.
    pub const fn required(name: &'static str) -> Self {
        Self { name, suffixes: &[""], is_required: true }
    }

    /// One that a file may leave out. Its cells are then empty.
    pub const fn optional(name: &'static str) -> Self {
        Self { is_required: false, ..Self::required(name) }
    }

    /// A required one, for an [`AmountColumn`](crate::AmountColumn).
    pub const fn money(name: &'static str) -> Self {
        Self { suffixes: &["", "_major", "_minor"], ..Self::required(name) }
    }

    fn suffix_in(&self, heading: &str) -> Option<&'static str> {
        let heading = heading.to_ascii_lowercase();
        let rest = heading.strip_prefix(self.name)?;
        self.suffixes.iter().copied().find(|&suffix| suffix == rest)
    }
}

/// Why a table is refused.
#[derive(Debug)]
pub struct Flaw {
    /// The line of the file, counted from 1.
    pub line: u64,
    /// What is wrong there.
    pub why: String,
}

impl Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "line {}: {}", self.line, self.why)
    }
}

impl std::error::Error for Flaw {}

/// The sample, the rest of the file, and a last line end.
type Text<R> = Chain<Chain<Cursor<Vec<u8>>, LineFeeds<DecodeReaderBytes<R, Vec<u8>>>>, &'static [u8]>;

/// A reader that stands at one row. Columns are numbered as they were declared, whatever their order in the file.
///
/// Every cell that holds anything is under a heading that is understood, so no part of a row is ever ignored.
pub struct Table<R> {
    reader: csv::Reader<Text<R>>,
    delimiter: u8,
    columns: &'static [Column],
    /// For each column, its place in a row and the end of its heading.
    places: Vec<Option<(usize, &'static str)>>,
    row: ByteRecord,
    line: u64,
}

impl<R: Read> Table<R> {
    /// Reads as far as the header.
    pub fn new(file: R, columns: &'static [Column]) -> Result<Self, Flaw> {
        let decoded = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file);
        let (mut text, mut sample) = (LineFeeds { inner: decoded, is_after_return: false }, Vec::new());
        let read = text.by_ref().take(SAMPLE_BYTES).read_to_end(&mut sample);
        read.map_err(|error| Flaw { line: 1, why: error.to_string() })?;
        let headers = DELIMITERS.into_iter().filter_map(|it| Some((header_row(&sample, it, columns)?, it)));
        let delimiter = headers.min().map_or(b',', |(_, delimiter)| delimiter);
        let reader = dialect(delimiter)
            // Every row then ends a line, from which its number follows.
            .from_reader(Cursor::new(sample).chain(text).chain(&b"\n"[..]));
        let places = vec![None; columns.len()];
        let mut table = Self { reader, delimiter, columns, places, row: ByteRecord::new(), line: 1 };
        table.skip_title()?;
        table.read_header()?;
        Ok(table)
    }

    /// A row is a title only if it has too few cells to be a row of data, which must never be skipped.
    fn skip_title(&mut self) -> Result<(), Flaw> {
        let required = Vec::from_iter(self.columns.iter().filter(|it| it.is_required).map(|it| it.name));
        let header = required.join(",");
        let why =
            format!("the rows must come below a header, such as `{header}`, with commas, semicolons or tabs");
        while self.next_filled_row()? {
            if self.filled().any(|(_, cell)| self.columns.iter().any(|it| it.suffix_in(&cell).is_some())) {
                return Ok(());
            }
            if self.filled().count() >= required.len() || self.is_data_with_another_delimiter(required.len())
            {
                return Err(self.flaw(why));
            }
        }
        Err(Flaw { line: 1, why })
    }

    /// Files that were joined may differ in their delimiters. Every row of data has two numbers, each alone in its cell.
    fn is_data_with_another_delimiter(&self, required: usize) -> bool {
        let row = Vec::from_iter(self.filled().map(|(_, cell)| cell));
        let cells =
            Vec::from_iter(row.iter().flat_map(|it| it.split(DELIMITERS.map(char::from))).map(str::trim));
        let is_number = |cell: &&&str| cell.contains(|c: char| c.is_ascii_digit()) && !cell.contains(' ');
        cells.len() >= required && cells.iter().filter(is_number).count() > 1
    }

    fn read_header(&mut self) -> Result<(), Flaw> {
        let mut places = vec![None; self.columns.len()];
        for (place, heading) in self.filled() {
            let found = (self.columns.iter().enumerate())
                .find_map(|(column, known)| Some((column, known.suffix_in(&heading)?)));
            let Some((column, suffix)) = found else {
                let names = Vec::from_iter(self.columns.iter().map(|it| it.name)).join(", ");
                return Err(
                    self.flaw(format!("the column `{heading}` is not understood; there may be {names}"))
                );
            };
            if places[column].replace((place, suffix)).is_some() {
                return Err(self.flaw(format!("there are two columns for `{}`", self.columns[column].name)));
            }
        }
        if let Some((missing, _)) =
            self.columns.iter().zip(&places).find(|(it, at)| it.is_required && at.is_none())
        {
            return Err(self.flaw(format!("the header has no column `{}`", missing.name)));
        }
        self.places = places;
        Ok(())
    }

    /// Moves to the next row that holds anything, and returns whether there is one.
    pub fn advance(&mut self) -> Result<bool, Flaw> {
        if !self.next_filled_row()? {
            return Ok(false);
        }
        let has_heading = |place| self.places.iter().flatten().any(|&(known, _)| known == place);
        let mut strays = (0..self.row.len()).filter(|&place| !has_heading(place)).map(|place| self.at(place));
        match strays.find(|cell| !cell.is_empty()) {
            Some(cell) => Err(self.flaw(format!(
                "`{cell}` is under no heading; a cell that holds `{}` needs quotes",
                char::from(self.delimiter).escape_default()
            ))),
            None => Ok(true),
        }
    }

    fn next_filled_row(&mut self) -> Result<bool, Flaw> {
        while self.reader.read_byte_record(&mut self.row).map_err(|error| self.flaw(error))? {
            self.line = self.reader.position().line() - 1;
            if self.filled().next().is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn filled(&self) -> impl Iterator<Item = (usize, Cow<'_, str>)> {
        (0..self.row.len()).map(|place| (place, self.at(place))).filter(|(_, cell)| !cell.is_empty())
    }

    /// A title may be in any encoding. No value that has such a byte is accepted, so nothing is lost by replacing it.
    fn at(&self, place: usize) -> Cow<'_, str> {
        match String::from_utf8_lossy(self.row.get(place).unwrap_or_default()) {
            Cow::Borrowed(text) => text.trim().into(),
            replaced => replaced,
        }
    }

    /// Reads a cell of the current row, which must not be empty.
    pub fn parse<T, E: Display>(
        &self,
        column: usize,
        read: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<T, Flaw> {
        let name = self.columns[column].name;
        self.parse_if_any(column, read)?.ok_or_else(|| self.flaw(format!("the column `{name}` is empty")))
    }

    /// Reads a cell of the current row, unless it is empty.
    pub fn parse_if_any<T, E: Display>(
        &self,
        column: usize,
        read: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<Option<T>, Flaw> {
        let cell = self.places[column].map(|(place, _)| self.at(place)).filter(|cell| !cell.is_empty());
        let blame = |why| self.flaw(format!("in the column `{}`, {why}", self.columns[column].name));
        cell.map(|cell| read(&cell).map_err(blame)).transpose()
    }

    /// An error that names the current row.
    pub fn flaw(&self, why: impl Display) -> Flaw {
        Flaw { line: self.line, why: why.to_string() }
    }

    /// The line of the current row.
    pub fn line(&self) -> u64 {
        self.line
    }

    /// About how many bytes have been read.
    pub fn bytes_read(&self) -> u64 {
        self.reader.position().byte()
    }

    /// A column's name, and what follows it in the header.
    pub(crate) fn heading(&self, column: usize) -> (&'static str, &'static str) {
        (self.columns[column].name, self.places[column].map_or("", |(_, suffix)| suffix))
    }

    pub(crate) fn delimiter(&self) -> u8 {
        self.delimiter
    }
}

fn dialect(delimiter: u8) -> csv::ReaderBuilder {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    builder
}

/// Where the first row begins that, split there, names several columns. The rows of data cannot show the delimiter, since each
/// may have a decimal comma.
fn header_row(sample: &[u8], delimiter: u8, columns: &[Column]) -> Option<u64> {
    let is_name = |cell: &&str| columns.iter().any(|column| column.suffix_in(cell.trim()).is_some());
    let mut rows = dialect(delimiter).from_reader(sample).into_records().flatten();
    Some(rows.find(|row| row.iter().filter(is_name).count() > 1)?.position()?.byte())
}

/// Turns every line end into a line feed. The `csv` crate takes any, but would number the lines wrongly.
struct LineFeeds<R> {
    inner: R,
    is_after_return: bool,
}

impl<R: Read> Read for LineFeeds<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let (read, mut kept) = (self.inner.read(buffer)?, 0);
            for at in 0..read {
                let byte = buffer[at];
                if !(self.is_after_return && byte == b'\n') {
                    buffer[kept] = if byte == b'\r' { b'\n' } else { byte };
                    kept += 1;
                }
                self.is_after_return = byte == b'\r';
            }
            if kept > 0 || read == 0 {
                return Ok(kept);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COLUMNS: &[Column] = &[
        Column::required("from"),
        Column::required("to"),
        Column::money("amount"),
        Column::optional("note"),
    ];

    /// Each row's line, and its first three cells.
    fn read(file: &[u8]) -> Result<Vec<(u64, String)>, Flaw> {
        let (mut table, mut rows) = (Table::new(file, COLUMNS)?, Vec::new());
        while table.advance()? {
            let cells: Result<Vec<String>, _> =
                (0..3).map(|column| table.parse(column, str::parse)).collect();
            rows.push((table.line(), cells?.join(" ")));
        }
        Ok(rows)
    }

    #[test]
    fn a_file_as_people_save_it_gives_the_same_rows_and_their_true_lines() {
        let wide = "\u{feff}from\tto\tamount\r\n0\t1\t2.50\r\n0\t2\t3.00\r\n".encode_utf16();
        let wide = Vec::from_iter(wide.flat_map(u16::to_le_bytes));
        for (file, lines) in [
            (&b"from,to,amount\n0,1,2.50\n0,2,3.00"[..], [2, 3]),
            (b"\xef\xbb\xbfFrom, TO ,Amount\r\n0,1,2.50\r\n\r\n0,2,3.00\r\n", [2, 4]),
            (b"from,to,amount\r0,1,2.50\r0,2,3.00\r", [2, 3]),
            (b"amount;to;from;\n2.50;1;0;\n  \n3.00;2;0;\n;;;\n", [2, 4]),
            (b"\"from\",\"to\",\"amount\"\n\"0\",\"1\",\"2.50\"\n0,2,3.00\n,,\n", [2, 3]),
            (b"Geh\xe4lter, M\xe4rz\n\nfrom,to,amount,note\n0,1,2.50\n0,2,3.00,\n", [4, 5]),
            (b"March;;\n;;\nfrom;to;amount\n0;1;2.50\n0;2;3.00\n", [4, 5]),
            (&wide, [2, 3]),
        ] {
            let expected = [(lines[0], "0 1 2.50".into()), (lines[1], "0 2 3.00".into())];
            assert_eq!(read(file).unwrap(), expected, "{}", String::from_utf8_lossy(file));
        }
    }

    #[test]
    fn a_decimal_comma_in_every_row_is_not_taken_for_the_delimiter() {
        for delimiter in [";", "\t"] {
            let file = format!("Salaries, Berlin\n\nfrom;to;amount\n{}", "0;1;2,50\n".repeat(3000));
            let rows = read(file.replace(';', delimiter).as_bytes()).unwrap();
            assert_eq!((rows.len(), &rows[2999]), (3000, &(3003, "0 1 2,50".into())));
        }
    }

    #[test]
    fn rows_with_another_delimiter_are_never_taken_for_a_title() {
        let below = "from,to,amount\n0,2,3.00\n";
        for (above, cause) in [
            ("from;to;amount\n0;1;2,50\n", "line 3: the column `to` is empty"),
            ("from\tto\tamount\n0\t1\t2.50\n", "line 3: the column `to` is empty"),
            ("0;1;2,50\n", "line 1: the rows must come below a header"),
            ("0 \t EP95-4\t2.50\n", "line 1: the rows must come below a header"),
        ] {
            let flaw = read(format!("{above}{below}").as_bytes()).unwrap_err().to_string();
            assert!(flaw.contains(cause), "{above}: {flaw}");
        }
        let titled = read(b"Salaries, Berlin, March 3, 2027\nfrom;to;amount\n0;1;2,50\n").unwrap();
        assert_eq!(titled, [(3, "0 1 2,50".into())]);
    }

    #[test]
    fn no_row_and_no_cell_is_ever_ignored() {
        for (file, cause) in [
            ("from,to,amount,fee\n0,1,2.50,1\n", "line 1: the column `fee` is not understood"),
            ("from,to,amount,To\n0,1,2.50,2\n", "line 1: there are two columns for `to`"),
            ("from,to,amount,amount_minor\n0,1,2.50,2\n", "line 1: there are two columns for `amount`"),
            ("from,to\n0,1\n", "line 1: the header has no column `amount`"),
            ("0,1,2.50\nfrom,to,amount\n0,1,2.50\n", "line 1: the rows must come below a header"),
            ("from,to,amount\r\n0,1,2.50\r\n0,1,2,50\r\n", "line 3: `50` is under no heading"),
            ("from,to,amount\n0,1,2.50\n0,1\n", "line 3: the column `amount` is empty"),
            ("from|to|amount\n0|1|2.50\n", "with commas, semicolons or tabs"),
            ("", "line 1: the rows must come below a header"),
        ] {
            let flaw = read(file.as_bytes()).unwrap_err().to_string();
            assert!(flaw.contains(cause), "{file}: {flaw}");
        }
    }
}
