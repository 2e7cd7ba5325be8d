// What the watch page and the embed both do with their player.
/** @import { TombolaPlayer } from "../element.js" */
import "../element.js";
import { isNetworkKey } from "../network-key.js";
import { network, offeredNetwork } from "./address.js";
import { watchFramers } from "./framers.js";

export const player = /** @type {TombolaPlayer} */ (document.querySelector("tombola-player"));

if (!isNetworkKey(network)) queueMicrotask(() => player.fail("malformedKey"));
watchFramers(player);
player.on("refused", ({ otherNetwork }) => {
  // Any server on the way could send a foreign proof. Here the page agrees with it, so no other copy will do better.
  if (otherNetwork && network !== offeredNetwork) player.fail("wrongKey");
});

/** Takes messages only from the page that framed or opened this one. @param {(data: any) => void} listener */
export function onOwnersMessage(listener) {
  addEventListener(
    "message",
    ({ source, data }) => source && (source === parent || source === opener) && listener(data),
  );
}

onOwnersMessage((data) => {
  if (typeof data?.tombolaToken === "string") player.token = data.tombolaToken;
});
addEventListener("hashchange", () => location.reload());
