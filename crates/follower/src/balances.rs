//! The directory, and the booked balance of each settlement account at the end of each business day.
//!
//! The log has changes and no balances. So when an account is first seen in the directory, its balance is read with proof, at
//! whatever position the ledger has reached. The changes up to there then give all earlier balances, and later changes the later ones.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use epochal_protocol::{AccountId, Date, MemberId, Position, SettlementAccount};
use futures_util::future::try_join_all;
use tokio_postgres::Client;

use crate::copy::{copy, days};
use crate::facts::{Scheme, TIMEOUT, unit_of};
use crate::payment::{Bank, Bic, Payment, Status};
use crate::reader::Block;
use crate::totals::column;

const WATCH: &str = "INSERT INTO watched_accounts VALUES ($1, date 'epoch' + $2::int, NULL, $3, $4, $5, $6, $7::text::numeric)";
const ADD_CHANGES: &str = "
    WITH new AS (SELECT account, date 'epoch' + day AS business_date, credits::numeric, debits::numeric, proved::numeric
                 FROM unnest($1::bigint[], $2::int[], $3::text[], $4::text[], $5::text[]) AS it (account, day, credits, debits, proved)),
    opened AS (UPDATE watched_accounts AS watched SET opening = opening - change
               FROM (SELECT account, sum(proved) AS change FROM new GROUP BY account) AS changes
               WHERE watched.account = changes.account AND lost_date IS NULL AND change <> 0)
    INSERT INTO account_days SELECT account, business_date, credits, debits FROM new
    ON CONFLICT (account, business_date) DO UPDATE
    SET credits = account_days.credits + excluded.credits, debits = account_days.debits + excluded.debits";
/// The day of a gap has no known end, and a balance that was proved beyond the gap says nothing of the days before it.
pub const LOSE_TRACK: &str = "
    DELETE FROM account_days WHERE business_date = (SELECT business_date FROM progress);
    DELETE FROM watched_accounts WHERE first_date = (SELECT business_date FROM progress);
    UPDATE watched_accounts SET lost_date = business_date, opening = CASE WHEN proved_position <= position THEN opening END
    FROM progress WHERE lost_date IS NULL";

/// A row of the table `directory`.
struct Listed<'a> {
    bank: Bank,
    name: &'a str,
    is_indirect: bool,
    account: Option<SettlementAccount>,
}

/// Each member and each indirect participant, once for each of its accounts, or with none if it lists none.
fn listed(scheme: &Scheme) -> Vec<Listed<'_>> {
    let directory = &scheme.directory;
    let members = (0..).map(MemberId).zip(&scheme.names).map(|(member, name)| {
        let (bic, accounts) =
            directory.member(member).map(|it| (it.bic.as_deref(), &it.accounts[..])).unwrap_or_default();
        (member, bic, name, false, accounts)
    });
    let indirect = directory
        .scheme
        .participants
        .iter()
        .map(|it| (it.sponsor, Some(&*it.bic), &it.name, true, &it.accounts[..]));
    let mut rows = Vec::new();
    for (member, bic, name, is_indirect, accounts) in members.chain(indirect) {
        let row = |account| Listed {
            bank: Bank { member, bic: bic.and_then(Bic::new) },
            name,
            is_indirect,
            account,
        };
        rows.extend(accounts.iter().copied().map(Some).chain(accounts.is_empty().then_some(None)).map(row));
    }
    rows
}

/// Replaces the tables `directory` and `account_bics`. Every account that it lists must be watched already.
pub async fn write_directory(database: &Client, scheme: &Scheme) -> Result<()> {
    write_bics(database, scheme).await?;
    database.batch_execute("DELETE FROM directory").await?;
    copy(database, ("directory", 7), &listed(scheme), |&Listed { bank, name, is_indirect, account }, rows| {
        rows.put(bank.member.0).put(bank.bic).put(name).put(is_indirect);
        rows.put(account.map(|it| it.currency)).put(account.map(|it| it.account.0));
        rows.put(scheme.directory.removed.contains(&bank.member));
    })
    .await
}

async fn write_bics(database: &Client, scheme: &Scheme) -> Result<()> {
    let (directory, mut bics) = (&scheme.directory, Vec::new());
    for row in database.query("SELECT DISTINCT account, member FROM watched_accounts", &[]).await? {
        let account = AccountId(row.try_get::<_, i64>(0)? as u64);
        let member = MemberId(row.try_get::<_, i32>(1)? as u32);
        let renamings = directory.member(member).into_iter().flat_map(|it| &it.former_bics);
        let assignments = directory.scheme.assignments_of(account).iter();
        let mut changes = BTreeSet::from([Position(0)]);
        changes.extend(renamings.map(|former| former.until));
        changes.extend(assignments.flat_map(|it| it.until.into_iter().chain([it.since])));
        bics.extend(
            changes.into_iter().map(|since| (account, since, scheme.bank(member, Some(account), since).bic)),
        );
    }
    database.batch_execute("DELETE FROM account_bics").await?;
    copy(database, ("account_bics", 3), &bics, |&(account, since, bic), rows| {
        rows.put(account.0).put(since.0).put(bic);
    })
    .await
}

/// Adds the changes of a batch, whose first block is `first`. The client has verified all of its entries.
pub async fn add_changes(
    database: &Client,
    client: &epochal_client::Client,
    (scheme, first): (&Scheme, Block),
    finished: &[Payment],
) -> Result<()> {
    let mut watched = foldhash::HashMap::default();
    for row in database
        .query("SELECT account, proved_position FROM watched_accounts WHERE lost_date IS NULL", &[])
        .await?
    {
        watched
            .insert(AccountId(row.try_get::<_, i64>(0)? as u64), Position(row.try_get::<_, i64>(1)? as u64));
    }
    let accounts = listed(scheme).into_iter().filter_map(|it| Some((it.account?.account, it.bank.member)));
    let new = BTreeMap::from_iter(accounts.filter(|(account, _)| !watched.contains_key(account)));
    let watch = |account| watch(database, client, account, first);
    watched.extend(try_join_all(Vec::from_iter(new.into_iter().map(watch))).await?);

    // The credits, the debits, and the net change up to the proved position.
    let mut changes = BTreeMap::<(AccountId, Date, _), [i128; 3]>::new();
    for payment in finished.iter().filter(|it| it.status == Status::Settled) {
        let (amount, unit) =
            (i128::from(payment.minor_units), payment.unit.expect("what settles has a currency"));
        for (side, party, sign) in [(0, payment.payee, 1), (1, payment.payer, -1)] {
            let Some((&account, &proved)) = party.account.and_then(|id| watched.get_key_value(&id)) else {
                continue;
            };
            let sums = changes.entry((account, payment.date, unit)).or_default();
            sums[side] += amount;
            if payment.id.position <= proved {
                sums[2] += sign * amount;
            }
        }
    }
    let rows = Vec::from_iter(changes);
    if !rows.is_empty() {
        let [credits, debits, proved] =
            [0, 1, 2].map(|nth| column(&rows, |((.., unit), sums)| unit.format(sums[nth])));
        let accounts = column(&rows, |((account, ..), _)| account.0 as i64);
        let days = column(&rows, |((_, date, _), _)| days(*date));
        database.execute(ADD_CHANGES, &[&accounts, &days, &credits, &debits, &proved]).await?;
    }
    Ok(())
}

/// Begins to watch an account, and returns the position at which its balance is proved.
async fn watch(
    database: &Client,
    client: &epochal_client::Client,
    (id, member): (AccountId, MemberId),
    first: Block,
) -> Result<(AccountId, Position)> {
    let read = client.balance(id, TIMEOUT).await?;
    let account = read.account.context("the ledger lacks a listed account")?;
    let unit = unit_of(client, account.currency).await?;
    let booked = unit.format(i128::from(account.balance) + i128::from(account.held));
    let (number, member, proved) = (id.0 as i64, member.0 as i32, read.position.0 as i64);
    let (currency, is_whole) = (unit.currency.to_string(), first.first == Position(1));
    database
        .execute(WATCH, &[&number, &days(first.date), &is_whole, &member, &currency, &proved, &booked])
        .await?;
    Ok((id, read.position))
}
