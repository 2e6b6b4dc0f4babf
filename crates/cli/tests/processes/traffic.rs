//! Steady transfers through the SDK, every one of which must settle.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use epochal_client::{Client, Options, Signer, VerifiedReceipt};
use epochal_protocol::{AccountId, Outcome, Reference, Request, Transfer};
use futures_util::future::join_all;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::cluster::Cluster;
use crate::command::{DEADLINE, until};

/// Transfers in flight at each node, and the rest between one and the next.
const LANES: usize = 4;
const REST: Duration = Duration::from_millis(20);

pub struct Traffic {
    client: Client,
    lanes: Vec<JoinHandle<()>>,
    saved: Arc<Mutex<Vec<(Instant, VerifiedReceipt)>>>,
    stopping: Arc<AtomicBool>,
}

/// One unit from account 4 to account 5.
pub fn transfer(signer: &Signer) -> Request {
    signer
        .transfer(Transfer { from: AccountId(4), to: AccountId(5), amount: 1, reference: Reference::ZERO })
        .unwrap()
}

impl Traffic {
    /// Each of these nodes is home to some of it.
    pub fn start(cluster: &Cluster, nodes: usize) -> Self {
        let endpoints: Vec<_> = (0..nodes).map(|node| cluster.endpoint(node)).collect();
        Self::through(cluster, cluster.client(0..nodes), &endpoints, &Options::default())
    }

    /// Like [`Self::start`], with these endpoints and options.
    pub fn through(cluster: &Cluster, client: Client, all: &[String], options: &Options) -> Self {
        Self::signed_by(cluster.signer(&client), &cluster.runtime, client, all, options)
    }

    /// The same on any network in which this signer owns account 4.
    pub fn signed_by(
        signer: Signer,
        runtime: &Runtime,
        client: Client,
        all: &[String],
        options: &Options,
    ) -> Self {
        let (nodes, signer) = (all.len(), Arc::new(signer));
        let mut traffic = Self { client, lanes: Vec::new(), saved: Arc::default(), stopping: Arc::default() };
        for lane in 0..LANES * nodes {
            let endpoints = (0..nodes).map(|n| all[(lane + n) % nodes].clone()).collect();
            let client = Client::new(traffic.client.network().clone(), endpoints, options.clone());
            let (signer, saved, stopping) = (signer.clone(), traffic.saved.clone(), traffic.stopping.clone());
            traffic.lanes.push(runtime.spawn(async move {
                while !stopping.load(Relaxed) {
                    let settled = client.submit(&transfer(&signer), DEADLINE).await.unwrap();
                    saved.lock().unwrap().push((Instant::now(), settled));
                    tokio::time::sleep(REST).await;
                }
            }));
        }
        traffic
    }

    /// Waits until more have settled than can have been in flight.
    pub fn flows(&self) {
        let settled = || self.saved.lock().unwrap().len();
        let target = settled() + 3 * self.lanes.len();
        until("transfers settle", || settled() >= target);
    }

    /// The longest time without a receipt, from then until the latest.
    pub fn longest_gap_since(&self, then: Instant) -> Duration {
        let saved = self.saved.lock().unwrap();
        let gaps = saved.windows(2).filter(|pair| pair[1].0 > then).map(|pair| pair[1].0 - pair[0].0);
        gaps.max().expect("there has been one")
    }

    /// Demands that each transfer took effect exactly once, at a position of its own.
    pub fn finish(self, cluster: &Cluster) -> Vec<VerifiedReceipt> {
        self.finish_on(&cluster.runtime, 1_000_000)
    }

    /// The same, where account 5 had this `opening` balance.
    pub fn finish_on(self, runtime: &Runtime, opening: u64) -> Vec<VerifiedReceipt> {
        self.stopping.store(true, Relaxed);
        runtime.block_on(join_all(self.lanes)).into_iter().for_each(Result::unwrap);
        let saved = Vec::from_iter(self.saved.lock().unwrap().drain(..).map(|(_, receipt)| receipt));
        let positions: BTreeSet<_> = saved.iter().map(|saved| saved.entry.position).collect();
        assert_eq!(positions.len(), saved.len());
        assert!(saved.iter().all(|saved| *saved.outcome() == Outcome::Done));
        self.client.has_seen(*positions.last().unwrap());
        let payee = runtime.block_on(self.client.balance(AccountId(5), DEADLINE)).unwrap();
        assert_eq!(payee.account.unwrap().balance, opening + saved.len() as u64);
        saved
    }
}
