//! Lets receipts gather before a thread of clients looks for more.
//!
//! A block's receipts come on hundreds of connections, some microseconds apart. A thread that is woken for each spends a
//! good part of its time on waking, and so does the validator that wakes it. So a thread that has had a receipt, and has run out
//! of work, rests for a hundredth of that receipt's latency. The rest counts in the latencies that the lab measures.

use std::cell::Cell;
use std::time::Duration;

const PART_OF_LATENCY: u32 = 100;
/// A sleep overruns by some 50 µs, which would be too much of a shorter one.
const SHORTEST: Duration = Duration::from_micros(150);
const LONGEST: Duration = Duration::from_millis(1);

thread_local! {
    /// The latency of this thread's latest receipt since it last rested.
    static LATENCY: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub fn on_receipt(latency: Duration) {
    LATENCY.set(latency);
}

/// The runtime calls it when the thread has no task left to run.
pub fn rest() {
    let rest = LATENCY.take() / PART_OF_LATENCY;
    if rest >= SHORTEST {
        std::thread::sleep(rest.min(LONGEST));
    }
}
