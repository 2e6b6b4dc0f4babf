//! `epochal gateway`, called over HTTP as a bank's systems would.

mod callers;
mod cursors;
mod events;
mod fitness;
mod folder_store;
mod forgetting;
mod freshness;
mod guide;
pub mod harness;
mod iso20022;
mod iso_attempts;
mod iso_delivery;
mod iso_doubts;
mod iso_status;
mod iso_whose;
mod kills;
mod lone_endpoint;
mod netted;
mod orders;
mod other_network;
mod outside;
mod page;
mod postgres;
mod restores;
mod shared_store;
mod stale_node;
mod untagged;
