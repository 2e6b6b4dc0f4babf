//! The evidence that this node owes the log. It is kept on disk, through every epoch and state sync, until the
//! committed ledger has no use for it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use epochal_ledger::{Directory, Skip};
use epochal_protocol::{Evidence, Operation, VotingKey};
use epochal_storage::Task;

use super::own_requests::OwnRequests;
use crate::context::Context;
use crate::outbox::Outbox;

/// One piece of verified evidence for each accused key.
#[derive(Debug, Default)]
pub(crate) struct Accusations {
    kept: BTreeMap<VotingKey, Box<Evidence>>,
    has_news: bool,
}

impl Accusations {
    /// Takes up what the disk holds.
    pub fn new(recovered: Vec<Evidence>) -> Self {
        let kept = recovered.into_iter().map(|evidence| (evidence.key, Box::new(evidence))).collect();
        Self { kept, has_news: true }
    }

    pub fn add(&mut self, evidence: Box<Evidence>, out: &mut Outbox) {
        if let Entry::Vacant(entry) = self.kept.entry(evidence.key) {
            out.store(Task::KeepEvidence(entry.insert(evidence).clone()));
            self.has_news = true;
            out.wake();
        }
    }

    /// If there is new evidence or the ledger `has_changed`, discards what is moot, and sees that the rest is on its way
    /// to the log. The node must have caught up, since a ledger finds evidence from a later epoch moot.
    pub fn press(
        &mut self,
        cx: &Context,
        directory: &mut Directory,
        has_changed: bool,
        own_requests: &mut OwnRequests,
        out: &mut Outbox,
    ) {
        if !std::mem::take(&mut self.has_news) && !has_changed {
            return;
        }
        self.kept.retain(|key, evidence| {
            let Some(request) = own_requests.signed(cx, &Operation::Accuse(evidence.clone())) else {
                return true;
            };
            let skip = directory.why_skipped(&request);
            if skip == Some(Skip::Moot) {
                out.store(Task::DiscardEvidence(*key));
                return false;
            }
            if skip.is_none() && !own_requests.contains(&request) {
                own_requests.add(request, cx.now, out);
            }
            true
        });
    }
}
