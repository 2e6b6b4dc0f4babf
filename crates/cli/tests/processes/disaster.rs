//! The disaster drill, by the commands of `docs/operate/disaster.md`.
//!
//! Five banks have equal stakes. Banks 3 and 4 lose their machines under load. Bank 2 survives, but has been down for
//! an epoch, so that it is too far behind to check the plan and is needed for a quorum all the same.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use epochal_client::{Client, Signer, VerifiedReceipt};
use epochal_protocol::{AccountId, Certifiable, Epoch, Hash, Outcome, QuorumSignature, Request, codec};
use epochal_replica::{CosignerState, Role};
use futures_util::future::join_all;
use serde_json::Value;
use tokio::task::JoinHandle;

use crate::cluster::Cluster;
use crate::command::{DEADLINE, until};
use crate::manual::{Blanks, Manual};
use crate::shell;
use crate::traffic::transfer;

const SURVIVORS: [usize; 3] = [0, 1, 2];
const LOST: [usize; 2] = [3, 4];
const LANES: usize = 64;
/// How long to wait for what must not happen.
const PATIENCE: Duration = Duration::from_secs(3);
const UNSIGNED: &str = "no committee signed";

#[test]
fn the_survivors_carry_the_log_on_by_the_runbook() {
    let mut drill = Drill {
        cluster: Cluster::running(&[100; 5], ""),
        manual: Manual::of_section("docs/operate/disaster.md", "Carry the log on"),
    };
    let uninformed = drill.cluster.client(0..5);
    let signer = Arc::new(drill.cluster.signer(&uninformed));
    let (saved, mut in_doubt) = drill.strike_under_load(&uninformed, &signer);

    drill.report();
    in_doubt.push(drill.nothing_commits_even_with_the_lost_validators_back(&uninformed, &signer));
    let digest = drill.agree();
    drill.start_again(digest);
    in_doubt.push(drill.whoever_lacks_the_digest_refuses(&uninformed, &signer));

    drill.run("trust renew DIGEST", &[("DIGEST", &digest.to_string())]);
    drill.cluster.genesis = digest;
    drill.nothing_is_lost_and_resends_pay_once(&saved, &in_doubt);
    drill.the_audit_needs_the_digest(digest);
    drill.the_lost_members_rejoin(digest, &saved);
    assert_eq!(drill.manual.untaken(), [""; 0], "the runbook shows these, and the drill does not run them");
}

struct Drill {
    cluster: Cluster,
    manual: Manual,
}

/// The steps, in order.
impl Drill {
    /// Returns the receipts that clients hold, and the requests for which they have none.
    fn strike_under_load(
        &mut self,
        client: &Client,
        signer: &Arc<Signer>,
    ) -> (Vec<VerifiedReceipt>, Vec<Request>) {
        let load = Load::start(&self.cluster, client, signer);
        load.settles(500);
        self.cluster.succeeds("backup --home node-3 --to backup-before");
        self.cluster.kill(2);
        self.cluster.close_epoch();
        self.cluster.succeeds("transfer --from 0 --to 1 --amount 1");
        load.settles(500);
        LOST.into_iter().for_each(|node| self.cluster.kill(node));
        let (saved, in_doubt) = load.finish(&self.cluster);
        assert!(!in_doubt.is_empty());

        let status = format!("{} --json", self.manual.take("status", &[]));
        let position = |node| {
            self.json(&format!("{status} --endpoint {}", self.cluster.endpoint(node)))["position"].take()
        };
        until("the survivors agree", || position(0) == position(1));
        (saved, in_doubt)
    }

    fn report(&mut self) {
        self.cluster.fails("disaster report --home node-0 --erase-voting-keys --out report-0", 1, "in use");
        [0, 1].into_iter().for_each(|node| assert_eq!(self.cluster.terminate(node), Some(0)));
        for node in SURVIVORS {
            self.run("disaster report", &[("DIR", &home(node)), ("REPORT", &format!("report-{node}"))]);
        }
    }

    /// Four of the five are running, which was a quorum.
    fn nothing_commits_even_with_the_lost_validators_back(
        &mut self,
        client: &Client,
        signer: &Signer,
    ) -> Request {
        [0, 1, 3, 4].into_iter().for_each(|node| self.cluster.start(node));
        // A survivor that has erased its key answers no starting peer, so the lost validators do not even get to vote.
        until("each has its cosigner and the three others", || {
            [0, 1, 3, 4].map(|node| self.cluster.status(node)).iter().all(|status| {
                let connected = status.committee.iter().filter(|seat| seat.connected);
                status.cosigner == CosignerState::Ready && connected.count() == 4
            })
        });
        let request = transfer(signer);
        assert!(self.cluster.runtime.block_on(client.submit(&request, 2 * PATIENCE)).is_err());
        assert!([0, 1, 3, 4].iter().all(|&node| !self.cluster.status(node).role.votes()));
        [0, 1, 3, 4].into_iter().for_each(|node| self.cluster.kill(node));
        request
    }

    fn agree(&self) -> Hash {
        self.cluster.fails("disaster plan report-0 --home node-0 --out recovery.plan", 1, "disaster export");
        let plan = self.run("disaster plan", &[("REPORTS", "report-*"), ("DIR", "node-0")]);
        let check = self.run("disaster check", &[("DIR", "node-1")]);
        assert_eq!(plan, check);
        assert_eq!(plan["unseated"], serde_json::json!(LOST));
        self.cluster.fails(
            "disaster check recovery.plan --home node-2",
            1,
            "more of the log than can be rebuilt here",
        );

        let digest = plan["digest"].as_str().unwrap();
        for bank in 0..4 {
            let (key, approval) = (format!("operator-{bank}.key"), format!("approval-{bank}"));
            self.run("disaster sign", &[("DIGEST", digest), ("operator.key", &key), ("APPROVAL", &approval)]);
        }
        let adopt = "disaster adopt recovery.plan --home node-0 approval-0 approval-1 approval-2";
        self.cluster.fails(&format!("{adopt} --digest {digest}"), 1, "334 is needed");
        self.cluster.fails(&format!("{adopt} approval-3 --digest {}", Hash::ZERO), 1, "another plan");
        for node in [0, 1, 1] {
            self.run(
                "disaster adopt",
                &[("APPROVALS", "approval-*"), ("DIGEST", digest), ("DIR", &home(node))],
            );
        }
        digest.parse().unwrap()
    }

    fn start_again(&mut self, digest: Hash) {
        self.cluster.use_nodes(SURVIVORS);
        for node in [0, 1] {
            self.cluster.start(node);
            self.cluster.status(node);
        }
        self.renew(2, digest);
        self.cluster.start(2);
        SURVIVORS.into_iter().for_each(|node| self.cluster.await_role(node, Role::Voting));
    }

    fn whoever_lacks_the_digest_refuses(&mut self, client: &Client, signer: &Signer) -> Request {
        LOST.into_iter().for_each(|node| self.cluster.start(node));
        let stood = LOST.map(|node| self.cluster.status(node)).map(|status| (status.epoch, status.position));

        let request = transfer(signer);
        assert!(self.cluster.runtime.block_on(client.submit(&request, PATIENCE)).is_err());
        assert!(self.cluster.runtime.block_on(client.balance(AccountId(5), PATIENCE)).is_err());
        assert_eq!(client.network().light_client().latest().epoch(), Epoch(1));
        self.cluster.fails("balance 5 --timeout 3s", 1, UNSIGNED);

        for (node, stood) in LOST.into_iter().zip(stood) {
            until("it says why it cannot follow", || self.cluster.warnings(node).concat().contains(UNSIGNED));
            let status = self.cluster.status(node);
            assert_eq!((status.epoch, status.position), stood);
            self.cluster.kill(node);
        }
        request
    }

    fn nothing_is_lost_and_resends_pay_once(&self, saved: &[VerifiedReceipt], in_doubt: &[Request]) {
        SURVIVORS.into_iter().for_each(|node| self.cluster.assert_serves(node, saved));
        let client = self.cluster.client(SURVIVORS);
        let resend = |requests: &[Request]| -> Vec<_> {
            let resends = join_all(requests.iter().map(|request| client.submit(request, DEADLINE)));
            self.cluster.runtime.block_on(resends).into_iter().map(|receipt| receipt.unwrap().entry).collect()
        };
        let earlier: Vec<_> = saved.iter().map(|saved| saved.entry.clone()).collect();
        let requests: Vec<_> = earlier.iter().map(|entry| entry.request().unwrap().0.clone()).collect();
        assert_eq!(resend(&requests), earlier);
        let settled = resend(in_doubt);
        assert!(settled.iter().all(|entry| *entry.request().unwrap().1 == Outcome::Done));
        assert_eq!(resend(in_doubt), settled);

        let payee = self.cluster.runtime.block_on(client.balance(AccountId(5), DEADLINE)).unwrap();
        assert_eq!(payee.account.unwrap().balance, 1_000_000 + (saved.len() + in_doubt.len()) as u64);
        assert_eq!(self.cluster.json("balance 1")["balance"], 1_000_001);
    }

    fn the_audit_needs_the_digest(&self, digest: Hash) {
        self.cluster.fails("audit genesis.json", 1, "--recovery");
        self.cluster.fails(&format!("audit genesis.json --recovery {}", Hash::ZERO), 1, "--recovery");
        assert_eq!(self.run("audit", &[("DIGEST", &digest.to_string())])["digest"], digest.to_string());

        // After a disaster in mid-handover, the checkpoint before the recovery has no signatures either.
        self.cluster.succeeds("log --export log.bin");
        let signed = self.cluster.runtime.block_on(self.cluster.client([0]).checkpoints(Epoch(1), DEADLINE));
        let signed = signed.unwrap().remove(0);
        let [old, new] = [&signed, &signed.checkpoint.certified_by(QuorumSignature::NONE)].map(codec::encode);
        let log = fs::read(self.cluster.path().join("log.bin")).unwrap();
        let at = memchr::memmem::find(&log, &old).unwrap();
        fs::write(self.cluster.path().join("log.bin"), [&log[..at], &new, &log[at + old.len()..]].concat())
            .unwrap();
        self.cluster.succeeds(&format!("audit genesis.json --log log.bin --recovery {digest}"));
        self.cluster.fails("audit genesis.json --log log.bin", 1, "after position 0");
    }

    /// Bank 3 has only its node key and an old backup. Bank 4 restores a backup from after the recovery.
    fn the_lost_members_rejoin(&mut self, digest: Hash, saved: &[VerifiedReceipt]) {
        let path = self.cluster.path().to_owned();
        fs::rename(path.join("node-3/node.key"), path.join("node-3.key")).unwrap();
        fs::remove_dir_all(path.join("node-3")).unwrap();
        self.cluster.join(3, 0);
        self.cluster.name_cosigner(3);

        self.cluster.succeeds("backup --home node-0 --to backup-after");
        fs::remove_dir_all(path.join("node-4/data")).unwrap();
        self.cluster.succeeds("restore --home node-4 --from backup-after");
        self.cluster.fails("verify --home node-4", 1, "not of the trusted chain");
        self.cluster.fails("node --home node-4", 1, UNSIGNED);
        self.renew(4, digest);
        self.cluster.succeeds("verify --home node-4");
        self.cluster.start(4);

        LOST.into_iter().for_each(|node| self.cluster.await_role(node, Role::Observing));
        self.cluster.close_epoch();
        assert_eq!(self.cluster.committee(), Vec::from_iter((0..5).map(|member| (member, 100))));
        self.cluster.await_role(3, Role::Voting);
        self.cluster.assert_serves(3, saved);

        self.cluster.kill(3);
        fs::remove_dir_all(path.join("node-3/data")).unwrap();
        self.cluster.succeeds("restore --home node-3 --from backup-before");
        self.cluster.start(3);
        self.cluster.await_role(3, Role::Voting);
        self.cluster.succeeds(&format!(
            "audit genesis.json --recovery {digest} --endpoint {}",
            self.cluster.endpoint(3)
        ));
    }
}

/// What several steps do.
impl Drill {
    /// Runs the runbook's command that begins so.
    fn run(&self, beginning: &str, blanks: &Blanks) -> Value {
        self.json(&format!("{} --json", self.manual.take(beginning, blanks)))
    }

    fn json(&self, command: &str) -> Value {
        serde_json::from_str(&shell::succeeds(shell::shell(self.cluster.path(), command))).unwrap()
    }

    fn renew(&self, node: usize, digest: Hash) {
        self.run("trust renew DIGEST --home", &[("DIGEST", &digest.to_string()), ("DIR", &home(node))]);
    }
}

fn home(node: usize) -> String {
    format!("node-{node}")
}

/// Transfers, sent back to back in each of many lanes.
struct Load {
    lanes: Vec<JoinHandle<(Vec<VerifiedReceipt>, Vec<Request>)>>,
    settled: Arc<AtomicUsize>,
    stopping: Arc<AtomicBool>,
}

impl Load {
    fn start(cluster: &Cluster, client: &Client, signer: &Arc<Signer>) -> Self {
        let mut load = Self { lanes: Vec::new(), settled: Arc::default(), stopping: Arc::default() };
        for _ in 0..LANES {
            let (client, signer) = (client.clone(), signer.clone());
            let (settled, stopping) = (load.settled.clone(), load.stopping.clone());
            load.lanes.push(cluster.runtime.spawn(async move {
                let (mut saved, mut in_doubt) = (Vec::new(), Vec::new());
                while !stopping.load(Relaxed) {
                    let request = transfer(&signer);
                    match client.submit(&request, PATIENCE).await {
                        Ok(receipt) => {
                            saved.push(receipt);
                            settled.fetch_add(1, Relaxed);
                        }
                        Err(_) => in_doubt.push(request),
                    }
                }
                (saved, in_doubt)
            }));
        }
        load
    }

    fn settles(&self, more: usize) {
        let target = self.settled.load(Relaxed) + more;
        until("transfers settle", || self.settled.load(Relaxed) >= target);
    }

    /// Goes on until a lane has had time to give up on a request.
    fn finish(self, cluster: &Cluster) -> (Vec<VerifiedReceipt>, Vec<Request>) {
        std::thread::sleep(PATIENCE / 2);
        self.stopping.store(true, Relaxed);
        let lanes = cluster.runtime.block_on(join_all(self.lanes)).into_iter().map(Result::unwrap);
        let (saved, in_doubt): (Vec<_>, Vec<_>) = lanes.unzip();
        (saved.concat(), in_doubt.concat())
    }
}
