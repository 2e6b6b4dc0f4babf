//! The bounds on the node's queues.
//!
//! The simulator cannot link the `node` crate, which refuses toy signatures. So the bounds are repeated here under
//! the same names, and a test holds them equal.

use std::time::Duration;

use epochal_flow::CreditLimits;

/// Credit for submissions.
pub const WRITE_CREDIT: CreditLimits = CreditLimits { floor: 64, ceiling: 1 << 16, memory: 1 << 19 };
/// Credit for reads.
pub const READ_CREDIT: CreditLimits = CreditLimits { floor: 0, ceiling: 256, memory: 1 << 15 };
/// How often a client that is waiting hears its credit.
pub const BUSY_HEARTBEAT: Duration = Duration::from_millis(250);
/// A call that hears no heartbeat is told to retry after this long.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    fn text_under(folder: &Path) -> String {
        let read = |entry: std::io::Result<fs::DirEntry>| {
            let path = entry.unwrap().path();
            if path.is_dir() { text_under(&path) } else { fs::read_to_string(path).unwrap() }
        };
        fs::read_dir(folder).unwrap().map(read).collect()
    }

    #[test]
    fn each_bound_is_the_nodes() {
        let node = text_under(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates/node/src"));
        let bounds = include_str!("limits.rs").lines().filter_map(|line| line.strip_prefix("pub "));
        for bound in bounds {
            assert!(node.contains(bound), "the node no longer has `{bound}`; change the simulator to match");
        }
    }
}
