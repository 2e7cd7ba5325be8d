// The browser's twin of the Go package proof. One table of cases tests both.
import { etc } from "@noble/ed25519";
import { blake3 } from "@noble/hashes/blake3.js";
import { Reader } from "./canon.js";
import { verify } from "./ed25519.js";

const maxRenditions = 8;
const roleRun = 4;
const flagDiscontinuity = 1;
const flagTimed = 2;
const sourceRendition = "source";
export const audioRendition = "audio";

/**
 * What a viewer asked for. None of it comes from the proof.
 * @typedef {{network: string, channel: string, position: number, rendition: string}} Wanted
 *
 * Who vouched for a segment. Keys and the hash are hex. The source and the audio have an empty worker and engine.
 * `madeAs` is the rendition that the bytes were made for, which may be listed under other names too.
 * The time is when the first frame reached the source's signer, in Unix ms. It is 0 in a proof of version 1.
 * @typedef {Wanted & {broadcaster: string, delegated: boolean, worker: string, engine: string,
 *   gateway: string, gatewayKey: string, hash: string, bytes: number, time: number, madeAs: string,
 *   broadcast: number}} Verdict
 *
 * @typedef {{message: Uint8Array, signature: Uint8Array}} Signed
 */

/** The first link of the chain fails, as it does for every proof of another network. */
export class ForeignProof extends Error {
  message = "the channel's certificate is not signed by this network's key";
}

/** @param {Uint8Array} data */
const sum = (data) => etc.bytesToHex(blake3(data));

/**
 * @param {string} key
 * @param {Signed} statement
 */
const signs = (key, statement) => verify(etc.hexToBytes(key), statement.message, statement.signature);

/** @param {Reader} r */
function readSource(r) {
  const fields = {
    channel: r.string(),
    broadcast: r.u64(),
    position: r.u64(),
    hash: r.id(),
    durationMs: r.uint(4),
    leadIn: r.uint(4),
    frames: r.uint(4),
  };
  const flags = r.uint(1);
  const timed = (flags & flagTimed) !== 0;
  const time = timed ? r.u64() : 0n;
  const frameRate = timed ? r.uint(4) : 0;
  if (timed) r.uint(1); // The keyframe share, which only an engine uses.
  r.require(flags <= (flagDiscontinuity | flagTimed) && timed === (time !== 0n));
  return { ...fields, discontinuity: (flags & flagDiscontinuity) !== 0, time, frameRate, version: timed ? 2 : 1 };
}

/** @param {Reader} r */
function readProfile(r) {
  const flagCapped = 2 ** 31;
  const [name, height, kbps] = [r.string(), r.uint(2), r.uint(4)];
  const capped = kbps >= flagCapped;
  const maxFrameRate = capped ? r.uint(2) : 0;
  r.require(capped === (maxFrameRate !== 0));
  return { name, height, kbps: kbps % flagCapped, maxFrameRate };
}

/** @param {Reader} r */
function readSeal(r) {
  const [source, derived, receipts] = [r.id(), r.uint(2), r.uint(2)];
  r.require(Math.max(derived, receipts) <= maxRenditions);
  return {
    source,
    receipts: Array.from({ length: receipts }, () => r.id()),
    derived: Array.from({ length: derived }, () => ({ name: r.string(), hash: r.id() })),
    version: derived > 0 ? 2 : 1,
  };
}

/**
 * @param {Uint8Array} data
 * @param {string} network
 */
function parse(data, network) {
  const r = new Reader(data);
  /**
   * @template {object} T
   * @param {string} type
   * @param {() => T} read gives the statement's version too, unless that is 1
   * @returns {T & Signed}
   */
  const statement = (type, read) => {
    const start = r.offset;
    const fields = read();
    const version = "version" in fields ? fields.version : 1;
    const tag = new TextEncoder().encode(`tombola/${type}/${version}\0`);
    const message = etc.concatBytes(tag, etc.hexToBytes(network), data.subarray(start, r.offset));
    return { ...fields, message, signature: r.fixed(64) };
  };

  const version = r.uint(1);
  const proof = {
    channel: statement("channel", () => ({ name: r.string(), broadcaster: r.id() })),
    delegation: r.bool() ? statement("delegation", () => ({ channel: r.string() })) : null,
    source: statement("source", () => readSource(r)),
    receipts: r.list(maxRenditions, () =>
      statement("receipt", () => ({
        channel: r.string(),
        position: r.u64(),
        source: r.id(),
        profile: readProfile(r),
        engine: r.string(),
        ticket: r.id(),
        output: r.id(),
        worker: r.id(),
      })),
    ),
    gateway: statement("certificate", () => ({ role: r.uint(1), key: r.id(), name: r.string() })),
    seal: statement("seal", () => readSeal(r)),
  };
  r.require(r.offset === data.length && proof.source.version === version);
  return proof;
}

/** Returns the broadcast and the time that a proof claims. It checks nothing. @param {Uint8Array} proof */
export function claimOf(proof) {
  const { broadcast, time } = parse(proof, "").source;
  return { broadcast: Number(broadcast), time: Number(time) };
}

/**
 * @param {unknown} ok
 * @param {string} otherwise
 * @returns {asserts ok}
 */
function check(ok, otherwise) {
  if (!ok) throw new Error(otherwise);
}

/**
 * Checks every link from the network's key to a segment's bytes, and throws an error that names the first to fail.
 * @param {Wanted} wanted
 * @param {Uint8Array} proof
 * @param {Uint8Array} segment
 * @returns {Verdict}
 */
export function verifySegment(wanted, proof, segment) {
  const { channel, delegation, source, receipts, gateway, seal } = parse(proof, wanted.network);
  const position = BigInt(wanted.position);

  if (!signs(wanted.network, channel)) throw new ForeignProof();
  check(
    gateway.role === roleRun && signs(wanted.network, gateway),
    "the gateway is not certified by this network's key",
  );
  check(
    channel.name === wanted.channel && source.channel === wanted.channel,
    `the proof is not for channel "${wanted.channel}"`,
  );
  check(source.position === position, `the proof is for position ${source.position}, not ${position}`);

  check(
    !delegation || (delegation.channel === channel.name && signs(channel.broadcaster, delegation)),
    "the broadcaster did not delegate this channel to gateways",
  );
  check(
    signs(delegation ? gateway.key : channel.broadcaster, source),
    "the source is not signed by the broadcaster or its delegate",
  );

  const own = receipts.find((r) => r.profile.name === wanted.rendition);
  const derived = seal.derived.find((d) => d.name === wanted.rendition);
  const receipt = own ?? receipts.find((r) => r.output === derived?.hash);
  const sourceDigest = sum(source.message);
  const hash = sum(segment);
  check(
    receipt || wanted.rendition === (derived ? audioRendition : sourceRendition),
    `the proof has no receipt for rendition "${wanted.rendition}"`,
  );
  if (receipt) {
    check(
      receipt.source === sourceDigest && receipt.channel === wanted.channel && receipt.position === position,
      "the receipt is for another source",
    );
    check(signs(receipt.worker, receipt), "the receipt is not signed by its worker");
    check(seal.receipts.includes(sum(receipt.message)), "the gateway's seal does not cover the receipt");
  }
  check(seal.source === sourceDigest, "the gateway's seal does not cover the source");
  check(signs(gateway.key, seal), "the seal is not signed by the gateway");
  if (receipt) check(receipt.output === hash, "the bytes are not the ones that the worker signed");
  else if (derived) check(derived.hash === hash, "the bytes are not the audio that the gateway sealed");
  else check(source.hash === hash, "the bytes are not the source that was signed");

  return {
    ...wanted,
    broadcaster: channel.broadcaster,
    delegated: delegation !== null,
    worker: receipt?.worker ?? "",
    engine: receipt?.engine ?? "",
    gateway: gateway.name,
    gatewayKey: gateway.key,
    hash,
    bytes: segment.length,
    time: Number(source.time),
    broadcast: Number(source.broadcast),
    madeAs: receipt?.profile.name ?? wanted.rendition,
  };
}
