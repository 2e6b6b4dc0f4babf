//! When the validators are next asked for their checkpoints. One client does it for all.

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::Instant;

use crate::limits;

#[derive(Default)]
pub struct Polls {
    /// How many have begun, and when the next is due if not at once.
    schedule: Mutex<(usize, Option<Instant>)>,
    first_ended: SetOnce<()>,
}

impl Polls {
    /// The number of the poll, for the one caller that is to make it.
    pub fn claim(&self, now: Instant) -> Option<usize> {
        let (begun, due) = &mut *self.schedule.lock();
        due.is_none_or(|due| due <= now).then(|| {
            *due = Some(now + limits::POLL_GAP);
            std::mem::replace(begun, *begun + 1)
        })
    }

    /// A checkpoint that one validator gave is held against the others' at once.
    pub fn make_due(&self) {
        self.schedule.lock().1 = None;
    }

    pub fn ended(&self) {
        let _ = self.first_ended.set(());
    }

    /// Trust may have slept through a close, after which retired keys could forge receipts. So nothing is
    /// believed until several validators have had the chance to say so.
    pub async fn first_ended(&self) {
        self.first_ended.wait().await;
    }
}
