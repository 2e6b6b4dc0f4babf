//! A node cannot tell by itself that its disk is old. So on every start it asks a quorum what they can prove, and catches
//! up with that before it votes or answers.
//!
//! Its signing record may be as old as its data, if the whole machine was rolled back. So it asks a quorum of the *others*
//! if it can. They have an honest member in common with any quorum that its earlier life signed with, and so are at most
//! one view behind that life. It sits out their view and the next. It times out there only after they have, since its
//! timeout must report any QC that its earlier life voted on.
//!
//! In a bare quorum it must wait for the others in vain. An old disk could claim to have waited too, so the disk is believed only
//! during a [`Silence`]: no life that ran from it can have signed anything by then, and the restart is then no more than a pause.
//! A silence is timed by the machine's [`Uptime`], since a restored machine often has the time of day of its snapshot.
//! It may be bound to a [note](Uptime::note) in the machine's memory, which shows that nothing was signed after its end either.
//!
//! ```text
//!              a quorum has reported;              all that they proved              their high QC
//!              sit out their view and the next     is committed                      is committed too
//!   Asking  ───────────────────────▶  CatchingUp  ──────────────────▶  Writable  ──────────────────▶  Readable
//!      ▲                                                               vote, and take                 serve balances
//!      └── a new epoch, unless the node was awake and made its         requests
//!          key for that epoch since it started
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_consensus::{Safety, Silence};
use epochal_protocol::{Epoch, Height, PublicKey, SeatIndex, SeededRng, Time, View, VotingKey};
use rand::Rng;

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Action, Message, Milestone};

const CHALLENGE_PERIOD: Duration = Duration::from_millis(300);
/// How long a node whose own report would complete a quorum waits for others instead. It cannot wait for ever, since
/// they may be dead, and a bare quorum must commit.
const WAIT_FOR_OTHERS: Duration = Duration::from_secs(6);
/// Once it has waited this long, it records what is left. A restart that takes that up listens for at least as long again.
const LEAST_WAIT: Duration = Duration::from_secs(1);
/// How long each such record binds it to sign nothing, and so how long a restart may take. None outlasts the wait.
const SILENCE: Duration = Duration::from_secs(3);
/// For how long after its end a silence is believed, if its note is still there. A start that cannot see the note outwaits that.
const GRACE: Duration = Duration::from_secs(3);
/// In the views that it sits out, how long a seat whose timeout it waits for may go unheard, or outstay the longest turn.
const WAIT_FOR_TIMEOUTS: Duration = Duration::from_secs(2);

/// A reading of a clock that nobody can set.
#[derive(Clone, Copy, Debug, Default)]
pub struct Uptime {
    /// Differs from one boot of the machine to the next.
    pub boot: u32,
    /// The time since that boot.
    pub elapsed: Duration,
    /// Identifies a note in the machine's memory, if one can be kept there. It is the same from one start to the next until
    /// [`Action::RemoveNote`] or a new boot, and then never again, whatever is rolled back.
    pub note: Option<u32>,
}

/// What a node may do, in rising order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Readiness {
    /// No quorum has answered its challenge.
    Asking,
    CatchingUp,
    /// It may take requests, and vote if it has a seat.
    Writable,
    /// Its ledger also holds all that had a receipt when it started.
    Readable,
}

/// How far this node has got in coming back.
#[derive(Debug)]
pub(crate) struct Startup {
    stage: Stage,
    /// The height of the high QC that a quorum reported, until as much is committed. A leader may have given receipts
    /// that far and died with the only commit certificate, so an earlier read could lack them.
    in_doubt: Option<Height>,
    /// The newest voting key made since this start. No earlier life of this node can have signed with it.
    fresh_key: Option<VotingKey>,
    /// The last view of this epoch in which an earlier life can have signed, as far as the reports have shown.
    earlier_life: View,
    /// The view in which it last found a quorum. No earlier life can have held a QC of a later one.
    found_in: View,
    /// The validators that were waited for in vain, and have sent nothing since. A new epoch does not wait for them again.
    absent: BTreeSet<PublicKey>,
    /// What is left of [`WAIT_FOR_OTHERS`]. A new epoch does not renew it, or short epochs would keep it from ever ending.
    wait_left: Duration,
    /// When the last [`Silence`] ends. Not even a quorum of the others cuts it short.
    silent_until: Time,
    /// The machine's uptime was at least this, at this time.
    uptime: (Uptime, Time),
    /// The note or the boot to which it binds its silences.
    witness: u32,
    /// The seats that have challenged us in this epoch. They are starting too, and so vote on nothing up to these views.
    starting: BTreeMap<SeatIndex, View>,
    /// When [`WAIT_FOR_TIMEOUTS`] ends, unless more is heard.
    times_out_at: Time,
    /// When it ends whatever is heard, since an honest seat would have timed out by then.
    times_out_by: Time,
    /// When the view has outlasted the longest turn that this node would allow.
    turn_ends: Time,
}

#[derive(Debug)]
enum Stage {
    Asking {
        nonce: u64,
        reported: BTreeSet<SeatIndex>,
        /// Whether any of them had timed out in its view, so that the next view may be open.
        has_any_timed_out: bool,
        next_challenge: Time,
        /// When its own report will count. The wait begins only once that would make a quorum, so that a node which
        /// was cut off when it started does not settle for the first to answer.
        own_counts_at: Option<Time>,
    },
    /// A quorum has proved that this height is committed.
    CatchingUp(Height),
    Awake,
}

impl Stage {
    fn asking(rng: &mut SeededRng) -> Self {
        Self::Asking {
            nonce: rng.next_u64(),
            reported: BTreeSet::new(),
            has_any_timed_out: false,
            next_challenge: Time(0),
            own_counts_at: None,
        }
    }
}

impl Startup {
    pub fn new(recorded: Option<Silence>, uptime: Uptime, now: Time, rng: &mut SeededRng) -> Self {
        let up = Time(0) + uptime.elapsed;
        let is_noted = |silence: &Silence| Some(silence.witness) == uptime.note;
        let can_time = |silence: &Silence| is_noted(silence) || silence.witness == uptime.boot;
        let lapses =
            |silence: &Silence| if is_noted(silence) { silence.until + GRACE } else { silence.until };
        let silence = recorded
            .filter(can_time)
            .filter(|silence| up < lapses(silence) && silence.until <= up + SILENCE + GRACE);
        // This disk may have been moved here, and the place that it came from may still believe the silence.
        let is_foreign = recorded.is_some_and(|silence| !can_time(&silence));
        let silent_for = silence.map(|silence| silence.until - up).or(is_foreign.then_some(SILENCE + GRACE));
        // A machine that loses its notes would otherwise find every silence foreign.
        let keeps_notes = silent_for.is_none() || silence.as_ref().is_some_and(is_noted);
        let left = |silence: Silence| Duration::from_millis(silence.wait_left_ms.into()).max(LEAST_WAIT);
        let mut stage = Stage::asking(rng);
        // The record has the certificates of earlier reports, and no more.
        if let Stage::Asking { has_any_timed_out, .. } = &mut stage {
            *has_any_timed_out = silence.is_some();
        }
        Self {
            stage,
            in_doubt: None,
            fresh_key: None,
            earlier_life: View(0),
            found_in: View(0),
            absent: BTreeSet::new(),
            wait_left: silence.map_or(WAIT_FOR_OTHERS, left),
            silent_until: silent_for.map_or(Time(0), |span| now + span),
            uptime: (uptime, now),
            witness: uptime.note.filter(|_| keeps_notes).unwrap_or(uptime.boot),
            starting: BTreeMap::new(),
            times_out_at: Time(0),
            times_out_by: Time(0),
            turn_ends: Time(0),
        }
    }

    /// A node whose ledger is not live is at best catching up.
    pub fn readiness(&self, is_live: bool) -> Readiness {
        match self.stage {
            Stage::Asking { .. } => Readiness::Asking,
            Stage::Awake if is_live && self.in_doubt.is_none() => Readiness::Readable,
            Stage::Awake if is_live => Readiness::Writable,
            Stage::Awake | Stage::CatchingUp(_) => Readiness::CatchingUp,
        }
    }

    /// Whether it has caught up with a quorum since it started, even if it has fallen behind again.
    pub fn is_awake(&self) -> bool {
        matches!(self.stage, Stage::Awake)
    }

    /// We have answered a roll call, with a fresh key unless we had answered it before a restart.
    pub fn on_answered(&mut self, fresh_key: Option<VotingKey>) {
        self.fresh_key = fresh_key.or(self.fresh_key);
    }

    /// In a new epoch, only a node that was awake and has no older key to sign with may skip the challenge.
    pub fn begin_epoch(&mut self, cx: &Context, safety: &Safety, rng: &mut SeededRng) {
        let key = safety.seat().map(|seat| cx.committee[seat].voting_key);
        (self.in_doubt, self.earlier_life) = (None, View(0));
        self.starting.clear();
        self.pause_wait(cx.now);
        if !matches!(self.stage, Stage::Awake) || key.is_some_and(|key| Some(key) != self.fresh_key) {
            self.stage = Stage::asking(rng);
        }
    }

    /// Keeps what is left of the wait for the next challenge, and at least the time in which to answer one.
    fn pause_wait(&mut self, now: Time) {
        if let Stage::Asking { own_counts_at: Some(ends), .. } = self.stage {
            self.wait_left = (ends.max(now) - now).max(CHALLENGE_PERIOD);
        }
    }

    /// The node was paused for this long, or its clock has leapt. It has not listened meanwhile, so that is no part of any wait.
    pub fn postpone(&mut self, lost: Duration) {
        if let Stage::Asking { own_counts_at: Some(ends), .. } = &mut self.stage {
            *ends = *ends + lost;
        }
        (self.times_out_at, self.times_out_by) = (self.times_out_at + lost, self.times_out_by + lost);
        // The uptime does not leap.
        (self.silent_until, self.uptime.1) = (self.silent_until + lost, self.uptime.1 + lost);
    }

    /// The process may have been resumed from a snapshot of its memory. So another life may have signed with any of its keys,
    /// and heard from those that were absent.
    pub fn begin_anew(&mut self, now: Time, rng: &mut SeededRng) {
        (self.stage, self.fresh_key, self.wait_left) = (Stage::asking(rng), None, WAIT_FOR_OTHERS);
        self.absent.clear();
        self.starting.clear();
        // That life had the same generator.
        if let Stage::Asking { nonce, .. } = &mut self.stage {
            *nonce ^= now.0;
        }
    }

    /// Challenges those of `peers` whose report is still wanted.
    pub fn challenge(&self, cx: &Context, safety: &Safety, mut peers: Vec<PublicKey>, out: &mut Outbox) {
        if let Stage::Asking { nonce, reported, .. } = &self.stage {
            peers.retain(|peer| cx.committee.seat_of(peer).is_some_and(|seat| !reported.contains(&seat)));
            // It will find its quorum in this view or a later one.
            let through = if is_first_view(cx, safety) { 1 } else { safety.view().next().0 };
            let nonce = through.min(u32::MAX.into()) << 32 | u64::from(*nonce as u32);
            send_challenge(cx, safety, peers, nonce, out);
        }
    }

    /// Counts a report whose certificates have been observed. The nonce shows that it was made after we started.
    pub fn on_report(&mut self, cx: &Context, from: &PublicKey, nonce: u64, has_timed_out: bool) {
        if let Stage::Asking { nonce: asked, reported, has_any_timed_out, .. } = &mut self.stage
            && *asked as u32 == nonce as u32
            && *from != cx.me
        {
            reported.extend(cx.committee.seat_of(from));
            *has_any_timed_out |= has_timed_out;
        }
    }

    /// The nonce names a view through which the sender sits out: in its high half, or as a whole if it is a reminder's.
    pub fn on_challenged(&mut self, cx: &Context, from: &PublicKey, nonce: u64) {
        let through = View(if nonce >> 32 == 0 { nonce } else { nonce >> 32 });
        if let Some(seat) = cx.committee.seat_of(from) {
            self.starting.entry(seat).and_modify(|known| *known = through.max(*known)).or_insert(through);
        }
    }

    /// Whether to keep back the timeout of a view that is sat out. `timed_out` are the seats whose own have been counted.
    ///
    /// A Byzantine leader may hold a vote of an earlier life, and complete a commit with it after the others have reported.
    /// A quorum of the others has an honest member in common with that commit, whose timeout brings the forgotten QC.
    /// That member can vote for as long as its view lasts, so it is waited for while it is heard. Its view may be of any
    /// length, so the wait has no limit until our timeout is all that a TC lacks. By then the honest timeouts and our
    /// [reminder](Self::remind) are a blocking stake, which makes it time out too.
    pub fn holds_timeout(
        &mut self,
        cx: &Context,
        safety: &Safety,
        peers: &Peers,
        timed_out: impl Iterator<Item = SeatIndex>,
        out: &mut Outbox,
    ) -> bool {
        if !safety.is_sitting_out() || safety.has_timed_out() {
            return false;
        }
        // One that was behind may sit out only earlier views, and then catch up and vote on the forgotten QC.
        let starting = self.starting.iter().filter(|(_, through)| !(1..self.found_in.0).contains(&through.0));
        let done: BTreeSet<_> = timed_out.chain(starting.map(|(&seat, _)| seat)).collect();
        let awaited = (cx.committee.indices().filter(|seat| !done.contains(seat)))
            .map(|seat| cx.committee[seat].node_key)
            .filter(|peer| *peer != cx.me && !self.absent.contains(peer));
        let Some(heard) = awaited.map(|peer| peers.last_heard(&peer).unwrap_or_default()).max() else {
            return false;
        };
        let with_own: BTreeSet<_> = done.iter().copied().chain(safety.seat()).collect();
        let is_needed = cx.committee.weigh(with_own) >= cx.committee.quorum();
        // What has ended the first of the two views has brought that QC.
        if is_needed && safety.view() > self.found_in && !matches!(self.stage, Stage::Asking { .. }) {
            return false;
        }
        if safety.sits_out(safety.view().next()) && !is_needed {
            self.times_out_by = self.times_out_by.max(cx.now + WAIT_FOR_TIMEOUTS);
        }
        self.times_out_at = self.times_out_at.max(self.times_out_by.min(heard + WAIT_FOR_TIMEOUTS));
        cx.committee.weigh(done.iter().copied()) < cx.committee.quorum() && !out.poll(self.times_out_at)
    }

    /// Whether to ping the seats, since one that is waited for may be there and have nothing to say.
    pub fn wants_to_hear(&self, safety: &Safety, now: Time) -> bool {
        let is_running_out = now < self.times_out_at && self.times_out_at < now + WAIT_FOR_TIMEOUTS / 2;
        is_running_out && safety.seat().is_some() && safety.is_sitting_out() && !safety.has_timed_out()
    }

    /// If the timeout is still held when the turn should be over, tells the seats that this node votes on nothing here.
    /// The reminder is a challenge whose nonce is the view.
    pub fn remind(&self, cx: &Context, safety: &Safety, peers: &Peers, out: &mut Outbox) {
        let is_held = safety.seat().is_some() && safety.is_sitting_out() && !safety.has_timed_out();
        if is_held && (self.turn_ends..self.times_out_at).contains(&cx.now) {
            send_challenge(cx, safety, peers.connected_seats(cx), safety.view().0, out);
        }
    }

    pub fn on_message(&mut self, from: &PublicKey) {
        self.absent.remove(from);
    }

    /// What this node has concluded from reports is void: its signing record has turned out to be old, or it asked as an
    /// observer and now has a vote.
    pub fn ask_again(&mut self, rng: &mut SeededRng) {
        if !matches!(self.stage, Stage::Asking { .. }) {
            self.stage = Stage::asking(rng);
        }
    }

    /// Whether an earlier life of this node can have signed in this view.
    pub fn may_have_signed_in(&self, view: View) -> bool {
        matches!(self.stage, Stage::Asking { .. }) || view <= self.earlier_life
    }

    /// When a quorum has just reported, returns the last view that this node must sit out. The present view is given up by
    /// every honest validator at `turn_ends`, if not before.
    pub fn poll_quorum(
        &mut self,
        cx: &Context,
        safety: &mut Safety,
        peers: &Peers,
        turn_ends: impl FnOnce() -> Time,
        out: &mut Outbox,
    ) -> Option<View> {
        let Stage::Asking { reported, has_any_timed_out, next_challenge, own_counts_at, .. } =
            &mut self.stage
        else {
            return None;
        };
        let others = cx.committee.weigh(reported.iter().copied());
        let with_own = others + cx.committee.weigh(cx.committee.seat_of(&cx.me));
        let is_sure = others >= cx.committee.quorum();
        let missing = || {
            let seats = cx.committee.indices().filter(|seat| !reported.contains(seat));
            seats.map(|seat| cx.committee[seat].node_key).filter(|peer| *peer != cx.me)
        };
        let has_quorum = is_sure
            || (with_own >= cx.committee.quorum()
                && !safety.is_rolled_back()
                && (missing().all(|peer| self.absent.contains(&peer))
                    || out.poll(*own_counts_at.get_or_insert(cx.now + self.wait_left))));
        if has_quorum && out.poll(self.silent_until) {
            if self.uptime.0.note.take().is_some() {
                out.push(Action::RemoveNote);
            }
            self.witness = self.uptime.0.boot;
            safety.end_silence();
            // Every founder sits out the first view, so only timeouts can open the second.
            let is_founding = is_first_view(cx, safety) && !*has_any_timed_out;
            let sits_out_through = if is_founding { safety.view() } else { safety.view().next() };
            if !is_sure {
                self.absent = missing().collect();
                self.pause_wait(cx.now);
            }
            self.earlier_life =
                if is_sure || self.absent.is_empty() { sits_out_through } else { View(u64::MAX) };
            self.found_in = safety.view();
            self.times_out_at = cx.now + WAIT_FOR_TIMEOUTS;
            self.turn_ends = turn_ends();
            self.times_out_by = self.turn_ends + WAIT_FOR_TIMEOUTS;
            self.stage = Stage::CatchingUp(safety.committed_height());
            self.in_doubt = Some(safety.high_qc().vote_data.block.height);
            out.reached(Milestone::Recovered);
            out.wake();
            return Some(sits_out_through);
        }
        if out.poll_every(CHALLENGE_PERIOD, next_challenge) {
            if let Some(ends) = own_counts_at.filter(|_| !has_quorum) {
                self.record_wait(ends, cx.now, safety, out);
            }
            self.challenge(cx, safety, peers.connected_seats(cx), out);
        }
        None
    }

    /// Nearly every start has a bare quorum for a moment, and that must not cost a silence.
    fn record_wait(&mut self, ends: Time, now: Time, safety: &mut Safety, out: &mut Outbox) {
        let left = ends - now;
        if left + LEAST_WAIT <= WAIT_FOR_OTHERS && safety.seat().is_some() && !safety.is_rolled_back() {
            self.silent_until = self.silent_until.max(ends.min(now + SILENCE));
            let ((Uptime { elapsed, .. }, read_at), witness) = (self.uptime, self.witness);
            let until = Time(0) + elapsed + (self.silent_until - read_at);
            out.pledge(safety.keep_silent(Silence { until, wait_left_ms: left.as_millis() as u32, witness }));
        }
    }

    /// The ledger is live and warm, and has committed this far.
    pub fn on_caught_up_to(&mut self, committed: Height) {
        if matches!(self.stage, Stage::CatchingUp(height) if height <= committed) {
            self.stage = Stage::Awake;
        }
    }

    /// Returns true when enough has just been committed that no receipt can be missing from the ledger.
    pub fn resolve_doubt(&mut self, committed: Height) -> bool {
        self.in_doubt.take_if(|height| *height <= committed).is_some()
    }
}

fn is_first_view(cx: &Context, safety: &Safety) -> bool {
    (cx.epoch(), safety.view()) == (Epoch(1), View(1))
}

/// A peer that is starting too takes a challenge in place of our timeout. So the high QC, which that would report, goes first.
fn send_challenge(cx: &Context, safety: &Safety, peers: Vec<PublicKey>, nonce: u64, out: &mut Outbox) {
    if safety.seat().is_some() && safety.high_qc().vote_data.view > View(0) {
        out.send_all(peers.clone(), Message::certificate(safety.high_qc()));
    }
    out.send_all(peers, Message::Challenge { epoch: cx.epoch(), nonce });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, node, voting_key};

    /// A node that has just started, and has sent its first challenge.
    struct Scene {
        fixture: Fixture,
        startup: Startup,
        nonce: u64,
    }

    impl Scene {
        fn new(stakes: &[u64]) -> Self {
            let mut fixture = Fixture::with_stakes(stakes);
            fixture.connect_all();
            let mut scene = Self {
                startup: Startup::new(None, Uptime::default(), Time(0), &mut fixture.out.rng),
                fixture,
                nonce: 0,
            };
            assert!(!scene.poll());
            (_, scene.nonce) = scene.challenged();
            scene
        }

        fn awake() -> Self {
            let mut scene = Self::new(&[1; 4]);
            assert!(scene.has_quorum_with(&[1, 2, 3]));
            scene.startup.on_caught_up_to(Height(0));
            scene
        }

        fn poll(&mut self) -> bool {
            let Fixture { cx, safety, peers, out, .. } = &mut self.fixture;
            self.startup.poll_quorum(cx, safety, peers, || cx.now, out).is_some()
        }

        fn challenged(&mut self) -> (BTreeSet<PublicKey>, u64) {
            let [(to, Message::Challenge { nonce, .. })] = &self.fixture.sent()[..] else {
                panic!("not exactly one challenge")
            };
            (to.clone(), *nonce)
        }

        fn has_quorum_with(&mut self, reporters: &[u16]) -> bool {
            for &seat in reporters {
                self.startup.on_report(&self.fixture.cx, &node(seat), self.nonce, false);
            }
            self.poll()
        }

        fn readiness_in_next_epoch(mut self) -> Readiness {
            self.fixture.enter_next_epoch();
            self.startup.begin_epoch(&self.fixture.cx, &self.fixture.safety, &mut self.fixture.out.rng);
            self.startup.readiness(true)
        }
    }

    #[test]
    fn a_quorum_of_the_stake_must_report_and_our_own_counts_only_after_a_wait() {
        let mut scene = Scene::new(&[2, 1, 1, 3]);
        assert!(!scene.has_quorum_with(&[1, 2, 2, 9]));
        scene.fixture.advance(10 * WAIT_FOR_OTHERS);
        assert!(!scene.poll());
        assert_eq!(scene.startup.readiness(true), Readiness::Asking);

        // Time spent without even a bare quorum is no part of the wait.
        let mut scene = Scene::new(&[2, 1, 1, 3]);
        scene.fixture.advance(10 * WAIT_FOR_OTHERS);
        assert!(!scene.has_quorum_with(&[3]));
        scene.fixture.advance(WAIT_FOR_OTHERS - Duration::from_millis(1));
        assert!(!scene.poll());
        scene.fixture.advance(Duration::from_millis(1));
        assert!(scene.poll());
        assert!(!scene.poll(), "the node times out only once");
    }

    #[test]
    fn a_new_epoch_waits_again_only_for_those_who_have_been_heard_since() {
        for is_heard in [false, true] {
            let mut scene = Scene::new(&[1; 4]);
            scene.has_quorum_with(&[1, 2]);
            scene.fixture.advance(WAIT_FOR_OTHERS);
            assert!(scene.poll());
            if is_heard {
                scene.startup.on_message(&node(3));
            }
            scene.fixture.enter_next_epoch();
            scene.startup.begin_epoch(&scene.fixture.cx, &scene.fixture.safety, &mut scene.fixture.out.rng);
            scene.fixture.sent();
            scene.poll();
            (_, scene.nonce) = scene.challenged();
            assert_eq!(scene.has_quorum_with(&[1, 2]), !is_heard);
        }
    }

    #[test]
    fn the_wait_for_others_goes_on_across_epochs() {
        let mut scene = Scene::new(&[1; 4]);
        for is_last in [false, false, true] {
            assert!(!scene.has_quorum_with(&[1, 2]));
            scene.fixture.advance(WAIT_FOR_OTHERS / 3);
            assert_eq!(scene.poll(), is_last);
            scene.startup.on_message(&node(3));
            scene.fixture.enter_next_epoch();
            scene.startup.begin_epoch(&scene.fixture.cx, &scene.fixture.safety, &mut scene.fixture.out.rng);
            scene.fixture.sent();
            scene.poll();
            (_, scene.nonce) = scene.challenged();
        }
        assert!(!scene.has_quorum_with(&[1, 2]));
        scene.fixture.advance(CHALLENGE_PERIOD);
        assert!(scene.poll());
    }

    #[test]
    fn nobody_waits_once_a_quorum_of_others_or_every_seat_has_reported() {
        assert!(Scene::new(&[1; 7]).has_quorum_with(&[1, 2, 3, 4, 5]));
        assert!(!Scene::new(&[7, 1, 1]).has_quorum_with(&[1]));
        assert!(Scene::new(&[7, 1, 1]).has_quorum_with(&[1, 2]));
    }

    #[test]
    fn a_report_that_was_made_for_an_earlier_start_does_not_count() {
        let mut scene = Scene::new(&[1; 4]);
        scene.startup = Startup::new(None, Uptime::default(), Time(0), &mut scene.fixture.out.rng);
        assert!(!scene.has_quorum_with(&[1, 2, 3]));
    }

    #[test]
    fn the_challenge_is_repeated_to_those_who_have_not_reported() {
        let mut scene = Scene::new(&[1; 4]);
        scene.has_quorum_with(&[2]);
        assert!(scene.fixture.sent().is_empty());
        scene.fixture.advance(CHALLENGE_PERIOD);
        scene.poll();
        assert_eq!(scene.challenged(), ([1, 3].map(node).into(), scene.nonce));
    }

    #[test]
    fn votes_wait_for_the_reported_commit_and_reads_for_the_reported_high_qc() {
        let mut scene = Scene::new(&[1; 4]);
        let fixture = &mut scene.fixture;
        let first = fixture.block(1, fixture.tree.root(), &fixture.root_qc());
        let second = fixture.block(1, first.header().reference(), &fixture.root_qc());
        fixture.safety.observe_qc(&fixture.commit_qc(&first));
        fixture.safety.observe_qc(&fixture.qc(&second));
        assert!(scene.has_quorum_with(&[1, 2, 3]));

        let readiness = [0, 1, 2].map(|committed| {
            scene.startup.on_caught_up_to(Height(committed));
            scene.startup.resolve_doubt(Height(committed));
            scene.startup.readiness(true)
        });
        assert_eq!(readiness, [Readiness::CatchingUp, Readiness::Writable, Readiness::Readable]);
        assert_eq!(scene.startup.readiness(false), Readiness::CatchingUp);
    }

    #[test]
    fn a_new_epoch_needs_a_challenge_unless_the_node_was_awake_and_its_key_is_fresh() {
        let with_key = |mut scene: Scene, key: VotingKey| {
            scene.startup.on_answered(Some(key));
            scene.startup.on_answered(None);
            scene.readiness_in_next_epoch()
        };
        let (seated, other) = (voting_key(0).public(), voting_key(9).public());
        assert_eq!(with_key(Scene::awake(), seated), Readiness::Readable);
        assert_eq!(with_key(Scene::awake(), other), Readiness::Asking);
        assert_eq!(Scene::awake().readiness_in_next_epoch(), Readiness::Asking);

        let mut catching_up = Scene::new(&[1; 4]);
        assert!(catching_up.has_quorum_with(&[1, 2, 3]));
        assert_eq!(with_key(catching_up, seated), Readiness::Asking);
    }
}
