//! `epochal statement` and `epochal feed`.

use std::collections::btree_map::{BTreeMap, Entry};

use anyhow::{Context, Result, ensure};
use epochal_client::{FeedItem, Lines, Period, ProvedPeriod, StatementError};
use epochal_protocol::state_tree::FIRST_ACCOUNT;
use epochal_protocol::{
    Account, AccountId, ClientId, CounterTransfer, Currency, CurrencyStatus, Line, Mark, Movement,
    MovementKind, NotCovered, Position, Reference, Time,
};
use serde_json::json;

use crate::output::{self, Output, date, money};
use crate::profile::NetworkArgs;
use crate::session::Session;
use crate::values::{parse_reference, parse_time};

const COLUMNS: &str = "position,time,kind,other_account,reference,hold,amount,change,balance,currency,id";

#[derive(clap::Args)]
#[command(after_help = "Some endpoint must keep statements, as a new node does by default.")]
pub struct Args {
    #[arg(value_parser = AccountId::parse)]
    account: AccountId,
    /// Only the lines from this date or time on: 2027-01-31 in UTC, or 2027-01-31T18:00:00+01:00
    #[arg(long, value_name = "WHEN", value_parser = parse_time)]
    since: Option<Time>,
    /// Only the lines before this date or time, such as a day's cut-off. The closing balance is as of then
    #[arg(long, value_name = "WHEN", value_parser = parse_time)]
    until: Option<Time>,
    /// Only the lines of the business day with this date, like 2027-01-31
    #[arg(long, value_name = "DATE", conflicts_with_all = ["since", "until", "from", "reference"])]
    day: Option<epochal_protocol::Date>,
    /// The mark that ended an earlier statement. The statement then begins there
    #[arg(long, value_name = "MARK")]
    after: Option<Mark>,
    /// Print CSV, with amounts in major units
    #[arg(long)]
    csv: bool,
    /// Only the lines from this position on, with no proof that none is left out
    #[arg(long, value_name = "POSITION", conflicts_with_all = ["since", "until", "after"])]
    from: Option<Position>,
    /// Only the lines with this reference, with no proof that none is left out
    #[arg(long, value_parser = parse_reference, conflicts_with_all = ["since", "until", "after"])]
    reference: Option<Reference>,
    #[command(flatten)]
    network: NetworkArgs,
}

impl Args {
    pub async fn run(self, output: Output) -> Result<()> {
        self.network.session(async |session| self.print(session, output).await).await
    }

    async fn print(&self, session: &Session, output: Output) -> Result<()> {
        let currency = session.currency_of(self.account).await?;
        let printer = Printer { account: self.account, currency, csv: self.csv, output };
        match (self.from, self.reference) {
            (None, None) => self.print_period(session, &printer).await,
            _ => self.print_selection(session, &printer).await,
        }
    }

    async fn print_period(
        &self,
        session @ Session { client, timeout, .. }: &Session,
        printer: &Printer,
    ) -> Result<()> {
        let (mut since, mut until) = (self.since, self.until);
        if let Some(date) = self.day {
            let (days, now) = client.business_days(*timeout).await?;
            let day = days.period_of(date);
            ensure!(
                day.start <= now,
                "the business day {date} has not begun; it is {}",
                days.day_of(now).date
            );
            // The governors may yet move the end of a day that is not over.
            (since, until) = (Some(day.start), Some(if day.end <= now { day.end } else { Time::NEVER }));
        }
        let period = Period { after: self.after.unwrap_or_default(), since, until };
        let mut period =
            client.proved_period(self.account, period, *timeout).await.map_err(|error| match error {
                StatementError::NotCovered(why) => anyhow::Error::from(why),
                error => error.into(),
            })?;
        session.save_progress()?;
        let ProvedPeriod {
            opening, closing, mark, lines, epoch, position, time: now, is_over: is_final, ..
        } = period;
        // CSV has no place to say that a closing balance is only that of the day so far.
        ensure!(is_final || until.is_none() || !self.csv, NotCovered::NotOver);

        printer.heading()?;
        printer.total("opening", opening)?;
        while output::has_reader()
            && let Some(page) = period.next_page().await?
        {
            page.lines.iter().try_for_each(|line| printer.line(line))?;
        }
        let summary = json!({
            "opening_balance": opening, "closing_balance": closing, "currency": printer.currency.currency,
            "lines": lines, "mark": mark, "final": is_final, "epoch": epoch, "position": position,
        });
        printer.close(closing, summary)?;
        if !output::has_reader() {
            return Ok(());
        }
        let state = match until {
            Some(_) if !is_final => format!(" The period is NOT over: the ledger's time is {}.", date(now)),
            _ => String::new(),
        };
        printer.output.remark(format_args!(
            "{lines} line(s), as of epoch {epoch}, position {position}. Each is proved, as are the balances and that none is left out.{state} \
             To go on from here, give --after {mark}"
        ));
        Ok(())
    }

    async fn print_selection(
        &self,
        session @ Session { client, timeout, .. }: &Session,
        printer: &Printer,
    ) -> Result<()> {
        let id = self.account;
        let reading = client.balance(id, *timeout).await?;
        let balance = reading.account.with_context(|| format!("there is no account {id}"))?.balance;
        session.save_progress()?;
        let (mut next, mut count) = (Some(self.from.unwrap_or(Position(1))), 0);
        printer.heading()?;
        while let Some(from) = next.filter(|from| *from <= reading.position) {
            let Lines { lines, next: after, .. } = client
                .statement(id, self.reference, from, if count == 0 { 0 } else { u32::MAX }, *timeout)
                .await?;
            for line in lines.iter().filter(|line| line.position <= reading.position) {
                printer.line(line)?;
                count += 1;
            }
            if !output::has_reader() {
                return Ok(());
            }
            next = after;
        }
        let summary = json!({
            "closing_balance": balance, "currency": printer.currency.currency, "lines": count,
            "epoch": reading.epoch, "position": reading.position,
        });
        printer.close(balance, summary)?;
        printer.output.remark(format_args!(
            "{count} line(s) through position {}, in epoch {}. Each is proved, as is the closing balance. That none is left out, and \
             the running balance, are one node's word.",
            reading.position, reading.epoch,
        ));
        Ok(())
    }
}

/// A line or an item as JSON, with the id that `epochal return` takes.
#[derive(serde::Serialize)]
struct WithId<T> {
    id: String,
    #[serde(flatten)]
    line: T,
}

/// Prints a statement as a table, as CSV or as JSON.
struct Printer {
    account: AccountId,
    currency: CurrencyStatus,
    csv: bool,
    output: Output,
}

impl Printer {
    fn heading(&self) -> Result<()> {
        match (self.csv, self.output.json) {
            (true, _) => output::print(COLUMNS),
            (_, true) => Ok(()),
            _ => output::print(row("id", "time", "change", "balance", self.currency.currency)),
        }
    }

    fn line(&self, line: &Line) -> Result<()> {
        let (Line { position, time, movement, .. }, id) = (*line, line.id());
        let [amount, change, balance] = [movement.amount.into(), line.change, line.balance.into()]
            .map(|units| self.currency.format(units));
        if !self.csv {
            return self.output.show(
                WithId { id: id.to_string(), line },
                row(id, &date(time), &change, &balance, describe(&movement, self.account)),
            );
        }
        // No field can hold a comma or a quote.
        let other = if movement.from == Some(self.account) { movement.to } else { movement.from };
        let [other, reference, hold] = [
            other.map(AccountId::printed),
            movement.reference.map(output::reference_cell),
            movement.hold.map(|hold| hold.to_string()),
        ]
        .map(Option::unwrap_or_default);
        let (time, kind, currency) = (date(time), movement.kind.name(), self.currency.currency);
        output::print(format_args!(
            "{position},{time},{kind},{other},{reference},{hold},{amount},{change},{balance},{currency},{id}"
        ))
    }

    /// A row for the opening or the closing balance. JSON has both in its last value instead.
    fn total(&self, kind: &str, balance: u64) -> Result<()> {
        let (balance, currency) = (self.currency.format(balance.into()), self.currency.currency);
        match (self.csv, self.output.json) {
            (true, _) => output::print(format_args!(",,{kind},,,,,,{balance},{currency},")),
            (_, true) => Ok(()),
            _ => output::print(row("", "", "", &balance, format_args!("{kind} balance"))),
        }
    }

    fn close(&self, balance: u64, summary: serde_json::Value) -> Result<()> {
        if self.output.json && !self.csv {
            self.output.show(summary, "")
        } else {
            self.total("closing", balance)
        }
    }
}

fn row(
    id: impl std::fmt::Display,
    time: &str,
    change: &str,
    balance: &str,
    what: impl std::fmt::Display,
) -> String {
    format!("{id:>14}  {time:<24}  {change:>14}  {balance:>14}  {what}")
}

fn describe(movement: &Movement, account: AccountId) -> String {
    let Movement { kind, from, to, reference, hold, original, .. } = *movement;
    let other = if from == Some(account) {
        to.map(|to| format!("to {to}"))
    } else {
        from.map(|from| format!("from {from}"))
    };
    let parts = [
        reference.map(|reference| reference.to_string()),
        other,
        (kind != MovementKind::Transfer).then(|| kind.name().into()),
        hold.map(|hold| format!("(hold {hold})")),
        original.map(|original| format!("(of {original})")),
    ];
    parts.into_iter().flatten().collect::<Vec<_>>().join("  ")
}

#[derive(clap::Args)]
#[command(after_help = "Some endpoint must keep statements, as a new node does by default.")]
pub struct FeedArgs {
    /// Whose accounts [default: the profile's]
    #[arg(long)]
    client: Option<ClientId>,
    /// The first position. To resume, give one more than the last that you have handled
    #[arg(long, default_value = "1", value_name = "POSITION")]
    from: Position,
    /// Go on printing what happens
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    network: NetworkArgs,
}

impl FeedArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let owner =
            self.client.or(self.network.profile()?.client).context("say whose, with --client NUMBER")?;
        self.network.session(async |session| self.print(session, owner, output).await).await
    }

    async fn print(
        &self,
        session @ Session { client, timeout, .. }: &Session,
        owner: ClientId,
        output: Output,
    ) -> Result<()> {
        let mut feed = client.feed(owner, self.from);
        let (mut end, mut currencies) = (None, Currencies::default());
        let (epoch, head) = loop {
            let items = if self.follow { feed.next().await? } else { feed.poll(*timeout).await? };
            session.save_page(self.follow)?;
            for item in &items {
                let text = if output.json {
                    String::new()
                } else {
                    feed_line(item, session, &mut currencies).await?
                };
                output.show(WithId { id: item.id().to_string(), line: item }, text)?;
            }
            // Nobody may be told to go on from beyond an item that was not read.
            if !output::has_reader() {
                return Ok(());
            }
            let as_of = feed.as_of().expect("a poll has ended");
            // A client that is paid all the time would otherwise never be done.
            let (epoch, end) = *end.get_or_insert(as_of);
            if items.is_empty() {
                break as_of;
            } else if !self.follow && feed.position() > end {
                break (epoch, end);
            }
        };
        output.remark(format_args!(
            "As of epoch {epoch}, position {head}. To go on from here, give --from {}",
            feed.position()
        ));
        Ok(())
    }
}

async fn feed_line(item: &FeedItem, session: &Session, currencies: &mut Currencies) -> Result<String> {
    let FeedItem { time, account, movement, change, incoming_hold, .. } = *item;
    let unknown = || format!("there is no account {account}");
    let currency = currencies.of(account, session).await?.with_context(unknown)?;
    let mut what = describe(&movement, account);
    if let Some(hold) = incoming_hold {
        what += &format!(": {} is offered", money(movement.amount.into(), &currency));
        if let Some(CounterTransfer { from, to, amount }) = hold.counter {
            // Anyone may place a hold, and name any account in it.
            let asked = currencies.of(from, session).await?;
            let asked = asked.map_or(format!("{amount} minor units"), |it| money(amount.into(), &it));
            what += &format!(", against {asked} from account {from} to account {to}");
        }
        what += &format!(", until {}", date(hold.expires));
    }
    let change = money(change, &currency);
    Ok(format!("{:>14}  {}  {:<12}  {change:>18}  {what}", item.id(), date(time), account.printed()))
}

/// The currencies of the accounts that a feed has named. Neither they nor their decimals ever change.
#[derive(Default)]
struct Currencies {
    of_accounts: BTreeMap<AccountId, Currency>,
    by_code: BTreeMap<Currency, CurrencyStatus>,
}

impl Currencies {
    async fn of(&mut self, id: AccountId, session: &Session) -> Result<Option<CurrencyStatus>> {
        if id.0 < FIRST_ACCOUNT
            && !self.of_accounts.contains_key(&id)
            && let Some(Account { currency, .. }) = session.client.balance(id, session.timeout).await?.account
        {
            if let Entry::Vacant(unknown) = self.by_code.entry(currency) {
                unknown.insert(session.currency(currency).await?);
            }
            self.of_accounts.insert(id, currency);
        }
        Ok(self.of_accounts.get(&id).map(|code| self.by_code[code]))
    }
}
