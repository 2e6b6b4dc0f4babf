//! What a [directory](crate::Directory) knows of single tags.
//!
//! It needs to know of one only while its sender's quota is used up. A tag's path has many pages that nothing else needs, so
//! caching those would push out every sender's replay window. It asks the ledger instead, and keeps only the answer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use epochal_protocol::{KeyTag, Sender};

use crate::tags::TagAnswer;

/// The most questions that are open at once.
const MAX_ASKED: usize = 4096;
/// The most answers that are kept.
const MAX_KEPT: usize = 1 << 15;

type Tag = (Sender, KeyTag);

/// The latest answers, and the questions that are open.
#[derive(Default)]
pub struct TagAnswers {
    known: BTreeMap<Tag, TagAnswer>,
    arrivals: VecDeque<Tag>,
    asked: BTreeSet<Tag>,
    /// The questions that nobody has been asked yet.
    misses: Vec<Tag>,
}

impl TagAnswers {
    /// Whether the tag is used while its sender's count is at this number. If that is not known, it notes the question.
    pub fn is_used(&mut self, tag: Tag, count: u64) -> Option<bool> {
        let known = self
            .known
            .get(&tag)
            .filter(|answer| answer.count == count || answer.is_used && answer.count < count);
        if known.is_none() && self.asked.len() < MAX_ASKED && self.asked.insert(tag) {
            self.misses.push(tag);
        }
        known.map(|answer| answer.is_used)
    }

    pub fn take_misses(&mut self) -> Vec<Tag> {
        std::mem::take(&mut self.misses)
    }

    pub fn supply(&mut self, tag: Tag, answer: TagAnswer) {
        self.asked.remove(&tag);
        if self.known.insert(tag, answer).is_none() {
            self.arrivals.push_back(tag);
        }
        if self.arrivals.len() > MAX_KEPT
            && let Some(oldest) = self.arrivals.pop_front()
        {
            self.known.remove(&oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::ClientId;

    use super::*;

    fn tag(nth: usize) -> Tag {
        (Sender::Client(ClientId(0)), KeyTag((nth as u128).to_le_bytes()))
    }

    #[test]
    fn a_tag_is_known_to_be_unused_only_until_its_senders_count_moves() {
        let mut answers = TagAnswers::default();
        answers.supply(tag(0), TagAnswer { is_used: false, count: 5 });
        answers.supply(tag(1), TagAnswer { is_used: true, count: 5 });
        assert_eq!([4, 5, 6].map(|count| answers.is_used(tag(0), count)), [None, Some(false), None]);
        assert_eq!([4, 5, 6].map(|count| answers.is_used(tag(1), count)), [None, Some(true), Some(true)]);
        assert_eq!(answers.take_misses(), [tag(0), tag(1)]);
    }

    #[test]
    fn questions_and_answers_are_bounded_however_many_tags_are_asked_about() {
        let mut answers = TagAnswers::default();
        (0..2 * MAX_KEPT).for_each(|nth| assert_eq!(answers.is_used(tag(nth), 0), None));
        assert_eq!(answers.take_misses().len(), MAX_ASKED);
        (0..2 * MAX_KEPT).for_each(|nth| answers.supply(tag(nth), TagAnswer { is_used: false, count: 0 }));
        assert_eq!((answers.known.len(), answers.asked.len()), (MAX_KEPT, 0));
    }
}
