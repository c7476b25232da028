// Shows the view that the route names, and keeps it up to date.

/** @import { Access, Listing } from "./api.js" */
import { awaitsAnswer, markRead, recoverUnanswered } from "./actions.js";
import * as api from "./api.js";
import { checkDraft, closeForm, drawForm, openDraft, recoverUnfinished, setAccess, write } from "./compose.js";
import { Locked, Outage, Refusal, endSession, renewSession, signIn } from "./connection.js";
import { byId, say } from "./dom.js";
import { unfinishedDrafts } from "./draft.js";
import { isFetching } from "./files.js";
import { NO_FLEET, showFleet } from "./fleet.js";
import { applyLanguage, count, words } from "./language.js";
import * as link from "./link.js";
import * as list from "./list.js";
import { dismiss, dismissAll, DONE, explain, notify } from "./notices.js";
import { showItem } from "./reader.js";
import { setOffices } from "./recipients.js";
import { adoptEntry, current, go, isOwnEntry, on, refresh } from "./route.js";
import { openUnsaved, storeUnsaved } from "./unsaved.js";

/** After an action the page looks again soon, and then less and less often. */
const FIRST_REFRESH_MS = 250;
const REFRESH_MS = 2000;
/** For a hidden tab, which still counts new mail in its title, and for the fleet, which is large. */
const SLOW_REFRESH_MS = 15_000;
const RENEWAL_MS = 15_000;

const language = byId("language", HTMLSelectElement);
const readiness = byId("readiness", HTMLElement);
const banner = byId("banner", HTMLElement);
const tabs = [...byId("tabs", HTMLElement).querySelectorAll("a")];

/** @type {Access | null} */
let access = null;
let seesFleet = false;
/** The open message, once it has been marked as read. @type {string | null} */
let opened = null;
/** Counts refreshes, so that a slow answer never replaces a later one. */
let latest = 0;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;

/** @param {string} view */
function mayOpen(view) {
  if (view === "fleet") return seesFleet;
  const needs = { inbox: ["read"], removed: ["read", "send"] }[view] ?? ["send"];
  return needs.some((right) => access?.can.includes(right));
}

function showRoute() {
  if (!access) return;
  const { view, id } = current();
  const first = /** @type {const} */ (["inbox", "sent", "fleet"]).find(mayOpen);
  if (!first) return void (document.body.dataset.screen = "no-rights");
  if (!mayOpen(view)) return go(first, null, { replace: true });
  const before = document.body.dataset.screen;
  document.body.dataset.screen = view === "write" || view === "fleet" ? view : id ? "item" : "list";
  byId("write", HTMLElement).hidden = !mayOpen("write");
  for (const tab of tabs) {
    tab.hidden = !mayOpen(tab.hash.slice(1));
    tab.ariaCurrent = tab.hash === `#${view}` ? "page" : null;
  }
  opened = null;
  if (view === "write") return void openDraft(id);
  closeForm();
  if (view === "fleet") return refresh();
  if (view !== list.query().folder) list.openFolder(view);
  list.draw();
  showItem(id ? words.loading : words.nothingOpen);
  if (id) byId("reader", HTMLElement).focus();
  else if (before === "item" || before === "write") list.focusList();
  refresh();
}

/**
 * @param {string} label
 * @param {string} tone
 * @param {string} detail
 */
function showReadiness(label, tone, detail) {
  say(readiness, label);
  readiness.className = `badge ${tone}`;
  say(banner, detail);
}

/** @param {string | null} name */
function showHolder(name) {
  say(byId("holder", HTMLElement), name === null ? words.officeLink : words.linkOf(name));
}

/**
 * @param {Access} access
 * @param {Omit<Listing, "items" | "older" | "indexing">} listing
 */
function showOffice(
  { office, name, can_send, why_not },
  { unread, unread_urgent, drafts, failed, revoked, disk_full, budget_spent },
) {
  if (link.isLinkEnding()) return;
  showHolder(name);
  document.title = `${unread ? `(${count(unread)}) ` : ""}${office} · splitmesh`;
  say(byId("office", HTMLElement), office);
  say(byId("unread-count", HTMLElement), unread ? count(unread) : "");
  say(byId("urgent-count", HTMLElement), unread_urgent ? words.urgentCount(count(unread_urgent)) : "");
  say(byId("draft-count", HTMLElement), drafts ? count(drafts) : "");
  say(byId("failed-count", HTMLElement), failed ? words.failedCount(count(failed)) : "");
  if (revoked) showReadiness(words.cutOff, "bad", words.refusals.revoked);
  else if (disk_full) showReadiness(words.diskFull, "bad", words.refusals.disk_full);
  else if (can_send && budget_spent) showReadiness(words.onlyUrgent, "slow", words.conditions.budget_spent);
  else if (can_send) showReadiness(words.ready, "good", "");
  else showReadiness(words.willWait, "slow", `${words.cannotSend}\n${words.forTechnician(why_not ?? "")}`);
}

/** Whoever had a link to some of the mail must not be sent to ask for the one to all of it. */
function showLocked() {
  document.body.dataset.screen = link.isScopedLinkWithdrawn() ? "withdrawn" : "locked";
}

/** Takes all of the office's mail out of the document. */
function clear() {
  access = null;
  showLocked();
  document.title = "splitmesh";
  say(byId("office", HTMLElement), "splitmesh");
  for (const id of ["holder", "unread-count", "urgent-count", "draft-count", "failed-count"])
    say(byId(id, HTMLElement), "");
  showReadiness("", "", "");
  showItem("");
  closeForm();
  setOffices([], "");
  showFleet(NO_FLEET);
  dismissAll();
  list.openFolder("inbox");
}

/** @param {string} id */
function fetchItem(id) {
  return api.item(id).catch((error) => {
    if (error instanceof Refusal) return explain(error);
    throw error;
  });
}

/** @returns {Promise<boolean>} Whether this office and this token may see the fleet. */
async function fetchFleet() {
  try {
    showFleet(await api.fleet());
    return true;
  } catch (error) {
    if (error instanceof Refusal) return false;
    throw error;
  }
}

/** The next person gets a new document, once the office has taken or refused what was done in this one. */
async function handOver() {
  if (awaitsAnswer() || unfinishedDrafts().some(({ isBusy }) => isBusy)) {
    showReadiness("", "", words.finishingLastLink);
    const isLocked = await renewSession().catch((error) => error instanceof Locked);
    if (!isLocked) return;
  }
  await storeUnsaved();
  if (link.isLinkGivenUp()) await endSession();
  link.reload();
}

/** @returns {Promise<boolean>} Whether the office has more to show at once. */
async function update() {
  const ticket = latest;
  if (link.isLinkEnding()) return handOver().then(() => false);
  byId("account", HTMLElement).hidden = !link.currentLink();
  // After a sleep anybody may be at the screen, and the office may be out of reach.
  if (access && !link.currentRenewal()) clear();
  if (!access) {
    await renewSession();
    await openUnsaved();
    const rights = await api.access();
    seesFleet = await fetchFleet();
    if (access || link.isLinkEnding()) return false;
    setAccess((access = rights));
    showHolder(rights.name);
    recoverUnfinished();
    recoverUnanswered();
    // With a view's name in it, the page's plain address is another, and entering that is no reload.
    go(current().view, current().id, { replace: true });
    return false;
  }
  const { view, id } = current();
  if (view === "fleet" && !(seesFleet = await fetchFleet())) showRoute();
  if (!mayOpen("removed")) {
    showOffice(await api.access(), {
      unread: 0,
      unread_urgent: 0,
      drafts: 0,
      failed: 0,
      revoked: false,
      disk_full: false,
      budget_spent: false,
    });
    return false;
  }
  const query = mayOpen(list.query().folder)
    ? list.query()
    : { ...list.query(), folder: /** @type {const} */ ("sent") };
  const answers = await Promise.all([api.access(), api.list(query), view !== "write" && id && fetchItem(id)]);
  if (ticket !== latest) return false;
  const [rights, listing, item] = answers;
  access = rights;
  showOffice(rights, listing);
  if (view === "write") return checkDraft().then(() => false);
  list.showListing(listing);
  if (id !== current().id) return false;
  showItem(item || words.nothingOpen, mayOpen("write"));
  if (item && typeof item !== "string" && opened !== id) {
    opened = id;
    if (item.unread) markRead([item], true);
  }
  return listing.indexing;
}

async function keepFresh(pause = FIRST_REFRESH_MS) {
  clearTimeout(timer);
  const ticket = ++latest;
  const hasMore = await update().catch((error) => {
    if (ticket !== latest) return;
    if (!(error instanceof Locked)) showReadiness(words.notAnswering, "bad", explain(error));
    else if (access) clear();
    else {
      showLocked();
      showReadiness("", "", "");
    }
  });
  if (ticket !== latest) return;
  const isSlow = document.hidden || document.body.dataset.screen === "fleet";
  timer = setTimeout(keepFresh, hasMore ? 0 : isSlow ? SLOW_REFRESH_MS : pause, Math.min(2 * pause, REFRESH_MS));
}

for (const tab of tabs) {
  tab.addEventListener("click", (event) => {
    event.preventDefault();
    if (tab.hash === "#fleet") return go("fleet");
    const folder = /** @type {api.Folder} */ (tab.hash.slice(1));
    list.openFolder(folder);
    go(folder);
  });
}
// A browser keeps every address that it has opened, but nothing that is typed as a password.
byId("unlock", HTMLFormElement).addEventListener("submit", async (event) => {
  event.preventDefault();
  const field = byId("token", HTMLInputElement);
  const token = field.value.trim();
  field.value = "";
  dismiss("link");
  await signIn(token).then(refresh, (error) => {
    const problem = error instanceof Outage ? words.linkNotTried : explain(error);
    notify("link", "problem", error instanceof Locked ? words.wrongLink : problem);
  });
});
byId("sign-out", HTMLElement).addEventListener("click", () => {
  link.signOut();
  refresh();
});
byId("write", HTMLElement).addEventListener("click", () => write());
language.addEventListener("change", () => {
  localStorage.setItem("language", language.value);
  applyLanguage();
  dismiss(DONE);
  list.draw();
  drawForm();
  refresh();
});
on("route", showRoute);
on("stale", () => keepFresh());
addEventListener("beforeunload", (event) => {
  const wouldLose = awaitsAnswer() || unfinishedDrafts().length > 0 || isFetching();
  if (wouldLose && !link.isLinkEnding()) event.preventDefault();
});
addEventListener("popstate", () => {
  if (!isOwnEntry()) {
    link.endLink();
    adoptEntry();
  }
  showRoute();
  refresh();
});
document.addEventListener("visibilitychange", refresh);
// The next refresh says what is wrong, if this fails.
setInterval(() => renewSession().catch(() => {}), RENEWAL_MS);
applyLanguage();
language.value = document.documentElement.lang;
refresh();
