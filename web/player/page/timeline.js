// The timeline, its clock, and the link to a moment.
/** @import { Player, Status } from "../player.js" */
import { element, setText } from "./view.js";

const copiedMs = 2000;

const slider = /** @type {HTMLInputElement} */ (element("timeline"));
const moment = /** @type {HTMLAnchorElement} */ (element("moment"));

let dragging = false;
let recorded = false;

/** Writes seconds as 1:02:03, or as 2:03. @param {number} seconds */
function clock(seconds) {
  const whole = Math.floor(seconds);
  const [hours, minutes] = [Math.floor(whole / 3600), Math.floor(whole / 60) % 60];
  const [first, ...rest] = hours > 0 ? [hours, minutes, whole % 60] : [minutes, whole % 60];
  return [first, ...rest.map((part) => String(part).padStart(2, "0"))].join(":");
}

/** Reads 3723, 1:02:03 or 1h2m3s. Anything else is the start. @param {string} text */
export function parseMoment(text) {
  const parts = /^(?:(\d+)h)?(?:(\d+)m)?(?:([\d.]+)s?)?$/i.exec(text)?.slice(1) ?? text.split(":");
  const seconds = parts.reduce((sum, part) => 60 * sum + Number(part ?? 0), 0);
  return Math.max(seconds || 0, 0);
}

/** Shows the time under the pointer. @param {PointerEvent} event */
function point({ clientX }) {
  const { left, width } = slider.getBoundingClientRect();
  const share = Math.min(Math.max((clientX - left) / width, 0), 1);
  element("pointed").style.setProperty("--share", String(share));
  setText("pointed", clock(dragging ? slider.valueAsNumber : share * Number(slider.max)));
}

/** Where there is no clipboard, as on plain HTTP, the link opens instead. @param {MouseEvent} event */
async function copyMoment(event) {
  if (!navigator.clipboard) return;
  event.preventDefault();
  await navigator.clipboard.writeText(moment.href);
  moment.toggleAttribute("data-copied", true);
  setTimeout(() => moment.toggleAttribute("data-copied", false), copiedMs);
}

/** @param {Player} player */
export function connect(player) {
  // A seek in a recording downloads video, so a drag makes only one, at its end.
  slider.addEventListener("input", () => (dragging && recorded) || player.seek(slider.valueAsNumber));
  slider.addEventListener("pointerdown", () => (dragging = true));
  for (const event of ["pointerdown", "pointermove"])
    slider.addEventListener(event, /** @type {EventListener} */ (point));
  for (const event of ["pointerup", "pointercancel"]) {
    addEventListener(event, () => {
      if (dragging && recorded) player.seek(slider.valueAsNumber);
      dragging = false;
    });
  }
  moment.addEventListener("click", copyMoment);
}

/** @param {Status} status */
export function show({ seekable }) {
  const { start, end, at, recording } = seekable ?? { start: 0, end: 0, at: 0 };
  recorded = recording !== undefined;
  element("screen").toggleAttribute("data-recorded", recorded);
  slider.disabled = !seekable;
  const ariaValueText = recording ? `${clock(at)} of ${clock(end)}` : `${Math.round(end - at)} s from the end`;
  if (!dragging) Object.assign(slider, { min: start, max: end, value: at, ariaValueText });
  slider.style.setProperty("--share", String(end > start ? (slider.valueAsNumber - start) / (end - start) : 1));
  if (!recording) return;
  setText("clock", clock(at));
  element("clock").dataset.length = recording.ready ? ` / ${clock(end)}` : "";
  // The link keeps a pinned key, and leaves the viewer's token out.
  const fragment = new URLSearchParams(location.hash.slice(1));
  fragment.set("t", String(Math.floor(at)));
  moment.href = `./${encodeURIComponent(recording.id)}#${fragment}`;
}
