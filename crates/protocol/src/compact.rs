//! The compact encoding of a list of requests, in which they are forwarded, proposed and stored.
//!
//! Each key appears once, and a request's body is written as its difference from an earlier body. Numbers that are
//! small or that change little therefore take a byte or two, whatever the layout of the body. Decoding gives back the
//! very bytes that were signed, so clients know nothing of this encoding. `docs/reference/formats.md` defines it.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::codec::Malformed;
use crate::limits::{MAX_EXPANSION, MAX_PAYLOAD_BYTES, MAX_REQUEST_BYTES};
use crate::{PublicKey, Signature};

const KEY: usize = size_of::<PublicKey>();
const SIGNATURE: usize = size_of::<Signature>();

/// What a request counts for against [`MAX_PAYLOAD_BYTES`]. Its compact form is never longer.
pub(crate) fn weight(request_len: usize) -> usize {
    request_len + 4
}

/// Requests as they were signed, end to end in one buffer. They have not been checked to be well formed.
#[derive(Debug, Default)]
pub struct Expanded {
    /// The buffer.
    pub bytes: Bytes,
    /// Where each request lies in it.
    pub ranges: Vec<Range<usize>>,
}

/// Encodes requests, each given as its key, body and signature end to end.
pub(crate) fn encode<'a>(requests: impl Iterator<Item = &'a [u8]>, capacity: usize) -> Vec<u8> {
    let (mut out, mut delta) = (Vec::with_capacity(capacity), Vec::new());
    // Each key's number, and its latest body.
    let mut signers = BTreeMap::<&[u8; KEY], (usize, &[u8])>::new();
    let (mut previous, mut expanded_len): (&[u8], _) = (&[], 0);
    for request in requests {
        let (key, rest) = request.split_first_chunk().expect("a request begins with a key");
        let (body, signature) = rest.split_at(rest.len() - SIGNATURE);
        let base = match signers.get_mut(key) {
            Some((number, latest)) => {
                write_varint(&mut out, *number);
                std::mem::replace(latest, body)
            }
            None => {
                write_varint(&mut out, 0);
                out.extend_from_slice(key);
                signers.insert(key, (signers.len() + 1, body));
                previous
            }
        };
        write_delta(&mut delta, body, base);
        expanded_len += request.len();
        let may_shrink = expanded_len <= MAX_EXPANSION * (out.len() + delta.len() + SIGNATURE);
        let is_delta = may_shrink && delta.len() < body.len();
        write_varint(&mut out, 2 * body.len() + usize::from(is_delta));
        out.extend_from_slice(if is_delta { &delta } else { body });
        out.extend_from_slice(signature);
        previous = body;
    }
    out
}

/// Decodes a list of requests. It fails before it has written more than [`MAX_PAYLOAD_BYTES`], or more than
/// [`MAX_EXPANSION`] times its input.
pub fn expand(input: &[u8]) -> Result<Expanded, Malformed> {
    let mut out = Vec::with_capacity((input.len() * 7 / 4).min(MAX_PAYLOAD_BYTES));
    let mut ranges = Vec::<Range<usize>>::new();
    for_each_item(input, |item| {
        let base = item.base.map_or(0..0, |base| body_of(&ranges[base as usize]));
        ranges.push(item.write(input, &mut out, |out| copy_base(out, base, item.body_len)));
    })?;
    out.shrink_to_fit();
    Ok(Expanded { bytes: out.into(), ranges })
}

/// A list whose requests are expanded only as they are asked for. A receipt needs a few dozen of a block's thousands.
#[derive(Default)]
pub struct Skimmed {
    input: Bytes,
    items: Vec<Item>,
    parts: Vec<OnceCell<Expanded>>,
}

impl Skimmed {
    /// So many neighbours are expanded together.
    const PART: usize = 32;

    /// Finds where each request lies. It refuses just what [`expand`] does.
    pub fn new(input: Bytes) -> Result<Self, Malformed> {
        let mut items = Vec::with_capacity(input.len().min(MAX_PAYLOAD_BYTES) / SIGNATURE);
        for_each_item(&input, |item| items.push(item))?;
        Ok(Self { input, parts: items.chunks(Self::PART).map(|_| OnceCell::new()).collect(), items })
    }

    /// How many requests it has.
    pub fn count(&self) -> usize {
        self.items.len()
    }

    /// One of them, as it was signed.
    pub fn request(&self, nth: usize) -> Bytes {
        let part = self.parts[nth / Self::PART].get_or_init(|| self.expand_part(nth - nth % Self::PART));
        part.bytes.slice(part.ranges[nth % Self::PART].clone())
    }

    fn expand_part(&self, first: usize) -> Expanded {
        let items = &self.items[first..self.items.len().min(first + Self::PART)];
        let mut out =
            Vec::with_capacity(items.iter().map(|item| KEY + item.body_len as usize + SIGNATURE).sum());
        let mut ranges = Vec::<Range<usize>>::with_capacity(items.len());
        for item in items {
            let write_base = |out: &mut Vec<u8>| match item.base.map(|base| base as usize) {
                Some(base) if base >= first => copy_base(out, body_of(&ranges[base - first]), item.body_len),
                Some(base) => {
                    let start = out.len();
                    out.resize(start + item.body_len as usize, 0);
                    self.trace(base, &mut out[start..]);
                }
                None => {}
            };
            ranges.push(item.write(&self.input, &mut out, write_base));
        }
        Expanded { bytes: out.into(), ranges }
    }

    /// Fills `body`, which is zeros, with as much of a request's body as fits. It goes back from base to base, and takes each
    /// byte from the latest that has it. Most have none that is still sought, and cost only a look at their bitmap.
    fn trace(&self, nth: usize, body: &mut [u8]) {
        let mut sought = Vec::from_iter(body.chunks(64).map(|chunk| lowest_bits(chunk.len())));
        let mut next = Some(nth);
        while let Some(nth) = next {
            let item = &self.items[nth];
            let (len, written) = (item.body_len as usize, &self.input[item.body as usize..]);
            let whole = match self.parts[nth / Self::PART].get() {
                Some(part) => Some(&part.bytes[body_of(&part.ranges[nth % Self::PART])]),
                None => (!item.is_delta).then_some(written),
            };
            let mut changes = len.div_ceil(8);
            for (word, sought) in sought.iter_mut().enumerate() {
                // A base goes on with zeros.
                *sought &= lowest_bits(len.saturating_sub(64 * word));
                let present = if whole.is_some() { u64::MAX } else { bitmap_word(written, len, word) };
                let mut found = *sought & present;
                *sought ^= found;
                while found != 0 {
                    let bit = found.trailing_zeros() as usize;
                    body[64 * word + bit] = match whole {
                        Some(whole) => whole[64 * word + bit],
                        None => written[changes + (present & lowest_bits(bit)).count_ones() as usize],
                    };
                    found &= found - 1;
                }
                changes += present.count_ones() as usize;
            }
            next = if whole.is_some() { None } else { item.base.map(|base| base as usize) };
        }
    }
}

/// Where the pieces of one request lie in an encoded list.
struct Item {
    key: u32,
    /// The body, or its delta.
    body: u32,
    signature: u32,
    body_len: u32,
    is_delta: bool,
    /// The number of the request from whose body a delta starts.
    base: Option<u32>,
}

impl Item {
    /// Appends the request, and returns where it lies. For a delta, `write_base` must append as much of the base as fits.
    #[inline]
    fn write(&self, input: &[u8], out: &mut Vec<u8>, write_base: impl FnOnce(&mut Vec<u8>)) -> Range<usize> {
        let (start, written) = (out.len(), &input[self.body as usize..]);
        out.extend_from_slice(&input[self.key as usize..][..KEY]);
        if self.is_delta {
            write_base(out);
            out.resize(start + KEY + self.body_len as usize, 0);
            apply_delta(written, &mut out[start + KEY..]);
        } else {
            out.extend_from_slice(&written[..self.body_len as usize]);
        }
        out.extend_from_slice(&input[self.signature as usize..][..SIGNATURE]);
        start..out.len()
    }
}

/// Checks each request of an encoded list, and then visits it.
#[inline]
fn for_each_item(input: &[u8], mut visit: impl FnMut(Item)) -> Result<(), Malformed> {
    let (mut rest, mut count, mut expanded_len, mut total_weight) = (input, 0u32, 0, 0);
    // The bound on the weight ends a list long before this could overflow.
    let offset = |rest: &[u8]| (input.len() - rest.len()) as u32;
    // Where each key lies, and the number of its latest request.
    let mut signers = Vec::<(u32, u32)>::new();
    while !rest.is_empty() {
        let (key, base) = match read_varint(&mut rest, signers.len())?.checked_sub(1) {
            Some(signer) => (signers[signer].0, Some(std::mem::replace(&mut signers[signer].1, count))),
            None => {
                let key = offset(rest);
                take(&mut rest, KEY)?;
                signers.push((key, count));
                (key, count.checked_sub(1))
            }
        };
        let form = read_varint(&mut rest, 2 * MAX_REQUEST_BYTES)?;
        let (body, body_len, is_delta) = (offset(rest), form / 2, form % 2 == 1);
        expanded_len += KEY + body_len + SIGNATURE;
        total_weight += weight(KEY + body_len + SIGNATURE);
        if expanded_len > MAX_EXPANSION * input.len() || total_weight > MAX_PAYLOAD_BYTES {
            return Err(Malformed("a payload expands to too many bytes".into()));
        }
        let written_len = if is_delta { delta_len(rest, body_len)? } else { body_len };
        take(&mut rest, written_len)?;
        let signature = offset(rest);
        take(&mut rest, SIGNATURE)?;
        visit(Item { key, body, signature, body_len: body_len as u32, is_delta, base });
        count += 1;
    }
    Ok(())
}

fn body_of(request: &Range<usize>) -> Range<usize> {
    request.start + KEY..request.end - SIGNATURE
}

fn copy_base(out: &mut Vec<u8>, base: Range<usize>, most: u32) {
    out.extend_from_within(base.start..base.end.min(base.start + most as usize));
}

/// Replaces `delta` with a bitmap of the bytes in which `body` differs from `base`, followed by those bytes. The base
/// is taken to go on with zeros.
fn write_delta(delta: &mut Vec<u8>, body: &[u8], base: &[u8]) {
    let mut len = body.len().div_ceil(8);
    delta.clear();
    delta.resize(len + body.len(), 0);
    for (nth, group) in body.chunks(8).enumerate() {
        let mut bits = 0;
        for (bit, &byte) in group.iter().enumerate() {
            // Every byte is written, and kept only if it differs, since a branch here would be unpredictable.
            let differs = byte != base.get(8 * nth + bit).copied().unwrap_or(0);
            delta[len] = byte;
            len += usize::from(differs);
            bits |= u8::from(differs) << bit;
        }
        delta[nth] = bits;
    }
    delta.truncate(len);
}

/// The length of the delta with which `input` begins.
#[inline]
fn delta_len(input: &[u8], body_len: usize) -> Result<usize, Malformed> {
    let bitmap_len = body_len.div_ceil(8);
    take(&mut { input }, bitmap_len + SIGNATURE)?;
    if !body_len.is_multiple_of(8) && input[bitmap_len - 1] >> (body_len % 8) != 0 {
        return Err(Malformed("a delta reaches beyond its body".into()));
    }
    let words = (0..body_len.div_ceil(64)).map(|word| bitmap_word(input, body_len, word));
    Ok(bitmap_len + words.map(|bits| bits.count_ones() as usize).sum::<usize>())
}

/// The `word`-th 64 bits of a delta's bitmap. A signature follows the delta, so eight bytes can always be read.
#[inline]
fn bitmap_word(delta: &[u8], body_len: usize, word: usize) -> u64 {
    match body_len.saturating_sub(64 * word) {
        0 => 0,
        bits => u64::from_le_bytes(delta.as_chunks().0[word]) & lowest_bits(bits),
    }
}

fn lowest_bits(count: usize) -> u64 {
    if count < 64 { (1 << count) - 1 } else { u64::MAX }
}

/// Changes `body`, which holds the base, as a delta says. Its [length](delta_len) must have been checked.
#[inline]
fn apply_delta(delta: &[u8], body: &mut [u8]) {
    let len = body.len();
    let mut changes = delta[len.div_ceil(8)..].iter();
    for (word, chunk) in body.chunks_mut(64).enumerate() {
        let mut bits = bitmap_word(delta, len, word);
        while bits != 0
            && let Some(&byte) = changes.next()
        {
            chunk[bits.trailing_zeros() as usize] = byte;
            bits &= bits - 1;
        }
    }
}

fn take<'a>(input: &mut &'a [u8], len: usize) -> Result<&'a [u8], Malformed> {
    input.split_off(..len).ok_or_else(|| Malformed("a request is cut short".into()))
}

fn write_varint(out: &mut Vec<u8>, number: usize) {
    leb128::write::unsigned(out, number as u64).expect("encoding into memory cannot fail");
}

#[inline]
fn read_varint(input: &mut &[u8], most: usize) -> Result<usize, Malformed> {
    let number = match **input {
        [byte @ ..0x80, ..] => take(input, 1).map(|_| u64::from(byte)).ok(),
        _ => leb128::read::unsigned(input).ok(),
    };
    match number {
        Some(number) if number <= most as u64 => Ok(number as usize),
        _ => Err(Malformed("a key's number or a body's length is out of range".into())),
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn request(key: u8, body: &[u8]) -> Vec<u8> {
        [&[key; KEY][..], body, &[0xee; SIGNATURE]].concat()
    }

    fn encoded(requests: &[Vec<u8>]) -> Vec<u8> {
        encode(requests.iter().map(Vec::as_slice), 0)
    }

    fn decoded(input: &[u8]) -> Result<Vec<Vec<u8>>, Malformed> {
        let Expanded { bytes, ranges } = expand(input)?;
        Ok(ranges.into_iter().map(|range| bytes[range].to_vec()).collect())
    }

    #[test]
    fn the_encoding_is_as_documented() {
        let requests = [
            request(1, &[5, 0, 0, 9]),
            request(2, &[6, 0, 0, 9, 0]),
            request(1, &[5, 0, 7]),
            request(2, &[8]),
        ];
        let signature = &[0xee; SIGNATURE][..];
        let expected = [
            [&[0], &[1; KEY][..], &[9, 0b1001, 5, 9], signature].concat(),
            [&[0], &[2; KEY][..], &[11, 0b0001, 6], signature].concat(),
            [&[1, 7, 0b0100, 7], signature].concat(),
            [&[2, 2, 8], signature].concat(),
        ];
        assert_eq!(encoded(&requests), expected.concat());
    }

    /// A request with a body of `len` zeros, written as a delta however well that compresses.
    fn zeros(len: usize) -> Vec<u8> {
        let mut bytes = vec![0; 1 + KEY];
        write_varint(&mut bytes, 2 * len + 1);
        bytes.resize(bytes.len() + len.div_ceil(8) + SIGNATURE, 0);
        bytes
    }

    #[test]
    fn a_short_payload_cannot_stand_for_a_long_one() {
        assert!(expand(&zeros(100)).is_ok());
        assert!(expand(&zeros(200)).is_err());
        let fitting = MAX_PAYLOAD_BYTES / weight(KEY + 100 + SIGNATURE);
        assert!(expand(&zeros(100).repeat(fitting)).is_ok());
        assert!(expand(&zeros(100).repeat(fitting + 1)).is_err());
    }

    #[test]
    fn a_delta_that_reaches_beyond_its_body_is_refused() {
        let with = |bitmap| [&[0][..], &[1; KEY], &[9, bitmap, 5], &[0xee; SIGNATURE]].concat();
        assert_eq!(decoded(&with(0b1000)), Ok(vec![request(1, &[0, 0, 0, 5])]));
        assert!(expand(&with(0b1_0000)).is_err() && Skimmed::new(with(0b1_0000).into()).is_err());
    }

    #[test]
    fn requests_that_would_compress_too_well_are_written_so_that_they_decode() {
        let requests = vec![request(1, &[0; 40_000]); 3];
        assert_eq!(decoded(&encoded(&requests)), Ok(requests));
    }

    proptest! {
        #[test]
        fn any_requests_come_back_whole_from_no_more_than_their_weight(
            requests in vec((0..4u8, vec(prop_oneof![4 => Just(0), 1 => any::<u8>()], 0..700)), 0..12),
        ) {
            let requests = Vec::from_iter(requests.iter().map(|(key, body)| request(*key, body)));
            let bytes = encoded(&requests);
            prop_assert!(bytes.len() <= requests.iter().map(|request| weight(request.len())).sum());
            prop_assert_eq!(decoded(&bytes), Ok(requests));
        }

        #[test]
        fn a_skimmed_list_gives_the_same_requests_in_whatever_order_they_are_asked_for(
            requests in vec((0..12u8, vec(prop_oneof![12 => Just(7), 1 => Just(0), 1 => any::<u8>()], 0..150)), 1..200),
            asked in vec(any::<prop::sample::Index>(), 1..40),
        ) {
            let requests = Vec::from_iter(requests.iter().map(|(key, body)| request(*key, body)));
            let skimmed = Skimmed::new(encoded(&requests).into()).unwrap();
            prop_assert_eq!(skimmed.count(), requests.len());
            for nth in asked.iter().map(|index| index.index(requests.len())).chain(0..requests.len()) {
                prop_assert_eq!(&skimmed.request(nth), &requests[nth]);
            }
        }

        #[test]
        fn damaged_input_is_refused_or_stays_within_the_bound(at in 0..280usize, byte: u8, len in 0..400usize) {
            let mut bytes = encoded(&[request(1, &[3; 21]), request(2, &[3; 30]), request(1, &[0; 21])]);
            bytes[at] = byte;
            bytes.truncate(len);
            prop_assert!(expand(&bytes).is_err() || expand(&bytes).unwrap().bytes.len() <= MAX_EXPANSION * bytes.len());
        }
    }
}
