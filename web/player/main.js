// The watch page: it connects a player to what the page shows.
import { isSupported } from "./buffer.js";
import * as controls from "./page/controls.js";
import { states } from "./page/states.js";
import * as view from "./page/view.js";
import { Player } from "./player.js";
import { ForeignProof } from "./proof.js";

const { channel = "", network: offered = "", gateways: others = "" } = document.body.dataset;
const pinned = new URLSearchParams(location.hash.slice(1)).get("key");
const network = (pinned ?? offered).toLowerCase();

/** Each page takes the other gateways in its own order, so that a dead one's viewers do not all land on one. */
function bases() {
  const folder = `hls/${encodeURIComponent(channel)}/`;
  const spares = (others.match(/\S+/g) ?? [])
    .map((url) => ({ base: url.replace(/\/*$/, "/") + folder, order: Math.random() }))
    .sort((a, b) => a.order - b.order);
  return [new URL(`../${folder}`, location.href).href, ...spares.map((spare) => spare.base)];
}

function watch() {
  const video = /** @type {HTMLVideoElement} */ (view.element("video"));
  const source = { network, channel, bases: bases() };
  const player = new Player(video, source, {
    onStatus(status) {
      view.showStatus(status);
      controls.show(status);
    },
    onRefused(wanted, error) {
      view.showRefused(wanted, error.message);
      // Any server on the way could send a foreign proof. Here the page agrees with it, so no other copy will do better.
      if (error instanceof ForeignProof && network !== offered) {
        player.stop();
        view.showState(states.wrongKey);
        view.element("controls").hidden = true;
      }
    },
    onVerified: view.showVerified,
    onGap: view.showGap,
    onGateway: view.showGateway,
  });
  controls.connect(player);
}

view.element("unstarted").remove();
addEventListener("hashchange", () => location.reload());
if (!/^[0-9a-f]{64}$/.test(network)) {
  view.showState(states.malformedKey);
} else if (!isSupported()) {
  view.showState(states.unsupported);
} else {
  view.showNetwork(network, pinned !== null);
  watch();
}
