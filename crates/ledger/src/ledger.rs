//! The ledger: a committed tip, and a stack of speculative executions on top of it.
//!
//! A validator executes a block before it votes, so that the vote covers the result. Such an execution is
//! speculative until consensus commits the block or abandons it. Commits take executions from the bottom of the stack,
//! and roll-backs from the top.
//!
//! A block is executed in two steps, which [`Ledger::execute`] takes together. [`Ledger::begin`] runs its rules, and
//! [`Ledger::finish`] gives its hashes. In between, another thread may run its [`BlockHashing`], and more blocks may begin.

use std::collections::VecDeque;
use std::sync::Arc;

use epochal_protocol::meter::{self, Usage};
use epochal_protocol::state_tree::{self, LeafProof};
use epochal_protocol::{
    Account, AccountId, ClientId, CommitProof, CurrencyStatus, DIRECTORY_PAGE_LISTINGS, DIRECTORY_RECORD,
    DirectoryAnnex, DirectoryPage, Entry, Epoch, FreezeProof, Hash, Hold, KeyTag, LedgerHead, List, ListId,
    MemberId, PublicKey, RecordRange, Request, RequestId, Scheme, Sender, Slot, SlotProof, Time,
};

use crate::block_hashing::{BlockHashing, Execution, Parent};
use crate::context::ExecutionContext;
use crate::eligibility::{self, Skip};
use crate::epoch::disaster::{self, FreshKeys};
use crate::execution::Run;
use crate::layout::Committed;
use crate::lists::FeedExtension;
use crate::operations::accounts::transfers_in;
use crate::operations::clients::Client;
use crate::registry::Registry;
use crate::replay_window::ReplayWindow;
use crate::salt::Salt;
use crate::state::{Damage, PageFetch, PageIndex, PageSource, RECORDS_PER_PAGE, RootBuilder, State};
use crate::tags::{self, TagAnswer, TagReadAhead};
use crate::{Directory, DirectoryUpdate, Rules, Sequences, Snapshot, Tip, lists};

/// A [`Directory`] may cache one page for every so many of the ledger's, or this many if that is more.
const PAGES_PER_DIRECTORY_PAGE: usize = 16;
const MIN_DIRECTORY_PAGES: usize = 1024;
/// A number of records that no block writes, so that none is hashed on another thread.
const NEVER: usize = usize::MAX;

/// The state machine that executes blocks and answers reads.
///
/// After any method has returned [`Damage`], the ledger may be partway through a block, and must be dropped.
pub struct Ledger {
    state: State,
    committed: Snapshot,
    /// The speculative blocks that are finished, and then those that have only begun. Oldest first, one for each layer of the state.
    speculative: VecDeque<Snapshot>,
    begun: VecDeque<(BlockHashing, Arc<Registry>)>,
    /// What the newest block that has only begun adds to the feeds. The state has yet to get it.
    unwritten: Option<FeedExtension>,
}

impl Ledger {
    /// Opens the ledger at `tip`, over the pages in `source`. The hashes must be in ascending page order.
    ///
    /// Fails unless the page hashes and the frontier lead to the roots in the tip's ledger head.
    pub fn open(
        source: Arc<dyn PageSource>,
        page_hashes: impl IntoIterator<Item = (PageIndex, Hash)>,
        tip: Tip,
        cache_bytes: usize,
    ) -> Result<Self, Damage> {
        Self::open_with_tree(source, RootBuilder::of(page_hashes), tip, cache_bytes)
    }

    /// Like [`Self::open`], for a caller that has built the tree of the pages' hashes already.
    pub fn open_with_tree(
        source: Arc<dyn PageSource>,
        tree: RootBuilder,
        tip: Tip,
        cache_bytes: usize,
    ) -> Result<Self, Damage> {
        let mut state = State::open_with_tree(source, tree, cache_bytes, tip.ledger_head.position);
        let LedgerHead { position, log_root, state_root, .. } = tip.ledger_head;
        if state.committed_root() != state_root || !tip.frontier.matches(position.0, &log_root) {
            return Err(Damage::new(format!(
                "the state is not the one that was certified at position {position}"
            )));
        }
        let registry = Arc::new(Registry::load(&mut Committed(&mut state))?);
        let (speculative, begun) = Default::default();
        Ok(Self { state, committed: Snapshot { tip, registry }, speculative, begun, unwritten: None })
    }

    /// Executes a block of `epoch` speculatively, on top of the earlier speculative blocks. The caller must have
    /// verified the requests' signatures.
    ///
    /// Once that epoch has closed, every request is skipped and the ledger head stays the same, so the blocks
    /// that consensus needs in order to commit the close cannot add to the log.
    ///
    /// # Panics
    /// If the epoch before `epoch` has not closed, or an earlier block is not finished.
    pub fn execute(&mut self, epoch: Epoch, time: Time, requests: &[Request]) -> Result<Execution, Damage> {
        self.begin(epoch, time, requests, NEVER)?;
        Ok(self.finish_only())
    }

    /// The first step of [`Self::execute`], which runs the rules.
    ///
    /// If the block wrote at least `large` records, it gives the hashing that another thread may run, unless the ledger
    /// [must finish](Self::must_finish) the block before it begins another. Hashing takes about half a microsecond for each record.
    pub fn begin(
        &mut self,
        epoch: Epoch,
        time: Time,
        requests: &[Request],
        large: usize,
    ) -> Result<Option<BlockHashing>, Damage> {
        self.run_block(epoch, time, large, |run| run.execute(requests))
    }

    /// Finishes the oldest block that has only begun, and gives its result and what a directory needs in order to follow it.
    /// It runs the block's hashing, or waits for the thread that does.
    pub fn finish(&mut self) -> (Execution, DirectoryUpdate) {
        let (hashing, registry) = self.begun.pop_front().expect("a block has begun");
        let (tip, hashed) = hashing.take();
        if let Some(feeds) = self.unwritten.take_if(|_| self.begun.is_empty()) {
            self.state.write_late(&feeds.writes());
        }
        self.state.on_hashed(hashed.size);
        let snapshot = Snapshot { tip, registry };
        self.speculative.push_back(snapshot.clone());
        (hashed.execution, DirectoryUpdate { snapshot, records: hashed.directory })
    }

    fn finish_only(&mut self) -> Execution {
        assert_eq!(self.begun.len(), 1, "blocks are finished in order");
        self.finish().0
    }

    /// Whether no block should begin until the others are finished, because the cache cannot shed pages before then.
    pub fn must_finish(&self) -> bool {
        !self.begun.is_empty() && self.state.is_overfull()
    }

    /// Like [`Self::execute`], for the block that closes `epoch` after a disaster. The sitting members that have a key
    /// in `keys` keep their seats, and if those hold a third of the stake or less, others that have one take the seats
    /// that they have asked for. The caller must have verified that those keys are possessed, and differ.
    pub fn recover(&mut self, epoch: Epoch, time: Time, keys: &FreshKeys) -> Result<Execution, Damage> {
        self.run_block(epoch, time, NEVER, |run| run.recover(keys))?;
        Ok(self.finish_only())
    }

    /// Executes again the block that made these entries, of which `requests` are the requests. The caller compares the
    /// result with the entries.
    ///
    /// # Panics
    /// If there are no entries, and as [`Self::execute`] does.
    pub fn replay(&mut self, entries: &[Entry], requests: &[Request]) -> Result<Execution, Damage> {
        self.begin_replay(entries, requests, NEVER)?;
        Ok(self.finish_only())
    }

    /// Like [`Self::begin`], for [`Self::replay`]. It also says whether the block made the same entries again.
    pub fn begin_replay(
        &mut self,
        entries: &[Entry],
        requests: &[Request],
        large: usize,
    ) -> Result<(Option<BlockHashing>, bool), Damage> {
        let (Entry { epoch, time, .. }, mut agrees) = (&entries[0], false);
        let hashing = self.run_block(*epoch, *time, large, |run| {
            match disaster::keys_in(entries) {
                Some(keys) => run.recover(&keys)?,
                None => run.execute(requests)?,
            }
            agrees = run.entries == entries;
            Ok(())
        })?;
        Ok((hashing, agrees))
    }

    /// The registry that goes with the state's latest writes.
    fn newest_registry(&self) -> &Arc<Registry> {
        self.begun.back().map_or(&self.newest().registry, |(_, registry)| registry)
    }

    fn run_block(
        &mut self,
        epoch: Epoch,
        time: Time,
        large: usize,
        block: impl FnOnce(&mut Run) -> Result<(), Damage>,
    ) -> Result<Option<BlockHashing>, Damage> {
        let before = &self.newest_registry().clone();
        let parent = match self.begun.back() {
            Some((hashing, _)) => Parent::Begun(hashing.clone()),
            None => Parent::Finished(Box::new(self.newest().tip.clone())),
        };
        assert!(epoch <= before.header.epoch, "a block of epoch {epoch} came before the close of the last");

        let old_salt = Salt::read(&mut self.state, before.header.version, before.accounts)?;
        let mut context = ExecutionContext::new(&mut self.state, before.clone(), time);
        context.salt = old_salt;
        let mut run = Run::new(context, epoch, parent, self.unwritten.take());
        block(&mut run)?;

        let registry = run.context.registry.clone();
        if !Arc::ptr_eq(&registry, before) {
            for (address, record) in registry.changes(Some(before)) {
                run.context.state.put(address, record)?;
            }
        }
        if let Some(salt) = run.context.salt
            && (Some(salt) != old_salt || registry.accounts != before.accounts)
        {
            run.context.state.put(Salt::address(registry.accounts), salt.to_record())?;
        }
        let is_for_another_thread = run.context.state.written() >= large && !run.context.state.is_overfull();
        let (hashing, unwritten) = run.end(is_for_another_thread);
        self.unwritten = unwritten;
        self.begun.push_back((hashing.clone(), registry));
        Ok(is_for_another_thread.then_some(hashing))
    }

    /// Drops the newest speculative execution. Every block must be finished.
    pub fn roll_back(&mut self) {
        self.speculative.pop_back().expect("there is an execution to roll back");
        self.state.roll_back();
    }

    /// Makes the oldest speculative execution final.
    pub fn commit(&mut self) -> Result<(), Damage> {
        self.committed = self.speculative.pop_front().expect("there is an execution to commit");
        self.state.commit(self.committed.tip.ledger_head.position);
        Ok(())
    }

    /// Adopts the epoch and time of a certified ledger head.
    ///
    /// Empty blocks advance these two fields without making an entry, so a node that replays entries cannot
    /// derive them. Returns false, and changes nothing, if the head differs from the tip in any other field,
    /// if its epoch has not opened, or if an execution is speculative.
    pub fn adopt(&mut self, ledger_head: LedgerHead) -> bool {
        self.speculative.is_empty() && self.begun.is_empty() && self.committed.adopt(ledger_head)
    }

    /// A directory that stands at the committed tip, with as many pages cached as it has room for.
    pub fn directory(&mut self) -> Result<Directory, Damage> {
        let capacity = (self.state.cache_capacity() / PAGES_PER_DIRECTORY_PAGE).max(MIN_DIRECTORY_PAGES);
        let mut directory = Directory::new(self.committed.clone(), capacity);
        let is_list = |address| self.committed.registry.header.clients.is_in_annex(address);
        let has_more =
            |page: &PageIndex| !(page.0 * RECORDS_PER_PAGE..(page.0 + 1) * RECORDS_PER_PAGE).all(is_list);
        for page in Vec::from_iter(self.state.pages_below_accounts().filter(has_more).take(capacity)) {
            directory.supply(page, self.state.committed_copy(page)?);
        }
        Ok(directory)
    }

    /// The fetches that would bring the uncached accounts of a block that is yet to be executed. Requests that
    /// are already ineligible are left out, so that they cost no reads.
    pub fn plan_fetches(&mut self, requests: &[Request]) -> Result<Vec<PageFetch>, Damage> {
        if self.state.is_resident() {
            return Ok(Vec::new());
        }
        let (registry, time) = (&self.newest_registry().clone(), self.newest().tip.ledger_head.time);
        let mut accounts = Vec::with_capacity(2 * requests.len());
        for request in requests {
            let operation = request.operation();
            if let transfers @ [_, ..] = transfers_in(&operation)
                && eligibility::judge(registry, &mut self.state, request, time)?.is_ok()
            {
                accounts.extend(transfers.iter().flat_map(|transfer| [transfer.from, transfer.to]));
            }
        }
        let opened = accounts.into_iter().filter(|account| account.0 < registry.accounts);
        Ok(self.state.plan_fetches(opened.filter_map(state_tree::address_of)))
    }

    /// Begins to have the paths of these tags fetched.
    pub fn read_tags_ahead(
        &mut self,
        tags: impl Iterator<Item = (Sender, KeyTag)>,
    ) -> Result<TagReadAhead, Damage> {
        let root = self.newest_registry().header.tags;
        TagReadAhead::new(&mut self.state, root, tags)
    }

    /// Whether a tag is used at the committed tip, for a directory.
    pub fn answer_tag(&mut self, tag: (Sender, KeyTag)) -> Result<TagAnswer, Damage> {
        tags::answer(&self.committed.registry, &mut Committed(&mut self.state), tag)
    }

    /// The underlying state, for flushing its pages and warming its cache.
    pub fn state(&mut self) -> &mut State {
        &mut self.state
    }
}

/// Reads. They see the committed tip, unless they say otherwise.
impl Ledger {
    /// The committed tip.
    pub fn tip(&self) -> &Tip {
        &self.committed.tip
    }

    /// The committed tip and registry.
    pub fn committed(&self) -> &Snapshot {
        &self.committed
    }

    /// The tip and registry after the newest finished execution, which may be speculative.
    pub fn newest(&self) -> &Snapshot {
        self.speculative.back().unwrap_or(&self.committed)
    }

    /// The state together with its committed tip, for serving state sync.
    pub fn state_at_tip(&self) -> (&State, &Tip) {
        (&self.state, &self.committed.tip)
    }

    /// Why the request would get no entry in the open epoch, or `None` if it would get one.
    pub fn eligibility(&mut self, request: &Request) -> Result<Option<Skip>, Damage> {
        let Snapshot { tip, registry } = &self.committed;
        Ok(eligibility::judge(registry, &mut Committed(&mut self.state), request, tip.ledger_head.time)?
            .err())
    }

    /// Whether the request's sequence already has an entry. Nodes have no sequences, so it is false for them.
    pub fn is_used(&mut self, id: RequestId) -> Result<bool, Damage> {
        let window = self.window(id.sender)?;
        window.map_or(Ok(false), |window| window.is_used(id.sequence, &mut Committed(&mut self.state)))
    }

    /// Which sequences the sender has used, or `None` for a node or an unknown sender.
    pub fn sequences(&mut self, sender: Sender) -> Result<Option<Sequences>, Damage> {
        Ok(self.window(sender)?.map(ReplayWindow::sequences))
    }

    /// The account with this number, or `None` if it has not been opened.
    pub fn account(&mut self, account: AccountId) -> Result<Option<Account>, Damage> {
        let record =
            state_tree::address_of(account).map(|address| self.state.committed(address)).transpose()?;
        Ok(record.as_ref().and_then(Account::from_record))
    }

    /// A client's member and its key, or `None` if there is no such client. One that is revoked has no key.
    pub fn client(&mut self, id: ClientId) -> Result<Option<(MemberId, Option<PublicKey>)>, Damage> {
        let Some(slot) = self.committed.registry.header.clients.slot(id.0) else { return Ok(None) };
        let Client { member, revoked } = Client::read(&self.state.committed(slot)?);
        Ok(Some((member, (!revoked).then_some(PublicKey(self.state.committed(slot + 1)?)))))
    }

    /// Proves each account, or its absence, under the committed state root. Ascending numbers cost the least.
    /// A proof is `None` only for a number beyond the address space.
    pub fn prove(&mut self, accounts: &[AccountId]) -> Result<Vec<Option<LeafProof>>, Damage> {
        meter::note(Usage::Prove(accounts.len()));
        let addresses = accounts.iter().map(|&account| state_tree::address_of(account));
        let mut proofs = self.state.prove(&addresses.clone().flatten().collect::<Vec<_>>())?.into_iter();
        Ok(addresses.map(|address| address.and_then(|_| proofs.next())).collect())
    }

    /// Proves what the governors have frozen of these clients' banks, under the committed state root. Each leaf is proved once.
    pub fn prove_freezes(&mut self, owners: &[ClientId]) -> Result<Vec<FreezeProof>, Damage> {
        let mut wanted = Vec::with_capacity(owners.len());
        for &owner in owners {
            let (member, _) = self.client(owner)?.expect("an account's owner is a client");
            let [client, member] = [Sender::Client(owner), Sender::Operator(member)]
                .map(|sender| self.address_of(Slot::Window(sender)).expect("no sender is ever deleted"));
            wanted.push([0, client, member].map(|address| address - address % state_tree::RECORDS_PER_LEAF));
        }
        let mut leaves = wanted.concat();
        leaves.sort_unstable();
        leaves.dedup();
        meter::note(Usage::Prove(leaves.len()));
        let proofs = Vec::from_iter(self.state.prove(&leaves)?.into_iter().map(std::sync::Arc::new));
        let proof_of = |leaf| proofs[leaves.partition_point(|&other| other < leaf)].clone();
        Ok(wanted.into_iter().map(|leaves| FreezeProof(leaves.map(proof_of))).collect())
    }

    /// Where a slot is, if there is such a slot.
    pub fn address_of(&self, slot: Slot) -> Option<u64> {
        self.committed.registry.address_of(slot)
    }

    /// Proves a slot, or its absence, under the committed state root, which `commit_proof` must make final.
    pub fn prove_slot(&mut self, slot: Slot, commit_proof: CommitProof) -> Result<SlotProof, Damage> {
        let addresses = Vec::from_iter([0].into_iter().chain(self.address_of(slot)));
        meter::note(Usage::Prove(addresses.len()));
        let mut proofs = self.state.prove(&addresses)?;
        Ok(SlotProof { header: proofs.remove(0), leaf: proofs.pop(), commit_proof })
    }

    /// Proves some of the ledger's own records under the committed state root, which `commit_proof` must make final.
    pub fn prove_records(
        &mut self,
        range: RecordRange,
        commit_proof: CommitProof,
    ) -> Result<epochal_protocol::Records, Damage> {
        meter::note(Usage::Prove(2));
        let addresses = range.in_whole_leaves();
        let mut ends = self.state.prove(&[addresses.start, addresses.end - 1])?;
        let records = addresses.map(|address| self.state.committed(address)).collect::<Result<_, _>>()?;
        Ok(epochal_protocol::Records {
            records,
            first_path: ends.remove(0).path,
            last_path: ends.remove(0).path,
            commit_proof,
        })
    }

    /// Proves a page of the members' listings under the committed state root, which `commit_proof` must make final.
    pub fn prove_directory(
        &mut self,
        first: MemberId,
        commit_proof: CommitProof,
    ) -> Result<DirectoryPage, Damage> {
        meter::note(Usage::Prove(1));
        let leaf = self.state.prove(&[DIRECTORY_RECORD])?.remove(0);
        let profiles = &self.committed.registry.profiles;
        let page = profiles.iter().skip(first.0 as usize).take(DIRECTORY_PAGE_LISTINGS);
        let listings = page.map(|(_, profile)| profile.listing().clone()).collect();
        let (overseer, digests) = (profiles.overseer().cloned(), profiles.digests());
        let scheme = &self.committed.registry.scheme;
        let annex = DirectoryAnnex {
            removed: self.committed.registry.listed_removals().to_vec(),
            scheme_digest: scheme.digest(),
            scheme: if first == MemberId(0) { Scheme::clone(scheme) } else { Scheme::default() },
        };
        Ok(DirectoryPage { overseer, digests, first, listings, leaf, commit_proof, annex })
    }

    /// One of a client's lists. That of an unknown client is empty.
    pub fn list(&mut self, id: ListId) -> Result<List, Damage> {
        let address = self.address_of(Slot::List(id));
        address.map_or(Ok(List::default()), |address| lists::read(&mut Committed(&mut self.state), address))
    }

    /// How many accounts have been opened.
    pub fn accounts(&self) -> u64 {
        self.committed.registry.accounts
    }

    /// Every currency that the ledger knows, in the order of their supply accounts.
    pub fn currencies(&self) -> &[CurrencyStatus] {
        self.committed.registry.currencies()
    }

    /// Every open hold. It reads them all, so it is for audits and tests.
    pub fn holds(&mut self) -> Result<Vec<Hold>, Damage> {
        self.committed.registry.header.holds.all(&mut Committed(&mut self.state))
    }

    /// The total stake that members have forfeited for equivocation.
    pub fn forfeited(&self) -> u128 {
        self.committed.registry.header.forfeited
    }

    /// The rules that are in force.
    pub fn rules(&self) -> Rules {
        self.committed.registry.header.rules
    }

    /// The governors' keys in order, and how many must approve a motion.
    pub fn governors(&self) -> (Vec<PublicKey>, u32) {
        let registry = &self.committed.registry;
        (registry.governors.iter().map(|governor| governor.key).collect(), registry.header.governor_threshold)
    }

    fn window(&mut self, sender: Sender) -> Result<Option<ReplayWindow>, Damage> {
        let slot = self.committed.registry.window_of(sender);
        slot.map(|slot| Ok(ReplayWindow::read(&self.state.committed(slot)?))).transpose()
    }
}

impl std::fmt::Debug for Ledger {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Ledger").field("head", &self.tip().ledger_head).finish_non_exhaustive()
    }
}
