//! The `whisper` attack: a validator answers the roll call to only a few others, and never says `close`.
//!
//! Those who heard the answer withhold their own `close` until it is on the log. The attacker picks the validators
//! whose votes are in the fewest QCs, since those are the slowest, and may never lead.

use std::collections::BTreeMap;

use epochal_protocol::{Committee, PublicKey, Qc};

/// One in this many validators hears the answer.
const AUDIENCE: usize = 8;

/// How many QCs each validator has been seen to sign.
#[derive(Default)]
pub(crate) struct Signers(BTreeMap<PublicKey, u64>);

impl Signers {
    pub fn count(&mut self, committee: &Committee, qc: &Qc) {
        for seat in qc.quorum.signers().filter_map(|seat| committee.seats().get(usize::from(seat.0))) {
            *self.0.entry(seat.node_key).or_default() += 1;
        }
    }

    /// Those of these validators who are to hear the answer.
    pub fn audience(&self, mut validators: Vec<PublicKey>) -> Vec<PublicKey> {
        validators.sort_by_key(|validator| self.0.get(validator).copied());
        validators.truncate(validators.len().div_ceil(AUDIENCE));
        validators
    }
}
