// One channel's page: why it stutters, what comes in, and the last minute's segments.
/** @import { ChannelPage, Overview, Point } from "./api.js" */
/** @import { Series } from "./chart.js" */
/** @import { Child } from "./dom.js" */
import { alertItem } from "./alerts.js";
import { get } from "./api.js";
import { Chart } from "./chart.js";
import { element, html, patch } from "./dom.js";
import { decimal, duration, unknown, wait, whole } from "./format.js";
import { incidentItem } from "./incidents.js";
import { tile } from "./overview.js";
import { channelState, link, watch } from "./tables.js";

/** @type {(id: string, title: string, format: (n: number) => string, least: number, series: Series[]) => Chart} */
const chart = (id, title, format, least, series) => new Chart({ id, title, format, least, series });

const charts = [
  chart("lateness", "Uplink: lateness", wait, 1000, [
    { label: "late by", tone: "gold", shape: "bar", value: (p) => p.segment && Math.max(p.segment.late_ms, 0) },
  ]),
  chart("segment-waits", "Network: wait", wait, 1000, [
    { label: "listed", tone: "good", shape: "bar", value: (p) => (p.segment?.gap ? undefined : p.segment?.wait_ms) },
    { label: "gap", tone: "bad", shape: "bar", value: (p) => (p.segment?.gap ? p.segment.wait_ms : undefined) },
  ]),
  chart("bitrate", "Source, kbit/s", whole, 100, [
    { label: "bitrate", tone: "blue", shape: "area", value: (p) => p.segment?.kbps },
  ]),
];
element("channel-charts").append(...charts.map((c) => c.figure));

/** @type {Record<string, string>} */
const levels = { whole: "Whole", "no-top": "No top rung", "lowest-alone": "Lowest alone" };

/** @param {ChannelPage["health"]} health */
function tiles({ feed, gateway, silent_gateways }) {
  if (!feed)
    return ["Source", "Bitrate", "Ladder", "Median wait", "Gaps"].map((t) =>
      tile(t, unknown, silent_gateways ? "unknown" : "no segment in a minute"),
    );
  return [
    tile("Source", `${feed.width}×${feed.height}`, `${decimal(feed.frame_rate)} frames a second`),
    tile("Bitrate", `${whole(feed.kbps)} kbit/s`, feed.codecs.replace(",", ", ")),
    tile("Ladder", levels[feed.level] ?? feed.level, `at ${gateway}`, feed.level === "whole" ? "" : "gold"),
    tile("Median wait", wait(feed.median_wait_ms ?? undefined), `longest ${wait(feed.longest_wait_ms ?? undefined)}`),
    tile("Gaps", whole(feed.gaps), `of ${whole(feed.segments)} segments in a minute`, feed.gaps ? "bad" : ""),
    ...lowLatencyTiles(feed),
    ...onDemandTiles(feed),
  ];
}

/** @param {NonNullable<ChannelPage["health"]["feed"]>} feed */
function lowLatencyTiles({ low_latency, segments }) {
  if (!low_latency) return [];
  const tone = low_latency.delays.length > 0 ? "gold" : "";
  return [tile("Low latency", whole(low_latency.segments_in_parts), `of ${whole(segments)} segments in parts`, tone)];
}

/** @param {NonNullable<ChannelPage["health"]["feed"]>} feed */
function onDemandTiles({ on_demand }) {
  if (!on_demand) return [];
  const { resting } = on_demand;
  return [tile("On demand", `${whole(resting.length)} resting`, resting.join(", ") || "every rung is wanted")];
}

/** @param {ChannelPage} page */
function verdict({ alerts, channel, health }) {
  const items = alerts.map(alertItem);
  const say = (/** @type {string} */ tone, /** @type {string} */ text) =>
    items.push(html("li", { class: tone }, html("b", {}, text)));
  if (items.length === 0 && !channel.live) say("dim", channel.unknown ? "Its state is unknown." : "It is off air.");
  else if (items.length === 0 && health.feed) say("good", "Its video comes in on time, and is listed on time.");
  for (const cause of health.feed?.low_latency?.delays ?? []) say("dim", `Low latency: ${cause}.`);
  if (health.silent_gateways) say("dim", `What ${health.silent_gateways.join(", ")} saw of it is unknown.`);
  return items;
}

const dropUnits = { video: "Pictures", audio: "Frames of sound", data: "Messages", rendition: "Segments" };

/** @param {ChannelPage["health"]} health */
function drops({ frames: f, dropped }) {
  const items = dropped.map((d) =>
    html(
      "li",
      {},
      html(
        "span",
        { class: "dim" },
        `${dropUnits[d.what]}: ${whole(d.count)}, the last ${duration(d.age_ms / 1000)} ago, at ${d.gateway}`,
      ),
      html("p", {}, d.cause),
    ),
  );
  if (!f) return items;
  const pictures = `${whole(f.video_out)} of ${whole(f.video_in)} pictures`;
  const sound = `${whole(f.audio_out)} of ${whole(f.audio_in)} frames of sound`;
  return [...items, html("li", { class: "dim" }, `${pictures} and ${sound} are in segments so far.`)];
}

/** @param {import("./api.js").Restream} r */
function restreamItem(r) {
  const where = r.gateway ? `, from ${r.gateway}` : "";
  return html(
    "li",
    {},
    html("span", { class: "dim" }, `${r.id} to ${r.server}${where}`),
    html("p", {}, r.detail ? `${r.state}: ${r.detail}` : r.state),
  );
}

const picture = /** @type {HTMLImageElement} */ (element("channel-picture"));
let fetchingPicture = false;

/**
 * Staff see a private channel only when they ask to watch it.
 * @param {ChannelPage["channel"]} channel
 */
async function showPicture(channel) {
  const wanted = channel.live && !channel.private ? channel.name : "";
  if (picture.dataset.channel !== wanted) picture.hidden = true;
  picture.dataset.channel = wanted;
  if (!wanted || fetchingPicture) return;
  fetchingPicture = true;
  const jpeg = await get(`channels/${encodeURIComponent(wanted)}/thumbnail`).catch(() => null);
  fetchingPicture = false;
  if (picture.dataset.channel !== wanted) return;
  if (jpeg) picture.src = `data:image/jpeg;base64,${jpeg}`;
  picture.hidden = !jpeg;
}

/** @type {(name: string, page: ChannelPage | null, o: Overview) => void} */
export function showChannel(name, page, o) {
  element("channel-name").textContent = name;
  element("channel-body").hidden = !page;
  const absent = o.trouble ? "Unknown, since the ledger does not answer." : "There is no such channel.";
  if (!page) return patch(element("channel-facts"), [html("span", { class: "dim" }, absent)]);
  const { channel, health } = page;
  showPicture(channel);
  /** @type {Child[]} */
  const facts = [
    channelState(channel, o),
    html("span", {}, "Account ", link("accounts", "name", channel.account)),
    watch(channel, o),
  ];
  patch(
    element("channel-facts"),
    facts.map((fact) => html("span", {}, fact)),
  );
  patch(element("channel-alerts"), verdict(page));
  patch(element("channel-tiles"), tiles(health));
  /** @type {Point[]} */
  const points = (health.feed?.recent ?? []).map((segment) => ({ age: segment.age_ms / 1000, segment }));
  for (const c of charts) c.show({ points: points.filter((p) => p.age <= 60), span: 60, step: 2 });
  const troubles = health.troubles.map((t) =>
    html(
      "li",
      {},
      html("span", { class: "dim" }, `${duration(t.age_ms / 1000)} ago, ${whole(t.count)}×, at ${t.gateway}`),
      html("p", {}, t.cause),
    ),
  );
  const none = () => html("li", { class: "dim" }, health.silent_gateways ? "None at the gateways that answer" : "None");
  patch(element("channel-troubles"), troubles.length > 0 ? troubles : [none()]);
  element("channel-restreams-card").hidden = !health.restreams;
  patch(element("channel-restreams"), (health.restreams ?? []).map(restreamItem));
  patch(element("channel-drops"), health.dropped.length > 0 ? drops(health) : [none(), ...drops(health)]);
  patch(element("channel-incidents"), health.incidents.length > 0 ? health.incidents.map(incidentItem) : [none()]);
}
