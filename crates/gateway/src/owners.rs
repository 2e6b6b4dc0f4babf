//! Who owns the idempotency keys in a store. A caller owns its keys by its [id](Caller::id), which must outlast a change of name.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

use crate::caller::Caller;
use crate::credentials::Callers;
use crate::store::keys::{Lock, Table, Writes, under};
use crate::store::transactions::Store;
use crate::tag::{parts_of, place_of};

/// The ids that the ledger's roll of callers is held against.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Roster {
    /// Those that must be on the roll.
    pub owners: BTreeSet<String>,
    /// Those of the present callers, and of the retired ones.
    pub accounted_for: BTreeSet<String>,
}

impl Roster {
    pub fn new<'a>(
        owners: BTreeSet<String>,
        callers: &Callers,
        retired: impl IntoIterator<Item = &'a String>,
    ) -> Self {
        let present = callers.all.iter().map(|caller| caller.id().to_owned());
        Self { owners, accounted_for: present.chain(retired.into_iter().cloned()).collect() }
    }
}

/// Fails if one of a caller's credentials was `first` that of another id, and it has not been given its id.
pub fn check_name(caller: &Caller, first: Option<&str>) -> Result<()> {
    let first = first.unwrap_or(caller.id());
    ensure!(
        first == caller.id() || caller.was_given_an_id(),
        "the token of the caller `{0}` was that of `{first}`, or its certificate's name was. If it was renamed, add \
         `id = \"{first}\"` to it, so that it keeps its idempotency keys. If it is another system, give it a new token",
        caller.name()
    );
    Ok(())
}

/// The ids of the configured callers, and of all that have orders of an earlier release in the store.
///
/// It fails if a caller's token shows that it was renamed, and it has not been given its id.
pub async fn enrol(store: &Store, callers: &Callers) -> Result<BTreeSet<String>> {
    let keys = Vec::from_iter(callers.fingerprints().map(|(_, it)| Table::Tokens.key(&[it.as_bytes()])));
    let (transaction, mut writes) = (store.begin(Lock::Records).await?, Writes::new());
    let stored = transaction.get_many(keys.clone()).await?;
    for (((caller, _), key), stored) in callers.fingerprints().zip(keys).zip(stored) {
        check_name(caller, stored.as_deref().map(str::from_utf8).transpose()?)?;
        writes.insert(key, Some(caller.id().into()));
    }
    transaction.commit(writes).await?;

    let mut all = BTreeSet::from_iter(callers.all.iter().map(|it| it.id().to_owned()));
    // Shared keys come first, and have no owner. Each step skips all the keys of one owner.
    let (mut owner, end) = (String::new(), under(Table::Orders.key(&[]), None).end);
    while let Some((place, _)) =
        store.scan(under(place_of(&owner, &[]), None).end..end.clone(), 1).await?.pop()
    {
        owner = parts_of(&place)
            .ok_or_else(|| anyhow::anyhow!("an order's key in the store is damaged"))?
            .0
            .into();
        all.insert(owner.clone());
    }
    Ok(all)
}
