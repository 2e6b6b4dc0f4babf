//! Whom to believe. Every certificate that the SDK relies on is verified here, under one light client.
//!
//! - [`network`] holds the light client that a process's clients share, and verifies each certificate once.
//! - [`verifier`] is one client's use of it, with the highest position that the client has seen.
//! - [`cross_check`] compares checkpoints with several validators', whenever [`polls`] says that it is time.
//! - [`following`] runs each poll, and keeps the committee's endpoints in an [`address_book`].
//! - [`owners`] remembers whose the client's own endpoints are.
//! - [`holders`] confirms a log while no poll succeeds.
//! - [`file`](mod@file) keeps the light client on disk, and [`seen`] the position.
//! - [`fence`] stops a program whose trust file has been renewed to a history that it does not follow.

pub mod address_book;
pub mod cross_check;
mod discovery;
mod disk;
pub mod fence;
pub mod file;
pub mod following;
mod holders;
pub mod network;
pub mod owners;
pub mod polls;
pub mod seen;
mod side_files;
pub mod verifier;
