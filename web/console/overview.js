// The totals and the charts.
/** @import { Overview } from "./api.js" */
import { Chart } from "./chart.js";
import { element, html, patch } from "./dom.js";
import { brief, decimal, unknown, wait, whole } from "./format.js";

const charts = [
  new Chart({
    id: "waits",
    title: "Wait, last byte to decision",
    format: wait,
    least: 100,
    series: [
      { label: "p50", tone: "good", shape: "line", value: (p) => p.wait_ms?.p50 },
      { label: "p99", tone: "blue", shape: "line", value: (p) => p.wait_ms?.p99 },
      { label: "p99.9", tone: "gold", shape: "line", value: (p) => p.wait_ms?.p999 },
    ],
  }),
  new Chart({
    id: "gaps",
    title: "Gaps and refusals",
    format: whole,
    least: 4,
    series: [
      { label: "gaps", tone: "bad", shape: "bar", value: (p) => p.gaps },
      { label: "partial", tone: "gold", shape: "bar", value: (p) => p.partial },
      { label: "refused", tone: "dim", shape: "bar", value: (p) => p.refused },
      { label: "in playlists", tone: "violet", shape: "line", value: (p) => p.gaps_in_playlists ?? undefined },
    ],
  }),
  new Chart({
    id: "segments",
    title: "Segments a second",
    format: decimal,
    least: 1,
    series: [{ label: "decided", tone: "blue", shape: "area", value: (p) => p.segments_per_second }],
  }),
];
element("charts").append(...charts.map((chart) => chart.figure));

/** @type {(label: string, value: string, note: string, tone?: string) => Element} */
export const tile = (label, value, note, tone = "") =>
  html(
    "div",
    { class: "card" },
    html("h2", { class: "note" }, label),
    html("b", { class: `figure ${tone}` }, value),
    html("p", { class: "note" }, note),
  );

/**
 * @param {Overview} o
 * @param {number} span
 */
export function showOverview(o, span) {
  const { totals, rows, troubled, last_minute: minute } = o;
  const up = (/** @type {string} */ table) => `${rows[table] - troubled[table]} of ${rows[table]}`;
  const read = o.age_seconds !== null;
  /** @type {(known: unknown, label: string, ...rest: [string, string, string?]) => Element} */
  const ifKnown = (known, label, ...rest) => (known ? tile(label, ...rest) : tile(label, unknown, "unknown"));
  const some = o.reporting < rows.gateways ? `, at ${o.reporting} of ${rows.gateways} gateways` : "";
  const reached = o.ledgers_reached > rows.ledger - troubled.ledger ? ` serving, ${o.ledgers_reached} reached` : "";
  const silent = totals.unknown_channels ? `, ${whole(totals.unknown_channels)} unknown` : "";
  const owes = totals.owed ? `owes ${whole(totals.owed)}, ${whole(totals.unapproved)} to approve` : "owes nothing";
  patch(element("tiles"), [
    ifKnown(
      !o.trouble,
      "Live channels",
      whole(totals.live_channels),
      `${whole(troubled.channels)} of all ${whole(rows.channels)} in trouble${silent}`,
    ),
    ifKnown(o.reporting, "Wait p99.9, last minute", wait(minute.wait_ms?.p999), `median ${wait(minute.wait_ms?.p50)}`),
    ifKnown(
      o.reporting,
      "Gaps, last minute",
      whole(minute.gaps),
      `${whole(minute.partial)} partial, ${whole(minute.listed)} whole${some}`,
      minute.gaps ? "bad" : "",
    ),
    ifKnown(
      o.reporting,
      "Workers connected",
      whole(totals.connected_workers),
      `of ${whole(totals.active_workers)} bonded`,
      totals.connected_workers ? (totals.connected_workers < totals.active_workers ? "gold" : "") : "bad",
    ),
    ifKnown(
      !o.trouble,
      "Accounts low",
      whole(troubled.accounts),
      "dry, or dry within a day",
      troubled.accounts ? "gold" : "",
    ),
    ifKnown(
      !o.trouble,
      "Network's fund",
      brief(totals.fund_balance),
      `${owes}; has ${whole(totals.fund_balance)}, and has repaid ${whole(totals.repaid)}`,
      totals.owed > totals.unapproved ? "gold" : "",
    ),
    tile(
      "Gateways up",
      read ? up("gateways") : unknown,
      `ledger nodes ${up("ledger")}${reached}`,
      troubled.gateways ? "bad" : "",
    ),
  ]);
  for (const chart of charts) chart.show({ points: o.points, span, step: o.step_seconds });
}
