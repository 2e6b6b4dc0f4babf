//! What a block did to the state: the new value of each 8-byte word that changed.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use epochal_protocol::state_tree::Record;
use epochal_protocol::{Domain, Hash, Position};

use super::{PAGE_BYTES, PageIndex};

const WORDS_PER_RECORD: u64 = 4;
const WORDS_PER_PAGE: u64 = PAGE_BYTES as u64 / 8;
const MAX_VARINT_BYTES: usize = 10;
const CONTINUATION_BITS: u64 = u64::from_le_bytes([0x80; 8]);

/// A block's changes to the state, which serve as its redo log and are sent in state sync.
///
/// Each changed word, in address order, is encoded as two varints: the number of words skipped, and the new
/// value. The values are absolute, so effects can be applied to a page that already has some or all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Effects(Bytes);

pub(super) struct EffectsWriter {
    bytes: Vec<u8>,
    next_word: u64,
}

impl EffectsWriter {
    pub fn with_room_for(records: usize) -> Self {
        Self { bytes: Vec::with_capacity(24 * records), next_word: 0 }
    }

    /// Addresses must ascend.
    #[inline]
    pub fn note(&mut self, address: u64, old: &Record, new: &Record) {
        let words = old.as_chunks::<8>().0.iter().zip(new.as_chunks::<8>().0);
        for (word, (old, new)) in (address * WORDS_PER_RECORD..).zip(words) {
            if old != new {
                self.push(word, *new);
            }
        }
    }

    /// Adds what another writer has noted, at later addresses.
    pub fn append(&mut self, later: &Self) {
        let mut reader = Reader { rest: &later.bytes, next: 0 };
        // Only its first word is encoded differently here, since only that one skips from address zero.
        if let Some((word, value)) = reader.word() {
            self.push(word, value.to_le_bytes());
            self.bytes.extend_from_slice(reader.rest);
            self.next_word = later.next_word;
        }
    }

    #[inline]
    fn push(&mut self, word: u64, value: [u8; 8]) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; 2 * MAX_VARINT_BYTES]);
        let room = &mut self.bytes[start..];
        let skip = write_varint(room, word - self.next_word);
        let length = skip + write_varint(&mut room[skip..], u64::from_le_bytes(value));
        self.bytes.truncate(start + length);
        self.next_word = word + 1;
    }

    pub fn finish(self) -> Effects {
        // Effects are retained for state sync and accounted by length, so drop the spare capacity.
        Effects(self.bytes.into_boxed_slice().into())
    }
}

impl Effects {
    /// Whether the block changed nothing.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The size of the encoding.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Encodes words as [`Self::words`] gives them. They must strictly ascend.
    pub fn from_words(words: impl IntoIterator<Item = (PageIndex, usize, [u8; 8])>) -> Self {
        let words = words.into_iter();
        let mut writer = EffectsWriter::with_room_for(1 + words.size_hint().0 / 3);
        for (page, offset, value) in words {
            writer.push(page.0 * WORDS_PER_PAGE + offset as u64 / 8, value);
        }
        writer.finish()
    }

    /// Each word's page, byte offset in that page, and new value, ascending.
    #[inline]
    pub fn words(&self) -> impl Iterator<Item = (PageIndex, usize, [u8; 8])> {
        let mut reader = Reader { rest: &self.0, next: 0 };
        std::iter::from_fn(move || reader.word()).map(|(word, value)| {
            (PageIndex(word / WORDS_PER_PAGE), (word % WORDS_PER_PAGE) as usize * 8, value.to_le_bytes())
        })
    }

    /// The running hash of all effects since genesis, after these. Empty effects leave it as it was.
    ///
    /// `after` is the position just before the block's first entry. Because the hash covers it, a syncing node that
    /// follows the chain backwards learns where in the log each block lies without trusting its server.
    pub fn extend_hash(&self, after: Position, running: &Hash) -> Hash {
        if self.is_empty() {
            return *running;
        }
        let mut hasher = blake3::Hasher::new_keyed(Domain::EFFECTS.key());
        // The effects go first, so that they are aligned for the wide path of the hash.
        Hash(hasher.update(&self.0).update(&after.0.to_le_bytes()).update(&running.0).finalize().into())
    }
}

impl BorshDeserialize for Effects {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        let mut words = Reader { rest: &bytes, next: 0 };
        while !words.rest.is_empty() {
            words.word().ok_or_else(|| std::io::Error::other("not the effects of a block"))?;
        }
        Ok(Self(bytes.into()))
    }
}

struct Reader<'a> {
    rest: &'a [u8],
    next: u64,
}

impl Reader<'_> {
    #[inline(always)]
    fn word(&mut self) -> Option<(u64, u64)> {
        let word = self.next.checked_add(self.varint()?)?;
        self.next = word.checked_add(1).filter(|&next| next <= PageIndex::END.0 * WORDS_PER_PAGE)?;
        Some((word, self.varint()?))
    }

    /// Accepts only the shortest form. It undoes the steps of [`write_varint`].
    #[inline(always)]
    fn varint(&mut self) -> Option<u64> {
        if let [byte @ ..0x80, rest @ ..] = self.rest {
            self.rest = rest;
            return Some((*byte).into());
        }
        let bytes =
            self.rest.first_chunk().map_or_else(|| padded(self.rest), |bytes| u128::from_le_bytes(*bytes));
        let (low, ninth, tenth) = (bytes as u64, (bytes >> 64) as u8, (bytes >> 72) as u8);
        let continued = (!low & CONTINUATION_BITS).trailing_zeros() / 8;
        let ninth = if continued == 8 { ninth } else { 0 };
        let length = continued + 1 + u32::from(ninth >> 7);

        let eighths = low & !CONTINUATION_BITS & !u64::MAX.unbounded_shl(8 * length);
        let quarters = eighths & 0x007f_007f_007f_007f | (eighths & 0x7f00_7f00_7f00_7f00) >> 1;
        let halves = quarters & 0x0000_3fff_0000_3fff | (quarters & 0x3fff_0000_3fff_0000) >> 2;
        let value = halves & 0x0fff_ffff | (halves & 0x0fff_ffff_0000_0000) >> 4 | u64::from(ninth) << 56;
        self.rest = self.rest.get(length as usize..)?;
        ((length == varint_length(value)) & ((ninth < 0x80) | (tenth == 1))).then_some(value)
    }
}

/// The last few bytes of the effects, as a little-endian number.
#[cold]
fn padded(bytes: &[u8]) -> u128 {
    bytes.iter().rev().fold(0, |high, &byte| high << 8 | u128::from(byte))
}

#[inline]
fn varint_length(value: u64) -> u32 {
    (value | 1).ilog2() / 7 + 1
}

/// Returns the varint's length, and may overwrite the bytes after it. Lengths are unpredictable, so it has no branch on them.
#[inline]
fn write_varint(room: &mut [u8], value: u64) -> usize {
    let length = varint_length(value);
    // Spread the low 56 bits over eight bytes, by halves, quarters and eighths.
    let halves = value & 0x0fff_ffff | (value & 0x00ff_ffff_f000_0000) << 4;
    let quarters = halves & 0x0000_3fff_0000_3fff | (halves & 0x0fff_c000_0fff_c000) << 2;
    let eighths = quarters & 0x007f_007f_007f_007f | (quarters & 0x3f80_3f80_3f80_3f80) << 1;
    let continued = CONTINUATION_BITS & !u64::MAX.unbounded_shl(8 * (length - 1));
    room[..8].copy_from_slice(&(eighths | continued).to_le_bytes());
    // The top bit is both the ninth byte's continuation bit and the value of the tenth.
    room[8..MAX_VARINT_BYTES].copy_from_slice(&[(value >> 56) as u8, (value >> 63) as u8]);
    length as usize
}

#[cfg(test)]
mod tests {
    use epochal_protocol::codec::{decode, encode};

    use super::*;

    #[test]
    fn only_changed_words_are_kept_and_they_survive_encoding() {
        let mut new = [0; 32];
        new[8..16].fill(0xff);
        let mut writer = EffectsWriter::with_room_for(2);
        writer.note(129, &[0; 32], &new);
        writer.note(130, &new, &new);
        let effects = writer.finish();
        let decoded: Effects = decode(&encode(&effects)).unwrap();
        assert_eq!(decoded.words().collect::<Vec<_>>(), [(PageIndex(1), 40, [0xff; 8])]);
    }

    #[test]
    fn a_value_of_any_width_is_written_in_its_shortest_form() {
        for value in
            (0..64).flat_map(|bits| [1 << bits, (1 << bits) - 1, u64::MAX, 0x9e37_79b9_7f4a_7c15 >> bits])
        {
            let mut room = [0; MAX_VARINT_BYTES];
            let length = write_varint(&mut room, value);
            for bytes in [&room[..length], &room[..]] {
                let mut reader = Reader { rest: bytes, next: 0 };
                assert_eq!((reader.varint(), reader.rest.len()), (Some(value), bytes.len() - length));
            }
        }
    }

    #[test]
    fn only_what_the_writer_would_write_is_read() {
        let edges = [0, 1, 2, 0x7f, 0x80, 0x81, 0xff];
        for (filler, fillers) in [0x80, 0xff].into_iter().flat_map(|filler| (0..11).map(move |n| (filler, n)))
        {
            for ending in edges.into_iter().flat_map(|a| edges.map(|b| [a, b])) {
                let bytes = [vec![filler; fillers], ending.to_vec()].concat();
                let length = bytes.iter().position(|&byte| byte < 0x80).map_or(0, |last| last + 1);
                let plain =
                    bytes[..length].iter().rev().fold(0, |high, &byte| high << 7 | u128::from(byte & 0x7f));
                let is_shortest = length == 1 || (length > 1 && bytes[length - 1] != 0);
                let expected = u64::try_from(plain).ok().filter(|_| is_shortest);
                assert_eq!(Reader { rest: &bytes, next: 0 }.varint(), expected, "{bytes:x?}");
            }
        }
    }

    #[test]
    fn a_cut_padded_or_far_away_word_is_refused() {
        let too_wide = [[1].as_slice(), &[0xff; 9], &[2]].concat();
        let too_far = [[0xff; 7].as_slice(), &[1, 1]].concat();
        for bytes in [vec![1], vec![1, 0x80], vec![0x81, 0, 1], too_wide, too_far] {
            assert!(decode::<Effects>(&encode(&bytes)).is_err(), "{bytes:?}");
        }
    }
}
