//! Following the chain of checkpoints on others' word: for a node that missed a handover, and for any node that meets a
//! peer on a rival history.

use std::sync::Arc;
use std::time::Duration;

use epochal_flow::FairQueue;
use epochal_ledger::Contact;
use epochal_protocol::{
    CertifiedCheckpoint, Epoch, Invalid, LightClient, PublicKey, Seat, Stake, Time, TrustError, VERSION,
};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::{FlowKey, MEAN_WEIGHT, Peers};
use crate::{Message, PeerStatus, Recovered, Trust, limits};

/// The least time between two requests for checkpoints, whomever they go to.
const REQUEST_PERIOD: Duration = Duration::from_millis(40);

/// Asks peers for checkpoints that they claim to have.
#[derive(Debug)]
pub(crate) struct CheckpointFetcher {
    /// The peers that are yet to be asked, each at most once, and from which epoch on.
    claims: FairQueue<FlowKey, (PublicKey, Epoch)>,
    next_request: Time,
    /// Why the node cannot follow the network, for its operator to see.
    trouble: Option<String>,
}

impl Default for CheckpointFetcher {
    fn default() -> Self {
        Self { claims: FairQueue::new(1, limits::CHECKPOINT_CLAIMS), next_request: Time(0), trouble: None }
    }
}

/// The epoch of the checkpoint that a peer names.
fn named_epoch(status: PeerStatus) -> Epoch {
    Epoch(status.epoch.0.saturating_sub(1))
}

/// Whether the peer names a checkpoint where we know another.
pub(crate) fn contradicts(light_client: &LightClient, status: PeerStatus) -> bool {
    let named = named_epoch(status);
    match light_client.known(named) {
        Some(ours) => ours.digest() != status.checkpoint,
        None => light_client.known(named.next()).is_some_and(|child| !child.descends_from(status.checkpoint)),
    }
}

impl CheckpointFetcher {
    pub fn trouble(&self) -> Option<&str> {
        self.trouble.as_deref()
    }

    /// From which epoch on to ask for the checkpoints of a peer that does not name our latest. One that is simply behind,
    /// or that contradicts a checkpoint which is pinned, has nothing to tell us.
    pub fn wanted_from(cx: &Context, light_client: &LightClient, status: PeerStatus) -> Option<Epoch> {
        let named = named_epoch(status);
        match light_client.known(named) {
            None => (named > light_client.latest().epoch()).then_some(cx.epoch()),
            Some(ours) => {
                (named > light_client.pinned().epoch() && ours.digest() != status.checkpoint).then_some(named)
            }
        }
    }

    /// Asks a peer when its member's turn comes. A claim waits for that, or false ones that came just before each true one
    /// would keep all of those out. A peer is not asked again until all could have been.
    pub fn ask(&mut self, cx: &Context, peer: PublicKey, from: Epoch, peers: &mut Peers, out: &mut Outbox) {
        let (flow, round) = (peers.flow(&peer), REQUEST_PERIOD * (peers.connected().len() as u32 + 4));
        let is_waiting = self.claims.waiting(flow.key).any(|(claimant, _)| *claimant == peer);
        if !is_waiting && peers.take_checkpoint_request(cx, &peer, round) {
            self.claims.push(flow, (peer, from), 1);
        }
        self.poll(cx, out);
    }

    /// Asks the next peer that waits, if it is time.
    pub fn poll(&mut self, cx: &Context, out: &mut Outbox) {
        while !self.claims.is_empty() && out.poll(self.next_request) {
            let (flow, (peer, from)) = self.claims.pop().expect("a claim waits");
            self.claims.charge(flow, MEAN_WEIGHT as usize);
            self.next_request = cx.now + REQUEST_PERIOD;
            Self::ask_now(peer, from, out);
        }
    }

    /// Asks out of turn, which is for following up a page that the peer has just sent.
    pub fn ask_now(peer: PublicKey, from: Epoch, out: &mut Outbox) {
        out.send(peer, Message::FetchCheckpoints { from, limit: u8::MAX });
    }

    /// A full page may not be the last.
    pub fn ask_for_next_page(peer: PublicKey, page: &[Arc<CertifiedCheckpoint>], out: &mut Outbox) {
        if page.len() == limits::CHECKPOINT_PAGE {
            Self::ask_now(peer, page[page.len() - 1].checkpoint.epoch().next(), out);
        }
    }

    /// The light client would not take a checkpoint.
    pub fn on_rejected(&mut self, error: &TrustError) {
        if matches!(error, TrustError::Expired { .. }) && self.trouble.replace(error.to_string()).is_none() {
            tracing::error!("cannot follow the network: {error}");
        } else {
            tracing::debug!("a checkpoint was not taken: {error}");
        }
    }
}

/// Those who left at the last close. A node with no ledger to name its contacts must let them in, since after a
/// wholly new committee's first close they may be the only holders of the state.
pub(crate) fn leavers(cx: &Context, trust: &Trust) -> Vec<Contact> {
    let has_left = |old: &&Seat| cx.committee.seats().iter().all(|seat| seat.member != old.member);
    let contact = |seat: &Seat| Contact {
        observer: false,
        stake: Stake(0),
        member: seat.member,
        node_key: seat.node_key,
        address: Some(seat.address.clone()),
    };
    trust.retired().iter().filter(has_left).map(contact).collect()
}

/// The trust to start with. Where the disks are ahead of it, the shell must have verified them.
pub(crate) fn starting_trust(trust: Trust, recovered: &Recovered) -> Result<Trust, Invalid> {
    let kept = recovered.checkpoints.as_ref().map(|(latest, _)| &**latest);
    let recorded = recovered.signing.as_ref().map(|(keyring, _)| keyring.checkpoint());
    let (held, latest) = (kept.into_iter().chain(recorded), &trust.latest().checkpoint);
    if held.clone().any(|held| held.checkpoint.network != latest.network) {
        return Err(Invalid::Shape("the trusted checkpoint and the disks are of different networks"));
    }
    if trust.rules_out(recovered) {
        return Err(Invalid::Shape("the disks follow a history that the trusted checkpoint rules out"));
    }
    match held.max_by_key(|held| held.checkpoint.epoch()) {
        Some(held) if held.checkpoint.epoch() > latest.epoch() => Trust::new(held.clone()),
        _ => Ok(trust),
    }
}

/// Fails, with advice for the operator, if this epoch runs a version of the protocol that is newer than ours.
pub(crate) fn check_version(cx: &Context) -> Result<(), String> {
    let needed = cx.checkpoint.checkpoint.next_version;
    if needed > VERSION {
        return Err(format!(
            "the network has moved to protocol version {needed}, and this is version {VERSION}; upgrade it"
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{NetworkId, View};

    use super::*;
    use crate::peers::member;
    use crate::testing::{Fixture, next_checkpoint, next_checkpoint_at, node};

    /// The certified checkpoints of epochs 0 to 2, and a node that has followed them from the first.
    fn history() -> (Fixture, Vec<Arc<CertifiedCheckpoint>>) {
        let mut fixture = Fixture::new();
        let mut chain = vec![fixture.cx.checkpoint.clone()];
        for _ in 0..2 {
            fixture.enter_next_epoch();
            chain.push(fixture.cx.checkpoint.clone());
        }
        (fixture, chain)
    }

    /// The status of a peer whose latest checkpoint is this one.
    fn naming(certified: &CertifiedCheckpoint) -> PeerStatus {
        let (epoch, checkpoint) = (certified.checkpoint.epoch().next(), certified.checkpoint.digest());
        PeerStatus {
            epoch,
            checkpoint,
            view: View(1),
            can_lead: true,
            is_whole: true,
            sync_ms: 0,
            is_short_of_shards: false,
            site: None,
            floor: Default::default(),
            can_vote: true,
            delay_ms: 0,
            clock: Time(0),
        }
    }

    #[test]
    fn checkpoints_are_wanted_from_a_peer_that_is_ahead_or_contradicts_what_was_only_heard() {
        let (fixture, chain) = history();
        let light_client = following(&chain[1..], &fixture).light_client().clone();
        let wanted = |theirs| CheckpointFetcher::wanted_from(&fixture.cx, &light_client, naming(theirs));
        let [rival_of_pinned, rival_of_heard, ahead] =
            [0, 1, 2].map(|parent| next_checkpoint(&chain[parent].checkpoint, 1));
        assert_eq!(wanted(&ahead), Some(Epoch(3)));
        assert_eq!(wanted(&rival_of_heard), Some(Epoch(2)));
        assert_eq!(wanted(&rival_of_pinned), None);
        assert!(chain.iter().all(|ours| wanted(ours).is_none()));
    }

    #[test]
    fn a_member_that_rotates_its_observers_crowds_out_only_its_own_claims() {
        let (mut fetcher, honest) = (CheckpointFetcher::default(), (node(1), Epoch(0)));
        fetcher.claims.push(member(1), honest, 1);
        for _ in 0..2 * limits::CHECKPOINT_CLAIMS {
            fetcher.claims.push(member(0), (node(9), Epoch(0)), 1);
        }
        assert!(fetcher.claims.waiting(member(0).key).count() < limits::CHECKPOINT_CLAIMS);
        assert!(fetcher.claims.waiting(member(1).key).eq([&honest]));
    }

    #[test]
    fn a_rival_is_recognised_even_to_the_parent_of_the_pinned_checkpoint() {
        let (_, chain) = history();
        let light_client = LightClient::new(chain[2].checkpoint.clone()).unwrap();
        let [rival_of_parent, rival, ahead] =
            [0, 1, 2].map(|parent| next_checkpoint(&chain[parent].checkpoint, 1));
        assert!(contradicts(&light_client, naming(&rival_of_parent)));
        assert!(contradicts(&light_client, naming(&rival)));
        assert!(!contradicts(&light_client, naming(&ahead)));
        assert!(chain.iter().all(|ours| !contradicts(&light_client, naming(ours))));
    }

    #[test]
    fn a_peer_that_keeps_claiming_to_be_ahead_does_not_take_the_turn_of_another() {
        let (mut fixture, mut fetcher) = (Fixture::new(), CheckpointFetcher::default());
        fixture.connect_all();
        for expected in [1, 2, 3] {
            for claimant in [1, 2, 3] {
                fetcher.ask(&fixture.cx, node(claimant), Epoch(1), &mut fixture.peers, &mut fixture.out);
            }
            let asked: Vec<_> = fixture.sent().into_iter().flat_map(|(to, _)| to).collect();
            assert_eq!(asked, [node(expected)]);
            fixture.advance(REQUEST_PERIOD);
        }
    }

    #[test]
    fn a_claim_that_comes_just_after_another_is_not_forgotten() {
        let (mut fixture, mut fetcher) = (Fixture::new(), CheckpointFetcher::default());
        fixture.connect_all();
        for claimant in [1, 2] {
            fetcher.ask(&fixture.cx, node(claimant), Epoch(1), &mut fixture.peers, &mut fixture.out);
        }
        fixture.advance(REQUEST_PERIOD);
        fetcher.poll(&fixture.cx, &mut fixture.out);
        let asked: Vec<_> = fixture.sent().into_iter().flat_map(|(to, _)| to).collect();
        assert_eq!(asked, [node(1), node(2)]);
    }

    #[test]
    fn of_all_rejections_only_expiry_is_for_the_operator() {
        let mut fetcher = CheckpointFetcher::default();
        fetcher.on_rejected(&TrustError::Overruled { pinned: Epoch(1) });
        assert_eq!(fetcher.trouble(), None);
        fetcher.on_rejected(&TrustError::Expired { epoch: Epoch(1) });
        assert!(fetcher.trouble().is_some());
    }

    /// The trust of a node that was given the first of these, and has heard the rest.
    fn following(chain: &[Arc<CertifiedCheckpoint>], fixture: &Fixture) -> Trust {
        let mut trust = Trust::new(CertifiedCheckpoint::clone(&chain[0])).unwrap();
        chain[1..].iter().for_each(|heard| assert_eq!(trust.hear(heard, fixture.cx.now), Ok(true)));
        trust
    }

    fn disks_up_to(chain: &[Arc<CertifiedCheckpoint>]) -> Recovered {
        let checkpoints = Some((chain[chain.len() - 1].clone(), chain[0].clone()));
        Recovered {
            signing: None,
            state: None,
            last_commit: None,
            checkpoints,
            gaps: Vec::new(),
            evidence: Vec::new(),
            has_turn: false,
        }
    }

    #[test]
    fn a_node_starts_from_its_latest_checkpoint_even_if_its_disks_are_older() {
        let (fixture, chain) = history();
        for (trusted, kept) in [(2, 3), (3, 1)] {
            let trust = starting_trust(following(&chain[..trusted], &fixture), &disks_up_to(&chain[..kept]));
            assert_eq!(*trust.unwrap().latest(), chain[2]);
        }
        let mut foreign = next_checkpoint(&chain[2].checkpoint, 0);
        foreign.checkpoint.network = NetworkId::ZERO;
        assert!(starting_trust(Trust::new(foreign).unwrap(), &disks_up_to(&chain[..1])).is_err());
    }

    #[test]
    fn a_restart_leaves_checkpoints_that_were_only_heard_open_to_evidence() {
        let (fixture, chain) = history();
        let saved = Trust::decode(&following(&chain, &fixture).encode()).unwrap();
        let mut trust = starting_trust(saved, &disks_up_to(&chain)).unwrap();
        let verdict = trust.hear(&next_checkpoint(&chain[0].checkpoint, 1), fixture.cx.now);
        assert!(matches!(verdict, Err(TrustError::Conflict(_))), "{verdict:?}");
        assert!(Trust::decode(&trust.encode()).unwrap().conflict().is_some());
    }

    #[test]
    fn a_node_that_only_hears_closes_saves_those_of_one_trusting_period() {
        let (_, chain) = history();
        let (mut trust, began) = (
            Trust::new(CertifiedCheckpoint::clone(&chain[0])).unwrap(),
            chain[0].checkpoint.ledger_head.time,
        );
        let epoch = Duration::from_secs(chain[0].checkpoint.trusting_seconds / 4);
        let sizes = Vec::from_iter((1..20).map(|nth| {
            let now = began + nth * epoch;
            assert_eq!(trust.hear(&next_checkpoint_at(&trust.latest().checkpoint, 0, now), now), Ok(true));
            trust.encode().len()
        }));
        assert!(
            sizes[..5].is_sorted_by(|a, b| a < b) && sizes[5..].iter().all(|&size| size == sizes[4]),
            "{sizes:?}"
        );
    }

    #[test]
    fn a_signed_close_ends_wariness_until_the_conflict_is_reached_or_another_is_met() {
        let (fixture, chain) = history();
        let conflict_after = |nth: usize| {
            let parent = chain[nth].checkpoint.clone();
            let [ours, rival] = [0, 1].map(|branch| next_checkpoint(&parent, branch));
            Arc::new(epochal_protocol::Conflict { parent, ours, rival })
        };
        let after_signing = |parent| {
            let mut trust = following(&chain[..1], &fixture);
            trust.on_conflict(conflict_after(parent));
            trust.pin_signed(&chain[1], LightClient::new(chain[1].checkpoint.clone()).unwrap());
            let trust = Trust::decode(&trust.encode()).unwrap();
            assert_eq!(trust.conflict(), Some(&conflict_after(parent)));
            trust
        };
        assert_eq!([0, 1, 2].map(|parent| after_signing(parent).is_wary()), [false, true, false]);
        let [mut past, mut ahead] = [0, 2].map(after_signing);
        for trust in [&mut past, &mut ahead] {
            assert_eq!(trust.hear(&chain[2], fixture.cx.now), Ok(true));
        }
        assert_eq!([past.is_wary(), ahead.is_wary()], [false, true]);
        assert!(past.hear(&next_checkpoint(&chain[1].checkpoint, 1), fixture.cx.now).is_err());
        assert!(!past.is_wary(), "that rival is to a close which it has passed");
        past.on_conflict(conflict_after(2));
        assert!(Trust::decode(&past.encode()).unwrap().is_wary());
    }

    #[test]
    fn disks_that_contradict_the_given_checkpoint_stop_the_node() {
        let (_, chain) = history();
        let given = Trust::new(next_checkpoint(&chain[0].checkpoint, 1)).unwrap();
        for kept in [2, 3] {
            assert!(starting_trust(given.clone(), &disks_up_to(&chain[..kept])).is_err());
        }
    }

    #[test]
    fn expiry_spares_only_a_close_that_was_executed_before_it() {
        let (fixture, chain) = history();
        let (digest, expired) = (chain[1].checkpoint.digest(), Time(u64::MAX));
        for (executed_at, is_taken) in [(fixture.cx.now, true), (expired, false)] {
            let mut trust = following(&chain[..1], &fixture);
            trust.on_close(digest, executed_at);
            assert!(trust.hear(&next_checkpoint(&chain[0].checkpoint, 1), expired).is_err());
            assert_eq!(trust.hear(&chain[1], expired).is_ok(), is_taken);
        }
    }
}
