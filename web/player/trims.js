// A rendition may lack a segment that others have: a network that is short of capacity leaves out the top ones, and one
// without workers lists only the source. Left to itself, hls.js would freeze on a quality that was chosen by hand, and on
// Auto would skip a segment each time that it tried that one again.
/** @import Hls from "hls.js" */
/** @import { Listings } from "./listings.js" */
import { renditionOf } from "./loader.js";
import { gapsFrom, playableFrom } from "./playlist.js";
import { sleep } from "./sleep.js";

const pollMs = 1000;

/** Keeps hls.js off the renditions that are being left out, and lets it back when they return. */
export class Trims {
  #hls;
  #listings;
  #signal;
  #next;
  /** @type {Set<number>} the levels that lacked the position last judged, and have not returned. Never all of them. */
  #missing = new Set();
  /** It only rises, or two renditions that lack different segments would send hls.js to each other for ever. */
  #judged = -1;
  #polling = false;
  /** The viewer's level, or -1 for Auto. */
  #wanted = -1;

  /**
   * @param {Hls} hls
   * @param {Listings} listings
   * @param {AbortSignal} signal
   * @param {() => number} next returns the first position that the browser lacks
   */
  constructor(hls, listings, signal, next) {
    this.#hls = hls;
    this.#listings = listings;
    this.#signal = signal;
    this.#next = next;
  }

  /** Takes the viewer's choice, and returns the nearest level that can be had. @param {number} level */
  want(level) {
    this.#wanted = level;
    return level < 0 ? level : this.#nearest(level);
  }

  /** Prefers a lower level, which the viewer's connection can surely carry. @param {number} level */
  #nearest(level) {
    const listed = [...this.#hls.levels.keys()].filter((l) => !this.#missing.has(l));
    return listed.findLast((l) => l <= level) ?? listed[0];
  }

  #renditions() {
    return this.#hls.levels.map((level) => renditionOf(level.uri));
  }

  /**
   * Looks at a playlist before hls.js does.
   * @param {string} rendition
   * @param {string} text
   */
  async inspect(rendition, text) {
    const renditions = this.#renditions();
    const gaps = gapsFrom(text, Math.max(this.#next(), this.#judged + 1));
    if (gaps.length === 0 || renditions.length < 2 || this.#missing.has(renditions.indexOf(rendition))) return;
    const others = renditions.filter((name) => name !== rendition);
    const texts = await this.#listings.playlists(others, gaps.at(-1));
    const listing = (/** @type {number} */ at) => others.filter((_, i) => playableFrom(texts[i], at) === at);
    const position = gaps.find((gap) => gap > this.#judged && listing(gap).length > 0);
    if (position === undefined || this.#signal.aborted) return;
    this.#judged = position;
    this.#missing = new Set([...renditions.keys()].filter((l) => !listing(position).includes(renditions[l])));
    this.#apply();
    this.#awaitReturns();
  }

  async #awaitReturns() {
    if (this.#polling) return;
    for (this.#polling = true; this.#missing.size > 0; ) {
      await sleep(pollMs);
      if (this.#signal.aborted) return;
      const [levels, renditions] = [[...this.#missing], this.#renditions()];
      const texts = await this.#listings.playlists(levels.map((level) => renditions[level]));
      if (this.#signal.aborted) return;
      const newest = Math.max(this.#next() - 1, this.#judged);
      const isWhole = (/** @type {string} */ text) =>
        gapsFrom(text, newest).length === 0 && playableFrom(text, newest) !== undefined;
      const returned = levels.filter((_, i) => isWhole(texts[i]));
      for (const level of returned) this.#missing.delete(level);
      if (returned.length > 0) this.#apply();
    }
    this.#polling = false;
  }

  /** Auto can only be given a range, so it gets the lowest levels that follow each other. */
  #apply() {
    const [hls, bottom] = [this.#hls, this.#nearest(0)];
    const top = Math.min(...[...this.#missing].filter((level) => level > bottom)) - 1;
    hls.config.minAutoBitrate = bottom > 0 ? hls.levels[bottom].maxBitrate : 0;
    hls.autoLevelCapping = top < Infinity ? top : -1;
    if (this.#wanted >= 0) hls.loadLevel = this.#nearest(this.#wanted);
    else if (hls.loadLevel < bottom) hls.nextLoadLevel = bottom;
    else if (hls.loadLevel > top) hls.nextLoadLevel = top;
  }
}
