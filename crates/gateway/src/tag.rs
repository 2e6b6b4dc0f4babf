//! The *tag*: a hash of an idempotency key that every request for that key carries. The ledger runs only the first request with a tag.
//!
//! | Bytes of the tag | What they hash |
//! |---|---|
//! | 0 to 3, and 8 to 11 | The key alone |
//! | 4 to 7, and 14 bits from 12 on | The key and its owner |
//!
//! The last 18 bits are zero. Release 486dc0ef signed no tag, but put the first half in a request's nonce and the other 46 bits in a
//! deadline that means none. So the import can [give such a request its tag](Trailer::old_tags) without knowing its key.
//!
//! No secret goes into a tag, since none would outlast both the store and the signing key. Nor does any part of the order, so a tag
//! confirms no guess at sealed details. The ledger keeps tags for good, so nothing here may ever change.

use borsh::BorshSerialize;
use epochal_client::reference_of;
use epochal_protocol::{KeyTag, NetworkId, Operation, Reference, Request, Sender, Time, codec};

use crate::store::keys::{Key, Table};

/// A key that begins with this belongs to all the callers. No HTTP header can hold it.
pub const SHARED: char = '\0';
/// What follows [`SHARED`] in the key of an ISO 20022 acceptance.
pub const ACCEPTANCES: &str = "iso20022/accept/";
/// The same for the rejection of a hold whose message is false.
pub const WITHHOLDINGS: &str = "iso20022/withhold/";
/// These begin the shared keys that are made from the numbers of holds, which each network counts anew.
const BY_HOLD: [&str; 3] = [ACCEPTANCES, WITHHOLDINGS, "iso20022/say/"];

/// The code with which a caller ends a key that it calls off.
pub const CALLED_OFF: u8 = u8::MAX;

/// The start of the year 9000, in microseconds. A deadline from then on means none.
pub const FAR: u64 = 221_845_392_000_000_000;
const OWNER_BITS: u32 = 14;
const DEADLINE_BITS: u32 = 32 + OWNER_BITS;
/// The nonce of a fence whose signer shows the key of each order.
const FENCE_NONCE: Half = *b"gateway2";

/// The deadlines of questions begin at these. All are before the year 2006.
const CURIOUS: u64 = 1 << 48;
const NAMED: u64 = 1 << 49;
const QUESTIONS_PER_NAME: u64 = 1 << 26;

type Half = [u8; 8];

/// Tells one store of a client from another. It has 23 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreName(u32);

impl StoreName {
    pub fn of(identity: &impl BorshSerialize) -> Self {
        Self(u32::from_be_bytes(digest(identity)) % (NAMED / QUESTIONS_PER_NAME) as u32)
    }
}

/// What a question says of its gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    /// It is of release 0.4.0, which did not say.
    Unknown,
    /// It will deny no key.
    Curious,
    /// It has this store.
    Store(StoreName),
}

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

/// What follows a request's operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trailer {
    pub deadline: Time,
    pub tag: KeyTag,
}

impl Trailer {
    /// That of a request, if it has one tag.
    pub fn of(request: &Request) -> Option<Self> {
        Some(Self { deadline: request.deadline()?, tag: lone_tag(request)? })
    }

    /// That of a void which only asks whether a tag is used, since it is late. No two are alike, so none gets an earlier one's receipt.
    ///
    /// A claim, and a question whose answer may deny a key, name their gateway's store. The deadline's top bits say which it is.
    pub fn asking(tag: KeyTag, store: Option<StoreName>) -> Self {
        let deadline = match store {
            None => CURIOUS + random() % CURIOUS,
            Some(StoreName(name)) => {
                NAMED + u64::from(name) * QUESTIONS_PER_NAME + random() % QUESTIONS_PER_NAME
            }
        };
        Self { deadline: Time(deadline), tag }
    }

    /// Who asks, if a void with this trailer is a question.
    pub fn asker(self) -> Option<Asker> {
        match self.deadline.0 {
            ..CURIOUS => Some(Asker::Unknown),
            CURIOUS..NAMED => Some(Asker::Curious),
            named if named < 2 * NAMED => {
                Some(Asker::Store(StoreName(((named - NAMED) / QUESTIONS_PER_NAME) as u32)))
            }
            _ => None,
        }
    }

    /// What a request of release 486dc0ef shows of its key's tag: the whole of it, the [short](Tag::short) one, or either.
    pub fn old_tags(request: &Request) -> (Option<KeyTag>, Option<KeyTag>) {
        let (Some(nonce), Some(Time(deadline))) = (request.nonce(), request.deadline()) else {
            return (None, None);
        };
        // A call-off cannot be told from an order whose deadline was before 1973.
        let rest = deadline.checked_sub(FAR).or((deadline >> DEADLINE_BITS == 0).then_some(deadline));
        (rest.map(|rest| whole(nonce, rest)), (deadline < FAR).then(|| short(nonce)))
    }
}

/// Where the order with a key is stored. A shared key's owner is empty, and no owner has a zero byte.
pub fn place_of(owner: &str, key: &[u8]) -> Key {
    Table::Orders.key(&[owner.as_bytes(), &[0], key])
}

/// The owner and the key, if the place is that of an order.
pub fn parts_of(place: &[u8]) -> Option<(&str, &str)> {
    str::from_utf8(place.strip_prefix(&[Table::Orders as u8])?).ok()?.split_once('\0')
}

/// The reference of an order that names none.
pub fn default_reference(sender: Sender, owner: &str, key: &str) -> Reference {
    reference_of(&format!("{sender}\0{owner}\0{key}"))
}

/// The tag under which a request of release 02233261 is imported if its key is lost. Its reference may follow from that key.
pub fn tag_of_reference(reference: Reference) -> KeyTag {
    KeyTag(digest(&("epochal gateway reference", reference)))
}

/// Makes the tags of one client in one network.
#[derive(Clone, Copy)]
pub struct Tags {
    pub sender: Sender,
    pub network: NetworkId,
}

impl Tags {
    pub fn of(self, owner: &str, key: &str) -> Tag {
        let hash = |owner: Option<&str>| {
            u64::from_be_bytes(digest(&("epochal gateway tag", self.sender, key, owner)))
        };
        let (alone, owned, low) = (hash(None), hash(Some(owner)), u64::from(u32::MAX));
        let nonce = (alone & !low | owned & low).to_be_bytes();
        let rest = (alone & low) << OWNER_BITS | owned >> (64 - OWNER_BITS);
        let is_by_hold =
            key.strip_prefix(SHARED).is_some_and(|key| BY_HOLD.iter().any(|start| key.starts_with(start)));
        let tag = whole(nonce, rest);
        Tag { nonce, rest, whole: if is_by_hold { self.localise(tag) } else { tag } }
    }

    /// The tag of what is stored in a place, if that is an order.
    pub fn at(self, place: &[u8]) -> Option<Tag> {
        parts_of(place).map(|(owner, key)| self.of(owner, key))
    }

    /// Makes a tag this network's own, so that an export leaves its key free.
    pub fn localise(self, KeyTag(mut tag): KeyTag) -> KeyTag {
        let mask: Half = digest(&("epochal gateway network", self.network));
        tag[8..].iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        KeyTag(tag)
    }
}

/// The hashes of one key.
#[derive(Clone, Copy, Debug)]
pub struct Tag {
    nonce: Half,
    /// The bits for a deadline that means none.
    rest: u64,
    /// What the ledger keeps.
    pub whole: KeyTag,
}

impl Tag {
    /// The tag under which an order of release 486dc0ef is imported if it had a deadline of its own and its key is lost.
    pub fn short(self) -> KeyTag {
        short(self.nonce)
    }

    /// The part of the tag's first half that is the same for every owner of the key.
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
        Trailer { deadline: Time(deadline), tag: self.whole }
    }

    /// What a request does with this key, if it has this tag or is release 486dc0ef's for the key.
    pub fn purpose_of(self, request: &Request) -> Option<Purpose> {
        let is_own = match lone_tag(request) {
            Some(tag) => tag == self.whole,
            None => request.nonce()? == self.nonce && self.fits_deadline(request.deadline()?, 0),
        };
        is_own.then(|| self.read(request, 0))?
    }

    /// The same, whoever owns the key.
    pub fn purpose_for_any_owner(self, request: &Request) -> Option<Purpose> {
        let fits = match lone_tag(request) {
            Some(tag) => tag.0[8..12] == self.whole.0[8..12],
            None => self.fits_deadline(request.deadline()?, OWNER_BITS),
        };
        (fits && prefix_of(request)? == self.prefix()).then(|| self.read(request, OWNER_BITS))?
    }

    /// A deadline that means something fits any key.
    fn fits_deadline(self, Time(deadline): Time, ignored_bits: u32) -> bool {
        deadline.checked_sub(FAR).is_none_or(|bits| self.is_rest(bits % (1 << DEADLINE_BITS), ignored_bits))
    }

    fn is_rest(self, bits: u64, ignored_bits: u32) -> bool {
        bits >> ignored_bits == self.rest >> ignored_bits
    }

    fn read(self, request: &Request, ignored_bits: u32) -> Option<Purpose> {
        let deadline = request.deadline()?;
        match deadline.0.checked_sub(FAR) {
            None if self.is_rest(deadline.0, ignored_bits) => Some(Purpose::CallOff),
            None => Some(Purpose::Order(Some(deadline))),
            Some(bits) if request.operation() == Operation::Void => {
                u8::try_from(bits >> DEADLINE_BITS).ok().map(Purpose::End)
            }
            Some(_) => Some(Purpose::Order(None)),
        }
    }
}

/// A request's tag if it has just one, whether that is permanent or for the key book.
pub fn lone_tag(request: &Request) -> Option<KeyTag> {
    let mut tags = request.tags();
    tags.next().filter(|_| tags.next().is_none())
}

/// The first bytes of a value's hash.
pub fn digest<const N: usize>(value: &impl BorshSerialize) -> [u8; N] {
    *blake3::hash(&codec::encode(value)).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

fn join(first: Half, second: Half) -> KeyTag {
    KeyTag([first, second].as_flattened().try_into().expect("two halves make a tag"))
}

fn whole(nonce: Half, rest: u64) -> KeyTag {
    join(nonce, (rest << (64 - DEADLINE_BITS)).to_be_bytes())
}

fn short(nonce: Half) -> KeyTag {
    join(nonce, [u8::MAX; _])
}

/// A fence's deadline and nonce. The deadline is random, so that no two fences have the same bytes.
pub fn fence_trailer() -> (Time, Half) {
    (Time(FAR + (random() >> 10)), FENCE_NONCE)
}

pub fn random() -> u64 {
    getrandom::u64().expect("the operating system has randomness")
}

/// Whether a fence's signer shows the key of each order, as release 02233261 did not.
pub fn promises_tags(fence: &Request) -> bool {
    fence.nonce() == Some(FENCE_NONCE)
}

/// The [prefix](Tag::prefix) of the tag that a request may have.
pub fn prefix_of(request: &Request) -> Option<[u8; 4]> {
    request.nonce().map(prefix)
}

fn prefix([a, b, c, d, ..]: Half) -> [u8; 4] {
    [a, b, c, d]
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{ClientId, HoldId, PublicKey, RequestId, Sequence, Signature};

    use super::*;

    const TAGS: Tags = Tags { sender: Sender::Client(ClientId(7)), network: NetworkId::ZERO };
    const REJECT: Operation = Operation::Reject { hold: HoldId(1) };

    /// The request as it is signed today, and as release 486dc0ef signed it.
    fn both_forms(tag: Tag, purpose: Purpose, operation: &Operation) -> [Request; 2] {
        let (id, deadline) =
            (RequestId { sender: TAGS.sender, sequence: Sequence(1) }, tag.trailer(purpose).deadline);
        [
            Request::body_with_tag(id, operation, deadline, tag.whole),
            Request::body_with_nonce(id, operation, deadline, tag.nonce),
        ]
        .map(|body| Request::assemble(PublicKey::ZERO, &body, Signature::ZERO).unwrap())
    }

    #[test]
    fn each_purpose_is_read_back_under_its_own_key_and_owner_only() {
        let [own, neighbour, other] = [("a", "k"), ("b", "k"), ("a", "l")].map(|(o, k)| TAGS.of(o, k));
        for (purpose, operation) in [
            (Purpose::order(None), &REJECT),
            (Purpose::order(Some(Time(1))), &REJECT),
            (Purpose::order(Some(Time(FAR + 1))), &REJECT),
            (Purpose::CallOff, &REJECT),
            (Purpose::End(0), &Operation::Void),
            (Purpose::End(255), &Operation::Void),
        ] {
            for request in both_forms(own, purpose, operation) {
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
    }

    #[test]
    fn an_old_request_shows_its_whole_tag_unless_it_has_a_deadline_of_its_own() {
        let tag = TAGS.of("a", "k");
        let shown = |purpose, operation| Trailer::old_tags(&both_forms(tag, purpose, operation)[1]);
        assert_eq!(shown(Purpose::Order(None), &REJECT), (Some(tag.whole), None));
        assert_eq!(shown(Purpose::End(255), &Operation::Void), (Some(tag.whole), None));
        assert_eq!(shown(Purpose::CallOff, &REJECT).0, Some(tag.whole));
        assert_eq!(shown(Purpose::Order(Some(Time(FAR - 1))), &REJECT), (None, Some(tag.short())));
    }

    #[test]
    fn only_a_shared_key_that_is_made_from_a_holds_number_has_another_tag_in_the_next_network() {
        let next = Tags { network: NetworkId([1; 32]), ..TAGS };
        let differs = |owner, key: &str| TAGS.of(owner, key).whole != next.of(owner, key).whole;
        for start in BY_HOLD {
            assert!(differs("", &format!("{SHARED}{start}1")) && !differs("a", &format!("{start}1")));
        }
        assert!(!differs("", "\0iso20022/pay/1"));
    }

    #[test]
    fn a_question_is_long_past_and_says_which_store_may_deny_its_key() {
        for name in (0..1000).map(|nth: u32| StoreName::of(&nth)) {
            let [named, curious] = [Some(name), None].map(|store| Trailer::asking(KeyTag::ZERO, store));
            assert_eq!([named.asker(), curious.asker()], [Some(Asker::Store(name)), Some(Asker::Curious)]);
            assert!(named.deadline < Time(1_136_073_600_000_000));
        }
        assert_eq!(
            Trailer { deadline: Time(u64::MAX >> 16), tag: KeyTag::ZERO }.asker(),
            Some(Asker::Unknown)
        );
        assert_eq!(TAGS.of("a", "k").trailer(Purpose::End(CALLED_OFF)).asker(), None);
    }

    /// Ledgers hold tags for good, so a change here would free every key.
    #[test]
    fn a_tag_has_the_bits_that_it_always_had() {
        let tag = TAGS.of("a", "k");
        assert_eq!(tag.trailer(Purpose::CallOff).deadline, Time(15_428_725_360_550));
        let by_hold = TAGS.of("", "\0iso20022/accept/1").whole;
        assert_eq!(
            [tag.whole, tag.short(), by_hold, tag_of_reference(Reference([1; _]))].map(|it| it.to_string()),
            [
                "e7b046108b633c3438211ec71e980000",
                "e7b046108b633c34ffffffffffffffff",
                "c62ef091cbc51f502de01380c43354f9",
                "c199b20f0dce36562e1a9c24166303d5"
            ]
        );
    }
}
