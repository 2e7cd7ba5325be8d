// Checks that a page hears one end for each start of a break, wherever the viewer goes.
import assert from "node:assert/strict";
import { AdBreaks } from "../player/adbreaks.js";

const section = (event) => `${"00".repeat(14)}0000ab0${event}7f`;
const start = (event, seconds) => ({ kind: "breakStart", seconds, data: section(event) });
const end = (event, seconds = 0) => ({ kind: "breakEnd", seconds, data: section(event) });

/** Each place is a position that is fetched and shown, "gap N", "over", or "next N" after the playlist has ended. */
function heard(cues, places) {
  const told = [];
  const breaks = new AdBreaks(({ edge, position }) => told.push(`${edge} ${position}`));
  let position;
  for (const place of places) {
    const [kind, number] = typeof place === "number" ? ["", place] : place.split(" ");
    if (kind === "gap") {
      breaks.pass(Number(number));
      continue;
    }
    position = Number(number ?? position);
    if (kind === "next") breaks.endPlaylist(position);
    breaks.add({ position, cues: cues[position] ?? [] });
    breaks.reach(position, kind === "over");
  }
  return told.join(", ");
}

const eight = { 2: [start(1, 8)], 6: [end(1, 8)] };
const open = { 2: [start(1, 0)], 7: [end(9)] };
for (const [name, cues, places, want] of [
  ["plain", eight, [1, 2, 3, 4, 5, 6, 7], "start 2, end 6"],
  ["joined in the break", eight, [4, 5, 6, 7], ""],
  ["sought past its end", eight, [2, 3, 40, 41], "start 2, end 40"],
  ["sought within it", eight, [2, 5, 6], "start 2, end 6"],
  ["went back", eight, [2, 3, 1, 2, 3], "start 2, end 1, start 2"],
  ["the broadcast ended", eight, [2, 3, "over", "over"], "start 2, end 3"],
  ["another broadcast began", open, [2, 3, "next 4"], "start 2, end 4"],
  ["gaps", open, [2, "gap 3", "gap 4", "gap 5", 6, 7], "start 2, end 7"],
  [
    "replaced",
    { ...eight, 5: [start(2, 8)], 9: [end(2, 8)] },
    [2, 3, 4, 5, 6, 7, 8, 9],
    "start 2, end 5, start 5, end 9",
  ],
]) {
  assert.equal(heard(cues, places), want, name);
}
console.log("all passed");
