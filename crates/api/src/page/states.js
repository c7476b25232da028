// What has become of a sent message, in plain words.

/** @import { Delivery } from "./api.js" */
import { el } from "./dom.js";
import { lookUp, words } from "./language.js";

/** Each outcome's colour, the one that most needs attention first. */
const TONES = /** @type {const} */ ({
  failed: "bad",
  partly: "bad",
  lost: "bad",
  rejected: "bad",
  interrupted: "bad",
  unknown: "bad",
  overdue: "slow",
  waiting: "slow",
  accepting: "moving",
  sending: "moving",
  held: "moving",
  delivered: "good",
  collected: "good",
});
/** @typedef {keyof typeof TONES} Outcome */

/**
 * @param {Delivery} delivery
 * @returns {Outcome}
 */
function outcome({ state, reason, maybe_delivered, parts_arrived }) {
  if (state === "rejected") return "rejected";
  if (reason === "lost_by_recipient") return "lost";
  if (maybe_delivered || !lookUp(TONES, state)) return "unknown";
  if (state === "failed" && parts_arrived.length > 0) return "partly";
  return /** @type {Outcome} */ (state);
}

/**
 * Removing such a letter would not stop it, and would hide its failure.
 * @param {Delivery} delivery
 */
export function isUnderWay({ state, pending }) {
  return pending || state === "accepting";
}

/** @param {Delivery} delivery */
export function hasArrived(delivery) {
  return TONES[outcome(delivery)] === "good";
}

/** @param {Delivery} delivery */
export function hasFailed(delivery) {
  return TONES[outcome(delivery)] === "bad";
}

/**
 * A badge for the worst of some deliveries.
 * @param {Delivery[]} deliveries
 */
export function stateBadge(deliveries) {
  const outcomes = deliveries.map(outcome);
  const worst = /** @type {Outcome[]} */ (Object.keys(TONES)).find((each) => outcomes.includes(each));
  if (deliveries.some(hasFailed) && !deliveries.every(hasFailed)) return el("span", "badge bad", words.failedForSome);
  return worst && el("span", `badge ${TONES[worst]}`, words.states[worst][0]);
}

/** @param {Delivery} delivery */
export function explanation(delivery) {
  // Its reason is the other office's own text.
  if (delivery.state === "rejected") return `${words.states.rejected[1]} ${delivery.reason ?? ""}`.trim();
  const reasons = delivery.state === "waiting" ? words.whyWaiting : words.whyStopped;
  return [lookUp(reasons, delivery.reason), words.states[outcome(delivery)][1]].filter(Boolean).join(" ");
}
