//! A network that is founded as real banks would found it, each with its own home, cosigner, keys and address.

use std::collections::BTreeMap;
use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use epochal_client::{Client, Network, Options, Signer, VerifiedReceipt};
use epochal_node::{Config, CosignerConfig, CosignerHome, Home, read_key};
use epochal_protocol::{ClientId, Epoch, Hash, Sender, Sequence};
use epochal_replica::{Role, Status};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::command::{self, Child, DEADLINE, eventually, own_address, until};

/// Client 0 is the profile's, and owns accounts 0 and 1 in EUR, 2 in USD, and 3, which is full. Client 1 is
/// for the SDK, and owns accounts 4 and 5.
const ACCOUNTS: [&str; 4] = [
    "0:EUR:1000000minor:2",
    "0:USD:1000000minor:1",
    "0:EUR:18446744073709551615minor:1",
    "1:EUR:1000000minor:2",
];

pub struct Cluster {
    nodes: BTreeMap<usize, Child>,
    cosigners: BTreeMap<usize, Child>,
    pub runtime: Runtime,
    folder: TempDir,
    host: Ipv4Addr,
    /// The digest that new clients start from.
    pub genesis: Hash,
    calls: u64,
}

impl Cluster {
    /// An empty folder, and addresses for nodes.
    pub fn empty() -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let (folder, host) = (TempDir::new().unwrap(), own_address());
        Self {
            nodes: BTreeMap::new(),
            cosigners: BTreeMap::new(),
            runtime,
            folder,
            host,
            genesis: Hash::ZERO,
            calls: 0,
        }
    }

    /// Three governors, of whom two must agree. `rules` are more options for `genesis assemble`.
    pub fn found(stakes: &[u64], rules: &str) -> Self {
        Self::found_with(stakes, rules, |genesis| genesis)
    }

    /// The same, with an edit to the text of genesis.json.
    pub fn found_with(stakes: &[u64], rules: &str, edit: impl FnOnce(String) -> String) -> Self {
        Self::found_from(stakes, rules, edit, ["", "--no-statements"])
    }

    /// Founded with more opening balances from a file. Its nodes keep statements.
    pub fn found_with_balances(stakes: &[u64], csv: &Path) -> Self {
        let option = format!("--accounts-csv {}", csv.display());
        Self::found_from(stakes, &option, |genesis| genesis, [option.as_str(); 2])
    }

    /// The last argument has more options for `genesis digest` and for `genesis install`.
    fn found_from(
        stakes: &[u64],
        rules: &str,
        edit: impl FnOnce(String) -> String,
        [digest, install]: [&str; 2],
    ) -> Self {
        let mut this = Self::empty();
        let mut assemble =
            format!("genesis assemble --name test {rules} --accounts {}", ACCOUNTS.join(" --accounts "));
        for (n, stake) in stakes.iter().enumerate() {
            let (key, address, listen) =
                (this.keygen(&format!("operator-{n}")), this.address(n), this.listen(n));
            let cosigner = this.new_cosigner(n);
            this.succeeds(&format!(
                "genesis founder --home node-{n} --name bank-{n} --address {address} --stake {stake} \
                 --operator-key {key} --out bank-{n}.json {listen} {cosigner}"
            ));
            assemble += &format!(" bank-{n}.json");
        }
        (0..3).for_each(|n| assemble += &format!(" --governor {}", this.keygen(&format!("governor-{n}"))));
        (0..2).for_each(|n| assemble += &format!(" --client 0:{}", this.keygen(&format!("client-{n}"))));
        this.succeeds(&assemble);
        let file = this.path().join("genesis.json");
        fs::write(&file, edit(fs::read_to_string(&file).unwrap())).unwrap();
        this.genesis = serde_json::from_value(
            this.json(&format!("genesis digest genesis.json {digest}"))["digest"].take(),
        )
        .unwrap();
        for n in 0..stakes.len() {
            this.succeeds(&format!(
                "genesis install genesis.json {install} --home node-{n} --digest {}",
                this.genesis
            ));
        }
        this.use_nodes(0..stakes.len());
        this
    }

    /// Founded, with every validator voting.
    pub fn running(stakes: &[u64], rules: &str) -> Self {
        let mut this = Self::found(stakes, rules);
        (0..stakes.len()).for_each(|n| this.start(n));
        (0..stakes.len()).for_each(|n| this.await_role(n, Role::Voting));
        this
    }

    /// A second network, not yet started, from copies of all the founders' files, their cosigners' too. Its nodes reach only one another.
    pub fn copy(&self, founders: usize) -> Self {
        let mut this = Self::empty();
        this.genesis = self.genesis;
        let copied = Command::new("cp").arg("-a").arg(self.path().join(".")).arg(this.path()).status();
        assert!(copied.unwrap().success());
        this.readdress(&Vec::from_iter((0..founders).map(|n| self.address(n))));
        this
    }

    /// Moves founders that had the `old` addresses to those of this network, and starts their cosigners.
    pub fn readdress(&mut self, old: &[String]) {
        let founders = old.len();
        for n in 0..founders {
            let home = self.home(n);
            let config = Config {
                peer_listen: self.address(n).parse().unwrap(),
                api_listen: self.api_address(n).parse().unwrap(),
                routes: (0..founders).map(|n| (old[n].clone(), self.address(n))).collect(),
                ..home.config().unwrap()
            };
            home.set_config(&config).unwrap();
            let (cosigner, mut pairing) = (self.cosigner(n), home.pairing().unwrap().unwrap());
            pairing.address = self.cosigner_address(n);
            home.pair(&pairing).unwrap();
            let listen = pairing.address.parse().unwrap();
            cosigner
                .set_config(&CosignerConfig { listen, admin_listen: None, ..cosigner.config().unwrap() })
                .unwrap();
            self.start_cosigner(n);
        }
        self.use_nodes(0..founders);
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn address(&self, node: usize) -> String {
        format!("{}:{}", self.host, 17100 + node)
    }

    pub fn api_address(&self, node: usize) -> String {
        format!("{}:{}", self.host, 17200 + node)
    }

    pub fn cosigner_address(&self, node: usize) -> String {
        format!("{}:{}", self.host, 17400 + node)
    }

    pub fn home(&self, node: usize) -> Home {
        Home::at(self.path().join(format!("node-{node}")))
    }

    /// Copies a folder of this network, in place of any at `to`.
    pub fn copy_folder(&self, from: &str, to: &str) {
        _ = fs::remove_dir_all(self.path().join(to));
        assert!(
            Command::new("cp").args(["-a", from, to]).current_dir(self.path()).status().unwrap().success()
        );
    }

    /// Compiles C functions that are to stand in front of a process's C library, by `LD_PRELOAD`.
    pub fn compile(&self, source: &str) -> PathBuf {
        fs::write(self.path().join("faults.c"), source).unwrap();
        let mut compile = Command::new("cc");
        compile.args(["-shared", "-fPIC", "-o", "faults.so", "faults.c"]).current_dir(self.path());
        assert!(compile.status().unwrap().success());
        self.path().join("faults.so")
    }

    /// Gives a home of the first release a new cosigner.
    pub fn migrate(&mut self, node: usize) {
        let cosigner = self.new_cosigner(node);
        self.succeeds(&format!("migrate --home node-{node} {cosigner} --cosigner-shares-machine --moved"));
    }

    /// Makes and starts a cosigner for a founder that is no node of this network, and returns the options that name it.
    pub fn founders_cosigner(&mut self, nth: usize) -> String {
        self.new_cosigner(50 + nth) + " --cosigner-shares-machine"
    }

    pub fn cosigner(&self, node: usize) -> CosignerHome {
        CosignerHome::at(self.path().join(format!("cosigner-{node}")))
    }

    /// Makes and starts a cosigner, in place of any that the node had. Returns the option that pairs a home with it.
    pub fn new_cosigner(&mut self, node: usize) -> String {
        self.kill_cosigner(node);
        let (address, file) = (self.cosigner_address(node), format!("cosigner-{node}.pairing"));
        _ = (fs::remove_dir_all(self.cosigner(node).path()), fs::remove_file(self.path().join(&file)));
        self.succeeds(&format!(
            "cosigner init --home cosigner-{node} --address {address} --listen {address} --out {file}"
        ));
        self.start_cosigner(node);
        format!("--cosigner {file}")
    }

    /// Returns once it listens.
    pub fn start_cosigner(&mut self, node: usize) {
        self.cosigners.insert(node, command::start_cosigner(self.path(), &format!("cosigner-{node}")));
    }

    /// With SIGKILL.
    pub fn kill_cosigner(&mut self, node: usize) {
        self.cosigners.remove(&node);
    }

    pub fn signal_cosigner(&self, node: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.cosigners[&node].0), signal).unwrap();
    }

    pub fn endpoint(&self, node: usize) -> String {
        format!("http://{}", self.api_address(node))
    }

    pub fn listen(&self, node: usize) -> String {
        format!("--localnet --peer-listen {} --api-listen {}", self.address(node), self.api_address(node))
    }

    /// Points the profile at these nodes alone.
    pub fn use_nodes(&self, nodes: impl IntoIterator<Item = usize>) {
        let endpoints: Vec<_> = nodes.into_iter().map(|n| self.endpoint(n)).collect();
        let profile = format!(
            "endpoints = {endpoints:?}\ndigest = '{}'\nfollow_committee = false\nminor_units = true\nclient = 0\nkey = 'client-0.key'",
            self.genesis
        );
        fs::write(self.path().join("epochal.toml"), profile).unwrap();
    }

    pub fn succeeds(&self, line: &str) -> String {
        command::succeeds(self.path(), line)
    }

    pub fn json(&self, line: &str) -> Value {
        command::json(self.path(), line)
    }

    pub fn fails(&self, line: &str, status: i32, words: &str) {
        command::fails(self.path(), line, status, words);
    }

    /// Makes `NAME.key`, and returns its public half.
    pub fn keygen(&self, name: &str) -> String {
        self.succeeds(&format!("keygen {name}.key")).trim().into()
    }

    /// A new node key, with its proof of possession for this use.
    pub fn keygen_for(&self, name: &str, key_use: &str) -> String {
        self.succeeds(&format!("keygen {name}.key --for {key_use}")).trim().into()
    }

    pub fn as_operator(&self, member: usize, line: &str) -> Value {
        self.json(&format!("{line} --as {member} --key operator-{member}.key"))["outcome"].take()
    }

    /// Has two governors approve, each alone. Returns the second outcome.
    pub fn resolve(&self, motion: &str) -> Value {
        let approve =
            |n| self.json(&format!("governor {motion} --as {n} --key governor-{n}.key"))["outcome"].take();
        assert_eq!(approve(0)["approvals"], 1);
        approve(2)
    }

    /// Returns once every running node with a state is in the next epoch.
    pub fn close_epoch(&mut self) {
        let epochs =
            |this: &Self| -> Vec<Epoch> { this.nodes.keys().map(|&n| this.status(n).epoch).collect() };
        let closing = epochs(self).into_iter().max().unwrap();
        self.calls += 1;
        self.resolve(&format!("close {}", self.calls));
        until("the epoch closes", || epochs(self).iter().all(|&epoch| epoch > closing));
    }

    pub fn start(&mut self, node: usize) {
        self.spawn(node, "node");
    }

    /// Starts a node from an empty folder, with the key in `node-N.key` and a new cosigner.
    pub fn join(&mut self, node: usize, peer: usize) {
        let (peer, digest, listen) =
            (self.endpoint(peer), self.json("trust show")["digest"].take(), self.listen(node));
        let (digest, cosigner) = (digest.as_str().unwrap(), self.new_cosigner(node));
        self.spawn(
            node,
            &format!("join --peer {peer} --digest {digest} --node-key node-{node}.key {listen} {cosigner}"),
        );
    }

    /// The operator names the cosigner that was made for the node whose key is in `node-N.key`.
    pub fn name_cosigner(&self, member: usize) {
        let node_key = self.json(&format!("keygen node-{member}.key --show"))["public_key"].take();
        let cosigner =
            self.json(&format!("keygen cosigner-{member}/cosigner.key --show"))["public_key"].take();
        let [node_key, cosigner] = [&node_key, &cosigner].map(|key| key.as_str().unwrap());
        self.as_operator(member, &format!("validator name-cosigner {node_key} {cosigner}"));
    }

    /// Runs a command that becomes the node.
    pub fn spawn(&mut self, node: usize, line: &str) {
        self.nodes.insert(node, command::logged(self.path(), line, &format!("node-{node}")));
    }

    /// With SIGKILL.
    pub fn kill(&mut self, node: usize) {
        self.nodes.remove(&node);
    }

    /// The parts of a running node's memory that it can write.
    pub fn memory(&self, node: usize) -> Vec<Vec<u8>> {
        Self::memory_of(&self.nodes[&node])
    }

    pub fn cosigner_memory(&self, node: usize) -> Vec<Vec<u8>> {
        Self::memory_of(&self.cosigners[&node])
    }

    fn memory_of(child: &Child) -> Vec<Vec<u8>> {
        use std::os::unix::fs::FileExt;
        let process = Path::new("/proc").join(child.0.id().to_string());
        let memory = fs::File::open(process.join("mem")).unwrap();
        let read = |line: &str| {
            let (range, _) = line.split_once(" rw")?;
            let (start, end) = range.split_once('-')?;
            let [start, end] = [start, end].map(|address| u64::from_str_radix(address, 16).unwrap());
            let mut bytes = vec![0; (end - start) as usize];
            memory.read_exact_at(&mut bytes, start).ok().map(|()| bytes)
        };
        fs::read_to_string(process.join("maps")).unwrap().lines().filter_map(read).collect()
    }

    pub fn pid(&self, node: usize) -> u32 {
        self.nodes[&node].0.id()
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.nodes[&node].0), signal).unwrap();
    }

    /// With SIGTERM. Returns its exit status.
    pub fn terminate(&mut self, node: usize) -> Option<i32> {
        Self::stop(self.nodes.remove(&node).unwrap())
    }

    pub fn terminate_cosigner(&mut self, node: usize) -> Option<i32> {
        Self::stop(self.cosigners.remove(&node).unwrap())
    }

    fn stop(mut child: Child) -> Option<i32> {
        kill_process(Pid::from_child(&child.0), Signal::TERM).unwrap();
        eventually("it stops", || child.0.try_wait().unwrap()).code()
    }

    pub fn status(&self, node: usize) -> Status {
        let ask =
            || epochal_client::status(vec![self.endpoint(node)], Options::default(), Duration::from_secs(1));
        let answer = eventually(&format!("node {node} answers"), || self.runtime.block_on(ask()).ok());
        serde_json::from_str(&answer.detail).unwrap()
    }

    /// The lines at the level WARN in a node's log.
    pub fn warnings(&self, node: usize) -> Vec<String> {
        let log = fs::read_to_string(self.path().join(format!("node-{node}.log"))).unwrap();
        log.lines().filter(|line| line.contains("WARN")).map(String::from).collect()
    }

    pub fn await_role(&self, node: usize, role: Role) {
        until(&format!("node {node} is {role}"), || {
            let status = self.status(node);
            status.ready && status.role == role
        });
    }

    /// Each seat's member and stake, by the latest verified checkpoint.
    pub fn committee(&self) -> Vec<(u64, u64)> {
        let number = |value: &Value| value.as_u64().unwrap();
        let trust = self.json("trust show");
        trust["committee"]
            .as_array()
            .unwrap()
            .iter()
            .map(|seat| (number(&seat["member"]), number(&seat["stake"])))
            .collect()
    }

    /// A client of those nodes alone, which trusts nothing but genesis.
    pub fn client(&self, nodes: impl IntoIterator<Item = usize>) -> Client {
        let endpoints: Vec<_> = nodes.into_iter().map(|n| self.endpoint(n)).collect();
        let discover = || self.runtime.block_on(Network::discover(self.genesis, &endpoints)).ok();
        let client = Client::new(eventually("genesis is served", discover), Vec::new(), Options::default());
        client.set_endpoints(endpoints);
        client
    }

    /// For client 1, from its first sequence.
    pub fn signer(&self, client: &Client) -> Signer {
        let key = read_key(self.path().join("client-1.key")).unwrap();
        Signer::new(client.network().id(), key, Sender::Client(ClientId(1)), Sequence(0))
    }

    /// Demands that this one node serves each entry unchanged, proved under its present certificate.
    pub fn assert_serves(&self, node: usize, earlier: &[VerifiedReceipt]) {
        let client = self.client([node]);
        for VerifiedReceipt { entry, .. } in earlier {
            let id = entry.request().unwrap().0.id();
            let served = self.runtime.block_on(client.receipt(id, DEADLINE)).unwrap();
            assert_eq!(served.map(|saved| saved.entry).as_ref(), Some(entry), "at node {node}");
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.nodes.clear();
        self.cosigners.clear();
        if std::thread::panicking() {
            let logs = fs::read_dir(self.path()).unwrap().flatten().map(|file| file.path());
            for log in logs.filter(|path| path.extension().is_some_and(|extension| extension == "log")) {
                let text = String::from_utf8_lossy(&fs::read(&log).unwrap()).into_owned();
                let lines: Vec<_> = text.lines().collect();
                eprintln!("--- {}\n{}", log.display(), lines[lines.len().saturating_sub(15)..].join("\n"));
            }
        }
    }
}
