//! The node's step: it makes the home, applies to join or helps to found, and keeps `config.toml` in step with the bank's file.
//!
//! The node's key is made here and is in no paper, so no run on another machine can make a copy of this validator.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use clap::FromArgMatches;
use epochal_node::{Grant, Home};
use epochal_protocol::KeyUse;

use super::file::{Bank, Part, text_of};
use super::papers::{self, APPLICATION, FOUNDER, GATEWAY, GatewayPaper, MARKER, NODE, NodePaper, PAIRING};
use super::report::Report;
use crate::applying::{Application, Invitation};
use crate::contact::{self, Endpoint};
use crate::founding::{FounderArgs, FounderFile, InstallArgs};
use crate::home::{ConfigArgs, FOUNDING_KEY, host_of, is_unfinished};
use crate::output::Output;
use crate::profile::{FILE_NAME, Profile};
use crate::session::block_on;
use crate::{files, join, keygen};

/// The name under which the node lists the gateways' credential.
const GATEWAY_CREDENTIAL: &str = "gateway";
/// How long a step waits for the inviters, before it says that it waits for them.
const INVITER_TIMEOUT: &str = "15s";

pub fn apply(bank: &Bank, output: Output, report: &mut Report) -> Result<()> {
    let home = Home::at(bank.home(Part::Node));
    let _lock = papers::lock(home.path(), "bank")?;
    let is_missing = !papers::is_there(&home.path().join("node.key"))? || is_unfinished(&home);
    if is_missing || !has_network(&home)? {
        check_is_the_only_one(bank, (!is_missing).then_some(&home))?;
    }
    if is_missing {
        if let Some(what) = create(bank, &home)? {
            return report.wait_for(what);
        }
        report.changed.push(format!("Made the node in {}", home.path().display()));
    }
    let is_managed = papers::is_there(&home.path().join(MARKER))?;
    if is_managed {
        configure(bank, &home, report)?;
    }
    if bank.founding.is_some() && has_lost_trust(&home)? {
        return report.wait_for(format_args!(
            "`epochal trust renew DIGEST --home {} --profile {}`, since this node has had a network and has lost its \
             trusted.checkpoint. Follow docs/operate/runbooks.md#renew-trust",
            home.path().display(),
            home.path().join(FILE_NAME).display()
        ));
    }
    if !has_network(&home)?
        || (is_managed && bank.founding.is_some() && !papers::is_there(&home.path().join(FILE_NAME))?)
    {
        let waiting = match &bank.founding {
            Some(_) => found(bank, &home, report, output)?,
            None => join(bank, &home, report, output)?,
        };
        if let Some(what) = waiting {
            return report.wait_for(what);
        }
        report.changed.push("The node has its first checkpoint".into());
        if is_managed {
            configure(bank, &home, &mut Report::default())?;
        }
    }
    report.is_ready = true;
    papers::offer(bank, NODE, &describe(&home)?, report)?;
    let Some(GatewayPaper { credential_digest: digest, .. }) = papers::read(&bank.papers().join(GATEWAY))?
    else {
        return report.wait_for(format_args!("the gateway's {GATEWAY} in {}", bank.papers().display()));
    };
    let may_grant = |report: &mut Report| {
        let is_listed = home.config()?.credentials.values().any(|grant| grant.digest == digest);
        papers::may_grant(
            home.path(),
            format_args!("gateways' credential with the digest {digest}"),
            is_listed,
            &mut report.waiting,
        )
    };
    if may_grant(report)? {
        let grant = Grant { own: true, ..digest.into() };
        if !is_managed {
            let line = format!("{GATEWAY_CREDENTIAL} = {}", grant.to_toml());
            let file = home.config_file();
            return report
                .wait_for(format_args!("the line `{line}` under [credentials] in {}", file.display()));
        }
        home.set_credential(GATEWAY_CREDENTIAL, Some(grant))?;
        // This notes that it is in force now.
        may_grant(report)?;
        report.changed.push("Let the gateways in at the node".into());
    }
    Ok(())
}

fn has_network(home: &Home) -> Result<bool> {
    match home.trusted() {
        Err(epochal_node::Error::NoTrust(_)) => Ok(false),
        trusted => Ok(trusted.map(|_| true)?),
    }
}

/// Whether a founder's home was installed, which erases its founding key and writes its profile, and yet has no network.
fn has_lost_trust(home: &Home) -> Result<bool> {
    let has = |name| papers::is_there(&home.path().join(name));
    Ok(!has_network(home)? && has(FILE_NAME)? && !has(FOUNDING_KEY)?)
}

/// Fails if the papers tell of another node than the one in this home, or of any if there is none.
fn check_is_the_only_one(bank: &Bank, home: Option<&Home>) -> Result<()> {
    let [application, founder, node] = [APPLICATION, FOUNDER, NODE].map(|name| bank.papers().join(name));
    let told = [
        (papers::read::<Application>(&application)?.map(|it| it.node_key.key), application),
        (papers::read::<FounderFile>(&founder)?.map(|it| it.founder.node_key), founder),
        (papers::read::<NodePaper>(&node)?.map(|it| it.node_key), node),
    ];
    let own = home.map(Home::node_key).transpose()?.map(|key| key.public());
    for (key, paper) in told {
        if key.is_some() && key != own {
            bail!(
                "{} shows that this bank has a node already, and it is not in {}. Check that this is its machine, and that its disk \
                 is mounted. To move or restore it, follow docs/operate/runbooks.md#restore-or-move-a-validator",
                paper.display(),
                bank.home(Part::Node).display()
            );
        }
    }
    Ok(())
}

/// The options of one of the commands that do these things by hand.
fn options<A: clap::Args + FromArgMatches>(words: impl IntoIterator<Item = String>) -> Result<A> {
    let command = A::augment_args(clap::Command::new("epochal bank").no_binary_name(true));
    Ok(A::from_arg_matches(&command.try_get_matches_from(words)?)?)
}

fn path_option(name: &str, path: &Path) -> String {
    format!("--{name}={}", path.display())
}

/// The opening balances, if the network was founded with such a file.
fn accounts_option(bank: &Bank) -> Result<Option<String>> {
    let accounts = bank.papers().join("accounts.csv");
    Ok(papers::is_there(&accounts)?.then(|| path_option("accounts-csv", &accounts)))
}

/// Makes the home, or says what that waits for.
fn create(bank: &Bank, home: &Home) -> Result<Option<String>> {
    let beside = bank.cosigner.shares_machine.then(|| bank.home(Part::Cosigner).join(PAIRING));
    let Some(pairing) = [bank.papers().join(PAIRING)].into_iter().chain(beside).find(|path| path.exists())
    else {
        return Ok(Some(format!("the cosigner's {PAIRING} in {}", bank.papers().display())));
    };
    let is_begun = papers::is_there(&home.path().join(MARKER))?;
    ensure!(
        is_unfinished(home) || !(papers::is_there(&home.config_file())? || papers::is_there(&home.data())?),
        "{} has a node's files and no node.key; put that back from your backup",
        home.path().display()
    );
    if !is_begun {
        epochal_durable::create(&home.path().join(MARKER), b"").context("cannot write in the node's home")?;
    }
    let settings = bank.node_settings(None)?;
    let config = epochal_node::Config::parse(&settings.to_string()).map_err(anyhow::Error::msg)?;
    let mut words =
        vec![path_option("cosigner", &pairing), format!("--api-url={}", config.api_url.unwrap_or_default())];
    words.extend(bank.cosigner.shares_machine.then(|| "--cosigner-shares-machine".into()));
    if let Some(tls) = config.api_tls.filter(|tls| tls.certificate.is_absolute()) {
        words.extend([path_option("tls-certificate", &tls.certificate), path_option("tls-key", &tls.key)]);
    }
    let (Some(_), Some(stake)) = (&bank.founding, bank.stake) else {
        options::<ConfigArgs>(words)?.create(home, &keygen::generate(), Some(host_of(&bank.node.address)))?;
        return Ok(None);
    };
    let Some(gateway) = papers::read::<GatewayPaper>(&bank.papers().join(GATEWAY))? else {
        return Ok(Some(format!("the gateway's {GATEWAY} in {}", bank.papers().display())));
    };
    words.extend([
        path_option("home", home.path()),
        path_option("out", &home.path().join(FOUNDER)),
        format!("--name={}", bank.name),
        format!("--address={}", bank.node.address),
        format!("--stake={stake}"),
        format!("--operator-key={}", bank.operator_key()?),
        format!("--client-key={}", gateway.client_key),
    ]);
    match options::<FounderArgs>(words)?.create() {
        Err(error) if matches!(error.downcast_ref(), Some(epochal_node::Error::Cosigner(_))) => {
            Ok(Some(format!("the cosigner, which makes half of a founder's voting key ({error})")))
        }
        created => created.map(|_| None),
    }
}

fn configure(bank: &Bank, home: &Home, report: &mut Report) -> Result<()> {
    let paired = home.pairing()?.map(|pairing| pairing.address);
    let remark = format!(
        "`epochal bank` writes this from {}. Only the credentials and the seeds are kept.",
        bank.file.display()
    );
    if home.set_settings(&remark, bank.node_settings(paired.as_deref())?)? && has_network(home)? {
        report
            .changed
            .push("Changed the node's settings. All but its certificate hold from its next start".into());
    }
    Ok(())
}

fn join(bank: &Bank, home: &Home, report: &mut Report, output: Output) -> Result<Option<String>> {
    let operator_key = bank.operator_key()?;
    let application = Application {
        name: bank.name.clone(),
        address: bank.node.address.clone(),
        operator_key,
        node_key: home.node_key()?.offer(KeyUse::Applicant(operator_key.key)),
        token_digest: contact::own_token_digest(home)?,
    };
    let (place, invitations) =
        (papers::offer(bank, APPLICATION, &application, report)?, papers::all(bank, "invitation")?);
    // Two copies of one bank's invitation are still only its word.
    let inviter = |path| files::read_json::<Invitation>(path).map(|it| it.endpoint.url);
    let inviters = invitations.iter().map(|path| inviter(path)).collect::<Result<BTreeSet<_>>>()?.len();
    if inviters < bank.invitations {
        return Ok(Some(format!(
            "{} of {} invitations, each from another bank, as invitation-*.json in {}. Send {place} to the governors, and then to the banks that will invite you",
            bank.invitations - inviters,
            bank.invitations,
            bank.papers().display()
        )));
    }
    let words = invitations.iter().map(|path| text_of(path)).chain([path_option("home", home.path())]);
    let words = words.chain(accounts_option(bank)?).chain([format!("--timeout={INVITER_TIMEOUT}")]);
    match block_on(options::<join::Args>(words)?.prepare(output)) {
        Err(error) if matches!(error.downcast_ref(), Some(epochal_client::Error::Unknown { .. })) => {
            Ok(Some(format!("a bank that has invited you to answer ({error:#})")))
        }
        joined => joined.map(|_| None),
    }
}

fn found(bank: &Bank, home: &Home, report: &mut Report, output: Output) -> Result<Option<String>> {
    let own: FounderFile = files::read_json(&home.path().join(FOUNDER))?;
    let (place, genesis) = (papers::offer(bank, FOUNDER, &own, report)?, bank.papers().join("genesis.json"));
    let Some(digest) = bank.founding.as_ref().and_then(|it| it.digest).filter(|_| genesis.exists()) else {
        return Ok(Some(format!(
            "{}, and for its agreed `digest` under [founding]. Send {place} to the other founders",
            genesis.display()
        )));
    };
    let files = [genesis].into_iter().chain(papers::all(bank, "founder-")?).map(|path| text_of(&path));
    let words = files.chain([path_option("home", home.path()), format!("--digest={digest}")]);
    options::<InstallArgs>(words.chain(accounts_option(bank)?))?.install(output).map(|_| None)
}

fn describe(home: &Home) -> Result<NodePaper> {
    let profile = home.path().join(FILE_NAME);
    Ok(NodePaper {
        node_key: home.node_key()?.public(),
        endpoint: Endpoint::of(home)?
            .context("set `api_url` in config.toml, to say where clients reach it")?,
        digest: home.trusted()?.checkpoint.digest(),
        credential: contact::own_credential(home)?,
        client: profile.exists().then(|| Profile::read(&profile)).transpose()?.and_then(|it| it.client),
    })
}
