//! The options with which a command gives a home its cosigner.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use epochal_node::{Home, PairingFile};

use crate::owner;

/// Every command that pairs a home takes these.
#[derive(clap::Args)]
#[group(skip)]
pub struct PairingArgs {
    /// The pairing file from `epochal cosigner init`. A node needs a cosigner to vote
    #[arg(long, value_name = "FILE")]
    cosigner: Option<PathBuf>,
    /// Allow that cosigner to run on this machine, which must then never be restored from a snapshot or cloned
    #[arg(long)]
    cosigner_shares_machine: bool,
}

/// What those options ask for, once the file has been read.
pub struct Offered {
    file: Option<PairingFile>,
    shares_machine: bool,
}

impl PairingArgs {
    /// Reads the file, so that a wrong path is refused before the command has done anything.
    pub fn read(&self) -> Result<Offered> {
        let read = |path: &Path| owner::on_file(path, || PairingFile::read(path));
        Ok(Offered {
            file: self.cosigner.as_deref().map(read).transpose()?,
            shares_machine: self.cosigner_shares_machine,
        })
    }
}

impl Offered {
    /// Pairs the home, unless that would cost it another cosigner.
    pub fn pair(&self, home: &Home) -> Result<()> {
        if let Some((offered, held)) = self.file.as_ref().zip(home.pairing()?) {
            ensure!(
                offered.cosigner_key == held.cosigner_key,
                "{} has a cosigner already, at {}, which holds half of its voting key; if that one is lost for good, run \
                 `epochal cosigner pair` with --replace",
                home.path().display(),
                held.address
            );
        }
        self.replace(home)
    }

    /// Pairs the home, in place of any cosigner that it has, unless the network would lose its quorum for good.
    pub fn replace(&self, home: &Home) -> Result<()> {
        if let Some((offered, held)) = self.file.as_ref().zip(home.pairing()?) {
            ensure!(
                offered.cosigner_key == held.cosigner_key || !home.holds_indispensable_key()?,
                "the cosigner at {} holds half of a key that every quorum needs, so nothing would commit again without it. \
                 If it is lost for good, that is a disaster: move keys/ aside, run this again, and see docs/operate/disaster.md",
                held.address
            );
        }
        self.file.iter().try_for_each(|file| home.pair(file))?;
        if self.shares_machine {
            home.allow_cosigner_on_this_machine()?;
        }
        Ok(())
    }
}
