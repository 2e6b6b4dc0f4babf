//! The state machine that owns the ledger. Inputs and the time go in and outputs come out, as with the replica.
//!
//! Blocks are executed in the order in which they came, each once its pages have been fetched. Queries wait for their
//! pages apart, so a read of a cold account delays no block. Every other command takes effect at once.
//!
//! This thread runs a block's rules. A large block is then [hashed](HashJob) on another, so that the next one's rules need not wait.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_ledger::{
    ChunkIndex, DraftChunk, FetchedPages, Held, Ledger, Page, PageFetch, PageIndex, RECORDS_PER_PAGE,
    TagReadAhead,
};
use epochal_protocol::state_tree::address_of;
use epochal_protocol::{Balance, CommitProof, Entry, Epoch, Payload, Request, Sender, Slot, Time};

use super::command::{
    Command, ExecutorInput, ExecutorOutput, Fatal, Fetch, Fetched, HashJob, Hashed, Purpose, Query, Report,
};
use crate::{CallError, CallId, ChunkRequest, Delivery, Response, Subject};

const FLUSH_PERIOD: Duration = Duration::from_millis(50);
/// How many fetches fill a cold cache at once.
const WARMING_FETCHES: usize = 4;
/// The same in a replay, for which no client waits, and which is several times as fast once the cache is full.
const WARMING_FETCHES_IN_REPLAY: usize = 32;
/// How many blocks may have begun and not be finished: one for each of two hashers, and one that waits for them.
const MAX_UNFINISHED: usize = 3;
/// A block that wrote fewer records is hashed here, since waking two threads would add too much to its few milliseconds.
const LARGE_BLOCK_RECORDS: usize = 8192;
/// The same while other blocks wait for this thread or for a hasher.
const LARGE_BLOCK_RECORDS_IN_BACKLOG: usize = 512;

/// Executes blocks and serves reads for one replica. Give it each input with [`Self::handle`], and call
/// [`Self::advance`] until it is no longer [busy](Self::is_busy).
#[derive(Default)]
pub struct Executor {
    open: Option<OpenLedger>,
    /// Oldest first. There are none without a ledger.
    queries: VecDeque<Waiting<Query>>,
    has_put_off_query: bool,
    out: Outputs,
}

/// A ledger, and all that is dropped with it.
struct OpenLedger {
    ledger: Box<Ledger>,
    /// What makes the committed ledger final. There is none in the middle of a replay.
    commit_proof: Option<CommitProof>,
    /// How many speculative blocks have begun beyond the last commit.
    speculative: usize,
    /// The blocks that have begun and are not finished, oldest first.
    unfinished: VecDeque<Unfinished>,
    /// Oldest first. The fetches of the first `planned` have been issued.
    blocks: VecDeque<Waiting<QueuedBlock>>,
    planned: usize,
    next_flush: Time,
    /// While the cache is being filled: the next page to read, unless all have been asked for.
    warming: Option<Waiting<Option<PageIndex>>>,
    /// What the last [`Report::Room`] said.
    room: Option<(bool, usize, u64)>,
}

struct Unfinished {
    /// A replayed block has none.
    serial: Option<u64>,
    /// The ticket of its job, while that is with a hasher.
    awaited: Option<u64>,
}

enum QueuedBlock {
    Speculative { serial: u64, epoch: Epoch, time: Time, payload: Payload },
    Certified { entries: Vec<Entry>, requests: Vec<Request> },
}

/// A block or a query, with the pages that are being fetched for it.
struct Waiting<T> {
    work: T,
    ticket: u64,
    /// How many pages were asked for, and how many of those fetches have yet to come back.
    pages: usize,
    outstanding: usize,
    fetched: Vec<FetchedPages>,
    /// For a query: whether the pages of its accounts' owners have been asked for. Only the accounts' own pages say which those are.
    has_sought_owners: bool,
    /// The tags whose paths have yet to be fetched to their ends.
    tags: TagReadAhead,
}

#[derive(Default)]
struct Outputs {
    outputs: Vec<ExecutorOutput>,
    tickets: u64,
}

impl Outputs {
    fn report(&mut self, report: Report) {
        self.outputs.push(ExecutorOutput::Report(report));
    }

    fn has_reports(&self) -> bool {
        self.outputs.iter().any(|output| matches!(output, ExecutorOutput::Report(_)))
    }

    fn enqueue<T>(&mut self, work: T) -> Waiting<T> {
        self.tickets += 1;
        Waiting {
            work,
            ticket: self.tickets,
            pages: 0,
            outstanding: 0,
            fetched: Vec::new(),
            has_sought_owners: false,
            tags: TagReadAhead::default(),
        }
    }

    fn fetch<T>(&mut self, waiting: &mut Waiting<T>, fetches: Vec<PageFetch>, purpose: Purpose) {
        for pages in fetches {
            waiting.pages += pages.pages();
            waiting.outstanding += 1;
            self.outputs.push(ExecutorOutput::Fetch(Fetch { ticket: waiting.ticket, purpose, pages }));
        }
    }

    /// Has the next level of its tags' paths fetched, once the last has come.
    fn follow_tags<T>(&mut self, waiting: &mut Waiting<T>, ledger: &Ledger, purpose: Purpose) {
        if waiting.is_ready() {
            let fetches = waiting.tags.next_round(ledger.state_at_tip().0, &waiting.fetched);
            self.fetch(waiting, fetches, purpose);
        }
    }
}

impl<T> Waiting<T> {
    fn is_ready(&self) -> bool {
        self.outstanding == 0
    }

    fn on_fetched(&mut self, pages: FetchedPages) {
        self.outstanding -= 1;
        self.fetched.push(pages);
    }
}

impl QueuedBlock {
    fn requests(&self) -> &[Request] {
        match self {
            Self::Speculative { payload, .. } => payload.requests(),
            Self::Certified { requests, .. } => requests,
        }
    }
}

fn refuse(query: &Query, out: &mut Outputs) {
    if let Query::Balances(calls) = query {
        out.report(Report::Balances(
            calls.iter().map(|&(call, _)| (call, Err(CallError::CatchingUp))).collect(),
        ));
    }
}

impl Executor {
    /// Takes an input. What follows from it comes out of [`Self::advance`].
    pub fn handle(&mut self, input: ExecutorInput) {
        match input {
            ExecutorInput::Command(command) => self.on_command(command),
            ExecutorInput::Fetched(fetched) => self.on_fetched(fetched),
            ExecutorInput::Hashed(Hashed { ticket }) => {
                let blocks = self.open.iter_mut().flat_map(|open| &mut open.unfinished);
                blocks.filter(|block| block.awaited == Some(ticket)).for_each(|block| block.awaited = None);
            }
        }
    }

    /// Executes at most one block and answers at most one query, so that each result leaves without waiting for the next.
    pub fn advance(&mut self, now: Time) -> Vec<ExecutorOutput> {
        if let Err(fatal) = self.take_steps(now) {
            self.fail(fatal);
        }
        std::mem::take(&mut self.out.outputs)
    }

    /// Whether [`Self::advance`] has more to do before the next input.
    pub fn is_busy(&self) -> bool {
        self.has_ready_query()
            || self
                .open
                .as_ref()
                .is_some_and(|open| open.has_hashed_block() || open.has_ready_block() || open.can_warm())
    }

    fn has_ready_query(&self) -> bool {
        self.queries.iter().any(Waiting::is_ready)
    }

    fn take_steps(&mut self, now: Time) -> Result<(), Fatal> {
        if let Some(open) = &mut self.open {
            // Results and new fetches leave first, so that neither waits for the next execution.
            if !open.plan_fetches(&mut self.out)? && !open.has_hashed_block() {
                open.begin_next(&mut self.out)?;
            }
            if open.has_hashed_block() {
                open.finish_next(&mut self.out)?;
            }
        }
        // A result that is ready does not wait for a query, but a query is put off only once, so blocks cannot starve it.
        self.has_put_off_query = !self.has_put_off_query && self.out.has_reports() && self.has_ready_query();
        if !self.has_put_off_query {
            self.answer_next()?;
        }
        let Some(open) = &mut self.open else { return Ok(()) };
        open.write_back(now, &mut self.out);
        if self.out.outputs.is_empty() || open.is_replaying() {
            open.warm_cache(&mut self.out)?;
        }
        open.report_room(&mut self.out);
        Ok(())
    }

    fn on_command(&mut self, command: Command) {
        match (command, &mut self.open) {
            (Command::Open(ledger, commit_proof), _) => {
                self.open = Some(OpenLedger::new(ledger, commit_proof, &mut self.out))
            }
            (Command::Close, _) => {
                self.drop_ledger();
                self.out.report(Report::Closed);
            }
            (Command::Query(query), None) => refuse(&query, &mut self.out),
            (Command::Query(query), Some(open)) => {
                let fetches = open.fetches_for(&query);
                let mut waiting = self.out.enqueue(query);
                if let Query::Tags(tags) = &waiting.work {
                    // Any damage is met again when the query is answered.
                    waiting.tags = open.ledger.read_tags_ahead(tags.iter().copied()).unwrap_or_default();
                    self.out.follow_tags(&mut waiting, &open.ledger, Purpose::Query);
                }
                self.out.fetch(&mut waiting, fetches, Purpose::Query);
                self.queries.push_back(waiting);
            }
            (Command::Draft(request, index, held), open) => {
                let draft = open.as_mut().and_then(|open| open.draft(&request, index, &held));
                self.out.report(Report::Drafted(request, draft));
            }
            // The replica has yet to hear that the ledger failed.
            (_, None) => {}
            (Command::Execute { serial, epoch, time, payload }, Some(open)) => {
                open.blocks.push_back(self.out.enqueue(QueuedBlock::Speculative {
                    serial,
                    epoch,
                    time,
                    payload,
                }));
            }
            (Command::Replay(entries), Some(open)) => {
                let requests = entries.iter().filter_map(Entry::request).map(|(request, _)| request.clone());
                let requests = requests.collect();
                open.blocks.push_back(self.out.enqueue(QueuedBlock::Certified { entries, requests }));
            }
            (Command::RollBack { kept }, Some(open)) => {
                if let Err(fatal) = open.roll_back_to(kept, &mut self.out) {
                    self.fail(fatal);
                }
            }
            (Command::Commit { blocks, commit_proof }, Some(open)) => {
                if let Err(fatal) = open.commit(blocks, commit_proof) {
                    self.fail(fatal);
                }
            }
            (Command::FlushThrough(position), Some(open)) => {
                open.ledger.state().hurry_through(position);
                open.next_flush = Time(0);
            }
            (Command::Flushed(flushed), Some(open)) => {
                open.ledger.state().flushed(flushed);
                open.next_flush = Time(0);
            }
        }
    }

    /// The pages of a block that has been cancelled are dropped.
    fn on_fetched(&mut self, Fetched { ticket, pages }: Fetched) {
        let Some(OpenLedger { blocks, warming, ledger, .. }) = &mut self.open else { return };
        if let Some(block) = blocks.iter_mut().find(|block| block.ticket == ticket) {
            block.on_fetched(pages);
            self.out.follow_tags(block, ledger, Purpose::Block);
        } else if let Some(warming) = warming.as_mut().filter(|warming| warming.ticket == ticket) {
            warming.on_fetched(pages);
        } else if let Some(query) = self.queries.iter_mut().find(|query| query.ticket == ticket) {
            query.on_fetched(pages);
            self.out.follow_tags(query, ledger, Purpose::Query);
        }
    }

    /// A query that meets damage stays in the queue, and is refused with the others.
    fn answer_next(&mut self) -> Result<(), Fatal> {
        let ready = self.queries.iter().position(Waiting::is_ready);
        let (Some(place), Some(open)) = (ready, &mut self.open) else { return Ok(()) };
        let waiting = &mut self.queries[place];
        open.ledger.state().offer(waiting.fetched.drain(..));
        if !std::mem::replace(&mut waiting.has_sought_owners, true) {
            let fetches = open.fetches_for_owners(&waiting.work)?;
            self.out.fetch(waiting, fetches, Purpose::Query);
            if !waiting.is_ready() {
                return Ok(());
            }
        }
        match (&waiting.work, open.commit_proof.clone()) {
            (Query::Balances(calls), Some(commit_proof)) => {
                self.out.report(open.prove(calls, &commit_proof)?)
            }
            (Query::Balances(_), None) => refuse(&waiting.work, &mut self.out),
            (Query::Pages(pages), _) => self.out.report(Report::Pages(open.copies_of(pages)?)),
            (Query::Tags(tags), _) => {
                let answers = tags.iter().map(|&tag| Ok((tag, open.ledger.answer_tag(tag)?)));
                self.out.report(Report::Tags(answers.collect::<Result<_, Fatal>>()?))
            }
            (Query::Suspects(pages), _) => self.out.report(open.judge_suspects(pages)),
        }
        self.queries.remove(place);
        Ok(())
    }

    fn fail(&mut self, fatal: Fatal) {
        self.drop_ledger();
        self.out.report(Report::Failed(fatal));
    }

    /// Every call that was waiting is told to retry.
    fn drop_ledger(&mut self) {
        self.open = None;
        self.queries.drain(..).for_each(|waiting| refuse(&waiting.work, &mut self.out));
    }
}

impl OpenLedger {
    fn new(ledger: Box<Ledger>, commit_proof: Option<CommitProof>, out: &mut Outputs) -> Self {
        Self {
            ledger,
            commit_proof,
            speculative: 0,
            unfinished: VecDeque::new(),
            blocks: VecDeque::new(),
            planned: 0,
            next_flush: Time(0),
            warming: Some(out.enqueue(Some(PageIndex(0)))),
            room: None,
        }
    }

    /// A replay waits here for a congested cache, because the replica may have sent thousands of blocks before it heard of
    /// the congestion. Speculative blocks are few, and votes depend on them.
    fn has_ready_block(&self) -> bool {
        let Some(block) = self.blocks.front() else { return false };
        let (state, _) = self.ledger.state_at_tip();
        let is_held_back = matches!(block.work, QueuedBlock::Certified { .. }) && state.is_congested();
        block.is_ready()
            && !is_held_back
            && self.unfinished.len() < MAX_UNFINISHED
            && !self.ledger.must_finish()
    }

    /// Whether the oldest unfinished block waits for no other thread.
    fn has_hashed_block(&self) -> bool {
        self.unfinished.front().is_some_and(|block| block.awaited.is_none())
    }

    /// Has the pages of the queued blocks fetched, as far ahead as there is room for them. Returns whether any are.
    fn plan_fetches(&mut self, out: &mut Outputs) -> Result<bool, Fatal> {
        let before: usize = self.blocks.iter().take(self.planned).map(|block| block.pages).sum();
        let mut pages = before;
        while pages < self.ledger.state().room_for_fetches()
            && let Some(block) = self.blocks.get_mut(self.planned)
        {
            let fetches = self.ledger.plan_fetches(block.work.requests())?;
            block.tags =
                self.ledger.read_tags_ahead(block.work.requests().iter().filter_map(Request::senders_tag))?;
            out.follow_tags(block, &self.ledger, Purpose::Block);
            out.fetch(block, fetches, Purpose::Block);
            pages += block.pages;
            self.planned += 1;
        }
        Ok(pages > before)
    }

    fn begin_next(&mut self, out: &mut Outputs) -> Result<(), Fatal> {
        if !self.has_ready_block() {
            return Ok(());
        }
        let block = self.blocks.pop_front().expect("a block is ready");
        self.planned -= 1;
        self.ledger.state().offer(block.fetched);
        let has_backlog = !self.blocks.is_empty() || !self.unfinished.is_empty();
        let large = if has_backlog { LARGE_BLOCK_RECORDS_IN_BACKLOG } else { LARGE_BLOCK_RECORDS };
        let (serial, hashing) = match block.work {
            QueuedBlock::Speculative { serial, epoch, time, payload } => {
                self.speculative += 1;
                (Some(serial), self.ledger.begin(epoch, time, payload.requests(), large)?)
            }
            QueuedBlock::Certified { entries, requests } => {
                assert_eq!(self.speculative, 0, "a replay starts from the committed ledger");
                match self.ledger.begin_replay(&entries, &requests, large)? {
                    (hashing, true) => (None, hashing),
                    (_, false) => return Err(Fatal::Diverged(entries[0].position)),
                }
            }
        };
        let awaited = hashing.is_some().then_some(block.ticket);
        out.outputs
            .extend(hashing.map(|hashing| ExecutorOutput::Hash(HashJob { ticket: block.ticket, hashing })));
        self.unfinished.push_back(Unfinished { serial, awaited });
        Ok(())
    }

    fn finish_next(&mut self, out: &mut Outputs) -> Result<(), Fatal> {
        let block = self.unfinished.pop_front().expect("a block has begun");
        let (execution, update) = self.ledger.finish();
        if let Some(serial) = block.serial {
            out.report(Report::Executed(serial, execution, update));
        } else {
            self.ledger.commit()?;
            self.commit_proof = None;
            out.report(Report::Replayed(execution, update));
        }
        Ok(())
    }

    /// Only a finished block can be undone, so this waits for any that is being hashed, or hashes it.
    fn roll_back_to(&mut self, kept: usize, out: &mut Outputs) -> Result<(), Fatal> {
        self.blocks.truncate(kept.saturating_sub(self.speculative));
        self.planned = self.planned.min(self.blocks.len());
        while self.speculative > kept {
            while !self.unfinished.is_empty() {
                self.finish_next(out)?;
            }
            self.ledger.roll_back();
            self.speculative -= 1;
        }
        Ok(())
    }

    /// After a replay, the certified head may differ from ours in its epoch and time, by way of empty blocks.
    fn commit(&mut self, blocks: usize, commit_proof: CommitProof) -> Result<(), Fatal> {
        for _ in 0..blocks {
            self.ledger.commit()?;
            self.speculative -= 1;
        }
        let head = *commit_proof.ledger_head().expect("a commit proof commits");
        if head != self.ledger.tip().ledger_head && !self.ledger.adopt(head) {
            return Err(Fatal::Diverged(head.position));
        }
        self.commit_proof = Some(commit_proof);
        Ok(())
    }

    fn copies_of(&mut self, pages: &[PageIndex]) -> Result<Vec<(PageIndex, Box<Page>)>, Fatal> {
        pages.iter().map(|&page| Ok((page, self.ledger.state().committed_copy(page)?))).collect()
    }

    /// Nothing needs these pages yet, so their damage does not close the ledger.
    fn judge_suspects(&mut self, pages: &[PageIndex]) -> Report {
        let (mut copies, mut rotten) = (Vec::new(), Vec::new());
        for &page in pages {
            match self.ledger.state().committed_copy(page) {
                Ok(copy) => copies.push((page, copy)),
                Err(_) => rotten.push(page),
            }
        }
        Report::Suspects(copies, rotten)
    }

    fn fetches_for(&mut self, query: &Query) -> Vec<PageFetch> {
        let addresses: Vec<_> = match query {
            Query::Balances(calls) => calls
                .iter()
                .filter_map(|&(_, subject)| match subject {
                    Subject::Account(account) => address_of(account),
                    Subject::Slot(slot) => self.ledger.address_of(slot),
                    Subject::Directory(_) => Some(epochal_protocol::DIRECTORY_RECORD),
                    Subject::Records(_) => None,
                })
                .chain(calls.iter().flat_map(|&(_, subject)| match subject {
                    Subject::Records(range) => range.in_whole_leaves(),
                    _ => 0..0,
                }))
                .collect(),
            Query::Tags(_) => Vec::new(),
            Query::Pages(pages) | Query::Suspects(pages) => {
                pages.iter().map(|page| page.0 * RECORDS_PER_PAGE).collect()
            }
        };
        self.ledger.state().plan_fetches(addresses)
    }

    /// The proof of the governors' freeze needs each owner's slot. Its other leaves are few, and every read keeps them cached.
    fn fetches_for_owners(&mut self, query: &Query) -> Result<Vec<PageFetch>, Fatal> {
        let (Query::Balances(calls), mut slots) = (query, Vec::new()) else { return Ok(Vec::new()) };
        for &(_, subject) in calls {
            if let Subject::Account(id) = subject
                && let Some(account) = self.ledger.account(id)?
            {
                slots.extend(self.ledger.address_of(Slot::Window(Sender::Client(account.owner))));
            }
        }
        Ok(self.ledger.state().plan_fetches(slots))
    }

    fn prove(&mut self, calls: &[(CallId, Subject)], commit_proof: &CommitProof) -> Result<Report, Fatal> {
        let (mut answers, mut readers, mut accounts) = (Vec::new(), Vec::new(), Vec::new());
        for &(call, subject) in calls {
            match subject {
                Subject::Account(account) => {
                    readers.push(call);
                    accounts.push(account);
                }
                Subject::Directory(from) => {
                    let page = self.ledger.prove_directory(from, commit_proof.clone())?;
                    answers.push((call, Ok(Response::Directory(Box::new(page)))));
                }
                Subject::Records(range) => {
                    let records = self.ledger.prove_records(range, commit_proof.clone())?;
                    answers.push((call, Ok(Response::Records(Box::new(records)))));
                }
                Subject::Slot(slot) => {
                    answers.push((
                        call,
                        Ok(Response::Slot(self.ledger.prove_slot(slot, commit_proof.clone())?)),
                    ));
                }
            }
        }
        let proofs = self.ledger.prove(&accounts)?;
        let owners = accounts.iter().zip(&proofs).map(|(&id, proof)| proof.as_ref()?.owner_of(id));
        let owners = Vec::from_iter(owners);
        let mut freezes =
            self.ledger.prove_freezes(&Vec::from_iter(owners.iter().flatten().copied()))?.into_iter();
        answers.extend(readers.into_iter().zip(proofs).zip(owners).map(|((call, proof), owner)| {
            let freeze = owner.and_then(|_| freezes.next());
            let balance = proof.map(|proof| {
                Response::Balance(Balance { proof, commit_proof: commit_proof.clone() }, freeze)
            });
            (call, balance.ok_or(CallError::Malformed("account numbers are below 2^40")))
        }));
        Ok(Report::Balances(answers))
    }

    fn draft(
        &mut self,
        request: &ChunkRequest,
        index: ChunkIndex,
        held: &Held,
    ) -> Option<(DraftChunk, Delivery)> {
        let (commit_proof, state) = (self.commit_proof.clone()?, self.ledger.state());
        Some((state.draft_chunk(index, held), request.delivery(commit_proof, state.size())))
    }

    /// Heartbeat blocks wake the executor often enough, so it needs no timer.
    fn write_back(&mut self, now: Time, out: &mut Outputs) {
        if now < self.next_flush && !self.ledger.state().is_congested() {
            return;
        }
        self.next_flush = now + FLUSH_PERIOD;
        if let Some(flush) = self.ledger.state().flush(now) {
            out.report(Report::Flush(flush));
        }
    }

    fn is_replaying(&self) -> bool {
        self.blocks.front().is_some_and(|block| matches!(block.work, QueuedBlock::Certified { .. }))
    }

    fn can_warm(&self) -> bool {
        self.warming.as_ref().is_some_and(|warming| !warming.fetched.is_empty() || warming.is_ready())
    }

    /// Has the page readers fill the cache of a ledger that has just been opened, and takes in a little at each idle
    /// turn. Left cold, it would make the next seconds slow for every client. A replay leaves no turn idle, so then it takes in
    /// all that has come at every turn.
    fn warm_cache(&mut self, out: &mut Outputs) -> Result<(), Fatal> {
        let (at_once, taken) =
            if self.is_replaying() { (WARMING_FETCHES_IN_REPLAY, usize::MAX) } else { (WARMING_FETCHES, 1) };
        let (Some(warming), state) = (&mut self.warming, self.ledger.state()) else { return Ok(()) };
        std::iter::from_fn(|| warming.fetched.pop()).take(taken).try_for_each(|pages| state.warm(pages))?;
        while warming.outstanding + warming.fetched.len() < at_once
            && let Some(from) = warming.work.take()
            && let Some((fetch, next)) = state.plan_warming(from)
        {
            warming.work = Some(next);
            out.fetch(warming, vec![fetch], Purpose::Warming);
        }
        if warming.is_ready() && warming.fetched.is_empty() {
            self.warming = None;
            out.report(Report::Warm);
        }
        Ok(())
    }

    /// Only a change in congestion is worth waking the replica for. The room for a block goes with other reports.
    fn report_room(&mut self, out: &mut Outputs) {
        let state = self.ledger.state();
        let room @ (is_congested, block_pages, state_bytes) =
            (state.is_congested(), state.room_for_block(), state.size());
        if self.room.is_none_or(|last| last.0 != is_congested || (last != room && out.has_reports())) {
            self.room = Some(room);
            out.report(Report::Room { is_congested, block_pages, state_bytes });
        }
    }
}
