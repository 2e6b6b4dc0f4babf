//! The ledger's values in PostgreSQL's binary form, for `COPY`.
//!
//! No value is ever part of a statement's text. And no value can make the server refuse a row, since one bank could otherwise stop
//! the follower for good.

use std::pin::pin;

use anyhow::Result;
use bytes::{BufMut, Bytes, BytesMut};
use epochal_protocol::{Currency, Date, Reference, Time};
use futures_util::SinkExt;
use tokio_postgres::Client;
use tokio_postgres::types::{FromSql, Type};

const HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const TRAILER: i16 = -1;
const NULL: i32 = -1;
/// The server works on one message while the next is made.
const MESSAGE_BYTES: usize = 64 << 10;
/// PostgreSQL counts from 2000, and the ledger from 1970.
const DAYS_TO_2000: i64 = 10_957;
const MICROS_TO_2000: i64 = DAYS_TO_2000 * 86_400_000_000;

/// For a parameter that its statement adds to `date 'epoch'`.
pub fn days(date: Date) -> i32 {
    date.0 as i32
}

/// So many units of the last of so many decimals.
pub struct Decimal {
    pub units: u64,
    pub decimals: u8,
}

/// Rows on their way to the server.
pub struct Rows(BytesMut);

impl Rows {
    pub fn put(&mut self, field: impl Field) -> &mut Self {
        field.write(self);
        self
    }

    pub fn put_bytes(&mut self, bytes: &[u8]) {
        self.0.put_i32(bytes.len() as i32);
        self.0.put_slice(bytes);
    }
}

/// Adds a row to the table for each item. `write` puts all its columns, of which there are so many.
pub async fn copy<T>(
    client: &Client,
    (table, columns): (&str, u16),
    items: &[T],
    write: impl Fn(&T, &mut Rows),
) -> Result<()> {
    if items.is_empty() {
        return Ok(());
    }
    let mut sink =
        pin!(client.copy_in::<_, Bytes>(&format!("COPY {table} FROM STDIN (FORMAT binary)")).await?);
    let mut rows = Rows(HEADER.into());
    for item in items {
        rows.0.put_u16(columns);
        write(item, &mut rows);
        if rows.0.len() >= MESSAGE_BYTES {
            sink.send(std::mem::replace(&mut rows.0, BytesMut::with_capacity(2 * MESSAGE_BYTES)).freeze())
                .await?;
        }
    }
    rows.0.put_i16(TRAILER);
    sink.send(rows.0.freeze()).await?;
    sink.finish().await?;
    Ok(())
}

pub trait Field {
    fn write(self, rows: &mut Rows);
}

impl<T: Field> Field for Option<T> {
    fn write(self, rows: &mut Rows) {
        match self {
            Some(value) => value.write(rows),
            None => rows.0.put_i32(NULL),
        }
    }
}

/// A `bigint`. Only an account that a refused request made up can be too large for one, and is then null.
impl Field for u64 {
    fn write(self, rows: &mut Rows) {
        match i64::try_from(self) {
            Ok(number) => rows.put_bytes(&number.to_be_bytes()),
            Err(_) => rows.0.put_i32(NULL),
        }
    }
}

impl Field for bool {
    fn write(self, rows: &mut Rows) {
        rows.put_bytes(&[self.into()]);
    }
}

/// An `int`.
impl Field for u32 {
    fn write(self, rows: &mut Rows) {
        rows.put_bytes(&self.to_be_bytes());
    }
}

impl Field for Date {
    fn write(self, rows: &mut Rows) {
        rows.put_bytes(&(days(self) - DAYS_TO_2000 as i32).to_be_bytes());
    }
}

impl Field for Time {
    fn write(self, rows: &mut Rows) {
        rows.put_bytes(&(i64::try_from(self.0).unwrap_or(i64::MAX) - MICROS_TO_2000).to_be_bytes());
    }
}

impl Field for Reference {
    fn write(self, rows: &mut Rows) {
        rows.put_bytes(&self.0);
    }
}

impl Field for Currency {
    fn write(self, rows: &mut Rows) {
        let code = self.code();
        rows.put_bytes(code.strip_suffix(&[0]).unwrap_or(&code));
    }
}

/// PostgreSQL's texts cannot hold a zero.
impl Field for &str {
    fn write(self, rows: &mut Rows) {
        if self.contains('\0') {
            rows.put_bytes(self.replace('\0', "\u{fffd}").as_bytes());
        } else {
            rows.put_bytes(self.as_bytes());
        }
    }
}

/// A `numeric` is a count of digits, the weight of the first, a sign, the decimals to show, and digits in base 10,000.
impl Field for Decimal {
    fn write(self, rows: &mut Rows) {
        const MOST_DIGITS: usize = 6;
        let fraction_digits = self.decimals.div_ceil(4);
        let mut rest = u128::from(self.units) * 10u128.pow((4 * fraction_digits - self.decimals).into());
        let (mut digits, mut first) = ([0; MOST_DIGITS], MOST_DIGITS);
        while rest > 0 {
            first -= 1;
            (digits[first], rest) = ((rest % 10_000) as i16, rest / 10_000);
        }
        let count = (MOST_DIGITS - first) as i16;
        rows.0.put_i32(8 + 2 * i32::from(count));
        let head = [count, count - 1 - i16::from(fraction_digits), 0, self.decimals.into()];
        head.iter().chain(&digits[first..]).for_each(|&word| rows.0.put_i16(word));
    }
}

/// A value that is read back from a column.
pub struct Stored<T>(pub T);

type Failure = Box<dyn std::error::Error + Send + Sync>;

impl FromSql<'_> for Stored<Time> {
    fn from_sql(_: &Type, bytes: &[u8]) -> Result<Self, Failure> {
        Ok(Self(Time(i64::from_be_bytes(bytes.try_into()?).saturating_add(MICROS_TO_2000).try_into()?)))
    }

    fn accepts(kind: &Type) -> bool {
        *kind == Type::TIMESTAMPTZ
    }
}

impl FromSql<'_> for Stored<Reference> {
    fn from_sql(_: &Type, bytes: &[u8]) -> Result<Self, Failure> {
        Ok(Self(Reference(bytes.try_into()?)))
    }

    fn accepts(kind: &Type) -> bool {
        *kind == Type::UUID
    }
}

/// For a parameter of a statement.
pub fn moment(time: Time) -> std::time::SystemTime {
    std::time::UNIX_EPOCH + std::time::Duration::from_micros(time.0)
}
