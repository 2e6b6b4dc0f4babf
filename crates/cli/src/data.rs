//! `epochal verify`, `backup` and `restore`.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use epochal_node::Home;
use epochal_protocol::{Hash, LedgerHead, Position};
use epochal_storage::{BACKUP_LIST, Trusted, Verdict, verify_archive};
use serde_json::json;

use crate::output::Output;

const PROGRESS_PERIOD: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(
    after_help = "With --home alone, checks its data; the node must be stopped. With --archive or --backup, checks that. Add --home \
                  to hold an archive against what its node has pruned, or to look for what a backup leaves to its archives."
)]
pub struct VerifyArgs {
    /// A node's home
    #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR", required_unless_present_any = ["archive", "backup"])]
    home: Option<PathBuf>,
    /// A folder, or s3://bucket/prefix with the usual AWS_* variables [default: the home's]
    #[arg(long, value_name = "LOCATION", num_args = 0..=1)]
    archive: Option<Option<String>>,
    /// What `epochal backup` wrote. With --archive too, that is checked as well, and must hold its pruned segments
    #[arg(long, value_name = "DIR")]
    backup: Option<PathBuf>,
    /// The digest of a checkpoint, from a source that you trust [default: the one the home trusts]
    #[arg(long, required_unless_present = "home")]
    digest: Option<Hash>,
}

impl VerifyArgs {
    pub fn run(self, output: Output) -> Result<()> {
        let (home, is_for_archive) = (self.home.map(Home::at), self.archive.is_some());
        let must_have_home = || home.as_ref().context("name the node's home with --home");
        let trusted = match self.digest {
            Some(digest) => Trusted::Digest(digest),
            None => must_have_home()?.trusted_for_verifying()?,
        };
        if !is_for_archive && self.backup.is_none() {
            return report(must_have_home()?.verify(trusted)?, false, output);
        }
        let is_for_both = is_for_archive && self.backup.is_some();
        let mut location = self.archive.flatten();
        let is_backup = |location: &mut String| Path::new(location).join(BACKUP_LIST).exists();
        let backup = self.backup.or_else(|| location.take_if(is_backup).map(PathBuf::from));
        let mut archives = home.as_ref().map(Home::archives_to_read).transpose()?.unwrap_or_default();
        if let Some(location) = location {
            ensure!(
                !home.as_ref().map_or(Ok(false), |home| home.is_ambiguous(&location))?,
                "{location} is at one endpoint in the home's `s3` table and at another by the environment; give --archive with no \
                 location to check the home's, or name the other in that table first"
            );
            archives.archive = Some(Home::archive_at(&location)?);
        }
        if let Some(backup) = &backup
            && !is_for_both
        {
            return report(Home::verify_backup(backup, archives, trusted)?, false, output);
        }
        let archive = archives.archive.clone().context("the home has no archive; say where it is")?;
        let verdict = match (backup, home) {
            (Some(backup), _) => {
                let mut verdict = Home::verify_backup(&backup, archives, trusted.clone())?;
                let problems = Home::verify_archive(&backup, archive, trusted)
                    .context("cannot check the archive")?
                    .problems;
                verdict.problems.extend(problems.iter().map(|problem| format!("in the archive: {problem}")));
                verdict
            }
            (None, Some(home)) if home.data().is_dir() => {
                Home::verify_archive(&home.data(), archive, trusted)?
            }
            (None, _) => verify_archive(archive, trusted)?,
        };
        report(verdict, true, output)
    }
}

fn report(verdict: Verdict, has_read_archive: bool, output: Output) -> Result<()> {
    let Verdict { mut problems, checkpoints, proved, unproved, pruned, state } = verdict;
    if problems.is_empty() && proved.is_empty() && !unproved.is_empty() {
        problems.push(format!(
            "nothing vouches for any entry here; give --digest of epoch {}, or else copy it again after the next close",
            checkpoints.0
        ));
    }
    let [proved, unproved] = [proved, unproved].map(|ranges| {
        Vec::from_iter(ranges.into_iter().map(|Range { start, end }| (start, Position(end.0 - 1))))
    });
    let list = |ranges: &[(Position, Position)]| {
        let each: Vec<_> = ranges.iter().map(|(first, last)| format!("{first} to {last}")).collect();
        if each.is_empty() { "none".into() } else { each.join(", ") }
    };
    let mut lines = vec![
        format!("checkpoints  epochs {} to {}", checkpoints.0, checkpoints.1),
        format!("proved       positions {}", list(&proved)),
    ];
    if !unproved.is_empty() {
        lines.push(format!("unproved     positions {}; nothing here vouches for them", list(&unproved)));
    }
    let advice = if has_read_archive { "" } else { "; check them with --archive" };
    lines.extend((pruned > 0).then(|| format!("pruned       {pruned} segments{advice}")));
    lines.extend(
        state.map(|position| format!("state        matches the certified root at position {position}")),
    );
    if state.is_none() && !has_read_archive && problems.is_empty() {
        lines.push("state        unproved; no certificate of a current committee vouches for it".into());
    }
    lines.extend(problems.iter().map(|problem| format!("PROBLEM      {problem}")));
    let shown = output.show(
        json!({ "checkpoints": checkpoints, "proved": proved, "unproved": unproved, "pruned": pruned,
                "state": state, "problems": problems }),
        lines.join("\n"),
    );
    ensure!(problems.is_empty(), "found {} problem(s)", problems.len());
    shown
}

#[derive(clap::Args)]
pub struct BackupArgs {
    /// A node's home. The node may be running
    #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
    home: PathBuf,
    /// A new or empty folder
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    /// Succeed although the node lacks some of its history, which the backup then lacks too
    #[arg(long)]
    allow_gaps: bool,
}

impl BackupArgs {
    pub fn run(self, output: Output) -> Result<()> {
        copied("Backed up", Home::at(self.home).backup(&self.to, self.allow_gaps, progress(output))?, output)
    }
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The home of a stopped node, whose `data` folder is empty or gone
    #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
    home: PathBuf,
    /// What `epochal backup` wrote
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
}

impl RestoreArgs {
    pub fn run(self, output: Output) -> Result<()> {
        copied("Restored", Home::at(self.home).restore(&self.from, progress(output))?, output)
    }
}

fn progress(output: Output) -> impl FnMut(u64) {
    let (mut total, mut told) = (0, Instant::now());
    move |bytes| {
        total += bytes;
        if told.elapsed() >= PROGRESS_PERIOD {
            told = Instant::now();
            output.remark(format_args!("{} MiB copied", total >> 20));
        }
    }
}

fn copied(verb: &str, LedgerHead { epoch, position, .. }: LedgerHead, output: Output) -> Result<()> {
    output.show(
        json!({ "epoch": epoch, "position": position }),
        format!("{verb} to position {position}, in epoch {epoch}. The copy matches the logged state root."),
    )
}
