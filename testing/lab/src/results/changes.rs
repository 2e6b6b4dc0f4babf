//! The joins, leaves and changes of stake that were asked for and never took effect.
//!
//! The ledger may postpone a change, so this breaks no promise. But a run that was meant to measure a
//! handover has then measured something else, so one that lacks a newcomer fails.

use std::collections::BTreeMap;
use std::fmt;

use epochal_protocol::{Checkpoint, PublicKey};
use serde::Serialize;

use crate::records::{History, Mark};

#[derive(Debug, Serialize)]
pub struct Unmet {
    pub at_ms: i64,
    pub action: String,
    pub validator: u32,
    pub stake: u64,
    /// How many epochs closed afterwards without it.
    pub closes: usize,
}

impl Unmet {
    /// Whether a newcomer went without the seat that it asked for.
    pub fn is_join(&self) -> bool {
        self.action == "join"
    }
}

pub fn unmet(marks: &[Mark], node_keys: &[PublicKey], history: &History) -> Vec<Unmet> {
    let chain: Vec<_> = history.chain().collect();
    let (mut unmet, mut latest) = (Vec::new(), BTreeMap::new());
    for Mark { at_ms, action, validators, stake } in marks {
        let Some(stake) = *stake else { continue };
        let is_later = |closed: &&&Checkpoint| history.micros(closed.ledger_head.time) >= at_ms * 1000;
        let closes = chain[1..].iter().filter(is_later).count();
        for &validator in validators {
            // The sitting committee may already be as was asked, unless a close could still bring another change.
            let is_repeat = latest.insert(validator, stake) == Some(stake);
            let committees = &chain[chain.len() - closes - usize::from(closes == 0 || is_repeat)..];
            let grants = |committee: &&Checkpoint| {
                let seat = committee.next.iter().find(|seat| seat.node_key == node_keys[validator as usize]);
                seat.map_or(0, |seat| seat.stake.0) == stake
            };
            if !committees.iter().any(grants) {
                unmet.push(Unmet { at_ms: *at_ms, action: action.clone(), validator, stake, closes });
            }
        }
    }
    unmet
}

impl fmt::Display for Unmet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { at_ms, action, validator, closes, .. } = self;
        write!(f, "`{action} {validator}` at {:.1} s never took effect: ", *at_ms as f64 / 1e3)?;
        match closes {
            0 => f.write_str("no epoch closed after it."),
            _ => f.write_str("it was postponed, replaced or refused."),
        }
    }
}
