//! `epochal outbox`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use epochal_client::{Imported, OldFolders, Outbox, OutboxError, UsedTwice};
use epochal_keys::Location;
use epochal_protocol::Sender;
use serde_json::json;

use super::SenderArgs;
use crate::exit::Unsettled;
use crate::output::Output;
use crate::session::Session;
use crate::{keygen, profile};

#[derive(clap::Subcommand)]
pub enum OutboxCommand {
    /// Tell the ledger of a sender's old idempotency keys, once, so that every host may use keys. It pays nothing, and is safe
    /// to run again
    Import(ImportArgs),
    /// After a sender's signing key has been replaced, let the new one compare the sealed details of earlier idempotency keys.
    /// It sends nothing, and is safe to run again
    Rekey(RekeyArgs),
}

#[derive(clap::Args)]
pub struct RekeyArgs {
    /// The key that was replaced: a file, or a pkcs11: URI
    #[arg(long, value_name = "KEY")]
    old_key: Location,
    /// The outbox [default: the one beside the profile]
    #[arg(value_name = "FOLDER")]
    folder: Option<PathBuf>,
    #[command(flatten)]
    signing: SenderArgs,
}

#[derive(clap::Args)]
pub struct ImportArgs {
    /// Every other outbox that the sender has used, or a copy of it. A key that is left out may stay unknown. The outbox beside the
    /// profile is always read
    #[arg(value_name = "FOLDER")]
    folders: Vec<PathBuf>,
    /// Whose keys: client:7, operator:2 or governor:0 [default: the profile's client]
    #[arg(long)]
    sender: Option<Sender>,
    /// Go on although no outbox has a request of the sender's, since it has never used a key
    #[arg(long, conflicts_with = "folders")]
    no_old_keys: bool,
    /// Each other network of which these outboxes have keys is one from whose export this network descends
    #[arg(long)]
    earlier_networks: bool,
    /// Go on although the history of up to this many sequences is waived. A key of theirs that no outbox has can pay twice
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    give_up: u64,
    /// No outbox of release 0.2.0 is left out, so the payments that none has had no key. That spares each later payment a round
    /// trip. If one is left out, its keys can pay twice
    #[arg(long)]
    all_outboxes: bool,
    #[command(flatten)]
    signing: SenderArgs,
}

impl OutboxCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Import(args) => args.run(output).await,
            Self::Rekey(args) => args.run(output).await,
        }
    }
}

impl RekeyArgs {
    async fn run(self, output: Output) -> Result<()> {
        let (draft, old) = (self.signing.void_of(None)?, keygen::open(&self.old_key)?);
        ensure!(
            old.public() != draft.key.public(),
            "--old-key is the present key; give the one that it replaced"
        );
        let rekey = async |session: &Session| {
            let folder = self.folder.clone().map_or_else(|| own_outbox(session), Ok)?;
            ensure!(folder.is_dir(), "{} is no outbox", folder.display());
            let outbox = Outbox::new(&folder, session.client.network().id(), draft.key.clone(), draft.sender);
            Ok(outbox.rekey(&old, session.timeout)?)
        };
        let changed = self.signing.network.session(rekey).await?;
        output.show(
            json!({ "rekeyed": changed }),
            format!("Idempotency keys with details that were rekeyed: {changed}"),
        )
    }
}

fn own_outbox(session: &Session) -> Result<PathBuf> {
    profile::outbox_beside(
        session.profile.as_deref().context("give the profile whose outbox to use, with --profile")?,
    )
}

impl ImportArgs {
    async fn run(self, output: Output) -> Result<()> {
        let draft = self.signing.void_of(self.sender)?;
        let import = async |session: &Session| {
            let own = own_outbox(session)?;
            let outbox = Outbox::new(&own, session.client.network().id(), draft.key.clone(), draft.sender);
            let folders = self.find_folders(&outbox, own, draft.sender).context("nothing was imported")?;
            match outbox.import(&session.client, &folders, session.timeout).await {
                Err(error @ OutboxError::NeedsUpgrade(_)) => Err(error).context("the import cannot end"),
                found => found.context(Unsettled::Incomplete),
            }
        };
        let found = self.signing.network.session(import).await?;
        output.show(&found, report(&found, draft.sender))
    }

    /// The import cannot be taken back, so it does not guess at a folder that seems to be the wrong one.
    fn find_folders(&self, outbox: &Outbox, own: PathBuf, sender: Sender) -> Result<OldFolders> {
        let mut found = OldFolders {
            give_up: self.give_up,
            has_all_outboxes: self.all_outboxes,
            ..OldFolders::default()
        };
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
        (found.left_out, "Old keys that no outbox had, and that were found in the log"),
        (
            found.lookalikes,
            "Payments that no outbox had, and that make a key with the very same order unknown",
        ),
        (
            found.unread,
            "Sequences whose history is missing, and whose keys can pay again unless an outbox had them",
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
