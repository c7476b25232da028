// Shows the view that the route names, and keeps it up to date.

/** @import { Access, Listing } from "./api.js" */
import { awaitsAnswer, markRead, recoverUnanswered } from "./actions.js";
import * as api from "./api.js";
import { checkDraft, closeForm, drawForm, openDraft, recoverUnfinished, setAccess, write } from "./compose.js";
import { Locked, Refusal, wasLinkScoped } from "./connection.js";
import { byId, say } from "./dom.js";
import { unfinishedDrafts } from "./draft.js";
import { isFetching } from "./files.js";
import { showFleet } from "./fleet.js";
import { applyLanguage, count, words } from "./language.js";
import * as link from "./link.js";
import * as list from "./list.js";
import { dismiss, dismissAll, DONE, explain, notify } from "./notices.js";
import { showItem } from "./reader.js";
import { setOffices } from "./recipients.js";
import { current, go, on, refresh } from "./route.js";

/** After an action the page looks again soon, and then less and less often. */
const FIRST_REFRESH_MS = 250;
const REFRESH_MS = 2000;
/** For a hidden tab, which still counts new mail in its title, and for the fleet, which is large. */
const SLOW_REFRESH_MS = 15_000;
/** Enough for a draft's last words to be saved. */
const HANDOVER_MS = 2000;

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

/**
 * @param {Access} access
 * @param {Omit<Listing, "items" | "older" | "indexing">} listing
 */
function showOffice(
  { office, can_send, why_not },
  { unread, unread_urgent, drafts, failed, revoked, disk_full, budget_spent },
) {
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
  document.body.dataset.screen = wasLinkScoped() ? "withdrawn" : "locked";
}

/** Takes all of the office's mail out of the document. */
function clear() {
  access = null;
  showLocked();
  document.title = "splitmesh";
  say(byId("office", HTMLElement), "splitmesh");
  for (const id of ["unread-count", "urgent-count", "draft-count", "failed-count"]) say(byId(id, HTMLElement), "");
  showReadiness("", "", "");
  showItem("");
  closeForm();
  setOffices([], "", false);
  showFleet([]);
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

function recover() {
  recoverUnfinished();
  recoverUnanswered();
}

function isFinishing() {
  return awaitsAnswer() || unfinishedDrafts().some(({ isBusy }) => isBusy);
}

function lockOnceFinished() {
  recover();
  if (isFinishing()) showReadiness("", "", words.finishingLastLink);
  else link.adoptToken(link.NO_TOKEN);
}

/**
 * A wrong link does not replace a good one. Nor does a good one until the office has what was done under the last,
 * and it waits only a moment for that or for an answer, since its holder may leave.
 * @param {string} offered
 */
async function tryLink(offered) {
  const isGood = await api.opensOffice(offered);
  if (offered !== link.offeredToken()) return;
  if (!isGood) {
    link.refuseOfferedToken();
    return notify("link", "problem", words.wrongLink);
  }
  dismiss("link");
  recover();
  if (isFinishing()) await new Promise((resolve) => setTimeout(resolve, HANDOVER_MS));
  if (offered !== link.offeredToken()) return;
  if (isFinishing() || link.hasOfferLapsed()) link.dropOfferedToken();
  else link.adoptToken(offered);
}

/** @returns {Promise<boolean>} Whether the office has more to show at once. */
async function update() {
  const [ticket, offered] = [latest, link.offeredToken()];
  if (offered) await tryLink(offered);
  if (link.offeredToken() === link.NO_TOKEN) lockOnceFinished();
  if (link.isLinkChanging()) return false;
  if (!access) {
    const rights = await api.access();
    seesFleet = await fetchFleet();
    setAccess((access = rights));
    recover();
    showRoute();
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

function followAddress() {
  link.takeTokenFromLink();
  showRoute();
  refresh();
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
byId("unlock", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  const field = byId("token", HTMLInputElement);
  const pasted = field.value.trim();
  if (pasted) link.offerToken(link.tokenIn(pasted) ?? pasted);
  field.value = "";
  followAddress();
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
  if (wouldLose && !link.hasLinkEnded()) event.preventDefault();
});
addEventListener("popstate", followAddress);
document.addEventListener("visibilitychange", refresh);
applyLanguage();
language.value = document.documentElement.lang;
followAddress();
