/**
 * Resolves after a time, or as soon as the signal is aborted.
 * @type {(ms: number, signal: AbortSignal) => Promise<void>}
 */
export const sleep = (ms, signal) =>
  new Promise((resolve) => {
    setTimeout(resolve, signal.aborted ? 0 : ms);
    signal.addEventListener("abort", () => resolve());
  });
