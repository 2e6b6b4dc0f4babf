//! A node's home: making one, and running it.

use std::io;
use std::net::SocketAddr;
use std::path::{self, PathBuf};

use anyhow::Result;
use epochal_node::{ApiTls, Config, Home};
use rustix::process::{Signal, getpid, kill_process};

/// What goes into a new home's `config.toml`.
#[derive(clap::Args)]
#[command(next_help_heading = "A new home's config.toml")]
#[group(skip)]
pub struct ConfigArgs {
    /// Where to listen for other nodes
    #[arg(long, default_value = "0.0.0.0:7100", value_name = "IP:PORT")]
    peer_listen: SocketAddr,
    /// Where to listen for clients
    #[arg(long, default_value = "0.0.0.0:7200", value_name = "IP:PORT")]
    api_listen: SocketAddr,
    /// Where to serve metrics, health and the console. Keep it off public networks
    #[arg(long, value_name = "IP:PORT")]
    admin_listen: Option<SocketAddr>,
    /// The client API's PEM certificate chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// Its PEM key
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Serve clients with no TLS and no credentials. Only for trying things out
    #[arg(long, conflicts_with = "tls_certificate")]
    localnet: bool,
}

impl ConfigArgs {
    pub fn config(&self) -> Result<Config> {
        let mut config = Config::new(self.peer_listen, self.api_listen);
        (config.admin_listen, config.localnet) = (self.admin_listen, self.localnet);
        if let (Some(certificate), Some(key)) = (&self.tls_certificate, &self.tls_key) {
            config.api_tls =
                Some(ApiTls { certificate: path::absolute(certificate)?, key: path::absolute(key)? });
        }
        Ok(config)
    }
}

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's folder. `epochal genesis install` prepares a founder's, and `epochal join` fills a new or empty one
    #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
    pub home: PathBuf,
    /// Stop when standard input ends, so as not to outlive the process that started it
    #[arg(long)]
    pub stop_with_stdin: bool,
}

impl NodeArgs {
    pub fn run(self) -> Result<()> {
        if self.stop_with_stdin {
            std::thread::spawn(|| {
                let _ = io::copy(&mut io::stdin(), &mut io::sink());
                kill_process(getpid(), Signal::TERM)
            });
        }
        Ok(epochal_node::run(&Home::at(self.home))?)
    }
}
