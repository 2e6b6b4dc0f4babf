//! A founder's first voting key. It is split as any founder's is, but both halves come from the run's seed, so that every
//! host works out the same genesis without asking another.

use epochal_consensus::cosigning::{self, Cosigner, Halves, Pairing, Register, Request, Taken};
use epochal_protocol::{BlsSignature, SecretKey, SeededRng, Time, VotingSecret};
use rand::SeedableRng;

pub struct FoundingKey {
    /// The node's half.
    pub secret: VotingSecret,
    pub possession: BlsSignature,
    /// What the cosigner's folder must hold.
    pub cosigners: (Halves, Register),
}

impl FoundingKey {
    /// `identity` is the key of the cosigner that will run.
    pub fn from_seed(seed: [u8; 32], identity: SecretKey) -> Self {
        let mut rng = SeededRng::from_seed(seed);
        let pairing = Pairing { cosigner: identity.public(), mac_secret: [0; 32] };
        let mut cosigner = Cosigner::new(identity, None, SeededRng::from_rng(&mut rng), |_| ());
        let mut saved = None;
        let exchange = |request: &Request| match cosigner.take(0, Time(0), request) {
            Taken::Now(answer) => Ok(answer),
            Taken::Deferred(deferred) => deferred.persist(|halves, register| {
                saved = halves.map(|halves| (halves.clone(), register.clone()));
                Ok::<_, std::convert::Infallible>(())
            }),
        };
        let made = cosigning::make_founding_key(&pairing, &mut rng, exchange);
        let (secret, possession) = made.expect("a new cosigner makes a half");
        Self { secret, possession, cosigners: saved.expect("it saves the half before it answers") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_fixes_a_key_of_which_the_node_has_only_half() {
        let [key, again, other] =
            [1, 1, 2].map(|byte| FoundingKey::from_seed([byte; 32], SecretKey::from_seed(&[9; 32])));
        assert_eq!((key.secret.public(), key.possession), (again.secret.public(), again.possession));
        assert_ne!(key.secret.other_half(), other.secret.other_half());
        let half = key.cosigners.0.secret(key.secret.public()).unwrap();
        assert_eq!(key.secret.other_half(), Some(half.public().bls));
        assert_ne!(key.secret.own_half().bls, half.public().bls);
    }
}
