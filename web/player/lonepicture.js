// MPEG-TS gives a picture no length, so hls.js takes that from the next picture of the same segment.
// A segment's only picture would last for a thirtieth of a second.
import { packetsOf } from "./tracks.js";

const ticksPerSecond = 90_000;

/**
 * Adds to a timestamp of a PES header. Its 33 bits are spread over five bytes, between marker bits.
 * @param {Uint8Array} field
 * @param {number} ticks
 */
function delay(field, ticks) {
  const view = new DataView(field.buffer, field.byteOffset);
  const time = ((field[0] >> 1) & 7) * 2 ** 30 + (view.getUint16(1) >> 1) * 2 ** 15 + (view.getUint16(3) >> 1) + ticks;
  field[0] = (field[0] & 0xf1) | ((Math.floor(time / 2 ** 30) & 7) << 1);
  view.setUint16(1, (Math.floor(time / 2 ** 15) << 1) | 1);
  view.setUint16(3, (time << 1) | 1);
}

/**
 * Returns a copy of a segment. If that has only one picture, which is then a keyframe, the copy shows it again halfway.
 * @param {Uint8Array} segment
 * @param {number} seconds
 */
export function repeatLonePicture(segment, seconds) {
  const copy = segment.slice();
  const packets = [...packetsOf(copy)];
  const pictures = packets.filter(({ startsPicture }) => startsPicture);
  if (pictures.length !== 1) return copy;

  const [{ payload: header, pid }] = pictures;
  const ticks = Math.round((seconds * ticksPerSecond) / 2);
  const hasDecodingTime = header[7] & 0x40;
  delay(header.subarray(9), ticks);
  if (hasDecodingTime) delay(header.subarray(14), ticks);
  const again = packets.filter((packet) => packet.pid === pid).flatMap(({ bytes }) => [...bytes]);
  return Uint8Array.from([...segment, ...again]);
}
