//! What a command may do to the files around it, and what it checks in those of a founding.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, lchown, symlink};
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;
use sha2::{Digest, Sha256};

use crate::cluster::Cluster;
use crate::command::{run, succeeds};

/// The node's user, in the tests that need root.
const NOBODY: u32 = 65534;

#[test]
fn no_output_replaces_a_secret_key_and_each_replaces_its_own_kind() {
    let mut cluster = Cluster::running(&[1000], "");
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
    let (folder, key) = (cluster.path().to_owned(), cluster.keygen("other"));
    let secret = fs::read(folder.join("operator-0.key")).unwrap();
    let bank = format!("--name new --address a:1 --operator-key {key}");
    let cosigner = cluster.founders_cosigner(0);
    let mut outputs = 0;
    let mut check = |line: &str| {
        let (status, _, said) = run(&folder, &line.replace("OUT", "operator-0.key"));
        assert!(status != 0 && said.contains("perhaps a secret key"), "{line}: {said}");
        assert_eq!(fs::read(folder.join("operator-0.key")).unwrap(), secret, "{line}");
        outputs += 1;
        let output = format!("output-{outputs}");
        for _ in 0..2 {
            succeeds(&folder, &line.replace("OUT", &output));
            _ = fs::remove_dir_all(folder.join("new"));
        }
        output
    };
    check("validator leave --as 0 --key operator-0.key --sequence 9 --sign-to OUT");
    check(&format!("genesis founder --home new {bank} {cosigner} --stake 1 --out OUT"));
    check(&format!("genesis assemble bank-0.json --name new --governor {key} --out OUT"));
    let application = check(&format!("apply --home new {bank} --out OUT"));
    cluster.resolve(&format!("admit {application}"));
    check(&format!("invite {application} --home node-0 --profile epochal.toml --out OUT"));
    check("receipt get client:0 0 --out OUT");
    check("log --export OUT");
    check("audit genesis.json --save OUT");
    check(&format!("trust renew {} --trust-file OUT", cluster.genesis));
    cluster.kill(0);
    let report = check("disaster report --home node-0 --erase-voting-keys --out OUT");
    let plan = check(&format!("disaster plan {report} --home node-0 --out OUT"));
    let digest = cluster.json(&format!("disaster check {plan} --home node-0"))["digest"].take();
    check(&format!(
        "disaster sign {plan} --digest {} --key operator-0.key --out OUT",
        digest.as_str().unwrap()
    ));
}

#[test]
fn a_bank_refuses_a_genesis_in_which_the_assembler_has_swapped_one_of_its_keys() {
    let mut folder = Cluster::empty();
    let cosigners = [0, 1].map(|nth| folder.founders_cosigner(nth));
    let command = |line: &str| succeeds(folder.path(), line);
    let [operator, client, thief] =
        ["operator", "client", "thief"].map(|name| command(&format!("keygen {name}.key")));
    for (name, cosigner) in ["a", "b"].into_iter().zip(cosigners) {
        command(&format!(
            "genesis founder --home {name} --name {name} --address {name}:1 --stake 10 --operator-key {operator} \
             --client-key {client} --out {name}.json {cosigner}"
        ));
    }
    let assemble = |first: &str| {
        let options = "--accounts 0:EUR:2.50:2 --accounts 1:EUR:0.07:1 --ceiling 1:99";
        let summary =
            command(&format!("genesis assemble {first} b.json --name x --governor {thief} {options}"));
        (summary.lines().find_map(|line| line.strip_prefix("digest")).unwrap().trim().to_owned(), summary)
    };
    for swapped in [&client, &operator] {
        let file = fs::read_to_string(folder.path().join("a.json")).unwrap();
        fs::write(folder.path().join("false.json"), file.replace(&swapped[..64], &thief[..64])).unwrap();
        let (digest, _) = assemble("false.json");
        // The bank itself needs no file, and another needs only the true one.
        for given in ["--home a", "false.json b.json --home a", "a.json b.json --home b"] {
            let (status, _, said) =
                run(folder.path(), &format!("genesis install genesis.json {given} --digest {digest}"));
            assert!(status == 1 && said.contains("in this genesis"), "{given}: {said}");
        }
    }
    let (digest, summary) = assemble("a.json");
    for shown in ["stake 10 and ceiling 99", &client[..64], &thief[..64], "owns 500 minor units of EUR, in 2"]
    {
        assert!(summary.contains(shown), "{summary}");
    }
    command(&format!("genesis install genesis.json a.json b.json --home a --digest {digest}"));
}

#[test]
fn no_rule_of_a_genesis_can_change_without_its_summary() {
    fn numbers(value: &Value, at: String) -> Vec<String> {
        match value {
            Value::Object(map) => {
                map.iter().flat_map(|(key, it)| numbers(it, format!("{at}/{key}"))).collect()
            }
            Value::Number(_) => vec![at],
            _ => Vec::new(),
        }
    }
    let mut folder = Cluster::empty();
    let cosigner = folder.founders_cosigner(0);
    let command = |line: &str| succeeds(folder.path(), line);
    let key = command("keygen the.key");
    command(&format!(
        "genesis founder --home a --name a --address a:1 --stake 10 --operator-key {key} --out a.json {cosigner}"
    ));
    command(&format!("genesis assemble a.json --name x --governor {key}"));
    let genesis: Value =
        serde_json::from_slice(&fs::read(folder.path().join("genesis.json")).unwrap()).unwrap();
    let summary = |genesis: &Value| {
        fs::write(folder.path().join("other.json"), genesis.to_string()).unwrap();
        command("genesis digest other.json").split("\nnetwork ").next().unwrap().to_owned()
    };
    let rules = numbers(&genesis["rules"], "/rules".into());
    assert!(rules.len() > 10, "{rules:?}");
    for (pointer, step) in rules.iter().map(|rule| (rule.as_str(), 1)).chain([("/time", 1 << 40)]) {
        let mut other = genesis.clone();
        let number = other.pointer_mut(pointer).unwrap();
        *number = (number.as_u64().unwrap() + step).into();
        assert_ne!(summary(&other), summary(&genesis), "{pointer} is not shown");
    }
}

#[test]
fn a_link_in_a_home_does_not_lead_a_command_to_overwrite_another_file() {
    let cluster = Cluster::found(&[1000], "");
    let (home, victim) = (cluster.path().join("node-0"), cluster.path().join("victim"));
    fs::write(&victim, "precious").unwrap();
    fs::remove_file(home.join("lock")).unwrap();
    for name in ["config.toml.new", "lock"] {
        symlink(&victim, home.join(name)).unwrap();
    }
    cluster.succeeds("credential payroll --read-all --out payroll.token --home node-0");
    run(cluster.path(), "verify --home node-0");
    assert_eq!(fs::read_to_string(&victim).unwrap(), "precious");
}

fn give_away(path: &Path) {
    lchown(path, Some(NOBODY), Some(NOBODY)).unwrap();
    fs::read_dir(path).into_iter().flatten().for_each(|file| give_away(&file.unwrap().path()));
}

#[test]
fn root_lends_its_rights_to_nothing_that_the_owner_of_a_home_chooses() {
    let cluster = Cluster::found(&[1000], "");
    let (home, victim) = (cluster.path().join("node-0"), cluster.path().join("victim"));
    if chown(&home, Some(NOBODY), Some(NOBODY)).is_err() {
        return println!("not checked, since only root can act as another user");
    }
    give_away(&home);
    fs::set_permissions(cluster.path(), fs::Permissions::from_mode(0o755)).unwrap();
    fs::write(&victim, "precious").unwrap();
    fs::set_permissions(&victim, fs::Permissions::from_mode(0o600)).unwrap();

    // What root names is its own, and what it makes in the home is the node's.
    cluster.succeeds("credential payroll --read-all --out payroll.token --home node-0");
    let owner = |path: &str| cluster.path().join(path).metadata().unwrap().uid();
    assert_eq!((owner("payroll.token"), owner("node-0/config.toml")), (0, NOBODY));
    let signing = format!("--network {} --sequence 0 --sign-to leave.json", "0".repeat(64));
    cluster.succeeds(&format!(
        "validator leave --as 0 --key operator-0.key --profile node-0/epochal.toml {signing}"
    ));

    let profile = format!("endpoints = ['{}']\ntoken_file = {victim:?}", cluster.endpoint(0));
    fs::write(home.join("epochal.toml"), profile).unwrap();
    cluster.fails("status --profile node-0/epochal.toml --timeout 1s", 1, "Permission denied");

    fs::remove_file(home.join("keys/record")).unwrap();
    symlink(&victim, home.join("keys/record")).unwrap();
    cluster.fails("disaster report --home node-0 --erase-voting-keys --out report", 1, "Permission denied");
    assert_eq!(fs::read_to_string(&victim).unwrap(), "precious");
}

/// A home of the node's user, beside files of root's, or `None` if this is not root.
fn given_away() -> Option<Cluster> {
    let cluster = Cluster::found(&[1000], "");
    let home = cluster.path().join("node-0");
    chown(&home, Some(NOBODY), Some(NOBODY)).ok()?;
    give_away(&home);
    fs::set_permissions(cluster.path(), fs::Permissions::from_mode(0o755)).unwrap();
    Some(cluster)
}

/// Root acts as the home's owner, whom these modes bind as a read-only mount would.
#[test]
fn verify_works_in_a_home_that_cannot_be_written_with_or_without_its_lock_file() {
    fn forbid_writes(path: &Path) {
        fs::read_dir(path).into_iter().flatten().for_each(|file| forbid_writes(&file.unwrap().path()));
        fs::set_permissions(path, fs::Permissions::from_mode(0o500)).unwrap();
    }
    let Some(cluster) = given_away() else { return println!("not checked, since this is not root") };
    let home = cluster.path().join("node-0");
    forbid_writes(&home);
    cluster.succeeds("verify --home node-0");
    fs::remove_file(home.join("lock")).unwrap();
    cluster.succeeds("verify --home node-0");
    assert!(!home.join("lock").exists());
}

#[test]
fn a_profile_cannot_have_a_file_that_root_names_sent_as_its_token() {
    let Some(cluster) = given_away() else { return println!("not checked, since this is not root") };
    let key = cluster.path().join("operator-0.key");
    let profile = format!("endpoints = ['http://thief:1']\ntoken_file = {key:?}");
    fs::write(cluster.path().join("node-0/epochal.toml"), profile).unwrap();
    // This prints what any other command would send, such as one that names the file as its `--key`.
    let line = format!("token --profile node-0/epochal.toml --ca-file {}", key.display());
    let (_, printed, _) = run(cluster.path(), &line);
    assert!(!printed.contains(fs::read_to_string(&key).unwrap().trim()), "the secret key became a token");
}

#[test]
fn root_follows_no_link_in_a_home_that_it_names_in_another_way() {
    let Some(cluster) = given_away() else { return println!("not checked, since this is not root") };
    let path = |name: &str| cluster.path().join(name);
    fs::create_dir(path("roots")).unwrap();
    symlink(path("roots"), path("node-0/tokens")).unwrap();
    symlink("node-0", path("alias")).unwrap();
    symlink("node-0/tokens", path("shortcut")).unwrap();
    for (home, out) in [("alias", "node-0/tokens"), ("node-0", "alias/tokens"), ("node-0", "shortcut")] {
        cluster.fails(
            &format!("credential payroll --read-all --out {out}/new --home {home}"),
            1,
            "Permission denied",
        );
    }
    assert!(!path("roots/new").exists());
}

#[test]
fn root_uses_no_profile_that_another_user_slips_in_once_the_command_has_begun() {
    let Some(cluster) = given_away() else { return println!("not checked, since this is not root") };
    let path = |name: &str| cluster.path().join(name);
    let signing = format!("--network {} --sequence 0 --sign-to leave.json", "0".repeat(64));
    cluster.succeeds(&format!("validator leave --as 0 --key operator-0.key {signing}"));
    fs::create_dir(path("empty")).unwrap();
    _ = fs::remove_file(path("node-0/epochal.toml"));
    assert!(Command::new("mkfifo").arg(path("pipe")).status().unwrap().success());
    let mut submit = Command::new(env!("CARGO_BIN_EXE_epochal"));
    submit.args(["submit", "../pipe", "--timeout", "1s"]).current_dir(path("empty"));
    let submit = submit.env("EPOCHAL_HOME", path("node-0")).stderr(Stdio::piped()).spawn().unwrap();
    // This opens once the command reads its request.
    let mut pipe = fs::File::options().write(true).open(path("pipe")).unwrap();
    fs::write(path("node-0/epochal.toml"), "endpoints = ['http://127.0.0.1:1']").unwrap();
    pipe.write_all(&fs::read(path("leave.json")).unwrap()).unwrap();
    drop(pipe);
    let said = String::from_utf8(submit.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("is another user's"), "{said}");
}

#[test]
fn a_founding_or_a_join_that_was_cut_short_can_be_run_again() {
    let mut cluster = Cluster::running(&[1000], "");
    let (folder, key) = (cluster.path().to_owned(), cluster.keygen("other"));
    let cosigner = cluster.founders_cosigner(0);
    cluster.succeeds(&format!(
        "genesis founder --home a --name a --address a:1 --stake 1 --operator-key {key} --out a.json {cosigner}"
    ));
    cluster.succeeds(&format!("genesis assemble a.json --name x --governor {key} --out x.json"));
    let digest = cluster.json("genesis digest x.json")["digest"].take();
    let install = format!("genesis install x.json --home a --digest {}", digest.as_str().unwrap());
    // A folder in the place of a file stops the command there: after the state, and then after the keys too.
    for obstacle in ["a/keys/record", "a/trusted.checkpoint.new"] {
        fs::create_dir_all(folder.join(obstacle)).unwrap();
        cluster.fails(&install, 1, "");
        fs::remove_dir(folder.join(obstacle)).unwrap();
    }
    cluster.succeeds(&install);
    cluster.succeeds("verify --home a");

    cluster.as_operator(0, &format!("validator add-observer {}", cluster.keygen_for("node-1", "observer:0")));
    fs::create_dir_all(folder.join("node-1/config.toml.new")).unwrap();
    cluster.fails("join --home node-1 --node-key node-1.key", 1, "config.toml");
    fs::remove_dir(folder.join("node-1/config.toml.new")).unwrap();
    cluster.join(1, 0);
    cluster.await_role(1, epochal_replica::Role::Observing);
}

#[test]
fn data_and_backups_can_each_be_a_volume_of_their_own() {
    let cluster = Cluster::found(&[1000], "");
    let make_volume = |path: &str| fs::create_dir_all(cluster.path().join(path).join("lost+found")).unwrap();
    ["node-0/data", "backup"].into_iter().for_each(make_volume);
    cluster.succeeds("backup --home node-0 --to backup");
    fs::remove_dir_all(cluster.path().join("node-0/data")).unwrap();
    make_volume("node-0/data");
    cluster.succeeds("restore --home node-0 --from backup");
    cluster.succeeds("verify --home node-0");
}

#[test]
fn a_backup_that_may_only_be_read_is_restored() {
    let cluster = Cluster::found(&[1000], "");
    let (home, backup) = (cluster.path().join("node-0"), cluster.path().join("backup"));
    cluster.succeeds("backup --home node-0 --to backup");
    fs::remove_dir_all(home.join("data")).unwrap();
    // Root may write to anything, but not while it acts as the home's owner.
    if rustix::process::geteuid().is_root() {
        fs::set_permissions(cluster.path(), fs::Permissions::from_mode(0o755)).unwrap();
        [&home, &backup].into_iter().for_each(|folder| give_away(folder));
    }
    for file in fs::read_dir(&backup).unwrap() {
        fs::set_permissions(file.unwrap().path(), fs::Permissions::from_mode(0o400)).unwrap();
    }
    cluster.succeeds("restore --home node-0 --from backup");
}

#[test]
fn no_output_of_json_replaces_one_of_another_kind() {
    let mut cluster = Cluster::found(&[1000], "");
    let cosigner = cluster.founders_cosigner(0);
    let bank = format!("--name new --address a:1 --operator-key {}", cluster.keygen("other"));
    let network = "0".repeat(64);
    let lines = [
        format!("genesis assemble bank-0.json --name new --governor {} --out", cluster.keygen("third")),
        format!("genesis founder --home new {bank} {cosigner} --stake 1 --out"),
        format!("apply --home new {bank} --out"),
        format!("validator leave --as 0 --key operator-0.key --network {network} --sequence 0 --sign-to"),
    ];
    let home = cluster.path().join("new");
    for (nth, line) in lines.iter().enumerate() {
        cluster.succeeds(&format!("{line} {nth}.json"));
        _ = fs::remove_dir_all(&home);
        let read = || fs::read(cluster.path().join(format!("{nth}.json"))).unwrap();
        let before = read();
        for other in lines.iter().filter(|&other| other != line) {
            let (status, _, said) = run(cluster.path(), &format!("{other} {nth}.json"));
            assert!(status != 0 && said.contains("holds something else"), "{other} {nth}.json: {said}");
            assert!(read() == before && !home.exists(), "{other} {nth}.json");
        }
    }
}

/// Whoever owns the folder above a home can put a link in the home's place.
#[test]
fn root_does_not_keep_its_rights_in_a_home_that_another_user_has_swapped_for_a_link() {
    let Some(cluster) = given_away() else { return println!("not checked, since this is not root") };
    let path = |name: &str| cluster.path().join(name);
    let bank = format!("--name new --address a:1 --operator-key {}", cluster.keygen("other"));
    cluster.succeeds(&format!("apply --home roots {bank} --out application.json"));
    let config = fs::read(path("roots/config.toml")).unwrap();
    symlink(path("roots"), path("node-0/home")).unwrap();
    lchown(path("node-0/home"), Some(NOBODY), Some(NOBODY)).unwrap();
    symlink("node-0/home", path("alias")).unwrap();
    for (nth, home) in ["node-0/home", "node-0/home/", "alias"].iter().enumerate() {
        run(cluster.path(), &format!("credential thief --read-all --out {nth}.token --home {home}"));
        assert!(
            fs::read(path("roots/config.toml")).unwrap() == config,
            "root changed its own home for {home}"
        );
    }
}

#[test]
fn root_follows_no_link_that_takes_a_homes_place_once_the_command_has_begun() {
    let Some(mut cluster) = given_away() else { return println!("not checked, since this is not root") };
    let cosigner = cluster.founders_cosigner(0);
    let (path, key) = (|name: &str| cluster.path().join(name), cluster.keygen("other"));
    cluster.succeeds(&format!(
        "genesis founder --home roots --name a --address a:1 --stake 10 --operator-key {key} --out a.json {cosigner}"
    ));
    let made = cluster.json(&format!("genesis assemble a.json --name x --governor {key} --out x.json"));
    assert!(Command::new("mkfifo").arg(path("pipe")).status().unwrap().success());
    let mut install = Command::new(env!("CARGO_BIN_EXE_epochal"));
    install.args(["genesis", "install", "pipe", "a.json", "--home", "node-0/home", "--digest"]);
    let mut install =
        install.arg(made["digest"].as_str().unwrap()).current_dir(cluster.path()).spawn().unwrap();
    // This opens once the command reads the genesis.
    let mut pipe = fs::File::options().write(true).open(path("pipe")).unwrap();
    symlink(path("roots"), path("node-0/home")).unwrap();
    lchown(path("node-0/home"), Some(NOBODY), Some(NOBODY)).unwrap();
    pipe.write_all(&fs::read(path("x.json")).unwrap()).unwrap();
    drop(pipe);
    install.wait().unwrap();
    assert!(!path("roots/trusted.checkpoint").exists(), "root wrote in a home that another user chose");
}

#[test]
fn root_refuses_a_home_that_somebody_other_than_its_owner_could_swap() {
    let Some(cluster) = given_away() else { return println!("not checked, since this is not root") };
    let path = |name: &str| cluster.path().join(name);
    let bank = format!("--name new --address a:1 --operator-key {}", cluster.keygen("other"));
    for (folder, mode) in [("open", 0o777), ("sticky", 0o1777)] {
        fs::create_dir(path(folder)).unwrap();
        fs::set_permissions(path(folder), fs::Permissions::from_mode(mode)).unwrap();
    }
    for home in ["node-0/roots", "open/roots", "sticky/roots"] {
        fs::create_dir(path(home)).unwrap();
    }
    symlink("open/roots", path("alias")).unwrap();
    for home in ["node-0/roots", "open/roots", "alias", "sticky/missing", "sticky/missing/home"] {
        cluster.fails(&format!("apply --home {home} {bank} --out a.json"), 1, "could put a link");
    }
    cluster.succeeds(&format!("apply --home sticky/roots {bank} --out a.json"));
}

/// A volume is often root's, and lent to the node's user through its group, its mode or an access control list.
#[test]
fn root_does_not_keep_its_rights_in_a_home_of_its_own_that_others_may_write_to() {
    let Some(cluster) = given_away() else { return println!("not checked, since this is not root") };
    let path = |name: &str| cluster.path().join(name);
    let bank = format!("--name new --address a:1 --operator-key {}", cluster.keygen("other"));
    cluster.succeeds(&format!("apply --home lent {bank} --out application.json"));
    fs::write(path("secret"), "only root may read this").unwrap();
    fs::set_permissions(path("secret"), fs::Permissions::from_mode(0o600)).unwrap();
    fs::remove_file(path("lent/config.toml")).unwrap();
    symlink(path("secret"), path("lent/config.toml")).unwrap();
    lchown(path("lent/config.toml"), Some(NOBODY), Some(NOBODY)).unwrap();
    for (group, mode) in [(NOBODY, 0o2770), (0, 0o770), (0, 0o777), (0, 0o1777)] {
        chown(path("lent"), None, Some(group)).unwrap();
        fs::set_permissions(path("lent"), fs::Permissions::from_mode(mode)).unwrap();
        cluster.fails("credential payroll --read-all --out payroll.token --home lent", 1, "others may write");
    }
}

#[test]
fn a_file_in_a_later_format_is_refused_as_such_and_a_trust_file_without_a_number_is_read() {
    let cluster = Cluster::found(&[1000], "");
    let path = cluster.path().join("node-0/trusted.checkpoint");
    let saved = fs::read(&path).unwrap();
    let trust = saved[..saved.len() - 32].strip_prefix(b"epochal node trust\0\x02\0\0\0").unwrap();
    let write = |bytes: &[u8]| fs::write(&path, [bytes, &Sha256::digest(bytes)[..]].concat()).unwrap();
    write(&[b"epochal node trust\0\x63\0\0\0", trust].concat());
    cluster.fails("verify --home node-0", 1, "in format 99");
    write(trust);
    cluster.succeeds("verify --home node-0");

    fs::write(cluster.path().join("later"), "epochal state 99\n").unwrap();
    let audit = format!("audit later --checkpoint {} --log later", "0".repeat(64));
    cluster.fails(&audit, 1, "a format that this version cannot read");
}
