// The parts of a channel's page that come from its records: its audience, who may watch, its suspensions and its past broadcasts.
/** @import { Row } from "./api.js" */
import { get, post } from "./api.js";
import { element, html, patch } from "./dom.js";
import { date, decimal, duration, unknown, wait, whole } from "./format.js";
import { tile } from "./overview.js";
import { PagedList, remark, rereadMs } from "./paged.js";

const broadcasts = new PagedList("broadcasts");
const form = /** @type {HTMLFormElement} */ (element("moderate"));
const suspend = /** @type {HTMLButtonElement} */ (form.querySelector("[value=suspend]"));
const resume = /** @type {HTMLButtonElement} */ (form.querySelector("[value=resume]"));
const outcome = /** @type {HTMLOutputElement} */ (form.querySelector("output"));
let shown = { channel: "", readAt: -Infinity };

/** @type {Record<string, string>} */
const ends = {
  finished: "its encoder finished",
  stopped: "it was ended, suspended or given a new key",
  replaced: "another connection took over",
  lost: "its video stopped coming",
};

/** @param {Row} b */
function broadcastItem(b) {
  const seconds = (Date.parse(b.ended_at) - Date.parse(b.started_at)) / 1000;
  const f = b.format;
  const facts = [
    b.reason ? `It lasted ${duration(seconds)}, until ${ends[b.reason] ?? b.reason}` : "It is on air",
    f && `${f.width}×${f.height} at ${decimal(f.frame_rate)} frames a second, ${whole(f.kbps)} kbit/s, ${f.codecs}`,
    b.encoder === "backup" && "From the backup encoder",
    b.reconnects > 0 && `Reconnects: ${whole(b.reconnects)}`,
    `Most viewers: ${whole(b.peak_viewers)}`,
  ];
  const runs = b.gaps.map((/** @type {Row} */ gap) => `${whole(gap.segments)} at ${date(gap.time).slice(11)}`);
  return html(
    "li",
    {},
    html("span", { class: "dim" }, `${date(b.started_at)}, broadcast ${b.broadcast}`),
    html("p", {}, `${facts.filter(Boolean).join(". ")}.`),
    runs.length > 0 ? html("p", { class: "bad" }, `Gaps: ${whole(b.gap_segments)} (${runs.join(", ")})`) : "",
  );
}

/** @param {Row} m */
function moderationItem(m) {
  const what = `${date(m.time)}, ${m.action === "suspend" ? "suspended" : "resumed"} by ${m.by || "staff"}`;
  return html("li", {}, html("span", { class: "dim" }, what), html("p", {}, m.reason));
}

/** @param {Row} channel */
function tiles({ viewers, playback: p, allowed_origins: origins, ...channel }) {
  const sample = p ? `in ${whole(p.reports)} reports of our player` : "no report from our player";
  const revoked = `revoked tokens: ${whole(channel.revoked_tokens)}`;
  return [
    tile("Viewers", whole(viewers), "of the live stream"),
    tile("Start-up", wait(p?.start_ms), sample),
    tile("Stalled", p ? `${decimal(p.stalled_percent)}%` : unknown, sample, p?.stalled_percent > 5 ? "gold" : ""),
    tile("Playback", channel.playback_policy === "signed" ? "Private" : "Public", revoked),
    tile("Allowed sites", origins.length > 0 ? whole(origins.length) : "Any", origins.join(", ")),
    tile("Stream key", channel.stream_key_imported ? "Imported" : "Issued", ""),
  ];
}

async function read() {
  const asked = shown;
  asked.readAt = performance.now();
  try {
    const { channel, moderations, may_resume } = await get(`channels/${encodeURIComponent(asked.channel)}/settings`);
    if (asked !== shown) return;
    patch(element("channel-audience"), tiles(channel));
    const items = moderations.map(moderationItem);
    if (channel.state === "suspended" && !may_resume) items.unshift(remark("Its account is suspended"));
    patch(element("channel-moderations"), items.length > 0 ? items : [remark("None")]);
    offer(true, may_resume);
  } catch (error) {
    if (asked !== shown) return;
    patch(element("channel-audience"), []);
    patch(element("channel-moderations"), [remark(/** @type {Error} */ (error).message)]);
    offer(true, false); // That works without the money group.
  }
}

/**
 * Each button keeps its meaning, whatever another moderator does. Enter presses the first, so it never lifts a suspension.
 * @type {(maySuspend: boolean, mayResume: boolean) => void}
 */
function offer(maySuspend, mayResume) {
  [suspend.disabled, resume.disabled] = [!maySuspend, !mayResume];
}

/** @type {(channel: string, mayModerate: boolean) => void} */
export function showRecords(channel, mayModerate) {
  if (channel !== shown.channel) {
    shown = { channel, readAt: -Infinity };
    form.reset();
    offer(false, false);
    outcome.textContent = "";
    patch(element("channel-audience"), []);
    patch(element("channel-moderations"), [remark("Loading")]);
  }
  form.hidden = !mayModerate;
  if (performance.now() - shown.readAt > rereadMs) read();
  broadcasts.show(channel, broadcastItem);
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const [channel, action] = [shown.channel, event.submitter === resume ? "resume" : "suspend"];
  shown = { channel, readAt: Infinity }; // An earlier read must not offer an action meanwhile.
  const asked = shown;
  offer(false, false);
  let [tone, text] = ["good", action === "suspend" ? "Suspended." : "Resumed."];
  try {
    const reason = new FormData(form).get("reason");
    const state = await post(`channels/${encodeURIComponent(channel)}/${action}`, { reason });
    if (action === "resume" && state === "suspended") [tone, text] = ["gold", "Its account is still suspended."];
  } catch (error) {
    [tone, text] = ["bad", /** @type {Error} */ (error).message];
  }
  if (asked !== shown) return;
  if (tone !== "bad") form.reset();
  [outcome.className, outcome.textContent] = [tone, text];
  read();
});
