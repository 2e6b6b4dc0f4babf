//! Which peers are in the middle of sending us pages that we have asked for.
//!
//! A page may be late because its server is silent, and should then be asked of another. Or our own link is full, and a second copy
//! would only make that worse. The bytes that arrive tell the two apart. They buy their sender the time that they would take on the
//! narrowest link that is provided for, if all who are now sending shared it. So a peer cannot hold a request by sending a trickle.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_protocol::{PublicKey, Time};

use crate::limits;
use crate::streams::PIECE_BYTES;

/// That link carries 4 Mbit/s.
const LEAST_BYTES_PER_SECOND: u64 = 500_000;
/// What one answer can buy time with: a page, and its proof.
const ANSWER_BYTES: usize = limits::PAGE_BYTES * 5 / 4;
/// A peer that stops sending counts as quiet after the time of so many bytes, or after this long if that is less.
const GAP_BYTES: usize = 4 * PIECE_BYTES;
const LONGEST_GAP: Duration = Duration::from_secs(2);

/// The peers that owe answers.
#[derive(Debug, Default)]
pub(crate) struct Arrivals(BTreeMap<PublicKey, Owed>);

#[derive(Debug, Default)]
struct Owed {
    answers: usize,
    /// How many more bytes of those buy time.
    bytes: usize,
    quiet_at: Time,
}

impl Arrivals {
    /// A server keeps only so many requests of one peer.
    pub fn on_asked(&mut self, peer: PublicKey) {
        let owed = self.0.entry(peer).or_default();
        owed.answers = limits::READS_PER_PEER.min(owed.answers + 1);
        owed.bytes = (owed.bytes + ANSWER_BYTES).min(owed.answers * ANSWER_BYTES);
    }

    /// So many more bytes have come from the peer.
    pub fn on_progress(&mut self, now: Time, peer: &PublicKey, bytes: usize) {
        let others = self.0.iter().filter(|(other, owed)| *other != peer && owed.quiet_at > now).count();
        let time_for = |bytes: usize| {
            Duration::from_micros(1_000_000 * ((1 + others) * bytes) as u64 / LEAST_BYTES_PER_SECOND)
        };
        if let Some(owed) = self.0.get_mut(peer) {
            let counted = bytes.min(owed.bytes);
            owed.bytes -= counted;
            let latest = now + time_for(GAP_BYTES).min(LONGEST_GAP);
            owed.quiet_at = (owed.quiet_at.max(now) + time_for(counted)).min(latest);
        }
    }

    pub fn on_answered(&mut self, peer: &PublicKey) {
        match self.0.get_mut(peer) {
            Some(owed) if owed.answers > 1 => {
                owed.answers -= 1;
                owed.bytes = owed.bytes.min(owed.answers * ANSWER_BYTES);
            }
            _ => self.forget(peer),
        }
    }

    pub fn forget(&mut self, peer: &PublicKey) {
        self.0.remove(peer);
    }

    /// Until then the peer counts as still sending.
    pub fn quiet_at(&self, peer: &PublicKey) -> Time {
        self.0.get(peer).map_or(Time(0), |owed| owed.quiet_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{millis, node};

    /// Each of so many peers is asked for a page, and then sends a piece so often for ever. Returns the share of the next ten seconds
    /// for which the first counts as sending, in percent.
    fn sending(peers: u16, period_ms: u64) -> usize {
        let mut arrivals = Arrivals::default();
        (0..peers).for_each(|peer| arrivals.on_asked(node(peer)));
        let keys = Vec::from_iter((0..peers).map(node));
        let is_sending = |ms: &u64| {
            let now = Time(0) + millis(*ms);
            if ms.is_multiple_of(period_ms) {
                keys.iter().rev().for_each(|peer| arrivals.on_progress(now, peer, PIECE_BYTES));
            }
            arrivals.quiet_at(&keys[0]) > now
        };
        (0..10_000).filter(is_sending).count() / 100
    }

    #[test]
    fn peers_that_share_a_narrow_link_count_as_sending_and_one_that_alone_is_as_slow_does_not() {
        assert_eq!([sending(32, 500), sending(1, 500)], [100, 6]);
    }

    #[test]
    fn an_answer_that_never_ends_holds_its_request_for_under_three_seconds() {
        assert_eq!(sending(1, 32), 26);
    }

    #[test]
    fn a_peer_that_owes_nothing_buys_no_time() {
        let mut arrivals = Arrivals::default();
        arrivals.on_asked(node(0));
        arrivals.on_answered(&node(0));
        arrivals.on_progress(Time(1), &node(0), PIECE_BYTES);
        assert_eq!(arrivals.quiet_at(&node(0)), Time(0));
    }
}
