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
// If an answer is lost and Send is pressed again, the same key keeps the message from going twice.
let draftKey = freshKey();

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
  for (const part of parts) {
    await api.send(recipient.name, part, `page-${draftKey}-${part instanceof File ? "file" : "text"}`);
    // What has gone leaves the form, in case the next part is refused.
    (part instanceof File ? file : text).value = "";
  }
  to.value = "";
  draftChanged();
}

function draftChanged() {
  draftKey = freshKey();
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
  // Enter in the search box picks the first match, and never sends.
  to.addEventListener("keydown", (event) => {
    if (event.key !== "Enter") return;
    event.preventDefault();
    if (chosen()) text.focus();
    else byId("matches", HTMLElement).querySelector("button")?.click();
  });
  form.addEventListener("input", draftChanged);
  clearFile.addEventListener("click", () => {
    file.value = "";
    clearFile.hidden = true;
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    attempt(byId("send", HTMLButtonElement), byId("draft-problem", HTMLElement), () => sendDraft().then(onSent));
  });
}
