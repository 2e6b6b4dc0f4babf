//! The first receipt in a range of a sender's sequences, by which a client crosses a gap without asking about each of them.

use epochal_ledger::WindowView;
use epochal_protocol::{CommitProof, Hash, Position, RecordRange, RequestId, Sequence, Slot};
use epochal_replica::{Call, CallError, Reply, Response};

use crate::runtime::dispatcher::Caller;

/// The receipt of the lowest used sequence from that of `id` through `last`.
pub async fn find(caller: &Caller, id: RequestId, last: Sequence, min_position: Position) -> Reply {
    let (used, min_position) = match first_in_window(caller, id, last, min_position).await {
        Ok(found) => found,
        Err(refusal) => return *refusal,
    };
    // This comes after the ring was read. If the floor is still no higher, then no bit of the range was cleared meanwhile.
    let own = caller.ask(Call::Receipt { id, min_position }).await;
    match (used, &own.answer) {
        (Some(sequence), Err(CallError::NotFound)) => {
            caller.ask(Call::Receipt { id: RequestId { sequence, ..id }, min_position }).await
        }
        _ => own,
    }
}

/// The lowest of those sequences that is used and above the floor, and the position of the last read.
async fn first_in_window(
    caller: &Caller,
    RequestId { sender, sequence }: RequestId,
    last: Sequence,
    min_position: Position,
) -> Result<(Option<Sequence>, Position), Box<Reply>> {
    let mut reply = caller.ask(Call::Slot { slot: Slot::Window(sender), min_position }).await;
    let Ok(Response::Slot(proof)) = &reply.answer else { return Err(reply.into()) };
    let record = proof.window(sender, &root_of(&proof.commit_proof)).map_err(|_| unproved(&reply))?;
    let Some(window) = record.map(WindowView::new) else { return Ok((None, reply.position)) };
    // The proofs stay here, since the ring's first and last leaves hold others' records too.
    let (node, mut ring) = (caller.clone().with_access(None), Vec::new());
    for from in window.ring().step_by(RecordRange::MAX as usize) {
        let range = RecordRange::new(from, RecordRange::MAX).expect("a ring is on the heap");
        reply = node.ask(Call::Records { range, min_position: reply.position }).await;
        let Ok(Response::Records(proof)) = &reply.answer else { return Err(reply.into()) };
        ring.extend(proof.verify(range, &root_of(&proof.commit_proof)).map_err(|_| unproved(&reply))?);
    }
    Ok((window.first_used(sequence.0..=last.0, &ring), reply.position))
}

fn root_of(proof: &CommitProof) -> Hash {
    proof.ledger_head().map_or(Hash::ZERO, |head| head.state_root)
}

fn unproved(&Reply { epoch, position, .. }: &Reply) -> Reply {
    Reply { epoch, position, answer: Err(CallError::NotYet) }
}
