// Which view is open. It lives in the browser's history, so that Back and a reload work.

const VIEWS = /** @type {const} */ (["inbox", "drafts", "sent", "removed", "write", "fleet"]);

/** @typedef {{ view: (typeof VIEWS)[number], id: string | null }} Route */

const changes = new EventTarget();

/** @returns {Route} */
export function current() {
  return { view: VIEWS.find((view) => location.hash === `#${view}`) ?? "inbox", id: history.state?.id ?? null };
}

/**
 * The id stays out of the address, which the browser keeps on disk.
 * @param {Route["view"]} view
 * @param {string | null} id
 */
export function go(view, id = null, { replace = false } = {}) {
  const isSame = current().view === view && current().id === id;
  history[replace || isSame ? "replaceState" : "pushState"]({ id }, "", `#${view}`);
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
