//! `epochal standby`: a second site, which follows as an observer until it is promoted.
//!
//! The two sites share no key, no record and no cosigner. A promotion is an ordinary change of node key that the operator has
//! signed ahead. The standby votes only with a voting key that it makes itself, from the close that seats that key. So
//! nothing here has to know whether the first site is alive.

mod papers;
mod preparing;
mod promoting;

use anyhow::Result;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// At the second site: make its home, and a public file for your operator
    Init(preparing::InitArgs),
    /// With the operator key: sign the papers that admit the standby now, and promote it later
    Sign(preparing::SignArgs),
    /// At the first site: let the standby follow the ledger, and write its invitation for `epochal join`
    Admit(preparing::AdmitArgs),
    /// At the second site: fail unless a promotion would work now. It changes nothing
    Check(promoting::Args),
    /// At the second site: take over the bank's seat, and wait until this node votes. Running it again does no harm
    Promote(promoting::Args),
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Init(args) => args.run(output),
            Self::Sign(args) => args.run(output),
            Self::Admit(args) => args.run(output).await,
            Self::Check(args) => args.check(output).await,
            Self::Promote(args) => args.promote(output).await,
        }
    }
}
