// Makes a page's own hls.js verify each segment and part before it plays it. It loads no hls.js itself.
/** @import { FragmentLoaderContext, HlsConfig, LoaderCallbacks, LoaderConfiguration, LoaderContext } from "hls.js" */
/** @import { Channel } from "./channel.js" */
/** @import { PartVerdict, Verdict } from "./proof.js" */
/** @import { Refused } from "./refused.js" */
import { parseNetworkKey } from "./network-key.js";
import { describeRefusal } from "./refused.js";
import { Source } from "./source.js";

/**
 * @typedef {object} VerifierOptions
 * @property {string} networkKey the key that every proof must lead back to, in hex
 * @property {string} src the playlist_url of a channel, a recording or a clip, with its token if it needs one
 * @property {(verdict: Verdict & {index?: number}) => void} [onVerified] its `time` tells live video from a replay
 * @property {(refused: Refused) => void} [onRefused]
 */

const playlistUrl = /^(.*?\/)(?:t\/([^/]+)\/)?(?:hls|vod)\/([^/]+)\/[^/]+\.m3u8$/;

export class Verifier {
  #source;
  #options;
  #base;
  /** @type {PartVerdict | undefined} */
  #lastPart;
  /** @type {Set<() => void>} each makes a playlist's request again */
  #waiting = new Set();

  /** @param {VerifierOptions} options */
  constructor(options) {
    const network = parseNetworkKey(options.networkKey, "networkKey");
    const { origin, pathname } = new URL(options.src, location.href);
    const [, prefix, token, name] = playlistUrl.exec(pathname) ?? [];
    if (!name) throw new TypeError("src must be a playlist_url, such as https://HOST/hls/CHANNEL/index.m3u8");
    this.#options = options;
    this.#base = origin + prefix;
    this.#source = new Source(
      { network, name, token, gateways: [this.#base] },
      { onRefused: (wanted, error) => options.onRefused?.(describeRefusal(wanted, error)), onGateway() {} },
    );
  }

  /** The playback token. A new one is used from the next request on, with no stall. */
  get token() {
    return this.#source.token;
  }

  set token(token) {
    this.#source.token = token.trim();
    for (const askAgain of this.#waiting) askAgain();
  }

  /**
   * Returns settings for `new Hls`, to go after the page's own.
   * Its types name no release of hls.js, since the page's may be another than this package's.
   * @param {new (config: never) => object} loader what downloads: Hls.DefaultConfig.loader, or the page's own
   * @returns {object}
   */
  config(loader) {
    const verifier = this;
    const Base = /** @type {HlsConfig["loader"]} */ (loader);

    class TokenLoader extends Base {
      /**
       * @param {LoaderContext} context
       * @param {LoaderConfiguration} config
       * @param {LoaderCallbacks<LoaderContext>} callbacks
       */
      load(context, config, callbacks) {
        // hls.js is told the URL that it asked for, since it takes a segment whose URL has changed for another.
        /** @type {typeof callbacks.onSuccess} */
        const onSuccess = (response, stats, _, details) =>
          callbacks.onSuccess({ ...response, url: context.url }, stats, context, details);
        super.load({ ...context, url: verifier.#withToken(context.url) }, config, { ...callbacks, onSuccess });
      }
    }

    /** A reload that waits is refused if its token is revoked meanwhile, and hls.js then stops. So a new token begins it again. */
    class PlaylistLoader extends TokenLoader {
      #settings;
      /** @type {TokenLoader} */
      #request;
      #askAgain = () => {};

      /** @param {HlsConfig} settings */
      constructor(settings) {
        super(settings);
        this.#settings = settings;
        this.#request = new TokenLoader(settings);
      }

      /** @type {TokenLoader["load"]} */
      load(context, config, callbacks) {
        this.context = context;
        /** @type {<Args extends unknown[]>(tell: (...args: Args) => void) => (...args: Args) => void} */
        const last =
          (tell) =>
          (...args) => {
            verifier.#waiting.delete(this.#askAgain);
            tell(...args);
          };
        const { onSuccess, onError, onTimeout } = callbacks;
        const ending = { ...callbacks, onSuccess: last(onSuccess), onError: last(onError), onTimeout: last(onTimeout) };
        this.#askAgain = () => {
          this.#request.destroy();
          this.#request = new TokenLoader(this.#settings);
          this.#request.load(context, config, ending);
        };
        verifier.#waiting.add(this.#askAgain);
        this.#request.load(context, config, ending);
      }

      getCacheAge = () => this.#request.getCacheAge?.() ?? null;

      abort() {
        verifier.#waiting.delete(this.#askAgain);
        this.#request.abort();
      }

      destroy() {
        verifier.#waiting.delete(this.#askAgain);
        this.#request.destroy();
        super.destroy();
      }
    }

    class SegmentLoader extends TokenLoader {
      #life = new AbortController();

      /**
       * @param {LoaderContext} context
       * @param {LoaderConfiguration} config
       * @param {LoaderCallbacks<LoaderContext>} callbacks
       */
      load(context, config, callbacks) {
        const { signal } = this.#life;
        /** @type {typeof callbacks.onSuccess} */
        const onSuccess = (response, stats, _, details) => {
          const bytes = new Uint8Array(/** @type {ArrayBuffer} */ (response.data));
          verifier.#verify(signal, /** @type {FragmentLoaderContext} */ (context), bytes).then(
            (data) => signal.aborted || callbacks.onSuccess({ ...response, data }, stats, context, details),
            // After a 502, hls.js tries again, and then another rendition.
            (error) => signal.aborted || callbacks.onError({ code: 502, text: error.message }, context, details, stats),
          );
        };
        super.load(context, config, { ...callbacks, onSuccess, onProgress: undefined });
      }

      abort() {
        this.#life.abort();
        super.abort();
      }

      destroy() {
        this.#life.abort();
        super.destroy();
      }
    }

    // Either of these settings would have hls.js play bytes that have not been checked.
    return {
      pLoader: PlaylistLoader,
      fLoader: SegmentLoader,
      progressive: false,
      enableInterstitialPlayback: false,
    };
  }

  /** A playlist may name any host, and no other may be sent the token. @param {string} url */
  #withToken(url) {
    if (!url.startsWith(this.#base)) return url;
    return this.#base + this.#source.tokenPrefix + url.slice(this.#base.length).replace(/^t\/[^/]+\//, "");
  }

  /**
   * Returns what may be played. A segment or part must be the one for its place in the playlist, whatever its URL says.
   * @param {AbortSignal} signal
   * @param {FragmentLoaderContext} context
   * @param {Uint8Array<ArrayBuffer>} bytes
   */
  async #verify(signal, { frag, part, url }, bytes) {
    const { live, recording } = this.#source;
    if (typeof frag.sn !== "number" || (part && !live) || frag.encrypted) {
      const error = new Error("the playlist asks for more than plain, whole segments");
      this.#options.onRefused?.(describeRefusal(undefined, error));
      throw error;
    }
    const rendition = new URL(url).pathname.split("/").at(-2) ?? "";
    if (part && live) {
      const verified = live.verifyPart(
        { rendition, position: frag.sn, index: part.index, previous: this.#lastPart },
        bytes,
      );
      this.#lastPart = verified.verdict;
      this.#options.onVerified?.(verified.verdict);
      return verified.bytes.slice().buffer;
    }
    const video = recording ?? /** @type {Channel} */ (live);
    const { verdict } = await video.verify(signal, rendition, frag.sn, async () => bytes);
    this.#options.onVerified?.(verdict);
    return bytes.buffer;
  }
}
