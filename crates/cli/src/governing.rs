//! `epochal governor`: making motions, listing the open ones, and approving them.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use epochal_ledger::OpenMotion;
use epochal_protocol::{
    GovernorId, KeyRole, MemberId, Motion, OfferedKey, Operation, Position, PublicKey, Quota, RuleChange,
    Sender, Stake,
};
use humantime::parse_duration;

use crate::applying::Application;
use crate::directory::{OverseerArgs, parse_bic};
use crate::files;
use crate::output::{self, Output, date};
use crate::profile::NetworkArgs;
use crate::rerun::Unstated;
use crate::sending::SigningArgs;
use crate::session::Session;

/// One governor makes a motion, which is also its approval. The others approve it by its number, or run the same
/// command. The approval that reaches the threshold carries the motion out.
#[derive(clap::Subcommand)]
pub enum Command {
    /// List the motions that need more approvals. Their texts are proved, and the rest is one node's word
    Motions {
        #[command(flatten)]
        network: NetworkArgs,
    },
    /// Approve an open motion. Its text is taken from the log, with a proof, so no node can put another in its place
    Approve {
        /// The position of its first approval, as `epochal governor motions` shows
        number: Position,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Admit a bank as a member
    Admit {
        /// Its application, from `epochal apply`
        #[arg(required_unless_present = "name", conflicts_with = "name")]
        application: Option<PathBuf>,
        #[command(flatten)]
        details: Applicant,
        /// The most stake that it may ask for [default: the smallest stake in genesis]
        #[arg(long, value_name = "STAKE")]
        ceiling: Option<Stake>,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Set the most stake that a member may ask for. This also readmits a member that was removed
    SetCeiling {
        member: MemberId,
        #[arg(value_name = "STAKE")]
        ceiling: Stake,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Let joins and leaves go ahead although newcomers with up to this much stake in all miss the roll call
    ///
    /// Members that might fail together must hold under a third even without that much of the others' stake.
    SetSpareStake {
        stake: Stake,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Set how long a leader stays while no validator objects. With 0, leaders change several times a second
    SetTerm {
        #[arg(value_parser = clap::value_parser!(u32).range(..=i64::from(epochal_protocol::limits::MAX_TERM_SECONDS)))]
        seconds: u32,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Set how much a member may add to the state. `epochal status --json` shows its present quota
    SetQuota {
        member: MemberId,
        /// How many clients it may register
        #[arg(long, value_name = "COUNT")]
        clients: u64,
        /// How many accounts its clients may open
        #[arg(long, value_name = "COUNT")]
        accounts: u64,
        /// How many of its clients may at once be 64 or more sequences ahead
        #[arg(long, value_name = "COUNT")]
        windows: u64,
        /// How many holds its clients may have open at once
        #[arg(long, value_name = "COUNT")]
        holds: u64,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Change the network's rules, from the next ordinary close
    SetRules {
        #[command(flatten)]
        change: RuleChangeArgs,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Decide a dispute between a member's operator key and its recovery key, for the one that named this new key
    Uphold {
        member: MemberId,
        /// Which of its keys is to be replaced
        #[arg(value_parser = parse_role, value_name = "operator|recovery")]
        replaces: KeyRole,
        /// The new key. Check it with the bank, over a channel that a thief does not have
        public_key: PublicKey,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Give a member its BIC in the directory
    SetBic {
        member: MemberId,
        #[arg(value_parser = parse_bic, required_unless_present = "none")]
        bic: Option<String>,
        /// Take its BIC away
        #[arg(long, conflicts_with = "bic")]
        none: bool,
        #[command(flatten)]
        signing: SigningArgs,
    },
    #[command(flatten)]
    Scheme(crate::scheme::MotionCommand),
    /// Name the overseer, or replace its keys
    SetOverseer {
        #[command(flatten)]
        overseer: OverseerArgs,
        /// Have no overseer
        #[arg(long, conflicts_with = "overseer", required_unless_present = "overseer")]
        none: bool,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Let the network move to this protocol version, at the first close at which a quorum can run it
    AllowVersion {
        #[arg(value_name = "VERSION")]
        protocol_version: u32,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Take the seat of a member that has missed several roll calls in a row, and bar it from another. One without a seat is barred at once
    Remove {
        member: MemberId,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Rely on a public archive. The archived position then waits until it holds the whole log
    AddArchive {
        /// Exactly as every node's `public_archives` writes it
        location: String,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Stop relying on a public archive
    DropArchive {
        /// As it was added
        location: String,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Accept that a range of the log is lost. Members then vouch for the history without it, and leavers erase it
    WaiveHistory {
        /// Its first position
        first: Position,
        /// Its last position, which is no later than the last ordinary close
        last: Position,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Accept that every copy of a checkpoint is lost. Members then need none before the next one. No entry is waived
    WaiveCheckpoints {
        /// The position of the checkpoint after the lost one
        before: Position,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Cancel a member's join or rise, so that leaves no longer wait for it. It cannot ask again until `set-ceiling`
    CancelJoin {
        member: MemberId,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Evict a member that is accused on evidence against a retired voting key. It forfeits its deposit, for good
    Evict {
        member: MemberId,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Free the deposit of a member that is accused on evidence against a retired voting key
    Acquit {
        member: MemberId,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Close the epoch early
    Close {
        /// Any number that no earlier motion to close has had [default: the epoch's]
        call: Option<u64>,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Give a governor a new key, and void its open approvals. This needs a majority as well as the threshold
    Replace {
        governor: GovernorId,
        /// The whole line that `epochal keygen` printed
        public_key: OfferedKey,
        #[command(flatten)]
        signing: SigningArgs,
    },
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        let (motion, signing) = match self {
            Self::Motions { network } => {
                let read = async |session: &Session| {
                    let motions = session.proved_motions().await?;
                    session
                        .learn_units(output, || {
                            Vec::from_iter(motions.iter().map(|it| output::motion(&it.motion)))
                        })
                        .await;
                    Ok(motions)
                };
                return list(&network.session(read).await?, output);
            }
            Self::Approve { number, signing } => {
                (signing.network.session(async |session| session.motion(number).await).await?, signing)
            }
            Self::Scheme(command) => command.motion().await?,
            Self::SetRules { change, signing } => (Motion::SetRules(change.into()), signing),
            Self::Uphold { member, replaces, public_key: key, signing } => {
                (Motion::UpholdKeyChange { member, replaces, key }, signing)
            }
            Self::Admit { application, details, ceiling, signing } => {
                let applicant = match application {
                    Some(path) => files::read_json::<Application>(&path)?.into(),
                    None => details,
                };
                (applicant.motion(ceiling).context("give an application, or the bank's details")?, signing)
            }
            Self::SetCeiling { member, ceiling, signing } => {
                (Motion::SetCeiling { member, ceiling }, signing)
            }
            Self::SetSpareStake { stake, signing } => (Motion::SetSpareStake { stake }, signing),
            Self::SetTerm { seconds, signing } => (Motion::SetTerm { seconds }, signing),
            Self::SetQuota { member, clients, accounts, windows, holds, signing } => {
                (Motion::SetQuota { member, quota: Quota { clients, accounts, windows, holds } }, signing)
            }
            Self::AllowVersion { protocol_version: version, signing } => {
                (Motion::AllowVersion { version }, signing)
            }
            Self::SetBic { member, bic, signing, .. } => (Motion::SetBic { member, bic }, signing),
            Self::SetOverseer { overseer, signing, .. } => {
                (Motion::SetOverseer { overseer: overseer.read() }, signing)
            }
            Self::AddArchive { location, signing } => (Motion::AddArchive { location }, signing),
            Self::DropArchive { location, signing } => (Motion::DropArchive { location }, signing),
            Self::WaiveHistory { first, last, signing } => (Motion::WaiveHistory { first, last }, signing),
            Self::WaiveCheckpoints { before, signing } => (Motion::WaiveCheckpoints { before }, signing),
            Self::Remove { member, signing } => (Motion::Remove { member }, signing),
            Self::CancelJoin { member, signing } => (Motion::CancelJoin { member }, signing),
            Self::Evict { member, signing } => (Motion::Evict { member }, signing),
            Self::Acquit { member, signing } => (Motion::Acquit { member }, signing),
            Self::Close { call: Some(call), signing } => (Motion::EarlyClose { call }, signing),
            Self::Close { call: None, mut signing } => {
                signing.unstated = Some(Unstated::Call);
                let epoch = async |session: &Session| {
                    session.refresh().await?;
                    Ok(session.client.network().light_client().committee().epoch())
                };
                (Motion::EarlyClose { call: signing.network.session(epoch).await?.0 }, signing)
            }
            Self::Replace { governor, public_key: OfferedKey { key, proof }, signing } => {
                (Motion::ReplaceGovernor { governor, key, proof }, signing)
            }
        };
        signing.send(|id| Sender::Governor(GovernorId(id)), Operation::Approve(motion), output).await
    }
}

/// A bank's details, for one that has sent no application.
#[derive(clap::Args)]
#[group(requires_all = ["name", "operator_key"])]
pub struct Applicant {
    #[arg(long, requires = "node")]
    name: Option<String>,
    /// From `epochal keygen`
    #[arg(long, value_name = "PUBLIC_KEY")]
    operator_key: Option<OfferedKey>,
    /// From `epochal keygen --for applicant:OPERATOR_KEY`
    #[arg(long, value_name = "PUBLIC_KEY", group = "node", requires = "address")]
    node_key: Option<OfferedKey>,
    /// Where peers will reach its validator, as host:port
    #[arg(long, requires = "node_key")]
    address: Option<String>,
    /// It runs no node, and pays through other banks' nodes
    #[arg(long, group = "node", conflicts_with_all = ["address", "ceiling"])]
    no_node: bool,
}

impl From<Application> for Applicant {
    fn from(Application { name, operator_key, node_key, address, .. }: Application) -> Self {
        let (node_key, address) = (Some(node_key), Some(address));
        Self { name: Some(name), operator_key: Some(operator_key), node_key, address, no_node: false }
    }
}

impl Applicant {
    fn motion(self, ceiling: Option<Stake>) -> Option<Motion> {
        let (name, OfferedKey { key: operator_key, proof: operator_proof }) =
            (self.name?, self.operator_key?);
        if self.no_node {
            return Some(Motion::AdmitWithoutNode { name, operator_key, operator_proof });
        }
        let (OfferedKey { key: node_key, proof: node_proof }, address) = (self.node_key?, self.address?);
        Some(Motion::Admit { name, operator_key, operator_proof, node_key, node_proof, address, ceiling })
    }
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct RuleChangeArgs {
    /// At most half the trusting period
    #[arg(long, value_parser = parse_duration)]
    epoch_length: Option<Duration>,
    /// It may only grow, and must stay below the unbonding period
    #[arg(long, value_parser = parse_duration)]
    trusting_period: Option<Duration>,
    /// It may only grow, to a year at most
    #[arg(long, value_parser = parse_duration)]
    unbonding_period: Option<Duration>,
    /// The least that a member may ask for. Smaller seats stay
    #[arg(long)]
    min_stake: Option<Stake>,
    /// The quota of every member that `set-quota` has not given one of its own
    #[arg(long, value_name = "CLIENTS:ACCOUNTS:WINDOWS:HOLDS", value_parser = parse_quota)]
    quota: Option<Quota>,
}

impl From<RuleChangeArgs> for RuleChange {
    fn from(args: RuleChangeArgs) -> Self {
        Self {
            epoch_seconds: args.epoch_length.map(|span| span.as_secs()),
            trusting_seconds: args.trusting_period.map(|span| span.as_secs()),
            unbonding_seconds: args.unbonding_period.map(|span| span.as_secs()),
            min_stake: args.min_stake,
            quota: args.quota,
        }
    }
}

fn parse_quota(text: &str) -> Result<Quota> {
    match text.split(':').map(str::parse).collect::<Result<Vec<u64>, _>>()?[..] {
        [clients, accounts, windows, holds] => Ok(Quota { clients, accounts, windows, holds }),
        _ => bail!("write CLIENTS:ACCOUNTS:WINDOWS:HOLDS"),
    }
}

fn parse_role(text: &str) -> Result<KeyRole> {
    let roles = [KeyRole::Operator, KeyRole::Recovery];
    roles.into_iter().find(|role| role.to_string() == text).context("write `operator` or `recovery`")
}

fn list(motions: &[OpenMotion], output: Output) -> Result<()> {
    if motions.is_empty() {
        output.remark("No motion is open.");
    }
    for open in motions {
        let OpenMotion { number, motion, approved_by, needed, expires, .. } = open;
        let governors: Vec<_> = approved_by.iter().map(|governor| governor.0).collect();
        let text = format!(
            "motion {number}: {}\n  {} of {needed} approvals, by governors {governors:?}, until {}",
            output::motion(motion),
            governors.len(),
            date(*expires)
        );
        output.show(open, text)?;
    }
    Ok(())
}

impl Session {
    async fn open_motions(&self) -> Result<Vec<OpenMotion>> {
        let governance = self.node_status().await?.governance;
        Ok(governance.context("the node that answered has no ledger yet; ask another")?.motions)
    }

    /// The open motions, each with the text that the log has for its number. A governor approves a number on the
    /// strength of the text beside it, so that must not be a node's word.
    async fn proved_motions(&self) -> Result<Vec<OpenMotion>> {
        let mut motions = self.open_motions().await?;
        for open in &mut motions {
            let logged = self.motion_at(open.number).await?;
            ensure!(
                logged == open.motion,
                "a node lists motion {} falsely, for the log has another there: {logged}; ask another node",
                open.number
            );
            open.summary = logged.to_string();
        }
        Ok(motions)
    }

    /// The motion with this number, from its proved entry. That it is still open is only a node's word, which
    /// guards against a mistyped number and is not relied on.
    async fn motion(&self, number: Position) -> Result<Motion> {
        let is_open = self.open_motions().await?.iter().any(|open| open.number == number);
        if !is_open {
            bail!(
                "no motion with the number {number} is open; `epochal governor motions` lists those that are"
            );
        }
        self.motion_at(number).await
    }

    async fn motion_at(&self, number: Position) -> Result<Motion> {
        let entries = self.client.log(number, 1, self.timeout).await?;
        let entry = entries.first().filter(|entry| entry.position == number);
        match entry.and_then(|entry| entry.request()).map(|(request, _)| request.operation()) {
            Some(Operation::Approve(motion)) => Ok(motion),
            _ => bail!("a node lists motion {number}, but the log has no approval at that position"),
        }
    }
}
