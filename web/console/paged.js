// A list of one channel's records, which the console asks the ledger for. So it is read again only now and then.
/** @import { Row } from "./api.js" */
import { get } from "./api.js";
import { element, html, patch } from "./dom.js";

export const rereadMs = 10_000;

/** @type {(text: string) => Element} */
export const remark = (text) => html("li", { class: "dim" }, text);

export class PagedList {
  #name;
  #channel = "";
  #after = "";
  #next = "";
  #readAt = -Infinity;
  /** @type {(row: Row) => Element} */
  #item = () => remark("");

  /** @param {string} name of the call, of its list, and of the elements that show it */
  constructor(name) {
    this.#name = name;
    element(`older-${name}`).addEventListener("click", () => {
      this.#after = this.#next;
      this.#read();
    });
  }

  /**
   * @param {string} channel
   * @param {(row: Row) => Element} item
   */
  show(channel, item) {
    this.#item = item;
    if (channel !== this.#channel) {
      [this.#channel, this.#after, this.#readAt] = [channel, "", -Infinity];
      this.#fill([remark("Loading")], "");
    }
    if (performance.now() - this.#readAt > rereadMs) this.#read();
  }

  async #read() {
    const [channel, after] = [this.#channel, this.#after];
    const isWanted = () => channel === this.#channel && after === this.#after;
    this.#readAt = performance.now();
    try {
      const page = await get(`channels/${encodeURIComponent(channel)}/${this.#name}?${new URLSearchParams({ after })}`);
      const items = page[this.#name].map(this.#item);
      if (isWanted()) this.#fill(items.length > 0 ? items : [remark("None")], page.next ?? "");
    } catch (error) {
      if (isWanted()) this.#fill([remark(/** @type {Error} */ (error).message)], "");
    }
  }

  /** @type {(items: Element[], next: string) => void} */
  #fill(items, next) {
    patch(element(`channel-${this.#name}`), items);
    const button = element(`older-${this.#name}`);
    [this.#next, button.hidden, button.textContent] = [next, !next && !this.#after, next ? "Older" : "Newest"];
  }
}
