// The words for each state of the player: a label for the status line and, where there is no picture, a sentence.
/** @import { State } from "../player.js" */

/**
 * `verified` says that the viewer is on a verified segment, so that its proof and its delay are shown.
 * @typedef {{tone: "loading" | "playing" | "waiting" | "failed", label: string, notice: string, verified: boolean}} Words
 */

/** @type {(tone: Words["tone"], label: string, notice?: string) => Words} */
const say = (tone, label, notice = "") => ({ tone, label, notice, verified: false });
/** @type {typeof say} */
const watching = (...parts) => ({ ...say(...parts), verified: true });

/** @typedef {"wrongKey" | "malformedKey" | "misconfigured" | "unsupported" | "otherSite"} Failure why the player does not try */

/** @type {Record<State | Failure, Words>} */
export const states = {
  loading: say("loading", "Loading"),
  playing: watching("playing", "Playing, verified"),
  soundOnly: watching("playing", "Playing, verified", "Sound only. Choose a quality to see the picture."),
  noPicture: watching("playing", "Playing, verified", "This broadcast has sound, but no picture."),
  buffering: watching("loading", "Buffering"),
  paused: watching("waiting", "Paused"),
  pausedBeforeNext: say("waiting", "Paused", "A new broadcast has begun."),
  ready: say("waiting", "Paused", "Press play to watch."),
  slow: say("waiting", "Buffering", "The video is arriving too slowly. A lower quality may help."),
  slowAtLowest: say("waiting", "Buffering", "The video is arriving too slowly, even at its lowest quality."),
  starting: say("waiting", "Starting", "The broadcast has no video yet. It will play as soon as it has."),
  late: say("waiting", "Waiting for video", "The broadcast's next seconds are late. It will go on when they come."),
  gaps: say("waiting", "Waiting for video", "The broadcast is losing video on its way. It will go on when it can."),
  silent: say("waiting", "No sound", "This broadcast has no sound. Choose a quality to see the picture."),
  offAir: say("waiting", "The channel is not on air", "This channel is not on air. It will play as soon as it is."),
  ended: say("waiting", "The broadcast has ended", "The broadcast has ended. If another begins, it will play here."),
  recordingEnded: say("waiting", "The recording has ended", "The recording has ended. Press play to watch it again."),
  noRecording: say("failed", "No such recording", "There is no such recording. It may have been deleted."),
  notAuthorised: say("failed", "Not authorised", "Your link has expired, was revoked, or is not for this video."),
  otherSite: say("failed", "Not on this site", "This channel's video may not be played on this site."),
  suspended: say("failed", "Unavailable", "This channel's video is not available now."),
  noChannel: say("failed", "No such channel", "There is no channel of this name. Check the link."),
  unreachable: say("failed", "No connection", "No gateway answers. Check your connection. The player keeps trying."),
  unavailable: say("failed", "Unavailable", "The network cannot serve this channel now. The player keeps trying."),
  refused: say("failed", "Not verified", "The video fails its proof, so it is not shown. The player keeps trying."),
  undecodable: say("failed", "Cannot play", "This browser cannot decode the video. The player keeps trying."),
  wrongKey: say("failed", "Wrong key", "The key in this link is not that of the network which signed this video."),
  malformedKey: say("failed", "Wrong key", "The key in this link is not 64 hex digits. Ask for the link again."),
  misconfigured: say("failed", "Cannot play", "This page has not set the player up correctly."),
  unsupported: say("failed", "Cannot play", "This browser lacks Media Source Extensions, which proofs need."),
};

/** The sentences that differ for a recording. @type {Partial<Record<State | Failure, string>>} */
const recordingNotices = {
  late: "This is all that has been recorded so far. If the broadcast goes on, it will play here.",
  unavailable: "The recording cannot be loaded now. The player keeps trying.",
  noChannel: states.noRecording.notice,
};

export const slateShowing = "This is a slate. The broadcast will go on when its video is back.";
export const momentMissing = "The moment in this link is from a broadcast that is over, or was not recorded.";

/**
 * Fits a state's sentence to what the viewer has, and asked for.
 * @param {State | Failure} state
 * @param {{controls: boolean, token: boolean, inRecording?: boolean, momentMissing?: boolean}} viewer
 */
export function noticeOf(state, viewer) {
  if (state === "notAuthorised" && !viewer.token) return "This video is private, and your link has no token for it.";
  if (viewer.momentMissing && (state === "offAir" || state === "ended"))
    return `${momentMissing} The channel is not on air.`;
  const notice = (viewer.inRecording && recordingNotices[state]) || states[state].notice;
  return viewer.controls ? notice : notice.replace(/ ?Press play.*/, "");
}
