// The player's controls. The browser's own would offer video that has gone, and hide the notices in full screen.
/** @import { Player, Status } from "../player.js" */
import * as quality from "./quality.js";
import * as timeline from "./timeline.js";
import { element } from "./view.js";

/** The controls fade once the viewer has left them alone for this long. */
const idleMs = 3000;
const stepSeconds = 5;

const screen = element("screen");
const video = /** @type {HTMLVideoElement} */ (element("video"));
const volume = /** @type {HTMLInputElement} */ (element("volume"));

let idleTimer = 0;
/** The index of the captions that are shown, or -1. */
let captions = -1;

/**
 * Shows a button's second icon while it is on.
 * @param {string} id
 * @param {boolean} on
 * @param {string} label
 */
function setButton(id, on, label) {
  element(id).toggleAttribute("data-on", on);
  if (element(id).title !== label) Object.assign(element(id), { title: label, ariaLabel: label });
}

function wake() {
  screen.removeAttribute("data-idle");
  clearTimeout(idleTimer);
  idleTimer = setTimeout(() => screen.setAttribute("data-idle", ""), idleMs);
}

function toggleFullScreen() {
  if (document.fullscreenElement) document.exitFullscreen();
  else if (document.fullscreenEnabled) screen.requestFullscreen();
  else Reflect.get(video, "webkitEnterFullscreen")?.call(video); // An iPhone has only this.
}

function toggleSound() {
  video.muted = !video.muted;
  if (video.volume === 0) Object.assign(video, { muted: false, volume: 1 });
}

const captionTracks = () => [...video.textTracks].filter(({ kind }) => kind === "captions");

function nextCaptions() {
  captions = captions + 1 < captionTracks().length ? captions + 1 : -1;
}

/** @param {Player} player */
export function connect(player) {
  const togglePause = () => (video.paused ? player.play() : player.pause());
  element("play").addEventListener("click", togglePause);
  element("mute").addEventListener("click", toggleSound);
  element("captions").addEventListener("click", nextCaptions);
  element("full-screen").addEventListener("click", toggleFullScreen);
  element("go-live").addEventListener("click", () => player.goLive());
  volume.addEventListener("input", () => Object.assign(video, { muted: false, volume: volume.valueAsNumber }));
  timeline.connect(player);
  quality.connect(player);

  // A tap that brings the controls back does nothing else.
  let tapWoke = false;
  screen.addEventListener("pointerdown", ({ pointerType }) => {
    tapWoke = pointerType === "touch" && getComputedStyle(element("controls")).opacity !== "1";
  });
  video.addEventListener("click", () => tapWoke || togglePause());
  video.addEventListener("dblclick", toggleFullScreen);
  for (const event of ["pointerdown", "pointermove", "keydown", "focusin"]) screen.addEventListener(event, wake);
  wake();

  /** @type {Record<string, () => void>} */
  const keys = {
    " ": togglePause,
    k: togglePause,
    m: toggleSound,
    c: nextCaptions,
    f: toggleFullScreen,
    ArrowLeft: () => player.skip(-stepSeconds),
    ArrowRight: () => player.skip(stepSeconds),
  };
  addEventListener("keydown", (event) => {
    const { key, target, ctrlKey, metaKey, altKey } = event;
    const ownKeys = target === volume || target instanceof HTMLSelectElement;
    const presses = key === " " && target instanceof HTMLButtonElement;
    if (!keys[key] || ctrlKey || metaKey || altKey || ownKeys || presses) return;
    event.preventDefault();
    keys[key]();
    wake();
  });
  element("controls").hidden = false;
}

/** @param {Status} status */
export function show(status) {
  const { paused, behind, qualities } = status;
  const [stopped, silent, full] = [
    paused || video.ended,
    video.muted || video.volume === 0,
    document.fullscreenElement,
  ];
  setButton("play", stopped, stopped ? "Play" : "Pause");
  setButton("mute", silent, silent ? "Turn the sound on" : "Mute");
  setButton("full-screen", full !== null, full ? "Leave full screen" : "Full screen");
  setButton("captions", captions >= 0, "Captions");
  element("captions").hidden = captionTracks().length === 0;
  for (const [i, track] of captionTracks().entries()) track.mode = i === captions ? "showing" : "hidden";
  element("go-live").hidden = !behind;
  volume.valueAsNumber = silent ? 0 : video.volume;
  quality.offer(qualities);
  timeline.show(status);
}
