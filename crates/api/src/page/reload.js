// What the office does not have yet stays in the browser from one load of the page to the next, and no longer.

import { currentToken } from "./connection.js";

/**
 * @template T
 * @param {string} key
 * @param {() => T[]} unsaved
 * @returns {() => T[]} Gives what the last load left under the same link, once.
 */
export function keepOverReload(key, unsaved) {
  addEventListener("pagehide", () => {
    const items = unsaved();
    if (items.length > 0) sessionStorage.setItem(key, JSON.stringify({ token: currentToken(), items }));
  });
  addEventListener("pageshow", ({ persisted }) => persisted && sessionStorage.removeItem(key));
  return () => {
    const left = JSON.parse(sessionStorage.getItem(key) ?? "null");
    sessionStorage.removeItem(key);
    return left?.token === currentToken() ? left.items : [];
  };
}
