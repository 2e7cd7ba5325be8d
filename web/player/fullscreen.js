// A video in full screen by itself would hide the notices and the way back to live, so they go there with it.
import { element } from "./view.js";

/** @param {HTMLVideoElement} video */
export function offerFullScreen(video) {
  if (!document.fullscreenEnabled) return; // A phone may allow only the video's own.
  const [screen, button] = [element("screen"), element("full-screen")];
  const toggle = () => (document.fullscreenElement ? document.exitFullscreen() : screen.requestFullscreen());
  button.hidden = false;
  button.addEventListener("click", toggle);
  video.setAttribute("controlslist", "nofullscreen");
  video.addEventListener("dblclick", (event) => {
    event.preventDefault();
    toggle();
  });
  document.addEventListener("fullscreenchange", () => {
    button.textContent = document.fullscreenElement ? "Leave full screen" : "Full screen";
  });
}
