//! Rot in the last blocks of the log, at every validator.

use std::fs;
use std::os::unix::fs::FileExt;

use crate::cluster::Cluster;
use crate::command::{run, until};

#[test]
#[epochal_known_bug::known_bug("C422", fails_with = "the log has halted")]
fn the_log_goes_on_after_its_last_empty_blocks_have_rotted_everywhere() {
    const ROTTEN_BYTES: u64 = 8192;
    let mut cluster = Cluster::running(&[1000; 2], "");
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
    let size = |path: &std::path::PathBuf| path.metadata().unwrap().len();
    let logs = [0, 1].map(|node| {
        let files = fs::read_dir(cluster.home(node).data()).unwrap().map(Result::unwrap);
        let logs = files.filter(|file| file.file_name().to_str().unwrap().starts_with("log-"));
        logs.map(|file| file.path()).max_by_key(size).unwrap()
    });
    let paid_by = logs.iter().map(size).max().unwrap();
    until("empty blocks follow the transfer", || {
        logs.iter().all(|log| size(log) > paid_by + ROTTEN_BYTES + 2048)
    });
    (0..2).for_each(|node| cluster.kill(node));
    for (node, log) in logs.iter().enumerate() {
        let file = fs::File::options().write(true).open(log).unwrap();
        file.write_all_at(&[7; ROTTEN_BYTES as usize], size(log) - ROTTEN_BYTES).unwrap();
        cluster.start(node);
    }
    let (status, _, why) = run(cluster.path(), "transfer --from 0 --to 1 --amount 1 --timeout 15s");
    assert_eq!(status, 0, "the log has halted: {why}");
}
