// Says how far the live edge has moved on since the newest part. Parts come unevenly: a gateway holds all but a segment's
// last, and a check may delay any. Steering by each would change the speed all the time, so this goes by the median.
import { partSeconds } from "./parts.js";

const remembered = 7;

export class Arrivals {
  /** @type {number[]} when the newest part was due, in ms, as judged by each of the last that came */
  #due = [];

  /** @param {number} seconds the length of a part that has just come */
  note(seconds) {
    this.#due = [...this.#due.map((at) => at + 1000 * seconds), performance.now()].slice(-remembered);
  }

  forget() {
    this.#due = [];
  }

  /** It is absent if no part has come. Parts that came in a burst do not put it more than one part ahead. */
  get dueAt() {
    const newest = this.#due.at(-1);
    const median = this.#due.toSorted((a, b) => a - b)[(this.#due.length - 1) >> 1];
    return newest && Math.min(median, newest + 1000 * partSeconds);
  }
}
