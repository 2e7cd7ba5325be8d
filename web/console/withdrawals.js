// An operator's withdrawals, by the ids that its events and the payer's books have.
/** @import { Row } from "./api.js" */
import { get } from "./api.js";
import { element, html } from "./dom.js";
import { date, whole } from "./format.js";
import { remark } from "./paged.js";

const dialog = /** @type {HTMLDialogElement} */ (element("evidence"));

/** @type {(w: Row, when: string) => Element} */
const item = (w, when) =>
  html(
    "li",
    {},
    html("span", { class: "dim" }, when),
    html("p", {}, `${whole(w.amount)}, id `, html("code", {}, w.id)),
  );

/** @param {string} operator */
async function items(operator) {
  const { unlocks, payouts } = await get(`operators/${encodeURIComponent(operator)}/statement`);
  const waiting = unlocks.filter((/** @type {Row} */ u) => !u.worker);
  return [
    ...payouts.map((/** @type {Row} */ p) => item(p, `Unlocked ${date(p.time)}`)),
    ...waiting.map((/** @type {Row} */ u) => item(u, u.time ? `Unlocks from ${date(u.time)}` : "Unlocking")),
  ].reverse();
}

/** @param {string} operator */
export async function showWithdrawals(operator) {
  const all = await items(operator).catch((error) => [remark(error.message)]);
  const close = html("button", { autofocus: "" }, "Close");
  close.addEventListener("click", () => dialog.close());
  dialog.replaceChildren(
    html("h2", { id: "evidence-title" }, `Withdrawals of ${operator} in the last 92 days`),
    html("ul", { class: "records" }, ...(all.length > 0 ? all : [remark("None")])),
    html("footer", {}, close),
  );
  dialog.showModal();
  dialog.scrollTop = 0;
}
