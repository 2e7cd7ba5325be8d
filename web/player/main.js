/** @import { Source } from "./loader.js" */
/** @import { Start } from "./session.js" */
import Hls from "hls.js";
import { offerFullScreen } from "./fullscreen.js";
import { Gateways } from "./gateways.js";
import { ForeignProof } from "./proof.js";
import { Session } from "./session.js";
import { sleep } from "./sleep.js";
import { states } from "./states.js";
import * as view from "./view.js";

const retryMs = 2000;

const { channel = "", network: offered = "", gateways: others = "" } = document.body.dataset;
const pinned = new URLSearchParams(location.hash.slice(1)).get("key");
const network = (pinned ?? offered).toLowerCase();
const video = /** @type {HTMLVideoElement} */ (view.element("video"));

const folder = `hls/${encodeURIComponent(channel)}/`;
const base = new URL(`../${folder}`, location.href).href;
// Each page takes the others in its own order, so that a dead gateway's viewers do not all land on one.
const spares = (others.match(/\S+/g) ?? [])
  .map((url) => ({ base: url.replace(/\/*$/, "/") + folder, order: Math.random() }))
  .sort((a, b) => a.order - b.order);
const gateways = new Gateways([base, ...spares.map((spare) => spare.base)], view.showGateway);

const stop = new AbortController();

/** @type {Source["onRefused"]} */
function onRefused(wanted, error) {
  view.showRefused(wanted, error.message);
  // Any server on the way could send a foreign proof. Here the page agrees with it, so no other copy will do better.
  if (error instanceof ForeignProof && network !== offered) {
    stop.abort();
    view.showState(states.wrongKey);
  }
}

async function watch() {
  /** @type {Start} */
  let start = { from: 0 };
  while (!stop.signal.aborted) {
    start = await new Session(video, { network, channel, base, gateways, onRefused }, start).run(stop.signal);
    view.element("go-live").hidden = true;
    if (start.failed) await sleep(retryMs);
  }
}

view.element("unstarted").remove();
offerFullScreen(video);
addEventListener("hashchange", () => location.reload());
if (!/^[0-9a-f]{64}$/.test(network)) {
  view.showState(states.malformedKey);
} else if (!Hls.isSupported()) {
  view.showState(states.unsupported);
} else {
  view.showNetwork(network, pinned !== null);
  watch();
}
