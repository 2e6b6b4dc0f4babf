//! The runbook's own `migrate`, without `--moved`, on a home whose node ran after its folder was made.

use std::fs;
use std::time::{SystemTime, UNIX_EPOCH};

use epochal_node::Home;
use epochal_storage::{FsDisk, Store};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::upgrading;

/// Dates the commits in an unpacked signing record to now, in place, as its node would have left them. That spoils their
/// signatures, which `migrate` does not check. The file has four slots of a mebibyte, each with one frame.
fn pretend_it_just_ran(home: &Home) {
    const HOUR_US: u64 = 3_600_000_000;
    let keyring = Store::read_keyring(&FsDisk::open(home.keys()).unwrap()).unwrap().unwrap();
    let began = keyring.checkpoint().checkpoint.ledger_head.time.0;
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as u64;
    let word = |frame: &[u8], at: usize| u64::from_le_bytes(*frame[at..].first_chunk().unwrap());
    let mut record = fs::read(home.keys().join("record")).unwrap();
    for (slot, frame) in (0u64..).zip(record.chunks_mut(1 << 20)) {
        let end = 32 + word(frame, 24) as u32 as usize;
        for at in 32..end - 8 {
            if (began..began + HOUR_US).contains(&word(frame, at)) {
                frame[at..at + 8].copy_from_slice(&now.to_le_bytes());
            }
        }
        let checksum = xxh3_64_with_seed(&frame[16..end], word(frame, 0) ^ (slot << 20));
        frame[8..16].copy_from_slice(&checksum.to_le_bytes());
    }
    fs::write(home.keys().join("record"), record).unwrap();
}

#[test]
fn an_original_is_migrated_by_the_runbooks_command_and_its_copy_is_not() {
    let mut cluster = upgrading::unpack();
    pretend_it_just_ran(&cluster.home(0));
    let [own, other] = [0, 1].map(|nth| cluster.founders_cosigner(nth));
    cluster.copy_folder("node-0", "copy");
    cluster.fails(&format!("migrate --home copy {other}"), 1, "copied or restored");

    // Neither a check nor a start that is refused may make the original look like a copy.
    cluster.succeeds("verify --home node-0");
    cluster.fails("node --home node-0", 1, "epochal migrate");
    assert_eq!(cluster.json(&format!("migrate --home node-0 {own}"))["migrated"], true);
}

#[test]
fn a_home_that_was_copied_over_an_earlier_copy_is_not_migrated() {
    let mut cluster = upgrading::unpack();
    cluster.copy_folder("node-0", "copy");
    pretend_it_just_ran(&cluster.home(0));
    let cosigner = cluster.founders_cosigner(0);
    for file in ["node.key", "keys/keyring", "keys/record"] {
        fs::copy(cluster.home(0).path().join(file), cluster.path().join("copy").join(file)).unwrap();
    }
    cluster.fails(&format!("migrate --home copy {cosigner}"), 1, "copied or restored");
}
