//! Counts the messages that machines send, by kind.

use std::collections::BTreeMap;

use epochal_replica::Message;

#[derive(Default)]
pub(crate) struct MessageCounts(BTreeMap<&'static str, u64>);

impl MessageCounts {
    pub fn note(&mut self, message: &Message) {
        *self.0.entry(message.kind()).or_default() += 1;
    }

    /// The counts, by the name of each variant.
    pub fn by_kind(&self) -> BTreeMap<String, u64> {
        self.0.iter().map(|(kind, count)| (kind.to_string(), *count)).collect()
    }
}
