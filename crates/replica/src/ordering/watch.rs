//! Watches how the leader serves this node, and says when that is a reason to [complain](super::complaints).
//!
//! It goes by this node's own clock and by what it has itself seen, since a leader chooses all that its blocks say.
//!
//! **An overload is no reason.** Requests then wait under any leader, and a change only empties the pipeline. So a wait counts
//! against the leader only as far as this node has had time to spare: each moment in which it checks or executes blocks is
//! credited. A leader that keeps it busy for the *demanded* share of the time is doing as well as can be asked, and one that
//! cannot keep up leaves it idle.
//!
//! A quorum of slower machines leaves it idle too, so all the time is credited in which a blocking set says that it is *saturated*.
//! Something else may be what limits every leader, such as the links. So the demand also falls each
//! time that a leader fails it, and the network settles on one that does about as well as the best has. See journal 2701.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_protocol::{Header, Height, RequestId, Time};

use crate::Grievance;
use crate::context::Context;
use crate::mempool::{Missing, Placed, overdue};
use crate::outbox::Outbox;
use crate::peers::PING_PERIOD;

/// The share of the time for which a leader must keep this node busy while requests queue. It is halved each time that one fails,
/// at most so often.
const MOST_DEMANDED: f64 = 0.75;
const MOST_CONCESSIONS: u32 = 6;
/// The time constant over which a node judges whether it is saturated itself.
const SATURATING: Duration = Duration::from_millis(300);
/// Liars that lead in a row must not lower it below this part of what a leader has lately achieved with a queue, or below all that
/// one has achieved without.
const PART_OF_THE_BEST: f64 = 2.0 / 3.0;
const ACHIEVEMENT_LASTS: Duration = Duration::from_secs(60);
/// One concession is taken back after this long, in case the leaders that failed were all bad.
const CONCESSION_LASTS: Duration = Duration::from_secs(20);
/// All are taken back once nothing has been late for this long. What a leader achieves is measured over as long.
const RELIEF: Duration = Duration::from_secs(2);
/// How long a fault must last that no load explains, but that a lost message or a hiccup could.
const PERSISTENCE: Duration = Duration::from_secs(1);
/// How much of the log a replay must get through without the first request of our queue at the leader.
const MISSING_FOR: Duration = Duration::from_millis(2500);
/// A member is passed over if it gets less than one part in so many of its share of the blocks.
const SHARE_PARTS: f64 = 3.0;

/// What the rest of the node knows of how the leader serves it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Service {
    pub is_ready: bool,
    /// Whether the node has a ledger at all, and whether that is at work.
    pub has_ledger: bool,
    pub is_executing: bool,
    /// How long the ledger trails the commits that it has heard of.
    pub lag: Duration,
    pub missing: Option<Missing>,
    pub with_leader: Option<Time>,
    pub first_listed: Option<RequestId>,
    pub has_own_overdue: bool,
}

/// What the node knows at one step.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seen {
    /// Whether blocks are being checked or executed, or wait for its own disk.
    pub is_busy: bool,
    /// Whether its ledger follows the blocks, and how long after a proposal it may have executed one.
    pub is_ready: bool,
    pub lag: Duration,
    /// While it replays the log, the oldest of its requests that it has not come upon.
    pub missing: Option<Missing>,
    /// When its oldest request that is in no block first went to a leader, and the first on its overdue list.
    pub with_leader: Option<Time>,
    pub first_listed: Option<RequestId>,
    /// Its member's share of a full block.
    pub share: f64,
    /// Whether what it has to say on the log itself is overdue.
    pub has_own_overdue: bool,
    /// Whether it can vote again only in another view, although it has not timed out.
    pub is_barred: bool,
    /// Whether a blocking set says that it can go no faster.
    pub is_quorum_saturated: bool,
    /// The time of the view's highest block that has its ancestors. A header alone says nothing, since it need lead nowhere.
    pub dated: Option<Time>,
    pub certified: Height,
    pub committed: Height,
    /// The lowest height at which it lacks a certified block.
    pub gap: Option<Height>,
}

/// What a leader is allowed, as things stand.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Allowed {
    /// When it can first have placed anything.
    pub opened: Time,
    /// From forwarding a request until it is in a block.
    pub placing: Duration,
    /// From the sight of a block with requests until its commit.
    pub committing: Duration,
    /// Between any two commits.
    pub idling: Duration,
    /// How far a block's time may be behind our clock.
    pub backdating: Duration,
}

/// Outlives views and epochs, as the demand must.
#[derive(Debug)]
pub(crate) struct Watch {
    /// Until its first pings are back, a node does not know how far away the others are.
    measured_by: Time,
    polled_at: Time,
    was_busy: bool,
    /// The share of the time for which it has lately been busy, and when it last saw a block with requests.
    busy_share: f64,
    loaded_at: Time,
    demand: Demand,
    /// The certified height that this node waits to have all blocks up to, and since when. That outlasts a view.
    awaited: Option<(Height, Time)>,
    withheld: Debt,
    /// The blocks with requests that are not committed, and when each was first seen.
    uncommitted: VecDeque<(Height, Time)>,
    committed: (Height, Time),
    view: OfView,
}

#[derive(Debug, Default)]
struct OfView {
    placing: Debt,
    committing: Debt,
    has_failed: bool,
    /// Whether the last step found our requests late, and whether it found them passed over.
    places_late: bool,
    is_passed_over: bool,
    /// A moment at which requests were with the leader, until all of those are in blocks, and what has been placed since.
    batch: Option<(Time, Placed)>,
    /// The first request on our overdue list, and by when the leader has been sent it.
    listed: Option<(RequestId, Time)>,
    /// The request that a replay now misses, as it was first found.
    missing: Option<Missing>,
    /// The time of the latest block, and when we saw it.
    dated: Option<(Time, Time)>,
    backdated_since: Option<Time>,
}

/// The part of a wait that our own work does not explain.
#[derive(Debug, Default)]
struct Debt(Duration);

/// The time since the last step, and the credit for it.
#[derive(Clone, Copy)]
struct Interval {
    elapsed: Duration,
    credit: Duration,
}

impl Debt {
    /// Whether it has reached the `limit`, for a wait that has lasted `since` then.
    fn poll(
        &mut self,
        now: Time,
        since: Option<Time>,
        step: Interval,
        limit: Duration,
        out: &mut Outbox,
    ) -> bool {
        self.0 = (self.0 + step.elapsed).saturating_sub(step.credit).min(now - since.unwrap_or(now));
        since.is_some_and(|since| out.poll(since.max(now) + limit.saturating_sub(self.0)))
    }
}

/// How busy a leader must keep this node while requests queue, as a share of the time.
#[derive(Debug, Default)]
struct Demand {
    /// How often it has been halved, and when that count last changed.
    concessions: u32,
    changed_at: Time,
    late_at: Time,
    /// The least that it can be for what leaders have lately achieved, and when one did.
    achieved: (f64, Time),
    /// Since when the time that we were busy has been added up, and that time.
    measure: (Time, Duration),
}

impl Demand {
    fn share(&self) -> f64 {
        (MOST_DEMANDED / f64::from(1 << self.concessions)).max(self.achieved.0).min(MOST_DEMANDED)
    }

    fn follow(&mut self, now: Time, busy: Duration, is_late: bool) {
        if is_late {
            self.late_at = now;
        } else if now - self.late_at >= RELIEF {
            self.concessions = 0;
        }
        if now - self.changed_at >= CONCESSION_LASTS {
            (self.concessions, self.changed_at) = (self.concessions.saturating_sub(1), now);
        }
        self.measure.1 += busy;
        if now - self.measure.0 >= RELIEF {
            let (since, busy) = std::mem::replace(&mut self.measure, (now, Duration::ZERO));
            let part = if self.late_at > since { PART_OF_THE_BEST } else { 1.0 };
            let share = part * busy.div_duration_f64(now - since);
            if share >= self.achieved.0 || now - self.achieved.1 >= ACHIEVEMENT_LASTS {
                self.achieved = (share, now);
            }
        }
    }

    fn concede(&mut self, now: Time) {
        (self.concessions, self.changed_at) = ((self.concessions + 1).min(MOST_CONCESSIONS), now);
    }
}

impl Watch {
    pub fn new(now: Time) -> Self {
        Self {
            measured_by: now + 2 * PING_PERIOD,
            polled_at: now,
            was_busy: false,
            busy_share: 0.0,
            loaded_at: Time(0),
            demand: Demand::default(),
            awaited: None,
            withheld: Debt::default(),
            uncommitted: VecDeque::new(),
            committed: (Height(0), now),
            view: OfView::default(),
        }
    }

    /// A view has begun. Its leader must commit the blocks up to the `certified` one, and may abandon the rest.
    pub fn on_view(&mut self, certified: Height) {
        self.uncommitted.retain(|(height, _)| *height <= certified);
        if std::mem::take(&mut self.view).has_failed {
            self.demand.concede(self.polled_at);
        }
    }

    pub fn on_epoch(&mut self) {
        self.on_view(Height(0));
        self.awaited = None;
    }

    /// Takes a header of the present view.
    pub fn on_header(&mut self, header: &Header, now: Time) {
        if header.payload_len > 0 {
            self.loaded_at = now;
        }
        if header.payload_len > 0 && self.uncommitted.back().is_none_or(|(last, _)| *last < header.height) {
            self.uncommitted.push_back((header.height, now));
        }
    }

    /// A block that held this much has been executed.
    pub fn on_placed(&mut self, block: Placed) {
        if let Some((_, placed)) = &mut self.view.batch {
            (placed.own, placed.total) = (placed.own + block.own, placed.total + block.total);
        }
    }

    /// The share of the time for which a leader must now keep this node busy while requests queue.
    pub fn demanded(&self) -> f64 {
        self.demand.share()
    }

    /// Whether it is as busy as any leader is asked to keep it.
    pub fn is_saturated(&self) -> bool {
        self.busy_share >= MOST_DEMANDED
    }

    /// Whether its requests have waited for longer than the load explains.
    pub fn is_unserved(&self) -> bool {
        self.view.places_late || self.view.is_passed_over
    }

    /// Whether the blocks that it has executed have left its requests out.
    pub fn is_passed_over(&self) -> bool {
        self.view.is_passed_over
    }

    /// Whether blocks have lately carried requests.
    pub fn is_loaded(&self) -> bool {
        self.polled_at - self.loaded_at < PING_PERIOD
    }

    /// What this node has against the leader, if anything. It must be called in every step.
    pub fn poll(
        &mut self,
        cx: &Context,
        seen: Seen,
        allowed: Allowed,
        out: &mut Outbox,
    ) -> Option<Grievance> {
        let (now, allowed) = (cx.now, Allowed { opened: allowed.opened.max(self.measured_by), ..allowed });
        // Steps are never further apart than pings, unless this node was paused.
        let elapsed = (now - std::mem::replace(&mut self.polled_at, now)).min(PING_PERIOD);
        let busy = if std::mem::replace(&mut self.was_busy, seen.is_busy) { elapsed } else { Duration::ZERO };
        let excused = if seen.is_quorum_saturated { elapsed } else { busy };
        let step = Interval { elapsed, credit: excused.div_f64(self.demand.share()) };
        self.busy_share = (SATURATING.mul_f64(self.busy_share) + busy).div_duration_f64(SATURATING + elapsed);

        while self.uncommitted.pop_front_if(|(height, _)| *height <= seen.committed).is_some() {}
        if self.committed.0 != seen.committed {
            self.committed = (seen.committed, now);
        }
        if let Some(time) = seen.dated
            && self.view.dated.is_none_or(|(latest, _)| latest != time)
        {
            self.view.dated = Some((time, now));
        }
        let is_seated = cx.committee.seat_of(&cx.me).is_some();
        let is_kept_behind = is_seated && self.is_kept_behind(now, seen, step, allowed, out);
        let waiting = |since: Option<Time>| since.filter(|_| seen.is_ready).map(|at| at.max(allowed.opened));
        let sent = waiting(seen.with_leader);
        let proposed = waiting(self.uncommitted.front().map(|(_, at)| *at)).filter(|_| is_seated);

        let waits = [(sent, allowed.placing), (proposed, allowed.committing)];
        let is_late = waits.iter().any(|(since, limit)| since.is_some_and(|since| now - since >= *limit));
        self.demand.follow(now, busy, is_late);
        let places_late = self.view.placing.poll(now, sent, step, allowed.placing, out);
        let commits_late = self.view.committing.poll(now, proposed, step, allowed.committing, out);
        self.view.has_failed |= places_late || commits_late;
        let judges = seen.is_ready && is_seated;
        let is_idling = judges && out.poll(self.committed.1.max(allowed.opened) + allowed.idling);
        let is_passed_over = self.is_missing_for_long(seen.missing, allowed)
            || (seen.is_ready && self.poll_passed_over(cx, seen, allowed, out));
        (self.view.places_late, self.view.is_passed_over) = (places_late, is_passed_over);
        let faults = [
            (places_late, Grievance::LateRequests),
            (is_passed_over, Grievance::PassedOver),
            (is_kept_behind, Grievance::WithheldBlocks),
            (commits_late || is_idling, Grievance::LateCommits),
            (judges && self.is_backdated(allowed.backdating + seen.lag), Grievance::OldBlockTime),
        ];
        faults.into_iter().find_map(|(is_found, grievance)| is_found.then_some(grievance))
    }

    /// A node that starts behind has nothing against the leader. One that falls behind has, until it is level again.
    fn is_kept_behind(
        &mut self,
        now: Time,
        seen: Seen,
        step: Interval,
        allowed: Allowed,
        out: &mut Outbox,
    ) -> bool {
        self.awaited = match (self.awaited, seen.gap) {
            (Some((height, since)), Some(gap)) if gap <= height => Some((height, since)),
            (awaited, Some(_)) if seen.is_ready || awaited.is_some() => Some((seen.certified, now)),
            _ => None,
        };
        let since = self.awaited.map(|(_, since)| since);
        self.withheld.poll(now, since, step, allowed.placing + allowed.committing, out)
    }

    /// However busy an honest leader is, it gives each member its share, and begins its blocks with the overdue lists.
    ///
    /// What has been seen outlasts a replay, or a leader could hide behind one replay after another.
    fn poll_passed_over(&mut self, cx: &Context, seen: Seen, allowed: Allowed, out: &mut Outbox) -> bool {
        let OfView { batch, listed, .. } = &mut self.view;
        let Seen { with_leader: oldest, first_listed, .. } = seen;
        batch.take_if(|(at, _)| oldest.is_none_or(|oldest| *at < oldest));
        let short_since =
            oldest.map(|_| *batch.get_or_insert((cx.now, Placed::default()))).and_then(|(at, placed)| {
                let is_short = SHARE_PARTS * (placed.own as f64) < seen.share * placed.total as f64;
                // Others' word excuses every other wait, and would let a leader place nothing at all.
                (is_short || (placed.own == 0 && seen.is_quorum_saturated)).then_some(at)
            });
        listed.take_if(|(id, _)| Some(*id) != first_listed);
        let sent_by = cx.now + cx.repeat_period(overdue::SEND_PERIOD);
        let listed_since = first_listed.map(|id| listed.get_or_insert((id, sent_by)).1);
        let own_since = seen.has_own_overdue.then_some(allowed.opened);
        let mut waits = [short_since, listed_since, own_since].into_iter().flatten();
        waits.any(|since| out.poll(since.max(allowed.opened) + PERSISTENCE + seen.lag))
    }

    /// The leader takes each member's requests in their order, and gives each member a share. So no load explains why one stays
    /// the oldest. That is timed by the log which has been replayed, and so does not depend on how slow this node is.
    fn is_missing_for_long(&mut self, missing: Option<Missing>, allowed: Allowed) -> bool {
        let Some(now) = missing else { return false };
        self.view.missing.take_if(|first| first.id != now.id);
        let first = self.view.missing.get_or_insert(now);
        first.until.max(allowed.opened) + MISSING_FOR <= now.until
    }

    fn is_backdated(&mut self, allowed: Duration) -> bool {
        let Some((time, seen_at)) = self.view.dated else { return false };
        if seen_at - time <= allowed {
            self.view.backdated_since = None;
            return false;
        }
        seen_at - *self.view.backdated_since.get_or_insert(seen_at) >= PERSISTENCE
    }
}
