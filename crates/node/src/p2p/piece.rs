//! How streams share a link. A message goes in pieces, between which those of a more urgent stream can pass.
//!
//! Each piece has a head of four bytes: a number of 24 bits, little-endian, and then a byte that holds the head's kind in its high half
//! and the stream in its low half. Every piece but a message's last is full, so a peer cannot make many of few bytes.

use epochal_replica::streams::TrafficClass;

/// What comes next on a link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Head {
    /// Nothing. The link is idle, and still up.
    Heartbeat,
    /// The first piece of a message of this length.
    First(TrafficClass, usize),
    /// The next piece of the message that the stream has begun.
    Next(TrafficClass),
    /// The recipient may send so much more on its own stream of this class.
    Grant(TrafficClass, usize),
}

impl Head {
    pub fn encode(self) -> [u8; 4] {
        let (kind, class, number) = match self {
            Self::Heartbeat => (0, TrafficClass::Votes, 0),
            Self::First(class, length) => (1, class, length),
            Self::Next(class) => (2, class, 0),
            Self::Grant(class, bytes) => (3, class, bytes),
        };
        // The peer refuses a message that is too long for the field, as it does any that is too long.
        (kind << 28 | (class as u32) << 24 | number.min(0xff_ffff) as u32).to_le_bytes()
    }

    pub fn decode(bytes: [u8; 4]) -> Option<Self> {
        let class = *TrafficClass::ALL.get(usize::from(bytes[3] & 0xf))?;
        let number = (u32::from_le_bytes(bytes) & 0xff_ffff) as usize;
        match bytes[3] >> 4 {
            0 => Some(Self::Heartbeat),
            1 => Some(Self::First(class, number)),
            2 => Some(Self::Next(class)),
            3 => Some(Self::Grant(class, number)),
            _ => None,
        }
    }
}

#[test]
fn each_head_has_the_bytes_that_the_format_gives_it() {
    for (head, bytes) in [
        (Head::Heartbeat, [0; 4]),
        (Head::First(TrafficClass::Votes, 0x03_0201), [1, 2, 3, 0x10]),
        (Head::Next(TrafficClass::Payloads), [0, 0, 0, 0x21]),
        (Head::Grant(TrafficClass::CatchUp, 4 << 20), [0, 0, 0x40, 0x33]),
    ] {
        assert_eq!((head.encode(), Head::decode(bytes)), (bytes, Some(head)));
    }
    assert_eq!([0x14, 0x40].map(|last| Head::decode([0, 0, 0, last])), [None; 2]);
}
