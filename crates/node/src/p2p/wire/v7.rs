//! Wire version 7, which is today's without the messages that were added since, and without a timeout's share.

use epochal_consensus::ViewCertificate;
use epochal_protocol::{BareTimeout, TcTimeouts, Timeout, codec};
use epochal_replica::{Message, StateSyncAnswer, StateSyncMessage, Want};

use super::version::{CURRENT, WireVersion};
use crate::p2p::Frame;

/// The tag of [`Message::Timeout`].
const TIMEOUT: u8 = 5;

/// The version of the last release.
pub const V7: WireVersion = WireVersion {
    number: 7,
    encode: |message| match message {
        Message::OutOfReach(_)
        | Message::Timeout { timeout: Timeout { share: Some(_), .. }, .. }
        | Message::WhoStays(_)
        | Message::Staying(_)
        | Message::AskHighQc(_)
        | Message::HighQc { .. }
        | Message::FetchRemains { .. }
        | Message::Remains { .. }
        | Message::StateSync(
            StateSyncMessage::Ask { want: Want::Salvage(_), .. }
            | StateSyncMessage::Answer { answer: StateSyncAnswer::Salvage(_), .. },
        ) => None,
        Message::Timeout { timeout, high_qc } => {
            Some(Frame::of(&(TIMEOUT, BareTimeout::from(*timeout), high_qc)))
        }
        Message::Certificate(certificate) if is_summed(certificate) => None,
        Message::Report { certificates, .. } if certificates.iter().any(is_summed) => None,
        _ => (CURRENT.encode)(message),
    },
    decode: |bytes| match bytes {
        [TIMEOUT, rest @ ..] => {
            let (timeout, high_qc): (BareTimeout, _) = codec::decode(rest)?;
            Ok(Message::Timeout { timeout: timeout.into(), high_qc })
        }
        _ => (CURRENT.decode)(bytes),
    },
};

/// Whether it is a TC of protocol version 3, which no node of the last release can run.
fn is_summed(certificate: &ViewCertificate) -> bool {
    matches!(certificate, ViewCertificate::Tc(tc) if matches!(tc.timeouts, TcTimeouts::Summed(_)))
}
