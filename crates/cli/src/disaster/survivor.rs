//! The home on which a step of a recovery works.

use std::path::PathBuf;

use anyhow::Result;
use epochal_disaster::Survivor;
use epochal_node::{Home, StoppedNode};

#[derive(clap::Args)]
#[group(skip)]
pub struct SurvivorArgs {
    /// The home of a stopped node that has reported
    #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
    pub home: PathBuf,
}

impl SurvivorArgs {
    /// Does some work on the node's store, with its home locked.
    pub fn work<T>(&self, work: impl FnOnce(Survivor) -> Result<T>) -> Result<T> {
        let home = Home::at(&self.home);
        let StoppedNode { store, recovered, lock: _lock, .. } = home.open_stopped()?;
        work(Survivor { store: &store, recovered, node_key: home.node_key()?.public() })
    }
}
