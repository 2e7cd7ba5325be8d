// One slow or incomplete segment: why, where its time went, and who worked on it.
/** @import { Incident, Run } from "./api.js" */
import { html, svg } from "./dom.js";
import { wait, whole } from "./format.js";
import { link } from "./tables.js";

/** @type {Record<string, string>} */
const tones = {
  late: "gold",
  lease: "dim",
  rescue: "bad",
  compute: "blue",
  lodge: "dim",
  copy: "violet",
  commit: "good",
};

/** @param {[string, number][]} parts */
function bar(parts) {
  const total = parts.reduce((sum, [, ms]) => sum + ms, 0);
  let x = 0;
  const rectangles = parts.map(([name, ms]) => {
    x += ms;
    return svg("rect", { class: tones[name], x: x - ms, width: ms, height: 1 });
  });
  return svg("svg", { class: "stages", viewBox: `0 0 ${total} 1`, preserveAspectRatio: "none" }, ...rectangles);
}

/** @param {Run} run */
function runLine({ worker, operator, purpose, outcome, start_ms, end_ms }) {
  const span = `from ${whole(start_ms)}${end_ms === null ? "" : ` to ${whole(end_ms)}`} ms`;
  const who = operator ? [link("workers", "key", worker, worker.slice(0, 16)), ` of ${operator}`] : ["a referee"];
  return html("p", { class: "dim" }, `${purpose}: `, ...who, `, ${outcome}, ${span}`);
}

/** @param {Incident} i */
export function incidentItem(i) {
  const parts = Object.entries({ late: i.late_ms, ...i.stages_ms }).filter(([, ms]) => ms > 0);
  const legend = parts.map(([name, ms]) => html("li", { class: tones[name] }, `${name} `, html("b", {}, wait(ms))));
  const when = new Date(i.time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "long" });
  return html(
    "li",
    {},
    html("span", { class: "dim" }, `${when}, segment ${i.position} at ${i.gateway} `),
    html(
      "span",
      { class: `pill ${i.outcome === "listed" ? "gold" : "bad"}` },
      i.outcome === "listed" ? "slow" : i.outcome,
    ),
    html("p", {}, `${i.cause.charAt(0).toUpperCase()}${i.cause.slice(1)}.`),
    bar(parts),
    html("ul", { class: "legend" }, ...legend),
    ...(i.runs ?? []).map(runLine),
  );
}
