//! Following the chain of checkpoints on others' word: for a node that missed a handover, and for any node that meets a
//! peer on a rival history.

use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::Safety;
use epochal_flow::FairQueue;
use epochal_protocol::{
    CertifiedCheckpoint, Checkpoint, Epoch, Invalid, LightClient, PublicKey, Time, TrustError, VERSION,
};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::{FlowKey, MEAN_WEIGHT, Peers};
use crate::{Message, PeerStatus, Recall, Recovered, Requester, Task, limits};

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
        Self { claims: FairQueue::new(1, usize::MAX), next_request: Time(0), trouble: None }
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
    /// or that contradicts a checkpoint which is beyond doubt, has nothing to tell us.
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

/// The checkpoint to start from. Of equals, the one that was given out of band overrides a rival on the disks.
pub(crate) fn latest_checkpoint<'a>(
    given: &'a CertifiedCheckpoint,
    recovered: &'a Recovered,
) -> Result<&'a CertifiedCheckpoint, Invalid> {
    let kept = recovered.checkpoints.as_ref().map(|(latest, _)| &**latest);
    let recorded = recovered.signing.as_ref().map(|(keyring, _)| keyring.checkpoint());
    let known = [kept, recorded, Some(given)].into_iter().flatten();
    if known.clone().any(|known| known.checkpoint.network != given.checkpoint.network) {
        return Err(Invalid::Shape("the trusted checkpoint and the disks are of different networks"));
    }
    Ok(known.max_by_key(|known| known.checkpoint.epoch()).unwrap_or(given))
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

/// A restart must not put beyond doubt a checkpoint that was only heard from peers. A replica starts out pinned at its
/// latest. This reads back those since the last that it was `given` or witnessed, for [`restore_trust`].
pub(crate) fn recall(cx: &Context, given: &Checkpoint, safety: &Safety, out: &mut Outbox) {
    let from = given.epoch().max(safety.witnessed_close());
    let recall =
        Recall { given: (from == given.epoch()).then(|| given.digest()), started_at: cx.checkpoint.clone() };
    out.store(Task::ReadCheckpoints { requester: Requester::Recall(recall), from, limit: usize::MAX });
}

/// Makes the light client open again to evidence against the checkpoints that were read back. Fails, with advice for the
/// operator, if they do not start with the one that was given.
pub(crate) fn restore_trust(
    light_client: &mut LightClient,
    Recall { given, started_at }: Recall,
    mut chain: Vec<Arc<CertifiedCheckpoint>>,
    now: Time,
) -> Result<(), String> {
    if chain.first().zip(given).is_some_and(|(kept, given)| kept.checkpoint.digest() != given) {
        return Err("its disks follow a history that the trusted checkpoint rules out; \
                    move the data folder aside, delete the keys folder, and start it again"
            .into());
    }
    let start = &started_at.checkpoint;
    if light_client.pinned() == start && light_client.check(now).is_ok() {
        chain.retain(|kept| kept.checkpoint.epoch() < start.epoch());
        chain.push(started_at);
        chain.extend_from_slice(light_client.heard());
        // If some were lost with the data, there is nothing to hold a rival against.
        if let Ok(resumed) = LightClient::resume(chain) {
            *light_client = resumed;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{NetworkId, View};

    use super::*;
    use crate::testing::{Fixture, next_checkpoint, node};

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
            delay_ms: 0,
            clock: Time(0),
        }
    }

    #[test]
    fn checkpoints_are_wanted_from_a_peer_that_is_ahead_or_contradicts_what_was_only_heard() {
        let (fixture, chain) = history();
        let light_client = LightClient::resume(chain[1..].to_vec()).unwrap();
        let wanted = |theirs| CheckpointFetcher::wanted_from(&fixture.cx, &light_client, naming(theirs));
        let [rival_of_pinned, rival_of_heard, ahead] =
            [0, 1, 2].map(|parent| next_checkpoint(&chain[parent].checkpoint, 1));
        assert_eq!(wanted(&ahead), Some(Epoch(3)));
        assert_eq!(wanted(&rival_of_heard), Some(Epoch(2)));
        assert_eq!(wanted(&rival_of_pinned), None);
        assert!(chain.iter().all(|ours| wanted(ours).is_none()));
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

    #[test]
    fn a_node_starts_from_its_latest_checkpoint_and_the_given_one_wins_a_tie() {
        let (_, chain) = history();
        let checkpoints = Some((chain[2].clone(), chain[0].clone()));
        let disks = Recovered { signing: None, state: None, checkpoints, gaps: Vec::new() };
        assert_eq!(latest_checkpoint(&chain[1], &disks), Ok(&*chain[2]));
        let mut rival = next_checkpoint(&chain[1].checkpoint, 1);
        assert_eq!(latest_checkpoint(&rival, &disks), Ok(&rival));
        rival.checkpoint.network = NetworkId::ZERO;
        assert!(latest_checkpoint(&rival, &disks).is_err());
    }

    #[test]
    fn a_restart_leaves_checkpoints_that_were_only_heard_open_to_evidence() {
        let (fixture, chain) = history();
        let mut light_client = LightClient::new(chain[2].checkpoint.clone()).unwrap();
        let recall = Recall { given: Some(chain[0].checkpoint.digest()), started_at: chain[2].clone() };
        restore_trust(&mut light_client, recall, chain.clone(), fixture.cx.now).unwrap();
        let verdict = light_client.update(next_checkpoint(&chain[0].checkpoint, 1), fixture.cx.now);
        assert!(matches!(verdict, Err(TrustError::Conflict(_))), "{verdict:?}");
    }

    #[test]
    fn disks_that_contradict_the_given_checkpoint_stop_the_node() {
        let (fixture, chain) = history();
        let mut light_client = LightClient::new(chain[2].checkpoint.clone()).unwrap();
        let given = next_checkpoint(&chain[0].checkpoint, 1).checkpoint.digest();
        let recall = Recall { given: Some(given), started_at: chain[2].clone() };
        assert!(restore_trust(&mut light_client, recall, chain[1..].to_vec(), fixture.cx.now).is_err());
    }
}
