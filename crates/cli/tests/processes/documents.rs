//! The commands that the documents show, taken from the documents themselves.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

use crate::command::{self, Child, own_address, until};
use crate::localnet;

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn read(document: &str) -> String {
    fs::read_to_string(root().join(document)).unwrap()
}

/// Every document but the journal, which tells of the past.
fn documents() -> Vec<PathBuf> {
    let folders =
        ["", "docs", "sdk/python", "spec", "fuzz"].map(|folder| fs::read_dir(root().join(folder)).unwrap());
    let files = folders.into_iter().flatten().map(|file| file.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|extension| extension == "md")).collect()
}

/// Each `epochal …` in a block or in backticks, on one line and without its comment.
fn commands_in(text: &str) -> Vec<String> {
    let text = text.replace("\\\n", " ");
    let parts = text.split("```").enumerate();
    let code = parts.flat_map(|(nth, part)| match nth % 2 {
        0 => part.split('`').skip(1).step_by(2).collect::<Vec<_>>(),
        _ => part.lines().collect(),
    });
    let words = code.map(|code| code.split(" #").next().unwrap().split_whitespace().collect::<Vec<_>>());
    words.filter(|words| words.len() > 1 && words[0] == "epochal").map(|words| words.join(" ")).collect()
}

fn shell(folder: &Path, script: &str) -> Command {
    let binaries = Path::new(env!("CARGO_BIN_EXE_epochal")).parent().unwrap().display();
    let mut shell = Command::new("bash");
    shell.args(["-eo", "pipefail", "-c", script]).current_dir(folder).env_remove("EPOCHAL_PROFILE");
    shell.env("PATH", format!("{binaries}:{}", std::env::var("PATH").unwrap()));
    shell
}

fn succeeds(folder: &Path, script: &str) -> String {
    let output = shell(folder, script).output().unwrap();
    assert!(output.status.success(), "{script}\n{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Runs a guide's `sh` blocks beside a localnet.
fn follow(guide: &str) -> (TempDir, Child, String) {
    let (folder, text) = (TempDir::new().unwrap(), read(guide));
    let (localnet, ..) = localnet::start(folder.path());
    let script: String =
        text.split("```sh\n").skip(1).map(|block| block.split_once("```").unwrap().0).collect();
    let printed = succeeds(folder.path(), &script);
    (folder, localnet, printed)
}

#[test]
fn the_guide_to_paying_works() {
    let (folder, _localnet, printed) = follow("docs/paying.md");
    assert_eq!(command::json(folder.path(), "balance 1")["balance"], 1_000_355);
    assert!(printed.contains("3f2b8c1e9a474d05b6e371c0d2a94f58  from 0"), "{printed}");
}

#[test]
fn the_guide_to_auditing_works() {
    let (_folder, _localnet, printed) = follow("docs/auditing.md");
    assert_eq!(printed.matches("The log is sound").count(), 3, "{printed}");
}

#[test]
fn every_subcommand_and_option_that_is_shown_exists() {
    // In these, `epochal …` is the label of a hash or a file.
    let has_labels = |path: &PathBuf| path.ends_with("formats.md") || path.ends_with("state.md");
    for document in documents().into_iter().filter(|path| !has_labels(path)) {
        for shown in commands_in(&fs::read_to_string(&document).unwrap()) {
            let (mut path, mut help) = (String::new(), command::succeeds(&root(), "--help"));
            for word in shown.split(' ').skip(1).take_while(|word| !["|", ">", "&", "&&"].contains(word)) {
                if word.starts_with("--") {
                    assert!(help.split_whitespace().any(|known| known == word), "{document:?}: {shown}");
                } else if help.contains("\nCommands:") {
                    path += &format!(" {word}");
                    help = command::succeeds(&root(), &format!("{path} --help"));
                }
            }
        }
    }
}

#[test]
fn every_link_leads_somewhere() {
    let anchor = |heading: &str| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.replace(|c: char| !c.is_alphanumeric() && c != '-', "")
    };
    for document in documents() {
        let text = fs::read_to_string(&document).unwrap();
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            let (file, section) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { document.clone() } else { document.with_file_name(file) };
            let has_section =
                |text: String| text.lines().any(|line| line.starts_with('#') && anchor(line) == section);
            let leads =
                target.exists() && (section.is_empty() || has_section(fs::read_to_string(target).unwrap()));
            assert!(leads, "{document:?}: {link}");
        }
    }
}

/// The runbooks' first command that begins so, with each blank filled in turn.
fn step(beginning: &str, blanks: &[(&str, &str)]) -> String {
    let mut commands = commands_in(&read("docs/runbooks.md")).into_iter();
    let shown =
        commands.find(|command| command.starts_with(&format!("epochal {beginning}"))).expect(beginning);
    blanks.iter().fold(shown, |command, (blank, value)| {
        assert!(command.contains(blank), "`{command}` has no {blank}");
        command.replacen(blank, value, 1)
    })
}

#[test]
fn a_bank_founds_a_network_and_another_joins_and_leaves_by_the_runbooks() {
    let (folder, host) = (TempDir::new().unwrap(), own_address());
    let run = |script: &str| succeeds(folder.path(), script);
    let json = |script: &str| serde_json::from_str::<Value>(&run(&format!("{script} --json"))).unwrap();
    let spawn = |script: String| Child(shell(folder.path(), &format!("exec {script}")).spawn().unwrap());
    let says = |words: &str, port: u16| {
        let status = format!("epochal status --endpoint https://{host}:{port} || true");
        until(words, || run(&status).contains(words));
    };
    let tls = rcgen::generate_simple_self_signed([host.to_string()]).unwrap();
    fs::write(folder.path().join("api.pem"), tls.cert.pem()).unwrap();
    fs::write(folder.path().join("api.key"), tls.signing_key.serialize_pem()).unwrap();
    fs::set_permissions(folder.path().join("api.key"), PermissionsExt::from_mode(0o600)).unwrap();
    let [operator, client, g0, g1, g2, newcomer, node, treasury] =
        ["operator", "client", "g0", "g1", "g2", "newcomer", "node", "treasury"]
            .map(|name| run(&format!("epochal keygen {name}.key")).trim().to_owned());
    let listen = |n: u16| {
        format!("{host}:{} --peer-listen {host}:{} --api-listen {host}:{}", 17300 + n, 17100 + n, 17200 + n)
    };
    let (etc, home, admin) = (("/etc/epochal/", ""), "/var/lib/epochal", "127.0.0.1:7300");

    let (address, listens) = (format!("{host}:17100"), listen(0));
    let blanks =
        [(home, "a"), ("a.example:7100", &address), ("PUBLIC_KEY", &operator), (admin, &listens), etc, etc];
    run(&step("genesis founder", &blanks));
    run(&step("genesis assemble", &[("PUBLIC_KEY", &client), ("KEY", &g0), ("KEY", &g1), ("KEY", &g2)]));
    let found = json(&step("genesis digest", &[]));
    let (digest, network) = (found["digest"].as_str().unwrap(), found["network"].as_str().unwrap());
    run(&step("genesis install", &[(home, "a"), ("DIGEST", digest)]));
    let credential = run(&step("credential", &[("NAME", "all"), ("FILE", "api.token")]));
    let let_in = |home: &str| run(&format!("echo '{credential}' >> {home}/config.toml"));
    let_in("a");
    let _founder = spawn(step("node", &[(home, "a")]));
    let profile = format!(
        "endpoints = ['https://{host}:17200']\ndigest = '{digest}'\ntoken_file = 'api.token'\nca_file = 'api.pem'"
    );
    fs::write(folder.path().join("epochal.toml"), profile).unwrap();
    says("voting, ready", 17200);

    let governors = |beginning: &str, blanks: &[(&str, &str)]| {
        for n in 0..2 {
            run(&step(beginning, &[blanks, &[("…", &format!("--as {n} --key g{n}.key"))]].concat()));
        }
    };
    governors(
        "governor admit",
        &[("KEY", &newcomer), ("KEY", &node), ("e.example:7100", &format!("{host}:17101"))],
    );
    let (peer, listens) = (format!("{host}:17200"), listen(1));
    let blanks = [
        (home, "e"),
        ("a.example:7200", &peer),
        ("banks.pem", "api.pem"),
        ("DIGEST", digest),
        (admin, &listens),
        etc,
        etc,
    ];
    let joining = spawn(step("join", &blanks));
    until("it has a home", || folder.path().join("e/trusted.checkpoint").exists());
    drop(joining);
    let_in("e");
    let _newcomer = spawn(step("join", &blanks));
    let operator = ("…", "--as 1 --key newcomer.key");
    run(&step("member register-client", &[("PUBLIC_KEY", &treasury), operator]));
    run(&step("account open", &[("…", "--as 1 --key treasury.key")]));
    for from in 0..2 {
        run(&format!("epochal transfer --from {from} --to 10 --amount 500000 --as 0 --key client.key"));
    }
    says("observing, ready", 17201);
    run(&step("validator stake", &[("ACCOUNT", "10"), operator]));
    governors("governor close", &[("NUMBER", "1")]);
    says("voting, ready", 17201);

    run(&step("validator leave --as", &[("--as 2 --key operator.key", operator.1), ("ID", network)]));
    run(&step("submit", &[]));
    governors("governor close", &[("NUMBER", "2")]);
    says("safe to switch off", 17201);
    run("epochal audit genesis.json");
}
