//! Logs an order's times inside the gateway, if it was slow or a trace is on. A quick one costs three readings of the clock.

use std::time::Duration;

use epochal_protocol::Time;
use tracing::Level;

use super::flight::{End, Flight};
use crate::audit::hash_of;
use crate::json::views;
use crate::order::State;

const SLOW: Duration = Duration::from_secs(1);
/// What `RUST_LOG` calls these lines.
const TARGET: &str = "orders";

pub fn log(flight: &Flight, end: &End) {
    let (took, is_traced) = (flight.taken.elapsed(), tracing::enabled!(target: TARGET, Level::TRACE));
    if took < SLOW && !is_traced {
        return;
    }
    let (outcome, logged) = match end {
        End::Decided(Ok(signed)) if matches!(signed.state, State::Done(_)) => ("done", signed.state.logged()),
        End::Decided(Ok(signed)) => ("refused", signed.state.logged()),
        End::Decided(Err(_)) => ("unknown", None),
        End::Vetoed(_) | End::Dropped => ("dropped", None),
    };
    let taken = Time(epochal_client::now().0.saturating_sub(took.as_micros() as u64));
    let (terms, times) = (flight.draft.terms, std::mem::take(&mut flight.stage().times));
    // A statement's level is a constant.
    macro_rules! write_at {
        ($level:expr) => {
            tracing::event!(
                target: TARGET,
                $level,
                kind = terms.map(|terms| tracing::field::debug(terms.kind)),
                reference = terms.map(|terms| views::reference(terms.transfer.reference)),
                key = format!("{:032x}", u128::from_be_bytes(hash_of(flight.key.parts().1.as_bytes()))),
                outcome,
                position = logged.map(|it| it.position.0),
                taken = views::time(taken),
                signed_ms = times.first_signed.map(|at| (at - flight.taken).as_millis() as u64),
                entry_ms = logged.map(|it| (it.time.0.cast_signed() - taken.0.cast_signed()) / 1000),
                ended_ms = took.as_millis() as u64,
                signings = times.signings,
                failures = times.failures,
                last_failure = times.last_failure,
                "an order's times"
            )
        };
    }
    if is_traced { write_at!(Level::TRACE) } else { write_at!(Level::INFO) }
}
