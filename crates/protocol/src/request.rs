//! A signed request: the key, the sender, the sequence, the operation, an optional deadline and nonce or tags, the signature.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, Malformed};
use crate::{
    BatchVerifier, BlsSignature, Details, Endorsement, KeyOffer, NetworkId, Operation, Position, PublicKey,
    RequestVerifier, SecretKey, SeededRng, Sender, Sequence, Signature, SignedMessage, SigningDomain, Time,
    Transfer, Verified, VotingKey, compact, limits,
};

/// Names a request. The log holds at most one entry for each, except where the sender is a node.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct RequestId {
    /// In whose name the request is signed.
    pub sender: Sender,
    /// The sender's own number for the request.
    pub sequence: Sequence,
}

byte_string! {
    /// The hash of an idempotency key. The ledger executes only a sender's first request with each.
    KeyTag(16)
}

/// A well-formed request, kept as the bytes that were signed. Its signature has not necessarily been
/// verified.
#[derive(Clone, PartialEq, Eq)]
pub struct Request {
    id: RequestId,
    costly: bool,
    version: u8,
    has_details: bool,
    /// The bytes of the body that follow the operation.
    trailer_len: u16,
    transfer_count: u16,
    bytes: Bytes,
}

const KEY: usize = size_of::<PublicKey>();
const SIGNATURE: usize = size_of::<Signature>();
const DEADLINE: usize = size_of::<Time>();
const NONCE: usize = 8;
const TAG: usize = size_of::<KeyTag>();
/// What comes before the tags of a request for the key book.
const BOOKED: usize = DEADLINE + size_of::<Position>();

/// The first protocol version in which a request may have a [`KeyTag`].
pub const TAGS_FROM_VERSION: u8 = 3;

/// The first protocol version that has key books.
pub const KEY_BOOKS_FROM_VERSION: u8 = 4;

/// What a request for the key book has after its deadline.
#[derive(Clone, Copy, Debug)]
pub struct BookedKeys<'a> {
    /// Its signer has found that the book had none of its keys when the log ended here.
    pub checked_through: Position,
    tags: &'a [[u8; size_of::<KeyTag>()]],
}

impl<'a> BookedKeys<'a> {
    /// One for each transfer, or one if the request has no transfers.
    pub fn tags(self) -> impl ExactSizeIterator<Item = KeyTag> + use<'a> {
        self.tags.iter().copied().map(KeyTag)
    }
}

fn suits_a_fence(sequence: Sequence) -> bool {
    sequence.0.is_multiple_of(limits::FENCE_STEP) && sequence.0 < limits::FENCES_END
}

fn check_booked(sender: Sender, operation: &Operation, keys: usize) -> Result<(), Malformed> {
    let fits = match operation {
        Operation::Transfers { all_or_nothing, transfers } => {
            transfers.len() == keys && keys <= limits::MAX_BOOKED_KEYS && (keys == 1 || !all_or_nothing)
        }
        _ => keys == 1,
    };
    let flaw = "a request for a key book is a client's, and has one key, or one for each of up to 256 independent transfers";
    if fits && matches!(sender, Sender::Client(_)) { Ok(()) } else { Err(Malformed(flaw.into())) }
}

impl Request {
    /// Signs a request. Fails if no ledger could ever accept the operation from this sender.
    pub fn sign(
        network: NetworkId,
        key: &SecretKey,
        id: RequestId,
        operation: &Operation,
    ) -> Result<Self, Malformed> {
        Self::sign_until(network, key, id, operation, None)
    }

    /// As [`Self::sign`], with a deadline if one is given. In a block whose time is at or after it, the request
    /// is refused as [`Late`](crate::Refusal::Late).
    pub fn sign_until(
        network: NetworkId,
        key: &SecretKey,
        id: RequestId,
        operation: &Operation,
        deadline: Option<Time>,
    ) -> Result<Self, Malformed> {
        let body = Self::body_of(id, operation, deadline);
        Self::assemble(key.public(), &body, key.sign(network, SigningDomain::Request, &body))
    }

    /// As [`Self::sign_until`], for a signer other than a [`SecretKey`]. `sign` gets the framed message, and must return an
    /// Ed25519 signature on it by `key`.
    pub fn sign_with(
        network: NetworkId,
        key: PublicKey,
        id: RequestId,
        operation: &Operation,
        deadline: Option<Time>,
        sign: impl FnOnce(&[u8]) -> Signature,
    ) -> Result<Self, Malformed> {
        let body = Self::body_of(id, operation, deadline);
        Self::assemble(key, &body, sign(&SigningDomain::Request.frame(network, &body)))
    }

    /// The bytes that are signed. The deadline has no tag, so that a request without one pays nothing for it.
    pub fn body_of(id: RequestId, operation: &Operation, deadline: Option<Time>) -> Vec<u8> {
        let mut body = codec::encode(&(id, operation));
        body.extend(deadline.iter().flat_map(|deadline| deadline.0.to_le_bytes()));
        body
    }

    /// The same, with a nonce after the deadline. It means nothing, and tells like requests apart if their signatures cannot.
    pub fn body_with_nonce(
        id: RequestId,
        operation: &Operation,
        deadline: Time,
        nonce: [u8; NONCE],
    ) -> Vec<u8> {
        [&Self::body_of(id, operation, Some(deadline))[..], &nonce].concat()
    }

    /// The same, with a tag in place of the nonce.
    pub fn body_with_tag(id: RequestId, operation: &Operation, deadline: Time, tag: KeyTag) -> Vec<u8> {
        [&Self::body_of(id, operation, Some(deadline))[..], &tag.0].concat()
    }

    /// The same for a client's [key book](crate::KeyBook), with one tag for each transfer, or one if it has no transfers.
    pub fn body_for_book(
        id: RequestId,
        operation: &Operation,
        deadline: Time,
        checked_through: Position,
        tags: &[KeyTag],
    ) -> Vec<u8> {
        let mut body = codec::encode(&(id, operation, deadline, checked_through));
        tags.iter().for_each(|tag| body.extend_from_slice(&tag.0));
        body
    }

    /// Joins a [body](Self::body_of) to a signature that was made elsewhere, without verifying that.
    pub fn assemble(key: PublicKey, body: &[u8], signature: Signature) -> Result<Self, Malformed> {
        Self::parse([&key.0[..], body, &signature.0].concat().into())
    }

    /// Checks that `bytes` are a well-formed request, without verifying its signature.
    pub fn parse(bytes: Bytes) -> Result<Self, Malformed> {
        if !(KEY + SIGNATURE..=limits::MAX_REQUEST_BYTES).contains(&bytes.len()) {
            let (len, most) = (bytes.len(), limits::MAX_REQUEST_BYTES);
            return Err(Malformed(format!("a request takes from 96 to {most} bytes, not {len}")));
        }
        let mut rest = &bytes[KEY..bytes.len() - SIGNATURE];
        let (id, operation): (RequestId, Operation) = BorshDeserialize::deserialize(&mut rest)?;
        let is_booked = rest.len() > BOOKED && rest.len().is_multiple_of(TAG);
        if is_booked {
            check_booked(id.sender, &operation, (rest.len() - BOOKED) / TAG)?;
        } else if ![0, DEADLINE, DEADLINE + NONCE, DEADLINE + TAG].contains(&rest.len()) {
            return Err(Malformed(
                "only a deadline, and then a nonce or a tag, may follow the operation".into(),
            ));
        }
        let (trailer_len, has_deadline) = (rest.len() as u16, !rest.is_empty());
        if let Some(flaw) = operation.flaw(id.sender) {
            return Err(Malformed(flaw.into()));
        }
        if matches!(id.sender, Sender::Node(_)) && (id.sequence != Sequence(0) || has_deadline) {
            return Err(Malformed("a node's requests have sequence 0, and no deadline".into()));
        }
        if operation.lasts_until_deadline() && !has_deadline {
            return Err(Malformed(
                "a hold lasts from 1 second to 7 days, or else until its request's deadline".into(),
            ));
        }
        if matches!(operation, Operation::Fence) && !suits_a_fence(id.sequence) {
            return Err(Malformed("a fence's sequence is a multiple of 2^17, below 2^52".into()));
        }
        let has_tag = rest.len() == DEADLINE + TAG;
        if (has_tag || is_booked) && matches!(operation, Operation::Fence) {
            return Err(Malformed("a fence takes no idempotency key".into()));
        }
        let version = match (has_tag, is_booked) {
            (true, _) => operation.version().max(TAGS_FROM_VERSION),
            (_, true) => operation.version().max(KEY_BOOKS_FROM_VERSION),
            _ => operation.version(),
        };
        let costly = matches!(
            operation,
            Operation::Answer { .. } | Operation::CosignedAnswer { .. } | Operation::Accuse(_)
        );
        let transfer_count = match operation.bare() {
            Operation::Transfers { transfers, .. } => transfers.len() as u16,
            _ => 0,
        };
        let has_details = matches!(operation, Operation::Detailed { .. });
        Ok(Self { id, costly, has_details, version, trailer_len, transfer_count, bytes })
    }

    /// The request's sender and sequence.
    pub fn id(&self) -> RequestId {
        self.id
    }

    /// Its tag, if it has one, with the sender among whose tags that counts.
    pub fn senders_tag(&self) -> Option<(Sender, KeyTag)> {
        Some((self.id.sender, self.tag()?))
    }

    /// The whole encoding, with the key and the signature.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// What it takes of a connection's credit: one unit for each 256 bytes, or part of them. A transfer takes one.
    pub fn credit_units(&self) -> u32 {
        self.bytes.len().div_ceil(256) as u32
    }

    /// What it counts for against [`limits::MAX_PAYLOAD_BYTES`]: its length, and four bytes more.
    pub fn weight(&self) -> usize {
        compact::weight(self.bytes.len())
    }

    /// Copies requests into one new buffer. A parsed request shares the memory of all that came with it, so whoever keeps
    /// only some must copy them, or a hundred bytes could hold on to megabytes.
    pub fn copy_all(requests: &[Self]) -> Vec<Self> {
        let slices = Vec::from_iter(requests.iter().map(|request| &request.bytes[..]));
        let mut buffer = Bytes::from(slices.concat());
        requests
            .iter()
            .map(|request| Self { bytes: buffer.split_to(request.bytes.len()), ..*request })
            .collect()
    }

    /// Like [`Self::copy_all`], for one request.
    pub fn copy(&self) -> Self {
        Self { bytes: Bytes::copy_from_slice(&self.bytes), ..*self }
    }

    /// The key that claims to have signed. The ledger checks that it is the sender's.
    #[inline]
    pub fn key(&self) -> PublicKey {
        PublicKey(*self.bytes.first_chunk().expect("parsed"))
    }

    /// Decodes the operation, without any [details](Self::details) or [endorsement](Self::endorsement). So it is never
    /// [`Operation::Detailed`] or [`Operation::CosignedAnswer`].
    pub fn operation(&self) -> Operation {
        match self.signed_operation() {
            Operation::Detailed { operation, .. } => *operation,
            Operation::CosignedAnswer { epoch, key, possession, newest_version, .. } => {
                Operation::Answer { epoch, key, possession, newest_version }
            }
            bare => bare,
        }
    }

    /// Decodes the cosigner's endorsement, if it is an answer that has one.
    pub fn endorsement(&self) -> Option<Endorsement> {
        match self.costly.then(|| self.signed_operation())? {
            Operation::CosignedAnswer { endorsement, .. } => Some(*endorsement),
            _ => None,
        }
    }

    /// Decodes the reason code and the sealed details, if it has any.
    #[inline]
    pub fn details(&self) -> Option<Box<Details>> {
        match self.has_details.then(|| self.signed_operation())? {
            Operation::Detailed { details, .. } => Some(details),
            _ => None,
        }
    }

    fn signed_operation(&self) -> Operation {
        <(RequestId, Operation) as BorshDeserialize>::deserialize(&mut self.body()).expect("parsed").1
    }

    /// How many transfers it asks for, which is none unless its operation is [`Operation::Transfers`].
    pub fn transfer_count(&self) -> usize {
        self.transfer_count.into()
    }

    /// The fields of an [`Operation::Transfers`] that has no details, read in place: `all_or_nothing`, and the transfers.
    #[inline]
    pub fn plain_transfers(&self) -> Option<(bool, impl Iterator<Item = Transfer>)> {
        if self.transfer_count == 0 || self.has_details {
            return None;
        }
        let operation = &self.body()[..self.body().len() - usize::from(self.trailer_len)];
        let (head, transfers) = operation.split_at(operation.len() - self.transfer_count() * Transfer::BYTES);
        // Only the transfers' count lies between them and the flag.
        let all_or_nothing = head[head.len() - size_of::<u32>() - 1] == 1;
        Some((all_or_nothing, transfers.as_chunks().0.iter().map(Transfer::from_bytes)))
    }

    /// The time from which the ledger refuses the request as late, if it has one.
    #[inline]
    pub fn deadline(&self) -> Option<Time> {
        let body = self.body();
        body[body.len() - usize::from(self.trailer_len)..]
            .first_chunk()
            .map(|time| Time(u64::from_le_bytes(*time)))
    }

    /// The [nonce](Self::body_with_nonce), or the first half of the tag, if it has either.
    pub fn nonce(&self) -> Option<[u8; NONCE]> {
        let body = self.booked_keys().is_none().then(|| self.body())?;
        body[body.len() - usize::from(self.trailer_len)..].get(DEADLINE..)?.first_chunk().copied()
    }

    /// The permanent tag of its idempotency key, if it has one.
    #[inline]
    pub fn tag(&self) -> Option<KeyTag> {
        let has_tag = usize::from(self.trailer_len) == DEADLINE + TAG;
        has_tag.then(|| KeyTag(*self.body().last_chunk().expect("parsed")))
    }

    /// Its keys, if it is for its sender's [key book](crate::KeyBook).
    #[inline]
    pub fn booked_keys(&self) -> Option<BookedKeys<'_>> {
        let length = Some(usize::from(self.trailer_len)).filter(|&length| length >= BOOKED + TAG)?;
        let (checked, tags) = self.body()[self.body().len() - length + DEADLINE..].split_first_chunk()?;
        Some(BookedKeys { checked_through: Position(u64::from_le_bytes(*checked)), tags: tags.as_chunks().0 })
    }

    /// The tags of all its keys, whether they are permanent or for the book.
    #[inline]
    pub fn tags(&self) -> impl Iterator<Item = KeyTag> {
        self.tag().into_iter().chain(self.booked_keys().into_iter().flat_map(BookedKeys::tags))
    }

    /// Whether it is a void that is late at this time. Such a one uses no key, and only asks about it.
    pub fn only_asks_at(&self, time: Time) -> bool {
        self.deadline().is_some_and(|deadline| deadline <= time) && self.operation() == Operation::Void
    }

    /// Whether it is a void that calls the other request off by taking its sequence. A void with a tag is meant only for that
    /// key, and one that is late only asks about it.
    pub fn calls_off(&self, other: &Self, time: Time) -> bool {
        let is_meant =
            self.tags().next().is_none() || (self.tags().eq(other.tags()) && self.deadline() > Some(time));
        is_meant && self.operation() == Operation::Void && other.operation() != Operation::Void
    }

    /// Whether it is a fence that would be carried out at this time, and not refused as late.
    #[inline]
    pub fn fences_at(&self, time: Time) -> bool {
        suits_a_fence(self.id.sequence)
            && self.deadline().is_none_or(|deadline| time < deadline)
            && self.operation() == Operation::Fence
    }

    /// The first protocol version under which it can get an entry.
    pub fn version(&self) -> u32 {
        self.version.into()
    }

    /// Whether [`Self::proves_its_claim`] takes pairings.
    pub fn is_costly(&self) -> bool {
        self.costly
    }

    /// Whether the signature is valid under the request's own [`Self::key`].
    pub fn is_signed(&self, network: NetworkId) -> bool {
        self.signed_message().holds(network, SigningDomain::Request)
    }

    /// Whether every signature is valid. If `verifier` rejects them, the portable one has the last word.
    pub fn all_signed<'a, 'v>(
        requests: impl IntoIterator<Item = &'a Self>,
        network: NetworkId,
        verifier: impl Into<RequestVerifier<'v>>,
        rng: &mut SeededRng,
    ) -> bool {
        let signed_messages: Vec<_> = requests.into_iter().map(Self::signed_message).collect();
        verifier.into().all_hold(&signed_messages, network, rng)
    }

    /// Checks the proof of possession and any endorsement in an answer, and the evidence in an accusation.
    pub fn proves_its_claim(&self, network: NetworkId) -> bool {
        let mut proofs = Vec::new();
        self.proves_all_but(network, &mut proofs)
            && proofs.iter().all(|(key, proof, offer)| key.has_proved(*offer, proof))
    }

    /// Checks all of its claim but the voting keys' proofs, which take a pairing each. It adds those to `proofs`.
    fn proves_all_but(
        &self,
        network: NetworkId,
        proofs: &mut Vec<(VotingKey, BlsSignature, KeyOffer)>,
    ) -> bool {
        !self.costly
            || match (self.id.sender, self.operation()) {
                (Sender::Node(member), Operation::Answer { epoch, key, possession, .. }) => {
                    let offer = KeyOffer::RollCall(network, member, epoch);
                    proofs.push((key, possession, offer));
                    let Some(endorsement) = self.endorsement() else { return true };
                    let introduced = KeyOffer::Introduction(network, member, epoch, endorsement.cosigner);
                    proofs.extend(endorsement.introduction.map(|by| (by.key, by.proof, introduced)));
                    endorsement.holds(key, offer)
                }
                (_, Operation::Accuse(evidence)) => evidence.verify(network).is_ok(),
                _ => false,
            }
    }

    /// Whether each request [proves its claim](Self::proves_its_claim). The answers are checked together.
    pub fn all_prove_their_claims(requests: &[Self], network: NetworkId, rng: &mut SeededRng) -> bool {
        let mut offers = Vec::new();
        requests.iter().all(|request| request.proves_all_but(network, &mut offers))
            && (offers.is_empty() || VotingKey::are_possessed(&offers, rng))
    }

    /// Verifies each request as a block's validity requires, and returns the results in the same order.
    pub fn verify_each(
        requests: Vec<Self>,
        network: NetworkId,
        rng: &mut SeededRng,
    ) -> Vec<Result<Verified<Self>, Self>> {
        Self::verify_each_with(requests, network, BatchVerifier::Portable, rng)
    }

    /// Like [`Self::verify_each`], with a choice of verifier.
    pub fn verify_each_with<'v>(
        requests: Vec<Self>,
        network: NetworkId,
        verifier: impl Into<RequestVerifier<'v>>,
        rng: &mut SeededRng,
    ) -> Vec<Result<Verified<Self>, Self>> {
        let signed_messages: Vec<_> = requests.iter().map(Self::signed_message).collect();
        let are_signed = verifier.into().each_holds(&signed_messages, network, rng);
        let all_proved = !are_signed.contains(&false)
            && requests.len() > 1
            && Self::all_prove_their_claims(&requests, network, rng);
        let verify = |(request, is_signed): (Self, bool)| {
            let valid = is_signed && (all_proved || request.proves_its_claim(network));
            if valid { Ok(Verified(request)) } else { Err(request) }
        };
        requests.into_iter().zip(are_signed).map(verify).collect()
    }

    #[inline]
    fn body(&self) -> &[u8] {
        &self.bytes[KEY..self.bytes.len() - SIGNATURE]
    }

    fn signed_message(&self) -> SignedMessage<'_> {
        let signature = Signature(*self.bytes.last_chunk().expect("parsed"));
        SignedMessage { key: self.key(), message: self.body(), signature }
    }
}

impl BorshSerialize for Request {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        BorshSerialize::serialize(&self.bytes[..], writer)
    }
}

impl BorshDeserialize for Request {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::parse(Vec::<u8>::deserialize_reader(reader)?.into()).map_err(std::io::Error::other)
    }
}

/// For people and scripts to read; only [`Request::bytes`] can be verified.
impl Serialize for Request {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeStruct;
        let endorsement = self.endorsement();
        let mut fields = serializer.serialize_struct(
            "Request",
            4 + usize::from(self.trailer_len > 0)
                + usize::from(self.has_details)
                + usize::from(endorsement.is_some()),
        )?;
        fields.serialize_field("sender", &self.id.sender)?;
        fields.serialize_field("sequence", &self.id.sequence)?;
        fields.serialize_field("key", &self.key())?;
        fields.serialize_field("operation", &self.operation())?;
        if let Some(details) = self.details() {
            fields.serialize_field("details", &details)?;
        }
        if let Some(endorsement) = endorsement {
            fields.serialize_field("endorsement", &endorsement)?;
        }
        if let Some(deadline) = self.deadline() {
            fields.serialize_field("deadline", &deadline)?;
        }
        fields.end()
    }
}

impl std::fmt::Debug for Request {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}#{}", self.id.sender, self.id.sequence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AccountId, ClientId, Reference};

    #[test]
    fn transfers_that_are_read_in_place_are_those_that_were_signed_whatever_follows_them() {
        let id = RequestId { sender: Sender::Client(ClientId(1)), sequence: Sequence(1) };
        let request = |body: &[u8]| Request::assemble(PublicKey::ZERO, body, Signature::ZERO).unwrap();
        let transfer = |n: u64| Transfer {
            from: AccountId(n),
            to: AccountId(!n),
            amount: n << 40,
            reference: Reference([n as u8; _]),
        };
        for (all_or_nothing, count) in [(false, 1), (true, 1), (false, 257), (true, 1024)] {
            let signed =
                Operation::Transfers { all_or_nothing, transfers: (1..=count).map(transfer).collect() };
            let [bare, dated] = [None, Some(Time(1))].map(|deadline| Request::body_of(id, &signed, deadline));
            for request in [
                bare,
                dated,
                Request::body_with_nonce(id, &signed, Time(1), [1; _]),
                Request::body_with_tag(id, &signed, Time(1), KeyTag([1; _])),
            ]
            .map(|body| request(&body))
            {
                let (all_or_nothing, transfers) = request.plain_transfers().unwrap();
                assert_eq!(Operation::Transfers { all_or_nothing, transfers: transfers.collect() }, signed);
            }
        }
        assert!(request(&Request::body_of(id, &Operation::Void, None)).plain_transfers().is_none());
    }
}
