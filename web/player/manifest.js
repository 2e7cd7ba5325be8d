// Checks a recorder's word on what a recording holds. It is the browser's twin of recording.go in the Go package proof.
import { check, ForeignProof, StatementReader, signs, sum } from "./proof.js";

export const pageEntries = 256;
const maxPages = 1 << 16;
const maxWithdrawn = 1 << 20;
const maxRenditions = 16;
const roleRecorder = 7;

/**
 * `ready` says that the recording has ended. A page's times are from the recording's start.
 * @typedef {{hash: string, entries: number, startMs: number, endMs: number}} PageRef
 * @typedef {{ready: boolean, entries: number, pages: PageRef[], withdrawn: {entry: number, rendition: string}[],
 *   recorder: {name: string, key: string}}} Manifest
 *
 * `start` is in seconds from the recording's start, and `date` in Unix ms. A gap has no renditions.
 * @typedef {{position: number, date: number, start: number, seconds: number, discontinuity: boolean, proof: string,
 *   renditions: string[]}} RecordedEntry
 */

class ManifestReader extends StatementReader {
  /** @param {boolean} ok */
  require(ok) {
    check(ok, "not a manifest of version 1 or 2: malformed encoding");
  }
}

/** @param {ManifestReader} r */
function readManifest(r) {
  const version = r.uint(1);
  const [id, channel, ready, entries] = [r.string(), r.string(), r.bool(), r.uint(4)];
  const hashes = r.list(maxPages, () => r.id());
  const ends = hashes.map(() => Number(r.u64()));
  r.require(hashes.length === Math.ceil(entries / pageEntries));
  const pages = hashes.map((hash, i) => ({
    hash,
    entries: Math.min(pageEntries, entries - i * pageEntries),
    startMs: ends[i - 1] ?? 0,
    endMs: ends[i],
  }));
  const withdrawn = version === 2 ? r.list(maxWithdrawn, () => ({ entry: r.uint(4), rendition: r.string() })) : [];
  r.require(version === (withdrawn.length > 0 ? 2 : 1));
  return { id, channel, ready, entries, pages, withdrawn, recorder: r.certificate() };
}

/**
 * Throws an error that names the first link to fail.
 * @param {{network: string, channel: string, id: string}} wanted none of it comes from the manifest
 * @param {Uint8Array} data
 * @returns {Manifest}
 */
export function verifyManifest(wanted, data) {
  const r = new ManifestReader(data, wanted.network);
  const manifest = r.statement("manifest", () => readManifest(r));
  r.require(r.offset === data.length);
  const { recorder } = manifest;
  const uncertified = "the recorder is not certified by this network's key";
  if (!signs(wanted.network, recorder)) throw Object.assign(new ForeignProof(), { message: uncertified });
  check(recorder.role === roleRecorder, uncertified);
  check(signs(recorder.key, manifest), "the manifest is not signed by its recorder");
  check(manifest.id === wanted.id && manifest.channel === wanted.channel, "the manifest is another recording's");
  return manifest;
}

/**
 * @param {PageRef} ref from a manifest that has been verified
 * @param {Uint8Array} data
 * @returns {RecordedEntry[]}
 */
export function verifyPage(ref, data) {
  check(sum(data) === ref.hash, "its page is not the one that the recorder signed");
  const r = new ManifestReader(data, "");
  let startMs = ref.startMs;
  const entries = r.list(pageEntries, () => {
    const [position, date, ms, discontinuity] = [Number(r.u64()), Number(r.u64()), r.uint(4), r.bool()];
    r.uint(1); // Why it is a gap, if it is one.
    const [proof, renditions] = [r.id(), r.list(maxRenditions, () => r.string())];
    const start = startMs / 1000;
    startMs += ms;
    return { position, date, start, seconds: ms / 1000, discontinuity, proof, renditions };
  });
  r.require(entries.length === ref.entries && startMs === ref.endMs);
  return entries;
}

/**
 * A proof that holds may still be another broadcast's, since a restore of the ledger uses positions again.
 * @param {RecordedEntry} entry
 * @param {Uint8Array} proof
 */
export function verifyRecorded(entry, proof) {
  check(sum(proof) === entry.proof, "the proof is not the one that the recorder signed for this place");
}
