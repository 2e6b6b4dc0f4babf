//! The folder that holds the voting keys and the signing record, apart from the data.

use borsh::BorshDeserialize;
use epochal_consensus::{Keyring, Record};
use epochal_protocol::codec;
use zeroize::Zeroizing;

use crate::Disk;
use crate::error::Result;
use crate::slots::Slots;

pub struct SigningFolder {
    keyring: Slots,
    record: Slots,
    /// Counts keyrings. Both files carry it, so that a mismatched pair is noticed.
    generation: u64,
}

impl SigningFolder {
    /// Erases both files unless both are usable: a key that lost its record must never meet another.
    pub fn open(disk: &dyn Disk) -> Result<(Self, Option<(Keyring, Record)>)> {
        let (keyring, keyring_bytes) = Slots::open(disk, "keyring")?;
        let (record, record_bytes) = Slots::open(disk, "record")?;
        let mut folder = Self { keyring, record, generation: 0 };
        let pair = keyring_bytes.as_ref().zip(record_bytes.as_ref());
        let Some((generation, keyring, record)) = pair.and_then(|(keyring, record)| decode(keyring, record))
        else {
            if keyring_bytes.is_some() || record_bytes.is_some() {
                tracing::warn!("the voting keys or their record are unusable; observing until a roll call");
            }
            folder.keyring.erase()?;
            folder.record.erase()?;
            return Ok((folder, None));
        };
        // Finishes whatever a crash cut short, and brings each back to two good copies.
        folder.generation = generation;
        folder.keyring.erase_earlier()?;
        folder.save_keyring(&keyring)?;
        folder.save(None, &record)?;
        Ok((folder, Some((keyring, record))))
    }

    pub fn save(&mut self, keyring: Option<&Keyring>, record: &Record) -> Result<()> {
        if let Some(keyring) = keyring {
            self.generation += 1;
            self.save_keyring(keyring)?;
        }
        self.record.save(&codec::encode(&(self.generation, record)))
    }

    fn save_keyring(&mut self, keyring: &Keyring) -> Result<()> {
        self.keyring.save(&Zeroizing::new([&self.generation.to_le_bytes()[..], &keyring.encode()].concat()))?;
        self.keyring.erase_earlier()
    }
}

fn decode(mut keyring: &[u8], record: &[u8]) -> Option<(u64, Keyring, Record)> {
    let generation = u64::deserialize(&mut keyring).ok()?;
    let (recorded, record): (u64, Record) = codec::decode(record).ok()?;
    // The keyring is saved first, so a crash may leave it one ahead.
    let matched = generation.checked_sub(recorded)? <= 1;
    matched.then_some((generation, Keyring::decode(keyring).ok()?, record))
}
