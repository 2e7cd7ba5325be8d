// The watch page: a <tombola-player>, and beside it the proof of what that plays.

import { isNetworkKey } from "./network-key.js";
import { network, pinned } from "./page/address.js";
import { player } from "./page/open.js";
import * as view from "./page/view.js";

if (isNetworkKey(network)) view.showNetwork(network, pinned);
player.on("status", view.showStatus);
player.on("verified", view.showVerified);
player.on("refused", ({ position }) => view.showRefused(position));
player.on("gap", ({ position }) => view.showGap(position));
player.on("gateway", ({ url }) => view.showGateway(url));

// The link keeps a pinned key, and leaves the viewer's token out.
player.momentLink = (recording, seconds) =>
  `./${encodeURIComponent(recording)}#${pinned ? `key=${network}&` : ""}t=${seconds}`;
