//! Reconfiguration: how an epoch ends, and the state that ends with it.
//!
//! ```text
//!             its time is up, or          all have answered, or a           a quorum has signed
//!             the governors say so        quorum has said `close`           the checkpoint
//!   Ordering ────────────────────▶ Roll call ────────────────────▶ Closing ────────────────────▶ the next epoch
//!                                  answer with a fresh key;        sign the checkpoint;           from the checkpoint
//!                                  after a grace, say `close`      order nothing more             alone
//! ```
//!
//! The first two steps are entries of the log, and the ledger decides who sits next. A node that misses any of them
//! fetches the certified checkpoint from a peer, hears the committee out, and goes straight to the next epoch.

mod accusations;
mod early;
mod endorser;
mod handover;
mod lagging;
mod own_requests;
mod reconfiguration;
mod roll_call;

pub(crate) use endorser::Endorser;
pub(crate) use lagging::{Laggards, Lagging, Standing};
pub(crate) use reconfiguration::Reconfiguration;
