//! A serial replay of the log on a model ledger, with which every outcome and every read is compared.

use epochal_protocol::{Account, Content, Entry, Epoch, Position};

use crate::violation::{Findings, found};
use crate::{Books, History, Reading};

pub(crate) fn check<T>(history: &History<T>, findings: &mut Findings) {
    let reads = history.reads.iter().map(|read| (&read.reading, false));
    let mut readings: Vec<_> = reads.chain(history.audit.iter().map(|reading| (reading, true))).collect();
    readings.sort_by_key(|(reading, _)| reading.position);
    let mut readings = readings.into_iter().peekable();

    let (mut model, mut surplus) = (Model::open(history), 0);
    let mut entries = history.log.entries();
    for position in (0..=history.log.len()).map(Position) {
        while let Some((reading, is_audit)) = readings.next_if(|(reading, _)| reading.position == position) {
            let excess = model.compare(reading, findings);
            surplus += if is_audit { excess } else { 0 };
        }
        if let Some(entry) = entries.next() {
            model.apply(&entry, findings);
        }
    }
    for (Reading { account, position, .. }, _) in readings {
        found!(findings, WrongRead, "account {account} was read at {position}, beyond the end of the log");
    }
    if surplus != 0 {
        found!(findings, MoneyNotConserved, "the accounts read back hold {surplus:+} more than they should");
    }
}

struct Model {
    books: Books,
    /// The epoch of the latest entry.
    epoch: Epoch,
    is_closed: bool,
}

impl Model {
    fn open<T>(history: &History<T>) -> Self {
        let books = Books::open(history.terms.clone(), &history.opening, &history.genesis);
        Self { books, epoch: history.genesis.epoch(), is_closed: true }
    }

    /// Returns by how much the reading exceeds the replay.
    fn compare(&self, reading: &Reading, findings: &mut Findings) -> i128 {
        let Reading { account, epoch, position, balance } = *reading;
        let replayed = Account::from_record(&self.books.record(account)).map(|account| account.balance);
        if balance != replayed {
            found!(
                findings,
                WrongRead,
                "account {account} at {position}: read {balance:?}, replay {replayed:?}"
            );
        }
        // The next epoch stands at a close's position until its first entry.
        if epoch != self.epoch && !(self.is_closed && epoch == self.epoch.next()) {
            found!(
                findings,
                WrongRead,
                "a read puts position {position} in epoch {epoch}, not {}",
                self.epoch
            );
        }
        i128::from(balance.unwrap_or(0)) - i128::from(replayed.unwrap_or(0))
    }

    fn apply(&mut self, entry: &Entry, findings: &mut Findings) {
        (self.epoch, self.is_closed) = (entry.epoch, matches!(entry.content, Content::Close { .. }));
        if let Err(flaw) = self.books.apply(entry) {
            found!(findings, WrongOutcome, "{flaw}");
        }
    }
}
