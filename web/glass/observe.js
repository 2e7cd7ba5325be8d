// tools/glass runs this in a player's page. It records each frame that the video shows, and reads the stamp of some.
{
  const [stampCells, readEvery] = [32, 6];
  /** @type {{shownMs: number, height: number, stamp?: number}[]} */
  const shownFrames = [];
  const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
  const row = /** @type {OffscreenCanvasRenderingContext2D} */ (
    new OffscreenCanvas(stampCells, 1).getContext("2d", { willReadFrequently: true })
  );
  row.imageSmoothingEnabled = false;

  const readStamp = () => {
    row.drawImage(video, 0, video.videoHeight / 16, video.videoWidth, 1, 0, 0, stampCells, 1);
    const greens = row.getImageData(0, 0, stampCells, 1).data.filter((_, i) => i % 4 === 1);
    return greens.reduce((stamp, green) => 2 * stamp + Number(green > 127), 0);
  };

  /** @type {VideoFrameRequestCallback} */
  const onFrame = (_, { expectedDisplayTime, height }) => {
    video.requestVideoFrameCallback(onFrame);
    const shownMs = Math.round(Date.now() + expectedDisplayTime - performance.now());
    shownFrames.push({ shownMs, height, stamp: shownFrames.length % readEvery === 0 ? readStamp() : undefined });
  };
  video.requestVideoFrameCallback(onFrame);
  Object.assign(globalThis, { shownFrames });
}
