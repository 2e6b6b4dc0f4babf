//! Hearing the committee out before following signatures that retired keys could have made.
//!
//! A validator that missed a close cannot tell the true checkpoint from a forged one, or from a forged sequel to the old epoch.
//! Whichever it followed first could cost it its ledger and its key. But voting keys do not speak for a seat on a link. So it
//! waits until a blocking stake of the committee that it knows has *named* a checkpoint, over links of their own. All of
//! those may have left, so after [`HEARING`] it follows the one that the most stake has named.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{CertifiedCheckpoint, Hash, PublicKey, SeatIndex, Time};

use crate::context::Context;
use crate::outbox::Outbox;

/// How long a node waits for a rival to what it has been shown. Every peer dials more often than this.
pub(crate) const HEARING: Duration = Duration::from_secs(3);

/// Owns the checkpoints that peers have shown and that this node has yet to follow.
#[derive(Debug)]
pub(crate) struct Hearing {
    /// The checkpoint in each connected peer's last status.
    named: BTreeMap<PublicKey, Hash>,
    /// At most one from each peer.
    pages: BTreeMap<PublicKey, Page>,
    /// The digests of the checkpoints that wait, and are known to be certified.
    certified: BTreeSet<Hash>,
    /// A node that has just started may be in an epoch that has closed, until this time or until it is told otherwise.
    opens_at: Option<Time>,
}

#[derive(Debug)]
struct Page {
    came_at: Time,
    /// Never empty. Each names the digest of the one before.
    chain: VecDeque<(Hash, Arc<CertifiedCheckpoint>)>,
}

impl Hearing {
    pub fn new(now: Time) -> Self {
        let (named, pages, certified) = Default::default();
        Self { named, pages, certified, opens_at: Some(now + HEARING) }
    }

    /// Whether some committee has certified the end of this epoch, and the node has yet to follow.
    pub fn is_pending(&self) -> bool {
        !self.certified.is_empty()
    }

    /// Whether the ledger may follow this epoch's certificates.
    pub fn is_over(&self) -> bool {
        self.opens_at.is_none() && !self.is_pending()
    }

    /// The node has not listened for this long.
    pub fn postpone(&mut self, lost: Duration) {
        let times = self.pages.values_mut().map(|page| &mut page.came_at);
        times.chain(&mut self.opens_at).for_each(|time| *time = *time + lost);
    }

    pub fn on_status(&mut self, peer: PublicKey, checkpoint: Hash) {
        self.named.insert(peer, checkpoint);
    }

    pub fn on_disconnected(&mut self, peer: &PublicKey) {
        self.named.remove(peer);
    }

    /// Keeps a page whose first checkpoint would end this epoch, unless the peer's last still waits.
    pub fn hold(&mut self, from: PublicKey, page: &[Arc<CertifiedCheckpoint>], now: Time) {
        let mut chain: VecDeque<(Hash, _)> = VecDeque::new();
        for certified in page {
            if chain.back().is_some_and(|(before, _)| certified.checkpoint.previous != *before) {
                break;
            }
            chain.push_back((certified.checkpoint.digest(), certified.clone()));
        }
        self.pages.entry(from).or_insert(Page { came_at: now, chain });
    }

    /// The rest of this peer's page is of no use.
    pub fn dismiss(&mut self, peer: &PublicKey) {
        self.pages.remove(peer);
    }

    /// The next checkpoint to give to the light client, and who showed it. It is one to follow, or one that cannot be
    /// followed and so is a rival, false or old. `share_of` is the digest that a seat has sent its own signature for.
    ///
    /// A node that does not `wait` has no key to lose, or has a checkpoint of its own to hold the others against.
    pub fn poll(
        &mut self,
        cx: &Context,
        waits: bool,
        share_of: impl Fn(SeatIndex) -> Option<Hash>,
        out: &mut Outbox,
    ) -> Option<(PublicKey, Arc<CertifiedCheckpoint>)> {
        if let Some(opens_at) = self.opens_at {
            let others = cx.committee.total_stake() - cx.committee.weigh(cx.committee.seat_of(&cx.me));
            let agree = weigh(cx, |_, peer| self.named.get(peer) == Some(&cx.committee.checkpoint()));
            if !waits || agree >= others.min(cx.committee.blocking()) || out.poll(opens_at) {
                self.opens_at = None;
            }
        }
        let Some(from) = self.choose(cx, waits, share_of, out) else {
            self.certified.retain(|digest| self.pages.values().any(|page| page.chain[0].0 == *digest));
            return None;
        };
        let mut page = self.pages.remove(&from).expect("it was chosen");
        let (_, certified) = page.chain.pop_front().expect("never empty");
        self.pages.extend((!page.chain.is_empty()).then_some((from, page)));
        Some((from, certified))
    }

    fn choose(
        &mut self,
        cx: &Context,
        waits: bool,
        share_of: impl Fn(SeatIndex) -> Option<Hash>,
        out: &mut Outbox,
    ) -> Option<PublicKey> {
        let is_next = |page: &Page| page.chain[0].1.checkpoint.previous == cx.committee.checkpoint();
        if let Some((&from, _)) = self.pages.iter().find(|(_, page)| !waits || !is_next(page)) {
            return Some(from);
        }
        // Whoever names a checkpoint names its ancestors too.
        let mut branches: BTreeMap<Hash, (PublicKey, BTreeSet<Hash>)> = BTreeMap::new();
        for (&from, Page { chain, .. }) in &self.pages {
            let (_, digests) = branches.entry(chain[0].0).or_insert((from, BTreeSet::new()));
            digests.extend(chain.iter().map(|(digest, _)| *digest));
        }
        let support = |(first, (from, digests)): (Hash, (PublicKey, BTreeSet<Hash>))| {
            let stake = weigh(cx, |seat, peer| {
                self.named.get(peer).is_some_and(|named| digests.contains(named))
                    || self.pages.get(peer).is_some_and(|page| page.chain[0].0 == first)
                    || share_of(seat) == Some(first)
            });
            (stake, from)
        };
        let (stake, best) = branches.into_iter().map(support).max()?;
        let first_came_at = self.pages.values().map(|page| page.came_at).min()?;
        if stake >= cx.committee.blocking() || out.poll(first_came_at + HEARING) {
            return Some(best);
        }
        // Only a certificate may keep the node waiting.
        for (&from, Page { chain, .. }) in &self.pages {
            let (digest, certified) = &chain[0];
            if !self.certified.contains(digest)
                && CertifiedCheckpoint::clone(certified).verify(&cx.committee).is_err()
            {
                return Some(from);
            }
            self.certified.insert(*digest);
        }
        None
    }
}

/// The stake of the other seats of which this holds.
fn weigh(cx: &Context, holds: impl Fn(SeatIndex, &PublicKey) -> bool) -> u128 {
    let is_counted = |&seat: &SeatIndex| {
        let peer = &cx.committee[seat].node_key;
        *peer != cx.me && holds(seat, peer)
    };
    cx.committee.weigh(cx.committee.indices().filter(is_counted))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, millis, next_checkpoint, node};

    /// One of seven validators, and two checkpoints that its committee has certified.
    struct Scene {
        fixture: Fixture,
        hearing: Hearing,
        branches: [Arc<CertifiedCheckpoint>; 2],
    }

    impl Scene {
        fn new() -> Self {
            let fixture = Fixture::with_stakes(&[1; 7]);
            let branches =
                [0, 1].map(|branch| Arc::new(next_checkpoint(&fixture.cx.checkpoint.checkpoint, branch)));
            Self { hearing: Hearing::new(fixture.cx.now), fixture, branches }
        }

        fn show(&mut self, peer: u16, branch: usize) {
            self.hearing.hold(node(peer), &self.branches[branch..=branch], self.fixture.cx.now);
        }

        fn poll(&mut self) -> Option<Arc<CertifiedCheckpoint>> {
            let Fixture { cx, out, .. } = &mut self.fixture;
            self.hearing.poll(cx, true, |_| None, out).map(|(_, certified)| certified)
        }
    }

    #[test]
    fn a_checkpoint_is_followed_at_once_when_a_blocking_stake_of_the_seats_names_it() {
        let mut scene = Scene::new();
        [1, 2, 8, 9].into_iter().for_each(|peer| scene.show(peer, 0));
        assert_eq!(scene.poll(), None);
        assert!(scene.hearing.is_pending());
        scene.hearing.on_status(node(3), scene.branches[0].checkpoint.digest());
        assert_eq!(scene.poll().as_ref(), Some(&scene.branches[0]));
    }

    #[test]
    fn otherwise_the_one_with_most_stake_is_followed_after_a_wait_that_no_peer_can_prolong() {
        for (first, later) in [(0, 1), (1, 0)] {
            let mut scene = Scene::new();
            scene.show(1, first);
            scene.fixture.advance(HEARING - millis(1));
            [(1, first), (2, later), (3, later)]
                .into_iter()
                .for_each(|(peer, branch)| scene.show(peer, branch));
            assert_eq!(scene.poll(), None);
            scene.fixture.advance(millis(1));
            assert_eq!(scene.poll().as_ref(), Some(&scene.branches[later]));
        }
    }

    #[test]
    fn a_checkpoint_without_a_certificate_keeps_nobody_waiting() {
        let mut scene = Scene::new();
        Arc::make_mut(&mut scene.branches[0]).checkpoint.trusting_seconds += 1;
        scene.show(1, 0);
        assert_eq!(scene.poll().as_ref(), Some(&scene.branches[0]), "the light client names the fault");
        assert_eq!((scene.poll(), scene.hearing.is_pending()), (None, false));
    }
}
