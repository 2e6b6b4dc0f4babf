//! `epochal validator enrol`: all that a new member signs on its way to a seat.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use epochal_client::SigningKey;
use epochal_keys::Location;
use epochal_protocol::{AccountId, ClientId, MemberId, Operation, Outcome, Sender, Stake};

use crate::output::{self, Output};
use crate::profile::{NetworkArgs, Profile};
use crate::sending::{Draft, Settled};
use crate::session::Session;
use crate::{files, keygen, publishing};

const POLL_PERIOD: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(
    after_help = "It waits for as long as it takes. If it is stopped, run it again: nothing is done twice."
)]
pub struct Args {
    stake: Stake,
    /// The member's number, from the receipt of its admission
    #[arg(long = "as", value_name = "NUMBER")]
    member: MemberId,
    /// The operator key: a file, or a pkcs11: URI
    #[arg(long)]
    key: Location,
    /// The key of the member's first client, which will own the account
    #[arg(long, value_name = "KEY")]
    client_key: String,
    #[command(flatten)]
    network: NetworkArgs,
}

impl Args {
    pub async fn run(self, output: Output) -> Result<()> {
        self.network.settle(output, async |session| self.enrol(session, output).await).await
    }

    async fn enrol(&self, session: &Session, output: Output) -> Result<Settled> {
        let (operator_key, client_key) = (keygen::open(&self.key)?, keygen::open(&self.client_key.parse()?)?);
        let (member, operator) = (self.member, Sender::Operator(self.member));
        let (status, name) = (session.node_status().await?, format!("enrol {}", client_key.public()));
        let governance = status.governance.context("the node that answered has no ledger yet")?;
        let (currency, stake) = (governance.rules.stake_currency, self.stake);
        // The ledger checks this too, but only once the money has been paid in.
        if let Some(known) = status.members.iter().find(|known| known.id == member) {
            ensure!(
                stake <= known.ceiling,
                "the stake is above the member's ceiling of {}, so nothing was sent; ask for less, or have the governors \
                 pass `epochal governor set-ceiling {member} {stake}`",
                known.ceiling
            );
        }

        let register = Operation::RegisterClient { key: client_key.public() };
        let draft = Draft::new(operator, operator_key.clone(), register).once_if_possible(name.clone());
        let client = ClientId(create(session, draft).await?.try_into()?);
        let draft = Draft::new(Sender::Client(client), client_key, Operation::OpenAccount { currency })
            .once_if_possible(name);
        let account = AccountId(create(session, draft).await?);
        self.remember(client)?;

        output.remark(format_args!(
            "Member {member} has client {client}. Waiting for {} minor units of {currency} in account {}, and for your \
             node to be ready.",
            self.stake,
            account.printed()
        ));
        while !self.is_prepared(session, member, account).await? {
            tokio::time::sleep(POLL_PERIOD).await;
        }
        self.publish(session, &operator_key, output).await?;
        self.name_cosigner(session, &operator_key, output).await?;
        let ask = Draft::new(operator, operator_key, Operation::SetStake { stake: self.stake, account });
        ask.settle(session).await
    }

    /// Lists the member's endpoint and its credential, unless it has listed an endpoint already.
    async fn publish(&self, session: &Session, key: &SigningKey, output: Output) -> Result<()> {
        if session.client.network().light_client().latest().next_version < 2 {
            return Ok(());
        }
        let directory = session.client.directory(session.timeout).await?;
        if directory.member(self.member).is_some_and(|listing| !listing.endpoints.is_empty()) {
            return Ok(());
        }
        let profile = self.network.profile_path().map(|path| Profile::read(&path)).transpose()?;
        let operations = publishing::of_own_node(&profile.unwrap_or_default())?;
        if operations.is_empty() {
            output.remark("Clients will not find your node until you run `epochal validator set-endpoints`.");
        }
        for operation in operations {
            self.operate(session, key, operation, output).await?;
        }
        Ok(())
    }

    /// Names the node's cosigner, if the ledger needs that. Another bank's node could give any key, so it takes only the word of
    /// the profile's own.
    async fn name_cosigner(&self, session: &Session, key: &SigningKey, output: Output) -> Result<()> {
        let profile =
            self.network.profile_path().map(|path| Profile::read(&path)).transpose()?.unwrap_or_default();
        if publishing::of_own_node(&profile)?.is_empty() {
            ensure!(
                session.node_status().await?.unnamed_cosigner.is_none(),
                "the ledger does not know your cosigner; run the `epochal validator name-cosigner` that your node's status gives, and then enrol again"
            );
            return Ok(());
        }
        let endpoint = profile.endpoints()?.remove(0);
        let trust =
            epochal_protocol::LightClient::new(session.client.network().light_client().latest().clone())?;
        let status = Session::from_trust(trust, vec![endpoint], profile.options()?, session.timeout)
            .node_status()
            .await?;
        match status.unnamed_cosigner {
            Some(cosigner) => {
                self.operate(
                    session,
                    key,
                    Operation::NameCosigner { node_key: status.node_key, cosigner },
                    output,
                )
                .await
            }
            None => Ok(()),
        }
    }

    /// Sends a request of the operator's, which must not be refused.
    async fn operate(
        &self,
        session: &Session,
        key: &SigningKey,
        operation: Operation,
        output: Output,
    ) -> Result<()> {
        let receipt =
            Draft::new(Sender::Operator(self.member), key.clone(), operation).settle(session).await?.finish();
        let (request, outcome) = receipt.entry.request().expect("a receipt is a request's");
        ensure!(outcome.is_done(), "the ledger refused this, with {outcome:?}: {}", output::summary(request));
        output.remark(format_args!("Done: {}", output::summary(request)));
        Ok(())
    }

    /// Whether the money is there, and the node that answers is the member's own and is ready. A seat that its node
    /// could not fill would hold up other members' changes.
    async fn is_prepared(&self, session: &Session, member: MemberId, account: AccountId) -> Result<bool> {
        let balance = session.account(account).await?.balance;
        let status = session.node_status().await?;
        let bond = status.members.iter().find(|known| known.id == member).map_or(0, |known| known.bond);
        Ok(balance.saturating_add(bond) >= self.stake.0 && status.member == Some(member) && status.serving)
    }

    /// Makes the new client the profile's, unless that has one.
    fn remember(&self, client: ClientId) -> Result<()> {
        let Some(path) = self.network.profile_path() else { return Ok(()) };
        let epochal_client::Profile { client: None, key: None, .. } = *Profile::read(&path)? else {
            return Ok(());
        };
        let key = match self.client_key.parse()? {
            Location::File(file) => std::path::absolute(file)?.display().to_string(),
            Location::Module(_) => self.client_key.clone(),
        };
        let old = files::read_text(&path)?;
        files::write_text(
            &path,
            &format!("{}\nclient = {client}\nkey = {}\n", old.trim_end(), toml::Value::from(key)),
        )
    }
}

async fn create(session: &Session, draft: Draft) -> Result<u64> {
    match draft.settle(session).await?.finish().outcome() {
        Outcome::Created(number) => Ok(*number),
        Outcome::Refused(refusal) => {
            bail!("the ledger refused: {refusal}; mend that, and enrol with a new client key")
        }
        other => bail!("the ledger created nothing: {other:?}"),
    }
}
