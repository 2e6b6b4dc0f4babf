//! That only a sender's first request with each tag is executed.

use std::collections::BTreeMap;

use epochal_protocol::{KeyTag, Operation, Outcome, Request, Sender, Sequence};

/// No run comes near the quota of tags.
#[derive(Default)]
pub struct Tags(BTreeMap<(Sender, KeyTag), Sequence>);

impl Tags {
    /// The request's outcome, if its tag is used.
    pub fn follow(&mut self, request: &Request, is_late: bool) -> Option<Outcome> {
        let key = (request.id().sender, request.tag()?);
        let first = self.0.get(&key).copied();
        if !is_late || request.operation() != Operation::Void {
            self.0.entry(key).or_insert(request.id().sequence);
        }
        first.map(|first| Outcome::Repeated { first })
    }
}
