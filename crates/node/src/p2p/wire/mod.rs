//! The wire versions that this build speaks, and how each of them encodes a [`Message`](epochal_replica::Message).
//!
//! The replica knows only today's messages. A link to a node of the release before speaks that release's version, and
//! its messages are translated here, so a network can be upgraded one validator at a time. `docs/compatibility.md` says
//! how to change a message.

#[cfg(any(test, feature = "next-wire"))]
mod next;
mod version;

use self::version::CURRENT;
pub use self::version::WireVersion;

/// The versions that this build speaks, oldest first. The first release, whose validators had no cosigners, spoke 6.
#[cfg(not(feature = "next-wire"))]
pub const WIRE_VERSIONS: &[WireVersion] = &[CURRENT];
/// The versions that this build speaks, oldest first.
#[cfg(feature = "next-wire")]
pub const WIRE_VERSIONS: &[WireVersion] = &[CURRENT, next::NEXT];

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
