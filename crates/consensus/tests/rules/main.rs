//! Each safety rule, shown refusing what it is there to refuse.

mod confirming;
mod cosigner_limits;
mod cosigning;
mod first_view;
mod keys;
mod old_records;
mod pacing;
mod safety;
mod stage;
mod witnesses;
