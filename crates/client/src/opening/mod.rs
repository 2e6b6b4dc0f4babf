//! From a profile's file to a client whose trust and position outlive the program.
//!
//! A program calls [`Client::open`](crate::Client::open), which saves by itself. The command and the gateway use a [`Session`],
//! which saves when it is told to. Both start their trust in the same way, and all may share one trust file.

mod error;
mod profile;
mod session;
mod start;

pub use error::ProfileError;
pub use profile::Profile;
pub use session::Session;
pub use start::through_outage;
