//! The statement behind each report. What a viewer types is only ever a parameter.

use epochal_gateway::Error;
use epochal_protocol::{AccountId, Date, PaymentId, is_bic};
use serde::Deserialize;

/// What a report is narrowed to. An empty field is one that was left out.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Filter {
    from: String,
    to: String,
    bank: String,
    status: String,
    text: String,
}

/// A statement and its parameters, all of which are texts: the first and the last business date, the bank, the status, and what is
/// searched for.
pub struct Report {
    pub statement: String,
    pub parameters: [Option<String>; 5],
}

/// By default a report is of the latest business day.
const IN_DAYS: &str = "business_date BETWEEN coalesce($1::date, $2::date, (SELECT business_date FROM progress)) \
                       AND coalesce($2::date, 'infinity')";
const OF_BANK: &str = "($3 IS NULL OR bank(bic, member) = $3)";
const OF_EITHER_BANK: &str =
    "($3 IS NULL OR $3 IN (bank(payer_bic, payer_member), bank(payee_bic, payee_member)))";
const BANKS: &str = "bank(payer_bic, payer_member) AS payer, bank(payee_bic, payee_member) AS payee";
const LEVELS: &str = "holds, accepted, rejected, expired, round(100.0 * expired / holds, 1) AS expired_percent, \
                      median_ms, p99_ms, slowest_ms";
const DETAILS: &str = "message_type, end_to_end_id, transaction_id, debtor, debtor_account, creditor, creditor_account, remittance";
const WORDS: &str = "strpos(lower(concat_ws(' ', end_to_end_id, transaction_id, debtor, debtor_account, creditor, \
                     creditor_account, remittance, CASE WHEN message_type IS NULL THEN document END)), lower($5)) > 0";

fn given(text: &str) -> Option<String> {
    Some(text.trim().to_owned()).filter(|text| !text.is_empty())
}

/// PostgreSQL would read more forms, and take `01/02/2027` for a day in January.
fn date(name: &str, text: &str) -> Result<Option<String>, Error> {
    let date = given(text).map(|text| text.parse::<Date>()).transpose();
    Ok(date.map_err(|why| Error::Invalid(format!("{name}: {why}")))?.map(|date| date.to_string()))
}

impl Report {
    /// The statement for a viewer who sees the opened details, or for one who does not.
    pub fn new(name: &str, filter: &Filter, with_details: bool) -> Result<Self, Error> {
        let bank = given(&filter.bank).map(|bank| {
            let bic = bank.to_ascii_uppercase() + if bank.len() == 8 { "XXX" } else { "" };
            if is_bic(&bic) { bic } else { bank }
        });
        let mut text = given(&filter.text);
        let statement = match name {
            "payments" => payments(&mut text, with_details)?,
            "steps" => steps(&mut text, with_details)?,
            _ => summary(name).ok_or_else(|| Error::NotFound("there is no such report".into()))?,
        };
        Ok(Self {
            statement,
            parameters: [
                date("from", &filter.from)?,
                date("to", &filter.to)?,
                bank,
                given(&filter.status),
                text,
            ],
        })
    }
}

fn summary(name: &str) -> Option<String> {
    Some(match name {
        "banks" => "SELECT DISTINCT bank(bic, member), name FROM directory ORDER BY 1".into(),
        "positions" => format!(
            "SELECT business_date, bank(bic, member), currency, sent, received, issued, redeemed, staked, net
             FROM positions WHERE {IN_DAYS} AND {OF_BANK} ORDER BY 1 DESC, 3, 2"
        ),
        "balances" => format!(
            "SELECT business_date, bank(bic, member), account, currency, opening, credits, debits, closing
             FROM balances WHERE {IN_DAYS} AND {OF_BANK} ORDER BY 1 DESC, 4, 2"
        ),
        "days" => format!("SELECT * FROM days WHERE {IN_DAYS} ORDER BY 1 DESC"),
        "flows" => format!(
            "SELECT {BANKS}, currency, sum(count) AS count, sum(amount) AS amount
             FROM flows WHERE {IN_DAYS} AND {OF_EITHER_BANK} GROUP BY 1, 2, 3 ORDER BY 3, 5 DESC, 1, 2"
        ),
        "service-levels" => format!(
            "SELECT business_date, bank(bic, member), {LEVELS} FROM service_levels WHERE {IN_DAYS} AND {OF_BANK}
             ORDER BY 1 DESC, expired_percent DESC, p99_ms DESC, 2"
        ),
        "periods" => format!(
            "SELECT period, bank(bic, member), {LEVELS} FROM service_levels_by_period WHERE {IN_DAYS} AND {OF_BANK}
             ORDER BY 1 DESC, expired_percent DESC, p99_ms DESC, 2"
        ),
        "unanswered" => "SELECT bank(payee_bic, payee_member), count(*) AS holds, min(began_at) AS oldest,
                round(extract(epoch FROM (SELECT as_of FROM progress) - min(began_at))) AS waited_seconds
             FROM waiting WHERE status = 'held' AND ($3 IS NULL OR bank(payee_bic, payee_member) = $3)
             GROUP BY 1 ORDER BY 3"
            .into(),
        "failures" => format!(
            "SELECT {BANKS}, status, reason, sum(count) AS count
             FROM failures WHERE {IN_DAYS} AND {OF_EITHER_BANK} GROUP BY 1, 2, 3, 4 ORDER BY 5 DESC, 1, 2, 3, 4"
        ),
        "billing" => format!(
            "SELECT bank(bic, member), kind, sum(ordered) AS ordered, sum(sent) AS sent, sum(received) AS received,
                    sum(internal) AS internal
             FROM billing WHERE {IN_DAYS} AND {OF_BANK} GROUP BY 1, 2 ORDER BY 1, 2"
        ),
        _ => return None,
    })
}

/// The condition that a search stands for. It puts the text into the form that the condition takes.
fn search(text: &mut String, with_details: bool) -> Result<(String, bool), Error> {
    // These two have indexes, so they are looked for in all days.
    if let Ok(reference) = epochal_input::parse_reference(text) {
        *text = reference.to_string();
        return Ok(("uetr = $5::uuid".into(), true));
    }
    if let Ok(PaymentId { position, index }) = text.parse() {
        *text = position.to_string();
        // A netted payment's debit has another index than its credit.
        let is_its_end = format!("p.position = $5::bigint AND (index = {index} OR kind = 'queued')");
        return Ok((
            format!("({is_its_end} OR began_position = $5::bigint AND began_position <> p.position)"),
            true,
        ));
    }
    let is_printed = text.contains('-');
    if let (true, Ok(account)) = (is_printed, AccountId::parse(text)) {
        *text = account.to_string();
        return Ok(("$5::bigint IN (payer_account, payee_account)".into(), false));
    }
    let is_amount = text.starts_with(|it: char| it.is_ascii_digit())
        && text.replacen('.', "", 1).bytes().all(|byte| byte.is_ascii_digit());
    match (is_amount, with_details) {
        (true, true) => Ok((format!("(amount = $5::numeric OR {WORDS})"), false)),
        (true, false) => Ok(("amount = $5::numeric".into(), false)),
        (false, true) => Ok((WORDS.into(), false)),
        (false, false) => Err(Error::Invalid(
            "give a UETR, an id like P12-0, an account like EP69-42 or an amount like 2.50. Names and other words are in \
             the sealed details, which you cannot see"
                .into(),
        )),
    }
}

fn payments(text: &mut Option<String>, with_details: bool) -> Result<String, Error> {
    let found = text.as_mut().map(|text| search(text, with_details)).transpose()?;
    let narrowed = format!("{IN_DAYS} AND {OF_EITHER_BANK} AND ($4 IS NULL OR p.status = $4)");
    let condition = match found {
        Some((condition, true)) => condition,
        Some((condition, false)) => format!("{condition} AND {narrowed}"),
        None => narrowed,
    };
    let (columns, join) = match with_details {
        true => (
            format!(", {DETAILS}"),
            format!(
                "LEFT JOIN (SELECT position AS sealed_at, {DETAILS}, document FROM details) AS opened \
                 ON sealed_at = began_position"
            ),
        ),
        false => Default::default(),
    };
    Ok(format!(
        "SELECT id, uetr, business_date, began_at, ended_at, kind, status, reason, {BANKS}, amount, currency,
                payer_account, payee_account, original{columns}
         FROM payments AS p {join} WHERE {condition} ORDER BY p.position DESC, index DESC"
    ))
}

fn steps(text: &mut Option<String>, with_details: bool) -> Result<String, Error> {
    let reference =
        epochal_input::parse_reference(text.as_deref().unwrap_or_default()).map_err(Error::Invalid)?;
    *text = Some(reference.to_string());
    let (columns, join) = match with_details {
        true => (
            format!(", {DETAILS}, details.status AS reported_status, problem, document"),
            // A queued payment that lapses has no entry for that, and so no details either.
            "LEFT JOIN details ON details.position = steps.position AND steps.status <> 'expired'",
        ),
        false => Default::default(),
    };
    Ok(format!(
        "SELECT time, id, kind, steps.status, reason, payer, payee, amount, currency, took_ms{columns}
         FROM steps {join} WHERE uetr = $5::uuid ORDER BY time, steps.position, index"
    ))
}
