//! Promise 2: one entry at each position, and the same one everywhere.

use std::collections::HashMap;

use epochal_protocol::Position;
use epochal_protocol::log_tree::Frontier;

use crate::violation::{Findings, found};
use crate::{History, Stretch};

pub(crate) fn check<T>(history: &History<T>, findings: &mut Findings) {
    let mut ledger_heads = history.chain().skip(1).map(|checkpoint| checkpoint.ledger_head).peekable();
    let (mut tree, mut previous) = (Frontier::default(), Position(0));
    for entry in history.log.entries() {
        if entry.position != previous.next() {
            found!(findings, BrokenLog, "position {} follows position {previous}", entry.position);
        }
        previous = entry.position;
        if ledger_heads.peek().is_some() {
            tree.push(entry.hash(), |_, _| ());
        }
        if let Some(closed) = ledger_heads.next_if(|ledger_head| ledger_head.position.0 == tree.leaves())
            && closed.log_root != tree.root()
        {
            found!(findings, Fork, "the checkpoint of epoch {} certifies another log", closed.epoch);
        }
    }

    let mut digests = HashMap::new();
    for export in &history.exports {
        let differs = export.stretches.iter().find(|&&Stretch { first, last, digest }| {
            *digests.entry((first, last)).or_insert_with(|| history.log.digest(first, last)) != Some(digest)
        });
        if let Some(Stretch { first, last, .. }) = differs {
            let validator = export.validator;
            found!(findings, Fork, "validator {validator} has other entries between {first} and {last}");
        }
    }
}
