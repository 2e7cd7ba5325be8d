// The quality menu. The viewer's choice outlasts a reload, and a broadcast that lacks that rendition.
/** @import { TombolaPlayer } from "../element.js" */
/** @import { Verdict } from "../proof.js" */
/** @import { Dom } from "./dom.js" */
import { audioRendition } from "../proof.js";

/** @param {string} name */
const titleOf = (name) => (name === audioRendition ? "Sound only" : name);

export class QualityMenu {
  #menu;
  #storageKey = "";
  /** A rendition's name, or "" for Auto. */
  chosen = "";
  #shown = "";

  /**
   * @param {Dom} dom
   * @param {TombolaPlayer} player
   */
  constructor({ element }, player) {
    this.#menu = /** @type {HTMLSelectElement} */ (element("quality"));
    this.#menu.addEventListener("change", () => {
      player.setQuality(this.#menu.value);
      try {
        localStorage.setItem(this.#storageKey, this.chosen);
      } catch {
        // Then it lasts as long as the page.
      }
    });
  }

  /** Returns what the viewer last chose on a channel. @param {string} channel */
  recall(channel) {
    this.#storageKey = `tombola-quality:${channel}`;
    try {
      return localStorage.getItem(this.#storageKey) ?? "";
    } catch {
      return ""; // A browser may deny storage to a page in a frame.
    }
  }

  /**
   * The viewer's choice says what is on screen in its place: while its rung wakes, or if the video lacks it.
   * @param {string[]} qualities
   * @param {Verdict} [onScreen]
   */
  offer(qualities, onScreen) {
    this.#fill(qualities);
    const option = this.#menu.selectedOptions[0];
    if (!option?.value) return;
    const playing = onScreen?.rendition === audioRendition ? audioRendition : (onScreen?.madeAs ?? option.value);
    const text = titleOf(option.value) + (playing === option.value ? "" : ` (now ${titleOf(playing)})`);
    if (option.text !== text) option.text = text;
  }

  /** @param {string[]} qualities */
  #fill(qualities) {
    const shown = [this.chosen, ...qualities].join();
    if (shown === this.#shown) return; // Filling the menu again would close it.
    this.#shown = shown;
    const options = qualities.map((name) => new Option(titleOf(name), name));
    this.#menu.replaceChildren(new Option("Auto", ""), ...options);
    this.#menu.value = qualities.includes(this.chosen) ? this.chosen : "";
  }
}
