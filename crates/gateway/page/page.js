// Signs in, asks the gateway, and puts its answers in the page.

import { chart } from "./chart.js";
import { saveAccounts, saveLines, saveRows } from "./export.js";
import { ACCOUNTS, clock, FOUND, LIMITS, limitsOf, make, money, table, useZone, WAITING } from "./tables.js";

/** @import { Flows, Found, Line, Overview, Part, Position, Row, Statement } from "./answers.js" */

const REFRESH_MILLISECONDS = 5000;
const TIMEOUT_MILLISECONDS = 30000;

/** The currency whose flows are drawn. */
let chosen = "";
/** @type {{ overview: Overview, flows: Flows } | undefined} */
let latest;
/** Only the answer to the last search is shown. */
let searches = 0;
/** @type {Row[]} */
let found = [];

/** @param {string} id */
const part = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @param {string} id */
const typed = (id) => /** @type {HTMLInputElement} */ (part(id)).value.trim();

/**
 * Leaves a part alone if it is unchanged, so that a refresh takes no selection or focus away.
 * @type {(id: string, ...children: (string | Node)[]) => void}
 */
const show = (id, ...children) => {
  const fresh = /** @type {Element} */ (part(id).cloneNode());
  fresh.append(...children);
  if (!fresh.isEqualNode(part(id))) part(id).replaceChildren(...fresh.childNodes);
};

class Refused extends Error {}

/** @type {(path: string) => Promise<unknown>} */
const ask = async (path) => {
  const token = sessionStorage.getItem("token") ?? "";
  if (!/^[!-~]+$/.test(token)) throw new Refused();
  const headers = { authorization: `Bearer ${token}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS) }).catch(
    () => {
      throw new Error("the gateway does not answer");
    },
  );
  if (response.status === 401) throw new Refused();
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.message);
  return answer;
};

/** @param {unknown} error */
const cause = (error) => (error instanceof Error ? error.message : String(error));

/** @param {string} trouble */
function warn(trouble) {
  show("trouble", trouble);
  part("trouble").hidden = !trouble;
  part("books").classList.toggle("stale", Boolean(trouble));
}

/** @type {(name: string, value: string, style?: string) => HTMLElement} */
const figure = (name, value, style = "") => make("div", style, make("dt", "", name), make("dd", "", value));

/** @param {Position} position */
function card({ currency, available, held, booked, offered }) {
  const figures = [
    figure("On hold", money(held)),
    figure("Booked", money(booked)),
    figure("Incoming holds", money(offered)),
  ];
  const button = make(
    "button",
    "card",
    make("span", "faint", `${currency} available`),
    make("b", "", money(available)),
    make("dl", "", ...figures),
  );
  button.ariaPressed = String(currency === chosen);
  button.onclick = () => {
    chosen = currency;
    draw();
  };
  return button;
}

/** @param {Part<unknown>} list */
function extent({ count, rows, unknown }) {
  if (count === null) return `unknown: ${unknown ?? ""}`;
  return count > rows.length
    ? `the first ${rows.length} of ${money(String(count))}`
    : String(count || "none");
}

function draw() {
  if (!latest) return;
  const { overview, flows } = latest;
  const { positions, holds, queued, accounts } = overview;
  chosen ||= (positions.find((each) => flows.currencies[each.currency]) ?? positions.at(0))?.currency ?? "";
  show("positions", ...positions.map(card));
  show("holds", ...table(WAITING, holds.rows));
  show("queued", ...table(WAITING, queued.rows));
  show("accounts", ...table(ACCOUNTS, accounts.rows));
  for (const [name, list] of Object.entries({ holds, queued, accounts })) show(`${name}-note`, extent(list));
  const limits = accounts.rows.flatMap(limitsOf);
  show("limits", ...table(LIMITS, limits));
  show(
    "limits-note",
    (accounts.count ?? 0) > accounts.rows.length
      ? `of ${extent(accounts)} accounts`
      : String(limits.length || "none"),
  );

  const day = flows.is_complete ? flows.currencies[chosen] : undefined;
  const count = day
    ? `${money(String(day.payments))} settled since the last cut-off, by the quarter hour`
    : "none since the last cut-off";
  show("flows-title", `Today's flows${chosen && ` in ${chosen}`}`);
  show("flows-note", flows.is_complete ? count : "still counting…");
  part("chart").toggleAttribute("hidden", !day);
  part("totals").hidden = !day;
  if (day) {
    show(
      "totals",
      figure("Received", money(day.received), "received"),
      figure("Sent", money(day.sent), "sent"),
      figure("Net", money(day.net), "net"),
      ...(Number(day.funded) ? [figure("Top-ups less withdrawals", money(day.funded))] : []),
    );
    const times = { since: flows.since, now: Date.now() / 1000, slot: flows.slot_seconds };
    show("chart", ...chart(part("chart").getBoundingClientRect(), day.slots, times));
  }
}

/** @param {boolean} isSignedIn */
function open(isSignedIn) {
  part("sign-in").hidden = isSignedIn;
  part("search").hidden = !isSignedIn;
  part("books").hidden = part("results").hidden = true;
  show("as-of", isSignedIn ? "reading…" : "");
  if (isSignedIn) refresh();
  else part("token").focus();
}

async function refresh() {
  try {
    const answers = await Promise.all([ask("overview"), ask("flows")]);
    const [overview, flows] = /** @type {[Overview, Flows]} */ (answers);
    latest = { overview, flows };
    const proved =
      overview.position === null ? "no accounts" : `proved at position ${money(String(overview.position))}`;
    const [{ name, bic, signed_off }, { date, cutoff, zone, offset }] = [overview.bank, flows.day];
    useZone(zone, offset);
    show(
      "bank",
      [name ?? "Treasury", bic].filter(Boolean).join(" · "),
      ...(signed_off ? [" ", make("span", "tag bad", "signed off")] : []),
    );
    const day = `business day ${date}, until ${cutoff}`;
    show("as-of", `${overview.caller} · ${clock(new Date().toISOString())} ${zone} · ${day} · ${proved}`);
    const [account, asked] = ["account", "day"].map((id) => /** @type {HTMLInputElement} */ (part(id)));
    if (account && asked && !asked.max)
      [account.value, asked.value] = [overview.accounts.rows[0]?.account ?? "", date];
    asked?.setAttribute("max", date);
    part("books").hidden = false;
    warn("");
    draw();
  } catch (error) {
    if (error instanceof Refused) {
      sessionStorage.removeItem("token");
      warn("The gateway does not know that token.");
      return open(false);
    }
    warn(`These figures are not up to date: ${cause(error)}.`);
  }
  // A tab that is not shown gets no frame, and so asks nothing.
  setTimeout(
    () => requestAnimationFrame(refresh),
    latest?.flows.is_complete === false ? 500 : REFRESH_MILLISECONDS,
  );
}

async function search() {
  const [text, turn] = [typed("text"), ++searches];
  part("results").hidden = !text;
  found = [];
  show("found");
  show("found-note", "searching…");
  if (!text) return;
  try {
    const { rows, is_complete } = /** @type {Found} */ (await ask(`search?${new URLSearchParams({ text })}`));
    if (turn !== searches) return;
    found = rows;
    show("found", ...table(FOUND, rows));
    show(
      "found-note",
      `${rows.length || "nothing"}${is_complete ? "" : " among the latest. A UETR or an id finds older ones"}`,
    );
  } catch (error) {
    if (turn === searches) show("found-note", `the search failed: ${cause(error)}`);
  }
}

/** Saves every page of a day that has ended, or the present day so far. */
async function saveStatement() {
  const [account, day] = [typed("account"), typed("day")];
  const isToday = day === latest?.flows.day.date;
  const since = new Date(1000 * (latest?.flows.since ?? 0)).toISOString();
  /** @type {Line[][]} */
  const pages = [];
  try {
    for (let count = 1; pages.length < count;) {
      show("statement-note", `reading page ${pages.length + 1}…`);
      const query = new URLSearchParams(isToday ? { since } : { day, page: String(pages.length + 1) });
      const path = `../v1/accounts/${encodeURIComponent(account)}/statement?${query}`;
      const page = /** @type {Statement} */ (await ask(path));
      pages.push(page.lines);
      count = page.day?.pages ?? 1;
    }
    saveLines(`${account}-${day}${isToday ? "-so-far" : ""}`, pages.flat());
    show("statement-note", `${money(String(pages.flat().length))} lines`);
  } catch (error) {
    show("statement-note", `not saved: ${cause(error)}`);
  }
}

/**
 * A file of a list that is cut short says so in its name.
 * @type {(name: string, list: Part<unknown>) => string}
 */
const fileName = (name, { count, rows }) =>
  (count ?? 0) > rows.length ? `${name}-first-${rows.length}-of-${count}` : name;

part("statement").onsubmit = (event) => {
  event.preventDefault();
  saveStatement();
};
part("save-found").onclick = () => saveRows("found", found);
part("save-accounts").onclick = () =>
  latest && saveAccounts(fileName("accounts", latest.overview.accounts), latest.overview.accounts.rows);
for (const name of /** @type {const} */ (["holds", "queued"])) {
  part(`save-${name}`).onclick = () =>
    latest && saveRows(fileName(name, latest.overview[name]), latest.overview[name].rows);
}
part("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", typed("token"));
  /** @type {HTMLFormElement} */ (part("sign-in")).reset();
  open(true);
};
part("sign-out").onclick = () => {
  sessionStorage.removeItem("token");
  location.reload();
};
part("search").onsubmit = (event) => {
  event.preventDefault();
  search();
};
part("text").oninput = () => typed("text") || search();
addEventListener("resize", draw);
open(sessionStorage.getItem("token") !== null);
