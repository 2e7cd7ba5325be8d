// A session is one hls.js instance. It lasts while the tracks stay the same, since a browser cannot add or drop one.
/** @import { ErrorData, Fragment } from "hls.js" */
/** @import { Source } from "./loader.js" */
/** @import { Verdict } from "./proof.js" */
/** @import { State } from "./states.js" */
import Hls, { ErrorDetails, ErrorTypes, Events } from "hls.js";
import { Listings, pathOf } from "./listings.js";
import { liveness, over, stopped } from "./liveness.js";
import { reload, renditionOf, verifyingLoader } from "./loader.js";
import { endOf, gapsFrom, playableFrom } from "./playlist.js";
import { audioRendition } from "./proof.js";
import * as quality from "./quality.js";
import { sleep } from "./sleep.js";
import { stateOf, states } from "./states.js";
import { Trims } from "./trims.js";
import * as view from "./view.js";

/** Seconds behind the newest listing. A segment takes two of them, and the rest covers a late one or a failover. */
const liveDelay = 3.8;
/** Each stall adds a second to that, up to two. They are given back after this long without one. */
const calmMs = 120_000;
/** A viewer who is this many seconds further back is offered the way to live. */
const behindAfter = 3;
/** hls.js catches up by speed on less than this many seconds. */
const jumpAfter = 5;
/** The browser keeps this many seconds of what it has played. */
const backBuffer = 30;
const tickMs = 250;
const explainAfterMs = 1000;
const stuckAfterMs = 4000;
const pollMs = 1000;
/** A run of gaps is over once none has been seen for this long. */
const gapsLastMs = 6000;
/** The first segment after an outage waits this long once it is seen. With a session's start, the second may then be 1 s late. */
const headStartMs = 700;
/** hls.js reads the list of renditions only once, and only from one gateway, so the session looks this often for more. */
const lookMs = 10_000;

/**
 * How a session begins, which is also how the one before it ends.
 * @typedef {object} Start
 * @property {number} from the first position to play
 * @property {boolean} [soundOnly] play the audio rendition, which has its own playlist
 * @property {boolean} [paused] the viewer has paused, and only the viewer may undo that
 * @property {boolean} [resumed] the first segment has had its head start, so the session does not wait for another
 * @property {boolean} [failed] the last session gave up, and the page shows why
 */

const tracksChanged = [ErrorDetails.BUFFER_ADD_CODEC_ERROR, ErrorDetails.BUFFER_APPEND_ERROR];

/** @param {Fragment} fragment */
const tracksOf = ({ elementaryStreams: { audio, video } }) => `${audio !== null} ${video !== null}`;

/** The signed time of the last segment that any session has verified. */
let newestTime = 0;

export class Session {
  #hls;
  #listings;
  #trims;
  #video;
  #source;
  #start;
  #stop = new AbortController();
  /** @type {(next: Start) => void} */
  #resolve = () => {};
  /** @type {WeakMap<Fragment, Verdict>} */
  #verdicts = new WeakMap();
  /** @type {{fragment: Fragment, verdict: Verdict} | undefined} */
  #onScreen;
  /** @type {Fragment | undefined} the last that the browser was given */
  #newest;
  /** @type {Fragment[]} those that it may still have, in the order in which it was given them */
  #inHand = [];
  /** @type {number | undefined} a position that is listed, and that only a new session can play */
  #next;
  /** Whether that position is known to be another broadcast's. */
  #nextIsNew = false;
  /** Whether the viewer has chosen sound only, and a broadcast is on air that has none. */
  #silent = false;
  /** @type {State | undefined} what has gone wrong since the last good segment */
  #trouble;
  /** It is false while the viewer is behind by their own choice. */
  #following = true;
  #time = 0;
  #movedAt = performance.now();
  #unstuckAt = performance.now();
  #stalledAt = Infinity;
  #gapAt = -Infinity;
  #polling = false;
  /** Whether the last playlist that hls.js was given has ended. */
  #closed = false;
  #resumed = false;
  /** A video that has not begun, has ended or has failed is paused too, but not by the viewer. */
  #paused;
  /** @type {string[]} the renditions that hls.js was given, whether or not it can play them */
  #given = [];

  /**
   * @param {HTMLVideoElement} video
   * @param {Pick<Source, "network" | "channel" | "base" | "gateways" | "onRefused">} source
   * @param {Start} start
   */
  constructor(video, source, start) {
    this.#video = video;
    this.#source = source;
    this.#start = start;
    this.#paused = Boolean(start.paused);
    video.autoplay = !start.paused;
    const loader = verifyingLoader({
      ...source,
      from: start.from,
      onPlaylist: (rendition, text) => {
        this.#closed = text.includes("#EXT-X-ENDLIST");
        return this.#trims.inspect(rendition, text);
      },
      onVerified: (fragment, verdict) => {
        this.#verdicts.set(fragment, verdict);
        this.#trouble = undefined;
        newestTime = verdict.time;
        view.showVerified(verdict);
      },
      onFailed: (error) => {
        this.#trouble = stateOf(error);
      },
    });
    this.#hls = new Hls({
      loader,
      enableInterstitialPlayback: false,
      // At the start of a broadcast, one segment is too little to play on without stalling.
      initialLiveManifestSize: start.resumed ? 1 : 2,
      // Otherwise one gap keeps hls.js off that rendition for good.
      errorPenaltyExpireMs: 6000,
      preserveManualLevelOnError: true,
      liveSyncDuration: liveDelay,
      liveSyncOnStallIncrease: 1,
      maxLiveSyncPlaybackRate: 1.1,
      backBufferLength: backBuffer,
    });
    this.#listings = new Listings(source.gateways, this.#stop.signal);
    this.#trims = new Trims(this.#hls, this.#listings, this.#stop.signal, () => this.#lacks());
  }

  /**
   * Plays until a new session is needed, and says how that one begins.
   * @param {AbortSignal} signal ends it for good
   * @returns {Promise<Start>}
   */
  async run(signal) {
    const [hls, video] = [this.#hls, this.#video];
    const until = { signal: this.#stop.signal };
    hls.on(Events.MANIFEST_LOADED, (_, { levels }) => {
      this.#given = levels.map((level) => renditionOf(level.url));
      this.#offerQualities(levels.some((level) => !level.width && renditionOf(level.url) === audioRendition));
    });
    hls.on(Events.LEVEL_UPDATED, (_, { details }) => details.live || this.#awaitVideo(details.endSN + 1));
    hls.on(Events.FRAG_PARSED, (_, { frag }) => this.#parsed(frag));
    hls.on(Events.FRAG_CHANGED, (_, { frag }) => {
      this.#changed(frag);
      this.#tick();
    });
    hls.on(Events.ERROR, (_, error) => this.#failed(error));
    let ranOut = false;
    const notePause = () => {
      ranOut = video.paused && video.ended;
      this.#paused = video.paused && !video.ended && !video.error;
    };
    for (const event of ["play", "pause"]) video.addEventListener(event, notePause, until);
    // One who goes back from the end stays paused. Any other seek may be hls.js's, before the video has begun.
    video.addEventListener("seeking", () => ranOut && notePause(), until);
    // A browser pauses a muted video that started by itself while it is out of sight, unless it is asked to play.
    video.addEventListener("playing", () => video.paused || this.#play(), until);
    for (const event of ["playing", "waiting", "pause", "ended"]) {
      video.addEventListener(event, () => this.#tick(), until);
    }
    view.element("quality").addEventListener("change", () => this.#choose(), until);
    view.element("go-live").addEventListener("click", () => this.#goLive(), until);
    signal.addEventListener("abort", () => this.#end(this.#start), until);
    const timers = [setInterval(() => this.#tick(), tickMs), setInterval(() => this.#look(), lookMs)];

    hls.loadSource(`${this.#source.base}${this.#start.soundOnly ? audioRendition : "index"}.m3u8`);
    hls.attachMedia(video);
    try {
      return await new Promise((resolve) => {
        this.#resolve = resolve;
      });
    } finally {
      timers.forEach(clearInterval);
      hls.destroy();
    }
  }

  /** @param {Start} next */
  #end(next) {
    this.#stop.abort();
    this.#resolve({ paused: this.#paused, ...next });
  }

  /** Returns the first position that the browser has not been given. */
  #lacks() {
    return Math.max(this.#start.from, Number(this.#newest?.sn ?? -1) + 1);
  }

  /** By now hls.js has kept those of the levels that it can play. */
  #renditions() {
    return this.#hls.levels.map((level) => renditionOf(level.uri));
  }

  /** @param {boolean} sound whether there is an audio rendition, which hls.js does not count among levels with video */
  #offerQualities(sound) {
    if (this.#start.soundOnly) return;
    const renditions = this.#renditions();
    const apart = sound && !renditions.includes(audioRendition);
    const chosen = quality.offer(renditions, apart);
    if (apart && chosen === audioRendition) this.#end({ from: this.#start.from, soundOnly: true });
    else if (chosen) this.#hls.startLevel = this.#hls.loadLevel = this.#trims.want(renditions.indexOf(chosen));
  }

  async #look() {
    this.#watchLadder();
    const rendition = this.#renditions()[Math.max(this.#hls.loadLevel, 0)];
    if (!rendition || performance.now() - this.#movedAt <= stuckAfterMs) return;
    // A cache that goes on giving an old playlist fails no request.
    await this.#listings.lookElsewhere(rendition, this.#lacks());
    if (await this.#listings.wentBack(rendition, this.#lacks(), newestTime)) this.#end({ from: 0 });
  }

  /** Offers the renditions that have appeared since the session began. A viewer at the live edge moves to a session that has them. */
  async #watchLadder() {
    if (this.#given.length === 0 || this.#next !== undefined) return;
    const listed = await this.#listings.renditions();
    const added = listed.filter((name) => !this.#given.includes(name));
    if (added.length === 0 || this.#stop.signal.aborted) return;
    const pictures = listed.filter((name) => name !== audioRendition);
    const offered = pictures.filter((name) => added.includes(name) || this.#renditions().includes(name));
    if (offered.length > 0) quality.offer(offered, this.#start.soundOnly || pictures.length < listed.length);
    if (this.#following && !this.#start.soundOnly) this.#leaveAt(this.#lacks());
  }

  /** Plays what the browser has, and leaves the rest to a new session. @param {number} position */
  async #leaveAt(position) {
    this.#hls.stopLoad();
    if (this.#next !== undefined) return;
    this.#next = position;
    const claim = await this.#listings.claimAt(position);
    this.#nextIsNew = claim !== undefined && claim.broadcast !== this.#onScreen?.verdict.broadcast;
  }

  #choose() {
    const chosen = quality.remember();
    const level = this.#renditions().indexOf(chosen);
    // What a viewer who is behind has in hand may no longer be listed, so it cannot be loaded again in another quality.
    const here = !this.#start.soundOnly && chosen !== audioRendition && (level >= 0 ? this.#following : chosen === "");
    if (here) this.#hls.nextLevel = this.#trims.want(level);
    else this.#end({ from: this.#start.from });
  }

  /** @param {Fragment} fragment */
  #parsed(fragment) {
    const last = this.#newest;
    if (last && fragment.cc > last.cc && tracksOf(fragment) !== tracksOf(last)) {
      this.#leaveAt(Number(fragment.sn));
    } else {
      this.#newest = fragment;
      this.#inHand = [...this.#inHand.filter((f) => f.end > this.#video.currentTime - 2 * backBuffer), fragment];
    }
  }

  /** @param {Fragment} fragment */
  #changed(fragment) {
    const verdict = this.#verdicts.get(fragment);
    if (!verdict) return;
    this.#onScreen = { fragment, verdict };
    view.showPlaying(verdict);
  }

  /** @param {ErrorData} error */
  #failed({ type, details, frag, fatal, response }) {
    if (details === ErrorDetails.BUFFER_STALLED_ERROR) this.#stalledAt = performance.now();
    if (details === ErrorDetails.FRAG_GAP && frag) this.#missed(Number(frag.sn));
    // Only on Auto does hls.js turn to another rendition.
    const chosen = this.#start.soundOnly || !this.#hls.autoLevelEnabled;
    const withdrawn = chosen && details === ErrorDetails.LEVEL_LOAD_ERROR && response?.code === 404;
    if (details === ErrorDetails.LEVEL_EMPTY_ERROR || withdrawn) {
      // All has aged out or been played, or the rendition has left the ladder.
      // hls.js would ask less and less often, and could not join what comes to what it has.
      const cause = this.#closed ? states.ended : this.#whyEmpty();
      this.#trouble = this.#onScreen || this.#start.from > 0 ? cause : states.starting;
      this.#hls.stopLoad();
      return this.#awaitVideo(this.#lacks());
    }
    // Another broadcast's tracks may fail before they are parsed. That is no fault of the browser's.
    const later = this.#hls.latestLevelDetails?.fragments.find((f) => this.#newest && f.cc > this.#newest.cc);
    if (type !== ErrorTypes.NETWORK_ERROR && (fatal || tracksChanged.includes(details)) && later)
      this.#leaveAt(later.sn);
    if (!fatal || this.#next !== undefined) return;
    view.showState(this.#trouble ?? (type === ErrorTypes.NETWORK_ERROR ? states.late : states.undecodable));
    const seen = this.#onScreen && !this.#paused ? Number(this.#onScreen.fragment.sn) + 1 : 0;
    this.#end({ from: Math.max(this.#start.from, seen), failed: true });
  }

  /** @param {number} position that the rendition lacks */
  async #missed(position) {
    // A segment that has a proof was listed, so if the audio rendition lacks it, it has no sound.
    const silent = this.#start.soundOnly && (await this.#listings.claimAt(position)) !== undefined;
    if (silent) this.#trouble = states.silent;
    else this.#noteGap(position);
  }

  /** @param {number} position */
  #noteGap(position) {
    [this.#trouble, this.#gapAt] = [states.gaps, performance.now()];
    view.showGap(position);
  }

  /** Says why an open playlist has nothing to play. A short one can be empty between two gaps. */
  #whyEmpty() {
    return performance.now() - this.#gapAt < gapsLastMs ? states.gaps : states.late;
  }

  /**
   * Watches a playlist that hls.js has left, because it has ended or is empty, until it has video from this position on.
   * @param {number} position
   */
  async #awaitVideo(position) {
    if (this.#polling) return;
    this.#polling = true;
    const path = pathOf(this.#renditions()[0]);
    /** @type {number | undefined} what an open playlist will list next */
    let awaited;
    while (!this.#stop.signal.aborted && this.#next === undefined) {
      if (awaited === undefined) await sleep(pollMs);
      const address = awaited === undefined ? path : `${path}?_HLS_msn=${awaited}`;
      awaited = undefined;
      try {
        const text = await this.#listings.read(address, reload);
        const first = playableFrom(text, position);
        if (first !== undefined) {
          await sleep(headStartMs);
          this.#resumed = true;
          this.#leaveAt(first);
          return this.#tick();
        }
        const gaps = gapsFrom(text, position);
        if (gaps.length === 0) {
          this.#silent = false;
          if (this.#trouble === states.gaps) this.#trouble = this.#whyEmpty();
        } else if (!(await this.#tryOtherRenditions(position)) && !this.#stop.signal.aborted) {
          for (const gap of gaps) this.#noteGap(gap);
        }
        if (!text.includes("#EXT-X-ENDLIST")) awaited = endOf(text);
        else if (this.#trouble?.tone === "waiting") this.#trouble = states.ended;
      } catch (error) {
        // A gateway soon ends a wait for a channel that has stopped. A new session then would wait for two segments.
        if (address !== path) continue;
        if (await this.#tryOtherRenditions(position)) continue;
        // A new session would show the picture, which the viewer has turned off.
        if (this.#start.soundOnly && stateOf(error) === states.late) continue;
        // A new session shows the cause.
        const starved = !this.#paused && this.#video.readyState < this.#video.HAVE_FUTURE_DATA;
        if (starved || this.#video.ended) this.#leaveAt(position);
      }
    }
  }

  /** Reports whether there is a picture from this position on, which the watched rendition lacks. @param {number} from */
  async #tryOtherRenditions(from) {
    const { position, ended } = await this.#listings.firstPicture(from);
    const found = position < Infinity && !this.#stop.signal.aborted;
    this.#silent = Boolean(this.#start.soundOnly) && found && !ended;
    if (found && !this.#start.soundOnly) this.#leaveAt(position);
    else if (ended) this.#trouble = states.ended;
    return found;
  }

  #play() {
    this.#video.play().catch(() => {}); // The viewer has paused again.
  }

  #goLive() {
    const position = this.#hls.liveSyncPosition;
    this.#following = true;
    if (this.#next !== undefined) return this.#end({ from: this.#next, paused: false });
    if (position !== null) this.#video.currentTime = position;
    this.#play();
  }

  /** Returns how many seconds going to live would skip. */
  #lag() {
    const position = this.#hls.latestLevelDetails?.live ? this.#hls.liveSyncPosition : null;
    return position === null || !this.#onScreen ? 0 : Math.max(position - this.#video.currentTime, 0);
  }

  #tick() {
    if (this.#stop.signal.aborted) return;
    const [video, now, lag] = [this.#video, performance.now(), this.#lag()];
    const paused = this.#paused;
    // Once it has stopped loading, hls.js no longer says what is playing.
    const at = video.currentTime;
    const playing = !this.#hls.loadingEnabled && this.#inHand.findLast((f) => f.start <= at && at < f.end);
    if (playing && playing !== this.#onScreen?.fragment) this.#changed(playing);
    const live = this.#hls.latestLevelDetails?.live ?? true;
    const soughtBack = video.currentTime < this.#time - 1;
    if (paused || video.currentTime !== this.#time) [this.#time, this.#movedAt] = [video.currentTime, now];
    const stillMs = now - this.#movedAt;
    const starved = !paused && video.readyState < video.HAVE_FUTURE_DATA;

    if (this.#next !== undefined && (video.ended || (!paused && stillMs > tickMs)))
      return this.#end({ from: this.#next, resumed: this.#resumed });
    // The browser has video that it does not play, as when one track has run out with no discontinuity.
    const ahead = this.#newest && this.#newest.start > video.currentTime + liveDelay && !video.paused;
    if (!ahead || stillMs === 0) this.#unstuckAt = now;
    if (now - this.#unstuckAt > stuckAfterMs) return this.#end({ from: Number(this.#newest?.sn) });
    if (paused || soughtBack) this.#following = false;
    else if (live && lag < 1) this.#following = true;
    if (this.#following && lag > jumpAfter && !video.seeking) this.#goLive();
    if (now - this.#stalledAt > calmMs) [this.#hls.targetLatency, this.#stalledAt] = [liveDelay, Infinity];

    const state = this.#state(paused, starved, stillMs);
    // The last session's explanation stays until this one has news.
    if (state !== states.loading || !this.#start.failed) view.showState(state);
    if (!this.#onScreen) return;
    const { fragment, verdict } = this.#onScreen;
    const behind = lag > behindAfter && !this.#following;
    const captured =
      verdict.time && verdict.time + 1000 * Math.min(video.currentTime - fragment.start, fragment.duration);
    if (!live) view.showDelay(over);
    else view.showDelay(state.picture ? liveness(captured, Date.now(), behind ? 1000 * lag : 0) : stopped);
    view.element("go-live").hidden = !behind && (this.#next === undefined || this.#following);
  }

  /** @type {(paused: boolean, starved: boolean, stillMs: number) => State} */
  #state(paused, starved, stillMs) {
    const [video, playlist] = [this.#video, this.#hls.latestLevelDetails];
    if (this.#silent && (video.ended || starved)) return states.silent;
    if (video.ended) return states.ended;
    if (paused && this.#nextIsNew) return states.pausedBeforeNext;
    if (paused) return this.#onScreen ? states.paused : states.ready;
    // The browser did not allow it to start by itself.
    if (video.paused && video.readyState === video.HAVE_ENOUGH_DATA && stillMs > explainAfterMs) return states.ready;
    // The viewer's connection is to blame only while a segment is on its way, and has taken longer than it lasts.
    const { frag, state } = this.#hls.inFlightFragments.main;
    const began = frag && state === "FRAG_LOADING" ? frag.stats.loading.start : undefined;
    const slow = frag && began && performance.now() - began > 1000 * frag.duration;
    // A picture may never have come, or a jump to live may just have moved the time.
    if (slow && (starved || !this.#onScreen)) return this.#trouble ?? states.slow;
    if (!this.#onScreen) {
      const short = playlist?.live && playlist.fragments.length < 2;
      return this.#trouble ?? (short ? states.starting : states.loading);
    }
    if (stillMs < explainAfterMs) {
      // hls.js jumps over each gap in a run, which moves the time and shows no picture.
      if (starved) return this.#trouble ?? states.buffering;
      return this.#start.soundOnly ? states.soundOnly : states.playing;
    }
    // With video in hand, it is the browser that is behind.
    if (!starved && (this.#hls.mainForwardBufferInfo?.len ?? 0) > 1 && !this.#trouble) return states.buffering;
    if (began !== undefined) return this.#trouble ?? (slow ? states.slow : states.buffering);
    // A browser does not end a video whose last segment is a gap.
    return this.#trouble ?? (playlist?.live === false ? states.ended : states.late);
  }
}
