// The parts of a <tombola-player>.
export const markup = `
<div id="screen" tabindex="-1">
  <div class="picture">
    <video id="video" playsinline part="video"></video>
    <p id="notice" part="notice" role="status"></p>
    <p id="remark" role="status"></p>
    <div id="controls" part="controls" hidden>
      <button id="play" type="button"><svg viewBox="0 0 24 24"><path d="M8 5v14M16 5v14" stroke-width="4" stroke-linecap="butt"/><path d="M7 5l12 7-12 7z" fill="currentColor"/></svg></button>
      <button id="mute" type="button"><svg viewBox="0 0 24 24"><path d="M3 10v4h3l5 4V6l-5 4zM15 9q2 3 0 6M18 6q5 6 0 12"/><path d="M3 10v4h3l5 4V6l-5 4zM15 9l6 6M21 9l-6 6"/></svg></button>
      <input id="volume" type="range" max="1" step="0.05" aria-label="Volume">
      <div id="track"><input id="timeline" type="range" step="any" aria-label="Place in the video"><span id="pointed"></span></div>
      <span id="clock"></span>
      <a id="moment" hidden target="_blank" title="Copy a link to this moment" aria-label="Copy a link to this moment"><svg viewBox="0 0 24 24"><path d="M9 15l6-6M11 7l2-2a4.2 4.2 0 0 1 6 6l-2 2M13 17l-2 2a4.2 4.2 0 0 1-6-6l2-2"/></svg><span id="copied" role="status"></span></a>
      <button id="captions" type="button" hidden><svg viewBox="0 0 24 24"><path d="M3 6h18v12H3zM7 11h10M7 14h6"/><path d="M3 6h18v12H3zM7 11h10M7 14h6M3 22h18"/></svg></button>
      <select id="quality" aria-label="Quality"><option value="">Auto</option></select>
      <button id="full-screen" type="button"><svg viewBox="0 0 24 24"><path d="M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5"/><path d="M9 4v5H4M20 9h-5V4M15 20v-5h5M4 15h5v5"/></svg></button>
    </div>
  </div>
  <div class="status" part="status">
    <span id="state" role="status" data-state="loading">Loading</span>
    <span id="liveness" hidden></span>
    <button id="go-live" type="button" hidden>Back to live</button>
  </div>
  <p id="alert" part="alert" role="alert" hidden></p>
</div>
`;
