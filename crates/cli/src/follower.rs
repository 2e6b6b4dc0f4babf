//! `epochal follower`.

use std::path::PathBuf;

use anyhow::Result;
use epochal_client::DecryptionKey;
use epochal_follower::{Config, Follower};
use epochal_node::LogFormat;
use serde_json::json;

use crate::output::Output;
use crate::profile::NetworkArgs;
use crate::session::Session;
use crate::{home, keygen};

#[derive(clap::Args)]
pub struct Args {
    /// Its database, its page and who may see that. The profile names the network, and needs no client or key
    #[arg(long, default_value = "follower.toml", value_name = "FILE")]
    config: PathBuf,
    /// Stop when standard input ends, so as not to outlive the process that started it
    #[arg(long)]
    stop_with_stdin: bool,
    #[command(flatten)]
    network: NetworkArgs,
}

impl Args {
    pub fn run(self, output: Output) -> Result<()> {
        crate::hangups::accept()?;
        let (config, profile) = (Config::read(&self.config)?, self.network.profile()?);
        let open = |path: &PathBuf| Ok(DecryptionKey::new(&keygen::read_file(path)?));
        let keys = config.decryption_keys.iter().map(open).collect::<Result<_>>()?;
        if self.stop_with_stdin {
            home::stop_with_stdin();
        }
        epochal_node::start_logging(if output.json { LogFormat::Json } else { LogFormat::Text });
        tokio::runtime::Runtime::new()?.block_on(async {
            let session = Session::open(profile, self.network.timeout).await?;
            let mut signalled = std::pin::pin!(epochal_node::stop_signal()?);
            let follower = tokio::select! {
                follower = Follower::open(config, session.client.clone(), keys) => follower?,
                () = &mut signalled => return session.close(Ok(())),
            };
            let url = follower.url();
            let page = url.map(|url| format!(" Its page is at {url}")).unwrap_or_default();
            output.show(
                json!({ "url": url }),
                format!("The follower is writing the log into PostgreSQL.{page}"),
            )?;
            follower.run(session.keep_saving(signalled)).await;
            session.close(Ok(()))
        })
    }
}
