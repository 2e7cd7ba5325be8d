// Plays a channel in a video element, and shows only what it has verified. It knows nothing of the page around it.
//
// The feed brings segments, and the buffer gives them to the browser. Trouble on the network never reaches the buffer,
// so it costs no viewer their place.
/** @import { Cause, Segment } from "./feed.js" */
/** @import { Liveness } from "./liveness.js" */
/** @import { Verdict, Wanted } from "./proof.js" */
import { canDecode, MediaBuffer } from "./buffer.js";
import { Channel } from "./channel.js";
import { Feed } from "./feed.js";
import { Gateways } from "./gateways.js";
import { Ladder } from "./ladder.js";
import { liveness, over, stopped } from "./liveness.js";
import { Pace } from "./pace.js";
import { lastSeconds, secondsOf } from "./playlist.js";

const tickMs = 100;
/** A paused viewer's video is fetched this many seconds ahead. */
const mostAhead = 60;
/** A lone segment waits this long before it ends a stall. The one after it may then be as much late. */
const headStartMs = 700;
/** A picture that has stood still for this long is a stall, and its cause is shown. */
const stallMs = 700;
/** After a stall, Chromium waits for seconds more of video than it needs. A tiny seek makes it play what it has. */
const nudgeAfterMs = 300;
/** A buffer is replaced once the browser has had later video for this long, and played none. */
const stuckAfterMs = 4000;

/**
 * @typedef {Cause | "playing" | "soundOnly" | "noPicture" | "paused" | "pausedBeforeNext" | "ready"} State
 *
 * @typedef {object} Status
 * @property {State} state
 * @property {boolean} paused
 * @property {boolean} behind there is newer video than the viewer would come to by watching
 * @property {string[]} qualities what the viewer can choose, highest first
 * @property {{start: number, end: number, at: number}} [seekable] the video's times that are in hand, and the viewer's
 * @property {Verdict} [onScreen] the segment that is playing, or last played
 * @property {Liveness} [liveness] of that segment
 *
 * @typedef {object} Observer
 * @property {(status: Status) => void} onStatus is called several times a second
 * @property {(verdict: Verdict) => void} onVerified
 * @property {(wanted: Wanted, error: Error) => void} onRefused is called for each copy that fails its proof
 * @property {(position: number) => void} onGap
 * @property {(base: string) => void} onGateway is called with the one that has just answered
 *
 * @typedef {object} Source
 * @property {string} network the key that every proof must lead back to, in hex
 * @property {string} channel
 * @property {string[]} bases each gateway's URL of the channel's folder, the preferred one first
 */

export class Player {
  #video;
  #observer;
  #feed;
  #ladder = new Ladder();
  #pace = new Pace();
  #life = new AbortController();
  /** @type {MediaBuffer | undefined} */
  #buffer;
  /** @type {Segment[]} those that are in no buffer yet */
  #queue = [];
  #queuedAt = 0;
  /** @type {Verdict | undefined} */
  #newest;
  /** @type {{verdict: Verdict, capturedAt: number} | undefined} */
  #onScreen;
  /** By the viewer, or by a browser that lets nothing start unasked. It outlasts a buffer. */
  #paused = false;
  /** It is false while the viewer is behind by their own choice. */
  #following = true;
  #time = 0;
  #movedAt = -Infinity;
  #stalled = true;
  /** @type {number | undefined} since when the browser has had video that it does not play */
  #stuckAt;
  #nudged = false;
  #undecodable = false;

  /**
   * Starts to play.
   * @param {HTMLVideoElement} video
   * @param {Source} source
   * @param {Observer} observer
   */
  constructor(video, { network, channel, bases }, observer) {
    this.#video = video;
    this.#observer = observer;
    const gateways = new Gateways(bases, observer.onGateway);
    this.#feed = new Feed(new Channel({ network, channel }, gateways, observer.onRefused), this.#ladder, {
      liveDelay: () => (this.#following ? { keep: this.#pace.delay, limit: this.#pace.jumpAt } : undefined),
      starved: () => this.#starved,
      full: () => this.#ahead > mostAhead,
      canDecode,
      onInterval: (seconds) => this.#pace.noteInterval(seconds),
      onSegment: (segment) => this.#take(segment),
      onGap: observer.onGap,
    });
    const { signal } = this.#life;
    for (const event of ["play", "pause", "seeking", "ended"]) {
      video.addEventListener(event, () => this.#tick(), { signal });
    }
    const timer = setInterval(() => this.#tick(), tickMs);
    signal.addEventListener("abort", () => clearInterval(timer));
    this.#feed.run(signal);
  }

  /** Ends it for good. */
  stop() {
    this.#life.abort();
    this.#dropBuffer();
  }

  play() {
    if (this.#movedAt === -Infinity) return this.goLive(); // Nothing has played, so there is no place to keep.
    this.#start();
  }

  pause() {
    this.#paused = !this.#video.ended;
    this.#video.pause();
  }

  /** Goes to one of the video's times, or as near to it as there is video. @param {number} time */
  seek(time) {
    const range = this.#seekable();
    if (!range) return;
    if (time >= range.end && !this.#feed.over) return this.goLive();
    this.#video.currentTime = Math.min(Math.max(time, range.start), range.end);
  }

  goLive() {
    this.#following = true;
    if (this.#feed.backlog > this.#pace.delay) {
      this.#queue = [];
      this.#dropBuffer();
      this.#feed.interrupt();
    } else {
      this.#skipToNewest();
    }
    this.#start();
  }

  /**
   * At the live edge, a new quality begins with the next segment. Further back, what is in hand is fetched again.
   * @param {string} rendition or "" for Auto
   */
  setQuality(rendition) {
    this.#ladder.wanted = rendition;
    const current = this.#buffer?.playhead().segment ?? this.#queue.at(0);
    if (!current || this.#video.ended || this.#atLiveEdge) return this.#feed.interrupt();
    this.#queue = [];
    this.#dropBuffer();
    this.#feed.seek(current.verdict.position);
  }

  /** The seconds of verified video that have yet to play. */
  get #ahead() {
    return (this.#buffer?.playhead().ahead ?? 0) + secondsOf(this.#queue);
  }

  /** The seconds between the picture and the live edge, which moves on until the next segment is due. */
  get #lag() {
    return this.#ahead + this.#feed.backlog + Math.min(this.#feed.age, this.#pace.interval);
  }

  get #atLiveEdge() {
    return this.#following && !this.#feed.over;
  }

  get #starved() {
    return !this.#paused && this.#stalled && (this.#buffer?.playhead().ahead ?? 0) < 1;
  }

  #start() {
    this.#paused = false;
    if (this.#buffer) this.#video.play().catch(() => {}); // The video then stays paused, which the next tick sees.
  }

  /** @param {Segment} segment */
  #take(segment) {
    if (this.#queue.length === 0) this.#queuedAt = performance.now();
    this.#queue.push(segment);
    this.#newest = segment.verdict;
    this.#observer.onVerified(segment.verdict);
    queueMicrotask(() => this.#tick());
  }

  #dropBuffer() {
    this.#buffer?.destroy();
    [this.#buffer, this.#time, this.#stuckAt, this.#nudged] = [undefined, 0, undefined, false];
  }

  /** Skips all that is in hand but for the live delay. */
  #skipToNewest() {
    const { buffered, currentTime } = this.#video;
    if (this.#queue.length > 0) {
      this.#queue = lastSeconds(this.#queue, this.#pace.delay);
      this.#dropBuffer();
    } else if (buffered.length > 0) {
      const wanted = currentTime + this.#lag - this.#feed.backlog - this.#pace.delay;
      this.#video.currentTime = Math.max(currentTime, Math.min(wanted, buffered.end(buffered.length - 1) - 1));
    }
  }

  #tick() {
    if (this.#life.signal.aborted) return;
    this.#watchVideo();
    this.#stayInBuffer();
    this.#unstick();
    this.#keepPace();
    this.#fillBuffer();
    this.#observer.onStatus(this.#status());
  }

  /** Notes what the video has done since the last tick, whoever made it do so. */
  #watchVideo() {
    const [video, now] = [this.#video, performance.now()];
    if (this.#buffer && !this.#buffer.failed) {
      this.#paused = video.paused && !video.ended;
      const moved = video.currentTime - this.#time;
      if (moved < -1) this.#following = false;
      if (Math.abs(moved) > 0.02) this.#time = video.currentTime;
      if (moved > 0.02 && !video.paused && !video.seeking) [this.#movedAt, this.#undecodable] = [now, false];
      if (video.readyState >= video.HAVE_CURRENT_DATA || video.seeking) {
        const { segment, played } = this.#buffer.playhead();
        const { verdict } = segment;
        this.#onScreen = { verdict, capturedAt: verdict.time && verdict.time + 1000 * played };
      }
    }
    const stalled = video.ended || now - this.#movedAt > stallMs;
    const began = stalled && !this.#stalled;
    this.#stalled = stalled;
    if (began && this.#starved && this.#atLiveEdge) this.#pace.noteStall();
  }

  /** Deals with a browser that has video and does not play it: first by a tiny seek, and then by a new buffer. */
  #unstick() {
    if (!this.#buffer) return;
    const video = this.#video;
    const { ahead, later } = this.#buffer.playhead();
    const hasLaterSegment = later.length > 0 || this.#queue.length > 0;
    const stuckMs = this.#timeStuck(ahead > 1 || hasLaterSegment);

    if (this.#buffer.failed || (hasLaterSegment && stuckMs > stuckAfterMs)) {
      this.#undecodable = this.#buffer.failed && video.played.length === 0;
      this.#queue.unshift(...later);
      this.#dropBuffer();
    } else if (stuckMs > nudgeAfterMs && !this.#nudged && video.readyState === video.HAVE_CURRENT_DATA) {
      this.#nudged = true;
      video.currentTime += 0.001;
    }
  }

  /** Returns for how many ms the picture has stood still with video in hand. @param {boolean} hasVideo */
  #timeStuck(hasVideo) {
    const now = performance.now();
    const still = !this.#paused && !this.#video.ended && now - this.#movedAt > nudgeAfterMs;
    if (!still || !hasVideo) [this.#stuckAt, this.#nudged] = [undefined, false];
    else this.#stuckAt ??= now;
    return now - (this.#stuckAt ?? now);
  }

  /** A browser that plays an ended video again goes to time 0, which it may have dropped. */
  #stayInBuffer() {
    const { buffered, currentTime } = this.#video;
    if (buffered.length > 0 && currentTime < buffered.start(0) - 1) this.#video.currentTime = buffered.start(0);
  }

  #keepPace() {
    const current = this.#feed.age < this.#pace.interval + 0.5; // While nothing is being listed, the lag shrinks by itself.
    if (this.#paused) this.#following = false;
    else if (current && this.#lag < this.#pace.delay + 1) this.#following = true;
    if (this.#atLiveEdge && !this.#stalled && this.#ahead > this.#pace.jumpAt) this.#skipToNewest();
    this.#pace.steer(this.#video, this.#atLiveEdge ? this.#lag : this.#pace.delay);
  }

  /** Moves the queue to the buffer. Segments with other tracks wait until that has played out, and get a new one. */
  #fillBuffer() {
    const queue = this.#queue;
    const lone = queue.length === 1 && this.#feed.backlog === 0 && !this.#feed.over;
    if (lone && this.#starved && performance.now() - this.#queuedAt < headStartMs) return;
    if (queue.length > 0 && (!this.#buffer || this.#video.ended)) {
      this.#dropBuffer();
      this.#buffer = new MediaBuffer(this.#video, /** @type {Segment} */ (queue.shift()));
      if (!this.#paused) this.#start();
    }
    while (queue.length > 0 && this.#buffer?.accepts(queue[0])) {
      this.#buffer.add(/** @type {Segment} */ (queue.shift()));
    }
    if (queue.length > 0 || this.#feed.exhausted) this.#buffer?.close();
  }

  /** @returns {Status} */
  #status() {
    const onScreen = this.#onScreen?.verdict;
    const superseded = onScreen !== undefined && onScreen.broadcast !== this.#newest?.broadcast;
    const behind = !this.#following && (superseded || (!this.#feed.over && this.#lag > this.#pace.behindAt));
    const state = this.#state(superseded);
    const [paused, qualities, seekable] = [this.#paused, this.#ladder.choices, this.#seekable()];
    return { state, paused, behind, qualities, seekable, onScreen, liveness: this.#liveness(behind) };
  }

  /** It ends where a live viewer would be. */
  #seekable() {
    const { buffered, currentTime: at } = this.#video;
    if (!this.#buffer || buffered.length === 0) return undefined;
    const last = buffered.end(buffered.length - 1);
    const end = this.#feed.over ? last : Math.min(at + this.#lag - this.#pace.delay, last);
    return { start: buffered.start(0), end: this.#atLiveEdge ? at : Math.max(end, at), at };
  }

  /** @type {(superseded: boolean) => State} */
  #state(superseded) {
    if (this.#paused && this.#movedAt === -Infinity) return "ready";
    if (this.#paused) return superseded ? "pausedBeforeNext" : "paused";
    if (!this.#stalled && this.#buffer?.hasPicture === false) return this.#ladder.soundOnly ? "soundOnly" : "noPicture";
    if (!this.#stalled) return "playing";
    if (this.#undecodable) return "undecodable";
    if (this.#ahead > 1 && !this.#video.ended) return this.#onScreen ? "buffering" : "loading";
    return this.#feed.cause;
  }

  /** @param {boolean} behind */
  #liveness(behind) {
    if (!this.#onScreen) return undefined;
    if (this.#feed.over) return over;
    if (this.#starved) return stopped;
    const { capturedAt } = this.#onScreen;
    // An encoder's absence takes no time in the buffer, but the viewer is behind by that too.
    const lagMs = Math.max(1000 * (this.#lag - this.#pace.delay), capturedAt && (this.#newest?.time ?? 0) - capturedAt);
    return liveness(capturedAt, Date.now(), behind ? lagMs : 0);
  }
}
