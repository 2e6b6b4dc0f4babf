//! Keeps each client's two [`List`]s, which let it prove that its feed and its list of accounts leave nothing out.
//!
//! No rule reads a feed, so a block's entries are added at its end. They are added one by one, so the state is the same
//! however a replay divides them.

use epochal_protocol::state_tree::Record;
use epochal_protocol::{AccountId, ClientId, Item, List, ListId, Slot};

use crate::context::ExecutionContext;
use crate::layout::Records;
use crate::parallel;
use crate::postings::Posting;
use crate::registry::Registry;
use crate::state::{Damage, State};

/// Adds an account that has just been opened to its owner's list.
pub fn add_account(context: &mut ExecutionContext, owner: ClientId, id: AccountId) -> Result<(), Damage> {
    let address = address_of(&context.registry, ListId::Accounts(owner))?;
    let before = read(context.state, address)?;
    let mut list = before;
    list.push(&Item::account(id), |_, _, _| ());
    write(context.state, address, &before, &list)
}

/// Adds each of the block's entries to the feeds of the clients whose accounts it names.
pub fn extend_feeds(context: &mut ExecutionContext) -> Result<(), Damage> {
    let mut named = context.postings.take();
    parallel::sort_by_key(&mut named, |posting| posting.owner.0.into());

    let by_owner = || named.chunk_by(|a, b| a.owner == b.owner);
    let addresses = by_owner().map(|named| address_of(&context.registry, ListId::Feed(named[0].owner)));
    let addresses = addresses.collect::<Result<Vec<_>, _>>()?;
    context.state.prefetch(addresses.iter().copied())?;
    let before = addresses.iter().map(|&at| read(context.state, at)).collect::<Result<Vec<_>, _>>()?;
    let parts = parallel::parts(before.iter().zip(by_owner()), parallel::MIN_PART, |(_, named)| named.len());
    let after =
        parallel::map(parts, |part| Vec::from_iter(part.iter().map(|(list, named)| extend(list, named))));
    for ((address, before), after) in addresses.into_iter().zip(&before).zip(after.iter().flatten()) {
        write(context.state, address, before, after)?;
    }
    Ok(())
}

fn extend(feed: &List, named: &[Posting]) -> List {
    let (mut feed, mut item) = (*feed, Item { key: 0, accounts: Vec::new() });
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
    let mut list = [Record::default(); _];
    for (address, record) in (address..).zip(&mut list) {
        *record = records.record(address)?;
    }
    Ok(List::from_records(&list))
}

fn write(state: &mut State, address: u64, before: &List, after: &List) -> Result<(), Damage> {
    let records = (address..).zip(before.to_records().into_iter().zip(after.to_records()));
    records.filter(|(_, (old, new))| old != new).try_for_each(|(address, (_, new))| state.put(address, new))
}
