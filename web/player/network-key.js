/** @param {string} text */
export const isNetworkKey = (text) => /^[0-9a-f]{64}$/i.test(text.trim());

/**
 * The key is never fetched, since whoever could alter the video could then send a key to match.
 * @param {string | null | undefined} text
 * @param {string} setting its name, for the error
 */
export function parseNetworkKey(text, setting) {
  if (text && isNetworkKey(text)) return text.trim().toLowerCase();
  throw new TypeError(`${setting} must be the network's key: the 64 hex digits of "key" in network.json`);
}
