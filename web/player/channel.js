// Each request that the player makes about a channel. Any gateway may answer it.
/** @import { Attempt, Gateways } from "./gateways.js" */
/** @import { Entry, Playlist } from "./playlist.js" */
/** @import { PartVerdict, Wanted } from "./proof.js" */
import { countedAlready } from "./audience.js";
import { download, HeldTooLong, HttpError, Silence } from "./gateways.js";
import { parseIndex, parsePlaylist } from "./playlist.js";
import { check, claimOf, verifyPart, verifySegment } from "./proof.js";

/** A gateway holds the index for up to 6 s at the start of a broadcast. */
const indexWaits = { held: true, expectedMs: 500, silenceMs: 8000 };
/** The longest usual wait for a part is for a segment's first. */
const partWaits = { held: true, expectedMs: 650 };
/** A segment is overdue when it is this much later than the last one's length suggests. */
const overdueMs = 100;

/**
 * How far a download has come. Its time runs from the first byte, so a dead gateway does not count as a slow link.
 * @typedef {{loaded: number, total: number, ms: number}} Progress
 *
 * What a blocking reload waits for: a part if one is named, and otherwise the whole segment.
 * @typedef {{position: number, part?: number}} Awaited
 *
 * A part to ask for, and the last one that was verified.
 * @typedef {{rendition: string, position: number, index: number, previous?: PartVerdict}} PartPlace
 *
 * It is called for each copy that fails its check. A recording's manifest and pages come with no `wanted`.
 * @typedef {(wanted: Wanted | undefined, error: Error) => void} OnRefused
 */

/** What a gateway sent failed its check. */
export class Refusal extends Error {}

/**
 * Returns what verify does, and turns its error into a Refusal.
 * @template T
 * @param {Wanted | undefined} wanted
 * @param {OnRefused} onRefused
 * @param {() => T} verify
 */
export function orRefuse(wanted, onRefused, verify) {
  try {
    return verify();
  } catch (error) {
    const cause = /** @type {Error} */ (error);
    onRefused(wanted, cause);
    throw new Refusal(cause.message);
  }
}

/**
 * @param {Attempt} at
 * @param {string} path
 * @param {(progress: Progress) => void} onProgress
 * @param {Parameters<typeof download>[2]} [options]
 */
export function downloadSegment(at, path, onProgress, options) {
  let began = 0;
  /** @type {(loaded: number, total: number) => void} */
  const report = (loaded, total) => {
    began ||= performance.now();
    onProgress({ loaded, total, ms: performance.now() - began });
  };
  return download(at, path, { ...options, headers: countedAlready, onProgress: report });
}

/** @param {unknown} error */
export const isNoRendition = (error) => error instanceof HttpError && error.message.includes("no such rendition");

/** Reports whether a held request failed only because its video has not come. @param {unknown} error */
const isNotYetListed = (error) =>
  error instanceof Silence || (error instanceof HttpError && (error.status === 400 || /is late/.test(error.message)));

/** Every channel has both playlists. @type {(rendition: string, withParts: boolean) => string} */
const playlistPath = (rendition, withParts) => (withParts ? `${rendition}.ll.m3u8` : `${rendition}.m3u8`);

export class Channel {
  #identity;
  #gateways;
  #onRefused;
  /** The last video that it verified was a part, so more is due soon. */
  #gotPart = false;
  /** The newest playlist's next position, and when that is due. */
  #next = { position: -1, dueAt: 0 };

  /**
   * @param {{network: string, channel: string}} identity what each proof must name
   * @param {Gateways} gateways
   * @param {OnRefused} onRefused
   */
  constructor(identity, gateways, onRefused) {
    this.#identity = identity;
    this.#gateways = gateways;
    this.#onRefused = onRefused;
  }

  /** @param {AbortSignal} signal */
  renditions(signal) {
    return this.#gateways.withFailover(signal, (at) => download(at, "index.ll.m3u8", indexWaits).then(parseIndex));
  }

  /**
   * Reads a rendition's playlist. It first waits a while for what is awaited.
   * @param {AbortSignal} signal
   * @param {string} rendition
   * @param {boolean} withParts
   * @param {Awaited} [awaited]
   */
  playlist(signal, rendition, withParts, awaited) {
    const path = playlistPath(rendition, withParts);
    /** @param {Attempt} at */
    const read = async (at) => {
      if (awaited === undefined) return download(at, path);
      const part = withParts && awaited.part !== undefined ? `&_HLS_part=${awaited.part}` : "";
      const waits = part && this.#gotPart ? partWaits : this.#segmentWaits(at);
      try {
        return await download(at, `${path}?_HLS_msn=${awaited.position}${part}`, waits);
      } catch (error) {
        if (!isNotYetListed(error) && !(error instanceof HeldTooLong && waits !== partWaits)) throw error;
        return download(at, path); // A late segment is no reason to leave a gateway. This tells it from a dead one.
      }
    };
    return this.#gateways.withFailover(signal, async (at) => this.#noteNext(parsePlaylist(await read(at))));
  }

  /**
   * A gateway that holds a reload past its time is probed, so that a frozen one is left. A probe passes any cache, so it needs a purpose.
   * @param {Attempt} at
   */
  #segmentWaits(at) {
    if (at.alone) return { held: true };
    return { held: true, expectedMs: Math.max(this.#next.dueAt + overdueMs - performance.now(), 0) };
  }

  /** @param {Playlist} playlist */
  #noteNext(playlist) {
    const seconds = playlist.entries.findLast(({ open }) => !open)?.seconds ?? 2;
    if (playlist.next !== this.#next.position)
      this.#next = { position: playlist.next, dueAt: performance.now() + 1000 * seconds };
    return playlist;
  }

  /**
   * Moves to another gateway if that lists a position which the one in use lacks, as behind a cache that is stuck.
   * @param {AbortSignal} signal
   * @param {string} rendition
   * @param {boolean} withParts
   * @param {number} position
   */
  async lookElsewhere(signal, rendition, withParts, position) {
    /** @param {Attempt} at */
    const look = async (at) => {
      const { next } = parsePlaylist(await download(at, playlistPath(rendition, withParts)));
      if (next <= position) throw new HttpError(404, "it lists nothing newer");
    };
    await this.#gateways.withFailover(signal, look).catch(() => {}); // Then the channel has stopped.
  }

  /**
   * Returns the time that a position's proof claims, or 0 if it names none. It checks nothing.
   * @param {AbortSignal} signal
   * @param {number} position
   */
  claimedTime(signal, position) {
    return this.#gateways.withFailover(signal, async (at) => claimOf(await download(at, `${position}.proof`)).time);
  }

  /**
   * Returns a segment's bytes only if its proof holds.
   * @param {AbortSignal} signal
   * @param {string} rendition
   * @param {Entry} entry
   * @param {(progress: Progress) => void} onProgress
   */
  segment(signal, rendition, { position, path }, onProgress) {
    return this.verify(signal, rendition, position, (at) => downloadSegment(at, path, onProgress));
  }

  /**
   * Does the same with bytes from anywhere.
   * @param {AbortSignal} signal
   * @param {string} rendition
   * @param {number} position
   * @param {(at: Attempt) => Promise<Uint8Array<ArrayBuffer>>} getBytes
   */
  verify(signal, rendition, position, getBytes) {
    const wanted = { ...this.#identity, position, rendition, liveAt: Date.now() };
    this.#gotPart = false;
    return this.#gateways.withFailover(signal, async (at) => {
      const [bytes, proof] = await Promise.all([getBytes(at), download(at, `${position}.proof`)]);
      return { bytes, verdict: orRefuse(wanted, this.#onRefused, () => verifySegment(wanted, proof, bytes)) };
    });
  }

  /**
   * Waits a while for a part, and returns its media only if its proof holds. It returns nothing if the part is late.
   * @param {AbortSignal} signal
   * @param {PartPlace} place
   * @param {(progress: Progress) => void} onProgress
   */
  part(signal, place, onProgress) {
    const path = `${place.rendition}/${place.position}.${place.index}.ts`;
    return this.#gateways.withFailover(signal, async (at) => {
      try {
        return this.verifyPart(place, await downloadSegment(at, path, onProgress, partWaits));
      } catch (error) {
        if (!isNotYetListed(error)) throw error;
      }
    });
  }

  /**
   * A restore of the ledger can use a position twice, so a part must also be of the same source as the one before it.
   * @param {PartPlace} place
   * @param {Uint8Array} served
   * @returns {{bytes: Uint8Array, verdict: PartVerdict}}
   */
  verifyPart({ previous, ...place }, served) {
    const wanted = { ...this.#identity, ...place, liveAt: Date.now() };
    this.#gotPart = true;
    return orRefuse(wanted, this.#onRefused, () => {
      const { media, ...verdict } = verifyPart(wanted, served);
      const { broadcast, time } = previous?.position === place.position ? previous : verdict;
      check(verdict.broadcast === broadcast && verdict.time === time, "the part is of another source than the last");
      return { bytes: media, verdict };
    });
  }
}
