//! What `--banks` starts beside the validators: the other banks' gateways, the bank that answers by itself, and the operator's page.

use std::fs;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_protocol::{AccountId, MemberId, Operation, Sender};
use futures_util::future::try_join_all;
use tokio::task::JoinSet;

use super::answering::Answerer;
use super::folder::{ACCOUNTS, BICS, Folder};
use super::gateway;
use super::postgres::{Absent, Postgres};
use super::validators::{Kind, Validators};
use crate::keygen;
use crate::profile::Profile;
use crate::sending::Draft;
use crate::session::Session;

/// How far the page's port is above the first validator's.
const PAGE_OFFSET: u16 = 500;
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Scheme {
    answering: JoinSet<()>,
    postgres: Option<Postgres>,
}

fn account_of(bank: usize) -> AccountId {
    AccountId(ACCOUNTS + bank as u64)
}

impl Scheme {
    /// Starts all but bank 0's gateway, which is at `first`. It returns what to tell the user.
    pub async fn start(
        &mut self,
        folder: &Folder,
        (first, banks): (SocketAddr, usize),
        database: Option<String>,
        processes: &mut Validators,
    ) -> Result<String> {
        list_accounts(folder, banks).await.context("cannot list the banks' settlement accounts")?;
        let (last, mut text) =
            (banks - 1, String::from("\n\nEach bank has a gateway, and began with 1000000.00 EUR:\n"));
        for (bank, bic) in BICS.iter().enumerate().take(banks) {
            let address = if bank == 0 { first } else { gateway::start(folder, bank, processes).await? };
            let (home, account) = (gateway::home(folder, bank), account_of(bank));
            text += &format!("  {bic}   account {account}   http://{address}   {}.token\n", home.display());
            if bank == last {
                self.answering.spawn(Answerer::new(address, &home)?.run());
            }
        }
        text += &format!(
            "{payee} answers by itself. It accepts every payment, unless the amount ends in .13. Pay it:\n  \
             curl http://{first}/v1/holds -H \"Authorization: Bearer $(cat {:?})\" -H 'Idempotency-Key: first' \
             -d '{{\"from\": \"{}\", \"to\": \"{payee}\", \"amount\": \"2.50\", \"currency\": \"EUR\", \"seconds\": 10}}'\n\n",
            gateway::home(folder, 0).with_extension("token"),
            account_of(0),
            payee = BICS[last],
        );
        let database = match database {
            Some(url) => url,
            None => match Postgres::start(&folder.0.join("postgres.log")).await {
                Ok(postgres) => self.postgres.insert(postgres).url(),
                Err(Absent(why)) => {
                    // An earlier run's would lead nowhere.
                    _ = ["follower.url", "database.url"].map(|file| fs::remove_file(folder.0.join(file)));
                    return Ok(format!(
                        "{text}There is NO operator's page, since {why}. The banks work without it.\n\
                         To get it, install PostgreSQL 15 or later (on Debian: apt install postgresql), and run this again.\n\
                         Or add --database postgres://user@host/name, for a server that you have."
                    ));
                }
            },
        };
        Ok(text
            + &start_follower(folder, &database, processes)
                .await
                .context("cannot start the operator's page")?)
    }

    pub async fn stop(self) {
        if let Some(postgres) = self.postgres {
            postgres.stop().await;
        }
    }
}

/// A genesis cannot list them. A bank that has listed any keeps its own.
async fn list_accounts(folder: &Folder, banks: usize) -> Result<()> {
    let session = Session::open(Profile::read(&folder.profile())?, TIMEOUT).await?;
    let directory = session.client.directory(TIMEOUT).await?;
    let list = async |bank: usize| {
        let member = MemberId(bank as u32);
        if directory.member(member).is_some_and(|listing| listing.accounts.is_empty()) {
            let key = keygen::read_file(&folder.0.join(format!("operator-{bank}.key")))?;
            let listing = Operation::SetSettlementAccounts { accounts: vec![account_of(bank)] };
            let saved =
                Draft::new(Sender::Operator(member), key.into(), listing).settle(&session).await?.finish();
            ensure!(saved.is_done(), "the ledger refused that of bank {bank}: {:?}", saved.outcome());
        }
        Ok(())
    };
    let listed = try_join_all((0..banks).map(list)).await;
    // Nobody ordered these, so they have no say in the exit status.
    crate::sent::record(None);
    session.close(listed.map(drop))
}

async fn start_follower(folder: &Folder, database: &str, processes: &mut Validators) -> Result<String> {
    let (home, listen) = (folder.0.join("follower"), folder.free_address(PAGE_OFFSET)?);
    let [config, token, url] = ["toml", "token", "url"].map(|extension| home.with_extension(extension));
    Folder::token(&token)?;
    let settings = format!(
        "# Each start of the localnet writes this file anew.\ndatabase = {}\ndecryption_keys = [\"overseer.key\"]\nlisten = \"{listen}\"\n\n\
         [[viewers]]\nname = \"overseer\"\ntoken_file = \"follower.token\"\ndetails = true\n",
        toml::Value::from(database)
    );
    // The URL may have a password.
    let database_file = folder.0.join("database.url");
    for (path, text) in [(&config, settings), (&database_file, format!("{database}\n"))] {
        _ = fs::remove_file(path);
        crate::files::write_secret(path, text.as_bytes())?;
    }
    fs::write(url, format!("http://{listen}\n"))?;
    processes.start(Kind::Follower(folder.profile()), &home)?;
    processes.await_port(listen).await?;
    Ok(format!(
        "The operator's page is at http://{listen}. Sign in with the token in {}, or read its tables:\n  \
         psql \"$(cat {database_file:?})\" -c 'SELECT * FROM epochal.positions'",
        token.display()
    ))
}
