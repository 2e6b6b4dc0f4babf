//! Finds a position that is no earlier than anything that was final when a call came, as Raft's *read index* does.
//!
//! A block is final only once a quorum has recorded its QC. So among any quorum that is asked afterwards, an honest seat has that
//! block or a descendant as its high QC. This node asks the seats for their high QCs, and answers once its ledger has every
//! entry that those of a quorum could stand for. No clock bears on that, and a liar can only keep itself out of the quorum.
//!
//! A seat answers only after a [check of its record](crate::record_checks), since it may be an old copy. So does this node's own.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use epochal_protocol::{Epoch, Height, PublicKey, Rank, Time};
use rand::RngExt;

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{CallId, Message};

/// A round is given up after this, and its callers are told to retry.
const PATIENCE: Duration = Duration::from_secs(2);
/// Rounds are so far apart for each seat, so a node asks a thousand questions a second at most, however many calls come.
const GAP_PER_SEAT: Duration = Duration::from_millis(1);

/// How far this node's committed ledger has come in the present epoch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Coverage {
    /// The height of its block.
    pub committed: Height,
    /// The rank of this node's high QC, if no block between the two makes an entry. An idle log is always a block ahead.
    pub idle_through: Option<Rank>,
}

impl Coverage {
    fn covers(self, high_qc: Rank) -> bool {
        high_qc.height <= self.committed || Some(high_qc) <= self.idle_through
    }
}

/// The calls that wait for a quorum's word. Credit bounds them.
#[derive(Debug, Default)]
pub(crate) struct ReadIndex {
    /// Those that came after the last round began.
    waiting: Vec<CallId>,
    rounds: VecDeque<Round>,
    next_round: Time,
}

/// One question to every seat.
#[derive(Debug)]
struct Round {
    nonce: u64,
    epoch: Epoch,
    give_up_at: Time,
    calls: Vec<CallId>,
    answered: BTreeSet<PublicKey>,
    /// The high QCs that the ledger has yet to cover, each with its seat's stake.
    ahead: Vec<(Rank, u128)>,
    covered_stake: u128,
}

impl Round {
    fn add(&mut self, cx: &Context, seat: PublicKey, high_qc: Rank) {
        if self.answered.insert(seat) {
            self.ahead.push((high_qc, cx.committee.weigh(cx.committee.seat_of(&seat))));
        }
    }
}

impl ReadIndex {
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.rounds.is_empty()
    }

    pub fn on_call(&mut self, call_id: CallId) {
        self.waiting.push(call_id);
    }

    /// A seat that is still in an earlier epoch has signed nothing in this one. One in a later epoch vouches for nothing.
    pub fn on_answer(&mut self, cx: &Context, from: PublicKey, nonce: u64, epoch: Epoch, high_qc: Rank) {
        if let Some(round) = self.rounds.iter_mut().find(|round| round.nonce == nonce)
            && epoch <= round.epoch
        {
            round.add(cx, from, if epoch == round.epoch { high_qc } else { Rank::default() });
        }
    }

    /// Asks the other seats, if calls wait for that, and returns the nonce with which to ask this node's own. A round of an
    /// earlier epoch asked the wrong committee, so it begins again.
    pub fn ask(&mut self, cx: &Context, peers: &Peers, out: &mut Outbox) -> Option<u64> {
        while let Some(outdated) = self.rounds.pop_front_if(|round| round.epoch != cx.epoch()) {
            self.waiting.extend(outdated.calls);
        }
        if self.waiting.is_empty() || !out.poll(self.next_round) {
            return None;
        }
        self.next_round = cx.now + GAP_PER_SEAT * cx.seats() as u32;
        let nonce = out.secrets.random();
        self.rounds.push_back(Round {
            nonce,
            epoch: cx.epoch(),
            give_up_at: cx.now + PATIENCE,
            calls: std::mem::take(&mut self.waiting),
            answered: BTreeSet::new(),
            ahead: Vec::new(),
            covered_stake: 0,
        });
        out.send_all(peers.connected_seats(cx), Message::AskHighQc(nonce));
        Some(nonce)
    }

    /// The calls whose wait is over, each with whether the ledger now has all that was final when it came.
    pub fn take_ended(
        &mut self,
        cx: &Context,
        coverage: Option<Coverage>,
        out: &mut Outbox,
    ) -> Vec<(CallId, bool)> {
        let mut ended = Vec::new();
        self.rounds.retain_mut(|round| {
            let covered =
                round.ahead.extract_if(.., |(rank, _)| coverage.is_some_and(|own| own.covers(*rank)));
            round.covered_stake += covered.map(|(_, stake)| stake).sum::<u128>();
            let is_level = round.covered_stake >= cx.committee.quorum();
            if is_level || out.poll(round.give_up_at) {
                ended.extend(round.calls.drain(..).map(|call_id| (call_id, is_level)));
            }
            !round.calls.is_empty()
        });
        ended
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::View;

    use super::*;
    use crate::testing::{Fixture, node};

    fn rank(view: u64, height: u64) -> Rank {
        Rank { view: View(view), height: Height(height) }
    }

    fn committed(height: u64, idle_through: Option<Rank>) -> Option<Coverage> {
        Some(Coverage { committed: Height(height), idle_through })
    }

    /// Begins a round for one call, and returns its nonce.
    fn ask(f: &mut Fixture, index: &mut ReadIndex, call: u64) -> u64 {
        f.connect_all();
        f.advance(4 * GAP_PER_SEAT);
        index.on_call(CallId(call));
        let nonce = index.ask(&f.cx, &f.peers, &mut f.out).unwrap();
        index.on_answer(&f.cx, f.cx.me, nonce, f.cx.epoch(), rank(1, 5));
        nonce
    }

    #[test]
    fn a_call_waits_until_the_ledger_covers_the_high_qcs_of_a_quorum() {
        for (coverage, is_level) in [
            (None, false),
            (committed(5, None), false),
            (committed(5, Some(rank(1, 9))), false),
            (committed(5, Some(rank(2, 6))), true),
            (committed(6, None), true),
        ] {
            let (mut f, mut index) = (Fixture::with_stakes(&[1; 4]), ReadIndex::default());
            let nonce = ask(&mut f, &mut index, 1);
            for (seat, high_qc) in [(1, rank(1, 5)), (2, rank(2, 6)), (3, rank(99, 99))] {
                index.on_answer(&f.cx, node(seat), nonce, f.cx.epoch(), high_qc);
            }
            let expected = Vec::from_iter(is_level.then_some((CallId(1), true)));
            assert_eq!(index.take_ended(&f.cx, coverage, &mut f.out), expected);
        }
    }

    #[test]
    fn an_answer_counts_once_and_only_for_its_own_round_and_epoch() {
        let (mut f, mut index) = (Fixture::with_stakes(&[1; 4]), ReadIndex::default());
        let [first, second] = [1, 2].map(|call| ask(&mut f, &mut index, call));
        let epoch = f.cx.epoch();
        for (seat, nonce, epoch) in
            [(1, second, epoch), (1, second, epoch), (2, first, epoch), (3, second, epoch.next())]
        {
            index.on_answer(&f.cx, node(seat), nonce, epoch, Rank::default());
        }
        assert_eq!(index.take_ended(&f.cx, committed(5, None), &mut f.out), []);
        f.advance(PATIENCE);
        let ended = index.take_ended(&f.cx, committed(5, None), &mut f.out);
        assert_eq!((ended, index.is_idle()), (vec![(CallId(1), false), (CallId(2), false)], true));
    }
}
