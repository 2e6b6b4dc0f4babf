//! Whole runs, each of which builds a world and drives it to an end.

pub(crate) mod campaign;
pub(crate) mod digest;
pub(crate) mod family;
pub(crate) mod handovers;
pub(crate) mod load;
pub(crate) mod waits;
