//! Every hash is BLAKE3, keyed with the name of what is hashed.

use borsh::BorshSerialize;

byte_string! {
    /// A BLAKE3 digest.
    Hash(32)
}

/// A hash domain. Each has its own BLAKE3 key, so an input in one domain cannot be passed off as one in
/// another.
#[derive(Clone, Copy, Debug)]
pub struct Domain([u8; 32]);

impl Domain {
    /// A network's name and first ledger head, which give its id.
    pub const NETWORK: Self = Self::named("epochal network");
    /// A block's header.
    pub const BLOCK: Self = Self::named("epochal block");
    /// A block's requests.
    pub const PAYLOAD: Self = Self::named("epochal payload");
    /// One erasure-coded shard of a payload.
    pub const SHARD: Self = Self::named("epochal stripe");
    /// A checkpoint.
    pub const CHECKPOINT: Self = Self::named("epochal checkpoint");
    /// The link from a recovery checkpoint to the checkpoint before it.
    pub const RECOVERY_LINK: Self = Self::named("epochal recovery link");
    /// A survivor's report after a disaster.
    pub const REPORT: Self = Self::named("epochal report");
    /// A log entry, which is a leaf of the log tree.
    pub const ENTRY: Self = Self::named("epochal entry");
    /// An inner node of the log tree.
    pub const LOG_NODE: Self = Self::named("epochal log node");
    /// A leaf of the state tree.
    pub const STATE_LEAF: Self = Self::named("epochal state leaf");
    /// An inner node of the state tree.
    pub const STATE_NODE: Self = Self::named("epochal state node");
    /// An item of a client's list.
    pub const LIST_ITEM: Self = Self::named("epochal list item");
    /// One link of a chain of a client's list.
    pub const LIST_NODE: Self = Self::named("epochal list node");
    /// One link of the running hash of changes to the state.
    pub const EFFECTS: Self = Self::named("epochal effects");
    /// The next value of the ledger's salt, or one that is derived from it.
    pub const SALT: Self = Self::named("epochal salt");
    /// A governors' motion.
    pub const MOTION: Self = Self::named("epochal motion");
    /// A member's listing in the directory.
    pub const LISTING: Self = Self::named("epochal listing");
    /// The overseer and the digests of all listings.
    pub const DIRECTORY: Self = Self::named("epochal directory");
    /// The [`Scheme`](crate::Scheme) in that directory.
    pub const SCHEME: Self = Self::named("epochal scheme");
    /// The key with which a payment's details are encrypted.
    pub const CONTENT_KEY: Self = Self::named("epochal content key");
    /// The key from which the content keys of a series of seals are derived.
    pub const SERIES_KEY: Self = Self::named("epochal series key");
    /// The key of a member's note, which gives its bucket.
    pub const NOTE: Self = Self::named("epochal note");
    /// The tag of an idempotency key, which gives its place in the ledger's tree.
    pub const TAG: Self = Self::named("epochal tag");
    /// The digest of a client's records in its key book, and the next record.
    pub const KEY_CHAIN: Self = Self::named("epochal key chain");
    /// A payment that a second key has approved.
    pub const APPROVAL: Self = Self::named("epochal approval");
    /// The legs of a deal.
    pub const NET_SET: Self = Self::named("epochal net set");
    /// A queued payment's terms.
    pub const QUEUED: Self = Self::named("epochal queued");
    /// A validator's priority as a vote collector.
    pub const COLLECTOR: Self = Self::named("epochal collector");
    /// The random weights with which a TC's signatures are verified together.
    pub const TC_WEIGHTS: Self = Self::named("epochal tc weights");
    /// A voting key, for the ledger's record of past committees.
    pub const VOTING_KEY: Self = Self::named("epochal voting key");
    /// A node's request to its cosigner.
    pub const COSIGNER_REQUEST: Self = Self::named("epochal cosigner request");
    /// The nonce with which a node checks its record at its cosigner.
    pub const COSIGNER_NONCE: Self = Self::named("epochal cosigner nonce");
    /// A node's secret and its signing record, which give the MAC on the cosigner's copy.
    pub const RECORD_MAC: Self = Self::named("epochal record mac");

    /// The key is the name, padded with zeros.
    const fn named(name: &str) -> Self {
        let mut key = [0; 32];
        key.split_at_mut(name.len()).0.copy_from_slice(name.as_bytes());
        Self(key)
    }

    /// The domain's BLAKE3 key.
    pub const fn key(&self) -> &[u8; 32] {
        &self.0
    }

    /// The hash of some bytes in this domain.
    pub fn hash(&self, bytes: &[u8]) -> Hash {
        Hash(blake3::keyed_hash(&self.0, bytes).into())
    }

    /// The hash of a value's encoding.
    pub fn digest(&self, value: &impl BorshSerialize) -> Hash {
        self.hash(&crate::codec::encode(value))
    }

    /// The hash of two hashes side by side.
    pub fn join(&self, left: &Hash, right: &Hash) -> Hash {
        self.hash([left.0, right.0].as_flattened())
    }
}
