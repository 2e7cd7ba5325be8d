// Tells a page of each item of metadata when the picture reaches it. Cues come from proofs, and never from a playlist.
/** @import { Cue, Verdict } from "./proof.js" */
import { etc } from "@noble/ed25519";

/**
 * `id3` is the whole tag, in hex. `text` and `description` are those of its first TXXX frame, if that is in UTF-8 or Latin-1.
 * @typedef {{position: number, offset: number, id3: string, text?: string, description?: string}} Metadata
 */

/** This many segments with cues are remembered, which is more than a buffer holds. */
const mostSegments = 256;
/** A cue that the picture has passed by more seconds than this was skipped. With low latency, one can come 2 s late. */
const longestDelay = 4;
const segmentSeconds = 2;

/** @param {Uint8Array} tag */
function textOf(tag) {
  const bitsInDigit = tag[3] >= 4 ? 7 : 8;
  for (let at = 10; at + 10 < tag.length; ) {
    const size = tag.subarray(at + 4, at + 8).reduce((n, digit) => n * 2 ** bitsInDigit + digit, 0);
    const encoding = ["latin1", "", "", "utf-8"][tag[at + 10]];
    if (encoding && String.fromCharCode(...tag.subarray(at, at + 4)) === "TXXX") {
      const [description, text] = new TextDecoder(encoding).decode(tag.subarray(at + 11, at + 10 + size)).split("\0");
      return { description, text };
    }
    at += 10 + size;
  }
  return {};
}

export class CueClock {
  #onMetadata;
  /** @type {Map<number, {cues: Cue[], told: number}>} by position */
  #segments = new Map();
  #position = -1;
  #played = 0;

  /** @param {(item: Metadata) => void} onMetadata */
  constructor(onMetadata) {
    this.#onMetadata = onMetadata;
  }

  /** Takes each verified segment and part. @param {Verdict} verdict */
  add({ position, cues }) {
    const items = cues.filter(({ kind }) => kind === "metadata");
    if (items.length === 0 || this.#segments.has(position)) return;
    this.#segments.set(position, { cues: items, told: 0 });
    if (this.#segments.size > mostSegments) this.#segments.delete(this.#segments.keys().next().value ?? position);
  }

  /**
   * Takes the picture's place. A viewer who goes back is told again.
   * @param {number} position
   * @param {number} played the seconds into that segment
   */
  reach(position, played) {
    const wentBack = position < this.#position || (position === this.#position && played < this.#played - 1);
    const ranOn = !wentBack && this.#position >= 0 && position - this.#position <= longestDelay / segmentSeconds;
    [this.#position, this.#played] = [position, played];
    for (const [at, segment] of this.#segments) {
      if (wentBack && at >= position) segment.told = 0;
      if (at === position) this.#tell(at, segment, played);
      else if (at < position && ranOn && position - at <= longestDelay / segmentSeconds)
        this.#tell(at, segment, Infinity);
      else if (at < position) segment.told = segment.cues.length;
    }
  }

  /**
   * @param {number} position
   * @param {{cues: Cue[], told: number}} segment
   * @param {number} until
   */
  #tell(position, segment, until) {
    while (segment.told < segment.cues.length && segment.cues[segment.told].offset <= until) {
      const { offset, data } = segment.cues[segment.told++];
      this.#onMetadata({ position, offset, id3: data, ...textOf(etc.hexToBytes(data)) });
    }
  }
}
