//! Keeps each client's two [`List`]s, which let it prove that its feed and its list of accounts leave nothing out.
//!
//! No rule reads a feed, so a block's entries are added at its end. They are added one by one, so the state is the same
//! however a replay divides them.

use epochal_protocol::state_tree::Record;
use epochal_protocol::{AccountId, ClientId, Item, LIST_RECORDS, List, ListId, Slot};

use crate::context::ExecutionContext;
use crate::layout::Records;
use crate::parallel;
use crate::postings::Posting;
use crate::registry::Registry;
use crate::state::Damage;

type ListRecords = [Record; LIST_RECORDS as usize];

/// Adds an account that has just been opened to its owner's list.
pub fn add_account(context: &mut ExecutionContext, owner: ClientId, id: AccountId) -> Result<(), Damage> {
    let address = address_of(&context.registry, ListId::Accounts(owner))?;
    let before = read(context.state, address)?;
    let mut list = before;
    list.push(&Item::account(id), |_, _, _| ());
    changes(address, &before.to_records(), &list.to_records())
        .try_for_each(|(at, new)| context.state.put(at, new))
}

/// Adds each of the block's entries to the feeds of the clients whose accounts it names.
pub fn extend_feeds(context: &mut ExecutionContext) -> Result<(), Damage> {
    let mut named = context.postings.take();
    parallel::sort_by_key(&mut named, |posting| posting.owner.0.into());

    let by_owner = Vec::from_iter(named.chunk_by(|a, b| a.owner == b.owner));
    let addresses = by_owner.iter().map(|named| address_of(&context.registry, ListId::Feed(named[0].owner)));
    let addresses = addresses.collect::<Result<Vec<_>, _>>()?;
    context.state.prefetch(addresses.iter().copied())?;
    let mut before = vec![ListRecords::default(); addresses.len()];
    addresses.iter().zip(&mut before).try_for_each(|(&at, records)| context.state.get_run(at, records))?;

    let feeds = addresses.into_iter().zip(&before).zip(by_owner);
    let writes =
        parallel::map(parallel::parts(feeds, parallel::MIN_PART, |(_, named)| named.len()), |part| {
            let mut writes = Vec::with_capacity(3 * part.len());
            for ((address, before), named) in part {
                writes.extend(changes(
                    address,
                    before,
                    &extend(List::from_records(before), named).to_records(),
                ));
            }
            writes
        });
    writes.into_iter().flatten().try_for_each(|(address, record)| context.state.put(address, record))
}

fn extend(mut feed: List, named: &[Posting]) -> List {
    let mut item = Item { key: 0, accounts: Vec::new() };
    for entry in named.chunk_by(|a, b| a.position == b.position) {
        item.key = entry[0].position.0;
        item.accounts.splice(.., entry.iter().map(|posting| posting.account));
        item.accounts.sort_unstable();
        item.accounts.dedup();
        feed.push(&item, |_, _, _| ());
    }
    feed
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
