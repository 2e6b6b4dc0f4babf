//! `report.html`: one page, with no scripts and nothing to fetch.

use std::ops::Range;

use super::summary::Summary;
use super::waits::{Tick, Waits};
use crate::clock::SECOND;

const WIDTH: f64 = 1000.0;
const LEFT: f64 = 60.0;
const RIGHT: f64 = 985.0;
const PLOT_HEIGHT: f64 = 220.0;
/// Rows of labels above a plot, and about how wide a letter of one is.
const LABEL_ROWS: usize = 3;
const LABEL_HEIGHT: f64 = 15.0;
const LETTER: f64 = 6.5;
const TOP: f64 = 8.0 + LABEL_ROWS as f64 * LABEL_HEIGHT;
const POINTS: i64 = 300;

/// A name, a colour, and which figure of each tick.
type Series = (&'static str, &'static str, fn(&Tick) -> f64);

pub fn render(summary: &Summary, waits: &Waits) -> String {
    let step_us = round_up((waits.length_us / POINTS).max(SECOND / 5) as f64) as i64;
    let ticks = waits.timeline(step_us);
    let seconds = ticks[0].at_us as f64 / 1e6..(ticks[ticks.len() - 1].at_us + step_us) as f64 / 1e6;
    let chart = Chart { summary, ticks: &ticks, seconds, step: step_us as f64 / 1e6 };
    let rates: [Series; 2] =
        [("offered", "c", |at| at.offered_per_s), ("settled", "a", |at| at.settled_per_s)];
    let spans: [Series; 3] =
        [("max", "c", |at| at.waits.max), ("p99", "b", |at| at.waits.p99), ("p50", "a", |at| at.waits.p50)];
    let class = if summary.passed && summary.unmet_changes.is_empty() { "good" } else { "bad" };
    let parts = [
        format!("<h1>Epochal lab: <span class={class}>{}</span></h1>", summary.verdict()),
        format!("<p class=note>{}</p>", escape(&scope(summary))),
        summary.remarks().iter().map(|remark| format!("<p class=bad>{}</p>", escape(remark))).collect(),
        figures(summary),
        chart.draw("Transfers a second", &rates, false),
        chart.draw("Wait in ms, by when the transfer was due", &spans, true),
        tables(summary),
    ];
    let head =
        "<meta charset=utf-8><meta name=viewport content='width=device-width'><title>Epochal lab</title>";
    let style = include_str!("report.css");
    format!(
        "<!doctype html>\n<html lang=en>{head}\n<style>\n{style}</style>\n{}\n</html>\n",
        parts.join("\n")
    )
}

fn scope(summary: &Summary) -> String {
    let (checked, validators) = (&summary.checked, &summary.conditions["validators"]);
    let [transfers, reads] = [checked.transfers, checked.reads].map(|count| number(count as f64));
    let (whole, partial) = (checked.whole_logs, checked.partial_logs.len());
    format!(
        "{validators} validators. {transfers} transfers and {reads} reads were held against a serial replay, and \
         {whole} whole logs and {partial} partial ones against each other. Clients in one process share the check \
         of each certificate; each checks its own receipts."
    )
}

fn figures(summary: &Summary) -> String {
    let figures = [
        ("p99 of the worst 10 s", summary.worst_window_p99_ms, "ms"),
        ("Settled", summary.settled_per_s, "a second"),
        ("Transfers", summary.transfers_per_signature, "a signature"),
        ("Longest gap in receipts", summary.longest_gap_ms, "ms"),
        ("Validator CPU a transfer", summary.cpu_us_per_transfer_per_validator, "µs"),
        ("p50", summary.p50_ms, "ms"),
        ("p99", summary.p99_ms, "ms"),
        ("Longest wait", summary.max_ms, "ms"),
        ("Memory, largest validator", summary.max_rss_mib, "MiB"),
        ("Of that CPU, the cosigner", summary.cosigner.cpu_us_per_transfer, "µs"),
        ("Memory, largest cosigner", summary.cosigner.max_rss_mib, "MiB"),
    ];
    let changes = summary.leader_changes.as_ref();
    let measured = [
        ("Lag of the index", summary.index_lag_ms, "ms"),
        ("Lag of the archive", summary.archive_lag_ms, "ms"),
        ("The leader changed", changes.map(|it| it.total as f64), "times"),
        ("Of those, by a timeout", changes.map(|it| it.timed_out as f64), "times"),
    ];
    let measured = measured.into_iter().filter_map(|(name, value, unit)| Some((name, value?, unit)));
    let tile = |(name, value, unit)| format!("<div><dt>{name}<dd>{} {unit}</div>", number(value));
    format!("<dl>{}</dl>", figures.into_iter().chain(measured).map(tile).collect::<String>())
}

fn tables(summary: &Summary) -> String {
    let at = |ms: i64| format!("{:.2} s", ms as f64 / 1e3);
    let handovers = summary.handovers.iter().map(|it| {
        let (epoch, pause) = (it.epoch.to_string(), format!("{} ms", number(it.pause_ms)));
        [
            epoch,
            at(it.roll_call_at_ms),
            at(it.closed_at_ms),
            it.joined.to_string(),
            it.left.to_string(),
            pause,
        ]
    });
    let joins = summary.joins.iter().map(|join| {
        let megabytes = join.bytes as f64 / 1e6;
        [join.validator.into(), megabytes, join.seconds, megabytes / join.seconds, join.ready_seconds]
            .map(number)
    });
    let events = summary.events.iter().map(|mark| {
        let validators: Vec<_> = mark.validators.iter().map(u32::to_string).collect();
        [at(mark.at_ms), mark.action.clone(), validators.join(" ")]
    });
    let conditions = summary.conditions.as_object().into_iter().flatten();
    let conditions = conditions
        .filter(|(_, value)| !value.is_null() && value.as_array().is_none_or(|list| !list.is_empty()))
        .map(|(name, value)| [name.replace('_', " "), value.to_string().replace(['"', '[', ']'], "")]);
    [
        table("Handovers", ["To epoch", "Roll call", "Close", "Joined", "Left", "Pause"], handovers),
        table(
            "Newcomers' copies",
            ["Validator", "MB", "Seconds", "MB a second", "Seconds until ready"],
            joins,
        ),
        table("Events", ["At", "Action", "Validators"], events),
        table("Conditions", ["Name", "Value"], conditions),
    ]
    .join("\n")
}

fn table<const N: usize>(title: &str, header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let rows: String =
        rows.map(|row| format!("<tr><td>{}\n", row.map(|cell| escape(&cell)).join("<td>"))).collect();
    if rows.is_empty() {
        rows
    } else {
        format!("<h2>{title}</h2><table><tr><th>{}\n{rows}</table>", header.join("<th>"))
    }
}

struct Chart<'a> {
    summary: &'a Summary,
    ticks: &'a [Tick],
    seconds: Range<f64>,
    step: f64,
}

impl Chart<'_> {
    fn x(&self, seconds: f64) -> f64 {
        let Range { start, end } = self.seconds;
        LEFT + (RIGHT - LEFT) * ((seconds - start) / (end - start)).clamp(0.0, 1.0)
    }

    fn draw(&self, title: &str, series: &[Series], logarithmic: bool) -> String {
        let values = series.iter().flat_map(|(_, _, value)| self.ticks.iter().map(value));
        let rules = rules(values.filter(|value| value.is_finite()), logarithmic);
        let scale = |value: f64| if logarithmic { value.log10() } else { value };
        let (low, high) = (scale(rules[0]), scale(rules[rules.len() - 1]));
        let y = |value| TOP + PLOT_HEIGHT * (1.0 - ((scale(value) - low) / (high - low)).clamp(0.0, 1.0));

        let mut svg = self.backdrop();
        for &rule in &rules {
            let (y, label, x) = (y(rule), number(rule), LEFT - 8.0);
            svg += &format!("<path class=grid d='M{LEFT} {y:.1}H{RIGHT}'/>");
            svg += &format!("<text x={x} y={y:.1} dy=4 text-anchor=end>{label}</text>\n");
        }
        for (_, class, value) in series {
            let point = |tick: &Tick| {
                format!("{:.1} {:.1}", self.x(tick.at_us as f64 / 1e6 + self.step / 2.0), y(value(tick)))
            };
            let points: Vec<_> = self.ticks.iter().filter(|tick| !value(tick).is_nan()).map(point).collect();
            svg += &format!("<polyline class='series {class}' points='{}'/>\n", points.join(" "));
        }
        let key: String = series
            .iter()
            .map(|(name, class, _)| format!("<span class='key {class}'>━ {name}</span>"))
            .collect();
        let height = TOP + PLOT_HEIGHT + 25.0;
        format!(
            "<h2>{title}{key}</h2><svg viewBox='0 0 {WIDTH} {height}' role=img aria-label='{title}'>{svg}</svg>"
        )
    }

    /// The time axis, the warm-up, the handovers and the events.
    fn backdrop(&self) -> String {
        let band = |class: &str, from: f64, to: f64| {
            let (x, width) = (self.x(from), (self.x(to) - self.x(from)).max(2.0));
            format!("<rect class={class} x={x:.1} y={TOP} width={width:.1} height='{PLOT_HEIGHT}'/>\n")
        };
        let (mut svg, mut labels) = (band("warm-up", self.seconds.start, 0.0), Vec::new());
        let every = round_up(self.seconds.end / 12.0).max(1.0);
        for second in (0..).map(|nth| f64::from(nth) * every).take_while(|&second| second <= self.seconds.end)
        {
            let (x, y) = (self.x(second), TOP + PLOT_HEIGHT + 18.0);
            svg += &format!("<text x={x:.1} y={y} text-anchor=middle>{second} s</text>");
        }
        for handover in &self.summary.handovers {
            let closed = handover.closed_at_ms as f64 / 1e3;
            svg += &band("handover", handover.roll_call_at_ms as f64 / 1e3, closed);
            labels.push((self.x(closed), "epoch-name", format!("epoch {}", handover.epoch)));
        }
        for mark in &self.summary.events {
            let x = self.x(mark.at_ms as f64 / 1e3);
            svg += &format!("<path class=event d='M{x:.1} {TOP}v{PLOT_HEIGHT}'/>\n");
            let whom = match mark.validators[..] {
                [] => String::new(),
                [validator] => format!(" {validator}"),
                ref many => format!(" ×{}", many.len()),
            };
            labels.push((x, "event-name", format!("{}{whom}", mark.action)));
        }

        // Each label takes the lowest row that is free. One that finds none is still in the tables.
        labels.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut free_from = [0.0; LABEL_ROWS];
        for (x, class, text) in labels {
            let width = LETTER * (text.len() + 1) as f64;
            let x = x.min(WIDTH - width);
            if let Some(row) = free_from.iter().position(|&free| free <= x) {
                free_from[row] = x + width;
                svg += &format!(
                    "<text class={class} x={x:.1} y={}>{text}</text>",
                    TOP - 6.0 - LABEL_HEIGHT * row as f64
                );
            }
        }
        svg
    }
}

/// The values at which to rule a plot: at least two, enclosing all the others.
fn rules(values: impl Iterator<Item = f64> + Clone, logarithmic: bool) -> Vec<f64> {
    let highest = values.clone().fold(5.0, f64::max);
    if logarithmic {
        let lowest = values.fold(highest / 2.0, f64::min).max(1.0);
        (lowest.log10().floor() as i32..=highest.log10().ceil() as i32)
            .map(|power| 10f64.powi(power))
            .collect()
    } else {
        let every = round_up(highest / 5.0);
        (0..=(highest / every).ceil() as u32).map(|nth| f64::from(nth) * every).collect()
    }
}

/// Rounds up to 1, 2 or 5 times a power of ten.
fn round_up(value: f64) -> f64 {
    let power = 10f64.powf(value.log10().floor());
    [1.0, 2.0, 5.0]
        .into_iter()
        .map(|digit| digit * power)
        .find(|&round| round >= value)
        .unwrap_or(10.0 * power)
}

fn number(value: f64) -> String {
    match value {
        _ if value.is_nan() => "–".into(),
        _ if value.is_infinite() => "∞".into(),
        ..100.0 => ((value * 10.0).round() / 10.0).to_string(),
        ..999.5 => format!("{value:.0}"),
        _ => format!("{},{:03}", number((value.round() / 1000.0).floor()), value.round() % 1000.0),
    }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
