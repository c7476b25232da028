// What can be done to one item or to many.

/** @import { Seen } from "./api.js" */
import * as api from "./api.js";
import { persist, Refusal } from "./connection.js";
import { byId } from "./dom.js";
import { unfinishedDrafts } from "./draft.js";
import { isFetching } from "./files.js";
import { count, words } from "./language.js";
import { announce, dismiss, DONE, explain, notify } from "./notices.js";
import { keepOverReload } from "./reload.js";
import { current, go, refresh } from "./route.js";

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

/** @type {Seen[]} */
let lastRemoved = [];

/** @param {Seen[]} items */
export function remove(items) {
  // An Undo for what was removed before would be taken for this one's.
  lastRemoved = items;
  dismiss(DONE);
  dismiss("remove");
  const report = (/** @type {{ changed: string[] }} */ { changed }) => {
    const removed = items.filter(({ id }) => !changed.includes(id));
    if (changed.length > 0) notify("remove", "problem", words.refusals.draft_conflict);
    if (removed.length > 0 && items === lastRemoved)
      announce(words.wasRemoved, { label: words.undo, run: () => restore(removed) });
  };
  // A full disk has no room for the mark, and erasing is the way to make some.
  return change(() =>
    api.mark(items, { removed: true }).then(
      report,
      unless("disk_full", () => askToErase(items)),
    ),
  );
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
    const kept = () => notify("remove", "problem", words.refusals.draft_conflict);
    items.forEach((item) => change(() => api.erase(item).catch(unless("draft_conflict", kept))));
  };
  question.showModal();
}

/** The takings-back that the office has not answered. One that was dropped would let mail be erased or sent. */
const unanswered = new Set(/** @type {{ topic: string, subject: unknown }[]} */ ([]));
/** @type {(() => void)[]} */
const recoveries = [];

export function awaitsAnswer() {
  return unanswered.size > 0;
}

/** Takes up what a reload interrupted. */
export function recoverUnanswered() {
  recoveries.forEach((recover) => recover());
}

/**
 * Gives a change that says so until it is made, and outlives a reload.
 * @template Subject
 * @param {"restoring" | "cancelling"} topic
 * @param {(subject: Subject) => Promise<unknown>} call
 */
function insistOn(topic, call) {
  const subjects = () => [...unanswered].filter((each) => each.topic === topic).map(({ subject }) => subject);
  const left = keepOverReload(topic, subjects);
  const run = async (/** @type {Subject} */ subject) => {
    const asked = { topic, subject };
    unanswered.add(asked);
    dismiss(DONE);
    notify(topic, "working", `${words[topic]} ${words.leaveOpen}`);
    await change(() => call(subject));
    unanswered.delete(asked);
    if (subjects().length === 0) dismiss(topic);
  };
  recoveries.push(() => left().forEach((subject) => run(/** @type {Subject} */ (subject))));
  return run;
}

export const cancel = insistOn("cancelling", api.cancel);

const putBack = insistOn("restoring", async (/** @type {{ items: Seen[] }} */ { items }) => {
  const { gone } = await api.mark(items, { removed: false });
  if (gone === 0) announce(words.wasRestored);
  else notify("restore", "problem", words.partlyRestored(count(items.length - gone), count(gone)));
});

/** @param {Seen[]} items */
export function restore(items) {
  // Only what names them, so that none of the mail's words are kept.
  return putBack({
    items: items.map(({ id, kind, version, level, removed }) => ({ id, kind, version, level, removed })),
  });
}
