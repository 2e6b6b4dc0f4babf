//! What a script works out without the network. Most is a [`Function`] of the core's.

use std::path::PathBuf;

use borsh::BorshDeserialize;
use epochal_binding::messages::{self, Directory, Function};
use epochal_binding::{Failure, ProfileRead};
use epochal_protocol::codec::{decode, encode};
use epochal_protocol::{
    AccountId, Currency, EncryptionKey, Entry, Hash, LogPage, MemberId, MemberListing, NetworkId, Operation,
    Outcome, Overseer, Position, Reference, Request, RequestId, Sender, Sequence, Time,
};
use serde::Deserialize;

use crate::json::{self, Hex, malformed};
use crate::shown::{self, object};

/// A request before it is signed.
#[derive(Deserialize)]
pub struct Unsigned {
    pub network: NetworkId,
    sender: Sender,
    sequence: Sequence,
    operation: Box<Operation>,
    until: Option<Time>,
}

impl Unsigned {
    pub fn body(&self) -> Vec<u8> {
        Request::body_of(
            RequestId { sender: self.sender, sequence: self.sequence },
            &self.operation,
            self.until,
        )
    }
}

#[derive(Deserialize)]
pub struct Seed(#[serde(with = "hex")] pub [u8; 32]);

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wanted {
    ReadProfile(PathBuf),
    ReadOperation(Box<Operation>),
    ReadRequest(Hex),
    /// This and the next let the tests hold the types in TypeScript to those in Rust.
    ReadEntry(Hex),
    IsDone(Outcome),
    MessageToSign {
        request: Unsigned,
        randomised: bool,
    },
    Assemble {
        network: NetworkId,
        key: Hex,
        message: Hex,
        signature: Hex,
    },
    ReferenceOf(String),
    Seal {
        network: NetworkId,
        sender: Sender,
        operation: Box<Operation>,
        reason: Option<String>,
        text: Hex,
        overseer: Option<Overseer>,
        /// Each member's. Only those of the two banks count.
        encryption_keys: Vec<Vec<EncryptionKey>>,
        banks: [MemberId; 2],
    },
    EncryptionKey(Seed),
    OpenDetails {
        seed: Seed,
        network: NetworkId,
        request: Hex,
    },
    /// The first position of a proof's page, and the whole receipt of each of its entries.
    Receipts(Hex),
    ParseAccount(String),
    PrintAccount(AccountId),
    MinorUnits {
        currency: Currency,
        decimals: u8,
        amount: String,
    },
    MajorUnits {
        decimals: u8,
        amount: i128,
    },
}

pub fn answer(wanted: Wanted) -> Result<String, Failure> {
    Ok(match wanted {
        Wanted::ReadProfile(path) => {
            let ProfileRead { settings, client, key } = compute(Function::ReadProfile(path.into()))?;
            json::write(&object! {
                endpoints: settings.endpoints,
                digest: settings.digest,
                trust_file: settings.trust_file.map(text_of).transpose()?,
                token: settings.token,
                ca_file: settings.ca_file.map(text_of).transpose()?,
                follow_committee: settings.follow_committee,
                client: client,
                key: key,
            })
        }
        Wanted::ReadOperation(operation) => json::write(&operation),
        Wanted::ReadRequest(Hex(request)) => json::write(&Request::parse(request.into())?),
        Wanted::ReadEntry(Hex(entry)) => json::write(&shown::Entry::from(decode::<Entry>(&entry)?)),
        Wanted::IsDone(outcome) => json::write(&outcome.is_done()),
        Wanted::MessageToSign { request, randomised } => {
            bytes(Function::MessageToSign { network: request.network, body: request.body(), randomised })?
        }
        Wanted::Assemble { network, key: Hex(key), message: Hex(message), signature: Hex(signature) } => {
            bytes(Function::Assemble { network, key, message, signature })?
        }
        Wanted::ReferenceOf(key) => json::write(&compute::<Reference>(Function::ReferenceOf(key))?),
        Wanted::Seal {
            network,
            sender,
            operation,
            reason,
            text: Hex(text),
            overseer,
            encryption_keys,
            banks,
        } => {
            let listing = |encryption_keys| MemberListing { encryption_keys, ..MemberListing::default() };
            let members = encryption_keys.into_iter().map(listing).collect();
            let directory = Directory { overseer, members, removed: Vec::new(), scheme: Default::default() };
            let operation = encode(&operation);
            let seal = Function::Seal { network, sender, operation, reason, text, directory, banks };
            json::write(&compute::<(Operation, Option<Hash>)>(seal)?)
        }
        Wanted::EncryptionKey(Seed(seed)) => bytes(Function::EncryptionKey { seed })?,
        Wanted::OpenDetails { seed: Seed(seed), network, request: Hex(request) } => {
            bytes(Function::OpenDetails { seed, network, request })?
        }
        Wanted::Receipts(Hex(page)) => {
            let LogPage { proved, .. } = decode(&page)?;
            let (commit_proof, first, proofs): (epochal_protocol::CommitProof, Position, Vec<Vec<u8>>) =
                compute(Function::Proofs { page })?;
            let commit_proof = encode(&commit_proof);
            let whole =
                |(entry, proof): (&Entry, Vec<u8>)| Hex([&encode(entry)[..], &proof, &commit_proof].concat());
            json::write(&(first, Vec::from_iter(proved.entries.iter().zip(proofs).map(whole))))
        }
        Wanted::ParseAccount(text) => json::write(&AccountId::parse(&text).map_err(malformed)?),
        Wanted::PrintAccount(account) => json::write(&account.printed()),
        Wanted::MinorUnits { currency, decimals, amount } => {
            json::write(&currency.minor_units(&amount, decimals).map_err(malformed)?)
        }
        Wanted::MajorUnits { decimals, amount } => json::write(&Currency::major_units(amount, decimals)),
    })
}

fn compute<T: BorshDeserialize>(function: Function) -> Result<T, Failure> {
    Ok(decode(&epochal_binding::compute(&encode(&function))?)?)
}

fn bytes(function: Function) -> Result<String, Failure> {
    Ok(json::write(&Hex(epochal_binding::compute(&encode(&function))?)))
}

/// A name that was mended would be another file's.
fn text_of(path: messages::Path) -> Result<String, Failure> {
    String::from_utf8(path.0).map_err(|_| malformed("the profile names a file whose path is not UTF-8"))
}
