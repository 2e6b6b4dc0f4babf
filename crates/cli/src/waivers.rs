//! What the governors have waived, for commands that find a part of the history gone.
//!
//! No proof shows a waiver. So it may excuse a command from reading something, and must never vouch for anything.

use std::time::Duration;

use epochal_client::{Client, Options};
use epochal_protocol::{Epoch, Position};
use epochal_replica::Status;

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
    let mut claims = Vec::new();
    for endpoint in endpoints {
        // One is as a rule the node that has been stopped for the renewal.
        if let Ok(status) = epochal_client::status(vec![endpoint.clone()], options.clone(), timeout).await {
            claims.push(checkpoints_kept_from(&status.detail)?);
        }
    }
    Some(client.log(claims.into_iter().min()?, 1, timeout).await.ok()?.first()?.epoch)
}
