//! Finds the call that is already under way with a request's very bytes, so that both callers share it.

use std::collections::BTreeSet;

use epochal_protocol::{Request, RequestId, RequestMap};
use foldhash::fast::RandomState;

use crate::policy::Tag;

/// The tags of the submissions that have not ended, by their requests' ids.
pub struct Twins {
    latest: RequestMap<Tag, RandomState>,
    /// Those whose id a later call has too, as when a void races a request. There are seldom any.
    rivals: BTreeSet<(RequestId, Tag)>,
}

impl Default for Twins {
    fn default() -> Self {
        Self { latest: RequestMap::with_hasher(RandomState::default()), rivals: BTreeSet::new() }
    }
}

impl Twins {
    /// The tag of the call with these bytes. `request_of` gives the request of each tag.
    pub fn find<'a>(
        &self,
        request: &Request,
        request_of: impl Fn(Tag) -> Option<&'a Request>,
    ) -> Option<Tag> {
        let id = request.id();
        let rivals = self.rivals.range((id, Tag::MIN)..=(id, Tag::MAX)).map(|&(_, tag)| tag);
        self.latest.get(id).into_iter().chain(rivals).find(|&tag| request_of(tag) == Some(request))
    }

    pub fn insert(&mut self, id: RequestId, tag: Tag) {
        self.rivals.extend(self.latest.insert(id, tag).map(|earlier| (id, earlier)));
    }

    pub fn remove(&mut self, id: RequestId, tag: Tag) {
        if !self.rivals.remove(&(id, tag)) {
            let removed = self.latest.remove(id);
            assert_eq!(removed, Some(tag), "a call is listed once");
        }
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{ClientId, NetworkId, Operation, SecretKey, Sender, Sequence};

    use super::*;

    #[test]
    fn requests_that_share_an_id_are_told_apart_in_whatever_order_they_end() {
        let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(0) };
        let requests = [0, 1, 2].map(|key| {
            Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[key; 32]), id, &Operation::Void).unwrap()
        });
        for order in [[0, 1, 2], [2, 0, 1], [1, 2, 0]] {
            let (mut twins, mut open) = (Twins::default(), [0, 1, 2].map(Some));
            (0..3).for_each(|tag| twins.insert(id, tag));
            for tag in order {
                twins.remove(id, tag);
                open[tag as usize] = None;
                assert_eq!(
                    requests.each_ref().map(|it| twins.find(it, |tag| requests.get(tag as usize))),
                    open
                );
            }
        }
    }
}
