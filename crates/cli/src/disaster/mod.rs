//! `epochal disaster`: the steps of the runbook for a quorum that is lost for good.

mod amounts;
mod export;
mod left_behind;
mod papers;
mod survivor;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use epochal_client::{Client, Network, now};
use epochal_disaster::{
    Approval, CosignerLink, Plan, Recovery, ReportOptions, SignedReport, Tally, stand_down,
};
use epochal_keys::Location;
use epochal_node::{Home, StoppedNode};
use epochal_protocol::{Checkpoint, ENDORSED_FROM_VERSION, Hash, Position};
use serde_json::json;
use tokio::time::timeout;

use self::export::ExportArgs;
use self::papers::{Paper, read, read_plan, read_reports, write};
use self::survivor::SurvivorArgs;
use crate::output::{Output, date};
use crate::profile::NetworkArgs;
use crate::session::block_on;
use crate::{files, keygen};

const PLAN_DIGEST_HELP: &str =
    "The digest that your own check printed or, if your node is lost, that banks you trust have given you";
const NO_TRUST_FILE: &str = "No trust file was found, so see for yourself that no later epoch has begun than the one that this plan closes.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Erase a stopped node's voting keys for good, here and at its running cosigner, and then write down what it knows
    Report {
        /// The home of a stopped node
        #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
        home: PathBuf,
        /// Confirm that the keys are to be erased. The node votes no more until a checkpoint gives it a new one
        #[arg(long, required = true)]
        erase_voting_keys: bool,
        /// Report although a recovery has just seated this node, because that recovery has proved unworkable
        #[arg(long)]
        recover_again: bool,
        /// If this node's state is damaged, report its log from here on, for a survivor whose state lags [default: the last
        /// 100,000 entries]
        #[arg(long, value_name = "POSITION")]
        entries_from: Option<Position>,
        /// Where to write the report. It holds no secrets
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Vouch for a report that your own node has made with a new cosigner, offline. Never do so for a file that you were sent
    Vouch {
        report: PathBuf,
        /// The operator's secret key: a file, or a pkcs11: URI
        #[arg(long)]
        key: Location,
        /// Where to write the report with your signature. It may be the same file
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Make a recovery checkpoint that keeps all that may have been committed, and seats those who reported
    Plan {
        /// Every report, this node's own included
        #[arg(required = true, value_name = "REPORT")]
        reports: Vec<PathBuf>,
        #[command(flatten)]
        survivor: SurvivorArgs,
        /// Where to write the plan
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Work a plan out again from this node's own ledger, and print its digest
    Check {
        plan: PathBuf,
        #[command(flatten)]
        survivor: SurvivorArgs,
    },
    /// Approve a plan, offline. Do so only once your own validator has reported or is lost, and for one plan only
    ///
    /// It refuses a plan that leaves out a close that your trust file holds, or that an endpoint can prove.
    #[command(
        mut_arg("digest", |arg| arg.required(true).help(PLAN_DIGEST_HELP)),
        mut_arg("timeout", |arg| arg.default_value("2s"))
    )]
    Sign {
        plan: PathBuf,
        /// The operator's secret key: a file, or a pkcs11: URI
        #[arg(long)]
        key: Location,
        /// Where to write the approval
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        network: NetworkArgs,
    },
    /// Check a plan and its approvals, write the rest of the log, and trust the recovery checkpoint
    Adopt {
        plan: PathBuf,
        /// The approvals of operators with over two thirds of the stake
        #[arg(required = true, value_name = "APPROVAL")]
        approvals: Vec<PathBuf>,
        /// The digest that the members have agreed on
        #[arg(long)]
        digest: Hash,
        #[command(flatten)]
        survivor: SurvivorArgs,
    },
    /// If no plan can be made: write this node's last certified balances, from which to found a new network
    Export(ExportArgs),
}

impl Command {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Report { home, out, recover_again, entries_from, .. } => {
                report(&Home::at(home), ReportOptions { entries_from, recover_again }, &out, output)
            }
            Self::Vouch { report, key, out } => {
                let (report, key) = (read::<SignedReport>(&report)?, keygen::open(&key)?);
                let signed = report
                    .vouch(key.public(), |network, domain, message| key.sign(network, domain, message))?;
                write(&out, &signed)?;
                let node = signed.report.node_key;
                output.show(
                    json!({ "node_key": node }),
                    format!("Vouched for the report of node {node} with the key {}. Send this file in place of the other.", key.public()),
                )
            }
            Self::Plan { reports, survivor, out } => {
                let reports = read_reports(&reports)?;
                let recovery = survivor.work(|survivor| Ok(Recovery::draft(survivor, reports, now())?))?;
                write(&out, recovery.plan())?;
                show(&recovery, output)
            }
            Self::Check { plan, survivor } => {
                let plan = read(&plan)?;
                show(&survivor.work(|survivor| Ok(Recovery::check(survivor, plan, now())?))?, output)
            }
            Self::Sign { plan, key, out, mut network } => {
                let digest = network.digest.take().expect("it is required");
                let plan = read_plan(&plan, digest)?;
                match block_on(latest_known(&network))? {
                    Some(known) => check_is_not_overlooked(&plan, &known)?,
                    None => output.remark(NO_TRUST_FILE),
                }
                let checkpoint = plan.checkpoint;
                let key = keygen::open(&key)?;
                let sign = |network, domain, message: &[u8]| key.sign(network, domain, message);
                files::Json::APPROVAL.write(&out, &Approval::sign(&checkpoint, key.public(), sign)?)?;
                output.show(
                    json!({ "digest": digest }),
                    format!("Signed this plan with the key {}. It counts only if `disaster check` lists that key as an operator's.\n{}", key.public(), describe(&checkpoint)),
                )
            }
            Self::Export(args) => args.run(output),
            Self::Adopt { plan, approvals, digest, survivor } => {
                let approvals: Vec<Approval> =
                    approvals.iter().map(|path| files::read_json(path)).collect::<Result<_>>()?;
                adopt(read_plan(&plan, digest)?, &approvals, &survivor, output)?;
                output.show(
                    json!({ "digest": digest }),
                    "Adopted. Start the node, and give its clients the digest.",
                )
            }
        }
    }
}

fn report(home: &Home, options: ReportOptions, out: &Path, output: Output) -> Result<()> {
    files::check_replaceable(out, SignedReport::kind_and_format().0)?;
    let StoppedNode { store, recovered, trust, lock: _lock } = home.open_stopped()?;
    let mut cosigner = home.reach_cosigner()?;
    let link = CosignerLink {
        pairing: cosigner.pairing(),
        exchange: &mut |request| cosigner.ask(request).map_err(|error| error.to_string()),
    };
    let signed = stand_down(
        &store,
        recovered,
        trust.latest(),
        (&home.node_key()?, link),
        options,
        now(),
        &mut epochal_node::rng(),
    )?;
    write(out, &signed)?;
    let report = &signed.report;
    if let Some((first, last)) = report.entries.first().zip(report.entries.last()) {
        output.remark(format_args!(
            "This node has no whole state, so it reports the entries from {} to {}.",
            first.position, last.position
        ));
    }
    if report.erased.is_empty() {
        output.remark("This node is no witness, since it cannot show all that its validator has signed.");
        output.remark("If its cosigner is new, it keeps its seat only once its operator has run `epochal disaster vouch` on this report.");
    }
    if report.checkpoint.checkpoint.next_version < ENDORSED_FROM_VERSION {
        output.remark("If the network has moved to protocol version 4 since this node's last checkpoint, its operator must run `epochal disaster vouch` on this report.");
    }
    let (node, epoch, position) =
        (report.node_key, report.checkpoint.checkpoint.epoch().next(), report.position);
    output.show(
        json!({ "node_key": node, "epoch": epoch, "position": position, "erased": report.erased, "offer": report.offer }),
        format!(
            "Node {node} has erased {} voting key(s).\nIt stands at position {position}, in epoch {epoch}, \
             with {} block(s) above that.",
            report.erased.len(),
            report.blocks.len(),
        ),
    )
}

/// The trust anchor is set first. A node that is started after a crash in between then merely lags, and catches up.
fn adopt(plan: Plan, approvals: &[Approval], args: &SurvivorArgs, output: Output) -> Result<()> {
    let home = Home::at(&args.home);
    args.work(|survivor| {
        if survivor.has_adopted(&plan)? && home.trusted()?.checkpoint == plan.checkpoint {
            return Ok(());
        }
        let store = survivor.store;
        let recovery = Recovery::check(survivor, plan, now())?;
        for key in approvals.iter().map(|approval| approval.operator_key) {
            if recovery.members().iter().all(|member| member.operator_key != key) {
                output.remark(format_args!(
                    "The approval by {key} does not count, since that is no member's present operator key."
                ));
            }
        }
        let approved = recovery.approve(approvals)?;
        home.trust(&approved.anchor())?;
        Ok(approved.write(store)?)
    })
}

/// The latest checkpoint that the operator's trust file holds, or that an endpoint proves from there. It writes nothing.
async fn latest_known(network: &NetworkArgs) -> Result<Option<Checkpoint>> {
    let profile = network.profile()?;
    // The profile may already name the plan's digest, which the trust file does not list yet.
    let saved = profile.saved_trust(None)?;
    let (endpoints, options) = (profile.endpoints.clone(), profile.options()?);
    let trust = match (saved, profile.digest) {
        (Some(saved), _) => saved,
        (None, Some(digest)) if !endpoints.is_empty() => {
            match timeout(network.timeout, Network::find_checkpoint(digest, &endpoints, &options)).await {
                Ok(Ok(found)) => found,
                _ => return Ok(None),
            }
        }
        _ => return Ok(None),
    };
    if endpoints.is_empty() {
        return Ok(Some(trust.latest().clone()));
    }
    let client = Client::new(Network::new(trust), endpoints, options);
    // After a true disaster nobody answers.
    let _ = client.refresh(network.timeout).await;
    Ok(Some(client.network().light_client().latest().clone()))
}

/// A plan can leave out a close only if some of its witnesses lie.
fn check_is_not_overlooked(plan: &Plan, known: &Checkpoint) -> Result<()> {
    ensure!(
        !plan.overlooks(known),
        "the plan leaves out this checkpoint, whose committee may be going on with the log:\n{}\n\
         Do not sign this plan. Have that committee's members report, and draft another",
        describe(known)
    );
    Ok(())
}

fn show(recovery: &Recovery, output: Output) -> Result<()> {
    let checkpoint = &recovery.plan().checkpoint;
    let mut lines = vec![describe(checkpoint)];
    lines.extend(recovery.tallies().iter().map(describe_tally));
    let unvouched = BTreeSet::from_iter(recovery.tallies().iter().flat_map(|tally| &tally.unvouched));
    lines.extend(unvouched.iter().map(|member| {
        format!("unvouched   member {member}, whose report does not count; if that bank made it, have its operator run `disaster vouch`, and draft again")
    }));
    lines.extend(
        recovery
            .members()
            .iter()
            .map(|member| format!("operator    of member {} has the key {}", member.id, member.operator_key)),
    );
    let head = checkpoint.ledger_head;
    let unseated: Vec<_> = recovery
        .members()
        .iter()
        .filter(|member| member.left_at == Some((head.epoch, head.position)))
        .collect();
    lines.extend(unseated.iter().map(|member| format!("unseated    member {}, {}", member.id, member.name)));
    let unseated: Vec<_> = unseated.iter().map(|member| member.id).collect();
    output.show(
        json!({ "digest": checkpoint.digest(), "epoch": head.epoch, "position": head.position,
                "committee": checkpoint.next, "unseated": unseated, "tallies": recovery.tallies() }),
        lines.join("\n"),
    )
}

fn describe(checkpoint: &Checkpoint) -> String {
    let head = checkpoint.ledger_head;
    let mut lines = vec![
        format!("checkpoint  {}", checkpoint.digest()),
        format!(
            "            closes epoch {} at position {}, as of {}",
            head.epoch,
            head.position,
            date(head.time)
        ),
    ];
    lines.extend(checkpoint.next.iter().map(|seat| {
        format!("seat        member {}, with stake {}, at {}", seat.member, seat.stake, seat.address)
    }));
    lines.join("\n")
}

fn describe_tally(tally: &Tally) -> String {
    let Tally { epoch, witnessed, total, .. } = tally;
    let margin = tally.margin().expect("no plan is made with too few witnesses");
    format!(
        "witnesses   {witnessed} of the stake of {total} in epoch {epoch}; the reports suffice unless those of over {margin} of it are false"
    )
}
