//! The cosigner's part in commands that run while the node is stopped. Each takes an `exchange`, which sends one request
//! and waits for its answer.

use epochal_protocol::{BlsSignature, Endorsement, Epoch, KeyOffer, SeededRng, VotingSecret};

use super::messages::{Answer, Half, Pairing, Refusal, Reply, Request};
use crate::signing_record::Stamp;
use crate::{Keyring, SigningRecord};

/// Why a command could not use the cosigner.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error<E> {
    /// The exchange or the node's own disk failed.
    #[error(transparent)]
    Io(E),
    /// Another connection holds the cosigner.
    #[error("a running node holds the cosigner; stop that node first")]
    Busy,
    /// The cosigner refused.
    #[error(transparent)]
    Refused(Refusal),
    /// The answer is not signed by the paired cosigner, or is not what was asked for.
    #[error("the cosigner's answer is invalid; check that it is the one with which this home was paired")]
    Invalid,
    /// This node did not seal the cosigner's record.
    #[error("the cosigner holds the record of another node; give this one a new cosigner")]
    Foreign,
}

/// Sends a request, and returns the answer if the paired cosigner has looked at it.
pub(crate) fn ask<E>(
    pairing: &Pairing,
    request: &Request,
    mut exchange: impl FnMut(&Request) -> Result<Answer, E>,
) -> Result<Answer, Error<E>> {
    let answer = exchange(request).map_err(Error::Io)?;
    match answer.reply {
        _ if answer.request != request.hash() || !pairing.has_signed(&answer) => Err(Error::Invalid),
        Reply::Busy => Err(Error::Busy),
        Reply::Refused(refusal) => Err(Error::Refused(refusal)),
        _ => Ok(answer),
    }
}

/// Has the cosigner add its half to `secret`, and returns the key with its proof of possession and its endorsement.
pub(crate) fn split_key<E>(
    pairing: &Pairing,
    secret: &VotingSecret,
    (offered_for, offer): (Epoch, KeyOffer),
    exchange: impl FnMut(&Request) -> Result<Answer, E>,
) -> Result<(VotingSecret, BlsSignature, Endorsement), Error<E>> {
    let request = Request::MakeHalf { key: secret.own_half(), offered_for, offer, introducer: None };
    let Reply::Half(half) = ask(pairing, &request, exchange)?.reply else { return Err(Error::Invalid) };
    let (secret, possession) = half.add_to(secret, offer).ok_or(Error::Invalid)?;
    Ok((secret, possession, half.endorsement))
}

/// Makes the node's half of a founder's first voting key, and the proof of possession that genesis needs.
///
/// To store the half, [mask](VotingSecret::masked) it, and keep its seed and its [form](crate::StoredForm).
pub fn make_founding_key<E>(
    pairing: &Pairing,
    rng: &mut SeededRng,
    exchange: impl FnMut(&Request) -> Result<Answer, E>,
) -> Result<(VotingSecret, BlsSignature), Error<E>> {
    split_key(pairing, &VotingSecret::generate(rng), (Epoch(1), KeyOffer::FOUNDING), exchange)
        .map(|(secret, possession, _)| (secret, possession))
}

/// Puts whole keys and their record under a cosigner that was never used. It can be repeated until the node has run.
pub fn enrol<E>(
    pairing: &Pairing,
    (keyring, record): &(Keyring, SigningRecord),
    exchange: impl FnMut(&Request) -> Result<Answer, E>,
) -> Result<(), Error<E>> {
    // The record does not say which of its keys have signed, so each counts as having signed wherever it could.
    let keys = keyring.offers().map(|(key, offered_for)| {
        let signed_in = if offered_for <= record.epoch { record.epoch } else { Epoch(0) };
        Half { key, offered_for, signed_in }
    });
    let record = pairing.seal(&SigningRecord { stamp: Stamp::ENROLLED, ..record.clone() });
    ask(pairing, &Request::Enrol { keys: keys.collect(), record }, exchange).map(drop)
}
