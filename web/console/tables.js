// What each table shows. The server searches, sorts and pages them, by the keys given here.
/** @import { Overview, Row } from "./api.js" */
/** @import { Child } from "./dom.js" */
import { post } from "./api.js";
import { html } from "./dom.js";
import { decimal, duration, unknown, wait, whole } from "./format.js";

/**
 * @typedef {{title: string, sort?: string, numeric?: boolean, optional?: boolean, cell: (row: Row, o: Overview) => Child}} Column
 * @typedef {{title: string, search: string, optional?: boolean, columns: Column[]}} Table
 */

/** @type {(tone: string, text: string) => Element} */
const pill = (tone, text) => html("span", { class: `pill ${tone}` }, text);

/** A long name wraps, so that it cannot push the state off the screen. @type {(to: Record<string, string>, text: string) => Element} */
const anchor = (to, text) => html("a", { class: "name", title: text, href: `#${new URLSearchParams(to)}` }, text);

/** Leads to a table's rows that have this name in that column. @type {(table: string, column: string, name: string, text?: string) => Element} */
export const link = (table, column, name, text = name) => anchor({ table, q: `"${name}"`, in: column }, text);

/** @type {(n: number, tone?: string) => Element} */
const count = (n, tone = "") => html("span", { class: n ? tone : "dim" }, whole(n));

/** @type {(title: string, key: string, tone?: string) => Column} */
const number = (title, key, tone) => ({ title, sort: key, numeric: true, cell: (r) => count(r[key], tone) });

/** @type {(title: string) => Column} */
const name = (title) => ({ title, sort: "name", cell: (r) => html("b", { class: "name", title: r.name }, r.name) });

/** @type {(key: string) => Element} */
const shortKey = (key) => html("code", { title: key }, key.slice(0, 16));

/** @param {Row} r */
function nodeState(r) {
  if (r.problem) return pill(r.problem === "unknown" ? "dim" : "bad", r.problem);
  if (r.short) return pill("gold", `up (short of ${r.short.join(", ")})`);
  if (r.avoided && !("leads" in r)) return pill("gold", `up (avoided: ${r.avoided})`);
  return r.disk_low ? pill("gold", "disk nearly full") : pill("good", "up");
}

/** @param {number} bytes */
const size = (bytes) => (bytes < 2 ** 30 ? `${whole(bytes / 2 ** 20)} MiB` : `${decimal(bytes / 2 ** 30)} GiB`);

/** @type {Column} */
const health = { title: "State", cell: nodeState };

/** It is left out of a page on which no node names one. @type {Column} */
const zone = { title: "Zone", optional: true, cell: (r) => [r.region, r.zone].filter(Boolean).join("/") };

/** It is left out of a page that has only cell 0. @type {Column} */
const cellNumber = { title: "Cell", optional: true, cell: (r) => (r.cell ? String(r.cell) : "") };

/** @type {Column} */
const operator = { title: "Operator", sort: "operator", cell: (r) => link("operators", "name", r.operator) };

/** Of a channel or a recording. It is empty while no gateway serves. @type {(name: string, o: Overview) => string} */
export function watchURL(name, o) {
  if (!/^https?:\/\//i.test(o.watch)) return "";
  return `${o.watch.replace(/\/$/, "")}/watch/${encodeURIComponent(name)}#key=${o.network}`;
}

/** @type {Column["cell"]} */
export function watch(r, o) {
  const href = watchURL(r.name, o);
  if (!href) return "";
  if (r.private) return html("a", { href, "data-private": r.name }, "Watch private ↗");
  return html("a", { href, target: "_blank", rel: "noreferrer" }, "Watch ↗");
}

const middleButton = 1;

// A refresh reuses links for other rows, so none has a listener of its own.
for (const event of /** @type {const} */ (["click", "auxclick"])) {
  addEventListener(event, (click) => {
    const { target, button } = click;
    if (!(target instanceof HTMLAnchorElement && target.dataset.private) || button > middleButton) return;
    click.preventDefault();
    watchWithToken(new URL(target.href), target.dataset.private, target.dataset.token ?? "token");
  });
}

/**
 * The tab opens before the token has come, since a browser lets only a click open one.
 * @param {URL} page
 * @param {string} channel
 * @param {string} kind the call that makes the token
 */
async function watchWithToken(page, channel, kind) {
  const tab = open();
  if (!tab) return;
  tab.opener = null;
  try {
    page.searchParams.set("token", await post(`channels/${encodeURIComponent(channel)}/${kind}`));
    tab.location.href = page.href;
  } catch (error) {
    tab.document.body.textContent = /** @type {Error} */ (error).message;
  }
}

/** @type {Column["cell"]} */
export function channelState(r, o) {
  if (o.trouble) return pill("dim", "unknown");
  if (r.suspended) return pill("gold", "suspended");
  if (r.unknown) return pill("dim", "unknown");
  if (r.live && o.state === "down") return pill("bad", "interrupted");
  if (r.condition) return pill(r.condition === "had gaps" ? "gold" : "bad", r.condition);
  return r.live ? pill("good", "live") : pill("dim", "off air");
}

/**
 * Shows a column's figure only where someone could give it.
 * @type {(known: (row: Row, o: Overview) => unknown, column: Column) => Column}
 */
const only = (known, column) => ({
  ...column,
  cell: (r, o) => (known(r, o) ? column.cell(r, o) : html("span", { class: "dim", title: "Unknown" }, unknown)),
});

/** @type {(column: Column) => Column} */
const fromGateways = (column) => only((_, o) => o.reporting, column);

/** @param {Row} r */
function trouble(r) {
  if (!r.trouble) return "";
  const ago = `${duration(r.trouble.age_ms / 1000)} ago`;
  return html("span", { class: "dim", title: r.trouble.cause }, `${r.trouble.kind}, ${ago}`);
}

/** @type {Column["cell"]} */
function lasts(r, o) {
  if (r.suspended && !o.trouble) return pill("gold", "suspended");
  // Without the ledger a balance is old, and without a gateway nothing is spent.
  if (o.trouble || (!o.reporting && !r.dry)) return pill("dim", "unknown");
  if (r.unfunded) return pill("dim", "not funded");
  if (r.dry) return pill("bad", "run dry");
  if (r.lasts_seconds === null && r.unmeasured_channels) return pill("dim", "unknown");
  if (r.lasts_seconds === null) return html("span", { class: "dim" }, "not spending");
  const seconds = Number(r.lasts_seconds);
  const text = `${r.unmeasured_channels ? "under " : ""}${duration(seconds)}`;
  return pill(seconds < 3600 ? "bad" : seconds < 86_400 ? "gold" : "good", text);
}

/** @type {Column} */
const cost = only((r, o) => o.reporting && !o.trouble && (r.cost_per_hour || !r.unmeasured_channels), {
  ...number("Cost an hour", "cost_per_hour"),
  cell: (r) => (r.unmeasured_channels ? `over ${whole(r.cost_per_hour)}` : count(r.cost_per_hour)),
});

/** @type {Column["cell"]} */
function standing(r, o) {
  if (r.standing === "banned")
    return link("convictions", "worker", r.key, `banned${r.bond_held ? ", bond held" : ""}: see why`);
  if (r.standing !== "active") return pill("dim", r.standing);
  if (!o.reporting) return pill("dim", "bonded");
  if (r.gateways && r.idle_cause) return pill("gold", r.idle_cause);
  return r.gateways ? pill("good", "connected") : pill("gold", "not connected");
}

/** @param {Row} r */
function outcome(r) {
  if (r.state === "held") return pill("gold", `held, ${duration(r.seconds_left)} left`);
  return pill(r.state === "overturned" ? "good" : "bad", r.state);
}

/** @type {(groups: number[], first: string) => string} */
function leads(groups, first) {
  const playlists = groups.filter((group) => group > 0);
  const parts = [groups.includes(0) && first, playlists.length > 0 && `playlists ${playlists.join(", ")}`];
  return parts.filter(Boolean).join("; ") || "–";
}

/** @param {Row} r */
function release(r) {
  const text = (r.release || "unknown") + (r.connected ? "" : ", not connected");
  return r.mismatch ? pill("bad", `${text}, ${r.mismatch}`) : text;
}

/** @type {Column[]} */
const gatewayFigures = [
  number("Workers", "workers"),
  { title: "Referees", numeric: true, cell: (r) => count(r.referees) },
  { ...number("Held", "held_bytes"), cell: (r) => `${decimal(r.held_bytes / 2 ** 20)} MiB` },
  { ...number("Segments/s", "rate"), cell: (r) => decimal(r.last_minute.segments_per_second) },
  { title: "Wait p50", numeric: true, cell: (r) => wait(r.last_minute.wait_ms?.p50) },
  { ...number("p99.9", "p999"), cell: (r) => wait(r.last_minute.wait_ms?.p999) },
  { ...number("Gaps", "gaps"), cell: (r) => count(r.last_minute.gaps, "bad") },
];

/** @type {Column[]} */
const recorderFigures = [
  number("Channels", "channels"),
  { ...number("Behind", "behind_seconds"), cell: (r) => duration(r.behind_seconds) },
  { ...number("On its disk", "spooled_bytes"), cell: (r) => size(r.spooled_bytes) },
];

/** @type {Record<string, Table>} */
export const tables = {
  channels: {
    title: "Channels",
    search: "channel, account, state or watch URL",
    columns: [
      { ...name("Channel"), cell: (r) => anchor({ channel: r.name }, r.name) },
      { title: "State", sort: "live", cell: channelState },
      { title: "Account", sort: "account", cell: (r) => link("accounts", "name", r.account) },
      cellNumber,
      number("Next position", "next_position"),
      number("In playlist", "listed"),
      number("Gaps", "gaps", "bad"),
      { ...number("Viewers", "viewers"), cell: (r) => (r.live ? count(r.viewers) : "") },
      { title: "Last trouble", cell: trouble },
      { title: "Player", numeric: true, cell: watch },
    ],
  },
  accounts: {
    title: "Balances",
    search: "account or state",
    columns: [
      { ...name("Account"), cell: (r) => link("channels", "account", r.name) },
      { title: "Lasts", sort: "lasts_seconds", cell: lasts },
      only((_, o) => !o.trouble, number("Live channels", "live_channels")),
      cost,
      {
        ...number("Rate cap", "rate_cap"),
        cell: (r) => (r.priced_out ? pill("bad", `${whole(r.rate_cap)}, below all workers`) : count(r.rate_cap)),
      },
      number("Deposit", "deposit"),
      only((r) => r.standby !== null, number("Standby", "standby")),
      number("Reserve", "reserve"),
      number("Escrow", "escrow"),
      number("Paid", "paid"),
      number("Repaid", "repaid"),
      number("Owed", "owed", "gold"),
      { title: "New channels", cell: (r) => (r.on_demand_default ? "on demand" : "all rungs") },
    ],
  },
  operators: {
    title: "Operators",
    search: "operator",
    columns: [
      { ...name("Operator"), cell: (r) => link("workers", "operator", r.name) },
      number("Workers", "active"),
      fromGateways(number("Connected", "connected")),
      number("On probation", "on_probation", "gold"),
      number("Retired", "retired"),
      number("Banned", "banned", "bad"),
      number("Bonded", "bonded"),
      number("Held", "held", "gold"),
      number("Won", "won"),
      number("Balance", "balance"),
      { title: "Withdrawals", numeric: true, cell: (r) => html("button", { "data-withdrawals": r.name }, "Show") },
    ],
  },
  workers: {
    title: "Workers",
    search: "key, operator, standing or engine",
    columns: [
      { title: "Worker", cell: (r) => shortKey(r.key) },
      operator,
      { title: "Standing", sort: "standing", cell: standing },
      fromGateways(number("Gateways", "gateways")),
      {
        ...number("Probation jobs", "probation_jobs"),
        cell: (r) => count(r.probation_jobs, r.standing === "active" ? "gold" : "dim"),
      },
      number("Rate", "rate"),
      number("Bond", "bond"),
      number("Won", "won"),
      { title: "Engine", cell: (r) => (r.engine ? html("code", {}, r.engine) : unknown) },
    ],
  },
  convictions: {
    title: "Convictions",
    search: "key, operator, channel or state",
    columns: [
      { title: "Worker", cell: (r) => shortKey(r.worker) },
      operator,
      { title: "When", sort: "age_seconds", cell: (r) => `${duration(r.age_seconds)} ago` },
      { title: "Job", sort: "channel", cell: (r) => `${r.channel}, ${r.rendition}, segment ${r.position}` },
      { title: "State", sort: "state", cell: outcome },
      number("Held", "held"),
      number("Refunded", "refunded"),
      number("Burnt", "burnt"),
      { title: "Evidence", numeric: true, cell: (r) => html("button", { "data-evidence": r.receipt }, "Show") },
    ],
  },
  gateways: {
    title: "Gateways",
    search: "gateway, URL or state",
    columns: [
      name("Gateway"),
      health,
      cellNumber,
      zone,
      { title: "URL", cell: (r) => r.url },
      ...gatewayFigures.map((column) => only((r) => r.answered, column)),
    ],
  },
  ingest: {
    title: "Ingest",
    search: "process, host or state",
    columns: [
      name("Process"),
      health,
      zone,
      { title: "Host", cell: (r) => r.host },
      only((r) => !r.problem, number("Encoders", "encoders")),
    ],
  },
  referees: {
    title: "Referees",
    search: "referee or state",
    columns: [name("Referee"), health, only((r) => r.problem !== "unknown", number("Gateways", "gateways"))],
  },
  recorders: {
    title: "Recorders",
    search: "recorder, address or state",
    columns: [
      name("Recorder"),
      health,
      zone,
      { title: "Address", cell: (r) => r.address },
      { title: "Store", cell: (r) => (r.store === "folder" ? "a folder, only as safe as its disk" : "S3") },
      ...recorderFigures.map((column) => only((r) => r.problem !== "unknown", column)),
    ],
  },
  cells: {
    title: "Cells",
    search: "number",
    optional: true,
    columns: [
      { title: "Cell", sort: "number", cell: (r) => html("b", {}, String(r.number)) },
      { title: "State", cell: (r) => (r.problem === "emptied" ? pill("dim", r.problem) : nodeState(r)) },
      { title: "Gateways", numeric: true, cell: (r) => `${whole(r.serving_gateways)} of ${whole(r.gateways)}` },
      {
        ...number("Workers", "active_workers"),
        cell: (r) => `${whole(r.connected_workers)} of ${whole(r.active_workers)}`,
      },
      number("Channels", "channels"),
      only((r) => !r.problem, number("Live", "live_channels")),
    ],
  },
  ledger: {
    title: "Ledger",
    search: "node, address or state",
    columns: [
      name("Node"),
      health,
      zone,
      { title: "Address", cell: (r) => r.address },
      {
        title: "Leads",
        cell: (r) => leads(r.leads, r.cell ? "catalog" : "money") + (r.avoided ? ` (avoided: ${r.avoided})` : ""),
      },
      only((r) => r.problem !== "no answer", number("Round", "round")),
      only((r) => r.disk_total_bytes, {
        ...number("Disk free", "disk_free_bytes"),
        cell: (r) => size(r.disk_free_bytes),
      }),
      only((r) => r.archive, {
        title: "Last backup",
        numeric: true,
        cell: (r) => `${duration(r.archive.backup_age_seconds)} ago`,
      }),
    ],
  },
  releases: {
    title: "Releases",
    search: "node, role or release",
    columns: [
      name("Node"),
      { title: "Role", cell: (r) => r.role },
      { title: "Release", sort: "release", cell: release },
      only((r) => r.knows_version, number("Knows version", "knows_version")),
    ],
  },
};
