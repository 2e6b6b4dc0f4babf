//! The *tag*: a hash of an idempotency key that every request for that key carries, so that the log says what became of the key.
//!
//! It lies in the request's nonce and, unless the order has a deadline, in a deadline that means none.
//!
//! | Field | Bits of the key alone | Bits of the key and its owner | Above those |
//! |---|---|---|---|
//! | The nonce | 32 | 32 | |
//! | The deadline | 32 | 14 | [`FAR`], plus an ending's code. A call-off has nothing, so its deadline is before 1973 |
//!
//! No secret goes into it, since none would outlast both the store and the signing key. Nor does any part of the order, so a tag
//! confirms no guess at sealed details. The request itself shows which order it carries.

use epochal_client::reference_of;
use epochal_protocol::{Operation, Reference, Request, Sender, Time, codec};

use crate::store::keys::{Key, Table};

/// The start of the year 9000, in microseconds. Every deadline with a tag is before the year 9600.
const FAR: u64 = 221_845_392_000_000_000;
const OWNER_BITS: u32 = 14;
const DEADLINE_BITS: u32 = 32 + OWNER_BITS;
/// The nonce of a fence whose signer tags all its orders.
const FENCE_NONCE: Nonce = *b"gateway2";

type Nonce = [u8; 8];
/// A request's deadline and nonce.
pub type Trailer = (Time, Nonce);

/// What a request does with its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It carries the key's order, which has this deadline.
    Order(Option<Time>),
    /// It is the key's order with a deadline long past, so that the log has the order and the ledger refuses it.
    CallOff,
    /// It is a void, and ends the key with this code.
    End(u8),
}

impl Purpose {
    /// A deadline in the years of the tags is as good as none.
    pub fn order(deadline: Option<Time>) -> Self {
        Self::Order(deadline.filter(|deadline| deadline.0 < FAR))
    }
}

/// Where the order with a key is stored. A shared key's owner is empty, and no owner has a zero byte.
pub fn place_of(owner: &str, key: &[u8]) -> Key {
    Table::Orders.key(&[owner.as_bytes(), &[0], key])
}

/// The owner and the key, unless the place is that of a proof.
pub fn parts_of(place: &[u8]) -> Option<(&str, &str)> {
    str::from_utf8(place.strip_prefix(&[Table::Orders as u8])?).ok()?.split_once('\0')
}

/// The reference of an order that names none.
pub fn default_reference(sender: Sender, owner: &str, key: &str) -> Reference {
    reference_of(&format!("{sender}\0{owner}\0{key}"))
}

#[derive(Clone, Copy, Debug)]
pub struct Tag {
    nonce: Nonce,
    /// The bits for the deadline.
    rest: u64,
}

impl Tag {
    pub fn new(sender: Sender, owner: &str, key: &str) -> Self {
        let hash = |owner: Option<&str>| {
            let hash = blake3::hash(&codec::encode(&("epochal gateway tag", sender, key, owner)));
            u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
        };
        let (alone, owned, low) = (hash(None), hash(Some(owner)), u64::from(u32::MAX));
        Self {
            nonce: (alone & !low | owned & low).to_be_bytes(),
            rest: (alone & low) << OWNER_BITS | owned >> (64 - OWNER_BITS),
        }
    }

    /// The tag of what is stored in a place. A proof has none, since it does no harm twice.
    pub fn at(sender: Sender, place: &[u8]) -> Option<Self> {
        parts_of(place.strip_prefix(&[Table::CallOffs as u8]).unwrap_or(place))
            .map(|(owner, key)| Self::new(sender, owner, key))
    }

    /// The part of the nonce that is the same for every owner of the key.
    pub fn prefix(self) -> [u8; 4] {
        prefix(self.nonce)
    }

    pub fn trailer(self, purpose: Purpose) -> Trailer {
        let deadline = match purpose {
            Purpose::Order(Some(deadline)) => deadline.0,
            Purpose::Order(None) => FAR + self.rest,
            Purpose::CallOff => self.rest,
            Purpose::End(code) => FAR + (u64::from(code) << DEADLINE_BITS | self.rest),
        };
        (Time(deadline), self.nonce)
    }

    /// What a request does with this key, if it has this tag.
    pub fn purpose_of(self, request: &Request) -> Option<Purpose> {
        self.read(request, request.nonce()? == self.nonce, 0)
    }

    /// The same, whoever owns the key.
    pub fn purpose_for_any_owner(self, request: &Request) -> Option<Purpose> {
        self.read(request, prefix_of(request)? == self.prefix(), OWNER_BITS)
    }

    fn read(self, request: &Request, has_nonce: bool, ignored_bits: u32) -> Option<Purpose> {
        let deadline = request.deadline()?;
        let is_own = |bits: u64| bits >> ignored_bits == self.rest >> ignored_bits;
        match deadline.0.checked_sub(FAR) {
            _ if !has_nonce => None,
            None if is_own(deadline.0) => Some(Purpose::CallOff),
            None => Some(Purpose::Order(Some(deadline))),
            Some(bits) if !is_own(bits % (1 << DEADLINE_BITS)) => None,
            Some(bits) if request.operation() == Operation::Void => {
                u8::try_from(bits >> DEADLINE_BITS).ok().map(Purpose::End)
            }
            Some(_) => Some(Purpose::Order(None)),
        }
    }
}

/// It is random, so that no two fences have the same bytes.
pub fn fence_trailer() -> Trailer {
    (Time(FAR + (random() >> 10)), FENCE_NONCE)
}

pub fn random() -> u64 {
    getrandom::u64().expect("the operating system has randomness")
}

/// Whether a fence's signer tags all its orders.
pub fn promises_tags(fence: &Request) -> bool {
    fence.nonce() == Some(FENCE_NONCE)
}

/// The [prefix](Tag::prefix) of the tag that a request may have.
pub fn prefix_of(request: &Request) -> Option<[u8; 4]> {
    request.nonce().map(prefix)
}

fn prefix([a, b, c, d, ..]: Nonce) -> [u8; 4] {
    [a, b, c, d]
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{ClientId, HoldId, PublicKey, RequestId, Sequence, Signature};

    use super::*;

    const SENDER: Sender = Sender::Client(ClientId(7));

    #[test]
    fn each_purpose_is_read_back_under_its_own_key_and_owner_only() {
        let [own, neighbour, other] =
            [("a", "k"), ("b", "k"), ("a", "l")].map(|(o, k)| Tag::new(SENDER, o, k));
        let reject = Operation::Reject { hold: HoldId(1) };
        for (purpose, operation) in [
            (Purpose::order(None), &reject),
            (Purpose::order(Some(Time(1))), &reject),
            (Purpose::order(Some(Time(FAR + 1))), &reject),
            (Purpose::CallOff, &reject),
            (Purpose::End(0), &Operation::Void),
            (Purpose::End(255), &Operation::Void),
        ] {
            let (id, (deadline, nonce)) =
                (RequestId { sender: SENDER, sequence: Sequence(1) }, own.trailer(purpose));
            let body = Request::body_with_nonce(id, operation, deadline, nonce);
            let request = Request::assemble(PublicKey::ZERO, &body, Signature::ZERO).unwrap();
            assert_eq!(
                [own, neighbour, other].map(|tag| tag.purpose_of(&request)),
                [Some(purpose), None, None]
            );
            assert_eq!(
                [neighbour, other].map(|tag| tag.purpose_for_any_owner(&request)),
                [Some(purpose), None]
            );
        }
    }

    /// Logs hold tags for good, so a change here would free every key.
    #[test]
    fn a_tag_has_the_bits_that_it_always_had() {
        assert_eq!(
            Tag::new(SENDER, "a", "k").trailer(Purpose::CallOff),
            (Time(15_428_725_360_550), [231, 176, 70, 16, 139, 99, 60, 52])
        );
    }
}
