// A moderator's sign-in, and the recordings that they may review.
/** @import { Moderator, Overview, Row } from "./api.js" */
import { post, signIn, whoModerates } from "./api.js";
import { element, html } from "./dom.js";
import { date, duration } from "./format.js";
import { PagedList } from "./paged.js";
import { watchURL } from "./tables.js";

/** @type {Moderator} */
export let moderator = { offered: true, name: "" };

const recordings = new PagedList("recordings");
const form = /** @type {HTMLFormElement} */ (element("sign-in").querySelector("form"));
const refusal = /** @type {HTMLOutputElement} */ (form.querySelector("output"));

export async function showModerator() {
  moderator = await whoModerates();
  const focused = ["sign-in", "signed-in"].map(element).find((part) => part.contains(document.activeElement));
  element("sign-in").hidden = !moderator.offered || moderator.name !== "";
  element("signed-in").hidden = element("review").hidden = !moderator.name;
  element("moderator-name").textContent = `Moderating as ${moderator.name}`;
  // The keyboard goes from the part that has just been hidden to the one that takes its place.
  if (focused?.hidden) element(moderator.name ? "moderator-name" : "sign-in-title").focus();
}

/** @type {(channel: string, o: Overview) => void} */
export function showRecordings(channel, o) {
  if (!moderator.name) return;
  recordings.show(channel, (/** @type {Row} */ r) => {
    const href = watchURL(r.id, o);
    const play = href && html("a", { href, "data-private": channel, "data-token": "review-token" }, "Play ↗");
    return html("li", {}, `${date(r.started_at)}, ${duration(r.duration_seconds)} `, play);
  });
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  try {
    await signIn(String(new FormData(form).get("token")).trim());
    form.reset();
    refusal.textContent = "";
    dispatchEvent(new Event("moderated"));
  } catch (error) {
    refusal.textContent = /** @type {Error} */ (error).message;
  }
});

element("sign-out").addEventListener("click", async () => {
  await post("moderator/sign-out").catch(() => {}); // The refresh shows whether it worked.
  dispatchEvent(new Event("moderated"));
});
