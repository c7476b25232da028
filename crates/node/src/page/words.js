// States, sizes and names in plain words.

/** @import { Sent, Status } from "./api.js" */
/** @typedef {{ label: string, tone: "good" | "moving" | "slow" | "bad", detail: string }} Wording */

/** @type {Record<string, string>} */
const WHY_WAITING = {
  queued: "It is in line, and will go shortly.",
  no_safe_plan: "Too few relays can be reached to keep it secret. It will go by itself when they are back.",
  recipient_unreachable: "The other office is not online. It will go by itself when that office is back.",
  recipient_revoked: "The other office's key was withdrawn. It will go by itself if that office gets a new one.",
  no_randomness: "This computer cannot make a secret key just now. Tell whoever looks after it.",
};

/** @type {Record<string, string>} */
const WHY_STOPPED = {
  deadline: "Its time ran out.",
  cancelled: "It was cancelled.",
  corrupt: "The copy on this computer's disk was damaged.",
  recipient_revoked: "The other office's key was withdrawn.",
  stranded: "Too many of the relays that it was to use are gone. A new message would use others.",
  policy_tightened: "The network's rules became stricter after it set out. A new message would meet them.",
  superseded:
    "The other office passed over it, usually because this computer's data was lost or put back to an older copy.",
};

/**
 * @param {Record<string, string>} sentences
 * @param {string | null} reason
 */
function explain(sentences, reason) {
  if (!reason) return "";
  return sentences[reason] ?? `Reason: ${reason.replaceAll("_", " ")}.`;
}

/**
 * @param {Sent} message
 * @returns {Wording}
 */
export function stateInWords({ state, reason, maybe_delivered }) {
  const stopped = explain(WHY_STOPPED, reason);
  switch (state) {
    case "waiting":
      return { label: "Waiting", tone: "slow", detail: explain(WHY_WAITING, reason) };
    case "sending":
      return { label: "On its way", tone: "moving", detail: "Its shares are crossing the relays now." };
    case "overdue":
      return {
        label: "Not known yet",
        tone: "slow",
        detail: `${stopped} The other office may have it all the same. This will change when that office answers.`,
      };
    case "delivered":
      if (reason === "lost_by_recipient") {
        return { label: "Lost by the other office", tone: "bad", detail: "It arrived, but is gone. Send it again." };
      }
      return { label: "Delivered", tone: "good", detail: "It is in the other office's inbox." };
    case "collected":
      return { label: "Picked up", tone: "good", detail: "The other office has taken it from its inbox." };
    case "failed":
      return maybe_delivered
        ? { label: "May not have arrived", tone: "bad", detail: `${stopped} Ask the other office, or send it again.` }
        : { label: "Not delivered", tone: "bad", detail: `${stopped} It did not arrive, and never will.` };
    default:
      return { label: state, tone: "slow", detail: stopped };
  }
}

/**
 * @param {Status} status
 * @returns {Wording}
 */
export function readinessInWords({ can_send, why_not, revoked, store }) {
  if (can_send) return { label: "Ready to send", tone: "good", detail: "" };
  if (revoked) {
    const detail = "This office's key has been withdrawn, so nothing can be sent or received. Ask for a new one.";
    return { label: "Cut off", tone: "bad", detail };
  }
  if (store.disk_full) {
    const detail = "This computer's disk is full, so it takes no new messages. Free some space, and it will go on.";
    return { label: "Disk full", tone: "bad", detail };
  }
  const plain =
    "Too few relays can be reached just now. You can still write: messages go by themselves once it is safe.";
  return { label: "Messages will wait", tone: "slow", detail: `${plain}\n\nFor your technician — ${why_not}.` };
}

/** @param {number} bytes */
export function size(bytes) {
  if (bytes < 1024) return bytes === 1 ? "1 byte" : `${bytes} bytes`;
  if (bytes < 1024 * 1024) return `${Math.round(bytes / 1024)} KB`;
  return `${(bytes / (1024 * 1024)).toFixed(1)} MB`;
}

/**
 * Marks that reverse the writing direction could make a program's name look like a photo's.
 * @param {string} name
 */
export function plainName(name) {
  return name.replace(/[\p{Cc}\p{Bidi_Control}]/gu, "_");
}

/** @param {number} unixSeconds */
export function when(unixSeconds) {
  return new Date(unixSeconds * 1000).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
}
