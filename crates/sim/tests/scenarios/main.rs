//! Short scripts, each named for its fault. Every check of the simulator runs throughout each of them.
//! `EPOCHAL_TRACE=steps` or `=messages` prints what happens.

mod abuses;
mod ages;
mod archives;
mod bounds;
mod collector_abuses;
mod collectors;
mod coming_back;
mod confirming;
mod copying;
mod crowding;
mod disaster;
mod disaster_attacks;
mod execution;
mod halts;
mod handover;
mod leaders;
mod liars;
mod load;
mod lost_history;
mod ordering;
mod participation;
mod puppet;
mod reads;
mod regressions;
mod script;
mod search;
mod seeds;
mod short_terms;
mod sieges;
mod slow_checks;
mod withholding;
