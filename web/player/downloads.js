// Times a feed's downloads, so that the ladder knows the speed of the viewer's connection.
/** @import { Progress } from "./channel.js" */
/** @import { Ladder } from "./ladder.js" */
/** @import { Cause } from "./steps.js" */

/** A download's speed is not judged before this. */
const judgeAfterMs = 700;

export class Downloads {
  #ladder;
  #giveUp;
  /** @type {{rendition: string, slow: boolean} | undefined} */
  #current;
  #lastWasSlow = false;

  /**
   * @param {Ladder} ladder
   * @param {() => void} giveUp ends the download that is under way
   */
  constructor(ladder, giveUp) {
    this.#ladder = ladder;
    this.#giveUp = giveUp;
  }

  get underWay() {
    return this.#current !== undefined;
  }

  /** @returns {Cause | undefined} */
  get slowness() {
    if (!this.#current?.slow) return undefined;
    return this.#ladder.hasLower(this.#current.rendition) ? "slow" : "slowAtLowest";
  }

  /**
   * @template T
   * @param {string} rendition
   * @param {number} seconds the segment's length
   * @param {(onProgress: (progress: Progress) => void) => Promise<T>} load
   */
  async measure(rendition, seconds, load) {
    const download = { rendition, slow: false };
    const allowedMs = 1000 * Math.max(seconds, 1);
    /** @type {Progress} */
    let progress = { loaded: 0, total: 0, ms: 0 };
    this.#current = download;
    try {
      const segment = await load((now) => {
        progress = now;
        download.slow = this.#lastWasSlow || now.ms > allowedMs;
        const remainingMs = (now.ms * (now.total - now.loaded)) / now.loaded;
        if (now.ms > judgeAfterMs && remainingMs > allowedMs) this.#stepDown(now);
      });
      if (progress.loaded > 0) this.#ladder.measure(progress);
      this.#lastWasSlow = progress.ms > allowedMs;
      return segment;
    } finally {
      this.#current = undefined;
    }
  }

  /** Gives a slow download up, if Auto would choose a lower rendition at its speed. @param {Progress} progress */
  #stepDown(progress) {
    const [before] = this.#ladder.preference();
    this.#ladder.measure(progress);
    if (this.#ladder.hasLower(before) && this.#ladder.preference().indexOf(before) > 0) this.#giveUp();
  }
}
