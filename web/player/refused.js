/** @import { Wanted } from "./proof.js" */
import { ForeignProof } from "./proof.js";

/**
 * What a page is told of a copy that failed its check. A recording's manifest has no position or rendition.
 * @typedef {{position?: number, rendition?: string, reason: string, otherNetwork: boolean}} Refused
 */

/** @type {(wanted: Wanted | undefined, error: Error) => Refused} */
export const describeRefusal = (wanted, error) => ({
  position: wanted?.position,
  rendition: wanted?.rendition,
  reason: error.message,
  otherNetwork: error instanceof ForeignProof,
});
