// Reads cases as JSON on stdin, and prints the player's verdict on each.
import { json } from "node:stream/consumers";
import { Channel } from "../player/channel.js";
import { verify } from "../player/ed25519.js";
import { verifyManifest, verifyPage } from "../player/manifest.js";
import { verifyPart, verifySegment } from "../player/proof.js";

const bytes = (base64) => Uint8Array.from(Buffer.from(base64, "base64"));

function judge(c) {
  if (c.signature) return String(verify(bytes(c.key), bytes(c.message), bytes(c.signature)));
  try {
    if ("previous" in c) new Channel(c, undefined, () => {}).verifyPart(c, bytes(c.served));
    else if ("served" in c) verifyPart(c, bytes(c.served));
    else if ("manifest" in c) verifyPage(verifyManifest(c, bytes(c.manifest)).pages[0], bytes(c.page));
    else verifySegment(c, bytes(c.proof), bytes(c.data));
    return "";
  } catch (error) {
    return error.message;
  }
}

console.log(JSON.stringify((await json(process.stdin)).map(judge)));
