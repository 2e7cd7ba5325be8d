// A platform's page, which uses the player's package as any other. Compiling it tests the package's types.
import "tombola-player";
import Hls from "hls.js";
import { Verifier } from "tombola-player/loader";

type Wanted = { key: string; gateway: string; name: string; token: string };
type Seen = { Verified: number; Parts: number; Refusals: string[]; States: string[]; Errors: string[] };
type Viewer = { video: HTMLVideoElement; holder: { token: string }; close(): void };

function count({ index }: { index?: number }, seen: Seen) {
  seen.Verified++;
  if (index !== undefined) seen.Parts++;
}

function element({ key, gateway, name, token }: Wanted, seen: Seen): Viewer {
  const player = document.createElement("tombola-player");
  player.addEventListener("tombola-state", ({ detail }) => seen.States.push(detail.state));
  player.on("refused", ({ reason }) => seen.Refusals.push(reason));
  player.on("verified", (verdict) => count(verdict, seen));
  document.body.append(player);
  player.pause(); // It has nothing to play yet, which is no error.
  const what = name.includes(".") ? "recording" : "channel";
  const attributes = { "network-key": key, gateway, [what]: name, autoplay: "", muted: "", controls: "" };
  for (const [attribute, value] of Object.entries(attributes)) player.setAttribute(attribute, value);
  player.token = token;
  // @ts-expect-error The types are not just `any`.
  player.status.state === "no such state";
  return { video: player.video, holder: player, close: () => player.remove() };
}

function loader({ key, gateway, name, token }: Wanted, seen: Seen, index = "index.m3u8"): Viewer {
  const src = `${gateway}${token && `/t/${token}`}/${name.includes(".") ? "vod" : "hls"}/${name}/${index}`;
  const verifier = new Verifier({
    networkKey: key,
    src,
    onVerified: (verdict) => count(verdict, seen),
    onRefused: ({ reason }) => seen.Refusals.push(reason),
  });
  const video = Object.assign(document.createElement("video"), { muted: true, autoplay: true });
  for (const state of ["playing", "waiting"]) video.addEventListener(state, () => seen.States.push(state));
  const hls = new Hls({ progressive: true, ...verifier.config(Hls.DefaultConfig.loader) });
  hls.loadSource(src);
  hls.attachMedia(document.body.appendChild(video));
  return { video, holder: verifier, close: () => (hls.destroy(), video.remove()) };
}

const lowLatencyLoader = (wanted: Wanted, seen: Seen) => loader(wanted, seen, "index.ll.m3u8");

let viewer: Viewer | undefined;
let seen: Seen;
addEventListener("error", ({ message }) => seen.Errors.push(message));
performance.setResourceTimingBufferSize(10_000);

Object.assign(window, {
  watch(how: "element" | "loader" | "lowLatencyLoader", wanted: Wanted) {
    viewer?.close();
    [viewer, seen] = [undefined, { Verified: 0, Parts: 0, Refusals: [], States: [], Errors: [] }];
    performance.clearResourceTimings();
    queueMicrotask(() => (viewer = { element, loader, lowLatencyLoader }[how](wanted, seen)));
  },
  renew: (token: string) => viewer && (viewer.holder.token = token),
  report() {
    const requests = performance.getEntriesByType("resource") as PerformanceResourceTiming[];
    const Forbidden = requests.filter(({ responseStatus }) => responseStatus === 403).length;
    const { played, buffered } = viewer?.video ?? {};
    const Played = played?.length ? played.end(played.length - 1) - played.start(played.length - 1) : 0;
    let BufferedSeconds = 0;
    for (let i = 0; buffered && i < buffered.length; i++) BufferedSeconds += buffered.end(i) - buffered.start(i);
    return JSON.stringify({ ...seen, Forbidden, Played, BufferedSeconds, Buffered: buffered?.length });
  },
});
