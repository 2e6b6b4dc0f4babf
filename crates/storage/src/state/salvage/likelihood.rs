//! Guesses from their contents which of a page's versions is sound, for when no saved hash says. It only orders the search.
//!
//! Neighbouring records are alike, and rot is not like them. So this is a naive Bayes model of each byte, given its place in its
//! record. It learns from the bytes on which all versions agree: those of the same page above all, and then those of its chunk.

use epochal_ledger::{PAGE_BYTES, PAGES_PER_CHUNK, Page};
use epochal_protocol::state_tree::Record;

const RECORD_BYTES: usize = size_of::<Record>();

/// How often each value has been seen at each place in a record.
#[derive(Clone)]
pub struct Model(Vec<[u32; 256]>);

impl Model {
    /// Learns from the undisputed pages of a chunk. Blank ones say nothing of what records look like.
    pub fn of<'a>(pages: impl Iterator<Item = &'a Page>) -> Self {
        let mut model = Self(vec![[1; 256]; RECORD_BYTES]);
        for page in pages.filter(|page| **page != [0; PAGE_BYTES]) {
            (0..PAGE_BYTES).for_each(|at| *model.count(page, at) += 1);
        }
        model
    }

    fn count(&mut self, page: &Page, at: usize) -> &mut u32 {
        &mut self.0[at % RECORD_BYTES][usize::from(page[at])]
    }

    /// The logarithm of the likelihood of each of one page's versions, up to a constant.
    pub fn judge(mut self, versions: &[&Page]) -> Vec<u32> {
        let (agreed, disputed): (Vec<_>, Vec<_>) =
            (0..PAGE_BYTES).partition(|&at| versions.iter().all(|version| version[at] == versions[0][at]));
        agreed.into_iter().for_each(|at| *self.count(versions[0], at) += PAGES_PER_CHUNK as u32);
        versions
            .iter()
            .map(|version| disputed.iter().map(|&at| self.count(version, at).ilog2()).sum())
            .collect()
    }
}
