//! `epochal genesis assemble`: the founders' files and the rules become `genesis.json`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use epochal_input::Amount;
use epochal_ledger::{AccountRun, Founder, Genesis, GenesisClient, GenesisCurrency, GenesisListing, Rules};
use epochal_protocol::{Currency, MemberId, OfferedKey, Quota, Stake};
use humantime::parse_duration;

use super::export_folder::ExportFolder;
use super::founder::FounderFile;
use super::genesis_files::GenesisFiles;
use crate::output::Output;
use crate::{files, keygen};

/// The options that an export decides.
const EXPORTED: [&str; 16] = [
    "clients",
    "accounts",
    "accounts_csv",
    "currencies",
    "epoch_length",
    "trusting_period",
    "unbonding_period",
    "recovery_delay",
    "rekey_interval",
    "stake_currency",
    "min_stake",
    "absences_to_remove",
    "quota_clients",
    "quota_accounts",
    "quota_windows",
    "quota_holds",
];

#[derive(clap::Args)]
pub struct AssembleArgs {
    /// The founders' public files. They become members 0, 1 and so on, in this order
    #[arg(required = true, value_name = "FOUNDER_FILE")]
    founders: Vec<PathBuf>,
    /// The network's name
    #[arg(long)]
    name: String,
    /// A governor's key. Repeat it for governors 0, 1 and so on
    #[arg(long = "governor", required = true, value_name = "PUBLIC_KEY", value_parser = keygen::parse_signing_key)]
    governors: Vec<OfferedKey>,
    /// How many governors must approve a motion [default: a majority]
    #[arg(long)]
    threshold: Option<u32>,
    #[command(flatten)]
    overseer: crate::directory::OverseerArgs,
    /// A client and the member that it belongs to. They are numbered in order, after those in the founders' files
    #[arg(long = "client", value_name = "MEMBER:PUBLIC_KEY", value_parser = parse_client)]
    clients: Vec<GenesisClient>,
    /// Accounts that open alike, numbered in order, each with a balance like 5000.00 or 500000minor. For many unlike ones, see --accounts-csv
    #[arg(long, value_name = "CLIENT:CURRENCY:BALANCE:COUNT", value_parser = parse_accounts)]
    accounts: Vec<(AccountRun, Amount)>,
    /// More opening accounts: a CSV file with the columns owner, currency and balance. Every bank needs a copy
    #[arg(long, value_name = "FILE")]
    accounts_csv: Option<PathBuf>,
    /// Take the rules, currencies, clients, accounts and idempotency keys from `epochal disaster export`
    #[arg(long, value_name = "FOLDER", conflicts_with_all = EXPORTED)]
    export: Option<ExportFolder>,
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
    #[arg(long, value_name = "COUNT", default_value_t = Quota::HOLDS_OF_NEW_NETWORKS)]
    quota_holds: u64,
    /// A currency with its decimals and, if it has one, the client that issues it. One that is in use and not listed
    /// gets two decimals and no issuer
    #[arg(long = "currency", value_name = "CURRENCY:DECIMALS[:CLIENT]", value_parser = parse_currency)]
    currencies: Vec<GenesisCurrency>,
    #[command(flatten)]
    days: crate::zones::DayArgs,
    #[arg(long, default_value = "genesis.json", value_name = "FILE")]
    out: PathBuf,
}

impl AssembleArgs {
    /// The founders, with the ceilings given here, their clients and their listings. Each founder writes its own file, so a ceiling there is refused.
    fn read_founders(&self) -> Result<(Vec<Founder>, Vec<GenesisClient>, Vec<GenesisListing>)> {
        let (mut founders, mut clients, mut listings) = (Vec::new(), Vec::new(), Vec::new());
        for (member, path) in (0..).map(MemberId).zip(&self.founders) {
            let file: FounderFile = files::read_json(path)?;
            listings.push(file.listing(member)?);
            let FounderFile { founder, client_key, .. } = file;
            clients.extend(client_key.map(|key| GenesisClient { member, key }));
            ensure!(founder.ceiling.is_none(), "{} sets its own ceiling; use --ceiling", path.display());
            founders.push(founder);
        }
        for &(member, ceiling) in &self.ceilings {
            let founder = founders.get_mut(member.0 as usize);
            founder
                .with_context(|| format!("--ceiling names member {member}, which is no founder"))?
                .ceiling = Some(ceiling);
        }
        Ok((founders, clients, listings))
    }

    fn opening_accounts(&self) -> Result<Vec<AccountRun>> {
        let open = |(run, balance): &(AccountRun, Amount)| {
            let decimals = GenesisCurrency::decimals_of(run.currency, &self.currencies);
            let balance =
                balance.minor_units(run.currency, decimals).map_err(|why| anyhow!("in --accounts, {why}"))?;
            Ok(AccountRun { balance, ..*run })
        };
        self.accounts.iter().map(open).collect()
    }

    pub fn run(self, output: Output) -> Result<()> {
        let (founders, clients, listings) = self.read_founders()?;
        let accounts = self.opening_accounts()?;
        let mut genesis = Genesis {
            name: self.name,
            time: epochal_client::now(),
            version: epochal_protocol::VERSION,
            directory: epochal_ledger::GenesisDirectory {
                overseer: self.overseer.read(),
                cutoff: self.days.in_zone(),
                ..Default::default()
            },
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
                cutoff_seconds: self.days.in_utc(),
                ..Rules::default()
            },
            governor_threshold: self.threshold.unwrap_or(self.governors.len() as u32 / 2 + 1),
            currencies: self.currencies,
            governors: self.governors.iter().map(|offered| offered.key).collect(),
            founders,
            clients: [clients, self.clients].concat(),
            accounts,
            tags: None,
            predecessor: None,
            term_seconds: None,
        };
        genesis.directory.members = listings;
        if let Some(export) = &self.export {
            ensure!(self.days.in_utc() == 0, "the export has a cut-off; to give another, add --time-zone");
            export.opening()?.fill(&mut genesis)?;
        }
        genesis.validate()?;
        files::Json::GENESIS.write(&self.out, &genesis)?;
        let files = GenesisFiles {
            genesis: self.out,
            accounts_csv: self.accounts_csv,
            export: self.export,
            is_new: true,
        };
        files.summarise(output)?.show(output)?;
        output.remark(format_args!(
            "Send {} to every bank to read. Agree on the digest where all of you hear the same one.",
            files.genesis.display()
        ));
        Ok(())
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
    Ok(GenesisClient { member: member.parse()?, key: keygen::parse_client_key(key)? })
}

/// The run's balance is left at zero, since it depends on the currency's decimals.
fn parse_accounts(text: &str) -> Result<(AccountRun, Amount)> {
    let parts: Option<[&str; 4]> = text.split(':').collect::<Vec<_>>().try_into().ok();
    let [owner, currency, balance, count] =
        parts.context("write CLIENT:CURRENCY:BALANCE:COUNT, such as 0:EUR:50.00:10")?;
    let currency = currency.parse().map_err(anyhow::Error::msg)?;
    let run =
        AccountRun { count: count.parse()?, balance: 0, currency, first_owner: owner.parse()?, owners: 1 };
    Ok((run, balance.parse().map_err(anyhow::Error::msg)?))
}
