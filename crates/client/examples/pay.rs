//! Pays one invoice exactly once, however often it is run or killed. With a localnet running:
//!
//! ```sh
//! cargo run -p epochal-client --example pay -- localnet/epochal.toml invoice-17
//! ```
//!
//! The last argument names the file in which the signed request is kept; a service would use a row of its database.
//! This program reads a plain key, as a localnet has. The crate `epochal-keys` also opens encrypted and hardware keys.

use std::error::Error;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use epochal_client::{Client, Profile, Signer};
use epochal_protocol::{AccountId, Reference, Request, SecretKey, Sender, Transfer};

const DEADLINE: Duration = Duration::from_secs(30);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [profile, invoice] = &arguments[..] else {
        return Err("usage: pay PROFILE INVOICE".into());
    };
    let profile = Profile::read(profile)?;
    let client = Client::open(&profile, DEADLINE).await?;

    if !fs::exists(invoice)? {
        let me = Sender::Client(profile.client.ok_or("the profile names no client")?);
        let key_file = profile.key.ok_or("the profile names no key")?;
        let key = SecretKey::from_seed(&hex::FromHex::from_hex(fs::read_to_string(key_file)?.trim())?);
        let signer = Signer::new(client.network().id(), key, me, client.sequences(me, DEADLINE).await?.next);
        let reference = Reference(blake3::hash(invoice.as_bytes()).as_bytes()[..16].try_into()?);
        let request =
            signer.transfer(Transfer { from: AccountId(0), to: AccountId(1), amount: 100, reference })?;
        store(Path::new(invoice), &request)?;
    }
    // Only what has been stored is ever sent, so a second run sends the same bytes. Its name is synced by every run, since
    // the one that stored it may have been killed first.
    File::open(folder_of(Path::new(invoice))?)?.sync_all()?;
    let saved = client.submit(&Request::parse(fs::read(invoice)?.into())?, DEADLINE).await?;
    println!("{:?} in epoch {}, at position {}", saved.outcome(), saved.entry.epoch, saved.entry.position);
    if !saved.is_done() {
        return Err("the ledger refused, so the invoice is not paid".into());
    }
    Ok(())
}

/// All or nothing, even after a power loss.
fn store(path: &Path, request: &Request) -> std::io::Result<()> {
    let mut draft = tempfile::NamedTempFile::new_in(folder_of(path)?)?;
    draft.write_all(request.bytes())?;
    draft.as_file().sync_all()?;
    draft.persist_noclobber(path)?;
    Ok(())
}

fn folder_of(path: &Path) -> std::io::Result<PathBuf> {
    Ok(std::path::absolute(path)?.with_file_name(""))
}
