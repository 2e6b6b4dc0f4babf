//! Holds SIGHUP back from a node that this program starts, since that signal kills a process which has yet to set a handler.

use std::io;
use std::sync::Arc;

use nix::sys::signal::{SigSet, SigmaskHow, Signal};

/// Runs `start` with SIGHUP blocked, which any program that it starts inherits.
pub fn held_back<T>(start: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let before = SigSet::from(Signal::SIGHUP).thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let started = start();
    before.thread_set_mask()?;
    started
}

/// Makes SIGHUP harmless, and lets it through to this thread and those that it starts.
pub fn accept() -> io::Result<()> {
    signal_hook::flag::register(signal_hook::consts::SIGHUP, Arc::default())?;
    Ok(SigSet::from(Signal::SIGHUP).thread_unblock()?)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_program_starts_with_sighup_blocked_and_its_parent_goes_on_without() {
        let shown = held_back(|| Command::new("grep").args(["SigBlk", "/proc/self/status"]).output());
        assert!(shown.unwrap().stdout.ends_with(b"1\n"));
        assert!(!SigSet::thread_get_mask().unwrap().contains(Signal::SIGHUP));
    }
}
