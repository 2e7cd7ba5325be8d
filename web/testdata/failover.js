// Runs the player's failover against gateways that answer only when told to, on a clock that moves only when told to.
import assert from "node:assert/strict";
import { Channel } from "../player/channel.js";
import { download, Gateways, HttpError } from "../player/gateways.js";

let now = 0;
const timers = new Set();
globalThis.clearTimeout = (timer) => timers.delete(timer);
globalThis.setTimeout = (run, ms) => {
  const timer = { run, at: now + ms };
  timers.add(timer);
  return timer;
};
performance.now = () => now;

/** @type {Record<string, { answer: (status: number, body?: BodyInit, headers?: HeadersInit) => void, signal: AbortSignal }>} */
let asked = {};
globalThis.fetch = (url, options) =>
  new Promise((resolve, reject) => {
    const signal = /** @type {AbortSignal} */ (options?.signal);
    signal.addEventListener("abort", () => reject(signal.reason));
    asked[String(url)] = {
      signal,
      answer: (status, body = "ok", headers = {}) => resolve(new Response(body, { status, headers })),
    };
  });

/** @param {number} ms */
async function pass(ms) {
  now += ms;
  for (const timer of timers) if (timer.at <= now && timers.delete(timer)) timer.run();
  await new Promise(setImmediate);
}

let served = "";
const open = () => new Gateways(["a", "b", "c"], (base) => (served = base));

/** @param {Gateways} gateways */
function request(gateways, held = false) {
  asked = {};
  return gateways.withFailover(new AbortController().signal, (at) => download(at, "", { held }));
}

/**
 * @param {Gateways} gateways
 * @param {string} base
 */
async function isServedBy(gateways, base) {
  const done = request(gateways);
  assert.deepEqual(Object.keys(asked), [base]);
  asked[base].answer(200);
  await done;
}

const cases = {
  async "a silent gateway is left after half a second, and tried again later"() {
    const gateways = open();
    const done = request(gateways);
    await pass(499);
    assert.equal(asked.b, undefined);
    await pass(1);
    asked.b.answer(200);
    await done;
    assert.equal(served, "b");
    assert.ok(asked.a.signal.aborted);
    await isServedBy(gateways, "b");
    await pass(30_000);
    await isServedBy(gateways, "a");
  },
  async "a slow gateway is kept, and gets longer next time"() {
    const gateways = open();
    const done = request(gateways);
    await pass(500);
    const body = new TransformStream();
    asked.a.answer(200, body.readable);
    await pass(0);
    assert.ok(asked.b.signal.aborted, "the same bytes are not loaded twice");
    await body.writable.close();
    await done;
    const again = request(gateways);
    await pass(900);
    assert.deepEqual(Object.keys(asked), ["a"]);
    asked.a.answer(200);
    await again;
  },
  async "a held request is not hedged"() {
    const done = request(open(), true);
    await pass(2400);
    assert.deepEqual(Object.keys(asked), ["a"]);
    asked.a.answer(200);
    await done;
  },
  async "a request that is held for longer than expected is hedged only if a probe gets no answer"() {
    for (const frozen of [false, true]) {
      asked = {};
      const done = open().withFailover(new AbortController().signal, (at) =>
        download(at, "", { held: true, expectedMs: 600 }),
      );
      await pass(600);
      if (!frozen) asked.aX.answer(404);
      await pass(0);
      await pass(250);
      assert.equal("b" in asked, frozen);
      asked[frozen ? "b" : "a"].answer(200);
      await done;
    }
  },
  async "a held request that is itself a hedge is overdue, so a second silent gateway is left too"() {
    asked = {};
    const done = open().withFailover(new AbortController().signal, (at) => download(at, "", { held: at.base !== "a" }));
    await pass(500);
    await pass(500);
    asked.c.answer(200);
    await done;
    assert.equal(served, "c");
  },
  async "a gateway that asks to be avoided is left for a while, but not a cache in front of it"() {
    const gateways = new Gateways(["a/", "b/"], (base) => (served = base));
    for (const [urls, next] of [
      ["origin", "a/"],
      ["other a", "b/"],
    ]) {
      const done = request(gateways);
      asked["a/"].answer(200, "ok", { "Tombola-Avoid": urls });
      await done;
      await isServedBy(gateways, next);
    }
    await pass(30_000);
    await isServedBy(gateways, "a/");
  },
  async "a gateway that freezes while it holds a reload is left 350 ms after the segment was due"() {
    const listing = (/** @type {number} */ first) =>
      `#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:${first}\n#EXTINF:2,\n720p/${first}-00.ts\n`;
    for (const bases of [["a", "b"], ["a"]]) {
      asked = {};
      const channel = new Channel({ network: "", channel: "" }, new Gateways(bases, () => {}), () => {});
      const { signal } = new AbortController();
      const first = channel.playlist(signal, "720p", false);
      asked["a720p.m3u8"].answer(200, listing(0));
      await first;
      asked = {};
      const reload = channel.playlist(signal, "720p", false, { position: 1 });
      await pass(2099);
      assert.deepEqual(Object.keys(asked), ["a720p.m3u8?_HLS_msn=1"]);
      await pass(1);
      assert.equal("aX" in asked, bases.length > 1, "with no other gateway, as behind a cache, there is no probe");
      await pass(250);
      asked[`${bases.at(-1)}720p.m3u8?_HLS_msn=1`].answer(200, listing(1));
      assert.equal((await reload).next, 2);
    }
  },
  async "a gateway that failed is left for good"() {
    const gateways = open();
    const done = request(gateways);
    asked.a.answer(503);
    await pass(0);
    asked.b.answer(200);
    await done;
    await pass(60_000);
    await isServedBy(gateways, "b");
  },
  async "a 4xx needs a second opinion, from another gateway each time, and one that is right is kept"() {
    const gateways = open();
    const refused = assert.rejects(request(gateways), new HttpError(404, "not on air"));
    asked.a.answer(404, "not on air");
    await pass(0);
    asked.b.answer(403);
    await refused;
    assert.deepEqual(Object.keys(asked), ["a", "b"]);

    const done = request(gateways);
    asked.a.answer(404);
    await pass(0);
    assert.deepEqual(Object.keys(asked), ["a", "c"]);
    asked.c.answer(200);
    await done;
    await isServedBy(gateways, "c");
  },
  async "the last gateway's failure ends the request"() {
    const failed = assert.rejects(request(open()), /went silent/);
    for (let i = 0; i < 7; i++) await pass(500);
    await failed;
    assert.deepEqual(Object.keys(asked), ["a", "b", "c"]);
  },
};

for (const [name, run] of Object.entries(cases)) {
  console.log(name);
  await run();
}
console.log("all passed");
