//! Hearing the committee out before following signatures that retired keys could have made.
//!
//! A validator that missed a close cannot tell the true checkpoint from a forged one, or from a forged sequel to the old epoch.
//! Whichever it followed first could cost it its ledger and its key. But voting keys do not speak for a seat on a link. So it
//! waits until a quorum of the committee that it knows, with itself, has *named* a checkpoint, over links of their own. All of
//! those may have left, so after [`HEARING`] it follows what it has been shown, unless a peer or a stranger has shown a rival.
//! It then follows only what a blocking stake has named, and nothing if each of two checkpoints has one.
//!
//! A sequel to the old epoch is heard out likewise: after a start, and when a commit ends a stall in which a close could hide.
//! So is the epoch after a checkpoint that it takes without a full hearing, if that is after a start or a stall.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{
    CertifiedCheckpoint, Conflict, Epoch, Hash, Height, LedgerHead, PublicKey, SeatIndex, Time,
};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// How long a node waits for a rival to what it has been shown. Every peer dials more often than this.
pub(crate) const HEARING: Duration = Duration::from_secs(3);

/// Owns the checkpoints that peers have shown and that this node has yet to follow.
#[derive(Debug)]
pub(crate) struct Hearing {
    /// The checkpoint in each connected peer's last status.
    named: BTreeMap<PublicKey, Hash>,
    /// At most one from each peer.
    pages: BTreeMap<PublicKey, Page>,
    /// The checkpoints that wait, and are known to be certified.
    certified: BTreeMap<Hash, Arc<CertifiedCheckpoint>>,
    /// The node may be in an epoch that has closed, until this time or until it is told otherwise.
    opens_at: Option<Time>,
    /// If that is after a stall, when it began to ask. An earlier status may have lain in a buffer since before the close.
    asked_at: Option<Time>,
    /// The highest commit that it knows of.
    commit: Option<(Epoch, Height)>,
    /// When that last rose, or when the node last had a hearing, unless that was of nothing.
    current_at: Option<Time>,
    /// When it last met a conflict, or else started.
    conflict_at: Time,
}

/// How long the node waits for enough of the seats to name a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Wait<'a> {
    /// The node has no key to lose, or has a checkpoint of its own to hold the others against.
    NotAtAll,
    /// For a hearing, in which strangers have shown this one.
    Briefly(Option<&'a Arc<CertifiedCheckpoint>>),
    /// The node is wary: there are forgers about, and it hears no strangers who could contradict them.
    ForEver,
}

/// What has come of a hearing.
#[derive(Debug, PartialEq)]
pub(crate) enum Heard {
    /// A checkpoint to give to the light client, and who showed it. It is one to follow, or one that cannot be followed
    /// and so is a rival, false or old.
    Checkpoint(PublicKey, Arc<CertifiedCheckpoint>),
    /// Two checkpoints, neither of which a quorum has named.
    Conflict(Arc<Conflict>),
}

#[derive(Debug)]
struct Page {
    came_at: Time,
    /// Never empty. Each names the digest of the one before.
    chain: VecDeque<(Hash, Arc<CertifiedCheckpoint>)>,
}

impl Hearing {
    pub fn new(now: Time) -> Self {
        let (named, pages, certified, asked_at, commit, current_at) = Default::default();
        Self {
            named,
            pages,
            certified,
            opens_at: Some(now + HEARING),
            asked_at,
            commit,
            current_at,
            conflict_at: now,
        }
    }

    /// Whether some committee has certified the end of this epoch, and the node has yet to follow.
    pub fn is_pending(&self) -> bool {
        !self.certified.is_empty()
    }

    /// Whether the ledger may follow this epoch's certificates.
    pub fn is_over(&self) -> bool {
        self.opens_at.is_none() && !self.is_pending()
    }

    /// Whether a stall has just ended, and the seats have yet to say that the epoch goes on.
    pub fn is_asking(&self) -> bool {
        self.asked_at.is_some()
    }

    /// Notes the highest commit that is known. Returns whether it has ended a stall, so that the seats must be asked.
    pub fn on_commit(&mut self, cx: &Context, waits: bool, height: Height) -> bool {
        let before = self.commit.replace((cx.epoch(), height));
        let has_risen = before.is_some_and(|before| before < (cx.epoch(), height));
        // Commits that it takes without a hearing say nothing of how current it is.
        has_risen && waits && self.on_news(cx)
    }

    /// The node has learned of a commit, or has entered an epoch. That may be old news, whoever has named it.
    /// Returns whether the seats must be asked.
    pub fn on_news(&mut self, cx: &Context) -> bool {
        let has_stalled = self.current_at.replace(cx.now).is_none_or(|then| cx.now - then >= HEARING);
        let can_miss_a_close = cx.committee.weigh(cx.committee.seat_of(&cx.me)) < cx.committee.blocking();
        if !(has_stalled && can_miss_a_close) {
            return false;
        }
        let was_open = self.opens_at.replace(cx.now + HEARING).is_none();
        if was_open {
            self.asked_at = Some(cx.now);
        }
        was_open
    }

    /// Ends the wait after a start or a stall, if it is time.
    pub fn poll_opening(&mut self, cx: &Context, wait: Wait, peers: &Peers, out: &mut Outbox) {
        let Some(opens_at) = self.opens_at else { return };
        let agree = self.weigh_agreement(cx, peers, self.asked_at);
        // A blocking stake is not enough, since honest validators that have missed the close would count for the forgers.
        let is_vouched_for = vouches(cx, agree);
        let has_waited = (makes_quorum(cx, agree) || wait != Wait::ForEver) && out.poll(opens_at);
        if wait == Wait::NotAtAll || is_vouched_for || has_waited {
            (self.opens_at, self.asked_at) = (None, None);
            self.current_at = (is_vouched_for || self.current_at.is_some()).then_some(cx.now);
        }
    }

    /// The stake of the others that name the node's checkpoint, and have answered a ping since `asked_at`.
    fn weigh_agreement(&self, cx: &Context, peers: &Peers, asked_at: Option<Time>) -> u128 {
        weigh(cx, |_, peer| {
            self.named.get(peer) == Some(&cx.committee.checkpoint())
                && asked_at.is_none_or(|asked_at| peers.has_answered_since(peer, asked_at))
        })
    }

    pub fn on_conflict(&mut self, now: Time) {
        self.conflict_at = now;
    }

    /// Whether a quorum has named the node's checkpoint since the last conflict, so that it has missed no close.
    pub fn is_reassured(&self, cx: &Context, peers: &Peers) -> bool {
        !self.is_pending() && vouches(cx, self.weigh_agreement(cx, peers, Some(self.conflict_at)))
    }

    /// The node has not listened for this long.
    pub fn postpone(&mut self, lost: Duration) {
        let times = self.pages.values_mut().map(|page| &mut page.came_at);
        times.chain(&mut self.opens_at).for_each(|time| *time = *time + lost);
    }

    /// The node has not listened for so long that a close could have come after all that it has been told.
    pub fn ask_again(&mut self, now: Time) {
        self.begin_anew(now);
        self.asked_at = self.opens_at.and(Some(now));
    }

    /// The node has heard no strangers until now, so the time that it has waited counts for nothing.
    pub fn begin_anew(&mut self, now: Time) {
        self.pages.values_mut().for_each(|page| page.came_at = now);
        self.opens_at = self.opens_at.and(Some(now + HEARING));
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
        debug_assert!(!chain.is_empty(), "a page has a checkpoint");
        self.pages.entry(from).or_insert(Page { came_at: now, chain });
    }

    /// When the first page came, if each that waits begins with a checkpoint of this ledger head.
    pub fn shown_only(&self, head: LedgerHead) -> Option<Time> {
        let agree = self.pages.values().all(|page| page.chain[0].1.checkpoint.ledger_head == head);
        self.pages.values().map(|page| page.came_at).min().filter(|_| agree)
    }

    /// The rest of this peer's page is of no use.
    pub fn dismiss(&mut self, peer: &PublicKey) {
        self.pages.remove(peer);
    }

    /// `share_of` is the digest that a seat has sent its own signature for.
    pub fn poll(
        &mut self,
        cx: &Context,
        wait: Wait,
        share_of: impl Fn(SeatIndex) -> Option<Hash>,
        out: &mut Outbox,
    ) -> Option<Heard> {
        self.certified.retain(|digest, _| self.pages.values().any(|page| page.chain[0].0 == *digest));
        let branches = self.weigh_branches(cx, share_of);
        let from = match self.choose(cx, wait, &branches) {
            Some(from) => from,
            None => {
                let (&from, first) = self.pages.iter().min_by_key(|(_, page)| page.came_at)?;
                if !out.poll(first.came_at + HEARING) {
                    return None;
                }
                if let Wait::Briefly(shown) = wait {
                    let ours = &self.certified[&first.chain[0].0];
                    let is_rival = |other: &&Arc<CertifiedCheckpoint>| other.checkpoint != ours.checkpoint;
                    if let Some(rival) = self.certified.values().chain(shown).find(is_rival) {
                        let [ours, rival] = [ours, rival].map(|each| CertifiedCheckpoint::clone(each));
                        let parent = cx.checkpoint.checkpoint.clone();
                        return Some(Heard::Conflict(Arc::new(Conflict { parent, ours, rival })));
                    }
                    // Whoever knows of a later checkpoint has had the same time.
                    self.current_at = Some(cx.now);
                    from
                } else {
                    let mut backed = branches.iter().filter(|(stake, _)| *stake >= cx.committee.blocking());
                    backed.next().filter(|_| backed.next().is_none())?.1
                }
            }
        };
        let mut page = self.pages.remove(&from).expect("it was chosen");
        let (_, certified) = page.chain.pop_front().expect("never empty");
        self.pages.extend((!page.chain.is_empty()).then_some((from, page)));
        Some(Heard::Checkpoint(from, certified))
    }

    /// For each checkpoint that waits, the stake of the others that have named it, and a peer that has shown it.
    fn weigh_branches(
        &self,
        cx: &Context,
        share_of: impl Fn(SeatIndex) -> Option<Hash>,
    ) -> Vec<(u128, PublicKey)> {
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
        branches.into_iter().map(support).collect()
    }

    /// A peer whose next checkpoint need not wait. If there is none, all that wait are certified.
    fn choose(&mut self, cx: &Context, wait: Wait, branches: &[(u128, PublicKey)]) -> Option<PublicKey> {
        let is_next = |page: &Page| page.chain[0].1.checkpoint.previous == cx.committee.checkpoint();
        if let Some((&from, _)) = self.pages.iter().find(|(_, page)| wait == Wait::NotAtAll || !is_next(page))
        {
            return Some(from);
        }
        // Keys that have only just retired are not feared. Byzantine signers could otherwise hold up every close.
        let is_current =
            self.opens_at.is_none() && self.current_at.is_some_and(|then| cx.now - then < HEARING);
        let &(stake, best) = branches.iter().max()?;
        if stake >= cx.committee.blocking()
            && (makes_quorum(cx, stake) || (is_current && branches.len() == 1))
        {
            return Some(best);
        }
        // Only a certificate may keep the node waiting.
        for (&from, Page { chain, .. }) in &self.pages {
            let (digest, certified) = &chain[0];
            if !self.certified.contains_key(digest) {
                if CertifiedCheckpoint::clone(certified).verify(&cx.committee).is_err() {
                    return Some(from);
                }
                self.certified.insert(*digest, certified.clone());
            }
        }
        None
    }
}

/// Whether other seats with this stake make a quorum with the node.
fn makes_quorum(cx: &Context, others: u128) -> bool {
    others + cx.committee.weigh(cx.committee.seat_of(&cx.me)) >= cx.committee.quorum()
}

/// Whether they do, and are a blocking stake or all that there is.
fn vouches(cx: &Context, others: u128) -> bool {
    let all = weigh(cx, |_, _| true);
    makes_quorum(cx, others) && others >= cx.committee.blocking().min(all)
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

        fn heard(&mut self) -> Option<Heard> {
            let Fixture { cx, out, .. } = &mut self.fixture;
            self.hearing.poll(cx, Wait::Briefly(None), |_| None, out)
        }

        fn poll(&mut self) -> Option<Arc<CertifiedCheckpoint>> {
            let Heard::Checkpoint(_, certified) = self.heard()? else { panic!("a conflict") };
            Some(certified)
        }
    }

    #[test]
    fn a_checkpoint_is_followed_at_once_when_a_quorum_of_the_seats_names_it() {
        let mut scene = Scene::new();
        [1, 2, 4, 8, 9].into_iter().for_each(|peer| scene.show(peer, 0));
        assert_eq!(scene.poll(), None);
        assert!(scene.hearing.is_pending());
        scene.hearing.on_status(node(3), scene.branches[0].checkpoint.digest());
        assert_eq!(scene.poll().as_ref(), Some(&scene.branches[0]));
    }

    #[test]
    fn otherwise_it_is_followed_or_contested_after_a_wait_that_no_peer_can_prolong() {
        for (first, later) in [(0, 0), (0, 1), (1, 0)] {
            let mut scene = Scene::new();
            scene.show(1, first);
            scene.fixture.advance(HEARING - millis(1));
            [(1, first), (2, later), (3, later)]
                .into_iter()
                .take(if first == later { 2 } else { 3 })
                .for_each(|(peer, branch)| scene.show(peer, branch));
            assert_eq!(scene.poll(), None);
            scene.fixture.advance(millis(1));
            match first == later {
                true => assert_eq!(scene.poll().as_ref(), Some(&scene.branches[later])),
                false => assert!(matches!(scene.heard(), Some(Heard::Conflict(_)))),
            }
        }
    }

    #[test]
    fn a_hearing_that_begins_anew_takes_its_whole_time() {
        let mut scene = Scene::new();
        scene.show(1, 0);
        scene.fixture.advance(HEARING);
        scene.hearing.begin_anew(scene.fixture.cx.now);
        scene.fixture.advance(HEARING - millis(1));
        assert_eq!(scene.poll(), None);
        scene.fixture.advance(millis(1));
        assert_eq!(scene.poll().as_ref(), Some(&scene.branches[0]));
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
