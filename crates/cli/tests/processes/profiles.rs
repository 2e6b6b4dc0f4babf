//! A Rust program opens a client from the command's profile, and shares the command's trust and position.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use epochal_client::{Client, Error, Profile, ProfileError, SeenFile, Signer, trust_file};
use epochal_keys::Location;
use epochal_protocol::{AccountId, Reference, Sender, Time, Transfer, TrustError};
use serde_json::Value;

use crate::cluster::Cluster;
use crate::command::{DEADLINE, eventually};
use crate::manual::root;
use crate::trust_anchor::rivals;

fn profile_of(cluster: &Cluster) -> Profile {
    Profile::read(cluster.path().join("epochal.toml")).unwrap()
}

fn open(cluster: &Cluster, profile: &Profile) -> Result<Client, ProfileError> {
    cluster.runtime.block_on(Client::open(profile, DEADLINE))
}

/// A profile that no command uses, so that only the program writes its trust file.
fn own_profile(cluster: &Cluster) -> (Profile, PathBuf) {
    let file = cluster.path().join("program.trust");
    (Profile { trust_file: Some(file.clone()), ..profile_of(cluster) }, file)
}

fn shared_cases(name: &str) -> Vec<Value> {
    let all: Value = serde_json::from_slice(&fs::read(root().join("sdk/files.json")).unwrap()).unwrap();
    all[name].as_array().unwrap().clone()
}

fn written(folder: &Path, settings: &str) -> Profile {
    fs::write(folder.join("epochal.toml"), settings).unwrap();
    Profile::read(folder.join("epochal.toml")).unwrap()
}

#[test]
fn a_program_pays_from_the_path_of_a_profile_and_the_command_goes_on_from_its_files() {
    let cluster = Cluster::running(&[1000], "");
    let profile = profile_of(&cluster);
    let key = Location::of(&profile).unwrap().unwrap().open(|_| panic!("the key is plain")).unwrap();
    let (client, me) = (open(&cluster, &profile).unwrap(), Sender::Client(profile.client.unwrap()));
    let saved = cluster.runtime.block_on(async {
        let next = client.sequences(me, DEADLINE).await.unwrap().next;
        let transfer =
            Transfer { from: AccountId(0), to: AccountId(1), amount: 7, reference: Reference([1; 16]) };
        let request = Signer::new(client.network().id(), key, me, next).transfer(transfer).unwrap();
        client.submit(&request, DEADLINE).await.unwrap()
    });
    assert!(saved.is_done());
    let kept = SeenFile::beside(&cluster.path().join("epochal.trust"), client.network().id()).read().unwrap();
    assert!(kept.position >= saved.entry.position);

    // With no digest, only the program's trust file can start the command's trust.
    written(cluster.path(), &format!("endpoints = [{:?}]", cluster.endpoint(0)));
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_007);
}

#[test]
fn a_close_is_in_the_trust_file_before_an_answer_of_the_next_epoch_is_returned() {
    let mut cluster = Cluster::running(&[1000], "");
    let (profile, file) = own_profile(&cluster);
    let client = open(&cluster, &profile).unwrap();
    let first = trust_file::load(&file).unwrap().latest().epoch();
    cluster.close_epoch();
    cluster.succeeds("transfer --from 0 --to 1 --amount 7");
    cluster.runtime.block_on(client.balance(AccountId(1), DEADLINE)).unwrap();
    assert_eq!(trust_file::load(&file).unwrap().latest().epoch(), first.next());

    // The next run needs no endpoint to know it.
    cluster.kill(0);
    assert_eq!(open(&cluster, &profile).unwrap().network().light_client().latest().epoch(), first.next());
}

#[test]
fn a_conflict_outlives_the_program_until_trust_is_renewed() {
    let (truth, rival) = rivals();
    let (profile, file) = own_profile(&truth);
    let client = open(&truth, &profile).unwrap();
    truth.runtime.block_on(client.balance(AccountId(1), DEADLINE)).unwrap();
    client.set_endpoints(vec![rival.endpoint(0)]);
    eventually("the conflict is saved", || {
        _ = truth.runtime.block_on(client.refresh(DEADLINE));
        trust_file::load(&file).unwrap().check(Time(0)).err()
    });
    drop(client);
    let again = open(&truth, &profile).err();
    assert!(matches!(again, Some(ProfileError::Call(Error::Trust(TrustError::Conflict(_))))), "{again:?}");

    let recent = truth.json("trust show")["digest"].take();
    truth.succeeds(&format!("trust renew {} --trust-file program.trust", recent.as_str().unwrap()));
    let read = truth.runtime.block_on(open(&truth, &profile).unwrap().balance(AccountId(1), DEADLINE));
    assert_eq!(read.unwrap().account.unwrap().balance, 1_000_007);
}

#[test]
fn a_renewal_stops_a_running_program_that_has_followed_a_rival() {
    let (truth, rival) = rivals();
    let profile = Profile { endpoints: vec![rival.endpoint(0)], ..own_profile(&truth).0 };
    let client = open(&truth, &profile).unwrap();
    let read = || truth.runtime.block_on(client.balance(AccountId(1), DEADLINE));
    assert_eq!(read().unwrap().account.unwrap().balance, 1_000_900);

    let recent = truth.json("trust show")["digest"].take();
    let recent = recent.as_str().unwrap();
    truth.succeeds(&format!("trust renew {recent} --trust-file program.trust --forget-position"));
    assert!(matches!(read(), Err(Error::Renewed)));
}

#[test]
fn a_profile_that_cannot_be_used_is_refused_with_the_cause() {
    let cluster = Cluster::running(&[1000], "");
    let usual = || profile_of(&cluster);
    let file = |name: &str| Some(cluster.path().join(name));
    fs::write(cluster.path().join("rotten.trust"), "epochal trust 1\nrot").unwrap();
    for (profile, words) in [
        (Profile { endpoints: Vec::new(), ..usual() }, "names no `endpoints`"),
        (Profile { digest: None, ..usual() }, "nothing is trusted yet"),
        (Profile { digest: Some(epochal_protocol::Hash::ZERO), ..usual() }, "check the digest"),
        (Profile { token_file: file("lost.token"), ..usual() }, "lost.token: No such file"),
        (Profile { trust_file: file("rotten.trust"), ..usual() }, "cannot use"),
        (Profile { trust_file: file("lost/epochal.trust"), ..usual() }, "cannot write"),
    ] {
        let error = open(&cluster, &profile).err().expect(words).to_string();
        assert!(error.contains(words), "{error}");
    }
    assert_eq!(fs::read(cluster.path().join("rotten.trust")).unwrap(), b"epochal trust 1\nrot");
}

/// No endpoint here is ever called: each case ends at the profile's files.
#[test]
fn the_files_that_every_sdk_shares_have_the_same_verdict_through_a_profile() {
    let cluster = Cluster::empty();
    let folder = cluster.path();
    for case in shared_cases("trust_files") {
        fs::write(folder.join("epochal.trust"), hex::decode(case["hex"].as_str().unwrap()).unwrap()).unwrap();
        let saved = written(folder, "").saved_trust(None).unwrap().unwrap();
        assert_eq!(saved.latest().digest().to_string(), case["latest"]);
    }
    for case in shared_cases("certificates") {
        let text = case["text"].as_str().unwrap();
        let utf16 = || Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        fs::write(folder.join("banks.pem"), case.get("encoding").map_or(text.into(), |_| utf16())).unwrap();
        let error = written(folder, "ca_file = 'banks.pem'").options().err().map(|error| error.to_string());
        match (case["accepted"].as_str(), error) {
            (Some(why), Some(error)) => {
                assert!(error.contains("banks.pem") && error.contains(why), "{error}")
            }
            (why, error) => assert_eq!(why, error.as_deref(), "{case}"),
        }
    }
    for case in shared_cases("endpoints") {
        let options = written(folder, &format!("endpoints = [{}]", case["url"])).options();
        assert_eq!(options.is_ok(), case["audience"].is_string(), "{case}");
    }
}

#[test]
fn a_record_of_renewals_that_no_sdk_can_read_stops_every_call() {
    let cluster = Cluster::running(&[1000], "");
    let (profile, file) = own_profile(&cluster);
    open(&cluster, &profile).unwrap();
    for case in shared_cases("renewals").into_iter().filter(|case| case["fields"].is_null()) {
        fs::write(file.with_added_extension("renewal"), case["text"].as_str().unwrap()).unwrap();
        let read = open(&cluster, &profile).map_err(|error| error.to_string()).and_then(|client| {
            let read = client.balance(AccountId(1), Duration::from_secs(5));
            cluster.runtime.block_on(read).map_err(|error| error.to_string())
        });
        assert!(read.as_ref().is_err_and(|error| error.contains(".renewal")), "{case}: {read:?}");
    }
}
