//! Notices a lane of the store that has work and gets nowhere, as on a disk that hangs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use epochal_replica::{Lane, Status};
use parking_lot::Mutex;

/// For each lane that has work, when it was given that or last finished some.
#[derive(Default)]
pub struct Stalls(Mutex<BTreeMap<Lane, Instant>>);

impl Stalls {
    /// The lane has something to do.
    pub fn on_work(&self, lane: Lane) {
        self.0.lock().entry(lane).or_insert_with(Instant::now);
    }

    /// The lane has finished a task.
    pub fn on_progress(&self, lane: Lane) {
        self.0.lock().insert(lane, Instant::now());
    }

    /// The lane has finished a batch.
    pub fn on_idle(&self, lane: Lane) {
        self.0.lock().remove(&lane);
    }

    /// Makes the status say so, if a lane is stuck. The replica cannot tell, since it commits in memory.
    pub fn amend(&self, status: &mut Status) {
        if let Some(trouble) = self.trouble(Instant::now()) {
            (status.serving, status.ready) = (false, false);
            status.trouble.get_or_insert(trouble);
        }
    }

    fn trouble(&self, now: Instant) -> Option<String> {
        self.0.lock().iter().find_map(|(lane, &since)| {
            // One read of an archive, or one step of maintenance, may rightly take much longer than a write to the log.
            let (work, seconds) = match lane {
                Lane::Log => ("writing its log", 10),
                Lane::Read => ("reading its history", 30),
                Lane::Background => ("writing its state", 45),
            };
            (now - since > Duration::from_secs(seconds))
                .then(|| format!("it has been stuck {work} for over {seconds} s; check its disk"))
        })
    }
}

#[test]
fn a_lane_is_stuck_only_while_it_has_work_and_finishes_none() {
    let (stalls, later) = (Stalls::default(), Instant::now() + Duration::from_secs(600));
    for lane in [Lane::Log, Lane::Read, Lane::Background] {
        assert_eq!(stalls.trouble(later), None);
        stalls.on_work(lane);
        assert!(stalls.trouble(later).is_some());
        stalls.on_idle(lane);
    }
}
