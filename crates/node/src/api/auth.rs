//! Who may call the API, and how much each may hold. On a localnet anyone may call; elsewhere it takes TLS and a token.
//!
//! The config and the ledger both list credentials, and the config gives the role of one that is in both.
//!
//! The tokens and the certificate can be replaced while the node runs. A token that stays keeps its budgets and its
//! connections. One that is revoked, has expired or is a removed member's loses its connections, so that an open stream
//! cannot outlive it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;
use std::time::{Instant, SystemTime};

use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use epochal_protocol::{AccessKey, AccessToken, Audience, Hash, MemberId};
use epochal_serving::certificate::{Certificate, Flaw};
use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::gauge::Gauge;
use rustls::server::NoClientAuth;
use tokio::sync::SetOnce;
use tokio::sync::mpsc::UnboundedSender;
use tokio_rustls::TlsAcceptor;
use tonic::Status;

use super::budget::{Budget, Charge, Resource};
use super::ledger_credentials::{self, Share};
use super::members::{Members, Standing, Tie, key_digits};
use super::revocations::{Configured, Revocations};
use super::roster::KeptRoster;
use super::start::Start;
use crate::access::{Access, Noted, ReadLog};
use crate::home::key_file::read_secret;
use crate::runtime::credit::Groups;
use crate::runtime::descriptors::Descriptors;
use crate::runtime::dispatcher::Caller;
use crate::{Config, Credential, Error, Grant, Home, Result, limits};

/// What the credentials of one share are sure of between them. Each of a member's 256 then has room for two of the largest requests.
/// With 2 MiB for each, a few members could exhaust the node's memory.
const LEAST_BYTES_OF_A_SHARE: usize = 40 << 20;

const NO_CREDENTIAL: &str =
    "this node serves only callers with a credential; send `Authorization: Bearer TOKEN`";
const UNKNOWN_CREDENTIAL: &str =
    "this node does not know that token; have your bank list the credential on the ledger";
const UNREAD_LEDGER: &str = "this node has yet to read its ledger, which may list that token; retry";
const UNKNOWN_MEMBER: &str = "this node has yet to find that token's member on its ledger; retry, or ask its operator to check `member` in config.toml";
const UNTIED: &str = "a member has been removed, and this node's config does not say whose that token is; its operator can, with `epochal credential NAME --own` or `--member NUMBER`";
const STRANGER: &str = "that token was invited under a node key that no member has; once the bank is admitted, this node's operator can tie it with `epochal credential NAME --member NUMBER`";
const REVOKED: &str = "that token's bank has revoked it, or lists others on the ledger; it can list it with `epochal member add-credential`";
const KEY_AS_TOKEN: &str = "that is a credential's secret key, so have it replaced; send the token that `epochal token` makes from it";

/// Authenticates callers, and owns each credential's budgets.
pub struct Auth {
    /// Whether the node started as a localnet with no credentials. Only then does an empty list let anyone in, so
    /// that revoking the last token never opens a node.
    started_open: bool,
    /// A signed token must name one of these.
    audiences: Vec<Audience>,
    connections: Resource,
    /// How many connections the credentials of all shares together may be sure of, beyond those.
    assured_connections: usize,
    memory: Resource,
    access_log: UnboundedSender<Noted>,
    /// What the home said at the start.
    revocations: Revocations,
    roster: KeptRoster,
    current: RwLock<Current>,
}

#[derive(Default)]
struct Current {
    /// Absent only on a localnet.
    certificate: Option<Certificate>,
    /// By the digest of the credential.
    credentials: BTreeMap<Hash, Listing>,
    /// The same for those that the ledger lists, and the budgets that they share.
    on_ledger: BTreeMap<Hash, Listing>,
    shares: BTreeMap<Share, Arc<Budgets>>,
    members: Members,
    /// If anyone may call, they all count as this one credential.
    anyone: Option<Arc<Budgets>>,
    /// How many budgets have been made. Each has its own number.
    issued: u32,
}

struct Listing {
    name: String,
    /// One for each name or member that lists it, and never none. It has the roles of all that have not expired.
    grants: Vec<Grant>,
    /// What its member lists on the ledger, if that takes the place of those, as it does of an invitation.
    superseded_by: Option<Grant>,
    /// One for each of its names that says whose it is.
    ties: Vec<Tie>,
    /// Whose budgets it uses, if the ledger lists it.
    share: Option<Share>,
    /// Absent while the token is refused.
    budgets: Option<Arc<Budgets>>,
    /// The digests of the last two signed tokens that were verified, so that a call costs no signature. Its holders may show
    /// one for this node's address, and one for its member.
    verified: Mutex<[Option<Hash>; 2]>,
}

impl Listing {
    fn revoke(self) {
        if let Some(budgets) = self.budgets {
            tracing::info!(credential = self.name, "revoked a credential");
            _ = budgets.ended.set(());
        }
    }

    fn grants(&self) -> &[Grant] {
        self.superseded_by.as_ref().map_or(&self.grants, std::slice::from_ref)
    }

    /// The grant that lasts longest.
    fn grant(&self) -> &Grant {
        self.grants()
            .iter()
            .max_by_key(|grant| (grant.expires.is_none(), grant.expires))
            .expect("it is listed")
    }

    /// Whose it is, unless that is unknown, or the overseer or several members claim it.
    fn member(&self, members: &Members) -> Option<MemberId> {
        let mut claimants: BTreeSet<_> = match self.share {
            Some(_) => self.grants.iter().map(|grant| grant.member).collect(),
            None => self.ties.iter().map(|tie| members.named_by(tie)).collect(),
        };
        if claimants.len() == 1 { claimants.pop_first()? } else { None }
    }

    fn standing(&self, members: &Members) -> Standing {
        let revoked = members.revoked.contains(&self.grant().digest).then_some(Standing::Revoked);
        let each = self.ties.iter().map(|tie| members.standing(Some(tie))).chain(revoked);
        match self.share {
            // The ledger lists only the credentials of members that are welcome.
            Some(_) => Standing::Welcome,
            None => each.max().unwrap_or_else(|| members.standing(None)),
        }
    }

    /// Why its token is refused at this time, if it is.
    fn refusal(&self, members: &Members, now: SystemTime) -> Option<Status> {
        if let Some(at) = self.grant().has_expired(now).then(|| self.grant().expiry_text()).flatten() {
            return Some(Status::unauthenticated(format!(
                "that token expired at {at}; ask for a new credential"
            )));
        }
        match self.standing(members) {
            Standing::Welcome => None,
            Standing::Untied => Some(Status::unauthenticated(UNTIED)),
            Standing::Stranger => Some(Status::unauthenticated(STRANGER)),
            Standing::Revoked => Some(Status::unauthenticated(REVOKED)),
            Standing::Unknown => Some(Status::unavailable(UNKNOWN_MEMBER)),
            Standing::Expelled(member) => Some(Status::unauthenticated(format!(
                "that token is member {member}'s, which was removed or evicted, and so has no access"
            ))),
        }
    }
}

/// What one credential may hold of the node.
pub struct Budgets {
    connections: Budget,
    /// Memory for calls, in bytes.
    pub memory: Budget,
    /// Credit for calls on the replica.
    pub credit: Arc<Groups>,
    /// What it may ask. Where anyone may call, that is everything, and no read is logged.
    pub access: Option<Arc<Access>>,
    /// Set when the credential is revoked or expires, or its member is removed.
    pub ended: SetOnce<()>,
}

/// Counts a connection against its credential, and in the metrics, for as long as it is held.
pub struct ConnectionGuard {
    _charge: Charge,
    connections: Gauge,
}

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        self.connections.dec();
    }
}

impl Budgets {
    /// The same budgets for another credential, which ends by itself.
    fn shared(&self, name: &str) -> Arc<Self> {
        let (connections, memory, credit) =
            (self.connections.shared(), self.memory.shared(), self.credit.clone());
        let access = self.access.as_ref().map(|access| Access::new(name, access.log.clone()));
        Arc::new(Self { connections, memory, credit, access, ended: SetOnce::new() })
    }

    /// Counts a new connection. Returns `None` if the credential has all the connections that it may.
    pub fn guard(&self, connections: &Gauge) -> Option<ConnectionGuard> {
        let charge = self.connections.charge(1)?;
        connections.inc();
        Some(ConnectionGuard { _charge: charge, connections: connections.clone() })
    }
}

impl Auth {
    /// Loads the certificate and divides the budgets. It fails if the config asks for neither TLS nor a localnet.
    pub fn new(
        home: &Home,
        config: &Config,
        most: Descriptors,
        access_log: UnboundedSender<Noted>,
    ) -> Result<Self> {
        if config.api_tls.is_none() && !config.localnet {
            let flaw =
                "the client API needs `api_tls`; or, if all who can reach it are trusted, `localnet = true`";
            return Err(Error::bad_file(&home.config_file(), flaw));
        }
        let least_connections = limits::LEAST_CREDENTIAL_CONNECTIONS.min(most.clients);
        let revocations = Revocations::read(home.revocations_file())?;
        let mut current = Current::default();
        current.members.revoked = revocations.revoked();
        let auth = Self {
            started_open: config.localnet && config.credentials.is_empty(),
            audiences: config.audiences(),
            connections: Resource::new(most.clients, least_connections),
            assured_connections: most.assured,
            memory: Resource::new(config.call_memory_mib << 20, limits::LEAST_CREDENTIAL_BYTES),
            access_log,
            revocations,
            roster: KeptRoster::read(home.roster_file()),
            current: current.into(),
        };
        auth.load_certificate(home, config)?;
        auth.set_credentials(&config.credentials);
        Ok(auth)
    }

    /// Uses the config's certificate for new connections. After an error the old one stays. TLS is never switched off.
    ///
    /// One that is not valid now never replaces one that is. It is taken if there is none better, so that the node still votes.
    pub fn load_certificate(&self, home: &Home, config: &Config) -> Result<()> {
        if let Some(files) = &config.api_tls {
            let (chain_file, key_file) = (home.path().join(&files.certificate), home.path().join(&files.key));
            let chain = std::fs::read(&chain_file).map_err(Error::file("read", &chain_file))?;
            let (versions, clients) = ([&rustls::version::TLS13], Arc::new(NoClientAuth));
            let certificate = Certificate::new(&chain, &read_secret(&key_file)?, &versions, clients)
                .map_err(|flaw| {
                    Error::bad_file(if matches!(flaw, Flaw::Key) { &key_file } else { &chain_file }, flaw)
                })?;
            certificate
                .replace(&mut self.current.write().certificate, |flaw| Error::bad_file(&chain_file, flaw))?;
        }
        Ok(())
    }

    /// Replaces the list of credentials.
    pub fn set_credentials(&self, grants: &BTreeMap<String, Grant>) {
        let (current, now) = (&mut *self.current.write(), SystemTime::now());
        let mut old = std::mem::take(&mut current.credentials);
        for (name, grant) in grants {
            // A token that is listed under several names is valid for as long as any of them says.
            let listing = current.credentials.entry(grant.digest).or_insert_with(|| Listing {
                name: name.clone(),
                grants: Vec::new(),
                superseded_by: None,
                ties: Vec::new(),
                share: None,
                budgets: old.get_mut(&grant.digest).and_then(|listing| listing.budgets.take()),
                verified: Mutex::default(),
            });
            listing.grants.push(*grant);
            listing.ties.extend(Tie::of(name, grant));
        }
        old.into_values().for_each(Listing::revoke);
        let untied = current.credentials.values().filter(|listing| listing.ties.is_empty());
        if let untied @ [_, ..] = &Vec::from_iter(untied.map(|listing| &listing.name))[..] {
            tracing::warn!(
                "the credentials {untied:?} are tied to no member, so they are refused while any member stands removed. Say whose each \
                 is, with `epochal credential NAME --own --home DIR` or `--member NUMBER`"
            );
        }

        if self.started_open && grants.is_empty() {
            current.anyone.get_or_insert_with(|| self.new_budgets(None, &mut current.issued));
        } else if let Some(anyone) = current.anyone.take() {
            _ = anyone.ended.set(());
        } else if grants.is_empty() {
            tracing::warn!(
                "config.toml lists no `credentials`, so the client API takes only those on the ledger"
            );
        }
        self.review(current, now);
    }

    /// Closes the connections of the credentials that have expired, and lets in those that only seemed to, by a wrong clock.
    pub fn expire(&self, now: SystemTime) {
        self.review(&mut self.current.write(), now);
    }

    /// Keeps the credentials in step with the ledger's members, for as long as the node runs.
    pub async fn follow_members(self: Arc<Self>, caller: Caller) {
        let (mut members, mut revocations) = (Members::default(), self.revocations.clone());
        let (mut roster, mut start) = (self.roster.clone(), Start::new(Instant::now()));
        let knows_callers = &caller.dispatcher.knows_callers;
        knows_callers.store(self.started_open, Release);
        loop {
            let ties =
                Vec::from_iter(self.current.read().credentials.values().flat_map(|it| it.ties.clone()));
            let status = caller.own_status().await;
            if let Some(status) = &status {
                members.learn(status, &ties, &mut roster, &caller).await;
                revocations.review(&self.configured(&members), &members);
                members.revoked = revocations.revoked();
                members.is_starting = !self.started_open && start.must_wait(status, Instant::now());
                self.set_members(&members);
                knows_callers.store(!members.is_starting, Release);
                roster.save().await;
                revocations.save().await;
            }
            // A node that is catching up should know the members by the time that it answers.
            let is_urgent = self.anyone().is_none() && status.is_none_or(|status| !status.serving);
            tokio::time::sleep(limits::RELOAD_PERIOD / if is_urgent { 10 } else { 1 }).await;
        }
    }

    /// The config's credentials with their members. One that names none is at least not good once this node's own bank revokes it.
    fn configured(&self, members: &Members) -> Vec<Configured> {
        let configured = |(&digest, listing): (&Hash, &Listing)| {
            let member = members.named_by(listing.ties.first().unwrap_or(&Tie::Own))?;
            // The first release's banks had nowhere else to list their credentials, and its lines name no member until someone adds one.
            let could_list = members.first_lister.is_some_and(|first| member >= first);
            let is_invitation =
                could_list && key_digits(&listing.name).is_some() && listing.grants[0].member.is_some();
            Some(Configured { digest, member, is_invitation })
        };
        self.current.read().credentials.iter().filter_map(configured).collect()
    }

    fn set_members(&self, members: &Members) {
        if self.current.read().members == *members {
            return;
        }
        let current = &mut *self.current.write();
        let before = std::mem::replace(&mut current.members, members.clone());
        self.set_ledger_credentials(current);
        self.review(current, SystemTime::now());
        let is_elsewhere = |it: &Members| {
            !it.listed_at.is_empty() && !it.listed_at.iter().any(|listed| self.audiences.contains(listed))
        };
        if is_elsewhere(members) && !is_elsewhere(&before) {
            tracing::warn!(
                "the ledger does not list this node's `api_url`, so clients cannot find it; run `epochal validator set-endpoints`"
            );
        }
        for (id, name) in members.expelled.iter().filter(|(id, _)| !before.expelled.contains_key(id)) {
            let its =
                current.credentials.values().filter(|it| it.standing(members) == Standing::Expelled(*id));
            let refused = Vec::from_iter(its.map(|listing| &listing.name));
            tracing::info!(
                "member {id}, {name:?}, was removed or evicted; refusing its credentials {refused:?}"
            );
        }
    }

    fn set_ledger_credentials(&self, current: &mut Current) {
        let mut old = std::mem::take(&mut current.on_ledger);
        let mut old_shares = std::mem::take(&mut current.shares);
        for (key, grants, share) in ledger_credentials::grants(&current.members) {
            let digest = grants[0].digest;
            // One that stays keeps its share, so that no other member can end its connections.
            let listing = old.remove(&digest).unwrap_or_else(|| Listing {
                name: key.to_string(),
                grants: Vec::new(),
                superseded_by: None,
                ties: Vec::new(),
                share: Some(share),
                budgets: None,
                verified: Mutex::default(),
            });
            if let Some(share) = &listing.share {
                let budgets = || {
                    old_shares
                        .remove(share)
                        .unwrap_or_else(|| self.new_budgets(Some(&listing.name), &mut current.issued))
                };
                current.shares.entry(share.clone()).or_insert_with(budgets);
            }
            current.on_ledger.insert(digest, Listing { grants, ..listing });
        }
        old.into_values().for_each(Listing::revoke);
    }

    /// Gives budgets to just those credentials that are valid now.
    fn review(&self, current: &mut Current, now: SystemTime) {
        for (digest, listing) in
            current.credentials.iter_mut().filter(|(_, it)| key_digits(&it.name).is_some())
        {
            let member = listing.member(&current.members);
            let mut on_ledger = current.on_ledger.get(digest).into_iter().flat_map(|it| &it.grants);
            listing.superseded_by =
                on_ledger.find(|grant| member.is_some() && grant.member == member).copied();
        }
        for listing in current.credentials.values_mut().chain(current.on_ledger.values_mut()) {
            if listing.refusal(&current.members, now).is_none() {
                let (member, grants) = (listing.member(&current.members), listing.grants().to_vec());
                let budgets = listing.budgets.get_or_insert_with(|| match &listing.share {
                    Some(share) => current.shares[share].shared(&listing.name),
                    None => self.new_budgets(Some(&listing.name), &mut current.issued),
                });
                if let Some(access) = &budgets.access {
                    let valid = grants.iter().filter(|grant| !grant.has_expired(now));
                    access.grant(valid.map(|grant| grant.client).collect(), member);
                }
            } else if let Some(budgets) = listing.budgets.take() {
                if listing.grant().has_expired(now) {
                    tracing::warn!(credential = listing.name, "a credential has expired");
                }
                _ = budgets.ended.set(());
            }
        }
        self.divide(current);
    }

    fn new_budgets(&self, name: Option<&str>, issued: &mut u32) -> Arc<Budgets> {
        *issued += 1;
        let (connections, memory) = (self.connections.budget(), self.memory.budget());
        let access = name.map(|name| Access::new(name, ReadLog::new(self.access_log.clone())));
        Arc::new(Budgets {
            connections,
            memory,
            credit: Groups::new(*issued).into(),
            access,
            ended: SetOnce::new(),
        })
    }

    fn divide(&self, current: &Current) {
        let is_valid = |listing: &Listing| listing.budgets.is_some();
        let on_ledger = current.on_ledger.iter().filter(|(digest, listing)| {
            current.anyone.is_none() && is_valid(listing) && !current.credentials.contains_key(digest)
        });
        let mut shares = BTreeMap::<_, Vec<_>>::new();
        for (_, listing) in on_ledger {
            shares.entry(&listing.share).or_default().extend(listing.budgets.as_deref());
        }
        // This is max-min fairness. The smallest share comes first, so listing many takes nothing from a member that lists few.
        let mut shares = Vec::from_iter(shares.into_values());
        shares.sort_by_key(Vec::len);
        let mut left = self.assured_connections;
        for (nth, sharers) in shares.iter().enumerate() {
            let connections =
                limits::LEAST_CREDENTIAL_CONNECTIONS.min(left / (shares.len() - nth) / sharers.len());
            let bytes = limits::LEAST_CREDENTIAL_BYTES.min(LEAST_BYTES_OF_A_SHARE / sharers.len());
            left -= connections * sharers.len();
            for budgets in sharers {
                budgets.connections.assure(connections);
                budgets.memory.assure(bytes);
            }
        }
        let holders =
            (current.credentials.values().filter(|listing| is_valid(listing)).count() + shares.len()).max(1);
        self.connections.divide(holders);
        self.memory.divide(holders);
    }

    /// What accepts TLS connections, unless this is a localnet without it.
    pub fn tls(&self) -> Option<TlsAcceptor> {
        self.current.read().certificate.as_ref().map(Certificate::acceptor)
    }

    /// When the certificate chain that is being served expires, in seconds since 1970.
    pub fn certificate_expiry(&self) -> Option<i64> {
        self.current.read().certificate.as_ref()?.expiry()
    }

    /// The earliest expiry among the valid credentials that this node's bank has listed.
    pub fn first_credential_expiry(&self) -> Option<SystemTime> {
        let current = self.current.read();
        let own = current.on_ledger.values().filter(|listing| matches!(listing.share, Some(Share::Own(_))));
        let valid = current.credentials.values().chain(own).filter(|listing| listing.budgets.is_some());
        valid.filter_map(|listing| listing.grant().expires).min()
    }

    /// The budgets of every caller, if no credential is asked for.
    pub fn anyone(&self) -> Option<Arc<Budgets>> {
        self.current.read().anyone.clone()
    }

    /// The budgets of the credential that a call shows. It compares digests, so its timing tells nothing of a token.
    pub fn authenticate(&self, headers: &HeaderMap) -> Result<Arc<Budgets>, Status> {
        if let Some(anyone) = self.anyone() {
            return Ok(anyone);
        }
        let token = bearer_token(headers).ok_or_else(|| Status::unauthenticated(NO_CREDENTIAL))?;
        if AccessKey::is_meant_by(token) {
            return Err(Status::unauthenticated(KEY_AS_TOKEN));
        }
        let (shown, signed) = (Credential::digest(token), AccessToken::parse(token));
        let digest = signed.as_ref().map_or(shown, |signed| Credential::digest_of_key(signed.key));
        let current = self.current.read();
        // Until the node has read its ledger, it knows neither the credentials there nor its own member.
        let may_be_good = signed.is_some() && current.members.credentials.is_none();
        let refuse =
            |why| if may_be_good { Status::unavailable(UNREAD_LEDGER) } else { Status::unauthenticated(why) };
        let listing = current.credentials.get(&digest).or_else(|| current.on_ledger.get(&digest));
        if listing.is_none() && signed.is_some() && !current.members.is_caught_up {
            return Err(Status::unavailable(UNREAD_LEDGER));
        }
        let listing @ Listing { budgets, verified, .. } =
            listing.ok_or_else(|| refuse(UNKNOWN_CREDENTIAL))?;
        if let Some(signed) = signed
            && !verified.lock().contains(&Some(shown))
        {
            let of_member = current.members.own.as_ref().map(|(_, audience)| audience);
            if !self.audiences.iter().chain(of_member).any(|audience| signed.is_for(audience)) {
                return Err(refuse(
                    "that token was made for another endpoint; call this node by its `api_url`, or one of its `api_aliases`",
                ));
            }
            let mut verified = verified.lock();
            *verified = [Some(shown), verified[0]];
        }
        match listing.refusal(&current.members, SystemTime::now()) {
            Some(refusal) => Err(refusal),
            None => budgets
                .clone()
                .ok_or_else(|| Status::unavailable("this node's clock has just changed; retry")),
        }
    }
}

fn bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}

/// Other banks list so many credentials at a node with 1,024 descriptors, and each credential in turn takes all that it can.
/// Returns the fewest charges that any of each bank's gets.
#[cfg(test)]
fn least_taken(listed: &[u32], take: impl Fn(&Budgets) -> Option<Charge>) -> Vec<Option<usize>> {
    use epochal_protocol::{AccessRole, Domain, ListedCredential, PublicKey};

    let (address, most) = (([127, 0, 0, 1], 1).into(), Descriptors::divide(1024, 8));
    let config = Config { localnet: true, call_memory_mib: 8, ..Config::new(address, address) };
    let auth =
        Auth::new(&Home::at("unused"), &config, most, tokio::sync::mpsc::unbounded_channel().0).unwrap();
    auth.set_credentials(&[("own".into(), Hash::ZERO.into())].into());
    let list = |bank: MemberId, nth: u32| {
        let key = PublicKey(Domain::NETWORK.digest(&(bank, nth)).0);
        (Some(bank), ListedCredential { key, role: AccessRole::Member, expires: None })
    };
    let (banks, mut members) = ((1..).map(MemberId).zip(listed), Members::default());
    members.credentials =
        Some(banks.clone().flat_map(|(bank, &count)| (0..count).map(move |nth| list(bank, nth))).collect());
    auth.set_members(&members);
    let current = auth.current.read();
    let held = Vec::from_iter(current.on_ledger.values().map(|listing| {
        (listing.grants[0].member, Vec::from_iter(std::iter::from_fn(|| take(listing.budgets.as_ref()?))))
    }));
    let least = |(bank, _)| held.iter().filter(|it| it.0 == Some(bank)).map(|it| it.1.len()).min();
    banks.map(least).collect()
}

/// The least memory that any of another bank's credentials gets.
#[cfg(test)]
fn least_memory(listed: u32) -> Option<usize> {
    least_taken(&[listed], |budgets| budgets.memory.charge(1 << 10))[0].map(|charges| charges << 10)
}

#[test]
fn where_descriptors_are_short_only_the_bank_that_lists_most_goes_without_assured_connections() {
    let least = least_taken(&[256, 5, 4], |budgets| budgets.connections.charge(1));
    assert_eq!(least[1..], [Some(2), Some(2)]);
}

#[test]
#[epochal_known_bug::known_bug("C704", fails_with = "it has fewer than was promised")]
fn each_credential_has_two_connections_however_few_descriptors_there_are() {
    let least = least_taken(&[256, 5, 4], |budgets| budgets.connections.charge(1));
    assert!(least[0] >= Some(2), "it has fewer than was promised");
}

#[test]
fn each_of_another_banks_credentials_has_its_own_memory_whatever_the_others_hold() {
    assert_eq!([20, 256].map(least_memory), [Some(2 << 20), Some(160 << 10)]);
}

#[test]
#[epochal_known_bug::known_bug("L210", fails_with = "it has less than was promised")]
fn each_of_another_banks_256_credentials_has_2_mib() {
    assert!(least_memory(256) >= Some(2 << 20), "it has less than was promised");
}
