// Which view is open. It lives in the browser's history, so that Back and a reload work.

import { linkNumber } from "./link.js";
import { keepOverReload } from "./reload.js";

const VIEWS = /** @type {const} */ (["inbox", "drafts", "sent", "removed", "write", "fleet"]);

/** @typedef {{ view: (typeof VIEWS)[number], id: string | null }} Route */

const changes = new EventTarget();

/** @returns {Route} */
export function current() {
  const id = history.state?.link === linkNumber() ? history.state.id : null;
  return { view: VIEWS.find((view) => location.hash === `#${view}`) ?? "inbox", id };
}

// A reload that finds the office down ends on the browser's own page, which drops the history's state.
const [left] = keepOverReload("route", () => [current()])();
if (left?.id && !history.state && location.hash === `#${left.view}`) go(left.view, left.id, { replace: true });

/**
 * The id stays out of the address, which the browser keeps on disk.
 * @param {Route["view"]} view
 * @param {string | null} id
 */
export function go(view, id = null, { replace = false } = {}) {
  const isSame = current().view === view && current().id === id;
  history[replace || isSame ? "replaceState" : "pushState"]({ id, link: linkNumber() }, "", `#${view}`);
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
