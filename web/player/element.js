// <tombola-player>: a player and its screen, for any page. Importing this file defines the element.
/** @import { AdBreak } from "./adbreaks.js" */
/** @import { Metadata } from "./cues.js" */
/** @import { Failure } from "./element/states.js" */
/** @import { Verified } from "./feed.js" */
/** @import { Liveness } from "./liveness.js" */
/** @import { Observer, State, Status } from "./player.js" */
/** @import { Refused } from "./refused.js" */
import { isSupported } from "./buffer.js";
import { addressAttributes, addressOf } from "./element/attributes.js";
import { Screen } from "./element/screen.js";
import { Player } from "./player.js";
import { describeRefusal } from "./refused.js";
import { channelOf } from "./source.js";

/**
 * @typedef {object} PlayerStatus
 * @property {State | Failure} state
 * @property {string[]} qualities what setQuality takes, highest first
 * @property {boolean} behind goLive would bring newer video
 * @property {{start: number, end: number, at: number, recording?: string}} [seekable] in the seconds that seek takes
 * @property {Verified} [onScreen] the segment that is playing, or last played
 * @property {Liveness} [liveness] of that segment
 */

/**
 * The detail of each event, whose type is its name after "tombola-". All are plain data, and none holds the token.
 * @typedef {object} PlayerEvents
 * @property {PlayerStatus} status several times a second
 * @property {PlayerStatus} state when the state has changed
 * @property {Verified} verified
 * @property {Refused} refused
 * @property {{position: number}} gap
 * @property {{showing: boolean}} slate when the picture turns to a slate, and when it turns back
 * @property {Metadata} metadata when the picture reaches an item of timed metadata
 * @property {AdBreak} adbreak when it reaches the start or the end of an ad break
 * @property {{url: string}} gateway when another begins to serve the video
 */

/** @type {(state: State | Failure) => PlayerStatus} */
const withNoVideo = (state) => ({ state, qualities: [], behind: false });

/** A server that renders the page imports this file too, and has no elements. @type {typeof HTMLElement} */
const BaseElement = globalThis.HTMLElement ?? Object;

export class TombolaPlayer extends BaseElement {
  static observedAttributes = [...addressAttributes, "token", "muted", "controls"];

  /** @type {Screen | undefined} */
  #builtScreen;
  /** @type {Player | undefined} */
  #player;
  /** The attributes with which it was last started, or "" while it is in no page. */
  #startedWith = "";
  #token = "";
  #gateway = "";
  #status = withNoVideo("loading");
  /** @type {((recording: string, seconds: number) => string) | undefined} if set, viewers can copy this link */
  momentLink;

  constructor() {
    super();
    // A token that a page set before this file loaded would hide the setter.
    const early = Object.getOwnPropertyDescriptor(this, "token");
    if (early && Reflect.deleteProperty(this, "token")) this.token = early.value;
  }

  /** The playback token. A new one is used from the next request on, with no stall. */
  get token() {
    return this.#token;
  }

  set token(token) {
    this.#token = token?.trim() ?? "";
    this.#player?.setToken(this.#token);
  }

  get status() {
    return this.#status;
  }

  /** For its volume, and the browser's own events. @returns {HTMLVideoElement} */
  get video() {
    return this.#screen.video;
  }

  play() {
    this.#currentPlayer()?.play();
  }

  pause() {
    this.#currentPlayer()?.pause();
  }

  /** Goes to a time within status.seekable. @param {number} seconds */
  seek(seconds) {
    if (Number.isFinite(seconds)) this.#currentPlayer()?.seek(seconds);
  }

  /** Goes so many seconds on, or back. @param {number} seconds */
  skip(seconds) {
    if (Number.isFinite(seconds)) this.#currentPlayer()?.skip(seconds);
  }

  goLive() {
    this.#currentPlayer()?.goLive();
  }

  /** @param {string} rendition one of status.qualities, or "" for Auto */
  setQuality(rendition) {
    this.#currentPlayer()?.setQuality(rendition);
    this.#screen.quality.chosen = rendition;
  }

  /** Stops until it is given other video, and tells the viewer why. @param {Failure} failure */
  fail(failure) {
    this.#stop(failure);
  }

  /**
   * Listens to one of its events, and gives the listener the detail.
   * @template {keyof PlayerEvents} Name
   * @param {Name} name
   * @param {(detail: PlayerEvents[Name]) => void} listener
   * @param {AddEventListenerOptions} [options]
   */
  on(name, listener, options) {
    this.addEventListener(`tombola-${name}`, (event) => listener(/** @type {CustomEvent} */ (event).detail), options);
  }

  connectedCallback() {
    this.#restartSoon();
  }

  disconnectedCallback() {
    this.#restartSoon();
  }

  /**
   * @param {string} name
   * @param {string | null} _old
   * @param {string | null} value
   */
  attributeChangedCallback(name, _old, value) {
    if (name === "token") this.token = value ?? "";
    else if (name === "muted") this.video.muted = value !== null;
    else if (name === "controls") this.#screen.allowControls(value !== null);
    else this.#restartSoon();
  }

  /** An element may not read its attributes in its constructor, so this is built at its first use. @returns {Screen} */
  get #screen() {
    this.#builtScreen ??= new Screen(this);
    return this.#builtScreen;
  }

  /** Waits for the page's script to finish, which may set more attributes or only be moving the element. */
  #restartSoon() {
    queueMicrotask(() => this.#currentPlayer());
  }

  /** Returns the player, which it first replaces if the element has other video, or has left the page. */
  #currentPlayer() {
    const wanted = this.isConnected ? JSON.stringify(addressAttributes.map((name) => this.getAttribute(name))) : "";
    if (wanted !== this.#startedWith) {
      this.#startedWith = wanted;
      this.#screen.hideAlert();
      this.#stop("loading");
      if (wanted) this.#start();
    }
    return this.#player;
  }

  #start() {
    if (!isSupported()) return this.fail("unsupported");
    try {
      const address = addressOf(this);
      if (!address) return;
      this.#player = new Player(this.video, { ...address, token: this.#token }, this.#observer);
      this.setQuality(this.#screen.quality.recall(channelOf(address.name)));
      if (!this.hasAttribute("autoplay")) this.pause();
    } catch (error) {
      this.fail("misconfigured");
      reportError(error);
    }
  }

  /** @param {State | Failure} state */
  #stop(state) {
    this.#player?.stop();
    [this.#player, this.#gateway] = [undefined, ""];
    this.#screen.showControls(undefined);
    this.#setStatus(withNoVideo(state));
  }

  /** @returns {Observer} */
  get #observer() {
    return {
      onStatus: (status) => this.#show(status),
      onVerified: (verdict) => this.#emit("verified", verdict),
      onGap: (position) => this.#emit("gap", { position }),
      onMetadata: (item) => this.#emit("metadata", item),
      onAdBreak: (edge) => this.#emit("adbreak", edge),
      onGateway: (url) => {
        if (url !== this.#gateway) this.#emit("gateway", { url });
        this.#gateway = url;
      },
      onRefused: (wanted, error) => {
        const refused = describeRefusal(wanted, error);
        this.#screen.showRefused(refused);
        this.#emit("refused", refused);
      },
    };
  }

  /** @param {Status} status */
  #show(status) {
    const { state, qualities, behind, onScreen, liveness } = status;
    const seekable = status.seekable && { ...status.seekable, recording: status.seekable.recording?.id };
    this.#screen.showControls(status);
    this.#setStatus({ state, qualities, behind, seekable, onScreen, liveness });
  }

  /** @param {PlayerStatus} status */
  #setStatus(status) {
    const changed = status.state !== this.#status.state;
    const showing = status.onScreen?.slate === true;
    const turned = showing !== (this.#status.onScreen?.slate === true);
    this.#status = status;
    this.#screen.showState(status);
    this.#emit("status", status);
    if (changed) this.#emit("state", status);
    if (turned) this.#emit("slate", { showing });
  }

  /**
   * @template {keyof PlayerEvents} Name
   * @param {Name} name
   * @param {PlayerEvents[Name]} detail
   */
  #emit(name, detail) {
    this.dispatchEvent(new CustomEvent(`tombola-${name}`, { detail }));
  }
}

if (!globalThis.customElements?.get("tombola-player"))
  globalThis.customElements?.define("tombola-player", TombolaPlayer);
