//! Puts questions to one validator in particular, and believes what it says. The SDK would fail over,
//! and would hide a false answer from the checker.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use epochal_api::problem::Code;
use epochal_api::{
    GetCheckpointsRequest, GetLogRequest, GetStatementRequest, GetStatusRequest, StatusResponse,
};
use epochal_client::Client;
use epochal_protocol::{CertifiedCheckpoint, Entry, Epoch, LogPage, Position, codec};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use crate::access::{self, Api};
use crate::plan::{Holder, Plan};

const STATUS_LIMIT: Duration = Duration::from_secs(2);
const PAGE_LIMIT: Duration = Duration::from_secs(10);
/// How many validators are asked who leads, and how many answers are enough. Some are dead or cut off.
const ASKED: usize = 8;
const HEARD: usize = 3;
const LEADER_ROUND: Duration = Duration::from_millis(200);

pub struct Probe(Api);

pub struct Probes {
    plan: Arc<Plan>,
    probes: Vec<Probe>,
}

impl Probe {
    pub async fn status(&self) -> Option<StatusResponse> {
        self.ask_status(GetStatusRequest { brief: true, ..Default::default() }).await
    }

    pub async fn detailed_status(&self) -> Option<StatusResponse> {
        self.ask_status(GetStatusRequest::default()).await
    }

    async fn ask_status(&self, request: GetStatusRequest) -> Option<StatusResponse> {
        let answer = timeout(STATUS_LIMIT, self.0.clone().get_status(request)).await;
        Some(answer.ok()?.ok()?.into_inner())
    }

    /// Whether its index of statements has opened, or has failed for good. A node is ready before that.
    pub async fn answers_statements(&self) -> bool {
        let call = GetStatementRequest { limit: 1, ..Default::default() };
        let Ok(Ok(answer)) = timeout(PAGE_LIMIT, self.0.clone().get_statement(call)).await else {
            return false;
        };
        answer.into_inner().problem.is_none_or(|problem| problem.code() != Code::NotYet)
    }

    /// From one to `limit` entries; or the problem, if the validator named one.
    pub async fn entries(&self, from: Position, limit: u64) -> Result<Vec<Entry>, Option<Code>> {
        let call = GetLogRequest { from: from.0, limit: limit.try_into().unwrap_or(u32::MAX) };
        let answer = timeout(PAGE_LIMIT, self.0.clone().get_log(call)).await;
        let answer = answer.ok().and_then(Result::ok).ok_or(None)?.into_inner();
        if let Some(problem) = answer.problem {
            return Err(Some(problem.code()));
        }
        let mut entries = codec::decode::<LogPage>(&answer.page).map_err(|_| None)?.proved.entries;
        entries.truncate(limit as usize);
        if entries.is_empty() { Err(None) } else { Ok(entries) }
    }

    pub async fn checkpoints(&self, from: Epoch) -> Option<Vec<CertifiedCheckpoint>> {
        let call = GetCheckpointsRequest { from_epoch: from.0 };
        let answer = timeout(PAGE_LIMIT, self.0.clone().get_checkpoints(call)).await.ok()?.ok()?;
        answer.into_inner().checkpoints.iter().map(|bytes| codec::decode(bytes).ok()).collect()
    }
}

impl Probes {
    /// Connects to each validator on first use.
    pub fn new(plan: Arc<Plan>, runtime: &Handle) -> Result<Self> {
        let _inside = runtime.enter();
        let probe = |validator| access::connect(&plan, Holder::Lab, validator).map(Probe);
        Ok(Self { probes: plan.layout.validators().map(probe).collect::<Result<_>>()?, plan })
    }

    pub fn of(&self, validator: u32) -> &Probe {
        &self.probes[validator as usize]
    }

    /// The leader of the latest view that some seated validators are in. It keeps asking until one answers.
    pub async fn leader(&self, client: &Client) -> u32 {
        let mut asked = 0;
        loop {
            let committee = client.network().light_client().committee().clone();
            let seated = self.plan.validators_in(committee.seats());
            let some = seated.iter().cycle().skip(asked).take(ASKED.min(seated.len()));
            let answers: FuturesUnordered<_> = some.map(|&validator| self.of(validator).status()).collect();
            let answers = answers.filter_map(std::future::ready).take(HEARD).take_until(sleep(LEADER_ROUND));
            let latest =
                answers.collect::<Vec<_>>().await.into_iter().max_by_key(|said| (said.epoch, said.view));
            let seat =
                latest.and_then(|said| committee.seats().iter().find(|seat| seat.member.0 == said.leader));
            if let Some(leader) = seat.and_then(|seat| self.plan.validator_in(seat)) {
                return leader;
            }
            asked += ASKED;
            let _ =
                tokio::join!(client.checkpoints(committee.epoch(), LEADER_ROUND), sleep(LEADER_ROUND / 4));
        }
    }
}
