//! `epochal evidence`. Checking it takes no network and no trust.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use epochal_protocol::{Conflict, Equivocation, Evidence, NetworkId, codec};
use serde_json::json;

use crate::files;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check two votes, two blocks or two checkpoints, and name who signed both
    Verify {
        /// In hexadecimal: a conflict that a command saved or a node logged, or the `accuse` field of an
        /// entry in `epochal log --json`
        file: PathBuf,
        /// The network's id, which `epochal trust show` prints
        #[arg(long, value_name = "ID")]
        network: NetworkId,
    },
}

impl Command {
    pub fn run(self, output: Output) -> Result<()> {
        let Self::Verify { file, network } = self;
        let bytes = hex::decode(files::read_text(&file)?.trim()).context("evidence is in hexadecimal")?;
        let verified = match (codec::decode(&bytes), codec::decode(&bytes)) {
            (Ok(evidence), _) => verify_equivocation(&evidence, network, output),
            (_, Ok(conflict)) => verify_conflict(conflict, network, output),
            _ => bail!("{} holds neither an offence nor a conflict", file.display()),
        };
        verified.context("the evidence does NOT hold")
    }
}

pub fn save_conflict(conflict: &Conflict, folder: &Path) -> Result<PathBuf> {
    let path = folder.join(format!("conflict-{:.8}.evidence", conflict.rival.checkpoint.digest()));
    let written = epochal_durable::write(&path, hex::encode(codec::encode(conflict)).as_bytes());
    written
        .with_context(|| format!("trust has met a conflict, but cannot write it to {}", path.display()))?;
    Ok(path)
}

fn verify_equivocation(evidence: &Evidence, network: NetworkId, output: Output) -> Result<()> {
    evidence.verify(network)?;
    let equivocation = match evidence.equivocation {
        Equivocation::TwoVotes(..) => "two votes",
        Equivocation::TwoBlocks(_) => "two blocks",
        Equivocation::TwoCheckpoints(..) => "two checkpoints",
    };
    let (key, epoch) = (evidence.key, evidence.epoch());
    output.show(
        json!({ "offence": equivocation, "epoch": epoch, "voting_key": key }),
        format!(
            "The evidence holds: in epoch {epoch}, {equivocation} were signed with the voting key {}",
            key.bls
        ),
    )
}

fn verify_conflict(
    Conflict { parent, ours, rival }: Conflict,
    network: NetworkId,
    output: Output,
) -> Result<()> {
    ensure!(parent.network == network, "it is of another network");
    ensure!(ours.checkpoint != rival.checkpoint, "the two checkpoints are the same");
    let committee = parent.next_committee()?;
    let (ours, rival) = (ours.verify(&committee)?, rival.verify(&committee)?);
    let signed_ours: BTreeSet<_> = ours.quorum.signers().collect();
    let both = rival.quorum.signers().filter(|seat| signed_ours.contains(seat));
    let members: Vec<_> = both.map(|seat| committee[seat].member.0).collect();
    let (epoch, seated_by) = (committee.epoch(), parent.digest());
    output.show(
        json!({ "offence": "two certified checkpoints", "epoch": epoch, "seated_by": seated_by, "members": members }),
        format!(
            "The evidence holds, if {seated_by} is a true checkpoint: the committee that it seated certified two \
             for epoch {epoch}.\nThe keys of members {members:?} signed both."
        ),
    )
}
