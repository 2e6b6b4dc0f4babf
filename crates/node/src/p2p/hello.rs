//! The first message in each direction of a link, after TLS. It names the sender's build, the network and the channel.
//!
//! Its layout never changes, since it is how two builds find a wire version in common.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{NetworkId, codec};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt};

use super::channel::Channel;
use super::wire::{WIRE_VERSION, WIRE_VERSIONS};

const HELLO_BYTES: usize = 101;
const SOFTWARE_BYTES: usize = 48;

/// The release of this build. `make dist` adds the commit, as in `0.5.0+3f2b8c1e9a47`.
pub const SOFTWARE: &str = match option_env!("EPOCHAL_SOFTWARE") {
    Some(software) => software,
    None => env!("CARGO_PKG_VERSION"),
};

/// That message. Its encoding has a fixed length.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Hello {
    /// What the sender runs.
    pub(super) build: Build,
    network: NetworkId,
    /// The channel that the connection is for.
    pub(super) channel: Channel,
    /// The sender's id for the connection.
    pub(super) id: ConnectionId,
}

/// What a node says that it runs. A Byzantine one may say anything, so it decides only how messages are encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Build {
    /// The newest wire version that it speaks.
    pub wire: u16,
    /// The oldest.
    pub oldest_wire: u16,
    /// Its [`SOFTWARE`], padded with zeros.
    #[serde(serialize_with = "serialize_software")]
    software: [u8; SOFTWARE_BYTES],
}

impl Build {
    /// This build.
    pub fn own() -> Self {
        Self::new(WIRE_VERSIONS[0].number, WIRE_VERSION, SOFTWARE)
    }

    pub(super) fn new(oldest_wire: u16, wire: u16, software: &str) -> Self {
        let software = std::array::from_fn(|index| software.as_bytes().get(index).copied().unwrap_or(0));
        Self { wire, oldest_wire, software }
    }

    /// Its release, with only the characters of a version number, so that it is safe in a log or a label.
    pub fn software(&self) -> String {
        printable(&self.software)
    }

    /// The newest wire version that both speak. Either end reckons the same.
    pub fn common_wire(&self, other: &Self) -> Option<u16> {
        let newest = self.wire.min(other.wire);
        (newest >= self.oldest_wire.max(other.oldest_wire)).then_some(newest)
    }
}

fn printable(software: &[u8]) -> String {
    let is_allowed = |character: &char| character.is_ascii_alphanumeric() || ".+-".contains(*character);
    software.iter().copied().map(char::from).filter(is_allowed).collect()
}

fn serialize_software<S: serde::Serializer>(software: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&printable(software))
}

/// Identifies a connection, and orders those of one process.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct ConnectionId {
    /// A random number, chosen when the process starts.
    pub process: u64,
    /// Counts the hellos that the process has sent.
    pub serial: u64,
}

impl ConnectionId {
    /// Whether this connection replaces `other`: it is later, or comes from a process that has restarted.
    pub fn supersedes(self, other: Self) -> bool {
        self.process != other.process || self.serial > other.serial
    }
}

impl Hello {
    pub(super) fn new(build: Build, network: NetworkId, channel: Channel, id: ConnectionId) -> Self {
        Self { build, network, channel, id }
    }

    /// Reads one hello and nothing more, and returns it with the link's wire version. It fails unless the sender has a
    /// version in common with `own`, and its network is `network`.
    pub async fn hear(
        stream: &mut (impl AsyncRead + Unpin),
        own: &Build,
        network: NetworkId,
    ) -> io::Result<(Self, u16)> {
        let mut bytes = [0; HELLO_BYTES];
        stream.read_exact(&mut bytes).await?;
        let hello: Self = codec::decode(&bytes).map_err(io::Error::other)?;
        let Some(wire) = own.common_wire(&hello.build) else {
            let versions = |build: &Build| format!("{} to {}", build.oldest_wire, build.wire);
            let (software, theirs, ours) = (hello.build.software(), versions(&hello.build), versions(own));
            let flaw = format!("it runs {software}, which speaks wire versions {theirs}, and not {ours}");
            return Err(io::Error::other(flaw));
        };
        if hello.network != network {
            return Err(io::Error::other(format!("it belongs to another network, {}", hello.network)));
        }
        Ok((hello, wire))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hello_has_not_changed() {
        let (network, id) = (NetworkId([2; 32]), ConnectionId { process: 3, serial: 4 });
        let hello = codec::encode(&Hello::new(Build::new(7, 8, "1.2"), network, Channel::Bulk, id));
        let build = [&[8, 0, 7, 0][..], b"1.2", &[0; 45]].concat();
        assert_eq!(hello, [&build[..], &[2; 32], &[1], &3u64.to_le_bytes(), &4u64.to_le_bytes()].concat());
    }

    #[test]
    fn a_peer_cannot_put_markup_or_a_new_line_in_its_release() {
        let build = Build::new(1, 1, "1.0-rc+a\"}\n<b>\x1b");
        assert_eq!(build.software(), "1.0-rc+ab");
        assert_eq!(serde_json::json!(build)["software"], "1.0-rc+ab");
    }
}
