//! Questions about where a seat stands, which wait until its cosigner has confirmed this node's signing record.
//!
//! A node that was resumed from a snapshot cannot tell that another copy has signed since. What it remembers may then be old, and
//! must count towards no quorum. Only a check that begins after a question shows that no other copy had signed before it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochal_consensus::Safety;
use epochal_protocol::{PublicKey, Time};

use crate::outbox::Outbox;

/// However many questions come, the cosigner is asked about them no more often than this.
const CHECK_PERIOD: Duration = Duration::from_millis(1);
/// How many of a peer's questions about the high QC can wait. A committee of four asks as many in a quarter of a second.
const MOST_FROM_A_PEER: usize = 64;

/// What a peer wants to know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Question {
    /// All that this node can prove, since the peer has started.
    Report,
    /// The rank of its high QC, for a linearizable read.
    HighQc,
}

/// The nonces of the questions of each kind from each peer, oldest first.
#[derive(Debug, Default)]
struct Questions(BTreeMap<(PublicKey, Question), VecDeque<u64>>);

impl Questions {
    /// A peer has one challenge at a time, and a round of questions for each batch of reads.
    fn add(&mut self, peer: PublicKey, question: Question, nonce: u64) {
        let most = if question == Question::Report { 1 } else { MOST_FROM_A_PEER };
        let nonces = self.0.entry((peer, question)).or_default();
        if nonces.len() == most {
            nonces.pop_front();
        }
        nonces.push_back(nonce);
    }

    fn list(&self) -> impl Iterator<Item = (PublicKey, Question, u64)> {
        self.0
            .iter()
            .flat_map(|(&(peer, question), nonces)| nonces.iter().map(move |&it| (peer, question, it)))
    }
}

#[derive(Debug, Default)]
pub(crate) struct RecordChecks {
    /// The questions that wait for a check, and those that the check under way is for.
    owed: Questions,
    checking: Questions,
    next_check: Time,
}

impl RecordChecks {
    /// Keeps a question until the cosigner has confirmed what this node would answer.
    pub fn owe(&mut self, peer: PublicKey, question: Question, nonce: u64) {
        self.owed.add(peer, question, nonce);
    }

    /// Has the cosigner check the record for the questions that wait. One check serves them all.
    pub fn poll(&mut self, safety: &mut Safety, out: &mut Outbox) {
        let is_wanted = !self.owed.0.is_empty() || !self.checking.0.is_empty();
        if is_wanted && safety.can_check_record() && out.poll_every(CHECK_PERIOD, &mut self.next_check) {
            let owed = std::mem::take(&mut self.owed);
            owed.list().for_each(|(peer, question, nonce)| self.checking.add(peer, question, nonce));
            self.checking.list().for_each(|(peer, _, nonce)| safety.note_challenge(peer, nonce));
            safety.check_record();
        }
    }

    /// The questions for which a check has passed.
    pub fn take_checked(&mut self) -> Vec<(PublicKey, Question, u64)> {
        std::mem::take(&mut self.checking).list().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, node};

    #[test]
    fn two_copies_of_one_memory_ask_the_cosigner_differently_about_different_challenges() {
        for question in [Question::Report, Question::HighQc] {
            let asked = |(peer, nonce)| {
                let (mut fixture, mut checks) = (Fixture::with_stakes(&[1; 4]), RecordChecks::default());
                checks.owe(node(peer), question, nonce);
                checks.poll(&mut fixture.safety, &mut fixture.out);
                fixture.safety.take_requests()[0].hash()
            };
            let [first, same, later, anothers] = [(1, 7), (1, 7), (1, 8), (2, 7)].map(asked);
            assert!(first == same && first != later && first != anothers);
        }
    }

    #[test]
    fn a_check_serves_the_latest_questions_of_each_peer_that_came_before_it_began() {
        let (mut fixture, mut checks) = (Fixture::with_stakes(&[1; 4]), RecordChecks::default());
        for nonce in 0..1000 {
            checks.owe(node(1), Question::Report, nonce);
            checks.owe(node(1), Question::HighQc, nonce);
        }
        checks.poll(&mut fixture.safety, &mut fixture.out);
        checks.owe(node(2), Question::HighQc, 5);
        checks.poll(&mut fixture.safety, &mut fixture.out);

        let reads = (1000 - MOST_FROM_A_PEER as u64..1000).map(|nonce| (node(1), Question::HighQc, nonce));
        let expected = [(node(1), Question::Report, 999)].into_iter().chain(reads);
        assert_eq!(checks.take_checked(), Vec::from_iter(expected));
    }
}
