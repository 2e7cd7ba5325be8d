// The little that the player reads in a playlist itself. hls.js reads the rest.

/** @type {(text: string, tag: string) => number} */
const numberOf = (text, tag) => Number(new RegExp(`^#EXT-X-${tag}:(\\d+)`, "m").exec(text)?.[1] ?? 0);

/**
 * Splits a playlist into its head, each segment's lines, and what follows them.
 * @param {string} text
 */
function split(text) {
  const start = text.search(/^#(EXTINF|EXT-X-(DISCONTINUITY$|PROGRAM-DATE-TIME|GAP))/m);
  if (start < 0) return { head: text, segments: [], tail: "" };
  const segments = text.slice(start).split(/(?<=^[^#\n].*\n)/m);
  const tail = segments.at(-1)?.includes("#EXTINF") ? "" : (segments.pop() ?? "");
  return { head: text.slice(0, start), segments, tail };
}

/**
 * Returns the position that a playlist will list next.
 * @param {string} text
 */
export const endOf = (text) => numberOf(text, "MEDIA-SEQUENCE") + split(text).segments.length;

/** @type {(text: string, position: number, gap: boolean) => number[]} */
function positionsFrom(text, position, gap) {
  const first = numberOf(text, "MEDIA-SEQUENCE");
  return split(text).segments.flatMap((lines, i) =>
    first + i >= position && /^#EXT-X-GAP$/m.test(lines) === gap ? [first + i] : [],
  );
}

/**
 * Returns the first position from this one on that has something to play, if there is one.
 * @type {(text: string, position: number) => number | undefined}
 */
export const playableFrom = (text, position) => positionsFrom(text, position, false).at(0);

/** @type {(text: string, position: number) => number[]} */
export const gapsFrom = (text, position) => positionsFrom(text, position, true);

/**
 * Names the renditions of a multivariant playlist, lowest first.
 * @param {string} text
 */
export const renditionsIn = (text) =>
  [...text.matchAll(/^#EXT-X-STREAM-INF:(?:.*,)?BANDWIDTH=(\d+).*\n(.*)\.m3u8$/gm)]
    .sort((a, b) => Number(a[1]) - Number(b[1]))
    .map((match) => decodeURIComponent(match[2]));

/**
 * Leaves out the segments before a position, even if that leaves none.
 * @type {(text: string, position: number) => string}
 */
export function startingAt(text, position) {
  const first = Math.min(position, endOf(text));
  const count = first - numberOf(text, "MEDIA-SEQUENCE");
  if (count <= 0) return text;
  const { head, segments, tail } = split(text);
  const breaks = segments.splice(0, count).filter((lines) => /^#EXT-X-DISCONTINUITY$/m.test(lines)).length;
  const renumbered = head
    .replace(/(?<=^#EXT-X-MEDIA-SEQUENCE:)\d+/m, String(first))
    .replace(/(?<=^#EXT-X-DISCONTINUITY-SEQUENCE:)\d+/m, (before) => String(Number(before) + breaks));
  return renumbered + segments.join("") + tail;
}
