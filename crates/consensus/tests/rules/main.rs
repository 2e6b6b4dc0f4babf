//! Each safety rule, shown refusing what it is there to refuse.

mod confirming;
mod cosigning;
mod keys;
mod pacing;
mod safety;
mod stage;
mod witnesses;
