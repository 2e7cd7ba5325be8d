// Hands on a recording's verified segments in order, from some place in it. Each seek makes a new one.
/** @import { Viewer } from "./feed.js" */
/** @import { Ladder } from "./ladder.js" */
/** @import { RecordedEntry } from "./manifest.js" */
/** @import { Recording } from "./recording.js" */
/** @import { Cause } from "./steps.js" */
import { Downloads } from "./downloads.js";
import { leastShown, skipAfterFailures } from "./feed.js";
import { HttpError } from "./gateways.js";
import { audioRendition } from "./proof.js";
import { causeOf, isTakedown, Steps, Undecodable } from "./steps.js";

/** @param {unknown} error */
const isDamagedInStore = (error) => error instanceof HttpError && error.message.startsWith("the stored copy");

export class RecordedFeed {
  #ladder;
  #viewer;
  #steps = new Steps();
  #downloads;
  #from;
  /** @type {number | undefined} the number of the entry to fetch next */
  #next;
  /** @type {number | undefined} that of the last that was handed on */
  #last;
  /** How often the entry at #next has come damaged. */
  #failures = 0;
  /** Entries before this one may be left out, since the trouble is known to be their own. */
  #skipsBefore = 0;

  /**
   * @param {Recording} recording
   * @param {{start: number, number?: number}} from the seconds into the recording, and that entry if it is known
   * @param {Ladder} ladder
   * @param {Viewer} viewer
   */
  constructor(recording, from, ladder, viewer) {
    this.recording = recording;
    this.#from = from.start;
    this.#next = from.number;
    this.#ladder = ladder;
    this.#viewer = viewer;
    this.#downloads = new Downloads(ladder, () => this.interrupt());
  }

  /** @param {AbortSignal} signal ends it */
  run(signal) {
    return this.#steps.run(
      signal,
      (step) => this.#advance(step),
      (cause) => (cause === "noRecording" ? this.recording.deleted : isTakedown(cause)) && this.#viewer.onTakedown(),
    );
  }

  interrupt() {
    this.#steps.interrupt();
  }

  /** The seconds into the recording at which it began. */
  get from() {
    return Math.min(this.#from, this.recording.seconds);
  }

  get over() {
    return this.recording.ready;
  }

  get exhausted() {
    return this.over && !this.hasMore;
  }

  /** Whether there are entries that it has yet to hand on. */
  get hasMore() {
    return (this.#next ?? 0) < this.recording.entries;
  }

  /** Whether it has handed on all that there is for now. */
  get atEnd() {
    return this.#next !== undefined && !this.hasMore;
  }

  /** Whether the gateways say that there is no such recording. The shipped cache words that as "no such channel". */
  get missing() {
    return this.#steps.failure === "noRecording" || this.#steps.failure === "noChannel";
  }

  /** @returns {Cause} */
  get cause() {
    const trouble = this.#downloads.slowness ?? this.#steps.failure;
    if (trouble) return trouble;
    if (this.exhausted) return "recordingEnded";
    if (this.atEnd) return "late";
    return this.#last === undefined ? "loading" : "buffering";
  }

  /** @param {AbortSignal} step */
  async #advance(step) {
    if (this.exhausted || this.#viewer.full()) return false;
    const needsManifest = !this.hasMore || this.missing; // It tells a deleted recording from one missing file.
    await Promise.all([needsManifest && this.recording.refresh(step), this.#ladder.empty && this.#readLadder(step)]);
    if (!this.hasMore) return false;
    this.#next ??= await this.#findStart(step);
    const number = this.#next;
    const entry = await this.recording.entry(step, number);
    const rendition = this.#choose(entry);
    if (rendition) await this.#takeOrLeave(step, number, entry, rendition);
    else this.#viewer.onGap(entry.position);
    [this.#next, this.#failures] = [number + 1, 0];
    return true;
  }

  /** @param {AbortSignal} step */
  async #readLadder(step) {
    const playable = (await this.recording.renditions(step)).filter(({ codecs }) => this.#viewer.canDecode(codecs));
    if (playable.length === 0) throw new Undecodable();
    this.#ladder.set(playable);
  }

  /** @param {AbortSignal} step */
  async #findStart(step) {
    if (this.#from >= this.recording.seconds && !this.over) await this.recording.refresh(step);
    return this.recording.numberAt(step, this.#from);
  }

  /** An earlier broadcast in the recording may have had other renditions than the ladder. @param {RecordedEntry} entry */
  #choose({ renditions }) {
    const others = renditions.filter((name) => name !== audioRendition).reverse();
    return [...this.#ladder.preference(), ...others, audioRendition].find((name) => renditions.includes(name));
  }

  /**
   * @param {AbortSignal} step
   * @param {number} number
   * @param {RecordedEntry} entry
   * @param {string} rendition
   */
  async #takeOrLeave(step, number, entry, rendition) {
    const stuck = this.#failures >= skipAfterFailures && this.#viewer.starved();
    if (stuck) this.#skipsBefore = await this.#findIntact(step, number);
    try {
      await this.#handOn(step, number, entry, rendition);
      this.#skipsBefore = 0;
    } catch (error) {
      // An outage loses the viewer nothing, since the segment will be there afterwards.
      const damaged = causeOf(error) === "refused" || (error instanceof HttpError && error.status === 500);
      this.#failures += Number(damaged);
      // At a recording's end no later entry can tell, so the recorder's own word is taken.
      const lost = number < this.#skipsBefore || (stuck && this.#last !== undefined && isDamagedInStore(error));
      if (!damaged || !lost) throw error;
    }
  }

  /**
   * Fetches a later entry, further on at each try, to tell damage from an outage. It returns that entry's number if it
   * comes intact. An earlier one would prove nothing, since a cache may have it.
   * @param {AbortSignal} step
   * @param {number} damaged
   */
  async #findIntact(step, damaged) {
    const { recording } = this;
    const later = recording.entries - 1 - damaged;
    if (later === 0) return 0;
    const tries = 1 + Math.ceil(Math.log2(later));
    const other = damaged + Math.min(2 ** ((this.#failures - skipAfterFailures) % tries), later);
    const rendition = this.#choose(await recording.entry(step, other));
    const intact = rendition && (await recording.segment(step, rendition, other, () => {}).catch(() => false));
    return intact ? other : 0;
  }

  /**
   * @param {AbortSignal} step
   * @param {number} number
   * @param {RecordedEntry} entry
   * @param {string} rendition
   */
  async #handOn(step, number, { start, seconds, discontinuity }, rendition) {
    const fetched = await this.#downloads.measure(rendition, seconds, (onProgress) =>
      this.recording.segment(step, rendition, number, onProgress),
    );
    step.throwIfAborted();
    const continues = !discontinuity && this.#last === number - 1;
    const skip = Math.max(Math.min(this.#from - start, seconds - leastShown), 0);
    this.#viewer.onSegment({ ...fetched, seconds, continues, skip: this.#last === undefined ? skip : 0 });
    this.#last = number;
  }
}
