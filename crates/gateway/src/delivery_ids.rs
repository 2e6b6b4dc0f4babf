//! The ids by which a receiver drops repeated webhooks and messages.
//!
//! A network that is founded from an export counts its lines anew, so there each id ends with a part of the network's own.

use epochal_protocol::{Date, NetworkId, PaymentId};

pub struct DeliveryIds {
    suffix: String,
}

impl DeliveryIds {
    pub fn new(network: NetworkId) -> Self {
        Self { suffix: network.predecessor().map(|_| format!("-{}", network.prefix())).unwrap_or_default() }
    }

    pub fn of(&self, line: PaymentId) -> String {
        line.to_string() + &self.suffix
    }

    pub fn of_day(&self, date: Date) -> String {
        format!("day_{date}{}", self.suffix)
    }

    /// The line of the delivery with this id, if it has the form of one of this network's.
    pub fn delivery(&self, id: &str) -> Option<PaymentId> {
        id.strip_suffix(&self.suffix)?.parse().ok()
    }

    /// Whether an id has the form of a delivery's in an earlier network.
    pub fn is_of_an_earlier_network(&self, id: &str) -> bool {
        let is_line = |text: &str| text.parse::<PaymentId>().is_ok();
        let has_a_suffix = id
            .rsplit_once('-')
            .is_some_and(|(line, rest)| is_line(line) && rest.len() + 1 == self.suffix.len());
        self.delivery(id).is_none() && (is_line(id) || has_a_suffix)
    }

    /// The line that an id names, with or without its suffix.
    pub fn line_in(&self, id: &str) -> Result<PaymentId, String> {
        id.strip_suffix(&self.suffix).unwrap_or(id).parse()
    }
}
