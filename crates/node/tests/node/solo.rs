//! A network of one validator, one client and two accounts. Its node and its cosigner run on threads of the test.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime};

use epochal_client::{Client, Network, Options};
use epochal_ledger::{AccountRun, Founder, Genesis, GenesisClient, Rules};
use epochal_node::{Config, CosignerHome, Home, Machine, Statements};
use epochal_protocol::*;
use epochal_replica::{Action, Event, Replica, Task};
use serde_json::Value;
use tempfile::TempDir;
use tokio::sync::oneshot;

pub const BALANCE: u64 = 1_000_000;
/// A submission with this sequence never reaches the replica, as if every leader were censoring it.
pub const CENSORED: u64 = 1 << 40;

pub struct Solo {
    pub home: Home,
    pub config: Config,
    pub genesis: Genesis,
    /// How long each commit is kept from the log, and so from the index. It counts from the next start.
    pub log_lag: Duration,
    halt: Arc<AtomicBool>,
    overheard: Arc<Mutex<Vec<Event>>>,
    running: Option<JoinHandle<epochal_node::Result<()>>>,
    pub cosigner: CosignerHome,
    /// The cosigner runs until the sender is dropped.
    cosigning: Option<(oneshot::Sender<()>, JoinHandle<epochal_node::Result<()>>)>,
    _folder: TempDir,
}

pub fn voting_key() -> VotingSecret {
    VotingSecret::from_seed(&[1; 64])
}

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed(&[seed; 32])
}

/// Below the range of outgoing connections, any of which could take the port before the node does.
///
/// Tests run side by side in separate processes. Each claims a port by listening on the one below it until the
/// process ends, so that the port stays its own even while its node is down.
fn free_address() -> SocketAddr {
    let listen = |port: u16| TcpListener::bind(("127.0.0.1", port)).ok();
    let claim_pair = |below: u16| Some((listen(below)?, listen(below + 1)?));
    let (claim, port) = (9_200..11_000).step_by(2).find_map(claim_pair).expect("a port is free");
    std::mem::forget(claim);
    port.local_addr().unwrap()
}

impl Solo {
    /// A home that has not been founded.
    pub fn new(adjust: impl FnOnce(&mut Config)) -> Self {
        let [peer, api, admin, cosigner_at, cosigner_admin] = [(); 5].map(|()| free_address());
        let mut config =
            Config { admin_listen: Some(admin), localnet: true, threads: Some(1), ..Config::new(peer, api) };
        config.cosigner_shares_machine = true;
        adjust(&mut config);
        // One that named nobody would be refused until the node had read its members.
        config.credentials.values_mut().for_each(|grant| grant.own = true);
        let folder = TempDir::new().unwrap();
        let home = Home::at(folder.path().join("home"));
        home.create(&config, &key(1)).unwrap();
        let cosigner = CosignerHome::at(folder.path().join("cosigner"));
        home.pair(&cosigner.create(&cosigner_at.to_string(), cosigner_at, Some(cosigner_admin)).unwrap())
            .unwrap();
        let rules = Rules::default();
        let founder = Founder {
            name: "Solo".into(),
            operator_key: key(2).public(),
            node_key: key(1).public(),
            voting_key: voting_key().public(),
            possession: voting_key().prove_possession(NetworkId::ZERO, MemberId(0), Epoch(0)),
            address: peer.to_string(),
            stake: rules.min_stake,
            ceiling: None,
        };
        let currency = "EUR".parse().unwrap();
        let genesis = Genesis {
            name: "solo".into(),
            time: Time(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap(),
            version: epochal_protocol::VERSION,
            directory: Default::default(),
            tags: None,
            predecessor: None,
            term_seconds: None,
            rules,
            governors: vec![key(3).public()],
            governor_threshold: 1,
            currencies: Vec::new(),
            founders: vec![founder],
            clients: vec![GenesisClient { member: MemberId(0), key: key(4).public() }],
            accounts: vec![AccountRun {
                count: 2,
                balance: BALANCE,
                currency,
                first_owner: ClientId(0),
                owners: 1,
            }],
        };
        Self {
            home,
            config,
            genesis,
            log_lag: Duration::ZERO,
            halt: Arc::default(),
            overheard: Arc::default(),
            running: None,
            cosigner,
            cosigning: None,
            _folder: folder,
        }
    }

    pub fn founded(adjust: impl FnOnce(&mut Config)) -> Self {
        let solo = Self::new(adjust);
        solo.home.found(&solo.genesis, None, voting_key()).unwrap();
        solo
    }

    /// A founded home whose node will keep statements.
    pub fn keeping_statements() -> Self {
        let solo = Self::founded(|config| {
            config.statements = Some(Statements { genesis: "genesis.json".into(), accounts_csv: None });
        });
        std::fs::write(solo.home.path().join("genesis.json"), serde_json::to_vec(&solo.genesis).unwrap())
            .unwrap();
        solo
    }

    /// The SDK, with this node as its one endpoint.
    pub fn sdk(&self) -> Client {
        let network = Network::new(LightClient::new(self.home.trusted().unwrap().checkpoint).unwrap());
        Client::new(network, vec![format!("http://{}", self.config.api_listen)], Options::default())
    }

    pub fn ready() -> Self {
        let mut solo = Self::founded(|_| {});
        solo.start();
        solo
    }

    /// Returns at once. The first start gives the cosigner the founding key, which is whole so that tests can sign with it.
    pub fn start_cosigner(&mut self) {
        if !self.cosigner.keys().exists() {
            let genesis = self.home.trusted().unwrap().checkpoint;
            self.cosigner.open_stopped(&self.home).unwrap().enrol_founder(genesis, voting_key()).unwrap();
        }
        let ((stop, stopped), cosigner) = (oneshot::channel(), self.cosigner.clone());
        let run = move || cosigner.run_until(async { stopped.await.or(Ok(())) });
        self.cosigning = Some((stop, std::thread::spawn(run)));
    }

    pub fn stop_cosigner(&mut self) {
        if let Some((stop, running)) = self.cosigning.take() {
            drop(stop);
            running.join().unwrap().unwrap();
        }
    }

    /// Returns at once.
    pub fn launch(&mut self) {
        if self.cosigning.is_none() {
            self.start_cosigner();
        }
        self.halt = Arc::default();
        let (home, halt, overheard) = (self.home.clone(), self.halt.clone(), self.overheard.clone());
        let (log_lag, late) = (self.log_lag, VecDeque::new());
        let running = std::thread::spawn(move || {
            epochal_node::run_with(&home, |setup, recovered, now| {
                Ok(Haltable { replica: Replica::new(setup, recovered, now)?, halt, overheard, log_lag, late })
            })
        });
        self.running = Some(running);
    }

    /// Returns once it is ready.
    pub fn start(&mut self) {
        self.launch();
        let running = self.running.take().unwrap();
        let (admin, deadline) = (self.config.admin_listen.unwrap(), Instant::now() + Duration::from_secs(60));
        while http(admin, "GET /ready", "").is_none_or(|(status, _)| status != 200) {
            assert!(!running.is_finished(), "{:?}", running.join());
            assert!(Instant::now() < deadline, "it never got ready");
            std::thread::sleep(Duration::from_millis(10));
        }
        self.running = Some(running);
    }

    pub fn halt(&mut self) -> Option<epochal_node::Error> {
        self.halt.store(true, Relaxed);
        // Any call wakes it.
        http(self.config.admin_listen.unwrap(), "GET /live", "");
        self.running.take()?.join().ok()?.err()
    }

    /// The replica gets this at its next turn, as if from a peer.
    pub fn overhear(&self, event: Event) {
        self.overheard.lock().unwrap().push(event);
    }

    /// The replica's thread stops at its next turn, as if on a disk, until this is dropped.
    pub fn freeze(&self) -> impl Drop {
        self.overheard.lock().unwrap()
    }

    /// From account 0 to account 1.
    pub fn transfer(&self, sequence: u64, amount: u64) -> Request {
        self.batch(sequence, amount, 1)
    }

    pub fn batch(&self, sequence: u64, amount: u64, transfers: usize) -> Request {
        let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount, reference: Reference::ZERO };
        let operation = Operation::Transfers { all_or_nothing: false, transfers: vec![transfer; transfers] };
        let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(sequence) };
        Request::sign(self.home.trusted().unwrap().checkpoint.network, &key(4), id, &operation).unwrap()
    }

    pub fn post(&self, method: &str, body: &str) -> (u16, Value) {
        let (status, body) = http(self.config.api_listen, &format!("POST /v1/{method}"), body).unwrap();
        (status, serde_json::from_str(&body).unwrap())
    }

    pub fn submit(&self, request: &[u8]) -> (u16, Value) {
        let call = epochal_api::SubmitRequest { request: request.to_vec().into(), tag: 7, waited_ms: 0 };
        self.post("submit", &serde_json::to_string(&call).unwrap())
    }

    pub fn admin(&self, path: &str) -> (u16, String) {
        http(self.config.admin_listen.unwrap(), &format!("GET {path}"), "").unwrap()
    }
}

impl Drop for Solo {
    fn drop(&mut self) {
        if self.running.is_some() {
            self.halt();
        }
        if !std::thread::panicking() {
            self.stop_cosigner();
        }
    }
}

/// The status and the body; nothing if the other end does not speak plain HTTP.
pub fn http(address: SocketAddr, line: &str, body: &str) -> Option<(u16, String)> {
    http_with(address, line, "", body)
}

/// Each line of `headers` ends with CR LF.
pub fn http_with(address: SocketAddr, line: &str, headers: &str, body: &str) -> Option<(u16, String)> {
    let (mut stream, mut answer) = (TcpStream::connect(address).ok()?, Vec::new());
    stream.set_read_timeout(Some(Duration::from_secs(60))).ok()?;
    let request = format!("{line} HTTP/1.0\r\n{headers}content-length: {}\r\n\r\n{body}", body.len());
    // A node that refuses a long body hangs up before it has read it all.
    _ = stream.write_all(request.as_bytes());
    _ = stream.read_to_end(&mut answer);
    let (head, body) = str::from_utf8(&answer).ok()?.split_once("\r\n\r\n")?;
    Some((head.split(' ').nth(1)?.parse().ok()?, body.into()))
}

struct Haltable {
    replica: Replica,
    overheard: Arc<Mutex<Vec<Event>>>,
    halt: Arc<AtomicBool>,
    log_lag: Duration,
    /// The commits that are being kept from the log, and until when.
    late: VecDeque<(Time, Action)>,
}

impl Machine for Haltable {
    fn handle(&mut self, now: Time, mut event: Event) {
        if let Event::Submissions(batch) = &mut event {
            batch.calls.retain(|(_, request)| request.id().sequence.0 != CENSORED);
        }
        self.replica.handle(now, event);
    }

    fn advance(&mut self, now: Time) -> Vec<Action> {
        self.overheard.lock().unwrap().drain(..).for_each(|event| self.replica.handle(now, event));
        if self.halt.load(Relaxed) {
            return vec![Action::Halt("the test says so".into())];
        }
        let mut actions = self.replica.advance(now);
        if !self.log_lag.is_zero() {
            let commits = actions.extract_if(.., |action| matches!(action, Action::Store(Task::Commit(_))));
            self.late.extend(commits.map(|commit| (now + self.log_lag, commit)));
            actions.extend(std::iter::from_fn(|| Some(self.late.pop_front_if(|(due, _)| *due <= now)?.1)));
        }
        actions
    }

    fn deadline(&self) -> Time {
        self.replica.deadline()
    }
}
