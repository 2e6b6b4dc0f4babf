//! What the governors have waived, for commands that find a part of the history gone.
//!
//! These commands may have no trust yet, or no right to read the state, so they take a waiver from the nodes' statuses, which prove
//! nothing. So it may excuse a command from reading something, and must never vouch for anything.

use std::time::Duration;

use epochal_client::{Client, Options};
use epochal_protocol::{Epoch, Position};
use epochal_replica::Status;
use futures_util::future::join_all;

/// The first position whose epoch's checkpoint a client can still fetch, if the `detail` of a status waives any checkpoints. That
/// takes the checkpoint before it too, for its signatures.
pub fn checkpoints_kept_from(detail: &str) -> Option<Position> {
    let policy = serde_json::from_str::<Status>(detail).ok()?.history.policy;
    let ends = policy.waived.iter().map(|waived| waived.end);
    ends.filter(|end| policy.waives_checkpoints_before(Position(end.0.saturating_sub(1)))).max()
}

/// The epoch of that position, if every one of these endpoints that answers says that there is one.
pub async fn first_kept_epoch(
    client: &Client,
    endpoints: &[String],
    options: &Options,
    timeout: Duration,
) -> Option<Epoch> {
    let claims = said_by_all(endpoints, options, timeout, checkpoints_kept_from).await?;
    Some(client.log(claims.into_iter().min()?, 1, timeout).await.ok()?.first()?.epoch)
}

/// Whether the endpoints that answer all say that they lack no entries but waived ones, and that there are such.
pub async fn explain_all_gaps(endpoints: &[String], options: &Options, timeout: Duration) -> bool {
    let claim = |detail: &str| {
        let status = serde_json::from_str::<Status>(detail).ok()?;
        (status.whole && !status.history.policy.waived.is_empty()).then_some(())
    };
    said_by_all(endpoints, options, timeout, claim).await.is_some_and(|claims| !claims.is_empty())
}

/// The claim in the status of each endpoint that answers, or `None` if one of them makes none.
async fn said_by_all<T>(
    endpoints: &[String],
    options: &Options,
    timeout: Duration,
    claim: impl Fn(&str) -> Option<T>,
) -> Option<Vec<T>> {
    // In a renewal, one is as a rule the node that has been stopped for it. They are asked at once, so silent ones cost one wait.
    let ask = |endpoint: &String| epochal_client::status(vec![endpoint.clone()], options.clone(), timeout);
    join_all(endpoints.iter().map(ask))
        .await
        .into_iter()
        .flatten()
        .map(|status| claim(&status.detail))
        .collect()
}
