// The page that goes live from a camera. Its address may end in #STREAM_KEY, which no server is sent.
import { publish, Refusal, sleep } from "./whip.js";

const retryMs = 2000;
const wanted = { video: { width: 1280, height: 720, frameRate: 30 }, audio: true };

/** @type {Record<string, string>} */
const deviceErrors = {
  NotAllowedError:
    "This page may not use the camera or the microphone. Allow both in the browser's settings for this site.",
  NotFoundError: "No camera, or no microphone, was found. Both are needed.",
  NotReadableError: "The camera or the microphone cannot be opened. Another program may be using it.",
};

const preview = /** @type {HTMLVideoElement} */ (document.getElementById("preview"));
const key = /** @type {HTMLInputElement} */ (document.getElementById("key"));
const button = /** @type {HTMLButtonElement} */ (document.getElementById("button"));
const status = /** @type {HTMLElement} */ (document.getElementById("status"));

/** @type {AbortController | undefined} */
let onAir;

/** @type {(state: "off" | "connecting" | "live" | "failed", text: string) => void} */
function say(state, text) {
  status.dataset.state = state;
  if (status.textContent !== text) status.textContent = text; // A screen reader says each change.
}

/** @type {(flow: import("./whip.js").Flow, camera: MediaStreamTrack) => void} */
function sayFlow(flow, camera) {
  // Some browsers send black in place of a camera that the system has taken away.
  if (flow === "no-picture" || camera.muted) say("connecting", "The camera's picture is not being sent.");
  else if (flow === "live") say("live", "On air.");
  else say("connecting", "Nothing is reaching the network.");
}

async function openDevices() {
  if (!navigator.mediaDevices) throw new Error("A browser gives its camera only to a page on HTTPS or localhost.");
  return navigator.mediaDevices.getUserMedia(wanted).catch((error) => {
    throw new Error(deviceErrors[error.name] ?? `The camera or the microphone failed: ${error.message}`);
  });
}

/**
 * Resolves once `stop` has aborted, and throws why it has ended otherwise.
 * @type {(streamKey: string, stop: AbortController) => Promise<void>}
 */
async function broadcast(streamKey, stop) {
  if (!/^[!-~]+$/.test(streamKey))
    throw new Error("The stream key has a space, a curly quote or another character that no key has.");
  const stream = await openDevices();
  preview.srcObject = stream;
  const { signal } = stop;
  const [camera] = stream.getVideoTracks();
  const url = new URL("../whip", location.href);
  for (const track of stream.getTracks()) track.addEventListener("ended", () => stop.abort());
  try {
    while (!signal.aborted) {
      const options = { url, key: streamKey, stream, signal };
      await publish({ ...options, onFlow: (flow) => sayFlow(flow, camera) }).catch((error) => retry(error, signal));
    }
    const gone = stream.getTracks().findLast((track) => track.readyState === "ended");
    if (gone) throw new Error(`The ${gone.kind === "video" ? "camera" : "microphone"} was unplugged or turned off.`);
  } finally {
    for (const track of stream.getTracks()) track.stop();
    preview.srcObject = null;
  }
}

/** @type {(error: Error, signal: AbortSignal) => Promise<void>} */
async function retry(error, signal) {
  if (error instanceof Refusal && !error.passing) throw error;
  say("connecting", `Connecting again. ${error.message}`);
  await sleep(retryMs, signal);
}

/** @param {Event} event */
async function toggle(event) {
  event.preventDefault();
  if (onAir) return onAir.abort();
  onAir = new AbortController();
  button.textContent = "Stop";
  key.disabled = true; // So it neither takes an Enter, nor holds up Stop by being empty.
  say("connecting", "Connecting.");
  await broadcast(key.value.trim(), onAir).then(
    () => say("off", "Off air."),
    (error) => say("failed", `Off air: ${error.message}`),
  );
  onAir = undefined;
  button.textContent = "Go live";
  key.disabled = false;
}

function takeKeyFromLink() {
  if (location.hash) key.value = location.hash.slice(1);
  history.replaceState(null, "", location.pathname);
}

takeKeyFromLink();
addEventListener("hashchange", takeKeyFromLink);
document.getElementById("form")?.addEventListener("submit", toggle);
addEventListener("pagehide", () => onAir?.abort());
