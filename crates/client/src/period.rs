//! Statements that are proved to be complete, for any period and in bounded memory.
//!
//! The ledger proves only an account's present balance and its count of lines. So every line from the start of a period until now
//! is read, to work the balances back, and the lines outside the period are only summed.
//!
//! Earlier lines are needed only to show that none is left out. The owner's feed shows that too, and is read in their place if it is
//! the shorter.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_protocol::{
    Account, AccountId, AccountStatement, Entry, Epoch, Invalid, Line, Mark, NotCovered, Position, Time,
};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::feed_page::{Content, FeedCall, Form};
use crate::read_ahead::ReadAhead;
use crate::statement_page::StatementCall;
use crate::{Client, Error, limits};

/// About how many lines a page of a period has.
const PAGE_LINES: usize = 20_000;
/// Up to so many earlier lines are quicker to read than to avoid.
const FEW_LINES: u64 = 1_000;
/// So many items of a feed cost about as much as one line.
const ITEMS_PER_LINE: u64 = 4;

const INCOMPLETE: Invalid = Invalid::Shape("the lines are not as many as the account's postings");
const UNBALANCED: Invalid = Invalid::Shape("the running balance does not lead to the proved one");

/// Why there is no proved statement.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StatementError {
    /// A call failed.
    #[error(transparent)]
    Call(#[from] Error),
    /// It is proved that there is no such account.
    #[error("there is no account {0}")]
    UnknownAccount(AccountId),
    /// Every node left lines out or gave false balances, or else the mark is not this account's.
    #[error("the statement cannot be proved, since {0}; check the mark, or add an endpoint")]
    Unproved(#[from] Invalid),
    /// The period begins before its mark, or has not begun.
    #[error(transparent)]
    NotCovered(#[from] NotCovered),
}

/// Which of an account's lines are wanted. The default is all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Period {
    /// Only those after this mark, which ended an earlier statement.
    pub after: Mark,
    /// Only those from this time on.
    pub since: Option<Time>,
    /// Only those before this time.
    pub until: Option<Time>,
}

/// A period of an account's history, whose totals are proved, and whose lines come in pages. A clone gives the same pages again.
#[derive(Clone)]
pub struct ProvedPeriod {
    /// The balance before the first line.
    pub opening: u64,
    /// What the account had on hold then.
    pub opening_held: u64,
    /// The balance after the last line.
    pub closing: u64,
    /// Where it begins.
    pub start: Mark,
    /// Where it ends.
    pub mark: Mark,
    /// How many lines it has.
    pub lines: u64,
    /// No line after `mark` can have this time or an earlier one.
    pub time: Time,
    /// The epoch in which it was read.
    pub epoch: Epoch,
    /// The position at which it was read.
    pub position: Position,
    /// Whether it was given an end which the ledger has reached. Otherwise it ends now.
    pub is_over: bool,
    reader: Reader,
    /// Where the next page begins, and where each that is left ends.
    cuts: VecDeque<Cut>,
    /// The first page's lines, whose balances are not yet set.
    kept: Option<Vec<Line>>,
}

/// A proved point in an account's history, and how the account stood there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cut {
    /// The point.
    pub mark: Mark,
    /// The balance.
    pub balance: u64,
    /// What was on hold besides.
    pub held: u64,
}

/// What the lines so far add up to. Its mark counts them from the start of the reading.
#[derive(Clone, Copy, Default)]
struct Tally {
    mark: Mark,
    change: i128,
    held: i128,
}

/// Where a reading begins, and how it is known to be complete.
#[derive(Clone, Copy)]
struct Start {
    mark: Mark,
    /// If given, the feed has proved that so many entries follow, and the mark's count of lines is not known.
    entries: Option<u64>,
}

/// The state of one reading, from its start until the account's proved record.
struct Fold {
    /// Before the period, at each cut within it, at its end, and after every line.
    before: Tally,
    cuts: Vec<Tally>,
    end: Tally,
    total: Tally,
    /// The position just before the first line after the period.
    last: Option<Position>,
    entries: u64,
    kept: Vec<Line>,
}

/// One account's lines at some endpoints.
#[derive(Clone)]
struct Reader {
    client: Client,
    id: AccountId,
    /// Its proved record.
    account: Account,
    /// It applies to each page.
    deadline: Duration,
}

impl Client {
    /// All of an account's lines after a mark, with proof that none is missing and that every balance is true.
    ///
    /// Cut a business day out of it with [`AccountStatement::before`], and keep that day's mark for the next call.
    /// `Mark::default()` reads the account's whole history into memory, which [`Self::proved_period`] avoids. `deadline` applies to each page.
    pub async fn proved_statement(
        &self,
        id: AccountId,
        since: Mark,
        deadline: Duration,
    ) -> Result<AccountStatement, StatementError> {
        self.proved_pages(id, Period { after: since, ..Period::default() }, usize::MAX, deadline)
            .await?
            .whole()
            .await
    }

    /// Proves a period of an account's history, however long that is. `deadline` applies to each call that it makes.
    ///
    /// It reads the lines from the period's start until now, so a period long ago takes longer than a recent one.
    pub async fn proved_period(
        &self,
        id: AccountId,
        period: Period,
        deadline: Duration,
    ) -> Result<ProvedPeriod, StatementError> {
        self.proved_pages(id, period, PAGE_LINES, deadline).await
    }

    /// The same in pages that end with the entry which brings them to so many lines. Those are the same in every reading.
    pub async fn proved_pages(
        &self,
        id: AccountId,
        mut period: Period,
        page_lines: usize,
        deadline: Duration,
    ) -> Result<ProvedPeriod, StatementError> {
        let admitted_at = self.admit(deadline).await?;
        let (reading, _) = self.read(id, period.after.position, deadline).await?;
        let (epoch, position) = (reading.epoch, reading.position);
        let account = reading.account.ok_or(StatementError::UnknownAccount(id))?;
        period.until = period.until.filter(|until| until.0.saturating_sub(1) <= reading.time.0);
        let time = period.until.map_or(reading.time, |until| Time(until.0.saturating_sub(1)));
        period.until.map_or(Ok(()), |until| period.after.covers(until, reading.time))?;
        period.since.map_or(Ok(()), |since| period.after.covers(since, time))?;

        let reader = Reader { client: self.clone(), id, account, deadline };
        // Whatever fails on the short way, the long way either avoids or meets too.
        let short = reader.start_by_feed(period, position).await.ok().flatten();
        let start = short.unwrap_or(Start { mark: period.after, entries: None });
        self.release(admitted_at, reader.prove(start, period, (epoch, position, time), page_lines).await)
    }

    /// The lines between two cuts that were proved earlier, which needs no line after them. `time` becomes the period's.
    pub async fn proved_between(
        &self,
        id: AccountId,
        [first, mut last]: [Cut; 2],
        time: Time,
        page_lines: usize,
        deadline: Duration,
    ) -> Result<ProvedPeriod, StatementError> {
        // A cut may lie anywhere between two lines, so two with no line between them come in either order.
        last.mark.position = last.mark.position.max(first.mark.position);
        let admitted_at = self.admit(deadline).await?;
        let (reading, _) = self.read(id, last.mark.position, deadline).await?;
        let account = reading.account.ok_or(StatementError::UnknownAccount(id))?;
        let account =
            Account { balance: last.balance, held: last.held, postings: last.mark.postings, ..account };
        let reader = Reader { client: self.clone(), id, account, deadline };
        let (start, end) =
            (Start { mark: first.mark, entries: None }, (reading.epoch, last.mark.position, time));
        let proved =
            self.release(admitted_at, reader.prove(start, Period::default(), end, page_lines).await)?;
        if (proved.opening, proved.opening_held) != (first.balance, first.held) {
            return Err(UNBALANCED.into());
        }
        Ok(ProvedPeriod { is_over: true, ..proved })
    }
}

impl Reader {
    /// Proves a period by the lines from a start until the account's record, which is as of this epoch and position.
    async fn prove(
        self,
        start: Start,
        period: Period,
        (epoch, position, time): (Epoch, Position, Time),
        page_lines: usize,
    ) -> Result<ProvedPeriod, StatementError> {
        let Fold { before, mut cuts, mut end, total, last, kept, .. } =
            self.at_any_endpoint(|reader| reader.fold(start, period, position, page_lines)).await?;
        let account = self.account;
        end.mark.position = last.unwrap_or(position);
        let back = |now: u64, change: i128| u64::try_from(i128::from(now) - change).or(Err(UNBALANCED));
        let cut = |tally: Tally| -> Result<Cut, Invalid> {
            let postings =
                account.postings.checked_sub(total.mark.postings - tally.mark.postings).ok_or(INCOMPLETE)?;
            Ok(Cut {
                mark: Mark { postings, ..tally.mark },
                balance: back(account.balance, total.change - tally.change)?,
                held: back(account.held, total.held - tally.held)?,
            })
        };
        let (first, last) = (cut(before)?, cut(end)?);
        cuts.insert(0, before);
        Ok(ProvedPeriod {
            opening: first.balance,
            opening_held: first.held,
            closing: last.balance,
            start: first.mark,
            mark: last.mark,
            lines: last.mark.postings - first.mark.postings,
            time,
            epoch,
            position,
            is_over: period.until.is_some(),
            reader: self,
            cuts: cuts.into_iter().chain([end]).map(cut).collect::<Result<_, _>>()?,
            kept: Some(kept),
        })
    }
}

impl ProvedPeriod {
    /// Where the next page begins, and where each that is left ends.
    pub fn cuts(&self) -> Vec<Cut> {
        self.cuts.iter().copied().collect()
    }

    /// The next lines, as a statement of their own, or `None` after the last. A period without lines has one empty page.
    pub async fn next_page(&mut self) -> Result<Option<AccountStatement>, StatementError> {
        let (Some(&start), Some(&end)) = (self.cuts.front(), self.cuts.get(1)) else { return Ok(None) };
        // The next page may have lines of the same block.
        let time =
            if self.cuts.len() == 2 { self.time } else { Time(end.mark.last_line.0.saturating_sub(1)) };
        let (epoch, account) = (
            self.epoch,
            Account { balance: end.balance, postings: end.mark.postings, ..self.reader.account },
        );
        let prove = move |mut lines: Vec<Line>| {
            let mut balance = i128::from(start.balance);
            for line in &mut lines {
                balance += line.change;
                line.balance = balance.try_into().or(Err(UNBALANCED))?;
            }
            Ok(AccountStatement::prove(&account, epoch, end.mark.position, time, start.mark, lines)?)
        };
        let read_again = |reader: Reader| async move {
            let mut lines = Vec::new();
            reader
                .read(start.mark.position, end.mark.position, |entry| lines.extend(reader.lines_in(entry)))
                .await?;
            prove(lines)
        };
        let page = match self.kept.take() {
            Some(lines) => prove(lines)?,
            None => self.reader.at_any_endpoint(read_again).await?,
        };
        self.cuts.pop_front();
        Ok(Some(page))
    }

    /// All of its pages as one statement, in memory. No page may have been taken.
    pub async fn whole(mut self) -> Result<AccountStatement, StatementError> {
        let taken = || Error::Usage("the period's pages have been taken already".into());
        let mut whole = self.next_page().await?.filter(|page| page.start == self.start).ok_or_else(taken)?;
        while let Some(page) = self.next_page().await? {
            whole.lines.extend(page.lines);
        }
        Ok(AccountStatement { closing: self.closing, mark: self.mark, time: self.time, ..whole })
    }
}

impl Reader {
    /// Makes a reading. If that fails its proof, each endpoint makes it alone.
    async fn at_any_endpoint<T, F>(&self, read: impl Fn(Self) -> F) -> Result<T, StatementError>
    where
        F: Future<Output = Result<T, StatementError>>,
    {
        let usual = read(self.clone()).await;
        if let Err(StatementError::Unproved(_)) = usual {
            // No page shows who left a line out, and the pages may have come from several nodes.
            // They are asked at once, since the liar could take its time over each line.
            let alone = |client| read(Self { client, ..self.clone() });
            let mut proofs =
                FuturesUnordered::from_iter(self.client.at_each_endpoint().into_iter().map(alone));
            while let Some(proved) = proofs.next().await {
                if proved.is_ok() {
                    return proved;
                }
            }
        }
        usual
    }

    /// Visits the verified entries that endpoints give for the account, after one position and through another, each once and in order.
    async fn read(
        &self,
        after: Position,
        through: Position,
        mut visit: impl FnMut(&Entry),
    ) -> Result<(), Error> {
        let mut call =
            StatementCall { account: self.id, ahead: Some(ReadAhead::new()), ..StatementCall::default() };
        let mut next = Some(after.next());
        while let Some(from) = next.filter(|from| *from <= through) {
            let page = StatementCall { from, ..call.clone() }.ask(&self.client, self.deadline).await?;
            page.entries.iter().take_while(|entry| entry.position <= through).for_each(&mut visit);
            (next, call.limit, call.shares_proof) = (page.lines.next, limits::SHARED_PAGE_ENTRIES, true);
        }
        Ok(())
    }

    /// An entry's lines, without their balances.
    fn lines_in(&self, entry: &Entry) -> impl Iterator<Item = Line> + use<> {
        let (&Entry { position, epoch, time, .. }, id) = (entry, self.id);
        let own = entry
            .movements()
            .into_iter()
            .filter(move |movement| movement.accounts().any(|named| named == id));
        own.map(move |movement| Line {
            position,
            epoch,
            time,
            movement,
            change: movement.change(id),
            balance: 0,
        })
    }

    /// Reads all lines from a start until the account's record, which is as of `through`, and proves that they are all.
    async fn fold(
        self,
        start: Start,
        period: Period,
        through: Position,
        page_lines: usize,
    ) -> Result<Fold, StatementError> {
        let zero = Tally { mark: Mark { postings: 0, ..start.mark }, ..Tally::default() };
        let mut fold = Fold {
            before: zero,
            cuts: Vec::new(),
            end: zero,
            total: zero,
            last: None,
            entries: 0,
            kept: Vec::new(),
        };
        let visit = |entry: &Entry| {
            let (is_early, is_late) =
                (Some(entry.time) < period.since, period.until.is_some_and(|until| entry.time >= until));
            let mut lines = self.lines_in(entry).peekable();
            if lines.peek().is_none() {
                return;
            }
            let in_page = fold.end.mark.postings - fold.cuts.last().unwrap_or(&fold.before).mark.postings;
            if !is_late && in_page >= page_lines as u64 {
                fold.cuts.push(fold.end);
            }
            for line in lines {
                let Tally { mark, change, held } = &mut fold.total;
                *mark = Mark { position: line.position, postings: mark.postings + 1, last_line: line.time };
                (*change, *held) = (*change + line.change, *held + line.movement.held_change(self.id));
                if !is_early && !is_late && fold.cuts.is_empty() {
                    fold.kept.push(line);
                }
            }
            fold.entries += 1;
            if is_late {
                fold.last.get_or_insert(Position(entry.position.0 - 1));
            } else {
                (fold.end, fold.before) = (fold.total, if is_early { fold.total } else { fold.before });
            }
        };
        self.read(start.mark.position, through, visit).await?;
        let is_complete = match start.entries {
            Some(entries) => fold.entries == entries,
            None => self.account.postings.checked_sub(start.mark.postings) == Some(fold.total.mark.postings),
        };
        if is_complete { Ok(fold) } else { Err(INCOMPLETE.into()) }
    }

    /// A start just before the period, if the owner's feed since then is shorter than the account's lines before.
    ///
    /// The lengths are an endpoint's word. A lie costs at most as much time as those lines would.
    async fn start_by_feed(
        &self,
        Period { after, since, .. }: Period,
        through: Position,
    ) -> Result<Option<Start>, Error> {
        let (Self { client, id, account, .. }, deadline) = (self, self.deadline / 4);
        let lines = account.postings.saturating_sub(after.postings);
        if since.is_none() || lines <= FEW_LINES {
            return Ok(None);
        }
        let call = StatementCall {
            account: *id,
            from: after.position.next(),
            since,
            limit: 1,
            ..StatementCall::default()
        };
        let page = call.ask(client, deadline).await?;
        let (first, earlier) = (page.lines.lines.first(), lines.saturating_sub(page.lines_left));
        let Some(first) = first
            .filter(|first| Some(first.time) < since && first.position <= through && earlier > FEW_LINES)
        else {
            return Ok(None);
        };
        let (mut call, mut entries) =
            (FeedCall::new(account.owner, first.position.next(), through, Form::Items), 0);
        let mut budget = ITEMS_PER_LINE * earlier;
        loop {
            let page = call.clone().ask(client, deadline).await?;
            let Content::Items(items, left) = page.content else { return Ok(None) };
            let is_own = |item: &&epochal_protocol::Item| item.key <= through.0 && item.accounts.contains(id);
            entries += items.iter().filter(is_own).count() as u64;
            if page.is_last || page.next > through {
                let mark = Mark { position: first.position, postings: 0, last_line: first.time };
                return Ok(Some(Start { mark, entries: Some(entries) }));
            }
            budget = budget.saturating_sub(items.len().max(limits::PAGE_ENTRIES) as u64);
            if left >= budget {
                return Ok(None);
            }
            call.from = page.next;
        }
    }
}
