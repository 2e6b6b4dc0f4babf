//! What the checker is given. Times ending in `_us` are microseconds from [`History::zero`].

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{
    AccountId, CertifiedCheckpoint, Checkpoint, ClientId, Epoch, Outcome, Position, PublicKey, Sequence, Time,
};

use crate::{Export, Log};

pub struct History {
    /// The accounts at genesis, numbered from 0, all in one currency.
    pub opening: Vec<Accounts>,
    pub genesis: Checkpoint,
    /// Those after genesis, in order.
    pub checkpoints: Vec<CertifiedCheckpoint>,
    /// One full copy, against which everything else is held.
    pub log: Log,
    pub exports: Vec<Export>,
    /// Every transfer of every client that appears here at all.
    pub transfers: Vec<Offer>,
    pub resends: Vec<Resend>,
    pub reads: Vec<Read>,
    /// Balances read back once the load had ended.
    pub audit: Vec<Reading>,
    /// In time order.
    pub faults: Vec<(i64, Fault)>,
    /// There were faults that are not listed, so a quorum is known to be up only at the end.
    pub unlisted_faults: bool,
    pub zero: Time,
    /// When the clients stopped waiting.
    pub end_us: i64,
}

/// Consecutive accounts, of which the i-th belongs to client `first_owner + i % owners`.
#[derive(Clone, Copy, Debug)]
pub struct Accounts {
    pub count: u64,
    pub balance: u64,
    pub first_owner: ClientId,
    pub owners: u32,
}

/// A transfer that a client offered.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub client: ClientId,
    pub sequence: Sequence,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
    pub due_us: i64,
    pub retries: u32,
    pub fate: Fate,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Fate {
    Certified(Certified),
    /// The last that the client heard was a request to retry.
    PutOff,
    Unanswered,
    /// The load generator came to it only after the run had ended.
    Unsent,
}

/// What a verified receipt said, and when its client held it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Certified {
    pub done_us: i64,
    pub epoch: Epoch,
    pub position: Position,
    pub outcome: Outcome,
}

impl Offer {
    pub fn receipt(&self) -> Option<&Certified> {
        match &self.fate {
            Fate::Certified(receipt) => Some(receipt),
            Fate::PutOff | Fate::Unanswered | Fate::Unsent => None,
        }
    }
}

/// The receipt for a transfer that was sent again, byte for byte.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Resend {
    pub client: ClientId,
    pub sequence: Sequence,
    pub receipt: Certified,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Read {
    pub client: ClientId,
    pub sent_us: i64,
    pub done_us: i64,
    pub reading: Reading,
}

/// An account's balance after the entry at `position`; nothing if there was no such account.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Reading {
    pub account: AccountId,
    pub epoch: Epoch,
    pub position: Position,
    pub balance: Option<u64>,
}

/// A change in who can vote, and who can hear whom. Validators go by their node keys.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Fault {
    Down(PublicKey),
    Up(PublicKey),
    /// It cannot vote until a new voting key of its own is seated.
    LostKeys(PublicKey),
    Isolated(Vec<PublicKey>),
    Healed,
    /// Down, of its own accord.
    Crashed {
        node: PublicKey,
        how: String,
    },
}

impl History {
    /// A moment of the ledger's time, on the clients' clock.
    pub fn micros(&self, time: Time) -> i64 {
        time.0.wrapping_sub(self.zero.0).cast_signed()
    }

    /// Genesis, and the checkpoints after it.
    pub fn chain(&self) -> impl Iterator<Item = &Checkpoint> {
        std::iter::once(&self.genesis).chain(self.checkpoints.iter().map(|certified| &certified.checkpoint))
    }
}
