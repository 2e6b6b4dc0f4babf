//! `--bulk` with `--share-clients`: all that has fallen due goes in one call of the SDK.

use std::sync::Arc;

use epochal_client::policy::limits::MAX_CREDIT;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::script::{Act, Cue};
use super::shard::Shard;
use crate::clock::Clock;

/// How often a client is given what has fallen due.
const PERIOD_US: i64 = 2000;
/// The most requests in one call. A backlog beyond a stream's credit stays here, where it takes less memory.
const MOST_REQUESTS: usize = 1024;

/// Sends the cues of payers that share one client. It ends when all have their outcomes, or at the deadline.
pub async fn offer(shard: Arc<Shard>, cues: Vec<Cue>, clock: Clock) {
    let (room, mut rest) = (Arc::new(Semaphore::new(MAX_CREDIT as usize)), &cues[..]);
    let time_left = || clock.until(shard.deadline_us);
    while let Some(first) = rest.first() {
        let tick_us = (first.at_us.div_euclid(PERIOD_US) + 1) * PERIOD_US;
        clock.reach(tick_us).await;
        let until_us = clock.now().max(tick_us);
        let count = rest.iter().take(MOST_REQUESTS).take_while(|cue| cue.at_us <= until_us).count();
        let Ok(places) = timeout(time_left(), room.clone().acquire_many_owned(count as u32)).await else {
            break;
        };
        let (mut offers, mut requests) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let (mut state, now_us) = (shard.state.lock(), clock.now());
        for cue in rest.split_off(..count).expect("so many are left") {
            let Act::Submit(signed) = cue.act else { unreachable!("a run in bulk has only submissions") };
            state.count_sent(signed.offers().len(), cue.at_us, now_us);
            requests.push(shard.request(&state, cue.client as usize, signed));
            offers.push(signed.offers());
        }
        let mut submitted = shard.client(first.client as usize).submit_all(requests, time_left());
        let shard = shard.clone();
        tokio::spawn(async move {
            while let Some(outcomes) = submitted.next().await {
                let (mut state, done_us) = (shard.state.lock(), clock.now());
                outcomes
                    .iter()
                    .for_each(|(nth, outcome)| state.conclude(offers[*nth].clone(), outcome, done_us));
            }
            drop(places);
        });
    }
    _ = room.acquire_many(MAX_CREDIT).await;
}
