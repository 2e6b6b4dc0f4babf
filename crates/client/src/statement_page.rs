//! Reads one page of an account's statement, and verifies its entries. That none is left out is for its caller to prove.

use std::sync::Arc;
use std::time::Duration;

use epochal_api::{GetStatementRequest, StatementResponse};
use epochal_protocol::{
    AccountId, CommitProof, Entry, Epoch, Line, Position, Posting, Reference, ScatteredEntries, Time, codec,
    lines_of,
};

use crate::paging::{Page, Subject, is_scant};
use crate::read_ahead::{ReadAhead, aside};
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::{Client, Error, limits};

/// A page of an account's statement. Each transfer is proved; that none is left out is one node's word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lines {
    /// The oldest is first.
    pub lines: Vec<Line>,
    /// The epoch that that node was in.
    pub epoch: Epoch,
    /// How far that node had read the log.
    pub through: Position,
    /// Where the next page begins, unless this is the last.
    pub next: Option<Position>,
}

/// One endpoint's verified answer.
pub struct StatementPage {
    /// They ascend from the position that was asked for.
    pub entries: Vec<Entry>,
    /// It has no lines if the entries shared a proof, since no balances then come with them.
    pub lines: Lines,
    /// The endpoint's word for how many lines the account has from the first entry on.
    pub lines_left: u64,
}

/// A question about a statement.
#[derive(Clone, Default)]
pub struct StatementCall {
    pub account: AccountId,
    pub reference: Option<Reference>,
    pub from: Position,
    /// If given, the page should begin at the account's last entry before this time.
    pub since: Option<Time>,
    pub limit: u32,
    pub shares_proof: bool,
    /// Only a statement that is read to its end, and then proved to be whole, has something to read ahead.
    pub ahead: Option<Arc<ReadAhead<StatementResponse>>>,
}

impl Client {
    /// What moved the account's money from that position on, or only the transfers with that reference. A page
    /// has the lines of at most `limit` entries, unless that is 0. Some endpoint must keep statements.
    pub async fn statement(
        &self,
        account: AccountId,
        reference: Option<Reference>,
        from: Position,
        limit: u32,
        deadline: Duration,
    ) -> Result<Lines, Error> {
        let call = StatementCall { account, reference, from, limit, ..StatementCall::default() };
        Ok(call.ask(self, deadline).await?.lines)
    }
}

impl StatementCall {
    /// Puts it to one endpoint after another.
    pub async fn ask(self, client: &Client, deadline: Duration) -> Result<StatementPage, Error> {
        let seen = client.min_position()?;
        let subject =
            if self.ahead.is_some() { Subject::Statement(self.account) } else { Subject::Selection };
        let attempt = |client, connection| self.clone().attempt(client, connection, seen);
        client.ask_for_page(subject, self.from.0, deadline, attempt).await
    }

    fn send(
        &self,
        connection: Arc<Connection>,
        from: u64,
        seen: Position,
    ) -> impl Future<Output = Result<StatementResponse, AttemptError>> + use<> {
        let call = GetStatementRequest {
            account: self.account.0,
            from,
            limit: self.limit,
            reference: self.reference.map(|reference| reference.to_string()).unwrap_or_default(),
            min_position: seen.0,
            shares_proof: self.shares_proof,
            since: self.since.map_or(0, |since| since.0),
        };
        async move { Ok(connection.api()?.get_statement(call).await?.into_inner()) }
    }

    async fn attempt(
        self,
        client: Client,
        connection: Arc<Connection>,
        seen: Position,
    ) -> Result<Page<StatementPage>, AttemptError> {
        let serves = |answer: &StatementResponse| answer.problem.is_none() && answer.position >= seen.0;
        let call = self.send(connection.clone(), self.from.0, seen);
        let answer = match &self.ahead {
            Some(ahead) => ahead.take_or(&connection, self.from.0, serves, call).await?,
            None => call.await?,
        };
        AttemptError::if_any(answer.problem)?;
        let bytes = answer.postings.len() + answer.entries.len();
        let reads_ahead = answer.next > 0
            && bytes >= limits::LARGE_PAGE_BYTES
            && self.ahead.as_ref().is_some_and(|ahead| {
                ahead.start(connection.clone(), answer.next, self.send(connection.clone(), answer.next, seen))
            });
        let (entries, lines) = if self.shares_proof && !answer.entries.is_empty() {
            let (proved, commit_proof): (ScatteredEntries, CommitProof) =
                aside(reads_ahead, move || Ok(codec::decode(&answer.entries)?)).await?;
            let head = client.verify_fresh(&commit_proof, Position(0), &connection).await?;
            (
                aside(reads_ahead, move || Ok(proved.verify(&head).map(|()| proved.entries)?)).await?,
                Vec::new(),
            )
        } else {
            let postings: Vec<Posting> =
                aside(reads_ahead, move || Ok(codec::decode(&answer.postings)?)).await?;
            let postings =
                client.verify(postings, |posting| &posting.receipt, reads_ahead, &connection).await?;
            let lines = lines_of(&postings, self.account, self.from, self.reference)?;
            (Vec::from_iter(postings.into_iter().map(|posting| posting.receipt.entry)), lines)
        };
        let (through, next) = (Position(answer.position), (answer.next > 0).then_some(Position(answer.next)));
        let last = entries.last().map(|entry| entry.position);
        if through < seen
            || entries.first().is_some_and(|first| first.position < self.from)
            || next.is_some_and(|next| last.is_none_or(|last| next <= last))
        {
            return Err(AttemptError::Invalid(
                "the statement is older than was asked, or does not go on".into(),
            ));
        }
        client.has_verified(last.unwrap_or_default());
        let (items, has_more) = (entries.len(), next.is_some());
        let is_scant = has_more && is_scant(items, self.limit, bytes);
        let lines = Lines { lines, epoch: Epoch(answer.epoch), through, next };
        let content = StatementPage { entries, lines, lines_left: answer.lines_left };
        Ok(Page { content, items, next: answer.next, has_more, is_scant, head: 0 })
    }
}
