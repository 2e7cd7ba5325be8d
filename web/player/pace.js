// How far behind the newest listing a viewer is kept.

/** Seconds between two listings. An encoder that uploads long files has them further apart, up to the longest. */
const usualInterval = 2;
const longestInterval = 14;
/** The seconds that cover a late segment or a failover. Each stall adds one, up to mostAdded. */
const margin = 1.8;
const mostAdded = 2;
/** A stall or a long interval counts for this long. */
const memoryMs = 120_000;
/** A viewer who is this many seconds further back is offered the way to live. */
const behindAfter = 3;
/** Speed makes up less than this many seconds, and a jump makes up more. */
const jumpAfter = 5;
/** A change of speed can be heard, so it begins only for this many seconds, and then makes up all of them. */
const tolerance = 0.3;
const speeds = { slower: 0.95, normal: 1, faster: 1.1 };

/** @param {{seconds: number, at: number}} noted */
const recent = ({ seconds, at }) => (performance.now() - at < memoryMs ? seconds : 0);

export class Pace {
  #added = { seconds: 0, at: 0 };
  #interval = { seconds: 0, at: 0 };

  get interval() {
    return Math.max(recent(this.#interval), usualInterval);
  }

  get delay() {
    return this.interval + margin + recent(this.#added);
  }

  get behindAt() {
    return this.delay + behindAfter;
  }

  get jumpAt() {
    return this.delay + jumpAfter;
  }

  noteStall() {
    this.#added = { seconds: Math.min(recent(this.#added) + 1, mostAdded), at: performance.now() };
  }

  /** Takes the seconds between two listings of unbroken video. What the margin covers does not count. @param {number} seconds */
  noteInterval(seconds) {
    if (seconds < usualInterval + margin || seconds > longestInterval) return;
    this.#interval = { seconds: Math.max(seconds, 0.9 * this.interval), at: performance.now() };
  }

  /**
   * Sets the speed that brings a lag to the delay. It leaves a speed that someone else has set.
   * @param {HTMLVideoElement} video
   * @param {number} lag
   */
  steer(video, lag) {
    if (!Object.values(speeds).includes(video.playbackRate)) return;
    const correction = lag > this.delay ? speeds.faster : speeds.slower;
    const corrects = video.playbackRate === correction || Math.abs(lag - this.delay) > tolerance;
    const speed = corrects ? correction : speeds.normal;
    if (video.playbackRate !== speed) video.playbackRate = speed;
  }
}
