/** @typedef {ReturnType<typeof domOf>} Dom */

/** Finds the elements under a root by their IDs. @param {ParentNode} root */
export function domOf(root) {
  /** @param {string} id */
  const element = (id) => /** @type {HTMLElement} */ (root.querySelector(`#${id}`));
  /** @type {(id: string, text: string) => void} */
  const setText = (id, text) => {
    // A screen reader would read out a live region each time that it is set.
    if (element(id).textContent !== text) element(id).textContent = text;
  };
  return { element, setText };
}
