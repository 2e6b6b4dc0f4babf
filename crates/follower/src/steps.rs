//! What an entry does to payments, as far as the entry alone says. It is pure. [`Facts`](crate::facts::Facts) adds the banks and
//! the currencies.

use std::time::Duration;

use epochal_protocol::{
    AccountId, Date, Entry, Movement, MovementKind, Operation, Outcome, PaymentId, Position, Reference,
    Refusal, Request, Sender, Time, Transfer,
};

use crate::payment::{Beginning, Kind, Party, Payment, Status};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// It begins and ends in this entry.
    Whole(Payment),
    /// A hold is placed, or a payment is queued.
    Begins(Payment),
    /// The hold that it names ends so.
    EndsHold(Payment),
    /// The payment that was queued at this position settles so.
    Nets(Position, Payment),
    /// The payment that was queued at `queued` is cancelled.
    Cancels { queued: Position, position: Position, time: Time, date: Date },
}

impl Step {
    pub fn payment_mut(&mut self) -> Option<&mut Payment> {
        match self {
            Self::Whole(it) | Self::Begins(it) | Self::EndsHold(it) | Self::Nets(_, it) => Some(it),
            Self::Cancels { .. } => None,
        }
    }
}

/// Adds the steps of an entry that has this business date.
pub fn add_steps(entry: &Entry, date: Date, steps: &mut Vec<Step>) {
    let maker = Maker { entry, date };
    let reason = entry.request().and_then(|(request, _)| request.details()?.reason);
    for movement in entry.movements() {
        steps.extend(maker.of_movement(movement, reason.clone()));
    }
    match entry.request() {
        Some((request, Outcome::Done)) if request.transfer_count() == 0 => {
            maker.add_queueing(request, reason, steps)
        }
        Some((request, outcome)) if !outcome.is_done() => maker.add_refusals(request, outcome, steps),
        _ => {}
    }
}

/// Who pays whom how much, and under which reference.
type Terms = (Option<AccountId>, Option<AccountId>, u64, Option<Reference>);

fn terms(Transfer { from, to, amount, reference }: Transfer) -> Terms {
    (Some(from), Some(to), amount, Some(reference))
}

struct Maker<'a> {
    entry: &'a Entry,
    date: Date,
}

impl Maker<'_> {
    /// A payment that begins and ends in this entry.
    fn payment(&self, index: u32, kind: Kind, status: Status, terms: Terms) -> Payment {
        let (&Entry { position, time, .. }, (from, to, minor_units, reference)) = (self.entry, terms);
        let sender = self.entry.request().and_then(|(request, _)| match request.id().sender {
            Sender::Client(client) => Some(client),
            _ => None,
        });
        Payment {
            id: PaymentId { position, index },
            date: self.date,
            kind,
            status,
            reason: None,
            reference,
            minor_units,
            unit: None,
            payer: Party { account: from, bank: None },
            payee: Party { account: to, bank: None },
            began: Some(Beginning { position, time, sender }),
            ended_at: Some(time),
            expires_at: None,
            lapses_at: None,
            hold: None,
            original: None,
        }
    }

    fn of_movement(&self, movement: Movement, reason: Option<String>) -> Option<Step> {
        let Movement { kind, from, to, amount, reference, hold, original, index } = movement;
        let made = |kind, status| Payment {
            reason,
            hold,
            original,
            ..self.payment(index, kind, status, (from, to, amount, reference))
        };
        let expires_at = || match self.entry.request() {
            Some((_, Outcome::Held { expires, .. })) => Some(*expires),
            Some((_, Outcome::Resolved(hold))) => Some(hold.expires),
            _ => self.entry.content.expired().map(|hold| hold.expires),
        };
        let ending = |payment| Step::EndsHold(Payment { began: None, expires_at: expires_at(), ..payment });
        Some(match kind {
            MovementKind::Transfer if hold.is_some() => Step::Whole(made(Kind::Exchange, Status::Settled)),
            MovementKind::Transfer => Step::Whole(made(Kind::Transfer, Status::Settled)),
            MovementKind::Return => Step::Whole(made(Kind::Return, Status::Settled)),
            MovementKind::Issue => Step::Whole(made(Kind::Issue, Status::Settled)),
            MovementKind::Redeem => Step::Whole(made(Kind::Redeem, Status::Settled)),
            MovementKind::Bond => Step::Whole(made(Kind::Bond, Status::Settled)),
            MovementKind::Withdraw => Step::Whole(made(Kind::Withdraw, Status::Settled)),
            MovementKind::Message => Step::Whole(made(Kind::Message, Status::Delivered)),
            MovementKind::Hold => Step::Begins(Payment {
                ended_at: None,
                expires_at: expires_at(),
                ..made(Kind::Hold, Status::Held)
            }),
            MovementKind::Accept => ending(made(Kind::Hold, Status::Settled)),
            MovementKind::Reject => ending(made(Kind::Hold, Status::Rejected)),
            MovementKind::Expire => ending(made(Kind::Hold, Status::Expired)),
            // A set's steps come from its request, which is then decoded once and not for each of its payments.
            MovementKind::NetCredit | MovementKind::NetDebit => return None,
        })
    }

    fn add_queueing(&self, request: &Request, reason: Option<String>, steps: &mut Vec<Step>) {
        let Entry { position, time, .. } = *self.entry;
        match request.operation() {
            Operation::Queue { transfer, seconds, .. } => {
                let longest = time + Duration::from_secs(seconds.into());
                let expires_at = request.deadline().map_or(longest, |it| it.min(longest));
                steps.push(Step::Begins(Payment {
                    reason,
                    ended_at: None,
                    expires_at: Some(expires_at),
                    // Protocol version 2 settles it even after its deadline.
                    lapses_at: Some(if request.version() > 2 { expires_at } else { longest }),
                    ..self.payment(0, Kind::Queued, Status::Queued, terms(transfer))
                }));
            }
            Operation::Unqueue { position: queued } => {
                steps.push(Step::Cancels { queued, position, time, date: self.date });
            }
            Operation::SettleNet { payments } => steps.extend((0..).zip(payments).map(|(index, queued)| {
                let settled = self.payment(index, Kind::Queued, Status::Settled, terms(queued.transfer));
                Step::Nets(queued.position, Payment { began: None, ..settled })
            })),
            _ => {}
        }
    }

    fn add_refusals(&self, request: &Request, outcome: &Outcome, steps: &mut Vec<Step>) {
        let (kind, original, asked) = match request.operation() {
            Operation::Transfers { transfers, .. } => {
                (Kind::Transfer, None, transfers.into_iter().map(terms).collect())
            }
            Operation::Hold { transfer, .. } => (Kind::Hold, None, vec![terms(transfer)]),
            Operation::Queue { transfer, .. } => (Kind::Queued, None, vec![terms(transfer)]),
            Operation::Return { transfer, original } => (Kind::Return, Some(original), vec![terms(transfer)]),
            Operation::Issue { to, amount, reference } => {
                (Kind::Issue, None, vec![(None, Some(to), amount, Some(reference))])
            }
            Operation::Redeem { from, amount, reference } => {
                (Kind::Redeem, None, vec![(Some(from), None, amount, Some(reference))])
            }
            _ => return,
        };
        let refused: Vec<(u32, Refusal)> = match outcome {
            Outcome::Refused(why) | Outcome::BatchRefused(_, why) => {
                (0..asked.len() as u32).map(|nth| (nth, *why)).collect()
            }
            Outcome::PartlyRefused(refused) => refused.clone(),
            _ => return,
        };
        for (index, why) in refused.into_iter().filter(|&(_, why)| is_about_the_payment(why)) {
            let payment = self.payment(index, kind, Status::Refused, asked[index as usize]);
            let reason = serde_json::to_value(why).ok().and_then(|name| name.as_str().map(String::from));
            steps.push(Step::Whole(Payment { reason, original, ..payment }));
        }
    }
}

/// The others only say that a request was a repeat, or is to be signed again. Its payment has a row elsewhere.
fn is_about_the_payment(why: Refusal) -> bool {
    !matches!(why, Refusal::KeyInUse | Refusal::Behind | Refusal::KeysMoved | Refusal::TooManyKeyBooks)
}

#[cfg(test)]
pub mod tests {
    use epochal_protocol::{ClientId, Content, Epoch, NetworkId, RequestId, SecretKey, Sequence};

    use super::*;

    pub const TRANSFER: Transfer =
        Transfer { from: AccountId(1), to: AccountId(2), amount: 250, reference: Reference([7; 16]) };

    /// The steps of an entry that is made at the second with the number of its position.
    pub fn steps_of(position: u64, operation: &Operation, outcome: Outcome) -> Vec<Step> {
        let id = RequestId { sender: Sender::Client(ClientId(3)), sequence: Sequence(position) };
        let request = Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[1; 32]), id, operation).unwrap();
        let (time, content) = (Time(position * 1_000_000), Content::Request { request, outcome });
        let mut steps = Vec::new();
        add_steps(
            &Entry { position: Position(position), epoch: Epoch(1), time, content },
            Date(0),
            &mut steps,
        );
        steps
    }

    fn outcomes(all_or_nothing: bool, outcome: Outcome) -> Vec<(u32, &'static str, Option<String>)> {
        let batch = Operation::Transfers { all_or_nothing, transfers: vec![TRANSFER; 3] };
        let told =
            |mut step: Step| step.payment_mut().map(|it| (it.id.index, it.status.name(), it.reason.take()));
        steps_of(1, &batch, outcome).into_iter().filter_map(told).collect()
    }

    #[test]
    fn each_transfer_of_a_batch_has_its_own_outcome_and_a_repeat_has_no_row() {
        let poor = || Some("insufficient_funds".to_owned());
        let partly = Outcome::PartlyRefused(vec![(0, Refusal::KeyInUse), (2, Refusal::InsufficientFunds)]);
        assert_eq!(outcomes(false, partly), [(1, "settled", None), (2, "refused", poor())]);
        let wholly = Outcome::BatchRefused(1, Refusal::InsufficientFunds);
        assert_eq!(outcomes(true, wholly), [0, 1, 2].map(|index| (index, "refused", poor())));
        assert_eq!(outcomes(false, Outcome::Repeated { first: Sequence(0) }), []);
        assert_eq!(outcomes(false, Outcome::Refused(Refusal::Behind)), []);
    }
}
