//! A currency: its code, its record in the state, and amounts written with its decimals.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ClientId;

/// Three or four capital letters or digits, such as `EUR`, padded with a zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Currency([u8; 4]);

impl Currency {
    /// The currency with this code, or `None` if the code is malformed.
    #[inline]
    pub fn new(code: [u8; 4]) -> Option<Self> {
        let letters = code.strip_suffix(&[0]).unwrap_or(&code);
        letters.iter().all(|c| c.is_ascii_uppercase() || c.is_ascii_digit()).then_some(Self(code))
    }

    /// The four bytes of the code.
    pub fn code(self) -> [u8; 4] {
        self.0
    }

    /// Writes minor units as major units, given the currency's decimals.
    pub fn major_units(minor_units: i128, decimals: u8) -> String {
        let (sign, places) = (if minor_units < 0 { "-" } else { "" }, usize::from(decimals));
        let digits = format!("{:0>width$}", minor_units.unsigned_abs(), width = places + 1);
        match digits.split_at(digits.len() - places) {
            (whole, "") => format!("{sign}{whole}"),
            (whole, fraction) => format!("{sign}{whole}.{fraction}"),
        }
    }

    /// Reads an amount in major units as minor units, given the currency's decimals. Further decimals are refused even if
    /// they are zeros, since `2.500` is how much of the world writes 2500.
    pub fn minor_units(self, text: &str, decimals: u8) -> Result<u64, String> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let places = usize::from(decimals);
        if whole.is_empty() || !whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit()) {
            return Err(format!("`{text}` is not an amount; write it like 2.50"));
        }
        if fraction.len() > places {
            return Err(format!("{self} has {places} decimals, and `{text}` has more"));
        }
        format!("{whole}{fraction:0<places$}").parse().map_err(|_| format!("`{text}` is too large an amount"))
    }
}

impl BorshDeserialize for Currency {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::new(<[u8; 4]>::deserialize_reader(reader)?)
            .ok_or_else(|| std::io::Error::other("not a currency"))
    }
}

impl std::fmt::Display for Currency {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(String::from_utf8_lossy(&self.0).trim_end_matches('\0'))
    }
}

impl std::str::FromStr for Currency {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let code = format!("{text:\0<4}").as_bytes().try_into().ok().and_then(Self::new);
        code.ok_or_else(|| format!("`{text}` is not a currency; use three or four capitals, such as EUR"))
    }
}

serde_as_text!(Currency);

/// A currency that the ledger knows, and how much of it there is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CurrencyStatus {
    /// Its code.
    pub currency: Currency,
    /// How many decimal places its minor unit has: 2 for the euro's cent. It never changes.
    pub decimals: u8,
    /// The client that may issue it. Without one, the supply is fixed.
    pub issuer: Option<ClientId>,
    /// The sum of all balances, holds and stake in it, in minor units. Only genesis can take it past 64 bits.
    pub supply: u128,
    /// How often the governors have set it. Approvals are for one revision.
    pub revision: u32,
}

impl CurrencyStatus {
    /// The currency's record in the state. It begins like an account's, with the supply in the place of the
    /// balance and the issuer in that of the owner, so that it can be read and proved as one.
    pub fn to_record(self) -> [u8; 32] {
        let (mut record, supply) = ([0; 32], self.supply.to_le_bytes());
        record[..8].copy_from_slice(&supply[..8]);
        record[8..12].copy_from_slice(&self.issuer.unwrap_or_default().0.to_le_bytes());
        record[12..16].copy_from_slice(&self.currency.0);
        record[16..24].copy_from_slice(&supply[8..]);
        record[24..28].copy_from_slice(&self.revision.to_le_bytes());
        record[28] = self.decimals;
        record[29] = self.issuer.is_some().into();
        record
    }

    /// Decodes a record of the table of currencies, or returns `None` if it is unused.
    pub fn from_record(record: &[u8; 32]) -> Option<Self> {
        let (words, halves) = (record.as_chunks::<8>().0, record.as_chunks::<4>().0);
        let [low, high] = [words[0], words[2]].map(|word| u128::from(u64::from_le_bytes(word)));
        Some(Self {
            currency: Currency::new(halves[3])?,
            decimals: record[28],
            issuer: (record[29] != 0).then(|| ClientId(u32::from_le_bytes(halves[2]))),
            supply: high << 64 | low,
            revision: u32::from_le_bytes(halves[6]),
        })
    }

    /// Writes minor units with the currency's decimals: 250 cents are `2.50`.
    pub fn format(&self, minor_units: i128) -> String {
        Currency::major_units(minor_units, self.decimals)
    }

    /// Reads an amount in major units, such as `2.50` or `2`, as minor units. It never rounds.
    pub fn parse(&self, text: &str) -> Result<u64, String> {
        self.currency.minor_units(text, self.decimals)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_decimals(decimals: u8) -> CurrencyStatus {
        let (currency, issuer) = ("XTS".parse().unwrap(), Some(ClientId(0)));
        CurrencyStatus { currency, decimals, issuer, supply: 5 << 64 | 7, revision: 3 }
    }

    #[test]
    fn amounts_are_read_and_written_exactly() {
        let (cents, whole) = (with_decimals(2), with_decimals(0));
        assert_eq!([250, 5, 0, -1].map(|units| cents.format(units)), ["2.50", "0.05", "0.00", "-0.01"]);
        assert_eq!(["2.5", "2", "0.05"].map(|text| cents.parse(text).unwrap()), [250, 200, 5]);
        assert_eq!((whole.format(7).as_str(), whole.parse("7")), ("7", Ok(7)));
        for wrong in ["2.505", "2.500", "-2.50", "+2", ".5", "", "1,5", "1.2.3", "184467440737095516.16"] {
            assert!(cents.parse(wrong).is_err(), "{wrong}");
        }
    }

    #[test]
    fn a_record_keeps_a_supply_beyond_64_bits() {
        assert_eq!(CurrencyStatus::from_record(&with_decimals(18).to_record()), Some(with_decimals(18)));
    }
}
