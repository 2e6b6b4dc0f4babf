//! Keeps each client's two [`List`]s, which let it prove that its feed and its list of accounts leave nothing out.
//!
//! No rule reads a feed, so a block's entries are added at its end. They are added one by one, so the state is the same
//! however a replay divides them. Another thread may hash them, and the state then gets the result later.

use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::state_tree::Record;
use epochal_protocol::{AccountId, ClientId, Domain, Hash, Item, LIST_RECORDS, List, ListId, Slot};
use rustc_hash::FxHashMap;

use crate::context::ExecutionContext;
use crate::layout::Records;
use crate::lazy::Lazy;
use crate::parallel;
use crate::postings::{FeedGrowth, GrownList, Posting};
use crate::registry::Registry;
use crate::simd_hash::{Digests, Node, hash_each_into};
use crate::state::Damage;

type ListRecords = [Record; LIST_RECORDS as usize];

/// Where a feed's first record has its salt, after its length.
const SALT: Range<usize> = 8..24;

/// Adds an account that has just been opened to its owner's list.
pub fn add_account(context: &mut ExecutionContext, owner: ClientId, id: AccountId) -> Result<(), Damage> {
    let address = address_of(&context.registry, ListId::Accounts(owner))?;
    let before = read(context.state, address)?;
    let mut list = before;
    list.push(&Item::account(id), |_, _, _| ());
    changes(address, &before.to_records(), &list.to_records())
        .try_for_each(|(at, new)| context.state.put(at, new))
}

/// Some entries' additions to the feeds. They are hashed by whoever first asks for them.
#[derive(Clone)]
pub struct FeedExtension(Lazy<(FeedGrowth, Writes)>);

/// Records with their addresses, which ascend.
type Writes = Arc<Vec<(u64, Record)>>;

impl FeedExtension {
    /// Begins to add each entry since the last call to the feeds of the clients whose accounts it names. The state must have
    /// the writes of every earlier extension.
    ///
    /// It writes each record that may change, as it stands, so that the block can undo it and its page stays cached.
    pub fn begin(context: &mut ExecutionContext) -> Result<Self, Damage> {
        let postings = context.postings.take();
        let owners = count_by_owner(&postings);
        let addresses = owners.iter().map(|&(owner, _)| address_of(&context.registry, ListId::Feed(owner)));
        let addresses = addresses.collect::<Result<Vec<_>, _>>()?;
        context.state.prefetch(addresses.iter().copied())?;
        let mut before = vec![ListRecords::default(); addresses.len()];
        for ((&address, records), (_, count)) in addresses.iter().zip(&mut before).zip(owners) {
            context.state.get_run(address, records)?;
            if context.salt.is_some() && records[0][SALT] == [0; 16] {
                records[0][SALT].copy_from_slice(&context.salt_for(address));
            }
            let changing = &records[..changing_records(List::from_records(records).count(), count)];
            (address..).zip(changing).try_for_each(|(at, record)| context.state.put(at, *record))?;
        }
        Ok(Self(Lazy::new(move || extend_all(postings, &addresses, &before))))
    }

    /// The feeds' new records, which the state must get as [late writes](crate::State::write_late).
    pub fn writes(&self) -> Writes {
        self.0.get().1.clone()
    }

    pub fn take_growth(&self) -> FeedGrowth {
        std::mem::take(&mut self.0.get().0)
    }
}

/// How many of a list's first records change, at most, if it gains up to so many items: its length, the lowest chain, and each
/// chain that takes in a value.
fn changing_records(len: u64, items: usize) -> usize {
    let strides = (1..LIST_RECORDS as u32 - 1).map(|level| List::STRIDE.pow(level));
    2 + strides.take_while(|stride| len / stride != (len + items as u64) / stride).count()
}

/// The owners, ascending, each with its number of postings.
fn count_by_owner(postings: &[Posting]) -> Vec<(ClientId, usize)> {
    let (mut places, mut owners) = (FxHashMap::default(), Vec::new());
    for &Posting { owner, .. } in postings {
        let place = *places.entry(owner).or_insert_with(|| {
            owners.push((owner, 0));
            owners.len() - 1
        });
        owners[place].1 += 1;
    }
    owners.sort_unstable_by_key(|&(owner, _)| owner);
    owners
}

fn extend_all(mut postings: Vec<Posting>, addresses: &[u64], before: &[ListRecords]) -> (FeedGrowth, Writes) {
    parallel::sort_by_key(&mut postings, |posting| posting.owner.0.into());
    let feeds = addresses.iter().zip(before).zip(postings.chunk_by(|a, b| a.owner == b.owner));
    let feeds = feeds.map(|((&address, before), postings)| Feed { address, before, postings });
    let parts = parallel::parts(feeds, parallel::MIN_PART, |feed| feed.postings.len());
    let (parts, writes): (_, Vec<_>) = parallel::map(parts, |feeds| extend(&feeds)).into_iter().unzip();
    let mut writes = writes.concat();
    writes.sort_unstable_by_key(|&(address, _)| address);
    (FeedGrowth { postings, parts }, Arc::new(writes))
}

/// Works out what executing some entries added to the feeds, from their `postings`, which ascend by owner and position, and from
/// each of those owners' feeds as it stood `before`.
pub fn regrow_feeds(postings: Vec<Posting>, before: &[List]) -> FeedGrowth {
    let before = Vec::from_iter(before.iter().map(List::to_records));
    let feeds = before.iter().zip(postings.chunk_by(|a, b| a.owner == b.owner));
    let grown = grow(&Vec::from_iter(feeds.map(|(before, postings)| Feed { address: 0, before, postings })));
    FeedGrowth { postings, parts: vec![grown] }
}

/// A client's feed, and the block's postings to that client's accounts.
struct Feed<'a> {
    address: u64,
    before: &'a ListRecords,
    postings: &'a [Posting],
}

/// Some feeds with their postings added, and the writes that make them so.
fn extend(feeds: &[Feed]) -> (Vec<GrownList>, Vec<(u64, Record)>) {
    let (grown, mut writes) = (grow(feeds), Vec::with_capacity(3 * feeds.len()));
    for (feed, grown) in feeds.iter().zip(&grown) {
        let mut after = grown.list.to_records();
        after[0][SALT].copy_from_slice(&feed.before[0][SALT]);
        changes(feed.address, feed.before, &after).for_each(|write| writes.push(write));
    }
    (grown, writes)
}

/// Each link of a chain needs the one before, so a round takes one item of every feed, and hashes those together.
fn grow(feeds: &[Feed]) -> Vec<GrownList> {
    let (digests, items) = digest_items(feeds);
    let begin = |feed: &Feed| GrownList::new(feed.postings[0].owner, List::from_records(feed.before));
    let mut lists = Vec::from_iter(feeds.iter().map(begin));
    let mut growing = Vec::from_iter(lists.iter_mut().zip(items));
    let (mut pairs, mut links) = (Vec::new(), Vec::new());
    while !growing.is_empty() {
        pairs.clear();
        pairs.extend(growing.iter().map(|(it, items)| [it.list.lowest_chain().0, digests[items.start]]));
        hash_each_into(
            Domain::LIST_NODE,
            pairs.as_flattened().as_flattened().as_chunks::<64>().0.iter(),
            &mut links,
        );
        for ((grown, items), link) in growing.iter_mut().zip(&links) {
            grown.list.push_linked(Hash(*link), |level, index, link| grown.links.push((level, index, link)));
            items.start += 1;
        }
        growing.retain(|(_, items)| !items.is_empty());
    }
    lists
}

/// The digests of the feeds' new items, and which of them belong to each feed.
fn digest_items(feeds: &[Feed]) -> (Vec<Node>, Vec<Range<usize>>) {
    let most = feeds.iter().map(|feed| feed.postings.len()).sum();
    let mut digests = Digests::with_capacity(Domain::LIST_ITEM, most);
    let (mut item, mut count) = (Item { key: 0, accounts: Vec::new() }, 0);
    let items = Vec::from_iter(feeds.iter().map(|feed| {
        let first = count;
        for entry in feed.postings.chunk_by(|a, b| a.position == b.position) {
            item.key = entry[0].position.0;
            item.accounts.clear();
            item.accounts.extend(entry.iter().map(|posting| posting.account));
            item.accounts.sort_unstable();
            item.accounts.dedup();
            digests.push(&item);
            count += 1;
        }
        first..count
    }));
    (digests.finish(), items)
}

fn address_of(registry: &Registry, id: ListId) -> Result<u64, Damage> {
    registry.address_of(Slot::List(id)).ok_or_else(|| Damage::new(format!("there is no list {id:?}")))
}

pub fn read(records: &mut impl Records, address: u64) -> Result<List, Damage> {
    let mut list = ListRecords::default();
    for (address, record) in (address..).zip(&mut list) {
        *record = records.record(address)?;
    }
    Ok(List::from_records(&list))
}

/// The records that differ in the list at `address`, each with its own address and its new value.
fn changes(address: u64, before: &ListRecords, after: &ListRecords) -> impl Iterator<Item = (u64, Record)> {
    (address..)
        .zip(before.iter().zip(after))
        .filter(|(_, (old, new))| old != new)
        .map(|(at, (_, new))| (at, *new))
}
