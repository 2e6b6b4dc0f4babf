//! `epochal genesis`: each bank makes its own keys, someone assembles the public files, and each bank checks
//! the result for itself. No secret leaves its machine.

mod assemble;
mod export_folder;
mod founder;
mod genesis_files;
mod install;
pub mod kept_files;

use anyhow::Result;

use self::assemble::AssembleArgs;
pub use self::export_folder::ExportFolder;
pub use self::founder::{FounderArgs, FounderFile, founder};
pub use self::genesis_files::GenesisFiles;
pub use self::install::InstallArgs;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// First, at each bank: make a home with its keys, and a public file to hand over
    Founder(FounderArgs),
    /// Then, by anyone: assemble genesis.json from the public files
    Assemble(AssembleArgs),
    /// Print what a genesis says, and its digest
    Digest(GenesisFiles),
    /// Last, at each bank: check the genesis against the agreed digest, and build the first state and a profile in the home
    Install(InstallArgs),
}

impl Command {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Founder(args) => args.run(output),
            Self::Assemble(args) => args.run(output),
            Self::Digest(files) => files.summarise(output)?.show(output),
            Self::Install(args) => args.run(output),
        }
    }
}
