//! Each file of a home, a backup and an archive in turn is deleted, cut, edited and swapped for another log's, with its checksums made good.
//! A copy that still passes must serve every receipt, and a node must never serve a false one.

use std::sync::Arc;

use epochal_protocol::{Checkpoint, Epoch, Position};
use epochal_storage::{
    Disk, FaultyDisk, Lane, Options, Store, Task, TaskResult, copy_data, missing_history, restore_data,
    verify_archive_of, verify_backup, verify_data,
};

use crate::archive::{indexes, pruning};
use crate::chain::{BLOCKS, CHAIN, Chain, RIVAL, TRIAL};
use crate::foreign::{
    EPOCHS, bytes, checkpoints, files_of, folder, frames, is_whole, list_again, reading_back, seal,
    served_checkpoints, uploaded, write,
};
use crate::node::{Node, options};

/// It has a segment for each block, which is enough for a summary of senders.
fn home(chain: &Chain) -> FaultyDisk {
    let disk = folder(chain, BLOCKS, 0, |_| true);
    assert!(disk.list().unwrap().iter().any(|name| name.starts_with("senders-")));
    disk
}

/// Calls `check` with each spoiled copy of a folder, and with what was done to it. Gives how many of them it passed.
fn spoil_each(make: impl Fn(&Chain) -> FaultyDisk, mut check: impl FnMut(FaultyDisk, &str) -> bool) -> usize {
    let (sound, others) = (make(&CHAIN), [make(&TRIAL), make(&RIVAL)]);
    assert!(check(sound.copy(0), "nothing"));
    let mut passed = 0;
    for (nth, name) in sound.list().unwrap().iter().enumerate() {
        let size = sound.open(name).unwrap().unwrap().size().unwrap();
        let mut spoiled = vec![("deleted".to_owned(), None)];
        // The state's files are sparse and long, and have no frames.
        if size > 0 && size < 1 << 20 {
            let own = bytes(&sound, name);
            spoiled.push(("cut".into(), Some(own[..own.len() / 2].to_vec())));
            let all = frames(&own);
            let largest = all.iter().max_by_key(|(_, length)| *length);
            for (frame, part) in largest.into_iter().chain(all.last()).zip([2, 4]) {
                let (mut edited, at) = (own.clone(), frame.0 + 32 + (frame.1 - 32) / part);
                edited[at] ^= 1;
                seal(&mut edited, *frame);
                spoiled.push((format!("edited at {at}"), Some(edited)));
            }
            // An archive's names have digests, so the like file is the one at the same place in the listing.
            for other in &others {
                let like = other
                    .open(name)
                    .unwrap()
                    .map_or_else(|| other.list().unwrap()[nth].clone(), |_| name.clone());
                spoiled.push(("swapped".into(), Some(bytes(other, &like))));
            }
        }
        for (how, content) in spoiled {
            let disk = sound.copy(0);
            match content {
                Some(content) => write(&disk, name, &content),
                None => disk.remove(name).unwrap(),
            }
            // Its parity would give the edit away.
            if how.starts_with("edited") {
                disk.remove(&format!("parity-{}", name.replace('.', "-"))).unwrap();
            }
            passed += usize::from(check(disk, &format!("{name} {how}")));
        }
    }
    passed
}

/// Starts a node, unless it refuses the folder or must first copy a state.
fn start(disk: &FaultyDisk, options: Options) -> Option<Node> {
    let (_, recovered) =
        Store::open(Arc::new(disk.copy(0)), Arc::new(FaultyDisk::new(0)), options.clone()).ok()?;
    let head = recovered.state?.ledger.tip().ledger_head;
    (head == CHAIN.ledger_head(BLOCKS)).then(|| Node::open_with(disk, reading_back(options)).unwrap())
}

/// Unlike [`Node::serves_all`], it asks for every single receipt.
fn serves_every_receipt(node: &mut Node) -> bool {
    let head = CHAIN.ledger_head(BLOCKS);
    let ids = CHAIN.entries.iter().filter_map(|entry| Some(entry.request()?.0.id()));
    let find = |id| Task::FindReceipt { requester: 0, id, commit_proof: CHAIN.commit_proof(BLOCKS) };
    let results = node.run(Lane::Read, ids.map(find).collect()).unwrap();
    results.iter().fold(true, |all, result| match result {
        TaskResult::Receipt { receipt, .. } => {
            all & receipt.as_ref().map(|receipt| receipt.verify(&head).unwrap()).is_ok()
        }
        other => panic!("{other:?}"),
    })
}

fn assert_serves_everything(disk: &FaultyDisk, options: Options, what: &str) {
    let mut node = start(disk, options).unwrap_or_else(|| panic!("{what}: it passed, and does not start"));
    assert!(is_whole(&mut node) && serves_every_receipt(&mut node), "{what}: it passed, and lacks a receipt");
    // The newest is the trusted one, which a node has in its trust file too.
    let (served, earliest) = served_checkpoints(&mut node);
    assert!(served.len() >= EPOCHS - 1 && checkpoints(&CHAIN).starts_with(&served), "{what}");
    assert_eq!(earliest, Some(Epoch(0)), "{what}");
}

fn newest() -> Checkpoint {
    checkpoints(&CHAIN).pop().unwrap().checkpoint.clone()
}

fn lacks_nothing(disk: &FaultyDisk, archives: Options) -> bool {
    missing_history(Arc::new(disk.clone()), archives).is_ok_and(|missing| missing.is_empty())
}

#[test]
fn a_home_that_passes_serves_every_receipt() {
    let passed = spoil_each(home, |disk, what| {
        let passes = verify_data(&disk, &newest()).is_ok_and(|it| it.problems.is_empty())
            && lacks_nothing(&disk, options());
        if passes {
            assert_serves_everything(&disk, options(), what);
        }
        passes
    });
    assert!(passed > 0, "a file that a node makes again may be missing");
}

#[test]
fn a_pruned_home_that_passes_serves_every_receipt() {
    let pruned = |chain: &Chain| {
        let (disk, archive) = uploaded(home(chain));
        let store =
            Store::open(Arc::new(disk.clone()), Arc::new(FaultyDisk::new(0)), pruning(&archive)).unwrap().0;
        while store.archive().unwrap() {}
        (disk, archive)
    };
    let archive = pruned(&CHAIN).1;
    spoil_each(
        |chain| pruned(chain).0,
        |disk, what| {
            let options = pruning(&archive.copy(0));
            let passes = verify_data(&disk, &newest()).is_ok_and(|it| it.problems.is_empty())
                && lacks_nothing(&disk, options.clone());
            if passes {
                assert_serves_everything(&disk, options, what);
            }
            passes
        },
    );
}

#[test]
fn a_backup_that_passes_restores_and_serves_every_receipt() {
    let back_up = |chain: &Chain| {
        let backup = FaultyDisk::new(0);
        copy_data(&home(chain), Arc::new(backup.clone()), |_| ()).map(|_| backup).unwrap()
    };
    spoil_each(back_up, |backup, what| {
        if !what.starts_with("backup.list") {
            list_again(&backup);
        }
        let passes = verify_backup(&backup, &newest()).is_ok_and(|it| it.problems.is_empty())
            && lacks_nothing(&backup, options());
        if passes {
            let restored = FaultyDisk::new(0);
            restore_data(&backup, Arc::new(restored.clone()), |_| ()).expect(what);
            assert_serves_everything(&restored, options(), what);
        }
        passes
    });
}

#[test]
fn an_archive_that_passes_serves_every_receipt() {
    let (disk, own) = uploaded(home(&CHAIN));
    let node = Node::open_with(&disk, pruning(&own)).unwrap();
    while node.store.archive().unwrap() {}
    spoil_each(
        |chain| uploaded(home(chain)).1,
        |archive, what| {
            let verdict = verify_archive_of(Arc::new(disk.clone()), Arc::new(archive.clone()), &newest());
            let passes = verdict.is_ok_and(|it| it.problems.is_empty());
            if passes {
                assert_serves_everything(&disk.copy(0), pruning(&archive), what);
            }
            passes
        },
    );
}

#[test]
fn a_node_serves_nothing_false_and_is_whole_only_once_it_serves_every_receipt() {
    // The first entries are in a segment that was fetched, which has several records.
    let refilled = |chain: &Chain| {
        let disk = home(chain);
        let first = indexes(&disk)[..3].to_vec();
        first.iter().flat_map(|index| files_of(&disk, index)).for_each(|name| disk.remove(&name).unwrap());
        let open = || Store::open(Arc::new(disk.clone()), Arc::new(FaultyDisk::new(0)), options()).unwrap().0;
        let (store, under) = (open(), chain.entries.len() as u64);
        while let Some(gap) = store.gaps().pop() {
            let page = chain.proved_entries(gap.start, gap.end.min(Position(gap.start.0 + 9)), under);
            store.run::<u64>(Lane::Background, vec![Task::Backfill(page)], drop).unwrap();
        }
        disk
    };
    spoil_each(refilled, |disk, what| {
        // A record that is intact and cannot be decoded stops a node, since it may be of a later release.
        let problems = verify_data(&disk, &newest()).map(|it| it.problems).unwrap_or_default();
        let is_understood = !problems.iter().any(|problem| problem.contains("this version cannot read it"));
        let Some(mut node) = start(&disk, options()).filter(|_| is_understood) else { return false };
        serves_every_receipt(&mut node);
        while !is_whole(&mut node) {
            if node.gap.is_none() {
                assert!(
                    what.contains(".pages") || what.contains(".hashes"),
                    "{what}: it waits, and not for a page"
                );
                return false;
            }
            while node.backfill().unwrap() {}
        }
        assert!(serves_every_receipt(&mut node), "{what}");
        true
    });
}
