//! Who must be able to read sealed details. The model takes it that genesis lists no encryption key.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{EncryptionKey, Entry, MemberId, Motion, Operation, Outcome, Sealed, Sender};

#[derive(Default)]
pub struct Readers {
    overseer: Option<EncryptionKey>,
    /// Every key that each member has named, oldest first.
    named: BTreeMap<MemberId, Vec<EncryptionKey>>,
}

impl Readers {
    pub fn follow(&mut self, entry: &Entry) {
        let Some((request, Outcome::Done)) = entry.request().filter(|(request, _)| request.version() > 1)
        else {
            return;
        };
        match (request.id().sender, request.operation()) {
            (Sender::Operator(member), Operation::SetEncryptionKey { key }) => {
                self.named.entry(member).or_default().push(key);
            }
            (_, Operation::Approve(Motion::SetOverseer { overseer })) => {
                self.overseer = overseer.map(|overseer| overseer.encryption_key);
            }
            _ => {}
        }
    }

    /// Whether the recipients are just these banks and the overseer.
    pub fn are_named_by(&self, sealed: &Sealed, banks: [MemberId; 2]) -> bool {
        let recipients = BTreeSet::from_iter(sealed.recipients.iter().map(|recipient| recipient.key));
        let last_two = |bank| self.named.get(&bank).into_iter().flatten().rev().take(2).copied().collect();
        let mut parties: Vec<BTreeSet<_>> = banks.map(last_two).into();
        parties.extend(self.overseer.map(|key| BTreeSet::from([key])));
        parties.iter().all(|keys| !keys.is_disjoint(&recipients))
            && recipients.is_subset(&parties.into_iter().flatten().collect())
    }
}
