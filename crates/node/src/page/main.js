// Switches between the views, and keeps them up to date.

import * as api from "./api.js";
import { byId, say } from "./dom.js";
import { refreshInbox, setUpInbox } from "./inbox.js";
import { refreshSent, setUpSent } from "./sent.js";
import { readinessInWords } from "./words.js";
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
function showStatus(status) {
  const { label, tone, detail } = readinessInWords(status);
  document.title = `${status.name} · splitmesh`;
  say(byId("office", HTMLElement), status.name);
  say(readiness, label);
  readiness.className = `badge ${tone}`;
  say(notice, detail);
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
setUpInbox(refresh);
setUpSent(refresh);
api.takeTokenFromLink();
keepFresh();
