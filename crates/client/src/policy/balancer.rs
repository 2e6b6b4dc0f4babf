//! Which validator gets a call: the most preferred one that is in good standing and has credit left.

use std::time::Duration;

use epochal_protocol::Time;

use super::call::{Call, Tag};
use super::health::{Fault, Validator};
use super::lane::Lane;
use super::limits;

/// Owns the order of preference, the open lanes, and this client's own grievances. Those are apart from a
/// validator's shared health, since a Byzantine validator may censor one client and serve the rest.
#[derive(Debug)]
pub(super) struct Balancer<V> {
    pub validators: Vec<V>,
    pub lanes: Vec<Lane<V>>,
    /// What a validator grants each connection even when it is congested.
    credit_floor: u32,
    lanes_opened: u64,
    /// Before this, no lane is closed to make room for another.
    next_replacement: Time,
    penalties: Vec<Penalty<V>>,
    /// Ejected validators whose health check has fallen to this client.
    pub checks: Vec<V>,
}

#[derive(Debug)]
pub(super) struct Penalty<V> {
    validator: V,
    /// Nothing is sent to it until then.
    pub paused_until: Time,
    /// Pauses since it last served this client.
    pub pauses: usize,
    /// Until then, it is used only if no validator is in good standing.
    pub avoided_until: Time,
}

pub(super) enum Choice<V> {
    Use(V),
    /// Some validator would do, but none has room now.
    Wait,
    /// Every validator has the call already, or has turned it down.
    Nowhere,
}

/// What speaks against a validator for one call. The least is the best.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Objections {
    fault: Option<Fault>,
    is_avoided: bool,
    was_tried: bool,
}

impl<V: Validator> Balancer<V> {
    pub fn new(credit_floor: u32) -> Self {
        Self {
            credit_floor,
            validators: Vec::new(),
            lanes: Vec::new(),
            lanes_opened: 0,
            next_replacement: Time(0),
            penalties: Vec::new(),
            checks: Vec::new(),
        }
    }

    pub fn lane_index(&self, validator: &V) -> Option<usize> {
        self.lanes.iter().position(|lane| lane.validator.is(validator))
    }

    pub fn lane_mut(&mut self, validator: &V) -> Option<&mut Lane<V>> {
        self.lanes.iter_mut().find(|lane| lane.validator.is(validator))
    }

    /// Returns the new lane's index.
    pub fn open(&mut self, now: Time, validator: V) -> usize {
        assert!(self.lanes.len() < limits::MAX_LANES, "a lane was closed to make room");
        self.lanes_opened += 1;
        self.lanes.push(Lane::new(self.lanes_opened, validator));
        self.next_replacement = now + limits::IDLE_LANE;
        self.lanes.len() - 1
    }

    pub fn penalty(&mut self, validator: &V) -> &mut Penalty<V> {
        let known = self.penalties.iter().position(|penalty| penalty.validator.is(validator));
        let index = known.unwrap_or_else(|| {
            let validator = validator.clone();
            self.penalties.push(Penalty {
                validator,
                paused_until: Time(0),
                pauses: 0,
                avoided_until: Time(0),
            });
            self.penalties.len() - 1
        });
        &mut self.penalties[index]
    }

    /// The validator has served this client. A pause that it asked for, or earned by a long queue, still runs.
    pub fn forgive(&mut self, now: Time, validator: &V) {
        self.penalties.retain_mut(|penalty| {
            if penalty.validator.is(validator) {
                penalty.pauses = 0;
                penalty.avoided_until = Time(0);
            }
            now < penalty.paused_until.max(penalty.avoided_until) + grace(penalty.pauses)
        });
    }

    /// When the next pause ends.
    pub fn next_resumption(&self, now: Time) -> Option<Time> {
        self.penalties.iter().map(|penalty| penalty.paused_until).filter(|&until| until > now).min()
    }

    /// Whether some validator neither has the call nor has turned it down.
    pub fn has_alternative(&self, tag: Tag, call: &Call<V>) -> bool {
        self.validators.iter().any(|validator| self.is_eligible(validator, tag, call))
    }

    /// Whether the next few validators that this client would turn to from `current` are all congested.
    pub fn are_alternatives_congested(&self, now: Time, current: &V) -> bool {
        let is_alternative = |validator: &&V| !validator.is(current) && validator.health().fault().is_none();
        let mut next = self.validators.iter().filter(is_alternative).take(limits::MAX_SPREAD - 1).peekable();
        next.peek().is_some() && next.all(|validator| validator.health().is_congested(now))
    }

    /// Whether the validator straggles so badly that the calls which it holds should go to the detour too.
    pub fn is_far_behind(&self, now: Time, validator: &V) -> bool {
        detour_round(validator, &self.validators, now)
            .is_some_and(|detour| detour.health().is_worth_copies(validator.health(), now))
    }

    /// Whether this client has a grievance against the validator.
    pub fn is_avoided(&self, now: Time, validator: &V) -> bool {
        self.penalty_of(validator).is_some_and(|penalty| now < penalty.avoided_until)
    }

    /// The validator that a new call would go to, credit aside.
    pub fn preferred(&self, now: Time) -> Option<&V> {
        let is_sound =
            |validator: &&V| validator.health().fault().is_none() && !self.is_avoided(now, validator);
        in_order(&self.validators, now).find(is_sound).or(self.validators.first())
    }

    /// Calls spill over to the next validator only when those before it have used up their credit, or have
    /// [`limits::SPREAD_FROM`] in flight. If all have that much, the call joins the shortest queue. If none is in good
    /// standing, the one with the least against it is used.
    ///
    /// A client that has its floor at one validator does not spill over to a congested one. If all clients did, they
    /// would multiply the connections and the queues, divide the size of messages, and gain nothing.
    pub fn choose(&mut self, now: Time, tag: Tag, call: &Call<V>) -> Choice<V> {
        let may_open = self.lanes.len() < limits::MAX_LANES || self.next_replacement <= now;
        let (mut is_any_eligible, mut is_any_sound, mut full) = (false, false, 0);
        let mut floor_at: Option<Objections> = None;
        let mut fallback: Option<((Objections, bool), &V)> = None;
        let mut shortest: Option<(u64, &V)> = None;
        for validator in in_order(&self.validators, now) {
            if !self.is_eligible(validator, tag, call) {
                continue;
            }
            is_any_eligible = true;
            if validator.health().claim_check(now) {
                self.checks.push(validator.clone());
            }
            let lane = self.lane_index(validator).map(|index| &self.lanes[index]);
            if lane.is_none() && !may_open {
                continue;
            }
            let penalty = self.penalty_of(validator);
            let objections = Objections {
                fault: validator.health().fault(),
                is_avoided: penalty.is_some_and(|penalty| now < penalty.avoided_until),
                was_tried: call.has_tried(validator),
            };
            let is_sound = objections == Objections::default();
            is_any_sound |= is_sound;
            if penalty.is_some_and(|penalty| now < penalty.paused_until) {
                continue;
            }
            let is_no_relief =
                floor_at.is_some_and(|best| best <= objections) && validator.health().is_congested(now);
            let (has_room, used) =
                (!is_no_relief && lane.is_none_or(Lane::has_room), lane.map_or(0, Lane::used));
            if !has_room && lane.is_some_and(|lane| !lane.is_frozen && lane.grants(self.credit_floor)) {
                floor_at = Some(floor_at.map_or(objections, |best| best.min(objections)));
            }
            if has_room && !is_sound {
                let rank = (objections, lane.is_none());
                if fallback.is_none_or(|(best, _)| rank < best) {
                    fallback = Some((rank, validator));
                }
            } else if is_sound {
                if has_room && used < limits::SPREAD_FROM {
                    return Choice::Use(validator.clone());
                }
                if has_room && shortest.is_none_or(|(least, _)| used < least) {
                    shortest = Some((used, validator));
                }
                // A new lane is full only because its credit is a round trip away.
                full += 1;
                if full == limits::MAX_SPREAD || lane.is_some_and(Lane::is_opening) {
                    break;
                }
            }
        }
        if let Some((_, validator)) = shortest {
            return Choice::Use(validator.clone());
        }
        let is_merely_tried = |objections: Objections| objections.fault.is_none() && !objections.is_avoided;
        match fallback {
            Some(((objections, _), validator)) if !is_any_sound || is_merely_tried(objections) => {
                Choice::Use(validator.clone())
            }
            _ if is_any_eligible => Choice::Wait,
            _ => Choice::Nowhere,
        }
    }

    fn is_eligible(&self, validator: &V, tag: Tag, call: &Call<V>) -> bool {
        let has_it = || self.lane_index(validator).is_some_and(|index| self.lanes[index].carries(tag));
        call.sends == 0 || !(call.excludes(validator) || has_it())
    }

    fn penalty_of(&self, validator: &V) -> Option<&Penalty<V>> {
        self.penalties.iter().find(|penalty| penalty.validator.is(validator))
    }
}

/// The order of preference: the home, those of the client's own that are not far away, and the rest. A far one adds a round trip
/// to every call, and several to the first.
fn by_distance<V: Validator>(validators: &[V]) -> impl Iterator<Item = &V> {
    let is_near = |validator: &&V| !validator.is_listed() && !validator.health().is_far();
    let others = validators.iter().skip(1);
    validators
        .first()
        .into_iter()
        .chain(others.clone().filter(is_near))
        .chain(others.filter(move |it| !is_near(it)))
}

/// The same, but while the first that is sound straggles, one that outdoes it goes before all.
fn in_order<V: Validator>(validators: &[V], now: Time) -> impl Iterator<Item = &V> {
    let first = by_distance(validators).find(|validator| validator.health().fault().is_none());
    let detour = first.and_then(|first| detour_round(first, validators, now));
    let is_other = move |validator: &&V| detour.is_none_or(|detour| !detour.is(validator));
    detour.into_iter().chain(by_distance(validators).filter(is_other))
}

/// The validator to use in place of this one, if it straggles.
///
/// Latencies are taken at the client, so they include the way to each validator. One at the leader's site has its receipts
/// first, but by no more than the way there and back takes. So a leader draws no clients from validators at their own site.
fn detour_round<'a, V: Validator>(slow: &V, validators: &'a [V], now: Time) -> Option<&'a V> {
    let straggler = Some(slow.health()).filter(|health| health.straggles(now))?;
    by_distance(validators).find(|other| other.health().outdoes(straggler, now))
}

/// How long a penalty that has run out is remembered, so that the next pause can be longer.
fn grace(pauses: usize) -> Duration {
    if pauses == 0 { Duration::ZERO } else { limits::EJECT_SLOW }
}
