//! Turning one block's requests into entries.
//!
//! Only an entry changes the state. So the entries alone, grouped by time, replay to the same result, and
//! whoever replays them needs neither the empty blocks nor the requests that were skipped.

use std::sync::Arc;

use epochal_protocol::log_tree::{Frontier, Growth};
use epochal_protocol::state_tree::{Record, address_of};
use epochal_protocol::{
    Content, Entry, Epoch, Operation, Outcome, Position, Request, Sender, Sequence, Statement,
};

use crate::books::{Books, Failure, Verdict};
use crate::member::Offer;
use crate::standing::{self, Pass, Skip};
use crate::state::{Damage, Effects};
use crate::window::Window;
use crate::{accounts, clients, evidence, history, motions, nodes, roll_call, stake};

/// Requests whose records are fetched together: enough to keep a disk busy, and few enough that the records are
/// still in the processor's caches when they are used.
const STRIDE: usize = 256;

/// What came of a block.
#[derive(Clone, Debug)]
pub struct Execution {
    pub statement: Statement,
    pub entries: Vec<Entry>,
    pub growth: Growth,
    pub effects: Effects,
    /// The requests that got no entry, by their index in the block.
    pub skipped: Vec<(u32, Skip)>,
    /// Whether some entry is not a client's, so that the members, contacts or roll call may have changed.
    pub governs: bool,
}

/// A block that is being executed.
pub struct Run<'a> {
    pub books: Books<'a>,
    epoch: Epoch,
    entries: Vec<Entry>,
    growth: Growth,
    skipped: Vec<(u32, Skip)>,
    governs: bool,
}

impl<'a> Run<'a> {
    pub fn new(books: Books<'a>, epoch: Epoch, frontier: Frontier) -> Self {
        let growth = Growth::new(frontier);
        Self { books, epoch, entries: Vec::new(), growth, skipped: Vec::new(), governs: false }
    }

    pub fn execute(&mut self, requests: &[Request]) -> Result<(), Damage> {
        self.entries.reserve(requests.len());
        if self.is_open() {
            self.move_roll_call()?;
        }
        (0..)
            .step_by(STRIDE)
            .zip(requests.chunks(STRIDE))
            .try_for_each(|(first, stride)| self.stride(first, stride))
    }

    fn stride(&mut self, first: u32, requests: &[Request]) -> Result<(), Damage> {
        let operations: Vec<_> = requests.iter().map(Request::operation).collect();
        self.prefetch(requests, &operations)?;
        for ((index, request), operation) in (first..).zip(requests).zip(operations) {
            let standing = match self.is_open() {
                true => standing::judge(&self.books.registry, self.books.state, request, self.books.time)?,
                false => Err(Skip::EpochClosed),
            };
            match standing {
                Ok(pass) => self.enter(request, operation, pass)?,
                Err(skip) => self.skipped.push((index, skip)),
            }
        }
        Ok(())
    }

    /// Ends the block in the state. `before` is the statement that it started from, with the block's epoch
    /// and time.
    pub fn finish(self, before: Statement) -> Execution {
        let Self { books, entries, growth, skipped, governs, .. } = self;
        let (effects, state_root) = books.state.end_block();
        let statement = Statement {
            position: Position(growth.after().leaves()),
            log_root: if entries.is_empty() { before.log_root } else { growth.after().root() },
            state_root,
            effects_hash: effects.extend_hash(&before.effects_hash),
            ..before
        };
        Execution { statement, entries, growth, effects, skipped, governs }
    }

    pub fn is_open(&self) -> bool {
        self.epoch == self.books.registry.header.epoch
    }

    /// Asks for these requests' windows and accounts together, so that the waits for them overlap.
    fn prefetch(&mut self, requests: &[Request], operations: &[Operation]) -> Result<(), Damage> {
        let registry = &self.books.registry;
        let windows = requests.iter().filter_map(|request| registry.window_of(request.id().sender));
        let transfers = operations.iter().flat_map(|operation| match operation {
            Operation::Transfers { transfers, .. } => &transfers[..],
            _ => &[],
        });
        let accounts = transfers.flat_map(|transfer| [transfer.from, transfer.to]);
        let accounts = accounts.filter(|account| account.0 < registry.accounts).filter_map(address_of);
        self.books.state.prefetch(windows.chain(accounts))
    }

    fn enter(&mut self, request: &Request, operation: Operation, pass: Pass) -> Result<(), Damage> {
        let id = request.id();
        if let Pass::Sequenced(slot, record) = pass {
            spend(&mut self.books, id.sequence, slot, record)?;
        }
        let verdict = match pass {
            Pass::Accusation(culprit) => evidence::convict(self.books.edit(), culprit),
            _ => perform(&mut self.books, id.sender, operation),
        };
        let outcome = match verdict {
            Ok(outcome) => outcome,
            Err(Failure::Refused(refusal)) => Outcome::Refused(refusal),
            Err(Failure::Damaged(damage)) => return Err(damage),
        };
        self.append(Content::Request { request: request.clone(), outcome });
        if !matches!(id.sender, Sender::Client(_)) {
            self.governs = true;
            self.move_roll_call()?;
        }
        Ok(())
    }

    /// Makes the ledger's own entries, as soon as they are due.
    fn move_roll_call(&mut self) -> Result<(), Damage> {
        let content = if roll_call::is_due(&self.books.registry, self.books.time) {
            roll_call::open(self.books.edit())
        } else if self.governs && roll_call::is_over(&self.books.registry) {
            let position = self.next_position();
            roll_call::close(&mut self.books, position)?
        } else {
            return Ok(());
        };
        self.governs = true;
        self.append(content);
        Ok(())
    }

    fn append(&mut self, content: Content) {
        let entry =
            Entry { position: self.next_position(), epoch: self.epoch, time: self.books.time, content };
        self.growth.push(entry.hash());
        self.entries.push(entry);
    }

    fn next_position(&self) -> Position {
        Position(self.growth.after().leaves() + 1)
    }
}

fn spend(books: &mut Books, sequence: Sequence, slot: u64, mut record: Record) -> Result<(), Damage> {
    let mut window = Window::read(&record);
    if !window.spend_near(sequence) {
        let header = &mut Arc::make_mut(&mut books.registry).header;
        window.spend_far(sequence, books.state, &mut header.spare_rings, &mut header.heap)?;
    }
    window.write(&mut record);
    books.state.put(slot, record)
}

fn perform(books: &mut Books, sender: Sender, operation: Operation) -> Verdict {
    use Operation::*;
    use Sender::*;
    match (sender, operation) {
        (_, Void) => Ok(Outcome::Done),

        (Client(id), Transfers { all_or_nothing, transfers }) => {
            accounts::transfer(books, id, &transfers, all_or_nothing)
        }
        (Client(id), OpenAccount { currency }) => accounts::open(books, id, currency),

        (Operator(id), RegisterClient { key }) => clients::register(books, id, key),
        (Operator(id), RotateClient { client, key }) => clients::rotate(books, id, client, key),
        (Operator(id), RevokeClient { client }) => clients::revoke(books, id, client),
        (Operator(id), SetStake { stake, account }) => stake::set(books, id, stake, account),
        (Operator(id), Leave) => stake::leave(books, id),
        (Operator(id), Withdraw { account }) => stake::withdraw(books, id, account),
        (Operator(id), SetAddress { address }) => nodes::set_address(books, id, address),
        (Operator(id), RotateNodeKey { key }) => nodes::rotate_key(books, id, key),
        (Operator(id), AddObserver { key }) => nodes::add_observer(books, id, key),
        (Operator(id), RemoveObserver { key }) => nodes::remove_observer(books, id, key),
        (Operator(id), RotateOperatorKey { key }) => {
            books.edit()[id].operator_key = key;
            Ok(Outcome::Done)
        }

        (Governor(id), Approve(motion)) => motions::approve(books, id, motion),

        (Node(id), Answer { key, newest_version, .. }) => {
            roll_call::answer(books.edit(), id, Offer { key, newest_version })
        }
        (Node(id), Close { .. }) => roll_call::say_close(books.edit(), id),
        (Node(id), HoldHistory { through, .. }) => history::hold(books.edit(), id, through),

        (sender, operation) => unreachable!("no request parses in which {sender} asks for {operation:?}"),
    }
}
