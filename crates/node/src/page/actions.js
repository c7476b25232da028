// What can be done to one item or to many.

import * as api from "./api.js";
import { persist, Refusal } from "./connection.js";
import { byId } from "./dom.js";
import { isFetching } from "./files.js";
import { count, words } from "./language.js";
import { announce, dismiss, DONE, explain, notify } from "./notices.js";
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
 * @param {string[]} ids
 * @param {boolean} read
 */
export function markRead(ids, read) {
  return change(() => api.mark(ids, { read }).catch(unless("unknown_message", () => {})));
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

/** @param {string[]} ids */
export function remove(ids) {
  const offerUndo = () => announce(words.wasRemoved, { label: words.undo, run: () => restore(ids) });
  // A full disk has no room for the mark, and erasing is the way to make some.
  return change(() =>
    api.mark(ids, { removed: true }).then(
      offerUndo,
      unless("disk_full", () => askToErase(ids)),
    ),
  );
}

/** @param {string[]} ids */
export function askToErase(ids) {
  if (isFetching()) return announce(words.stillFetching);
  question.returnValue = "";
  question.onclose = () => {
    if (question.returnValue !== "erase") return;
    dismiss(DONE);
    go(current().view, null, { replace: true });
    ids.forEach((id) => change(() => api.erase(id)));
  };
  question.showModal();
}

/** @param {string[]} ids */
export function restore(ids) {
  dismiss(DONE);
  return change(async () => {
    const { gone } = await api.mark(ids, { removed: false });
    if (gone === 0) announce(words.wasRestored);
    else notify("restore", "problem", words.partlyRestored(count(ids.length - gone), count(gone)));
  });
}
