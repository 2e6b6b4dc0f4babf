//! The read gate: the one judge of whether this node may give an answer that can go stale.
//!
//! Those are balances, sequences, "not found", final declines, "no later checkpoint", and all that comes from the account
//! index. Receipts, entries and checkpoints never change, and `status` claims nothing, so they pass a shut gate.
//!
//! Keeping the gate open takes pings to a quorum. So in a large committee it goes *dormant* while nobody reads: it is shut, and
//! the next read waits for one round of pings.

use std::time::Duration;

use epochal_protocol::{Position, Time};

use crate::CallError;
use crate::sync::Readiness;

/// After so many leaders' turns without a commit, the node may be cut off from a network that goes on.
const SILENT_TURNS: u32 = 5;
/// When a quorum's latest word is so many turns old, the node asks the validators where they are.
const INQUIRY_TURNS: u32 = 2;
/// A vast committee is asked a few seats at a time, and a lap takes so many turns. It is asked at once only if that falls a turn behind.
const LAP_TURNS: u32 = 3;

/// Whether answers that can go stale may be given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gate {
    /// They may, as of `floor` or later. That is how far the log was known to be committed when the node caught up.
    Open { floor: Position },
    /// They may not, but only because no quorum has been asked lately. The caller should wait for that.
    Dormant,
    /// They may not. The caller is told this, and retries.
    Shut(CallError),
}

/// What the gate depends on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct GateInputs {
    pub now: Time,
    /// It is at most `Writable` while the node has met a rival to its checkpoint, and cannot tell which is true.
    pub readiness: Readiness,
    /// How far the ledger has committed.
    pub position: Position,
    /// When it last did. Even an idle network commits in every turn.
    pub committed_at: Time,
    /// How far the log is known to be committed.
    pub known_position: Position,
    /// A leader's turn, with the back-off. Without that, no sequence could be read on a slow network.
    pub turn: Duration,
    /// The same as it is configured, with no back-off.
    pub least_turn: Duration,
    /// How long a turn must be if a quorum is to answer pings in time.
    pub ping_turn: Duration,
    /// Whether the committee is so large that it is asked only for the sake of a read.
    pub may_doze: bool,
    /// Whether it is asked in laps.
    pub is_vast: bool,
}

impl GateInputs {
    fn inquiry_turns(&self) -> u32 {
        if self.is_vast { LAP_TURNS + 1 } else { INQUIRY_TURNS }
    }
}

/// Remembers what the gate must wait for.
#[derive(Debug, Default)]
pub(crate) struct GateKeeper {
    /// Set when the last reason to be shut has gone.
    floor: Option<Position>,
    /// The commit after which the silence began. Only a later one ends it, however long turns grow meanwhile.
    silent_since: Option<Time>,
    /// The latest time at which the others are known to have been no further than this node is now. Only pings show that.
    /// A commit may have lain in a socket or been held back, and the time that it bears is not by our clock.
    level_at: Time,
    /// A time that pings vouch for, and how far the log was then known to be committed. They vouch for the node's view,
    /// which may be far ahead of its ledger, so the time counts only once the ledger has got there.
    awaited: Option<(Time, Position)>,
    /// A turn, as it was when that was last recent. A pause lengthens turns, and must not hide behind that.
    turn: Duration,
    /// Since when `level_at` has not been recent, although a read has wanted it to be.
    lapsed_at: Option<Time>,
    /// When a call last depended on the gate.
    read_at: Option<Time>,
}

impl Gate {
    pub fn is_open(self) -> bool {
        matches!(self, Self::Open { .. })
    }

    pub fn is_shut(self) -> bool {
        matches!(self, Self::Shut(_))
    }

    /// What to tell a caller whose answer could not be had in time.
    pub fn why_not(self) -> CallError {
        match self {
            Self::Open { .. } | Self::Dormant => CallError::NotYet,
            Self::Shut(why) => why,
        }
    }
}

impl GateKeeper {
    /// A call depends on the gate. Returns false if a quorum is being waited for already.
    pub fn on_read(&mut self, now: Time) -> bool {
        self.read_at = Some(now);
        self.lapsed_at.is_none()
    }

    /// Follows the inputs. It must be called before reads are served, in every step.
    ///
    /// `level_by_pings` needs no clock but ours, and only its rate. So no error in any clock opens the gate, or keeps it shut.
    pub fn update(&mut self, inputs: GateInputs, level_by_pings: impl FnOnce() -> Time) {
        self.silent_since = self.is_silent(inputs).then_some(inputs.committed_at);
        // Pauses and failed views raise the back-off, but slow no ping. They must not let a quorum's word grow older.
        let turn = inputs.turn.min(inputs.least_turn.max(inputs.ping_turn));
        if self.turn.is_zero() {
            self.turn = turn;
        }
        self.count_awaited(inputs);
        if self.awaited.is_none() && self.needs_pings(inputs) {
            self.awaited =
                Some((level_by_pings(), inputs.known_position)).filter(|&(at, _)| at > self.level_at);
            self.count_awaited(inputs);
        }
        if self.has_lapsed(inputs)
            && (!self.is_wanted(inputs) || self.level_at < *self.lapsed_at.get_or_insert(inputs.now))
        {
            self.floor = None;
            return;
        }
        (self.turn, self.lapsed_at) = (turn, None);
        self.floor = match self.objection(inputs) {
            Some(_) => None,
            None => self.floor.or(Some(inputs.known_position)),
        };
    }

    fn count_awaited(&mut self, inputs: GateInputs) {
        if let Some((at, _)) = self.awaited.take_if(|(_, goal)| inputs.position >= *goal) {
            self.level_at = self.level_at.max(at);
        }
    }

    /// Whether the gate should be kept open. An inquiry that a read has begun goes on until it succeeds.
    fn is_wanted(&self, inputs: GateInputs) -> bool {
        let is_recent = |at| inputs.now - at <= self.turn.saturating_mul(inputs.inquiry_turns());
        !inputs.may_doze || self.lapsed_at.is_some() || self.read_at.is_some_and(is_recent)
    }

    /// Whether a quorum's word is missing only because nobody has asked for it, or has had a turn's time to.
    fn is_dormant(&self, inputs: GateInputs) -> bool {
        inputs.may_doze
            && inputs.readiness == Readiness::Readable
            && !self.is_silent(inputs)
            && self.has_lapsed(inputs)
            && self.lapsed_at.is_none_or(|at| inputs.now - at < inputs.least_turn)
    }

    /// Whether the validators should be asked where they are.
    pub fn needs_pings(&self, inputs: GateInputs) -> bool {
        let vouched_at = self.awaited.map_or(self.level_at, |(at, _)| at);
        let is_old = inputs.now - vouched_at > self.turn.saturating_mul(inputs.inquiry_turns());
        inputs.readiness == Readiness::Readable
            && !self.is_silent(inputs)
            && self.is_wanted(inputs)
            && (is_old || self.has_lapsed(inputs))
    }

    /// How long a lap of pings should take, if the gate is to be kept open by laps.
    pub fn lap(&self, inputs: GateInputs) -> Option<Duration> {
        (inputs.is_vast && self.floor.is_some() && self.is_wanted(inputs))
            .then(|| self.turn.saturating_mul(LAP_TURNS))
    }

    fn has_lapsed(&self, inputs: GateInputs) -> bool {
        inputs.now - self.level_at > self.turn.saturating_mul(SILENT_TURNS)
    }

    pub fn gate(&self, inputs: GateInputs) -> Gate {
        match (self.objection(inputs), self.floor) {
            (None, Some(floor)) if inputs.position >= floor => Gate::Open { floor },
            _ if self.is_dormant(inputs) => Gate::Dormant,
            (objection, _) => Gate::Shut(objection.unwrap_or(CallError::CatchingUp)),
        }
    }

    fn objection(&self, inputs: GateInputs) -> Option<CallError> {
        match inputs.readiness {
            Readiness::Asking => Some(CallError::NoQuorum),
            Readiness::CatchingUp | Readiness::Writable => Some(CallError::CatchingUp),
            Readiness::Readable => {
                (self.is_silent(inputs) || self.has_lapsed(inputs)).then_some(CallError::NoQuorum)
            }
        }
    }

    fn is_silent(&self, GateInputs { now, readiness, committed_at, turn, .. }: GateInputs) -> bool {
        self.silent_since == Some(committed_at)
            || (readiness == Readiness::Readable && now - committed_at > turn.saturating_mul(SILENT_TURNS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN: Duration = Duration::from_secs(1);
    const CAUGHT_UP: GateInputs = GateInputs {
        now: Time(0),
        readiness: Readiness::Readable,
        position: Position(7),
        committed_at: Time(0),
        known_position: Position(7),
        turn: TURN,
        least_turn: TURN,
        ping_turn: Duration::ZERO,
        may_doze: false,
        is_vast: false,
    };

    fn step(keeper: &mut GateKeeper, inputs: GateInputs) -> Gate {
        keeper.update(inputs, || inputs.now);
        keeper.gate(inputs)
    }

    #[test]
    fn the_floor_is_what_was_known_to_be_committed_when_the_node_last_caught_up() {
        let keeper = &mut GateKeeper::default();
        let at = |position, known| GateInputs {
            position: Position(position),
            known_position: Position(known),
            ..CAUGHT_UP
        };
        assert_eq!(step(keeper, at(7, 9)), Gate::Shut(CallError::CatchingUp));
        assert_eq!(step(keeper, at(9, 12)), Gate::Open { floor: Position(9) });
        assert!(!step(keeper, GateInputs { readiness: Readiness::Writable, ..at(9, 12) }).is_open());
        assert_eq!(step(keeper, at(20, 20)), Gate::Open { floor: Position(20) });
    }

    #[test]
    fn a_commit_that_seems_old_opens_it_only_with_fresh_word_from_a_quorum() {
        let keeper = &mut GateKeeper::default();
        assert!(step(keeper, CAUGHT_UP).is_open());
        let now = Time(0) + 60 * TURN;
        let resumed = GateInputs { now, committed_at: now, turn: 60 * TURN, ..CAUGHT_UP };
        for (pinged_at, is_open) in [(Time(0), false), (Time(0) + 50 * TURN, false), (now, true)] {
            keeper.update(resumed, || pinged_at);
            assert_eq!(keeper.gate(resumed).is_open(), is_open);
        }
    }

    /// A step in which the ledger commits something that seems old, while the node follows the others' views.
    fn seeming_old(turns: u32, position: u64, known: u64) -> GateInputs {
        let (now, position, known_position) = (Time(0) + turns * TURN, Position(position), Position(known));
        GateInputs { now, committed_at: now, position, known_position, ..CAUGHT_UP }
    }

    #[test]
    fn pings_do_not_keep_it_open_for_a_ledger_that_lags() {
        let keeper = &mut GateKeeper::default();
        assert!(step(keeper, CAUGHT_UP).is_open());
        for turns in 1..=10 {
            assert_eq!(step(keeper, seeming_old(turns, 7, 9)).is_open(), turns <= SILENT_TURNS);
        }
        assert!(!step(keeper, seeming_old(11, 9, 20)).is_open(), "that is where the others were long ago");
        assert_eq!(step(keeper, seeming_old(12, 20, 20)), Gate::Open { floor: Position(20) });
    }

    #[test]
    fn pings_keep_the_gate_open_for_a_ledger_that_is_always_just_behind_a_busy_log() {
        let keeper = &mut GateKeeper::default();
        assert!(step(keeper, CAUGHT_UP).is_open());
        for turns in 1..100 {
            let position = 7 + u64::from(turns);
            assert!(step(keeper, seeming_old(turns, position, position + 1)).is_open());
        }
    }

    #[test]
    fn a_dormant_gate_asks_from_a_read_on_until_it_has_recent_word() {
        let keeper = &mut GateKeeper::default();
        let at = |turns| GateInputs { may_doze: true, ..seeming_old(turns, 7, 7) };
        assert_eq!((step(keeper, at(60)), keeper.needs_pings(at(60))), (Gate::Dormant, false));
        keeper.on_read(at(70).now);
        for (turns, gate) in [(70, Gate::Dormant), (90, Gate::Shut(CallError::NoQuorum))] {
            keeper.update(at(turns), || at(64).now);
            assert_eq!((keeper.gate(at(turns)), keeper.needs_pings(at(turns))), (gate, true));
        }
        assert!(step(keeper, at(91)).is_open());
        assert_eq!(step(keeper, at(97)), Gate::Dormant);
    }

    #[test]
    fn a_long_silence_shuts_it_until_the_next_commit() {
        let keeper = &mut GateKeeper::default();
        let quiet = GateInputs { now: Time(0) + SILENT_TURNS * TURN, ..CAUGHT_UP };
        assert!(step(keeper, quiet).is_open());
        let silent = GateInputs { now: quiet.now + TURN, ..quiet };
        assert_eq!(step(keeper, silent), Gate::Shut(CallError::NoQuorum));
        assert!(!step(keeper, GateInputs { turn: 10 * TURN, ..silent }).is_open());
        assert!(step(keeper, GateInputs { committed_at: silent.now, ..silent }).is_open());
    }
}
