// Plays the playlist in the page's query with hls.js and its default settings, for tools/glass.
import Hls from "hls.js";

/**
 * Changes the speed so that the video has this much in hand just after each arrival.
 * @param {HTMLVideoElement} video
 * @param {number} seconds
 */
function steer(video, seconds) {
  const [everyMs, remembered, tolerance] = [25, 16, 0.05];
  /** @type {number[]} */
  let inHand = [];
  setInterval(() => {
    const { buffered, currentTime } = video;
    if (buffered.length === 0) return;
    inHand = [...inHand.slice(-remembered), buffered.end(buffered.length - 1) - currentTime];
    const excess = Math.max(...inHand) - seconds;
    video.playbackRate = Math.abs(excess) < tolerance ? 1 : 1 + 0.1 * Math.sign(excess);
  }, everyMs);
}

const query = new URLSearchParams(location.search);
const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const hls = new Hls();
hls.loadSource(query.get("playlist") ?? "");
hls.attachMedia(video);
const bufferSeconds = Number(query.get("buffer"));
if (bufferSeconds > 0) steer(video, bufferSeconds);
