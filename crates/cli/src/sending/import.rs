//! `epochal outbox import`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use epochal_client::{Imported, OldFolders, Outbox, OutboxError, UsedTwice};
use epochal_protocol::Sender;

use super::SenderArgs;
use crate::exit::Unsettled;
use crate::output::Output;
use crate::profile;
use crate::session::Session;

#[derive(clap::Subcommand)]
pub enum OutboxCommand {
    /// Tell the ledger of a sender's old idempotency keys, once, so that every host may use keys. It pays nothing, and is safe
    /// to run again
    Import(ImportArgs),
}

#[derive(clap::Args)]
pub struct ImportArgs {
    /// Every other outbox that the sender has used, or a copy of it. A key that is left out can pay twice. The outbox beside the
    /// profile is always read
    #[arg(value_name = "FOLDER")]
    folders: Vec<PathBuf>,
    /// Whose keys: client:7, operator:2 or governor:0 [default: the profile's client]
    #[arg(long)]
    sender: Option<Sender>,
    /// Go on although no outbox has a request of the sender's, since it has never used a key. If it has, that can pay twice
    #[arg(long, conflicts_with = "folders")]
    no_old_keys: bool,
    /// Each other network of which these outboxes have keys is one from whose export this network descends
    #[arg(long)]
    earlier_networks: bool,
    #[command(flatten)]
    signing: SenderArgs,
}

impl OutboxCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        let Self::Import(args) = self;
        let draft = args.signing.void_of(args.sender)?;
        let import = async |session: &Session| {
            let profile =
                session.profile.as_deref().context("give the profile whose outbox to use, with --profile")?;
            let own = profile::outbox_beside(profile)?;
            let outbox = Outbox::new(&own, session.client.network().id(), draft.key.clone(), draft.sender);
            let folders = args.find_folders(&outbox, own, draft.sender).context("nothing was imported")?;
            match outbox.import(&session.client, &folders, session.timeout).await {
                Err(error @ OutboxError::NeedsUpgrade(_)) => Err(error).context("nothing was imported"),
                found => found.context(Unsettled::Incomplete),
            }
        };
        let found = args.signing.network.session(import).await?;
        output.show(&found, report(&found, draft.sender))
    }
}

impl ImportArgs {
    /// The import cannot be taken back, so it does not guess at a folder that seems to be the wrong one.
    fn find_folders(&self, outbox: &Outbox, own: PathBuf, sender: Sender) -> Result<OldFolders> {
        let mut found = OldFolders::default();
        let mut find = |folder: &PathBuf| {
            let real = folder.canonicalize().with_context(|| format!("cannot read {}", folder.display()))?;
            outbox
                .find_old_folders(&real, &mut found)
                .with_context(|| format!("cannot read {}", folder.display()))
        };
        let has_own = own.symlink_metadata().is_ok() && find(&own)?;
        for folder in &self.folders {
            ensure!(
                find(folder)?,
                "{} has no request of {sender}; give the outbox itself, which has a folder for each sender",
                folder.display()
            );
        }
        ensure!(
            has_own || self.no_old_keys || !self.folders.is_empty(),
            "{} has no request of {sender}; name each outbox that it has used or, if it has never used an idempotency key, \
             give --no-old-keys",
            own.display()
        );
        if let Some(folder) = found.doubtful.first() {
            ensure!(
                self.earlier_networks,
                "{} has old keys of another network; give --earlier-networks if this one descends from its export, and \
                 otherwise move that folder away",
                folder.display()
            );
        }
        found.earlier.append(&mut found.doubtful);
        for list in [&mut found.own, &mut found.earlier] {
            list.sort();
            list.dedup();
        }
        Ok(found)
    }
}

fn report(found: &Imported, sender: Sender) -> String {
    let mut lines = vec![format!("Every host of {sender} may now use idempotency keys.")];
    for (count, what) in [
        (found.settled, "Old keys that now give their receipt on every host"),
        (found.called_off, "Old keys that stay called off"),
        (found.unsettled, "Old requests that will never settle, and whose commands you may run again"),
        (
            found.unknown,
            "Old keys that stay unknown, since their receipt is of an earlier network or cannot be read",
        ),
        (found.done_before, "Old keys that an interrupted run had imported"),
    ] {
        lines.extend((count > 0).then(|| format!("{what}: {count}")));
    }
    for UsedTwice { idempotency_key, sequences: [first, other] } in &found.used_twice {
        lines.push(format!(
            "The key {idempotency_key:?} was USED TWICE, by sequences {first} and {other}. Read both receipts."
        ));
    }
    lines.join("\n")
}
