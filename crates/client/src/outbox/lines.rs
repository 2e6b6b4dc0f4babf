//! Lines of text that each end in a checksum, so that damage costs only the lines that it touches.

use super::reference::reference_of;

/// A whole line with this text.
pub fn checked(text: &str) -> String {
    format!("{text} {}\n", checksum(text))
}

/// The texts of the lines that are sound.
pub fn sound(bytes: &[u8]) -> impl Iterator<Item = &str> {
    bytes.split(|byte| *byte == b'\n').filter_map(|line| {
        let (text, sum) = str::from_utf8(line).ok()?.rsplit_once(' ')?;
        (sum == checksum(text)).then_some(text)
    })
}

fn checksum(text: &str) -> String {
    format!("{:08x}", u128::from_be_bytes(reference_of(text).0) >> 96)
}
