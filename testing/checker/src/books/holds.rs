//! Every hold there has been, so that none can resolve twice and no number can be given twice.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use epochal_protocol::{CounterTransfer, Entry, Hold, HoldId, Outcome, Refusal, Time, Transfer};

/// The ledger may forget that a hold expired once so many others have resolved.
const REMEMBERED: usize = 64;

/// When the hold that an entry places expires. One of no seconds lasts until its request's deadline, if that is within a week.
pub fn expiry(entry: &Entry, seconds: u32) -> Result<Time, Refusal> {
    if seconds > 0 {
        return Ok(entry.time + Duration::from_secs(seconds.into()));
    }
    let deadline = entry.request().and_then(|(request, _)| request.deadline());
    deadline.filter(|&it| it <= entry.time + Duration::from_hours(7 * 24)).ok_or(Refusal::HoldTooLong)
}

#[derive(Default)]
pub struct Holds {
    open: BTreeMap<HoldId, Hold>,
    by_deadline: BTreeSet<(Time, HoldId)>,
    /// For each hold that has resolved: whether it expired, and how many had resolved before it.
    ended: HashMap<HoldId, (bool, usize)>,
}

impl Holds {
    pub fn open(&self) -> impl Iterator<Item = &Hold> {
        self.open.values()
    }

    /// The deadline and number of the hold that must expire first.
    pub fn first_due(&self) -> Option<(Time, HoldId)> {
        self.by_deadline.first().copied()
    }

    /// The ledger picks the number, so any will do that is new. The model believes the log about quotas too.
    pub fn place(
        &mut self,
        transfer: Transfer,
        counter: Option<CounterTransfer>,
        expires: Time,
        logged: &Outcome,
    ) -> Result<Outcome, Refusal> {
        let is_new = |id: &HoldId| !self.open.contains_key(id) && !self.ended.contains_key(id);
        let id = match *logged {
            Outcome::Refused(why @ (Refusal::QuotaExceeded | Refusal::PayeeBacklog)) => return Err(why),
            Outcome::Held { hold, .. } if is_new(&hold) => hold,
            _ => (0..=u64::MAX).rev().map(HoldId).find(is_new).expect("a log has fewer holds than that"),
        };
        self.open.insert(id, Hold { id, transfer, counter, expires });
        self.by_deadline.insert((expires, id));
        Ok(Outcome::Held { hold: id, expires })
    }

    /// The open hold with this number, or why a request for it must be refused.
    pub fn find(&self, id: HoldId, logged: &Outcome) -> Result<Hold, Refusal> {
        let is_forgotten = |before| {
            self.ended.len() - before > REMEMBERED && *logged == Outcome::Refused(Refusal::HoldResolved)
        };
        self.open.get(&id).copied().ok_or_else(|| match self.ended.get(&id) {
            None => Refusal::UnknownHold,
            Some(&(true, before)) if !is_forgotten(before) => Refusal::HoldExpired,
            Some(_) => Refusal::HoldResolved,
        })
    }

    /// Ends an open hold at its payee's request.
    pub fn resolve(&mut self, hold: Hold) -> Outcome {
        self.end(&hold, false);
        Outcome::Resolved(Box::new(hold))
    }

    /// Ends a hold that the log says has expired.
    pub fn expire(&mut self, hold: &Hold) -> Result<(), String> {
        if self.open.get(&hold.id) != Some(hold) {
            return Err(format!("{hold:?} expires, but no such hold is open"));
        }
        self.end(hold, true);
        Ok(())
    }

    fn end(&mut self, hold: &Hold, has_expired: bool) {
        self.open.remove(&hold.id);
        self.by_deadline.remove(&(hold.expires, hold.id));
        self.ended.insert(hold.id, (has_expired, self.ended.len()));
    }
}
