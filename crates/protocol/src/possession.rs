//! Proofs of possession of Ed25519 keys. The ledger takes no operator, recovery, governor or node key without one.
//!
//! A proof shows that the key's secret exists, so a mistyped key cannot lock its member out. No two nodes may share a
//! key, so a node key's proof also names whose it is. Otherwise any member could copy a newcomer's key and its proof
//! from the log, and claim the key first.

use std::fmt::{self, Display, Formatter};
use std::str::FromStr;

use borsh::BorshSerialize;

use crate::{
    GovernorId, MemberId, Motion, NetworkId, Operation, PublicKey, Refusal, SecretKey, Sender, Signature,
    SignedMessage, SigningDomain, Stake, codec,
};

/// What a key's holder offers it for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub enum KeyUse {
    /// To sign requests, as an operator, recovery or governor key. Naming another's key as one of these takes nothing
    /// from its holder, so the proof names nobody, and can be made offline together with the key.
    Signing,
    /// As the key of this member's validator.
    Node(MemberId),
    /// As the key of one of this member's observers.
    Observer(MemberId),
    /// As the key of the validator of a bank that has no number yet, and has this operator key.
    Applicant(PublicKey),
}

impl KeyUse {
    /// What `key` signs as its proof, in [`SigningDomain::Possession`]. The network is [`NetworkId::ZERO`], since a key
    /// may be older than its network.
    pub fn message(self, key: PublicKey) -> Vec<u8> {
        codec::encode(&(key, self))
    }

    /// Checks that only its holder can sign for `key`, and that the holder offers it for this use.
    pub fn check(self, key: PublicKey, proof: Signature) -> Result<(), Refusal> {
        // Anyone can make the proof of such a key.
        if key.has_small_order() {
            return Err(Refusal::WeakKey);
        }
        let signed = SignedMessage { key, message: &self.message(key), signature: proof };
        signed.holds(NetworkId::ZERO, SigningDomain::Possession).then_some(()).ok_or(Refusal::KeyNotProved)
    }
}

impl Display for KeyUse {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Signing => f.write_str("signing"),
            Self::Node(member) => write!(f, "node:{member}"),
            Self::Observer(member) => write!(f, "observer:{member}"),
            Self::Applicant(operator_key) => write!(f, "applicant:{operator_key}"),
        }
    }
}

impl FromStr for KeyUse {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let key_use = match text.split_once(':') {
            None if text == "signing" => Some(Self::Signing),
            Some(("node", member)) => member.parse().ok().map(Self::Node),
            Some(("observer", member)) => member.parse().ok().map(Self::Observer),
            Some(("applicant", operator_key)) => Some(Self::Applicant(operator_key.parse()?)),
            _ => None,
        };
        key_use.ok_or_else(|| "write signing, node:MEMBER, observer:MEMBER or applicant:OPERATOR_KEY".into())
    }
}

/// A public key with a proof that has yet to be checked. People pass it on as `KEY.PROOF`, both in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OfferedKey {
    /// The key.
    pub key: PublicKey,
    /// Its signature on the [message](KeyUse::message) of one use.
    pub proof: Signature,
}

impl Display for OfferedKey {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.key, self.proof)
    }
}

impl FromStr for OfferedKey {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let (key, proof) = text.split_once('.').ok_or(
            "the key has no proof of possession; give the whole line that `epochal keygen --show` prints, as KEY.PROOF",
        )?;
        Ok(Self { key: key.parse()?, proof: proof.parse()? })
    }
}

serde_as_text!(OfferedKey);

impl SecretKey {
    /// The public key, with the proof that [`KeyUse::check`] verifies.
    pub fn offer(&self, key_use: KeyUse) -> OfferedKey {
        let key = self.public();
        OfferedKey {
            key,
            proof: self.sign(NetworkId::ZERO, SigningDomain::Possession, &key_use.message(key)),
        }
    }
}

/// The operations that carry a proof, for a caller that has the new key's secret.
impl Operation {
    /// [`Self::RotateOperatorKey`] to this key.
    pub fn rotate_operator_key(secret: &SecretKey) -> Self {
        let OfferedKey { key, proof } = secret.offer(KeyUse::Signing);
        Self::RotateOperatorKey { key, proof }
    }

    /// [`Self::SetRecoveryKey`] to this key.
    pub fn set_recovery_key(secret: &SecretKey) -> Self {
        let OfferedKey { key, proof } = secret.offer(KeyUse::Signing);
        Self::SetRecoveryKey { key, proof }
    }

    /// [`Self::RecoverOperatorKey`] to this key.
    pub fn recover_operator_key(secret: &SecretKey) -> Self {
        let OfferedKey { key, proof } = secret.offer(KeyUse::Signing);
        Self::RecoverOperatorKey { key, proof }
    }

    /// [`Self::RotateNodeKey`] to this key, for `member` to send.
    pub fn rotate_node_key(member: MemberId, secret: &SecretKey) -> Self {
        let OfferedKey { key, proof } = secret.offer(KeyUse::Node(member));
        Self::RotateNodeKey { key, proof }
    }

    /// [`Self::AddObserver`] with this key, for `member` to send.
    pub fn add_observer(member: MemberId, secret: &SecretKey) -> Self {
        let OfferedKey { key, proof } = secret.offer(KeyUse::Observer(member));
        Self::AddObserver { key, proof }
    }
}

/// The motions that carry a proof, for a caller that has the new keys' secrets.
impl Motion {
    /// [`Self::Admit`] for a bank with these keys.
    pub fn admit(
        name: String,
        operator: &SecretKey,
        node: &SecretKey,
        address: String,
        ceiling: Option<Stake>,
    ) -> Self {
        let OfferedKey { key: operator_key, proof: operator_proof } = operator.offer(KeyUse::Signing);
        let OfferedKey { key: node_key, proof: node_proof } = node.offer(KeyUse::Applicant(operator_key));
        Self::Admit { name, operator_key, operator_proof, node_key, node_proof, address, ceiling }
    }

    /// [`Self::ReplaceGovernor`] with this key.
    pub fn replace_governor(governor: GovernorId, secret: &SecretKey) -> Self {
        let OfferedKey { key, proof } = secret.offer(KeyUse::Signing);
        Self::ReplaceGovernor { governor, key, proof }
    }
}

impl Operation {
    /// Checks every key that the operation would put on the ledger, if `sender` asked for it. A client's key needs no
    /// proof, since its operator can replace it.
    pub fn check_new_keys(&self, sender: Sender) -> Result<(), Refusal> {
        match (sender, self) {
            (_, Self::RegisterClient { key } | Self::RotateClient { key, .. }) if key.has_small_order() => {
                Err(Refusal::WeakKey)
            }
            (
                _,
                &Self::RotateOperatorKey { key, proof }
                | &Self::SetRecoveryKey { key, proof }
                | &Self::RecoverOperatorKey { key, proof }
                | &Self::Approve(
                    Motion::ReplaceGovernor { key, proof, .. }
                    | Motion::AdmitWithoutNode { operator_key: key, operator_proof: proof, .. },
                ),
            ) => KeyUse::Signing.check(key, proof),
            (Sender::Operator(member), &Self::RotateNodeKey { key, proof }) => {
                KeyUse::Node(member).check(key, proof)
            }
            (Sender::Operator(member), &Self::AddObserver { key, proof }) => {
                KeyUse::Observer(member).check(key, proof)
            }
            (_, &Self::Approve(Motion::Admit { operator_key, operator_proof, node_key, node_proof, .. })) => {
                KeyUse::Signing.check(operator_key, operator_proof)?;
                KeyUse::Applicant(operator_key).check(node_key, node_proof)
            }
            _ => Ok(()),
        }
    }
}
