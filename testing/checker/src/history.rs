//! What the checker is given. Times ending in `_us` are microseconds from [`History::zero`].

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{
    AccountId, CertifiedCheckpoint, Checkpoint, ClientId, Currency, Epoch, MemberId, Outcome, Position,
    PublicKey, Sequence, Time,
};

use crate::{Export, Log};

/// The offered transfers of a run, which may be too many for memory.
pub trait Offers: Sync {
    /// Reads them all. Any order gives the same verdict, and one that is near the log's takes the least memory.
    fn each(&self) -> impl Iterator<Item = Offer>;
}

impl Offers for Vec<Offer> {
    fn each(&self) -> impl Iterator<Item = Offer> {
        self.iter().cloned()
    }
}

/// All that was recorded of one run.
pub struct History<T = Vec<Offer>> {
    /// The accounts at genesis, numbered from 0, all in one currency.
    pub opening: Vec<Accounts>,
    /// The rest of genesis that bears on payments.
    pub terms: Terms,
    /// The checkpoint of epoch 0.
    pub genesis: Checkpoint,
    /// The checkpoints after genesis, in order.
    pub checkpoints: Vec<CertifiedCheckpoint>,
    /// One full copy of the log, with which everything else is compared.
    pub log: Log,
    /// The digests of each validator's log.
    pub exports: Vec<Export>,
    /// The transfers that were offered. If a client appears here, all of its transfers must.
    pub transfers: T,
    /// The receipts that came for transfers that were sent again.
    pub resends: Vec<Resend>,
    /// The balances that clients read during the run.
    pub reads: Vec<Read>,
    /// Balances read back once the load had ended.
    pub audit: Vec<Reading>,
    /// The faults that were injected or observed, each with its time, in order.
    pub faults: Vec<(i64, Fault)>,
    /// Whether there were faults that are not listed. A quorum is then known to be up only at the end.
    pub unlisted_faults: bool,
    /// The moment from which the clients' times are counted.
    pub zero: Time,
    /// When the clients stopped waiting.
    pub end_us: i64,
}

/// What the checker must know of genesis, beside its accounts and its committee.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// The currency of the stake and of all opening accounts. It has two decimals and no issuer, and is the only one.
    pub currency: Currency,
    /// The member of each client.
    pub client_members: Vec<MemberId>,
    /// The length of a business day. Each ends at a multiple of it.
    pub day_seconds: u64,
    /// The rules on epochs, stake and keys that the network begins with.
    pub rules: FirstRules,
}

/// The rules of genesis that the checker follows. The periods are in seconds.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct FirstRules {
    /// The length of an epoch.
    pub epoch: u64,
    /// The trusting period.
    pub trusting: u64,
    /// The unbonding period.
    pub unbonding: u64,
    /// The delay before a member's key can replace its other key.
    pub recovery: u64,
    /// The least time between rekeying closes.
    pub rekey: u64,
    /// The smallest stake that a member may ask for.
    pub min_stake: u64,
}

/// Consecutive accounts, of which the i-th belongs to client `first_owner + i % owners`.
#[derive(Clone, Copy, Debug)]
pub struct Accounts {
    /// How many accounts there are.
    pub count: u64,
    /// The opening balance of each.
    pub balance: u64,
    /// The owner of the first.
    pub first_owner: ClientId,
    /// How many consecutive clients own them in turn.
    pub owners: u32,
}

/// A transfer that a client offered.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// The sender.
    pub client: ClientId,
    /// The request's sequence.
    pub sequence: Sequence,
    /// Its place among the request's transfers, from 0.
    pub index: u32,
    /// The payer's account.
    pub from: AccountId,
    /// The payee's account.
    pub to: AccountId,
    /// The amount, in minor units.
    pub amount: u64,
    /// When the workload called for it to be sent. Latency is counted from here.
    pub due_us: i64,
    /// How many times the SDK sent it again.
    pub retries: u32,
    /// What came of it.
    pub fate: Fate,
}

/// What a client had heard of a transfer by the end of the run.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Fate {
    /// It holds a verified receipt.
    Certified(Certified),
    /// The last that the client heard was a request to retry.
    PutOff,
    /// It was sent, and no answer of any kind came.
    Unanswered,
    /// The load generator came to it only after the run had ended.
    Unsent,
}

/// What a verified receipt said, and when its client held it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Certified {
    /// When the client had verified the receipt.
    pub done_us: i64,
    /// The entry's epoch.
    pub epoch: Epoch,
    /// The entry's position.
    pub position: Position,
    /// The entry's outcome. An offer in a request that was partly refused has its own: done, or refused.
    pub outcome: Outcome,
}

impl Offer {
    /// The transfer's receipt, if it got one.
    pub fn receipt(&self) -> Option<&Certified> {
        match &self.fate {
            Fate::Certified(receipt) => Some(receipt),
            Fate::PutOff | Fate::Unanswered | Fate::Unsent => None,
        }
    }
}

/// What a request's outcome means for one of its transfers.
pub fn outcome_at(outcome: &Outcome, index: u32) -> Outcome {
    let Outcome::PartlyRefused(refused) = outcome else { return outcome.clone() };
    refused.iter().find(|(at, _)| *at == index).map_or(Outcome::Done, |&(_, why)| Outcome::Refused(why))
}

/// The receipt for a transfer that was sent again, byte for byte.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Resend {
    /// The sender.
    pub client: ClientId,
    /// The request's sequence.
    pub sequence: Sequence,
    /// What the second receipt said, which must match the first.
    pub receipt: Certified,
}

/// One read of a balance by a client.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Read {
    /// The reader.
    pub client: ClientId,
    /// When it asked. The result must be no older than anything that it had verified by then.
    pub sent_us: i64,
    /// When it had verified the result.
    pub done_us: i64,
    /// The result.
    pub reading: Reading,
}

/// A verified balance.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Reading {
    /// The account.
    pub account: AccountId,
    /// The epoch that the response reported.
    pub epoch: Epoch,
    /// The position that the response reported.
    pub position: Position,
    /// The balance after the entry at that position, or `None` if there was no such account.
    pub balance: Option<u64>,
}

/// A change in who can vote, and who can hear whom. Validators go by their node keys.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Fault {
    /// It was killed or paused.
    Down(PublicKey),
    /// It was started or resumed.
    Up(PublicKey),
    /// It cannot vote until a new voting key of its own is seated.
    LostKeys(PublicKey),
    /// These were cut off from the rest, and can still reach one another.
    Isolated(Vec<PublicKey>),
    /// Every partition ended.
    Healed,
    /// It stopped although nobody stopped it, which is a violation in itself.
    Crashed {
        /// The validator.
        node: PublicKey,
        /// What is known of how it stopped.
        how: String,
    },
}

impl<T> History<T> {
    /// Converts a block's time to microseconds from [`Self::zero`].
    pub fn micros(&self, time: Time) -> i64 {
        time.0.wrapping_sub(self.zero.0).cast_signed()
    }

    /// Genesis, and the checkpoints after it.
    pub fn chain(&self) -> impl Iterator<Item = &Checkpoint> {
        std::iter::once(&self.genesis).chain(self.checkpoints.iter().map(|certified| &certified.checkpoint))
    }
}
