// How far behind the newest video a viewer is kept, and whether they get it in parts.
import { partSeconds } from "./parts.js";

/**
 * All are seconds, but for those in ms.
 * @typedef {object} Rules
 * @property {number} interval between two arrivals
 * @property {number} margin covers a late arrival or a failover
 * @property {number[]} added to the margin, by the number of recent stalls
 * @property {number} tolerance a change of speed can be heard, so it begins only for this much, and then makes up all
 * @property {number} jumpAfter speed makes up less than this, and a jump makes up more
 * @property {number} enough a browser that has this much should be playing
 * @property {number} stallMs a picture that stands still for this long, without enough, has stalled
 * @property {number} nudgeAfterMs one that does so with enough gets a tiny seek
 */

/** @type {Rules} */
const forSegments = {
  interval: 2,
  margin: 1.8,
  added: [0, 1, 2],
  tolerance: 0.3,
  jumpAfter: 5,
  enough: 1,
  stallMs: 700,
  nudgeAfterMs: 300,
};
/** @type {Rules} */
const forParts = {
  interval: partSeconds,
  margin: 1 - partSeconds,
  added: [0, 0, 0.5, 1],
  tolerance: 0.1,
  jumpAfter: 2,
  enough: 0.4,
  stallMs: 150,
  nudgeAfterMs: 90,
};

/** An encoder that uploads long files has its listings further apart, up to this many seconds. */
const longestInterval = 14;
/** A stall or a long interval counts for this long. */
const memoryMs = 120_000;
/** A viewer who stalls with the longest margin for parts gets whole segments for this long. */
const withoutPartsMs = 600_000;
/** A viewer who is this many seconds further back is offered the way to live. */
const behindAfter = 3;
const speeds = { slower: 0.95, normal: 1, faster: 1.1 };

/** @param {{value: number, at: number} | undefined} noted */
const recent = (noted) => (noted && performance.now() - noted.at < memoryMs ? noted.value : 0);

export class Pace {
  /** @type {Map<Rules, {value: number, at: number}>} */
  #stalls = new Map();
  #interval = { value: 0, at: 0 };
  #partsFrom = 0;
  /** Whether the newest video came in parts. */
  inParts = false;

  get takesParts() {
    return performance.now() >= this.#partsFrom;
  }

  get rules() {
    return this.inParts && this.takesParts ? forParts : forSegments;
  }

  get interval() {
    return this.rules === forParts ? forParts.interval : Math.max(recent(this.#interval), forSegments.interval);
  }

  get delay() {
    const { margin, added } = this.rules;
    return this.interval + margin + added[Math.min(recent(this.#stalls.get(this.rules)), added.length - 1)];
  }

  /** The live edge moves on for this long after an arrival. Parts are often a little late, which must not change the speed. */
  get overdueAt() {
    return this.rules === forParts ? this.delay : this.interval;
  }

  get behindAt() {
    return this.delay + behindAfter;
  }

  get longestBacklog() {
    return this.delay + this.rules.jumpAfter;
  }

  /** One more arrival may follow the longest backlog at once. A picture that has just resumed must not jump for that. */
  get jumpAt() {
    return this.longestBacklog + this.rules.interval;
  }

  noteStall() {
    const [rules, at] = [this.rules, performance.now()];
    const value = recent(this.#stalls.get(rules)) + 1;
    this.#stalls.set(rules, { value, at });
    if (rules === forParts && value >= rules.added.length) this.#partsFrom = at + withoutPartsMs;
  }

  /** Takes the seconds between two listings of unbroken video. What the margin covers does not count. @param {number} seconds */
  noteInterval(seconds) {
    if (seconds < forSegments.interval + forSegments.margin || seconds > longestInterval) return;
    this.#interval = { value: Math.max(seconds, 0.9 * this.interval), at: performance.now() };
  }

  /**
   * Sets the speed that brings a lag to the delay. It leaves a speed that someone else has set.
   * @param {HTMLVideoElement} video
   * @param {number} lag
   */
  steer(video, lag) {
    if (!Object.values(speeds).includes(video.playbackRate)) return;
    const correction = lag > this.delay ? speeds.faster : speeds.slower;
    const corrects = video.playbackRate === correction || Math.abs(lag - this.delay) > this.rules.tolerance;
    const speed = corrects && lag !== this.delay ? correction : speeds.normal;
    if (video.playbackRate !== speed) video.playbackRate = speed;
  }
}
