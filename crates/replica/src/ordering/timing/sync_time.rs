//! How long this node takes to put a signature on record, without the queueing.
//!
//! One sync covers any number of blocks. So a slow disk is like distance: it calls for more blocks in flight, where a want of
//! processors calls for fewer. A round's length cannot tell the two apart, so each validator tells its leaders this figure.

use std::time::Duration;

/// A place where the signing record is kept.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Recorder {
    Disk,
    Cosigner,
}

/// The latest few times of each [`Recorder`], newest first.
#[derive(Debug, Default)]
pub(super) struct SyncTime([[Duration; 2]; 2]);

impl SyncTime {
    pub fn note(&mut self, recorder: Recorder, took: Duration) {
        let latest = &mut self.0[recorder as usize];
        latest.rotate_right(1);
        latest[0] = took;
    }

    /// The slower recorder's best time of late, so one hiccup counts for nothing.
    pub fn get(&self) -> Duration {
        self.0.iter().filter_map(|latest| latest.iter().copied().min()).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::Recorder::*;
    use super::*;

    #[test]
    fn one_slow_sync_is_a_hiccup_and_two_make_a_slow_disk_however_quick_the_cosigner_is() {
        let mut time = SyncTime::default();
        let figures =
            [(Disk, 200), (Cosigner, 1), (Disk, 300), (Cosigner, 1), (Disk, 2)].map(|(recorder, ms)| {
                time.note(recorder, Duration::from_millis(ms));
                time.get().as_millis()
            });
        assert_eq!(figures, [0, 0, 200, 200, 2]);
    }
}
