//! What needs neither state nor the network.

use std::path::PathBuf;

use borsh::BorshDeserialize;
use epochal_client::{DecryptionKey, Options, Profile, Run, randomised_body, reference_of, seal};
use epochal_protocol::codec::{Malformed, decode, encode};
use epochal_protocol::{
    Invalid, LogPage, NetworkId, Operation, Request, RequestId, SecretKey, SigningDomain, Time, set_digest,
};

use crate::answers::ProfileRead;
use crate::messages::{Function, Settings};
use crate::{Failure, Kind, panics};

/// Takes the encoding of a [`Function`], and gives its answer.
pub fn compute(function: &[u8]) -> Result<Vec<u8>, Failure> {
    panics::caught(|| answer(decode(function)?))
}

fn answer(function: Function) -> Result<Vec<u8>, Failure> {
    let parse = |request: Vec<u8>| Request::parse(request.into());
    let decryption_key = |seed| DecryptionKey::new(&SecretKey::from_seed(&seed));
    Ok(match function {
        Function::ReadProfile(path) => encode(&read_profile(path.into())?),
        Function::CheckRequest { request } => parse(request).map(|_| Vec::new())?,
        Function::IsSigned { network, request } => encode(&parse(request)?.is_signed(network)),
        Function::MessageToSign { network, body, randomised } => message_to_sign(network, body, randomised)?,
        Function::Assemble { network, key, message, signature } => {
            assemble(network, &key, &message, &signature)?
        }
        Function::ReferenceOf(idempotency_key) => encode(&reference_of(&idempotency_key)),
        Function::EntryHash(entry) => encode(&entry.hash()),
        Function::CheckpointDigest(checkpoint) => encode(&checkpoint.digest()),
        Function::SetDigest(legs) => encode(&set_digest(legs)),
        Function::Seal { network, sender, operation, reason, text, directory, banks } => {
            let sealed = seal(network, sender, decode(&operation)?, reason, &text, &directory.into(), banks)?;
            let Operation::Detailed { details, .. } = &sealed else { unreachable!("a seal adds details") };
            encode(&(&sealed, details.sealed.as_ref().and_then(|sealed| sealed.text_digest.0)))
        }
        Function::EncryptionKey { seed } => encode(&decryption_key(seed).public()),
        Function::OpenDetails { seed, network, request } => {
            decryption_key(seed).open(network, &parse(request)?)?
        }
        Function::Proofs { page } => {
            let LogPage { proved, commit_proof } = decode(&page)?;
            let head =
                *commit_proof.ledger_head().ok_or(Invalid::Shape("the certificate commits nothing"))?;
            let first = proved.entries.first().map(|entry| entry.position).unwrap_or_default();
            let proofs = Run::verify(proved, commit_proof.clone(), &head)?.proofs();
            encode(&(commit_proof, first, Vec::from_iter(proofs.iter().map(encode))))
        }
        Function::CheckEndpoint(url) => encode(&Options::default().check_endpoint(&url).map_err(Malformed)?),
        Function::DayOf { days, time } => {
            let is_sound =
                days.cutoff_seconds < days.day_seconds && days.changes.iter().all(|it| it.cutoff.is_sound());
            let day = is_sound
                .then(|| days.day_of(time))
                .ok_or_else(|| Kind::Malformed.because("no network has such days"))?;
            encode(&(day.date, day.period.end))
        }
        Function::VerifyEntries { proved, head } => proved.verify(&head).map(|()| Vec::new())?,
    })
}

fn read_profile(path: PathBuf) -> Result<ProfileRead, Failure> {
    let profile = Profile::read(path)?;
    let settings = Settings {
        token: profile.token()?,
        endpoints: profile.endpoints,
        digest: profile.digest,
        trust_file: profile.trust_file.map(Into::into),
        ca_file: profile.ca_file.map(Into::into),
        follow_committee: profile.follow_committee.unwrap_or(true),
    };
    Ok(ProfileRead { settings, client: profile.client, key: profile.key })
}

fn message_to_sign(network: NetworkId, mut body: Vec<u8>, randomised: bool) -> Result<Vec<u8>, Malformed> {
    if randomised {
        let mut rest = &body[..];
        let (id, operation) = <(RequestId, Operation)>::deserialize(&mut rest)?;
        let deadline: Option<Time> = (!rest.is_empty()).then(|| decode(rest)).transpose()?;
        // The random deadline must not make up for one that the operation needs.
        check_body(&body)?;
        body = randomised_body(id, &operation, deadline);
    }
    check_body(&body)?;
    Ok(SigningDomain::Request.frame(network, &body))
}

/// A key is not asked to sign what no ledger could accept.
fn check_body(body: &[u8]) -> Result<(), Malformed> {
    Request::parse([&[0; 32], body, &[0; 64]].concat().into()).map(drop)
}

/// A faulty signature can give away the secret, and one by another key would leave a gap in the sender's sequences.
fn assemble(network: NetworkId, key: &[u8], message: &[u8], signature: &[u8]) -> Result<Vec<u8>, Failure> {
    let body = message.strip_prefix(&SigningDomain::Request.frame(network, &[])[..]);
    let body = body.ok_or_else(|| Kind::Malformed.because("that is no request's message"))?;
    if let (Ok(key), Ok(signature)) = (decode(key), decode(signature)) {
        let request = Request::assemble(key, body, signature)?;
        if request.is_signed(network) {
            return Ok(request.bytes().to_vec());
        }
    }
    Err(Kind::KeyUnusable.because("the key's signature does not verify under its public key"))
}
