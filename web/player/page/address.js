// Tells the page's player what to play, from what the gateway wrote in the page and from the page's address.
const { name = "", channel, network: offered = "", gateways: spares = "" } = document.body.dataset;
const [query, fragment] = [new URLSearchParams(location.search), new URLSearchParams(location.hash.slice(1))];

/** @param {string} name */
export const option = (name) => fragment.get(name) ?? query.get(name);

export const pinned = option("key") !== null;
export const offeredNetwork = offered;
export const network = (option("key") ?? offered).trim().toLowerCase();

const attributes = {
  "network-key": network,
  gateway: `../ ${spares}`,
  [name === channel ? "channel" : "recording"]: name,
  token: option("token") ?? "",
  start: option("t") ?? "",
};
for (const [attribute, value] of Object.entries(attributes)) {
  document.querySelector("tombola-player")?.setAttribute(attribute, value);
}
