//! An epoch that has lasted far longer than it should counts toward no delay that protects anyone.
//!
//! Either the log stood still, so that nobody could send evidence or dispute a key, or a quorum's clocks leapt, so that the time
//! never passed. The ledger cannot tell which. The model is `spec/handover/src/unbonding.rs`.

use epochal_protocol::Time;

use crate::limits::MAX_OVERRUN;
use crate::registry::{Header, Registry};

/// The time that unbonding, evidence and changes of key go by. It is that of the last close if the open epoch has overrun.
pub fn counted_time(header: &Header, now: Time) -> Time {
    let has_overrun = header.version >= 3 && now > header.since + header.rules.epoch() + MAX_OVERRUN;
    if has_overrun { header.since } else { now }
}

/// Puts off each of those by the length of the epoch that is closing, if it has overrun.
pub fn discount(registry: &mut Registry, now: Time) {
    let lost = now - counted_time(&registry.header, now);
    if lost.is_zero() {
        return;
    }
    registry.header.uncounted_micros += lost.as_micros() as u64;
    for id in registry.select(|member| !member.unbonding.is_empty() || !member.key_changes.is_empty()) {
        let member = &mut registry[id];
        member.unbonding.iter_mut().for_each(|parcel| parcel.until = parcel.until + lost);
        member.key_changes.iter_mut().for_each(|change| change.due = change.due + lost);
        // A change that was asked for after the leap has lost nothing.
        let latest = now + registry.header.rules.recovery();
        registry[id].key_changes.iter_mut().for_each(|change| change.due = change.due.min(latest));
    }
}
