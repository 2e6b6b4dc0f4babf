//! Each safety rule, shown refusing what it is there to refuse.

mod confirming;
mod keys;
mod pacing;
mod safety;
mod stage;
