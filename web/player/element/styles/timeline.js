// The timeline and its clock.
export const timelineStyle = `
/* A recording's timeline has a row of its own, above the buttons. */
#controls > #track {
  position: relative;
  flex: 1;
  min-width: 0;
  margin: 0 12px;
}

[data-recorded] #controls {
  flex-wrap: wrap;
  background: linear-gradient(transparent, #000a 45%, #000d);

  > #track {
    order: -1;
    flex-basis: 100%;
    margin: 0 10px -12px;
  }
  > :not(#track) {
    position: relative;
  }
}

#timeline {
  --thumb: 14px;
  --played: calc(var(--thumb) / 2 + var(--share, 0) * (100% - var(--thumb)));
  display: block;
  width: 100%;
  height: var(--size);
  appearance: none;
  background: linear-gradient(to right, var(--accent) var(--played), #fff5 0) center / 100% 4px no-repeat;
  cursor: pointer;
  touch-action: none;

  &:disabled {
    visibility: hidden;
  }
  &::-webkit-slider-thumb {
    width: var(--thumb);
    height: var(--thumb);
    appearance: none;
    border-radius: 50%;
    background: var(--accent);
  }
  &::-moz-range-thumb {
    width: var(--thumb);
    height: var(--thumb);
    border: 0;
    background: var(--accent);
  }
}

#pointed,
#moment span {
  position: absolute;
  bottom: 36px;
  display: none;
  padding: 2px 8px;
  border-radius: 6px;
  background: #000d;
  font-size: 13px;
  font-weight: 600;
  white-space: nowrap;
  translate: -50%;
  pointer-events: none;
}

#pointed {
  left: clamp(24px, var(--share, 0) * 100%, 100% - 24px);
}

#moment span {
  left: 50%;
}

[data-recorded] #timeline:active + #pointed,
#moment[data-copied] span {
  display: block;
}

@media (hover: hover) {
  [data-recorded] #timeline:hover + #pointed {
    display: block;
  }
}

#controls > #clock {
  flex: 1 1 0;
  overflow: hidden;
  padding: 0 6px;
  font-size: 14px;
  font-variant-numeric: tabular-nums;
  line-height: var(--size);
  white-space: nowrap;
  cursor: default;

  &::after {
    content: attr(data-length);
    opacity: 0.7;
  }
  @container (width < 460px) {
    display: grid;
    align-content: center;
    line-height: 1.15;
  }
}

#screen:not([data-recorded]) :is(#clock, #moment) {
  display: none;
}
`;
