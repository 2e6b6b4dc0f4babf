//! The tags of idempotency keys, each with the sequence of the first request that had it. They are kept for ever.
//!
//! All senders share one digital search tree. A node is a leaf of the state: a record with the addresses of four children, and
//! fifteen slots. A tag's hash gives its path, and it takes the first free slot on that path. Nothing is ever moved or rehashed,
//! and a tag adds at most one node, so colliding tags cannot fill the tree or have another sender's refused.
//!
//! A network that is founded from an export begins with the old one's tree.

use borsh::BorshSerialize;
use epochal_protocol::state_tree::{RECORDS_PER_LEAF, Record};
use epochal_protocol::{
    Domain, Hash, KeyTag, MemberId, Operation, Outcome, Request, RequestId, Sender, Sequence, Time,
};
use serde::{Deserialize, Serialize};

use crate::context::{ExecutionContext, Failure};
use crate::layout::{Heap, Records, spread};
use crate::limits::FREE_TAGS;
use crate::operations::clients;
use crate::registry::Registry;
use crate::state::Damage;

/// A slot has the hash of its subject, and then a number.
type Name = [u8; 24];

/// The slots of one node.
const SLOTS: usize = RECORDS_PER_LEAF as usize - 1;

#[derive(BorshSerialize)]
enum Subject {
    /// The sequence that used this tag.
    Tag(Sender, KeyTag),
    /// How many tags a member's clients have used.
    CountOfClients(MemberId),
    /// The same for another sender, which a member's clients thus cannot hinder.
    CountOf(Sender),
}

/// Where a search ends.
enum Place {
    Found {
        slot: u64,
        number: u64,
    },
    Free {
        slot: u64,
    },
    /// This node is full, and lacks this child.
    Below {
        node: u64,
        child: usize,
    },
}

/// The tags that a genesis takes over from an earlier network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InheritedTags {
    /// The tree keeps no tag, only its hash with this salt.
    salt: Hash,
    /// The slots that were in use, in ascending order.
    slots: Vec<Hash>,
}

impl InheritedTags {
    /// Reads the tree with this root.
    pub(crate) fn read(records: &mut impl Records, root: u64) -> Result<Self, Damage> {
        let (mut nodes, mut slots) = (vec![root], Vec::new());
        while let Some(node) = nodes.pop() {
            let (children, own): ([u64; 4], [Hash; SLOTS]) = records.gather(node, RECORDS_PER_LEAF)?;
            nodes.extend(children.into_iter().filter(|child| *child != 0));
            slots.extend(own.into_iter().filter(|slot| *slot != Hash::ZERO));
        }
        slots.sort_unstable();
        Ok(Self { salt: Hash(records.record(root - RECORDS_PER_LEAF)?), slots })
    }

    /// Whether the slots are in order, and none is empty or has another's name.
    pub(crate) fn is_sound(&self) -> bool {
        [Hash::ZERO].iter().chain(&self.slots).map(name_in).is_sorted_by(|a, b| a < b)
    }

    /// Writes the tree, and returns the address of its root.
    pub(crate) fn plant(&self, heap: &mut Heap, put: &mut impl FnMut((u64, Record))) -> u64 {
        put((new_leaf(heap), self.salt.0));
        plant_node(&self.slots, 0, heap, put)
    }
}

/// The slots are in order, and their paths are the same as far as this depth.
fn plant_node(slots: &[Hash], depth: usize, heap: &mut Heap, put: &mut impl FnMut((u64, Record))) -> u64 {
    let (node, mut children) = (new_leaf(heap), [0; 4]);
    let (own, below) = slots.split_at(slots.len().min(SLOTS));
    for (address, slot) in (node + 1..).zip(own) {
        put((address, spread(&(name_in(slot), number_in(&slot.0) | Outcome::INHERITED), 1)[0]));
    }
    let child_of = |slot: &Hash| child_at(&name_in(slot), depth);
    for group in below.chunk_by(|a, b| child_of(a) == child_of(b)) {
        children[child_of(&group[0])] = plant_node(group, depth + 1, heap, put);
    }
    put((node, spread(&children, 1)[0]));
    node
}

fn name_in(hash: &Hash) -> Name {
    hash.0.as_chunks().0[0]
}

fn number_in(slot: &Record) -> u64 {
    u64::from_le_bytes(slot.as_chunks().0[3])
}

/// A path takes two bits at a time, the highest first, so that names in order are also in the order of their paths.
fn child_at(name: &Name, depth: usize) -> usize {
    usize::from(name[depth / 4] >> (6 - depth % 4 * 2) & 3)
}

/// The sequence of the sender's first request with this tag.
pub fn first_use(
    context: &mut ExecutionContext,
    sender: Sender,
    tag: KeyTag,
) -> Result<Option<Sequence>, Damage> {
    Ok(get(context.state, context.registry.header.tags, &Subject::Tag(sender, tag))?.map(Sequence))
}

/// Whether the request uses its tag up, if it is the first with it. A late void only asks.
pub fn would_claim(request: &Request, now: Time) -> bool {
    request.deadline().is_none_or(|deadline| now < deadline) || request.operation() != Operation::Void
}

/// Whether the request would use a new tag that the ledger cannot keep. `member` is its sender's, if that is a client.
///
/// It then gets no entry, since an outcome that the tree lacks would not be final for its key.
#[cold]
pub fn lacks_room(
    registry: &Registry,
    records: &mut impl Records,
    (request, tag): (&Request, KeyTag),
    member: Option<MemberId>,
    now: Time,
) -> Result<bool, Damage> {
    let (root, sender) = (registry.header.tags, request.id().sender);
    let quota = member.map_or(0, |member| registry[member].quota.accounts).saturating_add(FREE_TAGS);
    let count = get(records, root, &counter(sender, member))?.unwrap_or(0);
    let is_full = count >= quota || !registry.header.heap.is_open_to_members();
    Ok(is_full && would_claim(request, now) && get(records, root, &Subject::Tag(sender, tag))?.is_none())
}

/// Records the first use of a tag.
pub fn claim(context: &mut ExecutionContext, id: RequestId, tag: KeyTag) -> Result<(), Failure> {
    let member = match id.sender {
        Sender::Client(client) => Some(clients::member(context, client)?),
        _ => None,
    };
    let counter = counter(id.sender, member);
    let count = get(context.state, context.registry.header.tags, &counter)?.unwrap_or(0);
    set(context, &counter, count + 1)?;
    Ok(set(context, &Subject::Tag(id.sender, tag), id.sequence.0)?)
}

fn counter(sender: Sender, member: Option<MemberId>) -> Subject {
    member.map_or(Subject::CountOf(sender), Subject::CountOfClients)
}

fn get(records: &mut impl Records, root: u64, subject: &Subject) -> Result<Option<u64>, Damage> {
    if root == 0 {
        return Ok(None);
    }
    // An export keeps the numbers of clients, but not those of members or governors.
    let is_inherited = matches!(subject, Subject::Tag(Sender::Client(_), _));
    Ok(match search(records, root, subject)? {
        (_, Place::Found { number, .. }) if is_inherited || number < Outcome::INHERITED => Some(number),
        _ => None,
    })
}

fn set(context: &mut ExecutionContext, subject: &Subject, number: u64) -> Result<(), Damage> {
    if context.registry.header.tags == 0 {
        // The leaf before the root holds a salt, so that the hash of a node confirms no guess of a key.
        let salt = new_leaf(&mut context.edit().header.heap);
        context.state.put(salt, spread(&context.salt_for(salt), 1)[0])?;
        context.edit().header.tags = new_leaf(&mut context.edit().header.heap);
    }
    let (name, place) = search(context.state, context.registry.header.tags, subject)?;
    let slot = match place {
        Place::Found { slot, .. } | Place::Free { slot } => slot,
        Place::Below { node, child } => {
            let (new, mut children) = (new_leaf(&mut context.edit().header.heap), context.state.get(node)?);
            children.as_chunks_mut().0[child] = new.to_le_bytes();
            context.state.put(node, children)?;
            new + 1
        }
    };
    context.state.put(slot, spread(&(name, number), 1)[0])
}

fn search(records: &mut impl Records, root: u64, subject: &Subject) -> Result<(Name, Place), Damage> {
    let mut node = root;
    let salt = records.record(node - RECORDS_PER_LEAF)?;
    let name = name_in(&Domain::TAG.digest(&(salt, subject)));
    for child in (0..4 * name.len()).map(|depth| child_at(&name, depth)) {
        for slot in node + 1..node + RECORDS_PER_LEAF {
            let record = records.record(slot)?;
            if record == Record::default() {
                return Ok((name, Place::Free { slot }));
            }
            if record.starts_with(&name) {
                return Ok((name, Place::Found { slot, number: number_in(&record) }));
            }
        }
        match u64::from_le_bytes(records.record(node)?.as_chunks().0[child]) {
            0 => return Ok((name, Place::Below { node, child })),
            below => node = below,
        }
    }
    Err(Damage::new("the tree of tags is deeper than its hashes allow"))
}

fn new_leaf(heap: &mut Heap) -> u64 {
    heap.align(RECORDS_PER_LEAF);
    heap.take(RECORDS_PER_LEAF)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use epochal_protocol::{
        ClientId, Epoch, LedgerHead, NetworkId, Position, Refusal, SecretKey, SigningDomain, Stake,
    };

    use super::*;
    use crate::execution::Run;
    use crate::member::Member;
    use crate::state::State;
    use crate::{MemoryPages, Rules, Skip};

    const CLIENT: Sender = Sender::Client(ClientId(0));

    fn with_a_client(test: impl FnOnce(&mut ExecutionContext)) {
        let mut state = State::open(Arc::new(MemoryPages::new()), [], 256 << 20, Position(0));
        let (mut registry, key) = (Registry::new(Rules::default(), 1, Stake(1), Time(0)), key().public());
        let member = registry.add_member(Member::new("bank".into(), key, key, "bank:1".into(), Stake(1)));
        for (address, record) in clients::enrol(&mut registry.header, member, key) {
            state.put(address, record).unwrap();
        }
        test(&mut ExecutionContext::new(&mut state, Arc::new(registry), Time(1)));
    }

    fn key() -> SecretKey {
        SecretKey::from_seed(&[1; 32])
    }

    fn tag(nth: u64) -> KeyTag {
        KeyTag(u128::from(nth).to_le_bytes())
    }

    fn claims(context: &mut ExecutionContext, sender: Sender, nth: u64) -> Result<(), Failure> {
        claim(context, RequestId { sender, sequence: Sequence(nth) }, tag(nth))
    }

    #[test]
    fn every_tag_is_found_again_and_takes_under_100_bytes() {
        const TAGS: u64 = 100_000;
        with_a_client(|context| {
            let before = new_leaf(&mut context.edit().header.heap);
            for nth in 0..TAGS {
                assert_eq!(first_use(context, CLIENT, tag(nth)).unwrap(), None);
                assert!(claims(context, CLIENT, nth).is_ok());
            }
            assert!(
                (0..TAGS).all(|nth| first_use(context, CLIENT, tag(nth)).unwrap() == Some(Sequence(nth)))
            );
            let bytes =
                (new_leaf(&mut context.edit().header.heap) - before) * size_of::<Record>() as u64 / TAGS;
            assert!(bytes < 100, "a tag takes {bytes} bytes");
        });
    }

    #[test]
    fn two_exports_in_a_row_carry_every_clients_tag_and_no_operators_and_no_count() {
        const EACH: u64 = 5000;
        let (operator, mut carried) = (Sender::Operator(MemberId(0)), None::<InheritedTags>);
        for network in 0..3 {
            with_a_client(|context| {
                if let Some(tags) = &carried {
                    assert!(tags.is_sound());
                    let header = &mut Arc::make_mut(&mut context.registry).header;
                    let mut put = |(address, record)| context.state.put(address, record).unwrap();
                    header.tags = tags.plant(&mut header.heap, &mut put);
                }
                for nth in 0..network * EACH {
                    let first = first_use(context, CLIENT, tag(nth)).unwrap();
                    assert_eq!(first, Some(Sequence(Outcome::INHERITED + nth)));
                }
                let new = (network * EACH..).take(EACH as usize).map(|nth| (CLIENT, nth));
                for (sender, nth) in new.chain([(operator, 0)]) {
                    assert_eq!(first_use(context, sender, tag(nth)).unwrap(), None);
                    assert!(claims(context, sender, nth).is_ok());
                    assert_eq!(first_use(context, sender, tag(nth)).unwrap(), Some(Sequence(nth)));
                }
                assert_eq!(
                    get(context.state, context.registry.header.tags, &Subject::CountOfClients(MemberId(0)))
                        .unwrap(),
                    Some(EACH)
                );
                carried = Some(InheritedTags::read(context.state, context.registry.header.tags).unwrap());
            });
        }
    }

    #[test]
    fn beyond_the_quota_only_a_request_that_needs_no_new_slot_gets_an_entry() {
        with_a_client(|context| {
            context.edit().header.version = epochal_protocol::VERSION;
            context.edit()[MemberId(0)].quota.accounts = 1;
            set(context, &Subject::CountOfClients(MemberId(0)), FREE_TAGS).unwrap();
            let (operator, late, timely) = (Sender::Operator(MemberId(0)), Time(0), Time(2));
            let voids = [
                (CLIENT, 0, timely),
                (CLIENT, 1, timely),
                (CLIENT, 0, timely),
                (CLIENT, 1, late),
                (operator, 1, timely),
            ];
            let requests = Vec::from_iter((0..).zip(voids).map(|(sequence, (sender, nth, deadline))| {
                let id = RequestId { sender, sequence: Sequence(sequence) };
                let body = Request::body_with_tag(id, &Operation::Void, deadline, tag(nth));
                let signature = key().sign(NetworkId::ZERO, SigningDomain::Request, &body);
                Request::assemble(key().public(), &body, signature).unwrap()
            }));
            let (epoch, time, zero) = (Epoch(1), context.time, Hash::ZERO);
            let block = ExecutionContext::new(context.state, context.registry.clone(), time);
            let mut run = Run::new(block, epoch, Default::default());
            run.execute(&requests).unwrap();
            let done = run.finish(LedgerHead {
                epoch,
                position: Position(0),
                time,
                log_root: zero,
                state_root: zero,
                effects_hash: zero,
            });
            let outcomes =
                Vec::from_iter(done.entries.iter().map(|entry| entry.request().unwrap().1.clone()));
            let (repeated, asked) =
                (Outcome::Repeated { first: Sequence(0) }, Outcome::Refused(Refusal::Late));
            assert_eq!(outcomes, [Outcome::Done, repeated, asked, Outcome::Done]);
            assert_eq!(done.skipped, [(1, Skip::TagQuota)]);
        });
    }
}
