// All of the player's recovery is this loop. A step that fails changes nothing, and is made again.
// So there is no error from which a feed cannot go on.
import { Refusal } from "./channel.js";
import { HttpError } from "./gateways.js";
import { sleep } from "./sleep.js";

/** Steps that bring nothing are this far apart at first, and twice as far each time, up to longestPauseMs. */
const firstPauseMs = 100;
const longestPauseMs = 1000;

/**
 * Why no video is coming.
 * @typedef {"loading" | "starting" | "late" | "buffering" | "slow" | "slowAtLowest" | "gaps" | "silent" | "ended" |
 *   "recordingEnded" | "offAir" | "noChannel" | "noRecording" | "notAuthorised" | "otherSite" | "suspended" |
 *   "unreachable" | "unavailable" | "refused" | "undecodable"} Cause
 */

export class Undecodable extends Error {}

/**
 * Explains a request that failed at every gateway.
 * @type {(error: unknown) => Cause}
 */
export function causeOf(error) {
  if (error instanceof Refusal) return "refused";
  if (error instanceof Undecodable) return "undecodable";
  if (!(error instanceof HttpError)) return "unreachable";
  if (error.message.startsWith("not authorised: this site")) return "otherSite";
  if (error.message.startsWith("not authorised")) return "notAuthorised";
  if (error.message.includes("video is not available now")) return "suspended";
  if (error.message.includes("no such recording")) return "noRecording";
  // No channel's name needs an escape or has a capital.
  if (/no such channel|paths are in lower case/.test(error.message)) return "noChannel";
  if (error.message.includes("not on air")) return "offAir";
  return /is late|no such (segment|rendition)/.test(error.message) ? "late" : "unavailable";
}

/** Reports whether a cause means that the viewer may no longer see the video. @param {Cause} cause */
export const isTakedown = (cause) =>
  ["notAuthorised", "otherSite", "suspended", "noChannel", "noRecording"].includes(cause);

export class Steps {
  /** Aborting it ends the step that is under way, or the pause after it. */
  #step = new AbortController();
  /** @type {Cause | undefined} why the last step failed */
  failure;

  /**
   * @param {AbortSignal} signal ends it
   * @param {(step: AbortSignal) => Promise<boolean>} advance makes one step, and reports whether it got anywhere
   * @param {(cause: Cause) => void} onFailure
   */
  async run(signal, advance, onFailure) {
    signal.addEventListener("abort", () => this.interrupt());
    for (let pauseMs = firstPauseMs; !signal.aborted; ) {
      this.#step = new AbortController();
      const [step, began] = [this.#step.signal, performance.now()];
      let advanced = false;
      try {
        advanced = await advance(step);
        this.failure = undefined;
      } catch (error) {
        if (!step.aborted) {
          this.failure = causeOf(error);
          onFailure(this.failure);
        }
      }
      if (!advanced) await sleep(began + pauseMs - performance.now(), step);
      pauseMs = advanced ? firstPauseMs : Math.min(2 * pauseMs, longestPauseMs);
    }
  }

  /** Gives up the request that is under way, since what the viewer wants has changed. */
  interrupt() {
    this.#step.abort();
  }
}
