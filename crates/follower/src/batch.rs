//! Joins each payment's end to its beginning, for the steps that one transaction writes.
//!
//! All that is open is in the table `waiting` and nowhere else. So any follower can write any batch, and the rows do not depend on
//! where one batch ends and the next begins.

use anyhow::Result;
use epochal_protocol::{HoldId, PaymentId, Position};
use foldhash::HashMap;
use tokio_postgres::Client;

use crate::copy::{copy, moment};
use crate::payment::{Beginning, Payment, Status};
use crate::reader::Block;
use crate::steps::Step;

#[derive(Default)]
pub struct Batch {
    pub finished: Vec<Payment>,
    holds: HashMap<HoldId, Payment>,
    queued: HashMap<Position, Payment>,
    /// The places in `finished` of the holds that were placed before this batch.
    older_holds: HashMap<HoldId, usize>,
    /// The steps that end payments which were queued before it.
    older_queued: HashMap<Position, Step>,
}

impl Batch {
    pub fn add(&mut self, step: Step) {
        match step {
            Step::Whole(payment) => self.finished.push(payment),
            Step::Begins(payment @ Payment { hold: Some(hold), .. }) => _ = self.holds.insert(hold, payment),
            Step::Begins(payment) => _ = self.queued.insert(payment.id.position, payment),
            Step::EndsHold(mut payment) => {
                let hold = payment.hold.expect("a hold's end names it");
                match self.holds.remove(&hold) {
                    Some(placed) => payment.began = placed.began,
                    None => _ = self.older_holds.insert(hold, self.finished.len()),
                }
                self.finished.push(payment);
            }
            Step::Nets(queued, _) | Step::Cancels { queued, .. } => match self.queued.remove(&queued) {
                Some(waiting) => self.end_queued(step, Some(waiting)),
                None => _ = self.older_queued.insert(queued, step),
            },
        }
    }

    /// `waiting` is unknown if the payment was queued in a gap.
    fn end_queued(&mut self, step: Step, waiting: Option<Payment>) {
        self.finished.extend(match (step, waiting) {
            (Step::Nets(_, settled), Some(Payment { began, expires_at, .. })) => {
                Some(Payment { began, expires_at, ..settled })
            }
            (Step::Nets(_, settled), None) => Some(settled),
            (Step::Cancels { position, time, date, .. }, Some(waiting)) => {
                let id = PaymentId { position, index: 0 };
                Some(Payment {
                    id,
                    date,
                    status: Status::Cancelled,
                    reason: None,
                    ended_at: Some(time),
                    ..waiting
                })
            }
            _ => None,
        });
    }

    /// Ends the queued payments whose time is up. Each gets the business date of the first block that came too late for it.
    fn lapse(&mut self, blocks: &[Block]) {
        for (_, payment) in Vec::from_iter(self.queued.drain()) {
            match blocks
                .get(blocks.partition_point(|block| payment.lapses_at.is_none_or(|it| block.time < it)))
            {
                Some(&Block { date, .. }) => {
                    let ended_at = payment.expires_at;
                    self.finished.push(Payment {
                        date,
                        status: Status::Expired,
                        reason: None,
                        ended_at,
                        ..payment
                    });
                }
                None => _ = self.queued.insert(payment.id.position, payment),
            }
        }
    }

    /// Brings `waiting` up to date, which completes `finished`. `blocks` are those of all the steps, and are not empty.
    pub async fn write_waiting(&mut self, database: &Client, blocks: &[Block]) -> Result<()> {
        if !self.older_holds.is_empty() {
            let mut holds = Vec::from_iter(self.older_holds.keys().map(|hold| hold.0 as i64));
            holds.sort_unstable();
            let take = "DELETE FROM waiting WHERE hold = ANY($1) RETURNING position, began_at, sender, hold";
            for row in database.query(take, &[&holds]).await? {
                let place = self.older_holds[&HoldId(row.try_get::<_, i64>(3)? as u64)];
                self.finished[place].began = Some(Beginning::read(&row)?);
            }
        }
        let last = blocks[blocks.len() - 1];
        let ended = Vec::from_iter(self.older_queued.keys().map(|position| position.0 as i64));
        let take = format!(
            "DELETE FROM waiting WHERE position = ANY($1) OR lapses_at <= $2 RETURNING {}",
            Payment::QUEUED_COLUMNS
        );
        for row in database.query(&take, &[&ended, &moment(last.time)]).await? {
            let waiting = Payment::read_queued(&row, last.date)?;
            match self.older_queued.remove(&waiting.id.position) {
                Some(step) => self.end_queued(step, Some(waiting)),
                None => _ = self.queued.insert(waiting.id.position, waiting),
            }
        }
        Vec::from_iter(self.older_queued.drain())
            .into_iter()
            .for_each(|(_, step)| self.end_queued(step, None));
        self.lapse(blocks);

        let mut open = Vec::from_iter(self.holds.values().chain(self.queued.values()));
        open.sort_unstable_by_key(|payment| payment.id.position);
        copy(database, ("waiting", Payment::COLUMNS + 1), &open, |payment, rows| {
            payment.write(rows);
            rows.put(payment.lapses_at);
        })
        .await
    }
}

#[test]
fn a_queued_payment_is_cancelled_netted_or_lapses_and_has_one_row() {
    use epochal_protocol::{Date, Operation, Outcome, QueuedPayment, Time};

    use crate::steps::tests::{TRANSFER, steps_of};

    let queue = |seconds| Operation::Queue { transfer: TRANSFER, seconds, others: Vec::new() };
    let net =
        Operation::SettleNet { payments: vec![QueuedPayment { position: Position(2), transfer: TRANSFER }] };
    let operations =
        [queue(9), queue(9), queue(2), queue(9), Operation::Unqueue { position: Position(1) }, net];
    let (mut batch, mut blocks) = (Batch::default(), Vec::new());
    for (nth, operation) in (1..).zip(&operations) {
        steps_of(nth, operation, Outcome::Done).into_iter().for_each(|step| batch.add(step));
        let (position, time, date) = (Position(nth), Time(nth * 1_000_000), Date(nth as u32));
        blocks.push(Block { first: position, last: position, time, date });
    }
    batch.lapse(&blocks);
    let told = |it: &Payment| (it.began.unwrap().position.0, it.id.position.0, it.status);
    let expected = [(1, 5, Status::Cancelled), (2, 6, Status::Settled), (3, 3, Status::Expired)];
    assert_eq!(Vec::from_iter(batch.finished.iter().map(told)), expected);
    assert_eq!((batch.finished[2].date, Vec::from_iter(batch.queued.keys())), (Date(5), vec![&Position(4)]));
}
