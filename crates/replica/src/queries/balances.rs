//! Proves balances in batches, since the proofs of one batch share most of their work.
//!
//! Reads and writes share the node by weight. While this node's transfers are queueing and moving, reads
//! earn turns at a fraction of that rate, or a flood of reads would crowd the transfers out. Otherwise reads may
//! use all that is idle. Among themselves they take turns by connection, and their credit bounds the queue.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_flow::Queue;
use epochal_protocol::{Position, Time};

use crate::call::ByConnection;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{CallError, CallId, Command, ConnectionId, Query, Subject, limits};

/// The weight of writes against reads.
const TRANSFERS_PER_READ: usize = 4;
/// While reads give way, they get a turn this often.
const PERIOD: Duration = Duration::from_millis(20);

/// The balances that have been asked for.
#[derive(Debug, Default)]
pub(crate) struct Balances {
    queries: ByConnection<VecDeque<BalanceQuery>>,
    next_turn: Time,
    /// How many are with the executor.
    proving: usize,
}

/// A call for a balance or a slot that the ledger is fresh enough to answer.
#[derive(Debug)]
pub(crate) struct BalanceQuery {
    pub subject: Subject,
    /// Where the ledger stood when it was asked for.
    pub position: Position,
    pub call_id: CallId,
    pub connection: ConnectionId,
}

impl Balances {
    /// Queues a query.
    pub fn push(&mut self, query: BalanceQuery) {
        self.queries.push(query.connection.path(()), query);
    }

    /// The queries to [prove](Self::prove) now. `transfer_rate` is that of this node's transfers, if they are queueing.
    pub fn take_batch(
        &mut self,
        now: Time,
        transfer_rate: Option<usize>,
        out: &mut Outbox,
    ) -> Vec<BalanceQuery> {
        if self.queries.is_empty()
            || self.proving >= limits::BALANCE_BATCH
            || (transfer_rate.is_some() && !out.poll(self.next_turn))
        {
            return Vec::new();
        }
        let share = |rate: usize| (rate * PERIOD.as_millis() as usize).div_ceil(1000 * TRANSFERS_PER_READ);
        let most = transfer_rate.map_or(usize::MAX, share).min(limits::BALANCE_BATCH);
        let batch =
            std::iter::from_fn(|| self.queries.pop(|_| 1)).take(most).map(|(query, _)| query).collect();
        self.next_turn = now + PERIOD;
        if !self.queries.is_empty() {
            out.wake();
        }
        batch
    }

    /// Has the executor prove a batch. The ledger may have been replaced since the queries were asked, and may no longer
    /// be readable or as far along.
    pub fn prove(
        &mut self,
        cx: &Context,
        mut batch: Vec<BalanceQuery>,
        position: Position,
        is_readable: bool,
        out: &mut Outbox,
    ) {
        for stranded in batch.extract_if(.., |query| !is_readable || position < query.position) {
            out.reply(cx, position, stranded.call_id, Err(CallError::CatchingUp));
        }
        if batch.is_empty() {
            return;
        }
        batch.sort_unstable_by_key(|query| query.subject);
        self.proving += batch.len();
        let calls = batch.iter().map(|query| (query.call_id, query.subject)).collect();
        out.command(Command::Query(Query::Balances(calls)));
    }

    /// The executor has answered so many queries.
    pub fn on_proved(&mut self, count: usize) {
        self.proving -= count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Action;
    use crate::testing::Fixture;

    fn query(credential: u32, position: u64) -> BalanceQuery {
        let connection = ConnectionId { credential, number: 0 };
        BalanceQuery {
            subject: Subject::Account(epochal_protocol::AccountId(0)),
            position: Position(position),
            call_id: CallId(position),
            connection,
        }
    }

    #[test]
    fn while_transfers_queue_reads_get_a_share_of_their_rate_and_a_light_reader_is_in_it() {
        let (mut fixture, mut balances) = (Fixture::new(), Balances::default());
        (0..1000).for_each(|_| balances.push(query(0, 0)));
        balances.push(query(1, 0));
        let mut take =
            |fixture: &mut Fixture, rate| balances.take_batch(fixture.cx.now, rate, &mut fixture.out);
        let batch = take(&mut fixture, Some(20_000));
        assert!(batch.len() == 100 && batch.iter().any(|query| query.connection.credential == 1));
        assert!(take(&mut fixture, Some(20_000)).is_empty());
        fixture.advance(PERIOD);
        assert_eq!(take(&mut fixture, Some(20_000)).len(), 100);
        assert_eq!(take(&mut fixture, None).len(), 801);
    }

    #[test]
    fn a_query_is_not_proved_by_a_ledger_that_has_gone_back_or_is_unreadable() {
        for (is_readable, proved) in [(true, 1), (false, 0)] {
            let (Fixture { cx, mut out, .. }, mut balances) = (Fixture::new(), Balances::default());
            balances.prove(&cx, vec![query(0, 5), query(0, 6)], Position(5), is_readable, &mut out);
            let refused =
                out.take_actions().into_iter().filter(|action| matches!(action, Action::Reply { .. }));
            assert_eq!((balances.proving, refused.count()), (proved, 2 - proved));
        }
    }
}
