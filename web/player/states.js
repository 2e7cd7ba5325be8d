// Each state of the player: a label for the status line and, when nothing plays, a sentence for the picture.
import { HttpError } from "./gateways.js";
import { Refusal } from "./loader.js";

/**
 * `picture` says that the viewer is watching a verified segment, so that its proof and its delay are shown.
 * @typedef {{tone: "loading" | "playing" | "waiting" | "failed", label: string, notice: string, picture: boolean}} State
 */

/** @type {(tone: State["tone"], label: string, notice?: string) => State} */
const state = (tone, label, notice = "") => ({ tone, label, notice, picture: false });
/** @type {typeof state} */
const watching = (...parts) => ({ ...state(...parts), picture: true });

export const states = {
  loading: state("loading", "Loading"),
  playing: watching("playing", "Playing, verified"),
  soundOnly: watching("playing", "Playing, verified", "Sound only. Choose a quality to see the picture."),
  buffering: watching("loading", "Buffering"),
  paused: watching("waiting", "Paused"),
  pausedBeforeNext: state("waiting", "Paused", "A new broadcast has begun."),
  ready: state("waiting", "Paused", "Press play to watch."),
  slow: state("waiting", "Buffering", "The video is arriving too slowly. A lower quality may help."),
  starting: state("waiting", "Starting", "The broadcast has no video yet. It will play as soon as it has."),
  late: state("waiting", "Waiting for video", "The broadcast's next seconds are late. It will go on when they come."),
  gaps: state("waiting", "Waiting for video", "The broadcast is losing video on its way. It will go on when it can."),
  silent: state("waiting", "No sound", "This broadcast has no sound. Choose a quality to see the picture."),
  offAir: state("waiting", "The channel is not on air", "This channel is not on air. It will play as soon as it is."),
  ended: state("waiting", "The broadcast has ended", "The broadcast has ended. The next one will play here."),
  noChannel: state("failed", "No such channel", "There is no channel of this name. Check the link."),
  unreachable: state("failed", "No connection", "No gateway answers. Check your connection. The player keeps trying."),
  unavailable: state("failed", "Unavailable", "The network cannot serve this channel now. The player keeps trying."),
  refused: state("failed", "Not verified", "The video fails its proof, so it is not shown. The player keeps trying."),
  undecodable: state("failed", "Cannot play", "This browser cannot decode the video. The player keeps trying."),
  wrongKey: state("failed", "Wrong key", "The key in this link is not that of the network which signed this video."),
  malformedKey: state("failed", "Wrong key", "The key in this link is not 64 hex digits. Ask for the link again."),
  unsupported: state("failed", "Cannot play", "This browser lacks Media Source Extensions, which proofs need."),
};

/**
 * Explains a request that failed at every gateway.
 * @param {unknown} error
 */
export function stateOf(error) {
  if (error instanceof Refusal) return states.refused;
  if (!(error instanceof HttpError)) return states.unreachable;
  // No channel's name needs an escape or has a capital.
  if (/no such channel|paths are in lower case/.test(error.message)) return states.noChannel;
  if (error.message.includes("not on air")) return states.offAir;
  return /is late|no such (segment|rendition)/.test(error.message) ? states.late : states.unavailable;
}
