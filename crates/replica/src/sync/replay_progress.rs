//! How a replay is getting on, for the operator's log.

use std::time::Duration;

use epochal_protocol::{Position, Time};

use super::state::limits::REPORT;

/// Spans the replays that follow one another until the node is level.
#[derive(Debug, Default)]
pub(super) struct ReplayProgress {
    /// Where the ledger and the log stood at the last report, or when the replays began.
    reported: Option<(Time, Position, Position)>,
    observed: Time,
    /// Whether the executor then had room for more entries, and for how long it has had since the last report.
    wants_entries: bool,
    wanted_entries: Duration,
}

impl ReplayProgress {
    /// The ledger is replaying at this `position`, and the log has reached the `head`. Returns what to log, if it is time to.
    /// While the node `wants_entries`, it is the peers that hold the replay back.
    pub fn observe(
        &mut self,
        now: Time,
        position: Position,
        head: Position,
        wants_entries: bool,
    ) -> Option<String> {
        let step = now - std::mem::replace(&mut self.observed, now);
        if step > REPORT {
            (self.reported, self.wanted_entries) = (None, Duration::ZERO);
        } else if self.wants_entries {
            self.wanted_entries += step;
        }
        self.wants_entries = wants_entries;
        let (at, earlier, earlier_head) = *self.reported.get_or_insert((now, position, head));
        if now - at < REPORT {
            return None;
        }
        self.reported = Some((now, position, head));
        let [replayed, grown] =
            [(position, earlier), (head, earlier_head)].map(|(to, from)| rate(to, from, now - at));
        let behind = head.0.saturating_sub(position.0);
        let outlook = match behind.checked_div(replayed.saturating_sub(grown)) {
            Some(seconds) => format!("about {seconds} s left"),
            None => "not gaining".into(),
        };
        let waited = 100.0 * std::mem::take(&mut self.wanted_entries).div_duration_f64(now - at);
        Some(format!(
            "at {position}, {behind} entries behind, replaying {replayed} a second while the log grows by {grown}, \
             and waiting for peers {waited:.0}% of the time; {outlook}"
        ))
    }
}

/// In entries a second.
fn rate(to: Position, from: Position, span: Duration) -> u64 {
    (to.0.saturating_sub(from.0) as f64 / span.as_secs_f64()) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The reports of ten seconds, for a ledger that begins 10,000 entries behind a log which grows by 100 a second.
    fn reports(replayed: u64) -> Vec<String> {
        let mut progress = ReplayProgress::default();
        let observe = |at: u64| {
            let (position, head) = (Position(replayed * at), Position(10_000 + 100 * at));
            progress.observe(Time(1_000_000 * at), position, head, at.is_multiple_of(5))
        };
        (0..=10).filter_map(observe).collect()
    }

    #[test]
    fn a_replay_reports_every_five_seconds_whether_it_gains_on_the_log() {
        let gaining = "at 6000, 5000 entries behind, replaying 600 a second while the log grows by 100, \
                       and waiting for peers 20% of the time; about 10 s left";
        assert_eq!(reports(600)[1..], [gaining]);
        assert!(reports(50).iter().all(|report| report.ends_with("not gaining")));
    }
}
