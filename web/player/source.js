// What a player can ask for: a live channel and its recording, or one past broadcast. It holds the viewer's token.
/** @import { OnRefused } from "./channel.js" */
/** @import { Cause } from "./steps.js" */
import { Channel } from "./channel.js";
import { download, Gateways, HttpError } from "./gateways.js";
import { patiently, Recording } from "./recording.js";
import { sleep } from "./sleep.js";
import { causeOf } from "./steps.js";

/** How often a player asks whether its channel is being recorded, or how far the recording has come. */
const recordingEveryMs = 10_000;
/** A viewer who waits for a moment in the recording asks again sooner. */
const hurriedMs = 1000;
/** A gateway may learn of a suspension this long after the playlist has ended. */
const suspensionLagMs = 2500;
/** By then a past broadcast's manifest has shown that there is no live channel to ask about. */
const firstLookMs = 1000;

/**
 * @typedef {object} Address
 * @property {string} network the key that every proof must lead back to, in hex
 * @property {string} name a channel's name, or a recording's ID
 * @property {string[]} gateways their base URLs, each with a final slash, the preferred one first
 * @property {string} [token] for a private channel
 * @property {number} [start] the seconds into a recording at which to begin
 */

/** A recording's ID begins with its channel's name. @param {string} name */
export const channelOf = (name) => /^(.+)\.[0-9a-f]{24}$/.exec(name)?.[1] ?? name;

export class Source {
  #address;
  #onRefused;
  #onGateway;
  #channel;
  /** @type {Channel | undefined} it is absent for a player of one recording, until its viewer goes live */
  live;
  /** @type {boolean | undefined} it is not known at first, nor to a viewer whose token opens only a recording */
  onAir;
  /** Whether a channel's recording has been found, or the channel is known to have none. */
  recordingKnown = false;
  /** @type {Recording | undefined} */
  recording;
  /** @type {Cause | undefined} why the last look for the recording failed */
  recordingFailure;
  /** Aborting it ends the pause between two looks for the recording. */
  #pause = new AbortController();
  /** When the playlist was seen to end, and when the last look for the recording that has been answered began. */
  #endedAt = -Infinity;
  #lookedAt = -Infinity;

  /**
   * @param {Address} address
   * @param {{onRefused: OnRefused, onGateway: (base: string, recorded: boolean) => void}} observer
   */
  constructor(address, { onRefused, onGateway }) {
    const { network, name, token = "" } = address;
    this.#address = address;
    this.#onRefused = onRefused;
    this.#onGateway = onGateway;
    this.token = token;
    const channel = channelOf(name);
    this.#channel = new Channel({ network, channel }, this.#folder("hls", channel), onRefused);
    if (channel === name) this.goLive();
    else this.recording = this.#open(name);
  }

  /** Makes it the source of a live channel. */
  goLive() {
    this.live = this.#channel;
  }

  /** What each path begins with. */
  get tokenPrefix() {
    return this.token && `t/${encodeURIComponent(this.token)}/`;
  }

  /** The folder, under a gateway, in which a viewer of the live channel is counted. */
  get reportsPath() {
    return `${this.tokenPrefix}audience/${encodeURIComponent(channelOf(this.#address.name))}/`;
  }

  /** Whether the viewer came for a broadcast that was still going on, and not for a past one. */
  get #followsChannel() {
    return this.live !== undefined || !this.recording?.ready || this.recording.seenGrowing;
  }

  /**
   * Keeps `recording` up to date. A live channel plays on without it.
   * @param {AbortSignal} signal ends it
   * @param {() => boolean} isAwaited
   */
  async followRecording(signal, isAwaited) {
    while (!signal.aborted && this.#followsChannel) {
      this.#pause = new AbortController();
      const began = performance.now();
      try {
        await this.#readRecording(signal);
        [this.recordingKnown, this.recordingFailure] = [true, undefined];
      } catch (error) {
        this.recordingFailure = causeOf(error);
        if (this.live && this.recordingFailure === "noRecording") this.recording = undefined;
        this.recordingKnown ||= error instanceof HttpError && error.status === 404 && !this.suspended;
      }
      this.#lookedAt = began;
      const hurries = isAwaited() || (!this.suspended && began < this.#endedAt + suspensionLagMs);
      await sleep(hurries ? hurriedMs : recordingEveryMs, AbortSignal.any([signal, this.#pause.signal]));
    }
  }

  /** A live playlist only ends when its channel is suspended. The recordings' route says why. */
  get suspended() {
    return this.recordingFailure === "suspended";
  }

  /** The playlist has just ended, and the recordings' route has yet to say why. */
  get mayBeSuspended() {
    return this.#lookedAt < this.#endedAt && performance.now() < this.#endedAt + suspensionLagMs;
  }

  /** Notes what the live playlist says. When that changes, so may the recording and the suspension. @param {boolean} onAir */
  noteOnAir(onAir) {
    if (this.onAir === !onAir) this.#pause.abort();
    if (this.onAir && !onAir) this.#endedAt = performance.now();
    this.onAir = onAir;
  }

  /** A viewer of the channel moves on to its next recording. @param {AbortSignal} signal */
  async #readRecording(signal) {
    if (this.recording?.ready && !this.live) return;
    const growing = this.recording && !this.recording.ready ? this.recording : await this.#findRecording(signal);
    await growing.readEnd(signal);
    this.recording = growing;
  }

  /** Keeps `onAir` up to date for a viewer who is in the recording. @param {AbortSignal} signal ends it */
  async followBroadcast(signal) {
    await sleep(firstLookMs, signal);
    while (!signal.aborted && this.#followsChannel) {
      try {
        const [{ name }] = await this.#channel.renditions(signal);
        this.onAir = !(await this.#channel.playlist(signal, name, false)).ended;
      } catch (error) {
        if (causeOf(error) === "offAir") this.onAir = false;
      }
      await sleep(recordingEveryMs, signal);
    }
  }

  /** @param {AbortSignal} signal */
  async #findRecording(signal) {
    const gateways = this.#folder("vod", channelOf(this.#address.name));
    const answer = await gateways.withFailover(signal, (at) => download(at, "current.json", patiently));
    return this.#open(String(JSON.parse(new TextDecoder().decode(answer)).id));
  }

  /** @param {string} id */
  #open(id) {
    const { network, name } = this.#address;
    return new Recording({ network, channel: channelOf(name), id }, this.#folder("vod", id), this.#onRefused);
  }

  /**
   * Each folder has its own failover, so that the recorders' trouble moves no live viewer.
   * @param {"hls" | "vod"} route
   * @param {string} name
   */
  #folder(route, name) {
    const path = () => `${this.tokenPrefix}${route}/${encodeURIComponent(name)}/`;
    return new Gateways(this.#address.gateways, (base) => this.#onGateway(base, route === "vod"), path);
  }
}
