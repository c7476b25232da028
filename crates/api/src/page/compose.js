// The form for writing, and what happens after Send.

/** @import { Access, FileEntry, Item, Letter } from "./api.js" */
import { discard, markRead } from "./actions.js";
import * as api from "./api.js";
import { persist, randomId, Refusal } from "./connection.js";
import { button, byId, el, progressBar, redraw, say } from "./dom.js";
import { Conflict, Discarded, Draft, SentElsewhere, unfinishedDrafts } from "./draft.js";
import { fileName, stretchesOf } from "./files.js";
import { breakLongWords, count, longDate, plainName, senderOf, size, someOf, words } from "./language.js";
import { openFolder } from "./list.js";
import { announce, dismiss, DONE, explain, notify } from "./notices.js";
import {
  chooseExactName,
  drawRecipients,
  hasUnchosenText,
  setOffices,
  setRecipients,
  showChosen,
  typeName,
} from "./recipients.js";
import { current, go, refresh } from "./route.js";
import { hasFailed } from "./states.js";
import { keep, storeUnsaved } from "./unsaved.js";

/** @type {Letter} */
const BLANK = {
  to: [],
  subject: "",
  text: "",
  channel: null,
  urgent: false,
  bulletin: false,
  files: [],
  replaces: null,
};

const form = byId("compose", HTMLFormElement);
const to = byId("to", HTMLInputElement);
const subject = byId("subject", HTMLInputElement);
const text = byId("text", HTMLTextAreaElement);
const urgent = byId("urgent", HTMLInputElement);
const channel = byId("channel", HTMLInputElement);
const picker = byId("picker", HTMLInputElement);

let draft = new Draft(BLANK);
/** @type {Access | null} */
let access = null;
/** What stops the letter from being sent, once Send has been pressed. @type {(() => string) | null} */
let complaint = null;

/** @param {Access | null} rights */
export function setAccess(rights) {
  access = rights;
}

/**
 * The first of these that the token may send on, or else one that it may.
 * @param {(string | null)[]} wanted
 */
function usableChannel(...wanted) {
  const open = access?.send_channels;
  return [...wanted, null, ...(open ?? [])].find((name) => !open || open.includes(name ?? "default")) ?? null;
}

function blank() {
  return { ...BLANK, channel: usableChannel() };
}

/** @param {string} field */
function byteLength(field) {
  return new Blob([field]).size;
}

/** @param {Item} item */
function letterOf(item) {
  const { offices, office_ids, subject, text, channel, urgent, bulletin, audiences, files, replaces, person } = item;
  const entries = files.map(({ id, name, type, bytes }) => ({ id, name, type, bytes }));
  return {
    to: offices,
    recipients: office_ids,
    subject,
    text,
    channel,
    urgent,
    bulletin,
    audiences,
    files: entries,
    replaces,
    person,
  };
}

/** @param {Draft} next */
function load(next) {
  [draft.isOpen, next.isOpen] = [false, true];
  [draft, complaint] = [next, null];
  const { letter } = next;
  [subject.value, text.value, channel.value] = [letter.subject, letter.text, letter.channel ?? ""];
  urgent.checked = letter.urgent;
  setRecipients(letter, (choice) => next.edit(choice));
  next.addEventListener("change", drawForm);
  next.addEventListener("fork", onFork);
  drawForm();
}

/** @param {Event} event */
function onFork({ target }) {
  if (target !== draft || current().view !== "write") return;
  go("write", draft.id, { replace: true });
  notify("fork", "problem", words.forked);
}

/** @param {Partial<Letter>} letter */
export function write(letter = {}) {
  closeForm();
  load(new Draft({ ...blank(), ...letter }));
  go("write", draft.id);
  if (Object.keys(letter).length > 0) draft.edit({});
}

/** @param {Item} item */
function quotation(item) {
  const { kind, sent_at_ms, at_ms, text } = item;
  const author = kind === "received" ? senderOf(item) : (access?.office ?? "");
  const lines = [
    item.sender_revoked && words.senderRevoked,
    text &&
      !item.text_is_file &&
      `${words.wrote(author, longDate(sent_at_ms ?? at_ms ?? 0))}\n${breakLongWords(text).replace(/^/gm, "> ")}`,
  ];
  return lines.map((line) => (line ? `\n\n${line}` : "")).join("");
}

/**
 * @param {string} prefix
 * @param {Item} item
 */
function prefixed(prefix, { subject }) {
  const whole = !subject || subject.startsWith(prefix) ? subject : `${prefix} ${subject}`;
  return whole.slice(0, new TextEncoder().encodeInto(whole, new Uint8Array(api.MAX_FIELD_BYTES)).read);
}

/** @param {Item} item */
export function reply(item) {
  const [office] = Object.values(item.office_ids);
  write({
    to: item.offices,
    recipients: item.office_ids,
    subject: prefixed("Re:", item),
    text: quotation(item),
    // If this link may not write there, Send is refused. Any other channel would be read by others.
    channel: item.private ? (item.author ?? api.OFFICE_ONLY) : (item.channel ?? usableChannel()),
    person: item.private && item.author && office !== undefined ? { office, channel: item.author } : null,
  });
}

/** @param {Item} item */
export function forward(item) {
  // Only its recipient knows whether a sent letter's channel is a person's.
  const mayBePrivate = item.kind === "sent" && item.channel !== null;
  const kept = mayBePrivate ? usableChannel(api.OFFICE_ONLY, item.channel) : (item.channel ?? usableChannel());
  const channel = item.private ? api.OFFICE_ONLY : kept;
  write({ subject: prefixed("Fwd:", item), text: quotation(item), channel });
  if (item.incomplete) notify("attach", "problem", words.forwardedInPart);
  for (const file of item.files.filter(({ whole }) => whole)) {
    // The browser holds one stretch of one file at a time, since it may have no room for a whole one.
    const earlier = Promise.all(draft.uploads.values());
    const inTurn = async function* () {
      await earlier;
      yield* stretchesOf(file);
    };
    attach({ ...file, name: fileName(file) }, inTurn());
  }
}

/**
 * @param {Item} item
 * @param {string[]} recipients
 */
export function sendAgain(item, recipients) {
  const bulletin = item.bulletin && recipients.length > 1;
  write({ ...letterOf(item), to: recipients, bulletin, audiences: [], replaces: item.id });
}

function fetchOffices() {
  persist(api.offices).then(
    (offices) => setOffices(offices, access?.office ?? ""),
    (error) => notify("change", "problem", explain(error)),
  );
}

/** Keeps what the form says of its draft true. */
export async function checkDraft() {
  if (await draft.check()) {
    showChosen(draft.letter);
    fetchOffices();
  }
  drawForm();
}

/**
 * Shows the draft with this id: from this tab if the office is behind, or else from the office.
 * @param {string | null} id
 */
export async function openDraft(id) {
  fetchOffices();
  form.inert = false;
  if (!id) return go("write", randomId(), { replace: true });
  const local = id === draft.id ? draft : unfinishedDrafts().find((each) => each.id === id);
  if (local?.sending) return go("sent", null, { replace: true });
  if (local && (local === draft || !local.isSaved || local.uploads.size > 0)) {
    if (local !== draft) load(local);
    if (local.problem && !local.isSaved) local.save().catch(() => {});
  } else if (!(await loadStored(id))) return;
  const halfTyped = namesLeft().find((left) => left.id === id);
  if (halfTyped) typeName(halfTyped.name);
  drawForm();
  (draft.letter.to.length > 0 && !halfTyped ? text : to).focus();
  if (draft.letter.text.startsWith("\n")) text.setSelectionRange(0, 0);
}

/** @param {string} id */
async function loadStored(id) {
  form.inert = true;
  const item = await persist(() => api.item(id)).catch((error) => {
    if (!(error instanceof Refusal && error.code === "unknown_message")) notify("change", "problem", explain(error));
  });
  if (current().id !== id) return false;
  form.inert = false;
  if (item && (item.kind !== "draft" || item.removed)) {
    go(item.removed ? "removed" : "sent", id, { replace: true });
    return false;
  }
  const stored = new Draft(item ? letterOf(item) : blank(), id, item?.version);
  item?.files.forEach((file) => file.whole || stored.partial.set(file.id, 0));
  load(stored);
  return true;
}

/** Empties the form. What the office does not have yet goes on being saved. */
export function closeForm() {
  const closed = draft;
  load(new Draft(BLANK));
  if (closed.version.count > 0) saveUnseen(closed);
}

/**
 * Saves a draft that is not in the form, where a refusal would go unnoticed.
 * @param {Draft} unseen
 */
function saveUnseen(unseen) {
  unseen.save().catch((error) => {
    const open = { label: words.open, run: () => go("write", unseen.id) };
    notify(`save ${unseen.id}`, "problem", `${words.draftNotSaved} ${explain(error)}`, open);
  });
}

/**
 * @param {Omit<FileEntry, "id"> & { name: string }} file
 * @param {import("./draft.js").Content} content
 * @returns {boolean} Whether there may be room for another.
 */
function attach(file, content) {
  const [name, isFull] = [plainName(file.name), draft.letter.files.length >= api.MAX_FILES];
  if (isFull) notify("attach", "problem", words.tooManyFiles(count(api.MAX_FILES), name));
  else if (file.bytes > api.MAX_FILE_BYTES)
    notify("attach", "problem", words.fileTooLarge(name, size(api.MAX_FILE_BYTES)));
  else if (byteLength(file.name) > api.MAX_FIELD_BYTES) notify("attach", "problem", words.nameTooLong);
  else draft.attach(file, content);
  return !isFull;
}

/** @param {File[]} files */
function attachChosen(files) {
  files.every((file) => attach({ name: file.name, type: file.type || null, bytes: file.size }, [file]));
}

/** @param {FileEntry} file */
function fileRow({ id, name, bytes }) {
  const shown = plainName(name ?? "");
  const done = draft.partial.get(id);
  const drop = button(id, "×", () => draft.detach(id), "quiet");
  drop.ariaLabel = words.leaveOut(shown);
  return el(
    "li",
    "",
    el("span", "name", el("bdi", "", shown), el("span", "hint", size(bytes))),
    done !== undefined && (draft.uploads.has(id) ? progressBar(shown, done, bytes) : el("span", "bad", words.cutShort)),
    drop,
  );
}

/**
 * At any other office, the channel of the person who is being answered may be somebody else's.
 * @param {Letter} letter
 */
function reachesNamesake({ person, channel, to, recipients }) {
  return person?.channel === channel && to.some((name) => recipients?.[name] !== person?.office);
}

/** @returns {[HTMLElement, string] | undefined} The field that needs attention, and why. */
function mistake() {
  const { letter, partial, uploads } = draft;
  if (letter.to.length === 0 || hasUnchosenText()) return [to, words.chooseOffice];
  if (reachesNamesake(letter)) return [to, words.answerIsPrivate];
  if (byteLength(letter.subject) > api.MAX_FIELD_BYTES) return [subject, words.subjectTooLong];
  if (byteLength(letter.text) > api.MAX_TEXT_BYTES) return [text, words.textTooLong];
  if (!letter.text.trim() && !letter.subject.trim() && letter.files.length === 0) return [text, words.writeSomething];
  if ([...partial.keys()].some((id) => !uploads.has(id))) return [text, words.refusals.file_incomplete];
  return undefined;
}

/** @param {unknown} error */
function reason(error) {
  if (error instanceof Conflict) return words.forked;
  if (error instanceof Discarded) return words.removedMeanwhile;
  return error instanceof DOMException ? words.fileUnreadable : explain(error);
}

export function drawForm() {
  const { letter, partial, uploads, problem } = draft;
  const files = byId("attached", HTMLElement);
  redraw(files, [letter.files, [...partial], uploads.size], () => letter.files.map(fileRow));
  const channels = access?.send_channels ?? [];
  redraw(byId("channels", HTMLElement), channels, () => channels.map((name) => el("option", "", name)));
  drawRecipients();
  storeUnsaved();
  const news = draft.isOvertaken ? words.changedElsewhere : "";
  say(byId("draft-problem", HTMLElement), complaint?.() || (problem ? reason(problem) : news));
  say(byId("channel-note", HTMLElement), letter.channel === api.OFFICE_ONLY ? words.officeOnly : "");
  const isAllSaved = draft.isSaved && !draft.isOvertaken && partial.size === 0 && !hasUnchosenText();
  say(byId("draft-state", HTMLElement), isAllSaved ? words.draftSaved : draft.version.count ? words.notSavedYet : "");
}

/**
 * Ends a letter's warning once it has gone again to every office that lacks it.
 * @param {string} id
 */
async function dismissFailure(id) {
  const original = await persist(() => api.item(id)).catch(() => null);
  if (original?.deliveries.every((each) => each.sent_again || !hasFailed(each))) markRead([original], true);
}

/** @param {Draft} outgoing */
async function send(outgoing) {
  const names = someOf(outgoing.letter.to);
  const topic = `send ${outgoing.id}`;
  const label = words.sendingTo(names);
  const total = outgoing.letter.files.reduce((sum, { bytes }) => sum + bytes, 0);
  const bar = progressBar(label, 0, total);
  let wasHeldUp = (outgoing.isHeldUp = false);
  const advance = () => {
    if (outgoing.isHeldUp && !wasHeldUp) notify(topic, "working", `${label} ${words.leaveOpen}`);
    wasHeldUp = outgoing.isHeldUp;
    bar.value = outgoing.letter.files.reduce((sum, { id, bytes }) => sum + (outgoing.partial.get(id) ?? bytes), 0);
  };
  outgoing.addEventListener("change", advance);
  notify(topic, "working", label, outgoing.uploads.size > 0 ? bar : undefined);
  try {
    await outgoing.send();
    dismiss(topic);
    if (outgoing.letter.replaces) dismissFailure(outgoing.letter.replaces);
    if (current().view === "sent") openFolder("sent");
    announce(words.accepted(names), { label: words.open, run: () => go("sent", outgoing.id) });
  } catch (error) {
    const open = { label: words.open, run: () => go("write", outgoing.id) };
    const stored = await api.item(outgoing.id).catch(() => null);
    const what = stored?.kind === "sent" ? words.states.interrupted[1] : words.notSent(names);
    dismiss(DONE);
    notify(topic, "problem", error instanceof SentElsewhere ? words.sentElsewhere : `${what} ${reason(error)}`, open);
  }
  refresh();
}

function submit() {
  // What was said of the last letter would be taken for news of this one.
  dismiss(DONE);
  chooseExactName();
  complaint = () => mistake()?.[1] ?? "";
  drawForm();
  const field = mistake()?.[0];
  if (field) return field.focus();
  send(draft);
  load(new Draft(BLANK));
  openFolder("sent");
  go("sent", null, { replace: true });
}

const draftsLeft = keep("unfinished", () => unfinishedDrafts().map((each) => each.snapshot()));
const namesLeft = keep("half a name", () => (hasUnchosenText() ? [{ id: draft.id, name: to.value }] : []));

/** Takes up what a reload interrupted. */
export function recoverUnfinished() {
  for (const snapshot of draftsLeft()) {
    const revived = Draft.revive(snapshot);
    if (snapshot.sending) send(revived);
    else saveUnseen(revived);
  }
}

addEventListener("pagehide", () => {
  for (const each of unfinishedDrafts()) if (!each.isSaved) each.put(true).catch(() => {});
});

to.addEventListener("input", drawForm);
subject.addEventListener("input", () => draft.edit({ subject: subject.value }));
text.addEventListener("input", () => draft.edit({ text: text.value }));
urgent.addEventListener("change", () => draft.edit({ urgent: urgent.checked }));
channel.addEventListener("input", () => draft.edit({ channel: channel.value.trim() || null }));
byId("attach", HTMLElement).addEventListener("click", () => picker.click());
picker.addEventListener("change", () => {
  dismiss("attach");
  attachChosen([...(picker.files ?? [])]);
  picker.value = "";
});
form.addEventListener("dragover", (event) => event.dataTransfer?.types.includes("Files") && event.preventDefault());
form.addEventListener("drop", (event) => {
  if (!event.dataTransfer?.files.length) return;
  event.preventDefault();
  attachChosen([...event.dataTransfer.files]);
});
// The form has no submit button, so that Enter in a field never sends.
byId("send", HTMLElement).addEventListener("click", submit);
form.addEventListener("keydown", (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && submit());
byId("discard", HTMLElement).addEventListener("click", () => {
  const discarded = draft;
  go("drafts", null, { replace: true });
  if (discarded.version.count > 0) discard(discarded);
});
