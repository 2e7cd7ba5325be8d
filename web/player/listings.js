// Reads what a channel lists, apart from the one playlist that hls.js follows.
/** @import { Attempt, Gateways } from "./gateways.js" */
import { download, HttpError } from "./gateways.js";
import { playlistIn } from "./loader.js";
import { endOf, playableFrom, renditionsIn } from "./playlist.js";
import { audioRendition, claimOf } from "./proof.js";

/** @param {string} rendition */
export const pathOf = (rendition) => `${encodeURIComponent(rendition)}.m3u8`;

export class Listings {
  #gateways;
  #signal;

  /**
   * @param {Gateways} gateways
   * @param {AbortSignal} signal
   */
  constructor(gateways, signal) {
    this.#gateways = gateways;
    this.#signal = signal;
  }

  /** @type {(path: string, get?: (at: Attempt, path: string) => Promise<Uint8Array>) => Promise<string>} */
  read(path, get = download) {
    return this.#gateways.withFailover(this.#signal, async (at) => playlistIn(await get(at, path)));
  }

  /** Names the renditions on offer, lowest first. It names none if it cannot tell, and playback shows why. */
  renditions() {
    return this.read("index.m3u8").then(renditionsIn, () => []);
  }

  /**
   * Returns each rendition's playlist, or "" for one that cannot be read.
   * @param {string[]} renditions
   * @param {number} [decided] a position that they must reach, even through a cache
   */
  playlists(renditions, decided) {
    const query = decided === undefined ? "" : `?_HLS_msn=${decided}`;
    return Promise.all(renditions.map((name) => this.read(pathOf(name) + query).catch(() => "")));
  }

  /**
   * Returns the first position from this one on that has a picture, which is Infinity if none has.
   * @param {number} from
   */
  async firstPicture(from) {
    const texts = await this.playlists((await this.renditions()).filter((name) => name !== audioRendition));
    const position = Math.min(...texts.map((text) => playableFrom(text, from) ?? Infinity));
    return { position, ended: texts.some((text) => text.includes("#EXT-X-ENDLIST")) };
  }

  /**
   * Returns what a position's proof claims, or undefined if it has none, as a gap in every rendition has not.
   * @param {number} position
   */
  claimAt(position) {
    const read = async (/** @type {Attempt} */ at) => claimOf(await download(at, `${position}.proof`));
    return this.#gateways.withFailover(this.#signal, read).catch(() => undefined);
  }

  /**
   * Reports whether a playlist ends before a position, with video that is later than a time. Only a restore of the ledger does that.
   * @param {string} rendition
   * @param {number} position
   * @param {number} time
   */
  async wentBack(rendition, position, time) {
    const end = endOf((await this.playlists([rendition]))[0]);
    const newest = end > 0 && end < position ? await this.claimAt(end - 1) : undefined;
    return newest !== undefined && (newest.time === 0 || newest.time > time);
  }

  /**
   * Moves to another gateway if that has something to play from a position on, and the one in use has not.
   * @param {string} rendition
   * @param {number} from
   */
  async lookElsewhere(rendition, from) {
    const look = async (/** @type {Attempt} */ at) => {
      const text = playlistIn(await download(at, pathOf(rendition)));
      if (playableFrom(text, from) === undefined) throw new HttpError(404, "it lists nothing newer");
    };
    await this.#gateways.withFailover(this.#signal, look).catch(() => {}); // Then the channel has stopped.
  }
}
