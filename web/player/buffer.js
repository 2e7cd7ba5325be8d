// Gives verified segments to a video element, through hls.js.
//
// hls.js never touches the network. It is shown a playlist of the segments in memory, with no gap and one rendition,
// so it only converts them for the browser. A buffer lasts while the tracks stay the same.
/** @import { FragmentLoaderContext, Loader, LoaderCallbacks, LoaderConfiguration, LoaderContext } from "hls.js" */
/** @import { Segment } from "./feed.js" */
import Hls, { Events, LoaderContextType, LoadStats } from "hls.js";
import { repeatLonePicture } from "./lonepicture.js";
import { lastSeconds, secondsOf } from "./playlist.js";
import { tracksOf } from "./tracks.js";

/** A viewer can go back this many seconds. */
const keptSeconds = 30;
/** A picture that is more seconds than this ahead of the video's time is from before a seek. */
const mostShownAhead = 0.3;

/** @typedef {Segment & {number: number, timeline: number}} Held `timeline` counts the discontinuities so far */

/**
 * Makes a loader that answers hls.js from memory.
 * @param {(context: LoaderContext, answer: (data: string | ArrayBuffer) => void) => void} load
 * @returns {new () => Loader<LoaderContext>}
 */
const loaderOf = (load) =>
  class {
    stats = new LoadStats();
    /** @type {LoaderContext | null} */
    context = null;

    /**
     * @param {LoaderContext} context
     * @param {LoaderConfiguration} _config
     * @param {LoaderCallbacks<LoaderContext>} callbacks
     */
    load(context, _config, callbacks) {
      this.context = context;
      load(context, (data) =>
        queueMicrotask(() => {
          if (this.stats.aborted) return;
          const now = performance.now();
          this.stats.loading = { start: now, first: now, end: now };
          this.stats.loaded = this.stats.total = typeof data === "string" ? data.length : data.byteLength;
          this.context = null;
          callbacks.onProgress?.(this.stats, context, data, null);
          callbacks.onSuccess({ url: context.url, data, code: 200 }, this.stats, context, null);
        }),
      );
    }

    abort() {
      if (this.context) this.stats.aborted = true;
    }

    destroy() {
      this.abort();
    }
  };

export class MediaBuffer {
  #video;
  #hls;
  #tracks;
  /** @type {Held[]} */
  #segments = [];
  /** @type {((playlist: string) => void) | undefined} hls.js's reload, which waits for a change */
  #reload;
  #changed = false;
  #closed = false;
  #fatal = false;
  /** The time of the picture on screen. */
  #shown = 0;

  /**
   * @param {HTMLVideoElement} video
   * @param {Segment} first
   */
  constructor(video, first) {
    this.#video = video;
    this.#tracks = tracksOf(first.bytes);
    this.add(first);
    this.#hls = new Hls({
      loader: loaderOf((context, answer) => this.#load(context, answer)),
      enableInterstitialPlayback: false,
      startPosition: first.skip ?? 0,
      backBufferLength: keptSeconds,
      maxBufferLength: 600, // The player decides how much to hold.
    });
    this.#hls.on(Events.ERROR, (_, { fatal }) => {
      this.#fatal ||= fatal;
    });
    this.#hls.loadSource("https://buffer.invalid/verified.m3u8");
    this.#hls.attachMedia(video);
    this.#followPictures();
  }

  #followPictures() {
    this.#video.requestVideoFrameCallback?.((_, { mediaTime }) => {
      this.#shown = mediaTime;
      if (this.#hls.media) this.#followPictures();
    });
  }

  /** Seeks by a tiny step. A browser that runs out of sound shows the pictures that it has, so those may be ahead of its time. */
  nudge() {
    const ahead = this.#shown - this.#video.currentTime;
    this.#video.currentTime += 0.001 + (ahead > 0 && ahead < mostShownAhead ? ahead : 0);
  }

  get hasPicture() {
    return this.#tracks.video !== 0;
  }

  get failed() {
    return this.#fatal || this.#video.error !== null;
  }

  /** @param {Segment} segment */
  accepts(segment) {
    if (this.#closed) return false;
    if (segment.offset) return true; // A short part may lack a track that its segment has.
    const { video, audio } = tracksOf(segment.bytes);
    return video === this.#tracks.video && audio === this.#tracks.audio;
  }

  /** @param {Segment} segment */
  add(segment) {
    const last = this.#segments.at(-1);
    const timeline = last ? last.timeline + Number(!segment.continues) : 0;
    this.#segments.push({ ...segment, number: (last?.number ?? 0) + 1, timeline });
    if (last) this.#forgetPlayed();
    this.#publish();
  }

  /** Says that nothing will follow, so that the browser plays to the last frame and ends. */
  close() {
    if (this.#closed) return;
    this.#closed = true;
    this.#publish();
  }

  destroy() {
    this.#hls.destroy();
  }

  /** Returns the segment at the video's time, how many of its seconds have played, and those that follow it. */
  playhead() {
    const time = this.#video.currentTime;
    const fragment = this.#hls.latestLevelDetails?.fragments.findLast(({ start }) => start <= time + 0.01);
    const index = Math.max(Number(fragment?.sn ?? 0) - this.#segments[0].number, 0);
    const [segment, later] = [this.#segments[index], this.#segments.slice(index + 1)];
    const played = Math.min(Math.max(time - (fragment?.start ?? time), 0), segment.seconds);
    return { segment, played, later, ahead: segment.seconds - played + secondsOf(later) };
  }

  /**
   * Returns the video's time for one on another clock, if the browser has that place.
   * @param {number} time
   * @param {(segment: Segment) => number | undefined} startOf gives the start of a segment's position on that clock
   */
  find(time, startOf) {
    const into = (/** @type {Segment} */ segment) => time - (startOf(segment) ?? Infinity) - (segment.offset ?? 0);
    const segment = this.#segments.find((held) => into(held) >= 0 && into(held) < held.seconds);
    const fragment = this.#hls.latestLevelDetails?.fragments.find(({ sn }) => sn === segment?.number);
    if (!segment || !fragment) return undefined;
    const [found, { buffered }] = [fragment.start + into(segment), this.#video];
    return buffered.length > 0 && found >= buffered.start(0) ? found : undefined;
  }

  /** It keeps a little more than the browser does, so that no seek can ask for what has gone. */
  #forgetPlayed() {
    const played = this.#segments.slice(0, this.#segments.indexOf(this.playhead().segment));
    this.#segments.splice(0, played.length - lastSeconds(played, keptSeconds + 6).length);
  }

  /**
   * @param {LoaderContext} context
   * @param {(data: string | ArrayBuffer) => void} answer
   */
  #load(context, answer) {
    if (context.type !== LoaderContextType.MEDIA_FRAGMENT) {
      this.#reload = answer;
      if (this.#changed) this.#publish();
      return;
    }
    const { sn } = /** @type {FragmentLoaderContext} */ (context).frag;
    const segment = this.#segments.find(({ number }) => number === sn);
    if (!segment) this.#fatal = true;
    else if (segment.offset)
      answer(segment.bytes.slice().buffer); // Only a keyframe can be repeated.
    else answer(repeatLonePicture(segment.bytes, segment.seconds).buffer);
  }

  #publish() {
    const reload = this.#reload;
    [this.#reload, this.#changed] = [undefined, !reload];
    reload?.(this.#playlist());
  }

  #playlist() {
    const [first] = this.#segments;
    const lines = [
      "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES",
      `#EXT-X-MEDIA-SEQUENCE:${first.number}\n#EXT-X-DISCONTINUITY-SEQUENCE:${first.timeline}`,
    ];
    for (const segment of this.#segments) {
      if (segment !== first && !segment.continues) lines.push("#EXT-X-DISCONTINUITY");
      lines.push(`#EXTINF:${segment.seconds.toFixed(3)},\n${segment.number}.ts`);
    }
    if (this.#closed) lines.push("#EXT-X-ENDLIST");
    return `${lines.join("\n")}\n`;
  }
}

export const isSupported = () => Hls.isSupported();

/** @param {string} codecs as a playlist names them */
export const canDecode = (codecs) =>
  codecs === "" || Hls.getMediaSource()?.isTypeSupported(`video/mp4; codecs="${codecs}"`) === true;
