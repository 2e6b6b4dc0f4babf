//! Keeps each client's two [`List`]s, which let it prove that its feed and its list of accounts leave nothing out.
//!
//! No rule reads a feed, so a block's entries are added at its end. They are added one by one, so the state is the same
//! however a replay divides them.

use epochal_protocol::state_tree::{FIRST_ACCOUNT, Record};
use epochal_protocol::{Account, AccountId, ClientId, Entry, Item, List, ListId, Movement, Position, Slot};

use crate::context::ExecutionContext;
use crate::layout::Records;
use crate::parallel;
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

/// Adds each entry to the feeds of the clients whose accounts it names.
pub fn extend_feeds(context: &mut ExecutionContext, entries: &[Entry]) -> Result<(), Damage> {
    let mut named = Vec::new();
    for (position, id) in parallel::map(entries.chunks(parallel::MIN_PART).collect(), accounts_named).concat()
    {
        let account = Account::from_record(&context.state.get(FIRST_ACCOUNT + id.0)?);
        let owner = account.ok_or_else(|| Damage::new(format!("account {id} has vanished")))?.owner;
        named.push((owner, position, id));
    }
    parallel::sort_by_key(&mut named, |(owner, ..)| owner.0.into());

    let by_owner = || named.chunk_by(|a, b| a.0 == b.0);
    let addresses = by_owner().map(|named| address_of(&context.registry, ListId::Feed(named[0].0)));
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

/// In ascending order, each once.
fn accounts_named(entries: &[Entry]) -> Vec<(Position, AccountId)> {
    let mut named = Vec::with_capacity(2 * entries.len());
    for entry in entries {
        named.extend(entry.movements().iter().flat_map(Movement::accounts).map(|id| (entry.position, id)));
    }
    named.sort_unstable();
    named.dedup();
    named
}

fn extend(feed: &List, named: &[(ClientId, Position, AccountId)]) -> List {
    let (mut feed, mut item) = (*feed, Item { key: 0, accounts: Vec::new() });
    for entry in named.chunk_by(|a, b| a.1 == b.1) {
        item.key = entry[0].1.0;
        item.accounts.splice(.., entry.iter().map(|(.., id)| *id));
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
