/** @import { Row } from "./api.js" */
import { element, html } from "./dom.js";
import { duration, whole } from "./format.js";

const dialog = /** @type {HTMLDialogElement} */ (element("evidence"));

/** @param {Record<string, string>} entries */
const facts = (entries) =>
  html("dl", {}, ...Object.entries(entries).flatMap(([term, text]) => [html("dt", {}, term), html("dd", {}, text)]));

/** @type {(tone: string, title: string, key: string, output: string) => Element} */
const statement = (tone, title, key, output) =>
  html("section", { class: tone }, html("h3", {}, title), facts({ Key: key, Output: output }));

/** @param {Row} c @returns {Record<string, string>} */
function outcome(c) {
  if (c.state === "overturned") return { Bond: "Given back, because the conviction was overturned" };
  if (c.state === "forfeited") return { Bond: `${whole(c.refunded)} refunded, ${whole(c.burnt)} burnt` };
  return {
    Bond: `${whole(c.held)} and wins of ${whole(c.held_wins)} are held for another ${duration(c.seconds_left)}`,
    "If it is wrong": `tombola conviction overturn ${c.id}`,
  };
}

/** Shows the two signed statements that convicted a worker. @param {Row} c */
export function showEvidence(c) {
  const json = JSON.stringify(c, (_, value) => (typeof value === "bigint" ? String(value) : value), 2);
  const file = { href: `data:application/json,${encodeURIComponent(json)}`, download: `conviction-${c.worker}.json` };
  const close = html("button", { autofocus: "" }, "Close");
  close.addEventListener("click", () => dialog.close());
  dialog.replaceChildren(
    html("h2", { id: "evidence-title" }, `A worker of ${c.operator} was convicted in round ${whole(c.round)}`),
    html(
      "p",
      {},
      "A job has one right output. These two keys signed different ones, and the ledger checked both signatures.",
    ),
    facts({
      Job: `${c.channel}, ${c.rendition}, segment ${c.position}`,
      Source: c.source,
      Engine: c.engine,
      ...outcome(c),
    }),
    statement("bad", "The worker signed", c.worker, c.worker_output),
    statement("good", "The referee signed", c.referee, c.referee_output),
    html("footer", {}, html("a", file, "Download the signed receipts"), close),
  );
  dialog.showModal();
  dialog.scrollTop = 0; // The focus has taken it to the button at its end.
}
