// Checks the player's rules for parts, on a clock that moves only when told to.
import assert from "node:assert/strict";
import { Arrivals } from "../player/arrivals.js";
import { Pace } from "../player/pace.js";
import { OpenSegment } from "../player/parts.js";

let now = 1;
performance.now = () => now;

/** @param {number[]} bytes */
const withTables = (...bytes) => Uint8Array.from([...Array(376).fill(0x47), ...bytes]);

/** @param {number[][]} parts */
function receive(...parts) {
  const open = new OpenSegment("720p", {});
  const slices = parts.map((bytes, index) => open.add({ bytes: withTables(...bytes), verdict: { index } }, 1));
  return { open, slices };
}

const cases = {
  "an empty part's time goes to the next"() {
    const { slices } = receive([1], [], [2]);
    assert.deepEqual(slices.slice(1), [undefined, { bytes: withTables(2), offset: 1 / 3, seconds: 1 - 1 / 3 }]);
  },
  "a whole segment finishes only the parts that it begins with"() {
    const finish = (/** @type {Uint8Array} */ whole) => receive([1], [2], [3]).open.finish(whole, 2);
    assert.deepEqual(finish(withTables(1, 2, 3, 4)), { bytes: withTables(4), offset: 1, seconds: 1 });
    assert.equal(finish(withTables(1, 9, 3, 4)), undefined);
  },
  "one early part and one late one do not move the live edge"() {
    const arrivals = new Arrivals();
    for (const [i, lateMs] of [0, 0, 0, -200, 0, 400].entries()) {
      now = 1000 + 500 * i + lateMs;
      arrivals.note(0.5);
      assert.equal(arrivals.dueAt, 1000 + 500 * i);
    }
  },
  "repeated stalls lengthen the delay, and then end parts for ten minutes"() {
    const pace = Object.assign(new Pace(), { inParts: true });
    const delays = [0, 121_000, 10_000, 10_000, 10_000].map((afterMs) => {
      now += afterMs;
      pace.noteStall();
      return pace.delay;
    });
    assert.deepEqual(delays, [1, 1, 1.5, 2, 3.8]);
    now += 599_000;
    assert.equal(pace.takesParts, false);
    now += 1000;
    assert.equal(pace.delay, 1);
  },
  "a viewer who leaves the live edge while it is slowed gets the normal speed"() {
    const [pace, video] = [new Pace(), { playbackRate: 0.95 }];
    pace.steer(video, pace.delay);
    assert.equal(video.playbackRate, 1);
  },
};

for (const [name, run] of Object.entries(cases)) {
  console.log(name);
  run();
}
console.log("all passed");
