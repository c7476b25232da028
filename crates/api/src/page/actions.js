// What can be done to one item or to many.

/** @import { Seen } from "./api.js" */
import * as api from "./api.js";
import { persist, randomId, Refusal } from "./connection.js";
import { byId } from "./dom.js";
import { unfinishedDrafts } from "./draft.js";
import { isFetching } from "./files.js";
import { count, plainSubject, words } from "./language.js";
import { announce, dismiss, DONE, explain, notify } from "./notices.js";
import { current, go, refresh } from "./route.js";
import { keep, storeUnsaved } from "./unsaved.js";

/** In characters, in a notice. */
const LONGEST_SUBJECT = 60;

const question = byId("erase-question", HTMLDialogElement);
for (const answer of question.querySelectorAll("button")) answer.onclick = () => question.close(answer.value);

/** Changes reach the office in the order in which they were made, so Undo never overtakes what it undoes. */
let queue = Promise.resolve(true);

/**
 * Makes a change that is safe to repeat, waiting out any outage, and reports a refusal.
 * @param {() => Promise<unknown>} call
 * @returns {Promise<boolean>} Whether it was made.
 */
export function change(call) {
  queue = queue.then(async () => {
    try {
      await persist(call);
      dismiss("change");
      return true;
    } catch (error) {
      notify("change", "problem", explain(error));
      return false;
    } finally {
      refresh();
    }
  });
  return queue;
}

/**
 * @param {Seen[]} items
 * @param {boolean} read
 */
export function markRead(items, read) {
  return change(() => api.mark(items, { read }).catch(unless("unknown_message", () => {})));
}

/**
 * @param {string} code
 * @param {() => void} instead What to do on that refusal.
 */
function unless(code, instead) {
  return (/** @type {unknown} */ error) => {
    if (!(error instanceof Refusal && error.code === code)) throw error;
    instead();
  };
}

/** @param {Seen[]} items */
export function askToErase(items) {
  if (isFetching()) return announce(words.stillFetching);
  question.returnValue = "";
  question.onclose = () => {
    if (question.returnValue !== "erase") return;
    dismiss(DONE);
    go(current().view, null, { replace: true });
    for (const draft of unfinishedDrafts()) draft.isErasedHere ||= items.some(({ id }) => id === draft.id);
    storeUnsaved();
    const kept = () => notify("remove", "problem", words.refusals.draft_conflict);
    items.forEach((item) => change(() => api.erase(item).catch(unless("draft_conflict", kept))));
  };
  question.showModal();
}

/**
 * @typedef {{ kind: "removing" | "discarding", items: Seen[], subject: string }} Removal
 * @typedef {Removal | { kind: "restoring", items: Seen[] } | { kind: "cancelling", id: string }} Wish
 */

/** The changes that the office has not answered. One that was dropped would let mail be erased or sent. */
const unanswered = new Set(/** @type {Wish[]} */ ([]));
const wishesLeft = keep("unanswered", () => [...unanswered]);

export function awaitsAnswer() {
  return unanswered.size > 0;
}

/** Takes up what a reload interrupted. Call it once the drafts have been. */
export function recoverUnanswered() {
  for (const wish of wishesLeft()) {
    if (wish.kind === "cancelling") cancel(wish.id);
    else if (wish.kind === "restoring") restore(wish.items);
    else takeAway(wish);
  }
}

/**
 * Makes a change that says so until it is made, and outlives a reload.
 * @param {Wish} wish
 * @param {string} label
 * @param {() => Promise<unknown>} call
 * @param {import("./notices.js").Action} [action]
 */
async function insistOn(wish, label, call, action) {
  const topic = randomId();
  unanswered.add(wish);
  storeUnsaved();
  dismiss(DONE);
  notify(topic, "working", `${label} ${words.leaveOpen}`, action);
  await change(call);
  unanswered.delete(wish);
  storeUnsaved();
  dismiss(topic);
}

/** @param {string} id */
export function cancel(id) {
  return insistOn({ kind: "cancelling", id }, words.cancelling, () => api.cancel(id));
}

/** @param {Seen[]} items */
function named(items) {
  return items.map(({ id, kind, version, level, removed }) => ({ id, kind, version, level, removed }));
}

/** @param {Seen[]} items */
export function restore(items) {
  return insistOn({ kind: "restoring", items: named(items) }, words.restoring, async () => {
    const { gone } = await api.mark(items, { removed: false });
    if (gone === 0) announce(words.wasRestored);
    else notify("restore", "problem", words.partlyRestored(count(items.length - gone), count(gone)));
  });
}

/** @param {(Seen & { subject: string })[]} items */
export function remove(items) {
  const subject = items.map((item) => item.subject).join(", ");
  return takeAway({ kind: "removing", items: named(items), subject });
}

/** @param {import("./draft.js").Draft} draft */
export function discard({ id, version, letter }) {
  const items = [{ id, kind: /** @type {const} */ ("draft"), version, level: 0, removed: false }];
  return takeAway({ kind: "discarding", items, subject: letter.subject });
}

/** @param {Removal} wish */
function takeAway(wish) {
  const draft = wish.kind === "discarding" ? unfinishedDrafts().find(({ id }) => id === wish.items[0]?.id) : undefined;
  const subject = plainSubject(wish.subject).slice(0, LONGEST_SUBJECT);
  let isUndone = false;
  const undo = (/** @type {Seen[]} */ items) => ({ label: words.undo, run: () => ((isUndone = true), restore(items)) });
  const report = (/** @type {{ changed: string[] }} */ { changed }) => {
    if (isUndone) return;
    const removed = wish.items.filter(({ id }) => !changed.includes(id));
    if (changed.length > 0) notify("remove", "problem", words.refusals.draft_conflict);
    if (removed.length === 0) return;
    // A later change has the plain notice, and this one's Undo must not be taken for that one's.
    if ([...unanswered].at(-1) === wish) announce(words.wasRemoved, undo(removed));
    else notify(randomId(), "done", withSubject(subject, words.wasRemoved), undo(removed));
  };
  const call = async () => {
    if (draft) {
      // Its last words go first, so that Undo brings them back.
      await draft.save().catch(() => isUndone || draft.giveUp());
      if (!isUndone) dismiss(`save ${draft.id}`);
      if (!draft.saved) return;
      for (const item of wish.items) Object.assign(item, { id: draft.id, version: draft.saved });
    }
    // A full disk has no room for the mark, and erasing is the way to make some.
    const offerErasure = unless("disk_full", () => isUndone || askToErase(wish.items));
    await api.mark(wish.items, { removed: true }).then(report, offerErasure);
  };
  dismiss("remove");
  return insistOn(wish, withSubject(subject, words.removing), call, undo(wish.items));
}

/**
 * @param {string} subject
 * @param {string} sentence
 */
function withSubject(subject, sentence) {
  return subject ? `${subject}: ${sentence}` : sentence;
}
