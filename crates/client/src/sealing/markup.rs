//! Shortens a text by giving the markup of ISO 20022 codes of one or two bytes.
//!
//! All else is copied as it is. No part of a text refers to another, and no letter costs less than another. So the length depends on
//! the markup and on how long the values are, and never on what they say. A general compressor would let whoever chooses one
//! value find the others by watching the length (journal 2800).
//!
//! A code is a byte with which no character of XML can begin in UTF-8. Logs hold these codes for good, so `markup.txt` never changes.

use std::sync::LazyLock;

use epochal_protocol::Reference;
use epochal_protocol::limits::MAX_DETAILS_BYTES;
use foldhash::HashMap;

/// A line is one run of markup, or else names of elements, each of which stands for its two tags. The commonest come first.
const DICTIONARY: &str = include_str!("markup.txt");
const PADDING: u8 = 0;
/// A packed text is padded to a multiple of this.
const BLOCK: usize = 16;
/// The first bytes of the codes that have two.
const LONG: std::ops::RangeInclusive<u8> = 1..=8;
/// Stands for the payment's reference as a UUID, which the log has beside the text anyway.
const REFERENCE: u8 = 0x0b;

struct Table {
    runs: Vec<String>,
    /// The code of each run.
    codes: Vec<Vec<u8>>,
    /// The run of each code, by [`slot`].
    slots: Vec<Option<usize>>,
    /// The runs that begin with each tag, longest first.
    by_tag: HashMap<String, Vec<usize>>,
}

static TABLE: LazyLock<Table> = LazyLock::new(|| {
    let mut runs = Vec::new();
    for line in DICTIONARY.lines() {
        if line.starts_with('<') {
            runs.push(line.to_owned());
        } else {
            runs.extend(line.split(' ').flat_map(|name| [format!("<{name}>"), format!("</{name}>")]));
        }
    }
    let short = (0x80..=0xbf).chain(0x0e..=0x1f).map(|byte| vec![byte]);
    let long = LONG.flat_map(|first| (1..=u8::MAX).map(move |second| vec![first, second]));
    let codes = Vec::from_iter(short.chain(long).take(runs.len()));
    let mut slots = vec![None; slot(&[*LONG.end(), u8::MAX]) + 1];
    codes.iter().enumerate().for_each(|(nth, code)| slots[slot(code)] = Some(nth));
    let (mut by_tag, mut order) = (HashMap::<_, Vec<_>>::default(), Vec::from_iter(0..runs.len()));
    order.sort_by_key(|&nth| std::cmp::Reverse(runs[nth].len()));
    order.into_iter().for_each(|nth| by_tag.entry(first_tag(&runs[nth]).into()).or_default().push(nth));
    Table { runs, codes, slots, by_tag }
});

impl Table {
    /// The longest run with which a text begins.
    fn run_at(&self, text: &str) -> Option<usize> {
        self.by_tag.get(first_tag(text))?.iter().copied().find(|&nth| text.starts_with(&self.runs[nth]))
    }
}

/// The name of the tag with which a text begins, after its `<`.
fn first_tag(text: &str) -> &str {
    let end = text.bytes().skip(1).position(|byte| matches!(byte, b'>' | b' ' | b'<'));
    &text[1..end.map_or(text.len(), |end| end + 1)]
}

fn slot(code: &[u8]) -> usize {
    code.iter().fold(0, |slot, &byte| slot << 8 | usize::from(byte))
}

fn as_uuid(reference: Reference) -> String {
    let digits = reference.to_string();
    [&digits[..8], &digits[8..12], &digits[12..16], &digits[16..20], &digits[20..]].join("-")
}

/// Returns `None` unless the text is UTF-8 with no control character but those that XML allows.
pub fn pack(text: &[u8], reference: Option<Reference>) -> Option<Vec<u8>> {
    let is_control = |byte: &u8| *byte < b' ' && !matches!(byte, b'\t' | b'\n' | b'\r');
    let has_control = text.iter().fold(false, |found, byte| found | is_control(byte));
    let text = str::from_utf8(text).ok().filter(|_| !has_control)?;
    let (table, mut packed) = (&*TABLE, Vec::with_capacity(text.len() + BLOCK));
    let (mut copied, mut searched) = (0, 0);
    while let Some(start) = text[searched..].find('<').map(|offset| searched + offset) {
        searched = start + 1;
        let Some(run) = table.run_at(&text[start..]) else { continue };
        let value = &text[copied..start];
        if text[..copied].ends_with("UETR>") && reference.is_some_and(|it| as_uuid(it) == value) {
            packed.push(REFERENCE);
        } else {
            packed.extend_from_slice(value.as_bytes());
        }
        packed.extend_from_slice(&table.codes[run]);
        copied = start + table.runs[run].len();
        searched = copied;
    }
    packed.extend_from_slice(&text.as_bytes()[copied..]);
    packed.resize(packed.len().next_multiple_of(BLOCK), PADDING);
    Some(packed)
}

/// Returns `None` for what no text packs to, if that has an unknown code or would be longer than any details.
pub fn unpack(mut packed: &[u8], reference: Option<Reference>) -> Option<Vec<u8>> {
    let (table, mut text) = (&*TABLE, Vec::with_capacity(MAX_DETAILS_BYTES.min(4 * packed.len())));
    while let Some(&first) = packed.first() {
        let length = match first {
            0xf0.. => 4,
            0xe0.. => 3,
            0xc0.. => 2,
            _ if LONG.contains(&first) => 2,
            _ => 1,
        };
        let (code, rest) = packed.split_at_checked(length)?;
        match first {
            PADDING => {}
            REFERENCE => text.extend_from_slice(as_uuid(reference?).as_bytes()),
            b'\t' | b'\n' | b'\r' | b' '..=0x7f => text.push(first),
            0xc0.. => text.extend_from_slice(code),
            _ => text.extend_from_slice(table.runs[table.slots[slot(code)]?].as_bytes()),
        }
        if text.len() > MAX_DETAILS_BYTES {
            return None;
        }
        packed = rest;
    }
    Some(text)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    const OWN: Option<Reference> = Some(Reference([0x4a; 16]));

    fn payment(account: &str, remittance: &str) -> String {
        format!(
            "</TxId><UETR>{}</UETR></PmtId></Dbtr><DbtrAcct><Id><IBAN>{account}</IBAN></Id></DbtrAcct><Nm>Søn 株 🏦</Nm>\
             <RmtInf><Ustrd>{remittance}</Ustrd></RmtInf>\r\n<Unknown/>",
            as_uuid(OWN.unwrap())
        )
    }

    #[test]
    fn every_run_and_any_text_come_back_as_they_were() {
        assert_eq!(TABLE.codes.len(), TABLE.runs.len());
        let texts = ["".into(), "plain <é <<Nm> <".into(), payment("DE89", "a &lt;b&gt;")];
        for (text, reference) in TABLE.runs.iter().chain(&texts).flat_map(|it| [(it, OWN), (it, None)]) {
            let packed = pack(text.as_bytes(), reference).unwrap();
            assert_eq!(unpack(&packed, reference).unwrap(), text.as_bytes());
        }
        assert_eq!([&b"a\0"[..], b"\x0b", b"\x80"].map(|binary| pack(binary, OWN)), [None, None, None]);
    }

    #[test]
    fn a_right_guess_at_one_value_in_another_is_as_long_as_a_wrong_one() {
        let secret = "DE89370400440532013000";
        for filler in (0..2 * BLOCK).map(|length| "x".repeat(length)) {
            let length =
                |guess| pack(payment(secret, &format!("{filler}{guess}")).as_bytes(), OWN).unwrap().len();
            assert_eq!(length(secret), length("NL17265981736450918273"));
        }
    }

    #[test]
    fn no_bytes_unpack_to_more_than_details_may_have() {
        assert_eq!(unpack(&[0x80; 100], None), None);
        let mut rng = rand::rngs::Xoshiro256PlusPlus::seed_from_u64(1);
        for length in 0..2000 {
            let noise = Vec::from_iter((0..length % 40).map(|_| rng.random::<u8>()));
            assert!(unpack(&noise, OWN).is_none_or(|text| text.len() <= MAX_DETAILS_BYTES));
        }
    }

    /// Logs hold the codes for good.
    #[test]
    fn the_dictionary_is_what_it_always_was() {
        let digest = blake3::hash(&epochal_protocol::codec::encode(&(&TABLE.runs, &TABLE.codes)));
        assert_eq!(&digest.to_hex()[..16], "840f339d02125ff2");
    }
}
