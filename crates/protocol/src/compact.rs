//! The compact encoding of a list of requests, in which they are forwarded, proposed and stored.
//!
//! Each key appears once, and a request's body is written as its difference from an earlier body. Numbers that are
//! small or that change little therefore take a byte or two, whatever the layout of the body. Decoding gives back the
//! very bytes that were signed, so clients know nothing of this encoding. `docs/formats.md` defines it.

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
pub fn expand(mut input: &[u8]) -> Result<Expanded, Malformed> {
    let most_bytes = MAX_EXPANSION * input.len();
    let mut out = Vec::with_capacity((input.len() * 7 / 4).min(MAX_PAYLOAD_BYTES));
    let (mut ranges, mut total_weight) = (Vec::<Range<usize>>::new(), 0);
    // Each key's latest request.
    let mut signers = Vec::<Range<usize>>::new();
    while !input.is_empty() {
        let start = out.len();
        let (signer, base) = match read_varint(&mut input, signers.len())?.checked_sub(1) {
            Some(signer) => {
                out.extend_from_within(signers[signer].start..signers[signer].start + KEY);
                (signer, Some(signers[signer].clone()))
            }
            None => {
                out.extend_from_slice(take(&mut input, KEY)?);
                signers.push(0..0);
                (signers.len() - 1, ranges.last().cloned())
            }
        };
        let form = read_varint(&mut input, 2 * MAX_REQUEST_BYTES)?;
        let (body_len, is_delta) = (form / 2, form % 2 == 1);
        let end = start + KEY + body_len + SIGNATURE;
        total_weight += weight(end - start);
        if end > most_bytes || total_weight > MAX_PAYLOAD_BYTES {
            return Err(Malformed("a payload expands to too many bytes".into()));
        }
        if is_delta {
            let base = base.map_or(0..0, |request| request.start + KEY..request.end - SIGNATURE);
            out.extend_from_within(base.start..base.end.min(base.start + body_len));
            out.resize(end - SIGNATURE, 0);
            apply_delta(&mut input, &mut out[start + KEY..])?;
        } else {
            out.extend_from_slice(take(&mut input, body_len)?);
        }
        out.extend_from_slice(take(&mut input, SIGNATURE)?);
        signers[signer] = start..end;
        ranges.push(start..end);
    }
    out.shrink_to_fit();
    Ok(Expanded { bytes: out.into(), ranges })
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

/// Reads a delta, and changes `body`, which holds the base, accordingly.
fn apply_delta(input: &mut &[u8], body: &mut [u8]) -> Result<(), Malformed> {
    let bitmap = take(input, body.len().div_ceil(8))?;
    for (group, mut bits) in body.chunks_mut(8).zip(bitmap.iter().copied()) {
        for &byte in take(input, bits.count_ones() as usize)? {
            let place = group.get_mut(bits.trailing_zeros() as usize);
            *place.ok_or_else(|| Malformed("a delta reaches beyond its body".into()))? = byte;
            bits &= bits - 1;
        }
    }
    Ok(())
}

fn take<'a>(input: &mut &'a [u8], len: usize) -> Result<&'a [u8], Malformed> {
    input.split_off(..len).ok_or_else(|| Malformed("a request is cut short".into()))
}

fn write_varint(out: &mut Vec<u8>, number: usize) {
    leb128::write::unsigned(out, number as u64).expect("encoding into memory cannot fail");
}

fn read_varint(input: &mut &[u8], most: usize) -> Result<usize, Malformed> {
    match leb128::read::unsigned(input) {
        Ok(number) if number <= most as u64 => Ok(number as usize),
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
        fn damaged_input_is_refused_or_stays_within_the_bound(at in 0..280usize, byte: u8, len in 0..400usize) {
            let mut bytes = encoded(&[request(1, &[3; 21]), request(2, &[3; 30]), request(1, &[0; 21])]);
            bytes[at] = byte;
            bytes.truncate(len);
            prop_assert!(expand(&bytes).is_err() || expand(&bytes).unwrap().bytes.len() <= MAX_EXPANSION * bytes.len());
        }
    }
}
