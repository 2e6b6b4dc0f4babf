//! POSIX record locks, which every SDK and the command take on the files that they share.

use std::fs::File;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;

const RETRY: Duration = Duration::from_millis(1);

static TIMEOUT_MICROS: AtomicU64 = AtomicU64::new(30_000_000);

/// Takes a file's record lock until the file is closed, or fails at once with the system's error.
pub type Locker = fn(&File) -> io::Result<()>;

static LOCKER: OnceLock<Locker> = OnceLock::new();

/// Replaces the way in which record locks are taken, before any is. It is for a library of which one process may load several
/// copies. Their threads cannot take turns, so each lock must belong to its open file and not to the process.
pub fn set_locker(locker: Locker) {
    LOCKER.get_or_init(|| locker);
}

fn try_lock(file: &File) -> Result<(), Errno> {
    match LOCKER.get() {
        Some(locker) => locker(file).map_err(|error| Errno::from_io_error(&error).unwrap_or(Errno::IO)),
        None => fcntl_lock(file, FlockOperation::NonBlockingLockExclusive),
    }
}

/// Sets how long this process waits for a file that another program has locked, since that one may be paused. It is 30 s
/// at first.
pub fn set_lock_timeout(timeout: Duration) {
    TIMEOUT_MICROS.store(timeout.as_micros().try_into().unwrap_or(u64::MAX), Relaxed);
}

pub(crate) fn lock_timeout() -> Duration {
    Duration::from_micros(TIMEOUT_MICROS.load(Relaxed))
}

/// A value for a `static`, which a forked child gets anew. The child lacks the thread that may have held its parent's lock.
#[derive(Default)]
pub struct PerProcess<T>(OnceLock<Box<Generation<T>>>);

struct Generation<T> {
    process: u32,
    value: T,
    child: PerProcess<T>,
}

impl<T: Default> PerProcess<T> {
    /// It has no value yet.
    pub const fn new() -> Self {
        Self(OnceLock::new())
    }

    /// This process's value.
    pub fn get(&self) -> &T {
        let process = std::process::id();
        let new = || Box::new(Generation { process, value: T::default(), child: Self::new() });
        let mut generation = self.0.get_or_init(new);
        // An ancestor that has ended may have had the same id.
        while generation.process != process || generation.child.0.get().is_some() {
            generation = generation.child.0.get_or_init(new);
        }
        &generation.value
    }
}

/// A record lock belongs to the whole process, and closing any copy of its file releases it. So threads take turns before they
/// open the file.
///
/// It is built on the standard library's locks. Those of `parking_lot` list their waiters in one table, which a fork leaves stale.
pub(crate) struct Turn(PerProcess<(Mutex<bool>, Condvar)>);

/// The turn ends when this is dropped.
pub(crate) struct Taken<'a>(&'a (Mutex<bool>, Condvar));

impl Turn {
    pub const fn new() -> Self {
        Self(PerProcess::new())
    }

    pub fn take(&self, timeout: Duration) -> io::Result<Taken<'_>> {
        let turn @ (is_taken, freed) = self.0.get();
        let is_taken = is_taken.lock().unwrap_or_else(PoisonError::into_inner);
        let waited = freed.wait_timeout_while(is_taken, timeout, |is_taken| *is_taken);
        let (mut is_taken, _) = waited.unwrap_or_else(PoisonError::into_inner);
        if std::mem::replace(&mut *is_taken, true) { Err(still_locked()) } else { Ok(Taken(turn)) }
    }
}

impl Drop for Taken<'_> {
    fn drop(&mut self) {
        let (is_taken, freed) = self.0;
        *is_taken.lock().unwrap_or_else(PoisonError::into_inner) = false;
        freed.notify_one();
    }
}

/// Takes the lock, which lasts until the file is closed. It polls, since the kernel's own wait has no timeout.
pub(crate) fn lock_exclusively(file: &File, timeout: Duration) -> io::Result<()> {
    let began = Instant::now();
    loop {
        match try_lock(file) {
            Err(Errno::AGAIN | Errno::ACCESS) if began.elapsed() >= timeout => return Err(still_locked()),
            Err(Errno::AGAIN | Errno::ACCESS | Errno::INTR) => thread::sleep(RETRY),
            result => return Ok(result?),
        }
    }
}

/// The error of a wait for a lock that has timed out.
fn still_locked() -> io::Error {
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
