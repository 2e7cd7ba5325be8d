// The page that goes live from a camera. Its address may end in #STREAM_KEY, which no server is sent.
import { publish, Refusal } from "./whip.js";

const retryMs = 2000;
const wanted = { video: { width: 1280, height: 720, frameRate: 30 }, audio: true };

const preview = /** @type {HTMLVideoElement} */ (document.getElementById("preview"));
const key = /** @type {HTMLInputElement} */ (document.getElementById("key"));
const button = /** @type {HTMLButtonElement} */ (document.getElementById("button"));
const status = /** @type {HTMLElement} */ (document.getElementById("status"));

/** @type {AbortController | undefined} */
let onAir;

/** @type {(state: "off" | "connecting" | "live" | "failed", text: string) => void} */
function say(state, text) {
  status.dataset.state = state;
  status.textContent = text;
}

/** @param {AbortSignal} signal */
async function broadcast(signal) {
  if (!navigator.mediaDevices) throw new Error("A browser gives its camera only to a page on HTTPS or localhost.");
  const stream = await navigator.mediaDevices.getUserMedia(wanted);
  preview.srcObject = stream;
  const url = new URL("../whip", location.href);
  try {
    while (!signal.aborted) {
      await publish({ url, key: key.value.trim(), stream, signal, onLive: () => say("live", "On air.") }).catch(retry);
    }
  } finally {
    for (const track of stream.getTracks()) track.stop();
    preview.srcObject = null;
  }
}

/** @param {Error} error */
async function retry(error) {
  if (error instanceof Refusal && !error.passing) throw error;
  say("connecting", `Connecting again. ${error.message}`);
  await new Promise((resolve) => setTimeout(resolve, retryMs));
}

/** @param {Event} event */
async function toggle(event) {
  event.preventDefault();
  if (onAir) return onAir.abort();
  onAir = new AbortController();
  button.textContent = "Stop";
  say("connecting", "Connecting.");
  await broadcast(onAir.signal).then(
    () => say("off", "Off air."),
    (error) => say("failed", `Off air: ${error.message}`),
  );
  onAir = undefined;
  button.textContent = "Go live";
}

key.value = location.hash.slice(1);
history.replaceState(null, "", location.pathname);
document.getElementById("form")?.addEventListener("submit", toggle);
addEventListener("pagehide", () => onAir?.abort());
