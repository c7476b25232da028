// Which view is open. It lives in the browser's history, so that Back and a reload work.

import { currentLink } from "./link.js";

const VIEWS = /** @type {const} */ (["inbox", "drafts", "sent", "removed", "write", "fleet"]);

/** @typedef {{ view: (typeof VIEWS)[number], id: string | null }} Route */

const changes = new EventTarget();

/** @returns {Route} */
export function current() {
  const id = history.state?.writer === currentLink()?.writer ? (history.state?.id ?? null) : null;
  return { view: VIEWS.find((view) => location.hash === `#${view}`) ?? "inbox", id };
}

/** Whether the page has made this entry of the history. If not, somebody has entered its address. */
export function isOwnEntry() {
  return history.state !== null;
}

/** Keeps only a view's name of the address, since an old bookmark may have a token there. */
export function adoptEntry() {
  const { view } = current();
  // A reload that finds the office down ends on the browser's own page, which drops the history's state.
  const left = JSON.parse(sessionStorage.getItem("route") ?? "null");
  const state = left?.hash === location.hash ? left.state : null;
  history.replaceState(state ?? {}, "", location.hash === `#${view}` ? location.hash : location.pathname);
}

if (!isOwnEntry()) adoptEntry();
sessionStorage.removeItem("route");
addEventListener("pagehide", () => {
  sessionStorage.setItem("route", JSON.stringify({ hash: location.hash, state: history.state }));
});

/**
 * The id stays out of the address, which the browser keeps on disk.
 * @param {Route["view"]} view
 * @param {string | null} id
 */
export function go(view, id = null, { replace = false } = {}) {
  const isSame = current().view === view && current().id === id;
  history[replace || isSame ? "replaceState" : "pushState"]({ id, writer: currentLink()?.writer }, "", `#${view}`);
  changes.dispatchEvent(new Event("route"));
}

/** Asks for all that is shown to be fetched again. */
export function refresh() {
  changes.dispatchEvent(new Event("stale"));
}

/**
 * @param {"route" | "stale"} event
 * @param {() => void} listener
 */
export function on(event, listener) {
  changes.addEventListener(event, listener);
}
