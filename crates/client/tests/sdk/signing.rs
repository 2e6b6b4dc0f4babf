//! Like requests must differ, or a node could pass the receipt of one off as another's.

use std::collections::HashSet;
use std::sync::Arc;

use ed25519_dalek::Signer as _;
use epochal_client::{ExternalKey, Signer, SigningKey};
use epochal_protocol::{ClientId, Operation, PublicKey, Sender, Sequence, Signature, Time};

use crate::history::NETWORK;

#[derive(Debug)]
struct Module(ed25519_dalek::SigningKey);

impl ExternalKey for Module {
    fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, String> {
        Ok(Signature(self.0.sign(message).to_bytes()))
    }
}

/// With 16 random bits, about 30 pairs of these would be the same.
#[test]
fn like_requests_with_one_deadline_differ_though_a_module_signs_them() {
    let key = SigningKey::External(Arc::new(Module(ed25519_dalek::SigningKey::from_bytes(&[1; 32]))));
    let deadline = Some(Time(1_800_000_000_000_000));
    let sign = |_| {
        let signer = Signer::new(NETWORK, key.clone(), Sender::Client(ClientId(0)), Sequence(0));
        signer.sign_until(&Operation::Void, deadline).unwrap()
    };
    let requests = Vec::from_iter((0..2_000).map(sign));
    assert_eq!(HashSet::<_>::from_iter(requests.iter().map(|request| request.bytes())).len(), 2_000);
    assert!(requests.iter().all(|request| request.deadline() == deadline && request.is_signed(NETWORK)));
}
