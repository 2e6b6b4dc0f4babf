//! Who may call the API, and how much each may hold. On a localnet anyone may call; elsewhere it takes TLS and a token.
//!
//! The config and the ledger both list credentials, and [`Listings`] says what each may do. However often a credential is listed, it
//! has one [`Access`], so every change of its rights reaches its open streams.
//!
//! The tokens and the certificate can be replaced while the node runs. A token that stays keeps its budgets and its
//! connections. One that is revoked, has expired or is a removed member's loses its connections, so that an open stream
//! cannot outlive it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;
use std::time::{Instant, SystemTime};

use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use epochal_protocol::{AccessKey, AccessToken, Audience, Hash};
use epochal_serving::certificate::{Certificate, Flaw};
use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::gauge::Gauge;
use rustls::server::NoClientAuth;
use tokio::sync::SetOnce;
use tokio::sync::mpsc::UnboundedSender;
use tokio_rustls::TlsAcceptor;
use tonic::Status;

use super::budget::{Budget, Charge, Resource};
use super::ledger_credentials::Share;
use super::listings::{Listings, Terms};
use super::members::Members;
use super::revocations::Revocations;
use super::roster::KeptRoster;
use super::start::Start;
use crate::access::{Access, Noted, ReadLog, Rights};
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
    listings: Listings,
    /// Just those credentials that were valid at the last review, by their digests.
    admitted: BTreeMap<Hash, Admitted>,
    /// What the credentials of each share have between them. A pool stays while any connection uses it, so that moving a credential
    /// back and forth gains no fresh one.
    shares: BTreeMap<Share, Arc<Pool>>,
    /// If anyone may call, they all count as this one credential.
    anyone: Option<Arc<Budgets>>,
    /// How many budgets have been made. Each has its own number.
    issued: u32,
}

/// A credential that is let in.
struct Admitted {
    name: Arc<str>,
    /// The grant that lasts longest.
    grant: Grant,
    share: Share,
    budgets: Arc<Budgets>,
    /// The digests of the last two signed tokens that were verified, so that a call costs no signature. Its holders may show
    /// one for this node's address, and one for its member.
    verified: Mutex<[Option<Hash>; 2]>,
}

/// One holder's part of the node, which may be that of many credentials.
struct Pool {
    connections: Budget,
    memory: Budget,
    credit: Arc<Groups>,
    log: Arc<ReadLog>,
}

impl Pool {
    fn budgets(self: &Arc<Self>, access: Option<Arc<Access>>, ended: Arc<SetOnce<()>>) -> Arc<Budgets> {
        let (connections, memory) = (self.connections.shared(), self.memory.shared());
        Arc::new(Budgets {
            connections,
            memory,
            credit: self.credit.clone(),
            access,
            ended,
            pool: self.clone(),
        })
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
    /// Set when the credential is revoked or expires, or its member is removed. It outlasts a move to another share.
    pub ended: Arc<SetOnce<()>>,
    pool: Arc<Pool>,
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
        let (mut current, mut members) = (Current::default(), Members::default());
        members.revoked = revocations.revoked();
        current.listings.set_members(members);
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
        current.listings.set_lines(grants);
        if let untied @ [_, ..] = &current.listings.untied()[..] {
            tracing::warn!(
                "the credentials {untied:?} are tied to no member, so they are refused while any member stands removed. Say whose each \
                 is, with `epochal credential NAME --own --home DIR` or `--member NUMBER`"
            );
        }

        if self.started_open && grants.is_empty() {
            current
                .anyone
                .get_or_insert_with(|| self.new_pool(&mut current.issued).budgets(None, Arc::default()));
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
            let ties = self.current.read().listings.ties();
            let status = caller.own_status().await;
            if let Some(status) = &status {
                members.learn(status, &ties, &mut roster, &caller).await;
                let configured = self.current.read().listings.configured(&members);
                revocations.review(&configured, &members);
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

    fn set_members(&self, members: &Members) {
        if self.current.read().listings.members() == members {
            return;
        }
        let current = &mut *self.current.write();
        let before = current.listings.set_members(members.clone());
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
            let refused = current.listings.of_expelled(*id);
            tracing::info!(
                "member {id}, {name:?}, was removed or evicted; refusing its credentials {refused:?}"
            );
        }
    }

    /// Admits just those credentials that are valid now, on their present terms.
    fn review(&self, current: &mut Current, now: SystemTime) {
        let Current { listings, admitted, shares, issued, .. } = current;
        let mut old = std::mem::take(admitted);
        for digest in listings.digests() {
            let Some(Ok(terms)) = listings.judge(&digest, now) else { continue };
            let (Terms { name, scope, member, share, longest: grant }, before) = (terms, old.remove(&digest));
            let pool = shares.entry(share.clone()).or_insert_with(|| self.new_pool(issued));
            let name = Arc::<str>::from(name);
            let rights = Rights { name: name.clone(), scope, member, log: pool.log.clone() };
            let (budgets, verified) = match before {
                None => (pool.budgets(Some(Access::new(rights)), Arc::default()), Mutex::default()),
                Some(Admitted { budgets, verified, .. }) => {
                    budgets.access.as_ref().expect("a credential has rights").grant(rights);
                    // Another member can cause a move, so that must end no connection.
                    let moved = || pool.budgets(budgets.access.clone(), budgets.ended.clone());
                    (if Arc::ptr_eq(&budgets.pool, pool) { budgets.clone() } else { moved() }, verified)
                }
            };
            admitted.insert(digest, Admitted { name, grant, share, budgets, verified });
        }
        for Admitted { name, grant, budgets, .. } in old.into_values() {
            match grant.has_expired(now) {
                true => tracing::warn!(credential = &*name, "a credential has expired"),
                false => tracing::info!(credential = &*name, "revoked a credential"),
            }
            budgets.access.iter().for_each(|access| access.withdraw());
            _ = budgets.ended.set(());
        }
        shares.retain(|_, pool| Arc::strong_count(pool) > 1);
        self.divide(current);
    }

    fn new_pool(&self, issued: &mut u32) -> Arc<Pool> {
        *issued += 1;
        let (connections, memory) = (self.connections.budget(), self.memory.budget());
        Arc::new(Pool {
            connections,
            memory,
            credit: Groups::new(*issued).into(),
            log: ReadLog::new(self.access_log.clone()),
        })
    }

    fn divide(&self, current: &Current) {
        let mut shares = BTreeMap::<_, Vec<_>>::new();
        for Admitted { share, budgets, .. } in current.admitted.values() {
            if !matches!(share, Share::Line(_)) && current.anyone.is_none() {
                shares.entry(share).or_default().push(budgets);
            }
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
        let holders = if current.anyone.is_some() { 1 } else { current.shares.len().max(1) };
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
        let own = current.admitted.values().filter(|it| matches!(it.share, Share::Line(_) | Share::Own(_)));
        own.filter_map(|it| it.grant.expires).min()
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
        let (current, now) = (self.current.read(), SystemTime::now());
        let (listings, members) = (&current.listings, current.listings.members());
        // Until the node has read its ledger, it knows neither the credentials there nor its own member.
        let may_be_good = signed.is_some() && members.credentials.is_none();
        let refuse =
            |why| if may_be_good { Status::unavailable(UNREAD_LEDGER) } else { Status::unauthenticated(why) };
        let admitted = current.admitted.get(&digest);
        if admitted.is_none() && !listings.has(&digest) {
            let may_be_listed = signed.is_some() && !members.is_caught_up;
            return Err(if may_be_listed {
                Status::unavailable(UNREAD_LEDGER)
            } else {
                refuse(UNKNOWN_CREDENTIAL)
            });
        }
        if let Some(signed) = signed
            && !admitted.is_some_and(|it| it.verified.lock().contains(&Some(shown)))
        {
            let of_member = members.own.as_ref().map(|(_, audience)| audience);
            if !self.audiences.iter().chain(of_member).any(|audience| signed.is_for(audience)) {
                return Err(refuse(
                    "that token was made for another endpoint; call this node by its `api_url`, or one of its `api_aliases`",
                ));
            }
            if let Some(mut verified) = admitted.map(|it| it.verified.lock()) {
                *verified = [Some(shown), verified[0]];
            }
        }
        if let Some(admitted) = admitted.filter(|it| !it.grant.has_expired(now)) {
            return Ok(admitted.budgets.clone());
        }
        Err(match listings.judge(&digest, now) {
            Some(Err(_)) if may_be_good && !listings.has_only_its_line(&digest) => {
                Status::unavailable(UNREAD_LEDGER)
            }
            Some(Err(refusal)) => refusal,
            _ => Status::unavailable("this node's clock has just changed; retry"),
        })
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
    use epochal_protocol::{AccessRole, Domain, ListedCredential, MemberId, PublicKey};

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
    let held = Vec::from_iter(
        current
            .admitted
            .values()
            .filter(|it| matches!(it.share, Share::Of(_)))
            .map(|it| (it.grant.member, Vec::from_iter(std::iter::from_fn(|| take(&it.budgets))))),
    );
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

#[cfg(test)]
mod tests;
