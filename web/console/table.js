// The tabs and one page of a table. What is shown is in the address, so links and Back work.
/** @import { Overview, Page } from "./api.js" */
/** @import { Column } from "./tables.js" */
import { element, html, patch } from "./dom.js";
import { showEvidence } from "./evidence.js";
import { unknown, whole } from "./format.js";
import { tables } from "./tables.js";
import { showWithdrawals } from "./withdrawals.js";

/** @typedef {{table: string, q: string, in: string, sort: string, page: string}} Place */

const search = /** @type {HTMLInputElement} */ (element("search"));
/** @type {Page} */
let shown = { rows: [], page: 1, pages: 1, matches: 0, sort: "" };

/** @returns {Place} */
export function place() {
  const {
    table,
    q = "",
    in: column = "",
    sort = "",
    page = "",
  } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  return { table: Object.hasOwn(tables, table) ? table : "channels", q, in: column, sort, page };
}

/** @param {Partial<Place>} to */
const address = (to) => `#${new URLSearchParams(Object.entries(to).filter(([, value]) => value))}`;

/** @param {Partial<Place>} change */
const go = (change) => location.replace(address({ ...place(), ...change }));

search.addEventListener("input", () => go({ q: search.value, in: "", page: "" }));
element("previous").addEventListener("click", () => go({ page: String(Math.max(shown.page - 1, 1)) }));
element("next").addEventListener("click", () => go({ page: String(Math.min(shown.page + 1, shown.pages)) }));
element("rows").addEventListener("click", ({ target }) => {
  const receipt = /** @type {HTMLElement} */ (target).dataset.evidence;
  const conviction = receipt && shown.rows.find((row) => row.receipt === receipt);
  if (conviction) showEvidence(conviction);
  const operator = /** @type {HTMLElement} */ (target).dataset.withdrawals;
  if (operator) showWithdrawals(operator);
});

/** All tables but that of its own nodes come from the ledger. @type {(table: string, o: Overview) => boolean} */
const isKnown = (table, o) =>
  table === "ledger" || (o.age_seconds !== null && !(table === "recorders" && o.recorders_unread));

/** @type {(name: string, at: Place, o: Overview) => Element} */
function tab(name, at, o) {
  const badges = [html("span", { class: "dim" }, isKnown(name, o) ? whole(o.rows[name]) : unknown)];
  // Only gateways know which workers are connected.
  if (o.troubled[name] && (o.reporting || name !== "workers"))
    badges.push(html("span", { class: "pill bad", title: "Need attention" }, whole(o.troubled[name])));
  const attributes = { href: address({ table: name }), "aria-current": String(name === at.table) };
  return html("a", attributes, tables[name].title, ...badges);
}

/**
 * Clicks on a heading go through both directions, and then back to trouble first.
 * @type {(column: Column, at: Place) => Element}
 */
function heading({ title, sort, numeric }, at) {
  const attributes = { scope: "col", class: numeric ? "numeric" : "" };
  if (!sort) return html("th", attributes, title);
  const orders = numeric ? [`-${sort}`, sort, ""] : [sort, `-${sort}`, ""];
  const href = address({ ...at, sort: orders[orders.indexOf(at.sort) + 1] ?? orders[0], page: "" });
  const direction = at.sort === sort ? "ascending" : at.sort === `-${sort}` ? "descending" : "none";
  return html("th", { ...attributes, "aria-sort": direction }, html("a", { href }, title));
}

/** The keyboard's focus follows its row. If that has left the page, it goes to the table. @param {Element[]} rows */
function showRows(rows) {
  const body = element("rows");
  const cell = document.activeElement?.closest("td");
  const [key, column] = [cell?.parentElement?.dataset.key, cell?.cellIndex];
  patch(body, rows);
  if (column === undefined) return;
  const row = [...body.querySelectorAll("tr")].find((tr) => tr.dataset.key === key);
  const target = row?.cells[column]?.querySelector("a, button") ?? body.closest(".scroll");
  if (target instanceof HTMLElement) target.focus({ preventScroll: true });
}

/** @type {(at: Place, page: Page, o: Overview) => void} */
export function showTable(at, page, o) {
  shown = page;
  // A channel's page leads back to the search, order and page from which it was opened.
  element("back").setAttribute("href", address(at.table === "channels" ? at : { table: "channels" }));
  const { columns: all, search: hint } = tables[at.table];
  const columns = all.filter((c) => !c.optional || page.rows.some((row) => c.cell(row, o)));
  search.placeholder = `Search by ${hint}`;
  if (search.value !== place().q) search.value = place().q;
  patch(
    element("tabs"),
    Object.keys(tables)
      .filter((name) => !tables[name].optional || o.rows[name] > 0)
      .map((name) => tab(name, at, o)),
  );
  patch(
    element("head"),
    columns.map((column) => heading(column, { ...at, sort: page.sort })),
  );
  const rows = page.rows.map((row) =>
    html(
      "tr",
      { "data-key": row.receipt ?? row.key ?? (row.name || row.address) },
      ...columns.map((c) => html("td", { class: c.numeric ? "numeric" : "" }, c.cell(row, o))),
    ),
  );
  const why = !isKnown(at.table, o) ? "Unknown" : at.q ? `Nothing matches ${at.q}` : "None";
  const nothing = html("td", { class: "empty", colspan: columns.length }, why);
  showRows(rows.length > 0 ? rows : [html("tr", {}, nothing)]);
  element("matches").hidden = !isKnown(at.table, o);
  element("matches").textContent = `${whole(page.matches)} found · page ${whole(page.page)} of ${whole(page.pages)}`;
  // A button that is disabled outright loses the keyboard's focus.
  element("previous").ariaDisabled = String(page.page <= 1);
  element("next").ariaDisabled = String(page.page >= page.pages);
}
