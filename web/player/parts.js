// A segment that is fetched in parts, while it is made.
/** @import { Progress } from "./channel.js" */
/** @import { Entry } from "./playlist.js" */
/** @import { PartVerdict } from "./proof.js" */
import { etc } from "@noble/ed25519";

export const partSeconds = 1 / 3;
/** Each part begins with a copy of its segment's two tables. */
const tablesBytes = 2 * 188;

/**
 * Some of a segment's video, which begins `offset` seconds into it.
 * @typedef {{bytes: Uint8Array, offset: number, seconds: number}} Slice
 */

export class OpenSegment {
  /** @type {PartVerdict | undefined} of the last part that came */
  previous;
  /** The last request brought a part, so the next is asked for without a look at the playlist. */
  flowing = false;
  /** @type {Uint8Array} the start of the whole segment, as the parts have had it */
  #bytes = new Uint8Array();
  /** How much has been sliced off. */
  seconds = 0;
  #downloadMs = 0;

  /**
   * @param {string} rendition
   * @param {Entry} entry
   */
  constructor(rendition, entry) {
    this.rendition = rendition;
    this.entry = entry;
  }

  /** That of the next part. */
  get index() {
    return this.previous ? this.previous.index + 1 : 0;
  }

  /**
   * Turns the next part's progress into its segment's. One part is too small to tell a connection's speed.
   * @param {Progress} part
   * @param {number} segmentSeconds
   * @returns {Progress}
   */
  progress({ loaded, total, ms }, segmentSeconds) {
    const share = Math.min(((this.index + 1) * partSeconds) / segmentSeconds, 1);
    const earlier = this.#bytes.length;
    return { loaded: earlier + loaded, total: (earlier + total) / share, ms: this.#downloadMs + ms };
  }

  /**
   * Takes the next part. It returns nothing for an empty one, whose time goes to the one after it.
   * @param {{bytes: Uint8Array, verdict: PartVerdict}} part
   * @param {number} downloadMs
   */
  add({ bytes, verdict }, downloadMs) {
    this.previous = verdict;
    this.#downloadMs += downloadMs;
    const end = verdict.last ? verdict.sourceMs / 1000 : this.index * partSeconds;
    return this.#extend(verdict.index === 0 ? bytes : etc.concatBytes(this.#bytes, bytes.subarray(tablesBytes)), end);
  }

  /**
   * Takes the whole segment, and returns what the parts lacked. It returns nothing if they were of other bytes, as when
   * a cheat made them, since the rest could not be decoded after those.
   * @param {Uint8Array} whole
   * @param {number} seconds
   */
  finish(whole, seconds) {
    return this.#bytes.every((byte, i) => byte === whole[i]) ? this.#extend(whole, seconds) : undefined;
  }

  /**
   * @param {Uint8Array} longer more of the segment, from its start
   * @param {number} end the seconds that this lasts
   * @returns {Slice | undefined}
   */
  #extend(longer, end) {
    const added = longer.subarray(Math.max(this.#bytes.length, tablesBytes));
    this.#bytes = longer;
    if (added.length === 0) return undefined;
    const offset = this.seconds;
    this.seconds = end;
    const bytes = etc.concatBytes(longer.subarray(0, tablesBytes), added);
    return { bytes, offset, seconds: Math.max(end - offset, 0.001) };
  }
}
