// Signs in, asks the follower for the chosen tab's reports, and shows them. What is chosen stands in the address, after the "#".

import { grouped, make, moment, STATUSES, table } from "./tables.js";

/** @import { Report } from "./tables.js" */
/** @typedef {{ report: string, title: string, note: string, hidden?: string[] }} Section */
/**
 * @typedef {{ position: number, as_of: string | null, business_date: string | null, lag_seconds: number | null,
 *   is_behind: boolean, gaps: string | null, trouble: string | null }} Tables
 */

const REFRESH_MILLISECONDS = 5000;
const FIELDS = ["from", "to", "bank", "status", "text"];
const UETR = /^([0-9a-f]-?){32}$/i;

/** @type {Section} */
const STEPS = {
  report: "steps",
  title: "Its steps",
  note: "All that the log has under this UETR, oldest first, in the ledger's time.",
};

/** @type {Record<string, { title: string, sections: Section[] }>} */
const TABS = {
  levels: {
    title: "Service levels",
    sections: [
      {
        report: "service-levels",
        title: "How each bank answers",
        note: "The holds that were offered to each bank, and its time to accept or reject them. The worst comes first.",
      },
      {
        report: "unanswered",
        title: "Unanswered now",
        note: "The open holds, by the bank that has to answer.",
      },
      {
        report: "periods",
        title: "Through the day",
        note: "The same for each five minutes. Choose a bank to see only its own.",
      },
      {
        report: "failures",
        title: "Why payments failed",
        note: "A capital code is a bank's. Any other reason is the ledger's.",
      },
    ],
  },
  payments: {
    title: "Payments",
    sections: [
      {
        report: "payments",
        title: "Payments",
        note: "The newest come first. A UETR or an id is looked for in all days. Choose a UETR to see its steps.",
        hidden: [
          "business_date",
          "ended_at",
          "payer_account",
          "payee_account",
          "original",
          "message_type",
          "end_to_end_id",
          "transaction_id",
          "debtor_account",
          "creditor_account",
          "remittance",
        ],
      },
    ],
  },
  positions: {
    title: "Positions",
    sections: [
      {
        report: "positions",
        title: "Net positions",
        note: "What settled in each business day, over all of a bank's accounts.",
      },
      {
        report: "balances",
        title: "Settlement accounts",
        note: "Booked balances, which include open holds. A day that has not ended shows the latest.",
      },
      { report: "days", title: "Business days", note: "A day's figures are final once it has ended." },
    ],
  },
  flows: {
    title: "Flows",
    sections: [
      {
        report: "flows",
        title: "Flows between banks",
        note: "What settled in the chosen days, largest first.",
      },
    ],
  },
  billing: {
    title: "Billing",
    sections: [
      {
        report: "billing",
        title: "Counts to bill from",
        note: "Ordered counts every outcome. Sent and received count what went through, and internal is the part of both that stayed within the bank.",
      },
    ],
  },
};

/** Only the answers to the last choice are shown. */
let turns = 0;
let timer = 0;

/** @param {string} id */
const part = (id) => /** @type {HTMLInputElement} */ (document.getElementById(id));
const chosen = () => new URLSearchParams(location.hash.slice(1));
/** @param {unknown} error */
const cause = (error) => (error instanceof Error ? error.message : String(error));

/** @type {(changes: Record<string, string>) => string} */
const link = (changes) =>
  `#${new URLSearchParams(Object.entries({ ...Object.fromEntries(chosen()), ...changes }).filter(([, value]) => value))}`;

class Refused extends Error {}

/** @type {(path: string) => Promise<Response>} */
async function ask(path) {
  const token = sessionStorage.getItem("token") ?? "";
  if (!/^[!-~]+$/.test(token)) throw new Refused();
  const response = await fetch(path, { headers: { authorization: `Bearer ${token}` } }).catch(() => {
    throw new Error("the follower does not answer");
  });
  if (response.status === 401) throw new Refused();
  if (!response.ok) throw new Error((await response.json()).message);
  return response;
}

/** @type {(id: string, text: string) => void} */
function say(id, text) {
  part(id).textContent = text;
  part(id).hidden = !text;
}

/**
 * Leaves an element alone if it is unchanged, so that a refresh takes no selection or place away.
 * @type {(old: Element, fresh: Element) => void}
 */
function update(old, fresh) {
  const signature = fresh.outerHTML;
  if (signatures.get(old) === signature) return;
  const { scrollTop, scrollLeft } = old.querySelector(".scroll") ?? old;
  signatures.set(fresh, signature);
  old.replaceWith(fresh);
  fresh.querySelector(".scroll")?.scrollTo(scrollLeft, scrollTop);
}
/** @type {WeakMap<Element, string>} */
const signatures = new WeakMap();

/** @type {(report: string) => string} */
const query = (report) =>
  `reports/${report}?${new URLSearchParams(FIELDS.map((name) => [name, chosen().get(name) ?? ""]))}`;

/** @param {string} report */
async function download(report) {
  try {
    const href = URL.createObjectURL(await (await ask(query(`${report}.csv`))).blob());
    make("a", { href, download: `${report}.csv` }).click();
    URL.revokeObjectURL(href);
  } catch (error) {
    say("trouble", `The export failed: ${cause(error)}.`);
  }
}

/** @type {(section: Section, extent: string, ...content: Node[]) => HTMLElement} */
function card({ report, title, note }, extent, ...content) {
  const button = make("button", { type: "button", onclick: () => download(report) }, "Export CSV");
  const head = make("h2", {}, title, make("span", {}, extent), button);
  return make(
    "section",
    { id: report, className: "card wide" },
    head,
    make("p", { className: "faint" }, note),
    ...content,
  );
}

/** @type {(section: Section) => Promise<HTMLElement>} */
async function read(section) {
  try {
    /** @type {Report} */
    const report = await (await ask(query(section.report))).json();
    const count = report.rows.length;
    if (count === 0) return card(section, "none");
    const extent = report.is_complete ? String(count) : `the first ${count}; the export has all`;
    return card(
      section,
      extent,
      make("div", { className: "scroll" }, table(report, section.hidden ?? [], link)),
    );
  } catch (error) {
    return card(section, "", make("p", { className: "bad" }, `This cannot be shown: ${cause(error)}.`));
  }
}

/**
 * Each choice is a value, and perhaps a name to show beside it.
 * @type {(id: string, choices: string[][]) => void}
 */
function offer(id, choices) {
  const [values, names] = [
    choices.map(([value]) => value),
    new Map(choices.map((it) => [it[0], it.join(" · ")])),
  ];
  const current = chosen().get(id) ?? "";
  const all = [...new Set(["", ...values, current])];
  if (part(id).children.length !== all.length || !all.includes(part(id).value)) {
    part(id).replaceChildren(...all.map((value) => new Option(names.get(value) ?? (value || "all"), value)));
  }
  part(id).value = current;
}

/** @type {(status: { viewer: string, sees_details: boolean, tables: Tables }) => void} */
function showStatus({ viewer, sees_details, tables }) {
  const asOf = tables.as_of ? `as of ${moment(tables.as_of).slice(0, 19)} UTC` : "nothing is written yet";
  part("as-of").textContent = `${viewer} · ${asOf} · position ${grouped(String(tables.position))}`;
  part("text").placeholder = sees_details
    ? "UETR, id, account, amount, name or IBAN"
    : "UETR, id, account or amount";
  const behind =
    tables.lag_seconds === null
      ? "The tables are empty"
      : `The tables are ${grouped(String(tables.lag_seconds))} s behind`;
  say(
    "trouble",
    tables.is_behind || tables.trouble ? `${behind}${tables.trouble ? `: ${tables.trouble}` : ""}.` : "",
  );
  say(
    "gaps",
    tables.gaps
      ? `The tables lack the positions ${tables.gaps}, so the figures of those days are incomplete.`
      : "",
  );
  if (!chosen().has("from") && document.activeElement !== part("from"))
    part("from").value = chosen().get("to") ?? tables.business_date ?? "";
}

/** @param {boolean} isNewChoice */
async function refresh(isNewChoice) {
  const [turn, text, tab] = [++turns, chosen().get("text") ?? "", chosen().get("tab") ?? ""];
  const name = Object.hasOwn(TABS, tab) ? tab : "levels";
  const isSearch = name === "payments" && text !== "";
  const sections = [...TABS[name].sections, ...(isSearch && UETR.test(text) ? [STEPS] : [])];
  clearTimeout(timer);
  if (isNewChoice) {
    for (const field of ["from", "to", "text"]) part(field).value = chosen().get(field) ?? "";
    offer(
      "status",
      Object.keys(STATUSES).map((status) => [status]),
    );
    part("status-label").hidden = name !== "payments";
    const tabs = Object.entries(TABS).map(([tab, { title }]) =>
      make("a", { href: link({ tab, text: "" }), ariaCurrent: tab === name ? "page" : null }, title),
    );
    part("tabs").replaceChildren(...tabs);
    part("reports").replaceChildren(...sections.map((section) => card(section, "reading…")));
  }
  try {
    const [status, banks] = await Promise.all(
      ["status", "reports/banks"].map(async (path) => (await ask(path)).json()),
    );
    if (turn !== turns) return;
    showStatus(status);
    offer("bank", banks.rows);
    part("controls").hidden = part("reports").hidden = false;
    part("reports").classList.remove("stale");
    // Each reading of payments is logged, and may be long, so only a viewer begins one.
    for (const section of isNewChoice || name !== "payments" ? sections : []) {
      const fresh = await read(section);
      if (turn !== turns) return;
      update(part("reports").children[sections.indexOf(section)], fresh);
    }
  } catch (error) {
    if (error instanceof Refused) {
      sessionStorage.removeItem("token");
      say("trouble", "The follower does not know that token.");
      return open();
    }
    say("trouble", `These figures are not up to date: ${cause(error)}.`);
    part("reports").classList.add("stale");
    timer = window.setTimeout(() => refresh(isNewChoice), REFRESH_MILLISECONDS);
    return;
  }
  // A tab that is not shown gets no frame, and so asks nothing.
  timer = window.setTimeout(
    () => requestAnimationFrame(() => turn === turns && refresh(false)),
    REFRESH_MILLISECONDS,
  );
}

function open() {
  const isSignedIn = sessionStorage.getItem("token") !== null;
  part("sign-in").hidden = isSignedIn;
  part("search").hidden = !isSignedIn;
  if (isSignedIn) {
    refresh(true);
    return;
  }
  part("controls").hidden = part("reports").hidden = part("gaps").hidden = true;
  part("token").focus();
}

/** @param {Record<string, string>} changes */
function choose(changes) {
  history.pushState(null, "", link(changes));
  refresh(true);
}

part("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", part("token").value.trim());
  part("token").value = "";
  open();
};
part("sign-out").onclick = () => {
  sessionStorage.removeItem("token");
  location.reload();
};
part("search").onsubmit = (event) => {
  event.preventDefault();
  choose({ tab: "payments", text: part("text").value.trim() });
};
part("filter").onchange = (event) => {
  const { id, value } = /** @type {HTMLInputElement} */ (event.target);
  choose({ [id]: value });
};
addEventListener("hashchange", open);
open();
