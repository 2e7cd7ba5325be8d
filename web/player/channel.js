// Each request that the player makes about a channel. Any gateway may answer it.
/** @import { Attempt, Gateways } from "./gateways.js" */
/** @import { Entry } from "./playlist.js" */
/** @import { Wanted } from "./proof.js" */
import { download, HttpError, Silence } from "./gateways.js";
import { parseIndex, parsePlaylist } from "./playlist.js";
import { claimOf, verifySegment } from "./proof.js";

/** A gateway holds index.m3u8 for up to 6 s at the start of a broadcast. */
const indexWaits = { held: true, expectedMs: 500, silenceMs: 8000 };

/**
 * How far a download has come. Its time runs from the first byte, so a dead gateway does not count as a slow link.
 * @typedef {{loaded: number, total: number, ms: number}} Progress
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
 * @param {{silenceMs?: number}} [options]
 */
export function downloadSegment(at, path, onProgress, options) {
  let began = 0;
  /** @type {(loaded: number, total: number) => void} */
  const report = (loaded, total) => {
    began ||= performance.now();
    onProgress({ loaded, total, ms: performance.now() - began });
  };
  return download(at, path, { ...options, onProgress: report });
}

/** @param {unknown} error */
export const isNoRendition = (error) => error instanceof HttpError && error.message.includes("no such rendition");

/** Reports whether a blocking reload failed only because its position has not come. @param {unknown} error */
const isNotYetListed = (error) =>
  error instanceof Silence || (error instanceof HttpError && (error.status === 400 || /is late/.test(error.message)));

export class Channel {
  #identity;
  #gateways;
  #onRefused;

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
    return this.#gateways.withFailover(signal, (at) => download(at, "index.m3u8", indexWaits).then(parseIndex));
  }

  /**
   * Reads a rendition's playlist. Given a position, it first waits a while for that to be listed.
   * @param {AbortSignal} signal
   * @param {string} rendition
   * @param {number} [awaited]
   */
  playlist(signal, rendition, awaited) {
    const path = `${rendition}.m3u8`;
    /** @param {Attempt} at */
    const read = async (at) => {
      if (awaited === undefined) return download(at, path);
      try {
        return await download(at, `${path}?_HLS_msn=${awaited}`, { held: true });
      } catch (error) {
        if (!isNotYetListed(error)) throw error;
        return download(at, path); // A late segment is no reason to leave a gateway. This tells it from a dead one.
      }
    };
    return this.#gateways.withFailover(signal, (at) => read(at).then(parsePlaylist));
  }

  /**
   * Moves to another gateway if that lists a position which the one in use lacks, as behind a cache that is stuck.
   * @param {AbortSignal} signal
   * @param {string} rendition
   * @param {number} position
   */
  async lookElsewhere(signal, rendition, position) {
    /** @param {Attempt} at */
    const look = async (at) => {
      const { next } = parsePlaylist(await download(at, `${rendition}.m3u8`));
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
    const wanted = { ...this.#identity, position, rendition };
    return this.#gateways.withFailover(signal, async (at) => {
      const [bytes, proof] = await Promise.all([getBytes(at), download(at, `${position}.proof`)]);
      return { bytes, verdict: orRefuse(wanted, this.#onRefused, () => verifySegment(wanted, proof, bytes)) };
    });
  }
}
