// Stops a frame once a site around it may no longer play the channel. A browser checks that only as the frame loads,
// and the frame's own requests name no site but the gateway's.
/** @import { TombolaPlayer } from "../element.js" */
import { HttpError } from "../gateways.js";
import { causeOf } from "../steps.js";

const everyMs = 10_000;

/** @param {TombolaPlayer} player */
export function watchFramers(player) {
  if (parent === window) return;
  const framers = location.ancestorOrigins ?? (document.referrer ? [new URL(document.referrer).origin] : []);
  const sites = new Set([...framers].filter((site) => site !== location.origin));
  /** Any other answer, or none, says nothing of the site. @param {string} site */
  const ask = async (site) => {
    const answer = await fetch(`?${new URLSearchParams({ site })}`, { cache: "no-store" });
    if (causeOf(new HttpError(answer.status, await answer.text())) !== "otherSite") return;
    clearInterval(timer);
    player.fail("otherSite");
  };
  const timer = setInterval(() => {
    for (const site of sites) ask(site).catch(() => {});
  }, everyMs);
}
