// Times how a video element joins a channel: its first picture, its first of some height, and its stalls.
const joining = { firstMs: 0, topMs: 0, firstHeight: 0, stalls: 0, playedAtTop: 0, error: "" };

function timeJoining(video, topHeight, began = performance.now()) {
  let topFrom = 0;
  video.addEventListener("error", () => (joining.error ||= video.error.message));
  video.addEventListener("waiting", () => (joining.stalls += joining.firstMs > 0 && !video.seeking && video.played.length > 0));
  setInterval(() => {
    if (video.readyState < 2) return;
    joining.firstMs ||= Math.round(performance.now() - began);
    joining.firstHeight ||= video.videoHeight;
    if (video.videoHeight !== topHeight) return;
    joining.topMs ||= Math.round(performance.now() - began);
    topFrom ||= video.currentTime;
    joining.playedAtTop = video.currentTime - topFrom;
  }, 20);
}

/** Is for stock.html. */
function joinWith(player, url, topHeight) {
  const video = Object.assign(document.createElement("video"), { autoplay: true, muted: true, crossOrigin: "anonymous", width: 1280 });
  timeJoining(document.body.appendChild(video), topHeight);
  starts[player](video, url, (error) => (joining.error ||= String(error)), () => {});
}
