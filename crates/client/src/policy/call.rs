//! What the policy knows of one call.

use std::time::Duration;

use super::health::Validator;

/// A client's number for a call. A later call has a higher one.
pub type Tag = u64;

/// Why a validator gave no answer to a call. None of these proves anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It has no room for the call, and asks to be left alone for so long.
    Busy(Duration),
    /// It may be able to answer after so long, for instance once it has reached some position.
    Later(Duration),
    /// It cannot answer this call, though another validator may.
    Elsewhere,
    /// It is catching up, and can answer no call.
    Unavailable,
    /// It says that nothing commits.
    NoQuorum,
    /// It does not offer this kind of call.
    Unsupported,
    /// It says that the call is wrong.
    Declined,
}

/// A backlog holds many of these, so what only a few need is kept out of line.
#[derive(Debug)]
pub(super) struct Call<V> {
    /// What it takes of a lane's credit.
    pub cost: u32,
    pub sends: u32,
    /// The lane on which it was last sent. Only that lane's failure makes it go again.
    pub lane: u64,
    history: Option<Box<History<V>>>,
}

#[derive(Debug)]
pub(super) struct History<V> {
    pub refusals: usize,
    /// Validators that are asked again only when no other will do.
    pub tried: Vec<V>,
    /// Validators that are never asked again.
    pub excluded: Vec<V>,
    /// How many of those said that the call is wrong: of the given ones, and of the listed ones. One member can be among both.
    pub declines: [usize; 2],
    /// The validator at which it was overdue when it was resent as a probe, or that kept putting it off.
    pub overdue_at: Option<V>,
}

impl<V: Validator> Call<V> {
    pub fn new(cost: u32) -> Self {
        Self { cost, sends: 0, lane: 0, history: None }
    }

    pub fn history(&self) -> Option<&History<V>> {
        self.history.as_deref()
    }

    pub fn history_mut(&mut self) -> &mut History<V> {
        self.history.get_or_insert_with(|| {
            let (tried, excluded) = (Vec::new(), Vec::new());
            Box::new(History { refusals: 0, tried, excluded, declines: [0; 2], overdue_at: None })
        })
    }

    pub fn has_tried(&self, validator: &V) -> bool {
        self.history().is_some_and(|history| history.tried.iter().any(|tried| tried.is(validator)))
    }

    pub fn mark_tried(&mut self, validator: &V) {
        if !self.has_tried(validator) {
            self.history_mut().tried.push(validator.clone());
        }
    }

    pub fn excludes(&self, validator: &V) -> bool {
        self.history().is_some_and(|history| history.excluded.iter().any(|excluded| excluded.is(validator)))
    }

    /// How many validators have turned the call down, if that is enough to give up. One validator's word is not,
    /// unless there is no other to ask. Nor is that of a minority of the client's own endpoints, or of listed ones that are a
    /// minority of all.
    pub fn declined_by(&self, validators: &[V]) -> Option<usize> {
        let history = self.history().filter(|history| !history.excluded.is_empty())?;
        let has_failed = |validator: &V| {
            self.excludes(validator) || self.has_tried(validator) || validator.health().fault().is_some()
        };
        let declines = history.declines[0].max(history.declines[1]);
        let given = validators.iter().filter(|validator| !validator.is_listed()).count();
        let many_of = |all: usize| super::limits::REFUSALS.max(all.div_ceil(2));
        let is_enough = history.declines[0] >= many_of(given)
            || history.declines[1] >= many_of(validators.len())
            || validators.iter().all(|validator| self.excludes(validator))
            || (declines > 1 && validators.iter().all(has_failed));
        is_enough.then_some(history.excluded.len())
    }
}
