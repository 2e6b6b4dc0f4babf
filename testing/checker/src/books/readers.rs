//! Who must be able to read sealed details. The model takes it that genesis lists no encryption key.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{
    EncryptionKey, Entry, MemberId, Motion, Operation, Outcome, Overseer, Sealed, Sender,
};

#[derive(Default)]
pub struct Readers {
    /// The overseer that each motion has named, oldest first. Under version 2, only the last counts.
    overseers: Vec<Option<Overseer>>,
    /// Every key that each member has named, oldest first.
    named: BTreeMap<MemberId, Vec<EncryptionKey>>,
}

impl Readers {
    pub fn follow(&mut self, entry: &Entry, version: u32) {
        let Some((request, Outcome::Done)) = entry.request().filter(|(request, _)| request.version() > 1)
        else {
            return;
        };
        match (request.id().sender, request.operation()) {
            (Sender::Operator(member), Operation::SetEncryptionKey { key }) => {
                self.named.entry(member).or_default().push(key);
            }
            (_, Operation::Approve(Motion::SetOverseer { overseer })) => {
                if version < 3 {
                    self.overseers.clear();
                }
                self.overseers.push(overseer);
            }
            _ => {}
        }
    }

    /// Whether the recipients are just these banks and the overseer.
    pub fn are_named_by(&self, sealed: &Sealed, banks: [MemberId; 2]) -> bool {
        let recipients = BTreeSet::from_iter(sealed.recipients.iter().map(|recipient| recipient.key));
        let last_two = |bank| self.named.get(&bank).into_iter().flatten().rev().take(2).copied().collect();
        let mut parties: Vec<BTreeSet<_>> = banks.map(last_two).into();
        if let Some(Some(present)) = self.overseers.last() {
            let recent = self.overseers.iter().rev().take(2).flatten();
            parties.push(recent.filter(|it| it.name == present.name).map(|it| it.encryption_key).collect());
        }
        parties.iter().all(|keys| !keys.is_disjoint(&recipients))
            && recipients.is_subset(&parties.into_iter().flatten().collect())
    }
}
