/** @import { Alert, State } from "./api.js" */
import { html } from "./dom.js";

/** @type {Record<State, string>} */
export const tones = { down: "bad", degraded: "bad", "at risk": "gold", healthy: "good", customer: "blue" };

/** Sets what is between backquotes as code. @param {string} text */
export const prose = (text) => text.split("`").map((part, i) => (i % 2 ? html("code", {}, part) : part));

/** @param {Alert} a */
export const alertItem = (a) =>
  html(
    "li",
    { class: tones[a.state] },
    html("b", {}, ...prose(a.what)),
    html(
      "p",
      {},
      ...prose(` ${a.effect} ${a.action} `),
      a.table ? html("a", { href: `#table=${a.table}` }, "Details") : "",
    ),
  );
