//! The three steps that prepare a standby: at its site, with the operator key, and at the first site.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_keys::Location;
use epochal_node::Home;
use epochal_protocol::{
    Hash, KeyUse, MemberId, NetworkId, OfferedKey, Operation, PublicKey, RequestId, Sender, Sequence,
    is_address,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::papers::{self, Papers};
use crate::applying::Invitation;
use crate::contact::{self, Endpoint};
use crate::home::{ConfigArgs, host_of};
use crate::output::{self, Output};
use crate::profile::NetworkArgs;
use crate::session::Session;
use crate::{files, keygen, publishing};

/// Other commands take the operator's lowest unused sequence, so papers lie at least this high, and well within the window.
const FIRST_SEQUENCE: u64 = 1 << 17;
/// Nodes take a credential within this time of its entry.
const LISTING_DELAY: Duration = Duration::from_secs(2);

/// What the operator needs to know of a standby. It holds no secret.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Standby {
    member: MemberId,
    address: String,
    endpoint: Endpoint,
    credential: Option<PublicKey>,
    /// One node key, with its proof for each use.
    as_observer: OfferedKey,
    as_validator: OfferedKey,
}

impl Standby {
    /// The proofs cover only the node key. Whoever carries the file could otherwise put in a credential or a certificate of their own.
    fn digest(&self) -> Result<Hash> {
        Ok(Hash(blake3::hash(&serde_json::to_vec(self)?).into()))
    }
}

#[derive(clap::Args)]
pub struct InitArgs {
    /// A new folder for the node. Never copy the first site's
    #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
    home: PathBuf,
    /// Your bank's number, which `epochal status` shows
    #[arg(long, value_name = "NUMBER")]
    member: MemberId,
    /// Where other nodes will reach this one, as host:port
    #[arg(long)]
    address: String,
    /// Where to write the file for your operator
    #[arg(long, value_name = "FILE", value_parser = files::Json::STANDBY.parser(), requires = "cosigner")]
    out: PathBuf,
    #[command(flatten)]
    config: ConfigArgs,
}

impl InitArgs {
    pub fn run(self, output: Output) -> Result<()> {
        let Self { member, address, .. } = self;
        ensure!(is_address(&address), "`{address}` is not an address; write host:port");
        let (home, node_key) = (Home::at(&self.home), keygen::generate());
        self.config.create(&home, &node_key, Some(host_of(&address)))?;
        let standby = Standby {
            member,
            address,
            endpoint: Endpoint::of(&home)?.context("give --api-url")?,
            credential: contact::own_credential(&home)?,
            as_observer: node_key.offer(KeyUse::Observer(member)),
            as_validator: node_key.offer(KeyUse::Node(member)),
        };
        files::Json::STANDBY.write(&self.out, &standby)?;
        let text = format!(
            "Its digest is {}. Take {} to your operator key, and pass the digest on by another way.",
            standby.digest()?,
            self.out.display()
        );
        output.show(json!({ "digest": standby.digest()?, "standby": standby }), text)
    }
}

#[derive(clap::Args)]
#[command(
    after_help = "It needs no connection. Whoever has the papers can move your seat to this standby, so guard them as you do a node key."
)]
pub struct SignArgs {
    /// From `epochal standby init`
    standby: PathBuf,
    /// The digest that `epochal standby init` printed
    #[arg(long)]
    digest: Hash,
    /// The operator key: a file, or a pkcs11: URI
    #[arg(long)]
    key: Location,
    /// The network's id, which `epochal status` shows
    #[arg(long, value_name = "ID")]
    network: NetworkId,
    /// The first of five sequences that nothing else will use [default: from 131,072 to 262,143, by the standby's key]
    #[arg(long)]
    sequence: Option<u32>,
    /// A new file for the papers
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl SignArgs {
    pub fn run(self, output: Output) -> Result<()> {
        let standby: Standby = files::read_json(&self.standby)?;
        ensure!(
            standby.digest()? == self.digest,
            "{} has been altered, or that digest is another standby's; nothing was signed",
            self.standby.display()
        );
        let Standby { member, address, endpoint, credential, as_observer, as_validator } = standby;
        let (key, sender) = (as_validator.key, Sender::Operator(member));
        // The address goes first, since the close that moves the key takes along only an address that waits.
        let promotion = [
            Operation::SetAddress { address },
            Operation::RotateNodeKey { key, proof: as_validator.proof },
            publishing::set_endpoints(&[endpoint])?,
        ];
        let admission = [Operation::AddObserver { key, proof: as_observer.proof }].into_iter();
        let admission = Vec::from_iter(
            admission.chain(credential.map(|key| publishing::set_credential(key, None, None))),
        );

        // So the papers of two standbys hardly ever share a sequence.
        let by_key = FIRST_SEQUENCE + 8 * u64::from(u16::from_le_bytes([key.0[0], key.0[1]]) / 4);
        let (operator_key, mut next) =
            (keygen::open(&self.key)?, Sequence(self.sequence.map_or(by_key, u64::from)));
        let mut sign = |operation: &Operation| {
            operation
                .check_new_keys(sender)
                .with_context(|| format!("{} has been altered", self.standby.display()))?;
            let id = RequestId { sender, sequence: next };
            next = next.next();
            anyhow::Ok(operator_key.sign_request(self.network, id, operation, None)?)
        };
        // The promotion lies lower, so that a signer which goes on above the highest used sequence leaves it alone.
        let promotion = promotion.iter().map(&mut sign).collect::<Result<_>>()?;
        let papers = Papers { promotion, admission: admission.iter().map(&mut sign).collect::<Result<_>>()? };
        papers.write(&self.out)?;

        let [now, later] = [&papers.admission, &papers.promotion]
            .map(|requests| Vec::from_iter(requests.iter().map(output::summary)).join("\n  "));
        let sequences = Vec::from_iter(papers.promotion.iter().map(|request| request.id().sequence.0));
        output.show(
            json!({ "node_key": key, "credential": credential, "sequences": sequences }),
            format!("Signed for the node key {key}.\nTo admit it:\n  {now}\nTo promote it:\n  {later}\nKeep a note of the sequences {sequences:?}. Voiding them calls the promotion off."),
        )
    }
}

#[derive(clap::Args)]
pub struct AdmitArgs {
    /// From `epochal standby sign`
    papers: PathBuf,
    /// The folder of the node that has the seat now
    #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
    home: PathBuf,
    /// Where to write the invitation
    #[arg(long, value_name = "FILE", value_parser = files::Json::INVITATION.parser())]
    out: PathBuf,
    #[command(flatten)]
    network: NetworkArgs,
}

impl AdmitArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let (papers, network) = (Papers::read(&self.papers)?, self.network.or_home(&self.home));
        let admit = async |session: &Session| {
            let invitation = Invitation::of(&Home::at(&self.home), session).await?;
            papers.check(session, &session.node_status().await?).await.context("nothing was sent")?;
            papers::submit(&papers.admission, session, output).await.map(|()| invitation)
        };
        let (mut invitation, profile) = (network.session(admit).await?, network.profile()?);
        let options = profile.options()?;
        let others = profile.endpoints()?.into_iter().filter(|url| *url != invitation.endpoint.url);
        invitation.others =
            others.map(|url| Endpoint { certificates: options.certificates_for(&url), url }).collect();
        tokio::time::sleep(LISTING_DELAY).await;
        files::Json::INVITATION.write(&self.out, &invitation)?;
        output.show(
            invitation,
            format!("Admitted. Move {} and the papers to the second site.", self.out.display()),
        )
    }
}
