// The page for a frame: a <tombola-player> alone, whose events and commands are messages.
import { option } from "./address.js";
import { onOwnersMessage, player } from "./open.js";

for (const [name, usual] of Object.entries({ autoplay: false, muted: false, controls: true })) {
  const text = option(name);
  player.toggleAttribute(name, text === null ? usual : !/^(0|false|no|off)$/i.test(text));
}

// Any page may frame this one and hear these, which is why no event holds the token.
for (const name of /** @type {const} */ ([
  "status",
  "state",
  "verified",
  "refused",
  "gap",
  "gateway",
  "slate",
  "metadata",
  "adbreak",
])) {
  player.on(name, (detail) => parent.postMessage({ tombolaEvent: name, detail }, "*"));
}

/** @type {Record<string, (value: unknown) => void>} */
const commands = {
  play: () => player.play(),
  pause: () => player.pause(),
  goLive: () => player.goLive(),
  seek: (seconds) => player.seek(Number(seconds)),
  skip: (seconds) => player.skip(Number(seconds)),
  setQuality: (rendition) => player.setQuality(String(rendition ?? "")),
  setMuted: (muted) => Object.assign(player.video, { muted }),
  setVolume: (volume) => Object.assign(player.video, { volume }),
};

onOwnersMessage((data) => {
  const name = data?.tombolaCommand;
  if (name === undefined) return;
  if (!Object.hasOwn(commands, name)) throw new TypeError(`tombolaCommand must be one of ${Object.keys(commands)}`);
  commands[name](data.value);
});
