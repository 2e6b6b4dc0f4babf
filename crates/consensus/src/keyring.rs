//! The voting keys that a validator holds, and the checkpoint that decides which of them it may keep.
//!
//! A key is erased once a certified checkpoint has retired it. An attacker who later breaks into the
//! validators of an old committee then finds no keys with which to sign a rival history (a long-range
//! attack).
//!
//! A checkpoint that was only heard may itself be such a forgery. So retiring a key, after which it signs nothing, is
//! one step, and erasing it is another.

use std::ops::RangeBounds;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::codec::{self, Malformed};
use epochal_protocol::{
    BlsKey, CertifiedCheckpoint, Checkpoint, ENDORSED_FROM_VERSION, Epoch, Hash, Mask, NetworkId, PublicKey,
    QuorumSignature, Request, Signature, SigningDomain, VotingKey, VotingSecret,
};
use zeroize::Zeroizing;

use crate::SigningRecord;

/// The most retired keys that are kept, so that the keyring always fits its file. A node that answers every roll call and
/// signs no checkpoint gains one in each epoch. The oldest stay, since a forged history of any length begins by retiring the true key.
const MAX_RETIRED_KEYS: usize = 256;

/// A validator's voting keys and its latest checkpoint. They are saved as one piece, so that a crash cannot
/// leave a key erased without the checkpoint that retired it.
#[derive(Clone, Debug)]
pub struct Keyring {
    checkpoint: CertifiedCheckpoint,
    keys: Vec<HeldKey>,
    standby: Option<Standby>,
}

/// What a validator keeps from when it stands down after a disaster until it is seated again.
#[derive(Clone, Debug)]
pub struct Standby {
    /// The key that it offers for a recovery checkpoint. It signs nothing but its report until a checkpoint names it.
    pub(crate) secret: VotingSecret,
    erased: Vec<VotingKey>,
}

impl Standby {
    /// The key that is offered.
    pub fn key(&self) -> VotingKey {
        self.secret.public()
    }

    /// Signs the digest of the report that offers this key. A copy of the home cannot, since it has the key only masked.
    pub fn sign_report(&self, network: NetworkId, digest: Hash) -> Signature {
        self.secret.sign(network, SigningDomain::Report, &digest.0)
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
    /// The epoch of the first checkpoint that could have named it and did not.
    retired_by: Option<Epoch>,
}

/// What is stored beside a node's seed, to make a key of it again.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum StoredForm {
    /// The seed is all of the key, as it was before there were cosigners.
    Whole,
    /// The cosigner has the half with this public key.
    Split(BlsKey),
    /// The cosigner also has the mask of the Ed25519 part, whose public key is the second field.
    Masked(BlsKey, PublicKey),
}

impl StoredForm {
    /// The form of this key's [seed](VotingSecret::seed).
    pub fn of(secret: &VotingSecret) -> Self {
        match secret.other_half() {
            None => Self::Whole,
            Some(half) if secret.is_masked() => Self::Masked(half, secret.public().ed25519),
            Some(half) => Self::Split(half),
        }
    }

    /// The key with this seed, unless the other half is no valid key.
    pub fn read(self, seed: &[u8; 64]) -> Option<VotingSecret> {
        match self {
            Self::Whole => Some(VotingSecret::from_seed(seed)),
            Self::Split(half) => VotingSecret::from_seed(seed).with_half(half),
            Self::Masked(half, ed25519) => VotingSecret::from_masked_seed(seed, ed25519).with_half(half),
        }
    }
}

impl Keyring {
    /// The keyring and the empty signing record with which a founder starts.
    pub fn founding(genesis: Checkpoint, secret: VotingSecret) -> (Self, SigningRecord) {
        let keys = vec![HeldKey { secret, offered_for: Epoch(1), answer: None, retired_by: None }];
        let checkpoint = CertifiedCheckpoint { checkpoint: genesis, quorum: QuorumSignature::NONE };
        (Self { keys, ..Self::empty(checkpoint) }, SigningRecord::before_any_epoch())
    }

    pub(crate) fn empty(checkpoint: CertifiedCheckpoint) -> Self {
        Self { checkpoint, keys: Vec::new(), standby: None }
    }

    /// The latest certified checkpoint that this validator has known.
    pub fn checkpoint(&self) -> &CertifiedCheckpoint {
        &self.checkpoint
    }

    /// The keys of which the node's halves are held.
    pub fn public_keys(&self) -> impl Iterator<Item = VotingKey> {
        self.keys.iter().map(|key| key.secret.public())
    }

    /// The node's half of every key, that of the standby key last. It is for storing them, and for tests of theft.
    pub fn secrets(&self) -> impl Iterator<Item = &VotingSecret> {
        self.keys.iter().map(|key| &key.secret).chain(self.standby.iter().map(|standby| &standby.secret))
    }

    /// Every key, with the first epoch that it could serve.
    pub(crate) fn offers(&self) -> impl Iterator<Item = (VotingKey, Epoch)> {
        let next = self.checkpoint.checkpoint.epoch().next().next();
        let standby = self.standby.iter().map(move |standby| (standby.key(), next));
        self.keys.iter().map(|key| (key.secret.public(), key.offered_for)).chain(standby)
    }

    /// The keys that are retired, and have yet to be erased.
    pub fn retired_keys(&self) -> impl Iterator<Item = VotingKey> {
        self.keys.iter().filter(|key| key.retired_by.is_some()).map(|key| key.secret.public())
    }

    /// If there is no room for another retired key, the epoch for which the last of those kept was offered.
    pub(crate) fn full_since(&self) -> Option<Epoch> {
        let mut retired = self.keys.iter().filter(|key| key.retired_by.is_some());
        retired.nth(MAX_RETIRED_KEYS - 1).map(|key| key.offered_for)
    }

    /// Erases the keys that the checkpoints of these epochs have retired, and returns whether there were any.
    pub(crate) fn erase_retired(&mut self, by: impl RangeBounds<Epoch>) -> bool {
        self.keys.extract_if(.., |key| key.retired_by.is_some_and(|epoch| by.contains(&epoch))).count() > 0
    }

    /// Goes over to a checkpoint that rules out the keyring's own. It keeps the keys which that names, unless they
    /// `may_have_signed` in the epoch that it begins.
    pub(crate) fn overrule(&mut self, certified: CertifiedCheckpoint, may_have_signed: bool) {
        let (epoch, next) = (certified.checkpoint.epoch(), &certified.checkpoint.next);
        self.keys.retain(|key| {
            next.iter().any(|seat| seat.voting_key == key.secret.public())
                && key.retired_by.map_or(!may_have_signed, |retired_by| retired_by <= epoch)
        });
        self.keys.iter_mut().for_each(|key| (key.retired_by, key.answer) = (None, None));
        self.checkpoint = certified;
    }

    /// What is kept for a recovery checkpoint, if this validator has stood down.
    pub fn standby(&self) -> Option<&Standby> {
        self.standby.as_ref()
    }

    /// Erases every key that could sign, those offered for the next epoch included. It keeps `secret` as the standby key.
    ///
    /// `is_covered` says whether the record covers all that a key has signed, or `None` if the cosigner lacks its half.
    /// That is so of a key that an earlier call erased, and also of one that another copy of the node has retired. So the
    /// earlier list is kept only if it `is_current`.
    ///
    /// A whole key is never listed, since any copy of it may have signed under another cosigner.
    pub(crate) fn stand_down(
        &mut self,
        secret: VotingSecret,
        is_current: bool,
        is_covered: impl Fn(VotingKey) -> Option<bool>,
    ) -> &Standby {
        self.erase_retired(..);
        let mut erased = self.standby.take().map(|standby| standby.erased).unwrap_or_default();
        erased.retain(|&key| is_current && is_covered(key) != Some(false));
        let split = self.secrets().filter(|secret| secret.other_half().is_some());
        erased.extend(split.map(VotingSecret::public).filter(|&key| is_covered(key) == Some(true)));
        self.keys.clear();
        self.standby.insert(Standby { secret, erased })
    }

    pub(crate) fn has_usable_key(&self) -> bool {
        self.keys.iter().any(|key| key.retired_by.is_none())
    }

    /// Drops the keys, because their record does not cover all that they have signed.
    pub fn disown_keys(&mut self) {
        self.keys.clear();
    }

    pub(crate) fn secret(&self, public: &VotingKey) -> Option<&VotingSecret> {
        let usable = self.keys.iter().filter(|key| key.retired_by.is_none());
        usable.map(|key| &key.secret).find(|secret| secret.public() == *public)
    }

    /// The latest key that was offered for this epoch, and the answer that offered it.
    pub(crate) fn answer_for(&self, epoch: Epoch) -> Option<(VotingKey, &Request)> {
        let key = self.keys.iter().rfind(|key| key.offered_for == epoch)?;
        Some((key.secret.public(), key.answer.as_ref()?))
    }

    pub(crate) fn offer(&mut self, secret: VotingSecret, offered_for: Epoch, answer: Request) {
        self.keys.push(HeldKey { secret, offered_for, answer: Some(answer), retired_by: None });
    }

    /// Advances to a checkpoint, and retires every key that it could have named and did not. A key that was
    /// offered for a later epoch is kept. So is the standby key, until the checkpoint seats this validator with it or
    /// with another.
    pub(crate) fn move_to(&mut self, certified: CertifiedCheckpoint) {
        let next = &certified.checkpoint.next;
        let is_named = |key: &HeldKey| next.iter().any(|seat| seat.voting_key == key.secret.public());
        if let Some(standby) = &self.standby {
            let (secret, offered_for) = (standby.secret.clone(), certified.checkpoint.epoch().next());
            self.keys.extend(
                Some(HeldKey { secret, offered_for, answer: None, retired_by: None }).filter(is_named),
            );
            self.standby.take_if(|_| self.keys.iter().any(is_named));
        }
        self.retire_by(&certified.checkpoint);
        let mut retired = 0;
        self.keys.retain(|key| {
            retired += usize::from(key.retired_by.is_some());
            key.retired_by.is_none() || retired <= MAX_RETIRED_KEYS
        });
        self.checkpoint = certified;
    }

    /// Retires every key that this checkpoint could have named and did not, unless the keyring is past it.
    pub fn retire_by(&mut self, checkpoint: &Checkpoint) {
        let epoch = checkpoint.epoch();
        if epoch < self.checkpoint.checkpoint.epoch() {
            return;
        }
        let is_named =
            |key: &HeldKey| checkpoint.next.iter().any(|seat| seat.voting_key == key.secret.public());
        for key in self.keys.iter_mut().filter(|key| !is_named(key) && key.offered_for <= epoch.next()) {
            key.retired_by.get_or_insert(epoch);
        }
    }

    /// Takes in the masks of the keys that have these Ed25519 parts.
    pub(crate) fn take_masks(&mut self, masks: &[(PublicKey, Mask)]) {
        for secret in self.secrets_mut() {
            let mask = masks.iter().find(|(key, _)| *key == secret.public().ed25519);
            if let Some(unmasked) = mask.and_then(|(_, mask)| secret.with_mask(mask)) {
                *secret = unmasked;
            }
        }
    }

    fn secrets_mut(&mut self) -> impl Iterator<Item = &mut VotingSecret> {
        let standby = self.standby.iter_mut().map(|standby| &mut standby.secret);
        self.keys.iter_mut().map(|key| &mut key.secret).chain(standby)
    }

    /// Encodes the keyring, secrets included, into a buffer that is wiped when dropped.
    ///
    /// It masks the keys only from the protocol version that the release before cannot run, so a rollback works until then.
    /// The standby key is always masked, since it signs a report that may count under a later version than this keyring knows.
    pub fn encode(&self) -> Zeroizing<Vec<u8>> {
        let masks = self.checkpoint.checkpoint.next_version >= ENDORSED_FROM_VERSION;
        let keys = self.keys.iter().map(|key| if masks { key.secret.masked() } else { key.secret.clone() });
        let secrets = Vec::from_iter(keys.chain(self.standby.iter().map(|standby| standby.secret.masked())));
        let public: Vec<_> =
            self.keys.iter().map(|key| (key.offered_for, &key.answer, key.retired_by)).collect();
        let forms = Vec::from_iter(secrets.iter().map(StoredForm::of));
        let public = codec::encode(&(forms, &self.checkpoint, public));
        let erased = self.standby.as_ref().map(|standby| codec::encode(&standby.erased)).unwrap_or_default();
        // Sized once, since a vector that grows leaves copies of the secrets behind.
        let capacity = public.len() + 64 * (self.keys.len() + 1) + erased.len();
        let mut bytes = Zeroizing::new(Vec::with_capacity(capacity));
        bytes.extend(public);
        secrets.iter().for_each(|secret| bytes.extend(secret.seed()));
        bytes.extend(erased);
        bytes
    }

    /// Decodes the output of [`Self::encode`].
    pub fn decode(mut bytes: &[u8]) -> Result<Self, Malformed> {
        let forms: Vec<StoredForm> = BorshDeserialize::deserialize(&mut bytes)?;
        let mut keyring = Self::decode_format_2(bytes)?;
        let mismatch = || Malformed("the keyring's halves do not match its keys".into());
        if forms.len() != keyring.secrets().count() {
            return Err(mismatch());
        }
        for (secret, form) in keyring.secrets_mut().zip(forms) {
            *secret = form.read(secret.seed()).ok_or_else(mismatch)?;
        }
        Ok(keyring)
    }

    /// Decodes a keyring of disk format 2, whose keys are whole. It is today's, without the list of forms in front.
    pub fn decode_format_2(mut bytes: &[u8]) -> Result<Self, Malformed> {
        let (checkpoint, public): (_, Vec<_>) = BorshDeserialize::deserialize(&mut bytes)?;
        let mismatch = || Malformed("the keyring's secrets do not match its keys".into());
        let (seeds, rest) = bytes.split_at_checked(64 * public.len()).ok_or_else(mismatch)?;
        let standby = match rest.split_first_chunk() {
            Some((seed, erased)) => {
                Some(Standby { secret: VotingSecret::from_seed(seed), erased: codec::decode(erased)? })
            }
            None if rest.is_empty() => None,
            None => return Err(mismatch()),
        };
        let keys =
            public.into_iter().zip(seeds.as_chunks().0).map(|((offered_for, answer, retired_by), seed)| {
                HeldKey { secret: VotingSecret::from_seed(seed), offered_for, answer, retired_by }
            });
        Ok(Self { checkpoint, keys: keys.collect(), standby })
    }
}
