//! The tags of idempotency keys, each with the sequence of the first request that had it. They are kept for ever.
//!
//! All senders share one digital search tree. A node is a leaf of the state: a record with the addresses of four children, and
//! fifteen slots. A tag's hash gives its path, and it takes the first free slot on that path. Nothing is ever moved or rehashed,
//! and a tag adds at most one node, so colliding tags cannot fill the tree or have another sender's refused.
//!
//! A network that is founded from an export begins with the old one's tree.

mod inheritance;
mod read_ahead;
mod search;
#[cfg(test)]
mod tests;

use epochal_protocol::state_tree::RECORDS_PER_LEAF;
use epochal_protocol::{KeyTag, MemberId, Outcome, Request, RequestId, Sender, Sequence, Time};
use serde::{Deserialize, Serialize};

pub use self::inheritance::{InheritedTags, WrongTags};
pub use self::read_ahead::TagReadAhead;
pub use self::search::Search;
use self::search::{Place, Subject, new_leaf, slot_of};
use crate::context::{ExecutionContext, Failure};
use crate::layout::{Records, spread};
use crate::limits::FREE_TAGS;
use crate::operations::clients;
use crate::registry::Registry;
use crate::state::Damage;

/// How many idempotency keys a member's clients have used, and how many they may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyQuota {
    /// The keys that they have used in this network.
    pub used: u64,
    /// Once they have used so many, a request with a new key gets no entry.
    pub limit: u64,
}

/// Whether a tag was used, when its sender's count stood at some number. Every new tag raises that count, so the answer is
/// true for as long as it stays there.
#[derive(Clone, Copy, Debug)]
pub struct TagAnswer {
    /// Whether the tag was used.
    pub is_used: bool,
    /// The count.
    pub count: u64,
}

/// The sender's count of tags, and its limit. `member` is its member, if it is a client.
pub fn quota(
    registry: &Registry,
    records: &mut impl Records,
    sender: Sender,
    member: Option<MemberId>,
) -> Result<KeyQuota, Damage> {
    let used = get(records, registry.header.tags, counter(sender, member))?.unwrap_or(0);
    let limit = member.map_or(0, |member| registry[member].quota.accounts).saturating_add(FREE_TAGS);
    Ok(KeyQuota { used, limit })
}

/// The member of a sender that is a known client.
pub fn member_of(
    registry: &Registry,
    records: &mut impl Records,
    sender: Sender,
) -> Result<Option<MemberId>, Damage> {
    let Some(slot) = registry.window_of(sender) else { return Ok(None) };
    Ok(clients::member_of(sender, &records.record(slot)?))
}

/// Looks a tag up, for a [directory](crate::Directory).
pub fn answer(
    registry: &Registry,
    records: &mut impl Records,
    (sender, tag): (Sender, KeyTag),
) -> Result<TagAnswer, Damage> {
    let member = member_of(registry, records, sender)?;
    let is_used = get(records, registry.header.tags, Subject::Tag(sender, tag))?.is_some();
    Ok(TagAnswer { is_used, count: quota(registry, records, sender, member)?.used })
}

/// Whether the request would use a new tag that the ledger cannot keep. `member` is its sender's, if that is a client.
///
/// It then gets no entry, since an outcome that the tree lacks would not be final for its key.
pub fn lacks_room(
    registry: &Registry,
    records: &mut impl Records,
    (request, tag): (&Request, KeyTag),
    member: Option<MemberId>,
    now: Time,
) -> Result<bool, Damage> {
    let sender = request.id().sender;
    let KeyQuota { used, limit } = quota(registry, records, sender, member)?;
    if used < limit && registry.header.heap.is_open_to_members() || request.only_asks_at(now) {
        return Ok(false);
    }
    Ok(!match records.recall_tag((sender, tag), used) {
        Some(is_used) => is_used?,
        None => get(records, registry.header.tags, Subject::Tag(sender, tag))?.is_some(),
    })
}

/// Whether there will be room for a client's tag, whatever so many requests of clients do before it.
pub fn has_ample_room(
    context: &mut ExecutionContext,
    sender: Sender,
    requests: usize,
) -> Result<bool, Damage> {
    let Some(member) = member_of(&context.registry, context.state, sender)? else { return Ok(false) };
    let KeyQuota { used, limit } = quota(&context.registry, context.state, sender, Some(member))?;
    Ok(used.saturating_add(requests as u64) < limit && context.registry.header.heap.is_far_from_full())
}

/// Walks down for many tags together, a level at a time, so that their reads of memory and of the disk overlap. It gives no
/// searches while there is no tree.
pub fn descend(
    context: &mut ExecutionContext,
    tags: impl Iterator<Item = (Sender, KeyTag)>,
) -> Result<Vec<Search>, Damage> {
    let (root, mut tags) = (context.registry.header.tags, tags.peekable());
    if root == 0 || tags.peek().is_none() {
        return Ok(Vec::new());
    }
    let begin = Search::begin(context.state, root)?;
    let mut searches = Vec::from_iter(tags.map(|(sender, tag)| begin(Subject::Tag(sender, tag))));
    let mut moving = Vec::from_iter(&mut searches);
    while !moving.is_empty() {
        // Two records share a line of the processor's cache.
        let lines = moving.iter().flat_map(|search| (search.node..search.node + RECORDS_PER_LEAF).step_by(2));
        context.state.prefetch(lines)?;
        for search in std::mem::take(&mut moving) {
            if search.step(&context.state.leaf(search.node)?)?.is_none() {
                moving.push(search);
            }
        }
    }
    Ok(searches)
}

/// Gives the sequence of the sender's first request with this tag. If there is none and this one `claims` the tag, it becomes
/// that. `search` is the tag's from [`descend`], if that gave one.
pub fn use_tag(
    context: &mut ExecutionContext,
    (id, tag): (RequestId, KeyTag),
    search: Option<Search>,
    claims: bool,
) -> Result<Option<Sequence>, Failure> {
    let subject = Subject::Tag(id.sender, tag);
    if context.registry.header.tags == 0 {
        if !claims {
            return Ok(None);
        }
        begin_tree(context)?;
    }
    let begin = Search::begin(context.state, context.registry.header.tags)?;
    let mut search = search.unwrap_or_else(|| begin(subject));
    let first = number_at(search.finish(context.state)?, subject);
    if first.is_none() && claims {
        let counter = counter(id.sender, member_of(&context.registry, context.state, id.sender)?);
        let mut counting = begin(counter);
        let count = number_at(counting.finish(context.state)?, counter).unwrap_or(0);
        set(context, counting, count + 1)?;
        set(context, search, id.sequence.0)?;
    }
    Ok(first.map(Sequence))
}

/// The sequence of the sender's first request with this tag, if it has one. `search` is as for [`use_tag`].
pub fn first_use(
    context: &mut ExecutionContext,
    (sender, tag): (Sender, KeyTag),
    search: Option<Search>,
) -> Result<Option<Sequence>, Damage> {
    let subject = Subject::Tag(sender, tag);
    let first = match search {
        Some(mut search) => number_at(search.finish(context.state)?, subject),
        None => get(context.state, context.registry.header.tags, subject)?,
    };
    Ok(first.map(Sequence))
}

/// Counts one more key book of a member's clients, unless they have opened so many.
pub fn count_book(context: &mut ExecutionContext, member: MemberId, limit: u64) -> Result<bool, Damage> {
    if context.registry.header.tags == 0 {
        begin_tree(context)?;
    }
    let subject = Subject::CountOfBooks(member);
    let mut search = Search::begin(context.state, context.registry.header.tags)?(subject);
    let count = number_at(search.finish(context.state)?, subject).unwrap_or(0);
    if count < limit {
        set(context, search, count + 1)?;
    }
    Ok(count < limit)
}

fn counter(sender: Sender, member: Option<MemberId>) -> Subject {
    member.map_or(Subject::CountOf(sender), Subject::CountOfClients)
}

fn get(records: &mut impl Records, root: u64, subject: Subject) -> Result<Option<u64>, Damage> {
    if root == 0 {
        return Ok(None);
    }
    Ok(number_at(Search::begin(records, root)?(subject).finish(records)?, subject))
}

fn number_at(place: Place, subject: Subject) -> Option<u64> {
    // An export keeps the numbers of clients, but not those of members or governors.
    let is_inherited = matches!(subject, Subject::Tag(Sender::Client(_), _));
    match place {
        Place::Found { number, .. } if is_inherited || number < Outcome::INHERITED => Some(number),
        _ => None,
    }
}

/// The leaf before the root holds a salt, so that the hash of a node confirms no guess of a key.
fn begin_tree(context: &mut ExecutionContext) -> Result<(), Damage> {
    let salt = new_leaf(&mut context.edit().header.heap);
    context.state.put(salt, spread(&context.salt_for(salt), 1)[0])?;
    context.edit().header.tags = new_leaf(&mut context.edit().header.heap);
    Ok(())
}

fn set(context: &mut ExecutionContext, mut search: Search, number: u64) -> Result<(), Damage> {
    let slot = match search.finish(context.state)? {
        Place::Found { slot, .. } | Place::Free { slot } => slot,
        Place::Below { node, child } => {
            let (new, mut children) = (new_leaf(&mut context.edit().header.heap), context.state.get(node)?);
            children.as_chunks_mut().0[child] = new.to_le_bytes();
            context.state.put(node, children)?;
            new + 1
        }
    };
    context.state.put(slot, slot_of(search.name, number))
}
