//! After a failed sync, Linux serves pages that it will never write. A restart must take none of them for durable.

use crate::chain::BLOCKS;
use crate::node::{Node, founded, hasty, options};
use crate::power_loss::assert_kept;

#[test]
fn all_that_a_start_finds_after_any_failed_sync_survives_a_power_loss() {
    let start = founded(0);
    for syncs in 0.. {
        let mut is_finished = false;
        for (seed, options) in (0..).zip([options(), hasty(), options(), hasty()]) {
            let (disk, case) = (start.copy(syncs * 4 + seed), format!("sync {syncs}, seed {seed}"));
            if seed < 2 {
                disk.ignore_advice();
            }
            disk.fail_sync_after(syncs);
            let open = || Node::open_with(&disk, options.clone());
            is_finished = open().and_then(|mut node| node.run_to(BLOCKS)).is_ok();
            disk.mend();
            let mut node = open().unwrap();
            node.run_to(BLOCKS.min(node.committed + 3)).unwrap();
            disk.lose_power();
            let mut recovered = open().unwrap();
            assert_kept(&mut recovered, node.promised, &case);
            recovered.assert_whole();
        }
        if is_finished {
            assert!(syncs > 30, "the run is too short to mean much");
            break;
        }
    }
}
