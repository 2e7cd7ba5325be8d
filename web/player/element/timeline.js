// The timeline, its clock, and the link to a moment.
/** @import { TombolaPlayer } from "../element.js" */
/** @import { Status } from "../player.js" */
/** @import { Dom } from "./dom.js" */

const copiedMs = 2000;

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

export class Timeline {
  #dom;
  #player;
  #slider;
  #moment;
  #dragging = false;
  #recorded = false;

  /**
   * @param {Dom} dom
   * @param {TombolaPlayer} player
   */
  constructor(dom, player) {
    const slider = /** @type {HTMLInputElement} */ (dom.element("timeline"));
    this.#dom = dom;
    this.#player = player;
    this.#slider = slider;
    this.#moment = /** @type {HTMLAnchorElement} */ (dom.element("moment"));
    // A seek in a recording downloads video, so a drag makes only one, at its end.
    slider.addEventListener("input", () => (this.#dragging && this.#recorded) || player.seek(slider.valueAsNumber));
    slider.addEventListener("pointerdown", (event) => this.#drag(event));
    slider.addEventListener("pointermove", (event) => this.#point(event));
    this.#moment.addEventListener("click", (event) => this.#copyMoment(event));
  }

  /** @param {Status} status */
  show({ seekable }) {
    const [{ element, setText }, slider] = [this.#dom, this.#slider];
    const { start, end, at, recording } = seekable ?? { start: 0, end: 0, at: 0 };
    this.#recorded = recording !== undefined;
    element("screen").toggleAttribute("data-recorded", this.#recorded);
    slider.disabled = !seekable;
    const ariaValueText = recording ? `${clock(at)} of ${clock(end)}` : `${Math.round(end - at)} s from the end`;
    if (!this.#dragging) Object.assign(slider, { min: start, max: end, value: at, ariaValueText });
    slider.style.setProperty("--share", String(end > start ? (slider.valueAsNumber - start) / (end - start) : 1));
    if (!recording) return;
    setText("clock", clock(at));
    element("clock").dataset.length = recording.ready ? ` / ${clock(end)}` : "";
    const href = this.#player.momentLink?.(recording.id, Math.floor(at)) ?? "";
    Object.assign(this.#moment, { href, hidden: href === "" });
    setText("copied", this.#player.token ? "Copied, without your token" : "Link copied");
  }

  /** @param {PointerEvent} event */
  #drag(event) {
    const drag = new AbortController();
    const drop = () => {
      if (this.#recorded) this.#player.seek(this.#slider.valueAsNumber);
      this.#dragging = false;
      drag.abort();
    };
    for (const end of ["pointerup", "pointercancel"]) addEventListener(end, drop, { signal: drag.signal });
    this.#dragging = true;
    this.#point(event);
  }

  /** Shows the time under the pointer. @param {PointerEvent} event */
  #point({ clientX }) {
    const { left, width } = this.#slider.getBoundingClientRect();
    const share = Math.min(Math.max((clientX - left) / width, 0), 1);
    this.#dom.element("pointed").style.setProperty("--share", String(share));
    this.#dom.setText("pointed", clock(this.#dragging ? this.#slider.valueAsNumber : share * Number(this.#slider.max)));
  }

  /** Where there is no clipboard, as on plain HTTP, the link opens instead. @param {MouseEvent} event */
  async #copyMoment(event) {
    if (!navigator.clipboard) return;
    event.preventDefault();
    await navigator.clipboard.writeText(this.#moment.href);
    this.#moment.toggleAttribute("data-copied", true);
    setTimeout(() => this.#moment.toggleAttribute("data-copied", false), copiedMs);
  }
}
