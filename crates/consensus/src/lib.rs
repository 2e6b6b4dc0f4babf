//! Ordering within one epoch: linear PBFT on a chain, with a window of blocks in flight.
//!
//! It has the stable leader of PBFT \[1\], the linear, chained votes of HotStuff \[2\], and the two-chain commit
//! rule and timeout certificates of Jolteon \[3\].
//!
//! Each view has one leader. A block names its view, its height, its parent and the highest quorum
//! certificate (QC) that its leader held: its *justify*. QCs rank by view, then height. The epoch's
//! checkpoint counts as a certified `last` block of view 0.
//!
//! 1. **Vote** for a block only if it is in your view and you have not timed out there; it and its
//!    ancestors are valid and on your disk; and its justify certifies one of those ancestors. If you have voted in this view,
//!    your last vote was not for a `last` block, and the block descends from that one. From protocol version 5, a justify that
//!    ranks no lower than that vote does as well.
//! 2. **A view's first block** has its justify's block as parent. That justify is the QC on the `last`
//!    block of the view before, or ranks no lower than any timeout in a timeout certificate (TC) of the
//!    view before. Vote only for such a block and its descendants.
//! 3. **Commit.** When a block's justify is of the block's own view, the vote also signs the justified
//!    block and the ledger after it. A QC of such votes is that block's commit certificate.
//!    Sooner than that, **confirm** a block: vote for it again and sign the ledger after it, if you hold its
//!    QC and have timed out neither in its view nor in a later one. A QC of confirmations commits it too.
//! 4. **Time out** only in your own view, reporting the rank of your highest QC. Enter a view only on a
//!    TC or a `last` QC of the view before, or on a QC of that view.
//! 5. **Record first.** No signature leaves before the record of it is on the node's disk and on its
//!    [cosigner's](cosigning). The record of a view's first proposal stands for the rest, since a leader that restarts
//!    proposes no more in that view.
//!
//! [`Safety`] is these rules, and the only owner of the node's half of the voting key. The rest is about progress, and can
//! cost time but never agreement.
//!
//! # Why a commit is final
//!
//! All QCs of a view are on one branch. Otherwise take rival certified blocks A and B, with B no lower than A and as low as
//! can be. Their quorums share an honest validator. By rule 1 its votes rise in height, so it voted for A first, and later left
//! A's branch, at a block no higher than B. That block's justify certifies a rival of A that is no lower than A, and lower than B,
//! which we ruled out. A `last` QC is its view's highest, because its honest voters vote for nothing after it.
//!
//! Let block B of view v have a commit certificate. Its honest signers held B's QC before they timed out in v or
//! in any later view, so every TC of those views has a timeout that reports B's QC or a higher one. We claim that
//! every QC that ranks no lower than B's certifies B or a descendant. In v that follows from the single branch.
//! For a later view, assume it of all earlier ones. By rule 2 that view's certified blocks descend from an
//! earlier view's QC, which is a `last` QC of the view before or ranks no lower than a TC of that view reports.
//! Either way that QC ranks no lower than B's, and so it extends B.
//!
//! Every committed block has a QC. So of any two committed blocks, the one of higher rank extends the other.
//!
//! # References
//!
//! 1. Castro and Liskov, *Practical Byzantine Fault Tolerance*, OSDI 1999.
//! 2. Yin et al., *HotStuff: BFT Consensus with Linearity and Responsiveness*, PODC 2019.
//! 3. Gelashvili et al., *Jolteon and Ditto: Network-Adaptive Efficient Consensus with Asynchronous Fallback*,
//!    FC 2022.

#![warn(missing_docs)]

mod block_size_limit;
mod block_tree;
pub mod cosigning;
mod keyring;
mod pacemaker;
mod pledge;
mod safety;
mod signing_record;
mod votes;

pub use block_size_limit::BlockSizeLimit;
pub use block_tree::{BlockNode, BlockTree};
pub use keyring::{Keyring, Standby, StoredForm};
pub use pacemaker::{Pacemaker, Timeouts};
pub use pledge::{Pledge, Recorded, Signed};
pub use safety::{Progress, Safety, SafetyError};
pub use signing_record::{SigningRecord, ViewCertificate};
pub use votes::{Counted, Votes};
