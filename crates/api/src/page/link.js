// Whose tab this is. A document has one link for life, so nothing that it holds, nor the browser's record of what was
// typed into it, can reach the next person. Another link gets a new document.

const OFFERED = "offered token";
const OFFERED_AT = "offered at";
/** After this long, whoever opened a link may have given up and left. */
const OFFER_LIFE_MS = 10_000;
/** Stands for an offered token that the tab has dropped. It opens nothing. */
export const NO_TOKEN = "";

let token = sessionStorage.getItem("token");

export function currentToken() {
  return token;
}

/** That of a link which has been opened in this tab, and has not been tried or taken up yet. */
export function offeredToken() {
  return sessionStorage.getItem(OFFERED);
}

/** A link that has a tab of its own waits as long as the office takes. */
export function hasOfferLapsed() {
  const age = Math.abs(Date.now() - Number(sessionStorage.getItem(OFFERED_AT)));
  return token !== null && age > OFFER_LIFE_MS;
}

export function hasLinkEnded() {
  return token !== sessionStorage.getItem("token");
}

/** Whether someone other than this link's holder may be at the screen. */
export function isLinkChanging() {
  return offeredToken() !== null || hasLinkEnded();
}

/** Tells this link's entries in the tab's history from those of earlier links. */
export function linkNumber() {
  return Number(sessionStorage.getItem("link number"));
}

function guardScreen() {
  document.body.classList.toggle("veiled", isLinkChanging());
  if (isLinkChanging()) document.querySelector("dialog")?.close();
  if (hasLinkEnded()) location.reload();
}

/** @param {string} offered */
export function offerToken(offered) {
  if (offered === sessionStorage.getItem("token")) sessionStorage.removeItem(OFFERED);
  else sessionStorage.setItem(OFFERED, offered);
  sessionStorage.setItem(OFFERED_AT, `${Date.now()}`);
}

/**
 * A link from before version 0.7 has its token in the address.
 * @param {string} address
 */
export function tokenIn(address) {
  const escaped = /^[^#]*#token=(.+)/.exec(address)?.[1];
  return escaped?.replace(/%([0-9a-f]{2})/gi, (_, code) => String.fromCharCode(parseInt(code, 16)));
}

/** Moves a token out of the address bar, to be tried. */
export function takeTokenFromLink() {
  const offered = tokenIn(location.hash);
  if (offered) {
    offerToken(offered);
    history.replaceState(null, "", location.pathname);
  }
  guardScreen();
}

export function refuseOfferedToken() {
  sessionStorage.removeItem(OFFERED);
  guardScreen();
}

/** The last link's mail stays hidden. */
export function dropOfferedToken() {
  sessionStorage.setItem(OFFERED, NO_TOKEN);
}

/** @param {string} offered */
export function adoptToken(offered) {
  const number = linkNumber() + 1;
  sessionStorage.clear();
  sessionStorage.setItem("token", offered);
  sessionStorage.setItem("link number", `${number}`);
  token ||= offered;
  guardScreen();
}

// The browser may keep this document for Back, and paint it again before any script runs.
addEventListener("pagehide", () => document.body.classList.add("veiled"));
addEventListener("pageshow", guardScreen);

// A closed tab that is opened again gets its storage back. Such a load looks like Back, and so does an idle tab's waking.
const [load] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
if (token && load?.type === "back_forward" && !("wasDiscarded" in document && document.wasDiscarded))
  dropOfferedToken();
