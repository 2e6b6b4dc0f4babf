//! The durable stream: every movement of the callers' accounts, copied from proved feeds and kept in the order of the log.

mod asking;
pub mod copier;
mod cursor;
mod event;
pub mod gaps;
pub mod numbers;
pub mod pruning;
mod recent;
mod references;
mod runs;
pub mod stream;
mod writer;

pub use cursor::Cursor;
pub use event::{Event, Events, OpenHold, Selection};
