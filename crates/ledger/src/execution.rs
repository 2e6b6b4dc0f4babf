//! Executes one block: turns its requests into log entries.
//!
//! Only an entry changes the state. Replaying the entries alone, grouped by their time, therefore gives the
//! same result, and a node that catches up needs neither the empty blocks nor the requests that were skipped.

use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::log_tree::Frontier;
use epochal_protocol::meter::{self, Usage};
use epochal_protocol::state_tree::{Record, address_of};
use epochal_protocol::{
    ClientId, Content, Entry, Epoch, Fenced, KeyRole, KeyTag, Operation, Outcome, Position, Refusal, Request,
    RequestId, Sender, Time, Transfer,
};

use crate::block_hashing::{BlockHashing, Parent, Unhashed, grow_log_tree};
use crate::context::{ExecutionContext, Failure, Verdict};
use crate::eligibility::{self, Pass, Skip};
use crate::epoch::disaster::{self, FreshKeys};
use crate::epoch::{cosigners, evidence, history, roll_call};
use crate::lists::FeedExtension;
use crate::member::Offer;
use crate::operations::{
    accounts, availability, clients, details, holds, keys, listings, motions, netting, nodes, participants,
    returns, spending, stake, supply,
};
use crate::registry::REMOVED_FROM_VERSION;
use crate::replay_window::ReplayWindow;
use crate::state::Damage;
use crate::{key_books, tags};

/// How many requests, or transfers, have their records prefetched together: enough to keep a disk busy, and few enough that
/// the records are still in the processor's caches when they are used.
const STRIDE: usize = 256;

/// A request that gets an entry. It has used its sequence, and has yet to be performed.
struct Admitted<'a> {
    request: &'a Request,
    /// Which of its batch's transfers it spells out.
    transfers: Range<usize>,
    action: Action,
}

/// What an admitted request does. An [`Operation`] is large, so the most common one does without.
enum Action {
    Transfers {
        client: ClientId,
        all_or_nothing: bool,
    },
    Accusation(Box<evidence::Charge>),
    /// A fence, which has done its work in using its sequence.
    Fenced(Box<Fenced>),
    Other(Box<Operation>),
}

/// Requests whose accounts are prefetched together.
#[derive(Default)]
struct Batch<'a> {
    admitted: Vec<Admitted<'a>>,
    transfers: Vec<Transfer>,
}

impl<'a> Batch<'a> {
    #[inline]
    fn push(&mut self, request: &'a Request, pass: Pass) {
        let first = self.transfers.len();
        let action = match (pass, request.id().sender, request.plain_transfers()) {
            (Pass::Accusation(charge), ..) => Action::Accusation(Box::new(charge)),
            (_, Sender::Client(client), Some((all_or_nothing, transfers))) => {
                self.transfers.extend(transfers);
                Action::Transfers { client, all_or_nothing }
            }
            _ => {
                let operation = Box::new(request.operation());
                self.transfers.extend_from_slice(accounts::transfers_in(&operation));
                Action::Other(operation)
            }
        };
        self.admitted.push(Admitted { request, transfers: first..self.transfers.len(), action });
    }
}

/// A block that is being executed.
pub struct Run<'a> {
    pub context: ExecutionContext<'a>,
    epoch: Epoch,
    /// Whether that epoch was open when the block began.
    began_open: bool,
    parent: Parent,
    /// Where the parent ends.
    after: Position,
    pub entries: Vec<Entry>,
    /// The log tree with some of the entries, if a request has needed it. All are added at the end, when they can be hashed together.
    grown: Option<Frontier>,
    feeds: Vec<FeedExtension>,
    /// The latest extension of the feeds, of this block or its parent, if the state lacks its writes.
    unwritten: Option<FeedExtension>,
    skipped: Vec<(u32, Skip)>,
    governs: bool,
}

impl<'a> Run<'a> {
    pub fn new(
        context: ExecutionContext<'a>,
        epoch: Epoch,
        parent: Parent,
        unwritten: Option<FeedExtension>,
    ) -> Self {
        Self {
            began_open: epoch == context.registry.header.epoch,
            context,
            epoch,
            after: parent.position(),
            parent,
            entries: Vec::new(),
            grown: None,
            feeds: Vec::new(),
            unwritten,
            skipped: Vec::new(),
            governs: false,
        }
    }

    pub fn execute(&mut self, requests: &[Request]) -> Result<(), Damage> {
        meter::note(Usage::Execute(requests.len()));
        let version = self.context.registry.header.version;
        self.entries.reserve(requests.len());
        if self.is_open() {
            self.pass_time()?;
            self.move_roll_call()?;
        }
        let mut batch = Batch::default();
        (0..)
            .step_by(STRIDE)
            .zip(requests.chunks(STRIDE))
            .try_for_each(|(first, stride)| self.stride(first, stride, &mut batch))?;
        self.list_removals(version);
        self.extend_feeds()
    }

    /// Executes the block that closes the epoch after a disaster. It has no requests.
    pub fn recover(&mut self, keys: &FreshKeys) -> Result<(), Damage> {
        if self.is_open() {
            self.pass_time()?;
            self.append(Content::DisasterRecovery);
            let position = self.next_position();
            let close = disaster::close(&mut self.context, position, keys)?;
            self.append(close);
            self.governs = true;
            self.list_removals(self.context.registry.header.version);
        }
        self.extend_feeds()
    }

    fn extend_feeds(&mut self) -> Result<(), Damage> {
        self.write_feeds();
        let extension = FeedExtension::begin(&mut self.context)?;
        self.feeds.push(self.unwritten.insert(extension).clone());
        Ok(())
    }

    fn write_feeds(&mut self) {
        if let Some(extension) = self.unwritten.take() {
            self.context.state.write_late(&extension.writes());
        }
    }

    /// Has the directory name the removed members, from the first entry of protocol version 4 on. `version` is the block's.
    ///
    /// The close before cannot do this, since nodes that know only version 3 must reach its root too. Nor can an empty block.
    fn list_removals(&mut self, version: u32) {
        if version >= REMOVED_FROM_VERSION
            && !self.entries.is_empty()
            && !self.context.registry.header.lists_removals
        {
            self.context.edit().header.lists_removals = true;
        }
    }

    /// Appends the entries that are due at the block's time, with which every block begins.
    fn pass_time(&mut self) -> Result<(), Damage> {
        self.end_day();
        let due = holds::take_due(&mut self.context)?;
        if due.is_empty() {
            return Ok(());
        }
        if let Some(salt) = &mut self.context.salt {
            salt.advance();
        }
        for hold in due {
            holds::expire(&mut self.context, &hold)?;
            self.append(match self.context.salt {
                Some(salt) => Content::SaltedExpired(Box::new(hold), salt.derive(self.next_position().0)),
                None => Content::Expired(Box::new(hold)),
            });
        }
        // A feed may take its salt here, and must take the same one if a replay ends the block before its first request.
        self.extend_feeds()
    }

    /// Executes a run of requests, of which the first has index `first` in the block.
    ///
    /// Clients' requests are checked for eligibility, and use their sequences, before any of them is
    /// performed, so that only the accounts of eligible requests are prefetched. The result must equal that of
    /// executing them one at a time, since a replay lacks the skipped requests and so has other strides. Three
    /// things would break that, and so end the batch:
    ///
    /// - Other senders' operations can affect whether a later request is eligible, so each is performed at once.
    /// - A hold can take from the heap, and so can a sequence that borrows a ring. Their order decides their
    ///   addresses, so all earlier requests are performed before a ring is borrowed.
    /// - Whether there is room for a tag can depend on the requests before it. So near a quota, those are performed first.
    fn stride<'r>(
        &mut self,
        first: u32,
        requests: &'r [Request],
        batch: &mut Batch<'r>,
    ) -> Result<(), Damage> {
        let registry = &self.context.registry;
        let windows = requests.iter().filter_map(|request| registry.window_of(request.id().sender));
        self.context.state.prefetch(windows)?;

        for (index, request) in (first..).zip(requests) {
            if request.tag().is_some()
                && !tags::has_ample_room(&mut self.context, request.id().sender, STRIDE)?
            {
                self.enter_all(batch)?;
            }
            let mut eligibility = self.judge(request)?;
            if eligibility.as_ref().is_ok_and(|pass| pass.borrows_ring(request.id().sequence)) {
                self.enter_all(batch)?;
                eligibility = self.judge(request)?;
            }
            let pass = match eligibility {
                Ok(pass) => pass,
                Err(skip) => {
                    self.skipped.push((index, skip));
                    continue;
                }
            };
            if let Pass::Sequenced(slot, record) = pass {
                spend(&mut self.context, request.id(), slot, record)?;
            } else if let Pass::Fence(slot, record) = pass {
                let action = Action::Fenced(fence(&mut self.context, request.id(), slot, record)?);
                batch.admitted.push(Admitted { request, transfers: 0..0, action });
                continue;
            }
            batch.push(request, pass);
            if batch.transfers.len() >= STRIDE || !matches!(request.id().sender, Sender::Client(_)) {
                self.enter_all(batch)?;
            }
        }
        self.enter_all(batch)
    }

    fn judge(&mut self, request: &Request) -> Result<Result<Pass, Skip>, Damage> {
        if !self.is_open() {
            return Ok(Err(Skip::EpochClosed));
        }
        eligibility::judge(&self.context.registry, self.context.state, request, self.context.time)
    }

    /// Ends the block in the state. Returns what is left to do, and any extension of the feeds whose writes the state lacks.
    /// Unless the hashing `is_for_another_thread`, the feeds and the leaves are hashed here, which saves copying them.
    pub fn end(mut self, is_for_another_thread: bool) -> (BlockHashing, Option<FeedExtension>) {
        if !is_for_another_thread {
            self.write_feeds();
        }
        let Self { context, epoch, began_open, parent, entries, feeds, unwritten, skipped, governs, .. } =
            self;
        let (stamp, registry) = (began_open.then_some((epoch, context.time)), context.registry);
        let (state, pending) = (context.state.end_unhashed(is_for_another_thread), unwritten.clone());
        (
            BlockHashing::new(Unhashed {
                parent,
                stamp,
                registry,
                entries,
                state,
                feeds,
                unwritten,
                skipped,
                governs,
            }),
            pending,
        )
    }

    /// Executes and hashes the first block of a log, in a state that will not be used again.
    #[cfg(test)]
    pub fn alone(context: ExecutionContext<'a>, requests: &[Request]) -> crate::block_hashing::Execution {
        let (epoch, position, time, zero) =
            (Epoch(1), Position(0), context.time, epochal_protocol::Hash::ZERO);
        let ledger_head = epochal_protocol::LedgerHead {
            epoch,
            position,
            time,
            log_root: zero,
            state_root: zero,
            effects_hash: zero,
        };
        let tip = crate::snapshot::Tip { ledger_head, frontier: Frontier::default() };
        let mut run = Self::new(context, epoch, Parent::Finished(Box::new(tip)), None);
        run.execute(requests).unwrap();
        run.end(false).0.take().1.execution
    }

    /// Whether the block's epoch is still open. The closing entry can end it partway through a block.
    pub fn is_open(&self) -> bool {
        self.epoch == self.context.registry.header.epoch
    }

    /// Performs the requests in order, after prefetching their accounts and tags together so that the reads overlap.
    fn enter_all(&mut self, batch: &mut Batch) -> Result<(), Damage> {
        if let (Some(salt), Some(first)) = (&mut self.context.salt, batch.admitted.first()) {
            salt.take_in(self.context.time, first.request);
        }
        let opened = self.context.registry.accounts;
        let accounts = batch.transfers.iter().flat_map(|transfer| [transfer.from, transfer.to]);
        self.context.state.prefetch(accounts.filter(|account| account.0 < opened).filter_map(address_of))?;
        let tagged =
            batch.admitted.iter().flat_map(|it| it.request.tags().map(|tag| (it.request.id().sender, tag)));
        let mut searches = tags::descend(&mut self.context, tagged)?.into_iter();
        for Admitted { request, transfers, action } in batch.admitted.drain(..) {
            let (transfers, position) = (&batch.transfers[transfers], self.next_position());
            let ruled = match (request.tag(), request.booked_keys()) {
                (Some(tag), _) => self.use_tag(request, tag, searches.next()),
                (_, Some(keys)) => {
                    key_books::rule(&mut self.context, (request, keys), transfers, position, &mut searches)
                }
                _ => Ok(None),
            };
            self.enter(request, transfers, action, ruled.transpose())?;
        }
        batch.transfers.clear();
        Ok(())
    }

    /// A request whose tag has `ruled` on it does nothing more.
    fn enter(
        &mut self,
        request: &Request,
        transfers: &[Transfer],
        action: Action,
        ruled: Option<Verdict>,
    ) -> Result<(), Damage> {
        let id = request.id();
        let is_late = request.deadline().is_some_and(|deadline| self.context.time >= deadline);
        let verdict = ruled.unwrap_or_else(|| match action {
            Action::Accusation(charge) => evidence::press(self.context.edit(), *charge),
            Action::Fenced(found) => Ok(Outcome::Fenced(found)),
            _ if is_late => Err(Refusal::Late.into()),
            Action::Transfers { client, all_or_nothing } => {
                accounts::transfer(&mut self.context, client, transfers, all_or_nothing)
            }
            Action::Other(operation) => self.perform(request, *operation),
        });
        let outcome = match verdict {
            Ok(outcome) => outcome,
            Err(Failure::Refused(refusal)) => Outcome::Refused(refusal),
            Err(Failure::Damaged(damage)) => return Err(damage),
        };
        self.append(Content::Request { request: request.clone(), outcome });
        if !matches!(id.sender, Sender::Client(_)) {
            self.governs = true;
            self.move_roll_call()?;
        }
        Ok(())
    }

    /// Gives the outcome of a request whose tag is used. Otherwise it uses the tag, whatever then comes of the request, unless that
    /// is a late void, which only asks. A client that has a key book gets no new permanent tag, since the book may have that key.
    fn use_tag(
        &mut self,
        request: &Request,
        tag: KeyTag,
        search: Option<tags::Search>,
    ) -> Result<Option<Outcome>, Failure> {
        let has_book =
            key_books::of(&self.context.registry, self.context.state, request.id().sender)?.is_some();
        let claims = !has_book && !request.only_asks_at(self.context.time);
        let first = tags::use_tag(&mut self.context, (request.id(), tag), search, claims)?;
        if has_book && first.is_none() {
            return Err(Refusal::KeysMoved.into());
        }
        Ok(first.map(|first| Outcome::Repeated { first }))
    }

    #[inline]
    fn perform(&mut self, request: &Request, operation: Operation) -> Verdict {
        if let Some(sealed) = request.details().and_then(|details| details.sealed) {
            details::check_recipients(&mut self.context, request.id().sender, &operation, &sealed)?;
        }
        let (position, sender) = (self.next_position(), request.id().sender);
        if let (Sender::Client(client), Operation::ProvePayment { index, entry, proof }) =
            (sender, &operation)
        {
            let log = self.log_so_far();
            return returns::prove(&mut self.context, client, *index, entry, proof, &log);
        }
        if let (Sender::Node(member), Some(endorsement)) = (sender, request.endorsement()) {
            cosigners::learn(self.context.edit(), member, request.key(), endorsement.cosigner);
        }
        perform(&mut self.context, position, sender, operation, request.deadline())
    }

    /// The log tree with the block's entries so far. The one before the block would not do, since a replay may divide
    /// the block anywhere. However often this is called, it hashes each entry once.
    fn log_so_far(&mut self) -> Frontier {
        let grown = self.grown.take().unwrap_or_else(|| self.parent.tip().frontier);
        let new = &self.entries[(grown.leaves() - self.after.0) as usize..];
        self.grown.insert(grow_log_tree(grown, new).after().clone()).clone()
    }

    /// Appends the end of the business day, if this is the first block at or after its cut-off. A day in which
    /// there was no block at all gets no entry of its own.
    fn end_day(&mut self) {
        let (cutoff, now) = (self.context.registry.header.day_ends(), self.context.time);
        if now >= cutoff {
            self.context.edit().begin_day(now);
            self.append(Content::DayEnd { cutoff });
        }
    }

    /// Appends the entry that opens the roll call, or the one that closes the epoch, as soon as it is due.
    fn move_roll_call(&mut self) -> Result<(), Damage> {
        let content = if roll_call::is_due(&self.context.registry, self.context.time) {
            roll_call::open(self.context.edit())
        } else if self.governs && roll_call::is_over(&self.context.registry) {
            let position = self.next_position();
            roll_call::close(&mut self.context, position)?
        } else {
            return Ok(());
        };
        self.governs = true;
        self.append(content);
        Ok(())
    }

    #[inline]
    fn append(&mut self, content: Content) {
        let entry =
            Entry { position: self.next_position(), epoch: self.epoch, time: self.context.time, content };
        self.context.postings.close(&entry);
        self.entries.push(entry);
    }

    fn next_position(&self) -> Position {
        Position(self.after.0 + self.entries.len() as u64 + 1)
    }
}

/// Marks a request's sequence as used, and counts a ring that a client borrows or returns against its member.
fn spend(context: &mut ExecutionContext, id: RequestId, slot: u64, mut record: Record) -> Result<(), Damage> {
    let mut window = ReplayWindow::read(&record);
    if !window.spend_near(id.sequence) {
        let had_ring = window.has_ring();
        let registry = Arc::make_mut(&mut context.registry);
        let header = &mut registry.header;
        window.spend_far(id.sequence, context.state, &mut header.spare_rings, &mut header.heap)?;
        match (clients::member_of(id.sender, &record), had_ring, window.has_ring()) {
            (Some(member), false, true) => registry[member].usage.windows += 1,
            (Some(member), true, false) => registry[member].usage.windows -= 1,
            _ => {}
        }
    }
    window.write(&mut record);
    context.state.put(slot, record)
}

/// As [`spend`], for a fence, which may return a ring and never borrows one.
#[cold]
fn fence(
    context: &mut ExecutionContext,
    id: RequestId,
    slot: u64,
    mut record: Record,
) -> Result<Box<Fenced>, Damage> {
    let mut window = ReplayWindow::read(&record);
    let (had_ring, registry) = (window.has_ring(), Arc::make_mut(&mut context.registry));
    let found = window.fence(id.sequence, context.state, &mut registry.header.spare_rings)?;
    if had_ring && !window.has_ring() {
        registry[clients::Client::read(&record).member].usage.windows -= 1;
    }
    window.write(&mut record);
    context.state.put(slot, record)?;
    Ok(Box::new(found))
}

/// Dispatches an eligible request to the rules of its operation. `position` is that of its entry.
fn perform(
    context: &mut ExecutionContext,
    position: Position,
    sender: Sender,
    operation: Operation,
    deadline: Option<Time>,
) -> Verdict {
    use Operation::*;
    use Sender::*;
    operation.check_new_keys(sender)?;
    match (sender, operation) {
        (_, Void) => Ok(Outcome::Done),

        (Client(id), Transfers { all_or_nothing, transfers }) => {
            accounts::transfer(context, id, &transfers, all_or_nothing)
        }
        (Client(id), OpenAccount { currency }) => accounts::open(context, id, currency),
        (Client(id), CloseAccount { account }) => accounts::close(context, id, account),
        (Client(id), Return { transfer, original }) => {
            returns::pay_back(context, id, &transfer, original, position)
        }
        (Client(id), Issue { to, amount, .. }) => supply::issue(context, id, to, amount),
        (Client(id), Redeem { from, amount, reference }) => {
            supply::redeem(context, id, from, amount, reference)
        }
        (Client(id), Hold { transfer, counter, seconds }) => {
            holds::place(context, id, transfer, counter, seconds, deadline)
        }
        (Client(id), Accept { hold, exchange }) => holds::accept(context, id, hold, exchange),
        (Client(id), Reject { hold }) => holds::reject(context, id, hold),
        (Client(id), Message { from, to, .. }) => details::send_message(context, id, from, to),

        (Client(id), Queue { transfer, seconds, others }) => {
            netting::queue(context, id, &transfer, seconds, &others, position, deadline)
        }
        (Client(id), Unqueue { position }) => netting::unqueue(context, id, position),
        (Client(_), SettleNet { payments }) => netting::settle(context, &payments),
        (Client(id), ApprovePayment { spender, transfer, seconds }) => {
            spending::approve(context, id, spender, &transfer, seconds)
        }
        (Client(id), SetAllowance { account, client, caps }) => {
            accounts::read_own(context, id, account)?;
            spending::set_allowance(context, Some(id), id, account, client, caps)
        }
        (Operator(id), SetAllowance { account, client, caps }) => {
            accounts::allow_as_operator(context, id, account, client, caps)
        }
        (Client(id), SetSignedOff { participant, signed_off }) => {
            let member = availability::check_speaks_for(context, id, participant.as_deref())?;
            availability::set_signed_off(context, member, participant.as_deref(), signed_off)
        }
        (Operator(id), SetSignedOff { participant, signed_off }) => {
            availability::set_signed_off(context, id, participant.as_deref(), signed_off)
        }
        (Operator(id), SetParticipantAccounts { bic, accounts }) => {
            participants::set_accounts(context, id, &bic, &accounts, position)
        }
        (Operator(id), SetTreasury { client }) => spending::set_treasury(context, id, client),
        (Operator(id), RequireApproval { account, rule }) => {
            accounts::guard(context, id, account, rule, position)
        }

        (Operator(id), FreezeAccount { account, freeze }) => accounts::freeze(context, id, account, freeze),
        (Operator(id), RegisterClient { key }) => clients::register(context, id, key),
        (Operator(id), RotateClient { client, key }) => clients::rotate(context, id, client, key),
        (Operator(id), RevokeClient { client }) => clients::revoke(context, id, client),
        (Operator(id), SetStake { stake, account }) => stake::set(context, id, stake, account),
        (Operator(id), Leave) => stake::leave(context, id),
        (Operator(id), Withdraw { account }) => stake::withdraw(context, id, account),
        (Operator(id), SetAddress { address }) => nodes::set_address(context, id, address),
        (Operator(id), RotateNodeKey { key, .. }) => nodes::rotate_key(context, id, key),
        (Operator(id), NameCosigner { node_key, cosigner }) => {
            cosigners::name(context, id, node_key, cosigner)
        }
        (Operator(id), AddObserver { key, .. }) => nodes::add_observer(context, id, key),
        (Operator(id), RemoveObserver { key }) => nodes::remove_observer(context, id, key),
        (Operator(id), RotateOperatorKey { key, .. }) => keys::rotate_operator_key(context, id, key),
        (Operator(id), SetRecoveryKey { key, .. }) => keys::replace(context, id, KeyRole::Recovery, key),
        (Operator(id), CancelKeyChange) => keys::cancel(context, id, KeyRole::Recovery),
        (Operator(id), SetEndpoints { endpoints }) => listings::set_endpoints(context, id, endpoints),
        (Operator(id), SetSettlementAccounts { accounts }) => listings::set_accounts(context, id, &accounts),
        (Operator(id), SetEncryptionKey { key }) => listings::set_encryption_key(context, id, key),
        (Operator(id), SetCredential { credential }) => listings::set_credential(context, id, credential),
        (Operator(id), RevokeCredential { key }) => listings::revoke_credential(context, id, key),

        (Recovery(id), RecoverOperatorKey { key, .. }) => keys::replace(context, id, KeyRole::Operator, key),
        (Recovery(id), CancelKeyChange) => keys::cancel(context, id, KeyRole::Operator),

        (Governor(id), Approve(motion)) => motions::approve(context, id, motion, position),

        (Node(id), Answer { key, newest_version, .. }) => {
            roll_call::answer(context.edit(), id, Offer { key, newest_version })
        }
        (Node(id), Close { .. }) => roll_call::say_close(context.edit(), id),
        (Node(id), RequestRekey { .. }) => roll_call::request_rekey(context, id),
        (Node(id), VouchArchives { .. }) => history::vouch_archives(context.edit(), id),
        (Node(id), HoldHistory { through, .. }) => history::hold(context.edit(), id, through),

        (sender, operation) => unreachable!("no request parses in which {sender} asks for {operation:?}"),
    }
}
