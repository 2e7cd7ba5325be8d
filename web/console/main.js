/** @import { Overview } from "./api.js" */
import { alertItem, prose, tones } from "./alerts.js";
import { enter, get, Refusal } from "./api.js";
import { showChannel } from "./channel.js";
import { element, html, patch } from "./dom.js";
import { duration, whole } from "./format.js";
import { moderator, showModerator, showRecordings } from "./moderation.js";
import { showOverview } from "./overview.js";
import { showRecords } from "./records.js";
import { place, showTable } from "./table.js";

const refreshMs = 2000;
const span = /** @type {HTMLSelectElement} */ (element("span"));
let newest = 0;
let timer = 0;

/** @type {(tone: string, state: string, alerts: Element[]) => void} */
function showState(tone, state, alerts) {
  element("state").className = `pill ${tone}`;
  if (element("state").textContent !== state) element("state").textContent = state;
  document.title = `${state} · Tombola console`;
  patch(element("alert"), alerts);
}

/** @type {(tone: string, text: string) => Element} */
const note = (tone, text) => html("li", { class: tone }, html("p", {}, ...prose(text)));

/** @type {(o: Overview, inFull: boolean) => void} */
function showHealth(o, inFull) {
  const alerts = inFull ? o.alerts.map(alertItem) : [];
  if (inFull && o.upgrade) alerts.push(note("blue", o.upgrade));
  if (o.trouble) {
    const age = o.age_seconds === null ? "unknown" : `${duration(o.age_seconds)} old`;
    alerts.push(note("dim", `Channels and balances are ${age}. Nodes' states are current.`));
  }
  // On a channel's page, a bare word would be taken for that channel's state.
  const state = inFull ? o.state.charAt(0).toUpperCase() + o.state.slice(1) : `Network ${o.state}`;
  showState(tones[o.state], state, alerts);
  const round = o.age_seconds === null ? "" : ` · round ${whole(o.round)}`;
  element("network").textContent = `network ${o.network.slice(0, 8)}${round}`;
}

/** What was shown is hidden, since it would read as current. @param {unknown} error */
function showFailure(error) {
  element("main").hidden = true;
  /** @type {HTMLDialogElement} */ (element("evidence")).close();
  if (error instanceof Refusal) {
    return showState("gold", error.status === 401 ? "Locked" : "Waiting", [note("gold", `${error.message}.`)]);
  }
  const text =
    "The console does not answer, so the network's state is unknown. Check that it runs, and your connection.";
  showState("bad", "Offline", [note("bad", text)]);
}

/** Shows one of the two views, and takes the keyboard there if the other had it. @param {boolean} channel */
function turnTo(channel) {
  const turned = !element("main").hidden && element("channel").hidden === channel;
  [element("main").hidden, element("channel").hidden] = [false, !channel];
  element("overview").hidden = element("span").hidden = channel;
  if (turned) element(channel ? "channel-name" : "tabs").focus();
}

async function refresh() {
  clearTimeout(timer);
  const turn = ++newest;
  try {
    await enter();
    await showModerator();
    const [at, seconds] = [place(), Number(span.value)];
    const channel = new URLSearchParams(location.hash.slice(1)).get("channel");
    const [overview, page] = await Promise.all([
      get(`overview?span=${seconds}`),
      get(channel ? `channels/${encodeURIComponent(channel)}` : `tables/${at.table}?${new URLSearchParams(at)}`),
    ]);
    // A slow answer must not overwrite that to a later question.
    if (turn !== newest) return;
    turnTo(Boolean(channel));
    showHealth(overview, !channel);
    if (channel) {
      showChannel(channel, page, overview);
      if (page) showRecords(channel, moderator.name !== "");
      if (page) showRecordings(channel, overview);
    } else {
      showOverview(overview, seconds);
      showTable(at, page, overview);
    }
  } catch (error) {
    if (turn !== newest) return;
    showFailure(error);
  }
  if (!document.hidden) timer = setTimeout(refresh, refreshMs);
}

addEventListener("hashchange", refresh);
addEventListener("moderated", refresh);
document.addEventListener("visibilitychange", refresh);
// The table is far below an alert's link to it.
element("alert").addEventListener(
  "click",
  ({ target }) => target instanceof HTMLAnchorElement && element("tabs").focus(),
);
span.addEventListener("change", refresh);
refresh();
