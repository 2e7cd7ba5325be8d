// The picture and what is said over it. The styles are modules, so that any bundler takes them with no set-up.
export const screenStyle = `
:host,
tombola-player {
  display: block;
  aspect-ratio: 16 / 9;
}

:host([hidden]) {
  display: none;
}

#screen {
  --page: #0d1016;
  --card: #161b25;
  --dim: #97a2b6;
  --accent: var(--tombola-accent, #f5b83d);
  position: relative;
  height: 100%;
  container-type: size;
  outline: none;
  background: #000;
  color: #e9edf4;
  color-scheme: dark;
  font: 15px / 1.45 system-ui, sans-serif;
}

:where(#screen) * {
  box-sizing: border-box;
  margin: 0;
}

:where(#screen) :focus-visible {
  outline: 2px solid var(--accent);
}

.picture {
  position: absolute;
  inset: 0;
}

#video {
  display: block;
  width: 100%;
  height: 100%;
  background: #000;
}

.status {
  position: absolute;
  inset: 0 auto auto 0;
  display: flex;
  flex-wrap: wrap;
  align-items: center;
  gap: 6px;
  padding: 8px 10px;
  font-size: 14px;

  @container (width < 580px) {
    font-size: 13px;

    #liveness {
      order: 1;
    }
  }
}

:where(#screen) button {
  padding: 5px 14px;
  border: 0;
  border-radius: 99px;
  background: var(--accent);
  color: var(--page);
  font: inherit;
  font-weight: 600;
  cursor: pointer;
}

#state,
#liveness {
  --tone: var(--dim);
  padding: 5px 14px;
  border-radius: 99px;
  background: color-mix(in srgb, var(--tone) 14%, var(--card));
  color: var(--tone);
  font-weight: 600;

  &::before {
    content: "●";
    margin-right: 8px;
  }
  &[data-state="playing"] {
    --tone: #45d391;
  }
  &[data-state="waiting"] {
    --tone: #f5b83d;
  }
  &[data-state="recorded"] {
    --tone: #7db7ff;
  }
  &[data-state="failed"] {
    --tone: #ff6b74;
  }
}

/* It leaves the bottom of the picture to the controls. */
#notice {
  position: absolute;
  inset: 0 0 72px;
  display: grid;
  place-content: center;
  padding: 16px 8% 0;
  background: linear-gradient(#000c 85%, transparent);
  font-size: clamp(15px, 2.8cqw, 20px);
  text-align: center;
  text-wrap: balance;
  pointer-events: none;

  &:empty {
    opacity: 0;
  }
}

/* It is said over a picture that plays. */
#remark {
  position: absolute;
  inset: auto 14px 96px;
  width: fit-content;
  margin-inline: auto;
  padding: 6px 14px;
  border-radius: 10px;
  background: #000d;
  font-size: clamp(12px, 2.8cqw, 15px);
  text-align: center;
  pointer-events: none;

  &:empty {
    opacity: 0;
  }
}

#alert {
  position: absolute;
  inset: auto 0 72px;
  margin: 0 14px 10px;
  padding: 10px 14px;
  border: 1px solid #ff6b74;
  border-radius: 10px;
  background: #38141aee;
}

/* A small picture has room for one or the other, and the notice says what the viewer needs. */
@container (width < 580px) {
  .picture:has(#notice:not(:empty)) ~ #alert:not([hidden]) {
    display: var(--alert-beside-notice, none);
  }
}

/* A low frame has room for one row above the controls. A notice takes the place of the labels. */
@container (height < 260px) {
  .status {
    right: 0;
    flex-wrap: nowrap;
    gap: 4px;
    padding: 4px 6px;
    font-size: 12px;
    white-space: nowrap;
    pointer-events: none;
  }
  #state,
  #liveness {
    overflow: hidden;
    padding: 3px 8px;
    text-overflow: ellipsis;

    &::before {
      margin-right: 4px;
    }
  }
  .status #go-live {
    flex: none;
    order: 2;
    min-height: 28px;
    margin-left: auto;
    padding: 3px 10px;
    pointer-events: auto;
  }
  #notice {
    inset: 0 0 60px;
    padding: 4px 8px 0;
    font-size: 13px;
    line-height: 1.25;
  }
  .picture:has(~ .status #go-live:not([hidden])) #notice {
    padding-top: 32px;
  }
  #remark {
    inset: 34px 4px auto;
    padding: 2px 6px;
    line-height: 1.2;
  }
  /* Screen readers still read these. */
  .picture:has(#notice:not(:empty)) ~ .status :is(#state, #liveness),
  #state:has(~ #liveness:not([hidden])):not([data-state="loading"]) {
    position: absolute;
    opacity: 0;
  }
}
`;
