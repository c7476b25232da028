// What became of each message that this office sent.

/** @import { Sent } from "./api.js" */
import * as api from "./api.js";
import { actionButton, byId, el, keyedList, say } from "./dom.js";
import { picture } from "./picture.js";
import { plainName, size, stateInWords, when } from "./words.js";

const STEP = 50;
let shown = STEP;

const onlyFailed = byId("only-failed", HTMLInputElement);
const more = byId("sent-more", HTMLButtonElement);

/** @param {Sent} message */
function makeRow(message) {
  const badge = el("span");
  const detail = el("p");
  const problem = el("p", "problem");
  problem.hidden = true;
  const shares = el("details", "", el("summary", "", "How it is kept secret"));
  const cancel = actionButton("Cancel", problem, async () => {
    await api.cancel(message.id);
    await refreshSent();
  });
  const name = message.filename ? [el("bdi", "", plainName(message.filename)), " · "] : [];
  const facts = [...name, `${size(message.bytes)} · `, el("time", "", when(message.accepted_at))];
  const title = el("div", "", el("h2", "", `To ${message.to}`), el("p", "hint", ...facts));

  /** @param {Sent} latest */
  function update(latest) {
    const wording = stateInWords(latest);
    badge.className = `badge ${wording.tone}`;
    say(badge, wording.label);
    say(detail, wording.detail);
    cancel.hidden = !["waiting", "sending"].includes(latest.state);
    shares.hidden = !latest.exposure;
    // A ledger is written once, so its picture is drawn once.
    if (latest.exposure && shares.childElementCount === 1) shares.append(picture(latest.exposure));
  }

  const rows = [el("div", "row", title, badge), el("div", "row", detail, cancel), problem, shares];
  return { element: el("li", "card", ...rows), update };
}

const show = keyedList(byId("sent-list", HTMLElement), makeRow);

export async function refreshSent() {
  const messages = await api.newestSent(shown, onlyFailed.checked);
  show(messages);
  byId("sent-empty", HTMLElement).hidden = messages.length > 0;
  more.hidden = messages.length < shown;
}

/** @param {() => void} refresh */
export function setUpSent(refresh) {
  onlyFailed.addEventListener("change", refresh);
  more.addEventListener("click", () => {
    shown += STEP;
    refresh();
  });
}
