// Reads what a <tombola-player> is to play from its attributes.
/** @import { Address } from "../source.js" */
import { parseNetworkKey } from "../network-key.js";
import { channelOf } from "../source.js";
import { parseMoment } from "./timeline.js";

/** A change to one of these starts the player again. */
export const addressAttributes = ["network-key", "gateway", "channel", "recording", "start"];

/**
 * Returns nothing until the page has named a channel or a recording. Throws an error that names an attribute at fault.
 * @param {Element} element
 * @returns {Address | undefined}
 */
export function addressOf(element) {
  const [key, gateway, channel, recording, start] = addressAttributes.map((name) => element.getAttribute(name)?.trim());
  const name = recording || channel;
  if (!name) return undefined;
  const network = parseNetworkKey(key, "network-key");
  if (recording && channelOf(recording) === recording)
    throw new TypeError("recording must be a recording's or a clip's ID");
  return { network, name, gateways: parseGateways(gateway ?? ""), start: start ? parseMoment(start) : undefined };
}

/** A bare host would be taken for a folder beside the page. @param {string} url */
function parseGateway(url) {
  if (!/^(https?:|\.{0,2})\//i.test(url)) {
    throw new TypeError(`gateway must be the URL of a gateway or its cache, such as https://HOST, and not "${url}"`);
  }
  return new URL(url.replace(/\/*$/, "/"), location.href).href;
}

/**
 * Each viewer takes the spare gateways in their own order, so that a dead one's viewers do not all land on one.
 * @param {string} list
 */
function parseGateways(list) {
  const [preferred, ...others] = list.split(/\s+/).map(parseGateway);
  const spares = others.map((base) => ({ base, order: Math.random() })).sort((a, b) => a.order - b.order);
  return [preferred, ...spares.map((spare) => spare.base)];
}
