// Switches between the views, and keeps them up to date.

import * as api from "./api.js";
import { byId, say } from "./dom.js";
import { refreshInbox } from "./inbox.js";
import { refreshSent, setUpSent } from "./sent.js";
import { loadRecipients, setUpWrite } from "./write.js";

const REFRESH_MS = 2000;

const tabs = byId("tabs", HTMLElement);
const notice = byId("notice", HTMLElement);
const readiness = byId("readiness", HTMLElement);

let view = "inbox";
let recipientsStale = true;

/** @param {string} name */
function display(name) {
  for (const section of document.querySelectorAll("section")) section.hidden = section.id !== name;
  for (const tab of tabs.querySelectorAll("button")) tab.ariaCurrent = String(tab.dataset.view === name);
  tabs.hidden = name === "locked";
}

/** @param {api.Status} status */
function showStatus({ name, can_send, why_not }) {
  document.title = `${name} · splitmesh`;
  say(byId("office", HTMLElement), name);
  say(readiness, can_send ? "Ready to send" : "Cannot send yet");
  readiness.className = `badge ${can_send ? "good" : "slow"}`;
  say(notice, can_send ? "" : `Your messages are kept, and go by themselves once it is safe. For now: ${why_not}.`);
}

async function refresh() {
  try {
    const status = await api.status();
    showStatus(status);
    if (recipientsStale) await loadRecipients(status.name);
    recipientsStale = false;
    await Promise.all([refreshInbox(), view === "sent" && refreshSent()]);
    display(view);
  } catch (error) {
    say(readiness, "");
    if (error instanceof api.Locked) display("locked");
    say(notice, error instanceof Error && !(error instanceof api.Locked) ? error.message : "");
  }
}

/** @param {string} name */
function switchTo(name) {
  view = name;
  recipientsStale ||= name === "write";
  display(name);
  refresh();
}

async function keepFresh() {
  if (!document.hidden) await refresh();
  setTimeout(keepFresh, REFRESH_MS);
}

for (const tab of tabs.querySelectorAll("button")) {
  tab.addEventListener("click", () => switchTo(tab.dataset.view ?? view));
}
// Opening the link in a tab that already shows the page changes only the fragment.
addEventListener("hashchange", () => {
  api.takeTokenFromLink();
  refresh();
});
setUpWrite(() => switchTo("sent"));
setUpSent(refresh);
api.takeTokenFromLink();
keepFresh();
