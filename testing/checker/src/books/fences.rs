//! What each fence should find, and that nothing gets an entry behind one.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{Fenced, Outcome, RequestId, Sender, Sequence};

#[derive(Default)]
pub struct Fences(BTreeMap<Sender, Used>);

#[derive(Default)]
struct Used {
    floor: u64,
    above: BTreeSet<u64>,
    last_fence: u64,
}

impl Fences {
    /// The outcome of a fence with this id.
    pub fn outcome(&mut self, id: RequestId) -> Outcome {
        let (Used { floor, above, .. }, mut words) = (self.0.entry(id.sender).or_default(), BTreeMap::new());
        for distance in above.range(..id.sequence.0).map(|used| used - *floor) {
            *words.entry((distance / 64) as u32).or_default() |= 1 << (distance % 64);
        }
        Outcome::Fenced(Box::new(Fenced { floor: Sequence(*floor), used: words.into_iter().collect() }))
    }

    pub fn follow(&mut self, RequestId { sender, sequence }: RequestId, due: &Outcome) -> Result<(), String> {
        let used = self.0.entry(sender).or_default();
        if sequence.0 < used.last_fence {
            return Err(format!("{sender}#{sequence} has an entry behind the fence #{}", used.last_fence));
        }
        if let Outcome::Fenced(_) = due {
            let (floor, above) = (sequence.0 + 1, used.above.split_off(&sequence.0));
            *used = Used { floor, above, last_fence: sequence.0 };
        } else if sequence.0 == used.floor {
            used.floor += 1;
        } else if sequence.0 > used.floor {
            used.above.insert(sequence.0);
        }
        while used.above.remove(&used.floor) {
            used.floor += 1;
        }
        Ok(())
    }
}
