// Shows /status once a second. Names and addresses come from other members, so they are only ever text.

import { plot } from "./plot.js";
import { runbook } from "./runbook.js";

const PLOTTED_SECONDS = 300, PAST_EPOCHS = 20, LISTED_SEATS = 100;
// A seat with a smaller share would be all edge in the stake bar, so such seats share a slice.
const THINNEST_SLICE = 0.005;
// Even an idle network commits several times a second, and this leaves room for the skew of clocks.
const HALTED_SECONDS = 6;
// The colour of each activity, in the order of the stake bar.
const TONES = { voting: "good", waiting: "warn", silent: "bad" };

const $ = (id) => document.getElementById(id);
const whole = (number) => Math.round(number).toLocaleString("en");
const percent = (share) => `${(100 * share).toFixed(1)}%`;
const weigh = (seats) => seats.reduce((sum, seat) => sum + seat.stake, 0);
const heaviestFirst = (seats) => seats.toSorted((a, b) => b.stake - a.stake);
const isVoting = (seat) => seat.activity === "voting";
const words = (name) => name.replaceAll("_", " ");
const utc = (micros) => `${new Date(Number(micros) / 1000).toISOString().slice(0, 19).replace("T", " ")} UTC`;

// Seconds, in the two largest units.
function duration(seconds) {
  const [days, hours, minutes] = [seconds / 86400, (seconds / 3600) % 24, (seconds / 60) % 60].map(Math.floor);
  if (days) return `${days} d ${hours} h`;
  if (hours) return `${hours} h ${minutes} min`;
  return `${minutes ? `${minutes} min ` : ""}${Math.floor(seconds % 60)} s`;
}

function list(names) {
  return names.slice(0, 8).join(", ") + (names.length > 8 ? ` and ${names.length - 8} more` : "");
}

function make(name, className, ...children) {
  const node = Object.assign(document.createElement(name), { className });
  node.append(...children);
  return node;
}

const tag = (tone, text) => make("span", `tag ${tone}`, text);
const cell = (...children) => make("td", "", ...children);
const figure = (text) => make("td", "number", text);
// A cell that a phone leaves out.
const extra = (node) => (node.classList.add("extra"), node);
const note = (text) => make("p", "faint", text);

async function get(path, { revive, token } = {}) {
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(8000) });
  const text = await response.text();
  if (!response.ok) throw new Error(text || "There is no such thing.", { cause: response.status });
  return JSON.parse(text, revive);
}

// Every whole second up to now. The node leaves out those in which nothing committed.
function secondsOf({ pulse, now }) {
  const beats = new Map(pulse.map((beat) => [beat.at, beat])), seconds = [];
  let last = pulse[0];
  if (!last) return [];
  last = pulse.findLast((beat) => beat.at < now - PLOTTED_SECONDS) ?? last;
  for (let at = Math.max(last.at + 1, now - PLOTTED_SECONDS); at < now; at++) {
    last = beats.get(at) ?? { epoch: last.epoch, transfers: 0 };
    seconds.push(last);
  }
  return seconds;
}

function showFlow(overview) {
  const seconds = secondsOf(overview), recent = seconds.slice(-5);
  const slowest = Math.max(0, ...seconds.slice(-10).map((second) => second.p99_ms ?? 0));
  $("rate").textContent = whole(recent.reduce((sum, second) => sum + second.transfers / recent.length, 0));
  $("wait").textContent = slowest ? `${whole(slowest)} ms` : "–";
  plot($("rate-plot"), seconds, { first: "transfers" });
  plot($("wait-plot"), seconds, { first: "p50_ms", second: "p99_ms" });
}

function showNode({ status, now }, nameOf) {
  $("node").textContent = status.member === null ? `node ${status.node_key.slice(0, 8)}` : nameOf(status.member);
  const runs = (key) => (member) => member.node_key === key || member.observers.includes(key);
  const rivals = status.rivals.map((key) => status.members.find(runs(key))?.name ?? key.slice(0, 8));
  const trouble = status.trouble ?? (rivals.length ? `Nodes that follow a rival history: ${rivals.join(", ")}.` : "");
  Object.assign($("trouble"), { textContent: trouble, hidden: !trouble });
  $("health").textContent = `${status.role}, ${status.ready ? "ready" : "not ready"}`;
  $("health").className = `tag ${status.ready ? "good" : "warn"}`;
  $("network").textContent = `network ${status.network.slice(0, 12)} · version ${status.software}`;
  $("position").textContent = whole(status.position);
  $("history").textContent = status.history_gap
    ? `filling in history from ${whole(status.history_gap.start)}`
    : `requests waiting here: ${whole(status.held_requests)}`;
  $("epoch").textContent = `now epoch ${whole(status.epoch)}, view ${whole(status.view)}`;
  $("next-epoch").textContent = nextEpoch(status, now);
}

function nextEpoch({ governance, roll_call }, now) {
  if (!governance) return "–";
  if (roll_call) return "roll call";
  const seconds = governance.next_roll_call / 1e6 - now;
  return seconds > 0 ? `in ${duration(seconds)}` : "due";
}

// The age of the last commit is by the ledger's time, so that a restart in the middle of an outage does not hide it.
function showHalt({ status, now, margin }, nameOf) {
  const age = now - status.time / 1e6, isCatchingUp = ["copying", "replaying"].includes(status.role);
  $("halt").hidden = isCatchingUp || status.serving || age < HALTED_SECONDS;
  $("halt-title").textContent = status.time ? `No commit for ${duration(age)}` : "No commit since this node started";
  const silent = heaviestFirst(status.committee.filter((seat) => seat.activity === "silent"));
  const names = silent.map((seat) => nameOf(seat.member) + (seat.connected ? "" : " (not connected)"));
  $("halt-cause").textContent = silent.length
    ? `This node hears nothing from ${percent(weigh(silent) / margin.total)} of the stake: ${list(names)}.`
    : "This node hears from every member. Check its clock, its disk and its log.";
}

function showMotions({ status, now }) {
  const rows = (status.governance?.motions ?? []).flatMap(({ number, summary, approved_by, needed, expires }) => {
    const left = duration(Math.max(0, expires / 1e6 - now));
    const state = make("div", "faint", `${approved_by.length} of ${needed} approvals; lapses in ${left}`);
    return [make("div", "", make("b", "", `Motion ${number}: `), summary), ...progress(state, approved_by.length, needed)];
  });
  $("motions").replaceChildren(...(rows.length ? rows : [note("None.")]));
}

function showMargin({ status, margin }) {
  let spare = margin.voting - margin.quorum;
  if (spare >= 0 && !status.serving) {
    Object.assign($("margin"), { textContent: "Unknown", className: "warn" });
    return ($("margin-note").textContent = "this node has no recent commit");
  }
  // A validator that is rebuilding votes, but is no margin.
  const sound = status.committee.filter((seat) => isVoting(seat) && seat.whole);
  if (spare >= 0) spare = weigh(sound) - margin.quorum;
  if (spare < 0 && margin.voting >= margin.quorum) {
    Object.assign($("margin"), { textContent: "None", className: "warn" });
    return ($("margin-note").textContent = "while validators are rebuilding their history");
  }
  const stakes = sound.map((seat) => seat.stake);
  let left = spare;
  const losses = stakes.sort((a, b) => b - a).filter((stake) => (left -= stake) >= 0).length;
  $("margin").textContent = spare < 0 ? "No quorum" : percent(spare / margin.total);
  $("margin").className = spare < 0 ? "bad" : losses ? "good" : "warn";
  // Those that are timing out will vote as soon as enough others come back.
  const missing = margin.quorum - weigh(status.committee.filter((seat) => seat.activity !== "silent"));
  $("margin-note").textContent =
    missing > 0 ? `${percent(missing / margin.total)} of the stake must come back`
    : spare < 0 ? "enough stake is up, but views time out"
    : losses ? `of the stake; any ${losses} more can fail`
    : "of the stake; one more failure may stop it";
}

function notesOn(id, member, status) {
  const [change, stake] = typeof member?.asked === "string" ? [member.asked] : Object.entries(member?.asked ?? {}).flat();
  const wire = status.builds[id]?.wire ?? status.wire;
  return [
    id === status.leader && tag("", "leader"),
    wire !== status.wire && tag("warn", wire < status.wire ? "older wire version" : "newer wire version"),
    change && tag("warn", change === "leave" ? "leaving" : `asks for ${whole(stake)}`),
    status.roll_call?.answered.includes(id) && tag("good", "answered"),
    member?.absences > 0 && tag("warn", `missed ${member.absences} roll call${member.absences > 1 ? "s" : ""}`),
    member?.withdrew && tag("warn", "withdrew awaited stake"),
    member?.being_removed && tag("bad", "being removed"),
    member?.frozen.debits && tag("bad", "debits frozen"),
    member?.frozen.credits && tag("bad", "credits frozen"),
    member?.accused && tag("warn", "accused"),
    member?.evicted && tag("bad", "evicted"),
  ].filter(Boolean);
}

function activityOf(seat) {
  if (isVoting(seat)) return seat.whole ? tag("good", "voting") : tag("warn", "rebuilding");
  if (seat.activity === "waiting") return tag("warn", "timing out");
  return tag("bad", seat.connected ? "not voting" : "not connected");
}

function lastVoted({ voted_ms_ago }) {
  return voted_ms_ago === null ? "not seen" : `${duration(voted_ms_ago / 1000)} ago`;
}

function showStake({ status, margin }, nameOf) {
  const isThin = (seat) => seat.stake < THINNEST_SLICE * margin.total;
  const slices = Object.entries(TONES).flatMap(([activity, tone]) => {
    const seats = heaviestFirst(status.committee.filter((seat) => seat.activity === activity));
    const groups = [...seats.filter((seat) => !isThin(seat)).map((seat) => [seat]), seats.filter(isThin)];
    return groups.filter((group) => group.length).map((group) => {
      const slice = Object.assign(make("i", tone), { title: list(group.map((seat) => nameOf(seat.member))) });
      slice.style.flexGrow = weigh(group);
      return slice;
    });
  });
  $("stake").replaceChildren(...slices, make("span", "", "quorum"));
}

// Seats that need attention come first.
function showCommittee({ status, margin }, members, nameOf) {
  const seats = heaviestFirst(status.committee), wanted = $("member").value.trim().toLowerCase();
  $("committee-note").textContent =
    `${seats.filter(isVoting).length} of ${seats.length} voting, with ${percent(margin.voting / margin.total)} of the stake`;
  const isSound = (seat) => Number(isVoting(seat) && seat.whole);
  const found = seats.filter((seat) => `${nameOf(seat.member)} ${seat.address}`.toLowerCase().includes(wanted));
  const listed = found.toSorted((a, b) => isSound(a) - isSound(b)).slice(0, LISTED_SEATS), unlisted = found.length - listed.length;
  $("unlisted").textContent =
    unlisted ? `${whole(unlisted)} more are not listed.` : found.length ? "" : "No seat has that name or address.";
  $("find-member").hidden = seats.length <= LISTED_SEATS && !wanted;
  const notes = (seat) => notesOn(seat.member, members.get(seat.member), status);
  $("committee").replaceChildren(...listed.map((seat) => make("tr", "",
    cell(nameOf(seat.member), make("div", "narrow", ...notes(seat))),
    cell(activityOf(seat)),
    figure(lastVoted(seat)),
    make("td", "faint extra", status.builds[seat.member]?.software ?? "–"),
    make("td", "faint extra", seat.address),
    extra(figure(whole(seat.stake))),
    extra(figure(percent(seat.stake / margin.total))),
    extra(cell(...notes(seat))),
  )));
}

function progress(label, value, max) {
  return [make("div", "", label), Object.assign(make("progress", ""), { value, max })];
}

function showRollCall({ status, margin }, nameOf) {
  const call = status.roll_call;
  if (!call) return $("roll-call").replaceChildren(note("None is open."));
  const closing = weigh(status.committee.filter((seat) => call.said_close.includes(seat.member)));
  const awaited = call.called.filter((id) => !call.answered.includes(id)).map(nameOf);
  $("roll-call").replaceChildren(
    ...progress(`${call.answered.length} of ${call.called.length} have answered`, call.answered.length, call.called.length),
    ...progress(`${percent(closing / margin.total)} of the stake has said close`, closing, margin.quorum),
    note(awaited.length ? `Waiting for ${list(awaited)}.` : "All have answered."),
  );
}

function copying({ done_bytes, total_bytes, seconds_left }) {
  const [done, total] = [done_bytes, total_bytes].map((bytes) => whole(bytes / 2 ** 20));
  const left = seconds_left === null ? "" : `, ${whole(seconds_left)} s to go`;
  return progress(`This node is copying the state: ${done} of ${total} MiB${left}`, done_bytes, total_bytes);
}

function showNewcomers({ status, links }) {
  const joins = status.members.filter((member) => member.asked?.join).map((member) => {
    const [step, text] =
      status.roll_call?.answered.includes(member.id) ? [3, "answered; takes its seat at the close"]
      : member.id === status.member ? [2, `this node, ${status.role}`]
      : links.includes(member.node_key) ? [2, "connected; answers once it holds the state"]
      : [1, "asked for a seat; not connected"];
    return { label: `${member.name}: ${text}`, step };
  });
  const steps = joins.toSorted((a, b) => a.step - b.step).flatMap(({ label, step }) => progress(label, step, 4));
  if (status.copy && !status.copy.finished) steps.unshift(...copying(status.copy));
  $("newcomers").replaceChildren(...(steps.length ? steps : [note("Nobody has asked for a seat.")]));
}

const checkpoints = new Map();

async function showEpochs({ status }, nameOf) {
  // Newest first, and one more than is shown, to tell what changed.
  const epochs = Array.from({ length: Math.min(status.epoch, PAST_EPOCHS + 1) }, (_, i) => status.epoch - 1 - i);
  for (const epoch of epochs.toReversed()) {
    if (checkpoints.has(epoch)) continue;
    const page = await get(`checkpoints/${epoch}`).catch(() => []);
    for (const checkpoint of page) checkpoints.set(checkpoint.statement.epoch, checkpoint);
  }
  const rows = epochs.slice(0, PAST_EPOCHS).filter((epoch) => checkpoints.has(epoch)).map((epoch) => {
    const { statement, next, digest } = checkpoints.get(epoch), before = checkpoints.get(epoch - 1)?.next ?? next;
    const change = (tone, verb, ids) =>
      ids.length ? [tag(tone, `${ids.length > 2 ? ids.length : ids.map(nameOf).join(", ")} ${verb}`)] : [];
    return make("tr", "",
      cell(epoch ? whole(epoch) : "genesis"),
      make("td", "faint", utc(statement.time)),
      extra(figure(whole(statement.position))),
      extra(figure(whole(next.length))),
      cell(
        ...change("good", "joined", next.filter((id) => !before.includes(id))),
        ...change("warn", "left", before.filter((id) => !next.includes(id))),
      ),
      extra(cell(Object.assign(make("code", "", digest.slice(0, 16)), { title: digest }))),
    );
  });
  $("epochs").replaceChildren(...rows);
}

// A nested answer as rows of name and value.
function facts(value, name = "") {
  if (value === null || typeof value !== "object") {
    const text = name === "time" ? utc(value) : String(value);
    return [make("dt", "", words(name)), Object.assign(make("dd", "", text), { title: text })];
  }
  const within = (key) => (Array.isArray(value) || ["outcome", "sender", "frozen"].includes(name) ? `${name} ${key}` : key);
  return Object.entries(value).flatMap(([key, inner]) => facts(inner, within(key)));
}

// A look-up lives in the address, such as #receipts/client:0/5, so that it can be passed on.
const form = $("lookup");

async function lookUp() {
  const [kind, ...parts] = location.hash.slice(1).split("/");
  if (![...form.kind.options].some((option) => option.value === kind)) return;
  [form.kind.value, form.what.value] = [kind, parts.join(" ")];
  // Amounts have 64 bits, which a JavaScript number would round.
  const exactly = (_, value, context) => (typeof value === "number" ? context?.source ?? value : value);
  try {
    const path = [kind, ...parts.map(encodeURIComponent)].join("/");
    $("found").replaceChildren(...facts(await get(path, { revive: exactly, token: form.token.value.trim() })));
  } catch (error) {
    // The token stays in its field, and is stored nowhere.
    if (error.cause === 401) form.token.hidden = false;
    $("found").replaceChildren(make("p", "bad", error.message));
  }
}

form.kind.onchange = () => (form.what.placeholder = form.kind.selectedOptions[0].dataset.hint);
form.onsubmit = (event) => {
  event.preventDefault();
  history.replaceState(null, "", `#${[form.kind.value, ...form.what.value.trim().split(/[\s#/]+/)].join("/")}`);
  lookUp();
};
onhashchange = lookUp;
lookUp();

async function refresh() {
  const overview = await get("status").catch(() => null);
  document.body.classList.toggle("stale", !overview);
  if (!overview) return Object.assign($("health"), { textContent: "no answer from the node", className: "tag bad" });
  const { committee, quorum } = overview.status;
  overview.margin = { quorum, total: weigh(committee), voting: weigh(committee.filter(isVoting)) };
  const members = new Map(overview.status.members.map((member) => [member.id, member]));
  const nameOf = (id) => members.get(id)?.name ?? `member ${id}`;
  showNode(overview, nameOf);
  showHalt(overview, nameOf);
  showMotions(overview);
  showFlow(overview);
  showMargin(overview);
  showStake(overview, nameOf);
  showCommittee(overview, members, nameOf);
  $("member").oninput = () => showCommittee(overview, members, nameOf);
  showRollCall(overview, nameOf);
  showNewcomers(overview);
  await showEpochs(overview, nameOf);
}

// On a phone the steps would push the committee off the screen.
$("runbook").open = matchMedia("(min-width: 601px)").matches;
runbook("A lost quorum").then((steps) => $("runbook-steps").replaceChildren(...steps));

for (;;) {
  await refresh();
  await new Promise((resume) => setTimeout(resume, 1000));
}
