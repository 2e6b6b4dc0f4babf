//! Disaster recovery: carrying the same log on after a quorum has been lost for good.
//!
//! It is all done offline, on the stores of stopped nodes. A replica knows nothing of it, beyond replaying the entries.
//!
//! 1. Each survivor [stands down](stand_down): it erases its voting keys, and only then makes a [`Report`].
//! 2. One survivor [drafts](Recovery::draft) a [`Plan`] from the reports. It executes the branch of the highest QC in
//!    them, and closes the epoch with a recovery checkpoint that seats those who reported. A report counts only
//!    if the member's cosigner or operator has vouched for it.
//! 3. The others [work it out again](Recovery::check), and operators with a quorum of the stake give an [`Approval`].
//! 4. Each survivor [adopts](Approved::write) it. Everyone else is given its digest.
//!
//! With too few witnesses the log cannot go on. An [`Export`] then gives its last certified state, and from that
//! the [`Opening`] of a new network. The two have different ids, so no log ever has two continuations.
//!
//! # Why nothing is lost
//!
//! A *witness* is a member that erased the voting key of its seat while it still had that key's signing record. Suppose
//! that the honest witnesses are a blocking set, and that Byzantine stake is less than one, as it always must be.
//!
//! Every commit certificate has an honest witness among its signers, even one that lost validators complete later. That
//! witness signed before it reported, and had recorded the QC of the committed block before it signed. So the highest QC
//! in the reports ranks no lower, and by the argument in [`epochal_consensus`] it extends that block. That QC too has an
//! honest witness among its voters, which holds the branch above its own last commit. So a Byzantine report can add
//! nothing false, hide nothing that was committed, and name no block that cannot be found.
//!
//! Timeouts and TCs play no part. They let a leader abandon a certified branch, but never oblige it to.
//!
//! If the branch closes its epoch, the next committee may have begun without any survivor's knowing. So it needs
//! witnesses too, and a survivor erases the key that it had offered for that epoch as well.
//!
//! `spec/ordering.py` and `spec/handover/src/disaster.rs` check these claims.

#![warn(missing_docs)]

mod approval;
mod branch;
mod error;
mod export;
mod opening;
mod proof;
mod rebuilt;
mod recovery;
mod report;
mod tally;
mod vouching;

pub use approval::Approval;
pub use error::Error;
pub use export::Export;
pub use opening::{BadOpening, Heir, Opening, OpeningAccount, ReleasedStake};
pub use recovery::{Approved, Plan, Recovery, Survivor};
pub use report::{CosignerLink, Report, ReportOptions, SignedReport, Voucher, stand_down};
pub use tally::Tally;
