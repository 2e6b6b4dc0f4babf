//! The orderer's part in a [lull](crate::ordering::lull).

use epochal_protocol::Position;

use super::{Env, EpochState, Orderer};

impl Orderer {
    /// A peer has work waiting, or has given up on a view.
    pub fn on_woken(&mut self) {
        self.epoch.lull.on_woken();
    }

    /// Stops the view's clocks while the network rests. Something of this node's own `is_waiting` for a block, or is not.
    pub fn rest(&mut self, env: &mut Env, is_waiting: bool) {
        let EpochState { lull, proposer, tree, .. } = &mut self.epoch;
        let was_resting = lull.is_resting();
        let stay = env.pacemaker.stay();
        lull.set_staying(stay.is_calm(env.cx) && env.cx.now < stay.ends(env.cx));
        lull.poll(env.cx, env.safety, tree, is_waiting || self.has_resigned, env.peers, env.out);
        if was_resting {
            env.pacemaker.on_rested(env.cx.now);
        }
        if was_resting && !self.has_resigned {
            proposer.on_rested(env.cx.now, env.pacemaker.term_ends(env.cx));
        }
    }

    /// Whether a peer has said that work waits, and the leader has proposed nothing since.
    pub fn was_woken(&self) -> bool {
        self.epoch.lull.awaits_block()
    }

    pub fn rested_at(&self) -> Position {
        self.epoch.lull.rested_at()
    }

    pub fn is_resting(&self) -> bool {
        self.epoch.lull.is_resting()
    }
}
