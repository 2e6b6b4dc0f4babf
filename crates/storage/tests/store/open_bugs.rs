//! Bugs that are open. Each test fails until its bug is fixed.

use std::sync::atomic::Ordering::Relaxed;

use epochal_known_bug::known_bug;
use epochal_storage::{Disk, FaultyDisk, Lane, Task, TaskResult, Unserved, verify_data};

use crate::archive_loss::Flaky;
use crate::chain::{BLOCKS, CHAIN};
use crate::foreign::{bytes, folder, write};
use crate::node::Node;
use crate::public::{checked_through, forgetful};

#[test]
#[known_bug("K5021", fails_with = "damaged seams pass")]
fn verify_finds_damage_to_the_seams_of_a_segment() {
    let disk = folder(&CHAIN, BLOCKS, 0, |height| height % 4 == 0);
    let name = disk.list().unwrap().into_iter().find(|name| name.starts_with("seams-")).unwrap();
    write(&disk, &name, &Vec::from_iter(bytes(&disk, &name).iter().map(|byte| !byte)));
    assert!(!verify_data(&disk, &CHAIN.checkpoint).unwrap().problems.is_empty(), "damaged seams pass");
}

#[test]
#[known_bug("K5022", fails_with = "an archive that is down counts as searched")]
fn a_receipt_is_not_called_missing_while_the_public_archives_only_fail_to_answer() {
    let archives = [0, 1].map(FaultyDisk::new);
    let (disk, mut options, end) = forgetful(&archives);
    for (public, archive) in options.public_archives.iter_mut().zip(&archives) {
        let flaky = Flaky::new(archive);
        flaky.is_down.store(true, Relaxed);
        public.archive = flaky;
    }
    let mut node = Node::open_with(&disk, options).unwrap();
    node.run(Lane::Background, vec![checked_through(end)]).unwrap();
    let id = CHAIN.entries.iter().find_map(|entry| Some(entry.request()?.0.id())).unwrap();
    let find = Task::FindReceipt { requester: 0, id, commit_proof: CHAIN.commit_proof(BLOCKS) };
    let Some(TaskResult::Receipt { receipt: Err(why), .. }) = node.run(Lane::Read, vec![find]).unwrap().pop()
    else {
        panic!("no archive can have given it")
    };
    assert_eq!(why, Unserved::Unsearched, "an archive that is down counts as searched");
}
