//! `epochal gateway`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use epochal_client::DecryptionKey;
use epochal_gateway::{Config, Identity, Server};
use serde_json::json;

use crate::output::{self, Output};
use crate::profile::{NetworkArgs, Profile};
use crate::session::Session;
use crate::{home, keygen};

#[derive(clap::Args)]
pub struct Args {
    /// Its listener, store and callers. The profile names the network, and the client and key that sign
    #[arg(long, default_value = "gateway.toml", value_name = "FILE")]
    config: PathBuf,
    /// Print the OpenAPI description of its API, and stop
    #[arg(long)]
    openapi: bool,
    /// Stop when standard input ends, so as not to outlive the process that started it
    #[arg(long)]
    stop_with_stdin: bool,
    #[command(flatten)]
    network: NetworkArgs,
}

impl Args {
    pub fn run(self, output: Output) -> Result<()> {
        if self.openapi {
            return output::print(epochal_gateway::openapi().trim_end());
        }
        crate::hangups::accept()?;
        let (config, profile) = (Config::read(&self.config)?, self.network.profile()?);
        let open = |path: &PathBuf| Ok(DecryptionKey::new(&keygen::read_file(path)?));
        let identity = Identity {
            client: profile.client.context("the profile must name the `client` that the gateway signs as")?,
            key: keygen::open(&profile.key()?.context("the profile must name the client's `key`")?)?,
            decryption_keys: config.decryption_keys.iter().map(open).collect::<Result<_>>()?,
        };
        if identity.decryption_keys.is_empty() {
            output.remark(
                "With no `decryption_keys`, the gateway can read no sealed details and no ISO 20022 message.",
            );
        }
        if self.stop_with_stdin {
            home::stop_with_stdin();
        }
        epochal_node::start_logging(if output.json {
            epochal_node::LogFormat::Json
        } else {
            epochal_node::LogFormat::Text
        });
        tokio::runtime::Runtime::new()?.block_on(self.serve(config, profile, identity, output))
    }

    async fn serve(
        &self,
        config: Config,
        profile: Profile,
        identity: Identity,
        output: Output,
    ) -> Result<()> {
        let session = Session::open(profile, self.network.timeout).await?;
        // Whoever finds the port open may send the signal at once, so it is caught before that.
        let mut signalled = std::pin::pin!(epochal_node::stop_signal()?);
        let server = tokio::select! {
            server = Server::open(config, session.client.clone(), identity) => server?,
            () = &mut signalled => return session.close(Ok(())),
        };
        let url = server.url();
        output.show(
            json!({ "url": url, "admin_url": server.admin_url() }),
            format!("The gateway listens at {url}"),
        )?;
        let result = server.run(session.keep_saving(signalled)).await;
        session.close(result)
    }
}
