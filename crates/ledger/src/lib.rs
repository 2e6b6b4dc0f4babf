//! What an entry does: accounts, clients, stake, the roll call, and the state tree that holds them.

mod state;

pub use state::*;
