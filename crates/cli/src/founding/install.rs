//! `epochal genesis install`: a founder checks the genesis, and prepares its home to run from it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use epochal_ledger::{Founder, Genesis, GenesisListing};
use epochal_node::{Home, read_founding_key};
use epochal_protocol::{ClientId, Hash, MemberId};

use super::founder::{FounderFile, OWN_FILE};
use super::genesis_files::{GenesisFiles, Summary};
use super::kept_files::{self, KeepArgs};
use crate::contact::{self, Endpoint};
use crate::home::{FOUNDING_KEY, NodeArgs, OWN_TOKEN};
use crate::output::Output;
use crate::{credentials, files, profile};

#[derive(clap::Args)]
pub struct InstallArgs {
    #[command(flatten)]
    files: GenesisFiles,
    /// The founders' public files, as each sent its own. Their nodes go into the profile, and their tokens are let in. The
    /// profile is filled up to four endpoints from the genesis
    #[arg(value_name = "FOUNDER_FILE")]
    founders: Vec<PathBuf>,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    keep: KeepArgs,
    /// Then run the validator, as `epochal node` does
    #[arg(long)]
    start: bool,
    /// The digest that all the banks agreed on
    #[arg(long)]
    digest: Hash,
}

impl InstallArgs {
    pub fn run(self, output: Output) -> Result<()> {
        self.install(output)?.show(output)?;
        if self.start {
            return self.node.run();
        }
        output.remark(format_args!(
            "Start the validator with `epochal node --home {}`.",
            self.node.home.display()
        ));
        Ok(())
    }

    /// Prepares the home. It can be run again.
    pub fn install(&self, output: Output) -> Result<Summary> {
        let summary = self.files.summarise(output)?;
        let (genesis, digest) = (&summary.genesis, summary.checkpoint.digest());
        ensure!(digest == self.digest, "these files have the digest {digest}, which is not the agreed one");
        let (home, key_file) = (Home::at(&self.node.home), self.node.home.join(FOUNDING_KEY));
        let founders = self.founders.iter().map(|path| read_founder(path, genesis)).collect::<Result<_>>()?;
        let own = home.path().join(OWN_FILE);
        ensure!(
            own.exists(),
            "{} is missing; it is the file that `epochal genesis founder` wrote",
            own.display()
        );
        read_founder(&own, genesis)?;
        // An earlier run may have got this far, and left the key.
        if !home.trusted().is_ok_and(|trusted| trusted.checkpoint.network == summary.checkpoint.network) {
            ensure!(
                key_file.exists(),
                "{} is missing; run `epochal genesis founder` first",
                key_file.display()
            );
            let key = read_founding_key(&key_file)?;
            // The first release made its founders' keys whole.
            if key.other_half().is_none() {
                home.reach_cosigner()?.enrol_founder(summary.checkpoint.clone(), key.clone())?;
            }
            home.found(genesis, self.files.import(genesis, output)?, key)?;
        }
        if key_file.exists() {
            files::erase(&key_file)?;
        }
        // A rerun must not undo what the operator has changed since, such as a revocation.
        if !home.path().join(profile::FILE_NAME).exists() {
            if !self.keep.no_statements {
                kept_files::keep(&home, genesis, self.files.accounts_file().as_deref())?;
            }
            connect(&home, genesis, founders, digest, output)?;
        }
        Ok(summary)
    }
}

/// Reads a founder's file, and fails unless the genesis says of that founder what the file does.
fn read_founder(path: &Path, genesis: &Genesis) -> Result<FounderFile> {
    let file: FounderFile = files::read_json(path)?;
    let is_same = |founder: &Founder| file.founder == Founder { ceiling: None, ..founder.clone() };
    let member = genesis.founders.iter().position(is_same);
    let member = member.with_context(|| format!("{} is not a founder in this genesis", path.display()))?;
    let first_client = genesis.clients.iter().find(|client| client.member.0 as usize == member);
    ensure!(
        file.client_key.is_none_or(|key| first_client.is_some_and(|client| client.key == key)),
        "the first client of member {member} in this genesis is not the one that {} names, so another key could spend \
         its opening balances; have the genesis assembled again",
        path.display()
    );
    let (due, listed) = (file.listing(MemberId(member as u32))?, listing_of(genesis, &file.founder));
    ensure!(
        listed.is_none_or(|it| (&it.endpoints, &it.credentials) == (&due.endpoints, &due.credentials)),
        "this genesis lists other endpoints or credentials for member {member} than {} does; have it assembled again",
        path.display()
    );
    ensure!(
        genesis.version < epochal_protocol::ENDORSED_FROM_VERSION
            || listed.and_then(|it| it.cosigner) == due.cosigner,
        "this genesis does not list the cosigner of member {member} as {} does; have it assembled again",
        path.display()
    );
    Ok(file)
}

fn listing_of<'a>(genesis: &'a Genesis, founder: &Founder) -> Option<&'a GenesisListing> {
    let member = genesis.founders.iter().position(|each| each.node_key == founder.node_key)?;
    genesis.directory.members.iter().find(|listing| listing.member.0 as usize == member)
}

/// Lets the other founders' tokens in, and writes a profile that fails over to their nodes.
fn connect(
    home: &Home,
    genesis: &Genesis,
    founders: Vec<FounderFile>,
    digest: Hash,
    output: Output,
) -> Result<()> {
    let (own_key, is_localnet) = (home.node_key()?.public(), home.config()?.localnet);
    let mut endpoints = Vec::from_iter(Endpoint::of(home)?);
    for file in founders.into_iter().filter(|file| file.founder.node_key != own_key) {
        let is_listed = listing_of(genesis, &file.founder).is_some_and(|it| !it.credentials.is_empty());
        if let Some(digest) = file.token_digest.filter(|_| !is_localnet && !is_listed) {
            let member =
                genesis.founders.iter().position(|founder| founder.node_key == file.founder.node_key);
            let member = MemberId(member.context("the genesis lacks one of these founders")? as u32);
            credentials::list_bank(home, &file.founder.name, file.founder.node_key, member, digest, output)?;
        }
        endpoints.extend(file.endpoint);
    }
    let member = genesis.founders.iter().position(|founder| founder.node_key == own_key);
    // The other banks' nodes take this one's credential if the genesis lists it.
    let listings = &genesis.directory.members;
    if listings.iter().any(|it| Some(it.member.0 as usize) == member && !it.credentials.is_empty())
        && !endpoints.is_empty()
    {
        let listed = genesis
            .founders
            .iter()
            .filter_map(|it| Some((it.stake, &listing_of(genesis, it)?.endpoints[..])));
        contact::fill_profile(&mut endpoints, listed.collect());
    }
    let client = genesis.clients.iter().position(|client| Some(client.member.0 as usize) == member);
    let own = epochal_client::Profile { client: client.map(|id| ClientId(id as u32)), ..Default::default() };
    contact::write_profile(home, &endpoints, digest, OWN_TOKEN.as_ref(), own)
}
