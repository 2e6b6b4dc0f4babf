//! `epochal join`: fetch the trusted checkpoint from a peer, write a profile, and run a node that starts from it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use epochal_client::{Client, Network, Options};
use epochal_node::{Credential, Home, Renewal, Seed, Statements};
use epochal_protocol::{AccessKey, ApiEndpoint, Hash, LightClient, NetworkId, Seat, Stake};

use crate::applying::Invitation;
use crate::contact::{self, Endpoint};
use crate::founding::kept_files::{self, KeepArgs};
use crate::home::{ConfigArgs, NodeArgs, OWN_TOKEN, host_of};
use crate::output::Output;
use crate::profile::{FILE_NAME, NetworkArgs};
use crate::{files, keygen, trust};

/// The file in a home with a copy of the token that was given as `--token-file`.
pub const GIVEN_TOKEN: &str = "joining.token";

#[derive(clap::Args)]
#[group(skip)]
#[command(
    after_help = "Give invitations, or else --peer and --digest. Run it again, or `epochal node`, to resume."
)]
pub struct Args {
    /// From `epochal invite`, for the home that `epochal apply` made. Give two banks', so that neither alone can lead
    /// you onto a false history
    #[arg(value_name = "INVITATION", conflicts_with_all = ["endpoints", "digest", "token_file", "ca_file"])]
    invitations: Vec<PathBuf>,
    #[command(flatten)]
    node: NodeArgs,
    /// For a new home: the secret key that was admitted as a member's node key, or added as an observer's [default: a
    /// new one, and the node waits until that is done]
    #[arg(long, value_name = "FILE")]
    node_key: Option<PathBuf>,
    /// The opening balances, if the network was founded with such a file. The node needs them to keep statements
    #[arg(long, value_name = "FILE", requires = "invitations", conflicts_with = "no_statements")]
    accounts_csv: Option<PathBuf>,
    #[command(flatten)]
    keep: KeepArgs,
    #[command(flatten)]
    config: ConfigArgs,
    #[command(flatten)]
    network: NetworkArgs,
}

/// Whom a new node asks for its first checkpoint.
struct Sponsors {
    endpoints: Vec<Endpoint>,
    token: Option<String>,
    /// Where trust starts. Of several invitations it is the newest, since the keys of an old committee may have leaked.
    digest: Hash,
}

impl Args {
    pub async fn prepare(self, output: Output) -> Result<NodeArgs> {
        let home = Home::at(&self.node.home);
        if !matches!(home.trusted(), Err(epochal_node::Error::NoTrust(_))) {
            output.remark(format_args!("{} has its checkpoint already; resuming.", self.node.home.display()));
            self.add_opening_balances(&home, output)?;
            return self.config.pairing.read()?.pair(&home).map(|()| self.node);
        }
        let invitations = self.read_invitations()?;
        let sponsors = match invitations.iter().max_by_key(|invitation| invitation.epoch) {
            Some(newest) => Sponsors::invited(&home, &invitations, newest.digest)?,
            None => Sponsors::given(&self.network)?,
        };
        self.check_agreement(&sponsors, &invitations).await?;
        let Renewal { trust, descendants: light_client, .. } =
            sponsors.fetch(sponsors.digest, self.network.timeout).await?;

        if !home.config_file().exists() || crate::home::is_unfinished(&home) {
            let node_key =
                self.node_key.as_deref().map_or_else(|| Ok(keygen::generate()), keygen::read_file)?;
            let seat = light_client.latest().next.iter().find(|seat| seat.node_key == node_key.public());
            self.config.create(&home, &node_key, seat.map(|seat| host_of(&seat.address)))?;
        } else {
            self.config.pairing.read()?.pair(&home)?;
        }
        if !self.keep.no_statements {
            self.keep_genesis(&home, &invitations, light_client.latest().network, output)?;
        }
        add_seeds(&home, &light_client)?;
        if !home.path().join(FILE_NAME).exists() {
            let listed = sponsors.listings(&light_client, self.network.timeout).await.unwrap_or_else(|why| {
                output.remark(format_args!("The profile has no further banks' endpoints, since the directory could not be read: {why}"));
                Vec::new()
            });
            sponsors.write_profile(&home, invitations.is_empty(), &listed)?;
        }
        home.set_trust(&trust)?;

        output.remark(format_args!(
            "Trusting the checkpoint of epoch {}, and wrote the profile {}.",
            trust.given().checkpoint.epoch(),
            home.path().join(FILE_NAME).display(),
        ));
        // An application has already carried the key to the governors.
        if invitations.is_empty() {
            output.remark(format_args!(
                "Validators let this node in once its key is a member's (`epochal governor admit`) or an observer's \
                 (`epochal validator add-observer`):\n  {}\nBoth take the line that `epochal keygen --show {} --for USE` prints.",
                home.node_key()?.public(),
                home.path().join("node.key").display(),
            ));
        }
        Ok(self.node)
    }

    fn read_invitations(&self) -> Result<Vec<Invitation>> {
        self.invitations.iter().map(|path| files::read_json(path)).collect()
    }

    /// Obeys `--accounts-csv` in a home that joined without it. One that has its own copy does not need the file any more.
    fn add_opening_balances(&self, home: &Home, output: Output) -> Result<()> {
        let Some(given) = &self.accounts_csv else { return Ok(()) };
        let config = home.config()?;
        if let Some(kept) = Statements::of(home, &config).and_then(|kept| kept.accounts_csv) {
            let kept = home.path().join(kept);
            output.remark(format_args!(
                "It keeps its opening balances in {}, so {} is not read.",
                kept.display(),
                given.display()
            ));
            return Ok(());
        }
        ensure!(
            config.statements.is_none(),
            "{} has a table [statements], so name the opening balances there, as `accounts_csv`",
            home.config_file().display()
        );
        self.keep_genesis(home, &self.read_invitations()?, home.trusted()?.checkpoint.network, output)
    }

    /// Keeps the genesis of whichever invitation has the true one.
    fn keep_genesis(
        &self,
        home: &Home,
        invitations: &[Invitation],
        network: NetworkId,
        output: Output,
    ) -> Result<()> {
        let accounts_csv = self.accounts_csv.as_deref();
        let mut flaw = anyhow!("no invitation has the genesis that goes with --accounts-csv");
        for genesis in invitations.iter().filter_map(|invitation| invitation.genesis.as_ref()) {
            match kept_files::founded(network, genesis, accounts_csv) {
                Ok(true) => return kept_files::keep(home, genesis, accounts_csv),
                Ok(false) => {}
                Err(error) => flaw = error,
            }
        }
        ensure!(accounts_csv.is_none(), flaw);
        output.remark(format_args!(
            "This node will keep no statements or feeds until its home has the network's genesis as {}, and any opening \
             balances as {}, with an export's tags.bin beside them.",
            Statements::GENESIS,
            Statements::ACCOUNTS_CSV
        ));
        Ok(())
    }

    /// Fails unless every invitation's checkpoint follows from the oldest one's.
    async fn check_agreement(&self, sponsors: &Sponsors, invitations: &[Invitation]) -> Result<()> {
        let Some(oldest) = invitations.iter().min_by_key(|invitation| invitation.epoch) else {
            return Ok(());
        };
        let light_client = sponsors.fetch(oldest.digest, self.network.timeout).await?.descendants;
        for (Invitation { epoch, digest, .. }, path) in invitations.iter().zip(&self.invitations) {
            ensure!(
                light_client.known(*epoch).is_some_and(|known| known.digest() == *digest),
                "{} names a checkpoint that is not in the history of the other invitations; do not join until the banks \
                 have explained that",
                path.display()
            );
        }
        Ok(())
    }
}

impl Sponsors {
    async fn fetch(&self, digest: Hash, timeout: Duration) -> Result<Renewal> {
        trust::fetch(digest, self.urls(), self.options()?, timeout).await
    }

    /// The stake and the endpoints of each other seated member, which enough of the sponsors have vouched for.
    ///
    /// A sponsor may list another address than the one that it gave. With both in the profile, it would vouch as two banks.
    async fn listings(
        &self,
        trust: &LightClient,
        timeout: Duration,
    ) -> Result<Vec<(Stake, Vec<ApiEndpoint>)>> {
        let client = Client::new(Network::new(trust.clone()), self.urls(), self.options()?);
        let members = client.directory(timeout).await?.members;
        let listed = |seat: &Seat| Some((seat.stake, members.get(seat.member.0 as usize)?.endpoints.clone()));
        let trust = client.network().light_client();
        let others = trust.latest().next.iter().filter(|seat| !client.has_endpoint_of(seat.member));
        Ok(others.filter_map(listed).collect())
    }

    fn urls(&self) -> Vec<String> {
        self.endpoints.iter().map(|endpoint| endpoint.url.clone()).collect()
    }

    fn invited(home: &Home, invitations: &[Invitation], digest: Hash) -> Result<Self> {
        home.config()
            .context("invitations are for the home that `epochal apply` or `epochal standby init` made")?;
        let endpoints =
            invitations.iter().flat_map(|it| [&it.endpoint].into_iter().chain(&it.others)).cloned().collect();
        Ok(Self { endpoints, token: fs::read_to_string(home.path().join(OWN_TOKEN)).ok(), digest })
    }

    fn given(network: &NetworkArgs) -> Result<Self> {
        let profile = network.profile()?;
        let digest = profile.digest.context(
            "give invitations, or --digest: that of a recent checkpoint, from a source that you trust",
        )?;
        let options = profile.options()?;
        let endpoint = |url: String| Endpoint { certificates: options.certificates_for(&url), url };
        let endpoints = profile.endpoints()?.into_iter().map(endpoint).collect();
        Ok(Self { endpoints, token: options.token, digest })
    }

    fn options(&self) -> Result<Options> {
        let ca_pem = contact::labelled_certificates(&self.endpoints)?.map(String::into_bytes);
        Ok(Options { token: self.token.clone(), ca_pem })
    }

    /// A profile has one credential for all its endpoints. So if that was `given`, this node lists it too. A plain token is
    /// good only at the first sponsor, so the profile then has no other endpoint.
    ///
    /// Other banks' nodes take a credential only once the ledger lists it. So they are added only where two endpoints must vouch
    /// already, and never make it harder to be served.
    fn write_profile(mut self, home: &Home, given: bool, listed: &[(Stake, Vec<ApiEndpoint>)]) -> Result<()> {
        let is_plain = given && self.token.as_deref().is_some_and(|token| !AccessKey::is_meant_by(token));
        let mut token_file = Path::new(OWN_TOKEN);
        if let Some(token) = self.token.as_deref().filter(|_| given) {
            token_file = Path::new(GIVEN_TOKEN);
            // An earlier run may have been cut short.
            _ = fs::remove_file(home.path().join(token_file));
            files::write_secret(&home.path().join(token_file), token.as_bytes())?;
            let (config, digest) = (home.config()?, Credential::digest(token));
            if !is_plain
                && !config.localnet
                && config.credentials.values().all(|grant| grant.digest != digest)
            {
                home.set_credential(Credential::JOINING, Some(digest.into()))?;
            }
        }
        if let Some(own) = Endpoint::of(home)?.filter(|_| !is_plain) {
            self.endpoints.insert(0, own);
        }
        if is_plain {
            self.endpoints.truncate(1);
        } else if self.endpoints.len() > 1 {
            contact::fill_profile(
                &mut self.endpoints,
                listed.iter().map(|(stake, it)| (*stake, &it[..])).collect(),
            );
        }
        contact::write_profile(
            home,
            &self.endpoints,
            self.digest,
            token_file,
            epochal_client::Profile::default(),
        )
    }
}

/// Adds the latest committee to the config, since those whom the trusted checkpoint seated may all have left. They are
/// seeds only until the node has their checkpoint, or a key that is later replaced or evicted would be welcome for ever.
fn add_seeds(home: &Home, light_client: &LightClient) -> Result<()> {
    let mut config = home.config()?;
    let until_epoch = Some(light_client.latest().epoch().next());
    let seed = |seat: &Seat| Seed { key: seat.node_key, address: seat.address.clone(), until_epoch };
    let successors = light_client.latest().next.iter().map(seed);
    let named: Vec<_> = light_client.pinned().next.iter().map(seed).chain(config.seeds.clone()).collect();
    config.seeds.extend(successors.filter(|seed| !named.contains(seed)));
    Ok(home.set_config(&config)?)
}
