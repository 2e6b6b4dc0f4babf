//! Holds several validators' checkpoints against ours, so that one honest validator is enough to reveal a
//! close that the others hide, or a fork.

use std::sync::Arc;

use epochal_protocol::{CertifiedCheckpoint, Epoch};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::connection::{Connection, Options};
use crate::endpoint::{Endpoint, Fault};
use crate::setback::Setback;
use crate::{Network, limits};

/// Returns whether anyone answered. Those that are much slower than the first are compared in the background.
pub async fn poll(network: &Network, endpoints: Vec<Arc<Endpoint>>, options: &Options) -> bool {
    let compare = |endpoint| {
        let (network, connection) = (network.clone(), Connection::new(endpoint, options));
        tokio::spawn(async move {
            let compared = compare(&network, &connection).await;
            if let Err(Setback::False(_)) = compared {
                connection.endpoint.shun(Fault::Lied);
            }
            matches!(compared, Ok(()) | Err(Setback::Final(_)))
        })
    };
    let mut comparisons: FuturesUnordered<_> = endpoints.into_iter().map(compare).collect();
    let mut answered = false;
    while !answered && let Some(compared) = comparisons.next().await {
        answered = compared.unwrap_or(false);
    }
    let _ = timeout(limits::POLL_GRACE, comparisons.count()).await;
    network.polls().ended();
    answered
}

async fn compare(network: &Network, connection: &Connection) -> Result<(), Setback> {
    let ours = network.current().latest().epoch();
    let (mut page, theirs) = connection.checkpoints(ours).await?;
    if page.is_empty() {
        // It is behind us, or else we were led down a rival history that is longer than the true one.
        let (last, _) = connection.checkpoints(Epoch(theirs.min(ours).0.saturating_sub(1))).await?;
        return network.hear_or_find_fork(last, connection).await;
    }
    while let Some(next) = page.last().map(|certified| certified.checkpoint.epoch().next()) {
        network.hear_or_find_fork(page, connection).await?;
        if next >= theirs {
            break;
        }
        (page, _) = connection.checkpoints(next).await?;
    }
    Ok(())
}

/// The page of checkpoints from that epoch on, once it is known to be of the trusted history.
pub async fn fetch_trusted(
    network: &Network,
    connection: &Connection,
    from: Epoch,
) -> Result<Vec<CertifiedCheckpoint>, Setback> {
    let trust = network.current();
    if from > trust.latest().epoch().next() {
        compare(network, connection).await?;
    }
    let (page, _) = connection.checkpoints(from).await?;
    if page.is_empty() && from <= trust.latest().epoch() {
        return Err(Setback::not_yet());
    }
    // Trust has nothing to say of what came before its pinned checkpoint, but the digests lead there.
    let (mut stretch, mut previous) = (page.clone(), None);
    while let Some(next) = stretch.last().map(|certified| certified.checkpoint.epoch().next()) {
        for CertifiedCheckpoint { checkpoint, .. } in &stretch {
            if previous.replace(checkpoint.digest()).is_some_and(|digest| digest != checkpoint.previous) {
                return Err(Setback::False("its checkpoints do not follow one another".into()));
            }
        }
        network.hear_or_find_fork(stretch, connection).await?;
        if next > trust.pinned().epoch() {
            break;
        }
        (stretch, _) = connection.checkpoints(next).await?;
        if stretch.is_empty() {
            return Err(Setback::not_yet());
        }
    }
    Ok(page)
}
