//! Balances, statements, and the receipts of their lines.

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use epochal_client::ProvedPeriod;
use epochal_input::parse_time;
use epochal_iso20022::DayPage;
use epochal_protocol::{AccountId, Time};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::caller::Caller;
use crate::error::Error;
use crate::gateway::{Balance, Gateway, lines_of};
use crate::http::{Problem, streamed_list};
use crate::json::events::{Part, limit};
use crate::json::input::{self, MAX_PAGE, Named, Options, field, optional};
use crate::json::views::{self, Movement};
use crate::scheme::closings::EndedDay;

/// An account. Amounts are in major units.
#[derive(Serialize, ToSchema)]
pub struct Account {
    #[schema(example = "EP95-1")]
    account: String,
    currency: String,
    /// What can be spent.
    balance: String,
    /// What its open holds have set aside, besides that.
    held: String,
    debits_frozen: bool,
    credits_frozen: bool,
    closed: bool,
    /// The last entry of the log that it reflects.
    position: u64,
    /// The ledger's time there.
    #[schema(format = DateTime)]
    time: String,
}

#[derive(Default, Serialize, ToSchema)]
pub struct Accounts {
    /// In the order of their numbers.
    accounts: Vec<Account>,
    /// The `after` of the next page, if there may be one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    next: Option<String>,
}

impl Accounts {
    async fn page(
        gateway: &Gateway,
        caller: &Caller,
        after: &Option<String>,
        limit: usize,
    ) -> Result<Self, Error> {
        let first = optional("after", after, AccountId::parse)?.map_or(0, |last| last.0.saturating_add(1));
        let mut accounts = Vec::new();
        for balance in gateway.balances_from(caller, AccountId(first), limit).await? {
            accounts.push(Account::new(gateway, balance).await?);
        }
        Ok(Self { next: accounts.get(limit - 1).map(|last| last.account.clone()), accounts })
    }
}

impl Account {
    async fn new(gateway: &Gateway, Balance { id, account, position, time }: Balance) -> Result<Self, Error> {
        let currency = gateway.ledger().currency(account.currency).await?;
        Ok(Self {
            account: id.printed(),
            currency: account.currency.to_string(),
            balance: currency.format(account.balance.into()),
            held: currency.format(account.held.into()),
            debits_frozen: account.frozen.debits,
            credits_frozen: account.frozen.credits,
            closed: account.closed,
            position: position.0,
            time: views::time(time),
        })
    }
}

/// List the caller's accounts, with their balances
#[utoipa::path(get, path = "/v1/accounts", tag = "accounts", params(Part), responses(
    (status = 200, description = "The accounts", body = Accounts),
    (status = "default", description = "No answer", body = Problem),
))]
pub async fn list_accounts(
    State(gateway): State<Gateway>,
    caller: Caller,
    Options(asked): Options<Part>,
) -> Result<Response, Error> {
    let limit = if asked.is_whole() { MAX_PAGE } else { limit(asked.limit)? };
    let first = Accounts::page(&gateway, &caller, &asked.after, limit).await?;
    if !asked.is_whole() || first.next.is_none() {
        return Ok(Json(first).into_response());
    }
    let rest = stream::try_unfold((gateway, caller, first.next), async |(gateway, caller, after)| {
        if after.is_none() {
            return Ok(None);
        }
        let Accounts { accounts, next } = Accounts::page(&gateway, &caller, &after, MAX_PAGE).await?;
        Ok(Some((accounts, (gateway, caller, next))))
    });
    streamed_list(Accounts::default(), "accounts", stream::iter([Ok(first.accounts)]).chain(rest)).await
}

/// Read a balance
#[utoipa::path(get, path = "/v1/accounts/{account}", tag = "accounts", params(("account" = String, Path)), responses(
    (status = 200, description = "The account", body = Account),
    (status = "default", description = "No answer", body = Problem),
))]
pub async fn get_account(
    State(gateway): State<Gateway>,
    caller: Caller,
    Named(account): Named,
) -> Result<Json<Account>, Error> {
    let balance = gateway.balance(&caller, field("account", &account, AccountId::parse)?).await?;
    Account::new(&gateway, balance).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// The first moment of the period, such as `2027-01-31` or `2027-01-31T17:00:00Z`.
    since: Option<String>,
    /// The first moment after it, which must have passed.
    until: Option<String>,
    /// The `mark` of an earlier statement, after which this one begins. Without one or `since`, it has the account's whole history.
    mark: Option<String>,
    /// The date of a business day that has ended, in place of those three. Its statement comes in pages of about 10,000 lines.
    day: Option<String>,
    /// Which page of that day, from 1.
    page: Option<usize>,
}

/// The part of an account's history that a statement has.
pub struct Proved {
    pub period: ProvedPeriod,
    /// The first moment that it covers, if that was asked for.
    pub since: Option<Time>,
    pub page: Option<DayPage>,
}

impl Period {
    pub async fn prove(&self, gateway: &Gateway, caller: &Caller, id: AccountId) -> Result<Proved, Error> {
        let Some(date) = optional("day", &self.day, input::date)? else {
            if self.page.is_some() {
                return Err(Error::Invalid("page: only the statement of a `day` has pages".into()));
            }
            let asked = self.read()?;
            return Ok(Proved {
                period: gateway.statement(caller, id, asked).await?,
                since: asked.since,
                page: None,
            });
        };
        if self.since.is_some() || self.until.is_some() || self.mark.is_some() {
            return Err(Error::Invalid("day: give it without `since`, `until` and `mark`".into()));
        }
        gateway.ledger().own_account(caller, id).await?;
        gateway.stream().draw_level().await?;
        let (times, is_over) = gateway.ledger().calendar.day(date).await?;
        if !is_over {
            let [since, until] = [times.start, times.end].map(views::time);
            return Err(Error::Invalid(format!(
                "day: {date} does not end before {until}; wait for that at /v1/days/{date}, or ask for since={since}"
            )));
        }
        let (since, day) = (Some(times.start), EndedDay::new(gateway.ledger(), date, times).await?);
        let (period, page) = gateway.closings().page(id, &day, self.page.unwrap_or(1)).await?;
        Ok(Proved { period, since, page: Some(page) })
    }

    fn read(&self) -> Result<epochal_client::Period, Error> {
        let mark = optional("mark", &self.mark, str::parse)?.unwrap_or_default();
        // In a URL, the plus sign of an offset reads as a space unless it was escaped.
        let time =
            |text: &str| parse_time(text).or_else(|why| parse_time(&text.replace(' ', "+")).or(Err(why)));
        let (since, until) = (optional("since", &self.since, time)?, optional("until", &self.until, time)?);
        Ok(epochal_client::Period { after: mark, since, until })
    }
}

/// A statement. It is proved that each line happened, that each balance is true, and that no line is left out.
#[derive(Serialize, ToSchema)]
pub struct Statement {
    account: String,
    currency: String,
    /// The balance before the first line.
    opening: String,
    /// The balance after the last line.
    closing: String,
    /// Where it ends. Keep it for the next statement.
    mark: String,
    /// It is there if a `day` was asked for. The balances and the mark are then those of the page.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    day: Option<Page>,
    lines: Vec<Line>,
}

/// Which part of which business day a statement is.
#[derive(Serialize, ToSchema)]
#[schema(as = StatementPage)]
struct Page {
    #[schema(format = Date)]
    date: String,
    /// The statement's number, which is one above the day before's.
    sequence: u32,
    /// From 1.
    page: usize,
    /// How many the day has.
    pages: usize,
}

#[derive(Serialize, ToSchema)]
struct Line {
    #[serde(flatten)]
    movement: Movement,
    /// The balance afterwards.
    balance: String,
}

/// Read a proved statement
#[utoipa::path(get, path = "/v1/accounts/{account}/statement", tag = "accounts", params(("account" = String, Path), Period), responses(
    (status = 200, description = "The statement", body = Statement),
    (status = "default", description = "No answer", body = Problem),
))]
pub async fn get_statement(
    State(gateway): State<Gateway>,
    caller: Caller,
    Named(account): Named,
    Options(period): Options<Period>,
) -> Result<Response, Error> {
    let id = field("account", &account, AccountId::parse)?;
    let Proved { period, page, .. } = period.prove(&gateway, &caller, id).await?;
    let currency = gateway.ledger().currency(gateway.ledger().own_account(&caller, id).await?.1).await?;
    let totals = Statement {
        account: id.printed(),
        currency: currency.currency.to_string(),
        opening: currency.format(period.opening.into()),
        closing: currency.format(period.closing.into()),
        mark: period.mark.to_string(),
        day: page.map(|DayPage { date, number, count }| Page {
            date: date.to_string(),
            sequence: DayPage::sequence(date),
            page: number,
            pages: count,
        }),
        lines: Vec::new(),
    };
    let ids = gateway.ids();
    let view = move |line: epochal_protocol::Line| Line {
        movement: Movement::new(&line.movement, (line.position, line.time), id, &currency, ids),
        balance: currency.format(line.balance.into()),
    };
    let pages = lines_of(period).map_ok(move |lines| stream::iter(lines).map(view).chunks(MAX_PAGE).map(Ok));
    streamed_list(totals, "lines", pages.try_flatten()).await
}

/// Saved as a file, this is what `epochal receipt verify` takes.
#[derive(Serialize, ToSchema)]
pub struct Receipt {
    /// The whole entry and the proof that it is final, in Base64.
    receipt: String,
}

/// Fetch the receipt of an event or of a statement's line
#[utoipa::path(get, path = "/v1/accounts/{account}/receipts/{id}", tag = "accounts", params(("account" = String, Path), ("id" = String, Path)), responses(
    (status = 200, description = "The receipt, under the present committee's certificate", body = Receipt),
    (status = "default", description = "No answer", body = Problem),
))]
pub async fn get_receipt(
    State(gateway): State<Gateway>,
    caller: Caller,
    Named((account, id)): Named<(String, String)>,
) -> Result<Json<Receipt>, Error> {
    let (account, (id, flaw)) = (field("account", &account, AccountId::parse)?, gateway.ids().line(&id)?);
    flaw.map_or(Ok(()), Err)?;
    Ok(Json(Receipt { receipt: views::receipt(&gateway.receipt_at(&caller, account, id.position).await?) }))
}
