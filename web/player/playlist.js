// Reads the playlists that gateways write. They are not signed, so they only say what to ask for.
import { HttpError } from "./gateways.js";
import { partSeconds } from "./parts.js";

/**
 * The last entry may be `open`: it is still being made, so it has only parts, and `next` is its position.
 * That is a gap if any of its parts is, and then has no seconds.
 * @typedef {{position: number, seconds: number, path: string, gap: boolean, discontinuity: boolean, parts: number,
 *   open: boolean}} Entry
 * @typedef {{entries: Entry[], first: number, next: number, ended: boolean}} Playlist
 * @typedef {{name: string, bitsPerSecond: number, codecs: string, picture: boolean}} Rendition
 */

/** @param {string} tags */
const countParts = (tags) => tags.match(/^#EXT-X-PART:/gm)?.length ?? 0;

/**
 * Splits a playlist into its URIs, each with the tags that stand before it. An open segment's URI is empty.
 * @param {Uint8Array} bytes
 */
function split(bytes) {
  const text = new TextDecoder().decode(bytes).replaceAll("\r", "");
  // A proxy may answer with a page of its own, and that is a reason to ask another gateway.
  if (!text.startsWith("#EXTM3U")) throw new HttpError(502, "the answer is not a playlist");
  const all = [...text.matchAll(/((?:^#.*\n)+)(.*)/gm)].map(([, tags, uri]) => ({ tags, uri }));
  return { text, items: all.filter(({ tags, uri }) => /^[^#]/.test(uri) || countParts(tags) > 0) };
}

/** @type {(bytes: Uint8Array) => Playlist} */
export function parsePlaylist(bytes) {
  const { text, items } = split(bytes);
  const first = Number(/^#EXT-X-MEDIA-SEQUENCE:(\d+)/m.exec(text)?.[1] ?? 0);
  const entries = items.map(({ tags, uri }, i) => parseEntry(first + i, tags, uri));
  const next = first + entries.filter(({ open }) => !open).length;
  return { entries, first, next, ended: /^#EXT-X-ENDLIST$/m.test(text) };
}

/** @type {(position: number, tags: string, path: string) => Entry} */
function parseEntry(position, tags, path) {
  const [open, parts] = [path === "", countParts(tags)];
  const gap = (open ? /^#EXT-X-PART:.*GAP=YES/m : /^#EXT-X-GAP$/m).test(tags);
  const seconds = open && !gap ? parts * partSeconds : Number(/^#EXTINF:(\d+(\.\d+)?)/m.exec(tags)?.[1] ?? 0);
  return { position, seconds, path, gap, discontinuity: /^#EXT-X-DISCONTINUITY$/m.test(tags), parts, open };
}

/**
 * Returns the renditions of index.m3u8, lowest first.
 * @type {(bytes: Uint8Array) => Rendition[]}
 */
export function parseIndex(bytes) {
  const renditions = split(bytes).items.map(({ tags, uri }) => ({
    name: uri.replace(/(\.ll)?\.m3u8$/, ""),
    bitsPerSecond: Number(/[:,]BANDWIDTH=(\d+)/.exec(tags)?.[1] ?? 0),
    codecs: /CODECS="([^"]*)"/.exec(tags)?.[1] ?? "",
    picture: tags.includes("RESOLUTION="),
  }));
  return renditions.sort((a, b) => a.bitsPerSecond - b.bitsPerSecond);
}

/** @param {{seconds: number}[]} segments */
export const secondsOf = (segments) => segments.reduce((sum, segment) => sum + segment.seconds, 0);

/**
 * Returns the fewest of the last segments that last so many seconds, or all of them.
 * @template {{seconds: number}} T
 * @param {T[]} segments
 * @param {number} seconds
 */
export function lastSeconds(segments, seconds) {
  let from = segments.length;
  for (let sum = 0; from > 0 && sum < seconds; ) sum += segments[--from].seconds;
  return segments.slice(from);
}
