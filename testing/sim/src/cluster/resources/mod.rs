//! Processors, links and disks of finite capacity, and the node's threads and queues on top of them.
//!
//! A plan without [`Hardware`] has none of this: turns take no time, and links carry any amount. With it, a piece
//! of work moves through the same stages as in the `node` crate, and waits its turn at each:
//!
//! ```text
//! a message:  stream's queue ─ peer thread ─ egress ─ wire ─ ingress ─ peer thread ─ ordering thread
//! a call:     ingress ─ API thread ─ slots ─ ordering thread ─ API thread ─ egress
//! a job:      job queue ─ worker ─ ordering thread
//! a command:  executor ─ ordering thread
//! a task:     lane's thread ─ disk ─ syncs ─ ordering thread
//! ```
//!
//! Code is run when its thread takes it up, which reveals what it costs, and its outputs are held back until that
//! cost has been served.

mod api;
mod costs;
mod credit;
mod hardware;
pub(crate) mod limits;
mod links;
pub(crate) mod long_haul;
mod runtime;
mod scheduler;
mod stages;
mod steal;
mod threads;
mod utilisation;

pub use self::costs::Costs;
pub use self::hardware::{Hardware, HostSpec, RoundTrips};
pub(crate) use self::runtime::{Host, Runtime, Step};
pub(crate) use self::threads::DiskCounters;
pub(crate) use self::utilisation::BusyTime;
pub use self::utilisation::Resource;
