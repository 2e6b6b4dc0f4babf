//! Decides when the endpoints are asked how far the log has come.
//!
//! A question takes seconds while most endpoints are silent, and a caller needs one that began after its call. So questions may overlap.

use std::time::Duration;

use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, StreamExt};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

use crate::events::stream::Asked;

/// The pause between questions if no caller waits.
const IDLE_GAP: Duration = Duration::from_secs(1);
/// How often one begins at most if some do, and how often while another is still open.
const MIN_GAP: Duration = Duration::from_millis(5);
const OVERLAP_GAP: Duration = Duration::from_millis(250);

/// `ask` is told whether the endpoints must ask a quorum, and says whether enough have answered.
///
/// A quorum is asked only for a caller's sake, so idle gateways cost the validators no messages.
pub async fn keep_asking<F: Future<Output = bool>>(
    asked: &watch::Sender<Asked>,
    hurry: &Notify,
    ask: impl Fn(bool) -> F,
) {
    let (mut open, mut last_began, mut idle_until) = (FuturesOrdered::new(), Instant::now(), Instant::now());
    let (mut is_hurried, mut is_owed) = (false, false);
    loop {
        let due = match (is_hurried, open.is_empty()) {
            (true, true) => last_began + MIN_GAP,
            (true, false) => last_began + OVERLAP_GAP,
            (false, _) => idle_until,
        };
        tokio::select! {
            () = hurry.notified(), if !is_hurried => is_hurried = true,
            () = sleep_until(due), if is_hurried || open.is_empty() => {
                let (began, is_wanted) = (Instant::now(), is_hurried || is_owed);
                open.push_back(ask(is_wanted).map(move |is_enough| (began, is_wanted, is_enough)));
                (last_began, is_hurried) = (began, false);
            }
            Some((began, is_wanted, is_enough)) = open.next() => {
                asked.send_modify(|asked| {
                    asked.has_failed = !is_enough;
                    asked.last = if is_enough { Some(began) } else { asked.last };
                    asked.confirmed = if is_enough && is_wanted { Some(began) } else { asked.confirmed };
                });
                (is_owed, idle_until) = (is_wanted && !is_enough, Instant::now() + IDLE_GAP);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_caller_waits_for_a_silent_endpoint_once() {
    use tokio::time::sleep;
    const SILENCE: Duration = Duration::from_secs(3);
    let (asked, hurry) = (watch::Sender::new(Asked::default()), Notify::new());
    let call = async |after| {
        sleep(Duration::from_millis(after)).await;
        let came = Instant::now();
        hurry.notify_one();
        asked.subscribe().wait_for(|asked| asked.confirmed >= Some(came)).await.unwrap();
        assert!((SILENCE..=SILENCE + OVERLAP_GAP).contains(&came.elapsed()), "{:?}", came.elapsed());
    };
    tokio::select! {
        () = keep_asking(&asked, &hurry, |_| sleep(SILENCE).map(|()| true)) => unreachable!(),
        _ = futures_util::future::join_all([100, 300, 1000, 3400].map(call)) => {}
    }
}
