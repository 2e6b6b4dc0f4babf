//! `epochal directory`, and the options that name a BIC or an overseer.

use anyhow::{Result, ensure};
use epochal_protocol::{EncryptionKey, MemberId, MemberListing, Overseer, PublicKey, is_bic};

use crate::output::Output;
use crate::profile::NetworkArgs;
use crate::session::Session;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArgs,
}

impl Args {
    pub async fn run(self, output: Output) -> Result<()> {
        let read = async |session: &Session| Ok(session.client.directory(session.timeout).await?);
        let directory = self.network.session(read).await?;
        let mut lines = vec![describe_overseer(directory.overseer.as_ref())];
        let (listed, nothing) = (directory.members.len() as u32, MemberListing::default());
        let unlisted = directory.removed.iter().copied().filter(|member| member.0 >= listed);
        for member in (0..listed).map(MemberId).chain(unlisted) {
            let MemberListing { bic, encryption_keys, accounts, endpoints, .. } =
                directory.member(member).unwrap_or(&nothing);
            let remark = if directory.removed.contains(&member) {
                ": REMOVED, so other banks cannot pay it"
            } else {
                ""
            };
            lines.push(format!("Member {member}{remark}"));
            lines.extend(bic.iter().map(|bic| format!("  BIC             {bic}")));
            lines.extend(encryption_keys.iter().map(|key| format!("  encryption key  {key}")));
            lines.extend(
                accounts
                    .iter()
                    .map(|it| format!("  account         {} in {}", it.account.printed(), it.currency)),
            );
            lines.extend(endpoints.iter().map(|endpoint| format!("  endpoint        {}", endpoint.url)));
        }
        output.show(&directory, lines.join("\n"))
    }
}

pub fn describe_overseer(overseer: Option<&Overseer>) -> String {
    overseer.map_or("There is no overseer".into(), |Overseer { name, encryption_key, credentials }| {
        let credentials: String = credentials.iter().map(|key| format!(", credential {key}")).collect();
        format!(
            "The overseer {name:?} reads all sealed details: encryption key {encryption_key}{credentials}"
        )
    })
}

/// Reads a BIC in either case. One without a branch is the head office's.
pub fn parse_bic(text: &str) -> Result<String> {
    let bic = text.to_ascii_uppercase() + if text.len() == 8 { "XXX" } else { "" };
    ensure!(is_bic(&bic), "a BIC has 8 or 11 letters and digits, like BANKDEFF");
    Ok(bic)
}

/// What `epochal keygen --encryption` prints before a key. The signing key of the same file looks alike, and
/// nobody could open what was sealed to that.
pub const ENCRYPTION_KEY_PREFIX: &str = "x25519:";

pub fn parse_encryption_key(text: &str) -> Result<EncryptionKey, String> {
    text.strip_prefix(ENCRYPTION_KEY_PREFIX)
        .ok_or("give the whole line that `epochal keygen --encryption` prints")?
        .parse()
}

#[derive(clap::Args)]
#[group(requires_all = ["overseer", "overseer_key"])]
pub struct OverseerArgs {
    /// The name of an authority that can read every payment's sealed details
    #[arg(long, value_name = "NAME")]
    overseer: Option<String>,
    /// Its encryption key, from `epochal keygen --encryption`
    #[arg(long, value_name = "KEY", value_parser = parse_encryption_key)]
    overseer_key: Option<EncryptionKey>,
    /// The public key of one of its credentials. Repeat it for up to four
    #[arg(long, value_name = "PUBLIC_KEY")]
    overseer_credential: Vec<PublicKey>,
}

impl OverseerArgs {
    pub fn read(self) -> Option<Overseer> {
        Some(Overseer {
            name: self.overseer?,
            credentials: self.overseer_credential,
            encryption_key: self.overseer_key?,
        })
    }
}
