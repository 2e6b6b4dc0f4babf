//! A wire version that will never be released. The feature `next-wire` builds a node that prefers it, with which
//! `release/upgrade` rehearses a rolling upgrade.
//!
//! A message's tag is two bytes wide here. No message of one version therefore decodes in the other, whatever the
//! messages are, and a single frame in the wrong version costs its link.

use epochal_protocol::codec::{self, Malformed};

use super::version::{CURRENT, WireVersion};
use crate::p2p::Frame;

/// The first byte of the wider tag. No message has it for its tag in [`CURRENT`].
const WIDE_TAG: u8 = 0xff;

/// The version after [`CURRENT`].
pub const NEXT: WireVersion = WireVersion {
    number: CURRENT.number + 1,
    encode: |message| Some(Frame::of(&(WIDE_TAG, message))),
    decode: |bytes| match bytes {
        [WIDE_TAG, rest @ ..] => codec::decode(rest),
        _ => Err(Malformed("its tag is of another wire version".into())),
    },
};

#[test]
fn each_version_reads_only_its_own_frames() {
    let message = epochal_replica::Message::FetchCheckpoints { from: epochal_protocol::Epoch(1), limit: 2 };
    for writer in [CURRENT, NEXT] {
        let frame = (writer.encode)(&message).unwrap();
        for reader in [CURRENT, NEXT] {
            assert_eq!((reader.decode)(frame.body()).is_ok(), reader.number == writer.number);
        }
    }
}
