// Tells a gateway that one more viewer has a segment, and how playback is going. A report has no id, and nothing is stored in the browser.
/** @import { State } from "./player.js" */

/** Gateways count every fifth segment. */
const countEvery = 5;
const topLevel = 14;
const timeoutMs = 10_000;
/** In these the viewer is not waiting for video that should be coming. @type {State[]} */
const notWaiting = [
  "paused",
  "pausedBeforeNext",
  "ready",
  "ended",
  "offAir",
  "suspended",
  "notAuthorised",
  "otherSite",
];
/** @type {State[]} */
const playing = ["playing", "soundOnly", "noPicture"];

/** It keeps gateways and caches from counting this player's downloads, which it may repeat, beside its reports. */
export const countedAlready = { Accept: "video/mp2t, */*;tombola=counted" };

export class AudienceReports {
  /** The base URL of the one that last served the live channel. */
  gateway = "";
  /** @type {number | undefined} */
  #startMs;
  /** Since the start, and after the first frame since the last report. */
  #waitedMs = 0;
  #lookedAt = performance.now();
  #reported = -1;

  /** It is called several times a second. @param {State} state */
  noteState(state) {
    const now = performance.now();
    if (playing.includes(state) && this.#startMs === undefined) {
      [this.#startMs, this.#waitedMs] = [this.#waitedMs + now - this.#lookedAt, 0];
    } else if (!playing.includes(state) && !notWaiting.includes(state)) {
      this.#waitedMs += now - this.#lookedAt;
    }
    this.#lookedAt = now;
  }

  /**
   * Takes each segment or part of the live channel.
   * @param {number} position
   * @param {string} folder
   */
  noteSegment(position, folder) {
    const counted = position - (position % countEvery); // A player that has skipped that one still counts.
    if (counted === this.#reported) return;
    this.#reported = counted;
    const query = new URLSearchParams();
    if (this.#startMs !== undefined) {
      query.set("start_ms", String(Math.ceil(this.#startMs)));
      query.set("stall_ms", String(Math.round(this.#waitedMs)));
      this.#waitedMs = 0;
    }
    // It is n or more for one report in 2^n. A cache answers the levels that the gateway does not need.
    const level = Math.min(Math.clz32(Math.random() * 2 ** 32), topLevel);
    const address = `${this.gateway}${folder}${counted}.${level}.player?${query}`;
    fetch(address, { cache: "no-store", signal: AbortSignal.timeout(timeoutMs) }).catch(() => {}); // The next takes its place.
  }
}
