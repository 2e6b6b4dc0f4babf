//! Reed-Solomon parity, from which a file that no longer changes mends its own rot.
//!
//! The parity is a file or an object of its own, and is optional. The protected file is cut into *stripes* of 1,024 sectors.
//! For each stripe the parity holds:
//!
//! ```text
//! table | recovery shards, one for every 32 sectors and at least two | table again
//! ```
//!
//! A table is a frame with the checksum of each sector and each shard. So rot is located, and any damaged sectors and shards
//! of a stripe can be rebuilt, up to the number of its shards. A file shorter than a sector is in effect kept three times.
//!
//! That is *thin* for a short last stripe. So a second part of the same form follows, with 32 shards, or one for each sector if those
//! are fewer. Earlier releases read and write only the thin part. Their parity gets its second part when it is next checked.
//!
//! A file that is still growing has a [`Growing`] parity of the same form, in which each stripe's table gives the size that the
//! file then had.
//!
//! Parity never harms a good file. A table counts only for the name and the size that it was made for, a rebuilt sector only
//! if it has its checksum, and a file is written to only if its own frames show damage.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use super::frame::{self, Frames};
use super::{Disk, DiskFile, SECTOR_BYTES};
use crate::error::Result;

/// The bytes of one stripe. It is part of the format, as are the next three.
pub const STRIPE_BYTES: u64 = 1024 * SECTOR_BYTES;
/// The most sectors of a stripe that can be mended.
pub const MAX_SHARDS: usize = 32;
const SECTORS_PER_THIN_SHARD: usize = 32;
/// Even a short burst of damage can touch two sectors.
const MIN_SHARDS: usize = 2;
const PREFIX: &str = "parity-";
const GROWING_FILES: [&str; 2] = ["open-parity-0", "open-parity-1"];

/// The hash of the protected file's name, its size, and the checksums of a stripe's sectors and then of its shards.
type Table = (u64, u64, Vec<u64>);

/// The name of a file's parity. It has no extension, so that nothing takes it for an index.
pub fn name_for(protected: &str) -> String {
    format!("{PREFIX}{}", protected.replace('.', "-"))
}

/// The name of the segment or checkpoint whose parity has this name. Any other name gives `None`.
pub fn protected_by(name: &str) -> Option<&str> {
    name.strip_prefix(PREFIX)
}

/// The parity of one file.
pub struct Parity {
    file: Arc<dyn DiskFile>,
    /// The hash of the protected file's name, and its size.
    name: u64,
    size: u64,
}

/// The layout of one stripe.
#[derive(Clone)]
struct Stripe {
    /// Where it lies in the protected file.
    bytes: Range<u64>,
    /// The size of each sector and shard. The last sector is padded with zeros.
    unit: usize,
    sectors: usize,
    shards: usize,
}

impl Stripe {
    fn new(nth: u64, size: u64) -> Self {
        let bytes = nth * STRIPE_BYTES..size.min((nth + 1) * STRIPE_BYTES);
        let length = (bytes.end - bytes.start) as usize;
        let unit = length.next_multiple_of(2).min(SECTOR_BYTES as usize);
        let sectors = length.div_ceil(unit);
        Self { bytes, unit, sectors, shards: sectors.clamp(MIN_SHARDS, MAX_SHARDS) }
    }

    /// The same stripe with only the shards of its thin part.
    fn thin(&self) -> Self {
        Self { shards: self.sectors.div_ceil(SECTORS_PER_THIN_SHARD).max(MIN_SHARDS), ..self.clone() }
    }

    /// Whether it has more shards than its thin part, and so lies behind that.
    fn is_second(&self) -> bool {
        self.shards > self.thin().shards
    }

    /// The one or two parts of its parity.
    fn parts(&self) -> impl Iterator<Item = Self> + use<> {
        std::iter::once(self.thin()).chain(self.is_second().then(|| self.clone()))
    }

    fn table_bytes(&self) -> u64 {
        (frame::HEADER_BYTES + size_of::<u32>() + (2 + self.sectors + self.shards) * size_of::<u64>()) as u64
    }

    fn parity_bytes(&self) -> u64 {
        2 * self.table_bytes() + (self.shards * self.unit) as u64
    }

    /// The offsets in the parity of the first table, the shards and the second table.
    fn offsets(&self) -> [u64; 3] {
        let start = self.bytes.start / STRIPE_BYTES * Self::new(0, STRIPE_BYTES).parity_bytes();
        let start = start + if self.is_second() { self.thin().parity_bytes() } else { 0 };
        [start, start + self.table_bytes(), start + self.parity_bytes() - self.table_bytes()]
    }

    /// Reads some of its sectors.
    fn read(&self, file: &dyn DiskFile, sectors: Range<usize>) -> io::Result<Vec<u8>> {
        let start = self.bytes.start + (sectors.start * self.unit) as u64;
        let mut bytes = vec![0; sectors.len() * self.unit];
        let length = bytes.len().min((self.bytes.end - start) as usize);
        file.read_at(start, &mut bytes[..length])?;
        Ok(bytes)
    }

    fn checksums<'a>(&self, units: &'a [u8]) -> impl Iterator<Item = u64> + use<'a> {
        units.chunks(self.unit).map(xxh3_64)
    }
}

/// One stripe of a file, as it was read.
pub struct Sectors {
    stripe: Stripe,
    bytes: Vec<u8>,
}

impl Sectors {
    /// The first stripe of a file that has these bytes, which must be some.
    pub fn first_of(file: &[u8]) -> Self {
        let stripe = Stripe::new(0, file.len() as u64);
        let mut bytes = file[..stripe.bytes.end as usize].to_vec();
        bytes.resize(stripe.sectors * stripe.unit, 0);
        Self { stripe, bytes }
    }

    /// Reads the `nth` stripe of a file, which must have one.
    pub fn read(file: &dyn DiskFile, nth: u64) -> io::Result<Self> {
        Self::read_within(file, nth, file.size()?)
    }

    /// The same, as if the file ended at this size.
    pub fn read_within(file: &dyn DiskFile, nth: u64, size: u64) -> io::Result<Self> {
        let stripe = Stripe::new(nth, size);
        Ok(Self { bytes: stripe.read(file, 0..stripe.sectors)?, stripe })
    }
}

impl Parity {
    /// Takes `file` for the parity of the file that has this name and size. It reads nothing.
    pub fn new(file: Arc<dyn DiskFile>, protected: &str, size: u64) -> Self {
        Self { file, name: xxh3_64(protected.as_bytes()), size }
    }

    /// Opens a file of a folder together with its parity. Gives `None` if either is missing.
    pub fn open(disk: &dyn Disk, protected: &str) -> Result<Option<(Arc<dyn DiskFile>, Self)>> {
        let Some(parity) = disk.open(&name_for(protected))? else { return Ok(None) };
        let Some(file) = disk.open(protected)? else { return Ok(None) };
        let size = file.size()?;
        Ok(Some((file, Self::new(parity, protected, size))))
    }

    /// The size of the parity of a file of this size.
    pub fn size_for(size: u64) -> u64 {
        let last = size.checked_sub(1).map(|last| Stripe::new(last / STRIPE_BYTES, size));
        last.map_or(0, |last| last.offsets()[0] + last.parity_bytes())
    }

    /// How many stripes the protected file has.
    pub fn stripes(&self) -> u64 {
        self.size.div_ceil(STRIPE_BYTES)
    }

    /// Writes the parity of one stripe, without syncing.
    pub fn write(&self, Sectors { stripe, bytes }: &Sectors) -> Result<()> {
        stripe.parts().try_for_each(|part| self.write_part(&part, bytes))
    }

    fn write_part(&self, stripe: &Stripe, bytes: &[u8]) -> Result<()> {
        let shards = reed_solomon_simd::encode(stripe.sectors, stripe.shards, bytes.chunks(stripe.unit));
        let shards = shards.expect("the library supports every stripe's shape").concat();
        let table: Table =
            (self.name, self.size, stripe.checksums(bytes).chain(stripe.checksums(&shards)).collect());
        let [first, middle, second] = stripe.offsets();
        self.file.write_at(middle, &shards)?;
        [first, second].into_iter().try_for_each(|offset| {
            let mut frames = Frames::at(offset);
            frames.push(&table);
            frames.write(&*self.file)
        })
    }

    /// Writes the parity of a whole file, without syncing.
    pub fn write_all(&self, protected: &dyn DiskFile) -> Result<()> {
        (0..self.stripes()).try_for_each(|nth| self.write(&Sectors::read(protected, nth)?))
    }

    /// Makes the parity durable.
    pub fn sync(&self) -> Result<()> {
        Ok(self.file.sync()?)
    }

    /// Whether the parity of a stripe is intact, and was made of these very bytes.
    pub fn matches(&self, Sectors { stripe, bytes }: &Sectors) -> Result<bool> {
        let of_sectors = Vec::from_iter(stripe.checksums(bytes));
        for part in stripe.parts() {
            if !self.intact_checksums(&part)?.is_some_and(|all| all.starts_with(&of_sectors)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether no table or shard has rotted. It does not read the protected file.
    pub fn is_intact(&self) -> Result<bool> {
        for nth in 0..self.stripes() {
            for part in self.stored_stripe(nth)?.parts() {
                if self.intact_checksums(&part)?.is_none() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Whether its last stripe has fewer shards than it would be given now. No other can.
    pub fn is_thin(&self) -> Result<bool> {
        let Some(last) = self.stripes().checked_sub(1) else { return Ok(false) };
        Ok(self.stored_stripe(last)?.shards < Stripe::new(last, self.size).shards)
    }

    /// A stripe, as the strongest part of its parity that has a table lays it out.
    fn stored_stripe(&self, nth: u64) -> Result<Stripe> {
        let stripe = Stripe::new(nth, self.size);
        let thin = stripe.thin();
        let is_thin = thin.shards < stripe.shards
            && self.checksums(&stripe)?.is_none()
            && self.checksums(&thin)?.is_some();
        Ok(if is_thin { thin } else { stripe })
    }

    /// A stripe's checksums, if both its tables and all its shards are intact.
    fn intact_checksums(&self, stripe: &Stripe) -> Result<Option<Vec<u64>>> {
        let [first, _, second] = stripe.offsets();
        let Some(checksums) = self.table(stripe, first)? else { return Ok(None) };
        let is_intact = self.table(stripe, second)?.as_ref() == Some(&checksums)
            && stripe.checksums(&self.shards(stripe)?).eq(checksums[stripe.sectors..].iter().copied());
        Ok(is_intact.then_some(checksums))
    }

    /// A stripe's checksums, from either table.
    fn checksums(&self, stripe: &Stripe) -> Result<Option<Vec<u64>>> {
        let [first, _, second] = stripe.offsets();
        self.table(stripe, first)?.map_or_else(|| self.table(stripe, second), |found| Ok(Some(found)))
    }

    fn table(&self, stripe: &Stripe, offset: u64) -> Result<Option<Vec<u64>>> {
        let is_ours = |(name, size, checksums): &Table| {
            (*name, *size, checksums.len()) == (self.name, self.size, stripe.sectors + stripe.shards)
        };
        Ok(frame::load(&*self.file, offset)?.filter(is_ours).map(|(.., checksums)| checksums))
    }

    fn shards(&self, stripe: &Stripe) -> Result<Vec<u8>> {
        let mut shards = vec![0; stripe.shards * stripe.unit];
        self.file.read_at(stripe.offsets()[1], &mut shards)?;
        Ok(shards)
    }

    /// The true bytes of a stripe's damaged sectors, each with its offset in the file. It gives none if too many are damaged.
    fn rebuild(&self, protected: &dyn DiskFile, stripe: &Stripe) -> Result<Vec<(u64, Vec<u8>)>> {
        let Some(checksums) = self.checksums(stripe)? else { return Ok(Vec::new()) };
        let (of_sectors, of_shards) = checksums.split_at(stripe.sectors);
        let (sectors, shards) = (stripe.read(protected, 0..stripe.sectors)?, self.shards(stripe)?);
        let intact = [(&sectors, of_sectors), (&shards, of_shards)].map(|(units, checksums)| {
            units.chunks(stripe.unit).enumerate().filter(|&(nth, unit)| xxh3_64(unit) == checksums[nth])
        });
        let [sectors, shards] = intact;
        let rebuilt = reed_solomon_simd::decode(stripe.sectors, stripe.shards, sectors, shards);
        let mut found = Vec::new();
        for (nth, mut sector) in rebuilt.into_iter().flatten() {
            if xxh3_64(&sector) == of_sectors[nth] {
                let offset = stripe.bytes.start + (nth * stripe.unit) as u64;
                sector.truncate((stripe.bytes.end - offset) as usize);
                found.push((offset, sector));
            }
        }
        found.sort();
        Ok(found)
    }

    /// The protected file as the parity would mend it. Nothing is written, and what cannot be mended is read as it is.
    pub fn mended(self, protected: Arc<dyn DiskFile>) -> Mended {
        Mended { protected, parity: self }
    }
}

/// The parity of the one file of a folder that is growing. It is written to two files in turn, so that a crash spoils at most the
/// newer. The next file to grow takes them over.
#[derive(Default)]
pub struct Growing {
    turn: usize,
}

impl Growing {
    /// Durably protects a stripe of the named file, as far as these sectors reach.
    pub fn write(&mut self, disk: &dyn Disk, protected: &str, sectors: &Sectors) -> Result<()> {
        self.turn = 1 - self.turn;
        let file = super::open_or_create(disk, GROWING_FILES[self.turn])?;
        let parity = Parity::new(file, protected, sectors.stripe.bytes.end);
        parity.write(sectors)?;
        parity.sync()
    }

    /// Whether a frame is damaged in the part of a file that was protected. That had been synced, so it is no torn tail, even if no
    /// later frame is left to say so.
    pub fn shows_damage(disk: &dyn Disk, protected: &str) -> Result<bool> {
        let Some(file) = disk.open(protected)? else { return Ok(false) };
        match Self::of(disk, protected, file.size()?)?.iter().map(|parity| parity.size).max() {
            Some(covered) => Ok(frame::intact_length(&*file)? < covered),
            None => Ok(false),
        }
    }

    /// Whether a file has become shorter than the part of it that was protected.
    pub fn shows_cut(disk: &dyn Disk, protected: &str) -> Result<bool> {
        let parities = Self::of(disk, protected, u64::MAX)?;
        let size = super::existing(disk, protected)?.size()?;
        Ok(parities.iter().any(|parity| parity.size > size))
    }

    /// Durably gives such a file its end back, as far as its parity allows. It is only for a file that has no successor, since
    /// a log that has gone on without that end may have put other entries in its place. Says whether the file is still short.
    pub fn restore_end(disk: &dyn Disk, protected: &str) -> Result<bool> {
        let (mut parities, file) = (Self::of(disk, protected, u64::MAX)?, super::existing(disk, protected)?);
        parities.sort_by_key(|parity| parity.size);
        for parity in &parities {
            let nth = parity.stripes() - 1;
            if !Stripe::new(nth, parity.size).bytes.contains(&file.size()?) {
                continue;
            }
            let sectors = parity.rebuild(&*file, &parity.stored_stripe(nth)?)?;
            // If only zeros were cut off, there is no sector to rebuild.
            if !sectors.is_empty() || parity.matches(&Sectors::read_within(&*file, nth, parity.size)?)? {
                sectors.iter().try_for_each(|(offset, sector)| file.write_at(*offset, sector))?;
                file.set_size(parity.size)?;
                file.sync()?;
                tracing::warn!(
                    "{protected} was cut short, and was lengthened from its parity; check the disk"
                );
            }
        }
        Ok(parities.last().map_or(0, |parity| parity.size) > file.size()?)
    }

    /// The parities that were made of a file while it grew to this size. Each counts for its last stripe only.
    fn of(disk: &dyn Disk, protected: &str, size: u64) -> Result<Vec<Parity>> {
        let mut found = Vec::new();
        for name in GROWING_FILES {
            let Some(file) = disk.open(name)? else { continue };
            let stored = file.size()?.div_ceil(Parity::size_for(STRIPE_BYTES));
            for nth in 0..size.div_ceil(STRIPE_BYTES).min(stored) {
                let stripe = Stripe::new(nth, size).thin();
                let Some((name, end, _)) = frame::load::<Table>(&*file, stripe.offsets()[0])? else {
                    continue;
                };
                let parity = Parity::new(file.clone(), protected, end);
                if name == parity.name && stripe.bytes.start < end && end <= stripe.bytes.end {
                    found.push(parity);
                }
            }
        }
        Ok(found)
    }
}

/// Mends a damaged file of frames in place, durably, as far as its parity allows. Says whether it changed anything.
///
/// It overwrites only sectors that are already wrong, so a crash leaves the file no worse than it was.
pub fn mend(disk: &dyn Disk, name: &str) -> Result<bool> {
    let Some(file) = disk.open(name)? else { return Ok(false) };
    let (parities, is_closed) = match Parity::open(disk, name)? {
        Some((_, parity)) => (vec![parity], true),
        None => (Growing::of(disk, name, file.size()?)?, false),
    };
    if parities.is_empty() || frame::is_whole(&*file)? {
        return Ok(false);
    }
    let mut sectors = 0;
    for parity in parities {
        for nth in if is_closed { 0 } else { parity.stripes() - 1 }..parity.stripes() {
            for (offset, sector) in parity.rebuild(&*file, &parity.stored_stripe(nth)?)? {
                file.write_at(offset, &sector)?;
                sectors += 1;
            }
        }
    }
    if sectors > 0 {
        file.sync()?;
        tracing::warn!(sectors, "{name} had rotted, and was mended from its parity; check the disk");
    }
    Ok(sectors > 0)
}

/// Reads from a file of frames. If that finds damage, it [mends](mend) the file and reads once more.
pub fn read_or_mend<T>(
    disk: &dyn Disk,
    name: &str,
    read: impl Fn() -> Result<Option<T>>,
) -> Result<Option<T>> {
    match read()? {
        None => {
            // If this finds nothing to mend, another thread may just have done it.
            mend(disk, name)?;
            read()
        }
        found => Ok(found),
    }
}

/// A file as its parity would mend it.
pub struct Mended {
    protected: Arc<dyn DiskFile>,
    parity: Parity,
}

impl Mended {
    /// Reads within one stripe. It reads the rest of the stripe only if one of these sectors is damaged.
    fn read_in(&self, stripe: &Stripe, offset: u64, into: &mut [u8]) -> Result<bool> {
        let within = (offset - stripe.bytes.start) as usize;
        let wanted = within / stripe.unit..(within + into.len()).div_ceil(stripe.unit);
        let mut bytes = stripe.read(&*self.protected, wanted.clone())?;
        let checksums = self.parity.checksums(stripe)?;
        let is_sound = |bytes: &[u8]| {
            checksums
                .as_ref()
                .is_some_and(|all| stripe.checksums(bytes).eq(all[wanted.clone()].iter().copied()))
        };
        if checksums.is_some() && !is_sound(&bytes) {
            for (at, sector) in self.parity.rebuild(&*self.protected, stripe)? {
                let nth = (at - stripe.bytes.start) as usize / stripe.unit;
                if wanted.contains(&nth) {
                    bytes[(nth - wanted.start) * stripe.unit..][..sector.len()].copy_from_slice(&sector);
                }
            }
        }
        into.copy_from_slice(&bytes[within % stripe.unit..][..into.len()]);
        Ok(is_sound(&bytes))
    }

    /// Reads, and says whether all that it gives has the checksums that the parity expects.
    pub fn read_checked(&self, mut offset: u64, mut into: &mut [u8]) -> io::Result<bool> {
        let mut is_sound = true;
        while !into.is_empty() && offset < self.parity.size {
            let stripe = self.parity.stored_stripe(offset / STRIPE_BYTES).map_err(io::Error::other)?;
            let (part, rest) = into.split_at_mut(into.len().min((stripe.bytes.end - offset) as usize));
            is_sound &= self.read_in(&stripe, offset, part).map_err(io::Error::other)?;
            (offset, into) = (offset + part.len() as u64, rest);
        }
        into.fill(0);
        Ok(is_sound)
    }
}

impl DiskFile for Mended {
    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.read_checked(offset, into).map(drop)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.parity.size)
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn set_size(&self, _: u64) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FaultyDisk;

    const PARITY: &str = "parity-file";

    fn contents(file: &dyn DiskFile) -> Vec<u8> {
        let mut bytes = vec![0; file.size().unwrap() as usize];
        // Reads begin and end inside sectors.
        (0..)
            .step_by(70_001)
            .zip(bytes.chunks_mut(70_001))
            .for_each(|(at, part)| file.read_at(at, part).unwrap());
        bytes
    }

    fn file_on(disk: &FaultyDisk) -> Vec<u8> {
        contents(&*disk.open("file").unwrap().unwrap())
    }

    /// A disk with a file of one frame of this size, and its parity.
    fn protected(size: u64, seed: u8) -> FaultyDisk {
        let (disk, mut frames) = (FaultyDisk::new(0), Frames::at(0));
        let mut body = vec![0; size as usize - frame::HEADER_BYTES - size_of::<u32>()];
        blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut body);
        frames.push(&body);
        let file = disk.create("file").unwrap();
        frames.write(&*file).unwrap();
        let parity = disk.create(PARITY).unwrap();
        Parity::new(parity.clone(), "file", size).write_all(&*file).unwrap();
        assert_eq!(parity.size().unwrap(), Parity::size_for(size));
        disk.copy(0)
    }

    #[test]
    fn rot_at_both_ends_of_a_file_of_any_size_is_read_through_and_mended() {
        for size in [40, 41, 4095, 4096, 4097, 200_001, STRIPE_BYTES, STRIPE_BYTES + 1, STRIPE_BYTES + 9000] {
            let disk = protected(size, 0);
            let sound = file_on(&disk);
            assert!(disk.corrupt("file", 0) && disk.corrupt("file", size - 1));
            let (file, parity) = Parity::open(&disk, "file").unwrap().unwrap();
            assert!(contents(&parity.mended(file)) == sound && file_on(&disk) != sound, "{size}");
            assert!(mend(&disk, "file").unwrap() && file_on(&disk.synced_copy()) == sound, "{size}");
        }
    }

    #[test]
    fn a_stripe_survives_32_bad_sectors_for_under_four_percent_and_is_left_alone_with_33() {
        assert!(Parity::size_for(64 << 20) * 1000 / (64 << 20) == 35);
        let start = protected(STRIPE_BYTES, 0);
        for (bad, is_mended) in [(32, true), (33, false)] {
            let disk = start.copy(0);
            (0..bad).for_each(|nth| assert!(disk.corrupt("file", nth * 31 * SECTOR_BYTES + nth)));
            let rotten = file_on(&disk);
            assert_eq!(mend(&disk, "file").unwrap(), is_mended);
            assert!(file_on(&disk) == if is_mended { file_on(&start) } else { rotten });
        }
    }

    /// Stored parity would mend nothing if a new version of the library coded differently.
    #[test]
    fn the_code_is_pinned() {
        let (disk, bytes) = (FaultyDisk::new(0), Vec::from_iter((0..300_001u32).map(|n| (n % 251) as u8)));
        let stripe = Stripe::new(0, 300_001);
        let digests = [stripe.thin(), stripe].map(|stripe| {
            let parity = Parity::new(disk.create(PARITY).unwrap(), "file", 300_001);
            parity.write(&Sectors::first_of(&bytes)).unwrap();
            let stored = (parity.name, parity.shards(&stripe).unwrap(), parity.checksums(&stripe).unwrap());
            xxh3_64(&borsh::to_vec(&stored).unwrap())
        });
        assert_eq!(digests, [8_886_047_435_833_356_176, 16_998_212_383_347_603_918]);
    }

    #[test]
    fn parity_begins_with_the_very_bytes_that_the_last_release_writes() {
        let disk = protected(97 * SECTOR_BYTES, 0);
        let (sectors, thin) = (Sectors::first_of(&file_on(&disk)), disk.create("thin").unwrap());
        let sectors = Sectors { stripe: sectors.stripe.thin(), ..sectors };
        Parity::new(thin.clone(), "file", 97 * SECTOR_BYTES).write(&sectors).unwrap();
        assert!(contents(&*disk.open(PARITY).unwrap().unwrap()).starts_with(&contents(&*thin)));
    }

    #[test]
    fn a_short_stripe_survives_32_bad_sectors_too() {
        for sectors in [3, 32, 97, 1024 + 40] {
            let disk = protected(sectors * SECTOR_BYTES, 0);
            let sound = file_on(&disk);
            (0..sectors).rev().take(32).for_each(|nth| assert!(disk.corrupt("file", nth * SECTOR_BYTES + 9)));
            assert!(mend(&disk, "file").unwrap() && file_on(&disk) == sound, "{sectors}");
        }
    }

    #[test]
    fn thin_parity_is_intact_and_mends_but_is_due_to_be_written_again() {
        let disk = protected(97 * SECTOR_BYTES, 0);
        let sound = file_on(&disk);
        let (parity, sectors) = (
            Parity::new(disk.create(PARITY).unwrap(), "file", sound.len() as u64),
            Sectors::first_of(&sound),
        );
        parity.write(&Sectors { stripe: sectors.stripe.thin(), ..Sectors::first_of(&sound) }).unwrap();
        assert!(
            parity.is_intact().unwrap() && parity.is_thin().unwrap() && !parity.matches(&sectors).unwrap()
        );
        (0..4).for_each(|nth| assert!(disk.corrupt("file", nth * SECTOR_BYTES)));
        assert!(mend(&disk, "file").unwrap() && file_on(&disk) == sound);
        parity.write(&sectors).unwrap();
        assert!(parity.matches(&sectors).unwrap() && !parity.is_thin().unwrap());
    }

    #[test]
    fn rot_anywhere_in_the_parity_is_found_and_the_rest_of_it_still_mends() {
        let start = protected(20_000, 0);
        for offset in (0..Parity::size_for(20_000)).step_by(29) {
            let disk = start.copy(offset);
            assert!(disk.corrupt(PARITY, offset) && disk.corrupt("file", 9000));
            assert!(!Parity::open(&disk, "file").unwrap().unwrap().1.is_intact().unwrap(), "{offset}");
            assert!(mend(&disk, "file").unwrap() && file_on(&disk) == file_on(&start), "{offset}");
        }
    }

    #[test]
    fn the_parity_of_other_bytes_never_changes_a_good_file() {
        let (disk, other) = (protected(1000, 0), protected(1000, 1));
        crate::Archive::put(&disk, PARITY, &*other.open(PARITY).unwrap().unwrap()).unwrap();
        assert!(!mend(&disk, "file").unwrap() && file_on(&disk) == file_on(&protected(1000, 0)));
    }

    #[test]
    fn a_power_loss_at_any_write_of_a_mending_leaves_a_file_that_can_be_mended() {
        let start = protected(20_000, 0);
        for (writes, seed) in (0..=3).flat_map(|writes| (0..10).map(move |seed| (writes, seed))) {
            let disk = start.copy(seed);
            (4000..4200).for_each(|offset| assert!(disk.corrupt("file", offset)));
            disk.fail_after(writes);
            assert_eq!(mend(&disk, "file").is_ok(), writes == 3);
            disk.lose_power();
            mend(&disk, "file").unwrap();
            assert!(file_on(&disk) == file_on(&start));
        }
    }
}
