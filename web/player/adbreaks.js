// Tells a page which ad break the picture is in. It follows that state, and not the cues that happen to be played,
// so each start gets one end, however the viewer pauses, seeks or joins.
/** @import { Cue, Verdict } from "./proof.js" */

/**
 * A break starts or ends where the segment at that position begins. `seconds` is a start's planned length, or 0.
 * `scte35` is empty for an end that has no cue of its own, or whose segment the viewer has not had.
 * @typedef {{position: number, edge: "start" | "end", seconds: number, scte35: string}} AdBreak
 *
 * Every position from its start to `knownUntil` has been verified or is a gap, so no end there was missed.
 * @typedef {{position: number, cue: Cue, knownUntil: number}} Start
 */

/** This many starts are remembered, and as many ends. */
const mostEdges = 256;
const segmentSeconds = 2;

/**
 * A planned end is sealed ahead of time, so it can be that of a break which another has since replaced.
 * It is a splice_insert with its break's event. An encoder's own end may name any.
 * @type {(end: Cue, start: Cue) => boolean}
 */
const closes = (end, start) =>
  end.seconds === 0 || ([0, end.seconds].includes(start.seconds) && start.data.includes(end.data.slice(28, 36)));

/** @type {<T>(edges: Map<number, T>, position: number, edge: T) => void} */
function remember(edges, position, edge) {
  if (!edges.has(position)) edges.set(position, edge);
  if (edges.size > mostEdges) edges.delete(edges.keys().next().value ?? position);
}

export class AdBreaks {
  #tell;
  /** @type {Map<number, Start>} by position */
  #starts = new Map();
  /** @type {Map<number, Cue>} */
  #ends = new Map();
  /** @type {Start | undefined} the one that the page has been told of */
  #open;

  /** @param {(edge: AdBreak) => void} tell */
  constructor(tell) {
    this.#tell = tell;
  }

  /** Takes each verified segment and part. @param {Pick<Verdict, "position" | "cues">} verdict */
  add({ position, cues }) {
    for (const cue of cues) {
      if (cue.kind === "breakStart") remember(this.#starts, position, { position, cue, knownUntil: position });
      if (cue.kind === "breakEnd") remember(this.#ends, position, cue);
    }
    this.pass(position);
  }

  /** Takes a position that hides no end. A gap is one, since it passes its cues on. @param {number} position */
  pass(position) {
    for (const start of this.#starts.values()) if (position === start.knownUntil + 1) start.knownUntil++;
  }

  /** A playlist that ends cuts its break short, with no cue. @param {number} next the position after its last */
  endPlaylist(next) {
    remember(this.#ends, next, { kind: "breakEnd", offset: 0, seconds: 0, data: "" });
  }

  /**
   * Takes the picture's place.
   * @param {number} position
   * @param {boolean} over nothing plays after it
   */
  reach(position, over) {
    const [left, entered] = [this.#open, over ? undefined : this.#breakAt(position)];
    if (left === entered) return;
    this.#open = entered;
    if (left) {
      const [at, cue] = this.#endOf(left, position) ?? [position];
      this.#tell({ position: at, edge: "end", seconds: 0, scte35: cue?.data ?? "" });
    }
    if (entered) {
      const { seconds, data } = entered.cue;
      this.#tell({ position: entered.position, edge: "start", seconds, scte35: data });
    }
  }

  /** Where its end may have been missed, a break lasts as long as was planned. @param {number} position */
  #breakAt(position) {
    const start = this.#starts.get(Math.max(...[...this.#starts.keys()].filter((at) => at <= position)));
    if (!start || this.#endOf(start, position)) return undefined;
    const isPlanned = (position - start.position) * segmentSeconds < start.cue.seconds;
    return position <= start.knownUntil || isPlanned ? start : undefined;
  }

  /** @type {(start: Start, by: number) => [number, Cue] | undefined} */
  #endOf(start, by) {
    return [...this.#ends].find(([at, end]) => start.position < at && at <= by && closes(end, start.cue));
  }
}
