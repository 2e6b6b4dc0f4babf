//! The directory as callers read it, and signing the bank off and on.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use epochal_protocol::{MemberId, Operation, Outcome, Refusal, SCHEME_FROM_VERSION, SettlementAccount};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};
use utoipa::ToSchema;

use crate::caller::Caller;
use crate::error::Error;
use crate::gateway::Gateway;
use crate::http::Problem;
use crate::json::input::{Body, optional};
use crate::ledger::long_bic;
use crate::outbox::Ran;
use crate::signed::Draft;

/// How long a sign-off or a sign-on may take to reach the ledger, by the ledger's own time.
const SIGNING_TIME: Duration = Duration::from_secs(5);

/// The scheme's rules, and every bank that can be reached in it. All of it is proved.
#[derive(Serialize, ToSchema)]
pub struct Directory {
    /// The time of day at which the present business day ends.
    #[schema(example = "18:00")]
    cutoff: String,
    /// The zone of that time.
    #[schema(example = "Europe/Berlin")]
    time_zone: String,
    /// The longest that a hold between two banks lasts, if there is a limit.
    time_limit_seconds: Option<u32>,
    largest_amounts: Vec<LargestAmount>,
    /// The members in the order of their numbers, each followed by the indirect participants that it sponsors.
    banks: Vec<Bank>,
}

/// The most that one payment between two banks may be for.
#[derive(Serialize, ToSchema)]
struct LargestAmount {
    currency: String,
    /// In major units.
    amount: String,
    /// Whether it leaves plain and queued payments alone.
    holds_only: bool,
}

/// A member, or an indirect participant.
#[derive(Serialize, ToSchema)]
struct Bank {
    name: String,
    /// With 11 characters.
    bic: Option<String>,
    /// The member that it is, or that sponsors it.
    member: u32,
    is_indirect: bool,
    status: Availability,
    /// Where payments to its BIC arrive.
    accounts: Vec<ListedAccount>,
}

/// A bank that is `signed_off` takes no hold, and one that is `removed` takes no payment at all.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Availability {
    SignedOn,
    SignedOff,
    Removed,
}

#[derive(Serialize, ToSchema)]
struct ListedAccount {
    currency: String,
    account: String,
}

fn listed(accounts: &[SettlementAccount]) -> Vec<ListedAccount> {
    accounts
        .iter()
        .map(|it| ListedAccount { currency: it.currency.to_string(), account: it.account.printed() })
        .collect()
}

/// Read the scheme's rules, and the banks that can be reached
#[utoipa::path(get, path = "/v1/directory", tag = "scheme", responses(
    (status = 200, description = "The directory", body = Directory),
    (status = "default", description = "No answer", body = Problem),
))]
pub async fn get_directory(State(gateway): State<Gateway>, _: Caller) -> Result<Json<Directory>, Error> {
    let ledger = gateway.ledger();
    let (directory, now) = (ledger.directory_within(Duration::ZERO).await?, ledger.calendar.fresh().await?);
    let (scheme, mut banks) = (&directory.scheme, Vec::new());
    for (member, name) in (0..).map(MemberId).zip(ledger.member_names().await?) {
        let status = |is_off: bool| match directory.removed.contains(&member) {
            true => Availability::Removed,
            false if is_off || scheme.signed_off.contains(&member) => Availability::SignedOff,
            false => Availability::SignedOn,
        };
        let listing = directory.member(member);
        let (bic, accounts) = listing.map(|it| (it.bic.clone(), listed(&it.accounts))).unwrap_or_default();
        banks.push(Bank { name, bic, member: member.0, is_indirect: false, status: status(false), accounts });
        banks.extend(scheme.participants.iter().filter(|it| it.sponsor == member).map(|it| Bank {
            name: it.name.clone(),
            bic: Some(it.bic.clone()),
            member: member.0,
            is_indirect: true,
            status: status(it.signed_off),
            accounts: listed(&it.accounts),
        }));
    }
    let mut largest_amounts = Vec::new();
    for largest in &scheme.largest_amounts {
        let amount = ledger.currency(largest.currency).await?.format(largest.amount.into());
        largest_amounts.push(LargestAmount {
            currency: largest.currency.to_string(),
            amount,
            holds_only: largest.holds_only,
        });
    }
    let cutoff = now.days.cutoff_on(now.today());
    let (cutoff, time_zone) = (cutoff.time_of_day(), cutoff.zone.name);
    Ok(Json(Directory { cutoff, time_zone, time_limit_seconds: scheme.time_limit, largest_amounts, banks }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Signing {
    /// The BIC of one indirect participant. Without it, the member signs with all that it sponsors.
    participant: Option<String>,
}

/// The entry that has signed the bank off or on.
#[derive(Serialize, ToSchema)]
pub struct Signed {
    signed_off: bool,
    position: u64,
}

/// Have other banks' holds for this bank refused at once
#[utoipa::path(post, path = "/v1/sign-off", tag = "scheme", request_body = Signing, responses(
    (status = 200, description = "The bank is signed off", body = Signed),
    (status = "default", description = "No answer", body = Problem),
))]
pub async fn sign_off(
    State(gateway): State<Gateway>,
    caller: Caller,
    Body(asked): Body<Signing>,
) -> Result<Json<Signed>, Error> {
    sign(&gateway, &caller, asked, true).await.map(Json)
}

/// Take other banks' holds again
#[utoipa::path(post, path = "/v1/sign-on", tag = "scheme", request_body = Signing, responses(
    (status = 200, description = "The bank is signed on", body = Signed),
    (status = "default", description = "No answer", body = Problem),
))]
pub async fn sign_on(
    State(gateway): State<Gateway>,
    caller: Caller,
    Body(asked): Body<Signing>,
) -> Result<Json<Signed>, Error> {
    sign(&gateway, &caller, asked, false).await.map(Json)
}

async fn sign(gateway: &Gateway, caller: &Caller, asked: Signing, signed_off: bool) -> Result<Signed, Error> {
    caller.check_may_order()?;
    let participant =
        optional("participant", &asked.participant, |it| long_bic(it).ok_or(format!("`{it}` is not a BIC")))?;
    check_speaks_for(gateway, caller, participant.as_deref()).await?;
    if gateway.ledger().client().network().version() < SCHEME_FROM_VERSION {
        return Err(Error::Invalid(format!("signing off takes protocol version {SCHEME_FROM_VERSION}")));
    }
    let draft = Draft::plain(Operation::SetSignedOff { participant, signed_off }, None);
    let deadline = gateway.ledger().calendar.now().await? + SIGNING_TIME;
    let surely_late = Instant::now() + 2 * SIGNING_TIME;
    let receipt = match Box::pin(gateway.outbox().run_errand_by(&draft, Some(deadline))).await {
        Ok(Ran::Now(receipt)) => receipt,
        Ok(Ran::Before(_)) => unreachable!("it has no tag"),
        Err(error) => {
            // The request may be on its way, and must not overtake whichever call the caller makes next.
            sleep_until(surely_late).await;
            return Err(error);
        }
    };
    match receipt.outcome() {
        Outcome::Refused(Refusal::Late) => {
            Err(Error::Unavailable("it reached the ledger too late, and changed nothing".into()))
        }
        Outcome::Refused(why) => Err(Error::Invalid(format!("the ledger refused: {why}"))),
        _ => Ok(Signed { signed_off, position: receipt.entry.position.0 }),
    }
}

/// A caller speaks for a bank if it has one of the accounts that are listed for that bank, or for its sponsor.
async fn check_speaks_for(
    gateway: &Gateway,
    caller: &Caller,
    participant: Option<&str>,
) -> Result<(), Error> {
    let (ledger, bank) = (gateway.ledger(), gateway.bank().await?);
    let directory = ledger.directory_within(Duration::ZERO).await?;
    let mut accounts = directory.member(bank).map(|listing| listing.accounts.clone()).unwrap_or_default();
    if let Some(bic) = participant {
        let sponsored = directory.scheme.participant(bic).filter(|it| it.sponsor == bank);
        accounts.extend(
            &sponsored.ok_or_else(|| Error::NotFound(format!("this bank does not sponsor {bic}")))?.accounts,
        );
    }
    for SettlementAccount { account, .. } in accounts {
        if ledger.account(account).await?.is_some_and(|(owner, _)| caller.reaches(account, owner)) {
            return Ok(());
        }
    }
    Err(Error::Forbidden(format!("the caller `{}` has none of that bank's listed accounts", caller.name())))
}
