//! A leader's count of the votes on its blocks in flight.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{Ballot, BlockRef, Committee, Height, Qc, SeatIndex, Share, Tally, Verified, Vote};

#[derive(Debug, Default)]
pub struct Votes {
    polls: BTreeMap<Height, Poll>,
}

/// The votes on one block. Honest ballots are all alike; a liar's gets a tally of its own, and starves.
#[derive(Debug)]
struct Poll {
    block: BlockRef,
    tallies: Vec<Tally<Ballot>>,
    /// Each seat's one vote: which tally, and its share.
    cast: BTreeMap<SeatIndex, (usize, Share)>,
}

#[derive(Debug)]
pub enum Counted {
    Nothing,
    Certified(Box<Verified<Qc>>),
    /// The seat sent two different ballots. Neither signature has been checked.
    Twice(Box<[Vote; 2]>),
}

impl Votes {
    pub fn open(&mut self, block: BlockRef) {
        self.polls.insert(block.height, Poll { block, tallies: Vec::new(), cast: BTreeMap::new() });
    }

    /// Counts a vote that came from `seat` over an authenticated link. See [`Tally::add`] for `forgers`.
    pub fn count(
        &mut self,
        committee: &Committee,
        seat: SeatIndex,
        vote: Vote,
        forgers: &mut BTreeSet<SeatIndex>,
    ) -> Counted {
        let height = vote.ballot.block.height;
        let Some(poll) = self.polls.get_mut(&height) else { return Counted::Nothing };
        if let Some(&(nth, share)) = poll.cast.get(&seat) {
            let first = Vote { ballot: *poll.tallies[nth].subject(), share };
            return if first.ballot == vote.ballot {
                Counted::Nothing
            } else {
                Counted::Twice(Box::new([first, vote]))
            };
        }
        let nth =
            poll.tallies.iter().position(|tally| *tally.subject() == vote.ballot).unwrap_or_else(|| {
                poll.tallies.push(Tally::new(vote.ballot));
                poll.tallies.len() - 1
            });
        poll.cast.insert(seat, (nth, vote.share));
        if vote.ballot.block != poll.block {
            return Counted::Nothing;
        }
        let Some(qc) = poll.tallies[nth].add(committee, seat, &vote.share, forgers) else {
            return Counted::Nothing;
        };
        self.polls = self.polls.split_off(&height.next());
        Counted::Certified(Box::new(qc))
    }
}
