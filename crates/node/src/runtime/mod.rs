//! The machinery that runs a replica, and that the node's three ports have in common.
//!
//! - [`driver`] is the replica's thread. It reads the [`inbox`] and the [`clock`], and carries out actions.
//! - [`shares`] divides that thread among the members whose messages wait.
//! - [`threads`] run its jobs and storage tasks, which they take from a [`queue`].
//! - [`dispatcher`] takes calls for it, within each connection's [`credit`], and [`waiters`] routes the replies to each [`mailbox`].
//!   A mailbox holds each as a [`delivery`], and [`receipts`] makes one of all that a commit has for a stream.
//! - [`listen`], [`lobby`], [`pending`] and [`http`] accept connections, give them turns, hold them until they authenticate, and serve HTTP.
//! - [`moderation`] keeps the threads that serve clients from waking for every packet, and [`gathering`] makes the packets fewer.

pub mod blockage;
pub mod clock;
pub mod contention;
pub mod credit;
pub mod delivery;
pub mod dispatcher;
pub mod driver;
pub mod gathering;
pub mod http;
pub mod inbox;
pub mod mailbox;
pub mod moderation;
pub mod queue;
pub mod receipts;
pub mod scrub_pace;
pub mod shares;
mod stagger;
pub mod threads;
pub mod trust_saver;
pub mod turns;
pub mod unread;
pub mod waiters;

pub use epochal_serving::{crowding, descriptors, listen, lobby, pending, probation, signals};
