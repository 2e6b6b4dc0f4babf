//! Which sequences a sender has used. No answer has a proof, so several validators are asked.

use std::sync::Arc;

use epochal_api::GetSequenceRequest;
use epochal_protocol::{Position, Sender, Sequence};
use futures_util::future::join_all;
use tokio::time::timeout;

use crate::limits;
use crate::policy::Validator;
use crate::transport::access::Access;
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::transport::endpoint::Endpoint;

/// The sequences that a sender has used, without proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sequences {
    /// The lowest unused.
    pub floor: Sequence,
    /// One above the highest used.
    pub next: Sequence,
}

/// What one validator says, as of `seen` or later.
pub async fn ask(connection: &Connection, sender: Sender, seen: Position) -> Result<Sequences, AttemptError> {
    let call = GetSequenceRequest { sender: sender.to_string(), min_position: seen.0 };
    let answer = connection.api()?.get_sequence(call).await?.into_inner();
    let is_behind = answer.position < seen.0;
    AttemptError::if_any(answer.problem).map_err(|error| error.excused_if(is_behind))?;
    if is_behind {
        return Err(AttemptError::not_yet());
    }
    Ok(Sequences { floor: Sequence(answer.floor), next: Sequence(answer.next.max(answer.floor)) })
}

/// The first hint, and those that a few of the other validators give promptly.
pub async fn gather(
    first: Sequences,
    mut others: Vec<Arc<Endpoint>>,
    access: &Access,
    sender: Sender,
    seen: Position,
) -> Vec<Sequences> {
    others.sort_by_key(|endpoint| endpoint.health().fault().is_some());
    let opinions = others.into_iter().take(limits::SECOND_OPINIONS).map(|endpoint| async move {
        let connection = Connection::new(endpoint, access);
        timeout(limits::SECOND_OPINION_TIMEOUT, ask(&connection, sender, seen)).await.ok()?.ok()
    });
    join_all(opinions).await.into_iter().flatten().chain([first]).collect()
}

/// Of two it is the higher, since an honest validator can be behind but never ahead.
pub fn median(hints: &[Sequences]) -> Sequences {
    let median = |field: fn(&Sequences) -> Sequence| {
        let mut values: Vec<_> = hints.iter().map(field).collect();
        values.sort_unstable();
        values[values.len() / 2]
    };
    Sequences { floor: median(|hint| hint.floor), next: median(|hint| hint.next) }
}

/// The sequence that must be proved to be used before the [`median`] is taken, if that is one validator's word alone.
/// Even small lies add up to a request beyond the sender's window, which can be neither executed nor voided.
pub fn in_need_of_proof(hints: &[Sequences]) -> Option<Sequence> {
    let unproved = match hints {
        [_] => Sequence(limits::UNPROVED_SEQUENCES),
        [_, _] => lowest(hints).next,
        _ => return None,
    };
    let next = median(hints).next;
    (next > unproved).then(|| Sequence(next.0 - 1))
}

/// There must be one.
pub fn lowest(hints: &[Sequences]) -> Sequences {
    *hints.iter().min_by_key(|hint| hint.next).expect("some validator has answered")
}
