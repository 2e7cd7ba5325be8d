import { etc } from "@noble/ed25519";

const utf8 = new TextDecoder("utf-8", { ignoreBOM: true });

/** Reads the canonical encoding, and throws on anything else. */
export class Reader {
  offset = 0;

  /** @param {Uint8Array} data */
  constructor(data) {
    this.data = data;
  }

  /** @param {boolean} ok */
  require(ok) {
    if (!ok) throw new Error("not a proof of version 1 or 2: malformed encoding");
  }

  /** @param {number} length */
  fixed(length) {
    this.require(this.offset + length <= this.data.length);
    this.offset += length;
    return this.data.subarray(this.offset - length, this.offset);
  }

  /** Reads a key or a hash, as hex. */
  id() {
    return etc.bytesToHex(this.fixed(32));
  }

  u64() {
    return BigInt(`0x${etc.bytesToHex(this.fixed(8))}`);
  }

  /** @param {1 | 2 | 4} width */
  uint(width) {
    return this.fixed(width).reduce((n, byte) => n * 256 + byte, 0);
  }

  bool() {
    const value = this.uint(1);
    this.require(value <= 1);
    return value === 1;
  }

  string() {
    return utf8.decode(this.fixed(this.uint(2)));
  }

  /**
   * @template T
   * @param {number} limit
   * @param {() => T} item
   */
  list(limit, item) {
    const length = this.uint(4);
    this.require(length <= limit);
    return Array.from({ length }, item);
  }
}
