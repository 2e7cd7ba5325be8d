// A network that is short of capacity leaves out top renditions, whose playlists then have gaps. Left to itself, hls.js
// would freeze on a quality that was chosen by hand, and on Auto would skip a segment each time that it tried that one again.
/** @import Hls from "hls.js" */
import { renditionOf } from "./loader.js";
import { gapFrom, playableFrom } from "./playlist.js";
import { sleep } from "./sleep.js";

const pollMs = 1000;

/** Keeps hls.js below the renditions that are being left out, and lets it back up when they return. */
export class Trims {
  #hls;
  #read;
  #signal;
  /** @type {Set<number>} levels */
  #missing = new Set();
  /** The viewer's level, or -1 for Auto. */
  #wanted = -1;

  /**
   * @param {Hls} hls
   * @param {(path: string) => Promise<string>} read
   * @param {AbortSignal} signal
   */
  constructor(hls, read, signal) {
    this.#hls = hls;
    this.#read = read;
    this.#signal = signal;
  }

  /** Takes the viewer's choice, and returns the nearest level that can be had. @param {number} level */
  want(level) {
    this.#wanted = level;
    return Math.min(level, Math.min(...this.#missing) - 1);
  }

  /**
   * Looks at a playlist before hls.js does.
   * @param {string} rendition
   * @param {string} text
   * @param {() => number} next returns the first position that the browser lacks
   */
  async inspect(rendition, text, next) {
    const level = this.#hls.levels.findIndex((l) => renditionOf(l.uri) === rendition);
    const gap = gapFrom(text, next());
    if (level < 1 || gap === undefined || this.#missing.has(level)) return;
    // A segment that has no proof is a gap in every rendition.
    const listed = await this.#read(`${gap}.proof`).then(Boolean, () => false);
    if (!listed || this.#signal.aborted) return;
    this.#missing.add(level);
    this.#apply();
    this.#awaitReturn(level, `${encodeURIComponent(rendition)}.m3u8`, next);
  }

  /** @type {(level: number, path: string, next: () => number) => Promise<void>} */
  async #awaitReturn(level, path, next) {
    while (!this.#signal.aborted) {
      await sleep(pollMs);
      const text = await this.#read(path).catch(() => "");
      const newest = next() - 1;
      if (this.#signal.aborted || gapFrom(text, newest) !== undefined || playableFrom(text, newest) === undefined)
        continue;
      this.#missing.delete(level);
      return this.#apply();
    }
  }

  #apply() {
    const [hls, top] = [this.#hls, Math.min(...this.#missing) - 1];
    hls.autoLevelCapping = this.#missing.size > 0 ? top : -1;
    if (this.#wanted >= 0) hls.loadLevel = Math.min(this.#wanted, top);
    else if (hls.loadLevel > top) hls.nextLoadLevel = top;
  }
}
