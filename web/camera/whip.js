// Sends a camera to a WHIP endpoint, once.

const maxBitrate = 3_000_000;

/** A Refusal is the server's answer. One that is `passing` may not come again. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} text
   */
  constructor(status, text) {
    super(text.trim());
    this.passing = status === 404 || status === 429 || status >= 500;
  }
}

/**
 * Resolves when `signal` aborts, and otherwise throws why the session has ended.
 * @param {{url: URL, key: string, stream: MediaStream, signal: AbortSignal, onLive: () => void}} options
 */
export async function publish({ url, key, stream, signal, onLive }) {
  const peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  try {
    for (const track of stream.getTracks()) await addTrack(peer, track, stream);
    await peer.setLocalDescription();
    const headers = { Authorization: `Bearer ${key}`, "Content-Type": "application/sdp" };
    const answer = await fetch(url, { method: "POST", headers, body: peer.localDescription?.sdp, signal });
    if (!answer.ok) throw new Refusal(answer.status, await answer.text());
    const session = new URL(answer.headers.get("Location") ?? "", url);
    await peer.setRemoteDescription({ type: "answer", sdp: await answer.text() });
    await ended(peer, signal, onLive);
    if (signal.aborted) {
      fetch(session, { method: "DELETE", keepalive: true }).catch(() => {}); // Closing the connection says the same.
      return;
    }
    const cause = await fetch(session, { signal });
    throw cause.ok ? new Error("The connection was lost.") : new Refusal(cause.status, await cause.text());
  } catch (error) {
    if (!signal.aborted) throw error;
  } finally {
    peer.close();
  }
}

/** @type {(peer: RTCPeerConnection, track: MediaStreamTrack, stream: MediaStream) => Promise<void>} */
async function addTrack(peer, track, stream) {
  const video = track.kind === "video";
  const sendEncodings = video ? [{ maxBitrate }] : [];
  const { sender } = peer.addTransceiver(track, { direction: "sendonly", streams: [stream], sendEncodings });
  // On a slow link, drop frames and keep their size. Each change of size is a discontinuity for viewers.
  if (video) await sender.setParameters({ ...sender.getParameters(), degradationPreference: "maintain-resolution" });
}

/** @type {(peer: RTCPeerConnection, signal: AbortSignal, onLive: () => void) => Promise<void>} */
function ended(peer, signal, onLive) {
  return new Promise((resolve) => {
    const transport = peer.getSenders()[0].transport;
    const look = () => {
      if (signal.aborted || peer.connectionState === "failed" || transport?.state === "closed") resolve();
      else if (peer.connectionState === "connected") onLive();
    };
    signal.addEventListener("abort", look);
    peer.addEventListener("connectionstatechange", look);
    transport?.addEventListener("statechange", look);
    look();
  });
}
