// What JSDoc cannot say. `npm pack` makes the other types from the player's source.
import type { PlayerEvents, TombolaPlayer } from "./types/element.js";

export * from "./types/element.js";

type Events = { [Name in keyof PlayerEvents as `tombola-${Name}`]: CustomEvent<PlayerEvents[Name]> };

declare global {
  interface HTMLElementTagNameMap {
    "tombola-player": TombolaPlayer;
  }
  interface HTMLElementEventMap extends Events {}
}
