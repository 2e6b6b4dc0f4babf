//! The lie `stuff`: fills every leader's queue with the largest requests.
//!
//! Their sender does not exist, so they never get an entry, and the same ones serve in every term.

use epochal_protocol::limits::MAX_TRANSFERS;
use epochal_protocol::{
    AccountId, ClientId, NetworkId, Operation, Payload, Reference, Request, RequestId, SecretKey, Sender,
    Sequence, Transfer,
};
use epochal_replica::Message;

/// The requests in one message, which makes it 1.3 MB.
const PER_MESSAGE: u64 = 32;
/// The messages that are sent in turn. A leader ignores repeats, so together they exceed what its queue can hold.
const MESSAGES: usize = 64;

/// The messages that have been signed so far.
#[derive(Default)]
pub(crate) struct Stuffing {
    payloads: Vec<Payload>,
    sent: usize,
}

impl Stuffing {
    /// The next message for the leaders. Any key will do to sign its requests.
    pub fn next_message(&mut self, network: NetworkId, key: &SecretKey) -> Message {
        let nth = self.sent % MESSAGES;
        if nth == self.payloads.len() {
            let sequences = nth as u64 * PER_MESSAGE..(nth as u64 + 1) * PER_MESSAGE;
            let requests = Vec::from_iter(sequences.map(|sequence| largest_request(network, key, sequence)));
            self.payloads.push(Payload::new(&requests));
        }
        self.sent += 1;
        Message::Forward { requests: self.payloads[nth].clone(), light: u32::MAX }
    }
}

fn largest_request(network: NetworkId, key: &SecretKey, sequence: u64) -> Request {
    let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount: 1, reference: Reference::ZERO };
    let operation = Operation::Transfers { all_or_nothing: false, transfers: vec![transfer; MAX_TRANSFERS] };
    let id = RequestId { sender: Sender::Client(ClientId(u32::MAX)), sequence: Sequence(sequence) };
    Request::sign(network, key, id, &operation).expect("it is well formed")
}
