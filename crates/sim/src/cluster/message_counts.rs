//! Counts the messages that machines send, by kind.

use std::collections::{BTreeMap, HashMap};
use std::mem::{Discriminant, discriminant};

use epochal_replica::Message;

#[derive(Default)]
pub(crate) struct MessageCounts(HashMap<Discriminant<Message>, (String, u64)>);

impl MessageCounts {
    pub fn note(&mut self, message: &Message) {
        let kind = || String::from_iter(format!("{message:?}").chars().take_while(char::is_ascii_alphabetic));
        self.0.entry(discriminant(message)).or_insert_with(|| (kind(), 0)).1 += 1;
    }

    /// The counts, by the name of each variant.
    pub fn by_kind(&self) -> BTreeMap<String, u64> {
        self.0.values().cloned().collect()
    }
}
