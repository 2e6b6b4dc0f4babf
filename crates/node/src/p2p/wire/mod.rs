//! The wire versions that this build speaks, and how each of them encodes a [`Message`](epochal_replica::Message).
//!
//! The replica knows only today's messages. A link to a node of the release before speaks that release's version, and
//! its messages are translated here, so a network can be upgraded one validator at a time. A translation changes
//! only the envelope, since what is signed belongs to the protocol version.
//!
//! # Changing a message
//!
//! If the wire version has been raised since the last release, change the message, delete that version's fixture, and
//! go to step 3. Otherwise:
//!
//! 1. Raise `CURRENT`'s number in `version.rs`, and change the message.
//! 2. Give the last release's version a module beside it, with the old form of each message that changed, and an `encode`
//!    and a `decode` that translate. List it first in `WIRE_VERSIONS`, in place of any older one. A message that has no old
//!    form is not sent on an old link, so neither safety nor progress may depend on it until the release after.
//! 3. Run the node's tests with `EPOCHAL_BLESS=1`, which writes the new fixture. They fail unless the old version is
//!    still spoken, byte for byte.

#[cfg(any(test, feature = "next-wire"))]
mod next;
mod v9;
mod version;

use self::v9::V9;
use self::version::CURRENT;
pub use self::version::WireVersion;

/// The versions that this build speaks, oldest first.
#[cfg(not(feature = "next-wire"))]
pub const WIRE_VERSIONS: &[WireVersion] = &[V9, CURRENT];
/// The versions that this build speaks, oldest first.
#[cfg(feature = "next-wire")]
pub const WIRE_VERSIONS: &[WireVersion] = &[V9, CURRENT, next::NEXT];

/// The newest of [`WIRE_VERSIONS`].
pub const WIRE_VERSION: u16 = WIRE_VERSIONS[WIRE_VERSIONS.len() - 1].number;

impl WireVersion {
    /// The version that a link has agreed on, which is always one of [`WIRE_VERSIONS`].
    pub fn numbered(number: u16) -> &'static Self {
        WIRE_VERSIONS.iter().find(|version| version.number == number).expect("a hello offers only these")
    }
}

#[test]
fn the_versions_are_consecutive_since_a_hello_names_only_the_first_and_the_last() {
    assert!(WIRE_VERSIONS.windows(2).all(|pair| pair[0].number + 1 == pair[1].number));
}
