//! Two machines for every signature, so that a copy of one of them cannot vote.
//!
//! A machine that was restored, resumed from a snapshot or cloned cannot tell that it is a copy, and no wait can tell it.
//! So each validator has a [`Cosigner`] on another machine, which holds half of each voting key and a copy of the signing
//! record. It does not understand the record. It is a compare-and-set register, as in ROTE \[1\], that also signs.
//!
//! 1. **Ask first.** Signatures leave in batches. A batch has the next [`Stamp`], and is released once the node's disk and
//!    the cosigner's both hold its record. Only then does the next begin, so the node's disk is at most one stamp ahead.
//! 2. **Compare and set.** The cosigner takes a batch only if its own stamp is no higher than the one that the batch
//!    follows. Only the very same bytes are a retry. No answer shows a record that is not yet durable.
//! 3. **The answer signs the request's hash.** TLS is not enough, since a resumed memory has the old session's keys.
//!    A check of the record hashes the peers' challenges that wait for it, so no earlier answer fits it.
//! 4. **After a start or a refusal,** the node reads the cosigner's record, and chooses the one with the higher stamp, or the
//!    cosigner's on a tie. It syncs a new life number, and saves the chosen record under it, following the stamp that it read.
//! 5. **A key signs in an epoch** only if it has not signed there or later, or if the chosen record is of that key and epoch.
//! 6. **A leader's later proposals** skip both disks. The cosigner allows one for each height, in the view whose first
//!    proposal it has taken since its own start. Several may be on their way at once.
//! 7. **An epoch's first leader** opens its term with the batch that signs the checkpoint, so that even its first proposal skips the
//!    disks. A new life that finds the checkpoint signed therefore proposes nothing in that view.
//!
//! While the cosigner's disk is sound it takes one successor of each stamp, so all released signatures lie on one line of
//! records, however many copies of the node run. If the cosigner alone goes back, the node's record is the newer, and wins.
//! Either way the validator is one process that may crash, which is what the [safety rules](crate) assume.
//! `spec/handover` has the models.
//!
//! 1. Matetic et al., *ROTE: Rollback Protection for Trusted Execution*, USENIX Security 2017.

pub(crate) mod client;
mod halves;
mod in_memory;
mod messages;
pub(crate) mod offline;
mod server;

pub use client::Session;
pub use halves::Halves;
pub use in_memory::InMemory;
pub use messages::{
    Answer, Batch, Fence, Half, NewHalf, Pairing, Refusal, Reply, Request, Save, SealedRecord,
};
pub use offline::{Error, enrol, make_founding_key};
pub use server::{Cosigner, Deferred, Register, Taken};

pub use crate::signing_record::Stamp;
