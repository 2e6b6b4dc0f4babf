//! The page's files, its reports as JSON and as CSV, and the probe.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use epochal_gateway::Error;
use epochal_gateway::shared::{STYLE_SHEET, streamed};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::timeout;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Row, RowStream};

use crate::database::{Connection, Database};
use crate::page::export;
use crate::page::reports::{Filter, Report};
use crate::page::viewers::Viewers;

/// The most rows that the page shows of one report. An export has all.
const SHOWN_ROWS: usize = 200;
const REPORT_TIMEOUT: Duration = Duration::from_secs(20);
/// A long export keeps the server from clearing away the old versions of rows, so it must end.
const EXPORT_TIMEOUT: Duration = Duration::from_secs(1800);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// These leave connections for the writer, and for the probe.
const REPORTS_AT_ONCE: usize = 8;
const EXPORTS_AT_ONCE: usize = 2;
/// The tables count as behind once they are this many seconds old.
const MOST_LAG_SECONDS: i64 = 30;
const POLICY: &str =
    "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'; base-uri 'none'";

const STATUS: &str = "SELECT position, as_of::text, business_date::text, \
                      greatest(extract(epoch FROM now() - as_of), CASE WHEN as_of IS NOT NULL THEN 0 END)::bigint, \
                      (SELECT string_agg(first_position || ' to ' || last_position, ', ' ORDER BY first_position) FROM gaps) \
                      FROM progress";

struct Shared {
    database: Database,
    viewers: Arc<Viewers>,
    trouble: watch::Receiver<Option<String>>,
    reports: Arc<Semaphore>,
    exports: Arc<Semaphore>,
    /// Anyone can ask for the probe, so all who do share one connection.
    statuses: Semaphore,
}

pub fn routes(database: Database, viewers: Arc<Viewers>, trouble: watch::Receiver<Option<String>>) -> Router {
    let file = |kind: &'static str, content: &'static str| get(([(CONTENT_TYPE, kind)], content));
    let [reports, exports] = [REPORTS_AT_ONCE, EXPORTS_AT_ONCE].map(|count| Arc::new(Semaphore::new(count)));
    Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("../../page/index.html")))
        .route("/base.css", file("text/css", STYLE_SHEET))
        .route("/page.css", file("text/css", include_str!("../../page/page.css")))
        .route("/page.js", file("text/javascript", include_str!("../../page/page.js")))
        .route("/tables.js", file("text/javascript", include_str!("../../page/tables.js")))
        .route("/health", get(health))
        .route("/status", get(status))
        .route("/reports/{name}", get(report))
        .layer(axum::middleware::map_response(async |response: Response| {
            (
                [
                    (CACHE_CONTROL, "no-store"),
                    (CONTENT_SECURITY_POLICY, POLICY),
                    (X_CONTENT_TYPE_OPTIONS, "nosniff"),
                ],
                response,
            )
        }))
        .with_state(Arc::new(Shared {
            database,
            viewers,
            trouble,
            reports,
            exports,
            statuses: Semaphore::new(1),
        }))
}

#[derive(Serialize)]
struct Status {
    position: i64,
    as_of: Option<String>,
    business_date: Option<String>,
    lag_seconds: Option<i64>,
    is_behind: bool,
    /// The positions that the tables lack.
    gaps: Option<String>,
    trouble: Option<String>,
}

impl Shared {
    async fn status(&self) -> Result<Status, Error> {
        let read = async {
            let _turn = self.statuses.acquire().await?;
            let row = self.database.connect().await?.query_one(STATUS, &[]).await?;
            let lag_seconds: Option<i64> = row.try_get("greatest")?;
            anyhow::Ok(Status {
                position: row.try_get("position")?,
                as_of: row.try_get("as_of")?,
                business_date: row.try_get("business_date")?,
                lag_seconds,
                is_behind: lag_seconds.is_none_or(|lag| lag > MOST_LAG_SECONDS),
                gaps: row.try_get("string_agg")?,
                trouble: self.trouble.borrow().clone(),
            })
        };
        timeout(STATUS_TIMEOUT, read).await.map_err(|_| silent())?.map_err(explain)
    }
}

async fn health(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    let is_current = shared.status().await.is_ok_and(|status| !status.is_behind);
    let code = if is_current { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (code, Json(json!({ "is_current": is_current })))
}

async fn status(State(shared): State<Arc<Shared>>, headers: HeaderMap) -> Result<Json<Value>, Error> {
    let viewer = shared.viewers.of_request(&headers)?;
    let sees_details = viewer.sees_details && shared.database.opens_details();
    Ok(Json(json!({ "viewer": viewer.name, "sees_details": sees_details, "tables": shared.status().await? })))
}

#[derive(Serialize)]
struct Column {
    name: String,
    /// One of `number`, `time`, `text` and `other`.
    kind: &'static str,
}

async fn report(
    State(shared): State<Arc<Shared>>,
    Path(name): Path<String>,
    (uri, headers): (Uri, HeaderMap),
) -> Result<Response, Error> {
    let viewer = shared.viewers.of_request(&headers)?;
    let Query(filter) = Query::<Filter>::try_from_uri(&uri).map_err(|why| Error::Invalid(why.body_text()))?;
    let (name, is_export) = name.strip_suffix(".csv").map_or((&*name, false), |name| (name, true));
    let with_details = viewer.sees_details && shared.database.opens_details();
    let report = Report::new(name, &filter, with_details)?;
    if is_export || ["payments", "steps"].contains(&name) {
        tracing::info!(
            viewer = viewer.name,
            report = name,
            is_export,
            with_details,
            ?filter,
            "a report was read"
        );
    }
    if is_export {
        let busy = |_| Error::Unavailable("two exports are under way already".into());
        return export(&shared, report, shared.exports.clone().try_acquire_owned().map_err(busy)?).await;
    }
    // The page offers every bank as a choice.
    let most_rows = if name == "banks" { u16::MAX.into() } else { SHOWN_ROWS };
    let busy = |_| Error::Unavailable("too many reports are under way".into());
    let turn = timeout(REPORT_TIMEOUT, shared.reports.clone().acquire_owned()).await.map_err(busy)?;
    // The server goes on with a report whose viewer has left, so the turn and the connection stay taken until it ends.
    let read = tokio::spawn(async move {
        let (_turn, connection) = (turn, shared.database.connect().await?);
        let (columns, rows) = run(&connection, report, Some(most_rows + 1), REPORT_TIMEOUT).await?;
        anyhow::Ok((columns, rows.try_collect::<Vec<_>>().await?))
    });
    let read = timeout(2 * REPORT_TIMEOUT, read).await.ok().and_then(Result::ok).ok_or_else(silent)?;
    let (columns, rows) = read.map_err(explain)?;
    let shown = Vec::from_iter(rows.iter().take(most_rows).map(|row| Vec::from_iter(cells(row))));
    Ok(Json(json!({ "columns": columns, "rows": shown, "is_complete": rows.len() <= most_rows }))
        .into_response())
}

async fn export(shared: &Shared, report: Report, turn: OwnedSemaphorePermit) -> Result<Response, Error> {
    // It is closed with the answer, which ends the export of a viewer who has left.
    let connection = Connection::take(shared.database.connect().await.map_err(explain)?);
    let (columns, rows) = run(&connection, report, None, EXPORT_TIMEOUT).await.map_err(explain)?;
    let head =
        [export::BYTE_ORDER_MARK.into(), export::line(columns.iter().map(|it| (&*it.name, false)))].concat();
    let lines = rows.try_chunks(1000).map(move |rows| {
        let _kept = (&connection, &turn);
        let line = |row| {
            export::line(
                cells(row).zip(&columns).map(|(cell, it)| (cell.unwrap_or_default(), it.kind == "text")),
            )
        };
        Ok(rows.map_err(|error| explain(error.1.into()))?.iter().flat_map(line).collect())
    });
    streamed("text/csv; charset=utf-8", stream::iter([Ok(head)]).chain(lines)).await
}

fn cells(row: &Row) -> impl Iterator<Item = Option<&str>> {
    (0..row.len()).map(|nth| row.get(nth))
}

/// Runs a report with every column as text, so that no amount is ever rounded.
async fn run(
    connection: &Client,
    Report { statement, parameters }: Report,
    most_rows: Option<usize>,
    limit: Duration,
) -> anyhow::Result<(Vec<Column>, RowStream)> {
    let types = parameters.each_ref().map(|_| Type::TEXT);
    connection.batch_execute(&format!("SET statement_timeout = {}", limit.as_millis())).await?;
    let described = connection.prepare_typed(&statement, &types).await?;
    let columns = Vec::from_iter(described.columns().iter().map(|column| Column {
        name: column.name().into(),
        kind: match *column.type_() {
            Type::INT4 | Type::INT8 | Type::NUMERIC => "number",
            Type::TIMESTAMPTZ => "time",
            Type::TEXT => "text",
            _ => "other",
        },
    }));
    let texts = Vec::from_iter(columns.iter().map(|column| format!("\"{}\"::text", column.name))).join(", ");
    let most_rows = most_rows.map_or("ALL".into(), |most| most.to_string());
    let as_texts = format!("SELECT {texts} FROM ({statement} LIMIT {most_rows}) AS report");
    Ok((
        columns,
        connection.query_raw(&connection.prepare_typed(&as_texts, &types).await?, parameters).await?,
    ))
}

fn silent() -> Error {
    Error::Unavailable("PostgreSQL does not answer".into())
}

fn explain(error: anyhow::Error) -> Error {
    match error.downcast_ref().and_then(tokio_postgres::Error::as_db_error) {
        Some(refusal) if *refusal.code() == SqlState::QUERY_CANCELED => Error::Invalid(
            "that takes too long; narrow it to fewer days, or search for a UETR or an id".into(),
        ),
        // Such as a date that is none.
        Some(refusal) if refusal.code().code().starts_with("22") => Error::Invalid(refusal.message().into()),
        _ => Error::Unavailable(format!("{error:#}")),
    }
}
