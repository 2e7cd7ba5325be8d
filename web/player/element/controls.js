// The player's controls. The browser's own would offer video that has gone, and hide the notices in full screen.
/** @import { TombolaPlayer } from "../element.js" */
/** @import { Status } from "../player.js" */
/** @import { Dom } from "./dom.js" */

import { states } from "./states.js";

/** The controls fade once the viewer has left them alone for this long. */
const idleMs = 3000;
const stepSeconds = 5;

export class Controls {
  #element;
  #player;
  #video;
  #volume;
  #idleTimer = 0;
  /** The index of the captions that are shown, or -1. */
  #captions = -1;
  /** The video element is paused until it has video, which is on its way. */
  #aboutToPlay = false;

  /**
   * @param {Dom} dom
   * @param {TombolaPlayer} player
   * @param {GlobalEventHandlers} keyboard whose keys it takes
   */
  constructor({ element }, player, keyboard) {
    const [screen, video] = [element("screen"), /** @type {HTMLVideoElement} */ (element("video"))];
    const volume = /** @type {HTMLInputElement} */ (element("volume"));
    this.#element = element;
    this.#player = player;
    this.#video = video;
    this.#volume = volume;
    element("play").addEventListener("click", () => this.#togglePause());
    element("mute").addEventListener("click", () => this.#toggleSound());
    element("captions").addEventListener("click", () => this.#nextCaptions());
    element("full-screen").addEventListener("click", () => this.#toggleFullScreen());
    // A frame needs its page's permission. An iPhone has no such flag, and only a video's own full screen.
    element("full-screen").hidden = !(document.fullscreenEnabled ?? "webkitEnterFullscreen" in video);
    element("go-live").addEventListener("click", () => player.goLive());
    volume.addEventListener("input", () => Object.assign(video, { muted: false, volume: volume.valueAsNumber }));

    // A tap that brings the controls back does nothing else. Its click would come later, and land on one of them.
    let faded = false;
    video.addEventListener("pointerdown", () => {
      faded = getComputedStyle(element("play")).pointerEvents === "none";
    });
    video.addEventListener("touchend", (event) => faded && this.#enabled && event.cancelable && event.preventDefault());
    video.addEventListener("click", () => this.#enabled && this.#togglePause());
    video.addEventListener("dblclick", () => this.#enabled && this.#toggleFullScreen());
    for (const event of ["pointerdown", "pointermove", "keydown", "focusin"]) {
      screen.addEventListener(event, () => this.#wake());
    }
    keyboard.addEventListener("keydown", (event) => this.#enabled && this.#press(event));
    this.#wake();
  }

  /** @param {Status} status */
  show({ paused, state }) {
    const video = this.#video;
    this.#aboutToPlay = !paused && states[state].tone === "loading";
    const [stopped, silent, full] = [this.#stopped, video.muted || video.volume === 0, this.#fullScreen];
    this.#setButton("play", stopped, stopped ? "Play" : "Pause");
    this.#setButton("mute", silent, silent ? "Turn the sound on" : "Mute");
    this.#setButton("full-screen", full, full ? "Leave full screen" : "Full screen");
    this.#setButton("captions", this.#captions >= 0, "Captions");
    this.#element("captions").hidden = this.#captionTracks.length === 0;
    for (const [i, track] of this.#captionTracks.entries()) track.mode = i === this.#captions ? "showing" : "hidden";
    this.#volume.valueAsNumber = silent ? 0 : video.volume;
  }

  get #enabled() {
    return this.#player.hasAttribute("controls");
  }

  /** It decides both what the play button shows and what it does. */
  get #stopped() {
    return this.#video.ended || (this.#video.paused && !this.#aboutToPlay);
  }

  get #fullScreen() {
    return document.fullscreenEnabled === true && this.#element("screen").matches(":fullscreen");
  }

  get #captionTracks() {
    return [...this.#video.textTracks].filter(({ kind }) => kind === "captions");
  }

  /** @param {KeyboardEvent} event */
  #press(event) {
    /** @type {Record<string, () => void>} */
    const keys = {
      " ": () => this.#togglePause(),
      k: () => this.#togglePause(),
      m: () => this.#toggleSound(),
      c: () => this.#nextCaptions(),
      f: () => this.#toggleFullScreen(),
      ArrowLeft: () => this.#player.skip(-stepSeconds),
      ArrowRight: () => this.#player.skip(stepSeconds),
    };
    const { target, ctrlKey, metaKey, altKey } = event;
    const key = event.key.length === 1 ? event.key.toLowerCase() : event.key;
    const slides = key.startsWith("Arrow") && target === this.#volume;
    const presses = key === " " && (target instanceof HTMLButtonElement || target instanceof HTMLSelectElement);
    if (!keys[key] || ctrlKey || metaKey || altKey || slides || presses) return;
    event.preventDefault();
    keys[key]();
    this.#wake();
  }

  /**
   * Shows a button's second icon while it is on.
   * @param {string} id
   * @param {boolean} on
   * @param {string} label
   */
  #setButton(id, on, label) {
    const button = this.#element(id);
    button.toggleAttribute("data-on", on);
    if (button.title !== label) Object.assign(button, { title: label, ariaLabel: label });
  }

  #wake() {
    const screen = this.#element("screen");
    screen.removeAttribute("data-idle");
    clearTimeout(this.#idleTimer);
    this.#idleTimer = setTimeout(() => screen.setAttribute("data-idle", ""), idleMs);
  }

  #togglePause() {
    if (this.#stopped) this.#player.play();
    else this.#player.pause();
  }

  #toggleFullScreen() {
    if (this.#fullScreen) document.exitFullscreen();
    else if (document.fullscreenEnabled) this.#element("screen").requestFullscreen();
    else if (!this.#element("full-screen").hidden) Reflect.get(this.#video, "webkitEnterFullscreen").call(this.#video);
  }

  #toggleSound() {
    this.#video.muted = !this.#video.muted;
    if (this.#video.volume === 0) Object.assign(this.#video, { muted: false, volume: 1 });
  }

  #nextCaptions() {
    this.#captions = this.#captions + 1 < this.#captionTracks.length ? this.#captions + 1 : -1;
  }
}
