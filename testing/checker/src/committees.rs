//! Promise 3: each committee is the one in the checkpoint before it, which the committee before that
//! signed, and no seat changes unless the log called for it.

use std::collections::BTreeMap;

use epochal_protocol::{Checkpoint, Content};

use crate::History;
use crate::members::Members;
use crate::violation::{Findings, found};

pub(crate) fn check<T>(history: &History<T>, findings: &mut Findings) {
    for (before, certified) in history.chain().zip(&history.checkpoints) {
        if let Err(why) = before.next_committee().and_then(|retiring| certified.clone().verify(&retiring)) {
            let epoch = before.epoch().next();
            found!(findings, WrongCommittee, "the checkpoint of epoch {epoch} is not its committee's: {why}");
        }
    }

    let digests: BTreeMap<_, _> =
        history.chain().map(|closed| (closed.epoch().next(), closed.digest())).collect();
    for export in &history.exports {
        if let Some((epoch, began)) = export.began
            && digests.get(&epoch).is_some_and(|digest| *digest != began)
        {
            let validator = export.validator;
            found!(
                findings,
                WrongCommittee,
                "validator {validator} began epoch {epoch} from another checkpoint"
            );
        }
    }

    let mut checkpoints = history.chain().skip(1);
    let (mut epoch, mut uncertified) = (history.genesis.epoch().next(), false);
    let mut members = Members::new(&history.genesis.next);
    for entry in history.log.entries() {
        let position = entry.position;
        if entry.epoch != epoch || uncertified {
            found!(
                findings,
                WrongCommittee,
                "no checkpoint seats epoch {} at position {position}",
                entry.epoch
            );
        }
        // A recovery needs the operators' approval, and a history records none.
        if matches!(entry.content, Content::DisasterRecovery) {
            found!(findings, WrongCommittee, "nobody approved the recovery at position {position}");
        }
        if let Content::Close { next, .. } = &entry.content {
            members.judge(next, |member, what| {
                found!(findings, WrongCommittee, "at the close of epoch {epoch}, member {member} {what}");
            });
            // The log's very last entry may be a close whose checkpoint was still being signed.
            let checkpoint = checkpoints.next();
            uncertified = checkpoint.is_none();
            let repeats =
                |c: &Checkpoint| (c.epoch(), c.ledger_head.position, &c.next) == (epoch, position, next);
            if !checkpoint.is_none_or(repeats) {
                found!(findings, WrongCommittee, "the checkpoint of epoch {epoch} is not that of its close");
            }
            epoch = epoch.next();
        }
        members.follow(&entry);
    }
    if let Some(closed) =
        checkpoints.find(|checkpoint| checkpoint.ledger_head.position.0 <= history.log.len())
    {
        found!(findings, WrongCommittee, "epoch {} has a checkpoint and no close", closed.epoch());
    }
}
