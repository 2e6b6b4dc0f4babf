//! `epochal-lab`: real validators, open-loop load, faults, and a verdict. `docs/internals/lab.md` is the guide.
//!
//! A run on one machine is a split run with one host. [`host`] takes a host through a run from start to
//! finish, and is the place to start reading; [`results`] judges what the hosts recorded.

mod access;
mod administration;
mod certificate;
mod clock;
mod coordinator;
mod director;
mod export;
mod fleet;
mod founding_key;
mod governance;
mod homes;
mod host;
mod layout;
mod load;
mod lying;
mod meter;
mod observers;
mod options;
mod plan;
mod probe;
mod process;
mod proxy;
mod records;
mod results;
mod round_trips;
mod rude;
mod scrape;
mod settlement;
mod slow_syncs;
mod spool;
mod trace;
mod tracer;
mod unfinished;
mod workload;

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use epochal_node::{CosignerHome, Home};
use epochal_protocol::Time;

use crate::layout::{HostName, Layout};
use crate::options::{Machine, Scenario};
use crate::plan::Plan;
use crate::records::Gathered;
use crate::unfinished::Unfinished;
use crate::workload::Workload;

/// Clients would refuse a genesis that is much older.
const STALEST_START: Duration = Duration::from_secs(24 * 60 * 60);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measures Epochal under load and faults, and checks its promises
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Makes a whole run on this machine
    Run {
        /// The first port used: two for the lab, then four for each validator [default: any that are free]
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
        port: Option<u16>,
        /// Leaves out transfers.csv and reads.csv, which are large
        #[arg(long)]
        brief: bool,
        #[command(flatten)]
        machine: Machine,
        #[command(flatten)]
        scenario: Scenario,
    },
    /// Runs one host's share of a run that is split over several machines
    Host {
        #[command(flatten)]
        split: Split,
        #[command(flatten)]
        machine: Machine,
        #[command(flatten)]
        scenario: Scenario,
    },
    /// Checks and reports a split run, on the host that gathered its records
    Merge {
        /// That host's --out
        #[arg(value_name = "DIR")]
        records: PathBuf,
        /// Where the results go [default: beside the records]
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
        /// Leaves out transfers.csv and reads.csv, which are large
        #[arg(long)]
        brief: bool,
    },
    /// Runs a node that lies when it is told to
    #[command(hide = true)]
    Liar {
        #[arg(long)]
        home: PathBuf,
        /// Its cosigner's folder, from which it takes the other halves of its keys
        #[arg(long)]
        cosigner: PathBuf,
    },
    /// Becomes a command that dies when the lab does
    #[command(hide = true)]
    Tied {
        parent: i32,
        #[arg(last = true)]
        command: Vec<OsString>,
    },
}

#[derive(Args)]
struct Split {
    /// The hosts over which validators are dealt in turn. Sites are dealt in turn too, unless given
    #[arg(long, required = true, value_delimiter = ',', value_name = "NAME[@SITE],...")]
    hosts: Vec<HostName>,
    /// Hosts that run no validator and offer all the load [default: --hosts share the load]
    #[arg(long, value_delimiter = ',', value_name = "NAME[@SITE],...")]
    load_hosts: Vec<HostName>,
    /// This host's place in --hosts and then --load-hosts, from 0
    #[arg(long)]
    index: usize,
    /// The clock starts then, or as soon after as every host is ready
    #[arg(long, value_name = "UNIX_SECONDS", requires = "seed")]
    start_at: u32,
    /// The first port used: two for each host, then four for each validator
    #[arg(long, default_value_t = 10_000)]
    port: u16,
    /// If this host was cut short in this run, carries on from its validators' homes
    #[arg(long)]
    resume: bool,
}

fn main() -> ExitCode {
    match Command::parse().run() {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("epochal-lab: {error:#}");
            ExitCode::from(2)
        }
    }
}

impl Command {
    /// Whether the run passed.
    fn run(self) -> Result<bool> {
        match self {
            Self::Run { port, brief, machine, mut scenario } => {
                scenario.count_sites();
                let now = clock::wall_time();
                let seed = *scenario.seed.get_or_insert(now.0 % 1_000_000_000);
                let workload = Workload::new(&scenario, seed, |_| true)?;
                let layout = Layout::local(workload.everyone(), scenario.sites, port)?;
                let plan = Plan::new(scenario, workload, layout, now, now)?;
                let unfinished = Unfinished::new(&machine.out, plan.conditions());
                unfinished.close(host::run(plan, 0, &machine, false, &unfinished).and_then(|records| {
                    unfinished.enter("checking");
                    // They are open, and no `merge` will need them.
                    for name in [records::LOG, records::OFFERS] {
                        std::fs::remove_file(machine.out.join(name))?;
                    }
                    results::judge(records.context("the only host gathers")?, &machine.out, brief)
                }))
            }
            Self::Host { split, machine, mut scenario } => {
                scenario.count_sites();
                let Split { hosts, load_hosts, index, start_at, port, resume } = split;
                let loaders = layout::loaders(&hosts, &load_hosts);
                let is_ours = |client| layout::host_of_client(&loaders, client) == index;
                let workload = Workload::new(&scenario, scenario.seed.unwrap_or_default(), is_ours)?;
                let layout = Layout::split(&hosts, &load_hosts, workload.everyone(), scenario.sites, port)?;
                if let Some(sites) = scenario.distances().sites() {
                    let is_listed = layout.hosts.iter().all(|host| host.site < Some(sites));
                    ensure!(is_listed, "--round-trips has only the sites below {sites}");
                }
                ensure!(index < layout.hosts.len(), "--index must be below {}", layout.hosts.len());
                // Validators must be ready before the start, and no block can be older than genesis.
                let start = Time(u64::from(start_at) * 1_000_000);
                ensure!(
                    resume || clock::wall_time() < start + STALEST_START,
                    "--start-at is over a day ago. The network is founded at that time too, so give about the present"
                );
                let founded = Time(start.0.saturating_sub(host::SETUP_LIMIT.as_micros() as u64));
                let plan = Plan::new(scenario, workload, layout, founded, start)?;
                let unfinished = Unfinished::new(&machine.out, plan.conditions());
                unfinished.close(host::run(plan, index, &machine, resume, &unfinished).and_then(|records| {
                    if let Some(records) = records {
                        records.save(&machine.out)?;
                        eprintln!("the records are here; next: epochal-lab merge {}", machine.out.display());
                    }
                    Ok(true)
                }))
            }
            Self::Merge { records, out, brief } => {
                results::judge(Gathered::load(&records)?, &out.unwrap_or(records), brief)
            }
            Self::Liar { home, cosigner } => {
                lying::run(&Home::at(home), &CosignerHome::at(cosigner)).map(|()| true)
            }
            Self::Tied { parent, command } => match process::become_tied(parent, &command)? {},
        }
    }
}
