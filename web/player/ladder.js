// Chooses among a channel's renditions, by the viewer's wish or by the speed of their connection.
/** @import { Progress } from "./channel.js" */
/** @import { Rendition } from "./playlist.js" */
import { audioRendition } from "./proof.js";

/** Before anything has been measured, it begins low enough for a phone. */
const firstGuessBitsPerSecond = 1_500_000;
/** Auto leaves some of the connection unused. With parts, it stands idle for seven round trips in each segment. */
const usableShares = { segments: 0.8, parts: 0.5 };
/** A small segment may come in one piece, which would seem infinitely fast. */
const shortestDownloadMs = 10;

export class Ladder {
  /** @type {Rendition[]} lowest first */
  #renditions = [];
  #bitsPerSecond = firstGuessBitsPerSecond;
  #hadAudioRendition = false;
  /** The viewer's choice: a rendition's name, or "" for Auto. It counts only while the channel has it. */
  wanted = "";
  inParts = false;

  /** @param {Rendition[]} renditions lowest first */
  set(renditions) {
    this.#renditions = renditions;
    this.#hadAudioRendition ||= renditions.some(({ name }) => name === audioRendition);
  }

  /** @param {string} gone */
  remove(gone) {
    this.#renditions = this.#renditions.filter(({ name }) => name !== gone);
  }

  get empty() {
    return this.#renditions.length === 0;
  }

  /** It stays true through a broadcast without sound, since the viewer has turned the picture off. */
  get soundOnly() {
    return this.wanted === audioRendition && this.#hadAudioRendition;
  }

  /** Names what a viewer can choose, highest first. */
  get choices() {
    const pictures = this.#renditions.filter(({ picture }) => picture).map(({ name }) => name);
    const sound = this.soundOnly || this.#renditions.some(({ name }) => name === audioRendition);
    return [...pictures.reverse(), ...(sound ? [audioRendition] : [])];
  }

  /** Those with a picture, if the broadcast has one. */
  get #rungs() {
    const pictures = this.#renditions.filter(({ picture }) => picture);
    return pictures.length > 0 ? pictures : this.#renditions;
  }

  /** Names the renditions to try for a segment: the best, those below it, and then those above it. */
  preference() {
    const names = this.#rungs.map(({ name }) => name);
    const usable = this.#bitsPerSecond * (this.inParts ? usableShares.parts : usableShares.segments);
    const fitting = this.#rungs.findLastIndex((rung) => rung.bitsPerSecond <= usable);
    const best = names.includes(this.wanted) ? names.indexOf(this.wanted) : Math.max(fitting, 0);
    const order = [...names.slice(0, best + 1).reverse(), ...names.slice(best + 1)];
    const sound = this.soundOnly && this.#renditions.some(({ name }) => name === audioRendition);
    return sound ? [...new Set([audioRendition, ...order])] : order;
  }

  /** @param {string} rendition */
  hasLower(rendition) {
    return this.#rungs.findIndex(({ name }) => name === rendition) > 0;
  }

  /** Takes a download's speed. The estimate falls at once, and rises by halves. @param {Progress} progress */
  measure({ loaded, ms }) {
    const measured = (8000 * loaded) / Math.max(ms, shortestDownloadMs);
    this.#bitsPerSecond = Math.min(measured, (this.#bitsPerSecond + measured) / 2);
  }
}
