// Tells live from a replay, by a segment's signed time. The Go package verify has the same limit.

/** @typedef {{state: "playing" | "waiting" | "failed" | "recorded", text: string, detail: string}} Liveness */

const liveWithinMs = 30_000;
/** A segment that was sent all at once is dated by its arrival, so its last frame seems this much younger than it is. */
const segmentMs = 2500;
const dates = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/** @type {Liveness} */
export const over = { state: "waiting", text: "No longer live", detail: "This is the end of a broadcast." };

/** The age of a picture that stands still says nothing of the broadcast. @type {Liveness} */
export const stopped = { state: "waiting", text: "Not playing", detail: "Nothing has played since." };

/** @param {number} ms */
function span(ms) {
  const seconds = Math.round(ms / 1000);
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172_800) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86_400)} days`;
}

/**
 * A recording never passes for live. It is said to be behind a broadcast only while its own end is live.
 * @param {number} time when the frame on screen was captured, by the signed time of its segment, or 0
 * @param {number} now
 * @param {{ready: boolean, endDate: number}} recording
 * @param {boolean | undefined} onAir whether its channel is, if that is known
 * @returns {Liveness}
 */
export function recorded(time, now, { ready, endDate }, onAir) {
  const detail = "This is a recording. Its recorder signed for the order of its segments.";
  if (time === 0) return { state: "recorded", text: "Recorded", detail };
  if (!ready && onAir !== false && Math.abs(now - endDate) <= liveWithinMs) {
    return { state: "recorded", text: `Recorded, ${span(Math.max(now - time, 0))} behind live`, detail };
  }
  return { state: "recorded", text: `Recorded ${dates.format(time)}`, detail };
}

/**
 * A clock that is wrong by less than the life of a gateway's certificate changes only what this says.
 * @param {number} time when the frame on screen was captured, by the signed time of its segment, or 0
 * @param {number} now
 * @param {number} lagMs how much of its age is the viewer's own doing, by pausing or seeking
 * @returns {Liveness}
 */
export function liveness(time, now, lagMs) {
  const age = now - time;
  if (lagMs > 0 && (time === 0 || Math.abs(age - lagMs) <= liveWithinMs)) {
    const text = `${span(time === 0 ? lagMs : Math.max(age, lagMs))} behind live`;
    return { state: "waiting", text, detail: "You have paused or gone back." };
  }
  if (time === 0) return { state: "waiting", text: "Not known to be live", detail: "Its sender signs no time." };
  if (age < -segmentMs) {
    const detail = `It is dated ${span(-age)} from now, so its signer's clock or yours is wrong.`;
    if (age < -liveWithinMs) return { state: "waiting", text: "Not known to be live", detail };
    return { state: "playing", text: `Live, dated ${span(-age)} ahead`, detail };
  }
  if (age > liveWithinMs) {
    const detail = "It is a replay or is delayed, or its signer's clock or yours is wrong.";
    return { state: "failed", text: `Not live: captured ${span(age)} ago`, detail };
  }
  return {
    state: "playing",
    text: `Live, ${span(Math.max(age, 0))} behind`,
    detail: "That is within 30 s of your clock.",
  };
}
