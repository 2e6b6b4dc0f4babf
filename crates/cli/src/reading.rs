//! `epochal log`.

use std::path::PathBuf;

use anyhow::Result;
use epochal_protocol::{AccountId, Position};
use serde_json::json;

use crate::audit;
use crate::output::{Output, entry_line, has_reader};
use crate::profile::NetworkArgs;
use crate::session::Session;

#[derive(clap::Args)]
pub struct LogArgs {
    /// The first position
    #[arg(long, default_value = "1", value_name = "POSITION")]
    from: Position,
    /// Stop after this many entries
    #[arg(long, value_name = "COUNT")]
    limit: Option<u64>,
    /// Go on printing entries as they commit
    #[arg(long, short)]
    follow: bool,
    /// Print nothing, and write the whole log with its certificates here, for `epochal audit --log`
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "limit", "follow"])]
    export: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArgs,
}

impl LogArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let Some(path) = &self.export else {
            return self.network.session(async |session| self.print(session, output).await).await;
        };
        let position = self.network.session(async |session| audit::export(session, path).await).await?;
        output.show(
            json!({ "file": path, "position": position }),
            format!("Wrote {position} entries to {}", path.display()),
        )
    }

    async fn print(&self, session: &Session, output: Output) -> Result<()> {
        let Session { client, timeout, .. } = session;
        let mut next = self.from.max(Position(1));
        let mut last = Position((next.0 - 1).saturating_add(self.limit.unwrap_or(u64::MAX)));
        if !self.follow {
            last = last.min(client.balance(AccountId(0), *timeout).await?.position);
        }
        while next <= last && has_reader() {
            let entries = if self.follow {
                client.follow(next).next().await?
            } else {
                client.log(next, 0, *timeout).await?
            };
            let shown = entries.iter().take_while(|entry| entry.position <= last);
            session.learn_units(output, || shown.clone().map(entry_line).for_each(drop)).await;
            session.save_page(self.follow)?;
            for entry in shown {
                output.show(entry, entry_line(entry))?;
            }
            next.0 += entries.len() as u64;
        }
        Ok(())
    }
}
