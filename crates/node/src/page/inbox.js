// Reading, saving and removing what has arrived.

/** @import { Received } from "./api.js" */
import * as api from "./api.js";
import { actionButton, byId, el, keyedList, say } from "./dom.js";
import { plainName, size } from "./words.js";

const STEP = 100;
const MAX_READ_BYTES = 512 * 1024;
let shown = STEP;

/** @param {Received} message */
function mayBeText({ content_type, filename, bytes }) {
  return bytes <= MAX_READ_BYTES && (!filename || (content_type ?? "").startsWith("text/"));
}

/** @param {ArrayBuffer} bytes */
function asText(bytes) {
  try {
    return new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch (cause) {
    throw new Error("This is not plain text. Save it instead.", { cause });
  }
}

/** @param {Received} message */
async function save({ id, filename, content_type }) {
  // Never the sender's type: a blob shares this page's origin, and one of HTML or SVG could run in it.
  const blob = new Blob([await api.content(id)], { type: "application/octet-stream" });
  const link = el("a");
  link.href = URL.createObjectURL(blob);
  link.download = filename ? plainName(filename) : `${id}${content_type?.startsWith("text/") ? ".txt" : ""}`;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}

/** @param {Received} message */
function makeRow(message) {
  const letter = el("pre", "letter");
  letter.dir = "auto";
  const problem = el("p", "problem");
  letter.hidden = problem.hidden = true;

  const read = actionButton("Read", problem, async () => {
    say(letter, asText(await api.content(message.id)) || "(This message is empty.)");
    read.hidden = true;
  });
  read.hidden = !mayBeText(message);
  const remove = actionButton("Remove", problem, async () => {
    if (!confirm("Remove this message for good? The sender will see that it was picked up.")) return;
    await api.collect(message.id);
    await refreshInbox();
  });

  const name = el("bdi", "", message.filename ? plainName(message.filename) : "Message");
  const title = el("div", "", el("h2", "", `From ${message.from}`), el("p", "hint", name, ` · ${size(message.bytes)}`));
  if (message.redelivered) title.append(el("p", "hint slow", "You may have seen this one before."));
  const saveButton = actionButton("Save", problem, () => {
    remove.disabled = true;
    return save(message).finally(() => (remove.disabled = false));
  });
  return { element: el("li", "card", el("div", "row", title, read, saveButton, remove), letter, problem) };
}

const show = keyedList(byId("inbox-list", HTMLElement), makeRow);

export async function refreshInbox() {
  const messages = await api.inbox(shown + 1);
  const more = messages.length > shown;
  show(messages.slice(0, shown));
  byId("inbox-empty", HTMLElement).hidden = messages.length > 0;
  byId("inbox-more", HTMLElement).hidden = !more;
  say(byId("inbox-count", HTMLElement), more ? `${shown}+` : String(messages.length || ""));
}

/** @param {() => void} refresh */
export function setUpInbox(refresh) {
  byId("inbox-more", HTMLElement).addEventListener("click", () => {
    shown += STEP;
    refresh();
  });
}
