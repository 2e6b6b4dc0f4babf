//! The tree of tags keeps the roots that 486dc0ef gave it.
//!
//! `version_3.bin` is the genesis of a validator that ran that release under the lab's `--keyed`, and what `get_log` gave of its
//! log. **Never write it again with newer code.**

use epochal_ledger::Genesis;
use epochal_protocol::{LogPage, Position, codec};

use crate::signed_log::replay;

const RECORDED: &[u8] = include_bytes!("version_3.bin");

#[test]
fn a_log_of_keyed_transfers_gives_the_roots_that_its_validator_signed() {
    assert_eq!(replay(RECORDED), Position(425));
}

/// The digest is what `epochal genesis digest` of that release printed.
#[test]
fn a_genesis_that_lists_its_inherited_tags_keeps_its_digest() {
    let (genesis, _): (String, Vec<LogPage>) = codec::decode(RECORDED).unwrap();
    let slot = |nth: u64| format!("{:016x}", nth.wrapping_mul(0x9E37_79B9_7F4A_7C15)).repeat(4);
    let mut slots = Vec::from_iter((1..=3000).map(slot));
    slots.sort();
    let tags =
        serde_json::from_value(serde_json::json!({ "salt": "07".repeat(32), "slots": slots })).unwrap();
    let (checkpoint, _) = Genesis { tags, ..serde_json::from_str(&genesis).unwrap() }.in_memory().unwrap();
    assert_eq!(
        checkpoint.digest().to_string(),
        "05aeff8bfedc4cf7c8365ffa3f4a66b989014ed57d769bcfec695d20f58374c8"
    );
}
