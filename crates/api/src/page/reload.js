// What the office does not have yet stays in the browser from one load of the page to the next, and no longer.

import { hasLinkEnded } from "./link.js";

/**
 * @template T
 * @param {string} key
 * @param {() => T[]} unsaved
 * @returns {() => T[]} Gives what the last load left, once.
 */
export function keepOverReload(key, unsaved) {
  addEventListener("pagehide", () => {
    const items = unsaved();
    if (items.length > 0 && !hasLinkEnded()) sessionStorage.setItem(key, JSON.stringify({ items }));
  });
  addEventListener("pageshow", ({ persisted }) => persisted && !hasLinkEnded() && sessionStorage.removeItem(key));
  let isTaken = false;
  return () => {
    // A page that is being left still runs, and must not take back what it has stored for the next.
    if (isTaken) return [];
    isTaken = true;
    const left = JSON.parse(sessionStorage.getItem(key) ?? "null");
    sessionStorage.removeItem(key);
    return left?.items ?? [];
  };
}
