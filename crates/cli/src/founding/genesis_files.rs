//! The files from which a network's first state follows.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use epochal_ledger::{
    AccountRun, Founder, Genesis, GenesisClient, GenesisCurrency, GenesisDirectory, Imported, MemoryPages,
    Rules,
};
use epochal_node::Import;
use epochal_protocol::{Checkpoint, ClientId, Currency, LargestAmount, Quota};
use serde_json::json;

use super::export_folder::ExportFolder;
use crate::output::{self, Output};
use crate::{files, owner};

/// All that the first state follows from.
#[derive(clap::Args)]
pub struct GenesisFiles {
    /// genesis.json
    pub genesis: PathBuf,
    /// More opening accounts: a CSV file with the columns owner, currency and balance
    #[arg(long, value_name = "FILE")]
    pub accounts_csv: Option<PathBuf>,
    /// Your own export of the network that this one replaces. It gives the accounts, and the genesis must follow from it
    #[arg(long, value_name = "FOLDER", conflicts_with = "accounts_csv")]
    pub export: Option<ExportFolder>,
    /// Whether the files are being assembled, so that no digest yet says what their balances come to.
    #[arg(skip)]
    pub is_new: bool,
}

impl GenesisFiles {
    /// Puts the first state into `pages`, and returns the checkpoint of epoch 0.
    pub fn build(&self, pages: &MemoryPages, output: Output) -> Result<Checkpoint> {
        let genesis: Genesis = files::read_json(&self.genesis)?;
        let imported = self.import(&genesis, output)?;
        genesis.build(imported.into_iter().flat_map(Import::items).map(|row| Ok(row?)), |index, page, _| {
            pages.insert(index, page);
            Ok(())
        })
    }

    /// Works out the digest, and who owns the opening balances.
    pub fn summarise(&self, output: Output) -> Result<Summary> {
        let genesis: Genesis = files::read_json(&self.genesis)?;
        let mut holdings = BTreeMap::<_, Holding>::new();
        let mut add = |owner, currency, accounts: u64, balance: u64| {
            let holding = holdings.entry((owner, currency)).or_default();
            holding.accounts += accounts;
            holding.total += u128::from(accounts) * u128::from(balance);
        };
        let imported = self.import(&genesis, output)?.into_iter().flat_map(Import::items);
        let imported = imported.map(|item| {
            if let Ok(Imported::Account(account)) = &item {
                add(account.owner, account.currency, 1, account.balance);
            }
            Ok(item?)
        });
        let checkpoint = genesis.build(imported, |_, _, _| anyhow::Ok(()))?;
        for &AccountRun { count, balance, currency, first_owner, owners } in &genesis.accounts {
            for nth in (0..owners).take_while(|&nth| u64::from(nth) < count) {
                add(
                    ClientId(first_owner.0 + nth),
                    currency,
                    (count - u64::from(nth)).div_ceil(owners.into()),
                    balance,
                );
            }
        }
        if let Some(export) = &self.export {
            export
                .opening()?
                .check(&genesis, holdings.iter().map(|(&(_, currency), it)| (currency, it.total)))?;
        }
        Ok(Summary { genesis, checkpoint, holdings })
    }

    /// The table of opening accounts, whichever option names it.
    pub fn accounts_file(&self) -> Option<PathBuf> {
        self.export.as_ref().map(ExportFolder::accounts_file).or_else(|| self.accounts_csv.clone())
    }

    pub fn import(&self, genesis: &Genesis, output: Output) -> Result<Option<Import>> {
        let Some(path) = &self.accounts_file() else { return Ok(None) };
        let report = move |accounts, percent| {
            output.remark(format_args!("{accounts} accounts read, {percent}% of the file"))
        };
        let import = owner::on_file(path, || Import::open(path, genesis)?.reporting(report))?;
        Ok(Some(if self.is_new { import.demanding_units() } else { import }))
    }
}

/// What the banks are agreeing to.
pub struct Summary {
    pub genesis: Genesis,
    pub checkpoint: Checkpoint,
    holdings: BTreeMap<(ClientId, Currency), Holding>,
}

/// One client's opening accounts in one currency.
#[derive(Default)]
struct Holding {
    accounts: u64,
    total: u128,
}

impl Summary {
    /// Prints all that the assembler chose, and the digest that stands for it.
    pub fn show(&self, output: Output) -> Result<()> {
        let Genesis { name, rules, governors, governor_threshold, founders, clients, currencies, .. } =
            &self.genesis;
        let (network, digest) = (self.checkpoint.network, self.checkpoint.digest());
        let money = |minor_units: u128, currency| {
            let decimals = GenesisCurrency::decimals_of(currency, currencies);
            format!("{} {currency}", Currency::major_units(minor_units.cast_signed(), decimals))
        };
        let mut lines = vec![format!("name       {name}")];
        for (member, Founder { name, address, stake, ceiling, operator_key, .. }) in
            founders.iter().enumerate()
        {
            let ceiling = ceiling.unwrap_or(*stake);
            lines.push(format!(
                "member {member:<3} {name}, at {address}, with stake {stake} and ceiling {ceiling}"
            ));
            lines.push(format!("           operator key {operator_key}"));
            for listing in self.genesis.directory.members.iter().filter(|it| it.member.0 as usize == member) {
                lines.extend(listing.bic.iter().map(|bic| format!("           BIC {bic}")));
                lines.extend(listing.encryption_key.map(|key| format!("           encryption key {key}")));
                lines.extend(
                    listing.endpoints.iter().map(|it| format!("           serves clients at {}", it.url)),
                );
                lines
                    .extend(listing.credentials.iter().map(|it| format!("           credential {}", it.key)));
            }
        }
        lines.push(format!("governors  {}, of whom {governor_threshold} decide", governors.len()));
        lines.extend(
            governors
                .iter()
                .enumerate()
                .map(|(id, key)| format!("           governor {id} has the key {key}")),
        );
        let overseer = self.genesis.directory.overseer.iter();
        lines.extend(overseer.map(|overseer| crate::directory::describe_overseer(Some(overseer))));
        let mut holdings = self.holdings.iter().peekable();
        for (id, GenesisClient { member, key }) in (0..).map(ClientId).zip(clients) {
            lines.push(format!("client {:<3} of member {member}, with the key {key}", id.0));
            while let Some(((_, currency), Holding { accounts, total })) =
                holdings.next_if(|((owner, _), _)| *owner == id)
            {
                lines.push(format!(
                    "           owns {total} minor units of {currency}, in {accounts} account(s), which is {}",
                    money(*total, *currency)
                ));
            }
        }
        for listed in currencies {
            let issuer = listed.issuer.map_or("no one".into(), |client| format!("client {client}"));
            lines.push(format!(
                "currency   {}, with {} decimals, issued by {issuer}",
                listed.currency, listed.decimals
            ));
        }
        lines.extend(describe(rules));
        lines.extend(
            self.genesis
                .directory
                .cutoff
                .iter()
                .map(|it| format!("           but each business day ends at {it}")),
        );
        let GenesisDirectory { time_limit, largest_amounts, .. } = &self.genesis.directory;
        lines.extend(
            time_limit.map(|seconds| format!("           a hold between banks lasts at most {seconds} s")),
        );
        lines.extend(largest_amounts.iter().map(|&LargestAmount { currency, amount, holds_only }| {
            let kind = if holds_only { "hold" } else { "payment" };
            format!("           a {kind} between banks is for at most {}", money(amount.into(), currency))
        }));
        lines.extend([
            format!("founded    {}", output::date(self.genesis.time)),
            format!("network    {network}"),
            format!("digest     {digest}"),
        ]);
        output.show(json!({ "network": network, "digest": digest }), lines.join("\n"))
    }
}

/// It names every field, so that a new rule cannot be left out.
fn describe(rules: &Rules) -> [String; 5] {
    let Rules {
        epoch_seconds: _,
        trusting_seconds: _,
        unbonding_seconds: _,
        min_stake: _,
        stake_currency,
        absences_to_remove,
        quota: Quota { clients, accounts, windows, holds },
        day_seconds,
        cutoff_seconds,
        recovery_seconds,
        rekey_seconds,
    } = *rules;
    let [day, cutoff, recovery, rekey] = [day_seconds, cutoff_seconds, recovery_seconds, rekey_seconds]
        .map(|seconds| humantime::format_duration(Duration::from_secs(seconds)));
    [
        format!("rules      {}", output::rules(rules)),
        format!("           stake in {stake_currency}, removal after {absences_to_remove} absence(s)"),
        format!("           recovery delay {recovery}, rekeying interval {rekey}"),
        format!("           business day {day}, cutoff {cutoff}"),
        format!(
            "           quota of {clients} clients, {accounts} accounts, {windows} windows and {holds} holds"
        ),
    ]
}
