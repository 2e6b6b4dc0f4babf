//! The name of the place where a node runs.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{SeatIndex, Signature};
use serde::{Deserialize, Serialize};

const NAME_BYTES: usize = 32;
/// A site counts if it has one part in so many of the stake. So there are at most this many.
pub(crate) const MAX_SITES: usize = 10;

/// A data centre or a city, within which links are short and cheap. Nodes that give the same name take each other for
/// neighbours. It is only a hint: nothing that is valid or committed depends on it.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct SiteName([u8; NAME_BYTES]);

/// Those to whom a relay should pass a shard. It names sites, since the sender and its relays need not agree on which count.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Audience {
    /// The nodes that declare none of these sites, and those that are short of shards.
    Outside(Vec<SiteName>),
    /// The nodes that declare this site.
    Site(SiteName),
    /// The site for which the leader's plan names this relay.
    Planned(Arc<RelayPlan>),
}

/// The relays of one block in each site. A shard then reaches another site from a peer that is not the leader, so the leader
/// signs who is to relay it. Any peer could otherwise make every node a relay.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayPlan {
    /// Each site's relays take the shards in turn. The leader's own site is first, and its relays pass theirs to the others.
    pub sites: Vec<(SiteName, Vec<SeatIndex>)>,
    /// By the leader's node key, on the block's id and those sites.
    pub signature: Signature,
}

impl Audience {
    /// Every node.
    pub const EVERYONE: Self = Self::Outside(Vec::new());
}

impl SiteName {
    /// The name of a site that a test or a lab knows by its number.
    pub fn numbered(number: usize) -> Self {
        format!("site-{number}").parse().expect("it is short, and has only letters, digits and a hyphen")
    }
}

impl FromStr for SiteName {
    type Err = String;

    /// Different banks type the same name, so its case does not count.
    fn from_str(text: &str) -> Result<Self, String> {
        let name = text.trim().to_ascii_lowercase();
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
        if !(1..=NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(format!(
                "{text:?} is not a site's name; write 1 to {NAME_BYTES} ASCII letters, digits or hyphens, such as frankfurt"
            ));
        }
        Ok(Self(std::array::from_fn(|index| name.as_bytes().get(index).copied().unwrap_or(0))))
    }
}

impl TryFrom<String> for SiteName {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<SiteName> for String {
    fn from(name: SiteName) -> Self {
        name.to_string()
    }
}

impl fmt::Display for SiteName {
    /// A peer may have sent any bytes, so they are escaped.
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let length = self.0.iter().position(|&byte| byte == 0).unwrap_or(NAME_BYTES);
        write!(formatter, "{}", self.0[..length].escape_ascii())
    }
}

impl fmt::Debug for SiteName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_the_same_in_any_case_and_a_flawed_one_is_refused() {
        assert_eq!(" EU-West-1 ".parse::<SiteName>().unwrap().to_string(), "eu-west-1");
        for flawed in ["", "new york", "zürich", &"a".repeat(33)] {
            assert!(flawed.parse::<SiteName>().unwrap_err().contains("not a site's name"), "{flawed}");
        }
    }
}
