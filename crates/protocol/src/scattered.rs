//! One proof for entries that lie apart in the log, as those of a statement or a feed do.
//!
//! A receipt has a hash for each level of the log tree. Entries that are proved together share all but those between neighbours.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::log_tree::{Frontier, cover};
use crate::{Domain, Entry, Hash, Invalid, LedgerHead};

/// Entries at any positions, with the proof that they stand there.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScatteredEntries {
    /// They ascend.
    pub entries: Vec<Entry>,
    /// The hashes of the subtrees that [`cover`] each run of other leaves, from left to right.
    pub between: Vec<Hash>,
}

impl ScatteredEntries {
    /// Verifies the entries under a trusted ledger head.
    pub fn verify(&self, head: &LedgerHead) -> Result<(), Invalid> {
        let (mut tree, mut between, len) = (Frontier::default(), self.between.iter(), head.position.0);
        for entry in self.entries.iter().map(Some).chain([None]) {
            let leaf =
                entry.map_or(Some(len), |entry| entry.position.0.checked_sub(1).filter(|&leaf| leaf < len));
            for subtree in
                cover(tree.leaves()..leaf.filter(|&leaf| leaf >= tree.leaves()).ok_or(Invalid::Proof)?)
            {
                tree.graft(subtree, *between.next().ok_or(Invalid::Proof)?, Domain::join, |_, _| ());
            }
            if let Some(entry) = entry {
                tree.push(entry.hash(), |_, _| ());
            }
        }
        if between.len() == 0 && tree.root() == head.log_root { Ok(()) } else { Err(Invalid::Proof) }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::log_tree::NewNodes;
    use crate::{Content, Epoch, Position, Time};

    fn entry(position: u64) -> Entry {
        Entry {
            position: Position(position),
            epoch: Epoch(1),
            time: Time(position),
            content: Content::RollCall,
        }
    }

    proptest! {
        #[test]
        fn any_entries_are_proved_and_no_change_passes(
            chosen in proptest::collection::btree_set(1..200u64, 1..40), more in 0..70u64, at: prop::sample::Index,
        ) {
            let (len, mut tree) = (chosen.last().unwrap() + more, NewNodes::new(Frontier::default()));
            (1..=len).for_each(|position| tree.push(entry(position).hash()));
            let (log_root, zero) = (tree.after().root(), Hash::ZERO);
            let head = LedgerHead {
                epoch: Epoch(1), position: Position(len), time: Time(len), log_root, state_root: zero, effects_hash: zero,
            };
            let gaps = [0].iter().chain(&chosen).zip(chosen.iter().map(|position| position - 1).chain([len]));
            let between = gaps.flat_map(|(&start, end)| cover(start..end)).map(|it| tree.get(it).unwrap()).collect();
            let proved = ScatteredEntries { entries: chosen.iter().copied().map(entry).collect(), between };
            prop_assert!(proved.verify(&head).is_ok());

            let nth = at.index(chosen.len());
            let lies: [&dyn Fn(&mut ScatteredEntries); 6] = [
                &|it| it.entries[nth].time = Time(0),
                &|it| it.entries[nth].position = Position(0),
                &|it| it.entries.insert(nth, it.entries[nth].clone()),
                &|it| it.entries.push(entry(len + 1)),
                &|it| it.entries.push(entry(u64::MAX)),
                &|it| it.between.push(zero),
            ];
            for lie in lies {
                let mut forged = proved.clone();
                lie(&mut forged);
                prop_assert!(forged.verify(&head).is_err());
            }
        }
    }
}
