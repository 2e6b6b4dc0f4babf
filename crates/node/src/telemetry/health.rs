//! Warns in the log when the quorum is lost, when it returns, when a peer follows a rival history, while the
//! cosigner cannot be used, while history may be lost, and while one of this member's offline keys is to be replaced.
//!
//! It looks at the replica's [`Status`] once a second, as any caller could, so the replica knows nothing of it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use epochal_ledger::KeyChange;
use epochal_protocol::PublicKey;
use epochal_replica::{Activity, Role, SeatStatus, Status};

use crate::runtime::dispatcher::Caller;

const PERIOD: Duration = Duration::from_secs(1);
/// A shorter lack of votes is not reported. It is what a start or a reconnection looks like.
const OUTAGE_DELAY: Duration = Duration::from_secs(3);
/// The least time between two warnings of one outage, so that a flapping peer cannot fill the log.
const OUTAGE_REPEAT: Duration = Duration::from_secs(10);
/// The time between two warnings of one peer's rival history.
const RIVAL_REPEAT: Duration = Duration::from_secs(600);
/// The time between two warnings of the same pending changes of key.
const KEY_CHANGE_REPEAT: Duration = Duration::from_secs(3600);
/// A warning names only so many seats, the heaviest first.
const MOST_NAMED: usize = 20;

/// Runs for as long as the node does.
pub async fn watch(caller: Caller) {
    let mut monitor = Monitor::default();
    loop {
        // A node that was replaced hears nobody, so it cannot judge.
        let is_replaced = caller.dispatcher.successor.lock().is_some();
        if !is_replaced && let Some(status) = caller.own_status().await {
            let cosigner =
                monitor.observe_cosigner(caller.dispatcher.cosigner.advice(&status), Instant::now());
            for warning in monitor.observe(&status, Instant::now()).into_iter().chain(cosigner) {
                tracing::warn!("{warning}");
            }
        }
        tokio::time::sleep(PERIOD).await;
    }
}

/// Owns what has been reported so far.
#[derive(Default)]
struct Monitor {
    outage: Option<Outage>,
    cosigner: Option<Outage>,
    history: Option<Outage>,
    /// When each was last reported.
    rivals: BTreeMap<PublicKey, Instant>,
    /// The changes of key that were last reported, and when.
    key_changes: Option<(Vec<KeyChange>, Instant)>,
}

struct Outage {
    since: Instant,
    /// When it was last reported, and what was missing then.
    reported: Option<(Instant, String)>,
}

impl Outage {
    /// Whether a warning that this is missing is due. If so, it counts as given.
    fn report(&mut self, missing: &str, now: Instant) -> bool {
        let is_due = match &self.reported {
            None => now - self.since >= OUTAGE_DELAY,
            Some((at, before)) => before != missing && now - *at >= OUTAGE_REPEAT,
        };
        if is_due {
            self.reported = Some((now, missing.into()));
        }
        is_due
    }
}

impl Monitor {
    /// Returns the warnings that are due.
    fn observe(&mut self, status: &Status, now: Instant) -> Vec<String> {
        let mut warnings = Vec::new();
        self.rivals.retain(|_, reported| now - *reported < RIVAL_REPEAT);
        for key in &status.rivals {
            if !self.rivals.contains_key(key) {
                self.rivals.insert(*key, now);
                warnings.push(format!(
                    "{} follows a rival history: its checkpoint contradicts this node's. See the runbook for a conflict",
                    status.name_of_node(key)
                ));
            }
        }
        warnings.extend(self.observe_quorum(status, now));
        warnings.extend(self.observe_history(status, now));
        warnings.extend(self.observe_key_changes(status, now));
        warnings
    }

    fn observe_cosigner(&mut self, advice: Option<String>, now: Instant) -> Option<String> {
        let Some(advice) = advice else {
            return self.cosigner.take()?.reported.map(|_| "the cosigner is back".into());
        };
        let outage = self.cosigner.get_or_insert(Outage { since: now, reported: None });
        outage.report(&advice, now).then_some(advice)
    }

    /// A validator with a gap is ready only while the others are not whole either.
    fn observe_history(&mut self, status: &Status, now: Instant) -> Option<String> {
        if !(status.ready && status.role == Role::Rebuilding && status.history_gap.is_some()) {
            self.history = None;
            return None;
        }
        let warning = "this validator lacks old entries, and most of the others are not whole either. Erase no disk, \
                       and see \"A gap that nobody can fill\" in docs/operate/history.md";
        let outage = self.history.get_or_insert(Outage { since: now, reported: None });
        outage.report(warning, now).then(|| warning.into())
    }

    /// The delay before a key is replaced protects only a member that notices.
    fn observe_key_changes(&mut self, status: &Status, now: Instant) -> Vec<String> {
        let own = status.members.iter().find(|member| Some(member.id) == status.member);
        let changes = own.map(|member| member.key_changes.clone()).unwrap_or_default();
        if self
            .key_changes
            .as_ref()
            .is_some_and(|(last, at)| *last == changes && now - *at < KEY_CHANGE_REPEAT)
        {
            return Vec::new();
        }
        let warning = |KeyChange { replaces, key, .. }: &KeyChange| {
            format!(
                "this member's {replaces} key is to be replaced by {key}. If you did not ask for that, your {} key is \
                 stolen: see the runbook for recovering an operator key",
                replaces.other()
            )
        };
        let warnings = changes.iter().map(warning).collect();
        self.key_changes = Some((changes, now));
        warnings
    }

    fn observe_quorum(&mut self, status: &Status, now: Instant) -> Option<String> {
        // A node that is far behind does not see the votes, and cannot judge.
        if matches!(status.role, Role::StateSync | Role::Replaying) {
            self.outage.take_if(|outage| outage.reported.is_none());
            return None;
        }
        let (voting, total, quorum) = (status.voting_stake(), status.total_stake(), status.quorum);
        let stake = format!("{voting} of {total} stake is voting, and a quorum is {quorum}");
        if voting >= quorum {
            let outage = self.outage.take().filter(|outage| outage.reported.is_some())?;
            let seconds = (now - outage.since).as_secs();
            let absent = names(status, |seat| seat.activity != Activity::Voting);
            return Some(format!("the quorum is back after {seconds} s: {stake}. Not voting: {absent}"));
        }
        let outage = self.outage.get_or_insert(Outage { since: now, reported: None });
        let missing = names(status, |seat| seat.activity == Activity::Silent);
        let is_due = outage.report(&missing, now);
        is_due.then(|| format!("no quorum is voting, as this node sees it: {stake}. Silent: {missing}"))
    }
}

fn names(status: &Status, is_wanted: impl Fn(&SeatStatus) -> bool) -> String {
    let name = |seat: &SeatStatus| {
        let link = if seat.connected { "" } else { " (not connected)" };
        format!("{}{link}", status.name_of(seat.member))
    };
    let mut seats = Vec::from_iter(status.committee.iter().filter(|seat| is_wanted(seat)));
    seats.sort_by_key(|seat| std::cmp::Reverse(seat.stake));
    let mut names = Vec::from_iter(seats.iter().copied().take(MOST_NAMED).map(name));
    if seats.len() > MOST_NAMED {
        names.push(format!("and {} with no more stake than those", seats.len() - MOST_NAMED));
    }
    if names.is_empty() { "nobody".into() } else { names.join(", ") }
}
