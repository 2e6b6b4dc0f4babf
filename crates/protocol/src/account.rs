//! An account, the 32 bytes that it takes in the state, and the printed form of its number.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, ClientId, Currency};

/// Which payments of an account, or of all a member's accounts, are stopped. The default stops none.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Freeze {
    /// Whether money may not leave.
    pub debits: bool,
    /// Whether money may not arrive.
    pub credits: bool,
}

impl Freeze {
    /// What is stopped while both are in force.
    pub fn with(self, other: Self) -> Self {
        Self { debits: self.debits || other.debits, credits: self.credits || other.credits }
    }
}

impl std::fmt::Display for Freeze {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match (self.debits, self.credits) {
            (false, false) => "not frozen",
            (true, false) => "frozen for debits",
            (false, true) => "frozen for credits",
            (true, true) => "frozen for debits and credits",
        })
    }
}

/// A balance in one currency, which only its owner can spend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// What can be spent, in minor units. It does not include `held`.
    pub balance: u64,
    /// The client that may transfer from the account.
    pub owner: ClientId,
    /// The account's currency, which never changes.
    pub currency: Currency,
    /// The sum of the open holds on the account. Together with the balance it always fits in 64 bits, so
    /// returning a hold cannot fail.
    pub held: u64,
    /// How many [movements](crate::Movement) have named the account, which is the number of lines in its
    /// whole statement. The record keeps 56 bits.
    pub postings: u64,
    /// Which payments are stopped. The record holds what its bank has frozen, and the SDK adds
    /// [what the governors have](crate::FreezeProof).
    pub frozen: Freeze,
    /// Whether its owner has closed it, for good.
    pub closed: bool,
    /// Whether it has an [`ApprovalRule`](crate::ApprovalRule).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_approval: bool,
    /// Whether its bank has put [`Caps`](crate::Caps) on what its owner pays from it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_capped: bool,
}

impl Account {
    /// An account that nothing has happened to yet.
    pub fn new(balance: u64, owner: ClientId, currency: Currency) -> Self {
        Self {
            balance,
            owner,
            currency,
            held: 0,
            postings: 0,
            frozen: Freeze::default(),
            closed: false,
            needs_approval: false,
            is_capped: false,
        }
    }

    /// The account's record in the state: balance, owner, currency and the held amount, then seven bytes of
    /// the count of postings and one of flags. Numbers are little-endian.
    #[inline]
    pub fn to_record(self) -> [u8; 32] {
        let mut record = [0; 32];
        record[..8].copy_from_slice(&self.balance.to_le_bytes());
        record[8..12].copy_from_slice(&self.owner.0.to_le_bytes());
        record[12..16].copy_from_slice(&self.currency.code());
        record[16..24].copy_from_slice(&self.held.to_le_bytes());
        record[24..].copy_from_slice(&self.postings.to_le_bytes());
        record[31] = u8::from(self.frozen.debits)
            | u8::from(self.frozen.credits) << 1
            | u8::from(self.closed) << 2
            | u8::from(self.needs_approval) << 3
            | u8::from(self.is_capped) << 4;
        record
    }

    /// Decodes a record, or returns `None` if no account has been opened there.
    #[inline]
    pub fn from_record(record: &[u8; 32]) -> Option<Self> {
        let (words, halves, flags) = (record.as_chunks::<8>().0, record.as_chunks::<4>().0, record[31]);
        Some(Self {
            balance: u64::from_le_bytes(words[0]),
            owner: ClientId(u32::from_le_bytes(halves[2])),
            currency: Currency::new(halves[3])?,
            held: u64::from_le_bytes(words[2]),
            postings: u64::from_le_bytes(words[3]) & (u64::MAX >> 8),
            frozen: Freeze { debits: flags & 1 != 0, credits: flags & 2 != 0 },
            closed: flags & 4 != 0,
            needs_approval: flags & 8 != 0,
            is_capped: flags & 16 != 0,
        })
    }
}

impl AccountId {
    /// The number as people should pass it on, such as `EP69-42`: `EP`, two check digits, and the number.
    ///
    /// The check is ISO 7064 MOD 97-10, as in an IBAN. It catches any one wrong digit, and any swap of two
    /// neighbouring digits.
    pub fn printed(self) -> String {
        format!("EP{:02}-{self}", 98 - self.0 % 97 * 100 % 97)
    }

    /// Reads the [printed form](Self::printed), in either case, or a plain number, which has no check.
    pub fn parse(text: &str) -> Result<Self, String> {
        let wrong =
            || format!("`{text}` is not an account; write its printed form, like EP69-42, or its number");
        let upper = text.to_ascii_uppercase();
        let Some(rest) = upper.strip_prefix("EP") else { return text.parse().map_err(|_| wrong()) };
        let id: Self = rest.split_once('-').and_then(|(_, number)| number.parse().ok()).ok_or_else(wrong)?;
        if id.printed() != upper {
            return Err(format!("the check digits of `{text}` do not match, so it has a typing error"));
        }
        Ok(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_currency_survives_being_read_as_an_account() {
        let (currency, issuer) = ("XTS".parse().unwrap(), Some(ClientId(u32::MAX)));
        let record =
            crate::CurrencyStatus { currency, decimals: 18, issuer, supply: u128::MAX, revision: u32::MAX }
                .to_record();
        assert_eq!(Account::from_record(&record).unwrap().to_record(), record);
    }

    #[test]
    fn one_wrong_digit_or_one_swap_never_names_another_account() {
        assert_eq!(AccountId(42).printed(), "EP69-42");
        for id in [0, 7, 42, 96, 97, 1_234_567, (1 << 40) - 1].map(AccountId) {
            let printed = id.printed().into_bytes();
            assert_eq!([id.printed(), id.to_string()].map(|text| AccountId::parse(&text)), [Ok(id), Ok(id)]);
            for at in 0..printed.len() {
                let replaced =
                    (b'0'..=b'9').map(|digit| [&printed[..at], &[digit], &printed[at + 1..]].concat());
                let mut swapped = printed.clone();
                swapped.swap(at, at.saturating_sub(1));
                for typo in replaced.chain([swapped]).filter(|typo| *typo != printed) {
                    assert!(AccountId::parse(std::str::from_utf8(&typo).unwrap()).is_err(), "{typo:?}");
                }
            }
        }
    }
}
