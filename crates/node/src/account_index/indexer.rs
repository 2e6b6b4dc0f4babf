//! Executes the log a second time, on a ledger of its own, and notes each balance as it changes.
//!
//! Entries alone would not do: they do not state the opening balances.

use std::collections::{BTreeMap, btree_map};
use std::path::Path;
use std::sync::Arc;

use epochal_ledger::{Genesis, Ledger, Tip};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{
    AccountId, ClientId, Content, Entry, Item, List, ListId, LogPage, NetworkId, Outcome, Position, Sender,
};

use super::error::IndexError;
use super::store::{Batch, IndexStore, Row};
use crate::{Import, limits};

/// Owns the index's own ledger, and is the only writer to its store.
pub struct Indexer {
    ledger: Ledger,
    store: Arc<IndexStore>,
    /// The start of a block at the end of the last page, too short to tell whether that block is a disaster recovery.
    unfinished: Vec<Entry>,
}

impl Indexer {
    /// Resumes from the store's tip, or builds the genesis state if the store is empty.
    pub fn open(
        store: Arc<IndexStore>,
        network: NetworkId,
        genesis: &Genesis,
        accounts_csv: Option<&Path>,
    ) -> Result<Self, IndexError> {
        let tip = match store.tip()? {
            Some(tip) => tip,
            None => {
                let imported = || -> Result<_, IndexError> {
                    let import = accounts_csv.map(|path| Import::open(path, genesis));
                    Ok(import.transpose()?.into_iter().flat_map(Import::items).map(|row| Ok(row?)))
                };
                // A dry run first, so that wrong files leave nothing behind.
                if genesis.build(imported()?, |_, _, _| Ok::<_, IndexError>(()))?.network != network {
                    return Err(IndexError::OtherGenesis);
                }
                let mut owned = vec![List::default(); genesis.clients.len()];
                let first = genesis
                    .build(imported()?, |index, page, _| store.put_genesis(index, page, &mut owned))?;
                let tip = Tip { ledger_head: first.ledger_head, frontier: Frontier::default() };
                store.write(Batch::default(), &tip)?;
                tip
            }
        };
        let ledger = Ledger::open(store.clone(), store.page_hashes()?, tip, limits::STATEMENT_CACHE_BYTES)?;
        Ok(Self::resume(store, ledger))
    }

    /// Gives up its store and its ledger.
    pub fn into_parts(self) -> (Arc<IndexStore>, Ledger) {
        (self.store, self.ledger)
    }

    /// Goes on from the ledger of that store.
    pub fn resume(store: Arc<IndexStore>, ledger: Ledger) -> Self {
        Self { ledger, store, unfinished: Vec::new() }
    }

    /// The last position that has been indexed.
    pub fn position(&self) -> Position {
        self.ledger.tip().ledger_head.position
    }

    /// Where the next page must begin.
    pub fn wanted(&self) -> Position {
        self.unfinished.last().map_or(self.position(), |entry| entry.position).next()
    }

    /// Fails unless the log, through the one entry of this page, is the one that has been indexed.
    pub fn confirm(&self, LogPage { proved, .. }: LogPage) -> Result<(), IndexError> {
        let mut theirs = Frontier::new(self.position().0 - 1, proved.proof.before).unwrap_or_default();
        proved.entries.iter().for_each(|entry| theirs.push(entry.hash(), |_, _| ()));
        if theirs == self.ledger.tip().frontier { Ok(()) } else { Err(IndexError::Diverges(Position(1))) }
    }

    /// Indexes the page of the log that begins at [`Self::wanted`]. It fails if execution differs from the log.
    pub fn take(&mut self, LogPage { proved, commit_proof }: LogPage) -> Result<(), IndexError> {
        let diverges = IndexError::Diverges(self.position().next());
        let (mut entries, mut before) =
            (std::mem::take(&mut self.unfinished), self.ledger.tip().frontier.clone());
        entries.iter().for_each(|entry| before.push(entry.hash(), |_, _| ()));
        if Frontier::new(before.leaves(), proved.proof.before) != Some(before) {
            return Err(diverges);
        }
        entries.extend(proved.entries);
        let end = commit_proof.ledger_head().map(|proven| proven.position);
        if entries.last().map(|entry| entry.position) != end {
            self.unfinished = entries.split_off(entries.len() - possible_recovery(&entries));
        }

        let mut batch = Batch::default();
        for block in entries.chunk_by(|a, b| a.time == b.time) {
            self.execute(block, &mut batch)?;
        }
        let ours = self.ledger.tip().ledger_head;
        if commit_proof.ledger_head().is_some_and(|proven| {
            proven.position == ours.position
                && (proven.log_root, proven.state_root) != (ours.log_root, ours.state_root)
        }) {
            return Err(diverges);
        }
        self.store.write(batch, self.ledger.tip())?;
        // The store has every changed word, so the pages themselves need no writing.
        self.ledger.state().flush_all(|_| ());
        Ok(())
    }

    /// Executes a block's entries, or as many of them as the page has. The ledger may then add entries of its own
    /// that are beyond the page, such as the close of an epoch. They are indexed too, and the next page follows them.
    fn execute(&mut self, block: &[Entry], batch: &mut Batch) -> Result<(), IndexError> {
        let requests: Vec<_> = block.iter().filter_map(|entry| Some(entry.request()?.0.clone())).collect();
        let execution = self.ledger.replay(block, &requests)?;
        if !execution.entries.starts_with(block) {
            return Err(IndexError::Diverges(block[0].position));
        }
        batch.apply(&execution.effects);
        let (mut known, mut lists) = (BTreeMap::new(), BTreeMap::new());
        for entry in &execution.entries {
            for (id, item) in self.post(entry, &mut known, batch)? {
                let list = match lists.entry(id) {
                    btree_map::Entry::Occupied(changed) => changed.into_mut(),
                    btree_map::Entry::Vacant(vacant) => vacant.insert(self.ledger.list(id)?),
                };
                batch.append(id, list, item);
            }
        }
        Ok(self.ledger.commit()?)
    }

    /// Adds the entry to the statements of the accounts that it names, and returns what it adds to clients' lists.
    /// `known` has the owner and balance of each account that has been opened or changed since the last commit.
    fn post(
        &mut self,
        entry: &Entry,
        known: &mut BTreeMap<AccountId, (ClientId, u64)>,
        batch: &mut Batch,
    ) -> Result<BTreeMap<ListId, Item>, IndexError> {
        let mut items = BTreeMap::new();
        // All that a client can create is an account.
        if let Some((request, &Outcome::Created(number))) = entry.request()
            && let Sender::Client(owner) = request.id().sender
        {
            known.insert(AccountId(number), (owner, 0));
            items.insert(ListId::Accounts(owner), Item::account(AccountId(number)));
        }
        items.extend(post_movements(&mut self.ledger, entry, known, batch)?);
        Ok(items)
    }
}

/// Adds an entry's movements to the statements, and returns what they add to the feeds. An account that is not `known` is as in
/// the committed ledger.
pub fn post_movements(
    ledger: &mut Ledger,
    entry: &Entry,
    known: &mut BTreeMap<AccountId, (ClientId, u64)>,
    batch: &mut Batch,
) -> Result<BTreeMap<ListId, Item>, IndexError> {
    let mut items = BTreeMap::new();
    let (position, movements, mut rows) = (entry.position, entry.movements(), BTreeMap::new());
    for movement in &movements {
        for id in movement.accounts() {
            let (owner, before) = match known.get(&id) {
                Some(&changed) => changed,
                None => {
                    let account = ledger.account(id)?.ok_or(IndexError::Diverges(position))?;
                    (account.owner, account.balance)
                }
            };
            let after = u64::try_from(i128::from(before) + movement.change(id))
                .or(Err(IndexError::Diverges(position)))?;
            known.insert(id, (owner, after));
            rows.entry(id).or_insert(Row { position, before, after }).after = after;
        }
    }
    for movement in movements {
        for account in movement.accounts() {
            batch.post(account, None, rows[&account]);
            batch.post(account, movement.reference, rows[&account]);
        }
    }
    for account in rows.into_keys() {
        let empty = Item { key: position.0, accounts: Vec::new() };
        items.entry(ListId::Feed(known[&account].0)).or_insert(empty).accounts.push(account);
    }
    Ok(items)
}

/// The length of the last block, if it may be the start of a recovery's, which cannot be executed without its close.
fn possible_recovery(entries: &[Entry]) -> usize {
    let precedes_close = |entry: &Entry| {
        matches!(
            entry.content,
            Content::DayEnd { .. }
                | Content::Expired(_)
                | Content::SaltedExpired(..)
                | Content::DisasterRecovery
        )
    };
    let last = entries.chunk_by(|a, b| a.time == b.time).next_back();
    last.filter(|block| block.iter().all(precedes_close)).map_or(0, <[Entry]>::len)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use epochal_ledger::{Founder, FreshKeys, Rules};
    use epochal_protocol::log_tree::RangeProof;
    use epochal_protocol::{
        CommitProof, Epoch, MemberId, ProvedEntries, SecretKey, Stake, Time, VotingSecret,
    };
    use tempfile::TempDir;

    use super::*;

    fn indexer(folder: &TempDir) -> Indexer {
        let (key, secret) =
            (|seed| SecretKey::from_seed(&[seed; 32]).public(), VotingSecret::from_seed(&[1; 64]));
        let founder = Founder {
            name: "Bank".into(),
            operator_key: key(1),
            node_key: key(2),
            voting_key: secret.public(),
            possession: secret.prove_possession(NetworkId::ZERO, MemberId(0), Epoch(0)),
            address: "bank:7100".into(),
            stake: Stake(1000),
            ceiling: None,
        };
        let genesis = Genesis {
            name: "Test".into(),
            time: Time(1),
            version: epochal_protocol::VERSION,
            directory: Default::default(),
            tags: None,
            predecessor: None,
            term_seconds: None,
            rules: Rules::default(),
            governors: vec![key(3)],
            governor_threshold: 1,
            founders: vec![founder],
            clients: Vec::new(),
            accounts: Vec::new(),
            currencies: Vec::new(),
        };
        let network = genesis.build(std::iter::empty(), |_, _, _| Ok::<_, IndexError>(())).unwrap().network;
        Indexer::open(Arc::new(IndexStore::open(folder.path()).unwrap()), network, &genesis, None).unwrap()
    }

    #[test]
    fn a_page_may_end_anywhere_in_the_block_of_a_recovery() {
        let folders = [(); 2].map(|()| TempDir::new().unwrap());
        let [mut source, mut follower] = folders.each_ref().map(indexer);
        let keys = FreshKeys::from([(MemberId(0), VotingSecret::from_seed(&[2; 64]).public())]);
        let days_later = Time(1) + Duration::from_secs(3 * 86_400);
        let block = source.ledger.recover(Epoch(1), days_later, &keys).unwrap();
        assert!(matches!(block.entries[0].content, Content::DayEnd { .. }));

        let mut frontier = Frontier::default();
        for entry in &block.entries {
            assert_eq!(follower.wanted(), entry.position);
            let proof =
                RangeProof { before: frontier.peaks().map(|(_, hash)| hash).collect(), after: Vec::new() };
            let proved = ProvedEntries { entries: vec![entry.clone()], proof };
            follower
                .take(LogPage { proved, commit_proof: CommitProof::Checkpoint(Arc::new(block.ledger_head)) })
                .unwrap();
            frontier.push(entry.hash(), |_, _| ());
        }
        assert_eq!(follower.ledger.tip().ledger_head, block.ledger_head);
    }
}
