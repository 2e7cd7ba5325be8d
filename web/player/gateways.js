const maxAttempts = 4;
// A 4xx may be a proxy's own, so a request is refused only once so many gateways have given one.
const refusalsNeeded = 2;
const maxBytes = 32 << 20;
// A request that the network has swallowed is given up after this long, which bounds the wait after a drop.
const plainSilenceMs = 2000;
// A blocking reload is silent until the next segment is listed, which takes 2 s.
const heldSilenceMs = 2500;
// So long before it gives a playlist up, the player asks whether the gateway answers at all.
const probeMs = 1000;
// A request that is silent for hedgeMs is made at the next gateway too. Each false alarm doubles that, up to slowestHedgeMs.
const hedgeMs = 500;
const slowestHedgeMs = 2000;
// The preferred gateway may be a CDN, so one that only lost a race is tried again after this long.
const returnMs = 30_000;

/**
 * One gateway's part in a request.
 * @typedef {object} Attempt
 * @property {string} base
 * @property {AbortSignal} signal
 * @property {number} hedgeMs
 * @property {boolean} overdue it began because another gateway was silent, or refused
 * @property {() => void} hedge asks the next gateway too
 * @property {() => void} spoke withdraws the hedge
 * @property {(urls: string) => void} advised takes the URLs of a gateway that says that it should be avoided
 * @property {boolean} alone there is no other gateway to ask
 */

export class HttpError extends Error {
  /**
   * @param {number} status
   * @param {string} text
   */
  constructor(status, text) {
    super(text.trim().slice(0, 200));
    this.status = status;
  }
}

/** Such a refusal says why there is nothing, unlike a proxy's or another's silence. @param {HttpError} refusal */
const isGatewaysOwn = ({ status, message }) => status === 404 || message.startsWith("not authorised");

/** @type {(base: string, urls: string) => boolean} */
const isAmong = (base, urls) => urls.split(" ").some((url) => url && base.toLowerCase() === `${url}/`.toLowerCase());

/** The gateway sent nothing for too long. */
export class Silence extends Error {}

/** It did, but answered a probe. */
export class HeldTooLong extends HttpError {
  constructor() {
    super(503, "the gateway has no current playlist");
  }
}

/** The gateways that can serve a channel or a recording, and the one in use. Any of them tells the same history. */
export class Gateways {
  #index = 0;
  #hedgeMs = hedgeMs;
  #returnAt = Infinity;
  /** It counts refused requests, so that each takes its second opinion from another gateway. */
  #refused = 0;

  /**
   * @param {string[]} bases each gateway's URL, the preferred one first
   * @param {(base: string) => void} onServed
   * @param {() => string} folder gives the path from there to the files, which changes with the viewer's token
   */
  constructor(bases, onServed, folder = () => "") {
    this.folder = folder;
    this.bases = [...new Set(bases)];
    this.onServed = onServed;
  }

  /**
   * Runs attempt on the gateway in use, and on the next ones while it fails, refuses or is silent. The first
   * to succeed is used from then on. One that refuses is kept until then, since it may well be right.
   * @template T
   * @param {AbortSignal} signal
   * @param {(attempt: Attempt) => Promise<T>} attempt
   * @returns {Promise<T>}
   */
  withFailover(signal, attempt) {
    if (performance.now() >= this.#returnAt) [this.#index, this.#returnAt] = [0, Infinity];
    const { bases } = this;
    const [first, skipped] = [this.#index, this.#refused];
    /** @type {HttpError[]} */
    const refusals = [];
    /** @type {AbortController[]} in the order in which they began; one that has ended is aborted */
    const tries = [];
    /** @param {number} from */
    const withdraw = (from) => {
      for (const later of tries.splice(from)) later.abort();
    };
    return new Promise((resolve, reject) => {
      /** @param {number} turn */
      const begin = async (turn, overdue = false) => {
        if (turn !== tries.length || turn === Math.min(bases.length, maxAttempts)) return;
        const index = turn === 0 ? first : (first + 1 + ((skipped + turn - 1) % (bases.length - 1))) % bases.length;
        const own = new AbortController();
        tries.push(own);
        const spoke = () => {
          if (own.signal.aborted || tries.length === turn + 1) return;
          this.#hedgeMs = Math.min(2 * this.#hedgeMs, slowestHedgeMs);
          withdraw(turn + 1);
        };
        let avoid = false;
        try {
          const result = await attempt({
            base: bases[index] + this.folder(),
            signal: AbortSignal.any([signal, own.signal]),
            hedgeMs: this.#hedgeMs,
            overdue,
            hedge: () => own.signal.aborted || begin(turn + 1, true),
            spoke,
            advised: (urls) => (avoid = isAmong(bases[index], urls)), // Through a cache, they name another.
            alone: bases.length === 1,
          });
          if (own.signal.aborted) return;
          if (turn > 0) this.#index = index;
          else this.#hedgeMs = Math.max(hedgeMs, 0.95 * this.#hedgeMs);
          if (turn > 0 && first === 0 && !tries[0].signal.aborted) this.#returnAt = performance.now() + returnMs;
          if (avoid && index === this.#index) this.#leaveAvoided();
          withdraw(0);
          this.onServed(bases[index]);
          resolve(result);
        } catch (error) {
          if (own.signal.aborted) return;
          own.abort();
          const refused = error instanceof HttpError && error.status < 500;
          if (refused) refusals.push(error);
          if (signal.aborted || refusals.length === refusalsNeeded) {
            withdraw(0);
          } else {
            if (!refused && index === this.#index) this.#index = (index + 1) % bases.length;
            begin(turn + 1, refused);
          }
          if (!tries.every((t) => t.signal.aborted)) return;
          if (refusals.length > 0) this.#refused++;
          reject(refusals.findLast(isGatewaysOwn) ?? error);
        }
      };
      begin(0);
    });
  }

  #leaveAvoided() {
    if (this.#index === 0) this.#returnAt = performance.now() + returnMs;
    this.#index = (this.#index + 1) % this.bases.length;
  }
}

/**
 * @param {Attempt} attempt
 * @param {string} path
 * @param {object} [options]
 * @param {number} [options.silenceMs]
 * @param {boolean} [options.held] the gateway may hold the request, so its silence is no reason to ask another,
 *   unless it is overdue
 * @param {number} [options.expectedMs] how long it is usually held at most. A gateway that is then silent to a probe
 *   too may be frozen, so the next one is asked.
 * @param {Record<string, string>} [options.headers]
 * @param {(loaded: number, total: number) => void} [options.onProgress] called first when the headers arrive
 */
export async function download(attempt, path, options = {}) {
  const { held = false, expectedMs, silenceMs = held ? heldSilenceMs : plainSilenceMs, onProgress } = options;
  const stop = new AbortController();
  const signal = AbortSignal.any([attempt.signal, stop.signal]);
  /** @type {ReturnType<typeof setTimeout>[]} */
  let timers = [];
  let hedged = false;
  const hedge = () => {
    hedged = true;
    attempt.hedge();
  };
  /** @param {boolean} hedging */
  const listen = (hedging) => {
    timers.forEach(clearTimeout);
    if (hedged) attempt.spoke();
    hedged = false;
    timers = [setTimeout(() => stop.abort(new Silence("the gateway went silent")), silenceMs)];
    if (hedging) timers.push(setTimeout(hedge, attempt.hedgeMs));
  };
  listen(!held || attempt.overdue);
  // A gateway holds a plain read of a playlist while the ledger is out. That is not the viewer's connection.
  let alive = false;
  const probe = async () => (alive = await answers(attempt.base, signal));
  if (path.endsWith(".m3u8")) timers.push(setTimeout(probe, silenceMs - probeMs));
  if (expectedMs !== undefined) {
    timers.push(setTimeout(probe, expectedMs));
    timers.push(setTimeout(() => alive || hedge(), expectedMs + attempt.hedgeMs / 2));
  }
  try {
    // The browser's cache would give a bad copy again, and make a retry wait for the request that hangs.
    const response = await fetch(attempt.base + path, { signal, headers: options.headers, cache: "no-store" });
    if (!response.ok || !response.body) throw new HttpError(response.status, await response.text());
    attempt.advised(response.headers.get("Tombola-Avoid") ?? "");
    const reader = response.body.getReader();
    const chunks = [];
    for (let loaded = 0; loaded <= maxBytes; ) {
      onProgress?.(loaded, Number(response.headers.get("Content-Length")));
      listen(true);
      const { value } = await reader.read();
      if (!value) return new Uint8Array(await new Blob(chunks).arrayBuffer());
      chunks.push(value);
      loaded += value.length;
    }
    throw new Error(`the response is over the limit of ${maxBytes} bytes`);
  } catch (error) {
    throw error instanceof Silence && alive ? new HeldTooLong() : error;
  } finally {
    timers.forEach(clearTimeout);
    stop.abort();
  }
}

/**
 * Reports whether a gateway answers at all. It refuses a path with a capital at once, without the ledger.
 * @param {string} base
 * @param {AbortSignal} signal
 */
const answers = (base, signal) =>
  fetch(`${base}X`, { method: "HEAD", cache: "no-store", signal }).then(Boolean, () => false);
