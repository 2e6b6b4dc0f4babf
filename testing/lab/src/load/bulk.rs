//! `--bulk`: a sender that costs so little that one machine can fill a network. It uses no SDK, and has no task or timer for
//! each request. It still verifies every receipt, sends again whatever is refused, and leaves a node that fails.
//!
//! The clients of one shard that prefer the same validator share a *lane*: one stream, on which all that is due goes at once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use epochal_api::receipt_batch::Group;
use epochal_api::{ReceiptBatch, SubmitBatch, SubmitRequest};
use epochal_client::Client;
use epochal_protocol::{CommitProof, LedgerHead, Position, ProvedEntries, TrustError, codec};
use futures_util::stream::poll_fn;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, mpsc};
use tokio::time::sleep;

use super::script::{Act, Cue, Signed};
use super::shard::Shard;
use crate::access;
use crate::clock::{Clock, SECOND, wall_time};
use crate::plan::{Holder, Plan};

/// How often a lane sends what has fallen due.
const PERIOD_US: i64 = 2000;
/// What a node takes in one message.
const MOST_CALLS: usize = 1024;
const MOST_BYTES: usize = 64 << 10;
/// The most that protobuf adds to a request in a message.
const FRAMING_BYTES: usize = 20;
/// How long a refused request waits before it is sent again.
const RETRY_US: i64 = SECOND / 10;
/// A lane leaves a node that has given no receipt for so long, while some were due.
const PATIENCE_US: i64 = 3 * SECOND;
const RECONNECT: Duration = Duration::from_millis(50);
const CHECKPOINT_LIMIT: Duration = Duration::from_secs(5);
/// How many commit proofs are remembered.
const PROOFS: usize = 256;

/// The verdict on a commit proof, once some lane has reached it. `None` means that it proves nothing now.
type Verdict = Arc<OnceCell<Option<LedgerHead>>>;

/// What the lanes of one host share.
pub struct Bulk {
    plan: Arc<Plan>,
    /// It fetches the checkpoints, and remembers the highest position seen.
    client: Client,
    /// The latest commit proofs, newest first. Each is verified once.
    proofs: Mutex<VecDeque<(Vec<u8>, Verdict)>>,
}

/// A call's tag is the number of its cue in the lane.
struct Lane {
    bulk: Arc<Bulk>,
    shard: Arc<Shard>,
    clock: Clock,
    cues: Vec<Cue>,
    has_receipt: Vec<bool>,
    /// How many cues have been sent at least once, and how many of those have no receipt.
    sent: usize,
    open: usize,
    /// The cues to send again, each with the time from which to do so.
    again: VecDeque<(i64, usize)>,
    /// Since when it has waited in vain for a receipt from its present node.
    waiting_since_us: i64,
}

impl Bulk {
    pub fn new(plan: Arc<Plan>, client: Client) -> Arc<Self> {
        Arc::new(Self { plan, client, proofs: Mutex::default() })
    }

    pub fn highest_seen(&self) -> Position {
        self.client.seen()
    }

    /// Sends these cues to the validator `home`, or to the seated ones after it. It ends when all have receipts, or at the deadline.
    pub async fn offer(self: Arc<Self>, shard: Arc<Shard>, cues: Vec<Cue>, home: u32, clock: Clock) {
        let (plan, has_receipt) = (self.plan.clone(), vec![false; cues.len()]);
        let mut lane = Lane {
            bulk: self.clone(),
            shard,
            clock,
            cues,
            has_receipt,
            sent: 0,
            open: 0,
            again: VecDeque::new(),
            waiting_since_us: 0,
        };
        let mut validator = home;
        while clock.now() < plan.deadline_us() && lane.stream_to(home, validator).await.is_err() {
            let seated = plan.validators_in(self.client.network().light_client().committee().seats());
            validator = seated.iter().copied().find(|&next| next > validator).unwrap_or(seated[0]);
            let unanswered = (0..lane.sent).filter(|&nth| !lane.has_receipt[nth]);
            lane.again = unanswered.map(|nth| (i64::MIN, nth)).collect();
            sleep(RECONNECT).await;
        }
    }

    async fn verify(&self, encoded: &[u8]) -> Option<LedgerHead> {
        let verdict = {
            let mut proofs = self.proofs.lock();
            let known = proofs.iter().find(|(known, _)| known == encoded).map(|(_, verdict)| verdict.clone());
            known.unwrap_or_else(|| {
                proofs.truncate(PROOFS - 1);
                proofs.push_front((encoded.to_vec(), Verdict::default()));
                proofs[0].1.clone()
            })
        };
        *verdict.get_or_try_init(|| self.check(encoded)).await.ok()?
    }

    /// Fails if it could not tell.
    async fn check(&self, encoded: &[u8]) -> Result<Option<LedgerHead>> {
        let proof: CommitProof = codec::decode(encoded)?;
        loop {
            let trust = self.client.network().light_client();
            match trust.verify(&proof, wall_time()) {
                Ok(head) => {
                    self.client.has_seen(head.position);
                    return Ok(Some(head));
                }
                Err(TrustError::Behind { .. }) => {
                    let page = self.client.checkpoints(trust.committee().epoch(), CHECKPOINT_LIMIT).await?;
                    ensure!(!page.is_empty(), "the checkpoint has yet to spread");
                }
                Err(_) => return Ok(None),
            }
        }
    }
}

impl Lane {
    /// Fails if the node does, and is done when the lane is.
    async fn stream_to(&mut self, home: u32, validator: u32) -> Result<()> {
        let (clock, plan) = (self.clock, self.bulk.plan.clone());
        let (messages, mut outgoing) = mpsc::channel(1);
        let mut api = access::connect(&plan, Holder::Caller(home), validator)?;
        let opening = api.submit_batches(poll_fn(move |context| outgoing.poll_recv(context)));
        let mut answers = tokio::time::timeout(crate::clock::span(PATIENCE_US), opening).await??.into_inner();
        let mut tick_us = clock.now();
        self.waiting_since_us = tick_us;
        while (self.open > 0 || self.sent < self.cues.len()) && clock.now() < plan.deadline_us() {
            let room = async {
                clock.reach(tick_us).await;
                messages.reserve().await
            };
            tokio::select! {
                answer = answers.message() => self.take(answer?.context("the node ended the stream")?).await?,
                room = room => {
                    let (calls, is_full) = self.due_calls();
                    if !calls.is_empty() {
                        room?.send(SubmitBatch { calls });
                    }
                    tick_us = if is_full { tick_us } else { (clock.now().div_euclid(PERIOD_US) + 1) * PERIOD_US };
                }
                () = clock.reach(self.waiting_since_us + PATIENCE_US), if self.open > 0 => bail!("no receipt comes"),
            }
        }
        Ok(())
    }

    fn signed(&self, nth: usize) -> Signed {
        let Act::Submit(signed) = self.cues[nth].act else { unreachable!("a lane has only submissions") };
        signed
    }

    /// The calls of one message, and whether more are due.
    fn due_calls(&mut self) -> (Vec<SubmitRequest>, bool) {
        let (shard, now_us) = (self.shard.clone(), self.clock.now());
        let (mut state, mut calls, mut bytes) = (shard.state.lock(), Vec::new(), 0);
        if self.open == 0 {
            self.waiting_since_us = now_us;
        }
        while calls.len() < MOST_CALLS && bytes < MOST_BYTES {
            let nth = if let Some((_, nth)) = self.again.pop_front_if(|(at_us, _)| *at_us <= now_us) {
                state.count_retry(self.signed(nth).offers());
                nth
            } else if self.cues.get(self.sent).is_some_and(|cue| cue.at_us <= now_us) {
                state.count_unanswered(self.signed(self.sent).offers(), self.cues[self.sent].at_us, now_us);
                (self.sent, self.open) = (self.sent + 1, self.open + 1);
                self.sent - 1
            } else {
                return (calls, false);
            };
            let request = shard.request(&state, self.cues[nth].client as usize, self.signed(nth));
            bytes += FRAMING_BYTES + request.bytes().len();
            calls.push(SubmitRequest {
                request: request.bytes().clone(),
                tag: nth as u64,
                ..Default::default()
            });
        }
        (calls, true)
    }

    async fn take(&mut self, answer: ReceiptBatch) -> Result<()> {
        answer.refusals.iter().try_for_each(|refusal| self.put_off(refusal.tag))?;
        for group in answer.groups {
            match self.bulk.verify(&group.commit_proof).await {
                Some(head) => self.take_receipts(group, &head)?,
                // Its committee may have retired on the way. The node proves the same entries again, under the next one.
                None => group.tags.iter().try_for_each(|&tag| self.put_off(tag))?,
            }
        }
        Ok(())
    }

    /// The number of the cue with this tag, which must be waiting for its receipt.
    fn open_cue(&self, tag: u64) -> Result<usize> {
        let nth = tag as usize;
        ensure!(nth < self.sent && !self.has_receipt[nth], "the node answers a call that is not open");
        Ok(nth)
    }

    fn put_off(&mut self, tag: u64) -> Result<()> {
        let nth = self.open_cue(tag)?;
        self.shard.state.lock().count_put_off(self.signed(nth).offers());
        self.again.push_back((self.clock.now() + RETRY_US, nth));
        Ok(())
    }

    fn take_receipts(&mut self, group: Group, head: &LedgerHead) -> Result<()> {
        let (shard, mut tags) = (self.shard.clone(), group.tags.into_iter());
        for run in &group.runs {
            let run: ProvedEntries = codec::decode(run)?;
            run.verify(head)?;
            let (mut state, done_us) = (shard.state.lock(), self.clock.now());
            for (entry, tag) in run.entries.iter().zip(tags.by_ref()) {
                let nth = self.open_cue(tag)?;
                let signed = self.signed(nth);
                ensure!(
                    entry.request().is_some_and(|(request, _)| signed.is(request)),
                    "it is another's receipt"
                );
                state.certify_all(signed.offers(), entry, None, done_us);
                (self.has_receipt[nth], self.open, self.waiting_since_us) = (true, self.open - 1, done_us);
            }
        }
        Ok(())
    }
}
