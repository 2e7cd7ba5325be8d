// The buttons and the menu.
export const controlsStyle = `
/* The controls lie over the bottom of the picture. Each is large enough for a finger. */
#controls {
  --size: 44px;
  position: absolute;
  inset: auto 0 0;
  display: flex;
  align-items: center;
  padding: 16px 4px 0;
  background: linear-gradient(transparent, #000d);
  pointer-events: none;

  &[hidden] {
    display: none;
  }
  > * {
    height: var(--size);
    border: 0;
    border-radius: 8px;
    background: none;
    color: #fff;
    cursor: pointer;
    pointer-events: auto;
    outline-offset: -2px;
  }
  button,
  a {
    flex: none;
    width: var(--size);
    padding: 10px;
  }
  svg {
    display: block;
    fill: none;
    stroke: currentColor;
    stroke-width: 2;
    stroke-linecap: round;
    stroke-linejoin: round;
  }
  button[data-on] path:first-child,
  button:not([data-on]) path:last-child {
    display: none;
  }
  input {
    min-width: 0;
    accent-color: var(--accent);
  }
}

#volume {
  width: 72px;

  /* A phone has keys for it. */
  @media (pointer: coarse) {
    display: none;
  }
  @container (width < 580px) {
    display: none;
  }
}

#quality {
  field-sizing: content;
  min-width: var(--size);
  max-width: 40%;
  padding: 0 6px;
  font: inherit;
  font-weight: 600;

  option {
    background: var(--card);
  }
}

#go-live {
  min-height: 40px;
}

/* What lies over the picture fades while it plays, unless the viewer is using it or it has a warning. */
#screen[data-idle]:has(#state[data-state="playing"]):not(:has(#controls :focus-visible)) {
  #controls,
  .status:has(#liveness:is([data-state="playing"], [data-state="recorded"]) + [hidden]) {
    opacity: var(--faded, 0);
    transition: opacity 0.3s;
  }
  #controls > * {
    pointer-events: none;
  }
  &:fullscreen {
    cursor: none;
  }
}

/* With no controls, the status shows only to warn of a replay. */
#screen:not([data-controls]) :is(#controls, #go-live, .status:not(:has(#liveness[data-state="failed"]))) {
  display: none;
}
`;
