//! Clients' submissions, from their arrival until the replica first looks at them.
//!
//! A burst is spread over many steps, or every hop of consensus would wait for all that had come since the last. The
//! shell's credit bounds what waits.

use std::collections::VecDeque;

use epochal_flow::Bypass;

use crate::call::ByConnection;
use crate::outbox::Outbox;
use crate::{Submissions, limits};

/// A batch costs about as much as so many more requests in it would.
const BATCH_COST: usize = 8;
/// What one step takes up: as many lone requests as other calls, and in large batches nine times that.
const STEP_COST: usize = limits::CALLS_PER_STEP * (BATCH_COST + 1);

/// A fair queue of batches.
#[derive(Debug, Default)]
pub(super) struct Intake {
    waiting: Bypass<ByConnection<VecDeque<Submissions>>>,
    cost: usize,
}

fn cost(batch: &Submissions) -> usize {
    BATCH_COST + batch.calls.len()
}

impl Intake {
    pub fn push(&mut self, batch: Submissions) {
        self.cost += cost(&batch);
        self.waiting.push(batch.connection.path(()), batch);
    }

    /// The batches to take up in this step.
    pub fn take(&mut self, out: &mut Outbox) -> Vec<Submissions> {
        let (mut taken, left) = (Vec::new(), self.cost.saturating_sub(STEP_COST));
        while self.cost > left {
            let batch = self.waiting.pop(left == 0, cost).expect("the cost follows the queue");
            self.cost -= cost(&batch);
            taken.push(batch);
        }
        if self.cost > 0 {
            out.wake();
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mempool::proposal_queue::tests::transfers;
    use crate::testing::Fixture;
    use crate::{CallId, ConnectionId};

    #[test]
    fn a_flood_of_large_batches_is_spread_over_steps_and_another_credential_is_in_the_first() {
        let (Fixture { cx, mut out, .. }, mut intake) = (Fixture::new(), Intake::default());
        let batch = |credential, count| Submissions {
            connection: ConnectionId { credential, number: 0 },
            calls: vec![(CallId(0), transfers(0, 0..1, 1).remove(0)); count],
        };
        (0..20).for_each(|_| intake.push(batch(0, 1000)));
        intake.push(batch(1, 1));
        let first = intake.take(&mut out);
        assert!(first.len() == 4 && first.iter().any(|batch| batch.connection.credential == 1));
        assert_eq!(out.deadline(), cx.now);
        assert_eq!((0..10).map(|_| intake.take(&mut out).len()).sum::<usize>(), 17);
    }
}
