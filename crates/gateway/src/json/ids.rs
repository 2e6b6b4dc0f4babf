//! The ids of lines and holds.
//!
//! A network that is founded from an export numbers both anew, so an old id would name a stranger's payment there. Each id then ends
//! with a part of the network's own. A network that was founded before protocol version 5 has given out bare ids, and keeps them.

use std::fmt::Display;

use epochal_protocol::{HoldId, NetworkId, PaymentId};

use crate::error::Error;
use crate::gateway::Gateway;
use crate::json::input::{field, number};

#[derive(Clone, Copy)]
pub struct Ids(pub NetworkId);

/// What an id names in this network, and why it may have been meant for an earlier one.
pub type Read<T> = (T, Option<Error>);

impl Gateway {
    pub(crate) fn ids(&self) -> Ids {
        Ids(self.network())
    }
}

impl Ids {
    pub fn show(self, id: impl Display) -> String {
        if self.0.names_itself_in_ids() { format!("{id}-{}", self.0.prefix()) } else { id.to_string() }
    }

    pub fn line(self, text: &str) -> Result<Read<PaymentId>, Error> {
        self.read("id", text, 2, str::parse)
    }

    pub fn hold(self, text: &str) -> Result<Read<HoldId>, Error> {
        self.read("hold", text, 1, |text| number(text).map(HoldId))
    }

    /// The bare id has so many parts between hyphens.
    fn read<T>(
        self,
        name: &str,
        text: &str,
        parts: usize,
        parse: fn(&str) -> Result<T, String>,
    ) -> Result<Read<T>, Error> {
        let hyphen = text.match_indices('-').nth(parts - 1).filter(|_| self.0.predecessor().is_some());
        let (bare, suffix) = hyphen.map_or((text, None), |(at, _)| (&text[..at], Some(&text[at + 1..])));
        let is_own =
            suffix.map_or(!self.0.names_itself_in_ids(), |suffix| suffix == self.0.prefix().to_string());
        let flaw = || {
            Error::Invalid(format!(
                "{name}: `{text}` may be of an earlier network, and here that number is another's. The ids of this network end with \
                 `-{}`; take them from its own events and orders",
                self.0.prefix()
            ))
        };
        Ok((field(name, bare, parse)?, (!is_own).then(flaw)))
    }
}

#[test]
fn an_id_is_taken_only_by_the_network_that_gave_it_unless_that_has_always_had_bare_ones() {
    let first = NetworkId([1; 32]);
    let [older, second, third] =
        [(2, 4), (3, 5), (4, 5)].map(|(id, version)| NetworkId([id; 32]).succeeding(first, version));
    let (all, line) = ([first, older, second, third], "P12-0".parse::<PaymentId>().unwrap());
    for (giver, taker) in all.into_iter().flat_map(|giver| all.map(|taker| (Ids(giver), Ids(taker)))) {
        let is_taken = giver.0 == taker.0 || [giver.0, taker.0].iter().all(|it| [first, older].contains(it));
        assert_eq!(taker.line(&giver.show(line)) == Ok((line, None)), is_taken);
        assert_eq!(taker.hold(&giver.show(HoldId(7))) == Ok((HoldId(7), None)), is_taken);
    }
    assert_eq!(
        [first, older, second].map(|network| Ids(network).show(line)),
        ["P12-0", "P12-0", "P12-0-03030303"]
    );
    assert_eq!(Ids(older).line("P12-0-02020202"), Ok((line, None)));
}
