//! Slow disks, for any build of `epochal`: the lab preloads `preload/slow_syncs.c` into the processes that an event may slow,
//! and tells it each one's delay through a file.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::fs::{MemfdFlags, memfd_create};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/slow_syncs.so"));

pub struct SlowSyncs {
    /// The library is a file in memory, because the loader takes no path with a space, and none on a `noexec` mount.
    library: File,
    delays: PathBuf,
}

impl SlowSyncs {
    /// The folder `delays` is made only when the first delay is set.
    pub fn new(delays: PathBuf) -> Result<Self> {
        let mut library = File::from(memfd_create("slow-syncs", MemfdFlags::CLOEXEC)?);
        library.write_all(LIBRARY)?;
        Ok(Self { library, delays })
    }

    fn library_path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.library.as_raw_fd())
    }

    /// What a process must be started with, so that its syncs can be slowed later.
    pub fn environment(&self) -> Vec<(&'static str, OsString)> {
        let mut preloads = OsString::from(self.library_path() + " ");
        preloads.push(std::env::var_os("LD_PRELOAD").unwrap_or_default());
        vec![("LD_PRELOAD", preloads), ("SLOW_SYNCS", self.delays.clone().into())]
    }

    /// A static binary ignores the library in silence, and the run would then measure fast disks.
    pub fn check_loads_into(&self, binary: &Path) -> Result<()> {
        let mut listing = Command::new(binary);
        listing.arg("--version").envs(self.environment()).env("LD_TRACE_LOADED_OBJECTS", "1");
        let listed = listing.output().with_context(|| format!("cannot run {}", binary.display()))?.stdout;
        ensure!(
            String::from_utf8_lossy(&listed).contains(&self.library_path()),
            "`slow-syncs` needs a binary that is linked dynamically with glibc, and {} is not",
            binary.display()
        );
        Ok(())
    }

    /// Sets the delay of the process whose home has this name. It outlasts a restart.
    pub fn set(&self, home: &OsStr, delay_ms: u32) -> Result<()> {
        fs::create_dir_all(&self.delays)?;
        let draft = self.delays.join(home).with_extension("new");
        fs::write(&draft, (1000 * u64::from(delay_ms)).to_string())?;
        Ok(fs::rename(draft, self.delays.join(home))?)
    }
}
