// Reads what a <tombola-player> is to play from its attributes.
/** @import { Address } from "../source.js" */
import { parseNetworkKey } from "../network-key.js";
import { channelOf } from "../source.js";
import { parseMoment } from "./timeline.js";

/** A change to one of these starts the player again. */
export const addressAttributes = ["network-key", "gateway", "channel", "recording", "start"];

/**
 * Throws an error that names the attribute at fault.
 * @param {Element} element
 * @returns {Address}
 */
export function addressOf(element) {
  const [key, gateway, channel, recording, start] = addressAttributes.map((name) => element.getAttribute(name)?.trim());
  const network = parseNetworkKey(key, "network-key");
  const name = recording || channel;
  if (!name) throw new TypeError("channel or recording must say what to play");
  if (recording && channelOf(recording) === recording)
    throw new TypeError("recording must be a recording's or a clip's ID");
  if (!gateway) throw new TypeError("gateway must be the URL of a gateway, or of its cache");
  return { network, name, gateways: parseGateways(gateway), start: parseMoment(start ?? "") };
}

/**
 * Each viewer takes the spare gateways in their own order, so that a dead one's viewers do not all land on one.
 * @param {string} list
 */
function parseGateways(list) {
  const [preferred, ...others] = list.split(/\s+/).map((url) => new URL(url.replace(/\/*$/, "/"), location.href).href);
  const spares = others.map((base) => ({ base, order: Math.random() })).sort((a, b) => a.order - b.order);
  return [preferred, ...spares.map((spare) => spare.base)];
}
