//! `epochal localnet`: a whole network on this machine, each validator and each cosigner a process of its own.

mod answering;
mod banks;
mod folder;
mod gateway;
mod postgres;
mod validators;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use epochal_client::VerifiedReceipt;
use epochal_ledger::Genesis;
use epochal_protocol::{AccountId, ClientId, LightClient, NetworkId, Operation, Sender, Transfer};
use serde_json::json;

use crate::output::Output;
use crate::profile::Profile;
use crate::sending::{Draft, Settled, random_reference};
use crate::session::Session;
use crate::{files, receipt};
use folder::Folder;
use validators::{Kind, Validators};

const DEFAULT_DIR: &str = "localnet";
const DEFAULT_VALIDATORS: u8 = 4;
const DEFAULT_EPOCH: Duration = Duration::from_secs(60);
const START_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Args {
    /// How many validators [default: 4, or one for each bank]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..))]
    validators: Option<u8>,
    /// Found a payment scheme: so many banks with BICs and gateways, of which the last answers by itself, and the operator's page
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(2..=folder::BICS.len() as i64),
        conflicts_with_all = ["no_gateway", "protocol_version"])]
    banks: Option<u8>,
    /// A PostgreSQL database for the operator's page, like postgres://user@host/name [default: a temporary server]
    #[arg(long, value_name = "URL")]
    database: Option<String>,
    /// How many governors a new network has. A motion needs a majority of them
    #[arg(long, default_value_t = 1, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..=9))]
    governors: u8,
    /// Where it keeps everything. If a localnet is there already, it resumes
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// How long an epoch lasts, such as 10s or 1h [default: 1m]
    #[arg(long, value_name = "TIME", value_parser = parse_length)]
    epoch_length: Option<Duration>,
    #[command(flatten)]
    days: crate::zones::DayArgs,
    /// The protocol version that it begins with, for tests of an upgrade
    #[arg(long, hide = true, default_value_t = epochal_protocol::VERSION)]
    protocol_version: u32,
    /// The network from whose export it claims to be founded, for tests of what comes after a disaster
    #[arg(long, hide = true)]
    predecessor: Option<NetworkId>,
    /// The first client API's address. Other listeners take the next free ports
    #[arg(long, default_value = "127.0.0.1:7200", value_name = "IP:PORT", value_parser = parse_first_address)]
    listen: SocketAddr,
    /// Stop after the first transfer
    #[arg(long)]
    once: bool,
    /// Start no gateway
    #[arg(long)]
    no_gateway: bool,
}

/// A bare number is in seconds.
fn parse_length(text: &str) -> Result<Duration, humantime::DurationError> {
    text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))
}

fn parse_first_address(text: &str) -> Result<SocketAddr> {
    let address: SocketAddr = text.parse()?;
    ensure!(
        address.port() != 0,
        "a localnet counts its ports up from this one, so give a port other than 0, such as 7200"
    );
    Ok(address)
}

impl Args {
    pub async fn run(self, output: Output) -> Result<()> {
        let signalled = epochal_node::stop_signal()?;
        let (folder, mut validators) = (Folder(self.dir.clone()), Validators::default());
        let mut scheme = banks::Scheme::default();
        let result = tokio::select! {
            result = self.serve(&folder, &mut validators, &mut scheme, output) => result,
            () = signalled => Ok(()),
        };
        validators.stop().await;
        scheme.stop().await;
        result.inspect(|()| {
            output.remark(format_args!("Stopped. The network is kept in {}.", self.dir.display()))
        })
    }

    async fn serve(
        &self,
        folder: &Folder,
        validators: &mut Validators,
        scheme: &mut banks::Scheme,
        output: Output,
    ) -> Result<()> {
        let (mut started, mut lines) = (Vec::new(), String::new());
        let [count, banks] = self.found_or_resume(folder, output)?;
        for nth in 0..count {
            let (home, config) = (folder.home(nth), folder.home(nth).config()?);
            let cosigner = validators.start(Kind::Cosigner, folder.cosigner(nth).path())?;
            let (pid, api) =
                (validators.start(Kind::Node, home.path())?, format!("http://{}", config.api_listen));
            let console = config.admin_listen.map_or("none".into(), |address| format!("http://{address}"));
            lines += &format!(
                "  validator {nth}   api {api}   console {console}   pid {pid}   cosigner {cosigner}\n"
            );
            started.push(json!({ "api": api, "console": console, "pid": pid, "cosigner_pid": cosigner }));
        }
        output.show(json!({ "validators": started }), lines)?;

        let saved = tokio::select! {
            saved = first_transfer(folder) => saved.context("the first transfer did not settle")?,
            casualty = validators.casualty() => bail!(casualty),
        };
        let mut suggestions = self.suggestions(folder, &saved);
        if !self.once && !self.no_gateway {
            let address = gateway::start(folder, 0, validators).await.context("cannot start the gateway")?;
            suggestions += &if banks > 1 {
                scheme.start(folder, (address, banks), self.database.clone(), validators).await?
            } else {
                format!("\nOr pay in plain JSON, through the gateway:\n  {}", gateway::curl(folder, address))
            };
        }
        receipt::show(&saved.receipt(), output)?;
        output.remark(suggestions);
        if self.once {
            return Ok(());
        }
        while !validators.is_empty() {
            output.remark(validators.casualty().await);
        }
        bail!("every validator has stopped")
    }

    /// Returns how many validators it has, and how many banks with a client.
    fn found_or_resume(&self, folder: &Folder, output: Output) -> Result<[usize; 2]> {
        let (dir, needs_banks) =
            (self.dir.display(), "--database is for the operator's page, which comes with --banks");
        if !folder.profile().exists() {
            let banks = self.banks.unwrap_or(1);
            let counts @ [count, banks] =
                [self.validators.unwrap_or(DEFAULT_VALIDATORS.max(banks)), banks].map(usize::from);
            ensure!(banks <= count, "each bank has a validator, so give at least --validators {banks}");
            ensure!(banks > 1 || self.database.is_none(), needs_banks);
            folder.found(
                counts,
                self.governors,
                (self.epoch_length.unwrap_or(DEFAULT_EPOCH), &self.days),
                self.protocol_version,
                self.predecessor,
                self.listen,
            )?;
            output.remark(format_args!("Founded a network of {count} validators in {dir}.\n"));
            return Ok(counts);
        }
        let genesis: Genesis = files::read_json(&folder.genesis())?;
        let (count, epoch) = (genesis.founders.len(), genesis.rules.epoch());
        ensure!(
            self.validators.is_none_or(|asked| usize::from(asked) == count)
                && self.epoch_length.is_none_or(|asked| asked.as_secs() == epoch.as_secs()),
            "{dir} holds a localnet with {count} validators and epochs of {}; delete it, or give another --dir",
            humantime::format_duration(epoch),
        );
        ensure!(
            self.days.fits(&genesis),
            "{dir} holds a localnet with another cut-off; delete it, or give another --dir"
        );
        let banks = genesis.clients.len();
        ensure!(
            self.banks.is_none_or(|asked| usize::from(asked) == banks),
            "{dir} holds a localnet that was not founded with so many --banks; delete it, or give another --dir"
        );
        ensure!(banks > 1 || self.database.is_none(), needs_banks);
        if folder.migrate(count)? {
            output.remark("Gave each validator a cosigner, and migrated its home.");
        }
        output.remark(format_args!("Resuming the network of {count} validators in {dir}.\n"));
        Ok([count, banks])
    }

    fn suggestions(&self, folder: &Folder, saved: &VerifiedReceipt) -> String {
        let program = std::env::args().next().unwrap_or_else(|| "epochal".into());
        let mut text = String::from(match self.once {
            true => "\nRun it again without --once, and try these in another terminal:\n",
            false => "\nIt runs until Ctrl-C. Try these in another terminal:\n",
        });
        if self.dir != Path::new(DEFAULT_DIR) {
            text += &format!("  export EPOCHAL_PROFILE={}\n", folder.profile().display());
        }
        for command in [
            "transfer --from 0 --to 1 --amount 2.50".into(),
            "balance 1".into(),
            "statement 1".into(),
            "currency list".into(),
            "log --follow".into(),
            "status".into(),
            format!(
                "governor close {} --as 0 --key {}",
                saved.entry.position,
                folder.governor_key(0).display()
            ),
            format!("audit {}", folder.genesis().display()),
        ] {
            text += &format!("  {program} {command}\n");
        }
        text + &format!(
            "Client 0 owns accounts 0 to {}. Kill one validator of four, and transfers still settle.",
            folder::ACCOUNTS - 1
        )
    }
}

async fn first_transfer(folder: &Folder) -> Result<VerifiedReceipt> {
    let profile = Profile::read(&folder.profile())?;
    // Genesis is at hand, so trust need not wait for a validator to listen.
    if let Some(path) = profile.trust_file.as_deref().filter(|path| !path.exists()) {
        epochal_client::trust_file::save(&LightClient::new(folder.home(0).trusted()?.checkpoint)?, path)?;
    }
    let transfer =
        Transfer { from: AccountId(0), to: AccountId(1), amount: 100, reference: random_reference() };
    let draft = Draft::new(
        Sender::Client(ClientId(0)),
        crate::keygen::open(&profile.key()?.context("the profile names no key")?)?,
        Operation::Transfers { all_or_nothing: false, transfers: vec![transfer] },
    );
    let session = Session::open(profile, START_TIMEOUT).await?;
    let saved = draft.settle(&session).await.map(Settled::finish);
    let line = || saved.as_ref().map(|saved| crate::output::entry_line(&saved.entry)).ok();
    session.learn_units(Output { json: false }, line).await;
    // Nobody ordered this transfer, so it has no say in the exit status.
    crate::sent::record(None);
    session.close(saved)
}
