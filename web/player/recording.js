// Each request that the player makes about a recording.
//
// It finds its way by the signed manifest and a few pages, and reads no rendition's playlist. So a seek costs the same
// in a recording of any length.
/** @import { OnRefused, Progress } from "./channel.js" */
/** @import { Attempt, Gateways } from "./gateways.js" */
/** @import { Manifest, RecordedEntry } from "./manifest.js" */
import { downloadSegment, orRefuse } from "./channel.js";
import { download } from "./gateways.js";
import { pageEntries, verifyManifest, verifyPage, verifyRecorded } from "./manifest.js";
import { parseIndex } from "./playlist.js";
import { check, verifySegment } from "./proof.js";
import { causeOf } from "./steps.js";

const keptPages = 4;
const usualSeconds = 2;
/** A gateway waits up to 6 s for a recorder. */
export const patiently = { silenceMs: 7000 };

export class Recording {
  #identity;
  #gateways;
  #onRefused;
  /** @type {Manifest | undefined} */
  #manifest;
  /** @type {Map<string, RecordedEntry[]>} by hash, with the last that was used last */
  #pages = new Map();
  /** @type {{number: number, entry: RecordedEntry} | undefined} the newest entry that readEnd has seen */
  #end;
  /** The first entry that is no gap. Seconds count from its start, as those of playlists and clips do. */
  #first = { number: 0, start: 0 };
  /** @type {number | undefined} where the gaps begin that close a ready recording, which playlists and clips leave out too */
  #closingGaps;
  /** The last request for its manifest was told that there is no such recording. */
  deleted = false;
  /** Whether its broadcast was still going on when the viewer came. */
  seenGrowing = false;

  /**
   * @param {{network: string, channel: string, id: string}} identity what the manifest and each proof must name
   * @param {Gateways} gateways
   * @param {OnRefused} onRefused
   */
  constructor(identity, gateways, onRefused) {
    this.#identity = identity;
    this.#gateways = gateways;
    this.#onRefused = onRefused;
  }

  get id() {
    return this.#identity.id;
  }

  /** Whether it has ended. */
  get ready() {
    return this.#manifest?.ready === true;
  }

  get entries() {
    return this.#manifest?.entries ?? 0;
  }

  get seconds() {
    return (this.#closingGaps ?? (this.#refs.at(-1)?.endMs ?? 0) / 1000) - this.#first.start;
  }

  /** When its newest video was captured, in Unix ms, or 0. */
  get endDate() {
    return this.#end?.entry.date ?? 0;
  }

  /** @param {AbortSignal} signal */
  renditions(signal) {
    return this.#gateways.withFailover(signal, (at) => download(at, "index.m3u8", patiently).then(parseIndex));
  }

  /** Reads the manifest. A cache's older copy changes nothing. @param {AbortSignal} signal */
  async refresh(signal) {
    const manifest = await this.#readManifest(signal);
    if (!this.ready && manifest.entries >= this.entries) this.#manifest = manifest;
    this.seenGrowing ||= !this.ready;
    await this.#findFirst(signal);
    if (this.ready) this.#closingGaps ??= await this.#findClosingGaps(signal);
  }

  /** @param {AbortSignal} signal */
  async #readManifest(signal) {
    try {
      const manifest = await this.#read(signal, "manifest", (data) => verifyManifest(this.#identity, data));
      this.deleted = false;
      return manifest;
    } catch (error) {
      this.deleted = causeOf(error) === "noRecording";
      throw error;
    }
  }

  /** @param {AbortSignal} signal */
  async #findClosingGaps(signal) {
    let gapsStart;
    for (let number = this.entries - 1; number >= 0; number--) {
      const { start, renditions } = await this.#signedEntry(signal, number);
      if (renditions.length > 0) return gapsStart;
      gapsStart = start;
    }
    return undefined;
  }

  /** @param {AbortSignal} signal */
  async #findFirst(signal) {
    for (let number = this.#first.number; number < this.entries; number++) {
      const { start, renditions } = await this.#signedEntry(signal, number);
      if (renditions.length === 0) continue;
      this.#first = { number, start };
      return;
    }
  }

  /** Reads the manifest and the last entry, by which a live channel's positions are placed. @param {AbortSignal} signal */
  async readEnd(signal) {
    await this.refresh(signal);
    const number = this.entries - 1;
    if (number >= 0) this.#end = { number, entry: await this.entry(signal, number) };
  }

  /**
   * Says where a position of the live channel is in the recording, or will be. Far from the end, the time is a guess.
   * @param {number} position
   */
  placeOf(position) {
    if (!this.#end) return undefined;
    const later = position - this.#end.entry.position;
    const number = this.#end.number + later;
    if (number < this.#first.number || (this.ready && number >= this.entries)) return undefined;
    const known = [...this.#pages.values()].map((page) => page[number % pageEntries]);
    const start = known.find((entry) => entry?.position === position)?.start;
    if (start !== undefined) return { number, start: start - this.#first.start };
    return { number, start: Math.max(this.#end.entry.start + later * usualSeconds, 0) };
  }

  /**
   * Returns the number of the entry that has a time, or of the last. The recording must have one.
   * @param {AbortSignal} signal
   * @param {number} time
   */
  async numberAt(signal, time) {
    await this.#findFirst(signal);
    const index = this.#refs.findLastIndex(({ startMs }) => startMs / 1000 - this.#first.start <= time);
    const page = await this.#page(signal, index);
    return index * pageEntries + page.findLastIndex(({ start }) => start - this.#first.start <= time);
  }

  /**
   * Returns one without the renditions that have been withdrawn.
   * @param {AbortSignal} signal
   * @param {number} number
   * @returns {Promise<RecordedEntry>}
   */
  async entry(signal, number) {
    const entry = await this.#signedEntry(signal, number);
    return entry && { ...entry, start: entry.start - this.#first.start };
  }

  /**
   * Returns one with the start that its page gives it.
   * @param {AbortSignal} signal
   * @param {number} number
   * @returns {Promise<RecordedEntry>}
   */
  async #signedEntry(signal, number) {
    const entry = (await this.#page(signal, Math.floor(number / pageEntries)))[number % pageEntries];
    const withdrawn = this.#manifest?.withdrawn.filter((w) => w.entry === number).map((w) => w.rendition);
    return entry && { ...entry, renditions: entry.renditions.filter((name) => !withdrawn?.includes(name)) };
  }

  /**
   * Returns a segment's bytes only if its proof holds, and is the one that the manifest has at that place.
   * @param {AbortSignal} signal
   * @param {string} rendition
   * @param {number} number
   * @param {(progress: Progress) => void} onProgress
   */
  segment(signal, rendition, number, onProgress) {
    const path = `${rendition}/${number}.ts`;
    return this.verify(signal, rendition, number, (at) => downloadSegment(at, path, onProgress, patiently));
  }

  /**
   * Does the same with bytes from anywhere.
   * @param {AbortSignal} signal
   * @param {string} rendition
   * @param {number} number
   * @param {(at: Attempt) => Promise<Uint8Array<ArrayBuffer>>} getBytes
   */
  async verify(signal, rendition, number, getBytes) {
    if (number >= this.entries) await this.refresh(signal);
    check(number < this.entries, `the recording's manifest has no segment ${number}`);
    const entry = await this.entry(signal, number);
    const { network, channel } = this.#identity;
    const wanted = { network, channel, position: entry.position, rendition };
    const { name, key } = /** @type {Manifest} */ (this.#manifest).recorder;
    const recorded = { number, start: entry.start, recorder: name, recorderKey: key };
    return this.#gateways.withFailover(signal, async (at) => {
      const [bytes, proof] = await Promise.all([getBytes(at), download(at, `${number}.proof`, patiently)]);
      const verdict = orRefuse(wanted, this.#onRefused, () => {
        verifyRecorded(entry, proof);
        return verifySegment(wanted, proof, bytes);
      });
      return { bytes, verdict: { ...verdict, recorded } };
    });
  }

  get #refs() {
    return this.#manifest?.pages ?? [];
  }

  /**
   * @param {AbortSignal} signal
   * @param {number} index
   */
  async #page(signal, index) {
    const ref = this.#refs[index];
    const read = () => this.#read(signal, `${index}-${ref.entries}.page`, (data) => verifyPage(ref, data));
    const page = this.#pages.get(ref.hash) ?? (await read());
    this.#pages.delete(ref.hash);
    this.#pages.set(ref.hash, page);
    for (const old of [...this.#pages.keys()].slice(0, -keptPages)) this.#pages.delete(old);
    return page;
  }

  /**
   * @template T
   * @param {AbortSignal} signal
   * @param {string} path
   * @param {(data: Uint8Array) => T} verify
   */
  #read(signal, path, verify) {
    return this.#gateways.withFailover(signal, async (at) => {
      const data = await download(at, path, patiently);
      return orRefuse(undefined, this.#onRefused, () => verify(data));
    });
  }
}
