//! `epochal disaster`: the steps of the runbook for a quorum that is lost for good.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_client::now;
use epochal_disaster::{
    Approval, Loss, Plan, Recovery, ReportOptions, SignedReport, Survivor, Tally, stand_down,
};
use epochal_keys::Location;
use epochal_node::{Home, StoppedNode};
use epochal_protocol::{Checkpoint, Hash, Position, codec};
use serde_json::json;

use crate::output::{Output, date};
use crate::{files, keygen};

/// Each file is one of these, and then the encoding of its value.
const REPORT_MAGIC: &[u8] = b"epochal report 1\n";
const PLAN_MAGIC: &[u8] = b"epochal plan 1\n";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Erase a stopped node's voting keys, for good, and then write down what it knows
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
    Sign {
        plan: PathBuf,
        /// The digest that your own check printed or, if your node is lost, that banks you trust have given you
        #[arg(long)]
        digest: Hash,
        /// The operator's secret key: a file, or a pkcs11: URI
        #[arg(long)]
        key: Location,
        /// Where to write the approval
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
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
}

#[derive(clap::Args)]
#[group(skip)]
pub struct SurvivorArgs {
    /// The home of a stopped node that has reported
    #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
    home: PathBuf,
    /// Go on even if too few have survived to rule out the loss of saved transfers
    #[arg(long)]
    accept_loss: bool,
}

impl Command {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Report { home, out, recover_again, entries_from, .. } => {
                report(&Home::at(home), ReportOptions { entries_from, recover_again }, &out, output)
            }
            Self::Plan { reports, survivor, out } => {
                let reports = reports.iter().map(|path| read(path, REPORT_MAGIC, "report"));
                let reports: Vec<SignedReport> = reports.collect::<Result<_>>()?;
                let recovery =
                    survivor.work(|survivor, loss| Ok(Recovery::draft(survivor, reports, now(), loss)?))?;
                write(&out, PLAN_MAGIC, recovery.plan())?;
                show(&recovery, output)
            }
            Self::Check { plan, survivor } => {
                let plan = read(&plan, PLAN_MAGIC, "plan")?;
                show(
                    &survivor.work(|survivor, loss| Ok(Recovery::check(survivor, plan, now(), loss)?))?,
                    output,
                )
            }
            Self::Sign { plan, digest, key, out } => {
                let checkpoint = read_plan(&plan, digest)?.checkpoint;
                let key = keygen::open(&key)?;
                let sign = |network, domain, message: &[u8]| key.sign(network, domain, message);
                files::Json::APPROVAL.write(&out, &Approval::sign(&checkpoint, key.public(), sign)?)?;
                output.show(
                    json!({ "digest": digest }),
                    format!("Approved this plan.\n{}", describe(&checkpoint)),
                )
            }
            Self::Adopt { plan, approvals, digest, survivor } => {
                let approvals: Vec<Approval> =
                    approvals.iter().map(|path| files::read_json(path)).collect::<Result<_>>()?;
                adopt(read_plan(&plan, digest)?, &approvals, &survivor)?;
                output.show(
                    json!({ "digest": digest }),
                    "Adopted. Start the node, and give its clients the digest.",
                )
            }
        }
    }
}

impl SurvivorArgs {
    /// Does some work on the node's store, with its home locked.
    fn work<T>(&self, work: impl FnOnce(Survivor, Loss) -> Result<T>) -> Result<T> {
        let home = Home::at(&self.home);
        let StoppedNode { store, recovered, lock: _lock, .. } = home.open_stopped()?;
        let survivor = Survivor { store: &store, recovered, node_key: home.node_key()?.public() };
        work(survivor, if self.accept_loss { Loss::Accepted } else { Loss::Refused })
    }
}

fn report(home: &Home, options: ReportOptions, out: &Path, output: Output) -> Result<()> {
    files::check_replaceable(out, REPORT_MAGIC)?;
    let StoppedNode { store, recovered, trust, lock: _lock } = home.open_stopped()?;
    let signed =
        stand_down(&store, recovered, trust.latest(), &home.node_key()?, options, now(), &mut keygen::rng())?;
    write(out, REPORT_MAGIC, &signed)?;
    let report = &signed.report;
    if let Some((first, last)) = report.entries.first().zip(report.entries.last()) {
        output.remark(format_args!(
            "This node has no whole state, so it reports the entries from {} to {}.",
            first.position, last.position
        ));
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
fn adopt(plan: Plan, approvals: &[Approval], args: &SurvivorArgs) -> Result<()> {
    let home = Home::at(&args.home);
    args.work(|survivor, loss| {
        if survivor.has_adopted(&plan)? && home.trusted()?.checkpoint == plan.checkpoint {
            return Ok(());
        }
        let (store, signing, node_key) =
            (survivor.store, survivor.recovered.signing.clone(), survivor.node_key);
        let approved = Recovery::check(survivor, plan, now(), loss)?.approve(approvals)?;
        signing.map(|signing| approved.fall_back(store, signing, node_key)).transpose()?;
        home.trust(&approved.anchor())?;
        Ok(approved.write(store)?)
    })
}

fn read_plan(path: &Path, digest: Hash) -> Result<Plan> {
    let plan: Plan = read(path, PLAN_MAGIC, "plan")?;
    ensure!(
        plan.checkpoint.digest() == digest,
        "{} is another plan than the one with that digest",
        path.display()
    );
    Ok(plan)
}

fn read<T: BorshDeserialize>(path: &Path, magic: &[u8], command: &str) -> Result<T> {
    let bytes = files::read(path)?;
    let foreign = || format!("{} is not from `epochal disaster {command}`", path.display());
    codec::decode(bytes.strip_prefix(magic).with_context(foreign)?).with_context(foreign)
}

fn write(path: &Path, magic: &[u8], value: &impl BorshSerialize) -> Result<()> {
    files::write_bytes(path, magic, &codec::encode(value))
}

fn show(recovery: &Recovery, output: Output) -> Result<()> {
    let checkpoint = &recovery.plan().checkpoint;
    let mut lines = vec![describe(checkpoint)];
    lines.extend(recovery.tallies().iter().map(describe_tally));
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
    let verdict = match tally.margin() {
        Some(margin) => format!("the reports suffice unless those of over {margin} of it are false"),
        None => "that is too few, so SAVED TRANSFERS MAY BE LOST".into(),
    };
    format!("witnesses   {witnessed} of the stake of {total} in epoch {epoch}; {verdict}")
}
