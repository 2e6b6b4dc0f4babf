//! The count of the votes on the blocks in flight.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{
    Committee, Qc, Rank, SeatIndex, SignatureAggregator, SignatureShare, Verified, Vote, VoteData,
};

/// Collects votes into QCs, for each block that is in flight.
#[derive(Debug, Default)]
pub struct Votes {
    /// By the block's rank, and by whether the votes are confirmations.
    polls: BTreeMap<(Rank, bool), Poll>,
}

/// The votes on one block. Honest validators all sign the same [`VoteData`]. A Byzantine variant gets an
/// aggregator of its own, which never reaches a quorum. Each seat votes once, so there are no more
/// aggregators than seats.
#[derive(Debug, Default)]
struct Poll {
    aggregators: Vec<SignatureAggregator<VoteData>>,
    /// Each seat's one vote: the index of its aggregator, and its share.
    cast: BTreeMap<SeatIndex, (usize, SignatureShare)>,
}

/// The result of counting a vote.
#[derive(Debug)]
pub enum Counted {
    /// The vote was ignored, or there is no quorum yet.
    Nothing,
    /// The vote completed a QC.
    Certified(Box<Verified<Qc>>),
    /// The seat sent two different votes for one height. Neither signature has been verified, so this is not
    /// yet evidence.
    Twice(Box<[Vote; 2]>),
}

impl Votes {
    /// Keeps only the votes for which `is_wanted` holds, given their rank and whether they are confirmations.
    pub fn retain(&mut self, is_wanted: impl Fn(Rank, bool) -> bool) {
        self.polls.retain(|&(rank, is_confirmation), _| is_wanted(rank, is_confirmation));
    }

    /// The votes of this rank and kind that the most stake agrees on.
    pub fn heaviest(&mut self, place: (Rank, bool)) -> Option<&mut SignatureAggregator<VoteData>> {
        self.polls.get_mut(&place)?.aggregators.iter_mut().max_by_key(|aggregator| aggregator.stake())
    }

    /// Counts a vote that came from `seat` over an authenticated link. The caller must bound the ranks that it passes
    /// in. See [`SignatureAggregator::add`] for `forgers`.
    pub fn count(
        &mut self,
        committee: &Committee,
        seat: SeatIndex,
        vote: Vote,
        forgers: &mut BTreeSet<SeatIndex>,
    ) -> Counted {
        let place = (vote.vote_data.rank(), vote.vote_data.is_confirmation());
        let poll = self.polls.entry(place).or_default();
        if let Some(&(nth, share)) = poll.cast.get(&seat) {
            let first = Vote { vote_data: *poll.aggregators[nth].subject(), share };
            return if first.vote_data == vote.vote_data {
                Counted::Nothing
            } else {
                Counted::Twice(Box::new([first, vote]))
            };
        }
        let nth = poll
            .aggregators
            .iter()
            .position(|aggregator| *aggregator.subject() == vote.vote_data)
            .unwrap_or_else(|| {
                poll.aggregators.push(SignatureAggregator::new(vote.vote_data));
                poll.aggregators.len() - 1
            });
        poll.cast.insert(seat, (nth, vote.share));
        let Some(qc) = poll.aggregators[nth].add(committee, seat, &vote.share, forgers) else {
            return Counted::Nothing;
        };
        self.polls.remove(&place);
        Counted::Certified(Box::new(qc))
    }
}
