//! `epochal cosigner`, which makes, runs and pairs a validator's second machine, and `epochal migrate`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use epochal_node::{CosignerHome, Home, PairingFile};
use epochal_protocol::is_address;
use serde_json::json;

use crate::output::Output;
use crate::pairing::PairingArgs;
use crate::{home, owner};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The cosigner's folder, which `epochal cosigner init` made
    #[arg(long, value_name = "DIR", required = true)]
    home: Option<PathBuf>,
    /// Stop when standard input ends, so as not to outlive the process that started it
    #[arg(long)]
    stop_with_stdin: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// On the second machine: make a cosigner's folder, and a pairing file to carry to its node
    Init(InitArgs),
    /// On the node's machine: give a stopped node its cosigner
    #[command(mut_arg("cosigner", |arg| arg.required(true)))]
    Pair {
        /// The node's folder
        #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
        home: PathBuf,
        #[command(flatten)]
        pairing: PairingArgs,
        /// Give up the cosigner that it has, and so its voting key. It votes again after the next roll call
        #[arg(long)]
        replace: bool,
    },
}

#[derive(clap::Args)]
struct InitArgs {
    /// A new folder for the cosigner. Never back it up
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// Where its node will reach it, as host:port
    #[arg(long)]
    address: String,
    /// Where to listen for that node [default: 0.0.0.0, or `[::]` for an IPv6 address, with the port of --address]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where to serve metrics and health. Keep it off public networks
    #[arg(long, value_name = "IP:PORT")]
    admin_listen: Option<SocketAddr>,
    /// Where to write the pairing file. It holds a secret
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Args {
    pub fn run(self, output: Output) -> Result<()> {
        match self.command {
            None => {
                crate::hangups::accept()?;
                if self.stop_with_stdin {
                    home::stop_with_stdin();
                }
                let cosigner = CosignerHome::at(self.home.expect("it is required"));
                let format = cosigner.config()?.log_format;
                home::end_log(cosigner.run(), format)
            }
            Some(Command::Init(args)) => args.run(output),
            Some(Command::Pair { home, pairing, replace }) => {
                let (home, offered) = (Home::at(home), pairing.read()?);
                if replace { offered.replace(&home) } else { offered.pair(&home) }?;
                let PairingFile { address, cosigner_key, .. } = home.pairing()?.expect("it was just written");
                output.show(
                    json!({ "address": address, "cosigner_key": cosigner_key }),
                    format!(
                        "Paired with the cosigner at {address}. Delete the pairing file on both machines."
                    ),
                )
            }
        }
    }
}

impl InitArgs {
    fn run(self, output: Output) -> Result<()> {
        let Self { home, address, out, .. } = self;
        let port =
            address.rsplit_once(':').and_then(|(_, port)| port.parse().ok()).filter(|_| is_address(&address));
        let port: u16 = port.with_context(|| format!("`{address}` is not an address; write host:port"))?;
        ensure!(!owner::on_file(&out, || out.exists()), "{} exists already; name a new file", out.display());
        let (listen, cosigner) = (
            self.listen.unwrap_or((home::any_address_for(Some(&address)), port).into()),
            CosignerHome::at(&home),
        );
        let file = cosigner.create(&address, listen, self.admin_listen)?;
        let unusable = || format!("nothing can pair with {}; empty it, and run this again", home.display());
        owner::on_file(&out, || file.write(&out)).with_context(unusable)?;
        output.show(
            json!({ "address": address, "cosigner_key": file.cosigner_key }),
            format!(
                "Start it with `epochal cosigner --home {}`. Carry {} to the node's machine, as you would a secret key.",
                home.display(),
                out.display()
            ),
        )
    }
}

#[derive(clap::Args)]
#[command(after_help = "\
Stop every validator, migrate each, and start them all. The cosigner must be running, and new. Migrate only the home that \
last ran, never a copy of it. It is safe to run this again.")]
pub struct MigrateArgs {
    /// The home of a stopped node
    #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
    home: PathBuf,
    #[command(flatten)]
    pairing: PairingArgs,
    /// This home was moved here after its node last ran, and no other copy of it has been or will be migrated
    #[arg(long)]
    moved: bool,
}

impl MigrateArgs {
    pub fn run(self, output: Output) -> Result<()> {
        let home = Home::at(self.home);
        self.pairing.read()?.pair(&home)?;
        let migrated = home.migrate(self.moved, || home.reach_cosigner())?;
        let text = match migrated {
            true => {
                "Migrated. The voting key is under the cosigner, and is split at the next close. Start the node."
            }
            false => "This home needs no migration. Start the node.",
        };
        output.show(json!({ "migrated": migrated }), text)
    }
}
