// Draws any report as a table. Every text becomes a text node, so nothing that a bank wrote is ever markup.

/** @typedef {{ name: string, kind: "number" | "time" | "text" | "other" }} Column */
/** @typedef {{ columns: Column[], rows: (string | null)[][], is_complete: boolean }} Report */
/** @typedef {Record<string, string | null | undefined>} Row */
/** @typedef {(changes: Record<string, string>) => string} Linker */

/** @type {(tag: string, properties: object, ...children: (string | Node)[]) => HTMLElement} */
export const make = (tag, properties, ...children) => {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
};

/** @type {Record<string, string | undefined>} */
const HEADINGS = {
  uetr: "UETR",
  began_at: "Began (UTC)",
  ended_at: "Ended (UTC)",
  time: "Time (UTC)",
  period: "Five minutes from (UTC)",
  oldest: "Oldest placed (UTC)",
  took_ms: "After (ms)",
  expired_percent: "Expired (%)",
  median_ms: "Median (ms)",
  p99_ms: "p99 (ms)",
  slowest_ms: "Slowest (ms)",
  waited_seconds: "Has waited (s)",
  end_to_end_id: "End-to-end id",
};

/** @type {Record<string, string | undefined>} */
export const STATUSES = {
  settled: "good",
  held: "warn",
  queued: "warn",
  rejected: "bad",
  expired: "bad",
  refused: "bad",
  cancelled: "faint",
  unknown: "faint",
};

/** These are names, though they are numbers. */
const UNGROUPED = /account$/;
/** The columns that come from sealed details begin with this one. */
const FIRST_OPENED = "message_type";

/** @param {string} name */
const heading = (name) => HEADINGS[name] ?? name.charAt(0).toUpperCase() + name.slice(1).replaceAll("_", " ");

/**
 * Separates thousands in the text itself, so that no digit is rounded.
 * @param {string} number
 */
export const grouped = (number) =>
  number.replace(/\d+/, (whole) => BigInt(whole).toLocaleString("en")).replace("-", "−");

/**
 * Shortens a time as PostgreSQL prints it in UTC to milliseconds.
 * @param {string} time
 */
export const moment = (time) =>
  time.replace("+00", "").replace(/\.(\d+)/, (_, digits) => `.${digits.padEnd(3, "0").slice(0, 3)}`);

/** @type {(column: Column, value: string, link: Linker) => string | Node} */
function cell({ name, kind }, value, link) {
  if (name === "uetr")
    return make("a", { href: link({ tab: "payments", text: value }) }, make("code", {}, value));
  if (["bank", "payer", "payee"].includes(name))
    return make("a", { href: link({ bank: value, text: "" }) }, value);
  if (name === "status") return make("span", { className: `tag ${STATUSES[value] ?? "faint"}` }, value);
  if (name.startsWith("expired") && Number(value) > 0) return make("b", { className: "bad" }, grouped(value));
  if (kind === "number") return UNGROUPED.test(name) ? value : grouped(value);
  return kind === "time" ? moment(value) : make("bdi", { title: value }, value);
}

/**
 * What a step's sealed details say, as a row of its own.
 * @type {(columns: Column[], row: Row, width: number) => HTMLElement[]}
 */
function opened(columns, row, width) {
  const given = columns.filter(({ name }) => name !== "document" && row[name]);
  const facts = given.map(({ name }) =>
    make("div", {}, make("dt", {}, heading(name)), make("dd", {}, make("bdi", {}, row[name] ?? ""))),
  );
  const whole = row.document
    ? [
        make(
          "details",
          { open: !row.message_type },
          make("summary", {}, "As the sender sealed it"),
          make("pre", {}, row.document),
        ),
      ]
    : [];
  if (facts.length + whole.length === 0) return [];
  return [
    make("tr", { className: "opened" }, make("td", { colSpan: width }, make("dl", {}, ...facts), ...whole)),
  ];
}

/**
 * Only the export has the columns that are `hidden`.
 * @type {(report: Report, hidden: string[], link: Linker) => HTMLElement}
 */
export function table({ columns, rows }, hidden, link) {
  const names = columns.map(({ name }) => name);
  const split = names.includes("document") ? names.indexOf(FIRST_OPENED) : names.length;
  const shown = columns.slice(0, split).filter(({ name }) => !hidden.includes(name));
  /** @param {Column} column */
  const style = ({ kind }) => ({ className: kind === "number" ? "number" : "" });
  const body = rows.flatMap((values) => {
    const row = Object.fromEntries(names.map((name, nth) => [name, values[nth]]));
    const cells = shown.map((column) => {
      const value = row[column.name];
      return make("td", style(column), value ? cell(column, value, link) : "");
    });
    return [make("tr", {}, ...cells), ...opened(columns.slice(split), row, shown.length)];
  });
  const head = make("tr", {}, ...shown.map((column) => make("th", style(column), heading(column.name))));
  return make("table", {}, make("thead", {}, head), make("tbody", {}, ...body));
}
