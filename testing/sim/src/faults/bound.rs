//! Keeps the faulty machines below a third of the stake, in every committee that the pending changes could produce.

use std::collections::BTreeSet;

use epochal_protocol::Epoch;

use crate::{MachineId, Rng, World};

impl World {
    /// The first machine of each bank, which leaves out twins.
    pub fn originals(&self) -> Vec<MachineId> {
        let mut banks = BTreeSet::new();
        self.machines().filter(|&id| banks.insert(self.machines[id].bank)).collect()
    }

    /// Whether `chosen` are a quorum of every committee that may still have to sign: those from the last that committed
    /// anything to the present one, and any that the pending changes of stake and `one_more` could seat.
    pub fn is_lasting_quorum(
        &self,
        chosen: &BTreeSet<MachineId>,
        one_more: Option<(MachineId, u64)>,
    ) -> bool {
        let is_quorum = |stake: &dyn Fn(MachineId) -> u64| {
            let (ours, theirs): (Vec<_>, Vec<_>) =
                self.originals().into_iter().partition(|id| chosen.contains(id));
            ours.into_iter().map(stake).sum::<u64>() > 2 * theirs.into_iter().map(stake).sum::<u64>()
        };
        let worst_case = |id: MachineId| {
            let change = one_more
                .filter(|(changer, _)| *changer == id)
                .map(|(_, stake)| stake)
                .or(self.pending_stake(id));
            let (now, then) = (self.stake(id), change.unwrap_or(self.stake(id)));
            if chosen.contains(&id) { now.min(then) } else { now.max(then) }
        };
        let mut sitting = (self.history.last_active_epoch().0..=self.history.epoch().0).map(Epoch);
        is_quorum(&worst_case)
            && sitting.all(|epoch| {
                is_quorum(&|id| self.member(id).map_or(0, |member| self.history.stake(epoch, member)))
            })
    }

    /// Drops machines at random for as long as the rest remain a lasting quorum. None of the result can be spared.
    pub fn bare_quorum(&self, mut quorum: BTreeSet<MachineId>, rng: &mut Rng) -> BTreeSet<MachineId> {
        for id in rng.shuffled(quorum.clone()) {
            quorum.remove(&id);
            if !self.is_lasting_quorum(&quorum, None) {
                quorum.insert(id);
            }
        }
        quorum
    }
}
