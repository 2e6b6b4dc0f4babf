//! What a wire version is, and the present one.

use epochal_protocol::codec::{self, Malformed};
use epochal_replica::Message;

use crate::p2p::Frame;

/// One version of the messages between peers.
#[derive(Clone, Copy)]
pub struct WireVersion {
    /// The number by which a hello names it.
    pub number: u16,
    /// Gives `None` for a message that this version has no form for. Such a message is not sent.
    pub encode: fn(&Message) -> Option<Frame>,
    /// Decodes the body of a frame, which may come from a Byzantine peer.
    pub decode: fn(&[u8]) -> Result<Message, Malformed>,
}

/// [`Message`] as it is declared. The number must rise when a release changes the framing or any message,
/// or what a message signs.
pub const CURRENT: WireVersion =
    WireVersion { number: 10, encode: |message| Some(Frame::of(message)), decode: codec::decode };
