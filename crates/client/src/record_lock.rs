//! POSIX record locks, which every SDK and the command take on the files that they share.

use std::fs::File;
use std::time::Duration;
use std::{io, thread};

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;

/// Waits for the lock, which lasts until the file is closed.
///
/// The kernel looks for deadlocks among processes, not threads. It sees one if each of two processes has a thread that
/// holds one lock and another that wants a second. Locks are taken in one order, so that wait will end.
pub(crate) fn lock_exclusively(file: &File) -> io::Result<()> {
    loop {
        match fcntl_lock(file, FlockOperation::LockExclusive) {
            Err(Errno::INTR) => {}
            Err(Errno::DEADLK) => thread::sleep(Duration::from_millis(10)),
            result => return Ok(result?),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::process::{Command, Stdio};

    use super::*;

    const OTHER: &str = "
import fcntl
ours, theirs = open('ours', 'a'), open('theirs', 'a')
fcntl.lockf(theirs, fcntl.LOCK_EX)
print(flush=True)
fcntl.lockf(ours, fcntl.LOCK_EX)";

    #[test]
    fn a_lock_is_awaited_while_its_holder_awaits_one_of_another_thread() {
        let folder = tempfile::tempdir().unwrap();
        let [ours, theirs] = ["ours", "theirs"].map(|name| File::create(folder.path().join(name)).unwrap());
        lock_exclusively(&ours).unwrap();
        let mut command = Command::new("python3");
        let mut other =
            command.args(["-c", OTHER]).current_dir(&folder).stdout(Stdio::piped()).spawn().unwrap();
        other.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        thread::sleep(Duration::from_millis(500));
        thread::spawn(move || {
            thread::sleep(Duration::from_millis(500));
            drop(ours);
        });
        let locked = lock_exclusively(&theirs);
        other.wait().unwrap();
        locked.unwrap();
    }
}
