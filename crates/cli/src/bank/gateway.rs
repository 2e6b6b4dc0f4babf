//! The gateway's step: its keys, its profile and its `gateway.toml`. It asks nothing of the network, so no outage holds up a change
//! of callers. All of a bank's gateways share one folder of keys, and each has a home of its own.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use epochal_client::{DecryptionKey, Profile};
use epochal_node::Credential;
use epochal_protocol::ClientId;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::file::{Bank, CLIENT_KEY, CREDENTIAL, ENCRYPTION_KEY, Part, TLS_KEY};
use super::papers::{self, GATEWAY, GatewayPaper, MARKER, NODE, NodePaper};
use super::report::Report;
use crate::contact::{self, Endpoint};
use crate::profile::FILE_NAME;
use crate::{credentials, files, home, keygen};

pub const CONFIG: &str = "gateway.toml";
pub const ENROLMENT: &str = "enrolment.json";
const CA_FILE: &str = "banks.pem";

/// What the ledger has given the gateways. It is in a home once a gateway can start, and is found again if it is lost.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Enrolment {
    pub client: ClientId,
    /// Other banks' endpoints, so that the gateway outlasts its own node.
    pub others: Vec<Endpoint>,
}

pub fn apply(bank: &Bank, report: &mut Report) -> Result<()> {
    let home = bank.home(Part::Gateway);
    let _lock = papers::lock(&home, "bank")?;
    if !papers::is_there(&home.join(MARKER))? {
        for name in [CONFIG, FILE_NAME] {
            ensure!(
                !papers::is_there(&home.join(name))?,
                "{} has a {name} that was written by hand; name another `home`",
                home.display()
            );
        }
        epochal_durable::create(&home.join(MARKER), b"")?;
    }
    let enrolment: Option<Enrolment> = papers::read(&home.join(ENROLMENT))?;
    let settings = bank.gateway_settings(enrolment.as_ref().map_or(ClientId(0), |it| it.client))?;
    // A caller is shut out even if a key or a token cannot be made.
    if enrolment.is_some() {
        let text = format!("# `epochal bank` writes this from {}.\n{}", bank.file.display(), settings.text);
        if update_private(&home.join(CONFIG), &text)? {
            report.changed.push(format!("Wrote {}", home.join(CONFIG).display()));
        }
    }
    let keys = make_keys(bank, enrolment.is_some(), report).and_then(|()| {
        settings.tokens.iter().try_for_each(|token| papers::make_secret(token, report, random_text))
    });
    let profile = node_paper(bank, &mut report.waiting).and_then(|node| {
        let Some(node) = node else { return Ok(false) };
        papers::update(&home.join(NODE), &(serde_json::to_string_pretty(&node)? + "\n"))?;
        write_profile(bank, &node, enrolment.as_ref()).map(|()| true)
    });
    report.is_ready = enrolment.is_some();
    match keys.and(profile)? {
        true => Ok(()),
        false => report.wait_for(format_args!("the node's {NODE} in {}", bank.papers().display())),
    }
}

/// Tells a running gateway that the bank's file cannot be used. The edit may have been a revocation, so its alert must fire.
pub fn mark_outdated(home: &Path) -> Result<()> {
    const MARK: &str = "outdated = true\n";
    let (_lock, path) = (papers::lock(home, "bank")?, home.join(CONFIG));
    if papers::is_there(&home.join(MARKER))? && papers::is_there(&path)? {
        let text = files::read_text(&path)?;
        papers::update(&path, &format!("{MARK}{}", text.trim_start_matches(MARK)))?;
    }
    Ok(())
}

/// The settings may name a database with its password.
fn update_private(path: &Path, text: &str) -> Result<bool> {
    papers::make_secret(path, &mut Report::default(), || Ok(Zeroizing::default()))?;
    papers::update(path, text)
}

/// The latest that the gateway has been given of the node that the bank's file describes. Any other node's is only reported.
pub fn node_paper(bank: &Bank, waiting: &mut Vec<String>) -> Result<Option<NodePaper>> {
    let (path, url) = (bank.papers().join(NODE), bank.node_url()?);
    match papers::read::<NodePaper>(&path)? {
        Some(given) if given.endpoint.url == url => return Ok(Some(given)),
        Some(other) => waiting.push(format!(
            "another {}: it is of a node at {:?}, and this bank's is at {url}. If that is wrong, set `api_url` under [node] in {}",
            path.display(),
            other.endpoint.url,
            bank.file.display()
        )),
        None => {}
    }
    papers::read(&bank.home(Part::Gateway).join(NODE))
}

fn random_text() -> Result<Zeroizing<String>> {
    Ok(Zeroizing::new(hex::encode(keygen::generate().seed()) + "\n"))
}

/// Once anyone has been told of the keys, one that is missing is lost or on another machine, and no other may take its place.
fn make_keys(bank: &Bank, is_enrolled: bool, report: &mut Report) -> Result<()> {
    let (keys, given) = (bank.keys(), bank.papers().join(GATEWAY));
    let told: Option<GatewayPaper> = papers::read(&given)?;
    let is_told = is_enrolled || told.is_some() || papers::is_there(&bank.home(Part::Gateway).join(GATEWAY))?;
    let names = bank.makes_client_key().then_some(CLIENT_KEY).into_iter().chain([ENCRYPTION_KEY, CREDENTIAL]);
    for path in names.map(|name| keys.join(name)) {
        ensure!(
            !is_told || papers::is_there(&path)?,
            "{} is missing, and this bank's gateways have their keys already; copy that folder from another gateway, or from your backup",
            path.display()
        );
        let is_credential = path.ends_with(CREDENTIAL);
        let make = || {
            if is_credential { Ok(Credential::generate().secret().to_owned().into()) } else { random_text() }
        };
        papers::make_secret(&path, report, make)?;
    }
    if let Some(host) = &bank.gateway.certificate_for {
        let make = || {
            home::sign_own_certificate(host)
                .map(|(key, certificate)| Zeroizing::new(format!("{}{certificate}", *key)))
        };
        papers::make_secret(&keys.join(TLS_KEY), report, make)?;
        let certificate =
            || Ok(contact::certificates_in(&Zeroizing::new(files::read(&keys.join(TLS_KEY))?)).into());
        papers::make_secret(&keys.join("tls.pem"), report, certificate)?;
    }
    let own = describe(bank)?;
    ensure!(
        is_enrolled || told.is_none_or(|told| told == own),
        "{} names other keys than {} has; give every gateway the same folder of keys, or delete that paper if you have replaced one",
        given.display(),
        keys.display()
    );
    papers::offer(bank, GATEWAY, &own, report).map(drop)
}

fn describe(bank: &Bank) -> Result<GatewayPaper> {
    let credential = bank.keys().join(CREDENTIAL);
    Ok(GatewayPaper {
        client_key: keygen::open(&bank.client_key()?.parse()?)?.public(),
        encryption_key: DecryptionKey::new(&keygen::read_file(&bank.keys().join(ENCRYPTION_KEY))?).public(),
        credential: credentials::key_in(&credential)?,
        credential_digest: Credential::digest(Zeroizing::new(files::read_text(&credential)?).trim()),
    })
}

pub fn profile_of(bank: &Bank) -> PathBuf {
    bank.home(Part::Gateway).join(FILE_NAME)
}

fn write_profile(bank: &Bank, node: &NodePaper, enrolment: Option<&Enrolment>) -> Result<()> {
    let (path, others) = (profile_of(bank), enrolment.iter().flat_map(|it| &it.others));
    let endpoints = Vec::from_iter([&node.endpoint].into_iter().chain(others).cloned());
    let certificates = contact::labelled_certificates(&endpoints)?;
    if let Some(certificates) = &certificates {
        papers::update(&path.with_file_name(CA_FILE), certificates)?;
    }
    let profile = Profile {
        endpoints: endpoints.into_iter().map(|endpoint| endpoint.url).collect(),
        // The paper's digest moves on, and a trust file must list the one that its profile has.
        digest: (!papers::is_there(&Profile::usual_trust_file(&path))?).then_some(node.digest),
        token_file: Some(bank.keys().join(CREDENTIAL)),
        ca_file: certificates.map(|_| CA_FILE.into()),
        client: enrolment.map(|it| it.client),
        key: Some(bank.client_key()?),
        ..Profile::default()
    };
    update_private(&path, &toml::to_string(&profile)?).map(drop)
}
