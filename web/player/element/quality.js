// The quality menu. The viewer's choice outlasts a reload, and a broadcast that lacks that rendition.
/** @import { TombolaPlayer } from "../element.js" */
/** @import { Dom } from "./dom.js" */
import { audioRendition } from "../proof.js";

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

  /** @param {string[]} qualities */
  offer(qualities) {
    const shown = [this.chosen, ...qualities].join();
    if (shown === this.#shown) return; // Filling the menu again would close it.
    this.#shown = shown;
    const options = qualities.map((name) => new Option(name === audioRendition ? "Sound only" : name, name));
    this.#menu.replaceChildren(new Option("Auto", ""), ...options);
    this.#menu.value = qualities.includes(this.chosen) ? this.chosen : "";
  }
}
