//! Reads a client's [key book](KeyBook), with proof. It takes a credential that may read everything.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::state_tree::Record;
use epochal_protocol::{BookHead, ClientId, KeyBook, KeyRecord, Position, RecordRange, Sender};

use crate::transport::connection::Connection;
use crate::{Client, Error};

/// A key book as it stood after the entry at `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedBook {
    /// Where it is, unless it has yet to be opened.
    pub book: Option<KeyBook>,
    /// Its head.
    pub head: BookHead,
    /// The last entry that it reflects.
    pub position: Position,
}

impl Client {
    /// A client's key book, no older than anything that this client has verified. Giving its place, if that is `known`, saves a call.
    pub async fn key_book(
        &self,
        client: ClientId,
        known: Option<KeyBook>,
        deadline: Duration,
    ) -> Result<VerifiedBook, Error> {
        let (sender, seen) = (Sender::Client(client), self.min_position()?);
        let attempt = |connection: Arc<Connection>| async move {
            let (proof, head) = self.slot(sender, seen, &connection).await?;
            Ok((proof.window(sender, &head.state_root)?.and_then(KeyBook::of), head.position))
        };
        let book = match known {
            Some(book) => book,
            None => match self.ask(deadline, attempt).await?.0 {
                (None, position) => return Ok(VerifiedBook { book: None, head: BookHead::EMPTY, position }),
                (Some(book), position) => {
                    self.has_verified(position);
                    book
                }
            },
        };
        let (records, proved) = self.records(book.head()..book.head() + 2, deadline).await?;
        let head = BookHead::from_records(records.first_chunk().expect("two were asked for"));
        Ok(VerifiedBook { book: Some(book), head, position: proved.position })
    }

    /// The records of a book with these numbers, unless the ring no longer has them all.
    ///
    /// # Panics
    /// Unless the book had them all, and they lie between two neighbouring multiples of [`RecordRange::MAX`].
    pub async fn key_records(
        &self,
        read: &VerifiedBook,
        numbers: Range<u64>,
        deadline: Duration,
    ) -> Result<Option<Vec<Record>>, Error> {
        let page = u64::from(RecordRange::MAX);
        assert!(numbers.end <= read.head.chain.count && numbers.start / page == (numbers.end - 1) / page);
        let Some(book) = read.book.filter(|_| numbers.start >= read.head.oldest_kept()) else {
            return Ok(None);
        };
        let first = book.record(numbers.start);
        let (records, _) = self.records(first..first + (numbers.end - numbers.start), deadline).await?;
        // Whatever has replaced one of them is later than that head.
        let is_old = |record: &Record| KeyRecord::from_record(record).position <= read.position;
        Ok(records.iter().all(is_old).then_some(records))
    }
}
