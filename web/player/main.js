/** @import { Fragment } from "hls.js" */
/** @import { Verdict } from "./proof.js" */
import Hls, { Events } from "hls.js";
import { download, Gateways } from "./gateways.js";
import { renditionOf, verifyingLoader } from "./loader.js";
import { audioRendition } from "./proof.js";
import * as view from "./view.js";

const retryMs = 2000;
const switched = "";

const { channel = "", network: offered = "", gateways: others = "" } = document.body.dataset;
const pinned = new URLSearchParams(location.hash.slice(1)).get("key");
const network = (pinned ?? offered).toLowerCase();
const video = /** @type {HTMLVideoElement} */ (view.element("video"));
const quality = /** @type {HTMLSelectElement} */ (view.element("quality"));

const folder = `hls/${encodeURIComponent(channel)}/`;
const base = new URL(`../${folder}`, location.href).href;
// Each page takes the others in its own order, so that a dead gateway's viewers do not all land on one.
const spares = (others.match(/\S+/g) ?? [])
  .map((url) => ({ base: url.replace(/\/*$/, "/") + folder, order: Math.random() }))
  .sort((a, b) => a.order - b.order);
const gateways = new Gateways([base, ...spares.map((spare) => spare.base)], view.showGateway);

/** @type {WeakMap<Fragment, Verdict>} */
const verdicts = new WeakMap();
const loader = verifyingLoader({
  network,
  channel,
  base,
  gateways,
  onRefused: view.showRefused,
  onVerified(fragment, verdict) {
    verdicts.set(fragment, verdict);
    view.showVerified(verdict);
  },
});

const pause = () => new Promise((resolve) => setTimeout(resolve, retryMs));

/** Set while the viewer has chosen the audio rendition, which is played from its own playlist. */
let soundOnly = false;
/** The rendition that the viewer chose on leaving it. */
let chosen = "";

/**
 * Plays until hls.js gives up, or the viewer turns the picture off or on, or to the end of the broadcast.
 * It returns null, `switched`, or the playlist that ended.
 * @param {Hls} hls
 * @returns {Promise<string | null>}
 */
function play(hls) {
  // By now hls.js has kept those of the levels that it can play.
  hls.on(Events.MANIFEST_LOADED, (_, { levels }) => {
    if (soundOnly) return;
    const sound = levels.some((level) => !level.width && renditionOf(level.url) === audioRendition);
    const renditions = hls.levels.map((level) => renditionOf(level.uri));
    view.showQualities(renditions, sound && !renditions.includes(audioRendition));
    hls.loadLevel = renditions.indexOf(chosen);
    quality.value = String(renditions.indexOf(chosen));
    chosen = "";
  });
  hls.on(Events.FRAG_CHANGED, (_, { frag }) => {
    const verdict = verdicts.get(frag);
    if (verdict) view.showPlaying(verdict);
  });
  hls.loadSource(`${base}${soundOnly ? audioRendition : "index"}.m3u8`);
  hls.attachMedia(video);

  return new Promise((resolve) => {
    quality.onchange = () => {
      if (!soundOnly && quality.value !== audioRendition) {
        hls.nextLevel = Number(quality.value);
        return;
      }
      soundOnly = !soundOnly;
      chosen = soundOnly ? "" : (quality.selectedOptions[0]?.text ?? "");
      resolve(switched);
    };
    hls.on(Events.MEDIA_ENDED, () => resolve(hls.loadLevelObj?.uri.slice(base.length) ?? null));
    hls.on(Events.ERROR, (_, { details, frag, fatal, response }) => {
      if (details === Hls.ErrorDetails.FRAG_GAP && frag) view.showGap(Number(frag.sn));
      if (!fatal) return;
      soundOnly = false; // The next broadcast may have no such rendition.
      const offAir = details === Hls.ErrorDetails.MANIFEST_LOAD_ERROR && response?.code === 404;
      view.showState(offAir ? "waiting" : "failed", `Waiting: ${response?.text ?? details}`);
      resolve(null);
    });
  });
}

/** @param {string} playlist */
async function hasEnded(playlist) {
  const { signal } = new AbortController();
  try {
    const text = await gateways.withFailover(signal, (at) => download(at, playlist));
    return new TextDecoder().decode(text).includes("#EXT-X-ENDLIST");
  } catch {
    return false; // Starting again shows the cause.
  }
}

async function watch() {
  video.addEventListener("playing", () => view.showState("playing", "Playing, verified"));
  video.addEventListener("waiting", () => view.showState("loading", "Buffering"));
  video.addEventListener("pause", () => video.ended || view.showState("waiting", "Paused"));
  for (;;) {
    const hls = new Hls({
      loader,
      enableInterstitialPlayback: false,
      // At the start of a broadcast, one segment is too little to play on without stalling.
      initialLiveManifestSize: 2,
      // Otherwise one gap keeps hls.js off that rendition for good.
      errorPenaltyExpireMs: 6000,
      preserveManualLevelOnError: true,
      // Catch up after a stall, before the playlist's short window slides past.
      maxLiveSyncPlaybackRate: 1.1,
      liveSyncOnStallIncrease: 0,
      backBufferLength: 30,
    });
    const ended = await play(hls);
    if (ended) view.showState("waiting", "The broadcast has ended");
    if (ended !== switched) await pause();
    while (ended && (await hasEnded(ended))) await pause();
    hls.destroy();
  }
}

view.element("unstarted").remove();
addEventListener("hashchange", () => location.reload());
if (!/^[0-9a-f]{64}$/.test(network)) {
  view.showState("failed", "The key in this link is not 64 hex digits");
} else if (!Hls.isSupported()) {
  view.showState("failed", "This browser lacks Media Source Extensions, which checking proofs needs");
} else {
  view.showNetwork(network, pinned !== null);
  watch();
}
