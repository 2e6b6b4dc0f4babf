//! The time, the actions so far, and the one deadline into which all timers collapse.

use epochal_consensus::Pledge;
use epochal_protocol::{Height, PublicKey, Time};

use crate::{Action, Message, Milestone, Task};

#[derive(Debug)]
pub(crate) struct Outbox {
    pub now: Time,
    pub deadline: Time,
    pub actions: Vec<Action>,
    /// Pledges that the disk has not yet redeemed.
    pub pledges: usize,
    /// Since when it has been at work on them.
    pub pledged_at: Time,
}

/// Marks a step in a block's life. `RUST_LOG=blocks=trace` shows where the time goes.
pub(crate) fn stage(stage: &'static str, height: Height) {
    tracing::trace!(target: "blocks", height = height.0, "{stage}");
}

impl Outbox {
    pub fn new(now: Time) -> Self {
        Self { now, deadline: now, actions: Vec::new(), pledges: 0, pledged_at: now }
    }

    /// Whether that time has come. If not, the replica will be woken when it does.
    pub fn due(&mut self, time: Time) -> bool {
        if time > self.now {
            self.wake_at(time);
        }
        time <= self.now
    }

    /// Like [`Self::due`], and then sets the timer again.
    pub fn every(&mut self, period: std::time::Duration, timer: &mut Time) -> bool {
        let due = self.due(*timer);
        if due {
            *timer = self.now + period;
            self.wake_at(*timer);
        }
        due
    }

    pub fn wake_at(&mut self, time: Time) {
        self.deadline = self.deadline.min(time.max(self.now));
    }

    pub fn push(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub fn send(&mut self, to: PublicKey, message: Message) {
        self.send_all(vec![to], message);
    }

    pub fn send_all(&mut self, to: Vec<PublicKey>, message: Message) {
        if !to.is_empty() {
            self.push(Action::Send { to, message });
        }
    }

    pub fn store(&mut self, task: Task) {
        self.push(Action::Store(task));
    }

    pub fn pledge(&mut self, pledge: Pledge) {
        if self.pledges == 0 {
            self.pledged_at = self.now;
        }
        self.pledges += 1;
        self.store(Task::Pledge(pledge));
    }

    pub fn reached(&mut self, milestone: Milestone) {
        self.push(Action::Reached(milestone));
    }
}
