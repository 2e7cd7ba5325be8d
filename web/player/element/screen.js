// All that a <tombola-player> shows. Names and errors come from the network, so they are only ever set as text.
/** @import { PlayerStatus, TombolaPlayer } from "../element.js" */
/** @import { Status } from "../player.js" */
/** @import { Refused } from "../refused.js" */
import { Controls } from "./controls.js";
import { domOf } from "./dom.js";
import { markup } from "./markup.js";
import { QualityMenu } from "./quality.js";
import { momentMissing, noticeOf, slateShowing, states } from "./states.js";
import { controlsStyle } from "./styles/controls.js";
import { screenStyle } from "./styles/screen.js";
import { timelineStyle } from "./styles/timeline.js";
import { Timeline } from "./timeline.js";

const alertMs = 15_000;

export class Screen {
  #player;
  #dom;
  #controls;
  #timeline;
  #alertTimer = 0;
  /** @type {Status | undefined} */
  #status;

  /**
   * In a platform's page it keeps to a shadow root, and takes keys only while it has the focus. A gateway's pages set
   * `owns-page`, so that their styles reach its parts and every key is its own.
   * @param {TombolaPlayer} player
   */
  constructor(player) {
    const shadow = player.hasAttribute("owns-page") ? undefined : player.attachShadow({ mode: "open" });
    const sheet = new CSSStyleSheet();
    sheet.replaceSync(screenStyle + controlsStyle + timelineStyle);
    (shadow ?? document).adoptedStyleSheets.push(sheet);
    (shadow ?? player).innerHTML = markup;
    this.#player = player;
    this.#dom = domOf(shadow ?? player);
    this.#controls = new Controls(this.#dom, player, shadow ? this.#dom.element("screen") : window);
    this.#timeline = new Timeline(this.#dom, player);
    this.quality = new QualityMenu(this.#dom, player);
    this.video = /** @type {HTMLVideoElement} */ (this.#dom.element("video"));
  }

  /** @param {boolean} allowed */
  allowControls(allowed) {
    this.#dom.element("screen").toggleAttribute("data-controls", allowed);
  }

  /** @param {Status | undefined} status it is absent once the player has stopped */
  showControls(status) {
    this.#status = status;
    this.#dom.element("controls").hidden = !status;
    this.#dom.element("go-live").hidden = !status?.behind;
    if (!status) return;
    this.#controls.show(status);
    this.quality.offer(status.qualities, status.onScreen);
    this.#timeline.show(status);
  }

  /** @param {PlayerStatus} status */
  showState({ state, onScreen, liveness }) {
    const { element, setText } = this.#dom;
    const { tone, label, verified } = states[state];
    element("state").dataset.state = tone;
    setText("state", label);
    const viewer = { ...this.#status, controls: this.#player.hasAttribute("controls"), token: !!this.#player.token };
    const notice = noticeOf(state, viewer);
    setText("notice", notice);
    const ofSlate = verified && onScreen?.slate ? slateShowing : "";
    setText("remark", notice ? "" : viewer.momentMissing ? momentMissing : ofSlate);
    element("liveness").hidden = !verified || !onScreen;
    if (!liveness) return;
    setText("liveness", liveness.text);
    element("liveness").title = liveness.detail;
    element("liveness").dataset.state = liveness.state;
  }

  /** @param {Refused} refused */
  showRefused({ position, rendition, reason }) {
    const what = position === undefined ? "the recording's manifest" : `segment ${position} (${rendition})`;
    this.#dom.setText("alert", `Refused a copy of ${what}: ${reason}.`);
    this.#dom.element("alert").hidden = false;
    clearTimeout(this.#alertTimer);
    this.#alertTimer = setTimeout(() => this.hideAlert(), alertMs);
  }

  hideAlert() {
    this.#dom.element("alert").hidden = true;
  }
}
