//! What a peer shows and says before it has a link: its key, and its hello.

use epochal_node::{Build, Hello, key_in};
use epochal_protocol::codec;
use futures_util::FutureExt;

use crate::network::NETWORK;

/// An Ed25519 `SubjectPublicKeyInfo` up to the key, from RFC 8410.
const KEY_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

fn hear(bytes: &mut &[u8]) -> std::io::Result<(Hello, u16)> {
    Hello::hear(bytes, &Build::own(), NETWORK.id()).now_or_never().expect("a slice never waits")
}

pub fn feed(bytes: &[u8]) {
    if let Some(key) = key_in(bytes) {
        assert_eq!(bytes, [&KEY_PREFIX[..], &key.0].concat(), "a second encoding");
    }
    let mut rest = bytes;
    if let Ok((hello, wire)) = hear(&mut rest) {
        assert!((Build::own().oldest_wire..=Build::own().wire).contains(&wire), "a version that we lack");
        assert_eq!([&codec::encode(&hello), rest].concat(), bytes, "a second encoding, or too much was read");
        assert_eq!(bytes[52..84], NETWORK.id().0, "another network was let in");
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let hello = |channel: u8| codec::encode(&(Build::own(), NETWORK.id(), channel, 3u64, 4u64));
    vec![[&KEY_PREFIX[..], &[7; 32]].concat(), hello(0), [hello(1), vec![9; 8]].concat()]
}

#[test]
fn the_seeds_are_sound() {
    let is_hello = |mut seed: &[u8]| hear(&mut seed).is_ok();
    assert!(seeds().iter().all(|seed| key_in(seed).is_some() || is_hello(seed)));
}
