//! The secrets that a cosigner holds.

use borsh::BorshDeserialize;
use epochal_protocol::codec::{self, Malformed};
use epochal_protocol::{Epoch, Mask, PublicKey, VotingKey, VotingSecret};
use zeroize::Zeroizing;

/// A cosigner's halves of its node's voting keys.
#[derive(Clone, Debug, Default)]
pub struct Halves(pub(super) Vec<HeldHalf>);

#[derive(Clone, Debug)]
pub(super) struct HeldHalf {
    /// The whole public key.
    pub key: VotingKey,
    pub offered_for: Epoch,
    /// A key that was enrolled whole has none.
    pub secret: Option<VotingSecret>,
}

impl Halves {
    pub(super) fn get(&self, key: VotingKey) -> Option<&HeldHalf> {
        self.0.iter().find(|half| half.key == key)
    }

    /// The keys of which it holds a half.
    pub fn public_keys(&self) -> impl Iterator<Item = VotingKey> {
        self.0.iter().map(|half| half.key)
    }

    /// The secret half of this key.
    pub fn secret(&self, key: VotingKey) -> Option<&VotingSecret> {
        self.get(key)?.secret.as_ref()
    }

    /// The mask of each split key, by its public Ed25519 key.
    pub(super) fn masks(&self) -> Vec<(PublicKey, Mask)> {
        self.0.iter().filter_map(|half| Some((half.key.ed25519, half.secret.as_ref()?.mask()))).collect()
    }

    /// What a thief who also has the node's half makes of it: the whole key, or the same if the other half is not here.
    pub fn join(&self, nodes: &VotingSecret) -> VotingSecret {
        self.secret(nodes.public()).map_or_else(|| nodes.clone(), |half| nodes.joined(half))
    }

    /// Encodes the halves, secrets included, into a buffer that is wiped when dropped.
    pub fn encode(&self) -> Zeroizing<Vec<u8>> {
        let public = self.0.iter().map(|half| (half.key, half.offered_for, half.secret.is_some()));
        let public = codec::encode(&Vec::from_iter(public));
        // Sized once, since a vector that grows leaves copies of the secrets behind.
        let mut bytes = Zeroizing::new(Vec::with_capacity(public.len() + 64 * self.0.len()));
        bytes.extend(public);
        self.0.iter().flat_map(|half| &half.secret).for_each(|secret| bytes.extend(secret.seed()));
        bytes
    }

    /// Decodes the output of [`Self::encode`].
    pub fn decode(mut bytes: &[u8]) -> Result<Self, Malformed> {
        let public = Vec::<(VotingKey, Epoch, bool)>::deserialize(&mut bytes)?;
        if bytes.len() != 64 * public.iter().filter(|(.., has_secret)| *has_secret).count() {
            return Err(Malformed("the cosigner's secrets do not match its keys".into()));
        }
        let mut secrets = bytes.as_chunks().0.iter().map(VotingSecret::from_seed);
        let halves = public.into_iter().map(|(key, offered_for, has_secret)| HeldHalf {
            key,
            offered_for,
            secret: if has_secret { secrets.next() } else { None },
        });
        Ok(Self(halves.collect()))
    }
}
