//! `epochal genesis founder`: a bank makes its home, and the public file that it hands over.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use epochal_ledger::{Founder, GenesisListing};
use epochal_node::{Home, write_founding_key};
use epochal_protocol::{
    AccessRole, BlsSignature, Hash, ListedCredential, MemberId, OfferedKey, PublicKey, Stake, VotingSecret,
    is_address, is_name,
};
use serde::{Deserialize, Serialize};

use crate::contact::{self, Endpoint};
use crate::home::{ConfigArgs, FOUNDING_KEY, host_of};
use crate::output::Output;
use crate::{files, keygen};

/// In a founder's home: a copy of the file that it handed over, to hold the genesis against.
pub const OWN_FILE: &str = "founder.json";

const COSIGNER_HELP: &str = "The pairing file from `epochal cosigner init`. That cosigner must be running";

/// What a founder hands over. All but `token_digest` goes into the genesis, and so into its digest.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FounderFile {
    pub founder: Founder,
    pub client_key: Option<PublicKey>,
    /// Where its client API is, for the other founders' profiles.
    pub endpoint: Option<Endpoint>,
    /// The credential of its own profile, for the other founders to list if the genesis does not.
    pub token_digest: Option<Hash>,
    /// The public half of that credential. A file of the first release has none.
    pub credential: Option<PublicKey>,
    /// Its cosigner's key. A file of an earlier release has none, and the founder's first voting key then introduces it.
    pub cosigner: Option<PublicKey>,
}

impl FounderFile {
    /// What the genesis lists for it, as this member.
    pub fn listing(&self, member: MemberId) -> Result<GenesisListing> {
        let endpoints = self.endpoint.iter().map(Endpoint::listed).collect::<Result<_>>()?;
        let credential = |key| ListedCredential { key, role: AccessRole::Member, expires: None };
        let credentials = Vec::from_iter(self.credential.map(credential));
        Ok(GenesisListing { member, endpoints, credentials, cosigner: self.cosigner, ..Default::default() })
    }
}

#[derive(clap::Args)]
#[command(mut_arg("cosigner", |arg| arg.required(true).help(COSIGNER_HELP)))]
pub struct FounderArgs {
    /// A new folder for the node
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// The bank's name
    #[arg(long)]
    name: String,
    /// Where other nodes will reach this one, as host:port
    #[arg(long)]
    address: String,
    /// Its voting weight, in minor units of the stake currency
    #[arg(long)]
    stake: Stake,
    /// From `epochal keygen`, run on a machine that stays offline
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = keygen::parse_signing_key)]
    operator_key: OfferedKey,
    /// The key of the bank's first client, which can own opening accounts
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = keygen::parse_client_key)]
    client_key: Option<PublicKey>,
    /// Where to write the public file
    #[arg(long, value_name = "FILE", value_parser = files::Json::FOUNDER.parser())]
    out: PathBuf,
    #[command(flatten)]
    config: ConfigArgs,
}

impl FounderArgs {
    pub fn run(self, output: Output) -> Result<()> {
        let file = self.create()?;
        files::Json::FOUNDER.write(&self.out, &file)?;
        output.show(file, format!("Hand over {}. It holds no secrets.", self.out.display()))
    }

    /// Makes the home, which is finished only once it has its copy of the public file.
    pub fn create(&self) -> Result<FounderFile> {
        let Self { name, address, stake, operator_key, client_key, .. } = self;
        ensure!(is_name(name), "a name is 1 to 64 printable bytes");
        ensure!(is_address(address), "`{address}` is not an address; write host:port");
        let (home, node_key) = (Home::at(&self.home), keygen::generate());
        self.config.create_with(&home, &node_key, Some(host_of(address)), || {
            let voting = home.reach_cosigner()?.make_founding_key()?;
            write_founding_key(&self.home.join(FOUNDING_KEY), &voting.0)?;
            let file = FounderFile {
                founder: founder(
                    name.clone(),
                    address.clone(),
                    *stake,
                    operator_key.key,
                    node_key.public(),
                    &voting,
                ),
                client_key: *client_key,
                endpoint: Endpoint::of(&home)?,
                token_digest: contact::own_token_digest(&home)?,
                credential: contact::own_credential(&home)?,
                cosigner: home.pairing()?.map(|pairing| pairing.cosigner_key),
            };
            files::Json::FOUNDER.write(&self.home.join(OWN_FILE), &file).map(|()| file)
        })
    }
}

pub fn founder(
    name: String,
    address: String,
    stake: Stake,
    operator_key: PublicKey,
    node_key: PublicKey,
    (voting, possession): &(VotingSecret, BlsSignature),
) -> Founder {
    Founder {
        name,
        operator_key,
        node_key,
        voting_key: voting.public(),
        possession: *possession,
        address,
        stake,
        ceiling: None,
    }
}
