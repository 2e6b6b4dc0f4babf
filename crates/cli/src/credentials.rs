//! `epochal credential` and `epochal token`: letting a caller in to a node's client API, and shutting it out.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use epochal_client::Options;
use epochal_node::{Credential, Grant, Home, bank_credential_name};
use epochal_protocol::{ClientId, Hash, MemberId, PublicKey, Time};
use serde_json::json;

use crate::files;
use crate::output::Output;
use crate::profile::NetworkArgs;
use crate::values::parse_deadline;

/// How long a running node is given to apply an edit. It takes two seconds, unless it is still starting.
const PATIENCE: Duration = Duration::from_secs(10);

const NO_ROLE: &str = "say which client it pays for, with --client NUMBER, or let it read every bank's accounts and payments, with --read-all";

/// What a credential may do.
#[derive(clap::Args)]
#[group(multiple = false)]
pub struct RoleArgs {
    /// The client for which it pays. It sees only that client's receipts, and no account
    #[arg(long, value_name = "NUMBER")]
    client: Option<ClientId>,
    /// Let it read every bank's accounts and payments, as a bank's gateway or auditor must
    #[arg(long)]
    read_all: bool,
}

impl RoleArgs {
    fn is_given(&self) -> bool {
        self.read_all || self.client.is_some()
    }

    /// The client to which it is confined, if any. Nothing reads all unless that is asked for.
    pub fn client(&self) -> Result<Option<ClientId>> {
        ensure!(self.is_given(), NO_ROLE);
        Ok(self.client)
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("action"))]
pub struct Args {
    /// Who it is for
    name: String,
    /// Make a credential, and write it here. The caller gives it as --token-file
    #[arg(long, value_name = "FILE", group = "action")]
    out: Option<PathBuf>,
    /// List a credential that was made elsewhere, by its digest
    #[arg(long, group = "action")]
    digest: Option<Hash>,
    /// Remove the credential, which also closes its connections
    #[arg(long, group = "action", requires = "home", conflicts_with_all = ["expires", "client", "read_all"])]
    revoke: bool,
    /// From when the token is refused: a duration such as 90days, or a date
    #[arg(long, value_name = "WHEN", value_parser = parse_deadline)]
    expires: Option<Time>,
    /// Whose it is. It is refused once the governors remove that member. By itself, this ties a credential that is listed
    #[arg(long, value_name = "NUMBER", required_unless_present_any = ["action", "client", "read_all", "own"], conflicts_with = "revoke")]
    member: Option<u32>,
    /// Say that it is your own bank's, as one that --out makes is by default. By itself, this ties a credential that is listed
    #[arg(long, conflicts_with_all = ["member", "revoke"])]
    own: bool,
    #[command(flatten)]
    role: RoleArgs,
    /// Edit this node's config.toml, in place of printing the line for it. A credential with that name is replaced, and its role is kept
    #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
    home: Option<PathBuf>,
}

impl Args {
    pub fn run(self, output: Output) -> Result<()> {
        let (name, home) = (&self.name, self.home.as_ref().map(Home::at));
        let mut listed = None;
        if let Some(home) = &home {
            // Fail before a token is written that nothing lists.
            listed = home.config()?.credentials.get(name).copied();
            if self.revoke {
                set(home, name, None, output)?;
                output.remark("If the ledger lists it too, it is let in until you run `epochal member revoke-credential`.");
                return output.show(json!({ "name": name }), format!("Revoked {name:?}."));
            }
        }
        let grant = self.grant(listed)?;
        let has_role = self.role.is_given() || listed.is_some();
        let role = match grant.client {
            Some(client) => format!("--client {client}"),
            None if has_role => "--read-all".into(),
            None => "--client NUMBER".into(),
        };
        if let Some(path) = &self.out {
            let key = key_in(path)?;
            output.remark(format_args!(
                "To let it in at every bank, run `epochal member add-credential {key} {role}`."
            ));
        }
        if listed.is_some_and(|old| old.digest != grant.digest) {
            output.remark("If the ledger lists the old one, that is let in until you run `epochal member revoke-credential`.");
        }
        let text = match &home {
            Some(home) => {
                set(home, name, Some(grant), output)?;
                format!(
                    "Listed {name:?}. Other nodes can list the same credential with --member NUMBER {role} --digest {}",
                    grant.digest
                )
            }
            None if !has_role => format!(
                "Nothing lists it yet. To have one node list it, give --home DIR --own {role} --digest {}",
                grant.digest
            ),
            None => {
                output
                    .remark("Add this to the node's config.toml, or its second line if that table is there:");
                format!("[credentials]\n{name:?} = {}", grant.to_toml())
            }
        };
        let since_1970 = grant.expires.and_then(|expires| expires.duration_since(UNIX_EPOCH).ok());
        let expires = since_1970.map(|elapsed| Time(0) + elapsed);
        output.show(
            json!({ "name": name, "digest": grant.digest, "expires": expires, "member": grant.member }),
            text,
        )
    }

    /// A credential that replaces the `listed` one keeps its member and its role, so that a renewal neither outlasts a removal nor sees more.
    fn grant(&self, listed: Option<Grant>) -> Result<Grant> {
        const YEAR_10000: Time = Time(253_402_300_800_000_000);
        ensure!(self.expires.is_none_or(|expires| expires < YEAR_10000), "--expires is too far ahead");
        let expires = self.expires.map(|time| UNIX_EPOCH + Duration::from_micros(time.0));
        let client = match listed {
            Some(listed) if !self.role.is_given() => listed.client,
            // It is only made, and whatever lists it will ask for its role.
            None if self.home.is_none() && self.out.is_some() => self.role.client,
            _ => self.role.client()?,
        };
        let (member, own) = match (self.member.map(MemberId), listed) {
            (Some(member), _) => (Some(member), false),
            (None, _) if self.own => (None, true),
            (None, Some(listed)) if listed.member.is_some() || listed.own => (listed.member, listed.own),
            (None, _) => (None, self.out.is_some()),
        };
        ensure!(
            member.is_some() || own || self.digest.is_none(),
            "say whose it is, with --member NUMBER, or with --own if it is your own bank's"
        );
        let (digest, expires) = match (&self.out, self.digest) {
            (Some(path), _) => (new_token(path)?, expires),
            (None, Some(digest)) => (digest, expires),
            (None, None) => {
                let listed = listed.context("give --out or --digest, or a --home that lists that name")?;
                (listed.digest, expires.or(listed.expires))
            }
        };
        Ok(Grant { digest, expires, member, own, client })
    }
}

#[derive(clap::Args)]
pub struct TokenArgs {
    #[command(flatten)]
    network: NetworkArgs,
}

impl TokenArgs {
    pub fn run(self, output: Output) -> Result<()> {
        let profile = self.network.profile()?;
        let endpoint = profile.endpoints()?.remove(0);
        let token = profile.options()?.token_for(&endpoint);
        let token = token.map_err(|why| anyhow!("cannot make a token for `{endpoint}`: {why}"))?;
        let token = token.context("give --token-file")?;
        output.show(json!({ "endpoint": endpoint, "token": token }), &token)
    }
}

/// Lists or revokes a credential. If the node is running, it returns once that has taken effect.
fn set(home: &Home, name: &str, grant: Option<Grant>, output: Output) -> Result<()> {
    home.set_credential(name, grant)?;
    let began = Instant::now();
    while home.has_applied_config() == Some(false) {
        if began.elapsed() > PATIENCE {
            let why = "The config is written, but the node has not applied it yet; see its log.";
            // Whoever revokes a credential must not take it for shut out.
            ensure!(grant.is_some(), "{why}");
            output.remark(why);
            break;
        }
        std::thread::sleep(PATIENCE / 200);
    }
    Ok(())
}

/// Lists another bank's token, and returns the credential's name. The bank chose all that this name is made of, so it
/// never replaces a credential that is there.
pub fn list_bank(
    home: &Home,
    bank: &str,
    node_key: PublicKey,
    member: MemberId,
    digest: Hash,
    output: Output,
) -> Result<String> {
    let name = bank_credential_name(bank, node_key);
    match home.config()?.credentials.get(&name) {
        None => set(home, &name, Some(Grant { member: Some(member), ..digest.into() }), output)?,
        Some(listed) => ensure!(
            listed.digest == digest,
            "{name:?} is listed with another token; if that bank confirms the change, revoke the old one first"
        ),
    }
    Ok(name)
}

/// Writes a new credential to a file, and returns its digest.
pub fn new_token(path: &Path) -> Result<Hash> {
    let credential = Credential::generate();
    files::write_secret(path, credential.secret().as_bytes())?;
    Ok(Credential::digest(credential.secret()))
}

/// The public half of the credential in a file.
pub fn key_in(file: &Path) -> Result<PublicKey> {
    let options = Options { token: Some(files::read_text(file)?), ca_pem: None };
    let key = options.credential().with_context(|| {
        format!("{} is no credential; make one with `epochal credential`", file.display())
    })?;
    Ok(key.0.public())
}
