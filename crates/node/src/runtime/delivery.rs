//! What waits in a stream's mailbox. Each item keeps its calls' credit until the stream has taken it.

use epochal_api::receipt_batch::Group;
use epochal_flow::CreditCharge;
use epochal_protocol::AccountId;
use epochal_replica::Reply;
use tokio::time::Instant;

/// The answer to one call of a stream, or to several.
pub enum Delivery {
    /// It is boxed, since it is far larger than the other.
    Reply(Box<Labelled>),
    /// Only a stream of batches of submissions gets these.
    Receipts(Proved),
}

/// What is needed of a streamed call to build its response.
#[derive(Clone, Copy, Default)]
pub struct Label {
    /// The caller's tag, which the response echoes.
    pub tag: u64,
    /// For a balance read, the account.
    pub account: AccountId,
}

/// The replica's reply to one call.
pub struct Labelled {
    /// Which call it answers.
    pub label: Label,
    /// When that call was read.
    pub read_at: Instant,
    /// The reply.
    pub reply: Reply,
    pub(super) _charge: Option<CreditCharge>,
}

/// Receipts under one certificate.
pub struct Proved {
    /// They are encoded already.
    pub group: Group,
    /// When their calls were read, and how many each time.
    pub read_at: Vec<(Instant, usize)>,
    pub(super) _charge: CreditCharge,
}

impl Delivery {
    /// How many calls it answers.
    pub fn calls(&self) -> usize {
        match self {
            Self::Reply(_) => 1,
            Self::Receipts(proved) => proved.group.tags.len(),
        }
    }
}
