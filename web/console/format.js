/** Stands for a figure that nobody could give. */
export const unknown = "–";

/** @param {number | bigint} n */
export const whole = (n) => n.toLocaleString("en", { maximumFractionDigits: 0 });

/** For a tile, which has room for about eight digits. @param {number | bigint} n */
export const brief = (n) =>
  n < 1e6 ? whole(n) : n.toLocaleString("en", { notation: "compact", maximumFractionDigits: 2 });

/** @param {number} n */
export const decimal = (n) => n.toLocaleString("en", { maximumFractionDigits: n < 100 ? 1 : 0 });

/** @param {number | undefined} ms */
export function wait(ms) {
  if (ms === undefined) return unknown;
  return ms < 1000 ? `${whole(ms)} ms` : `${(ms / 1000).toLocaleString("en", { maximumFractionDigits: 2 })} s`;
}

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  if (seconds < 172_800) return `${Math.floor(seconds / 3600)} h`;
  return `${whole(Math.floor(seconds / 86_400))} days`;
}

/** In UTC, as logs and events are. @param {string} time */
export const date = (time) => `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;
