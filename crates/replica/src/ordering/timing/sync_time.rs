//! How long this node takes to put a signature on record, without the queueing.
//!
//! One sync covers any number of blocks. So a slow disk is like distance: it calls for more blocks in flight, where a want of
//! processors calls for fewer. A round's length cannot tell the two apart, so each validator tells its leaders this figure.
//!
//! Every proposal waits for its leader's syncs. So a node whose syncs are far slower than a quorum's should not lead.

use std::time::Duration;

use epochal_protocol::Time;

/// A node is far slower than a quorum if its syncs take twice as long, and this much more. A turn with such syncs then holds
/// clients up for about as long as one that is skipped.
const FAR_SLOWER: Duration = Duration::from_millis(50);

/// A place where the signing record is kept.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Recorder {
    Disk,
    Cosigner,
}

/// The syncs that have ended, and the one that is under way.
#[derive(Debug, Default)]
pub(super) struct SyncTime {
    /// The latest few times of each [`Recorder`], newest first.
    latest: [[Duration; 2]; 2],
    /// Our figure at the latest two rounds of pings, newest first. The peers' figures are as old as the second.
    at_pings: [Duration; 2],
    /// How long the quorum went on without us, when each [`Recorder`] last ended a sync.
    outrun_for: [Duration; 2],
    /// When the oldest sync began that has yet to end.
    pending_since: Option<Time>,
    /// The latest time at which a quorum is known to have finished syncs of its own.
    quorum_synced_at: Time,
}

impl SyncTime {
    pub fn note(&mut self, recorder: Recorder, took: Duration) {
        self.outrun_for[recorder as usize] = self.hung_for();
        let latest = &mut self.latest[recorder as usize];
        latest.rotate_right(1);
        latest[0] = took;
    }

    /// The slower recorder's best time of late, so one hiccup counts for nothing.
    pub fn get(&self) -> Duration {
        self.latest.iter().filter_map(|latest| latest.iter().copied().min()).max().unwrap_or_default()
    }

    pub fn note_round_of_pings(&mut self) {
        self.at_pings = [self.get(), self.at_pings[0]];
    }

    pub fn note_pending(&mut self, since: Option<Time>) {
        self.pending_since = since;
    }

    /// A quorum has put votes on record `at` this time or later.
    pub fn note_quorum_synced(&mut self, at: Time) {
        self.quorum_synced_at = at;
    }

    /// How long the quorum has gone on during the sync that is under way.
    fn hung_for(&self) -> Duration {
        self.pending_since.map(|since| self.quorum_synced_at - since).unwrap_or_default()
    }

    /// Whether our syncs take far longer than those of a `quorum`. A slowness that the quorum shares is no reason to change the
    /// leader. So ours counts only as far as the quorum went on meanwhile, until it is as old as the quorum's figures.
    pub fn is_far_slower_than(&self, quorum: Duration) -> bool {
        let shown = self.outrun_for.into_iter().fold(self.at_pings[1], Duration::max);
        self.get().min(shown).max(self.hung_for()) > 2 * quorum + FAR_SLOWER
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

    #[test]
    fn a_slow_cosigner_is_far_slower_only_than_a_quorum_that_is_quick() {
        let mut time = SyncTime::default();
        (0..2).for_each(|_| time.note(Cosigner, Duration::from_millis(700)));
        time.note_round_of_pings();
        assert!(!time.is_far_slower_than(Duration::ZERO), "the quorum's figures are older than our slowness");
        time.note_round_of_pings();
        assert_eq!([1, 400].map(|ms| time.is_far_slower_than(Duration::from_millis(ms))), [true, false]);
    }

    #[test]
    fn slow_syncs_count_at_once_if_a_quorum_went_on_during_the_last() {
        let (mut time, began, took) = (SyncTime::default(), Time(1_000_000), Duration::from_millis(700));
        time.note(Cosigner, took);
        time.note_pending(Some(began));
        time.note_quorum_synced(began + took);
        time.note(Cosigner, took);
        time.note_pending(None);
        assert!(time.is_far_slower_than(Duration::ZERO));
    }

    #[test]
    fn a_sync_that_hangs_counts_only_while_a_quorum_goes_on() {
        let (mut time, began) = (SyncTime::default(), Time(1_000_000));
        time.note_pending(Some(began));
        time.note_quorum_synced(began);
        assert!(!time.is_far_slower_than(Duration::ZERO));
        time.note_quorum_synced(began + 2 * FAR_SLOWER);
        assert!(time.is_far_slower_than(Duration::ZERO));
        time.note_pending(None);
        assert!(!time.is_far_slower_than(Duration::ZERO));
    }
}
