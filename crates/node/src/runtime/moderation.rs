//! Lets messages gather while they come fast, as interrupt moderation does in a network card (Mogul and Ramakrishnan,
//! "Eliminating Receive Livelock in an Interrupt-Driven Kernel", 1997).
//!
//! Thousands of clients each send one call at a time, so no message holds a batch. A thread that wakes for each spends more
//! on waking, and on waking the replica's thread, than on the call. So a thread that has run out of work rests for a time
//! in proportion to the messages that it has just read, and then reads all that have come.
//!
//! Above one message in each [`REST_PER_MESSAGE`], each rest gathers enough for a longer one, up to [`LONGEST_REST`].
//! Below that rate the rests die out, so a lightly loaded node adds no latency. But where processors are scarce even a few
//! messages are worth gathering, since each wake-up finds its caches cold, so the rest also follows the workers' wait for a
//! processor. The most that a rude client can do is to keep every rest at its longest.

use std::cell::Cell;
use std::time::{Duration, Instant};

use super::contention::Contention;

const REST_PER_MESSAGE: Duration = Duration::from_micros(400);
/// With processors to spare, longer rests were measured to save nothing more.
const LONGEST_REST: Duration = Duration::from_millis(4);
/// Well within the time after which a client takes silence for a failure.
const LONGEST_STARVED_REST: Duration = Duration::from_millis(50);

thread_local! {
    /// The messages that this thread has read since it last ran out of work.
    static MESSAGES: Cell<u32> = const { Cell::new(0) };
    /// How long it has rested since it last made sure that sockets and timers are polled.
    static RESTED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Counts a message that this thread has read from a client's stream.
pub fn count_message() {
    MESSAGES.set(MESSAGES.get().saturating_add(1));
}

/// Blocks for the rest that this thread has earned. The runtime calls it when the thread has no task left to run.
pub fn rest(contention: &Contention) {
    let rest = rest_after(MESSAGES.take()).max(rest_under(contention.wait(Instant::now())));
    std::thread::sleep(rest);
    // If another thread has woken a task meanwhile, Tokio runs that without polling sockets or timers, for up to thirty
    // rests on end. It does poll them for a task that yields.
    RESTED.set(RESTED.get() + rest);
    if RESTED.get() >= LONGEST_STARVED_REST {
        RESTED.take();
        tokio::spawn(tokio::task::yield_now());
    }
}

/// Half of what a job waits for a processor. A transfer meets several such waits, so this adds little to its latency.
fn rest_under(wait: Duration) -> Duration {
    if wait < LONGEST_REST { Duration::ZERO } else { (wait / 2).min(LONGEST_STARVED_REST) }
}

/// The first two messages earn nothing, since one client may send a submission and a read together.
fn rest_after(messages: u32) -> Duration {
    (REST_PER_MESSAGE * messages.saturating_sub(2)).min(LONGEST_REST)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;

    /// The rest that a thread settles on after a burst, if messages go on coming at this rate.
    fn steady_rest(per_second: u32) -> Duration {
        let next = |rest: Duration, _| rest_after((rest * per_second).as_secs() as u32);
        (0..100).fold(rest_after(1000), next)
    }

    #[test]
    fn a_want_of_processors_earns_a_bounded_rest() {
        assert_eq!([3, 20, 5000].map(|ms| rest_under(Duration::from_millis(ms)).as_millis()), [0, 10, 50]);
    }

    /// The wake-ups stand for the replica's replies to an account index that is catching up.
    #[test]
    fn a_thread_that_is_woken_in_every_rest_still_attends_to_its_sockets_and_timers() {
        let (wake, mut woken) = tokio::sync::mpsc::unbounded_channel();
        let (contention, rests) = (Contention::default(), Arc::new(AtomicU32::new(0)));
        let counted = rests.clone();
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(1).enable_all().on_thread_park(move || {
            // Dated ahead, so that it is not stale however long this thread waits for a processor.
            contention.record(Duration::from_secs(10), Instant::now() + Duration::from_secs(600));
            counted.fetch_add(1, Relaxed);
            _ = wake.send(());
            rest(&contention);
        });
        let runtime = builder.build().unwrap();
        runtime.spawn(async move { while woken.recv().await.is_some() {} });
        let sleeper = runtime.spawn(async move {
            let mut most = 0;
            for _ in 0..3 {
                let before = rests.load(Relaxed);
                tokio::time::sleep(Duration::from_millis(1)).await;
                most = most.max(rests.load(Relaxed) - before);
            }
            most
        });
        let most = runtime.block_on(sleeper).unwrap();
        assert!(most <= 2, "a timer waited for {most} rests");
    }

    #[test]
    fn rests_last_only_while_messages_come_fast() {
        assert_eq!([200, 2000, 4000, 100_000].map(steady_rest).map(|rest| rest.as_millis()), [0, 0, 4, 4]);
    }
}
