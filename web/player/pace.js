// How far behind the newest listing a viewer is kept.

/** Seconds. A segment takes two of them, and the rest covers a late one or a failover. */
const baseDelay = 3.8;
/** Each stall adds a second to that, up to this many. They are given back after calmMs without one. */
const mostAdded = 2;
const calmMs = 120_000;
/** A viewer who is this many seconds further back is offered the way to live. */
const behindAfter = 3;
/** Speed makes up less than this many seconds, and a jump makes up more. */
const jumpAfter = 5;
const speeds = { slower: 0.95, normal: 1, faster: 1.1 };

export class Pace {
  #added = 0;
  #stalledAt = 0;

  get delay() {
    return baseDelay + this.#addedNow;
  }

  get #addedNow() {
    return performance.now() - this.#stalledAt < calmMs ? this.#added : 0;
  }

  get behindAt() {
    return this.delay + behindAfter;
  }

  get jumpAt() {
    return this.delay + jumpAfter;
  }

  noteStall() {
    [this.#added, this.#stalledAt] = [Math.min(this.#addedNow + 1, mostAdded), performance.now()];
  }

  /**
   * Sets the speed that brings a lag to the delay. It leaves a speed that someone else has set.
   * @param {HTMLVideoElement} video
   * @param {number} lag
   */
  steer(video, lag) {
    if (!Object.values(speeds).includes(video.playbackRate)) return;
    let speed = speeds.normal;
    if (lag > this.delay + 0.15) speed = speeds.faster;
    if (lag < this.delay - 0.6) speed = speeds.slower;
    if (video.playbackRate !== speed) video.playbackRate = speed;
  }
}
