//! The ledger's step, which runs beside each gateway: it finds what the ledger lacks of this bank, and has that signed and sent.
//!
//! What is wanted follows from the ledger's proved state, and from the status of the bank's own node. A signed request is sent only
//! while its operation is wanted, so an old paper does nothing. Two gateways that do this at once send the same bytes.
//!
//! It takes two rounds of signing, since the second names the accounts of the client that the first registers.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use epochal_client::{Error, Rejection, SigningKey};
use epochal_ledger::{Change, MemberStatus, Rules};
use epochal_protocol::{
    AccountId, ClientId, Currency, MemberId, MemberListing, Operation, Outcome, Position, PublicKey, Request,
    RequestId, Sender, Sequence, Stake,
};
use epochal_replica::Status;

use super::file::{Bank, Part};
use super::gateway::{self, ENROLMENT, Enrolment};
use super::papers::{self, GATEWAY, GatewayPaper, NodePaper, TO_SIGN};
use super::report::Report;
use super::signing::{ToSign, signed_requests};
use crate::directory::parse_bic;
use crate::exit::NoStatus;
use crate::profile::Profile;
use crate::session::{Session, block_on};
use crate::{contact, files, keygen, output, publishing};

const TIMEOUT: Duration = Duration::from_secs(10);
/// How many of the operator's latest requests are searched for the client's registration, until an account of its is listed.
const SEARCHED_REQUESTS: u64 = 64;
/// With fewer endpoints, all of them would have to answer.
const LEAST_FOR_FAILOVER: usize = 3;

pub fn apply(bank: &Bank, operator_key: Option<&SigningKey>, report: &mut Report) -> Result<()> {
    let home = bank.home(Part::Gateway);
    let (Some(node), true) = (
        gateway::node_paper(bank, &mut Vec::new())?,
        gateway::profile_of(bank).exists() && home.join(GATEWAY).exists(),
    ) else {
        return Ok(());
    };
    let (_lock, keys) = (papers::lock(&home, "enrolment")?, files::read_json(&home.join(GATEWAY))?);
    // No other bank's node takes the gateway's credential before the ledger lists it, and only this one's word is taken unproved.
    let mut profile = Profile::read(&gateway::profile_of(bank))?;
    (profile.endpoints, profile.follow_committee) = (vec![node.endpoint.url.clone()], Some(false));
    let outcome = block_on(async {
        let session = Session::open(profile, TIMEOUT).await?;
        let (signed, done) = (signed_requests(bank)?, Vec::new());
        let mut step =
            Step { bank, session: &session, node: &node, keys, operator_key, signed, done, report };
        let finished = step.finish().await;
        session.close(finished)
    });
    match outcome {
        Err(error)
            if error.is::<NoStatus>()
                || matches!(
                    error.downcast_ref(),
                    Some(Error::Unknown { .. } | Error::Rejected { why: Rejection::Token, .. })
                ) =>
        {
            let url = &node.endpoint.url;
            report.wait_for(format_args!(
                "the node at {url} to run, catch up and let the gateway in ({error:#})"
            ))
        }
        outcome => outcome,
    }
}

struct Step<'a> {
    bank: &'a Bank,
    session: &'a Session,
    node: &'a NodePaper,
    keys: GatewayPaper,
    operator_key: Option<&'a SigningKey>,
    /// The signed requests that have yet to be tried.
    signed: Vec<(Request, PathBuf)>,
    /// What has been carried out during this step, which the node's status may not show yet.
    done: Vec<Operation>,
    report: &'a mut Report,
}

/// What the ledger says of the bank.
struct Standing {
    status: Status,
    member: MemberStatus,
    rules: Rules,
    listing: MemberListing,
}

impl Step<'_> {
    async fn finish(&mut self) -> Result<()> {
        loop {
            let Some(standing) = self.standing().await? else {
                self.report.waiting.push("the node to catch up with its bank's admission".into());
                return Ok(());
            };
            let mut waiting = Vec::new();
            let (wanted, unripe) = self.wanted(&standing, &mut waiting).await?;
            let wanted =
                Vec::from_iter(wanted.into_iter().filter(|operation| !self.done.contains(operation)));
            if self.send_signed(&standing, &wanted, unripe.as_ref()).await? {
                continue;
            }
            let to_sign = self.unsigned(&standing, wanted).await?;
            match self.operator_key {
                _ if to_sign.operations.is_empty() => papers::withdraw(self.bank, TO_SIGN)?,
                Some(key) if to_sign.operations.iter().any(|it| Some(it) != unripe.as_ref()) => {
                    for request in
                        to_sign.sign(key)?.iter().filter(|it| Some(&it.operation()) != unripe.as_ref())
                    {
                        let is_done = self.send(request, Position(0)).await?;
                        ensure!(
                            is_done,
                            "the ledger did not carry this out: {}. {}",
                            output::summary(request),
                            self.report
                        );
                    }
                    continue;
                }
                Some(_) => papers::withdraw(self.bank, TO_SIGN)?,
                None => {
                    let (place, count) =
                        (papers::offer(self.bank, TO_SIGN, &to_sign, self.report)?, to_sign.operations.len());
                    waiting.push(format!(
                        "the operator key to sign {count} request(s): give {place} to `epochal bank sign`"
                    ));
                }
            }
            self.report.waiting.extend(waiting);
            return Ok(());
        }
    }

    async fn standing(&self) -> Result<Option<Standing>> {
        let status = self.session.node_status().await?;
        let member = status.members.iter().find(|member| Some(member.id) == status.member).cloned();
        let (Some(member), Some(governance), true) = (member, &status.governance, status.serving) else {
            return Ok(None);
        };
        ensure!(
            status.node_key == self.node.node_key,
            "another node than this bank's answers at {}",
            self.node.endpoint.url
        );
        let listing =
            self.session.client.directory(TIMEOUT).await?.member(member.id).cloned().unwrap_or_default();
        Ok(Some(Standing { rules: governance.rules, status, member, listing }))
    }

    /// The operations that the ledger lacks, and the one among them that may be signed and must not be sent yet.
    async fn wanted(
        &mut self,
        standing: &Standing,
        waiting: &mut Vec<String>,
    ) -> Result<(Vec<Operation>, Option<Operation>)> {
        let (Standing { status, member, listing, rules }, bank) = (standing, self.bank);
        let listed = self.session.client.credentials_of(member.id, TIMEOUT).await?;
        let is_listed = |key| listed.iter().any(|credential| credential.key == key);
        let mut wanted = Vec::new();
        for key in self.node.credential.into_iter().chain([self.keys.credential]) {
            wanted.extend(self.credential(member.id, key, is_listed(key), waiting).await?);
        }
        wanted.extend(self.endpoints(listing)?);
        wanted.extend(self.encryption_key(listing, waiting)?);
        wanted.extend(
            status
                .unnamed_cosigner
                .map(|cosigner| Operation::NameCosigner { node_key: status.node_key, cosigner }),
        );
        if member.node_key == status.node_key
            && *member.next_address.as_ref().unwrap_or(&member.address) != bank.node.address
        {
            wanted.push(Operation::SetAddress { address: bank.node.address.clone() });
        }
        let bic = bank.bic.as_deref().map(parse_bic).transpose()?;
        if let Some(bic) = bic.filter(|bic| listing.bic.as_ref() != Some(bic)) {
            waiting.push(format!("the governors to pass `epochal governor set-bic {} {bic}`", member.id));
        }

        let Some(client) = self.client(standing).await? else {
            wanted.push(Operation::RegisterClient { key: self.keys.client_key });
            return Ok((wanted, None));
        };
        let paid_in =
            if bank.currencies.is_empty() { vec![rules.stake_currency] } else { bank.currencies.clone() };
        let mut accounts = BTreeMap::from_iter(listing.accounts.iter().map(|it| (it.currency, it.account)));
        let before = accounts.clone();
        for currency in paid_in {
            accounts.insert(currency, self.account(client, currency, listing).await?);
        }
        if accounts != before {
            wanted.push(Operation::SetSettlementAccounts { accounts: accounts.into_values().collect() });
        }
        if is_listed(self.keys.credential) {
            self.enrol(client).await?;
        }
        let Some(stake) = bank.stake.filter(|&stake| lacks_stake(member, stake)) else {
            return Ok((wanted, None));
        };
        let account = self.account(client, rules.stake_currency, listing).await?;
        let (ask, hindrance) =
            (Operation::SetStake { stake, account }, self.hindrance(standing, stake, account).await?);
        wanted.push(ask.clone());
        let unripe = hindrance.is_some().then_some(ask);
        waiting.extend(hindrance);
        Ok((wanted, unripe))
    }

    /// Lists a credential, unless it was ever revoked. A new home has no notes of that, so the ledger is asked too.
    async fn credential(
        &self,
        member: MemberId,
        key: PublicKey,
        is_listed: bool,
        waiting: &mut Vec<String>,
    ) -> Result<Option<Operation>> {
        if !is_listed && self.session.client.revocations_of(member, TIMEOUT).await?.contains(&key) {
            waiting.push(format!(
                "another in place of the credential {key}, which was revoked. To use it again, run `epochal member add-credential {key} --read-all`"
            ));
            return Ok(None);
        }
        let home = self.bank.home(Part::Gateway);
        let may_list = papers::may_grant(&home, format!("credential {key}"), is_listed, waiting)?;
        Ok(may_list.then(|| publishing::set_credential(key, None, None)))
    }

    /// Lists the gateways' encryption key. The ledger forgets the keys that were replaced, so only a home that has had the listed
    /// one can tell that its own is newer.
    fn encryption_key(
        &self,
        listing: &MemberListing,
        waiting: &mut Vec<String>,
    ) -> Result<Option<Operation>> {
        let (home, key) = (self.bank.home(Part::Gateway), self.keys.encryption_key);
        let name = |key| format!("encryption key {key}");
        if !papers::may_grant(&home, name(key), listing.encryption_keys.contains(&key), waiting)? {
            return Ok(None);
        }
        match listing.encryption_keys.first() {
            Some(&listed) if !papers::granted(&home)?.contains(&name(listed)) => {
                waiting.push(format!(
                    "the gateways' present keys: the ledger lists the {}, which this home has never had. If {key} is meant to \
                     replace it, run `epochal member set-encryption-key {key}`",
                    name(listed)
                ));
                Ok(None)
            }
            _ => Ok(Some(Operation::SetEncryptionKey { key })),
        }
    }

    /// Lists the node's endpoint first, and keeps any other that the bank has listed by hand.
    fn endpoints(&self, listing: &MemberListing) -> Result<Option<Operation>> {
        let own = self.node.endpoint.listed()?;
        let is_vouched_for = |listed: &epochal_protocol::ApiEndpoint| {
            listed.url == own.url
                && (listed.certificates.is_empty()
                    || listed.certificates.iter().any(|it| own.certificates.contains(it)))
        };
        if listing.endpoints.iter().any(is_vouched_for) {
            return Ok(None);
        }
        let others = listing.endpoints.iter().filter(|other| other.url != own.url).cloned();
        let endpoints =
            [own.clone()].into_iter().chain(others).take(epochal_protocol::limits::MAX_ENDPOINTS).collect();
        Ok(Some(Operation::SetEndpoints { endpoints }))
    }

    /// The bank's client that has the gateway's key, or none if the bank has yet to have a client.
    ///
    /// The ledger forgets a client's earlier keys. So a key that none of the bank's known clients has may be one that was revoked,
    /// from an old copy of `keys`, and only the operator's own word registers it.
    async fn client(&self, Standing { member, listing, .. }: &Standing) -> Result<Option<ClientId>> {
        let (ledger, key) = (&self.session.client, self.keys.client_key);
        if let Some(Enrolment { client, .. }) = papers::read(&self.bank.home(Part::Gateway).join(ENROLMENT))?
        {
            ensure!(
                ledger.key_of(client, TIMEOUT).await? == Some(key),
                "client {client} is revoked, or has another key than the gateway's; see `epochal member rotate-client`"
            );
            return Ok(Some(client));
        }
        let is_own = async |client| {
            anyhow::Ok(
                ledger.key_of(client, TIMEOUT).await? == Some(key)
                    && ledger.member_of(client, TIMEOUT).await? == member.id,
            )
        };
        let mut candidates = Vec::new();
        for listed in &listing.accounts {
            candidates
                .extend(ledger.balance(listed.account, TIMEOUT).await?.account.map(|account| account.owner));
        }
        candidates.extend(self.node.client);
        for &client in &candidates {
            if is_own(client).await? {
                return Ok(Some(client));
            }
        }
        let sender = Sender::Operator(member.id);
        let next = ledger.sequences(sender, TIMEOUT).await?.next.0;
        for sequence in (next.saturating_sub(SEARCHED_REQUESTS)..next).map(Sequence) {
            let Some(receipt) = ledger.receipt(RequestId { sender, sequence }, TIMEOUT).await? else {
                continue;
            };
            if let Outcome::Created(number) = *receipt.outcome()
                && receipt.request().operation() == (Operation::RegisterClient { key })
            {
                let client = ClientId(number.try_into()?);
                ensure!(
                    is_own(client).await?,
                    "the gateway's key was that of client {client}, which is revoked or has another"
                );
                return Ok(Some(client));
            }
        }
        let Some(known) = candidates.first() else { return Ok(None) };
        bail!(
            "this bank pays as client {known}, which is revoked or has another key than the gateway's. Give the gateway the bank's \
             present `keys`. If {key} is meant to be a new client's, and to get the settlement accounts, run \
             `epochal member register-client {key}`"
        )
    }

    /// The client's account in a currency, which is opened if it has none.
    async fn account(
        &mut self,
        client: ClientId,
        currency: Currency,
        listing: &MemberListing,
    ) -> Result<AccountId> {
        let (ledger, sender) = (&self.session.client, Sender::Client(client));
        if let Some(listed) = listing.accounts.iter().find(|listed| listed.currency == currency)
            && ledger.balance(listed.account, TIMEOUT).await?.account.is_some_and(|it| it.owner == client)
        {
            return Ok(listed.account);
        }
        loop {
            // The sequence is read first, so an account that is opened meanwhile has used it.
            let sequence = ledger.sequences(sender, TIMEOUT).await?.floor;
            let mut from = Some(AccountId(0));
            while let Some(first) = from {
                let page = ledger.accounts(client, first, TIMEOUT).await?.items;
                if let Some((id, _)) =
                    page.iter().find(|(_, account)| account.currency == currency && !account.closed)
                {
                    return Ok(*id);
                }
                from = page.last().map(|(id, _)| id.next());
            }
            ensure!(
                ledger.currencies(TIMEOUT).await?.items.iter().any(|known| known.currency == currency),
                "the network has no currency {currency}; take it out of `currencies`"
            );
            let (key, open) =
                (keygen::open(&self.bank.client_key()?.parse()?)?, Operation::OpenAccount { currency });
            let request =
                key.sign_request(ledger.network().id(), RequestId { sender, sequence }, &open, None)?;
            match ledger.submit(&request, TIMEOUT).await {
                Err(Error::SequenceTaken(_) | Error::CalledOff(_)) => {}
                receipt => {
                    let receipt = receipt?;
                    let said = output::outcome(&request, receipt.outcome());
                    let Outcome::Created(number) = *receipt.outcome() else {
                        bail!("cannot open an account in {currency}: {said}")
                    };
                    self.report
                        .changed
                        .push(format!("Opened the account {} in {currency}", AccountId(number).printed()));
                    return Ok(AccountId(number));
                }
            }
        }
    }

    /// Lets the gateway start, with the endpoints of some other banks beside its own.
    async fn enrol(&mut self, client: ClientId) -> Result<()> {
        let (directory, trust) =
            (self.session.client.directory(TIMEOUT).await?, self.session.client.network().light_client());
        let seats = trust.latest().next.iter();
        let listed =
            seats.filter_map(|seat| Some((seat.stake, &directory.member(seat.member)?.endpoints[..])));
        let mut endpoints = vec![self.node.endpoint.clone()];
        contact::fill_profile(&mut endpoints, listed.collect());
        let others = if endpoints.len() < LEAST_FOR_FAILOVER { Vec::new() } else { endpoints.split_off(1) };
        let path = self.bank.home(Part::Gateway).join(ENROLMENT);
        let is_new = !papers::is_there(&path)?;
        papers::update(&path, &serde_json::to_string_pretty(&Enrolment { client, others })?)?;
        self.report.changed.extend(is_new.then(|| format!("The gateway signs as client {client}")));
        Ok(())
    }

    /// Why the ledger would refuse this stake now.
    async fn hindrance(
        &self,
        Standing { member, rules, .. }: &Standing,
        stake: Stake,
        account: AccountId,
    ) -> Result<Option<String>> {
        ensure!(stake >= rules.min_stake, "the `stake` must be at least {}", rules.min_stake);
        let balance = self
            .session
            .client
            .balance(account, TIMEOUT)
            .await?
            .account
            .context("its account is gone")?
            .balance;
        Ok(match stake.0.saturating_sub(member.bond.saturating_add(balance)) {
            _ if stake > member.ceiling => {
                Some(format!("the governors to pass `epochal governor set-ceiling {} {stake}`", member.id))
            }
            0 => None,
            lacking => Some(format!(
                "{lacking} more minor units of {} in the account {}, for the stake",
                rules.stake_currency,
                account.printed()
            )),
        })
    }

    /// Sends the signed requests that are wanted, and says whether there were any.
    async fn send_signed(
        &mut self,
        standing: &Standing,
        wanted: &[Operation],
        unripe: Option<&Operation>,
    ) -> Result<bool> {
        let mut has_sent = false;
        for operation in wanted.iter().filter(|&operation| Some(operation) != unripe) {
            let fits = |(request, _): &(Request, PathBuf)| is_for(standing, request, operation);
            if let Some(nth) = self.signed.iter().position(fits) {
                let (request, file) = self.signed.remove(nth);
                let sent = self.send(&request, standing.status.position).await;
                sent.with_context(|| format!("cannot send a request of {}", file.display()))?;
                has_sent = true;
            }
        }
        Ok(has_sent)
    }

    /// Says whether the request was carried out `after` a position. If it was before, the ledger has been changed again since.
    async fn send(&mut self, request: &Request, after: Position) -> Result<bool> {
        let receipt = match self.session.client.submit(request, TIMEOUT).await {
            Err(Error::SequenceTaken(_) | Error::CalledOff(_)) => return Ok(false),
            receipt => receipt?,
        };
        let is_new = receipt.entry.position > after;
        if is_new {
            let said = output::outcome(request, receipt.outcome());
            self.report.changed.push(format!("Sent: {}: {said}", output::summary(request)));
        }
        self.done.extend((is_new && receipt.is_done()).then(|| request.operation()));
        Ok(is_new && receipt.is_done())
    }

    /// The wanted operations that have no signature, under sequences that no waiting request has.
    async fn unsigned(&self, standing: &Standing, wanted: Vec<Operation>) -> Result<ToSign> {
        let (ledger, member) = (&self.session.client, standing.member.id);
        let (mut first, mut operations) =
            (ledger.sequences(Sender::Operator(member), TIMEOUT).await?.next, Vec::new());
        for operation in wanted {
            let mut is_signed = false;
            for (request, _) in
                self.signed.iter().filter(|(request, _)| is_for(standing, request, &operation))
            {
                if ledger.receipt(request.id(), TIMEOUT).await?.is_none() {
                    (first, is_signed) = (first.max(request.id().sequence.next()), true);
                }
            }
            operations.extend((!is_signed).then_some(operation));
        }
        Ok(ToSign {
            network: ledger.network().id(),
            member,
            operator_key: standing.member.operator_key,
            first,
            operations,
        })
    }
}

fn is_for(standing: &Standing, request: &Request, operation: &Operation) -> bool {
    request.id().sender == Sender::Operator(standing.member.id) && request.operation() == *operation
}

/// A bank that has asked to leave is not asked to stay.
fn lacks_stake(member: &MemberStatus, stake: Stake) -> bool {
    match member.asked {
        Some(Change::Join(asked) | Change::Restake(asked)) => asked != stake,
        Some(Change::Leave) => false,
        None => member.stake != Some(stake),
    }
}
