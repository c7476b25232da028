// Short notices at the foot of the window, where they are always in sight.

import { Locked, Outage, Refusal } from "./connection.js";
import { button, byId, el } from "./dom.js";
import { lookUp, words } from "./language.js";

export const DONE = "done";
const SHOWN_MS = 20_000;
const region = byId("notices", HTMLElement);

/** @type {Map<string, HTMLElement>} */
const shown = new Map();

/** @typedef {{ label: string, run: () => unknown }} Action */

/**
 * Shows a notice, in place of any other on the same topic.
 * @param {string} topic
 * @param {"done" | "working" | "problem"} kind One that is `done` goes by itself.
 * @param {string} text
 * @param {Action | HTMLElement} [extra]
 */
export function notify(topic, kind, text, extra) {
  const close = button("close", "×", () => dismiss(topic), "quiet");
  close.ariaLabel = words.close;
  const notice = el(
    "div",
    `notice ${kind}`,
    Object.assign(el("p", "", text), { dir: "auto" }),
    extra instanceof HTMLElement ? extra : extra && button("act", extra.label, () => (dismiss(topic), extra.run())),
    kind !== "working" && close,
  );
  if (kind === "problem") notice.role = "alert";
  dismiss(topic);
  shown.set(topic, notice);
  region.append(notice);
  const expire = () => {
    if (notice.matches(":hover, :focus-within")) setTimeout(expire, SHOWN_MS);
    else if (notice.isConnected) dismiss(topic);
  };
  if (kind === "done") setTimeout(expire, SHOWN_MS);
}

/**
 * Says what has just been done, in place of what was done before.
 * @param {string} text
 * @param {Action} [action]
 */
export function announce(text, action) {
  notify(DONE, "done", text, action);
}

/** @param {string} topic */
export function dismiss(topic) {
  const notice = shown.get(topic);
  if (notice?.contains(document.activeElement)) byId("main", HTMLElement).focus();
  notice?.remove();
  shown.delete(topic);
}

export function dismissAll() {
  [...shown.keys()].forEach(dismiss);
}

/** @param {unknown} error */
export function explain(error) {
  if (error instanceof Outage) return words.outage;
  if (error instanceof Locked) return words.lockedTitle;
  if (!(error instanceof Refusal)) throw error;
  return lookUp(words.refusals, error.code) ?? words.refused(error.message);
}
