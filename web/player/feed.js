// Follows a channel, and hands on its verified segments in order.
//
// Each step reads the playlist afresh, and takes the next segment that it can. If that is still being made, its parts
// are asked for one after another, until the last or a failure.
/** @import { Awaited, Channel, Progress } from "./channel.js" */
/** @import { Ladder } from "./ladder.js" */
/** @import { Slice } from "./parts.js" */
/** @import { Entry, Playlist } from "./playlist.js" */
/** @import { Verdict } from "./proof.js" */
/** @import { Cause } from "./steps.js" */
import { Arrivals } from "./arrivals.js";
import { isNoRendition } from "./channel.js";
import { Downloads } from "./downloads.js";
import { OpenSegment } from "./parts.js";
import { lastSeconds, secondsOf } from "./playlist.js";
import { audioRendition } from "./proof.js";
import { isTakedown, Steps, Undecodable } from "./steps.js";

const segmentSeconds = 2;
/** A segment that has failed this often is left out, if the viewer has nothing to play and a later one is listed. */
export const skipAfterFailures = 3;
/** A run of missing segments is over once none has been seen for this long. */
const missingLastsMs = 6000;
/** A browser shows nothing of a segment that it enters closer to its end than this many seconds. */
export const leastShown = 0.3;
const ladderEveryMs = 10_000;
const lookElsewhereEveryMs = 5000;

/**
 * A segment of a recording also has its place there, in entries and in seconds, and the recorder that signed for that.
 * A part has its `index`.
 * @typedef {Verdict & {index?: number,
 *   recorded?: {number: number, start: number, recorder: string, recorderKey: string}}} Verified
 *
 * A part is handed on as a short segment. One with an `offset` begins so many seconds into its position, with no keyframe.
 * `continues` says that its timestamps run on from those of the segment that was handed on before it.
 * `skip` is how many of its seconds come before the place that the viewer has sought.
 * @typedef {{verdict: Verified, bytes: Uint8Array, seconds: number, continues: boolean, offset?: number, skip?: number}} Segment
 *
 * @typedef {object} Viewer
 * @property {() => {keep: number, limit: number} | undefined} liveDelay is for one who follows the live edge. When
 *   over `limit` seconds wait to be fetched, all but the last `keep` are left out.
 * @property {() => boolean} starved
 * @property {() => boolean} full
 * @property {() => boolean} takesParts
 * @property {(inParts: boolean) => void} onLiveEdge is told how the newest video comes
 * @property {(codecs: string) => boolean} canDecode
 * @property {(seconds: number) => void} onInterval is told how long unbroken video kept the feed waiting
 * @property {(segment: Segment) => void} onSegment
 * @property {(position: number) => void} onGap
 * @property {() => void} onTakedown is told that the viewer may no longer see this video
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
  /** @type {number | undefined} the last position that was handed on to its end */
  #completed;
  /** @type {OpenSegment | undefined} the segment at #next, if it was begun in parts */
  #open;
  #arrivals = new Arrivals();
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
    this.#downloads = new Downloads(ladder, () => this.#stepDown());
  }

  /** @param {AbortSignal} signal ends it */
  run(signal) {
    return this.#steps.run(
      signal,
      (step) => this.#advance(step, signal),
      (cause) => isTakedown(cause) && this.#viewer.onTakedown(),
    );
  }

  interrupt() {
    this.#steps.interrupt();
  }

  /** Gives up a request that the gateway may be holding, and makes it again. A download goes on. */
  askAgain() {
    if (!this.#downloads.underWay || this.#open) this.interrupt();
  }

  /** Goes on from a position, or from the oldest that is listed if that has gone. @param {number} position */
  seek(position) {
    this.#startOver(position);
    this.interrupt();
  }

  /** Goes on after a segment that another feed has handed on. @param {Verified} last */
  followOn(last) {
    this.#moveTo(last.position + 1);
    [this.#last, this.#completed] = [last, last.index === undefined ? last.position : undefined];
  }

  /** Goes on from the start of the segment that it is at, for a viewer who has dropped their video. */
  restartSegment() {
    this.#open = undefined;
    this.interrupt();
  }

  get inMidSegment() {
    return this.#open !== undefined;
  }

  /** Whether the broadcast is over. */
  get over() {
    return this.#playlist?.ended === true;
  }

  /** The position after the last that is listed. */
  get end() {
    return this.#playlist?.next ?? 0;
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
    const listed = secondsOf(
      playlist.entries.filter(({ position }) => position >= next && position !== this.#completed),
    );
    return gone + Math.max(listed - (this.#open?.seconds ?? 0), 0);
  }

  /** The seconds since the newest segment was listed, or the newest part was due. */
  get age() {
    const { dueAt } = this.#arrivals;
    return (performance.now() - (dueAt ? dueAt + 1000 * this.backlog : this.#grewAt)) / 1000;
  }

  /** @returns {Cause} */
  get cause() {
    const trouble = this.#downloads.slowness ?? this.#steps.failure;
    if (trouble) return trouble;
    if (this.exhausted) return "ended";
    if (this.#missing && performance.now() - this.#missing.at < missingLastsMs) return this.#missing.cause;
    const downloading = this.#downloads.underWay && !this.#open; // A request for a part mostly waits for it.
    if (downloading || this.backlog > 0) return this.#last ? "buffering" : "loading";
    if (this.#last) return "late";
    return this.#playlist ? "starting" : "loading";
  }

  /**
   * Makes one step, and reports whether it got past a position or a part.
   * @param {AbortSignal} step
   * @param {AbortSignal} life
   */
  async #advance(step, life) {
    if (this.#ladder.empty) await this.#readLadder(step);
    else if (performance.now() >= this.#ladderDueAt) this.#readLadder(life).catch(() => {}); // The old one will do.

    if (this.#open?.flowing) return this.#takePart(step, this.#open);

    const [best, ...others] = this.#open?.previous ? [this.#open.rendition] : this.#ladder.preference();
    const awaited = this.#awaited();
    const playlist = await this.#read(step, best, awaited);
    if (!playlist) return false;
    if (awaited) this.#noteWait(playlist.entries[awaited.position - playlist.first]);
    const position = this.#place(playlist);
    const entry = playlist.entries[position - playlist.first];
    if (entry && !this.#open && this.#viewer.full()) return false;
    if (entry && (await this.#take(step, entry, best, others))) return true;
    if (playlist.next < position) await this.#noticeRestore(step, playlist);
    await this.#lookElsewhere(step, best, position);
    return false;
  }

  /** Says what the next reload waits for, if it may wait. @returns {Awaited | undefined} */
  #awaited() {
    const [playlist, position] = [this.#playlist, this.#next];
    if (this.#steps.failure || !playlist || playlist.ended || position === undefined || this.hasMore) return undefined;
    const partsStopped = playlist.entries[position - playlist.first]?.gap;
    return { position, part: partsStopped ? undefined : (this.#open?.index ?? 0) };
  }

  /** Tells the viewer if they have had to wait for a whole segment. @param {Entry | undefined} awaited */
  #noteWait(awaited) {
    if (!awaited || awaited.open || awaited.gap || this.#open) return;
    this.#viewer.onLiveEdge(false);
    if (!awaited.discontinuity) this.#viewer.onInterval(this.age);
  }

  /**
   * Hands on what there is of a position, and reports whether it got anywhere.
   * @param {AbortSignal} step
   * @param {Entry} entry
   * @param {string} best the rendition that the entry is of
   * @param {string[]} others
   */
  async #take(step, entry, best, others) {
    if (entry.discontinuity || entry.gap) this.#ladderDueAt = Math.min(this.#ladderDueAt, this.#grewAt);

    const found = entry.gap ? await this.#findElsewhere(step, others, entry) : { rendition: best, entry };
    if (!found && entry.open) return false; // It may yet be listed whole.
    if (!found) return this.#leaveOut(entry.position, "gaps");
    const lacksSound = this.#ladder.soundOnly && found.rendition !== audioRendition;
    if (lacksSound && !this.#open) return this.#leaveOut(entry.position, "silent");
    if (found.entry.open) return this.#takeListedPart(step, found.rendition, found.entry);
    await this.#takeSegment(step, found.rendition, found.entry);
    this.#moveTo(entry.position + 1);
    return true;
  }

  /**
   * @param {number} position
   * @param {"gaps" | "silent"} cause
   */
  #leaveOut(position, cause) {
    this.#missing = { cause, at: performance.now() };
    if (cause === "gaps") this.#viewer.onGap(position);
    this.#moveTo(position + 1);
    return true;
  }

  /**
   * Takes an open segment's next part, if the playlist has that. The rendition can change until a part has come.
   * @param {AbortSignal} signal
   * @param {string} rendition
   * @param {Entry} entry
   */
  #takeListedPart(signal, rendition, entry) {
    if (!this.#open?.previous) this.#open = new OpenSegment(rendition, entry);
    return entry.parts > this.#open.index && this.#takePart(signal, this.#open);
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
   * @param {Awaited} [awaited]
   */
  async #read(signal, rendition, awaited) {
    try {
      return await this.#channel.playlist(signal, rendition, this.#viewer.takesParts(), awaited);
    } catch (error) {
      if (!isNoRendition(error)) throw error;
      if (this.#open?.rendition === rendition) this.#moveTo(this.#open.entry.position + 1);
      this.#ladder.remove(rendition);
      this.#ladderDueAt = 0;
    }
  }

  /** Notes a playlist, and returns the position to fetch next. @param {Playlist} playlist */
  #place(playlist) {
    if (playlist.next !== this.#playlist?.next) this.#grewAt = performance.now();
    this.#playlist = playlist;
    if (this.#next === undefined) this.#viewer.onLiveEdge(this.#endsInParts);
    const delay = playlist.ended ? undefined : this.#viewer.liveDelay();
    let next = this.#next ?? playlist.first;
    if (delay && (this.#next === undefined || this.backlog > delay.limit)) {
      next = lastSeconds(playlist.entries, delay.keep)[0]?.position ?? next;
    } else if (this.#failures >= skipAfterFailures && this.#viewer.starved() && next + 1 < playlist.next) {
      next++;
    }
    next = Math.max(next, playlist.first);
    if (next !== this.#next) this.#moveTo(next);
    return next;
  }

  get #endsInParts() {
    return !this.over && (this.#playlist?.entries.at(-1)?.parts ?? 0) > 0;
  }

  /** @param {number | undefined} position */
  #moveTo(position) {
    [this.#next, this.#open, this.#failures] = [position, undefined, 0];
  }

  /** @param {number | undefined} position */
  #startOver(position) {
    this.#moveTo(position);
    [this.#last, this.#completed] = [undefined, undefined];
  }

  /**
   * Starts over if a restore of the ledger has taken positions back. It is given a playlist that ends too early.
   * A cache's old copy does too, but its last segment is not later than what has been played.
   * @param {AbortSignal} signal
   * @param {Playlist} playlist
   */
  async #noticeRestore(signal, playlist) {
    const newest = playlist.entries.findLast(({ gap, open }) => !gap && !open);
    if (!newest) return;
    const time = await this.#channel.claimedTime(signal, newest.position).catch(() => undefined);
    if (time === undefined) return;
    const untimed = time === 0;
    if (untimed || time > (this.#last?.time ?? 0)) this.#startOver(undefined);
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
    await this.#channel.lookElsewhere(signal, rendition, this.#viewer.takesParts(), position);
  }

  /**
   * Returns the first of these renditions that has a position. A network that is short of workers leaves some out.
   * @param {AbortSignal} signal
   * @param {string[]} renditions
   * @param {Entry} gap
   */
  async #findElsewhere(signal, renditions, { position, open }) {
    const awaited = { position, part: open ? 0 : undefined };
    const playlists = await Promise.all(renditions.map((rendition) => this.#read(signal, rendition, awaited)));
    for (const [i, playlist] of playlists.entries()) {
      const entry = playlist?.entries[position - playlist.first];
      if (entry && !entry.gap) return { rendition: renditions[i], entry };
    }
  }

  /**
   * Hands on a listed segment, or the rest of one whose parts have stopped.
   * @param {AbortSignal} signal
   * @param {string} rendition
   * @param {Entry} entry
   */
  async #takeSegment(signal, rendition, entry) {
    const { position, seconds } = entry;
    const { bytes, verdict } = await this.#fetch(signal, rendition, seconds, (onProgress) =>
      this.#channel.segment(signal, rendition, entry, onProgress),
    );
    this.#arrivals.forget();
    const slice = this.#open ? this.#open.finish(bytes, seconds) : { bytes, seconds, offset: 0 };
    if (!slice) return;
    this.#handOn(entry, verdict, slice);
    this.#completed = position;
  }

  /**
   * Hands on a segment's next part, and reports whether that came.
   * @param {AbortSignal} signal
   * @param {OpenSegment} open
   */
  async #takePart(signal, open) {
    const { rendition, entry, index, previous } = open;
    let downloadMs = 0;
    open.flowing = false;
    const part = await this.#fetch(signal, rendition, segmentSeconds, (onProgress) =>
      this.#channel.part(signal, { rendition, position: entry.position, index, previous }, (progress) => {
        downloadMs = progress.ms;
        onProgress(open.progress(progress, segmentSeconds));
      }),
    );
    if (!part) return false;
    open.flowing = true;
    const slice = open.add(part, downloadMs);
    if (slice) {
      this.#arrivals.note(slice.seconds);
      this.#viewer.onLiveEdge(true);
      this.#handOn(entry, part.verdict, slice);
    }
    if (part.verdict.last) {
      this.#completed = entry.position;
      this.#moveTo(entry.position + 1);
    }
    return true;
  }

  /** Ends a download that is too slow. No lower rendition can follow on from parts, so their segment is left. */
  #stepDown() {
    if (this.#open?.previous) this.#moveTo(this.#open.entry.position + 1);
    this.interrupt();
  }

  /**
   * @template T
   * @param {AbortSignal} signal
   * @param {string} rendition
   * @param {number} seconds
   * @param {(onProgress: (progress: Progress) => void) => Promise<T>} load
   */
  async #fetch(signal, rendition, seconds, load) {
    try {
      const fetched = await this.#downloads.measure(rendition, seconds, load);
      signal.throwIfAborted();
      return fetched;
    } catch (error) {
      if (!signal.aborted) this.#failures++;
      throw error;
    }
  }

  /**
   * @param {Entry} entry
   * @param {Verdict} verdict
   * @param {Slice} slice
   */
  #handOn({ position, discontinuity }, verdict, slice) {
    const continues = slice.offset > 0 || (!discontinuity && this.#completed === position - 1);
    const skip = this.#last ? 0 : this.#excess(slice);
    [this.#last, this.#missing] = [verdict, undefined];
    this.#viewer.onSegment({ ...slice, verdict, continues, skip });
  }

  /** A keyframe may be seconds further back than a viewer of parts is kept, so they begin after it. @param {Slice} first */
  #excess(first) {
    const delay = this.#endsInParts ? this.#viewer.liveDelay() : undefined;
    return delay ? Math.max(Math.min(this.backlog - delay.keep, first.seconds - leastShown), 0) : 0;
  }
}
