//! Timeouts that do not hold a pause of this process against the other side.

use std::time::Duration;

const STEP: Duration = Duration::from_millis(500);

/// The work's result, unless the process has run for `limit` first. Time is counted in steps, so a pause of any length costs one.
pub async fn within<T>(limit: Duration, work: impl Future<Output = T>) -> Option<T> {
    let mut work = std::pin::pin!(work);
    for _ in 0..limit.as_millis().div_ceil(STEP.as_millis()) {
        if let Ok(result) = tokio::time::timeout(STEP, &mut work).await {
            return Some(result);
        }
    }
    None
}

#[tokio::test(start_paused = true)]
async fn a_pause_uses_up_one_step_and_a_silence_all_of_them() {
    use tokio::time::{advance, sleep};

    let limit = Duration::from_secs(10);
    let (paused, ()) = tokio::join!(within(limit, sleep(6 * limit + STEP)), advance(6 * limit));
    assert_eq!((paused, within(limit, sleep(limit + STEP)).await), (Some(()), None));
}
