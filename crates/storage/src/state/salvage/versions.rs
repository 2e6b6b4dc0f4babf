//! Chooses among the versions that several nodes hold of each page, until together they give a state root.
//!
//! A root says only whether all the pages are right. So each page first gets the version that this node's saved hash points to,
//! or else one that a peer's does.
//! If that fails, the search departs from it in one place, then in two, and so on. Rot comes in bursts, so a place is at first a
//! whole run of adjacent pages on which the nodes divide alike, and only then a single page. The saved hashes may be damaged
//! too, so a second search begins with the versions that most nodes hold. Two holders tie on every page, so each search is then
//! repeated from the versions whose contents are the [likeliest](super::likelihood).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use epochal_ledger::{ChunkIndex, Page, PageIndex, RootBuilder, page_hash, zero_page_hash};
use epochal_protocol::Hash;

use super::likelihood::Model;
use crate::salvage_task::SalvageOffer;

/// How many pages may have several versions. Half of that room is kept for those in which this node is outvoted.
const MAX_DISPUTES: usize = 1 << 15;
/// How many versions each search tries, which takes about a second.
const MAX_TRIES: usize = 1 << 16;

/// The versions of the pages, and the root that the chosen ones give.
#[derive(Default)]
pub struct Versions {
    tree: RootBuilder,
    disputes: Vec<Dispute>,
}

/// A page of which the nodes hold several versions.
struct Dispute {
    page: PageIndex,
    /// The likeliest is first.
    versions: Vec<Version>,
    chosen: usize,
}

impl Dispute {
    /// Whether one burst of rot may have caused both this dispute and the next.
    fn runs_into(&self, next: &Self) -> bool {
        let division = |version: &Version| (version.first_holder, version.holders);
        self.page.0 + 1 == next.page.0
            && self.versions.iter().map(division).eq(next.versions.iter().map(division))
    }
}

struct Version {
    hash: Hash,
    holders: usize,
    /// Whether a peer has offered it, and its saved hash agrees.
    is_vouched: bool,
    /// The first offer that has it, unless it is this node's own.
    first_holder: Option<usize>,
    /// There is none for this node's own.
    content: Option<Box<Page>>,
    /// How much its content is like that of its neighbours.
    likelihood: u32,
}

/// How much the saved hashes speak against a version of a page, and how much its content speaks for it.
type Doubt<'a> = &'a dyn Fn(PageIndex, &Version) -> u8;
type Merit<'a> = &'a dyn Fn(&Version) -> u32;

impl Versions {
    /// Takes the hashes of this node's own version of a chunk.
    pub fn hold(&mut self, chunk: ChunkIndex, own: &[Hash]) {
        self.tree.set((chunk.first_page().0..).map(PageIndex).zip(own.iter().copied()));
    }

    /// The root of the chosen versions.
    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    /// Whether it can take another chunk's versions.
    pub fn has_room(&self) -> bool {
        self.disputes.len() < MAX_DISPUTES
    }

    /// Takes each peer's version of a chunk, and gives the hash that it chooses for the last page.
    pub fn compare(&mut self, chunk: ChunkIndex, own: &[Hash], mut offers: Vec<SalvageOffer>) -> Hash {
        let mut chosen = Hash::ZERO;
        for (nth, &own) in (0..=u8::MAX).zip(own) {
            let mut versions = vec![Version {
                hash: own,
                holders: 1,
                is_vouched: false,
                first_holder: None,
                content: None,
                likelihood: 0,
            }];
            for (peer, offer) in offers.iter_mut().enumerate() {
                let (content, is_vouched) = (offer.pages.remove(&nth), !offer.doubted.contains(&nth));
                let hash = content.as_deref().map_or(own, page_hash);
                match versions.iter_mut().find(|version| version.hash == hash) {
                    Some(version) => {
                        version.holders += 1;
                        version.is_vouched |= is_vouched && content.is_some();
                    }
                    None => versions.push(Version {
                        hash,
                        holders: 1,
                        is_vouched,
                        first_holder: Some(peer),
                        content,
                        likelihood: 0,
                    }),
                }
            }
            versions.sort_by_key(|version| Reverse(version.holders));
            chosen = versions[0].hash;
            if versions.len() > 1 && (chosen != own || self.disputes.len() < MAX_DISPUTES / 2) {
                let page = PageIndex(chunk.first_page().0 + u64::from(nth));
                self.disputes.push(Dispute { page, versions, chosen: 0 });
                self.choose(self.disputes.len() - 1, 0);
            }
        }
        chosen
    }

    /// Judges the contents of the versions in the chunk that it has just compared, given this node's `own` pages.
    pub fn judge(&mut self, chunk: ChunkIndex, own: &[Page]) {
        let disputes =
            self.disputes.iter_mut().rev().take_while(|dispute| ChunkIndex::of(dispute.page) == chunk);
        let disputes =
            BTreeMap::from_iter(disputes.map(|it| (usize::from(it.page.0 as u8), &mut it.versions)));
        let model = Model::of((0..own.len()).filter(|nth| !disputes.contains_key(nth)).map(|nth| &own[nth]));
        for (nth, versions) in disputes {
            let contents =
                Vec::from_iter(versions.iter().map(|it| it.content.as_deref().unwrap_or(&own[nth])));
            let likelihoods = model.clone().judge(&contents);
            versions
                .iter_mut()
                .zip(likelihoods)
                .for_each(|(version, likelihood)| version.likelihood = likelihood);
        }
    }

    /// The pages that have several versions.
    pub fn disputed(&self) -> impl DoubleEndedIterator<Item = PageIndex> {
        self.disputes.iter().map(|dispute| dispute.page)
    }

    /// The versions of the `nth` of those pages that came from peers, unless some version has this hash.
    pub fn offered_unless(&self, nth: usize, hash: &Hash) -> Vec<Page> {
        let versions = &self.disputes[nth].versions;
        if versions.iter().any(|version| version.hash == *hash) {
            return Vec::new();
        }
        versions.iter().filter_map(|version| version.content.as_deref().copied()).collect()
    }

    /// Adds a version of the `nth` of those pages that no node holds, and gives its hash.
    pub fn add(&mut self, nth: usize, content: Page) -> Hash {
        let (hash, content) = (page_hash(&content), Some(Box::new(content)));
        self.disputes[nth].versions.push(Version {
            hash,
            holders: 0,
            is_vouched: false,
            first_holder: None,
            content,
            likelihood: 0,
        });
        hash
    }

    /// Looks for a choice that gives this root, and keeps it. `expected` has the hashes that this node's pages would have,
    /// by its own records, had none rotted.
    pub fn search(&mut self, root: &Hash, expected: &BTreeMap<PageIndex, Hash>) -> bool {
        let doubt = |page, version: &Version| {
            let is_unexpected = expected.get(&page).is_some_and(|hash| *hash != version.hash);
            u8::from(is_unexpected) + u8::from(is_unexpected && !version.is_vouched)
        };
        let search =
            |this: &mut Self| this.search_by(Dispute::runs_into, root) || this.search_by(|_, _| false, root);
        if self.root() == *root {
            return true;
        }
        self.disputes.sort_by_key(|dispute| dispute.page);
        let likelihood = |version: &Version| version.likelihood;
        // Zeros are the commonest bytes of all, and yet a page that has lost its sector is blank.
        let blank = zero_page_hash();
        let unless_blank = |version: &Version| if version.hash == blank { 0 } else { 1 + version.likelihood };
        let guesses: [(Doubt, Merit); 4] = [
            (&doubt, &likelihood),
            (&|_, _| 0, &likelihood),
            (&doubt, &unless_blank),
            (&|_, _| 0, &unless_blank),
        ];
        if guesses.iter().any(|&(doubt, merit)| self.rank(doubt, merit) && self.root() == *root) {
            return true;
        }
        self.rank(&doubt, &|_| 0);
        search(self)
            || (self.rank(&|_, _| 0, &|_| 0) && search(self))
            || guesses[..2]
                .iter()
                .any(|&(doubt, merit)| self.rank(doubt, merit) && self.search_by(|_, _| false, root))
    }

    /// Chooses for each page the least doubted version, and among those the most widely held, and then that of most merit. Says whether
    /// any choice changed.
    fn rank(&mut self, doubt: Doubt, merit: Merit) -> bool {
        let before = self.root();
        for nth in 0..self.disputes.len() {
            let Dispute { page, versions, .. } = &mut self.disputes[nth];
            versions.sort_by_key(|it| {
                (doubt(*page, it), Reverse(it.holders), Reverse(merit(it)), it.first_holder)
            });
            self.choose(nth, 0);
        }
        self.root() != before
    }

    /// Searches with the same choice throughout each run of disputes that go `together`.
    fn search_by(&mut self, together: fn(&Dispute, &Dispute) -> bool, root: &Hash) -> bool {
        let (mut end, mut tries) = (0, MAX_TRIES);
        let mut runs = Vec::from_iter(self.disputes.chunk_by(together).map(|run| {
            end += run.len();
            end - run.len()..end
        }));
        runs.sort_by_key(|run| {
            let versions = &self.disputes[run.start].versions;
            (
                versions[0].holders.saturating_sub(versions[1].holders),
                versions[0].likelihood.saturating_sub(versions[1].likelihood),
            )
        });
        (0..=runs.len()).any(|departures| self.depart(&runs, departures, root, &mut tries))
    }

    /// Tries each way to depart from the first version in so many of these runs. A failure leaves the first versions chosen.
    fn depart(&mut self, runs: &[Range<usize>], departures: usize, root: &Hash, tries: &mut usize) -> bool {
        if departures == 0 {
            return self.root() == *root;
        }
        for (nth, run) in runs[..=runs.len() - departures].iter().enumerate() {
            if *tries == 0 {
                break;
            }
            for version in 1..self.disputes[run.start].versions.len() {
                *tries = tries.saturating_sub(run.len());
                run.clone().for_each(|dispute| self.choose(dispute, version));
                if self.depart(&runs[nth + 1..], departures - 1, root, tries) {
                    return true;
                }
            }
            run.clone().for_each(|dispute| self.choose(dispute, 0));
        }
        false
    }

    fn choose(&mut self, dispute: usize, version: usize) {
        let dispute = &mut self.disputes[dispute];
        dispute.chosen = version;
        self.tree.set(std::iter::once((dispute.page, dispute.versions[version].hash)));
    }

    /// The chosen versions that are not this node's own.
    pub fn taken_from_peers(&self) -> impl Iterator<Item = (PageIndex, &Page, Hash)> {
        self.disputes.iter().filter_map(|Dispute { page, versions, chosen }| {
            Some((*page, versions[*chosen].content.as_deref()?, versions[*chosen].hash))
        })
    }
}

#[cfg(test)]
mod tests {
    use epochal_ledger::{PAGE_BYTES, state_root};

    use super::*;

    /// Whether the state of pages of ones is found, if each node's pages are filled with these bytes. The first is ours.
    fn is_found(nodes: &[&[u8]]) -> bool {
        is_found_with(nodes, None)
    }

    /// The same, if our saved hashes are those of pages of this byte.
    fn is_found_with(nodes: &[&[u8]], saved: Option<u8>) -> bool {
        let own = Vec::from_iter(nodes[0].iter().map(|&byte| page_hash(&[byte; PAGE_BYTES])));
        let offer = |bytes: &&[u8]| SalvageOffer {
            pages: (0..).zip(bytes.iter().map(|&byte| Box::new([byte; PAGE_BYTES]))).collect(),
            ..SalvageOffer::default()
        };
        let mut versions = Versions::default();
        versions.hold(ChunkIndex::FIRST, &own);
        versions.compare(ChunkIndex::FIRST, &own, nodes[1..].iter().map(offer).collect());
        versions.judge(ChunkIndex::FIRST, &Vec::from_iter(nodes[0].iter().map(|&byte| [byte; PAGE_BYTES])));
        let hashes =
            |byte| (0..own.len() as u64).map(move |nth| (PageIndex(nth), page_hash(&[byte; PAGE_BYTES])));
        versions.search(&state_root(hashes(1)), &saved.into_iter().flat_map(hashes).collect())
    }

    /// A node's 200 pages, of which the chosen ones are rotten.
    fn rotten(chosen: impl Fn(usize) -> bool) -> Vec<u8> {
        (0..200).map(|page| 1 + u8::from(chosen(page))).collect()
    }

    #[test]
    fn two_holders_mend_each_others_long_bursts() {
        let ours = rotten(|page| matches!(page, 10..22 | 90..130 | 150));
        assert!(is_found(&[&ours, &rotten(|page| matches!(page, 40..52 | 160..200))]));
    }

    #[test]
    fn two_holders_mend_each_others_scattered_pages() {
        let found =
            is_found_with(&[&rotten(|page| page % 20 == 0), &rotten(|page| page % 20 == 10)], Some(1));
        assert!(found, "the search gave up");
    }

    #[test]
    fn two_holders_mend_each_others_scattered_pages_without_their_saved_hashes() {
        let found = is_found(&[&rotten(|page| page % 20 == 0), &rotten(|page| page % 20 == 10)]);
        assert!(found, "the search gave up");
    }

    /// Whether two holders find forty pages of random bytes, if every other one has been harmed at each, and no hash is saved.
    fn are_random_pages_found(harm: impl Fn(&mut Page)) -> bool {
        let mut sound = vec![[0; PAGE_BYTES]; 40];
        blake3::Hasher::new().finalize_xof().fill(sound.as_flattened_mut());
        let [ours, theirs] = [0, 1].map(|first| {
            let mut pages = sound.clone();
            pages.iter_mut().skip(first).step_by(2).for_each(&harm);
            pages
        });
        let (mut versions, own) = (Versions::default(), Vec::from_iter(ours.iter().map(page_hash)));
        let pages = (0..).zip(theirs.into_iter().map(Box::new)).collect();
        versions.hold(ChunkIndex::FIRST, &own);
        versions.compare(ChunkIndex::FIRST, &own, vec![SalvageOffer { pages, ..SalvageOffer::default() }]);
        versions.judge(ChunkIndex::FIRST, &ours);
        versions.search(&state_root((0..).map(PageIndex).zip(sound.iter().map(page_hash))), &BTreeMap::new())
    }

    #[test]
    fn scattered_blank_pages_are_mended_without_saved_hashes() {
        assert!(are_random_pages_found(|page| page.fill(0)), "the search gave up");
    }

    #[test]
    #[epochal_known_bug::known_bug("N433", fails_with = "the search gave up")]
    fn scattered_flips_in_random_bytes_are_mended_without_saved_hashes() {
        assert!(are_random_pages_found(|page| page[100] ^= 1), "the search gave up");
    }

    #[test]
    fn saved_hashes_that_are_lost_do_not_mislead_the_search_for_good() {
        assert!(is_found_with(&[&rotten(|page| page == 1), &rotten(|page| page % 4 == 0)], Some(0)));
    }

    #[test]
    fn one_sound_copy_of_each_page_is_enough_even_if_it_is_outvoted() {
        assert!(is_found(&[&[1, 2, 1, 2, 1, 2, 1, 2], &[3, 1, 3, 1, 3, 1, 3, 1]]));
        assert!(is_found(&[&[2, 2, 1], &[2, 2, 0], &[2, 1, 0], &[1, 2, 0]]));
        assert!(!is_found(&[&[2, 1], &[3, 1], &[2, 1]]));
    }
}
