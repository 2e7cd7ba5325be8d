/** @import { Fragment, FragmentLoaderContext, Loader, LoaderCallbacks, LoaderConfiguration, LoaderContext } from "hls.js" */
/** @import { Attempt, Gateways } from "./gateways.js" */
/** @import { Verdict, Wanted } from "./proof.js" */
import { LoaderContextType, LoadStats } from "hls.js";
import { download, HttpError, Silence } from "./gateways.js";
import { startingAt } from "./playlist.js";
import { verifySegment } from "./proof.js";

/**
 * @typedef {object} Source
 * @property {string} network
 * @property {string} channel
 * @property {string} base the channel's folder, as hls.js sees it whichever gateway serves
 * @property {Gateways} gateways
 * @property {number} from hls.js is shown no position before this one
 * @property {(rendition: string, text: string) => Promise<void>} onPlaylist is awaited before hls.js gets one
 * @property {(fragment: Fragment, verdict: Verdict) => void} onVerified
 * @property {(wanted: Wanted, error: Error) => void} onRefused is called for each copy that fails its proof
 * @property {(error: Error) => void} onFailed is called when no gateway has given what was asked for
 */

/** The player will not use what was sent. */
export class Refusal extends Error {}

const heldReloads = 2;
const utf8 = new TextDecoder();

/** @param {string} playlistURL */
export function renditionOf(playlistURL) {
  const path = new URL(playlistURL).pathname;
  return decodeURIComponent(path.slice(path.lastIndexOf("/") + 1).replace(/\.m3u8$/, ""));
}

/** A proxy may answer with a page of its own, and that is a reason to ask another gateway. @param {Uint8Array} bytes */
export function playlistIn(bytes) {
  const text = utf8.decode(bytes);
  if (!text.startsWith("#EXTM3U")) throw new HttpError(502, "the answer is not a playlist");
  return text;
}

/**
 * Gets a playlist, with or without a blocking reload.
 * @param {Attempt} at
 * @param {string} path
 * @param {(at: Attempt, path: string, options: { silenceMs?: number, held?: boolean }) => Promise<Uint8Array>} get
 */
export async function reload(at, path, get = download) {
  const held = path.includes("_HLS_msn=");
  for (let left = heldReloads; ; ) {
    try {
      return await get(at, path, { held });
    } catch (error) {
      if (!(error instanceof Silence && held)) throw error;
    }
    // A late segment is no reason to leave a gateway. A reload that does not block tells it from a dead one.
    const playlist = await get(at, path.split("?")[0], { silenceMs: 1500 });
    // Given nothing new, hls.js would look again only once a second.
    if (--left === 0) return playlist;
  }
}

/**
 * Makes the one loader through which hls.js gets anything. It hands over playlists,
 * and whole segments whose proofs hold, and nothing else.
 * @param {Source} source
 * @returns {new () => Loader<LoaderContext>}
 */
export function verifyingLoader(source) {
  return class {
    stats = new LoadStats();
    /** @type {LoaderContext | null} */
    context = null;
    /** @type {LoaderCallbacks<LoaderContext> | null} */
    #callbacks = null;
    #stop = new AbortController();

    /**
     * @param {LoaderContext} context
     * @param {LoaderConfiguration} _config
     * @param {LoaderCallbacks<LoaderContext>} callbacks
     */
    load(context, _config, callbacks) {
      const { stats } = this;
      this.context = context;
      this.#callbacks = callbacks;
      stats.loading.start = performance.now();
      this.#get(context).then(
        (data) => {
          this.#callbacks?.onProgress?.(stats, context, data, null);
          this.#finish()?.onSuccess({ url: context.url, data, code: 200 }, stats, context, null);
        },
        (error) => {
          if (this.#callbacks) source.onFailed(error);
          // hls.js asks again after a 5xx, and turns to another rendition after a 4xx.
          const code = error instanceof HttpError ? error.status : error instanceof Refusal ? 403 : 503;
          this.#finish()?.onError({ code, text: error.message }, context, null, stats);
        },
      );
    }

    abort() {
      const callbacks = this.#finish();
      if (!callbacks || !this.context) return;
      this.stats.aborted = true;
      callbacks.onAbort?.(this.stats, this.context, null);
    }

    destroy() {
      this.#finish();
    }

    /** Returns the callbacks the first time, so that a load ends only once. */
    #finish() {
      const callbacks = this.#callbacks;
      this.#callbacks = null;
      this.#stop.abort();
      return callbacks;
    }

    /** @param {LoaderContext} context */
    async #get(context) {
      const { href } = new URL(context.url);
      if (!href.startsWith(source.base)) throw new Refusal(`${href} is not part of this channel`);
      const path = href.slice(source.base.length);
      /**
       * @template T
       * @param {(attempt: Attempt) => Promise<T>} attempt
       */
      const get = (attempt) => source.gateways.withFailover(this.#stop.signal, attempt);
      const text = (/** @type {Uint8Array} */ playlist) => startingAt(playlistIn(playlist), source.from);
      switch (context.type) {
        case LoaderContextType.MANIFEST:
          // At a broadcast's start, a gateway holds this for up to 6 s.
          return get((at) => this.#download(at, path, { silenceMs: 8000, held: true }).then(text));
        case LoaderContextType.LEVEL: {
          const playlist = await get((at) => reload(at, path, this.#download.bind(this)).then(text));
          await source.onPlaylist(renditionOf(href), playlist);
          return playlist;
        }
        case LoaderContextType.MEDIA_FRAGMENT:
          return get((at) => this.#segment(at, path, /** @type {FragmentLoaderContext} */ (context).frag));
      }
      throw new Refusal(`no proof covers a ${context.type}`);
    }

    /**
     * @param {Attempt} at
     * @param {string} path
     * @param {Fragment} fragment
     */
    async #segment(at, path, fragment) {
      const { network, channel } = source;
      if (typeof fragment.sn !== "number") throw new Refusal("no proof covers an initialisation segment");
      const wanted = { network, channel, position: fragment.sn, rendition: renditionOf(fragment.baseurl) };
      const [segment, proof] = await Promise.all([this.#download(at, path), download(at, `${wanted.position}.proof`)]);
      let verdict;
      try {
        verdict = verifySegment(wanted, proof, segment);
      } catch (error) {
        const cause = /** @type {Error} */ (error);
        source.onRefused(wanted, cause);
        throw new Refusal(cause.message);
      }
      source.onVerified(fragment, verdict);
      return segment.buffer;
    }

    /**
     * @param {Attempt} at
     * @param {string} path
     * @param {{ silenceMs?: number, held?: boolean }} [options]
     */
    async #download(at, path, options) {
      const { stats } = this;
      stats.loading.start = performance.now(); // Time lost on a dead gateway says nothing of the viewer's bandwidth.
      const data = await download(at, path, {
        ...options,
        onProgress(loaded, total) {
          if (loaded === 0) stats.loading.first = performance.now();
          Object.assign(stats, { loaded, total });
        },
      });
      stats.loading.end = performance.now();
      stats.total = data.length;
      return data;
    }
  };
}
