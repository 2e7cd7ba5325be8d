// The quality menu. The viewer's choice outlasts a broadcast and a reload, and one that lacks that rendition.
import { audioRendition } from "./proof.js";
import { element } from "./view.js";

const menu = /** @type {HTMLSelectElement} */ (element("quality"));
const key = `tombola-quality:${document.body.dataset.channel}`;

/** A rendition's name, or "" for automatic. */
let chosen = "";
try {
  chosen = localStorage.getItem(key) ?? "";
} catch {
  // A browser may deny storage to a page in a frame.
}

/** Keeps what the menu shows as the viewer's choice, and returns it. */
export function remember() {
  chosen = menu.value;
  try {
    localStorage.setItem(key, chosen);
  } catch {
    // Then it lasts as long as the page.
  }
  return chosen;
}

/**
 * Fills the menu, and returns the viewer's choice if it is there.
 * @param {string[]} renditions lowest first
 * @param {boolean} sound whether to offer the audio rendition too
 */
export function offer(renditions, sound) {
  const options = renditions.map((name) => new Option(name, name)).reverse();
  if (sound) options.push(new Option("Sound only", audioRendition));
  menu.replaceChildren(new Option("Auto", ""), ...options);
  menu.value = options.some((option) => option.value === chosen) ? chosen : "";
  return menu.value;
}
