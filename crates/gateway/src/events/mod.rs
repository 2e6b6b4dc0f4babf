//! The durable stream: every movement of the callers' accounts, copied from proved feeds and numbered by the store.

pub mod copier;
mod event;
pub mod stream;

pub use event::{Cursor, Event, Events};
