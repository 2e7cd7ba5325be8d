// What the watch page shows around the player. Names come from the network, so they are only ever set as text.
/** @import { PlayerStatus } from "../element.js" */
/** @import { Verified } from "../feed.js" */
import { domOf } from "../element/dom.js";
import { states } from "../element/states.js";
import { audioRendition } from "../proof.js";

const { element, setText } = domOf(document);
const tiles = 24;
let keyOrigin = "";
/** @type {Verified | undefined} */
let shown;

/** @param {"verified" | "refused" | "gaps"} id */
function count(id) {
  setText(id, String(Number(element(id).textContent) + 1));
  element(id).classList.add("counted");
}

/** @param {PlayerStatus} status */
export function showStatus({ state, onScreen, liveness }) {
  if (onScreen && onScreen !== shown) showPlaying(onScreen);
  shown = onScreen;
  if (onScreen) element("kind")?.toggleAttribute("hidden", !onScreen.recorded);
  if (liveness) setText("time-note", liveness.detail);
  const current = states[state].verified && onScreen !== undefined;
  element("chain").toggleAttribute("data-current", current);
  element("past").hidden = current || !element("chain").dataset.position;
}

/** @param {string} base */
export function showGateway(base) {
  setText("gateway", new URL(base).host);
}

/**
 * @param {string} key
 * @param {boolean} pinned
 */
export function showNetwork(key, pinned) {
  keyOrigin = pinned ? "Pinned by your link." : "As this page gave it.";
  showLink("network", key, keyOrigin);
  const options = new URLSearchParams(location.hash.slice(1));
  options.set("key", key);
  element("pin").setAttribute("href", `#${options}`);
  element("pin").hidden = pinned;
}

/**
 * @param {string} id
 * @param {string} hex
 * @param {string} note
 */
function showLink(id, hex, note) {
  setText(id, hex);
  setText(`${id}-note`, note);
}

/** @param {Verified} v */
function workerNote(v) {
  if (v.slate) return "This is a slate. The gateway made it while no encoder was connected.";
  if (v.worker === "") {
    const audio = v.rendition === audioRendition;
    return audio ? "The gateway copied the sound out of that source." : "These are the source's own bytes.";
  }
  const what = v.madeAs === v.rendition ? "this rendition" : `${v.madeAs}, which stands in for this rendition`;
  return `Signed ${what} of that source, made with ${v.engine}.`;
}

/**
 * Shows the chain behind the segment that is on screen.
 * @param {Verified} v
 */
function showPlaying(v) {
  element("chain").dataset.position = String(v.position);
  setText("subject", `segment ${v.position}, ${v.rendition}`);
  setText("network-note", `${keyOrigin} It certifies the broadcaster and the gateway.`);
  showLink("broadcaster", v.broadcaster, v.delegated ? "Let the gateway sign the source." : "Signed the source.");
  setText("time", v.time === 0 ? "none" : new Date(v.time).toLocaleString());
  showLink("worker", v.worker || "none", workerNote(v));
  const accepted = v.worker ? "the worker's receipt" : "the source";
  showLink("sealer", v.gatewayKey, `${v.gateway} accepted ${accepted} and sealed it.`);
  element("recorder-link").hidden = !v.recorded;
  if (v.recorded) {
    const { recorder, recorderKey, number } = v.recorded;
    showLink("recorder", recorderKey, `${recorder} signed that proof as number ${number} of this recording.`);
  }
  const ofPart = v.index === undefined ? "" : ` of part ${v.index}`;
  showLink("hash", v.hash, `${v.bytes.toLocaleString("en")} bytes${ofPart}, hashed in this browser before playing.`);
  for (const item of element("segments").children) {
    item.ariaCurrent = item.textContent === String(v.position) ? "true" : null;
  }
}

/**
 * Returns a position's tile, which is new if it has no class yet.
 * @param {number} position
 */
function tile(position) {
  const list = element("segments");
  // A seek in a recording leaves the old tiles behind.
  for (const item of [...list.children]) if (Math.abs(Number(item.textContent) - position) > 2 * tiles) item.remove();
  const next = [...list.children].find((item) => Number(item.textContent) >= position);
  if (next?.textContent === String(position)) return next;
  const item = Object.assign(document.createElement("li"), { textContent: String(position) });
  list.insertBefore(item, next ?? null);
  const played = Math.min(shown?.position ?? position, position);
  for (const old of [...list.children].slice(0, -tiles)) if (Number(old.textContent) < played) old.remove();
  return item;
}

/** @param {Verified} v */
export function showVerified(v) {
  if (!v.index) count("verified");
  tile(v.position).classList.add("verified");
  tile(v.position).setAttribute("title", `${v.rendition}, verified`);
}

/** @param {number} position */
export function showGap(position) {
  const item = tile(position);
  if (item.className === "") count("gaps");
  item.classList.add("gap");
  item.setAttribute("title", "A gap: the network listed nothing here");
}

/** @param {number | undefined} position */
export function showRefused(position) {
  count("refused");
  if (position !== undefined) tile(position).classList.add("refused");
}
