//! The uncommitted blocks whose leaders have said which batches they are made of.
//!
//! No signature covers the names. They are believed only as far as the payload bears them out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::limits::{MAX_EXPANSION, MAX_PAYLOAD_BYTES};
use epochal_protocol::{BlockRef, Hash, Header, Invalid, Payload, Request, Time, View};

use super::batch::BatchName;
use super::check::Arrived;
use super::store::BatchStore;
use crate::outbox::Outbox;

/// Owns each block's list of names, and tells the store when one begins and ends.
#[derive(Debug, Default)]
pub(crate) struct NamedBlocks {
    blocks: BTreeMap<BlockRef, Named>,
    /// Those that have yet to be put together.
    waiting: BTreeSet<BlockRef>,
}

#[derive(Debug)]
struct Named {
    names: Vec<BatchName>,
    view: View,
    /// The hash and the length of its payload.
    payload: (Hash, u32),
    /// When the names came, until the leader has been told that a batch is lacking.
    patient_since: Option<Time>,
}

impl NamedBlocks {
    /// Takes the first list that a block's leader gives for it.
    pub fn insert(
        &mut self,
        now: Time,
        header: &Header,
        names: Vec<BatchName>,
        store: &mut BatchStore,
    ) -> Result<(), Invalid> {
        // A batch's encoding is no longer than its weight, which is a little more than what it expands to.
        let most = MAX_PAYLOAD_BYTES.min((MAX_EXPANSION + 1) * header.payload_len as usize);
        if names.iter().map(|name| name.len as usize).sum::<usize>() > most {
            return Err(Invalid::Shape("more batches than the payload can hold"));
        }
        let at = header.reference();
        self.blocks.entry(at).or_insert_with(|| {
            store.name(now, &names);
            self.waiting.insert(at);
            let payload = (header.payload_hash, header.payload_len);
            Named { names, view: header.view, payload, patient_since: Some(now) }
        });
        Ok(())
    }

    pub fn names(&self, block: BlockRef) -> &[BatchName] {
        self.blocks.get(&block).map_or(&[], |named| &named.names)
    }

    /// A block whose payload `is_awaited` and whose batches are all valid, with those, and the hash and length that they should have.
    pub fn next_to_join(
        &mut self,
        store: &BatchStore,
        is_awaited: impl Fn(BlockRef) -> bool,
    ) -> Option<(BlockRef, Vec<Payload>, (Hash, u32))> {
        self.waiting.retain(|at| is_awaited(*at));
        let is_whole = |at: &&BlockRef| self.names(**at).iter().all(|name| store.valid(name).is_some());
        let at = *self.waiting.iter().find(is_whole)?;
        self.waiting.remove(&at);
        let batches = self.names(at).iter().filter_map(|name| store.valid(name).cloned());
        Some((at, batches.collect(), self.blocks[&at].payload))
    }

    /// The same for a block that `is_vouched_for` by a quorum, whose batches need only have arrived.
    pub fn next_certified(
        &mut self,
        store: &mut BatchStore,
        is_vouched_for: impl Fn(BlockRef) -> bool,
    ) -> Option<(BlockRef, Vec<Arrived>, (Hash, u32))> {
        let is_here = |name| !store.lacks(name) && !store.is_checking(name);
        let at =
            *self.waiting.iter().find(|at| is_vouched_for(**at) && self.names(**at).iter().all(is_here))?;
        self.waiting.remove(&at);
        Some((
            at,
            self.names(at).iter().filter_map(|name| store.give_up(name)).collect(),
            self.blocks[&at].payload,
        ))
    }

    /// Each block that has yet to be put together, and whether all its batches are here.
    pub fn waiting(&self, store: &BatchStore) -> impl Iterator<Item = (BlockRef, bool)> {
        self.waiting.iter().map(|&at| (at, !self.names(at).iter().any(|name| store.lacks(name))))
    }

    /// The blocks, with their views, that have now lacked a batch for longer than our `patience`.
    pub fn poll_lacking(
        &mut self,
        store: &BatchStore,
        patience: Duration,
        out: &mut Outbox,
    ) -> Vec<(BlockRef, View)> {
        let mut lacking = Vec::new();
        for at in &self.waiting {
            let named = self.blocks.get_mut(at).expect("only a known block waits");
            let is_due = |since: &mut Time| {
                named.names.iter().any(|name| store.lacks(name)) && out.poll(*since + patience)
            };
            lacking.extend(named.patient_since.take_if(is_due).map(|_| (*at, named.view)));
        }
        lacking
    }

    /// A block has been committed. A batch that its leader named and left out stays for the next.
    pub fn on_committed(&mut self, now: Time, block: BlockRef, payload: &Payload, store: &mut BatchStore) {
        for name in self.names(block) {
            if store.valid(name).is_none_or(|batch| holds(payload.requests(), batch.requests())) {
                store.retire(now, *name);
            }
        }
        self.release(block, store);
    }

    /// Lets a block's batches be named again, and returns whether it had any.
    pub fn release(&mut self, block: BlockRef, store: &mut BatchStore) -> bool {
        self.waiting.remove(&block);
        self.blocks.remove(&block).map(|named| store.unname(&named.names)).is_some()
    }

    /// Forgets the blocks that are no longer held. A node that `is_live` has seen them abandoned. One that replays has more likely passed them.
    pub fn prune(
        &mut self,
        now: Time,
        is_live: bool,
        is_held: impl Fn(BlockRef) -> bool,
        store: &mut BatchStore,
    ) {
        for block in Vec::from_iter(self.blocks.keys().copied().filter(|&at| !is_held(at))) {
            if !is_live {
                self.names(block).iter().for_each(|name| store.retire(now, *name));
            }
            self.release(block, store);
        }
    }
}

/// Whether the payload has requests with the batch's ids, in a row.
fn holds(payload: &[Request], batch: &[Request]) -> bool {
    let first = batch.first().map(Request::id);
    let ids = payload.iter().map(Request::id).skip_while(|id| Some(*id) != first);
    ids.take(batch.len()).eq(batch.iter().map(Request::id))
}
