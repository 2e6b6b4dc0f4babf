//! Checking a standby, and promoting it. Both use only the standby's own node, and the trust that this keeps up to date. So they
//! work however stale the rest of the home's profile has become.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use epochal_client::Options;
use epochal_node::Home;
use epochal_protocol::LightClient;
use epochal_replica::{CosignerState, Status};
use serde_json::json;

use super::papers::{self, Papers, is_promoted};
use crate::contact::{self, Endpoint};
use crate::output::Output;
use crate::profile::{FILE_NAME, Profile};
use crate::session::Session;

const POLL_PERIOD: Duration = Duration::from_millis(200);
/// A close that the ledger grants has opened its roll call well within this time.
const USUAL_WAIT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// From `epochal standby sign`
    papers: PathBuf,
    /// The standby's folder
    #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
    home: PathBuf,
    /// How long to wait for each answer of the node's
    #[arg(long = "timeout", default_value = "30s", value_name = "DURATION", value_parser = humantime::parse_duration)]
    patience: Duration,
}

impl Args {
    pub async fn check(self, output: Output) -> Result<()> {
        let (_, _, status) = self.open().await?;
        let text = match status.member {
            Some(_) => "This node has been promoted already.",
            None => "This standby is ready to be promoted.",
        };
        output.show(json!({ "promoted": status.member.is_some() }), text)
    }

    pub async fn promote(self, output: Output) -> Result<()> {
        let (papers, session, _) = self.open().await.context("nothing was sent")?;
        papers::submit(&papers.promotion, &session, output).await?;
        let ((id, key), mut explain_at) = (papers.subject()?, Some(Instant::now() + USUAL_WAIT));
        loop {
            let status = session
                .node_status()
                .await
                .context("the promotion is on the ledger; run this again to wait for it")?;
            let member =
                status.members.iter().find(|member| member.id == id).context("the member is gone")?;
            ensure!(is_promoted(member, key), "the operator has named another node key since");
            if member.node_key == key && (status.role.votes() || member.stake.is_none()) {
                let (epoch, name) = (status.epoch, &member.name);
                let text = match member.stake {
                    Some(_) => format!("Promoted. This node votes for {name} in epoch {epoch}."),
                    None => format!("Promoted. {name} has no seat at present."),
                };
                return output.show(json!({ "member": id, "epoch": epoch }), text);
            }
            if explain_at.take_if(|at| *at <= Instant::now() && status.roll_call.is_none()).is_some() {
                output.remark("Waiting for a close. The ledger rations early ones, so ask the governors to run `epochal governor close`.");
            }
            tokio::time::sleep(POLL_PERIOD).await;
        }
    }

    /// Fails unless the papers and the node are fit for a promotion. A promotion bars the first site from roll calls, so one
    /// that the standby could not complete would cost the bank its vote.
    async fn open(&self) -> Result<(Papers, Session, Status)> {
        let (papers, home) = (Papers::read(&self.papers)?, Home::at(&self.home));
        let (_, key) = papers.subject()?;
        ensure!(
            home.node_key()?.public() == key,
            "these papers are for another node than {}",
            self.home.display()
        );
        let trust = LightClient::new(home.saved_trust()?.latest().checkpoint.clone())?;
        let profile = Profile::read(&self.home.join(FILE_NAME))?;
        let session = Session::from_trust(
            trust,
            vec![profile.endpoints()?.remove(0)],
            profile.options()?,
            self.patience,
        );
        let status = session.node_status().await.context("the standby's node does not answer; start it")?;
        ensure!(status.node_key == key, "the first endpoint in the home's {FILE_NAME} is another node's");
        ensure!(
            status.serving,
            "the standby sees no commits, so it is cut off or the quorum is lost; see `epochal status`"
        );
        let member = papers.check(&session, &status).await?;
        if !is_promoted(member, key) {
            ensure!(member.observers.contains(&key), "this node is no observer of {}'s", member.name);
            if let Some(cosigner) = status.unnamed_cosigner {
                anyhow::bail!(
                    "the ledger does not know the standby's cosigner; run `epochal validator name-cosigner {key} {cosigner}` with the operator key"
                );
            }
            ensure!(status.whole, "the standby is still fetching the history; see `epochal status`");
            self.check_endpoint(&papers, &profile).await?;
        }
        if member.node_key != key {
            ensure!(
                status.cosigner == CosignerState::Ready,
                "the standby's cosigner is not ready; see `epochal status`"
            );
        }
        Ok((papers, session, status))
    }

    /// Fails unless a client that goes by the papers' listing would accept the node.
    async fn check_endpoint(&self, papers: &Papers, profile: &Profile) -> Result<()> {
        const ADVICE: &str = "put the old one back, or prepare a new standby";
        let own = Endpoint::of(&Home::at(&self.home))?
            .context("the standby's config has no `api_url`")?
            .listed()?;
        let listed = papers.endpoint()?;
        ensure!(
            own.url == listed.url,
            "these papers list {}, but the `api_url` has changed; {ADVICE}",
            listed.url
        );
        if own.certificates != listed.certificates {
            // The issuer of the new certificate may be listed, and only a handshake can tell.
            let pem = String::from_iter(listed.certificates.iter().map(contact::pem_of));
            let options = Options { ca_pem: (!pem.is_empty()).then(|| pem.into()), ..profile.options()? };
            epochal_client::status(
                vec![profile.endpoints()?.remove(0)],
                options,
                self.patience.min(USUAL_WAIT),
            )
            .await
            .with_context(|| {
                format!("clients that go by these papers would refuse the standby's certificate; {ADVICE}")
            })?;
        }
        Ok(())
    }
}
