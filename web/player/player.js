// Plays a channel or a recording in a video element, and shows only what it has verified. It knows nothing of the page
// around it.
//
// A feed brings segments, and the buffer gives them to the browser. Trouble on the network never reaches the buffer,
// so it costs no viewer their place.
/** @import { AdBreak } from "./adbreaks.js" */
/** @import { OnRefused } from "./channel.js" */
/** @import { Metadata } from "./cues.js" */
/** @import { Segment, Verified, Viewer } from "./feed.js" */
/** @import { Liveness } from "./liveness.js" */
/** @import { Recording } from "./recording.js" */
/** @import { Address } from "./source.js" */
/** @import { Cause } from "./steps.js" */
import { AdBreaks } from "./adbreaks.js";
import { AudienceReports } from "./audience.js";
import { canDecode, MediaBuffer } from "./buffer.js";
import { CueClock } from "./cues.js";
import { Feed } from "./feed.js";
import { Ladder } from "./ladder.js";
import { liveness, over, recorded, stopped } from "./liveness.js";
import { Pace } from "./pace.js";
import { lastSeconds, secondsOf } from "./playlist.js";
import { RecordedFeed } from "./recorded-feed.js";
import { Source } from "./source.js";
import { isTakedown } from "./steps.js";

const tickMs = 100;
/** A paused viewer's video is fetched this many seconds ahead. */
const mostAhead = 60;
/** Less is fetched for a viewer who has yet to press play, since a page may hold many such players. */
const aheadUntilPlayed = 3;
/** A lone segment waits this long before it ends a stall. The one after it may then be as much late. */
const headStartMs = 700;
/** Once a picture has stood still for this long, the cause is shown. */
const stallMs = 700;
/** A buffer is replaced once the browser has had later video for this long, and played none. */
const stuckAfterMs = 4000;
/** A viewer within this many seconds of a growing recording's end has no newer video to go to. */
const nearEnd = 20;
/** A viewer who gets live video in place of the moment that they asked for is told so for this long, or until it is on air. */
const momentMissingMs = 10_000;

/**
 * @typedef {Cause | "playing" | "soundOnly" | "noPicture" | "paused" | "pausedBeforeNext" | "ready"} State
 *
 * The times that a viewer can go to, and their own. With a recording they are seconds from its start. Without one they
 * are the video's times that are in hand. While the broadcast lasts, they end where a live viewer would be.
 * @typedef {{start: number, end: number, at: number, recording?: Recording}} Seekable
 *
 * @typedef {object} Status
 * @property {State} state
 * @property {boolean} paused
 * @property {boolean} behind there is newer video than the viewer would come to by watching
 * @property {string[]} qualities what the viewer can choose, highest first
 * @property {Seekable} [seekable]
 * @property {Verified} [onScreen] the segment that is playing, or last played
 * @property {Liveness} [liveness] of that segment
 * @property {boolean} inRecording the state is a recording's, and not the live channel's
 * @property {boolean} momentMissing the viewer asked for a moment that the channel has no recording of
 *
 * @typedef {object} Observer
 * @property {(status: Status) => void} onStatus is called several times a second
 * @property {(verdict: Verified) => void} onVerified
 * @property {OnRefused} onRefused
 * @property {(position: number) => void} onGap
 * @property {(item: Metadata) => void} onMetadata
 * @property {(edge: AdBreak) => void} onAdBreak
 * @property {(base: string) => void} onGateway is called with the one that has just answered
 */

export class Player {
  #video;
  #observer;
  #source;
  #cues;
  #breaks;
  /** @type {Feed | RecordedFeed} */
  #feed;
  #feedLife = new AbortController();
  #ladder = new Ladder();
  #pace = new Pace();
  #reports = new AudienceReports();
  #life = new AbortController();
  /** @type {MediaBuffer | undefined} */
  #buffer;
  /** @type {Segment[]} those that are in no buffer yet */
  #queue = [];
  #queuedAt = 0;
  /** @type {Verified | undefined} */
  #newest;
  /** @type {{verdict: Verified, played: number} | undefined} */
  #onScreen;
  /** @type {Verified | undefined} the one that was on screen when the video last ran out for good */
  #lastOfBroadcast;
  /** By the viewer, or by a browser that lets nothing start unasked. It outlasts a buffer. */
  #paused = false;
  /** It is false while the viewer is behind by their own choice. */
  #following = true;
  #time = 0;
  #movedAt = -Infinity;
  #stalled = true;
  /** The picture has moved since it last ran out of video, or was sent elsewhere. */
  #running = false;
  /** @type {number | undefined} since when the browser has had video that it does not play */
  #stuckAt;
  #nudged = false;
  #undecodable = false;
  /** @type {number | undefined} a place in a channel's recording, which has yet to be found. Nothing plays meanwhile. */
  #wantedStart;
  /** @type {number | undefined} when that place turned out not to exist, while the viewer is still being told so */
  #momentMissedAt;
  /** The viewer asked for live video before the channel was known to be on air. */
  #wantsLive = false;

  /**
   * Starts to play.
   * @param {HTMLVideoElement} video
   * @param {Address} address
   * @param {Observer} observer
   */
  constructor(video, address, observer) {
    this.#video = video;
    this.#observer = observer;
    this.#cues = new CueClock(observer.onMetadata);
    this.#breaks = new AdBreaks(observer.onAdBreak);
    this.#source = new Source(address, {
      onRefused: observer.onRefused,
      onGateway: (base, ofRecording) => {
        if (!ofRecording) this.#reports.gateway = base;
        if (ofRecording === !this.#live) observer.onGateway(base);
      },
    });
    const { live, recording } = this.#source;
    this.#feed = live
      ? new Feed(live, this.#ladder, this.#viewer)
      : this.#feedOf(/** @type {Recording} */ (recording), { start: address.start ?? 0 });
    if (live) this.#wantedStart = address.start;
    const { signal } = this.#life;
    for (const event of ["play", "pause", "seeking", "ended"]) {
      video.addEventListener(event, () => this.#tick(), { signal });
    }
    const timer = setInterval(() => this.#tick(), tickMs);
    signal.addEventListener("abort", () => clearInterval(timer));
    this.#switchTo(this.#feed);
    this.#source.followRecording(signal, () => this.#wantedStart !== undefined);
  }

  /** Ends it for good. */
  stop() {
    this.#life.abort();
    this.#feedLife.abort();
    this.#dropBuffer();
  }

  /** Uses another playback token from the next request on. @param {string} token */
  setToken(token) {
    this.#source.token = token;
    if (this.#feed.cause === "notAuthorised") this.#feed.interrupt();
    else this.#live?.askAgain(); // A request that waits is refused if its token is revoked meanwhile.
  }

  play() {
    const hasPlace = this.#movedAt > -Infinity || this.#wantedStart !== undefined;
    if (this.#live && !hasPlace) return this.goLive();
    if (!this.#live && this.#feed.exhausted && (this.#video.ended || this.#ahead === 0)) this.seek(0);
    this.#start();
  }

  pause() {
    this.#paused = !this.#video.ended;
    this.#video.pause();
  }

  /** Goes to one of the times of Status.seekable, or as near to it as there is video. @param {number} time */
  seek(time) {
    this.#wantsLive = false;
    const range = this.#seekable();
    if (!range) return this.#seekEarly(time);
    if (time >= range.end && !this.#feed.over) return this.goLive();
    const start = Math.min(Math.max(time, range.start), range.end);
    const inHand = range.recording ? this.#buffer?.find(start, ({ verdict }) => this.#placeOf(verdict)?.start) : start;
    if (inHand !== undefined) this.#video.currentTime = inHand;
    else if (range.recording) this.#jumpTo(this.#feedOf(range.recording, { start }));
  }

  /** @param {number} time */
  #seekEarly(time) {
    const start = Math.max(time, 0);
    if (this.#feed instanceof RecordedFeed) this.#jumpTo(this.#feedOf(this.#feed.recording, { start }));
    else this.#wantedStart = start;
  }

  /** Goes so many seconds on, or back. @param {number} seconds */
  skip(seconds) {
    const range = this.#seekable();
    if (range) this.seek(range.at + seconds);
  }

  /** A player of a growing recording goes to its channel. If its token opens only the recording, it goes to the end of that. */
  goLive() {
    if (this.#broadcastGoesOn) this.#source.goLive();
    this.#wantedStart = undefined;
    const { live, recording, onAir } = this.#source;
    this.#wantsLive = !live && onAir === undefined;
    if (this.#live && this.#live.backlog <= this.#pace.delay) {
      this.#skipToNewest(this.#lag(this.#live));
    } else if (this.#live) {
      this.#dropVideo();
      this.#live.restartSegment();
    } else if (live) {
      this.#jumpTo(new Feed(live, this.#ladder, this.#viewer));
    } else if (recording) {
      this.#jumpTo(this.#feedOf(recording, { start: Math.max(recording.seconds - this.#pace.delay, 0) }));
    }
    this.#following = true;
    this.#start();
  }

  /**
   * At the live edge, a new quality begins with the next segment. Further back, what is in hand is fetched again.
   * @param {string} rendition or "" for Auto
   */
  setQuality(rendition) {
    this.#ladder.wanted = rendition;
    const current = this.#current;
    if (!current || this.#video.ended || this.#atLiveEdge) this.#feed.interrupt();
    else this.#fetchAgain(current);
  }

  /** Drops the video in hand, and keeps the viewer's place. @param {Segment} current */
  #fetchAgain(current) {
    const range = this.#seekable();
    if (range?.recording) return this.#jumpTo(this.#feedOf(range.recording, { start: range.at }));
    this.#dropVideo();
    this.#live?.seek(current.verdict.position);
  }

  /** Stops at the first refusal, though up to a minute may be in hand. A new token goes on from the same place. */
  #stopForTakedown() {
    const current = this.#current;
    if (!current) return;
    if (!this.#atLiveEdge) return this.#fetchAgain(current);
    this.#dropVideo();
    this.#live?.restartSegment();
  }

  /** The segment at the viewer's place, if it is in hand. */
  get #current() {
    return this.#buffer?.playhead().segment ?? this.#queue.at(0);
  }

  /** @returns {Viewer} */
  get #viewer() {
    return {
      liveDelay: () => (this.#following ? { keep: this.#pace.delay, limit: this.#pace.longestBacklog } : undefined),
      starved: () => this.#starved,
      full: () => this.#wantedStart !== undefined || this.#ahead > (this.#awaitsPlay ? aheadUntilPlayed : mostAhead),
      takesParts: () => this.#pace.takesParts,
      onLiveEdge: (inParts) => this.#setInParts(inParts),
      canDecode,
      onInterval: (seconds) => this.#pace.noteInterval(seconds),
      onSegment: (segment) => this.#take(segment),
      onGap: (position) => {
        this.#breaks.pass(position);
        this.#observer.onGap(position);
      },
      onTakedown: () => this.#stopForTakedown(),
    };
  }

  /**
   * @param {Recording} recording
   * @param {{start: number, number?: number}} from
   */
  #feedOf(recording, from) {
    return new RecordedFeed(recording, from, this.#ladder, this.#viewer);
  }

  /** @param {boolean} inParts */
  #setInParts(inParts) {
    this.#pace.inParts = inParts;
    this.#ladder.inParts = inParts;
  }

  /** Lets another feed follow on from what is in hand. @param {Feed | RecordedFeed} feed */
  #switchTo(feed) {
    this.#feedLife.abort();
    this.#setInParts(false);
    [this.#feed, this.#feedLife] = [feed, new AbortController()];
    feed.run(this.#feedLife.signal);
    if (feed instanceof RecordedFeed) this.#source.followBroadcast(this.#feedLife.signal);
  }

  /** @param {Feed | RecordedFeed} feed */
  #jumpTo(feed) {
    this.#dropVideo();
    [this.#onScreen, this.#stalled, this.#running] = [undefined, true, false];
    this.#movedAt = Math.min(this.#movedAt, performance.now() - stallMs);
    this.#switchTo(feed);
  }

  /** The feed, if it is the live channel's. */
  get #live() {
    return this.#feed instanceof Feed ? this.#feed : undefined;
  }

  /** Says where a segment is in the recording, if there is one. @param {Verified} verdict */
  #placeOf(verdict) {
    return verdict.recorded ?? this.#source.recording?.placeOf(verdict.position);
  }

  /** The seconds of verified video that have yet to play. */
  get #ahead() {
    return (this.#buffer?.playhead().ahead ?? 0) + secondsOf(this.#queue);
  }

  /** The seconds between the picture and the live edge. @param {Feed} live */
  #lag(live) {
    return this.#ahead + live.backlog + Math.min(live.age, this.#pace.overdueAt);
  }

  get #atLiveEdge() {
    return this.#following && this.#live?.over === false;
  }

  get #broadcastGoesOn() {
    const { live, recording, onAir } = this.#source;
    return onAir === true && (live !== undefined || recording?.seenGrowing === true);
  }

  get #awaitsPlay() {
    return this.#paused && this.#movedAt === -Infinity;
  }

  get #starved() {
    return this.#stalled && this.#lacksVideo;
  }

  get #lacksVideo() {
    return !this.#paused && (this.#buffer?.playhead().ahead ?? 0) < this.#pace.rules.enough;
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
    this.#cues.add(segment.verdict);
    this.#breaks.add(segment.verdict);
    if (this.#live) this.#reports.noteSegment(segment.verdict.position, this.#source.reportsPath);
    this.#observer.onVerified(segment.verdict);
    queueMicrotask(() => this.#tick());
  }

  #dropBuffer() {
    this.#buffer?.destroy();
    [this.#buffer, this.#time, this.#stuckAt, this.#nudged] = [undefined, 0, undefined, false];
  }

  #dropVideo() {
    this.#queue = [];
    this.#dropBuffer();
  }

  /** Skips all that is in hand but for the live delay. @param {number} lag the seconds from the picture to the newest video */
  #skipToNewest(lag) {
    const { buffered, currentTime } = this.#video;
    if (this.#queue.length > 0) {
      this.#queue = lastSeconds(this.#queue, this.#pace.delay);
      this.#dropBuffer();
    } else if (buffered.length > 0) {
      const wanted = currentTime + lag - this.#pace.delay;
      this.#video.currentTime = Math.max(currentTime, Math.min(wanted, buffered.end(buffered.length - 1) - 1));
    }
  }

  #tick() {
    if (this.#life.signal.aborted) return;
    this.#watchVideo();
    if (this.#live?.over && this.#source.suspended) this.#dropVideo(); // Its playlist only ends, and refuses nothing.
    this.#stayInBuffer();
    this.#unstick();
    this.#fillBuffer();
    this.#keepPace();
    this.#keepPlace();
    this.#goToWantedStart();
    this.#returnToChannel();
    this.#tellOfCues();
    const status = this.#status();
    this.#reports.noteState(status.state);
    this.#observer.onStatus(status);
  }

  #tellOfCues() {
    if (this.#live?.over) this.#breaks.endPlaylist(this.#live.end);
    if (!this.#onScreen) return;
    const { verdict, played } = this.#onScreen;
    const hasRunOut = this.#queue.length === 0 && (this.#buffer ? this.#video.ended : this.#feed.exhausted);
    // A break that the broadcast's end has cut stays over while the next broadcast loads.
    if (hasRunOut && this.#feed.exhausted) this.#lastOfBroadcast = verdict;
    this.#breaks.reach(verdict.position, verdict === this.#lastOfBroadcast);
    this.#cues.reach(verdict.position, played);
  }

  /** Notes what the video has done since the last tick, whoever made it do so. */
  #watchVideo() {
    const [video, now] = [this.#video, performance.now()];
    if (this.#buffer && !this.#buffer.failed) {
      this.#paused = video.paused && !video.ended;
      const moved = video.currentTime - this.#time;
      if (moved < -1) this.#following = false;
      if (Math.abs(moved) > 0.02) this.#time = video.currentTime;
      if (moved > 0.02 && !video.paused && !video.seeking) {
        [this.#movedAt, this.#running, this.#undecodable] = [now, true, false];
      }
      if (video.readyState >= video.HAVE_CURRENT_DATA || video.seeking) {
        const { segment, played } = this.#buffer.playhead();
        this.#onScreen = { verdict: segment.verdict, played: (segment.offset ?? 0) + played };
      }
    }
    this.#stalled = video.ended || now - this.#movedAt > stallMs;
    if (this.#running && (video.ended || now - this.#movedAt > this.#pace.rules.stallMs)) {
      this.#running = false;
      if (this.#lacksVideo && this.#atLiveEdge) this.#pace.noteStall();
    }
  }

  /**
   * Deals with a browser that has video and does not play it: first by a tiny seek, and then by a new buffer.
   * After a stall, Chromium waits for seconds more of video than it needs.
   */
  #unstick() {
    if (!this.#buffer) return;
    const video = this.#video;
    const { ahead, later } = this.#buffer.playhead();
    const { enough, nudgeAfterMs } = this.#pace.rules;
    const hasLaterSegment = later.length > (this.#pace.inParts ? 1 : 0) || this.#queue.length > 0;
    const stuckMs = this.#timeStuck(ahead > enough || hasLaterSegment);

    if (this.#buffer.failed || (hasLaterSegment && stuckMs > stuckAfterMs)) {
      this.#undecodable = this.#buffer.failed && video.played.length === 0;
      this.#queue.unshift(...later);
      this.#dropBuffer();
    } else if (stuckMs > nudgeAfterMs && !this.#nudged && video.readyState === video.HAVE_CURRENT_DATA) {
      this.#nudged = true;
      this.#buffer.nudge();
    }
  }

  /** Returns for how many ms the picture has stood still with video in hand. @param {boolean} hasVideo */
  #timeStuck(hasVideo) {
    const now = performance.now();
    const still = !this.#paused && !this.#video.ended && now - this.#movedAt > this.#pace.rules.nudgeAfterMs;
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
    const live = this.#live;
    if (!live) return this.#pace.steer(this.#video, this.#pace.delay);
    const current = live.age < this.#pace.interval + 0.5; // While nothing is being listed, the lag shrinks by itself.
    if (this.#paused) this.#following = false;
    else if (current && this.#lag(live) < this.#pace.delay + 1) this.#following = true;
    if (this.#atLiveEdge && !this.#stalled && this.#ahead > this.#pace.jumpAt) {
      this.#skipToNewest(this.#lag(live) - live.backlog);
    }
    this.#pace.steer(this.#video, this.#atLiveEdge ? this.#lag(live) : this.#pace.delay);
  }

  /** The live playlist would soon leave a paused viewer's place behind, so the recording takes over. */
  #keepPlace() {
    if (!this.#live || this.#following || this.#movedAt === -Infinity || this.#ahead <= mostAhead) return;
    const { recording } = this.#source;
    const next = this.#newest && recording?.placeOf(this.#newest.position + 1);
    if (recording && next) this.#switchTo(this.#feedOf(recording, next));
  }

  #goToWantedStart() {
    const [start, { recording, recordingKnown, onAir }] = [this.#wantedStart, this.#source];
    if (onAir && performance.now() - (this.#momentMissedAt ?? 0) > momentMissingMs) this.#momentMissedAt = undefined;
    if (start === undefined || !recordingKnown) return;
    this.#wantedStart = undefined;
    if (recording && start < recording.seconds) this.#jumpTo(this.#feedOf(recording, { start }));
    else if (start > 0) this.#momentMissedAt = performance.now();
  }

  /** Only the live playlist says that a broadcast has ended, or has the next. So it takes over where the recording runs out. */
  #returnToChannel() {
    const [feed, source] = [this.#feed, this.#source];
    if (feed instanceof Feed) return source.noteOnAir(!feed.over && feed.cause !== "offAir");
    if (this.#wantsLive && !this.#paused && this.#broadcastGoesOn) return this.goLive();
    if (this.#queue.length > 0 || !this.#lacksVideo) return;
    // A viewer who catches up with a growing recording has been watching its channel, if their token opens that.
    if (feed.atEnd && !feed.over && source.onAir !== undefined) source.goLive();
    if (!source.live || !(feed.atEnd || feed.missing)) return;
    const next = new Feed(source.live, this.#ladder, this.#viewer);
    if (this.#newest) next.followOn(this.#newest);
    this.#following = true;
    this.#switchTo(next);
  }

  /** Moves the queue to the buffer. Segments with other tracks wait until that has played out, and get a new one. */
  #fillBuffer() {
    const queue = this.#queue;
    const lone = queue.length === 1 && !this.#feed.hasMore && !this.#feed.over;
    if (lone && this.#starved && performance.now() - this.#queuedAt < headStartMs) return;
    const needsBuffer = !this.#buffer || this.#video.ended;
    while (needsBuffer && queue[0]?.offset) queue.shift(); // It must begin with a keyframe.
    if (needsBuffer && queue.length > 0) {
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
    const live = this.#live;
    const superseded = live !== undefined && onScreen !== undefined && onScreen.broadcast !== this.#newest?.broadcast;
    const [paused, qualities, seekable] = [this.#paused, this.#ladder.choices, this.#seekable()];
    const behind = live ? this.#isBehind(live, superseded) : this.#canLeaveRecording(seekable);
    return {
      state: this.#state(superseded),
      paused,
      behind,
      qualities,
      seekable,
      onScreen,
      liveness: this.#liveness(behind),
      inRecording: !live || this.#wantedStart !== undefined,
      momentMissing: this.#momentMissedAt !== undefined,
    };
  }

  /**
   * @param {Feed} live
   * @param {boolean} superseded
   */
  #isBehind(live, superseded) {
    if (this.#wantedStart !== undefined) return this.#source.recordingFailure !== undefined && live.hasMore;
    return !this.#following && (superseded || (!live.over && this.#lag(live) > this.#pace.behindAt));
  }

  /** @param {Seekable | undefined} range */
  #canLeaveRecording(range) {
    if (this.#source.onAir !== undefined) return this.#broadcastGoesOn;
    return range !== undefined && !this.#feed.over && range.end - range.at > nearEnd;
  }

  /** @returns {Seekable | undefined} */
  #seekable() {
    const [feed, onScreen] = [this.#feed, this.#onScreen];
    const start = onScreen && this.#placeOf(onScreen.verdict)?.start;
    const at = onScreen && start !== undefined ? start + onScreen.played : undefined;
    if (feed instanceof RecordedFeed) {
      const { recording, from } = feed;
      return recording.entries > 0 ? { start: 0, end: recording.seconds, at: at ?? from, recording } : undefined;
    }
    const { recording } = this.#source;
    if (!recording || (at === undefined && (onScreen || recording.ready))) return this.#inHand(feed);
    if (at === undefined) return { start: 0, end: recording.seconds, at: recording.seconds, recording };
    const later = feed.over ? this.#ahead + feed.backlog : this.#lag(feed) - this.#pace.delay;
    return { start: 0, end: this.#atLiveEdge ? at : at + Math.max(later, 0), at, recording };
  }

  /** @param {Feed} live */
  #inHand(live) {
    const { buffered, currentTime: at } = this.#video;
    if (!this.#buffer || buffered.length === 0) return undefined;
    const last = buffered.end(buffered.length - 1);
    const end = live.over ? last : Math.min(at + this.#lag(live) - this.#pace.delay, last);
    return { start: Math.min(buffered.start(0), at), end: this.#atLiveEdge ? at : Math.max(end, at), at };
  }

  /** @type {(superseded: boolean) => State} */
  #state(superseded) {
    const cause = this.#cause;
    if (isTakedown(cause) && !this.#current) return cause;
    if (this.#awaitsPlay) return this.#ahead > 0 ? "ready" : cause;
    if (this.#paused) return superseded ? "pausedBeforeNext" : "paused";
    if (!this.#stalled && this.#buffer?.hasPicture === false) return this.#ladder.soundOnly ? "soundOnly" : "noPicture";
    if (!this.#stalled) return "playing";
    if (this.#undecodable) return "undecodable";
    if (this.#ahead > this.#pace.rules.enough && !this.#video.ended) return this.#onScreen ? "buffering" : "loading";
    return cause;
  }

  /** Why no video is coming. @returns {Cause} */
  get #cause() {
    const [{ cause }, { suspended, recordingFailure }] = [this.#feed, this.#source];
    const isOff = cause === "ended" || cause === "offAir";
    if (isOff && suspended) return "suspended";
    if (isOff && this.#source.mayBeSuspended) return "loading";
    if (this.#wantedStart === undefined || isTakedown(cause) || cause === "unreachable") return cause;
    return recordingFailure ? "unavailable" : "loading";
  }

  /** @param {boolean} behind */
  #liveness(behind) {
    if (!this.#onScreen) return undefined;
    const [feed, { verdict, played }] = [this.#feed, this.#onScreen];
    const capturedAt = verdict.time && verdict.time + 1000 * played;
    if (feed instanceof RecordedFeed) return recorded(capturedAt, Date.now(), feed.recording, this.#source.onAir);
    if (feed.over) return over;
    if (this.#starved) return stopped;
    // An encoder's absence takes no time in the buffer, but the viewer is behind by that too.
    const lagMs = Math.max(
      1000 * (this.#lag(feed) - this.#pace.delay),
      capturedAt && (this.#newest?.time ?? 0) - capturedAt,
    );
    return liveness(capturedAt, Date.now(), behind ? lagMs : 0);
  }
}
