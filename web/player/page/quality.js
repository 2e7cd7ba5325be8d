// The quality menu. The viewer's choice outlasts a reload, and a broadcast that lacks that rendition.
/** @import { Player } from "../player.js" */
import { audioRendition } from "../proof.js";
import { element } from "./view.js";

const menu = /** @type {HTMLSelectElement} */ (element("quality"));
const key = `tombola-quality:${document.body.dataset.channel}`;

/** A rendition's name, or "" for Auto. */
let chosen = "";
let offered = "";

/** @param {Player} player */
export function connect(player) {
  try {
    chosen = localStorage.getItem(key) ?? "";
  } catch {
    // A browser may deny storage to a page in a frame.
  }
  player.setQuality(chosen);
  menu.addEventListener("change", () => {
    chosen = menu.value;
    player.setQuality(chosen);
    try {
      localStorage.setItem(key, chosen);
    } catch {
      // Then it lasts as long as the page.
    }
  });
}

/** @param {string[]} qualities */
export function offer(qualities) {
  if (qualities.join() === offered) return; // Filling the menu again would close it.
  offered = qualities.join();
  const options = qualities.map((name) => new Option(name === audioRendition ? "Sound only" : name, name));
  menu.replaceChildren(new Option("Auto", ""), ...options);
  menu.value = qualities.includes(chosen) ? chosen : "";
}
