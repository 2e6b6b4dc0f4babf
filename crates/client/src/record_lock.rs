//! POSIX record locks, which every SDK and the command take on the files that they share.

use std::fs::File;
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;

const RETRY: Duration = Duration::from_millis(1);

static TIMEOUT: Mutex<Duration> = Mutex::new(Duration::from_secs(30));

/// Sets how long this process waits for a file that another program has locked, since that one may be paused. It is 30 s
/// at first.
pub fn set_lock_timeout(timeout: Duration) {
    *TIMEOUT.lock() = timeout;
}

pub(crate) fn lock_timeout() -> Duration {
    *TIMEOUT.lock()
}

/// Takes the lock, which lasts until the file is closed. It polls, since the kernel's own wait has no timeout.
pub(crate) fn lock_exclusively(file: &File, timeout: Duration) -> io::Result<()> {
    let began = Instant::now();
    loop {
        match fcntl_lock(file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::AGAIN | Errno::ACCESS) if began.elapsed() >= timeout => return Err(still_locked()),
            Err(Errno::AGAIN | Errno::ACCESS | Errno::INTR) => thread::sleep(RETRY),
            result => return Ok(result?),
        }
    }
}

/// The error of a wait for a lock that has timed out.
pub(crate) fn still_locked() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "another program holds its lock, and may be paused")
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
        lock_exclusively(&ours, lock_timeout()).unwrap();
        let mut command = Command::new("python3");
        let mut other =
            command.args(["-c", OTHER]).current_dir(&folder).stdout(Stdio::piped()).spawn().unwrap();
        other.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        thread::sleep(Duration::from_millis(500));
        thread::spawn(move || {
            thread::sleep(Duration::from_millis(500));
            drop(ours);
        });
        let locked = lock_exclusively(&theirs, lock_timeout());
        other.wait().unwrap();
        locked.unwrap();
    }
}
