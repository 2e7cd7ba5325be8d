// Finds out which tracks a segment has. A browser fixes them at the first segment, and plays only where it has them all.

const packetBytes = 188;
const programMapTable = 2;
/** The stream type of ID3, which a browser can do without in any segment. */
const timedMetadata = 0x15;

/**
 * Maps each PID of a program map table to its stream type.
 * @param {Uint8Array} table
 */
function streamTypes(table) {
  /** @param {number} at */
  const length = (at) => ((table[at] & 0x0f) << 8) | table[at + 1];
  const end = Math.min(3 + length(1) - 4, table.length); // Its last four bytes are a checksum.
  const types = new Map();
  for (let at = 12 + length(10); at < end; at += 5 + length(at + 3)) {
    types.set(((table[at + 1] & 0x1f) << 8) | table[at + 2], table[at]);
  }
  return types;
}

/**
 * Yields the packets of MPEG-TS. They share its memory.
 * @param {Uint8Array} segment
 */
export function* packetsOf(segment) {
  for (let at = 0; at + packetBytes <= segment.length; at += packetBytes) {
    const bytes = segment.subarray(at, at + packetBytes);
    const adaptationBytes = bytes[3] & 0x20 ? 1 + bytes[4] : 0;
    const payload = bytes.subarray(4 + adaptationBytes);
    const startsUnit = (bytes[1] & 0x40) !== 0;
    const startsPicture = startsUnit && payload[2] === 1 && (payload[3] & 0xf0) === 0xe0;
    yield { bytes, payload, startsUnit, startsPicture, pid: ((bytes[1] & 0x1f) << 8) | bytes[2] };
  }
}

/**
 * Returns the stream type of an MPEG-TS segment's video and of its audio, or 0 for one of which it has no frame.
 * @param {Uint8Array} segment
 */
export function tracksOf(segment) {
  const tracks = { video: 0, audio: 0 };
  let types = new Map();
  for (const { payload, pid, startsUnit, startsPicture } of packetsOf(segment)) {
    if (!startsUnit) continue;
    const table = payload.subarray(1 + payload[0]);
    const type = types.get(pid);
    if (type === undefined && table[0] === programMapTable) types = streamTypes(table);
    else if (type !== undefined && type !== timedMetadata) tracks[startsPicture ? "video" : "audio"] = type;
  }
  return tracks;
}
