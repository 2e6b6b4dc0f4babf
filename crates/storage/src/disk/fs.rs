//! The [`Disk`] that a real node uses: a folder of the file system.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::{Disk, DiskFile};

/// Is told how long a file's sync took.
type SyncObserver = Arc<dyn Fn(Duration) + Send + Sync>;

/// A folder of the file system, whose files only their owner can read.
pub struct FsDisk {
    path: PathBuf,
    on_sync: SyncObserver,
    is_writable: bool,
}

impl FsDisk {
    /// Opens the folder, making it first if need be.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref().to_owned();
        if !path.is_dir() {
            DirBuilder::new().recursive(true).mode(0o700).create(&path).map_err(at(&path))?;
            File::open(path.join("..")).and_then(|parent| parent.sync_all()).map_err(at(&path))?;
        }
        Ok(Self { path, on_sync: Arc::new(drop), is_writable: true })
    }

    /// Has files opened for reading only, as a backup on read-only storage must be.
    pub fn read_only(self) -> Self {
        Self { is_writable: false, ..self }
    }

    /// Has each sync of the files that it opens from now on timed.
    pub fn reporting_syncs(self, on_sync: SyncObserver) -> Self {
        Self { on_sync, ..self }
    }
}

/// Names the file in an error, which keeps its kind and its cause.
fn at(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), Named { path: path.to_owned(), source: error })
}

#[derive(Debug, thiserror::Error)]
#[error("{}: {source}", path.display())]
struct Named {
    path: PathBuf,
    source: io::Error,
}

impl Disk for FsDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.remove(name)?;
        let path = self.path.join(name);
        let file = OpenOptions::new().read(true).write(true).create_new(true).mode(0o600).open(&path);
        Ok(Arc::new(FsFile { file: file.map_err(at(&path))?, path, on_sync: self.on_sync.clone() }))
    }

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        let path = self.path.join(name);
        match OpenOptions::new().read(true).write(self.is_writable).open(&path) {
            Ok(file) => Ok(Some(Arc::new(FsFile { file, path, on_sync: self.on_sync.clone() }))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(at(&path)(error)),
        }
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(at(&self.path))? {
            let entry = entry.map_err(at(&self.path))?;
            // Neither a folder, such as a volume's `lost+found`, nor a name that is not UTF-8 is one of ours.
            if !entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let from = self.path.join(from);
        fs::rename(&from, self.path.join(to)).map_err(at(&from))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        match fs::remove_file(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(at(&path)(error)),
            _ => Ok(()),
        }
    }

    fn sync_dir(&self) -> io::Result<()> {
        File::open(&self.path).and_then(|folder| folder.sync_all()).map_err(at(&self.path))
    }
}

struct FsFile {
    file: File,
    path: PathBuf,
    on_sync: SyncObserver,
}

impl DiskFile for FsFile {
    fn read_at(&self, mut offset: u64, mut into: &mut [u8]) -> io::Result<()> {
        while !into.is_empty() {
            match self.file.read_at(into, offset) {
                Ok(0) => break,
                Ok(read) => {
                    into = &mut into[read..];
                    offset += read as u64;
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(at(&self.path)(error)),
            }
        }
        into.fill(0);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset).map_err(at(&self.path))
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(at(&self.path))?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size).map_err(at(&self.path))
    }

    fn sync(&self) -> io::Result<()> {
        let began = Instant::now();
        self.file.sync_data().map_err(at(&self.path))?;
        (self.on_sync)(began.elapsed());
        Ok(())
    }

    #[cfg(target_os = "linux")]
    fn advise(&self, advice: crate::Advice) {
        use rustix::fs::Advice::{DontNeed, Random, WillNeed};
        // No bytes stands for the whole file.
        let (bytes, advice) = match advice {
            crate::Advice::Scattered => (0..0, Random),
            crate::Advice::Soon(bytes) => (bytes, WillNeed),
            crate::Advice::Done => (0..0, DontNeed),
        };
        // Advice that is refused costs only time.
        let _ =
            rustix::fs::fadvise(&self.file, bytes.start, (bytes.end - bytes.start).try_into().ok(), advice);
    }
}
