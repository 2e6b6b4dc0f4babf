//! The shell round the policy: connections, streams and timers. It decides nothing.
//!
//! - A [`pipeline`] holds a client's calls of one [`method`], either [`submissions`] or [`reads`], and runs their policy.
//!   It leaves their outcomes for their [`callers`].
//! - A [`stream`] carries one of its lanes. [`unary`] runs the same policy for a call that has no stream.
//! - The [`pool`] holds a client's [`connection`] to each [`endpoint`], on which [`auth`] shows the token that
//!   [`access`] makes for it.
//! - [`attempt`] says how one try at one validator can fail, and [`diagnosis`] what a caller is then told.

pub mod access;
pub mod attempt;
pub mod auth;
pub mod callers;
pub mod clock;
pub mod connection;
pub mod diagnosis;
pub mod endpoint;
mod gathering;
pub mod method;
pub mod pipeline;
pub mod pool;
pub mod reads;
pub mod rejections;
mod stream;
pub mod submissions;
mod twins;
pub mod unary;
