// Finding a recipient, and sending text or a file.

/** @import { Office } from "./api.js" */
import * as api from "./api.js";
import { attempt, byId, el } from "./dom.js";
import { size } from "./words.js";

const MOST_MATCHES = 8;

const form = byId("draft", HTMLFormElement);
const to = byId("to", HTMLInputElement);
const text = byId("text", HTMLTextAreaElement);
const file = byId("file", HTMLInputElement);
const clearFile = byId("clear-file", HTMLButtonElement);

/** @type {Office[]} */
let recipients = [];
/** @type {{ to: string, text: string, key: string }} The key keeps a second Send from making a second copy. */
const draft = JSON.parse(sessionStorage.getItem("draft") ?? "null") ?? { to: "", text: "", key: freshKey() };
to.value = draft.to;
text.value = draft.text;

function freshKey() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/**
 * Ignores letter case and accents.
 * @param {string} words
 */
function fold(words) {
  return words.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase().trim();
}

function chosen() {
  return recipients.find(({ name }) => name.toLowerCase() === to.value.trim().toLowerCase());
}

/** @param {Office} office */
function matchButton(office) {
  const button = el("button", "", office.name, el("small", "", office.site));
  button.type = "button";
  button.ariaPressed = String(office === chosen());
  button.addEventListener("click", () => {
    to.value = office.name;
    to.dispatchEvent(new Event("input", { bubbles: true }));
    text.focus();
  });
  return button;
}

function showMatches() {
  const wanted = fold(to.value);
  const matches = recipients.filter(({ name, site }) => fold(`${name} ${site}`).includes(wanted));
  const left = matches.length - MOST_MATCHES;
  const note = matches.length === 0 ? "No office has such a name." : left > 0 ? `and ${left} more` : "";
  const buttons = matches.slice(0, MOST_MATCHES).map(matchButton);
  byId("matches", HTMLElement).replaceChildren(...buttons, el("span", "hint", note));
}

async function sendDraft() {
  const recipient = chosen();
  if (!recipient) throw new Error("Choose an office from the list under “To”.");
  const letter = text.value ? [new Blob([text.value], { type: "text/plain; charset=utf-8" })] : [];
  const parts = [...letter, ...(file.files ?? [])];
  if (parts.length === 0) throw new Error("Write a message, or choose a file.");
  const tooLarge = parts.find((part) => part.size > api.MAX_BYTES);
  if (tooLarge) throw new Error(`That is ${size(tooLarge.size)}, and the most is 8 MB. Nothing was sent.`);
  const words = text.value;
  try {
    await api.send(recipient.name, parts, `page-${draft.key}`);
  } catch (cause) {
    if (!(cause instanceof api.KeyUsed)) throw cause;
    draft.key = freshKey();
    draftChanged();
    throw new Error("It had been sent before you changed it. Press Send to send this version too.", { cause });
  }
  draft.key = freshKey();
  if (text.value.startsWith(words)) text.value = text.value.slice(words.length);
  if (parts.some((part) => part === file.files?.[0])) file.value = "";
  if (!text.value && !file.value) to.value = "";
  draftChanged();
}

function draftChanged() {
  sessionStorage.setItem("draft", JSON.stringify({ to: to.value, text: text.value, key: draft.key }));
  clearFile.hidden = !file.value;
}

/** @param {string} ownName */
export async function loadRecipients(ownName) {
  recipients = (await api.offices()).filter(({ name, revoked }) => name !== ownName && !revoked);
  recipients.sort((a, b) => a.name.localeCompare(b.name));
  showMatches();
}

/** @param {() => void} onSent */
export function setUpWrite(onSent) {
  to.addEventListener("input", showMatches);
  // Enter in the search box picks the only match, and never sends.
  to.addEventListener("keydown", (event) => {
    if (event.key !== "Enter") return;
    event.preventDefault();
    const matches = byId("matches", HTMLElement).querySelectorAll("button");
    if (chosen()) text.focus();
    else if (to.value.trim() && matches.length === 1) matches[0]?.click();
  });
  form.addEventListener("input", draftChanged);
  clearFile.addEventListener("click", () => {
    file.value = "";
    clearFile.hidden = true;
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    attempt(byId("send", HTMLButtonElement), byId("draft-problem", HTMLElement), () =>
      sendDraft().then(() => void (text.value || onSent())),
    );
  });
}
