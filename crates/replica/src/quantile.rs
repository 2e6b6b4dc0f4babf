//! The stake-weighted quantile, by which a node makes one figure of those that it has for each seat.
//!
//! Byzantine validators choose their own figures, and can spread their stake over any number of seats. So only stake counts.

use epochal_protocol::{Committee, Seat, Stake};

/// A figure for each seat that has one, in ascending order, with that seat's stake.
pub(crate) struct ByStake<T>(Vec<(T, Stake)>);

impl<T: Copy + Ord + Default> ByStake<T> {
    pub fn of(committee: &Committee, figure: impl Fn(&Seat) -> Option<T>) -> Self {
        Self::new(committee.seats().iter().filter_map(|seat| Some((figure(seat)?, seat.stake))).collect())
    }

    fn new(mut figures: Vec<(T, Stake)>) -> Self {
        figures.sort_unstable();
        Self(figures)
    }

    /// The least figure that seats with so much `stake` all stay within, or zero if too few have one.
    pub fn within(&self, stake: u128) -> T {
        completing(self.weighted(), stake)
    }

    /// The least figure that over two thirds of the stake which has one stays within.
    pub fn within_two_thirds(&self) -> T {
        self.within(2 * self.weighted().map(|(_, stake)| stake).sum::<u128>() / 3 + 1)
    }

    /// The greatest figure that seats with so much `stake` all reach, or zero if too few have one. If that stake is a
    /// blocking set's, an honest seat reaches it.
    pub fn reached_by(&self, stake: u128) -> T {
        completing(self.weighted().rev(), stake)
    }

    fn weighted(&self) -> impl DoubleEndedIterator<Item = (T, u128)> {
        self.0.iter().map(|&(figure, stake)| (figure, u128::from(stake.0)))
    }
}

/// The figure with which these stakes, in this order, add up to the `threshold`.
fn completing<T: Default>(mut figures: impl Iterator<Item = (T, u128)>, threshold: u128) -> T {
    let mut sum = 0;
    let last = figures.find(|(_, stake)| {
        sum += stake;
        sum >= threshold
    });
    last.map(|(figure, _)| figure).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_figure_counts_once_the_stakes_up_to_it_meet_the_threshold_from_either_end() {
        let figures = ByStake::new(vec![(30, Stake(3)), (10, Stake(1)), (20, Stake(2))]);
        assert_eq!([1, 2, 3, 4, 6, 7].map(|stake| figures.within(stake)), [10, 20, 20, 30, 30, 0]);
        assert_eq!([3, 4, 5, 6, 7].map(|stake| figures.reached_by(stake)), [30, 20, 20, 10, 0]);
    }

    #[test]
    fn many_small_seats_cannot_inflate_the_round_trip() {
        let (honest, byzantine) = ([10, 20, 30].map(|ms| (ms, Stake(70))), [(400, Stake(1)); 100]);
        assert_eq!(ByStake::new([&honest[..], &byzantine].concat()).within_two_thirds(), 30);
    }
}
