//! `epochal bank`: a bank's cosigner, node and gateways, from one file. `docs/operate/deploying.md` is the guide.
//!
//! Each *step* compares the [file](mod@file) with what is on this machine or on the ledger, does what it can, and says what it waits for.
//! It needs no list of what it has done, so it may be run any number of times, and killed at any point. The machines tell one another
//! what they must through [papers].

mod cosigner;
mod enrolment;
mod file;
mod gateway;
mod node;
mod papers;
mod report;
mod running;
mod signing;

use std::path::PathBuf;

use anyhow::{Context, Result};
use epochal_keys::Location;

use self::file::{Bank, Part};
use self::report::Report;
use crate::output::{self, Output};
use crate::{files, keygen};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create whatever these parts lack, as far as that can be done now, and say what they wait for
    #[command(after_help = "It can be run any number of times, and exits 0 while it waits.")]
    Apply {
        #[command(flatten)]
        parts: Parts,
        /// Sign with the operator key at once, in place of writing to-sign.json: a file, or a pkcs11: URI
        #[arg(long, value_name = "KEY")]
        operator_key: Option<Location>,
    },
    /// Keep applying the file, and run each of these parts as soon as it is ready
    Run {
        #[command(flatten)]
        parts: Parts,
        /// Stop when standard input ends, so as not to outlive the process that started it
        #[arg(long)]
        stop_with_stdin: bool,
    },
    /// On the offline machine: sign what to-sign.json asks of the operator key
    Sign(signing::Args),
    /// Print a paper that a part on this machine has written, as a container with no shell must
    Show {
        /// Its name, such as application.json
        paper: String,
        #[command(flatten)]
        file: FileArg,
    },
}

#[derive(clap::Args)]
pub struct FileArg {
    /// The file that describes the bank
    #[arg(long, env = "EPOCHAL_BANK", default_value = "bank.toml", value_name = "FILE")]
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct Parts {
    /// The parts that are on this machine [default: all three]
    #[arg(value_name = "PART")]
    parts: Vec<Part>,
    #[command(flatten)]
    file: FileArg,
}

impl Parts {
    fn read(self) -> Result<(Bank, Vec<Part>)> {
        let bank = Bank::read(&self.file.file)?;
        let parts = Part::ALL.into_iter().filter(|part| self.parts.is_empty() || self.parts.contains(part));
        let parts = Vec::from_iter(parts);
        bank.check_machine(&parts).map(|()| (bank, parts))
    }
}

impl Command {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Apply { parts, operator_key } => {
                let ((bank, parts), mut report) = (parts.read()?, Report::default());
                let operator_key = operator_key.as_ref().map(keygen::open).transpose()?;
                let has_gateway = parts.contains(&Part::Gateway);
                // The node reads the gateway's paper, the gateway then reads the node's, and at last it reads its enrolment.
                let prepare_gateway = |report: &mut Report| {
                    let waiting = report.waiting.len();
                    gateway::apply(&bank, report).map(|()| report.waiting.truncate(waiting))
                };
                if has_gateway {
                    prepare_gateway(&mut report)?;
                }
                if parts.contains(&Part::Cosigner) {
                    cosigner::apply(&bank, &mut report)?;
                }
                if parts.contains(&Part::Node) {
                    node::apply(&bank, output, &mut report)?;
                }
                if has_gateway {
                    prepare_gateway(&mut report)?;
                    enrolment::apply(&bank, operator_key.as_ref(), &mut report)?;
                    gateway::apply(&bank, &mut report)?;
                }
                output.show(&report, &report)
            }
            Self::Run { parts, stop_with_stdin } => {
                if stop_with_stdin {
                    crate::home::stop_with_stdin();
                }
                let (bank, parts) = parts.read()?;
                running::run(&bank, &parts, output)
            }
            Self::Sign(args) => args.run(output),
            Self::Show { paper, file } => {
                let bank = Bank::read(&file.file)?;
                let part = papers::author_of(&paper).with_context(|| format!("no part writes `{paper}`"))?;
                let text = files::read(&bank.home(part).join(&paper));
                output::print_bytes(&text.context("it has not been written on this machine so far")?)
            }
        }
    }
}
