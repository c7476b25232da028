// Whose tab this is. A document has one link for life, so nothing that it holds, nor the browser's record of what was
// typed into it, can reach the next person. Another link gets a new document.
//
// The token is never stored. A credential stands for it, which lapses soon and serves only over a reload.

/** @typedef {{ credential: string, renewal: string, writer: string, key: string }} Session */
/** @typedef {Partial<Session> & Pick<Session, "credential" | "writer"> & { isScoped: boolean, isWithdrawn?: boolean }} Link */

const STORED = "session";
/** The life that the office gives a stored credential. */
const LAPSE_MS = 5 * 60_000;

let lastRan = Date.now();
/** Whoever had this link has left. The tab only finishes her work. */
let isEnding = false;
/** A page that is being left still runs, and a reload would then stop whatever is to replace it. */
let isLeaving = false;
let link = storedLink();

/**
 * All of the browser's tabs see this mark go at a sign-out, also one that is not running just then.
 * @param {Link} link
 */
function markOf({ writer }) {
  return `signed in ${writer}`;
}

/**
 * After Back, a typed address or the reopening of a closed tab, anybody may be at the screen.
 * @returns {Link | null}
 */
function storedLink() {
  const [load] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  // Only the older of these two is in every browser. Only the newer knows a reload of the browser's error page.
  const kinds = [load?.type, window.navigation?.activation?.navigationType];
  const wasDiscarded = "wasDiscarded" in document && document.wasDiscarded;
  const isReload = kinds.includes("reload") || kinds.includes("replace") || wasDiscarded;
  const stored = JSON.parse(sessionStorage.getItem(STORED) ?? "null");
  if (stored && isReload && localStorage.getItem(markOf(stored))) return stored;
  sessionStorage.removeItem(STORED);
  return null;
}

/** @param {Link} next */
function store({ credential, writer, isScoped }) {
  sessionStorage.setItem(STORED, JSON.stringify({ credential, writer, isScoped }));
}

export function currentLink() {
  return link;
}

/** A page that has not run for long, as in a closed laptop, has only what the office would take from a stored one. */
export function currentRenewal() {
  if (link && Math.abs(Date.now() - lastRan) > LAPSE_MS) delete link.renewal;
  lastRan = Date.now();
  return link?.renewal;
}

export function meansOfRenewal() {
  return currentRenewal() ?? link?.credential;
}

/** @param {Session} session */
export function renewLink(session) {
  if (!link?.credential) return;
  link = { ...link, ...session };
  if (!isEnding) store(link);
}

/** Once the office has refused them, the mail must not come back unasked, as it would when a suspension ends. */
export function dropCredentials() {
  if (!link?.credential) return;
  link = { writer: link.writer, isScoped: link.isScoped, credential: "", isWithdrawn: link.renewal !== undefined };
  if (!isEnding) sessionStorage.removeItem(STORED);
}

/** Whether a token with some of the rights has stopped working. A link with no renewal may only have lapsed. */
export function isScopedLinkWithdrawn() {
  return Boolean(link?.isScoped && (link.renewal || link.isWithdrawn));
}

/** @param {Link} next */
export function adoptLink(next) {
  localStorage.setItem(markOf(next), "yes");
  store(next);
  if (!link) return void ([link, lastRan] = [next, Date.now()]);
  reload();
}

/** Hides the mail, and leaves nothing that a reload could open it with. */
export function endLink() {
  if (!link || isEnding) return;
  isEnding = true;
  sessionStorage.removeItem(STORED);
  veil();
}

export function signOut() {
  if (link) localStorage.removeItem(markOf(link));
  endLink();
}

/** Whether someone other than this link's holder may be at the screen. */
export function isLinkEnding() {
  return isEnding;
}

/** Unlike a reload, this is for good. */
export function isLinkGivenUp() {
  return isEnding && !isLeaving;
}

export function reload() {
  if (isLeaving) return;
  isEnding = isLeaving = true;
  location.reload();
}

function veil() {
  document.body.classList.add("veiled");
  document.title = "splitmesh";
  document.querySelector("dialog")?.close();
}

addEventListener("storage", ({ key, newValue }) => link && key === markOf(link) && !newValue && endLink());

// The browser may keep this document for Back, and paint it again before any script runs.
addEventListener("pagehide", () => {
  isEnding = isLeaving = true;
  veil();
});
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted) return;
  sessionStorage.removeItem(STORED);
  location.reload();
});

// A tab that is reloaded after the upgrade from 0.7 still has these.
for (const key of ["token", "offered token", "unfinished"]) sessionStorage.removeItem(key);
