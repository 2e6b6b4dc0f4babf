//! Real `epochal` processes, on real sockets and disks, driven by the command itself and by the SDK.

mod access;
mod auditing;
mod bad_input;
mod cluster;
mod command;
mod documents;
mod flooding;
mod health;
mod history;
mod json_output;
mod keys;
mod localnet;
mod lying;
mod manual;
mod membership;
mod onboarding;
mod proxy;
mod runbooks;
mod s3;
mod settling;
mod shell;
mod stale_keys;
mod statements;
mod stopping;
mod traffic;
mod two_phase;
