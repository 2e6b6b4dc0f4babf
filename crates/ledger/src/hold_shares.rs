//! How many holds are open between each pair of banks, and how the room for holds is shared among them.
//!
//! A payee that stops answering leaves every hold open until it expires. With one count for each payer, that would stop the
//! payer from paying anybody. So room is shared by *dynamic thresholds* (Choudhury and Hahne), as a switch shares its buffer
//! among its ports: a payee may take another hold only while it has fewer than there is room left. One silent payee then takes
//! at most half, `k` that fall silent together leave one part in `k + 1`, and a busy payee needs no setting of its own.
//!
//! The rule is applied to the payer's quota, and again to the network's table, which one silent payee's many payers could fill.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::MemberId;

use crate::layout::{Heap, Table};
use crate::limits::{MAX_OPEN_HOLDS, RESERVED_HOLDS};
use crate::state::{Damage, State};

/// The first protocol version that counts and shares holds. Those that are open when it begins are in no pair's count.
pub const SHARED_FROM_VERSION: u32 = 4;

const COUNTS_PER_RECORD: u64 = 8;

/// The banks of a hold's two accounts. They may be the same.
#[derive(Clone, Copy)]
pub struct Pair {
    pub payer: MemberId,
    pub payee: MemberId,
}

impl Pair {
    /// The indices of the pair's count, and of the count of all holds to its payee.
    ///
    /// Member `m` adds the `2m + 2` counts from `m(m + 1)` on, so none moves as members are admitted: those from each member up
    /// to `m` to it, those from it to each earlier member, and its total.
    fn indices(self) -> [u64; 2] {
        let [payer, payee] = [self.payer, self.payee].map(|member| u64::from(member.0));
        let pair = if payer <= payee { payee * (payee + 1) + payer } else { payer * (payer + 2) + 1 + payee };
        [pair, payee * (payee + 3) + 1]
    }
}

/// The table of counts, each a `u32`. It takes four bytes for each pair of members, whatever they do.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct HoldCounts(Table<1>);

impl HoldCounts {
    /// Counts a hold that has been placed.
    pub fn add(&mut self, state: &mut State, heap: &mut Heap, pair: Pair) -> Result<(), Damage> {
        for index in pair.indices() {
            self.0.grow_to(index / COUNTS_PER_RECORD + 1, heap);
            self.change(state, index, 1)?;
        }
        Ok(())
    }

    /// Forgets a hold that was counted.
    pub fn remove(&self, state: &mut State, pair: Pair) -> Result<(), Damage> {
        pair.indices().into_iter().try_for_each(|index| self.change(state, index, -1))
    }

    /// How many are open between the pair, and how many to its payee.
    pub fn of(&self, state: &mut State, pair: Pair) -> Result<[u64; 2], Damage> {
        let [between, to_payee] = pair.indices();
        Ok([self.get(state, between)?, self.get(state, to_payee)?].map(u64::from))
    }

    fn get(&self, state: &mut State, index: u64) -> Result<u32, Damage> {
        let Some(address) = self.0.slot(index / COUNTS_PER_RECORD) else { return Ok(0) };
        Ok(u32::from_le_bytes(state.get(address)?.as_chunks().0[(index % COUNTS_PER_RECORD) as usize]))
    }

    fn change(&self, state: &mut State, index: u64, by: i32) -> Result<(), Damage> {
        let address = self.0.slot(index / COUNTS_PER_RECORD).expect("the table has grown to every count");
        let mut record = state.get(address)?;
        let count = &mut record.as_chunks_mut().0[(index % COUNTS_PER_RECORD) as usize];
        let changed = u32::from_le_bytes(*count).checked_add_signed(by);
        *count = changed.expect("only a hold that was counted is forgotten").to_le_bytes();
        state.put(address, record)
    }
}

/// How many holds are open.
#[derive(Clone, Copy)]
pub struct OpenHolds {
    pub between: u64,
    pub to_payee: u64,
    pub of_payer: u64,
    pub in_all: u64,
}

impl OpenHolds {
    /// Whether the payee's share has room for one more hold of a payer with this quota, among so many members.
    ///
    /// A part of the table is divided evenly among all pairs. So payers that flood a payee, or the table, shut nobody out.
    pub fn leave_room(self, quota: u64, members: u64) -> bool {
        let is_reserved = self.between < (RESERVED_HOLDS / (members * members)).max(1);
        let shared_room = (MAX_OPEN_HOLDS - RESERVED_HOLDS).saturating_sub(self.in_all);
        self.between < quota.saturating_sub(self.of_payer) && (is_reserved || self.to_payee < shared_room)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use epochal_protocol::Quota;

    use super::*;

    const MEMBERS: usize = 150;

    /// The counts of a network, without the holds themselves.
    struct Counts {
        between: Vec<[u64; MEMBERS]>,
        to_payee: [u64; MEMBERS],
        of_payer: [u64; MEMBERS],
        in_all: u64,
    }

    impl Counts {
        fn new() -> Self {
            Self { between: vec![[0; _]; MEMBERS], to_payee: [0; _], of_payer: [0; _], in_all: 0 }
        }

        /// Places holds until one is refused, and returns how many there were.
        fn flood(&mut self, payer: usize, payee: usize) -> u64 {
            let mut open = OpenHolds {
                between: self.between[payer][payee],
                to_payee: self.to_payee[payee],
                of_payer: self.of_payer[payer],
                in_all: self.in_all,
            };
            while open.leave_room(Quota::HOLDS_OF_NEW_NETWORKS, MEMBERS as u64) {
                let OpenHolds { between, to_payee, of_payer, in_all } = &mut open;
                [between, to_payee, of_payer, in_all].into_iter().for_each(|count| *count += 1);
            }
            let placed = open.in_all - self.in_all;
            (self.between[payer][payee], self.to_payee[payee]) = (open.between, open.to_payee);
            (self.of_payer[payer], self.in_all) = (open.of_payer, open.in_all);
            placed
        }
    }

    #[test]
    fn no_two_counts_share_a_place_and_none_is_left_empty() {
        let pairs = (0..20).flat_map(|payer| (0..20).map(move |payee| (payer, payee)));
        let indices = pairs
            .flat_map(|(payer, payee)| Pair { payer: MemberId(payer), payee: MemberId(payee) }.indices());
        assert!(BTreeSet::from_iter(indices).into_iter().eq(0..20 * 21));
    }

    #[test]
    fn a_payee_that_is_silent_to_every_bank_leaves_each_five_seconds_at_the_target_rate_to_another() {
        let mut counts = Counts::new();
        assert_eq!(counts.flood(1, 0), 10 * 200_000);
        (2..MEMBERS).for_each(|payer| _ = counts.flood(payer, 0));
        assert_eq!(counts.flood(1, 2), 5 * 200_000);
    }

    #[test]
    fn banks_that_all_flood_each_other_leave_every_pair_its_reserve() {
        let mut counts = Counts::new();
        for (payer, payee) in (0..MEMBERS).flat_map(|payee| (0..MEMBERS).map(move |payer| (payer, payee))) {
            let has_quota = counts.of_payer[payer] + 400 < Quota::HOLDS_OF_NEW_NETWORKS;
            assert!(counts.flood(payer, payee) >= 186 || !has_quota);
        }
        assert!(counts.in_all <= MAX_OPEN_HOLDS);
    }
}
