//! `epochal directory`, and the options that name a BIC or an overseer.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use epochal_protocol::{
    EncryptionKey, MemberDirectory, MemberId, MemberListing, Overseer, PublicKey, SettlementAccount, is_bic,
};

use crate::output::Output;
use crate::profile::NetworkArgs;
use crate::session::Session;
use crate::values::is_forbidden;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArgs,
}

impl Args {
    pub async fn run(self, output: Output) -> Result<()> {
        let read = async |Session { client, timeout, .. }: &Session| {
            let directory = client.directory(*timeout).await?;
            // A credential that may only pay reads no member's record.
            match client.member_names(MemberId(0), *timeout).await.map_err(anyhow::Error::from) {
                Err(error) if is_forbidden(&error) => Ok((directory, Vec::new())),
                names => Ok((directory, names?)),
            }
        };
        let (directory, names) = self.network.session(read).await?;
        let mut lines = vec![describe_overseer(directory.overseer.as_ref())];
        let known = directory.members.len().max(names.len()) as u32;
        let sponsors = directory.scheme.participants.iter().map(|it| it.sponsor);
        let named = directory.removed.iter().chain(&directory.scheme.signed_off).copied().chain(sponsors);
        for member in BTreeSet::from_iter((0..known).map(MemberId).chain(named)) {
            lines.extend(describe_member(&directory, member, names.get(member.0 as usize)));
        }
        output.show(Named { directory: &directory, names: &names }, lines.join("\n"))
    }
}

#[derive(serde::Serialize)]
struct Named<'a> {
    #[serde(flatten)]
    directory: &'a MemberDirectory,
    names: &'a [String],
}

fn describe_member(directory: &MemberDirectory, member: MemberId, name: Option<&String>) -> Vec<String> {
    let nothing = MemberListing::default();
    let MemberListing { bic, encryption_keys, accounts, endpoints, .. } =
        directory.member(member).unwrap_or(&nothing);
    let signed_off = |is_off| if is_off { ": SIGNED OFF" } else { "" };
    let remark = match directory.removed.contains(&member) {
        true => ": REMOVED, so other banks cannot pay it",
        false => signed_off(directory.scheme.signed_off.contains(&member)),
    };
    let account = |it: &SettlementAccount| format!("{} in {}", it.account.printed(), it.currency);
    let name = name.map(|name| format!(" {name:?}")).unwrap_or_default();
    let mut lines = vec![format!("Member {member}{name}{remark}")];
    lines.extend(bic.iter().map(|bic| format!("  BIC             {bic}")));
    lines.extend(encryption_keys.iter().map(|key| format!("  encryption key  {key}")));
    lines.extend(accounts.iter().map(|it| format!("  account         {}", account(it))));
    lines.extend(endpoints.iter().map(|endpoint| format!("  endpoint        {}", endpoint.url)));
    for sponsored in directory.scheme.participants.iter().filter(|it| it.sponsor == member) {
        lines.push(format!(
            "  participant     {} {:?}{}",
            sponsored.bic,
            sponsored.name,
            signed_off(sponsored.signed_off)
        ));
        lines.extend(sponsored.accounts.iter().map(|it| format!("    account       {}", account(it))));
    }
    lines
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
