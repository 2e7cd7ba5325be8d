/**
 * @typedef {{p50: number, p99: number, p999: number}} Percentiles
 * @typedef {{segments_per_second: number, listed: number, partial: number, gaps: number, refused: number,
 *   wait_ms: Percentiles | null}} Figures
 * @typedef {{position: number, age_ms: number, late_ms: number, wait_ms: number, kbps: number, gap: boolean}} Segment
 * @typedef {Partial<Figures> & {age: number, gaps_in_playlists?: number | null, segment?: Segment}} Point
 * @typedef {"down" | "degraded" | "at risk" | "healthy" | "customer"} State
 * @typedef {{state: State, what: string, effect: string, action: string, table?: string}} Alert
 * @typedef {{codecs: string, width: number, height: number, frame_rate: number, kbps: number, level: string,
 *   segments: number, gaps: number, median_wait_ms: number | null, longest_wait_ms: number | null,
 *   recent: Segment[], low_latency?: {segments_in_parts: number, delays: string[]},
 *   on_demand?: {resting: string[]}}} Feed
 * @typedef {{gateway: string, cause: string, count: number, age_ms: number}} Trouble
 * @typedef {Trouble & {what: "video" | "audio" | "data" | "rendition"}} Drop
 * @typedef {{video_in: number, video_out: number, audio_in: number, audio_out: number}} Frames
 * @typedef {{worker: string, operator: string, purpose: string, outcome: string, start_ms: number,
 *   end_ms: number | null}} Run
 * @typedef {{gateway: string, time: string, position: number, outcome: string, cause: string, late_ms: number,
 *   wait_ms: number, stages_ms: Record<string, number>, runs?: Run[]}} Incident
 * @typedef {{id: string, server: string, state: string, detail?: string, gateway?: string}} Restream
 * @typedef {{channel: Row, alerts: Alert[],
 *   health: {gateway?: string, feed?: Feed, troubles: Trouble[], incidents: Incident[],
 *     restreams?: Restream[], frames?: Frames, dropped: Drop[], silent_gateways?: string[]}}} ChannelPage
 * @typedef {{network: string, round: number, trouble: string, age_seconds: number | null, watch: string,
 *   state: State, alerts: Alert[], reporting: number, ledgers_reached: number, recorders_unread: boolean, upgrade: string,
 *   totals: Record<string, number>, rows: Record<string, number>, troubled: Record<string, number>,
 *   last_minute: Figures, points: Point[], step_seconds: number}} Overview
 * @typedef {{offered: boolean, name: string}} Moderator
 * @typedef {Record<string, any>} Row
 * @typedef {{rows: Row[], page: number, pages: number, matches: number, sort: string}} Page
 */

const header = "Tombola-Console";
const stored = "tombola-console";
const storedModerator = "tombola-moderator";
const timeoutMs = 10_000;

/** A Refusal is an answer from the console, as opposed to its silence. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} text
   */
  constructor(status, text) {
    super(text.charAt(0).toUpperCase() + text.slice(1).trim());
    this.status = status;
  }
}

/**
 * Amounts have 64 bits, and a double would round the largest.
 * @param {string} _key
 * @param {unknown} value
 * @param {{source: string}} [context]
 */
const exact = (_key, value, context) =>
  typeof value === "number" && value > Number.MAX_SAFE_INTEGER && context ? BigInt(context.source) : value;

/**
 * @param {string} method
 * @param {string} path
 * @param {string} key
 * @param {object} [sent]
 */
async function call(method, path, key, sent) {
  const signal = AbortSignal.timeout(timeoutMs);
  const response = await fetch(`/api/${path}`, {
    method,
    headers: { [header]: key },
    body: JSON.stringify(sent),
    signal,
  });
  const text = await response.text();
  if (!response.ok) throw new Refusal(response.status, text);
  return JSON.parse(text, exact);
}

/** Exchanges a token in the address for a session, and takes it out of the address. */
export async function enter() {
  const token = /^#token=(\w+)$/.exec(location.hash)?.[1];
  if (!token) return;
  try {
    localStorage.setItem(stored, await call("POST", "session", token));
  } catch (error) {
    // An old link does not undo a session, and the next request tells whether there is one.
    if (!(error instanceof Refusal && error.status === 401)) throw error;
  }
  history.replaceState(null, "", "/");
}

const pageKey = () => localStorage.getItem(storedModerator) ?? localStorage.getItem(stored) ?? "";

/** @param {string} path */
export const get = (path) => call("GET", path, pageKey());

/** @type {(path: string, sent?: object) => Promise<any>} */
export const post = (path, sent) => call("POST", path, pageKey(), sent);

/** Exchanges a moderator's own token for a session. The page does not keep the token. @param {string} token */
export async function signIn(token) {
  localStorage.setItem(storedModerator, await call("POST", "moderator", token));
}

/** Asks who is signed in, and forgets a moderator's session that has ended. @returns {Promise<Moderator>} */
export async function whoModerates() {
  const asked = pageKey();
  const moderator = await call("GET", "moderator", asked);
  if (!moderator.name && localStorage.getItem(storedModerator) === asked) localStorage.removeItem(storedModerator);
  return moderator;
}
