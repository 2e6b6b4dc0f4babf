//! `epochal genesis`: each bank makes its own keys, someone assembles the public files, and each bank checks
//! the result for itself. No secret leaves its machine.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_ledger::{AccountRun, Founder, Genesis, GenesisClient, GenesisCurrency, MemoryPages, Rules};
use epochal_node::{Home, Import};
use epochal_protocol::{
    Checkpoint, Currency, Epoch, Hash, MemberId, NetworkId, PublicKey, Quota, Stake, VotingSecret,
    is_address, is_name,
};
use humantime::parse_duration;
use serde_json::json;
use zeroize::Zeroizing;

use crate::home::ConfigArgs;
use crate::output::Output;
use crate::{files, keygen};

/// In a founder's home until `install` moves it to `keys/`, beside its signing record.
const FOUNDING_KEY: &str = "founding.key";

#[derive(clap::Subcommand)]
pub enum Command {
    /// First, at each bank: make a home with its keys, and a public file to hand over
    Founder(FounderArgs),
    /// Then, by anyone: assemble genesis.json from the public files
    Assemble(AssembleArgs),
    /// Then, at each bank: print the digest of a genesis, to compare with the other banks'
    Digest(GenesisFiles),
    /// Last, at each bank: build the first state in the home, ready for `epochal node`
    Install(InstallArgs),
}

impl Command {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Founder(args) => args.run(output),
            Self::Assemble(args) => args.run(output),
            Self::Digest(files) => show(&files.build(None, output)?, output),
            Self::Install(args) => args.run(output),
        }
    }
}

#[derive(clap::Args)]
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
    #[arg(long, value_name = "PUBLIC_KEY")]
    operator_key: PublicKey,
    /// Where to write the public file
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    config: ConfigArgs,
}

impl FounderArgs {
    fn run(self, output: Output) -> Result<()> {
        let Self { name, address, stake, operator_key, .. } = self;
        ensure!(is_name(&name), "a name is 1 to 64 printable bytes");
        ensure!(is_address(&address), "`{address}` is not an address; write host:port");
        let (node_key, voting) = (keygen::generate(), VotingSecret::generate(&mut keygen::rng()));
        Home::at(&self.home).create(&self.config.config()?, &node_key)?;
        files::write_secret(&self.home.join(FOUNDING_KEY), voting.seed())?;
        let founder = founder(name, address, stake, operator_key, node_key.public(), &voting);
        files::write_json(&self.out, &founder)?;
        output.show(founder, format!("Hand over {}. It holds no secrets.", self.out.display()))
    }
}

pub fn founder(
    name: String,
    address: String,
    stake: Stake,
    operator_key: PublicKey,
    node_key: PublicKey,
    voting: &VotingSecret,
) -> Founder {
    let possession = voting.prove_possession(NetworkId::ZERO, MemberId(0), Epoch(0));
    Founder {
        name,
        operator_key,
        node_key,
        voting_key: voting.public(),
        possession,
        address,
        stake,
        ceiling: None,
    }
}

#[derive(clap::Args)]
pub struct AssembleArgs {
    /// The founders' public files. They become members 0, 1 and so on, in this order
    #[arg(required = true, value_name = "FOUNDER_FILE")]
    founders: Vec<PathBuf>,
    /// The network's name
    #[arg(long)]
    name: String,
    /// A governor's key. Repeat it for governors 0, 1 and so on
    #[arg(long = "governor", required = true, value_name = "PUBLIC_KEY")]
    governors: Vec<PublicKey>,
    /// How many governors must approve a motion [default: a majority]
    #[arg(long)]
    threshold: Option<u32>,
    /// A client and the member that it belongs to. Repeat it for clients 0, 1 and so on
    #[arg(long = "client", value_name = "MEMBER:PUBLIC_KEY", value_parser = parse_client)]
    clients: Vec<GenesisClient>,
    /// Accounts that open alike, numbered in order. For many unlike ones, see `genesis digest --accounts-csv`
    #[arg(long, value_name = "CLIENT:CURRENCY:BALANCE:COUNT", value_parser = parse_accounts)]
    accounts: Vec<AccountRun>,
    #[arg(long, default_value = "1day", value_parser = parse_duration)]
    epoch_length: Duration,
    /// For how long a checkpoint may be relied on. Longer than an epoch
    #[arg(long, default_value = "14days", value_parser = parse_duration)]
    trusting_period: Duration,
    /// For how long stake can be forfeited after its seat ends. Longer than the trusting period
    #[arg(long, default_value = "21days", value_parser = parse_duration)]
    unbonding_period: Duration,
    /// How long a member's recovery key must wait to replace its operator key. Keep it below the unbonding period
    #[arg(long, default_value = "7days", value_parser = parse_duration)]
    recovery_delay: Duration,
    /// The least time between two early closes that validators ask for because they have lost their voting keys
    #[arg(long, default_value = "1hour", value_parser = parse_duration)]
    rekey_interval: Duration,
    #[arg(long, default_value_t = Rules::default().stake_currency)]
    stake_currency: Currency,
    #[arg(long, default_value_t = Rules::default().min_stake)]
    min_stake: Stake,
    /// How many roll calls in a row a member must miss before the governors can remove it
    #[arg(long, default_value_t = Rules::default().absences_to_remove)]
    absences_to_remove: u32,
    /// The most stake that a founder may ask for, until the governors raise it [default: its founding stake]
    #[arg(long = "ceiling", value_name = "MEMBER:STAKE", value_parser = parse_ceiling)]
    ceilings: Vec<(MemberId, Stake)>,
    /// How many clients each member may register, until the governors raise it
    #[arg(long, value_name = "COUNT", default_value_t = Quota::default().clients)]
    quota_clients: u64,
    /// How many accounts each member's clients may open, until the governors raise it
    #[arg(long, value_name = "COUNT", default_value_t = Quota::default().accounts)]
    quota_accounts: u64,
    /// How many of each member's clients may at once be 64 or more sequences ahead, until the governors raise it
    #[arg(long, value_name = "COUNT", default_value_t = Quota::default().windows)]
    quota_windows: u64,
    /// How many holds each member's clients may have open at once, until the governors raise it
    #[arg(long, value_name = "COUNT", default_value_t = Quota::default().holds)]
    quota_holds: u64,
    /// A currency with its decimals and, if it has one, the client that issues it. One that is in use and not listed
    /// gets two decimals and no issuer
    #[arg(long = "currency", value_name = "CURRENCY:DECIMALS[:CLIENT]", value_parser = parse_currency)]
    currencies: Vec<GenesisCurrency>,
    /// How long after midnight UTC each business day ends, such as 17h
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    cutoff: Duration,
    #[arg(long, default_value = "genesis.json", value_name = "FILE")]
    out: PathBuf,
}

impl AssembleArgs {
    /// The founders, with the ceilings given here. Each founder writes its own file, so a ceiling there is refused.
    fn read_founders(&self) -> Result<Vec<Founder>> {
        let mut founders = Vec::new();
        for path in &self.founders {
            let founder: Founder = files::read_json(path)?;
            ensure!(founder.ceiling.is_none(), "{} sets its own ceiling; use --ceiling", path.display());
            founders.push(founder);
        }
        for &(member, ceiling) in &self.ceilings {
            let founder = founders.get_mut(member.0 as usize);
            founder
                .with_context(|| format!("--ceiling names member {member}, which is no founder"))?
                .ceiling = Some(ceiling);
        }
        Ok(founders)
    }

    fn run(self, output: Output) -> Result<()> {
        let founders = self.read_founders()?;
        let genesis = Genesis {
            name: self.name,
            time: epochal_client::now(),
            rules: Rules {
                epoch_seconds: self.epoch_length.as_secs(),
                trusting_seconds: self.trusting_period.as_secs(),
                unbonding_seconds: self.unbonding_period.as_secs(),
                recovery_seconds: self.recovery_delay.as_secs(),
                rekey_seconds: self.rekey_interval.as_secs(),
                stake_currency: self.stake_currency,
                min_stake: self.min_stake,
                absences_to_remove: self.absences_to_remove,
                quota: Quota {
                    clients: self.quota_clients,
                    accounts: self.quota_accounts,
                    windows: self.quota_windows,
                    holds: self.quota_holds,
                },
                cutoff_seconds: self.cutoff.as_secs(),
                ..Rules::default()
            },
            governor_threshold: self.threshold.unwrap_or(self.governors.len() as u32 / 2 + 1),
            currencies: self.currencies,
            governors: self.governors,
            founders,
            clients: self.clients,
            accounts: self.accounts,
        };
        genesis.validate()?;
        files::write_json(&self.out, &genesis)?;
        let text = format!(
            "Send {} to every bank, to read and to run `epochal genesis digest` on.",
            self.out.display()
        );
        output.show(json!({ "file": self.out }), text)
    }
}

fn parse_ceiling(text: &str) -> Result<(MemberId, Stake)> {
    let (member, ceiling) = text.split_once(':').context("write MEMBER:STAKE")?;
    Ok((member.parse()?, ceiling.parse()?))
}

fn parse_currency(text: &str) -> Result<GenesisCurrency> {
    let (currency, rest) =
        text.split_once(':').context("write CURRENCY:DECIMALS[:CLIENT], such as EUR:2:0")?;
    let (decimals, issuer) =
        rest.split_once(':').map_or((rest, None), |(decimals, issuer)| (decimals, Some(issuer)));
    Ok(GenesisCurrency {
        currency: currency.parse().map_err(anyhow::Error::msg)?,
        decimals: decimals.parse()?,
        issuer: issuer.map(str::parse).transpose()?,
    })
}

fn parse_client(text: &str) -> Result<GenesisClient> {
    let (member, key) = text.split_once(':').context("write MEMBER:PUBLIC_KEY")?;
    Ok(GenesisClient { member: member.parse()?, key: key.parse().map_err(anyhow::Error::msg)? })
}

fn parse_accounts(text: &str) -> Result<AccountRun> {
    let parts: Option<[&str; 4]> = text.split(':').collect::<Vec<_>>().try_into().ok();
    let [owner, currency, balance, count] =
        parts.context("write CLIENT:CURRENCY:BALANCE:COUNT, such as 0:EUR:5000:10")?;
    let currency = currency.parse().map_err(anyhow::Error::msg)?;
    Ok(AccountRun {
        count: count.parse()?,
        balance: balance.parse()?,
        currency,
        first_owner: owner.parse()?,
        owners: 1,
    })
}

/// All that the first state follows from.
#[derive(clap::Args)]
pub struct GenesisFiles {
    /// genesis.json
    pub genesis: PathBuf,
    /// More opening accounts: a CSV file with the columns owner, currency and balance
    #[arg(long, value_name = "FILE")]
    pub accounts_csv: Option<PathBuf>,
}

impl GenesisFiles {
    /// The checkpoint of epoch 0. The state's pages go into `pages`, if they are wanted.
    pub fn build(&self, pages: Option<&MemoryPages>, output: Output) -> Result<Checkpoint> {
        let genesis: Genesis = files::read_json(&self.genesis)?;
        let imported = self.import(&genesis, output)?;
        genesis.build(imported.into_iter().flatten().map(|row| Ok(row?)), |index, page, _| {
            pages.inspect(|pages| pages.insert(index, page));
            Ok(())
        })
    }

    fn import(&self, genesis: &Genesis, output: Output) -> Result<Option<Import>> {
        let Some(path) = &self.accounts_csv else { return Ok(None) };
        let report = move |accounts, percent| {
            output.remark(format_args!("{accounts} accounts read, {percent}% of the file"))
        };
        Ok(Some(Import::open(path, genesis.clients.len())?.reporting(report)?))
    }
}

#[derive(clap::Args)]
pub struct InstallArgs {
    #[command(flatten)]
    files: GenesisFiles,
    /// The folder that `genesis founder` made
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// The digest that all the banks agreed on
    #[arg(long)]
    digest: Hash,
}

impl InstallArgs {
    fn run(self, output: Output) -> Result<()> {
        let digest = self.files.build(None, output)?.digest();
        ensure!(digest == self.digest, "these files have the digest {digest}, which is not the agreed one");
        let (home, key_file) = (Home::at(&self.home), self.home.join(FOUNDING_KEY));
        let checkpoint = match home.trusted() {
            // An earlier run got this far, and may have left the key.
            Ok(trusted) if trusted.checkpoint.digest() == digest => trusted.checkpoint,
            _ => {
                let genesis = files::read_json(&self.files.genesis)?;
                home.found(&genesis, self.files.import(&genesis, output)?, read_founding_key(&key_file)?)?
            }
        };
        if key_file.exists() {
            files::erase(&key_file)?;
        }
        show(&checkpoint, output)?;
        output
            .remark(format_args!("Start the validator with `epochal node --home {}`.", self.home.display()));
        Ok(())
    }
}

fn read_founding_key(path: &Path) -> Result<VotingSecret> {
    let seed = Zeroizing::new(files::read(path).context("run `epochal genesis founder` first")?);
    Ok(VotingSecret::from_seed(
        seed[..].try_into().with_context(|| format!("{} is damaged", path.display()))?,
    ))
}

fn show(checkpoint: &Checkpoint, output: Output) -> Result<()> {
    let (network, digest) = (checkpoint.network, checkpoint.digest());
    output.show(
        json!({ "network": network, "digest": digest }),
        format!("network  {network}\ndigest   {digest}"),
    )
}
