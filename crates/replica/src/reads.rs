//! Answering clients. Every answer is proved under the seal on the committed ledger.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use epochal_ledger::Damage;
use epochal_protocol::{Position, Receipt, RequestId, Seal, Time};

use crate::balances::Wanted;
use crate::{Action, Answer, Asker, Call, Problem, Replica, Reply, Task, Ticket, limits};

/// How long a call waits for a node that is a little behind.
const BRIEFLY: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(crate) struct Reads {
    /// Oldest first, each with the time at which to give up.
    waiting: VecDeque<(Ticket, Call, Time)>,
    stirred: bool,
    /// Calls that are with the disk.
    pub on_disk: usize,
}

impl Reads {
    /// The ledger has moved, so the waiting calls deserve another look.
    pub fn stir(&mut self) {
        self.stirred = true;
    }
}

impl Replica {
    pub(crate) fn position(&self) -> Position {
        self.books.as_ref().map(|books| books.position()).unwrap_or_default()
    }

    pub(crate) fn reply(&mut self, ticket: Ticket, answer: Result<Answer, Problem>) {
        // The ledger may have been given up for a copy while the disk was finding the answer.
        let statement = answer.as_ref().ok().and_then(Answer::seal).and_then(Seal::statement);
        let sealed = statement.map_or(Position(0), |statement| statement.position);
        let reply = Reply { epoch: self.committee.epoch(), position: self.position().max(sealed), answer };
        self.out.push(Action::Reply { ticket, reply });
    }

    pub(crate) fn on_call(&mut self, ticket: Ticket, call: Call) {
        self.serve(ticket, call, self.out.now + BRIEFLY);
    }

    pub(crate) fn serve_reads(&mut self) {
        let expired = self.reads.waiting.front().is_some_and(|(_, _, until)| self.out.due(*until));
        if expired || (self.is_ready() && std::mem::take(&mut self.reads.stirred)) {
            for (ticket, call, until) in std::mem::take(&mut self.reads.waiting) {
                self.serve(ticket, call, until);
            }
            self.out.wake_at(self.reads.waiting.front().map_or(Time::NEVER, |(_, _, until)| *until));
        }
    }

    fn serve(&mut self, ticket: Ticket, call: Call, until: Time) {
        if let Err(damage) = self.try_to_serve(ticket, call, until) {
            self.repair(&damage);
            self.reply(ticket, Err(Problem::CatchingUp));
        }
    }

    fn try_to_serve(&mut self, ticket: Ticket, call: Call, until: Time) -> Result<(), Damage> {
        let needs = match call {
            Call::Status => {
                self.reply(ticket, Ok(Answer::Status(Box::new(self.status()))));
                return Ok(());
            }
            Call::Checkpoints { from } => {
                self.read_checkpoints(Asker::Client { ticket, seal: None }, from, limits::CHECKPOINT_PAGE);
                return Ok(());
            }
            Call::Balance { min_position, .. } => min_position,
            Call::Log { from, .. } => from,
            _ => Position(0),
        };
        let ready = if let Call::Submit(..) = call { self.is_ready() } else { self.is_readable() };
        let position = self.position();
        let sealed = self.books.as_mut().and_then(|books| Some((books.seal.clone()?, &mut books.ledger)));
        let Some((seal, ledger)) = sealed.filter(|_| ready && position >= needs) else {
            self.postpone(ticket, call, until);
            return Ok(());
        };
        let answer = match call {
            Call::Submit(request, waited) => {
                self.submit(ticket, request, waited);
                return Ok(());
            }
            Call::Receipt(id) if ledger.is_used(id)? => {
                self.find_receipt(ticket, id);
                return Ok(());
            }
            Call::Receipt(_) => Err(Problem::NotFound),
            Call::Balance { account, is_modest, .. } => {
                self.ask_for_balance(Wanted { account, position, ticket }, is_modest);
                return Ok(());
            }
            Call::Sequences(sender) => {
                ledger.sequences(sender)?.map(Answer::Sequences).ok_or(Problem::UnknownSender)
            }
            Call::Log { from: Position(0), .. } => Err(Problem::Malformed("positions begin at 1")),
            Call::Log { from, limit } => {
                let asker = Asker::Client { ticket, seal: Some(seal) };
                let limit = if limit == 0 { usize::MAX } else { limit };
                let task =
                    Task::ReadEntries { asker, from, under: position, limit, max_bytes: limits::PAGE_BYTES };
                self.read_for_client(ticket, position, task);
                return Ok(());
            }
            Call::Status | Call::Checkpoints { .. } => unreachable!("served above"),
        };
        self.reply(ticket, answer);
        Ok(())
    }

    /// A node that is a step behind waits a moment. One that has a long way to go says so at once.
    fn postpone(&mut self, ticket: Ticket, call: Call, until: Time) {
        let hopeful = self.books.is_some() && self.out.now < until;
        if hopeful && self.reads.waiting.len() < limits::WAITING_READS {
            self.reads.stirred |= !self.is_ready();
            self.reads.waiting.push_back((ticket, call, until));
        } else if self.is_readable() {
            self.reply(ticket, Err(Problem::NotYet));
        } else if self.recovery.is_asking() {
            self.reply(ticket, Err(Problem::NoQuorum));
        } else {
            self.reply(ticket, Err(Problem::CatchingUp));
        }
    }

    /// The request has an entry in the committed ledger.
    pub(crate) fn find_receipt(&mut self, ticket: Ticket, id: RequestId) {
        let seal: Option<Seal> = self.books.as_ref().and_then(|books| books.seal.clone());
        match seal {
            Some(seal) => {
                self.read_for_client(ticket, self.position(), Task::FindReceipt { ticket, id, seal })
            }
            None => self.reply(ticket, Err(Problem::CatchingUp)),
        }
    }

    pub(crate) fn read_for_client(&mut self, ticket: Ticket, needs: Position, task: Task) {
        if self.reads.on_disk >= limits::WAITING_READS {
            return self.reply(ticket, Err(Problem::Busy));
        }
        self.reads.on_disk += 1;
        self.history.when_written(needs, task, &mut self.out);
    }

    pub(crate) fn on_receipt_found(&mut self, ticket: Ticket, receipt: Option<Receipt>) {
        self.reads.on_disk -= 1;
        self.reply(ticket, receipt.map(Answer::Receipt).ok_or(Problem::HistoryMissing));
    }

    pub(crate) fn latest_checkpoint(&self) -> Arc<epochal_protocol::CertifiedCheckpoint> {
        Arc::new(self.safety.checkpoint().clone())
    }
}
