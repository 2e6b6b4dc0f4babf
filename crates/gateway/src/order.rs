//! What a caller asks the gateway to sign, and what came of it.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{
    AccountId, ClientId, Currency, HoldId, Operation, PaymentId, Position, Reference, Refusal, RequestId,
    Time, Transfer, UNTIL_DEADLINE,
};

/// An amount in a currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Money {
    /// Such as cents.
    pub minor_units: u64,
    /// It must be the paying account's.
    pub currency: Currency,
}

/// Whom an order addresses.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Payee {
    /// That account.
    Account(AccountId),
    /// The settlement account, in the payer's currency, of the bank with this BIC of 8 or 11 characters.
    Bic(String),
}

/// What an order does. A reference that is left out follows from the idempotency key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
#[allow(missing_docs, reason = "the fields are those of the ledger's operations")]
pub enum Action {
    /// Makes a transfer.
    Pay { from: AccountId, to: Payee, money: Money, reference: Option<Reference> },
    /// Sets money aside for the payee to accept or reject within so many seconds, or else [`UNTIL_DEADLINE`].
    Hold { from: AccountId, to: Payee, money: Money, reference: Option<Reference>, seconds: u32 },
    /// Settles an incoming hold.
    Accept { hold: HoldId },
    /// Gives an incoming hold back.
    Reject { hold: HoldId },
    /// Pays back part of an incoming payment, or all of it.
    Return { payment: PaymentId, money: Option<Money> },
    /// Carries a reason or details, and moves no money.
    Message { from: AccountId, to: Payee, reference: Option<Reference> },
    /// One of a treasury's.
    Treasury(Treasury),
}

impl Action {
    /// Whom it addresses, if its caller names them.
    pub(crate) fn payee(&self) -> Option<&Payee> {
        match self {
            Self::Pay { to, .. }
            | Self::Hold { to, .. }
            | Self::Message { to, .. }
            | Self::Treasury(
                Treasury::Queue { to, .. } | Treasury::Issue { to, .. } | Treasury::Approve { to, .. },
            ) => Some(to),
            _ => None,
        }
    }
}

/// What a treasury's order does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
#[allow(missing_docs, reason = "the fields are those of the ledger's operations")]
pub enum Treasury {
    /// Leaves a payment to be settled within so many seconds.
    Queue { from: AccountId, to: Payee, money: Money, reference: Option<Reference>, seconds: u32 },
    /// Takes the payment that was queued at this position out of the queue.
    Cancel { position: Position },
    /// Creates money.
    Issue { to: Payee, money: Money, reference: Option<Reference> },
    /// Destroys money.
    Redeem { from: AccountId, money: Money, reference: Option<Reference> },
    /// Lets another client make this payment within so many seconds.
    Approve {
        from: AccountId,
        to: Payee,
        money: Money,
        reference: Reference,
        spender: ClientId,
        seconds: u32,
    },
}

/// All that an idempotency key stands for. An order that differs in any field is another order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Order {
    /// What it does.
    pub action: Action,
    /// A code such as `AC04`, which every validator can read.
    pub reason: Option<String>,
    /// What the gateway seals to the two banks and the overseer.
    pub details: Option<Vec<u8>>,
    /// From this time on, the ledger can only refuse it.
    pub deadline: Option<Time>,
    /// The caller's word that it repeats none of the requests that it was told of. This alone is no part of what the key stands for.
    #[borsh(skip)]
    pub is_new: bool,
}

impl Order {
    /// The deadline of a request that carries it out by this operation.
    ///
    /// Before protocol version 4, no hold lasts until its deadline. It gets some seconds instead, and must be placed that much earlier.
    pub(crate) fn deadline_of(&self, operation: &Operation) -> Option<Time> {
        match (&self.action, operation.bare()) {
            (Action::Hold { seconds: UNTIL_DEADLINE, .. }, &Operation::Hold { seconds, .. }) => {
                self.deadline.map(|end| Time(end.0.saturating_sub(u64::from(seconds) * 1_000_000)))
            }
            _ => self.deadline,
        }
    }
}

impl From<Action> for Order {
    fn from(action: Action) -> Self {
        Self { action, reason: None, details: None, deadline: None, is_new: false }
    }
}

/// Which payments of a batch may share a request, and so an entry and a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grouping {
    /// Those to one account, so that a payee's receipt shows it nothing of other payees.
    ByPayee,
    /// Any of them.
    Mixed,
}

/// Which action an order has.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize, utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[schema(as = OrderKind)]
#[allow(missing_docs, reason = "the variants are those of `Action` and `Treasury`")]
pub enum Kind {
    Pay,
    Hold,
    Accept,
    Reject,
    Return,
    Message,
    Queue,
    Cancel,
    Issue,
    Redeem,
    Approve,
}

/// How an order stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// Its idempotency key.
    pub key: String,
    /// What it does.
    pub kind: Kind,
    /// Its accounts, amount and reference. Those of an acceptance or a rejection are the hold's.
    pub transfer: Transfer,
    /// The currency of that amount.
    pub currency: Currency,
    /// The request that carries it. While it is pending, that can change.
    pub request: RequestId,
    /// Its index in that request, which is above 0 only in a batch.
    pub index: u32,
    /// What came of it.
    pub state: State,
    /// Why it is still pending, if the gateway has been told.
    pub delay: Option<String>,
}

impl Status {
    /// Its payment and its entry, if it has put a payment into the queue.
    pub(crate) fn queued(&self) -> Option<(Transfer, Logged)> {
        match (self.kind, self.state) {
            (Kind::Queue, State::Done(logged)) => Some((self.transfer, logged)),
            _ => None,
        }
    }
}

/// What came of trying to end a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The key has this order, which stands.
    Ordered(Status),
    /// The log has the key's end, with this code. No order is ever carried out under it.
    Ended(u8),
}

/// What came of an order. All but `Pending` are certified, and final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum State {
    /// It is stored, and the gateway sends it until it has an outcome.
    Pending,
    /// It was carried out.
    Done(Logged),
    /// The ledger refused it.
    Refused(Logged, Refusal),
    /// Its caller called it off, or a void got its sequence, and the log has recorded that under its key.
    CalledOff(Logged),
}

/// The entry that decided an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Logged {
    /// Its position. A payment's id is this, with its [index](Status::index).
    pub position: Position,
    /// Its time.
    pub time: Time,
    /// The hold that it placed or resolved, and that hold's deadline.
    pub hold: Option<(HoldId, Time)>,
}

impl State {
    /// The entry that decided it, unless it is pending.
    pub fn logged(self) -> Option<Logged> {
        match self {
            Self::Pending => None,
            Self::Done(logged) | Self::Refused(logged, _) | Self::CalledOff(logged) => Some(logged),
        }
    }
}
