//! The voting keys that a validator holds, and the checkpoint that decides which of them it may keep.
//!
//! A key is erased once a certified checkpoint has retired it. An attacker who later breaks into the
//! validators of an old committee then finds no keys with which to sign a rival history (a long-range
//! attack).

use epochal_protocol::codec::{self, Malformed};
use epochal_protocol::{
    BlsSignature, CertifiedCheckpoint, Checkpoint, Epoch, NetworkId, PublicKey, QuorumSignature, Request,
    SeededRng, VotingKey, VotingSecret,
};
use zeroize::Zeroizing;

use crate::SigningRecord;

/// A validator's voting keys and its latest checkpoint. They are saved as one piece, so that a crash cannot
/// leave a key erased without the checkpoint that retired it.
#[derive(Clone, Debug)]
pub struct Keyring {
    checkpoint: CertifiedCheckpoint,
    /// The last epoch whose close this validator executed itself. It trusts later checkpoints on signatures
    /// alone.
    pub(crate) witnessed_close: Epoch,
    keys: Vec<HeldKey>,
    standby: Option<Standby>,
}

/// What a validator keeps from when it stands down after a disaster until it is seated again.
#[derive(Clone, Debug)]
pub struct Standby {
    /// The key that it offers for a recovery checkpoint. It signs nothing until a checkpoint names it.
    secret: VotingSecret,
    erased: Vec<VotingKey>,
}

impl Standby {
    /// The key that is offered.
    pub fn key(&self) -> VotingKey {
        self.secret.public()
    }

    /// Proves possession of that key. The proof names the node, so no other can pass the offer off as its own.
    pub fn prove_offer(&self, network: NetworkId, node_key: PublicKey) -> BlsSignature {
        self.secret.prove_offer(network, node_key)
    }

    /// The keys that were erased on standing down. The signing record covers all that they ever signed.
    pub fn erased(&self) -> &[VotingKey] {
        &self.erased
    }
}

#[derive(Clone, Debug)]
struct HeldKey {
    secret: VotingSecret,
    /// The first epoch that it could serve.
    offered_for: Epoch,
    /// The answer that offered it, to be resent unchanged.
    answer: Option<Request>,
}

impl Keyring {
    /// The keyring and the empty signing record with which a founder starts.
    pub fn founding(genesis: Checkpoint, secret: VotingSecret) -> (Self, SigningRecord) {
        let keys = vec![HeldKey { secret, offered_for: Epoch(1), answer: None }];
        let checkpoint = CertifiedCheckpoint { checkpoint: genesis, quorum: QuorumSignature::NONE };
        (Self { keys, ..Self::empty(checkpoint) }, SigningRecord::before_any_epoch())
    }

    pub(crate) fn empty(checkpoint: CertifiedCheckpoint) -> Self {
        Self { checkpoint, witnessed_close: Epoch(0), keys: Vec::new(), standby: None }
    }

    /// The latest certified checkpoint that this validator has known.
    pub fn checkpoint(&self) -> &CertifiedCheckpoint {
        &self.checkpoint
    }

    /// The public halves of the keys that are held.
    pub fn public_keys(&self) -> impl Iterator<Item = VotingKey> {
        self.keys.iter().map(|key| key.secret.public())
    }

    /// What is kept for a recovery checkpoint, if this validator has stood down.
    pub fn standby(&self) -> Option<&Standby> {
        self.standby.as_ref()
    }

    /// Erases every key that could sign, those offered for the next epoch included. A second call keeps the standby key.
    pub(crate) fn stand_down(&mut self, rng: &mut SeededRng) -> &Standby {
        let fresh = || Standby { secret: VotingSecret::generate(rng), erased: Vec::new() };
        let standby = self.standby.get_or_insert_with(fresh);
        standby.erased.extend(self.keys.iter().map(|key| key.secret.public()));
        self.keys.clear();
        standby
    }

    pub(crate) fn secret(&self, public: &VotingKey) -> Option<&VotingSecret> {
        self.keys.iter().map(|key| &key.secret).find(|secret| secret.public() == *public)
    }

    pub(crate) fn answer_for(&self, epoch: Epoch) -> Option<&Request> {
        self.keys.iter().find(|key| key.offered_for == epoch)?.answer.as_ref()
    }

    pub(crate) fn offer(&mut self, secret: VotingSecret, offered_for: Epoch, answer: Request) {
        self.keys.push(HeldKey { secret, offered_for, answer: Some(answer) });
    }

    /// Advances to a checkpoint, and erases every key that it could have named and did not. A key that was
    /// offered for a later epoch is kept. So is the standby key, until the checkpoint seats this validator with it or
    /// with another.
    pub(crate) fn move_to(&mut self, certified: CertifiedCheckpoint) {
        let next = &certified.checkpoint.next;
        let is_named = |key: &HeldKey| next.iter().any(|seat| seat.voting_key == key.secret.public());
        if let Some(standby) = &self.standby {
            let offered_for = certified.checkpoint.epoch().next();
            self.keys.push(HeldKey { secret: standby.secret.clone(), offered_for, answer: None });
            self.standby.take_if(|_| self.keys.iter().any(is_named));
        }
        self.keys.retain(|key| is_named(key) || key.offered_for > certified.checkpoint.epoch().next());
        self.checkpoint = certified;
    }

    /// Encodes the keyring, secrets included, into a buffer that is wiped when dropped.
    pub fn encode(&self) -> Zeroizing<Vec<u8>> {
        let public: Vec<_> = self.keys.iter().map(|key| (key.offered_for, &key.answer)).collect();
        let public = codec::encode(&(&self.checkpoint, self.witnessed_close, public));
        let erased = self.standby.as_ref().map(|standby| codec::encode(&standby.erased)).unwrap_or_default();
        // Sized once, since a vector that grows leaves copies of the secrets behind.
        let capacity = public.len() + 64 * (self.keys.len() + 1) + erased.len();
        let mut bytes = Zeroizing::new(Vec::with_capacity(capacity));
        bytes.extend(public);
        self.keys.iter().for_each(|key| bytes.extend(key.secret.seed()));
        self.standby.iter().for_each(|standby| bytes.extend(standby.secret.seed()));
        bytes.extend(erased);
        bytes
    }

    /// Decodes the output of [`Self::encode`].
    pub fn decode(mut bytes: &[u8]) -> Result<Self, Malformed> {
        let (checkpoint, witnessed_close, public): (_, _, Vec<_>) =
            borsh::BorshDeserialize::deserialize(&mut bytes)?;
        let mismatch = || Malformed("the keyring's secrets do not match its keys".into());
        let (seeds, rest) = bytes.split_at_checked(64 * public.len()).ok_or_else(mismatch)?;
        let standby = match rest.split_first_chunk() {
            Some((seed, erased)) => {
                Some(Standby { secret: VotingSecret::from_seed(seed), erased: codec::decode(erased)? })
            }
            None if rest.is_empty() => None,
            None => return Err(mismatch()),
        };
        let keys = public.into_iter().zip(seeds.as_chunks().0).map(|((offered_for, answer), seed)| HeldKey {
            secret: VotingSecret::from_seed(seed),
            offered_for,
            answer,
        });
        Ok(Self { checkpoint, witnessed_close, keys: keys.collect(), standby })
    }
}
