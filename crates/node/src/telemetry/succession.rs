//! Finds out whether this node's seat has gone to another node of its bank, so that it can say so.
//!
//! Peers shut a replaced node out, which to it looks like the loss of the quorum. If it missed the close, they will not even
//! show it the checkpoint, so it asks for that as a client would. What it learns changes only what it says.

use std::sync::Arc;
use std::time::{Duration, Instant};

use epochal_protocol::{Checkpoint, Epoch, PublicKey, Seat};
use epochal_replica::{Call, Response};
use futures_util::future::BoxFuture;

use crate::runtime::dispatcher::Caller;

const PERIOD: Duration = Duration::from_millis(500);
/// How long a node has no peer before it first asks other banks, and the time between two such questions.
const PATIENCE: Duration = Duration::from_secs(1);
const REPEAT: Duration = Duration::from_secs(20);

/// Fetches the latest checkpoint that follows from a given one, by other means than the node's peers.
pub type Lookout = Arc<dyn Fn(Checkpoint) -> BoxFuture<'static, Option<Checkpoint>> + Send + Sync>;

/// Runs for as long as the node does.
pub async fn watch(caller: Caller, key: PublicKey, lookout: Option<Lookout>) {
    let (dispatcher, mut ask_at) = (&caller.dispatcher, Instant::now() + PATIENCE);
    loop {
        tokio::time::sleep(PERIOD).await;
        if !dispatcher.peers.connected().is_empty() {
            ask_at = Instant::now() + PATIENCE;
            *dispatcher.successor.lock() = None;
            continue;
        }
        if dispatcher.successor.lock().is_some() {
            continue;
        }
        let mut chain = latest_two(&caller).await;
        let was_seated =
            chain.iter().flat_map(|checkpoint| &checkpoint.next).any(|seat| seat.node_key == key);
        if was_seated
            && ask_at <= Instant::now()
            && let (Some(lookout), Some(latest)) = (&lookout, chain.last())
        {
            let later = lookout(latest.clone()).await;
            chain.extend(later);
            ask_at = Instant::now() + REPEAT;
        }
        if let Some(seat) = successor(key, &chain) {
            tracing::warn!("this node was REPLACED by the one at {}; stop it", seat.address);
            *dispatcher.successor.lock() = Some(seat.address.clone());
        }
    }
}

/// There are fewer if the node holds fewer.
async fn latest_two(caller: &Caller) -> Vec<Checkpoint> {
    let epoch = caller.ask(Call::Snapshot).await.epoch;
    for back in [2, 1] {
        let reply = caller.ask(Call::Checkpoints { from: Epoch(epoch.0.saturating_sub(back)) }).await;
        if let Ok(Response::Checkpoints { page, .. }) = reply.answer {
            return page.iter().map(|certified| certified.checkpoint.clone()).collect();
        }
    }
    Vec::new()
}

/// The seat that this key once had, if the last checkpoint gives it to another.
fn successor(key: PublicKey, chain: &[Checkpoint]) -> Option<&Seat> {
    let held = chain.iter().flat_map(|checkpoint| &checkpoint.next).find(|seat| seat.node_key == key)?;
    chain.last()?.next.iter().find(|seat| seat.member == held.member && seat.node_key != key)
}
