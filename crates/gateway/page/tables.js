// Builds the page's tables. Every text becomes a text node, so nothing that a sender wrote is ever markup.

/** @import { Account, Row } from "./answers.js" */
/** @typedef {string | Node} Content */
/**
 * A heading, the class of its cells, and their content.
 * @template T
 * @typedef {[string, string, (row: T) => Content | Content[]]} Column
 */

/** @type {(tag: string, className: string, ...children: Content[]) => HTMLElement} */
export const make = (tag, className, ...children) => {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
};

/**
 * Separates thousands in the text itself, so that no digit is rounded.
 * @param {string} amount
 */
export const money = (amount) =>
  amount.replace(/\d+/, (whole) => BigInt(whole).toLocaleString("en")).replace("-", "−");

/** Every time is shown on the clocks of the scheme's zone. */
let zone = { timeZone: "UTC", shift: 0 };

/**
 * The browser's own rules serve if they know the name and agree with the ledger's. Otherwise the present offset does.
 * @type {(name: string, offset: number) => void}
 */
export function useZone(name, offset) {
  const [now, format] = [Date.now(), /** @type {const} */ ({ timeStyle: "medium" })];
  zone = { timeZone: "UTC", shift: 1000 * offset };
  try {
    const named = new Date(now).toLocaleString("en-GB", { ...format, timeZone: name });
    if (named === inZone(now, format)) zone = { timeZone: name, shift: 0 };
  } catch {
    // The name is only a label.
  }
}

/** @type {(milliseconds: number, format: Intl.DateTimeFormatOptions) => string} */
export const inZone = (milliseconds, format) =>
  new Date(milliseconds + zone.shift).toLocaleString("en-GB", { ...format, timeZone: zone.timeZone });

/** @param {string | null} time */
export function clock(time) {
  if (time === null) return "";
  const [day, today] = [Date.parse(time), Date.now()].map((it) => inZone(it, { dateStyle: "medium" }));
  return inZone(Date.parse(time), { dateStyle: day === today ? undefined : "medium", timeStyle: "medium" });
}

/**
 * @template T
 * @param {Column<T>[]} columns
 * @param {T[]} rows
 */
export function table(columns, rows) {
  if (rows.length === 0) return [];
  const head = columns.map(([heading, style]) => make("th", style, heading));
  const cells = rows.map((row) => columns.map(([, style, show]) => make("td", style, ...[show(row)].flat())));
  return [
    make("thead", "", make("tr", "", ...head)),
    make("tbody", "", ...cells.map((each) => make("tr", "", ...each))),
  ];
}

/** @type {Record<string, [string, string] | undefined>} */
const STEPS = {
  hold: ["held", "warn"],
  accept: ["settled", "good"],
  transfer: ["settled", "good"],
  net_credit: ["netted", "good"],
  net_debit: ["netted", "good"],
  reject: ["rejected", "bad"],
  expire: ["expired", "bad"],
  return: ["returned", "warn"],
};

/** @param {Row} row */
function step({ kind, reason }) {
  const [word, style] = STEPS[kind] ?? [kind, "faint"];
  return make("span", `tag ${style}`, reason ? `${word} ${reason}` : word);
}

/** @param {Row} row */
function counterparty({ is_incoming, bic, other }) {
  if (other === null) return "";
  return [
    make("span", "faint", is_incoming ? "from " : "to "),
    bic ?? other,
    make("span", "faint extra", bic ? ` ${other}` : ""),
  ];
}

/** @type {Column<Row>[]} */
const MOVEMENT = [
  ["Amount", "number", (row) => `${money(row.amount)} ${row.currency}`],
  ["Counterparty", "", counterparty],
  ["Account", "extra", (row) => row.account],
  ["Id", "extra", (row) => row.id],
  ["Reference", "extra", (row) => make("code", "", row.reference ?? "")],
  ["The sender says", "note extra", (row) => Object.assign(make("bdi", "", row.note), { title: row.note })],
];

/** @type {Column<Row>[]} */
export const WAITING = [["Expires", "", (row) => clock(row.expires)], ...MOVEMENT];

/** @type {Column<Row>[]} */
export const FOUND = [["Time", "extra", (row) => clock(row.time)], ["Step", "", step], ...MOVEMENT];

/** @param {Account} account */
function named({ account, frozen }) {
  const stopped = [frozen.debits && "debits", frozen.credits && "credits"].filter(Boolean).join(" and ");
  return stopped ? [account, " ", make("span", "tag bad", `${stopped} frozen`)] : account;
}

/** @type {Column<Account>[]} */
export const ACCOUNTS = [
  ["Account", "", named],
  ["Available", "number", (row) => `${money(row.available)} ${row.currency}`],
  ["On hold", "number", (row) => money(row.held)],
];

/** @typedef {{ account: string, rule: string, use: Content[] }} Limit */

/** @type {(account: Account) => Limit[]} */
export const limitsOf = ({ account, currency, allowances, approval, treasury }) => {
  const limits = allowances.map(({ client, per_payment, per_day, spent }) => {
    const most = per_payment === null ? "any amount" : `up to ${money(per_payment)} ${currency} at a time`;
    const bar = Object.assign(document.createElement("progress"), {
      max: Number(per_day) || 1,
      value: Number(spent),
    });
    const use = per_day === null ? [money(spent)] : [`${money(spent)} of ${money(per_day)}`, bar];
    return { account, rule: `Client ${client} may pay ${most}`, use };
  });
  if (approval) {
    limits.push({
      account,
      rule: `Client ${approval.client} must approve above ${money(approval.above)} ${currency}`,
      use: [],
    });
  }
  if (treasury !== null) limits.push({ account, rule: `Client ${treasury} may sweep any amount`, use: [] });
  return limits;
};

/** @type {Column<Limit>[]} */
export const LIMITS = [
  ["Account", "", (row) => row.account],
  ["Rule", "wraps", (row) => row.rule],
  ["Used today", "number", (row) => row.use],
];
