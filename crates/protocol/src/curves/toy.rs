//! Signatures that anyone can forge, for the quick simulator. They keep what the protocol relies on: a
//! signature fits one key and one message, and BLS signatures and keys add up.
//!
//! The names and signatures are those of `blst` and `ed25519-zebra`, for the parts of them that this crate uses.
#![allow(non_camel_case_types, clippy::enum_variant_names, clippy::wrong_self_convention)]

#[derive(Debug, PartialEq)]
pub enum BLST_ERROR {
    BLST_SUCCESS,
    BLST_BAD_ENCODING,
    BLST_VERIFY_FAIL,
}

pub struct blst_scalar {
    #[allow(dead_code, reason = "toy signatures are checked one by one")]
    pub b: [u8; 32],
}

pub trait MultiPoint<Sum> {
    fn add(&self) -> Sum;
}

/// A key is an odd number, and a signature is that number times the message's hash.
pub mod min_sig {
    use super::BLST_ERROR;

    fn scalar(tag: &[u8], message: &[u8]) -> u128 {
        let hash = blake3::Hasher::new().update(tag).update(message).finalize();
        u128::from_le_bytes(*hash.as_bytes().first_chunk().unwrap()) | 1
    }

    fn write<const N: usize>(value: u128) -> [u8; N] {
        let mut bytes = [0; N];
        bytes[..16].copy_from_slice(&value.to_le_bytes());
        bytes
    }

    fn read(bytes: &[u8]) -> Result<u128, BLST_ERROR> {
        let (value, padding) = bytes.split_first_chunk().unwrap();
        let valid = *value != [0; 16] && padding.iter().all(|&byte| byte == 0);
        valid.then_some(u128::from_le_bytes(*value)).ok_or(BLST_ERROR::BLST_BAD_ENCODING)
    }

    #[derive(Clone)]
    pub struct SecretKey(u128);
    #[derive(Clone, Copy, Debug)]
    pub struct PublicKey(u128);
    #[derive(Clone, Copy, Debug)]
    pub struct Signature(u128);

    impl super::MultiPoint<PublicKey> for [PublicKey] {
        fn add(&self) -> PublicKey {
            PublicKey(self.iter().map(|key| key.0).fold(0, u128::wrapping_add))
        }
    }

    impl super::MultiPoint<Signature> for [Signature] {
        fn add(&self) -> Signature {
            Signature(self.iter().map(|share| share.0).fold(0, u128::wrapping_add))
        }
    }

    impl SecretKey {
        pub fn key_gen(seed: &[u8], info: &[u8]) -> Result<Self, BLST_ERROR> {
            Ok(Self(scalar(info, seed)))
        }

        pub fn sk_to_pk(&self) -> PublicKey {
            PublicKey(self.0)
        }

        pub fn sign(&self, message: &[u8], tag: &[u8], _: &[u8]) -> Signature {
            Signature(self.0.wrapping_mul(scalar(tag, message)))
        }
    }

    impl PublicKey {
        pub fn compress(&self) -> [u8; 96] {
            write(self.0)
        }

        pub fn uncompress(bytes: &[u8]) -> Result<Self, BLST_ERROR> {
            read(bytes).map(Self)
        }

        pub fn validate(&self) -> Result<(), BLST_ERROR> {
            Ok(())
        }

        pub fn to_public_key(&self) -> Self {
            *self
        }
    }

    impl Signature {
        pub fn compress(&self) -> [u8; 48] {
            write(self.0)
        }

        pub fn serialize(&self) -> [u8; 96] {
            write(self.0)
        }

        pub fn uncompress(bytes: &[u8]) -> Result<Self, BLST_ERROR> {
            read(bytes).map(Self)
        }

        pub fn deserialize(bytes: &[u8]) -> Result<Self, BLST_ERROR> {
            read(bytes).map(Self)
        }

        pub fn to_signature(&self) -> Self {
            *self
        }

        #[allow(clippy::too_many_arguments)]
        pub fn verify_multiple_aggregate_signatures(
            messages: &[&[u8]],
            tag: &[u8],
            keys: &[&PublicKey],
            _: bool,
            signatures: &[&Self],
            _: bool,
            _: &[super::blst_scalar],
            _: usize,
        ) -> BLST_ERROR {
            let verify = |nth: usize| signatures[nth].verify(true, messages[nth], tag, &[], keys[nth], true);
            let failure = (0..messages.len()).map(verify).find(|result| *result != BLST_ERROR::BLST_SUCCESS);
            failure.unwrap_or(BLST_ERROR::BLST_SUCCESS)
        }

        pub fn verify(
            &self,
            _: bool,
            message: &[u8],
            tag: &[u8],
            _: &[u8],
            key: &PublicKey,
            _: bool,
        ) -> BLST_ERROR {
            match self.0 == key.0.wrapping_mul(scalar(tag, message)) {
                true => BLST_ERROR::BLST_SUCCESS,
                false => BLST_ERROR::BLST_VERIFY_FAIL,
            }
        }
    }
}

/// A signature is the message's hash under the public key. Public keys are the real ones, so that peers
/// sort in the same order as they do in the real build.
pub mod zebra {
    fn mark(key: &[u8; 32], message: &[u8]) -> [u8; 64] {
        let mut signature = [0; 64];
        blake3::Hasher::new_keyed(key).update(message).finalize_xof().fill(&mut signature);
        signature
    }

    pub struct Signature([u8; 64]);

    impl Signature {
        pub fn to_bytes(&self) -> [u8; 64] {
            self.0
        }
    }

    impl From<[u8; 64]> for Signature {
        fn from(bytes: [u8; 64]) -> Self {
            Self(bytes)
        }
    }

    pub struct SigningKey {
        seed: [u8; 32],
        public: [u8; 32],
    }

    impl SigningKey {
        pub fn from_bytes(seed: &[u8; 32]) -> Self {
            Self {
                seed: *seed,
                public: ed25519_zebra::SigningKey::from_bytes(seed).verification_key().into(),
            }
        }

        pub fn as_bytes(&self) -> &[u8; 32] {
            &self.seed
        }

        pub fn verification_key(&self) -> VerificationKey {
            VerificationKey(self.public)
        }

        pub fn sign(&self, message: &[u8]) -> Signature {
            Signature(mark(&self.public, message))
        }
    }

    impl zeroize::Zeroize for SigningKey {
        fn zeroize(&mut self) {}
    }

    pub struct VerificationKey([u8; 32]);

    impl VerificationKey {
        pub fn try_from(bytes: [u8; 32]) -> Result<Self, ()> {
            Ok(Self(bytes))
        }

        pub fn verify(&self, signature: &Signature, message: &[u8]) -> Result<(), ()> {
            (signature.0 == mark(&self.0, message)).then_some(()).ok_or(())
        }
    }

    impl From<[u8; 32]> for VerificationKey {
        fn from(bytes: [u8; 32]) -> Self {
            Self(bytes)
        }
    }

    impl From<VerificationKey> for [u8; 32] {
        fn from(key: VerificationKey) -> Self {
            key.0
        }
    }

    pub mod batch {
        use super::{Signature, VerificationKey};

        /// The verdict on the signatures queued so far.
        pub struct Verifier(Result<(), ()>);

        impl Verifier {
            pub fn new() -> Self {
                Self(Ok(()))
            }

            pub fn queue(&mut self, (key, signature, message): (VerificationKey, Signature, &Vec<u8>)) {
                self.0 = self.0.and_then(|()| key.verify(&signature, message));
            }

            pub fn verify(self, _: impl rand::CryptoRng) -> Result<(), ()> {
                self.0
            }
        }
    }
}
