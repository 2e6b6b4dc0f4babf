//! A folder whose changes stay in memory, so that a check can run recovery and still write nothing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use super::{Disk, DiskFile, SECTOR_BYTES};

/// A copy-on-write view of a folder.
pub struct Overlay {
    below: Arc<dyn Disk>,
    /// The files that were created or opened and, as `None`, those that were removed.
    changed: Mutex<BTreeMap<String, Option<Arc<File>>>>,
}

#[derive(Default)]
struct File {
    below: Option<(Arc<dyn Disk>, String)>,
    content: RwLock<Content>,
}

#[derive(Default)]
struct Content {
    size: u64,
    /// How much of the file below has survived every truncation.
    inherited: u64,
    sectors: BTreeMap<u64, Vec<u8>>,
}

/// Only a handle keeps the file below open, since a folder may have more files than a process has descriptors.
struct Handle {
    file: Arc<File>,
    below: Option<Arc<dyn DiskFile>>,
}

impl Overlay {
    /// A view of a folder that nothing else changes meanwhile.
    pub fn new(below: Arc<dyn Disk>) -> Self {
        Self { below, changed: Mutex::default() }
    }

    fn file(&self, name: &str) -> io::Result<Option<Arc<File>>> {
        let mut changed = self.changed.lock();
        if let Some(file) = changed.get(name) {
            return Ok(file.clone());
        }
        let Some(size) = self.below.open(name)?.map(|file| file.size()).transpose()? else { return Ok(None) };
        let content = RwLock::new(Content { size, inherited: size, sectors: BTreeMap::new() });
        let file = Arc::new(File { below: Some((self.below.clone(), name.into())), content });
        changed.insert(name.into(), Some(file.clone()));
        Ok(Some(file))
    }
}

impl Disk for Overlay {
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = Arc::<File>::default();
        self.changed.lock().insert(name.into(), Some(file.clone()));
        Ok(Arc::new(Handle { file, below: None }))
    }

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        let Some(file) = self.file(name)? else { return Ok(None) };
        let below = file.below.as_ref().map(|(disk, name)| disk.open(name)).transpose()?.flatten();
        Ok(Some(Arc::new(Handle { file, below })))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut exists = BTreeMap::from_iter(self.below.list()?.into_iter().map(|name| (name, true)));
        exists.extend(self.changed.lock().iter().map(|(name, file)| (name.clone(), file.is_some())));
        Ok(exists.into_iter().filter_map(|(name, exists)| exists.then_some(name)).collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let file = self.file(from)?.ok_or(io::ErrorKind::NotFound)?;
        self.changed.lock().extend([(from.into(), None), (to.into(), Some(file))]);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.changed.lock().insert(name.into(), None);
        Ok(())
    }

    fn sync_dir(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Handle {
    fn read_below(&self, inherited: u64, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let (held, rest) =
            into.split_at_mut(inherited.saturating_sub(offset).min(into.len() as u64) as usize);
        rest.fill(0);
        self.below.as_ref().map_or(Ok(()), |below| below.read_at(offset, held))
    }
}

/// Copies the bytes that two parts of a file have in common. Each part is given with its offset.
fn copy_overlap((from, source): (u64, &[u8]), (to, target): (u64, &mut [u8])) {
    let (source, target) =
        (&source[to.saturating_sub(from) as usize..], &mut target[from.saturating_sub(to) as usize..]);
    let length = source.len().min(target.len());
    target[..length].copy_from_slice(&source[..length]);
}

impl DiskFile for Handle {
    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let content = self.file.content.read();
        self.read_below(content.inherited, offset, into)?;
        for (&start, sector) in
            content.sectors.range(offset - offset % SECTOR_BYTES..offset + into.len() as u64)
        {
            copy_overlap((start, sector), (offset, into));
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let Content { size, inherited, sectors } = &mut *self.file.content.write();
        let end = offset + bytes.len() as u64;
        for start in (offset - offset % SECTOR_BYTES..end).step_by(SECTOR_BYTES as usize) {
            let sector = match sectors.entry(start) {
                Entry::Occupied(sector) => sector.into_mut(),
                Entry::Vacant(place) => {
                    let mut sector = vec![0; SECTOR_BYTES as usize];
                    self.read_below(*inherited, start, &mut sector)?;
                    place.insert(sector)
                }
            };
            copy_overlap((offset, bytes), (start, sector));
        }
        *size = end.max(*size);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.content.read().size)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        let mut content = self.file.content.write();
        (content.size, content.inherited) = (size, size.min(content.inherited));
        for (start, sector) in content.sectors.range_mut(size - size % SECTOR_BYTES..) {
            sector[size.saturating_sub(*start) as usize..].fill(0);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FaultyDisk;

    fn bytes(disk: &dyn Disk, name: &str) -> Vec<u8> {
        let file = disk.open(name).unwrap().unwrap();
        let mut bytes = vec![9; file.size().unwrap() as usize];
        file.read_at(3, &mut bytes).map(|()| bytes).unwrap()
    }

    #[test]
    fn it_reads_as_a_disk_would_and_the_folder_below_stays_as_it_was() {
        let below = FaultyDisk::new(0);
        below.create("old").unwrap().write_at(0, &[1; 10_000]).unwrap();
        let (model, before, overlay) =
            (below.copy(0), bytes(&below, "old"), Overlay::new(Arc::new(below.clone())));
        for disk in [&model as &dyn Disk, &overlay] {
            let file = disk.open("old").unwrap().unwrap();
            file.write_at(4000, &[2; 200]).unwrap();
            file.set_size(4100).unwrap();
            file.write_at(13_000, &[3; 10]).unwrap();
            disk.rename("old", "new").unwrap();
        }
        assert_eq!(
            (overlay.list().unwrap(), bytes(&overlay, "new")),
            (vec!["new".into()], bytes(&model, "new"))
        );
        assert_eq!(bytes(&below, "old"), before);
    }
}
