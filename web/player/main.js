// The watch page: it connects a player to what the page shows.
import { isSupported } from "./buffer.js";
import * as controls from "./page/controls.js";
import { states } from "./page/states.js";
import { parseMoment } from "./page/timeline.js";
import * as view from "./page/view.js";
import { Player } from "./player.js";
import { ForeignProof } from "./proof.js";

const { name = "", network: offered = "", gateways: others = "" } = document.body.dataset;
const [query, fragment] = [new URLSearchParams(location.search), new URLSearchParams(location.hash.slice(1))];
const pinned = fragment.get("key");
const network = (pinned ?? offered).toLowerCase();

/** Each page takes the other gateways in its own order, so that a dead one's viewers do not all land on one. */
function gateways() {
  const spares = (others.match(/\S+/g) ?? [])
    .map((url) => ({ base: url.replace(/\/*$/, "/"), order: Math.random() }))
    .sort((a, b) => a.order - b.order);
  return [new URL("../", location.href).href, ...spares.map((spare) => spare.base)];
}

function watch() {
  const video = /** @type {HTMLVideoElement} */ (view.element("video"));
  const [token, start] = [query.get("token")?.trim(), parseMoment(fragment.get("t") ?? query.get("t") ?? "")];
  const address = { network, name, gateways: gateways(), token, start };
  const player = new Player(video, address, {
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
  addEventListener("message", ({ source, data }) => {
    const fromOwner = source === parent || source === opener;
    if (fromOwner && typeof data?.tombolaToken === "string") player.setToken(data.tombolaToken);
  });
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
