//! The ways in which a node or a cosigner can stop.

/// How a machine goes down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// The process dies. What it wrote stays, synced or not.
    Kill,
    /// Any sector or name that was not synced may be lost.
    PowerLoss,
}
