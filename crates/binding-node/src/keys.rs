//! The keys that a script holds.

use std::path::PathBuf;

use epochal_binding::messages::{KeyMethod, Make, Method};
use epochal_binding::{Failure, Object};
use epochal_protocol::codec::encode;
use serde::Deserialize;

use crate::functions::{Seed, Unsigned};
use crate::json::{self, Hex};

/// [`Make`] says what each is.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    Seed { seed: Seed, hedged: bool },
    File { path: PathBuf, secret: Option<String> },
    Module { uri: String, secret: Option<String> },
}

/// [`KeyMethod`] says what each does. Each gives bytes.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Use {
    Public,
    Seed,
    Sign(Hex),
    SignRequest(Unsigned),
}

pub fn open(source: Source) -> Result<Object, Failure> {
    Object::new(&encode(&match source {
        Source::Seed { seed: Seed(seed), hedged } => Make::SecretKey { seed, hedged },
        Source::File { path, secret } => Make::KeyFile { path: path.into(), secret },
        Source::Module { uri, secret } => Make::ModuleKey { uri, secret },
    }))
}

pub fn apply(key: &Object, to: Use) -> Result<String, Failure> {
    let method = match to {
        Use::Public => KeyMethod::Public,
        Use::Seed => KeyMethod::Seed,
        Use::Sign(Hex(message)) => KeyMethod::Sign { message },
        Use::SignRequest(request) => {
            KeyMethod::SignRequest { network: request.network, body: request.body() }
        }
    };
    Ok(json::write(&Hex(key.call(&encode(&Method::Key(method)))?)))
}
