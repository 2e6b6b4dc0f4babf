//! Proves that a statement leaves nothing out, and so what an account held at any earlier time.
//!
//! A receipt proves that a line happened, and the account's record says how many lines there have been. So if
//! a client holds as many different lines as the count has grown, it holds them all. Taking them back from the
//! present balance gives every earlier one, and no node has to keep an old copy of the state.

use serde::Serialize;

use crate::verified::require;
use crate::{Account, Epoch, Invalid, Line, Position, Time};

/// A point in an account's history that the client knows to be true. The default is the beginning.
///
/// Keep the mark that ends one statement, and the next has to read only what came after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mark {
    /// A position of the log.
    pub position: Position,
    /// How many lines the account had through that position.
    pub postings: u64,
    /// The time of the last of those lines, or zero if there is none. Only a period that begins later can be cut from a
    /// statement that starts here.
    pub last_line: Time,
}

/// Why a period cannot be cut from a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotCovered {
    /// The account has lines in the period, or after it, that lie before the mark from which the statement was read.
    #[error("the mark lies inside the period or after it; give an earlier mark, or none")]
    LateMark,
    /// The account was read before the period ended, so it may have more lines in it.
    #[error("the period is not over as far as the node has proved; ask again later, or ask another node")]
    NotOver,
}

/// A statement in which the lines, their completeness and every balance are proved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AccountStatement {
    /// The balance before the first line.
    pub opening: u64,
    /// Every line of the period, in order.
    pub lines: Vec<Line>,
    /// The balance after the last line.
    pub closing: u64,
    /// Where it ends.
    pub mark: Mark,
    /// Where it begins.
    pub start: Mark,
    /// No line after `mark` can have this time or an earlier one.
    pub time: Time,
    /// The epoch in which it was read.
    pub epoch: Epoch,
}

impl AccountStatement {
    /// Checks that `lines` are all that the account has after `since` and through `at`.
    ///
    /// The caller must have verified `account` at position `at` of `epoch`, where the ledger's time is `time`, and the receipt of each line. It must have taken each
    /// entry's lines once, by [`lines_of`](crate::lines_of), from pages that do not overlap.
    pub fn prove(
        account: &Account,
        epoch: Epoch,
        at: Position,
        time: Time,
        since: Mark,
        lines: Vec<Line>,
    ) -> Result<Self, Invalid> {
        let is_within = |line: &Line| since.position < line.position && line.position <= at;
        let is_ordered = lines.is_sorted_by_key(|line| line.position) && lines.iter().all(is_within);
        require(is_ordered && since.position <= at, Invalid::Shape("the lines are not those of the period"))?;
        let is_complete = account.postings.checked_sub(since.postings) == Some(lines.len() as u64);
        require(is_complete, Invalid::Shape("the lines are not as many as the account's postings"))?;

        let unbalanced = Invalid::Shape("the running balance does not lead to the proved one");
        let mut balance = account.balance;
        for line in lines.iter().rev() {
            require(line.balance == balance, unbalanced)?;
            balance = u64::try_from(i128::from(balance) - line.change).or(Err(unbalanced))?;
        }
        let last_line = lines.last().map_or(since.last_line, |line| line.time);
        let mark = Mark { position: at, postings: account.postings, last_line };
        Ok(Self { opening: balance, lines, closing: account.balance, mark, start: since, time, epoch })
    }

    /// The part from `since` and before `until`. Fails unless the statement covers all of that period.
    pub fn between(self, since: Time, until: Time) -> Result<Self, NotCovered> {
        self.before(until)?.since(since)
    }

    /// The part before `until`. With a cut-off as that, the closing balance is that day's.
    pub fn before(mut self, until: Time) -> Result<Self, NotCovered> {
        self.start.covers(until, self.time)?;
        let end = self.lines.partition_point(|line| line.time < until);
        let later = self.lines.split_off(end);
        if let Some(first) = later.first() {
            self.closing = self.lines.last().map_or(self.opening, |line| line.balance);
            self.mark = Mark {
                position: Position(first.position.0 - 1),
                postings: self.mark.postings - later.len() as u64,
                last_line: self.lines.last().map_or(self.start.last_line, |line| line.time),
            };
        }
        self.time = Time(until.0.saturating_sub(1));
        Ok(self)
    }

    /// The part from that time on.
    pub fn since(mut self, since: Time) -> Result<Self, NotCovered> {
        self.start.covers(since, self.time)?;
        let earlier = self.lines.partition_point(|line| line.time < since);
        if let Some(last) = self.lines.drain(..earlier).next_back() {
            let postings = self.start.postings + earlier as u64;
            self.start = Mark { position: last.position, postings, last_line: last.time };
            self.opening = last.balance;
        }
        Ok(self)
    }
}

impl Mark {
    /// Whether a statement that starts here, and has every line through the time `now`, shows the balance just before `time`.
    pub fn covers(&self, time: Time, now: Time) -> Result<(), NotCovered> {
        if self.postings > 0 && time <= self.last_line {
            Err(NotCovered::LateMark)
        } else if time.0.saturating_sub(1) > now.0 {
            Err(NotCovered::NotOver)
        } else {
            Ok(())
        }
    }
}

impl std::fmt::Display for Mark {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}:{}:{}", self.position, self.postings, self.last_line.0)
    }
}

impl std::str::FromStr for Mark {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let numbers: Option<Vec<u64>> = text.split(':').map(|number| number.parse().ok()).collect();
        let mark = match numbers.as_deref() {
            Some(&[position, postings, time]) => {
                Some(Self { position: Position(position), postings, last_line: Time(time) })
            }
            _ => None,
        };
        mark.ok_or_else(|| {
            format!(
                "`{text}` is not a mark; copy the one that ends a statement, such as 1042:17:1798855385653873"
            )
        })
    }
}

serde_as_text!(Mark);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AccountId, ClientId, Epoch, Movement, MovementKind};

    /// An account that opens with 100, and has a line at each of the positions 2, 4, 6 and 8.
    fn history() -> (Account, Vec<Line>) {
        let line = |(position, change, balance): (u64, i128, u64)| {
            let (kind, to, amount) =
                (MovementKind::Transfer, Some(AccountId(1)), change.unsigned_abs() as u64);
            let movement = Movement {
                kind,
                from: None,
                to,
                amount,
                reference: None,
                hold: None,
                original: None,
                index: 0,
            };
            Line {
                position: Position(position),
                epoch: Epoch(1),
                time: Time(10 * position),
                movement,
                change,
                balance,
            }
        };
        let account = Account { postings: 4, ..Account::new(107, ClientId(0), "EUR".parse().unwrap()) };
        (account, [(2, 5, 105), (4, -3, 102), (6, 3, 105), (8, 2, 107)].map(line).into())
    }

    #[test]
    fn omissions_that_cancel_out_and_a_shifted_balance_are_caught() {
        let (account, lines) = history();
        let prove = |lines| {
            AccountStatement::prove(&account, Epoch(1), Position(9), Time(90), Mark::default(), lines)
        };
        assert_eq!(prove(lines.clone()).unwrap().opening, 100);
        assert!(prove(vec![lines[0], lines[3]]).is_err());
        assert!(
            prove(lines.iter().map(|line| Line { balance: line.balance + 1, ..*line }).collect()).is_err()
        );
    }

    #[test]
    fn a_period_that_the_statement_does_not_span_is_refused() {
        let (account, lines) = history();
        let prove = |since, lines: &[Line]| {
            AccountStatement::prove(&account, Epoch(1), Position(9), Time(90), since, lines.into()).unwrap()
        };
        let mark = prove(Mark::default(), &lines).before(Time(50)).unwrap().mark;
        assert_eq!(mark.to_string().parse(), Ok(mark));
        let cut = |since, until| {
            prove(mark, &lines[2..]).between(Time(since), Time(until)).map(|day| (day.opening, day.closing))
        };
        assert_eq!(cut(41, 91), Ok((102, 107)));
        assert_eq!(cut(40, 91), Err(NotCovered::LateMark));
        assert_eq!(cut(41, 92), Err(NotCovered::NotOver));
        assert_eq!(prove(mark, &lines[2..]).before(Time(40)), Err(NotCovered::LateMark));
        // A mark that ends a statement without lines still knows of the last one.
        assert_eq!(prove(mark, &lines[2..]).before(Time(55)).unwrap().mark, mark);
    }

    #[test]
    fn one_days_mark_begins_the_next_days_statement() {
        let (account, lines) = history();
        let prove = |since, lines: &[Line]| {
            AccountStatement::prove(&account, Epoch(1), Position(9), Time(90), since, lines.into())
        };
        let day = prove(Mark::default(), &lines).unwrap().between(Time(21), Time(60)).unwrap();
        assert_eq!((day.opening, &day.lines[..], day.closing), (105, &lines[1..2], 102));
        assert_eq!(prove(day.mark, &lines[2..]).unwrap().opening, day.closing);
        // A line from before the mark cannot stand in for one that is left out.
        assert!(prove(day.mark, &[Line { balance: 105, ..lines[0] }, lines[3]]).is_err());

        let quiet = prove(Mark::default(), &lines).unwrap().between(Time(41), Time(42)).unwrap();
        assert_eq!((quiet.opening, quiet.lines.len(), quiet.closing), (102, 0, 102));
    }
}
