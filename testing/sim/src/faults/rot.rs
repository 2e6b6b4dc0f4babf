//! Faults of every disk at once. They are outside the fault bound, but leave a sound copy of everything, so the network must heal.

use borsh::BorshDeserialize;
use epochal_ledger::{PAGE_BYTES, Tip};
use epochal_protocol::Position;
use epochal_storage::{Disk, FaultyDisk};

use crate::{MachineId, World};

/// The size of a frame's header, where that has the body's length, and the first byte of a commit's body.
const HEADER_BYTES: usize = 32;
const LENGTH_AT: usize = 24;
const COMMIT: u8 = 3;

/// Where the body of a commit record lies, and the position of its last entry.
pub(super) struct Commit {
    pub file: String,
    pub offset: u64,
    pub until: Position,
}

pub(super) fn files(disk: &FaultyDisk, chosen: impl Fn(&str) -> bool) -> Vec<(String, Vec<u8>)> {
    let read = |name: String| {
        let file = disk.open(&name).expect("it is up").expect("just listed");
        let mut content = vec![0; file.size().expect("it is up") as usize];
        file.read_at(0, &mut content).expect("it is up");
        (name, content)
    };
    disk.list().expect("it is up").into_iter().filter(|name| chosen(name)).map(read).collect()
}

impl World {
    /// Flips a bit in each page of the state at one of these machines, in turn.
    pub fn rot_pages(&mut self, ids: &[MachineId]) {
        let first = self.rng.seed() as usize % ids.len();
        for (turn, &id) in ids.iter().enumerate() {
            for (name, content) in files(&self.machines[id].data, |name| name.ends_with(".pages")) {
                for page in 0..content.len() / PAGE_BYTES {
                    if (first + page) % ids.len() == turn {
                        let offset = (page * PAGE_BYTES) as u64 + self.rng.seed() % PAGE_BYTES as u64;
                        self.corrupt_at(id, &name, offset);
                    }
                }
            }
        }
    }

    /// Flips a bit in the `nth` of a machine's commit records that hold entries, which takes their effects too.
    pub fn rot_commit(&mut self, id: MachineId, nth: usize) {
        let Commit { file, offset, .. } = &self.commits_of(id)[nth];
        self.corrupt_at(id, file, *offset);
    }

    /// Overwrites the last bytes of a machine's log, and takes away the parity that could mend them.
    pub fn rot_end_of_log(&mut self, id: MachineId, bytes: usize) {
        let disk = self.machines[id].data.clone();
        let segments = files(&disk, |name| name.starts_with("log-") && !name.contains('.'));
        let (name, content) =
            segments.iter().rfind(|(_, content)| !content.is_empty()).expect("it has a log");
        (content.len().saturating_sub(bytes)..content.len())
            .for_each(|at| self.corrupt_at(id, name, at as u64));
        for (parity, _) in files(&disk, |name| name.contains("parity-")) {
            disk.remove(&parity).expect("it is up");
        }
    }

    /// How many commit records that hold entries a machine has.
    pub fn count_commits(&self, id: MachineId) -> usize {
        self.commits_of(id).len()
    }

    /// A machine's commit records that hold entries, oldest first.
    pub(super) fn commits_of(&self, id: MachineId) -> Vec<Commit> {
        let mut commits = Vec::new();
        for (name, content) in
            files(&self.machines[id].data, |name| name.starts_with("log-") && !name.contains('.'))
        {
            let mut at = 0;
            while let Some(&length) = content.get(at + LENGTH_AT..).and_then(<[u8]>::first_chunk) {
                let body = at + HEADER_BYTES..at + HEADER_BYTES + u32::from_le_bytes(length) as usize;
                // A commit without entries ends with an empty list.
                if content
                    .get(body.clone())
                    .is_some_and(|it| it.starts_with(&[COMMIT]) && !it.ends_with(&[0; 4]))
                {
                    let tip = Tip::deserialize(&mut &content[body.start + 1..body.end]);
                    commits.extend(tip.map(|tip| Commit {
                        file: name.clone(),
                        offset: body.start as u64,
                        until: tip.ledger_head.position,
                    }));
                }
                at = body.end;
            }
        }
        commits
    }

    /// Makes every machine's reads of its state fail, as on storage that they share, or lets them work again.
    pub fn fail_reads_of_every_state(&mut self, do_fail: bool) {
        self.machines().for_each(|id| self.fail_reads_of_state(id, do_fail));
    }

    /// The same for one machine.
    pub fn fail_reads_of_state(&mut self, id: MachineId, do_fail: bool) {
        self.machines[id]
            .data
            .fail_reads_of(|name| do_fail && (name.ends_with(".pages") || name.ends_with(".hashes")));
    }
}
