//! The bank's part in the scheme: its business days, the directory, signing off, and what its monitoring watches.

pub mod closings;
pub mod days;
pub mod directory;
pub mod gauges;
pub mod watch;
