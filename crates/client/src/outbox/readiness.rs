//! Whether the ledger has all of a sender's idempotency keys. Until it does, a key that it lacks may have paid, so none is taken.
//!
//! It does if the network began with protocol version 3 or later, and from no export. On any other, an [import](super::import)
//! says so by using the tag of a well-known key. An export carries that tag with the rest. Once true, the answer stays so, and
//! a folder keeps it in a file.

use std::path::Path;
use std::time::Duration;

use epochal_protocol::{Epoch, KeyTag, NetworkId, Outcome, Refusal, Sender, TAGS_FROM_VERSION, TagsKept};

use super::first::{long_ago, unasked};
use super::{Outbox, OutboxError, folder_in, tag_of};
use crate::durable::{read_if_any, replace_privately};
use crate::{Client, Error, Sequences, VerifiedReceipt};

/// The file by which a folder remembers it.
const READY: &str = "ready";

/// How the ledger has all of a sender's keys. Unless one of these is set, it has each one's tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Kept {
    /// Of some it has only [half](super::halves).
    pub halves: bool,
    /// Of some it may have only [the order](super::lookalikes).
    pub lookalikes: bool,
}

impl Kept {
    pub const WHOLE: Self = Self { halves: false, lookalikes: false };
    /// Each import's word is true by itself, so the one that asks least comes first.
    const ALL: [Self; 4] = [
        Self::WHOLE,
        Self { halves: true, lookalikes: false },
        Self { halves: false, lookalikes: true },
        Self { halves: true, lookalikes: true },
    ];

    fn words(self) -> &'static str {
        match (self.halves, self.lookalikes) {
            (false, false) => "whole",
            (true, false) => "halves",
            (false, true) => "lookalikes",
            (true, true) => "halves and lookalikes",
        }
    }

    /// What the file says. Release 0.4.0 left it empty, as a failing disk may, so the ledger is asked again about any other text.
    fn text(self) -> Vec<u8> {
        format!("{}\n", self.words()).into()
    }

    fn in_folder(folder: &Path) -> std::io::Result<Option<Self>> {
        let text = read_if_any(&folder.join(READY))?.unwrap_or_default();
        Ok(Self::ALL.into_iter().find(|kept| kept.text() == text))
    }

    /// That of the key whose use says so. No argument of a command can hold its zero byte.
    fn tag(self) -> KeyTag {
        match self {
            Self::WHOLE => tag_of("\0imported"),
            _ => tag_of(&format!("\0imported with {}", self.words())),
        }
    }
}

impl Client {
    /// Whether the ledger has had the tag of each of the sender's keys from the start, so that it needs no import.
    pub async fn has_always_kept_keys(&self, sender: Sender, timeout: Duration) -> Result<bool, Error> {
        Ok(!has_older_network(self.network().id(), sender)
            && (self.sequences_and_tags(sender, timeout).await?.1 == TagsKept::Always
                || began_with_tags(self, timeout).await))
    }
}

impl Outbox {
    /// Whether the sender's outbox under `folder` has learned that the ledger has the whole tag of each of its keys.
    pub fn knows_all_keys_are_kept(folder: &Path, network: NetworkId, sender: Sender) -> bool {
        Kept::in_folder(&folder_in(folder, network, sender)).is_ok_and(|kept| kept == Some(Kept::WHOLE))
    }

    /// Returns the sequences to sign a new key's request above. It fails unless the ledger has all of the sender's keys.
    ///
    /// They may be too low, as [`Client::sequences_to_try`] says. That costs a race, and the tag still lets the key pay only once.
    pub async fn catch_up(&self, client: &Client, timeout: Duration) -> Result<Sequences, OutboxError> {
        self.get_ready(client, timeout).await?;
        self.encrypt_some_plain_digests(timeout)?;
        Ok(client.sequences_to_try(self.sender, timeout).await?)
    }

    pub(super) async fn get_ready(&self, client: &Client, timeout: Duration) -> Result<(), OutboxError> {
        if self.check_is_ready().is_ok() {
            return Ok(());
        }
        let turn = tokio::time::timeout(timeout, self.asking.lock()).await;
        let _turn = turn.map_err(|_| super::unknown("another call is still asking the ledger"))?;
        if self.check_is_ready().is_ok() {
            return Ok(());
        }
        let kept = self.sequences_with_tags(client, timeout).await?.1;
        let has_older_network = has_older_network(self.network, self.sender);
        if kept == TagsKept::Always && !has_older_network {
            return self.write_ready(Kept::WHOLE, timeout);
        }
        if let Some(kept) = self.declared(client, timeout).await? {
            self.write_ready(kept, timeout)
        } else if !has_older_network && began_with_tags(client, timeout).await {
            // So no other folder need follow the checkpoints back.
            self.declare_all_imported(client, Kept::WHOLE, timeout).await?;
            self.write_ready(Kept::WHOLE, timeout)
        } else {
            Err(OutboxError::NeedsUpgrade(format!(
                "the ledger may lack keys that {0} used before protocol version 3 or before an export; run `epochal outbox \
                 import --sender {0}` once, with every outbox that it has used",
                self.sender
            )))
        }
    }

    /// What an import has declared, if any has ended.
    pub(super) async fn declared(
        &self,
        client: &Client,
        timeout: Duration,
    ) -> Result<Option<Kept>, OutboxError> {
        for kept in Kept::ALL {
            let question =
                self.send_void(client, kept.tag(), Some(long_ago()), timeout).await.map_err(unasked)?;
            if matches!(question.outcome(), Outcome::Repeated { .. }) {
                return Ok(Some(kept));
            }
        }
        Ok(None)
    }

    /// The sender's proved sequences. It fails if the ledger takes no tags.
    pub(super) async fn sequences_with_tags(
        &self,
        client: &Client,
        timeout: Duration,
    ) -> Result<(Sequences, TagsKept), OutboxError> {
        match client.sequences_and_tags(self.sender, timeout).await? {
            (_, TagsKept::NotYet) => Err(OutboxError::NeedsUpgrade(format!(
                "the ledger keeps keys only from protocol version {TAGS_FROM_VERSION} on; have the governors run `epochal \
                 governor allow-version {}`, and after the next close run `epochal outbox import`",
                epochal_protocol::VERSION
            ))),
            found => Ok(found),
        }
    }

    pub(super) async fn declare_all_imported(
        &self,
        client: &Client,
        kept: Kept,
        timeout: Duration,
    ) -> Result<VerifiedReceipt, OutboxError> {
        self.send_void(client, kept.tag(), None, timeout).await
    }

    pub(super) fn check_is_ready(&self) -> Result<Kept, OutboxError> {
        Kept::in_folder(&self.folder)?.ok_or_else(|| {
            OutboxError::InDoubt(
                "the outbox has yet to learn that the ledger has all keys; call `catch_up`".into(),
            )
        })
    }

    pub(super) fn write_ready(&self, kept: Kept, timeout: Duration) -> Result<(), OutboxError> {
        self.locked(timeout, || Ok(replace_privately(&self.folder.join(READY), &kept.text())?))
    }
}

/// Fails if the ledger has refused this request's tag, and so has not entered it.
pub(super) fn check_has_no_book(saved: &VerifiedReceipt) -> Result<(), OutboxError> {
    if *saved.outcome() != Outcome::Refused(Refusal::KeysMoved) {
        return Ok(());
    }
    Err(OutboxError::NeedsUpgrade(
        "the ledger takes no more of this client's keys, since its gateway has opened a key book; an old key now gives its \
         receipt only from its own outbox, so look there before you give its payment to the gateway"
            .into(),
    ))
}

/// An export numbers members and governors anew, so only a client has keys from before it.
fn has_older_network(network: NetworkId, sender: Sender) -> bool {
    network.predecessor().is_some() && matches!(sender, Sender::Client(_))
}

/// Whether the checkpoint of genesis says so. Nodes may have lost it, and an import is then the way on.
async fn began_with_tags(client: &Client, timeout: Duration) -> bool {
    let page = client.checkpoints(Epoch(0), timeout).await.unwrap_or_default();
    page.first().is_some_and(|genesis| genesis.checkpoint.next_version >= TAGS_FROM_VERSION.into())
}
