//! What an entry did with money. Every entry states all of it, so a receipt alone proves a movement.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    AccountId, Content, Entry, Hold, HoldId, Operation, Outcome, PaymentId, Position, Reference, Transfer,
};

/// Why money moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MovementKind {
    /// A plain transfer, or the counter-transfer of a hold.
    Transfer,
    /// A transfer that returns an earlier payment.
    Return,
    /// New money.
    Issue,
    /// Money that was destroyed.
    Redeem,
    /// A hold was placed. The payer's balance falls, and the payee's does not change yet.
    Hold,
    /// A hold was accepted. The payee's balance rises, and the payer's has fallen already.
    Accept,
    /// A hold was rejected. The payer's balance rises again.
    Reject,
    /// A hold expired. The payer's balance rises again.
    Expire,
    /// Stake was deposited.
    Bond,
    /// Stake was paid back.
    Withdraw,
    /// A message. No money moves.
    Message,
    /// A netted payment reached its payee. A set's credits all come before its debits, so no line of a statement has a
    /// balance below zero.
    NetCredit,
    /// A netted payment left its payer.
    NetDebit,
}

impl MovementKind {
    /// Its name in lower case, as in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Transfer => "transfer",
            Self::Return => "return",
            Self::Issue => "issue",
            Self::Redeem => "redeem",
            Self::Hold => "hold",
            Self::Accept => "accept",
            Self::Reject => "reject",
            Self::Expire => "expire",
            Self::Bond => "bond",
            Self::Withdraw => "withdraw",
            Self::Message => "message",
            Self::NetCredit => "net_credit",
            Self::NetDebit => "net_debit",
        }
    }
}

/// One movement of money. It is one line in the statement of each account that it names, even where it leaves
/// the balance as it was, and adds one to that account's count of postings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Movement {
    /// Why it moved.
    pub kind: MovementKind,
    /// The payer, unless the money was issued or is stake that is paid back.
    pub from: Option<AccountId>,
    /// The payee, unless the money was redeemed or bonded.
    pub to: Option<AccountId>,
    /// The amount, in minor units.
    pub amount: u64,
    /// The sender's identifier. Stake has none.
    pub reference: Option<Reference>,
    /// The hold that it is a step or a leg of.
    pub hold: Option<HoldId>,
    /// The payment that it returns.
    pub original: Option<PaymentId>,
    /// Its index in its entry, as in a [`PaymentId`]. The refused transfers of a batch count too.
    pub index: u32,
}

impl Movement {
    /// The accounts that it names, each once.
    pub fn accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        self.from.into_iter().chain(self.to.filter(|_| self.to != self.from))
    }

    /// By how much it changes the account's balance.
    pub fn change(&self, account: AccountId) -> i128 {
        let (payer, payee) = match self.kind {
            MovementKind::Hold | MovementKind::NetDebit => (-1, 0),
            MovementKind::Accept | MovementKind::NetCredit => (0, 1),
            MovementKind::Reject | MovementKind::Expire => (1, 0),
            _ => (-1, 1),
        };
        let is = |party| i128::from(party == Some(account));
        i128::from(self.amount) * (payer * is(self.from) + payee * is(self.to))
    }

    /// By how much it changes what the account has on hold.
    pub fn held_change(&self, account: AccountId) -> i128 {
        let amount = if self.from == Some(account) { i128::from(self.amount) } else { 0 };
        match self.kind {
            MovementKind::Hold => amount,
            MovementKind::Accept | MovementKind::Reject | MovementKind::Expire => -amount,
            _ => 0,
        }
    }

    fn new(kind: MovementKind, from: Option<AccountId>, to: Option<AccountId>, amount: u64) -> Self {
        Self { kind, from, to, amount, reference: None, hold: None, original: None, index: 0 }
    }

    fn of(kind: MovementKind, Transfer { from, to, amount, reference }: Transfer) -> Self {
        Self { reference: Some(reference), ..Self::new(kind, Some(from), Some(to), amount) }
    }
}

impl Entry {
    /// The movements that the entry made, in order. What was refused moved nothing.
    pub fn movements(&self) -> Vec<Movement> {
        match &self.content {
            Content::Request { request, outcome } => movements_of(request.operation(), outcome),
            Content::Expired(hold) | Content::SaltedExpired(hold, _) => {
                vec![step(MovementKind::Expire, hold.id, hold.transfer)]
            }
            Content::RollCall
            | Content::Close { .. }
            | Content::DayEnd { .. }
            | Content::DisasterRecovery => Vec::new(),
        }
    }

    /// The payment that a [`PaymentId`] with this entry's position and this index names, if it was made.
    pub fn payment(&self, index: u32) -> Option<Transfer> {
        let (request, outcome) = self.request()?;
        let is_refused = |refused: &[(u32, _)]| refused.iter().any(|(nth, _)| *nth == index);
        match (request.operation(), outcome, index) {
            (_, Outcome::PartlyRefused(refused), _) if is_refused(refused) => None,
            (Operation::Transfers { transfers, .. }, Outcome::Done | Outcome::PartlyRefused(_), _) => {
                transfers.get(index as usize).copied()
            }
            (Operation::SettleNet { payments }, Outcome::Done, _) => {
                Some(payments.get(index as usize)?.transfer)
            }
            (Operation::Return { transfer, .. }, Outcome::Done, 0) => Some(transfer),
            (Operation::Accept { .. }, Outcome::Resolved(hold), 0) => Some(hold.transfer),
            (Operation::Accept { .. }, Outcome::Resolved(hold), 1) => hold.second_leg(),
            _ => None,
        }
    }

    /// If the entry settled a set, the position at which the payment of its movement with this index was queued. The request
    /// there has the payment's reason code and sealed details.
    pub fn queued_at(&self, index: u32) -> Option<Position> {
        let (request, Outcome::Done) = self.request()? else { return None };
        let Operation::SettleNet { payments } = request.operation() else { return None };
        // The credits are followed by the debits.
        payments.iter().chain(&payments).nth(index as usize).map(|payment| payment.position)
    }

    /// The hold that the entry placed, if it placed one.
    pub fn hold_placed(&self) -> Option<Hold> {
        let (request, &Outcome::Held { hold: id, expires }) = self.request()? else { return None };
        let Operation::Hold { transfer, counter, .. } = request.operation() else { return None };
        Some(Hold { id, transfer, counter, expires })
    }
}

fn step(kind: MovementKind, hold: HoldId, transfer: Transfer) -> Movement {
    Movement { hold: Some(hold), ..Movement::of(kind, transfer) }
}

fn movements_of(operation: Operation, outcome: &Outcome) -> Vec<Movement> {
    use MovementKind as Kind;
    let nth_transfer = |(index, transfer)| Movement { index, ..Movement::of(Kind::Transfer, transfer) };
    match (operation, outcome) {
        (Operation::Transfers { transfers, .. }, Outcome::Done) => {
            (0..).zip(transfers).map(nth_transfer).collect()
        }
        (Operation::Transfers { transfers, .. }, Outcome::PartlyRefused(refused)) => {
            let is_made = |nth: &u32| refused.binary_search_by_key(nth, |(index, _)| *index).is_err();
            let made = (0..).zip(transfers).filter(|(nth, _)| is_made(nth));
            made.map(nth_transfer).collect()
        }
        (Operation::Return { transfer, original }, Outcome::Done) => {
            vec![Movement { original: Some(original), ..Movement::of(Kind::Return, transfer) }]
        }
        (Operation::Issue { to, amount, reference }, Outcome::Done) => {
            vec![Movement {
                reference: Some(reference),
                ..Movement::new(Kind::Issue, None, Some(to), amount)
            }]
        }
        (Operation::Redeem { from, amount, reference }, Outcome::Done) => {
            vec![Movement {
                reference: Some(reference),
                ..Movement::new(Kind::Redeem, Some(from), None, amount)
            }]
        }
        (Operation::Hold { transfer, .. }, Outcome::Held { hold, .. }) => {
            vec![step(Kind::Hold, *hold, transfer)]
        }
        (Operation::Accept { .. }, Outcome::Resolved(hold)) => {
            let second =
                hold.second_leg().map(|leg| Movement { index: 1, ..step(Kind::Transfer, hold.id, leg) });
            [step(Kind::Accept, hold.id, hold.transfer)].into_iter().chain(second).collect()
        }
        (Operation::Reject { .. }, Outcome::Resolved(hold)) => {
            vec![step(Kind::Reject, hold.id, hold.transfer)]
        }
        (Operation::Message { from, to, reference }, Outcome::Done) => {
            vec![Movement::of(Kind::Message, Transfer { from, to, amount: 0, reference })]
        }
        (Operation::SettleNet { payments }, Outcome::Done) => {
            let side = |kind| payments.iter().map(move |payment| Movement::of(kind, payment.transfer));
            let sides = side(Kind::NetCredit).chain(side(Kind::NetDebit));
            (0..).zip(sides).map(|(index, movement)| Movement { index, ..movement }).collect()
        }
        (Operation::SetStake { account, .. }, Outcome::Moved(amount)) => {
            vec![Movement::new(Kind::Bond, Some(account), None, *amount)]
        }
        (Operation::Withdraw { account }, Outcome::Moved(amount)) => {
            vec![Movement::new(Kind::Withdraw, None, Some(account), *amount)]
        }
        _ => Vec::new(),
    }
}
