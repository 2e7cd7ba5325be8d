// Follows a channel, and hands on its verified segments in order.
//
// Each step reads the playlist afresh, and takes the next segment that it can.
/** @import { Channel } from "./channel.js" */
/** @import { Ladder } from "./ladder.js" */
/** @import { Entry, Playlist } from "./playlist.js" */
/** @import { Verdict } from "./proof.js" */
/** @import { Cause } from "./steps.js" */
import { isNoRendition } from "./channel.js";
import { Downloads } from "./downloads.js";
import { lastSeconds, secondsOf } from "./playlist.js";
import { audioRendition } from "./proof.js";
import { Steps, Undecodable } from "./steps.js";

const segmentSeconds = 2;
/** A segment that has failed this often is left out, if the viewer has nothing to play and a later one is listed. */
export const skipAfterFailures = 3;
/** A run of missing segments is over once none has been seen for this long. */
const missingLastsMs = 6000;
const ladderEveryMs = 10_000;
const lookElsewhereEveryMs = 5000;

/**
 * A segment of a recording also has its place there, in entries and in seconds, and the recorder that signed for that.
 * @typedef {Verdict & {recorded?: {number: number, start: number, recorder: string, recorderKey: string}}} Verified
 *
 * `continues` says that its timestamps run on from those of the segment that was handed on before it.
 * `skip` is how many of its seconds come before the place that the viewer has sought.
 * @typedef {{verdict: Verified, bytes: Uint8Array, seconds: number, continues: boolean, skip?: number}} Segment
 *
 * @typedef {object} Viewer
 * @property {() => {keep: number, limit: number} | undefined} liveDelay is for one who follows the live edge. When
 *   over `limit` seconds wait to be fetched, all but the last `keep` are left out.
 * @property {() => boolean} starved
 * @property {() => boolean} full
 * @property {(codecs: string) => boolean} canDecode
 * @property {(seconds: number) => void} onInterval is told how long unbroken video kept the feed waiting
 * @property {(segment: Segment) => void} onSegment
 * @property {(position: number) => void} onGap
 */

export class Feed {
  #channel;
  #ladder;
  #viewer;
  #steps = new Steps();
  #downloads;
  /** @type {number | undefined} the position to fetch next, once a playlist has been read */
  #next;
  /** @type {Verdict | undefined} the last that was handed on */
  #last;
  /** @type {Playlist | undefined} the last that was read */
  #playlist;
  /** When a playlist was first seen to reach as far as that one. */
  #grewAt = 0;
  /** @type {{cause: "gaps" | "silent", at: number} | undefined} the last position that had nothing to play */
  #missing;
  /** How often the segment at #next could not be fetched. */
  #failures = 0;
  #ladderDueAt = 0;
  #lookedElsewhereAt = 0;

  /**
   * @param {Channel} channel
   * @param {Ladder} ladder
   * @param {Viewer} viewer
   */
  constructor(channel, ladder, viewer) {
    this.#channel = channel;
    this.#ladder = ladder;
    this.#viewer = viewer;
    this.#downloads = new Downloads(ladder, () => this.interrupt());
  }

  /** @param {AbortSignal} signal ends it */
  run(signal) {
    return this.#steps.run(signal, (step) => this.#advance(step, signal));
  }

  interrupt() {
    this.#steps.interrupt();
  }

  /** Goes on from a position, or from the oldest that is listed if that has gone. @param {number} position */
  seek(position) {
    [this.#next, this.#last, this.#failures] = [position, undefined, 0];
    this.interrupt();
  }

  /** Whether the broadcast is over. */
  get over() {
    return this.#playlist?.ended === true;
  }

  /** Whether it is, and all of it has been handed on. */
  get exhausted() {
    return this.over && this.backlog === 0;
  }

  get hasMore() {
    return this.backlog > 0;
  }

  /** The seconds that have been listed, and not yet handed on. */
  get backlog() {
    const [playlist, next] = [this.#playlist, this.#next];
    if (!playlist || next === undefined) return 0;
    const gone = Math.max(playlist.first - next, 0) * segmentSeconds;
    return gone + secondsOf(playlist.entries.filter(({ position }) => position >= next));
  }

  /** The seconds since the newest segment was listed. */
  get age() {
    return (performance.now() - this.#grewAt) / 1000;
  }

  /** @returns {Cause} */
  get cause() {
    const trouble = this.#downloads.slowness ?? this.#steps.failure;
    if (trouble) return trouble;
    if (this.exhausted) return "ended";
    if (this.#missing && performance.now() - this.#missing.at < missingLastsMs) return this.#missing.cause;
    if (this.#downloads.underWay || this.backlog > 0) return this.#last ? "buffering" : "loading";
    if (this.#last) return "late";
    return this.#playlist ? "starting" : "loading";
  }

  /**
   * Makes one step, and reports whether it got past a position.
   * @param {AbortSignal} step
   * @param {AbortSignal} life
   */
  async #advance(step, life) {
    if (this.#ladder.empty) await this.#readLadder(step);
    else if (performance.now() >= this.#ladderDueAt) this.#readLadder(life).catch(() => {}); // The old one will do.

    const [best, ...others] = this.#ladder.preference();
    const mayWait = !this.#steps.failure && this.#playlist?.ended === false && this.backlog === 0;
    const playlist = await this.#read(step, best, mayWait ? this.#next : undefined);
    if (!playlist) return false;
    const awaited = mayWait ? playlist.entries[Number(this.#next) - playlist.first] : undefined;
    if (awaited && !awaited.gap && !awaited.discontinuity) this.#viewer.onInterval(this.age);
    const position = this.#place(playlist);
    const entry = playlist.entries[position - playlist.first];
    if (!entry) {
      if (playlist.next < position) await this.#noticeRestore(step, playlist);
      await this.#lookElsewhere(step, best, position);
      return false;
    }
    if (this.#viewer.full()) return false;
    if (entry.discontinuity || entry.gap) this.#ladderDueAt = Math.min(this.#ladderDueAt, this.#grewAt);

    const found = entry.gap ? await this.#findElsewhere(step, others, position) : { rendition: best, entry };
    if (!found) {
      this.#missing = { cause: "gaps", at: performance.now() };
      this.#viewer.onGap(position);
    } else if (this.#ladder.soundOnly && found.rendition !== audioRendition) {
      this.#missing = { cause: "silent", at: performance.now() };
    } else {
      this.#handOn(found.entry, await this.#fetch(step, found.rendition, found.entry));
    }
    [this.#next, this.#failures] = [position + 1, 0];
    return true;
  }

  /** @param {AbortSignal} signal */
  async #readLadder(signal) {
    this.#ladderDueAt = performance.now() + ladderEveryMs;
    const playable = (await this.#channel.renditions(signal)).filter(({ codecs }) => this.#viewer.canDecode(codecs));
    if (playable.length === 0) throw new Undecodable();
    this.#ladder.set(playable);
  }

  /**
   * Returns a rendition's playlist, or nothing if the channel no longer has that rendition.
   * @param {AbortSignal} signal
   * @param {string} rendition
   * @param {number} [awaited]
   */
  async #read(signal, rendition, awaited) {
    try {
      return await this.#channel.playlist(signal, rendition, awaited);
    } catch (error) {
      if (!isNoRendition(error)) throw error;
      this.#ladder.remove(rendition);
      this.#ladderDueAt = 0;
    }
  }

  /** Notes a playlist, and returns the position to fetch next. @param {Playlist} playlist */
  #place(playlist) {
    if (playlist.next !== this.#playlist?.next) this.#grewAt = performance.now();
    this.#playlist = playlist;
    const delay = playlist.ended ? undefined : this.#viewer.liveDelay();
    let next = this.#next ?? playlist.first;
    if (delay && (this.#next === undefined || this.backlog > delay.limit)) {
      next = lastSeconds(playlist.entries, delay.keep)[0]?.position ?? next;
    } else if (this.#failures >= skipAfterFailures && this.#viewer.starved() && next + 1 < playlist.next) {
      next++;
    }
    this.#next = Math.max(next, playlist.first);
    return this.#next;
  }

  /**
   * Starts over if a restore of the ledger has taken positions back. It is given a playlist that ends too early.
   * A cache's old copy does too, but its last segment is not later than what has been played.
   * @param {AbortSignal} signal
   * @param {Playlist} playlist
   */
  async #noticeRestore(signal, playlist) {
    const newest = playlist.entries.findLast(({ gap }) => !gap);
    if (!newest) return;
    const time = await this.#channel.claimedTime(signal, newest.position).catch(() => undefined);
    if (time === undefined) return;
    const untimed = time === 0;
    if (untimed || time > (this.#last?.time ?? 0)) [this.#next, this.#last] = [undefined, undefined];
  }

  /**
   * While nothing new is listed, it asks another gateway now and then, since a cache may be stuck.
   * @param {AbortSignal} signal
   * @param {string} rendition
   * @param {number} position
   */
  async #lookElsewhere(signal, rendition, position) {
    if (performance.now() - Math.max(this.#grewAt, this.#lookedElsewhereAt) < lookElsewhereEveryMs) return;
    this.#lookedElsewhereAt = performance.now();
    await this.#channel.lookElsewhere(signal, rendition, position);
  }

  /**
   * Returns the first of these renditions that has a position. A network that is short of workers leaves some out.
   * @param {AbortSignal} signal
   * @param {string[]} renditions
   * @param {number} position
   */
  async #findElsewhere(signal, renditions, position) {
    const playlists = await Promise.all(renditions.map((rendition) => this.#read(signal, rendition, position)));
    for (const [i, playlist] of playlists.entries()) {
      const entry = playlist?.entries[position - playlist.first];
      if (entry && !entry.gap) return { rendition: renditions[i], entry };
    }
  }

  /**
   * @param {AbortSignal} signal
   * @param {string} rendition
   * @param {Entry} entry
   */
  async #fetch(signal, rendition, entry) {
    try {
      const segment = await this.#downloads.measure(rendition, entry.seconds, (onProgress) =>
        this.#channel.segment(signal, rendition, entry, onProgress),
      );
      signal.throwIfAborted();
      return segment;
    } catch (error) {
      if (!signal.aborted) this.#failures++;
      throw error;
    }
  }

  /**
   * @param {Entry} entry
   * @param {{bytes: Uint8Array, verdict: Verdict}} fetched
   */
  #handOn({ position, seconds, discontinuity }, { bytes, verdict }) {
    const continues = !discontinuity && this.#last?.position === position - 1;
    [this.#last, this.#missing] = [verdict, undefined];
    this.#viewer.onSegment({ verdict, bytes, seconds, continues });
  }
}
