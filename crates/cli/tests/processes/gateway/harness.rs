//! Two banks on a localnet, their gateways, and a caller of one.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::sync::LazyLock;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::command::{self, Child, DEADLINE, epochal, own_address, succeeds, until};
use crate::localnet;

/// Bank 0 has client 0, with accounts 0 to 9, and is paid at account 0. Bank 1 has client 1, and is paid at its account 10.
pub const BICS: [&str; 2] = ["BANKFRPP", "BANKDEFF"];

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());

pub struct Banks {
    localnet: Child,
    folder: TempDir,
}

impl Banks {
    /// Accounts 2 to 10 begin with 10,000.00 EUR each.
    pub fn start() -> Self {
        Self::start_with("")
    }

    /// The same banks in a network whose id says that it was founded from an export of this one.
    pub fn successor(&self) -> Self {
        let trust = command::json(self.path(), "trust show");
        Self::start_with(&format!("--no-gateway --predecessor {}", text(&trust["network"])))
    }

    /// The same with these options of `epochal localnet`.
    pub fn start_with(options: &str) -> Self {
        let folder = TempDir::new().unwrap();
        let banks = Self { localnet: localnet::start_with(folder.path(), options).0, folder };
        let run = |line: &str| succeeds(banks.path(), line);
        let operator = |bank| format!("--as {bank} --key localnet/operator-{bank}.key");
        run(&format!("member register-client {} {}", run("keygen client-1.key"), operator(1)));
        run("account open EUR --as 1 --key client-1.key");
        // One random reference in 64 has the form of a UETR.
        run(&format!("issue --to 10 --amount 10000.00 --reference {}", "1".repeat(32)));
        let profile = fs::read_to_string(banks.path().join("localnet/epochal.toml")).unwrap();
        for (bank, account, key) in [(0, 0, "localnet/client.key"), (1, 10, "client-1.key")] {
            run(&format!("governor set-bic {bank} {} --as 0 --key localnet/governor.key", BICS[bank]));
            run(&format!("member set-settlement-accounts {account} {}", operator(bank)));
            let own = profile.replace("client = 0", &format!("client = {bank}")).replace("client.key", key);
            banks.write(&format!("bank-{bank}.toml"), &own);
        }
        banks
    }

    /// Stops every validator, and starts them again afterwards.
    pub fn while_down(mut self, meanwhile: impl FnOnce()) -> Self {
        kill_process(Pid::from_child(&self.localnet.0), Signal::TERM).unwrap();
        self.localnet.0.wait().unwrap();
        meanwhile();
        Self { localnet: localnet::start(self.path()).0, ..self }
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn write(&self, file: &str, text: &str) {
        fs::write(self.path().join(file), text).unwrap();
    }

    /// In cents, as the command proves it.
    pub fn balance(&self, account: u64) -> u64 {
        command::json(self.path(), &format!("balance {account}"))["balance"].as_u64().unwrap()
    }

    /// Makes a caller's token, and returns its part of a configuration.
    pub fn caller(&self, name: &str, rights: &str) -> String {
        self.write(&format!("{name}.token"), &token_of(name));
        format!("[[callers]]\nname = '{name}'\ntoken_file = '{name}.token'\n{rights}\n")
    }

    /// A bank's gateway with an embedded store, and one caller, `bank`, that reaches all its accounts.
    pub fn gateway(&self, bank: usize) -> Gateway {
        self.gateway_with(bank, &format!("store = 'store-{bank}'"))
    }

    /// The same with these settings, which name the store and may add callers.
    pub fn gateway_with(&self, bank: usize, settings: &str) -> Gateway {
        let caller = self.caller("bank", &format!("clients = [{bank}]"));
        let settings = format!("decryption_keys = ['localnet/encryption-{bank}.key']\n{settings}\n{caller}");
        Gateway::new(self.path(), &format!("bank-{bank}.toml"), &settings)
    }
}

pub fn token_of(caller: &str) -> String {
    format!("the-secret-token-of-{caller}")
}

pub struct Gateway {
    folder: PathBuf,
    /// Its command.
    pub line: String,
    pub host: String,
    process: Option<Child>,
}

impl Gateway {
    /// Starts one on an address of its own.
    pub fn new(folder: &Path, profile: &str, settings: &str) -> Self {
        let host = own_address();
        let config = format!("listen = '{host}:17600'\nadmin_listen = '{host}:17601'\n{settings}");
        fs::write(folder.join(format!("{host}.toml")), config).unwrap();
        let line = format!("gateway --config {host}.toml --profile {profile} --stop-with-stdin");
        let mut gateway = Self { folder: folder.into(), line, host: host.to_string(), process: None };
        gateway.start();
        gateway
    }

    /// Returns once it listens.
    pub fn start(&mut self) {
        let path = self.folder.join(format!("{}.log", self.host));
        let log = File::options().create(true).append(true).open(&path).unwrap();
        let mut command = epochal(&self.folder, &self.line);
        command.stdin(Stdio::piped()).stdout(log.try_clone().unwrap()).stderr(log);
        let child = &mut self.process.insert(Child(command.spawn().unwrap())).0;
        until("the gateway listens", || {
            assert!(child.try_wait().unwrap().is_none(), "{}", fs::read_to_string(&path).unwrap());
            TcpStream::connect((&*self.host, 17600)).is_ok()
        });
    }

    /// Restarts it with the setting by which it asks to give some old keys up, and returns the answer in which it asked.
    pub fn give_up_keys(&mut self) -> String {
        let asked = command::eventually("it asks to give keys up", || {
            let message = self.api().get(503, "/v1/orders/unused")["message"].take();
            message.as_str().filter(|message| message.contains("give_up_keys")).map(String::from)
        });
        let setting = asked.split('`').find(|part| part.starts_with("give_up_keys")).unwrap();
        let config = self.folder.join(format!("{}.toml", self.host));
        fs::write(&config, fs::read_to_string(&config).unwrap().replace("give_up_keys", "# before")).unwrap();
        self.restart_with(setting);
        asked
    }

    /// Restarts it with one more setting.
    pub fn restart_with(&mut self, setting: &str) {
        self.kill();
        let config = self.folder.join(format!("{}.toml", self.host));
        fs::write(&config, format!("{setting}\n{}", fs::read_to_string(&config).unwrap())).unwrap();
        self.start();
    }

    /// Replaces some words of its configuration while it runs.
    pub fn edit(&self, old: &str, new: &str) {
        let config = self.folder.join(format!("{}.toml", self.host));
        let text = fs::read_to_string(&config).unwrap();
        assert!(text.contains(old), "{text}");
        fs::write(config, text.replace(old, new)).unwrap();
    }

    /// What it has printed since its first start.
    pub fn log(&self) -> String {
        fs::read_to_string(self.folder.join(format!("{}.log", self.host))).unwrap()
    }

    /// Whether it passes its probe.
    pub fn is_healthy(&self) -> bool {
        self.api().send("/health", &[], None).unwrap().0 == 200
    }

    /// All its metrics, as Prometheus reads them.
    pub fn metrics(&self) -> String {
        Api { url: format!("http://{}:17601", self.host), ..self.api() }
            .send("/metrics", &[], None)
            .unwrap()
            .1
    }

    /// The value of one of its metrics, named without the prefix.
    pub fn metric(&self, name: &str) -> u64 {
        let (all, start) = (self.metrics(), format!("epochal_gateway_{name} "));
        all.lines().find_map(|line| line.strip_prefix(&start)).unwrap().parse().unwrap()
    }

    /// The time that it has computed for so far, in hundredths of a second. A busy machine does not add to that.
    pub fn processor_time(&self) -> u64 {
        let stat =
            fs::read_to_string(format!("/proc/{}/stat", self.process.as_ref().unwrap().0.id())).unwrap();
        let fields = stat.rsplit_once(')').unwrap().1.split_whitespace();
        fields.skip(11).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum()
    }

    pub fn kill(&mut self) {
        self.process = None;
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process.as_ref().unwrap().0), signal).unwrap();
    }

    /// Demands that it stops cleanly.
    pub fn stop(&mut self) {
        self.signal(Signal::TERM);
        assert!(self.await_exit().success());
    }

    pub fn await_exit(&mut self) -> ExitStatus {
        let mut child = self.process.take().unwrap();
        command::eventually("the gateway stops", || child.0.try_wait().unwrap())
    }

    pub fn as_caller(&self, name: &str) -> Api {
        Api::at(format!("http://{}:17600", self.host), name)
    }

    pub fn api(&self) -> Api {
        self.as_caller("bank")
    }
}

/// A caller of one gateway.
#[derive(Clone)]
pub struct Api {
    pub http: reqwest::Client,
    pub url: String,
    pub token: String,
    pub timeout: std::time::Duration,
}

impl Api {
    pub fn at(url: String, caller: &str) -> Self {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        Self { http, url, token: token_of(caller), timeout: DEADLINE }
    }

    /// Posts the body, or gets the path if there is none. It fails only if no answer comes.
    pub fn send(
        &self,
        path: &str,
        headers: &[(&str, &str)],
        body: Option<&str>,
    ) -> reqwest::Result<(u16, String)> {
        let url = format!("{}{path}", self.url);
        let request =
            body.map_or_else(|| self.http.get(&url), |body| self.http.post(&url).body(body.to_owned()));
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let request = if self.token.is_empty() { request } else { request.bearer_auth(&self.token) };
        RUNTIME.block_on(async {
            let response = request.timeout(self.timeout).send().await?;
            Ok((response.status().as_u16(), response.text().await?))
        })
    }

    pub fn try_post(&self, path: &str, key: &str, body: &Value) -> reqwest::Result<(u16, Value)> {
        self.send(path, &[("Idempotency-Key", key)], Some(&body.to_string())).map(parsed)
    }

    /// Demands that status.
    #[track_caller]
    pub fn post(&self, status: u16, path: &str, key: &str, body: &Value) -> Value {
        expect(status, self.try_post(path, key, body).unwrap())
    }

    #[track_caller]
    pub fn get(&self, status: u16, path: &str) -> Value {
        expect(status, parsed(self.send(path, &[], None).unwrap()))
    }

    /// Calls a key off, and gives the answer's status.
    pub fn delete(&self, key: &str) -> u16 {
        let request = self.http.delete(format!("{}/v1/orders/{key}", self.url)).bearer_auth(&self.token);
        RUNTIME.block_on(async { request.timeout(self.timeout).send().await.unwrap().status().as_u16() })
    }

    /// Every event so far.
    pub fn events(&self) -> Vec<Value> {
        let (mut all, mut after) = (Vec::new(), String::from("0"));
        loop {
            let page = self.get(200, &format!("/v1/events?after={after}&limit=1000"));
            match page["events"].as_array().unwrap() {
                events if events.is_empty() => return all,
                events => all.extend_from_slice(events),
            }
            after = text(&page["next"]).into();
        }
    }
}

fn parsed((status, body): (u16, String)) -> (u16, Value) {
    (status, serde_json::from_str(&body).expect(&body))
}

#[track_caller]
fn expect(expected: u16, (status, body): (u16, Value)) -> Value {
    assert_eq!(status, expected, "{body}");
    body
}

pub fn payment(from: &str, to: &str, amount: &str) -> Value {
    json!({ "from": from, "to": to, "amount": amount, "currency": "EUR" })
}

/// The object with these fields added or replaced.
pub fn with(mut object: Value, fields: Value) -> Value {
    object.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    object
}

#[track_caller]
pub fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

/// One field of each object.
pub fn column<'a>(objects: impl IntoIterator<Item = &'a Value>, field: &str) -> Vec<&'a str> {
    objects.into_iter().map(|object| text(&object[field])).collect()
}
