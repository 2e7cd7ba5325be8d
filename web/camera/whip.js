// Sends a camera to a WHIP endpoint, once.

const maxBitrate = 3_000_000;
// The endpoint reports every second on what reaches it, and ends a session that has been silent for 5 s.
const lookMs = 250;
const quietMs = 2000;
const lostMs = 6000;

/** @typedef {"live" | "no-picture" | "no-answer"} Flow */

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
 * @param {{url: URL, key: string, stream: MediaStream, signal: AbortSignal, onFlow: (flow: Flow) => void}} options
 */
export async function publish({ url, key, stream, signal, onFlow }) {
  const peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  try {
    for (const track of stream.getTracks()) await addTrack(peer, track, stream);
    await peer.setLocalDescription();
    const headers = { Authorization: `Bearer ${key}`, "Content-Type": "application/sdp" };
    const answer = await fetch(url, { method: "POST", headers, body: peer.localDescription?.sdp, signal });
    if (!answer.ok) throw new Refusal(answer.status, await answer.text());
    const session = new URL(answer.headers.get("Location") ?? "", url);
    await peer.setRemoteDescription({ type: "answer", sdp: await answer.text() });
    await watch(peer, signal, onFlow);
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

/**
 * Says what gets through, until the session is over. A connection's own state stays "connected" long after nothing does.
 * @type {(peer: RTCPeerConnection, signal: AbortSignal, onFlow: (flow: Flow) => void) => Promise<void>}
 */
async function watch(peer, signal, onFlow) {
  const transport = peer.getSenders()[0].transport;
  const over = () => signal.aborted || peer.connectionState === "failed" || transport?.state === "closed";
  const [heard, sent] = [new Counter(), new Counter()];
  while (!over() && (heard.count === 0 || heard.stillMs < lostMs)) {
    const stats = [...(await peer.getStats()).values()];
    heard.note(total(stats, "candidate-pair", "bytesReceived"));
    sent.note(total(stats, "outbound-rtp", "framesSent"));
    if (sent.stillMs >= quietMs && peer.connectionState === "connected") onFlow("no-picture");
    else if (heard.stillMs >= quietMs) onFlow("no-answer");
    else if (stats.some((s) => s.type === "remote-inbound-rtp" && s.kind === "video")) onFlow("live");
    await sleep(lookMs, signal);
  }
}

/** @type {(stats: any[], type: string, field: string) => number} */
const total = (stats, type, field) => stats.reduce((sum, s) => sum + ((s.type === type && s[field]) || 0), 0);

/** A Counter knows for how long a statistic has not changed. */
class Counter {
  count = 0;
  stillMs = 0;
  #changed = performance.now();

  /** @param {number} count */
  note(count) {
    if (count !== this.count) this.#changed = performance.now();
    this.count = count;
    this.stillMs = performance.now() - this.#changed;
  }
}

/** @type {(ms: number, signal: AbortSignal) => Promise<unknown>} */
export function sleep(ms, signal) {
  return new Promise((resolve) => {
    const wake = () => {
      signal.removeEventListener("abort", wake);
      resolve(undefined);
    };
    signal.addEventListener("abort", wake);
    setTimeout(wake, signal.aborted ? 0 : ms);
  });
}
