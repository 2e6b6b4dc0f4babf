//! Decides whether a request gets an entry.
//!
//! Execution asks this of the speculative state, and the mempool asks it of the committed state. An ineligible
//! request is skipped without a trace in the log, so a forged or replayed request cannot use up a sender's
//! sequence.

use epochal_protocol::state_tree::Record;
use epochal_protocol::{ENDORSED_FROM_VERSION, Fenced, MemberId, Operation, Request, Sender, Sequence, Time};

use crate::epoch::{cosigners, evidence, history, roll_call};
use crate::layout::Records;
use crate::operations::clients::{self, Client};
use crate::operations::quota;
use crate::registry::Registry;
use crate::replay_window::ReplayWindow;
use crate::state::Damage;
use crate::tags;

/// Why a request got no entry. It took no position and used no sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Skip {
    /// The sequence has an entry, or a fence voided it. This is checked before the key, so that a client which
    /// resends a request after its key was rotated is still directed to the original entry.
    Used,
    /// The ledger has no such client, member or governor.
    UnknownSender,
    /// The request is not signed with the sender's current key, or the sender has been revoked. An answer to the roll call
    /// must be endorsed by the cosigner of that key too.
    WrongKey,
    /// The sequence is too far above the sender's lowest unused one for the replay window to track.
    BeyondWindow,
    /// The sequence is 64 or more above the floor, and the member's quota of such windows is used up.
    WindowQuota,
    /// It would use a new idempotency key, and the quota of those is used up.
    TagQuota,
    /// The block's epoch closed before this request. It can be sent again in the next epoch.
    EpochClosed,
    /// A node's request that would change nothing.
    Moot,
    /// The network has yet to move to the protocol version that has the operation. An entry, even a refusal, would stop
    /// the readers of the log that know only the present version.
    LaterVersion,
}

/// What the check learned about an eligible request, which execution then uses.
pub enum Pass {
    /// A request with a sequence. It carries the address and content of the record that holds the sender's
    /// replay window.
    Sequenced(u64, Record),
    /// The same for a fence, which borrows no ring.
    Fence(u64, Record),
    /// A node's request that would change the state.
    Node,
    /// Evidence against a member.
    Accusation(evidence::Charge),
}

impl Pass {
    /// Whether using the request's sequence makes its sender's replay window borrow a ring.
    pub fn borrows_ring(&self, sequence: Sequence) -> bool {
        matches!(self, Self::Sequenced(_, record) if ReplayWindow::read(record).needs_ring(sequence))
    }
}

/// Checks a request's eligibility against one version of the state.
pub fn judge(
    registry: &Registry,
    records: &mut impl Records,
    request: &Request,
    now: Time,
) -> Result<Result<Pass, Skip>, Damage> {
    let id = request.id();
    if let Sender::Node(member) = id.sender {
        return judge_node(registry, records, member, request, now);
    }
    let Some(slot) = registry.window_of(id.sender) else { return Ok(Err(Skip::UnknownSender)) };
    let record = records.record(slot)?;
    let window = ReplayWindow::read(&record);
    if window.is_used(id.sequence, records)? {
        return Ok(Err(Skip::Used));
    }
    let key = request.key();
    let is_right_key = match id.sender {
        Sender::Operator(member) => registry[member].operator_key == key,
        Sender::Recovery(member) => registry[member].recovery_key == Some(key),
        Sender::Governor(governor) => registry.governors[governor.0 as usize].key == key,
        _ => !Client::read(&record).revoked && records.record(slot + 1)? == key.0,
    };
    Ok(if !is_right_key {
        Err(Skip::WrongKey)
    } else if request.version() > registry.header.version {
        Err(Skip::LaterVersion)
    } else if request.fences_at(now) {
        let is_in_reach = id.sequence <= Fenced::highest_over(window.sequences().floor);
        if is_in_reach { Ok(Pass::Fence(slot, record)) } else { Err(Skip::BeyondWindow) }
    } else if window.is_beyond(id.sequence) {
        Err(Skip::BeyondWindow)
    } else if window.needs_ring(id.sequence)
        && !quota::allows_ring(registry, clients::member_of(id.sender, &record))
    {
        Err(Skip::WindowQuota)
    } else if let Some(tag) = request.tag()
        && tags::lacks_room(registry, records, (request, tag), clients::member_of(id.sender, &record), now)?
    {
        Err(Skip::TagQuota)
    } else {
        Ok(Pass::Sequenced(slot, record))
    })
}

/// Checks a node's request. Nodes have no sequences: each of their requests changes the state in a way that
/// makes a replay of it moot.
fn judge_node(
    registry: &Registry,
    records: &mut impl Records,
    id: MemberId,
    request: &Request,
    now: Time,
) -> Result<Result<Pass, Skip>, Damage> {
    let Some(member) = registry.member(id) else { return Ok(Err(Skip::UnknownSender)) };
    let operation = request.operation();
    // While a node key waits, the node that votes may have either key.
    let may_be_old = !matches!(operation, Operation::Answer { .. } | Operation::RequestRekey { .. });
    if request.key() != member.answering_key() && !(may_be_old && request.key() == member.node_key) {
        return Ok(Err(Skip::WrongKey));
    }
    if request.endorsement().is_some() && registry.header.version < ENDORSED_FROM_VERSION {
        return Ok(Err(Skip::LaterVersion));
    }
    let matters = match operation {
        Operation::Answer { epoch, .. } if !roll_call::awaits_answer(registry, id, epoch) => false,
        Operation::Answer { .. } => {
            // It is skipped and not refused, since a refused answer would use up the member's only one.
            let is_endorsed = cosigners::accepts(registry, id, request.endorsement());
            return Ok(if is_endorsed { Ok(Pass::Node) } else { Err(Skip::WrongKey) });
        }
        Operation::Close { epoch } => roll_call::awaits_close(registry, id, epoch),
        Operation::RequestRekey { epoch } => roll_call::allows_rekey(registry, id, epoch, now),
        Operation::VouchArchives { epoch, revision } => {
            history::awaits_archives(registry, id, epoch, revision)
        }
        Operation::HoldHistory { epoch, through, revision } => {
            history::matters(registry, id, epoch, through, revision)
        }
        Operation::Accuse(evidence) => {
            let charge = evidence::charge(registry, records, &evidence, now)?;
            return Ok(charge.map(Pass::Accusation).ok_or(Skip::Moot));
        }
        _ => false,
    };
    Ok(if matters { Ok(Pass::Node) } else { Err(Skip::Moot) })
}
