// The browser's twin of the Go package proof. One table of cases tests both.
import { etc } from "@noble/ed25519";
import { blake3 } from "@noble/hashes/blake3.js";
import { Reader } from "./canon.js";
import { verify } from "./ed25519.js";

const maxRenditions = 8;
const maxParts = 8;
const maxCues = 32;
const partProofVersion = 3;
const roleRun = 4;
const flagDiscontinuity = 1;
const flagTimed = 2;
const flagSlate = 4;
const sourceRendition = "source";
export const audioRendition = "audio";

/**
 * What a viewer asked for. None of it comes from the proof.
 * `liveAt` is the viewer's clock in Unix ms, for live video. The gateway's certificate must not have expired by then.
 * @typedef {{network: string, channel: string, position: number, rendition: string, liveAt?: number}} Wanted
 *
 * Who vouched for a segment. Keys and the hash are hex. The source and the audio have an empty worker and engine.
 * `madeAs` is the rendition that the bytes were made for, which may be listed under other names too.
 * The time is when the first frame reached the source's signer, in Unix ms. It is 0 in a proof of version 1.
 * @typedef {Wanted & {broadcaster: string, delegated: boolean, worker: string, engine: string,
 *   gateway: string, gatewayKey: string, hash: string, bytes: number, time: number, madeAs: string,
 *   broadcast: number, slate: boolean, cues: Cue[]}} Verdict
 *
 * What the segment tells beside its video, `offset` seconds into it. The data is hex: an ID3 tag, or else SCTE-35.
 * A break that starts is planned to last so many `seconds`, or 0 if that is not known.
 * @typedef {{kind: "metadata" | "breakStart" | "breakEnd", offset: number, seconds: number, data: string}} Cue
 *
 * The same as a verdict, for a part. Only the last has cues. `sourceMs` is how much of the source had come, which for the last part is all of it.
 * @typedef {Verdict & {index: number, last: boolean, sourceMs: number}} PartVerdict
 *
 * @typedef {{message: Uint8Array, signature: Uint8Array}} Signed
 */

/** The first link of the chain fails, as it does for every proof of another network. */
export class ForeignProof extends Error {
  message = "the channel's certificate is not signed by this network's key";
}

/** @param {Uint8Array} data */
export const sum = (data) => etc.bytesToHex(blake3(data));

/**
 * @param {string} key
 * @param {Signed} statement
 */
export const signs = (key, statement) => verify(etc.hexToBytes(key), statement.message, statement.signature);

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
  r.require(flags <= (flagDiscontinuity | flagTimed | flagSlate) && timed === (time !== 0n));
  const [discontinuity, slate] = [(flags & flagDiscontinuity) !== 0, (flags & flagSlate) !== 0];
  return { ...fields, discontinuity, slate, time, frameRate, version: timed ? 2 : 1 };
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

/** @type {(r: Reader) => Cue} */
function readCue(r) {
  const kind = /** @type {const} */ (["metadata", "breakStart", "breakEnd"])[r.uint(1) - 1];
  const [offset, seconds, data] = [r.uint(4) / 90_000, r.uint(4) / 1000, r.fixed(r.uint(4))];
  r.require(kind !== undefined && data.length > 0 && data.length <= (kind === "metadata" ? 2048 : 512));
  return { kind, offset, seconds, data: etc.bytesToHex(data) };
}

/** @param {Reader} r */
function readSeal(r) {
  const flagCued = 2 ** 15;
  const [source, flagged, receiptCount] = [r.id(), r.uint(2), r.uint(2)];
  const [cued, derivedCount] = [flagged >= flagCued, flagged % flagCued];
  r.require(Math.max(derivedCount, receiptCount) <= maxRenditions);
  const named = () => ({ name: r.string(), hash: r.id() });
  const receipts = Array.from({ length: receiptCount }, () => r.id());
  const derived = Array.from({ length: derivedCount }, named);
  const cues = cued ? r.list(maxCues, () => readCue(r)) : [];
  const withMetadata = cued ? r.list(maxRenditions, named) : [];
  r.require(cued === cues.length + withMetadata.length > 0);
  const plainVersion = derivedCount > 0 ? 2 : 1;
  return { source, receipts, derived, cues, withMetadata, version: cued ? 3 : plainVersion };
}

/** Reads the statements of one network. */
export class StatementReader extends Reader {
  /**
   * @param {Uint8Array} data
   * @param {string} network
   */
  constructor(data, network) {
    super(data);
    this.network = network;
  }

  /**
   * @template {object} T
   * @param {string} type
   * @param {() => T} read gives the statement's version too, unless that is 1
   * @returns {T & Signed}
   */
  statement(type, read) {
    const start = this.offset;
    const fields = read();
    const version = "version" in fields ? fields.version : 1;
    const tag = new TextEncoder().encode(`tombola/${type}/${version}\0`);
    const message = etc.concatBytes(tag, etc.hexToBytes(this.network), this.data.subarray(start, this.offset));
    return { ...fields, message, signature: this.fixed(64) };
  }

  channel() {
    return this.statement("channel", () => ({ name: this.string(), broadcaster: this.id() }));
  }

  delegation() {
    return this.bool() ? this.statement("delegation", () => ({ channel: this.string() })) : null;
  }

  source() {
    return this.statement("source", () => readSource(this));
  }

  mark() {
    return this.statement("mark", () => ({
      channel: this.string(),
      broadcast: this.u64(),
      position: this.u64(),
      time: this.u64(),
      leadIn: this.uint(4),
      frameRate: this.uint(4),
      keyframeShare: this.uint(1),
      discontinuity: this.bool(),
      slate: false,
      bytes: this.uint(4),
      hash: this.id(),
      frames: this.uint(4),
      durationMs: this.uint(4),
      version: 1,
    }));
  }

  receipt() {
    return this.statement("receipt", () => ({
      channel: this.string(),
      position: this.u64(),
      source: this.id(),
      profile: readProfile(this),
      engine: this.string(),
      ticket: this.id(),
      output: this.id(),
      worker: this.id(),
    }));
  }

  certificate() {
    return this.statement("certificate", () => {
      const [role, key, [name, expiry]] = [this.uint(1), this.id(), this.string().split(" until ")];
      return { role, key, name, expiry };
    });
  }

  seal() {
    return this.statement("seal", () => readSeal(this));
  }
}

/**
 * @param {Uint8Array} data
 * @param {string} network
 */
function parse(data, network) {
  const r = new StatementReader(data, network);
  const version = r.uint(1);
  const chain = {
    channel: r.channel(),
    delegation: r.delegation(),
    source: r.source(),
    receipts: r.list(maxRenditions, () => r.receipt()),
    gateway: r.certificate(),
    seal: r.seal(),
  };
  r.require(r.offset === data.length && chain.source.version === version);
  return chain;
}

/** @typedef {ReturnType<typeof parse>} Chain */

const noPartProof = `the part does not end with a proof of version ${partProofVersion}: malformed encoding`;

class PartReader extends StatementReader {
  /** @param {boolean} ok */
  require(ok) {
    check(ok, noPartProof);
  }
}

/**
 * Splits a part into its media, and the proof in the null packets that follow. It accounts for all their other bytes.
 * @param {Uint8Array} served
 */
function splitPart(served) {
  const [packetBytes, payloadBytes, lengthBytes] = [188, 184, 2];
  const nullHeader = [0x47, 0x1f, 0xff, 0x10];
  check(served.length >= packetBytes, noPartProof);
  const length = new Reader(served.subarray(-lengthBytes)).uint(2);
  const packets = Math.ceil((length + lengthBytes) / payloadBytes);
  const start = served.length - packets * packetBytes;
  check(start >= 0, noPartProof);
  const r = new PartReader(served.subarray(start), "");
  const payload = new Uint8Array(packets * payloadBytes);
  for (let at = 0; at < payload.length; at += payloadBytes) {
    r.require(r.fixed(nullHeader.length).every((byte, i) => byte === nullHeader[i]));
    payload.set(r.fixed(payloadBytes), at);
  }
  const padding = payload.length - lengthBytes - length;
  r.require(payload.subarray(0, padding).every((byte) => byte === 0xff));
  return { media: served.subarray(0, start), proof: payload.subarray(padding, -lengthBytes) };
}

/**
 * In the chain of a part that was made while its segment arrived, the source is a mark.
 * @param {Uint8Array} data
 * @param {string} network
 */
function parsePart(data, network) {
  const r = new PartReader(data, network);
  r.require(r.uint(1) === partProofVersion);
  const [channel, delegation, index, last] = [r.channel(), r.delegation(), r.uint(1), r.bool()];
  const mark = r.bool() ? r.mark() : null;
  r.require(r.bool() === !mark && !(last && mark) && index < maxParts);
  const source = mark ?? r.source();
  const receipts = r.bool() ? [r.receipt()] : [];
  const chain = { channel, delegation, source, receipts, gateway: r.certificate(), seal: r.seal() };
  r.require(r.offset === data.length);
  return { chain, index, last };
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
export function check(ok, otherwise) {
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
  const chain = parse(proof, wanted.network);
  verifyInput(wanted, chain);
  return verifyOutput(wanted, chain, sum(chain.source.message), segment);
}

/**
 * Does the same for one part of a segment, which carries its own proof. Only the media that it returns may be played.
 * @param {Wanted & {index: number}} wanted
 * @param {Uint8Array} served
 * @returns {PartVerdict & {media: Uint8Array}}
 */
export function verifyPart(wanted, served) {
  const { media, proof } = splitPart(served);
  const { chain, index, last } = parsePart(proof, wanted.network);
  verifyInput(wanted, chain);
  check(index === wanted.index, `the proof is for part ${index}, not ${wanted.index}`);
  // The source has no parts of its own. A receipt that is not used would be bytes that nothing vouches for.
  const isAudio = wanted.rendition === audioRendition && chain.receipts.length === 0;
  check(originOf(wanted, chain).receipt || isAudio, noReceipt(wanted));
  const tag = new TextEncoder().encode("tombola/part/1\0");
  const id = sum(etc.concatBytes(tag, blake3(chain.source.message), Uint8Array.of(index, Number(last))));
  return { ...verifyOutput(wanted, chain, id, media), media, index, last, sourceMs: chain.source.durationMs };
}

/** @param {Wanted} wanted */
const noReceipt = (wanted) => `the proof has no receipt for rendition "${wanted.rendition}"`;

/**
 * Looks a rendition up, and checks nothing.
 * @param {Wanted} wanted
 * @param {Chain} chain
 */
function originOf(wanted, { receipts, seal }) {
  const own = receipts.find((r) => r.profile.name === wanted.rendition);
  const derived = seal.derived.find((d) => d.name === wanted.rendition);
  return { derived, receipt: own ?? receipts.find((r) => r.output === derived?.hash) };
}

/**
 * Checks the links from the network's key to the source.
 * @param {Wanted} wanted
 * @param {Chain} chain
 */
function verifyInput(wanted, { channel, delegation, source, gateway }) {
  const position = BigInt(wanted.position);
  if (!signs(wanted.network, channel)) throw new ForeignProof();
  check(
    gateway.role === roleRun && signs(wanted.network, gateway),
    "the gateway is not certified by this network's key",
  );
  check(
    Boolean(gateway.expiry) || !wanted.liveAt,
    "the gateway's certificate has no expiry, so this is forged live video, unless the network has not been finalized at version 8",
  );
  check(
    !gateway.expiry || Math.floor((wanted.liveAt ?? 0) / 1000) <= Date.parse(gateway.expiry) / 1000,
    `the gateway's certificate expired at ${gateway.expiry}, so this is old or forged video, unless this device's clock is wrong`,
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
  check(delegation || !source.slate, "the slate has no delegation");
  check(
    signs(delegation ? gateway.key : channel.broadcaster, source),
    "the source is not signed by the broadcaster or its delegate",
  );
}

/**
 * @param {Wanted} wanted
 * @param {Chain} chain
 * @param {string} hash
 */
function checkBytes(wanted, chain, hash) {
  const { receipt, derived } = originOf(wanted, chain);
  const longer = chain.seal.withMetadata.find((d) => d.name === wanted.rendition);
  if (longer) check(longer.hash === hash, "the bytes are not the ones that the gateway sealed with their metadata");
  else if (receipt) check(receipt.output === hash, "the bytes are not the ones that the worker signed");
  else if (derived) check(derived.hash === hash, "the bytes are not the audio that the gateway sealed");
  else check(chain.source.hash === hash, "the bytes are not the source that was signed");
}

/**
 * Checks the links from the source to the bytes.
 * @param {Wanted} wanted
 * @param {Chain} chain
 * @param {string} sourceDigest for a part, its ID
 * @param {Uint8Array} media
 * @returns {Verdict}
 */
function verifyOutput(wanted, chain, sourceDigest, media) {
  const { channel, delegation, source, gateway, seal } = chain;
  const { receipt, derived } = originOf(wanted, chain);
  const position = BigInt(wanted.position);
  const hash = sum(media);
  const isSource = wanted.rendition === sourceRendition || source.slate;
  check(receipt || (derived ? wanted.rendition === audioRendition : isSource), noReceipt(wanted));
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
  checkBytes(wanted, chain, hash);

  return {
    ...wanted,
    broadcaster: channel.broadcaster,
    delegated: delegation !== null,
    worker: receipt?.worker ?? "",
    engine: receipt?.engine ?? "",
    gateway: gateway.name,
    gatewayKey: gateway.key,
    hash,
    bytes: media.length,
    time: Number(source.time),
    broadcast: Number(source.broadcast),
    slate: source.slate,
    cues: seal.cues,
    madeAs: receipt?.profile.name ?? wanted.rendition,
  };
}
