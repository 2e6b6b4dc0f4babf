//! Measures how much of what the adversary sent a replica still holds, without looking inside the replica.
//!
//! Each bulky message is delivered in a buffer that counts itself until its last reference is dropped. A block that
//! the replica has passed on still counts against it, and one that it rebuilt from shards or got second hand does not.
//!
//! A replica holds a block both encoded and decoded, and a forwarded batch only decoded. The total counts both forms.
//! Blocks and batches are also counted by themselves, so that neither can use the other's room.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use epochal_protocol::{Payload, Request};
use epochal_replica::Message;

/// Smaller buffers are not counted. They include the genuine requests, which the simulator's own history keeps.
const MIN_COUNTED_BYTES: usize = 8 << 10;

/// The bytes that one replica holds.
#[derive(Clone, Default)]
pub(super) struct Retained {
    blocks: Forms,
    forwarded: Forms,
}

#[derive(Clone, Default)]
struct Forms {
    /// Payloads as they were sent, and shards.
    encoded: Account,
    decoded: Account,
}

#[derive(Clone, Default)]
struct Account(Arc<AtomicUsize>);

struct Counted {
    bytes: Bytes,
    account: Account,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.account.0.fetch_sub(self.bytes.len(), Ordering::Relaxed);
    }
}

impl Account {
    fn bytes(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    fn count(&self, bytes: &Bytes) -> Bytes {
        self.0.fetch_add(bytes.len(), Ordering::Relaxed);
        Bytes::from_owner(Counted { bytes: bytes.clone(), account: self.clone() })
    }
}

impl Retained {
    /// In both forms together.
    pub fn bytes(&self) -> usize {
        self.block_bytes() + self.blocks.decoded.bytes() + self.forwarded_bytes()
    }

    /// Of blocks and shards, as they were sent.
    pub fn block_bytes(&self) -> usize {
        self.blocks.encoded.bytes()
    }

    /// Of forwarded batches, in both forms together.
    pub fn forwarded_bytes(&self) -> usize {
        self.forwarded.encoded.bytes() + self.forwarded.decoded.bytes()
    }

    /// The same message, counted for as long as it lives.
    pub fn count(&self, mut message: Message) -> Message {
        match &mut message {
            Message::Forward { requests, .. } | Message::Overdue(requests) => {
                self.forwarded.count_payload(requests)
            }
            Message::Block(block) => self.blocks.count_payload(&mut block.payload),
            Message::Shard(shard) if shard.bytes.len() >= MIN_COUNTED_BYTES => {
                shard.bytes = self.blocks.encoded.count(&shard.bytes);
            }
            _ => {}
        }
        message
    }
}

impl Forms {
    /// Counts both the encoding and the decoded requests, since either may outlive the other.
    fn count_payload(&self, payload: &mut Payload) {
        if payload.requests().iter().map(Request::weight).sum::<usize>() >= MIN_COUNTED_BYTES {
            let slices = Vec::from_iter(payload.requests().iter().map(|request| &request.bytes()[..]));
            let mut counted = self.decoded.count(&slices.concat().into());
            let parse =
                |slice: &&[u8]| Request::parse(counted.split_to(slice.len())).expect("it was a request");
            let decoded = Payload::new(&Vec::from_iter(slices.iter().map(parse)));
            let encoded = self.encoded.count(decoded.bytes());
            *payload = decoded.with_buffer(encoded);
        }
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{ClientId, NetworkId, Operation, RequestId, SecretKey, Sender, Sequence};

    use super::*;

    #[test]
    fn a_payloads_encoding_and_its_requests_each_count_for_as_long_as_they_live() {
        let (retained, key) = (Retained::default(), SecretKey::from_seed(&[1; 32]));
        let void = |sequence| {
            let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(sequence) };
            Request::sign(NetworkId::ZERO, &key, id, &Operation::Void).unwrap()
        };
        let mut payload = Payload::new(&Vec::from_iter((0..200).map(void)));
        retained.forwarded.count_payload(&mut payload);
        let (encoding, requests) = (payload.bytes().clone(), payload.into_requests());
        let decoded: usize = requests.iter().map(|request| request.bytes().len()).sum();
        assert_eq!(
            (retained.forwarded_bytes(), retained.bytes()),
            (encoding.len() + decoded, encoding.len() + decoded)
        );
        drop(requests);
        assert_eq!(retained.bytes(), encoding.len());
    }

    #[test]
    fn a_buffer_counts_in_full_until_its_last_slice_is_dropped() {
        let retained = Retained::default();
        let slice = retained.blocks.encoded.count(&vec![0; 1000].into()).slice(..1);
        assert_eq!((retained.bytes(), retained.block_bytes()), (1000, 1000));
        drop(slice);
        assert_eq!(retained.bytes(), 0);
    }
}
