//! A start deletes evidence only if it has read the file and found it damaged.

use std::sync::Arc;

use epochal_protocol::{Epoch, Equivocation, Evidence, Hash, SignatureShare};
use epochal_storage::{Disk, FaultyDisk, Store, Task};

use crate::chain::voting_key;
use crate::node::{founded, options};

fn is_evidence(name: &str) -> bool {
    name.starts_with("evidence-")
}

fn start(disk: &FaultyDisk) -> (Store, Vec<Evidence>) {
    let (store, recovered) =
        Store::open(Arc::new(disk.clone()), Arc::new(FaultyDisk::new(0)), options()).unwrap();
    (store, recovered.evidence)
}

fn with_evidence() -> (FaultyDisk, Evidence) {
    let signed = Box::new([1, 2].map(|byte| (Hash([byte; 32]), SignatureShare::ZERO)));
    let equivocation = Equivocation::TwoCheckpoints(Epoch(1), signed);
    let (disk, evidence) = (founded(0), Evidence { key: voting_key(0).public(), equivocation });
    let task = Task::KeepEvidence(Box::new(evidence.clone()));
    start(&disk).0.run::<u64>(task.lane(), vec![task], drop).unwrap();
    (disk, evidence)
}

#[test]
fn evidence_outlives_a_start_that_cannot_read_it() {
    let (disk, evidence) = with_evidence();
    disk.fail_reads_of(is_evidence);
    start(&disk);
    disk.fail_reads_of(|_| false);
    assert_eq!(start(&disk).1, [evidence]);
}

#[test]
fn rotten_evidence_is_deleted_and_stops_no_start() {
    let (disk, _) = with_evidence();
    let file = || disk.list().unwrap().into_iter().find(|name| is_evidence(name));
    assert!(disk.corrupt(&file().unwrap(), 40));
    assert_eq!(start(&disk).1, []);
    assert_eq!(file(), None);
}
