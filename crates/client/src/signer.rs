//! Signs one sender's requests, each under the next sequence.

use epochal_protocol::codec::Malformed;
use epochal_protocol::{NetworkId, Operation, Request, RequestId, SecretKey, Sender, Sequence, Transfer};
use parking_lot::Mutex;

/// There must be only one for a sender. Whatever it signs must be submitted, or its sequence
/// [voided](Self::void): a gap ends up blocking the sender.
#[derive(Debug)]
pub struct Signer {
    network: NetworkId,
    key: SecretKey,
    sender: Sender,
    next: Mutex<Sequence>,
}

impl Signer {
    /// `next` is one above the highest sequence in your own store of requests or, if you keep none, what
    /// [`Client::sequences`](crate::Client::sequences) says.
    pub fn new(network: NetworkId, key: SecretKey, sender: Sender, next: Sequence) -> Self {
        Self { network, key, sender, next: Mutex::new(next) }
    }

    /// An operation that no ledger could accept uses no sequence.
    pub fn sign(&self, operation: &Operation) -> Result<Request, Malformed> {
        let mut next = self.next.lock();
        let request = self.sign_at(*next, operation)?;
        *next = next.next();
        Ok(request)
    }

    pub fn transfer(&self, transfer: Transfer) -> Result<Request, Malformed> {
        self.sign(&Operation::Transfers { all_or_nothing: false, transfers: vec![transfer] })
    }

    /// Fills a gap, or races a request that is in doubt: the receipt shows which of the two got the sequence.
    pub fn void(&self, sequence: Sequence) -> Result<Request, Malformed> {
        self.sign_at(sequence, &Operation::Void)
    }

    fn sign_at(&self, sequence: Sequence, operation: &Operation) -> Result<Request, Malformed> {
        Request::sign(self.network, &self.key, RequestId { sender: self.sender, sequence }, operation)
    }
}
