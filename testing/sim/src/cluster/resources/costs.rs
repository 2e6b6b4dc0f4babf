//! The processor time that each piece of work takes.
//!
//! The sources are two measurements of real nodes on an AMD EPYC with AVX-512 IFMA, at commit ce2520c. Both are
//! reproduced in `journal/059-a-simulator-that-sees-load.md`:
//!
//! - **Profile**: each thread's time by component, for each transfer under load and for each block when idle.
//! - **Parts**: single components, timed alone on one core.

use std::time::Duration;

use epochal_protocol::meter::Usage;
use epochal_replica::{Action, Event};

const fn ns(nanoseconds: u64) -> Duration {
    Duration::from_nanos(nanoseconds)
}

const fn us(microseconds: u64) -> Duration {
    Duration::from_micros(microseconds)
}

/// The table of costs. Each field names the figure that it comes from.
#[derive(Clone, Debug)]
pub struct Costs {
    /// One BLS verification. Profile, "BLS verify": 2.2 to 2.5 ms for a confirmed block, which takes two.
    pub bls_verify: Duration,
    /// One BLS signature. Profile, "BLS sign": 0.25 to 0.27 ms for a confirmed block, which takes two.
    pub bls_sign: Duration,
    /// One Ed25519 verification, by the size of its batch. Parts, "Signatures".
    pub ed25519_verify: [(usize, Duration); 6],
    /// For each request. Profile, "rules, reads and writes" and "commit, flush".
    pub execute: Duration,
    /// For each entry. Profile, "state root", and the log tree as journal 067 measured it.
    pub update_trees: Duration,
    /// For each request. Profile, "workers": rebuilding a block is 0.4 µs of it.
    pub parse_payload: Duration,
    /// For each request that a leader takes for a block. This is an estimate, and was not timed.
    pub screen: Duration,
    /// For each request that is encoded into a block or a batch. Journal 067, "encode".
    pub build_payload: Duration,
    /// For each KiB of a payload that is erasure coded. This too is an estimate.
    pub erasure_code_kib: Duration,
    /// One Merkle proof. Profile, "receipts, read proofs": 1.9 to 3.2 µs at the node that was called.
    pub proof: Duration,
    /// For each call, on the ordering thread. Profile, "admission, holding": 5.5 µs, of which forwarding is 1.6.
    pub admit_call: Duration,
    /// For each further request in that call's batch. Journal 2761.
    pub admit_batched: Duration,
    /// One turn of the ordering thread. This and the next two are fitted to "the rest" of the profile: 0.66 ms for
    /// an idle block, and 0.7 to 1.2 µs for a transfer under load.
    pub turn: Duration,
    /// Each event that a turn takes in, and each action that it gives out.
    pub event: Duration,
    /// What any thread pays for the system call and the cold caches when it wakes after a millisecond or more.
    pub cold_wake: Duration,
    /// Sending or receiving one message. Profile, "peers": 0.5 to 0.7 ms for an idle block, wakes included.
    pub message: Duration,
    /// For each KiB sent or received. Profile, "peers": 0.75 µs for a transfer, which moves 300 bytes at 4 nodes.
    pub message_kib: Duration,
    /// Reading one call, or proving and writing one reply. Profile, "clients": 17 µs for both on a busy node, 54 on a quiet one.
    pub api_message: Duration,
    /// The processor's part in one sync. Profile, "log": 0.36 ms for an idle block, which takes two.
    pub sync: Duration,
    /// For each KiB that a lane reads or writes. Profile, "log": 0.4 to 0.6 µs for a transfer.
    pub disk_kib: Duration,
}

impl Costs {
    /// With a state of 32 MB, which stays in the processor's caches.
    pub const SMALL_STATE: Self = Self {
        bls_verify: us(1_150),
        bls_sign: us(135),
        ed25519_verify: [
            (1, ns(17_800)),
            (16, ns(9_900)),
            (256, ns(6_600)),
            (1_024, ns(4_900)),
            (3_277, ns(4_000)),
            (16_384, ns(2_800)),
        ],
        execute: ns(1_100),
        update_trees: ns(1_300),
        parse_payload: ns(400),
        screen: ns(200),
        build_payload: ns(390),
        erasure_code_kib: ns(1_800),
        proof: ns(2_000),
        admit_call: ns(3_900),
        admit_batched: ns(1_000),
        turn: us(10),
        event: ns(1_000),
        cold_wake: us(35),
        message: us(10),
        message_kib: ns(2_500),
        api_message: ns(8_000),
        sync: us(130),
        disk_kib: ns(2_000),
    };

    /// With a state of 2 GB that is held in memory.
    pub const LARGE_STATE: Self = Self { execute: ns(2_200), update_trees: ns(2_200), ..Self::SMALL_STATE };

    /// The cost of the operations that some code noted as it ran, on whichever thread.
    pub(crate) fn of_usage(&self, noted: &[Usage]) -> Duration {
        let cost = |usage: &Usage| match *usage {
            Usage::BlsVerify => self.bls_verify,
            Usage::BlsSign => self.bls_sign,
            Usage::Ed25519Verify(count) => self.ed25519_in_batch_of(count) * count as u32,
            Usage::BuildPayload(count) => self.build_payload * count as u32,
            Usage::Screen(count) => self.screen * count as u32,
            Usage::ErasureCode(bytes) => self.erasure_code_kib * bytes.div_ceil(1024) as u32,
            Usage::ParsePayload(count) => self.parse_payload * count as u32,
            Usage::Execute(count) => self.execute * count as u32,
            Usage::UpdateTrees(count) => self.update_trees * count as u32,
            Usage::Prove(count) => self.proof * count as u32,
            Usage::AdmitBatched(count) => self.admit_batched * count as u32,
            Usage::AdmitCalls(count) => self.admit_call * count as u32,
        };
        noted.iter().map(cost).sum()
    }

    /// What the ordering thread pays to take these events in, beside the operations that it notes.
    pub(crate) fn of_events(&self, events: &[Event]) -> Duration {
        let cost = |event: &Event| match event {
            // A call is only queued, and is paid for when it is taken up.
            Event::Call { .. } => Duration::ZERO,
            _ => self.event,
        };
        self.turn + events.iter().map(cost).sum::<Duration>()
    }

    /// What the ordering thread pays to hand these actions over. Replies leave together, and cost it nothing.
    pub(crate) fn of_actions(&self, actions: &[Action]) -> Duration {
        self.event * actions.iter().filter(|action| !matches!(action, Action::Reply { .. })).count() as u32
    }

    /// What it costs to send a message of this length to a peer, or to receive one.
    pub(crate) fn of_message(&self, bytes: usize) -> Duration {
        self.message + self.message_kib * bytes as u32 / 1024
    }

    /// Interpolates between the measured sizes, on a logarithmic scale.
    fn ed25519_in_batch_of(&self, count: usize) -> Duration {
        let table = &self.ed25519_verify;
        let above = table.partition_point(|&(size, _)| size < count);
        if above == 0 || above == table.len() {
            return table[above.min(table.len() - 1)].1;
        }
        let ((small, at_small), (large, at_large)) = (table[above - 1], table[above]);
        let share = (count as f64 / small as f64).ln() / (large as f64 / small as f64).ln();
        at_small.mul_f64(1.0 - share) + at_large.mul_f64(share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_costs_what_was_measured_for_its_batch_and_less_in_a_larger_one() {
        let each = |count| Costs::SMALL_STATE.ed25519_in_batch_of(count);
        assert_eq!([each(1), each(256), each(100_000)], [ns(17_800), ns(6_600), ns(2_800)]);
        assert!(each(256) < each(64) && each(64) < each(16));
    }
}
