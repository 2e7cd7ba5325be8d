/**
 * Resolves after a time, or as soon as the signal is aborted.
 * @type {(ms: number, signal: AbortSignal) => Promise<void>}
 */
export const sleep = (ms, signal) =>
  new Promise((resolve) => {
    const wake = () => {
      signal.removeEventListener("abort", wake);
      resolve();
    };
    setTimeout(wake, signal.aborted ? 0 : ms);
    signal.addEventListener("abort", wake);
  });
