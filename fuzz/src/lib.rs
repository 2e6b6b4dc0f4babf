//! What is done with arbitrary bytes, and what must hold afterwards. Beyond not panicking: whatever decodes
//! has only that one encoding, and whatever verifies is true.

pub mod answers;
pub mod certificates;
pub mod chunks;
pub mod configs;
pub mod greetings;
pub mod imports;
mod network;
pub mod peers;
pub mod requests;
pub mod texts;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::codec;

pub struct Target {
    pub name: &'static str,
    pub feed: fn(&[u8]),
    /// Sound inputs, from which mutation gets past the outer checks.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

macro_rules! targets {
    ($($name:ident),*) => {
        &[$(Target { name: stringify!($name), feed: $name::feed, seeds: $name::seeds }),*]
    };
}

pub const TARGETS: &[Target] =
    targets![requests, certificates, answers, chunks, greetings, peers, texts, configs, imports];

fn decode<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    codec::decode(bytes).ok().inspect(|value| assert_eq!(codec::encode(value), bytes, "a second encoding"))
}
